//! Lying holders that know the keys of a payment's authenticators, because its member colludes.

use curlew_crypto::{Element, Extension};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::Placement;
use curlew_proof::authenticator::create_authenticator;
use curlew_sim::{Config, Simulation};
use curlew_store::vault::{Provenance, Row};

use super::support::*;
use crate::support::crash_auditors;

/// The old holders deal their shares for the candidates.
const SHARE_ROUND: u32 = CHECK_ROUND + 1;
/// The new holders deal what they received in [`SHARE_ROUND`].
pub const SUBSHARE_ROUND: u32 = CHECK_ROUND + 2;

type VectorSelector = fn(&mut Row) -> &mut Vec<Extension>;
const RECORD: VectorSelector = |row| &mut row.record;
const FLOW: VectorSelector = |row| &mut row.flow;

/// Moves the shares of `liars` to a cubic through the shares of 3 honest holders other than `crashed`. Its
/// secret is the selected vector with element 1 decremented, and with a valid authenticator.
pub fn forge_shares(
    simulation: &Simulation,
    position: u64,
    liars: &[AuditorId],
    crashed: AuditorId,
    select: VectorSelector,
) {
    let mut rows = simulation.list_rows().remove(&position).unwrap();
    let shares = rows.iter_mut().map(|row| (to_share(row).0, select(&mut row.1).clone()));
    let original = combine_shares(&Vec::from_iter(shares));
    let mut forged = original.clone();
    let key = forged.pop().unwrap().real;
    forged[1] += -Extension::ONE;
    forged.push(create_authenticator(Extension::as_words(&forged), key));

    rows.retain(|row| row.0 != crashed);
    let get_point = |row| Element::new(u8::from(to_share(row).0).into());
    let (lying, honest): (Vec<_>, Vec<_>) = rows.iter().partition(|row| liars.contains(&row.0));
    for row in lying {
        let roots = honest[..3].iter().map(|&root| get_point(root));
        let weight: Element = roots.map(|root| (root - get_point(row)) * root.invert()).product();
        simulation.get_vault(row.0).edit_row(position, |row| {
            for (index, share) in select(row).iter_mut().enumerate() {
                *share += (forged[index] - original[index]) * weight;
            }
        });
    }
}

/// Returns a network of one payment whose seventh holder has crashed, and all 7 holders. With
/// a `firm_count` of 7, each of their firms has a new seat too.
fn start_with_six_holders(seed: u64, firm_count: usize) -> (Network, Vec<AuditorId>) {
    let config = Config { auditor_counts: vec![2; firm_count], ..create_config(seed) };
    let mut network = Network::from_config(config, 1);
    let holders = network.list_holders();
    crash_auditors(&mut network.simulation, &holders[6..]);
    (network, holders)
}

#[test]
fn payment_that_its_member_and_two_of_six_holders_change_is_marked() {
    for (seed, select) in (0..4).zip([RECORD, FLOW].into_iter().cycle()) {
        let (mut network, holders) = start_with_six_holders(seed, 12);
        let generation = network.simulation.list_rows()[&1][0].1.info.generation;
        forge_shares(&network.simulation, 1, &holders[seed as usize..][..2], holders[6], select);
        assert_eq!(network.refresh().unverified_count, 1, "seed {seed}");
        for holder in holders {
            let rows = network.simulation.get_vault(holder).list_all_rows();
            assert!(rows.iter().any(|row| row.info.generation == generation), "seed {seed}");
        }
    }
}

