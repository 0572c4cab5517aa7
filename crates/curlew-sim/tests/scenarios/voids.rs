//! Each payment id ends as one of refused, voided and final, and only final payments are in the totals.

use curlew_api::{Finality, PaymentState, RefusalReason, Verdict, Wait};
use curlew_crypto::Digest;
use curlew_gateway::{Rejection, Request};
use curlew_ledger::BlockInput;
use curlew_messages::block::Event;
use curlew_messages::certificate::CertificateError;
use curlew_messages::entry::{EntryBody, Submission, Tag, TransactionRecord};
use curlew_messages::evidence::Evidence;
use curlew_messages::liveness::LivenessReport;
use curlew_messages::maintenance::{Motion, VoidWindow};
use curlew_messages::message::Message;
use curlew_messages::timers::ExpiredTimers;
use curlew_messages::void::{VoidRequest, VoidTerms};
use curlew_messages::{FirmId, IndexSet, codec};
use curlew_rules::{
    Currency, LimitRow, MemberId, PaymentRecord, Policy, PublicTerms, SettlementDate, SizeClass,
    StatementPart, TransactionKind,
};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::ledger::Chain;
use crate::pruning::prune_blocks;
use crate::statements::{complete_statement, create_statement};
use crate::support::*;

const VOIDABLE: VoidTerms = VoidTerms { void_if_failed: false, voidable: true };
const BOTH_TERMS: VoidTerms = VoidTerms { void_if_failed: true, voidable: true };
const ENDED: PaymentState = PaymentState::Refused(RefusalReason::Voided);
const DATE: SettlementDate = SettlementDate(20_826);
const EUR: Currency = Currency(*b"EUR");

fn create_config(terms: VoidTerms, window_ms: u64) -> Config {
    let (void_terms, void_window) = ([(MEMBER, terms)].into(), VoidWindow(window_ms));
    Config { void_terms, void_window, ..Config::new(0, 7) }.with_short_day_windows()
}

/// Starts a network with a transaction limit of 1,000,000 and a daily limit of 2,000,000.
fn start_with_limits(config: Config) -> Simulation {
    let mut simulation = start_simulation(config);
    let (member, counterparty, transaction_limit, daily_limit) =
        (None, None, 100_000_000, 200_000_000);
    let row = LimitRow { member, counterparty, currency: EUR, transaction_limit, daily_limit };
    simulation.set_policy(Policy::new(3, [row], [], SizeClass::Two).unwrap());
    simulation.run_for(1000);
    simulation
}

fn submit_amount(simulation: &mut Simulation, member: MemberId, id: &str, amount: &str) -> usize {
    let names = simulation.fixture().members.names();
    simulation.submit_record(PaymentRecord {
        payment_id: id.into(),
        member: names[usize::from(member.0)].clone(),
        counterparty: names[2].clone(),
        debtor: "DEBTOR".into(),
        creditor: "CREDITOR".into(),
        amount: amount.into(),
        currency: EUR.to_string(),
        settlement_date: DATE.to_string(),
        ..PaymentRecord::default()
    })
}

fn complete_amount(simulation: &mut Simulation, id: &str, amount: &str) -> (usize, PaymentState) {
    let payment = submit_amount(simulation, MEMBER, id, amount);
    (payment, wait_for_state(simulation, payment, Wait::Verdict))
}

#[track_caller]
fn complete_void(simulation: &mut Simulation, payment: usize) -> PaymentState {
    simulation.void_payment(payment);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.get_void_result(payment).is_some()));
    simulation.get_void_result(payment).unwrap()
}

fn get_listed_finality(
    simulation: &Simulation,
    member: MemberId,
    position: u64,
) -> Option<Finality> {
    simulation.get_index(member).get_batch(position).unwrap()?.get_state(position).get_finality()
}

fn get_sent_total(simulation: &mut Simulation) -> i128 {
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.get_totals(MEMBER, DATE).is_ok()));
    simulation.get_totals(MEMBER, DATE).unwrap().currencies[&EUR][2].sent
}

