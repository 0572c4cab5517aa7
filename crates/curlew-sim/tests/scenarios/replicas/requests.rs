//! Requests that reach another process than the owner of their shards.

use curlew_api::{PaymentState, Wait};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::message::Message;
use curlew_messages::{AuditorId, codec};

use super::*;
use crate::idempotency::get_next_position;
use crate::statements::create_statement;
use crate::witnesses::order_and_stall;

#[test]
fn each_batch_is_dealt_by_its_own_process_which_gets_its_votes_and_notices() {
    let mut simulation = start_replicas_with(Config { replica_count: 3, ..Config::new(0, 10) });
    let frames = capture_frames(&mut simulation, true, |message| {
        use Message::{Announcement, Deal, LateSeats, Votes};
        matches!(message, Announcement(_) | Deal(_) | LateSeats(..) | Votes(_))
    });
    simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(0))));
    // The first submissions of all three sessions have the same sequence number.
    for payment in simulation.submit_payments(MEMBER, 30, 0) {
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
    let get_gateway = |batch| simulation.batches()[&batch].batch.get_gateway();
    let mut observed = std::collections::BTreeSet::new();
    for (sender, recipient, frame) in frames.take() {
        let (kind, actual, expected) = match codec::decode(&frame).unwrap() {
            Message::Deal(deal) => ("deal", sender, get_gateway(deal.batch)),
            Message::LateSeats(batch, _) => ("notice", recipient, get_gateway(batch)),
            Message::Votes(votes) => ("votes", recipient, get_gateway(votes[0].vote.batch)),
            _ => ("announcement", recipient, recipient),
        };
        assert_eq!(actual, expected, "{kind}");
        observed.insert((kind, actual));
    }
    assert_eq!(observed.len(), 4 * REPLICAS.len(), "{observed:?}");
    assert_clean(simulation);
}

#[test]
fn conflict_at_one_owner_affects_no_other_item() {
    let mut simulation = start_replicas();
    let [first, second, third] = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    let fourth = create_payment(&simulation, REPLICAS[2], "b");
    simulation.prefer_replica(Some(REPLICAS[1]));
    let index = simulation.submit_record(third.clone());
    let changed = PaymentRecord { amount: "1".into(), ..third };
    let result = submit_once(&mut simulation, REPLICAS[1], &[&first, &second, &changed, &fourth]);
    assert_eq!(list_conflicts(result), [2]);
    // The client that waits for the id's own content is not interrupted.
    assert!(wait_for_state(&mut simulation, index, Wait::Verdict).get_outcome().is_some());
    simulation.run_for(2000);
    assert_eq!((count_accepted(&simulation), simulation.count_interruptions(REPLICAS[1])), (4, 0));
}

#[test]
fn one_of_two_concurrent_conflicting_items_is_admitted() {
    let mut simulation = start_replicas();
    let shared = create_payment(&simulation, REPLICAS[2], "shared");
    let handles = [0, 1].map(|index| {
        let own = create_payment(&simulation, REPLICAS[index], "own");
        let contested = PaymentRecord { amount: (index + 1).to_string(), ..shared.clone() };
        simulation
            .send_request(REPLICAS[index], create_submission(&simulation, &[&own, &contested]))
    });
    let conflicts = handles.map(|handle| list_conflicts(simulation.wait_for_response(handle)));
    assert_eq!(conflicts.concat(), [1]);
    simulation.run_for(2000);
    assert_eq!(count_accepted(&simulation), 3);
}

