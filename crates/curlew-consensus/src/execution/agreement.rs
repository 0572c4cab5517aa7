//! Decides when a node may sign a result while the nodes run different releases. It performs no I/O.
//!
//! Any f + 1 shares certify a result, so f + 1 nodes that execute a block differently would certify a
//! second one. Two quorums of announcements share an honest node, so at most one result has a quorum.

use std::collections::BTreeMap;

use curlew_beacon::get_fault_tolerance;
use curlew_crypto::Digest;

use crate::SigningRule;

/// The digests that the nodes of one epoch have announced for one block or handover.
#[derive(Default)]
pub struct Announcements(BTreeMap<usize, Digest>);

impl Announcements {
    /// A later announcement replaces an earlier one, since its sender may have been rolled back.
    pub fn record(&mut self, node_index: usize, digest: Digest) {
        self.0.insert(node_index, digest);
    }

    /// Whether a node may send its share for `digest` under `rule`.
    pub fn allows_signing(&self, rule: SigningRule, node_count: usize, digest: Digest) -> bool {
        match rule {
            SigningRule::AtOnce => true,
            SigningRule::AfterQuorum => {
                self.count_nodes(digest) >= node_count - get_fault_tolerance(node_count)
            }
            SigningRule::Never => false,
        }
    }

    /// Whether 2f + 1 nodes announce one other result. No quorum can then have announced `digest`.
    pub fn is_outvoted(&self, node_count: usize, digest: Digest) -> bool {
        let min_count = 2 * get_fault_tolerance(node_count) + 1;
        self.0.values().any(|&other| other != digest && self.count_nodes(other) >= min_count)
    }

    /// Returns the indices of the nodes that announce another result than `digest`.
    pub fn list_dissenters(&self, digest: Digest) -> impl Iterator<Item = usize> {
        self.0.iter().filter(move |(_, other)| **other != digest).map(|(&index, _)| index)
    }

    fn count_nodes(&self, digest: Digest) -> usize {
        self.0.values().filter(|&&other| other == digest).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESULTS: [Digest; 2] = [Digest([0; 32]), Digest([1; 32])];

    /// Returns what a node receives if `counts` honest nodes have each result, and `liar_count` others
    /// announce `lie` to it.
    fn receive_all(counts: [usize; 2], liar_count: usize, lie: Digest) -> Announcements {
        let digests = [(RESULTS[0], counts[0]), (RESULTS[1], counts[1]), (lie, liar_count)];
        let digests = digests.into_iter().flat_map(|(it, count)| std::iter::repeat_n(it, count));
        Announcements(digests.enumerate().collect())
    }

    /// Calls `check` with each size of an epoch, number of liars, and division of the honest nodes.
    fn visit_divisions(check: impl Fn(usize, usize, [usize; 2])) {
        for node_count in 1..=crate::MAX_NODE_COUNT {
            for liar_count in 0..=get_fault_tolerance(node_count) {
                let honest_count = node_count - liar_count;
                (0..=honest_count)
                    .for_each(|it| check(node_count, liar_count, [it, honest_count - it]));
            }
        }
    }

    /// Whether an honest node with the result at `index` signs it, if the liars confirm it.
    fn can_get_share(
        rule: SigningRule,
        division: (usize, usize, [usize; 2]),
        index: usize,
    ) -> bool {
        let ((node_count, liar_count, counts), digest) = (division, RESULTS[index]);
        counts[index] > 0
            && receive_all(counts, liar_count, digest).allows_signing(rule, node_count, digest)
    }

    #[test]
    fn at_most_one_result_gets_an_honest_share() {
        use SigningRule::{AfterQuorum, AtOnce, Never};

        visit_divisions(|node_count, liar_count, counts| {
            let division = (node_count, liar_count, counts);
            for rules in [[AfterQuorum, AfterQuorum], [AtOnce, Never]] {
                let is_fork = (0..2).all(|index| can_get_share(rules[index], division, index));
                assert!(!is_fork, "{rules:?} with {division:?}");
            }
        });
    }

    #[test]
    fn liars_cannot_keep_honest_nodes_with_one_result_from_signing() {
        visit_divisions(|node_count, liar_count, counts| {
            let received = receive_all([counts[0] + counts[1], 0], liar_count, RESULTS[1]);
            assert!(received.allows_signing(SigningRule::AfterQuorum, node_count, RESULTS[0]));
            assert!(!received.is_outvoted(node_count, RESULTS[0]));
        });
    }

    /// So its nodes can be rolled back, although they then announce a second result.
    #[test]
    fn outvoted_result_has_no_honest_share() {
        visit_divisions(|node_count, liar_count, counts| {
            let is_outvoted =
                receive_all(counts, liar_count, RESULTS[0]).is_outvoted(node_count, RESULTS[1]);
            let division = (node_count, liar_count, counts);
            assert!(!(is_outvoted && can_get_share(SigningRule::AfterQuorum, division, 1)));
        });
        assert!(receive_all([8, 4], 0, RESULTS[0]).is_outvoted(12, RESULTS[1]));
    }
}