#[test]
fn totals_have_only_final_payments_and_the_cut_off_waits_for_the_window() {
    let mut simulation = start_with_limits(create_config(BOTH_TERMS, 5000));
    let (late, state) = complete_amount(&mut simulation, "late", "900000.01");
    assert_eq!(state.get_finality(), Some(Finality::Voidable));
    simulation.run_for(6000);
    assert_eq!(complete_void(&mut simulation, late).get_finality(), Some(Finality::Final));
    let (failed, state) = complete_amount(&mut simulation, "failed", "5000000.03");
    assert_eq!(state.get_finality(), Some(Finality::Voided));
    assert_eq!(complete_void(&mut simulation, failed), state);
    complete_amount(&mut simulation, "kept", "70000.07");
    let (voided, _) = complete_amount(&mut simulation, "voided", "999999.99");
    simulation.approve_motion(&Motion::CutOffDay(DATE));
    simulation.run_for(3000);
    assert!(!simulation.has_fixed_totals(DATE));
    assert_eq!(complete_void(&mut simulation, voided).get_finality(), Some(Finality::Voided));
    assert_eq!(get_sent_total(&mut simulation), 97_000_008);
    assert_clean(simulation);
}

/// With a count of 0, the key of the group's authenticator would be 0, and any totals would match it.
#[test]
fn group_whose_payments_are_all_voided_is_in_no_checkpoint() {
    let mut simulation = start_with_limits(create_config(BOTH_TERMS, 1000));
    let (payment, _) = complete_amount(&mut simulation, "a", "500000.01");
    complete_void(&mut simulation, payment);
    complete_amount(&mut simulation, "b", "9000000.01");
    let other = submit_amount(&mut simulation, OTHER_MEMBER, "c", "500000.01");
    wait_for_state(&mut simulation, other, Wait::Verdict);
    simulation.fix_totals(DATE);
    let reports = list_events(&simulation).filter_map(Event::get_checkpoint_completion);
    let members =
        Vec::from_iter(reports.flat_map(|it| &it.report.verdicts).map(|it| it.group.member));
    assert!(members.contains(&OTHER_MEMBER) && !members.contains(&MEMBER), "{members:?}");
    assert_clean(simulation);
}

#[test]
fn voided_payment_makes_no_report_stale() {
    let mut simulation = start_with_limits(create_config(BOTH_TERMS, 1000));
    complete_amount(&mut simulation, "failed", "9000000.01");
    simulation.run_for(70_000);
    assert_eq!(simulation.read_day_report(OTHER_MEMBER, DATE).verdicts, []);
    assert_clean(simulation);
}

#[test]
fn checkpoint_waits_for_the_window_and_a_third_of_the_interval() {
    let mut simulation = start_with_limits(create_config(VOIDABLE, 15_000));
    let mut ordering_times = Vec::new();
    for second in 0..50 {
        submit_amount(&mut simulation, MEMBER, &second.to_string(), "100000.01");
        ordering_times.push(simulation.now_ms());
        simulation.run_for(1000);
        let covered_count = simulation.get_status().checkpoints.end_position as usize - 1;
        let age_ms = ordering_times.get(covered_count).map_or(0, |it| simulation.now_ms() - it);
        assert!(age_ms <= 25_000, "position {} is uncovered after {age_ms} ms", covered_count + 1);
    }
    assert_clean(simulation);
}

#[test]
fn breach_shows_within_sixty_seconds_of_becoming_final_and_a_voided_one_never() {
    for window_ms in [15_000, 30_000] {
        let mut simulation = start_with_limits(create_config(VOIDABLE, window_ms));
        let has_breach = |simulation: &Simulation| {
            let report = simulation.read_day_report(OTHER_MEMBER, DATE);
            report.verdicts.iter().any(|it| it.daily_exposure == Verdict::Fail)
        };
        // The later payments keep a window open at all times.
        let mut ids = (0..).map(|it| it.to_string());
        let mut run_second = |simulation: &mut Simulation| {
            submit_amount(simulation, MEMBER, &ids.next().unwrap(), "1000.01");
            simulation.run_for(1000);
        };
        let (voided, _) = complete_amount(&mut simulation, "voided", "2000000.01");
        complete_void(&mut simulation, voided);
        (0..8).for_each(|_| run_second(&mut simulation));
        let position =
            complete_amount(&mut simulation, "a", "2000000.01").1.get_position().unwrap();
        let deadline_ms = simulation.now_ms() + TIMEOUT_MS;
        while get_listed_finality(&simulation, MEMBER, position) != Some(Finality::Final) {
            assert!(!has_breach(&simulation), "window of {window_ms} ms");
            assert!(simulation.now_ms() < deadline_ms, "the payment is not final");
            run_second(&mut simulation);
        }
        let final_ms = simulation.now_ms() - 1000;
        while !has_breach(&simulation) {
            run_second(&mut simulation);
            assert!(simulation.now_ms() - final_ms <= 60_000, "window of {window_ms} ms");
        }
        assert_clean(simulation);
    }
}

