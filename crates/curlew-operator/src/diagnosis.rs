//! Names the slow and unreachable nodes, from two [diagnoses](Diagnosis) of each ledger node.
//!
//! Each value is the greatest that `f + 1` ledger nodes report, so `f` cannot accuse a node.

use std::collections::BTreeMap;

use curlew_messages::NodeId;
use curlew_messages::diagnosis::{Diagnosis, NodeCounters, NodeObservation};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::lateness::get_margin_ms;
use curlew_messages::liveness::Condition;

/// An auditor with fewer timed batches is judged only by its heartbeats.
const MIN_BATCH_COUNT: u64 = 5;
/// An auditor is slow from this percentage of late acknowledgements on.
const SLOW_PERCENT: u64 = 33;
/// If the median member's batches take longer to be acknowledged, the whole network is congested.
const MAX_ACKNOWLEDGEMENT_MS: u64 = 250;

/// A cause of delay.
#[derive(Debug, PartialEq)]
pub struct Finding {
    /// `None` for the whole network.
    pub node: Option<NodeId>,
    /// The stage in which payments wait for it, by its name in the metrics.
    pub stage: &'static str,
    /// `unreachable`, `lagging`, `slow`, `stalled` or `congested`.
    pub problem: &'static str,
    /// The evidence.
    pub detail: String,
    /// Whether the ledger has excluded the node as slow.
    pub is_excluded: bool,
}

/// What the ledger nodes agree on.
#[derive(Debug)]
pub struct Assessment {
    /// The blocks between the two diagnoses.
    pub block_count: u64,
    /// For the median member, the mean time from a block until most holders had acknowledged its batch.
    pub acknowledgement_ms: Option<u64>,
    /// The median auditor's mean duration of a commit.
    pub commit_ms: Option<u64>,
    /// By node.
    pub findings: Vec<Finding>,
}

/// One node between the two diagnoses.
struct Summary {
    condition: Option<Condition>,
    is_slow: bool,
    is_excluded: bool,
    late_percent: Option<u64>,
    acknowledgement_ms: Option<u64>,
    timer_ms: Option<u64>,
    commit_ms: Option<u64>,
}

/// Returns the greatest of `values` that more than `faulty_count` reach.
fn select_value<T: Ord + Default>(values: impl Iterator<Item = T>, faulty_count: usize) -> T {
    let mut sorted = Vec::from_iter(values);
    sorted.sort_unstable();
    sorted.into_iter().nth_back(faulty_count).unwrap_or_default()
}

fn find_median(values: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    let mut sorted = Vec::from_iter(values.flatten());
    sorted.sort_unstable();
    sorted.get(sorted.len().checked_sub(1)? / 2).copied()
}

/// Returns `value_ms` if it exceeds `median_ms` by more than the margin.
fn select_late(value_ms: Option<u64>, median_ms: Option<u64>) -> Option<u64> {
    value_ms.filter(|&value_ms| {
        median_ms.is_some_and(|it| value_ms > it.saturating_add(get_margin_ms(it)))
    })
}

impl Summary {
    /// `pairs` has each ledger node's earlier counters and later observation.
    fn from_observations(pairs: &[(NodeCounters, NodeObservation)], faulty_count: usize) -> Self {
        let compute_mean = |get: fn(&NodeCounters) -> [u64; 2], factor: u64, min_count: u64| {
            let means = pairs.iter().map(|(earlier, later)| {
                let [sum, count] =
                    [0, 1].map(|it| get(&later.counters)[it].saturating_sub(get(earlier)[it]));
                (count >= min_count).then(|| sum.saturating_mul(factor) / count)
            });
            select_value(means, faulty_count)
        };
        let observations = || pairs.iter().map(|(_, later)| later);
        Self {
            condition: select_value(observations().map(|it| it.condition), faulty_count),
            is_slow: select_value(observations().map(|it| it.is_slow), faulty_count),
            is_excluded: select_value(observations().map(|it| it.is_excluded), faulty_count),
            late_percent: compute_mean(|it| [it.late_count, it.batch_count], 100, MIN_BATCH_COUNT),
            acknowledgement_ms: compute_mean(
                |it| [it.acknowledgement_ms, it.batch_count],
                1,
                MIN_BATCH_COUNT,
            ),
            timer_ms: compute_mean(|it| [it.timer_ms, it.heartbeat_count], 1, 1),
            commit_ms: compute_mean(|it| [it.commit_ms, it.heartbeat_count], 1, 1),
        }
    }

