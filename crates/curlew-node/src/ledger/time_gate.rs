//! Holds back submissions after a stall or a start, until the ledger knows the time again.
//!
//! The ledger extrapolates the attested clocks by ledger time, which stands still without blocks. A
//! transaction in the first blocks after a stall would get the time of the stall's start.

use std::time::{Duration, Instant};

use curlew_messages::maintenance::day::WallTime;

/// An idle ledger makes a block every second.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(4);
/// The wait for the nodes' clock readings. It ends even if this node's own clock is wrong.
const READING_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_ERROR_SECONDS: u64 = 5;

#[derive(Default)]
pub(super) struct TimeGate(Option<BlockRun>);

/// Consecutive blocks without a stall.
struct BlockRun {
    first_at: Instant,
    last_at: Instant,
    has_current_time: bool,
}

impl TimeGate {
    /// Records a block after which the ledger's time is `estimate`, while this node's is `own_time`.
    pub(super) fn record_block(
        &mut self,
        now: Instant,
        estimate: Option<WallTime>,
        own_time: WallTime,
    ) {
        self.0.take_if(|run| now - run.last_at > MAX_BLOCK_INTERVAL);
        let run =
            self.0.get_or_insert(BlockRun { first_at: now, last_at: now, has_current_time: false });
        run.last_at = now;
        run.has_current_time |= now - run.first_at >= READING_TIMEOUT
            || estimate.is_some_and(|it| it.0.abs_diff(own_time.0) <= MAX_ERROR_SECONDS);
    }

    /// Whether the node admits submissions. Gateways retransmit the others.
    pub(super) fn is_open(&self, now: Instant) -> bool {
        self.0
            .as_ref()
            .is_some_and(|run| run.has_current_time && now - run.last_at <= MAX_BLOCK_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gate_is_closed_from_a_stall_until_the_estimate_is_current_or_the_wait_ends() {
        let (mut gate, start) = (TimeGate::default(), Instant::now());
        // The block's time, its estimate, and whether the gate is open before and after it.
        for (seconds, estimate, expected) in [
            (0, None, [false, false]),
            (1, Some(1), [false, true]),
            (2, Some(2), [true, true]),
            (40, Some(3), [false, false]),
            (41, Some(41), [false, true]),
            // This node's clock is wrong.
            (42, Some(1000), [true, true]),
            (80, Some(1038), [false, false]),
            (84, Some(1042), [false, false]),
            (88, Some(1046), [false, false]),
            (92, Some(1050), [false, true]),
        ] {
            let now = start + Duration::from_secs(seconds);
            let was_open = gate.is_open(now);
            gate.record_block(now, estimate.map(WallTime), WallTime(seconds));
            assert_eq!([was_open, gate.is_open(now)], expected, "at {seconds} s");
        }
    }
}