#[test]
fn overload_states_that_nothing_is_queued_only_if_no_other_owner_takes_part() {
    let mut simulation = start_replicas();
    let [first, _, third] = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    simulation.begin_fault(Fault::LedgerStall);
    let template = tag_payment(&simulation, &third);
    let create_filler = |number: usize| {
        let mut filler = template.clone();
        // The shard does not depend on these bytes.
        filler.id_tag.0[..8].copy_from_slice(&(number as u64).to_le_bytes());
        filler
    };
    let fillers = (0..curlew_gateway::MAX_PENDING_COUNT).map(create_filler).collect();
    simulation.execute_request(REPLICAS[2], Request::SubmitPayments(fillers)).unwrap();
    assert_eq!(submit_once(&mut simulation, REPLICAS[1], &[&third]), Err(Rejection::Overloaded));
    let result = submit_once(&mut simulation, REPLICAS[1], &[&first, &third]);
    assert!(
        matches!(result, Err(Rejection::NotReady(reason)) if reason.contains("may be queued")),
        "{result:?}"
    );
    let lookup = look_up_record(&mut simulation, REPLICAS[0], &first);
    assert_eq!(lookup, Ok(Response::Found(Some(PaymentState::Pending))));
    // The process that has coordinated the fillers still takes the requests that queue no payment.
    assert_eq!(look_up_record(&mut simulation, REPLICAS[2], &first), lookup);
    let void = Request::VoidPayments(vec![tag_payment(&simulation, &first).id_tag]);
    let result = simulation.execute_request(REPLICAS[2], void);
    assert_eq!(result, Ok(Response::Voided(vec![PaymentState::Pending])));
}

#[test]
fn concurrent_requests_conflict_only_if_both_have_other_message_references() {
    let mut simulation = start_replicas();
    let cases = [(["A", "B"], 1), (["A", "A"], 0), (["A", ""], 0), (["", "A"], 0)];
    for (case_index, (references, expected_count)) in cases.into_iter().enumerate() {
        let shared = create_payment(&simulation, REPLICAS[2], &format!("case{case_index}"));
        let records =
            references.map(|it| PaymentRecord { message_references: it.into(), ..shared.clone() });
        // The second round finds the payment in the index.
        for _ in 0..2 {
            let handles = [0, 1].map(|index| {
                simulation.send_request(
                    REPLICAS[index],
                    create_submission(&simulation, &[&records[index]]),
                )
            });
            let conflicts = handles.map(|it| list_conflicts(simulation.wait_for_response(it)));
            assert_eq!(conflicts.concat().len(), expected_count, "{references:?}");
            simulation.run_for(2000);
        }
        let result = submit_once(&mut simulation, REPLICAS[0], &records.each_ref());
        assert_eq!(list_conflicts(result).len(), expected_count, "{references:?}");
    }
    assert_eq!(count_accepted(&simulation), 4);
}

#[test]
fn owner_that_falls_behind_admits_one_content() {
    let mut simulation = start_replicas();
    let records @ [_, shared, _] = &REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    let changed = PaymentRecord { amount: "1".into(), ..shared.clone() };
    let ledger_nodes = list_ledger_nodes(&simulation);
    simulation.begin_fault(Fault::OneWayPartition(ledger_nodes, vec![REPLICAS[1]]));
    let pause = simulation.begin_fault(Fault::Pause(REPLICAS[2]));
    let request = create_submission(&simulation, &records.each_ref());
    let earlier = simulation.send_request(REPLICAS[0], request);
    submit_payment(&mut simulation, OTHER_MEMBER);
    simulation.run_for(250);
    simulation.execute_request(REPLICAS[0], Request::Synchronize).unwrap();
    let later = simulation.send_request(REPLICAS[1], create_submission(&simulation, &[&changed]));
    simulation.end_fault(pause);
    simulation.run_for(250);
    simulation.end_all_faults();
    let conflicts = [earlier, later].map(|it| list_conflicts(simulation.wait_for_response(it)));
    assert_eq!(conflicts, [vec![], vec![0]]);
    assert_eq!(heal_and_count_accepted(&mut simulation), 4);
}

/// Ends the faults and retries the array `records`, whose second id another client has used for the amount 1.
/// Checks that the id has one accepted content, and that each item's result is its own.
#[track_caller]
fn assert_one_content_is_accepted(mut simulation: Simulation, records: [PaymentRecord; 3]) {
    heal_and_count_accepted(&mut simulation);
    submit_once(&mut simulation, REPLICAS[0], &records.each_ref()).unwrap();
    assert_eq!(heal_and_count_accepted(&mut simulation), 3);
    let changed = PaymentRecord { amount: "1".into(), ..records[1].clone() };
    let [array, single] = [&records.each_ref()[..], &[&changed]].map(|records| {
        match submit_once(&mut simulation, REPLICAS[2], records) {
            Ok(Response::Admitted(admission)) => admission.states,
            other => panic!("{other:?}"),
        }
    });
    let mut states = [array[0], array[2], array[1], single[0]];
    states[2..].sort_by_key(|it| it.is_rejection());
    assert!(states[..3].iter().all(|it| it.get_outcome().is_some()), "{states:?}");
    assert_eq!(states[3], crate::idempotency::CONFLICT);
}