#[test]
fn void_of_an_unknown_id_survives_a_lost_disk_and_pruning() {
    let config = Config { block_retention_ms: Some(2000), ..create_config(VOIDABLE, 1000) };
    let mut simulation = start_simulation(config);
    let payment = simulation.void_before_submission(MEMBER).unwrap();
    assert_eq!(wait_for_state(&mut simulation, payment, Wait::Verdict), ENDED);

    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
    assert!(simulation.get_index(MEMBER).get_coverage().unwrap().imported.is_some());
    simulation.resubmit_payment(payment);
    simulation.run_for(2000);
    assert_eq!(simulation.get_state(payment), Some(ENDED));
    assert_eq!(complete_void(&mut simulation, payment), ENDED);
    assert_clean(simulation);
}

#[test]
fn void_ends_a_refused_id_and_the_retries_of_a_pending_one() {
    let mut simulation = start_simulation(create_config(VOIDABLE, 1000));
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Deal(_)));
    let refused = submit_payment(&mut simulation, MEMBER);
    assert!(wait_for_state(&mut simulation, refused, Wait::Verdict).is_transient_refusal());
    let batch_count = simulation.batches().len();
    let pending = submit_payment(&mut simulation, MEMBER);
    simulation.run_for(300);
    assert_eq!([pending, refused].map(|it| complete_void(&mut simulation, it)), [ENDED; 2]);
    deliver_all_frames(&mut simulation);
    [pending, refused].into_iter().for_each(|it| simulation.resubmit_payment(it));
    simulation.run_for(5000);
    assert_eq!([pending, refused].map(|it| simulation.get_state(it)), [Some(ENDED); 2]);
    // One attempt, and one tombstone.
    assert_eq!(simulation.batches().len(), batch_count + 2);
    assert_clean(simulation);
}

#[test]
fn gateway_that_is_not_ready_rejects_a_void_and_keeps_nothing_of_it() {
    let mut simulation = start_simulation(create_config(VOIDABLE, 30_000));
    let (payment, state) = complete_amount(&mut simulation, "kept", "1.00");
    let isolation = simulation.begin_fault(Fault::Isolation(vec![GATEWAY]));
    assert!(simulation.run_until(TIMEOUT_MS, |it| !it.is_gateway_ready(MEMBER)));
    let id_tags = vec![simulation.get_payment(payment).id_tag, Tag([7; 16])];
    let result = simulation.execute_request(GATEWAY, Request::VoidPayments(id_tags));
    assert!(matches!(result, Err(Rejection::NotReady(_))));

    let batch_count = simulation.batches().len();
    simulation.end_fault(isolation);
    simulation.run_for(35_000);
    let finality = get_listed_finality(&simulation, MEMBER, state.get_position().unwrap());
    assert_eq!(finality, Some(Finality::Final));
    assert_eq!(simulation.batches().len(), batch_count, "the unknown id has a tombstone");
    assert_clean(simulation);
}

