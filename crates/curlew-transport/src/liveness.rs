//! Detects a peer whose kernel still acknowledges data while its process does not run.
//!
//! A side that received message bytes answers within three ticks, with a heartbeat if it has nothing
//! else to send. Heartbeats are not answered, so an idle connection needs no timer.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::Instant;

use crate::error::ConnectionError;

const TICK: Duration = Duration::from_secs(1);
/// The later the heartbeat, the more messages it answers, and the likelier a message replaces it.
const ANSWER_TICKS: u32 = 3;
/// The first tick can follow a message at once, so the timeout has one more.
const TIMEOUT_TICKS: u32 = 6;
pub(crate) const PEER_TIMEOUT: Duration = TICK.saturating_mul(TIMEOUT_TICKS - 1);

/// The ticks of one endpoint. All its connections share them, and so share one wake-up.
#[derive(Clone, Copy)]
pub(crate) struct TickSchedule {
    origin: Instant,
}

impl TickSchedule {
    pub(crate) fn start() -> Self {
        // With the wall clock's phase, the heartbeats of several peers arrive together.
        let phase = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() % TICK.as_micros();
        Self { origin: Instant::now() - Duration::from_micros(phase as u64) }
    }

    pub(crate) fn get_next_tick(self) -> Instant {
        let tick_count = self.origin.elapsed().as_millis() / TICK.as_millis();
        self.origin + TICK * (tick_count as u32 + 1)
    }
}

/// Counts ticks, not elapsed time, so a process that was itself paused blames no peer.
#[derive(Default)]
pub(crate) struct Liveness {
    /// Ticks since the first message bytes that were sent after the last received bytes.
    unanswered_ticks: Option<u32>,
    /// Ticks since the first message bytes that were received after the last sent bytes.
    unacknowledged_ticks: Option<u32>,
}

impl Liveness {
    pub(crate) fn handle_sent(&mut self) {
        self.unacknowledged_ticks = None;
        self.unanswered_ticks.get_or_insert(0);
    }

    pub(crate) fn handle_received(&mut self, has_message_bytes: bool) {
        self.unanswered_ticks = None;
        self.unacknowledged_ticks = self.unacknowledged_ticks.or(has_message_bytes.then_some(0));
    }

    pub(crate) fn needs_tick(&self) -> bool {
        self.unacknowledged_ticks.is_some() || self.unanswered_ticks.is_some()
    }

    /// Returns whether to send a heartbeat. While `is_reading` is false, answers stay in the
    /// socket and the peer's bytes wait there, so the peer is not timed out and gets heartbeats.
    pub(crate) fn handle_tick(&mut self, is_reading: bool) -> Result<bool, ConnectionError> {
        if is_reading && let Some(tick_count) = &mut self.unanswered_ticks {
            *tick_count += 1;
            if *tick_count >= TIMEOUT_TICKS {
                return Err(ConnectionError::Timeout { operation: "reply", timeout: PEER_TIMEOUT });
            }
        }
        let is_answer_due = self.unacknowledged_ticks.take_if(|tick_count| {
            *tick_count += 1;
            *tick_count >= ANSWER_TICKS
        });
        Ok(is_answer_due.is_some() || !is_reading)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_peer_times_out_only_while_the_socket_is_read() {
        let mut liveness = Liveness::default();
        liveness.handle_sent();
        assert!((0..100).all(|_| liveness.handle_tick(false).unwrap()));
        assert!((1..TIMEOUT_TICKS).all(|_| !liveness.handle_tick(true).unwrap()));
        assert!(liveness.handle_tick(true).is_err());
    }

    #[test]
    fn messages_get_one_heartbeat_and_a_heartbeat_gets_none() {
        let mut liveness = Liveness::default();
        for tick_count in 1..=ANSWER_TICKS {
            liveness.handle_received(true);
            assert_eq!(liveness.handle_tick(true).unwrap(), tick_count == ANSWER_TICKS);
        }
        liveness.handle_received(false);
        assert!(!liveness.needs_tick());
    }
}
