use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::{AuditorId, FirmId};

use super::conflict::Party;
use super::*;

const QUERY: Query = Query::for_seats(CommitteeKind::Row);

/// Returns the only auditor of the firm at `index`.
fn create_party(index: u8) -> Party {
    (FirmId(index), AuditorId(index.into()))
}

fn create_conflict(members: &[u8]) -> Conflict {
    Conflict {
        members: members.iter().copied().map(create_party).collect(),
        dealers: BTreeSet::new(),
    }
}

/// Returns the firms that remain of `firm_count` after the exclusions of `table`.
fn select_firms(table: &FaultTable, firm_count: u8, max_firm_count: usize) -> Vec<u8> {
    let parties = (0..firm_count).map(|index| (create_party(index), true)).collect();
    let mut selection = Selection { parties, affected_firms: BTreeSet::new(), max_firm_count };
    let alternatives = table.exclude_hitting_set(&mut selection, QUERY);
    selection.exclude_candidates(alternatives);
    selection.parties.keys().map(|party| party.0.0).collect()
}

/// Returns the number of committees that abort, without a report, before one has none of `byzantine`.
fn count_aborts(table: &mut FaultTable, firm_count: u8, byzantine: &[u8]) -> usize {
    for abort_count in 0..1000 {
        let mut committee = select_firms(table, firm_count, usize::MAX);
        // In the worst case, every Byzantine firm that is not excluded gets a seat.
        committee.sort_by_key(|firm| !byzantine.contains(firm));
        if !byzantine.contains(&committee[0]) {
            return abort_count;
        }
        table.record_aborts(0, [create_conflict(&committee[..COMMITTEE_SIZE])], Vec::new());
    }
    usize::MAX
}

#[test]
fn one_byzantine_firm_aborts_at_most_7_committees() {
    for firm_count in 8..=12 {
        for firm in 0..firm_count {
            let abort_count = count_aborts(&mut FaultTable::default(), firm_count, &[firm]);
            assert!(
                abort_count <= COMMITTEE_SIZE,
                "firm {firm} of {firm_count}: {abort_count} aborts"
            );
        }
    }
}

#[test]
fn every_pair_of_byzantine_firms_is_excluded() {
    let max_abort_counts = [9, 10, 12].map(|firm_count| {
        let pairs =
            (0..firm_count).flat_map(|second| (0..second).map(move |first| [first, second]));
        pairs.map(|pair| count_aborts(&mut FaultTable::default(), firm_count, &pair)).max().unwrap()
    });
    assert_eq!(max_abort_counts, [44, 20, 14]);
}

#[test]
fn stale_conflicts_occupy_the_only_spare_firm_for_at_most_3_failures() {
    let mut table = FaultTable::default();
    for firm in std::iter::repeat_n(0, 1000).chain([5; 3]) {
        table.record_failure(0, CommitteeKind::Row, [create_conflict(&[firm])]);
    }
    assert_eq!(select_firms(&table, 8, usize::MAX), [0, 1, 2, 3, 4, 6, 7]);
    assert_eq!(select_firms(&table, 9, usize::MAX), [1, 2, 3, 4, 6, 7, 8]);
    assert_eq!(table.failures.len(), MAX_FAILURE_COUNT);
}

#[test]
fn dispute_between_honest_firms_shields_no_byzantine_one() {
    let mut table = FaultTable::default();
    let disputes = [[0, 1], [0, 7], [2, 7], [3, 7], [1, 8], [4, 8], [5, 8]];
    table.record_failure(0, CommitteeKind::Row, disputes.map(|pair| create_conflict(&pair)));
    assert_eq!(select_firms(&table, 9, usize::MAX), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn false_reports_of_an_excluded_firm_hide_no_aborted_committee() {
    let mut table = FaultTable::default();
    for _ in 0..=COMMITTEE_SIZE {
        let firms = select_firms(&table, 9, usize::MAX);
        if firms.contains(&8) {
            let committee = create_conflict(&firms[firms.len() - COMMITTEE_SIZE..]);
            table.record_aborts(0, [committee], vec![create_conflict(&[0])]);
        }
    }
    assert_eq!(select_firms(&table, 9, usize::MAX), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn exclusions_are_limited_to_the_committee_kind_the_firm_count_and_the_lifetime() {
    let (mut table, committee) = (FaultTable::default(), create_conflict(&[0, 1, 2, 3, 4, 5, 6]));
    table.record_failure(0, CommitteeKind::Checkpoint, [committee.clone()]);
    assert_eq!(select_firms(&table, 12, 3).len(), 12);
    table.record_failure(0, CommitteeKind::Row, [committee]);
    assert_eq!(select_firms(&table, 12, 3).len(), 9);
    table.remove_expired(EVIDENCE_LIFETIME_MS);
    assert_eq!(select_firms(&table, 12, 3).len(), 12);
}