#[test]
fn array_has_a_result_for_each_item_although_its_coordinator_and_an_owner_fail() {
    // The longer pauses outlast the request's timeout.
    for case @ (pause_ms, is_standby_restarted) in
        [(3000, false), (7000, true), (15_000, false), (60_000, false)]
    {
        let mut simulation = start_replicas();
        let [first, _, third] = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
        // The third process is the standby of these shards.
        let shared = (0..100)
            .map(|index| create_payment(&simulation, REPLICAS[1], &format!("shared{index}-")))
            .find(|record| tag_payment(&simulation, record).get_shard().index() % 6 == 1)
            .unwrap();
        simulation.begin_fault(Fault::Pause(REPLICAS[1]));
        let request = create_submission(&simulation, &[&first, &shared, &third]);
        let handle = simulation.send_request(REPLICAS[0], request);
        simulation.run_for(300);
        kill_replica(&mut simulation, REPLICAS[1]);
        let pause = simulation.begin_fault(Fault::Pause(REPLICAS[0]));
        let changed = PaymentRecord { amount: "1".into(), ..shared.clone() };
        if is_standby_restarted {
            let crash = kill_replica(&mut simulation, REPLICAS[2]);
            simulation.end_fault(crash);
        }
        for _ in 0..pause_ms / 1000 {
            simulation.send_request(REPLICAS[2], create_submission(&simulation, &[&changed]));
            simulation.run_for(1000);
        }
        simulation.end_fault(pause);
        match simulation.wait_for_response(handle) {
            Err(Rejection::NotReady(_)) => {}
            response => assert_eq!(list_conflicts(response), [1], "{case:?}"),
        }
        assert_one_content_is_accepted(simulation, [first, shared, third]);
    }
}

/// Submits other content under the id of `records[1]` to its owner for 8 s.
fn submit_other_content(simulation: &mut Simulation, records: &[PaymentRecord; 3]) {
    let changed = PaymentRecord { amount: "1".into(), ..records[1].clone() };
    for _ in 0..8 {
        simulation.run_for(1000);
        simulation.send_request(REPLICAS[1], create_submission(simulation, &[&changed]));
    }
    assert!(count_accepted(simulation) > 0);
}

#[test]
fn array_has_a_result_for_each_item_although_a_link_loses_one_part() {
    let mut simulation = start_replicas();
    let records = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    // The call is lost before the coordinator detects the failure.
    simulation
        .set_frame_filter(|sender, recipient, _| (sender, recipient) != (REPLICAS[0], REPLICAS[1]));
    simulation.send_request(REPLICAS[0], create_submission(&simulation, &records.each_ref()));
    simulation.run_for(150);
    let peers = [list_ledger_nodes(&simulation), vec![REPLICAS[1]]].concat();
    simulation.begin_fault(Fault::OneWayPartition(vec![REPLICAS[0]], peers.clone()));
    simulation.begin_fault(Fault::OneWayPartition(peers, vec![REPLICAS[0]]));
    deliver_all_frames(&mut simulation);
    submit_other_content(&mut simulation, &records);
    assert_one_content_is_accepted(simulation, records);
}

#[test]
fn array_has_a_result_for_each_item_although_an_owner_restarts_without_its_coordinator() {
    let mut simulation = start_replicas();
    let records = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    let ledger_nodes = list_ledger_nodes(&simulation);
    let partition = simulation.begin_fault(Fault::OneWayPartition(vec![REPLICAS[1]], ledger_nodes));
    submit_once(&mut simulation, REPLICAS[0], &records.each_ref()).unwrap();
    simulation.begin_fault(Fault::Isolation(vec![REPLICAS[0]]));
    let crash = kill_replica(&mut simulation, REPLICAS[1]);
    simulation.run_for(300);
    simulation.end_fault(partition);
    simulation.end_fault(crash);
    submit_other_content(&mut simulation, &records);
    assert_one_content_is_accepted(simulation, records);
}

