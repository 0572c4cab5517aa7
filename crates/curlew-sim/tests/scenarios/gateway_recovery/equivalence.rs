//! A gateway that was killed, replayed the blocks, imported a segment or skipped its log has the index and the
//! answers of one that never stopped.

use curlew_api::{Finality, PaymentState, RefusalReason, Wait};
use curlew_gateway::{Rejection, Request, Response};
use curlew_messages::NodeId;
use curlew_messages::maintenance::VoidWindow;
use curlew_messages::message::Message;
use curlew_messages::shards::ReplicaId;
use curlew_messages::void::VoidTerms;
use curlew_rules::{MemberId, PaymentRecord};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::idempotency::{
    admit_payment, create_record, drop_deals, look_up_record, submit_once, tag_payment,
};
use crate::pruning::prune_blocks;
use crate::support::*;

/// Its gateway never stops.
const OBSERVER: MemberId = MemberId(2);
const REFUSAL: PaymentState = PaymentState::Refused(RefusalReason::TooFewAuditors);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Recovery {
    Restart,
    Replay,
    ImportOnOldDisk,
    Import,
    /// With the batches above the floor, which the backfill copies before any lookup.
    SkipAboveFloor,
    SkipBelowFloor,
    /// From each backup that [`complete_history`] has made.
    SkipOnOldDisk,
    SkipAfterReplicas,
}

impl Recovery {
    fn skips_log(self) -> bool {
        !matches!(self, Self::Restart | Self::Replay | Self::ImportOnOldDisk | Self::Import)
    }
}

fn start_history(recovery: Recovery) -> Simulation {
    let block_retention_ms = match recovery {
        Recovery::Restart | Recovery::Replay => None,
        _ => Some(2000),
    };
    let mut simulation = start_simulation(Config {
        block_retention_ms,
        skips_logs: recovery.skips_log(),
        replica_count: if recovery == Recovery::SkipAfterReplicas { 2 } else { 1 },
        void_terms: [(MEMBER, VoidTerms { void_if_failed: true, voidable: true })].into(),
        void_window: VoidWindow(3000),
        ..Config::new(0, 7)
    });
    if recovery == Recovery::SkipAfterReplicas {
        simulation.run_for(5000);
    }
    simulation
}

fn restart_gateway(simulation: &mut Simulation, disk_state: DiskState, downtime_ms: u64) {
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], disk_state));
    simulation.run_for(downtime_ms);
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
}

/// Submits `payment_id` without a client that repeats it, and waits for the ordering.
fn order_payment(simulation: &mut Simulation, payment_id: &str) -> PaymentRecord {
    let (record, batch_count) = (create_record(simulation, payment_id), simulation.batches().len());
    submit_once(simulation, GATEWAY, &[&record]).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().len() > batch_count));
    record
}

fn void_record(simulation: &mut Simulation, record: &PaymentRecord) {
    for _ in 0..10 {
        let request = Request::VoidPayments(vec![tag_payment(simulation, record).id_tag]);
        simulation.execute_request(GATEWAY, request).unwrap();
        simulation.run_for(100);
    }
}

fn list_answers(
    simulation: &mut Simulation,
    records: &[PaymentRecord],
) -> Vec<Result<Option<PaymentState>, Rejection>> {
    let look_up = |record| match look_up_record(simulation, GATEWAY, record)? {
        Response::Found(state) => Ok(state),
        other => panic!("{other:?}"),
    };
    records.iter().map(look_up).collect()
}

/// Checks the public state of the gateway against that of [`OBSERVER`], at one height.
#[track_caller]
fn assert_equal_index(simulation: &mut Simulation, context: &str) {
    let get_height = |it: &Simulation, member| it.get_gateway(member).unwrap().height();
    assert!(
        simulation.run_until(TIMEOUT_MS, |it| get_height(it, MEMBER) == get_height(it, OBSERVER))
    );
    let describe = |member| {
        let (gateway, index) =
            (simulation.get_gateway(member).unwrap(), simulation.get_index(member));
        let states = (1..gateway.next_position()).map(|position| {
            let batch = index.get_batch(position).unwrap().unwrap();
            (position, batch.member, batch.get_state(position))
        });
        let open_positions = gateway.find_open_positions(0..u64::MAX);
        (Vec::from_iter(states), open_positions, gateway.summary().totals)
    };
    assert_eq!(describe(MEMBER), describe(OBSERVER), "{context}");
}

