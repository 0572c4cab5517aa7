//! How long an auditor holds output back so that more can share its message, commit or signature.
//!
//! The ledger lengthens its blocks when processors are scarce, and the work that follows a block is
//! then spread over a longer time. So each linger is a fraction of the block interval. It is only a
//! limit: output leaves as soon as nothing more is expected. See journal/auditor-cost.md.

use std::time::Duration;

/// Longer intervals are those of an idle or stalled ledger.
const MAX_BLOCK_INTERVAL_MS: u64 = 300;
const MIN_RELAY_LINGER_MS: u64 = 6;
const MIN_VOTE_LINGER_MS: u64 = 30;
/// With this many deals outstanding, verified shares wait for the whole linger.
const MAX_AWAITED_DEAL_COUNT: u64 = 16;
/// After a block that orders this many transactions, an auditor gets more messages than it polls.
const MIN_BUSY_BLOCK_SIZE: usize = 128;
const POLLS_PER_BLOCK: u32 = 16;

#[derive(Default)]
pub(super) struct Lingers {
    last_block_ms: u64,
    /// A moving average.
    block_interval_ms: u64,
    is_busy: bool,
}

impl Lingers {
    pub(super) fn record_block(&mut self, now_ms: u64, ordered_count: usize) {
        self.is_busy = ordered_count >= MIN_BUSY_BLOCK_SIZE;
        let interval_ms = now_ms - std::mem::replace(&mut self.last_block_ms, now_ms);
        self.block_interval_ms =
            (3 * self.block_interval_ms + interval_ms.min(MAX_BLOCK_INTERVAL_MS)) / 4;
    }

    /// How long input waits for further input.
    pub(super) fn get_poll_interval(&self, now_ms: u64) -> Duration {
        let is_busy = self.is_busy && now_ms < self.last_block_ms + 2 * MAX_BLOCK_INTERVAL_MS;
        Duration::from_millis(if is_busy { self.block_interval_ms } else { 0 }) / POLLS_PER_BLOCK
    }

    /// How long a relay waits for its other senders.
    pub(super) fn get_relay_linger_ms(&self) -> u64 {
        (self.block_interval_ms / 4).max(MIN_RELAY_LINGER_MS)
    }

    /// How long finished votes wait for the evaluations that began with them.
    pub(super) fn get_vote_linger_ms(&self) -> u64 {
        (self.block_interval_ms / 3).max(MIN_VOTE_LINGER_MS)
    }

    /// How long verified shares wait for `deal_count` further deals before they are stored.
    pub(super) fn get_store_linger_ms(&self, deal_count: u64) -> u64 {
        self.block_interval_ms / 3 * deal_count.min(MAX_AWAITED_DEAL_COUNT) / MAX_AWAITED_DEAL_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lingers_follow_the_block_interval_up_to_a_bound() {
        for (interval_ms, relay_range, store_range) in
            [(10, 6..=6, 2..=3), (80, 19..=20, 25..=26), (60_000, 74..=75, 99..=100)]
        {
            let mut lingers = Lingers::default();
            (1..50).for_each(|height| lingers.record_block(height * interval_ms, 0));
            assert!(relay_range.contains(&lingers.get_relay_linger_ms()));
            assert!(store_range.contains(&lingers.get_store_linger_ms(40)));
            assert_eq!(lingers.get_store_linger_ms(0), 0);
        }
    }
}