#[test]
fn item_beside_a_conflict_is_resumed_after_a_takeover() {
    let mut simulation = start_replicas();
    let [first, second, _] = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
    let other_first = PaymentRecord { amount: "1".into(), ..first.clone() };
    submit_once(&mut simulation, REPLICAS[0], &[&other_first]).unwrap();
    assert_eq!(list_conflicts(submit_once(&mut simulation, REPLICAS[0], &[&first, &second])), [0]);
    kill_replica(&mut simulation, REPLICAS[1]);
    simulation.run_for(10_000);
    assert_eq!(count_accepted(&simulation), 2);
    assert_eq!(list_conflicts(submit_once(&mut simulation, REPLICAS[2], &[&first, &second])), [0]);
}

#[test]
fn return_of_an_owner_interrupts_no_request_at_another_process() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, REPLICAS[0], "a");
    // The failed process keeps its shards, because no claim is ordered.
    simulation.begin_fault(Fault::LedgerStall);
    simulation.prefer_replica(Some(REPLICAS[0]));
    simulation.submit_record(record);
    let crash = Fault::Crash(vec![REPLICAS[1]], DiskState::Current);
    for (fault, duration_ms) in [(crash, 100), (Fault::Isolation(vec![REPLICAS[1]]), 1200)] {
        let fault = simulation.begin_fault(fault);
        simulation.run_for(duration_ms);
        simulation.end_fault(fault);
        // A process ends the waits of its clients when it stops being ready.
        let has_interruption = |it: &Simulation| {
            !it.is_replica_ready(REPLICAS[0]) || !it.is_replica_ready(REPLICAS[2])
        };
        assert!(!simulation.run_until(500, has_interruption), "after {duration_ms} ms");
    }
}

#[test]
fn every_process_gives_a_provisional_certificate_once_the_verdict_is_served() {
    let mut simulation = start_replicas();
    drop_vote_receipts(&mut simulation);
    let (payment, _) = order_and_stall(&mut simulation, 1);
    let list_certificates = |simulation: &mut Simulation| {
        REPLICAS.map(|replica| {
            match simulation.execute_request(replica, Request::FindCertificate(1)) {
                Ok(Response::FoundCertificate(certificate)) => certificate,
                other => panic!("{other:?}"),
            }
        })
    };
    // The dealer has counted the votes by now, but no holder has stored them.
    simulation.run_for(1000);
    assert_eq!(list_certificates(&mut simulation), [None, None, None]);
    let outcome = wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome();
    for certificate in list_certificates(&mut simulation).map(Option::unwrap) {
        let claims = certificate.verify(simulation.network().genesis()).unwrap();
        assert_eq!((claims.provisional, Some(claims.get_outcome())), (true, outcome));
    }
    assert_clean(simulation);
}

#[test]
fn repetition_of_payments_with_verdicts_needs_no_owner_in_a_ledger_stall() {
    let crash = Fault::Crash(vec![REPLICAS[2]], DiskState::Current);
    for fault in [crash, Fault::Pause(REPLICAS[2]), Fault::Isolation(vec![REPLICAS[2]])] {
        let mut simulation = start_replicas();
        let records = REPLICAS.map(|owner| create_payment(&simulation, owner, "a"));
        let changed = PaymentRecord { amount: "1".into(), ..records[2].clone() };
        // Each of these repeats the payment, but they conflict with each other.
        let with_references = ["A", "B"]
            .map(|it| PaymentRecord { message_references: it.into(), ..records[2].clone() });
        let expected = records.clone().map(|record| {
            let payment = simulation.submit_record(record);
            wait_for_state(&mut simulation, payment, Wait::Verdict)
        });
        simulation.run_for(1000);
        simulation.begin_fault(Fault::LedgerStall);
        simulation.begin_fault(fault);
        // The requests precede the detection of the failure, and follow it and that of the stall.
        for delay_ms in [0, 4000, 10_000] {
            simulation.run_for(delay_ms);
            for replica in [REPLICAS[0], REPLICAS[1]] {
                match submit_once(&mut simulation, replica, &records.each_ref()) {
                    Ok(Response::Admitted(admission)) => assert_eq!(admission.states, expected),
                    other => panic!("delay_ms is {delay_ms}: {other:?}"),
                }
                let result = submit_once(&mut simulation, replica, &[&records[0], &changed]);
                assert_eq!(list_conflicts(result), [1]);
                let result = submit_once(&mut simulation, replica, &with_references.each_ref());
                assert_eq!(list_conflicts(result), [1]);
            }
        }
        assert_eq!(heal_and_count_accepted(&mut simulation), 3);
        assert_clean(simulation);
    }
}