#[test]
fn two_firms_in_both_committees_cannot_invalidate_the_true_candidate() {
    for seed in 0..4 {
        let (mut network, holders) = start_with_six_holders(seed, 7);
        let liars = &holders[seed as usize..][..2];
        forge_shares(&network.simulation, 1, liars, holders[6], FLOW);
        let roster = network.simulation.fixture().network.clone();
        let firms = Vec::from_iter(liars.iter().map(|&liar| roster.get_firm(liar)));
        let row_length = network.get_secret(1).len();
        let committee = Placement::new(&roster, roster.id(), &[]).get_committee(1);
        network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            let share_count = match fragment.round {
                SHARE_ROUND => 1,
                SUBSHARE_ROUND => 6,
                _ => 0,
            };
            // The error is linear and zero at the sender, so the sharings stay consistent.
            let [root, point] = [sender, recipient].map(|auditor| {
                let is_in_firm = |&(_, id): &_| roster.get_firm(id) == roster.get_firm(auditor);
                Element::new(u8::from(committee.seats().find(is_in_firm).unwrap().0).into())
            });
            let mut bytes = fragment.bytes.to_vec();
            for index in (0..share_count).filter(|_| firms.contains(&roster.get_firm(sender))) {
                shift_element(&mut bytes, 1 + index * row_length, (point - root).into());
            }
            fragment.bytes = bytes.into();
            true
        });
        assert_eq!(network.refresh().unverified_count, 1, "seed {seed}");
    }
}

#[test]
fn evictions_that_two_liars_cause_with_other_rows_allow_no_unmarked_change() {
    let (liars, crashed) = ([AuditorId(1), AuditorId(8)], AuditorId(5));
    let (mut changed, mut marked_count) = (Vec::new(), 0);
    for seed in 0..8 {
        let mut network = Network::start(seed, 12);
        let old_rows = network.simulation.list_rows();
        old_rows.keys().for_each(|&position| {
            forge_shares(&network.simulation, position, &liars, crashed, RECORD)
        });
        crash_auditors(&mut network.simulation, &[crashed]);
        network.start_refresh();
        network.wait_for_campaigns(30_000);
        for (position, mut rows) in network.simulation.list_rows() {
            let is_honest = |row: &(AuditorId, Row)| row.0 != crashed && !liars.contains(&row.0);
            rows.retain(is_honest);
            let secret = combine_shares(&Vec::from_iter(rows.iter().map(to_share)));
            if rows[0].1.info.is_unverified {
                marked_count += 1;
            } else if secret != network.get_secret(position) {
                let honest_count = old_rows[&position].iter().filter(|row| is_honest(row)).count();
                changed.push((seed, position, honest_count));
            }
        }
    }
    assert_eq!(changed, [], "(seed, position, honest_count) of the unmarked changes");
    assert!(marked_count > 0);
}

#[test]
fn liar_without_the_keys_neither_marks_nor_stalls_a_payment() {
    // Each returns the error in the liar's dealing to a recipient, or `None` to withhold it.
    let behaviours: [fn(AuditorId) -> Option<u64>; 4] = [
        |_| Some(0),
        |_| None,
        |recipient| recipient.0.is_multiple_of(3).then_some(0),
        |recipient| Some(u64::from(recipient.0).pow(5)),
    ];
    for (seed, get_error) in (0..).zip(behaviours) {
        let (mut network, holders) = start_with_six_holders(seed, 12);
        let liar = holders[seed as usize];
        network.corrupt_shares(liar, 0);
        network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            if (sender, fragment.round) == (liar, SHARE_ROUND) {
                let Some(error) = get_error(recipient) else { return false };
                let mut bytes = fragment.bytes.to_vec();
                shift_element(&mut bytes, 1, Element::new(error).into());
                fragment.bytes = bytes.into();
            }
            true
        });
        network.start_refresh();
        assert!(network.wait_for_campaigns(20_000), "seed {seed}");
        // A dealing that any new holder lacks could be that of the fourth honest holder.
        let is_dealt = network
            .list_holders()
            .into_iter()
            .all(|id| id == holders[6] || get_error(id).is_some());
        let expected = if is_dealt { Provenance::Reshared } else { Provenance::FewHolders };
        let actual = network.simulation.list_rows()[&1].iter().map(|it| it.1.info.provenance).max();
        assert_eq!(actual, Some(expected), "seed {seed}");
        assert_eq!(network.get_refresh().unwrap().unverified_count, 0, "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn member_and_one_liar_mark_their_payment_and_do_not_stall_it() {
    let (mut network, holders) = start_with_six_holders(0, 12);
    forge_shares(&network.simulation, 1, &holders[..1], holders[6], RECORD);
    network.start_refresh();
    assert!(network.wait_for_campaigns(20_000));
    assert_eq!(network.get_refresh().unwrap().unverified_count, 1);
    network.assert_unchanged(7, &[]);
}