#[test]
fn part_of_a_statement_is_final_in_the_batch_of_a_voidable_payment() {
    let mut simulation = start_simulation(create_config(BOTH_TERMS, 30_000));
    simulation.fix_totals(create_statement(0).settlement_date);
    let payment = submit_amount(&mut simulation, MEMBER, "voidable", "1.00");
    complete_statement(&mut simulation, 0);
    let position = wait_for_state(&mut simulation, payment, Wait::Verdict).get_position().unwrap();
    simulation.run_for(1000);
    let batch = simulation.get_index(MEMBER).get_batch(position).unwrap().unwrap();
    assert_eq!(batch.statements.iter().count(), 4);
    for it in batch.positions() {
        let expected = if it == position { Finality::Voidable } else { Finality::Final };
        assert_eq!(batch.get_state(it).get_finality(), Some(expected), "position {it}");
    }
    assert_clean(simulation);
}

#[test]
fn void_after_the_end_of_a_segment_reaches_later_segments_and_certificates() {
    let config = Config { block_retention_ms: Some(2000), ..create_config(VOIDABLE, 10_000) };
    let mut simulation = start_simulation(config);
    let payments = simulation.submit_payments(MEMBER, 2, 0);
    let [voided, kept] = [0, 1].map(|index| {
        wait_for_state(&mut simulation, payments[index], Wait::Verdict).get_position().unwrap()
    });
    simulation.run_for(500);
    let early = simulation.request_certificate(OTHER_MEMBER, voided).unwrap();
    assert_eq!(early.claims.finality, Some(Finality::Voidable));
    let receiver = curlew_messages::NodeId::Gateway(MemberId(2));
    let crash = simulation.begin_fault(Fault::Crash(vec![receiver], DiskState::Empty));
    // A change of the policy ends the segment.
    simulation.change_policy();
    let has_segment = |it: &Simulation| {
        let coverage = it.get_index(MEMBER).get_coverage().unwrap();
        coverage.latest.is_some_and(|segment| segment.header.next_position > kept)
    };
    assert!(simulation.run_until(8000, has_segment));
    assert_eq!(complete_void(&mut simulation, payments[0]).get_finality(), Some(Finality::Voided));
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        get_listed_finality(it, OTHER_MEMBER, kept) == Some(Finality::Final)
    }));
    let genesis = simulation.fixture().network.genesis().clone();
    let expected = [(voided, Finality::Voided), (kept, Finality::Final)];
    for (position, finality) in expected {
        let mut certificate = simulation.request_certificate(OTHER_MEMBER, position).unwrap();
        assert_eq!(certificate.verify(&genesis).unwrap().finality, Some(finality));
        // Only a final payment's certificate can pass for one of an earlier release.
        certificate.claims.finality = None;
        assert_eq!(certificate.verify(&genesis).is_ok(), finality == Finality::Final);
        (certificate.claims.finality, certificate.proof.window_end) = (Some(Finality::Final), None);
        assert!(matches!(certificate.verify(&genesis), Err(CertificateError::ClaimsMismatch)));
    }
    prune_blocks(&mut simulation);
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MemberId(2))));
    for (position, finality) in expected {
        assert_eq!(get_listed_finality(&simulation, MemberId(2), position), Some(finality));
        let certificate = simulation.create_segment_certificate(position).unwrap();
        assert_eq!(certificate.verify(&genesis).unwrap().finality, Some(finality));
    }
    assert_clean(simulation);
}

#[test]
fn tombstones_and_payments_are_ordered_in_one_block() {
    let mut simulation = start_simulation(create_config(VOIDABLE, 1000));
    for _ in 0..20 {
        let payments = simulation.submit_payments(MEMBER, 1, 0);
        let queued = simulation.submit_payments(MEMBER, 2, 0);
        simulation.void_payment(queued[0]);
        assert!(
            wait_for_state(&mut simulation, payments[0], Wait::Verdict).get_outcome().is_some()
        );
    }
    let batches = Vec::from_iter(simulation.batches().values());
    assert!(batches.windows(2).any(|pair| {
        pair[0].height == pair[1].height
            && pair[0].records[0].is_tombstone() != pair[1].records[0].is_tombstone()
    }));
    assert_clean(simulation);
}