#[test]
fn every_process_finds_a_payment_that_is_only_queued() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, REPLICAS[0], "a");
    assert_eq!(look_up_record(&mut simulation, REPLICAS[1], &record), Ok(Response::Found(None)));
    simulation.begin_fault(Fault::LedgerStall);
    submit_once(&mut simulation, REPLICAS[1], &[&record]).unwrap();
    for replica in REPLICAS {
        let actual = look_up_record(&mut simulation, replica, &record);
        assert_eq!(actual, Ok(Response::Found(Some(PaymentState::Pending))));
    }
}

#[test]
fn replaced_owner_does_not_deny_a_payment_that_its_successor_has_accepted() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, REPLICAS[0], "a");
    simulation.begin_fault(Fault::Isolation(vec![REPLICAS[0]]));
    let pause = simulation.begin_fault(Fault::Pause(REPLICAS[0]));
    let payment = simulation.submit_record(record.clone());
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    simulation.end_fault(pause);
    assert!(count_shards(&simulation, REPLICAS[0]) > 0);
    let result = look_up_record(&mut simulation, REPLICAS[0], &record);
    assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
    assert_clean(simulation);
}

/// Submits a payment of the first process to the second, which is then isolated. Every deal is lost.
fn strand_payment_at_coordinator(simulation: &mut Simulation) -> PaymentRecord {
    let record = create_payment(simulation, REPLICAS[0], "a");
    capture_frames(simulation, false, |message| matches!(message, Message::Deal(_)));
    submit_once(simulation, REPLICAS[1], &[&record]).unwrap();
    simulation.begin_fault(Fault::Isolation(vec![REPLICAS[1]]));
    record
}

fn heal_and_count_accepted(simulation: &mut Simulation) -> usize {
    deliver_all_frames(simulation);
    simulation.end_all_faults();
    simulation.run_for(10_000);
    count_accepted(simulation)
}

#[test]
fn coordinator_does_not_resume_a_payment_that_a_lookup_has_shown_as_refused() {
    let mut simulation = start_replicas();
    let record = strand_payment_at_coordinator(&mut simulation);
    simulation.run_for(12_000);
    let result = look_up_record(&mut simulation, REPLICAS[2], &record);
    assert!(matches!(result, Ok(Response::Found(Some(PaymentState::Refused(_))))), "{result:?}");
    assert_eq!(heal_and_count_accepted(&mut simulation), 0);
}

#[test]
fn delayed_request_at_the_next_owner_does_not_restart_a_refused_payment() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, REPLICAS[0], "a");
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Deal(_)));
    let payment = simulation.submit_record(record.clone());
    assert!(wait_for_state(&mut simulation, payment, Wait::Accepted).is_transient_refusal());
    kill_replica(&mut simulation, REPLICAS[0]);
    submit_once(&mut simulation, REPLICAS[2], &[&record]).unwrap();
    assert_eq!(heal_and_count_accepted(&mut simulation), 0);
}

#[test]
fn lookup_shows_no_refusal_of_a_payment_that_its_coordinator_may_resume() {
    let mut simulation = start_replicas();
    let record = strand_payment_at_coordinator(&mut simulation);
    simulation.run_for(300);
    kill_replica(&mut simulation, REPLICAS[0]);
    assert!(simulation.run_until(2000, |it| it.batches()[&1].is_closed));
    assert_eq!(look_up_record(&mut simulation, REPLICAS[2], &record), Ok(Response::Found(None)));
    assert_eq!(heal_and_count_accepted(&mut simulation), 1);
}

