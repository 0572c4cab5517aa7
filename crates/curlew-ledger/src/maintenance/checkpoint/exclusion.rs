//! Records failed attempts in the fault table, and selects the auditors of the next one with it.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::maintenance::checkpoint::{self, Failure};

use crate::maintenance::Context;
use crate::maintenance::faults::{CommitteeKind, Conflict, Query, Role, Selection};
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, count_firms};

/// Chooses the participants among the `ready` auditors, and those that can get a seat, unless they are
/// too few. Only the failures from `first_failure_index` on exclude a dealer.
pub(super) fn select_auditors(
    context: &Context<'_>,
    job: JobId,
    ready: &[AuditorId],
    first_failure_index: u64,
) -> Option<checkpoint::Selection> {
    let (network, table) = (context.network, &context.fault_table);
    let all = Query::for_seats(CommitteeKind::Checkpoint);
    let current = Query { first_index: first_failure_index, ..all };
    let mut dealers = Selection::new(network, ready.iter().copied(), MAX_LYING_FIRM_COUNT);
    let links = table.links.list_broken(job, &dealers.list_auditors());
    // Every member must reach all participants. Excluding a dealer can require a repair of its rows, so
    // that is the second choice, and every attempt excludes the same ones.
    if !dealers.reserve_group(|id| links.has_endpoint(id)) {
        let covers = links.list_covers(0).filter(|it| dealers.can_exclude(|id| it.contains(&id)));
        let cover = covers.min_by_key(BTreeSet::len).unwrap_or_default();
        dealers.exclude_group(|id| cover.contains(&id));
    }
    // Where few firms are spare, a Byzantine member must not keep its seat by accusing a dealer.
    dealers.reserve_exclusion(table.rank_candidates(&dealers, current));
    table.exclude_hitting_set(&mut dealers, Query { role: Role::Dealer, ..current });
    let participants = Vec::from_iter(dealers.list_auditors());

    let mut members = Selection::new(network, participants.iter().copied(), usize::MAX);
    let links = table.links.list_broken(job, &members.list_auditors());
    members.exclude_group(|id| links.has_endpoint(id));
    let alternatives = table.exclude_hitting_set(&mut members, all);
    for &suspended in &context.suspended {
        members.exclude_group(|auditor| auditor == suspended);
    }
    members.exclude_candidates(alternatives);
    // Replacing a member costs nothing, so a retry uses every spare firm.
    members.exclude_candidates(table.rank_candidates(&members, current));
    let candidates = members.list_auditors();
    let excluded = network.auditors().filter(|auditor| !candidates.contains(auditor)).collect();
    members.can_form_committee().then_some(checkpoint::Selection { participants, excluded })
}

/// Records that each of `auditors` has failed in `role`.
pub(super) fn record_faulty_auditors(
    context: &mut Context<'_>,
    role: Role,
    auditors: &[AuditorId],
) {
    let network = context.network;
    let conflicts = filter_plausible(network, auditors).iter().map(|&auditor| match role {
        Role::Member => Conflict::from_members(network, [auditor]),
        Role::Dealer => Conflict::from_dealers(network, [auditor]),
    });
    record_conflicts(context, conflicts);
}

/// Records the `failures` that the committee's `members` posted about the dealings of `participants`
/// or about each other, and returns the one that 4 of them confirm.
pub(super) fn record_failure_reports<'a>(
    context: &mut Context<'_>,
    participants: &[AuditorId],
    members: &[AuditorId],
    failures: &'a BTreeMap<AuditorId, Failure>,
) -> Option<&'a Failure> {
    let network = context.network;
    let confirmed = failures
        .values()
        .find(|&failure| failures.values().filter(|&other| other == failure).count() >= THRESHOLD);
    let mut disputes = Vec::new();
    for (&reporter, failure) in failures {
        if let Failure::Suspects(dealers) = failure {
            let dealers = filter_plausible(network, dealers).iter();
            disputes.extend(dealers.map(|&dealer| Conflict::new(network, [reporter], [dealer])));
        }
    }
    let list_late = |reporter: AuditorId| match failures.get(&reporter) {
        Some(Failure::Aborted(late)) => filter_plausible(network, late),
        _ => &[],
    };
    // A member can be late because it waited for one that it reports itself.
    let create_conflict = |reporters: &[AuditorId]| {
        let late = reporters.iter().flat_map(|reporter| list_late(*reporter));
        Conflict::from_members(network, late.copied().chain(reporters.iter().copied()))
    };
    let conflicts: Vec<_> = match confirmed {
        Some(Failure::MissingRows) => return confirmed,
        Some(Failure::Runs(firms)) => {
            let is_named =
                |&id: &AuditorId| network.get_firm(id).is_some_and(|it| firms.contains(&it));
            let dealers = participants.iter().copied().filter(is_named);
            record_conflicts(context, [Conflict::from_dealers(network, dealers)]);
            return confirmed;
        }
        Some(Failure::Suspects(dealers)) => (filter_plausible(network, dealers).iter())
            .map(|&dealer| Conflict::from_dealers(network, [dealer]))
            .collect(),
        // A member that rejects a dealing leaves the computation, which explains the later timeouts.
        _ if !disputes.is_empty() => disputes,
        Some(Failure::Aborted(late)) if !late.is_empty() => vec![create_conflict(late)],
        _ => (failures.keys().filter(|&&reporter| !list_late(reporter).is_empty()))
            .map(|&reporter| create_conflict(&[reporter]))
            .collect(),
    };
    record_conflicts(context, [Conflict::from_members(network, members.iter().copied())]);
    record_conflicts(context, conflicts);
    confirmed
}

fn record_conflicts(context: &mut Context<'_>, conflicts: impl IntoIterator<Item = Conflict>) {
    let now_ms = context.now.time_ms;
    context.fault_table.record_failure(now_ms, CommitteeKind::Checkpoint, conflicts);
}

/// Returns `auditors`, or none if they span so many firms that an outage or their accuser is the
/// likelier cause.
fn filter_plausible<'a>(network: &Network, auditors: &'a [AuditorId]) -> &'a [AuditorId] {
    let firm_count = count_firms(network, auditors.iter().copied());
    if firm_count <= MAX_LYING_FIRM_COUNT { auditors } else { &[] }
}