#[test]
fn member_and_liar_among_five_holders_change_nothing_whichever_holder_is_omitted() {
    for seed in 0..5 {
        let (mut network, holders) = start_with_six_holders(seed, 12);
        let running = Vec::from_iter(std::collections::BTreeSet::from_iter(&holders[..6]));
        let liar = [*running[seed as usize]];
        forge_shares(&network.simulation, 1, &liar, holders[6], RECORD);
        crash_auditors(&mut network.simulation, &[*running[5]]);
        network.start_refresh();
        network.wait_for_campaigns(40_000);
        assert!(network.list_commits().iter().filter(|it| !it.failed_tags.is_empty()).count() >= 5);
        network.assert_unchanged(7, &liar);
    }
}

/// Like [`forge_shares`] for position 1. Without the keys, the liars cannot adjust the authenticator.
pub fn forge_shares_without_keys(
    simulation: &Simulation,
    liars: &[AuditorId],
    crashed: AuditorId,
    select: VectorSelector,
) {
    let old_rows = simulation.list_rows().remove(&1).unwrap();
    forge_shares(simulation, 1, liars, crashed, select);
    for (holder, mut old_row) in old_rows {
        let authenticator = *select(&mut old_row).last().unwrap();
        simulation
            .get_vault(holder)
            .edit_row(1, |row| *select(row).last_mut().unwrap() = authenticator);
    }
}

#[test]
fn row_is_repaired_although_two_liars_without_the_keys_agree_on_their_errors() {
    for seed in 0..5 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let liars = &holders[seed as usize..][..2];
        forge_shares_without_keys(&network.simulation, liars, holders[6], RECORD);
        network.lose_auditors(&holders[6..]);
        let is_finished = network.wait_for_campaigns(120_000);
        network.assert_unchanged(6, liars);
        assert!(is_finished, "the repair is unfinished with seed {seed}");
        assert!(network.list_commits().iter().all(|commit| commit.unverified.is_empty()));
    }
}

#[test]
fn refresh_finishes_with_two_liars_without_the_keys_among_six_or_seven_holders() {
    for (seed, (crashed_count, are_errors_consistent)) in
        (0..).zip([(0, true), (1, true), (0, false), (1, false)])
    {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let liars = &holders[seed as usize..][..2];
        forge_shares_without_keys(&network.simulation, liars, holders[6], RECORD);
        if !are_errors_consistent {
            network.corrupt_shares(liars[0], 0);
        }
        crash_auditors(&mut network.simulation, &holders[7 - crashed_count..]);
        network.start_refresh();
        assert!(network.wait_for_campaigns(120_000), "seed {seed}");
        assert_eq!(network.get_refresh().unwrap().unverified_count, 0, "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn member_and_two_liars_among_seven_holders_change_nothing_whichever_pair_is_omitted() {
    let mut network = Network::start(0, 1);
    let holders = network.list_holders();
    forge_shares(&network.simulation, 1, &holders[..2], holders[6], RECORD);
    network.start_refresh();
    network.wait_for_campaigns(60_000);
    assert!(network.list_commits().iter().filter(|it| !it.failed_tags.is_empty()).count() >= 2);
    network.assert_unchanged(7, &holders[..2]);
}

#[test]
fn two_liars_without_the_keys_change_no_row_while_two_other_holders_are_down() {
    for (seed, select) in (0..4).zip([RECORD, FLOW].into_iter().cycle()) {
        let mut network = Network::start(seed, 1);
        let holders = Vec::from_iter(network.simulation.list_rows()[&1].iter().map(|row| row.0));
        let liars = &holders[seed as usize..][..2];
        forge_shares_without_keys(&network.simulation, liars, holders[6], select);
        let crash = crash_auditors(&mut network.simulation, &holders[5..]);
        network.start_refresh();
        network.wait_for_campaigns(45_000);
        assert_eq!(network.get_refresh().unwrap().moved_count, 0, "seed {seed}");
        network.simulation.end_fault(crash);
        assert!(network.wait_for_campaigns(300_000), "seed {seed}");
        assert_eq!(network.get_refresh().unwrap().unverified_count, 0, "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}
