//! Which auditors receive a row, however often it moves.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Placement, ResharePost};
use curlew_messages::maintenance::{DiskFinding, DiskReport, PostBody};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use super::support::*;
use crate::support::{TIMEOUT_MS, run_until};

const PAYMENT_COUNT: usize = 200;

/// Has the first 4 firms cause 12 repairs in turn. They hold 4 shares of 7.1% of the rows in the
/// first generation, and of another 7.1% in all later ones together.
fn assert_exposure_is_bounded(cause_repair: fn(&mut Simulation, AuditorId)) {
    let (mut network, mut exposed) = (Network::start(0, PAYMENT_COUNT), BTreeSet::new());
    for step in 0..=12 {
        let rows = network.simulation.list_rows().into_iter();
        let rows = rows.filter(|(_, holders)| holders.iter().filter(|it| it.0.0 < 4).count() == 4);
        exposed.extend(rows.map(|(position, _)| position));
        cause_repair(&mut network.simulation, AuditorId(step % 4));
        network.simulation.run_for(4000);
    }
    let moved_count: usize = network.list_commits().iter().map(|it| it.positions.len()).sum();
    assert!(moved_count > 6 * PAYMENT_COUNT, "only {moved_count} rows moved");
    assert!(exposed.len() < PAYMENT_COUNT / 5, "{} rows are exposed", exposed.len());
    network.assert_unchanged(7, &[]);
}

#[test]
fn reports_of_corruption_give_four_firms_no_further_committees() {
    assert_exposure_is_bounded(|simulation, auditor| {
        let (height, finding) =
            (simulation.blocks().len() as u64, DiskFinding::Corruption(0..1 << 40));
        let report = DiskReport { auditor, height, nonce: u64::MAX, finding };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::DiskReport(report)));
    });
}

#[test]
fn empty_disks_give_four_firms_no_further_committees() {
    assert_exposure_is_bounded(|simulation, auditor| {
        let crash = Fault::Crash(vec![NodeId::Auditor(auditor)], DiskState::Empty);
        let crash = simulation.begin_fault(crash);
        simulation.end_fault(crash);
    });
}

#[test]
fn placement_is_uniform_and_an_exclusion_replaces_only_that_auditor() {
    const POSITION_COUNT: u64 = 100_000;
    let simulation = Simulation::new(Config { auditor_counts: vec![5; 12], ..create_config(0) });
    let network = &simulation.fixture().network;
    let first_firm = Vec::from_iter((0..5).map(AuditorId));
    let [all, without_auditor, without_firm] =
        [0, 1, 5].map(|count| Placement::new(network, network.id(), &first_firm[..count]));
    let (mut seat_counts, mut firm_set_counts) = ([0u64; 60], BTreeMap::<_, u64>::new());
    for position in 0..POSITION_COUNT {
        let holders = all.get_committee(position).auditors();
        let firms = holders.map(|id| network.get_firm(id));
        holders.iter().for_each(|id| seat_counts[usize::from(id.0)] += 1);
        *firm_set_counts.entry(BTreeSet::from(firms)).or_default() += 1;
        for (placement, excluded_count) in [(&without_auditor, 1), (&without_firm, 5)] {
            let others = placement.get_committee(position).auditors();
            assert!(holders.iter().all(|id| others.contains(id) == (id.0 >= excluded_count)));
            assert!(excluded_count == 5 || others.map(|id| network.get_firm(id)) == firms);
        }
    }
    // The bounds are 5 standard deviations.
    assert!(seat_counts.iter().all(|count| count.abs_diff(POSITION_COUNT * 7 / 60) < 510));
    assert_eq!(firm_set_counts.len(), 792);
    assert!(firm_set_counts.values().all(|count| count.abs_diff(POSITION_COUNT / 792) < 57));
}

#[test]
fn new_holders_that_refuse_every_row_lose_their_seats() {
    for liar_count in 1..=3 {
        let mut network = Network::start(liar_count.into(), 20);
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) = &mut post.body
                && post.auditor.0 < liar_count
            {
                stored.failed = (1..=20).collect();
            }
            true
        });
        assert_eq!(network.refresh().moved_count, 20, "{liar_count} liars");
        let is_restored = |it: &Simulation| it.list_rows().values().all(|rows| rows.len() == 7);
        assert!(run_until(&mut network.simulation, TIMEOUT_MS, is_restored), "{liar_count} liars");
        assert_eq!(network.simulation.get_status().suspects, []);
        network.assert_unchanged(7, &[]);
    }
}
