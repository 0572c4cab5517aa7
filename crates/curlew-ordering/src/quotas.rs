//! Bounds the bytes that each party adds to the blocks, and so to every node's disk.
//!
//! A node charges only the party from which it has received the bytes itself. An entry's signature would
//! not do, since a Byzantine node can replay an honest author's entries.

use std::time::{Duration, Instant};

use foldhash::HashMap;

/// A party's sustained rate through all nodes together. It covers about 14,000 payments a second.
const BYTES_PER_SECOND: u64 = 1 << 20;
/// What a party may add beyond its sustained rate.
pub const QUOTA_BURST_BYTES: u64 = 16 << 30;
/// Each node grants at least this fraction of a quota, because an auditor posts through the same few nodes.
const MAX_QUOTA_DIVISOR: usize = 12;

/// The party that a node charges.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Account {
    /// A client, for those of its entries that this node has proposed or forwarded.
    Client(u32),
    /// The node with this index, for the entries that it has forwarded and this node has proposed.
    Origin(usize),
    /// The node with this id, for its blocks that this node has voted for.
    Proposer(u16),
    /// This node, for its own blocks.
    OwnProposals,
}

/// One node's token buckets. They are full after a restart.
pub struct StorageQuotas {
    /// [`QUOTA_BURST_BYTES`] by default.
    pub burst_bytes: u64,
    /// The number of nodes that share the quota of a client or an origin.
    divisor: u64,
    /// When each account's bucket is full again.
    refill_times: HashMap<Account, Instant>,
}

impl Default for StorageQuotas {
    fn default() -> Self {
        Self { burst_bytes: QUOTA_BURST_BYTES, divisor: 1, refill_times: HashMap::default() }
    }
}

impl StorageQuotas {
    /// Adopts an epoch of `node_count` nodes, whose indices are new.
    pub(crate) fn enter_epoch(&mut self, node_count: usize) {
        self.divisor = node_count.min(MAX_QUOTA_DIVISOR) as u64;
        self.refill_times.retain(|account, _| !matches!(account, Account::Origin(_)));
    }

    /// Returns the bytes per second and the capacity of the bucket of `account`.
    fn get_limits(&self, account: Account) -> (f64, u64) {
        let (rate, capacity) = match account {
            Account::Client(_) => {
                (BYTES_PER_SECOND / self.divisor, self.burst_bytes / self.divisor)
            }
            // An honest origin must not exceed it by forwarding for all clients of the Byzantine firms.
            Account::Origin(_) => {
                (2 * BYTES_PER_SECOND / self.divisor, 2 * self.burst_bytes / self.divisor)
            }
            Account::Proposer(_) => (BYTES_PER_SECOND, self.burst_bytes),
            // The margin keeps voters from rejecting an honest node's block.
            Account::OwnProposals => (BYTES_PER_SECOND, self.burst_bytes / 2),
        };
        (rate as f64, capacity)
    }

    pub(crate) fn get_remaining_bytes(&self, account: Account, now: Instant) -> u64 {
        let (rate, capacity) = self.get_limits(account);
        let refill_time = self.refill_times.get(&account).unwrap_or(&now);
        let deficit = refill_time.saturating_duration_since(now).as_secs_f64() * rate;
        capacity.saturating_sub(deficit as u64)
    }

    /// Charges `byte_count` even if it exceeds the remaining bytes; the refill then takes longer.
    pub(crate) fn charge_bytes(&mut self, account: Account, byte_count: usize, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.get_limits(account).0);
        let refill_time = self.refill_times.entry(account).or_insert(now);
        *refill_time = now.max(*refill_time) + duration;
    }

    /// Returns whether this node may vote for a block of `proposer` whose entries have `byte_count`
    /// bytes, and charges them if so.
    pub fn admit_proposal(&mut self, proposer: u16, byte_count: usize, now: Instant) -> bool {
        let account = Account::Proposer(proposer);
        let is_admitted = byte_count as u64 <= self.get_remaining_bytes(account, now);
        if is_admitted {
            self.charge_bytes(account, byte_count, now);
        }
        is_admitted
    }

    /// Returns the number of buckets that are less than half full.
    pub fn count_depleted_accounts(&self, now: Instant) -> usize {
        let is_depleted =
            |&&it: &&Account| self.get_remaining_bytes(it, now) < self.get_limits(it).1 / 2;
        self.refill_times.keys().filter(is_depleted).count()
    }
}

#[cfg(test)]
mod tests;