#[test]
fn concurrent_statements_get_separate_revisions_and_survive_a_takeover() {
    let mut simulation = start_replicas();
    simulation.fix_totals(create_statement(0).settlement_date);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    let as_of = get_next_position(&simulation);
    let handles = [1, 2].map(|index| {
        let statements = vec![create_statement(index as i128)];
        simulation.send_request(REPLICAS[index], Request::SubmitStatements(statements, as_of))
    });
    let revisions = handles.map(|handle| match simulation.wait_for_response(handle) {
        Ok(Response::Admitted(admission)) => Some(admission.revisions[0].number),
        Err(Rejection::OutdatedStatement(0)) => None,
        other => panic!("{other:?}"),
    });
    let retried = match revisions {
        [None, Some(0)] => create_statement(1),
        [Some(0), None] => create_statement(2),
        other => panic!("{other:?}"),
    };
    kill_replica(&mut simulation, GATEWAY);
    simulation.run_for(1000);
    simulation.end_fault(stall);
    simulation.run_for(3000);
    assert_eq!(count_accepted(&simulation), 4);
    assert_eq!(simulation.submit_statement(&retried).unwrap().revision, 1);
    simulation.run_for(3000);
    assert_eq!(count_accepted(&simulation), 8);
}

#[test]
fn lagging_process_calls_no_verdict_pending_that_another_has_served() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, GATEWAY, "a");
    capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Answers(_) | Message::EncryptedAnswers(_))
    });
    simulation.prefer_replica(Some(GATEWAY));
    simulation.submit_record(record.clone());
    submit_payment(&mut simulation, OTHER_MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == 2));
    simulation.run_for(300);
    simulation.begin_fault(Fault::Isolation(vec![GATEWAY]));
    let pause = simulation.begin_fault(Fault::Pause(GATEWAY));
    deliver_all_frames(&mut simulation);
    simulation.run_for(5000);
    assert_eq!(simulation.request_listing(MEMBER, 0).unwrap().transactions.len(), 2);

    simulation.end_fault(pause);
    for position in [1, 2] {
        assert_eq!(simulation.request_listing(MEMBER, position).unwrap().transactions, []);
    }
    let result = submit_once(&mut simulation, GATEWAY, &[&record]);
    assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
    assert_clean(simulation);
}

#[test]
fn ledger_node_serves_a_submission_only_to_its_member() {
    let mut simulation = start_simulation(Config::new(0, 7));
    complete_payment(&mut simulation, MEMBER);
    let replies = capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Entries { entries, .. } if entries.iter().any(|(_, bytes)| {
            matches!(codec::decode(bytes), Ok(Entry { body: EntryBody::Submission(_), .. }))
        }))
    });
    let ledger_node = list_ledger_nodes(&simulation)[0];
    for height in 1..=simulation.blocks().len() as u64 {
        let request = Message::GetEntries { height, indices: (0..64).collect() }.to_frame();
        for sender in [GATEWAY, NodeId::Gateway(OTHER_MEMBER), NodeId::Auditor(AuditorId(0))] {
            simulation.send_frame(sender, ledger_node, request.clone());
        }
    }
    simulation.run_for(500);
    assert_eq!(Vec::from_iter(replies.take().into_iter().map(|it| it.1)), [GATEWAY]);
}

#[test]
fn last_undecided_position_covers_a_position_that_can_end_a_page() {
    let mut simulation = start_replicas();
    simulation.submit_payments(MEMBER, 1, 3);
    let mut checked_count = 0;
    for _ in 0..200 {
        simulation.run_for(5);
        let gateway = simulation.get_replica(GATEWAY).unwrap();
        if gateway.next_position() > 1
            && gateway.get_read_view().check_pending_verdict(MEMBER, 1).is_err()
        {
            assert_eq!(gateway.get_last_undecided_position(), Some(1));
            checked_count += 1;
        }
    }
    assert!(checked_count > 0);
}

#[test]
fn ledger_counts_a_stopped_process_until_it_is_removed() {
    let mut simulation = start_replicas();
    kill_replica(&mut simulation, REPLICAS[2]);
    simulation.run_for(5000);
    assert_eq!(simulation.get_status().replica_counts[..2], [3, 1]);
    simulation.reduce_replica_count(2);
    for node in &REPLICAS[..2] {
        let restart = kill_replica(&mut simulation, *node);
        simulation.end_fault(restart);
        simulation.run_for(5000);
    }
    assert_eq!(simulation.get_status().replica_counts[..2], [2, 1]);
}