    /// Returns the stage, the problem and the evidence of an auditor.
    fn assess_auditor(
        &self,
        timer_ms: Option<u64>,
        commit_ms: Option<u64>,
    ) -> Option<(&'static str, &'static str, String)> {
        let late_percent = self.late_percent.filter(|&percent| percent >= SLOW_PERCENT);
        Some(if self.condition >= Some(Condition::Unreachable) {
            ("audit_acceptance", "unreachable", "the ledger nodes miss its heartbeats".into())
        } else if self.condition.is_some() {
            ("audit_delivery", "lagging", "it is over a second behind the ledger".into())
        } else if let Some(delay_ms) = select_late(self.timer_ms, timer_ms) {
            (
                "audit_delivery",
                "slow",
                format!("its timers are {delay_ms} ms late: the host is paused or overloaded"),
            )
        } else if let Some(duration_ms) = select_late(self.commit_ms, commit_ms) {
            ("audit_storage", "slow", format!("a commit to its disk takes {duration_ms} ms"))
        } else if let Some(percent) = late_percent {
            (
                "audit_delivery",
                "slow",
                format!("{percent}% of its acknowledgements are late or missing"),
            )
        } else if self.is_slow || self.is_excluded {
            ("audit_delivery", "slow", "its acknowledgements were late".into())
        } else {
            return None;
        })
    }
}

/// Compares the `earlier` and the `later` diagnoses of the ledger nodes of `firms`. The ledger has
/// left the `suspended` auditors out of the draw meanwhile.
pub fn assess_network(
    firms: &[FirmId],
    faulty_count: usize,
    suspended: &[AuditorId],
    earlier: &BTreeMap<FirmId, Diagnosis>,
    later: &BTreeMap<FirmId, Diagnosis>,
) -> Assessment {
    let (mut pairs, mut block_counts) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (first, second) in later.iter().filter_map(|(firm, it)| Some((earlier.get(firm)?, it))) {
        block_counts.push(second.height.saturating_sub(first.height));
        // A node that a reply repeats counts once.
        let [first, second] =
            [first, second].map(|it| BTreeMap::from_iter(it.nodes.iter().map(|it| (it.node, *it))));
        for (node, observation) in second {
            let counters = first.get(&node).map(|it| it.counters).unwrap_or_default();
            pairs.entry(node).or_default().push((counters, observation));
        }
    }
    // With fewer replies, the ledger has stalled, and each reply is better than none.
    let faulty_count = faulty_count.min(block_counts.len().saturating_sub(1));
    let summaries = Vec::from_iter(
        pairs.iter().map(|(&node, it)| (node, Summary::from_observations(it, faulty_count))),
    );
    let gateways = summaries.iter().filter(|(node, _)| matches!(node, NodeId::Gateway(_)));
    let acknowledgement_ms = find_median(gateways.map(|(_, it)| it.acknowledgement_ms));
    let timer_ms = find_median(summaries.iter().map(|(_, it)| it.timer_ms));
    let commit_ms = find_median(summaries.iter().map(|(_, it)| it.commit_ms));
    let block_count = select_value(block_counts.into_iter(), faulty_count);
    let [earlier_height, later_height] =
        [earlier, later].map(|it| select_value(it.values().map(|it| it.height), faulty_count));

    let mut findings = Vec::new();
    let mut add = |node, (stage, problem, detail), is_excluded| {
        findings.push(Finding { node, stage, problem, detail, is_excluded })
    };
    if block_count == 0 {
        let detail = format!("no block; {} of {} ledger nodes reply", later.len(), firms.len());
        add(None, ("ordering", "stalled", detail), false);
    }
    if let Some(duration_ms) = acknowledgement_ms.filter(|&it| it > MAX_ACKNOWLEDGEMENT_MS) {
        let stage =
            if commit_ms > Some(duration_ms / 2) { "audit_storage" } else { "audit_delivery" };
        add(
            None,
            (
                stage,
                "congested",
                format!("most holders take {duration_ms} ms to acknowledge a batch"),
            ),
            false,
        );
    }
    for (node, summary) in &summaries {
        let finding = match *node {
            NodeId::Ledger(firm) if firms.contains(&firm) && !later.contains_key(&firm) => {
                Some(("ordering", "unreachable", "it does not reply to this command".into()))
            }
            // It lacks a block that `f + 1` nodes had at the start of the observation.
            NodeId::Ledger(firm)
                if let Some(own) = later.get(&firm).filter(|it| it.height < earlier_height) =>
            {
                let lag = later_height.saturating_sub(own.height);
                let detail = format!("it is {lag} blocks behind; check its links to the other ledger nodes");
                Some(("ordering", "lagging", detail))
            }
            NodeId::Ledger(_) => (summary.is_slow || summary.is_excluded)
                .then(|| ("ordering", "slow", "its proposals or its replies to probes are late".into())),
            NodeId::Auditor(auditor) => summary.assess_auditor(timer_ms, commit_ms).or_else(|| {
                let detail = "its heartbeats arrive, but the ledger has suspended it; check that gateways reach its port";
                suspended.contains(&auditor).then(|| ("audit_acceptance", "suspended", detail.into()))
            }),
            _ if summary.condition.is_some() => {
                Some(("queue", "unreachable", "it has no connection to the ledger nodes".into()))
            }
            _ => select_late(summary.acknowledgement_ms, acknowledgement_ms).map(|duration_ms| {
                ("proof", "slow", format!("its batches are acknowledged after {duration_ms} ms: its proofs or its uplink are slow"))
            }),
        };
        finding.into_iter().for_each(|finding| add(Some(*node), finding, summary.is_excluded));
    }
    Assessment { block_count, acknowledgement_ms, commit_ms, findings }
}

