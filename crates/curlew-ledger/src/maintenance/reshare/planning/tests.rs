use std::ops::Range;

use curlew_messages::entry::MAX_ENTRY_BYTES;
use curlew_messages::genesis::Genesis;
use curlew_messages::maintenance::reshare::Placement;
use curlew_messages::roster::RosterChange;
use curlew_messages::{Network, codec};

use super::super::campaign::MAX_PIECE_LENGTH;
use super::super::task::ReshareDetails;
use super::*;
use crate::Ledger;
use crate::maintenance::version_tests::run_under_each_version;

/// The space for a post's lists of auditors and its envelope.
const OVERHEAD_BYTES: usize = 56 << 10;

const RANGE: Range<u64> = 1..MAX_PIECE_LENGTH + 1;
const RECEIVER: AuditorId = AuditorId(0);
const FIRM_COUNT: usize = 10;

/// Returns a network under protocol version 3 or later. Its first [`FIRM_COUNT`] auditors are of distinct firms.
fn create_network(firm_size: usize) -> Network {
    let text = include_str!("../../../../../../fixtures/0.1.0/genesis.json");
    let mut genesis: Genesis = serde_json::from_str(text).unwrap();
    for index in FIRM_COUNT..FIRM_COUNT * firm_size {
        let mut auditor = genesis.auditors[index % FIRM_COUNT].clone();
        auditor.name = format!("auditor-{index}");
        auditor.public_key = serde_json::from_str(&format!("\"{index:064x}\"")).unwrap();
        genesis.auditors.push(auditor);
    }
    let activation = RosterChange::StartRevisedRules { first_position: 1 };
    Network::new(genesis).unwrap().apply_changes(&[activation]).unwrap()
}

/// Plans a job of [`RANGE`] without a limit from the window. Of `authors`, one in each firm claims `positions`.
fn plan_job(
    network: &Network,
    authors: impl Iterator<Item = AuditorId>,
    positions: &PositionSet,
) -> Assignment {
    let mut claims: Claims = authors.map(|id| (id, PositionSet::default())).collect();
    claims.values_mut().take(FIRM_COUNT).for_each(|claim| *claim = positions.clone());
    plan_claims(network, claims, &[]).0
}

/// Returns the planner of a refresh without a limit from the window.
fn create_planner(network: &Network) -> Planner {
    Planner {
        expected: network.auditors().collect(),
        selector: Selector {
            max_holder_count: COMMITTEE_SIZE as u8,
            max_generation: 0,
            losses: Default::default(),
            avoided: Vec::new(),
            positions: None,
        },
        lost: Vec::new(),
        evicted: Vec::new(),
        ambiguous: Vec::new(),
        repair_mode: RepairMode::Normal,
        max_row_count: usize::MAX,
        is_drain: false,
        repetition: DrainRepetition::default(),
    }
}

/// Plans a job of [`RANGE`] with `claims`, in which the auditors `corrupt` have reported corrupt rows.
fn plan_claims(
    network: &Network,
    claims: Claims,
    corrupt: &[AuditorId],
) -> (Assignment, Option<Plan>) {
    let planner = create_planner(network);
    let bounds = ClaimBounds { has_unacknowledged_seats: false, liar_count: 2 };
    let faults = KnownFaults { suspects: &Suspects::default(), corrupt, bounds };
    let mut task = ReshareTask::new(RANGE, ReshareDetails::new(COMMITTEE_SIZE as u8));
    let mut state = Ledger::new(network.clone().into()).state;
    let mut result = Default::default();
    state.maintenance.run_step(&state.describe_main_path(network), |_, context| {
        result = planner.create_plan(context, JobId(1), &mut task, claims, faults);
    });
    result
}

fn list_seats(network: &Network, excluded: &[AuditorId], positions: &PositionSet) -> PositionSet {
    let placement = Placement::new(network, network.id(), excluded);
    let seats = placement.list_committees_of(RECEIVER, &Vec::from_iter(positions.iter()));
    seats.into_iter().map(|(position, _)| position).collect()
}

