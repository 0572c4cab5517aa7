//! The distance that a local cluster simulates between its parties.

use std::sync::LazyLock;
use std::time::Duration;

use curlew_messages::{Network, NodeId};
use tracing::warn;

/// The environment variable in which `curlew cluster` passes `--round-trip-ms` to each node.
pub const ROUND_TRIP_VARIABLE: &str = "CURLEW_SIMULATED_ROUND_TRIP_MS";

/// The delay of each direction between two parties. It is zero in a deployment.
pub(crate) static ONE_WAY_DELAY: LazyLock<Duration> = LazyLock::new(|| {
    let Ok(value) = std::env::var(ROUND_TRIP_VARIABLE) else { return Duration::ZERO };
    let round_trip_ms = value.parse::<u16>().unwrap_or_else(|error| {
        warn!(value, %error, "ignoring {ROUND_TRIP_VARIABLE}");
        0
    });
    if round_trip_ms > 0 {
        warn!(round_trip_ms, "{ROUND_TRIP_VARIABLE} delays all traffic with other parties");
    }
    Duration::from_millis(round_trip_ms.into()) / 2
});

/// Returns the delay of each direction between `own` and `peer`.
pub(crate) fn get_link_delay(network: &Network, own: NodeId, peer: NodeId) -> Duration {
    if network.is_same_party(own, peer) { Duration::ZERO } else { *ONE_WAY_DELAY }
}