#[cfg(test)]
mod tests {
    use curlew_rules::MemberId;

    use super::*;

    type Change = fn(&mut NodeObservation);

    const AUDITOR: NodeId = NodeId::Auditor(AuditorId(1));
    const GATEWAY: NodeId = NodeId::Gateway(MemberId(1));

    /// Returns the stages and problems, if `reporter_count` of 12 ledger nodes apply `change` to `subject`.
    fn list_problems(
        subject: NodeId,
        reporter_count: u8,
        change: Change,
    ) -> Vec<(&'static str, &'static str)> {
        let firms = Vec::from_iter((0..12).map(FirmId));
        let create = |height: u64, firm: FirmId| {
            let counters = NodeCounters {
                batch_count: 10 * height,
                late_count: height,
                acknowledgement_ms: 300 * height,
                heartbeat_count: height,
                timer_ms: height,
                commit_ms: 5 * height,
            };
            let nodes = (0..3).flat_map(|index| {
                [
                    NodeId::Ledger(FirmId(index)),
                    NodeId::Auditor(AuditorId(index.into())),
                    NodeId::Gateway(MemberId(index)),
                ]
            });
            let observe = |node| NodeObservation {
                node,
                condition: None,
                is_slow: false,
                is_excluded: false,
                counters,
            };
            let mut nodes = Vec::from_iter(nodes.map(observe));
            if height == 2 && firm.0 < reporter_count {
                nodes.iter_mut().filter(|it| it.node == subject).for_each(change);
                nodes.extend(nodes.clone());
            }
            (firm, Diagnosis { height, nodes })
        };
        let [earlier, later] =
            [1, 2].map(|height| firms.iter().map(|&firm| create(height, firm)).collect());
        let findings = assess_network(&firms, 3, &[], &earlier, &later).findings;
        assert!(findings.iter().all(|finding| finding.node == Some(subject)));
        findings.iter().map(|finding| (finding.stage, finding.problem)).collect()
    }

    #[test]
    fn ledger_node_lags_if_it_lacks_a_block_that_four_had_at_the_start() {
        let firms = Vec::from_iter((0..12).map(FirmId));
        let create = |firm: FirmId, height| {
            let (condition, is_slow, is_excluded, counters) = Default::default();
            let node = NodeId::Ledger(FirmId(11));
            let nodes = vec![NodeObservation { node, condition, is_slow, is_excluded, counters }];
            (firm, Diagnosis { height, nodes })
        };
        for (last_height, expected) in [(99, &["lagging"][..]), (100, &[])] {
            let [earlier, later] = [100, 103].map(|height| {
                let get_height = |firm: FirmId| match firm.0 {
                    0..3 => 1000 * height,
                    11 => last_height,
                    _ => height,
                };
                firms.iter().map(|&firm| create(firm, get_height(firm))).collect()
            });
            let findings = assess_network(&firms, 3, &[], &earlier, &later).findings;
            assert_eq!(Vec::from_iter(findings.iter().map(|it| it.problem)), expected);
        }
    }

    #[test]
    fn suspended_auditor_is_named_although_its_heartbeats_are_timely() {
        let (condition, is_slow, is_excluded, counters) = Default::default();
        let node = NodeObservation { node: AUDITOR, condition, is_slow, is_excluded, counters };
        let [earlier, later] =
            [1, 2].map(|height| [(FirmId(0), Diagnosis { height, nodes: vec![node] })].into());
        let findings = assess_network(&[FirmId(0)], 0, &[AuditorId(1)], &earlier, &later).findings;
        let actual = Vec::from_iter(findings.iter().map(|it| (it.node, it.problem)));
        assert_eq!(actual, [(Some(AUDITOR), "suspended")]);
    }

    #[test]
    fn four_ledger_nodes_name_a_node_and_its_stage_and_three_do_not() {
        let cases: [(_, Change, _); 7] = [
            (
                AUDITOR,
                |it| it.condition = Some(Condition::Silent),
                ("audit_acceptance", "unreachable"),
            ),
            (AUDITOR, |it| it.counters.timer_ms += 50, ("audit_delivery", "slow")),
            (AUDITOR, |it| it.counters.commit_ms = u64::MAX, ("audit_storage", "slow")),
            (AUDITOR, |it| it.counters.late_count += 3, ("audit_delivery", "slow")),
            (GATEWAY, |it| it.counters.acknowledgement_ms += 300, ("proof", "slow")),
            (GATEWAY, |it| it.condition = Some(Condition::Unreachable), ("queue", "unreachable")),
            (NodeId::Ledger(FirmId(1)), |it| it.is_slow = true, ("ordering", "slow")),
        ];
        for (subject, change, expected) in cases {
            assert_eq!(list_problems(subject, 3, change), []);
            assert_eq!(list_problems(subject, 4, change), [expected]);
        }
    }
}