/// Returns payments that are final, voided, voided before their submission, refused, interrupted by a kill, and
/// accepted after a refusal. It also returns backups of the index from between their steps.
fn complete_history(
    simulation: &mut Simulation,
    recovery: Recovery,
) -> (Vec<PaymentRecord>, Vec<usize>) {
    let mut records = ["final", "voided"].map(|it| order_payment(simulation, it)).to_vec();
    let mut backups = vec![simulation.count_index_writes(GATEWAY)];
    simulation.run_for(700);
    backups.push(simulation.count_index_writes(GATEWAY));
    records.push(create_record(simulation, "ended"));
    records[1..].iter().for_each(|record| void_record(simulation, record));
    drop_deals(simulation);
    let [refused, retried] = ["refused", "retried"].map(|it| create_record(simulation, it));
    let payments = [&refused, &retried].map(|record| simulation.submit_record(record.clone()));
    for payment in payments {
        assert_eq!(wait_for_state(simulation, payment, Wait::Verdict), REFUSAL);
    }
    records.push(refused);
    // The claim that orphans a batch can be in a later segment than its ordering.
    for downtime_ms in [0, 500, 1000] {
        records.push(order_payment(simulation, &format!("interrupted-{downtime_ms}")));
        backups.push(simulation.count_index_writes(GATEWAY));
        if recovery == Recovery::SkipAfterReplicas && downtime_ms == 0 {
            let replica = NodeId::Replica(MEMBER, ReplicaId(1));
            simulation.begin_fault(Fault::Crash(vec![replica], DiskState::Current));
            simulation.reduce_replica_count(1);
        }
        restart_gateway(simulation, DiskState::Current, downtime_ms);
    }
    deliver_all_frames(simulation);
    simulation.run_for(10_000);
    backups.push(simulation.count_index_writes(GATEWAY));
    simulation.resubmit_payment(payments[1]);
    records.push(retried);
    simulation.run_for(10_000);
    (records, backups)
}

fn check_recovery(recovery: Recovery) {
    let mut simulation = start_history(recovery);
    if recovery == Recovery::SkipAboveFloor {
        prune_blocks(&mut simulation);
        // The floor waits for a batch without a verdict.
        drop_answers(&mut simulation);
        let payment = submit_payment(&mut simulation, OTHER_MEMBER);
        let position = wait_for_state(&mut simulation, payment, Wait::Accepted).get_position();
        simulation.run_for(500);
        let holders = simulation.list_storing_auditors(position.unwrap(), 0);
        let holders = holders.into_iter().take(4).map(NodeId::Auditor).collect();
        let crash = simulation.begin_fault(Fault::Crash(holders, DiskState::Empty));
        simulation.end_fault(crash);
        deliver_all_frames(&mut simulation);
        simulation.run_for(10_000);
    }
    let (records, backups) = complete_history(&mut simulation, recovery);
    let expected = list_answers(&mut simulation, &records);
    let states = Vec::from_iter(expected.iter().map(|it| *it.as_ref().unwrap()));
    let finalities = states[..3].iter().map(|it| it.unwrap().get_finality().unwrap());
    assert!(finalities.eq([Finality::Final, Finality::Voided, Finality::Voided]), "{states:?}");
    assert_eq!(states[3..7], [Some(REFUSAL), None, None, None]);
    assert!(states[7].unwrap().get_outcome().is_some());

    let disk_state = match recovery {
        Recovery::Restart | Recovery::SkipOnOldDisk => DiskState::Current,
        Recovery::ImportOnOldDisk => DiskState::Old,
        _ => DiskState::Empty,
    };
    let backups = match recovery {
        Recovery::SkipOnOldDisk => backups.into_iter().rev().map(Some).collect(),
        _ => vec![None],
    };
    for backup in backups {
        let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], disk_state));
        backup.inspect(|&write_count| simulation.restore_index(GATEWAY, write_count));
        if !matches!(recovery, Recovery::Restart | Recovery::Replay | Recovery::SkipAboveFloor) {
            prune_blocks(&mut simulation);
        }
        simulation.delay_log_import(MEMBER, 10 * TIMEOUT_MS);
        simulation.end_fault(crash);
        assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
        assert_eq!(simulation.has_unimported_log(MEMBER), recovery.skips_log());
        for phase in ["after the start", "after the import"] {
            let context = format!("{phase}, from backup {backup:?}");
            simulation.backfill_batches(MEMBER);
            assert_eq!(list_answers(&mut simulation, &records), expected, "{context}");
            for (record, state) in records.iter().zip(&states).filter(|it| it.1.is_some()) {
                let payment = tag_payment(&simulation, record);
                assert_eq!(admit_payment(&mut simulation, payment).ok(), *state, "{context}");
            }
            assert_equal_index(&mut simulation, &context);
            simulation.delay_log_import(MEMBER, 0);
            assert!(simulation.run_until(10 * TIMEOUT_MS, |it| !it.has_unimported_log(MEMBER)));
        }
    }
}

