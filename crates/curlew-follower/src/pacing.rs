//! Timers that slow down when the ledger does.
//!
//! With fixed timers, a congested ledger receives more retransmissions, which congest it further.
//! See journal/congestion.md.

/// The blocks that a timeout waits for, beyond its time.
const TIMEOUT_BLOCK_COUNT: u64 = 8;
/// The longest that a timeout waits for those blocks.
const MAX_TIMEOUT_EXTENSION_MS: u64 = 1500;

/// A node's local time together with its progress through the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The local time.
    pub time_ms: u64,
    /// The last verified block.
    pub height: u64,
    /// When the block at `height` arrived.
    pub block_time_ms: u64,
}

/// The time at which to conclude that a message was lost.
#[derive(Clone, Copy, Debug)]
pub struct Timeout {
    time_ms: u64,
    height: u64,
}

impl Timeout {
    /// Starts a timeout of `duration_ms` at `now`.
    pub fn start(now: Now, duration_ms: u64) -> Self {
        Self { time_ms: now.time_ms + duration_ms, height: now.height + TIMEOUT_BLOCK_COUNT }
    }

    /// Whether the duration has passed, and either enough blocks or the longest extension.
    pub fn has_expired(self, now: Now) -> bool {
        let extension_ms = if now.height >= self.height { 0 } else { MAX_TIMEOUT_EXTENSION_MS };
        now.time_ms >= self.time_ms + extension_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_waits_for_blocks_but_not_forever() {
        let timeout = Timeout::start(Now::default(), 600);
        let has_expired =
            |time_ms, height| timeout.has_expired(Now { time_ms, height, block_time_ms: 0 });
        assert!(!has_expired(599, 100) && has_expired(600, 8));
        assert!(!has_expired(2099, 7) && has_expired(2100, 0));
    }
}
