//! Keeps a connection's congestion window open between bursts.
//!
//! With a loss-based controller, Linux halves the window for every 200 ms without data, and the next
//! burst then takes up to 3 further round trips. See journal/bursts.md.

use std::time::Duration;

use tokio::time::Instant;

/// TCP's initial window, which a smaller burst fits in any case.
const MIN_BURST_BYTES: usize = 14_000;
/// Below the kernel's least retransmission timeout, after which it counts a connection as idle.
const FRAME_INTERVAL: Duration = Duration::from_millis(180);
/// How long after a burst the next one is expected.
const WARM_DURATION: Duration = Duration::from_secs(3);

/// When a connection that has carried a burst sends its next heartbeat.
#[derive(Default)]
pub(super) struct KeepWarm {
    end_time: Option<Instant>,
    pub(super) due_time: Option<Instant>,
}

impl KeepWarm {
    pub(super) fn record_write(&mut self, now: Instant, byte_count: usize) {
        if byte_count >= MIN_BURST_BYTES {
            self.end_time = Some(now + WARM_DURATION);
        }
        self.due_time = (Some(now) < self.end_time).then_some(now + FRAME_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_follow_only_a_burst_and_end() {
        let (mut keep_warm, start) = (KeepWarm::default(), Instant::now());
        keep_warm.record_write(start, MIN_BURST_BYTES - 1);
        assert_eq!(keep_warm.due_time, None);
        keep_warm.record_write(start, MIN_BURST_BYTES);
        let heartbeats =
            std::iter::from_fn(|| keep_warm.due_time.map(|now| keep_warm.record_write(now, 0)));
        assert_eq!(heartbeats.take(100).count(), 17);
    }
}