fn build_submission(sequence: u64, kinds: &[TransactionKind], void_terms: VoidTerms) -> EntryBody {
    let build_record = |&kind| {
        let terms =
            PublicTerms { kind, currency: EUR, settlement_date: DATE, size_class: SizeClass::Two };
        let (id_tag, content_tag, commitment) = (Tag([0; 16]), Tag([0; 16]), Digest([0; 32]));
        TransactionRecord { id_tag, content_tag, terms, commitment }
    };
    let (session, sequence_floor, policy_version) = (1, 0, 1);
    let records = kinds.iter().map(build_record).collect();
    let submission =
        Submission { member: MEMBER, session, sequence, sequence_floor, policy_version, records };
    EntryBody::from_submission(submission, void_terms)
}

/// Executes a block with `bodies`, and returns its events.
fn execute_entries(chain: &mut Chain, bodies: impl IntoIterator<Item = EntryBody>) -> Vec<Event> {
    let entries = Vec::from_iter(bodies.into_iter().map(|it| chain.fixture.sign_entry(it)));
    chain.execute_block(40, &entries).events
}

/// Returns a chain whose first batch is voidable, and has two payments and a part of a statement.
fn order_voidable_batch() -> Chain {
    let mut chain = Chain::with_sessions();
    let statement = TransactionKind::Statement { revision: 0, part: StatementPart::OpeningLow };
    let kinds = [TransactionKind::Payment, TransactionKind::Payment, statement];
    execute_entries(&mut chain, [build_submission(0, &kinds, VOIDABLE)]);
    chain
}

/// Returns the transactions of the first batch that a request of `member` for `indices` voids.
fn request_void(chain: &mut Chain, member: MemberId, indices: &[usize]) -> Vec<usize> {
    let batches = vec![(1, IndexSet::from_iter(indices.iter().copied()))];
    let entry = chain.fixture.sign_entry(EntryBody::Void(VoidRequest { member, batches }));
    let events = chain.execute_block(40, &[entry]).events.into_iter();
    let voided = events
        .filter_map(|it| if let Event::Voided { indices, .. } = it { Some(indices) } else { None });
    voided.flat_map(|indices| Vec::from_iter(indices.iter())).collect()
}

#[test]
fn ledger_voids_only_own_payments_once_and_within_the_window() {
    let mut chain = order_voidable_batch();
    assert_eq!(request_void(&mut chain, OTHER_MEMBER, &[0, 1]), [0; 0]);
    assert_eq!(request_void(&mut chain, MEMBER, &[0, 2, 3]), [0]);
    assert_eq!(request_void(&mut chain, MEMBER, &[0]), [0; 0]);
    chain.advance_time(&[1000; 20]);
    report_expiry(&mut chain, 0..4);
    assert_eq!(request_void(&mut chain, MEMBER, &[1]), [0; 0]);
}

/// Executes the reports of `firms` that every earlier window has passed on their clocks.
fn report_expiry(chain: &mut Chain, firms: std::ops::Range<u8>) {
    let (height, duration_ms) = (chain.height, VoidWindow::default().0);
    let findings = ExpiredTimers([(duration_ms, height)].into());
    let create = |firm| LivenessReport { firm: FirmId(firm), height, findings: findings.clone() };
    execute_entries(chain, firms.map(create).map(EntryBody::Timers));
}

#[test]
fn window_needs_both_its_ledger_time_and_four_reports() {
    for (second_count, firms) in [(20, 0..3), (14, 0..12)] {
        let mut chain = order_voidable_batch();
        chain.advance_time(&vec![1000; second_count]);
        report_expiry(&mut chain, firms);
        assert_eq!(request_void(&mut chain, MEMBER, &[1]), [1]);
    }
}

#[test]
fn each_submission_of_a_block_keeps_its_own_terms() {
    let mut chain = Chain::with_sessions();
    let all_terms = [VoidTerms { void_if_failed: true, voidable: false }, VOIDABLE];
    let bodies = (0..)
        .zip(all_terms)
        .map(|(sequence, terms)| build_submission(sequence, &[TransactionKind::Payment], terms));
    let events = execute_entries(&mut chain, bodies).into_iter();
    let actual = events.filter_map(|it| {
        if let Event::Ordered(batch) = it { Some(batch.void_terms()) } else { None }
    });
    assert_eq!(Vec::from_iter(actual), all_terms);
    assert_eq!(request_void(&mut chain, MEMBER, &[0]), [0; 0], "the first batch is not voidable");
}

