//! The seventh verifier: no forged pass with 3 accomplices, and no refusal for one late holder.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::Wait;
use curlew_auditor::AuditorStatistics;
use curlew_crypto::{Digest, Seat};
use curlew_history::Promise;
use curlew_messages::byzantine::{ACCOMPLICE_FIRMS, AuditorBehaviour, MemberBehaviour};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::message::Message;
use curlew_messages::substitution::{Attestation, SubstituteReport};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::{MemberId, Outcome};
use curlew_sim::{Config, DiskState, Fault, Invariant, Simulation};

use crate::support::*;

/// Has a member with 3 accomplice firms submit payments, of which about half break a rule. The last
/// `lost_firm_count` firms have had all their auditors declared lost.
fn run_forgery(config: Config, lost_firm_count: usize) -> Simulation {
    let firm_count = config.auditor_counts.len();
    // Each accomplice firm has a second auditor, which is never on the same committee.
    let auditor_counts = vec![2; firm_count];
    let accomplices = (0..2 * ACCOMPLICE_FIRMS.len() as u16).map(AuditorId);
    let mut simulation = start_simulation(Config {
        auditor_counts,
        faulty_auditors: accomplices.map(|id| (id, AuditorBehaviour::Accomplice)).collect(),
        faulty_members: [(MEMBER, MemberBehaviour::ForgedPass)].into(),
        ..config
    });
    if lost_firm_count > 0 {
        let auditors = simulation.network().auditors();
        let leavers = auditors.skip(2 * (firm_count - lost_firm_count)).collect();
        let departure = Departure::Loss { is_forced: true };
        let change = AuditorChange { joiners: Vec::new(), leavers, departure };
        simulation.approve_motion(&Motion::ChangeAuditors(change));
        let expected_count = 2 * (firm_count - lost_firm_count);
        let is_retired = |it: &Simulation| it.network().auditors().count() == expected_count;
        assert!(simulation.run_until(TIMEOUT_MS, is_retired));
    }
    simulation.submit_payments(MEMBER, 60, 0);
    simulation.run_for(12_000);
    simulation
}

fn sum_statistics(simulation: &Simulation, get_count: fn(&AuditorStatistics) -> u64) -> u64 {
    let auditors = simulation.network().auditors();
    auditors.map(|id| get_count(simulation.get_auditor(id).unwrap().statistics())).sum()
}

#[test]
fn member_with_three_accomplice_firms_gets_no_forged_pass() {
    for (seed, firm_count, lost_firm_count) in
        [(0, 10, 0), (1, 12, 0), (2, 12, 3), (0, 9, 0), (3, 8, 0)]
    {
        let simulation = run_forgery(Config::new(seed, firm_count), lost_firm_count);
        let rejected_count =
            sum_statistics(&simulation, |it| it.invalid_deal_counts.values().sum());
        assert!(rejected_count > 10, "forgeries must reach substitutes");
        // For a payment that does pass, the forgery is the honest proof.
        let passes = |index: usize| {
            let outcome = simulation.policies()[0].evaluate(&simulation.get_payment(index).payment);
            outcome == Ok(Outcome::PASS)
        };
        let violating: Vec<_> = (0..60).filter(|&index| !passes(index)).collect();
        assert!(violating.len() > 10);
        for index in violating {
            assert_eq!(simulation.get_state(index).unwrap().get_position(), None);
        }
        assert_clean(simulation);
    }
}

#[track_caller]
fn assert_correct_verdicts(simulation: Simulation) {
    let mut violations = simulation.finish().violations;
    violations.retain(|it| it.invariant == Invariant::History(Promise::CorrectVerdicts));
    assert!(violations.is_empty(), "a verdict is forged: {violations:?}");
}

#[test]
fn ten_firms_with_auditors_in_only_seven_give_no_forged_pass() {
    assert_correct_verdicts(run_forgery(Config::new(0, 10), 3));
}

#[test]
fn seven_firms_give_three_accomplices_no_forged_pass() {
    assert_correct_verdicts(run_forgery(Config::new(0, 7), 0));
}

/// Version 3 accepted on 6 seats among 7 firms. This shows that the forgery of the tests above is one.
#[test]
#[should_panic(expected = "a verdict is forged")]
fn forgery_succeeds_if_six_verifiers_suffice() {
    assert_correct_verdicts(run_forgery(Config { genesis_version: 3, ..Config::new(0, 7) }, 0));
}

