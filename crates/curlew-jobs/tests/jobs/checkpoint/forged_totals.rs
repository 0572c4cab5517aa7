//! A member that gives the key of its group to lying holders of its totals.

use curlew_crypto::{Element, Extension, Seat};
use curlew_messages::maintenance::checkpoint::DailyVerdict;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{MaintenanceEvent, Motion, TOTALS_START};
use curlew_proof::authenticator::create_authenticator;

use super::harness::*;
use crate::support::crash_auditors;

/// The numbers of absent and of lying holders: one liar among 4, and two among 6.
const ATTACKS: [(usize, usize); 2] = [(3, 1), (1, 2)];

/// Has the liars lower the totals of both latest checkpoints from a breach to the limit, with the matching
/// change of the member's tag. Returns the final verdict, and whether any move found a wrong tag.
fn close_with_forged_totals(
    (absent_count, liar_count): (usize, usize),
    is_version_1: bool,
) -> (DailyVerdict, bool) {
    let mut harness = Harness::start(create_config(8, 10));
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let key = harness.reconstruct_flow(position)[harness.count_members()].real;
    let mut errors = vec![Extension::ZERO; harness.count_members()];
    let zero_authenticator = create_authenticator(Extension::as_words(&errors), key);
    errors[1] = (-Element::ONE).into();
    errors.push(create_authenticator(Extension::as_words(&errors), key) - zero_authenticator);

    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    let committees = Vec::from_iter(harness.list_attempts().iter().map(Attempt::list_members));
    let common =
        Vec::from_iter(committees[0].iter().copied().filter(|id| committees[1].contains(id)));
    let (absent, liars) = common[..absent_count + liar_count].split_at(absent_count);
    for (holder, row) in
        harness.simulation.list_rows().split_off(&TOTALS_START).into_values().flatten()
    {
        // The errors lie on a cubic that is zero at 3 honest seats.
        let to_point = |seat: Seat| Element::new(u8::from(seat).into());
        let point = to_point(row.info.committee.find_seat(holder).unwrap());
        let honest = row
            .info
            .committee
            .seats()
            .filter(|(_, id)| !absent.contains(id) && !liars.contains(id));
        let weight: Element = honest
            .take(3)
            .map(|(seat, _)| Element::ONE - point * to_point(seat).invert())
            .product();
        harness.simulation.get_vault(holder).edit_row(row.info.position, |row| {
            if is_version_1 {
                row.record.clear();
            }
            if liars.contains(&holder) {
                row.flow
                    .iter_mut()
                    .zip(&errors)
                    .for_each(|(share, &error)| *share += error * weight);
            }
        });
    }
    crash_auditors(&mut harness.simulation, absent);
    // The harness would reject a wrong verdict even with a mark, so this reads the ledger's events.
    let simulation = &mut harness.simulation;
    simulation.approve_motion(&Motion::CloseDay(DATE));
    while !simulation.get_status().checkpoints.open_dates.is_empty() {
        assert!(simulation.now_ms() < 1_000_000, "the day does not close");
        simulation.run_for(5000);
    }
    let (mut verdict, mut has_failed_tag) = (None, false);
    for event in simulation.list_maintenance_events() {
        match event {
            MaintenanceEvent::Checkpointed(completion) => {
                verdict = completion
                    .report
                    .verdicts
                    .iter()
                    .copied()
                    .find(|it| it.group == GROUP)
                    .or(verdict);
            }
            MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) => {
                has_failed_tag |= !commit.failed_tags.is_empty();
            }
            _ => {}
        }
    }
    (verdict.unwrap(), has_failed_tag)
}

#[test]
fn total_that_its_member_and_liars_change_is_detected_and_gets_no_unmarked_pass() {
    for attack in ATTACKS {
        let (verdict, has_failed_tag) = close_with_forged_totals(attack, false);
        assert!(!verdict.exposure || verdict.unverified.is_set(), "{attack:?}: {verdict:?}");
        assert!(has_failed_tag && !verdict.unauthenticated.is_set(), "{attack:?}: {verdict:?}");
    }
}

#[test]
fn changed_total_without_authenticators_of_its_committee_is_marked() {
    for attack in ATTACKS {
        let (verdict, _) = close_with_forged_totals(attack, true);
        assert!(verdict.exposure && verdict.unverified.is_set(), "{attack:?}: {verdict:?}");
    }
}