#[test]
fn block_has_at_most_128_voids_of_a_member_and_a_repetition_gets_the_others() {
    let mut chain = Chain::with_sessions();
    let kinds = [TransactionKind::Payment; 32];
    execute_entries(&mut chain, (0..5).map(|it| build_submission(it, &kinds, VOIDABLE)));
    let build_request = |start| {
        let batches = (start..start + 32).map(|index| (1, IndexSet::from_iter([index]))).collect();
        EntryBody::Void(VoidRequest { member: MEMBER, batches })
    };
    for expected in [128, 32] {
        let events = execute_entries(&mut chain, (0..160).step_by(32).map(build_request));
        assert_eq!(events.iter().filter(|it| matches!(it, Event::Voided { .. })).count(), expected);
    }
}

#[test]
fn certificate_of_a_voided_payment_is_final_with_no_other_end_of_a_window() {
    let mut simulation = start_with_limits(create_config(VOIDABLE, 2000));
    let (payment, voided) = complete_amount(&mut simulation, "a", "5.00");
    complete_void(&mut simulation, payment);
    let kept = complete_amount(&mut simulation, "b", "5.00").1;
    simulation.run_for(5000);
    let [mut forged, other] = [voided, kept].map(|state| {
        simulation.request_certificate(OTHER_MEMBER, state.get_position().unwrap()).unwrap()
    });
    let genesis = simulation.fixture().network.genesis();
    assert_eq!(forged.verify(genesis).unwrap().finality, Some(Finality::Voided));
    forged.claims.finality = Some(Finality::Final);
    let Event::VoidWindowEnded { voided, .. } =
        &mut forged.proof.window_end.as_mut().unwrap().event
    else {
        panic!("expected the end of a window")
    };
    *voided = IndexSet::default();
    assert!(forged.verify(genesis).is_err(), "a changed event");
    forged.proof.window_end = other.proof.window_end;
    assert!(forged.verify(genesis).is_err(), "the event of another batch");
}

#[test]
fn three_proposers_cannot_rush_the_window() {
    let mut chain = order_voidable_batch();
    // 120 blocks take 4.8 s, and their claims add up to 33.6 s.
    for _ in 0..120 {
        chain.height += 1;
        let (height, proposer) = (chain.height, (chain.height % 12) as u16);
        let elapsed_ms = if proposer < 3 { 1000 } else { 40 };
        chain.ledger.execute(BlockInput { height, proposer, elapsed_ms, entries: &[] });
        chain.ledger.apply_beacon(codec::hash("test/beacon", &height));
    }
    assert_eq!(request_void(&mut chain, MEMBER, &[1]), [1]);
}

#[test]
fn receiver_of_a_voided_payment_sends_the_same_kinds_of_frames_as_an_uninvolved_member() {
    use curlew_messages::NodeId;
    let mut simulation = start_with_limits(create_config(BOTH_TERMS, 3000));
    let (frames, receiver) = (Frames::default(), MemberId(2));
    let recorded = frames.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        recorded.borrow_mut().push((sender, recipient, frame.to_vec().into()));
        true
    });
    let (payment, state) = complete_amount(&mut simulation, "a", "5.00");
    complete_void(&mut simulation, payment);
    simulation.run_for(20_000);
    let finality = get_listed_finality(&simulation, receiver, state.get_position().unwrap());
    assert_eq!(finality, Some(Finality::Voided));
    let list_kinds = |member| {
        let frames = frames.borrow();
        let sent = frames.iter().filter(|it| it.0 == NodeId::Gateway(member));
        std::collections::BTreeSet::from_iter(
            sent.map(|it| (matches!(it.1, NodeId::Ledger(_)), it.2[0])),
        )
    };
    assert_eq!(list_kinds(receiver), list_kinds(MemberId(1)));
    assert_ne!(list_kinds(receiver), list_kinds(MEMBER));
    assert_clean(simulation);
}