#[test]
fn restarted_gateway_gives_the_same_answers() {
    check_recovery(Recovery::Restart);
}

#[test]
fn gateway_that_replays_the_blocks_gives_the_same_answers() {
    check_recovery(Recovery::Replay);
}

#[test]
fn gateway_that_imports_a_segment_gives_the_same_answers() {
    check_recovery(Recovery::ImportOnOldDisk);
    check_recovery(Recovery::Import);
}

#[test]
fn gateway_that_skips_its_log_gives_the_same_answers_below_the_floor() {
    check_recovery(Recovery::SkipBelowFloor);
}

#[test]
fn gateway_that_skips_its_log_gives_the_same_answers_above_the_floor() {
    check_recovery(Recovery::SkipAboveFloor);
}

#[test]
fn gateway_that_skips_its_log_gives_the_same_answers_with_an_old_disk() {
    check_recovery(Recovery::SkipOnOldDisk);
}

#[test]
fn gateway_that_skips_its_log_gives_the_same_answers_after_its_member_had_replicas() {
    check_recovery(Recovery::SkipAfterReplicas);
}

#[test]
fn gateway_that_is_killed_at_any_point_has_the_index_of_one_that_never_stopped() {
    let mut simulation = start_history(Recovery::Import);
    for (step, delay_ms) in (0..400).step_by(40).enumerate() {
        // The batch of the other member stays open, or lacks its verdict, until after the restart.
        if step % 2 == 0 {
            drop_deals(&mut simulation)
        } else {
            drop_answers(&mut simulation)
        }
        let payment = submit_payment(&mut simulation, OTHER_MEMBER);
        simulation.run_for(delay_ms);
        simulation.set_flush_stall(GATEWAY, false);
        let disk_state = if step % 3 == 2 { DiskState::Empty } else { DiskState::Current };
        restart_gateway(&mut simulation, disk_state, 0);
        assert_equal_index(&mut simulation, &format!("after {delay_ms} ms"));
        deliver_all_frames(&mut simulation);
        wait_for_state(&mut simulation, payment, Wait::Verdict);
        simulation.run_for(4000);
        assert_equal_index(&mut simulation, &format!("after the verdict of step {step}"));
        assert_eq!(simulation.get_gateway(MEMBER).unwrap().get_last_undecided_position(), None);
    }
    assert_clean(simulation);
}

#[test]
fn acceptance_that_a_later_process_reports_gets_its_verdict_without_the_ledger() {
    for disk_state in [DiskState::Current, DiskState::Empty] {
        let mut simulation = start_history(Recovery::Import);
        prune_blocks(&mut simulation);
        drop_answers(&mut simulation);
        let payment = submit_payment(&mut simulation, MEMBER);
        assert!(simulation.run_until(TIMEOUT_MS, |it| {
            let index = it.get_index(MEMBER);
            let batch = index.get_batch(it.get_gateway(MEMBER).unwrap().next_position() - 1);
            batch.unwrap().is_some_and(|it| it.member == MEMBER && it.is_closed)
        }));
        // The cursor is durable, and the event is only in memory.
        simulation.set_flush_stall(GATEWAY, false);
        restart_gateway(&mut simulation, disk_state, 8000);
        let imported = simulation.get_index(MEMBER).get_coverage().unwrap().imported;
        assert_eq!(imported.is_some(), disk_state == DiskState::Empty);
        wait_for_state(&mut simulation, payment, Wait::Accepted);
        simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
        let auditors = simulation.network().auditors().map(NodeId::Auditor).collect();
        let crash = simulation.begin_fault(Fault::Crash(auditors, DiskState::Current));
        simulation.end_fault(crash);
        deliver_all_frames(&mut simulation);
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
        assert_clean(simulation);
    }
}

#[test]
fn acceptance_that_no_ledger_node_supplies_stops_no_payment() {
    let mut simulation = start_history(Recovery::Import);
    prune_blocks(&mut simulation);
    accept_without_verdict(&mut simulation);
    let requests = capture_frames(&mut simulation, false, |message| {
        matches!(
            message,
            Message::Answers(_) | Message::EncryptedAnswers(_) | Message::GetEvidence(_)
        )
    });
    restart_gateway(&mut simulation, DiskState::Empty, 8000);
    assert!(requests.borrow().iter().any(|&(sender, ..)| sender == GATEWAY));
}