#[test]
fn removal_that_would_let_one_withholder_stop_all_payments_is_refused() {
    let simulation = assert_accepted_after_removals(&[&[7, 8, 9].map(AuditorId)], Departure::Drain);
    assert_eq!(simulation.network().auditors().count(), 10);
    let removals = [&[7, 8].map(AuditorId)[..], &[AuditorId(9)]];
    let simulation = assert_accepted_after_removals(&removals, Departure::Drain);
    assert_eq!(simulation.network().auditors().count(), 8);
}

#[test]
fn unforced_loss_keeps_auditors_in_nine_firms() {
    let losses = [&[8, 9].map(AuditorId)[..], &[AuditorId(9)], &[AuditorId(8)]];
    let simulation = assert_accepted_after_removals(&losses, Departure::Loss { is_forced: false });
    assert_eq!(simulation.network().auditors().count(), 9);
}

/// Six verifiers cannot tell a forgery, so the second promise requires the refusal.
#[test]
fn payments_are_refused_after_three_forced_losses_of_ten_and_one_withholder() {
    let mut simulation = start_with_withholders(0, 10, &[3]);
    simulation.change_auditors(0, &[7, 8, 9].map(AuditorId), Departure::Loss { is_forced: true });
    simulation.run_for(10_000);
    let payment = submit_payment(&mut simulation, MEMBER);
    assert_eq!(
        wait_for_state(&mut simulation, payment, Wait::Accepted).get_refusal_reason(),
        Some(curlew_api::RefusalReason::TooFewAuditors)
    );
    assert_clean(simulation);
}

/// Proposes each of `removals` in a network of 10 firms, of which one withholds its acknowledgements.
#[track_caller]
fn assert_accepted_after_removals(removals: &[&[AuditorId]], departure: Departure) -> Simulation {
    let mut simulation = start_with_withholders(0, 10, &[3]);
    for leavers in removals {
        simulation.change_auditors(0, leavers, departure);
        simulation.run_for(10_000);
    }
    submit_workload(&mut simulation);
    let is_accepted = simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) > 0);
    assert!(is_accepted, "one withholder stops all payments");
    simulation
}

#[test]
fn small_network_accepts_payments_with_one_firm_down_or_withholding() {
    for (firm_count, withholders) in [(8, &[3][..]), (8, &[]), (9, &[3]), (9, &[])] {
        let mut simulation = start_with_withholders(0, firm_count, withholders);
        if withholders.is_empty() {
            let nodes = vec![NodeId::Auditor(AuditorId(3)), NodeId::Ledger(FirmId(3))];
            simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
        }
        submit_workload(&mut simulation);
        assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 60));
    }
}

fn start_with_withholders(seed: u64, firm_count: usize, withholders: &[u16]) -> Simulation {
    let lies =
        withholders.iter().map(|&id| (AuditorId(id), AuditorBehaviour::WithheldAcknowledgements));
    start_simulation(Config { faulty_auditors: lies.collect(), ..Config::new(seed, firm_count) })
}

fn submit_workload(simulation: &mut Simulation) {
    (0..3).for_each(|member| drop(simulation.submit_payments(MemberId(member), 20, 0)));
}

#[track_caller]
fn assert_accepted_at_first_attempt(mut simulation: Simulation) {
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 60));
    let ordered_count: usize = simulation.batches().values().map(|truth| truth.batch.size()).sum();
    assert_eq!(ordered_count, 60);
    assert!(sum_statistics(&simulation, |it| it.attested_share_count) > 0);
    assert_clean(simulation);
}

#[test]
fn withheld_acknowledgements_cause_no_refusal() {
    for seed in 0..4 {
        let mut simulation = start_with_withholders(seed, 12, &[seed as u16]);
        submit_workload(&mut simulation);
        assert_accepted_at_first_attempt(simulation);
    }
}

#[test]
fn slow_firm_causes_no_refusal() {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![2; 12], ..Config::new(0, 12) });
    for id in [6, 7] {
        simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(id))));
    }
    submit_workload(&mut simulation);
    assert_accepted_at_first_attempt(simulation);
}

