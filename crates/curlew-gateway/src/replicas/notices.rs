//! The [notices](Notice) by which each process tells the others what they need as next owners or as coordinators.

use curlew_messages::ProtocolVersion;
use curlew_messages::shards::ReplicaId;

use super::message::{Notice, ReplicaMessage};
use super::{ReplicaContext, Replicas};
use crate::ledger::LedgerView;

/// A notice of an overload holds for this many ticks.
const OVERLOAD_TICK_COUNT: u32 = 3;

/// The latest [`Notice::Overload`] of a replica.
pub(super) struct Overload {
    excess_delay_ms: u64,
    remaining_tick_count: u32,
}

impl Replicas {
    /// A process without shards has no queue, so it rejects requests by the longest of the others.
    pub(crate) fn get_owner_excess_delay_ms(&self, ledger: &LedgerView) -> Option<u64> {
        let excess_delay_ms = self.overloads.values().map(|it| it.excess_delay_ms).max();
        excess_delay_ms.filter(|_| ledger.get_owned_shards().is_empty())
    }

    pub(super) fn handle_notice(&mut self, sender: ReplicaId, notice: Notice) {
        match notice {
            Notice::RetriablePositions(ranges) => {
                self.reported_refusals.add_retriable_positions(ranges)
            }
            Notice::SilentTenure { session, shards } => {
                self.reported_refusals.add_silent_session(session, shards)
            }
            Notice::Overload(excess_delay_ms) => {
                let remaining_tick_count = OVERLOAD_TICK_COUNT;
                self.overloads.insert(sender, Overload { excess_delay_ms, remaining_tick_count });
            }
        }
    }
}

impl ReplicaContext<'_> {
    /// Whether the release of `replica` decodes the messages of protocol version 5.
    pub(super) fn has_version_5(&self, replica: ReplicaId) -> bool {
        replica == self.replicas.config.own
            || self.replicas.upgraded_peers.contains(&replica)
            || self.ledger.network.member_version() >= ProtocolVersion::V5
    }

    /// Sends the notices of a tick.
    pub(super) fn send_periodic_notices(&mut self) {
        self.replicas.overloads.retain(|_, it| {
            it.remaining_tick_count -= 1;
            it.remaining_tick_count > 0
        });
        let ranges = std::mem::take(&mut self.submissions.payments.retriable_positions);
        if !self.ledger.is_replicated() {
            return;
        }
        if !ranges.is_empty() {
            self.broadcast_notice(Notice::RetriablePositions(ranges));
        }
        if let Some(excess_delay_ms) = self.submissions.get_excess_delay_ms() {
            self.broadcast_notice(Notice::Overload(excess_delay_ms));
        }
    }

    /// Tells `replica`, which has just connected, of the retriable attempts of all processes.
    pub(super) fn repeat_retriable_positions(&mut self, replica: ReplicaId) {
        let ranges = self.replicas.reported_refusals.list_retriable_positions();
        if !ranges.is_empty() {
            self.send_notice(replica, Notice::RetriablePositions(ranges));
        }
    }

    /// Sends `notice` to every process, this one included.
    pub(super) fn broadcast_notice(&mut self, notice: Notice) {
        for replica in ReplicaId::list(self.replicas.config.count) {
            self.send_notice(replica, notice.clone());
        }
    }

    fn send_notice(&mut self, replica: ReplicaId, notice: Notice) {
        if self.has_version_5(replica) {
            self.send_to_replica(replica, ReplicaMessage::Notice(notice));
        }
    }
}