/// Asserts that [`RECEIVER`] can list any share of its rows once and the others twice, and that the remainder
/// has the rest of `claimed`.
fn assert_post_fits(network: &Network, assignment: Assignment, claimed: &PositionSet) {
    let seats = list_seats(network, &assignment.excluded, &assignment.positions);
    for single_count in 0..=20 {
        let rows = seats.iter().enumerate().filter(|(index, _)| index % 20 < single_count);
        let single: PositionSet = rows.map(|(_, position)| position).collect();
        let byte_count =
            codec::compute_length(&single) + 2 * codec::compute_length(&seats.subtract(&single));
        assert!(byte_count + OVERHEAD_BYTES < MAX_ENTRY_BYTES, "the sets have {byte_count} bytes");
    }
    let remaining = claimed.iter_range(assignment.remainder.unwrap().range);
    assert!(assignment.positions.iter().chain(remaining).eq(claimed.iter()));
}

#[test]
fn post_of_the_last_running_auditor_of_a_firm_fits_in_an_entry() {
    let network = create_network(12);
    let is_running = |&id: &_| id == RECEIVER || network.get_firm(id) != network.get_firm(RECEIVER);
    for step in [1, 3, 11] {
        let claimed = RANGE.step_by(step).collect();
        let assignment = plan_job(&network, network.auditors().filter(is_running), &claimed);
        assert_post_fits(&network, assignment, &claimed);
    }
}

#[test]
fn post_of_an_auditor_that_gets_all_its_seats_back_fits_in_an_entry() {
    for firm_size in [2, 7] {
        let network = create_network(firm_size);
        let claimed = list_seats(&network, &[], &RANGE.collect());
        assert_post_fits(&network, plan_job(&network, network.auditors(), &claimed), &claimed);
    }
}

#[test]
fn job_is_not_split_if_every_firm_has_many_receivers() {
    let (network, claimed) = (create_network(12), RANGE.collect());
    assert_eq!(plan_job(&network, network.auditors(), &claimed).positions, claimed);
}

#[test]
fn job_of_few_receivers_is_split_from_version_3_on() {
    let (network, claimed) = (create_network(1), RANGE.collect());
    for (network, expected) in [(network.to_genesis_version(), false), (network, true)] {
        let is_split = plan_job(&network, network.auditors(), &claimed).positions != claimed;
        assert_eq!(is_split, expected, "version {}", network.protocol_version());
    }
}

#[test]
fn plan_bounds_the_claims_of_corrupt_auditors_from_version_3_on() {
    let network = create_network(12);
    let claimed: PositionSet = RANGE.filter(|it| it.count_ones() % 2 == 0).collect();
    let corrupt = Vec::from_iter(network.auditors().take(50));
    for (network, expected) in [(network.to_genesis_version(), false), (network, true)] {
        let mut claims: Claims =
            network.auditors().map(|id| (id, PositionSet::default())).collect();
        claims.extend(corrupt.iter().map(|&id| (id, claimed.clone())));
        let plan = plan_claims(&network, claims, &corrupt).1.unwrap();
        let has_dropped_claim = plan.partial_claims.iter().any(|(_, claim)| claim.is_empty());
        assert_eq!(has_dropped_claim, expected, "version {}", network.protocol_version());
    }
}

#[test]
fn drain_lists_its_stranded_rows_only_under_version_3() {
    let positions = run_under_each_version(|_, context| {
        let mut planner = Planner { is_drain: true, ..create_planner(context.network) };
        planner.selector.avoided = vec![RECEIVER];
        let mut claims: Claims =
            planner.expected.iter().map(|&id| (id, PositionSet::default())).collect();
        claims.insert(RECEIVER, PositionSet::from_ascending(&[1]));
        let bounds = ClaimBounds { has_unacknowledged_seats: false, liar_count: 2 };
        let faults = KnownFaults { suspects: &Suspects::default(), corrupt: &[], bounds };
        let mut task = ReshareTask::new(1..2, ReshareDetails::new(COMMITTEE_SIZE as u8));
        planner.create_plan(context, JobId(1), &mut task, claims, faults).0.stranded_positions
    });
    assert_eq!(positions, [vec![], vec![1], vec![]]);
}
