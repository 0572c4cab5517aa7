//! When a gateway deals to substitutes, and what they attest of a deal.

use curlew_crypto::Seat;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault};

use crate::support::*;

#[test]
fn seat_is_dealt_on_four_notices_to_one_firm_then_two_and_no_other_seat_follows() {
    let mut simulation = start_simulation(Config::new(0, 12));
    capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
    submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| !simulation.batches().is_empty()));
    simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(200);
    let deals =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::SubstituteDeal(..)));
    for (firms, seat_index, expected_count, duration_ms) in
        [(0..3, 2, 0, 200), (3..4, 2, 1, 150), (0..4, 2, 0, 600), (0..4, 5, 2, 200)]
    {
        let notice = Message::LateSeats(1, [(0, Seat::ALL[seat_index])].into_iter().collect());
        for firm in firms {
            simulation.send_frame(NodeId::Ledger(FirmId(firm)), GATEWAY, notice.to_frame());
        }
        simulation.run_for(duration_ms);
        assert_eq!(deals.borrow().len(), expected_count);
        for (.., frame) in deals.take() {
            let Ok(Message::SubstituteDeal(seats, _)) = codec::decode(&frame) else {
                unreachable!()
            };
            assert_eq!(seats.get(0), Some(Seat::ALL[2]));
        }
    }
}

/// An attestation of a share that was not verified under its root would complete a forged pass.
#[test]
fn substitute_attests_only_shares_from_the_batchs_member_that_it_verified_under_that_root() {
    // The sender, the transaction dealt, the transactions named, and whether the root is another.
    let first = (MEMBER, 0usize, 0..1, false);
    for (sent_deals, expected_indices) in [
        (vec![first.clone(), (MEMBER, 1, 1..2, false)], 0..2),
        (vec![first.clone(), (MEMBER, 1, 1..2, true)], 0..1),
        (vec![first, (OTHER_MEMBER, 1, 1..2, false)], 0..1),
        (vec![(MEMBER, 0, 0..2, false)], 0..1),
    ] {
        let mut simulation = start_simulation(Config::new(0, 12));
        let deals = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
        simulation.submit_payments(MEMBER, 2, 0);
        assert!(simulation.run_until(TIMEOUT_MS, |_| !deals.borrow().is_empty()));
        let entries = capture_frames(&mut simulation, true, |it| matches!(it, Message::Entry(_)));
        let (committees, deals) = (simulation.batches()[&1].committees.clone(), deals.take());
        for (member, index, named_indices, has_other_root) in sent_deals {
            let has_one_seat = |&(_, id): &(Seat, _)| committees[1 - index].find_seat(id).is_none();
            let (seat, holder) = committees[index].seats().find(has_one_seat).unwrap();
            let (.., frame) = deals.iter().find(|it| it.1 == NodeId::Auditor(holder)).unwrap();
            let Ok(Message::Deal(mut deal)) = codec::decode(frame) else { unreachable!() };
            deal.proof_siblings[0].0[0] ^= u8::from(has_other_root);
            let seats = named_indices.map(|index| (index, seat)).collect();
            let frame = Message::SubstituteDeal(seats, deal).to_frame();
            simulation.send_frame(NodeId::Gateway(member), NodeId::Auditor(AuditorId(0)), frame);
            simulation.run_for(200);
        }
        let latest = entries.take().iter().rev().find_map(|it| match decode_entry(&it.2)? {
            EntryBody::SubstituteReport(report) => Some(report.attestations[0].seats.indices()),
            _ => None,
        });
        assert_eq!(latest, Some(expected_indices.collect()));
    }
}