/// With 10 firms, a committee leaves exactly 3 outside. A slow honest holder must use up none.
#[test]
fn third_outside_firm_attests_after_a_slow_holder_and_two_silent_substitutes() {
    for seed in 0..4 {
        let mut simulation = start_with_withholders(seed, 10, &[0]);
        let silent = [1, 2].map(|id| NodeId::Auditor(AuditorId(id)));
        simulation.set_frame_filter(move |sender, _, frame| {
            !(silent.contains(&sender)
                && matches!(decode_entry(frame), Some(EntryBody::SubstituteReport(_))))
        });
        let pause = simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(5))));
        submit_workload(&mut simulation);
        simulation.run_for(300);
        simulation.end_fault(pause);
        assert_accepted_at_first_attempt(simulation);
    }
}

#[test]
fn only_the_late_seat_is_dealt_and_once_to_each_outside_firm() {
    let config = Config { max_link_delay_ms: 1, max_work_delay_ms: 0, ..Config::new(0, 12) };
    assert_eq!(count_substituted_honest_seats(config), 0);
}

#[test]
fn delay_outliers_give_substitutes_one_seat_of_a_transaction_and_each_firm_one_deal() {
    let count_seats = |seed| count_substituted_honest_seats(Config::new(seed, 12));
    assert!((0..30).map(count_seats).sum::<usize>() > 0, "no outlier made an honest holder late");
}

/// Checks the deals to substitutes while one firm withholds its acknowledgements. Returns the number of
/// transactions without that firm that had a late seat too.
fn count_substituted_honest_seats(config: Config) -> usize {
    let mut simulation = start_simulation(Config {
        auditor_counts: vec![2; 12],
        faulty_auditors: [0, 1]
            .map(|id| (AuditorId(id), AuditorBehaviour::WithheldAcknowledgements))
            .into(),
        ..config
    });
    let deals =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::SubstituteDeal(..)));
    simulation.submit_payments(MEMBER, 20, 0);
    simulation.run_for(2500);
    let (network, mut dealt) = (simulation.fixture().network.clone(), BTreeSet::new());
    let mut late_holders = BTreeMap::new();
    for (_, recipient, frame) in deals.take() {
        let (Ok(Message::SubstituteDeal(seats, deal)), NodeId::Auditor(substitute)) =
            (codec::decode(&frame), recipient)
        else {
            unreachable!()
        };
        for (index, seat) in seats.iter() {
            let holders = simulation.batches()[&deal.batch].list_holders(index);
            let firm = network.get_firm(substitute);
            let late_holder = holders[seat.index()];
            assert!(late_holder.0 < 2 || holders.iter().all(|holder| holder.0 >= 2));
            assert_eq!(
                *late_holders.entry((deal.batch, index)).or_insert(late_holder),
                late_holder
            );
            assert!(holders.iter().all(|&holder| network.get_firm(holder) != firm));
            assert!(dealt.insert((deal.batch, index, firm)));
        }
    }
    assert!(!dealt.is_empty());
    let committees = simulation.batches().values().flat_map(|truth| &truth.committees);
    let late_count = committees.filter(|it| it.auditors().iter().any(|id| id.0 < 2)).count();
    dealt.retain(|&(batch, index, _)| late_holders[&(batch, index)].0 < 2);
    assert_eq!(dealt.len(), 5 * late_count);
    late_holders.values().filter(|holder| holder.0 >= 2).count()
}

/// A transaction that is alone in its batch, has 6 acknowledgements and reaches no substitute.
struct WaitingTransaction {
    simulation: Simulation,
    payment: usize,
    attestation: Attestation,
    late_seat: Seat,
    holders: Vec<AuditorId>,
    outsider: AuditorId,
}

impl WaitingTransaction {
    fn create() -> Self {
        let mut simulation =
            start_simulation(Config { auditor_counts: vec![2; 12], ..Config::new(0, 12) });
        let deals = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
        let payment = submit_payment(&mut simulation, MEMBER);
        assert!(simulation.run_until(TIMEOUT_MS, |_| deals.borrow().len() == 7));
        let (holders, late_seat) = (simulation.batches()[&1].list_holders(0), Seat::ALL[4]);
        let attestations = capture_frames(&mut simulation, false, |message| {
            matches!(decode_entry(&message.to_frame()), Some(EntryBody::SubstituteReport(_)))
        });
        let late_holder = NodeId::Auditor(holders[late_seat.index()]);
        for (sender, holder, frame) in deals.take().into_iter().filter(|it| it.1 != late_holder) {
            simulation.send_frame(sender, holder, frame);
        }
        assert!(simulation.run_until(TIMEOUT_MS, |_| !attestations.borrow().is_empty()));
        let Some(EntryBody::SubstituteReport(mut report)) = decode_entry(&attestations.take()[0].2)
        else {
            unreachable!()
        };
        let (attestation, outsider) = (report.attestations.remove(0), report.auditor);
        Self { simulation, payment, attestation, late_seat, holders: holders.to_vec(), outsider }
    }

