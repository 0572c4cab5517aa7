//! The committee draw.

use std::collections::BTreeSet;
use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Committee, Draw, Network};
use curlew_sim::{Config, Fixture};

/// Returns 12 firms of 5 auditors; firm `n` has the auditors `5 * n..5 * n + 5`.
fn create_network() -> Arc<Network> {
    Fixture::new(&Config { auditor_counts: vec![5; 12], ..Config::new(0, 12) }).network
}

/// Draws `draw_count` committees, checks their firms, and counts each auditor's draws by seat.
fn count_seats(suspended: &[AuditorId], draw_count: u64) -> [[u64; 7]; 60] {
    let draw = Draw::new(&create_network(), Digest([1; 32]), suspended);
    count_seats_of((0..draw_count).map(|position| draw.get_committee(position)))
}

fn count_seats_of(committees: impl Iterator<Item = Committee>) -> [[u64; 7]; 60] {
    let mut counts = [[0; 7]; 60];
    for committee in committees {
        let firms: BTreeSet<_> = committee.seats().map(|(_, auditor)| auditor.0 / 5).collect();
        assert_eq!(firms.len(), 7, "{committee:?}");
        committee.seats().for_each(|(seat, id)| counts[usize::from(id.0)][seat.index()] += 1);
    }
    counts
}

#[test]
fn every_auditor_is_equally_likely_in_every_seat() {
    assert_uniform(count_seats(&[], 60_000));
}

#[test]
fn committee_of_a_lane_has_the_distribution_of_the_independent_draw() {
    let network = create_network();
    let draw_committee = |height: u64| {
        let beacon = Digest::compute("test/beacon", height.to_le_bytes());
        Draw::for_lane(&network, beacon, &[], height % 7).get_committee(1)
    };
    let committees: Vec<_> = (0..60_000).map(draw_committee).collect();
    assert_uniform(count_seats_of(committees.iter().copied()));
    // The holders of 4 seats are independent within their firms: 625 cells of 96 draws.
    let mut counts = [0.0; 625];
    for committee in committees {
        let holders = &committee.auditors()[..4];
        counts[holders.iter().fold(0, |cell, id| 5 * cell + usize::from(id.0 % 5))] += 1.0;
    }
    let chi_squared: f64 = counts.iter().map(|count| (count - 96.0f64).powi(2) / 96.0).sum();
    assert!((483.0..765.0).contains(&chi_squared), "{chi_squared}");
}

#[test]
fn lanes_of_a_block_take_turns_among_the_eligible_auditors_of_each_firm() {
    let (network, suspended) = (create_network(), [AuditorId(0)]);
    let list_auditors = |lane_count| -> BTreeSet<_> {
        let draws =
            (0..lane_count).map(|lane| Draw::for_lane(&network, Digest([1; 32]), &suspended, lane));
        draws.flat_map(|draw| draw.lane_auditors().to_vec()).collect()
    };
    assert_eq!(list_auditors(4).len(), 4 * 12);
    assert!(list_auditors(5).into_iter().eq((1..60).map(AuditorId)));
}

#[track_caller]
fn assert_uniform(counts: [[u64; 7]; 60]) {
    let deviations = counts.into_iter().flatten().map(|count| count as f64 - 1000.0);
    let chi_squared: f64 = deviations.map(|deviation| deviation * deviation / 1000.0).sum();
    // With 413 degrees of freedom the standard deviation is 29, so this is 4 of them either way.
    assert!((297.0..529.0).contains(&chi_squared), "{chi_squared}");
}

#[test]
fn committee_depends_on_the_beacon_and_the_position() {
    let network = create_network();
    let [first, second] = [1, 2].map(|byte| Draw::new(&network, Digest([byte; 32]), &[]));
    for position in 0..100 {
        assert_ne!(first.get_committee(position), second.get_committee(position));
        assert_ne!(first.get_committee(position), first.get_committee(position + 1));
    }
}

#[test]
fn each_auditor_lists_exactly_the_committees_that_include_it() {
    let suspended = [0, 1, 2, 3, 4, 17].map(AuditorId);
    let draw = Draw::new(&create_network(), Digest([1; 32]), &suspended);
    let positions: Vec<_> = (0..500).collect();
    for auditor in (0..61).map(AuditorId) {
        let committees = positions.iter().map(|&position| (position, draw.get_committee(position)));
        let expected = committees.filter(|(_, committee)| committee.find_seat(auditor).is_some());
        assert!(expected.eq(draw.list_committees_of(auditor, &positions)), "{auditor:?}");
    }
}

#[test]
fn suspended_auditors_are_not_drawn_while_seven_firms_remain() {
    // Five whole firms, and all but one auditor of a sixth.
    let suspended: Vec<_> = (0..29).map(AuditorId).collect();
    let totals = count_seats(&suspended, 1000).map(|seats| seats.iter().sum::<u64>());
    assert_eq!((&totals[..29], totals[29]), (&[0; 29][..], 1000));
}

#[test]
fn suspended_firms_fill_only_the_seats_that_remain() {
    for firm_count in 6..=12 {
        let suspended: Vec<_> = (0..5 * firm_count).map(AuditorId).collect();
        let seat_count: u64 =
            count_seats(&suspended, 100)[..suspended.len()].iter().flatten().sum();
        assert_eq!(seat_count, 100 * u64::from(firm_count - 5));
    }
}
