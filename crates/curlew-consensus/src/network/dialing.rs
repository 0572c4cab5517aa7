//! Keeps two nodes that dial each other from rejecting each other forever.
//!
//! The network library rejects a peer's handshake while its own dial to that peer is in progress, which
//! takes two round trips. If that exceeds the library's fixed pause between dials, both nodes are always
//! dialing. A random pause of several round trips lets one of them through.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The longest pause after a connection, in round trips. The handshake occupies the first.
const MAX_PAUSE_ROUND_TRIPS: f64 = 10.0;
/// A longer connection time includes a retransmission.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// When each recently dialed address may be dialed again.
#[derive(Clone, Default)]
pub struct DialBackoff(Arc<Mutex<HashMap<SocketAddr, Instant>>>);

impl DialBackoff {
    pub fn is_due(&self, address: SocketAddr, now: Instant) -> bool {
        let mut due_times = self.0.lock();
        due_times.retain(|_, due_time| now < *due_time);
        !due_times.contains_key(&address)
    }

    /// Records a connection that took `round_trip`. `random` is uniform.
    pub fn record_connection(
        &self,
        address: SocketAddr,
        now: Instant,
        round_trip: Duration,
        random: u32,
    ) {
        let factor = MAX_PAUSE_ROUND_TRIPS * f64::from(random) / f64::from(u32::MAX);
        self.0.lock().insert(address, now + round_trip.min(MAX_ROUND_TRIP).mul_f64(factor));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_follows_the_round_trip_and_applies_to_one_address() {
        let [address, other] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        for (round_trip_ms, expected_ms) in [(1, 5), (200, 1000), (3000, 2000)] {
            let (backoff, start) = (DialBackoff::default(), Instant::now());
            let get_time = |offset_ms| start + Duration::from_millis(offset_ms);
            backoff.record_connection(
                address,
                start,
                Duration::from_millis(round_trip_ms),
                1 << 31,
            );
            assert!(backoff.is_due(other, start));
            assert!(!backoff.is_due(address, get_time(expected_ms - 1)));
            assert!(backoff.is_due(address, get_time(expected_ms + 1)));
        }
    }
}