    /// Adds `entry` to the ledger, and returns whether the transaction is accepted afterwards.
    fn is_accepted_after(&mut self, entry: &Entry) -> bool {
        self.simulation.add_entry(codec::encode(entry).into());
        self.simulation.run_for(200);
        count_accepted(&self.simulation) == 1
    }

    fn sign_attestation(&self, network: &Network, auditor: AuditorId, it: Attestation) -> Entry {
        let keystore = self.simulation.fixture().get_keystore(NodeId::Auditor(auditor));
        let report = SubstituteReport { auditor, attestations: vec![it] };
        EntryBody::SubstituteReport(report).sign(network, &*keystore)
    }
}

#[test]
fn attestation_binds_network_position_seat_and_proof_root_and_needs_an_outside_firm() {
    let mut waiting = WaitingTransaction::create();
    let (valid, outsider) = (waiting.attestation.clone(), waiting.outsider);
    let network = waiting.simulation.fixture().network.clone();
    let mut genesis = network.genesis().clone();
    genesis.parameters.silence_timeout_ms += 1;
    let with_seat =
        |index, seat| Attestation { seats: [(index, seat)].into_iter().collect(), ..valid.clone() };
    let get_colleague = |seat: Seat| AuditorId(waiting.holders[seat.index()].0 ^ 1);
    let invalid = [
        (outsider, Attestation { batch: 2, ..valid.clone() }),
        (outsider, Attestation { proof_root: Digest([7; 32]), ..valid.clone() }),
        (outsider, with_seat(1, waiting.late_seat)),
        (outsider, with_seat(0, Seat::ALL[0])),
        (waiting.holders[0], valid.clone()),
        (get_colleague(Seat::ALL[0]), valid.clone()),
    ];
    let mut entries = Vec::from(invalid.map(|(id, it)| waiting.sign_attestation(&network, id, it)));
    entries.push(waiting.sign_attestation(
        &Network::new(genesis).unwrap(),
        outsider,
        valid.clone(),
    ));
    let valid = waiting.sign_attestation(&network, outsider, valid);
    let other_domain = codec::hash("entry", &(network.id(), &valid.body));
    let keystore = waiting.simulation.fixture().get_keystore(NodeId::Auditor(outsider));
    entries.push(Entry { signature: keystore.sign(other_domain.as_ref()), ..valid.clone() });
    for entry in &entries {
        assert!(!waiting.is_accepted_after(entry), "{entry:?}");
    }
    assert!(waiting.is_accepted_after(&valid));
}

#[test]
fn substitute_stores_nothing_and_is_no_holder() {
    let WaitingTransaction { mut simulation, payment, outsider, .. } = WaitingTransaction::create();
    deliver_all_frames(&mut simulation);
    assert_eq!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_position(), Some(1));
    assert_eq!(simulation.get_auditor(outsider).unwrap().statistics().attested_share_count, 1);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_settled));
    simulation.run_for(200);
    let rows = &simulation.list_rows()[&1];
    assert_eq!(rows.len(), 6);
    assert!(rows.iter().all(|(holder, _)| *holder != outsider));
    assert_eq!(simulation.get_auditor(outsider).unwrap().open_batch_count(), 0);
}

#[test]
fn restarted_gateway_deals_no_seat_of_its_previous_process() {
    let WaitingTransaction { mut simulation, .. } = WaitingTransaction::create();
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    simulation.end_fault(crash);
    let deals = Frames::default();
    let captured = deals.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        if let Ok(Message::Deal(deal) | Message::SubstituteDeal(_, deal)) = codec::decode(frame) {
            captured
                .borrow_mut()
                .extend((deal.batch == 1).then(|| (sender, recipient, frame.clone())));
        }
        !matches!(decode_entry(frame), Some(EntryBody::SubstituteReport(_)))
    });
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].acceptance.is_none() && deals.borrow().is_empty());
    deliver_all_frames(&mut simulation);
    assert_clean(simulation);
}
