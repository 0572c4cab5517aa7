//! The seat of an auditor that has been late is dealt to a substitute without waiting for notices.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

const SLOW_AUDITOR: AuditorId = AuditorId(3);

/// Returns a simulation in which the gateway has found [`SLOW_AUDITOR`] late. It is still paused
/// unless `is_resumed`.
fn start_with_late_auditor(firm_count: usize, is_resumed: bool) -> Simulation {
    let config = Config { max_link_delay_ms: 1, ..Config::new(0, firm_count) };
    let mut simulation = start_simulation(config);
    let pause = simulation.begin_fault(Fault::Pause(NodeId::Auditor(SLOW_AUDITOR)));
    simulation.submit_payments(MEMBER, 20, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 20));
    if is_resumed {
        // A vote that precedes the gateway's sight of the ledger's acceptance would count as timely.
        assert!(
            simulation.run_until(TIMEOUT_MS, |it| it
                .batches()
                .values()
                .all(|it| it.acceptance.is_some()))
        );
        simulation.run_for(50);
        simulation.end_fault(pause);
    }
    simulation
}

/// Drops the witnesses' notices, and returns a copy of each deal to a substitute.
fn observe_early_deals(simulation: &mut Simulation) -> Frames {
    let deals = Frames::default();
    let captured = deals.clone();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        let message = codec::decode(frame);
        if let Ok(Message::SubstituteDeal(..)) = message {
            captured.borrow_mut().push((sender, recipient, frame.clone()));
        }
        !matches!(message, Ok(Message::LateSeats { .. }))
    });
    deals
}

#[test]
fn seat_of_a_late_auditor_is_verified_by_one_substitute_without_notices() {
    let mut simulation = start_with_late_auditor(11, false);
    let deals = observe_early_deals(&mut simulation);
    simulation.submit_payments(MEMBER, 20, 0);
    assert!(simulation.run_until(500, |simulation| count_accepted(simulation) == 40));
    let mut dealt = BTreeSet::new();
    for (_, _, frame) in deals.take() {
        let Ok(Message::SubstituteDeal(seats, deal)) = codec::decode(&frame) else {
            unreachable!()
        };
        for (index, seat) in seats.iter() {
            let holders = simulation.batches()[&deal.batch].list_holders(index);
            assert_eq!(holders[seat.index()], SLOW_AUDITOR);
            assert!(dealt.insert((deal.batch, index)));
        }
    }
    assert!(!dealt.is_empty());
    deliver_all_frames(&mut simulation);
    assert_clean(simulation);
}

#[test]
fn three_outside_firms_stay_reserved_for_the_missing_seat() {
    let mut simulation = start_with_late_auditor(10, false);
    let deals = observe_early_deals(&mut simulation);
    simulation.submit_payments(MEMBER, 20, 0);
    simulation.run_for(500);
    assert!(deals.borrow().is_empty());
    assert!(count_accepted(&simulation) < 40);
}

#[test]
fn wrong_guess_gives_no_firm_two_seats_and_causes_no_refusal() {
    let mut simulation = start_with_late_auditor(11, true);
    simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(4))));
    let deals =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::SubstituteDeal(..)));
    simulation.submit_payments(MEMBER, 20, 0);
    simulation.run_for(1500);
    deliver_all_frames(&mut simulation);
    let mut seats_by_transaction = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (sender, recipient, frame) in deals.take() {
        let Ok(Message::SubstituteDeal(seats, deal)) = codec::decode(&frame) else {
            unreachable!()
        };
        for (index, seat) in seats.iter() {
            let seats = seats_by_transaction.entry((deal.batch, index)).or_default();
            assert_eq!(seats.insert(recipient, seat.index()), None);
        }
        simulation.send_frame(sender, recipient, frame.clone());
    }
    let count_seats = |seats: &BTreeMap<_, _>| BTreeSet::from_iter(seats.values()).len();
    assert!(seats_by_transaction.values().any(|seats| count_seats(seats) == 2));
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 40));
    let ordered_count: usize = simulation.batches().values().map(|truth| truth.batch.size()).sum();
    assert_eq!(ordered_count, 40);
    assert_clean(simulation);
}

#[test]
fn timely_vote_ends_the_early_deals() {
    let mut simulation = start_with_late_auditor(11, true);
    let deals = observe_early_deals(&mut simulation);
    let deal_counts = [(); 10].map(|()| {
        simulation.submit_payments(MEMBER, 20, 0);
        simulation.run_for(500);
        deals.take().len()
    });
    assert!(deal_counts[0] > 0 && deal_counts[9] == 0, "{deal_counts:?}");
}
