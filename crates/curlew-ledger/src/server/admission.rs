//! Which entries a peer may submit, and how many.

use curlew_messages::NodeId;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_ordering::EntrySource;

/// What one peer may submit in a second. An operator's quota covers the largest policy.
const ENTRY_BYTES_PER_SECOND: usize = 8 << 20;
const OPERATOR_ENTRY_BYTES_PER_SECOND: usize = 32 << 20;
/// What an operator may submit beyond its sustained rate. It covers 32 of the largest policies.
const OPERATOR_BURST_BYTES: usize = 32 * curlew_rules::MAX_POLICY_BYTES;
/// An operator's sustained rate: two of the largest policies an hour.
const OPERATOR_SUSTAINED_BYTES_PER_SECOND: usize = 2 * curlew_rules::MAX_POLICY_BYTES / 3600;
/// For all of a member's gateway processes together. It covers 200,000 payments.
const MEMBER_ENTRY_BYTES_PER_SECOND: usize = 16 << 20;
/// The least charge for an entry, which pays for its signature check.
const MIN_ENTRY_COST: usize = 8 << 10;
/// The most bytes of one peer's entries that wait for a block. An operator may add the largest policy,
/// and a member's gateway processes together have twice as much.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// Returns how the mempool accounts for an `entry` of `peer`.
pub(super) fn describe_source(peer: NodeId, entry: &Entry) -> EntrySource {
    let (role, index, extra_bytes) = match peer {
        NodeId::Ledger(firm) => (0, firm.0.into(), 0),
        NodeId::Auditor(auditor) => (1, auditor.0, 0),
        NodeId::Gateway(member) | NodeId::Replica(member, _) => {
            (2, member.0.into(), MAX_WAITING_BYTES)
        }
        NodeId::Operator(firm) | NodeId::OperatorConnection(firm, _) => {
            (3, firm.0.into(), curlew_rules::MAX_POLICY_BYTES)
        }
    };
    EntrySource {
        client: role << u16::BITS | u32::from(index),
        max_waiting_bytes: MAX_WAITING_BYTES + extra_bytes,
        is_broadcast: entry.body.is_broadcast(),
        // The first blocks after a stall have the time of its start.
        expires_in_stall: entry.body.is_submission(),
    }
}

/// The cost of the entries that one peer has submitted in the current second.
#[derive(Default)]
pub(super) struct EntryQuota {
    second: u64,
    cost: usize,
    /// The bytes that an operator has submitted beyond its sustained rate.
    burst_bytes: usize,
}

impl EntryQuota {
    /// Charges an entry of `entry_length` bytes, and returns whether it is within the quota of `peer`.
    pub(super) fn charge_entry(&mut self, peer: NodeId, now_ms: u64, entry_length: usize) -> bool {
        let second = now_ms / 1000;
        let previous_cost = if self.second == second { self.cost } else { 0 };
        let elapsed_seconds = second.saturating_sub(self.second) as usize;
        let burst_bytes =
            self.burst_bytes.saturating_sub(elapsed_seconds * OPERATOR_SUSTAINED_BYTES_PER_SECOND);
        *self =
            Self { second, cost: previous_cost + entry_length.max(MIN_ENTRY_COST), burst_bytes };
        match peer {
            NodeId::Operator(_) => {
                let is_admitted = self.cost <= OPERATOR_ENTRY_BYTES_PER_SECOND
                    && burst_bytes + entry_length <= OPERATOR_BURST_BYTES;
                self.burst_bytes += if is_admitted { entry_length } else { 0 };
                is_admitted
            }
            NodeId::Gateway(_) => self.cost <= MEMBER_ENTRY_BYTES_PER_SECOND,
            _ => self.cost <= ENTRY_BYTES_PER_SECOND,
        }
    }
}

/// Whether `peer` may submit `entry`. An operator may deliver the approvals of other firms, and a
/// gateway or an auditor the votes of any holder.
pub(super) fn is_author(peer: NodeId, entry: &Entry) -> bool {
    match (entry.body.author(), peer.to_identity()) {
        (NodeId::Operator(_), NodeId::Operator(_)) => true,
        (_, NodeId::Gateway(_) | NodeId::Auditor(_))
            if matches!(entry.body, EntryBody::RelayedVote(_)) =>
        {
            true
        }
        (author, peer) => author == peer,
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::genesis::AuditorId;

    use super::*;

    #[test]
    fn quota_counts_small_entries_and_restarts_each_second() {
        let (mut quota, peer) = (EntryQuota::default(), NodeId::Auditor(AuditorId(0)));
        for (now_ms, entry_length, expected_count) in
            [(0, 1, 1024), (999, 1, 0), (1000, 1 << 20, 8)]
        {
            let admitted = (0..2000).filter(|_| quota.charge_entry(peer, now_ms, entry_length));
            assert_eq!(admitted.count(), expected_count);
        }
    }

    /// Returns the bytes that are admitted of 4 MiB in each second of a day.
    fn count_daily_bytes(peer: NodeId) -> usize {
        let mut quota = EntryQuota::default();
        let times_ms = (0..86_400_000).step_by(250);
        times_ms.filter(|&now_ms| quota.charge_entry(peer, now_ms, 1 << 20)).count() << 20
    }

    #[test]
    fn operator_submits_about_80_of_the_largest_policies_a_day() {
        let byte_count = count_daily_bytes(NodeId::Operator(curlew_messages::FirmId(0)));
        assert_eq!(byte_count.div_ceil(curlew_rules::MAX_POLICY_BYTES), 80);
    }
}