#[test]
fn gateway_rejects_a_void_before_version_4() {
    let mut simulation = start_simulation(Config { genesis_version: 3, ..Config::new(0, 7) });
    let result = simulation.execute_request(GATEWAY, Request::VoidPayments(vec![Tag([1; 16])]));
    assert!(
        matches!(&result, Err(Rejection::NotReady(reason)) if reason.contains("no voids")),
        "{result:?}"
    );
}

#[test]
fn certificate_is_never_behind_the_index() {
    let mut simulation = start_with_limits(create_config(VOIDABLE, 3000));
    let (payment, state) = complete_amount(&mut simulation, "voided", "1");
    let positions = [state, complete_amount(&mut simulation, "kept", "1").1];
    let [voided, kept] = positions.map(|state| state.get_position().unwrap());
    complete_void(&mut simulation, payment);
    simulation.run_for(500);
    let get_finality = |it: &mut Simulation, member, position| {
        it.request_certificate(member, position).and_then(|it| it.claims.finality)
    };
    for member in [MEMBER, OTHER_MEMBER] {
        assert_eq!(get_finality(&mut simulation, member, voided), Some(Finality::Voided));
        assert_eq!(get_finality(&mut simulation, member, kept), Some(Finality::Voidable));
    }
    let earlier = simulation.request_certificate(OTHER_MEMBER, kept).unwrap().proof;
    let mut forged = simulation.request_certificate(OTHER_MEMBER, kept).unwrap();
    forged.proof.window_end =
        simulation.request_certificate(MEMBER, voided).unwrap().proof.window_end;
    forged.claims.finality = Some(Finality::Voided);
    let error = forged.verify(simulation.network().genesis()).err();
    assert!(matches!(error, Some(CertificateError::NotRecorded(_))), "{error:?}");
    simulation.run_for(5000);
    assert_eq!(get_finality(&mut simulation, MEMBER, voided), Some(Finality::Voided));

    // A ledger node that lacks the end of the window sends the other parts.
    let mut evidence = Evidence {
        inclusion: Some(earlier.inclusion),
        acceptance: earlier.acceptance,
        votes: earlier.votes,
        recording: earlier.recording,
        window_end: None,
    };
    let current = simulation.request_certificate(OTHER_MEMBER, kept).unwrap();
    let batch = simulation.get_index(OTHER_MEMBER).get_batch(kept).unwrap().unwrap();
    let assembler = simulation.get_gateway(OTHER_MEMBER).unwrap().create_assembler(kept).unwrap();
    assert!(assembler.assemble_with(&batch, evidence.clone()).is_none());
    evidence.window_end = current.proof.window_end;
    assert!(assembler.assemble_with(&batch, evidence).is_some());
    assert_clean(simulation);
}

#[test]
fn certificate_of_an_unsettled_batch_is_final_after_its_window_without_a_ledger_node() {
    let mut simulation = start_with_limits(create_config(VOIDABLE, 1000));
    // The ledger records no verdict, so the batch stays in the gateway's memory.
    simulation.begin_fault(Fault::VoteLoss);
    let position = complete_amount(&mut simulation, "kept", "1").1.get_position().unwrap();
    simulation.run_for(3000);
    assert_eq!(get_listed_finality(&simulation, MEMBER, position), Some(Finality::Final));
    let evidence = simulation.get_gateway(MEMBER).unwrap().collect_evidence(position);
    assert!(evidence.inclusion.is_some() && evidence.window_end.is_some());
    let certificate = simulation.request_certificate(MEMBER, position).unwrap();
    assert_eq!(certificate.claims.finality, Some(Finality::Final));
}

#[test]
fn voided_payment_has_no_certificate_that_release_0_4_rejects() {
    let config = Config { genesis_version: 4, ..create_config(VOIDABLE, 3000) };
    let mut simulation = start_with_limits(config);
    let (payment, state) = complete_amount(&mut simulation, "voided", "1");
    complete_void(&mut simulation, payment);
    let position = state.get_position().unwrap();
    assert!(simulation.request_certificate(MEMBER, position).is_none());
    simulation.run_for(5000);
    let claims = simulation.request_certificate(MEMBER, position).unwrap().claims;
    assert_eq!(claims.finality, Some(Finality::Voided));
}
