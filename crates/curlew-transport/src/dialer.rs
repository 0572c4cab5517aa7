//! Opens TCP connections to a `host:port`, and moves through the host's addresses when they fail.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use curlew_dns::Host;
use tokio::time::{Instant, sleep, timeout};

/// How long an address may be silent before the next one is tried. It covers one retransmission.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two SYNs to a silent or refusing address. The kernel would wait a second and more.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two lookups of a host name.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// The dialing state of one peer.
pub struct Dialer {
    /// `None` if the address is not `host:port`.
    target: Option<(Host, u16)>,
    /// The result of the last lookup, and when it expires.
    lookup: Option<(Vec<IpAddr>, Instant)>,
    /// The address of the last attempt.
    current: Option<IpAddr>,
    /// The addresses that have failed since each was last tried. A name server may reorder its answers.
    failed: Vec<IpAddr>,
}

impl Dialer {
    /// Creates the state for `address`, which should be `host:port`.
    pub fn new(address: &str) -> Self {
        let parts = address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
        let target = parts.and_then(|(host, port)| Some((Host::new(host), port.parse().ok()?)));
        Self { target, lookup: None, current: None, failed: Vec::new() }
    }

    /// Whether the address is `host:port`.
    pub fn is_valid(&self) -> bool {
        self.target.is_some()
    }

    /// Connects to the first of the host's addresses that has not failed, with at most two concurrent calls of
    /// `open_connection`. The lookup has no timeout.
    pub async fn connect<T, F: Future<Output = io::Result<T>>>(
        &mut self,
        open_connection: impl Fn(SocketAddr) -> F,
    ) -> io::Result<T> {
        let (host, port) = self.target.clone().ok_or(io::Error::other("expected host:port"))?;
        let lookup = match self.lookup.take().filter(|(_, end_time)| Instant::now() < *end_time) {
            Some(lookup) => lookup,
            None => (host.resolve().await?, Instant::now() + LOOKUP_INTERVAL),
        };
        let address = SocketAddr::new(self.select_address(&lookup.0), port);
        self.lookup = Some(lookup);
        // The first attempt serves a long round trip, and the short ones notice the end of a partition.
        let short_attempts = async {
            sleep(REDIAL_INTERVAL).await;
            loop {
                if let Ok(result) = timeout(REDIAL_INTERVAL, open_connection(address)).await {
                    return result;
                }
            }
        };
        tokio::select! {
            biased;
            result = timeout(CONNECT_TIMEOUT, open_connection(address)) => result.map_err(|_| {
                let message = format!("connect timed out after {CONNECT_TIMEOUT:?}");
                io::Error::new(io::ErrorKind::TimedOut, message)
            })?,
            result = short_attempts => result,
        }
    }

    /// Records that the last connection or its handshake failed.
    pub fn record_failure(&mut self) {
        self.failed.extend(self.current.take());
    }

    fn select_address(&mut self, addresses: &[IpAddr]) -> IpAddr {
        self.failed.retain(|address| addresses.contains(address));
        let untried = addresses.iter().find(|address| !self.failed.contains(address));
        if untried.is_none() {
            self.failed.clear();
        }
        *self.current.insert(*untried.unwrap_or(&addresses[0]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a dial connects, if SYNs are lost for `partition_ms` and then take `round_trip_ms`.
    async fn measure_dial_ms(partition_ms: u64, round_trip_ms: u64) -> Option<u128> {
        let start = Instant::now();
        let open_connection = |_| async move {
            if start.elapsed() < Duration::from_millis(partition_ms) {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(round_trip_ms)).await;
            Ok(start.elapsed().as_millis())
        };
        Dialer::new("192.0.2.1:7100").connect(open_connection).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn dial_connects_soon_after_a_partition_and_over_a_long_round_trip() {
        assert_eq!(measure_dial_ms(10, 30).await, Some(230));
        assert_eq!(measure_dial_ms(1100, 100).await, Some(1300));
        assert_eq!(measure_dial_ms(0, 1500).await, Some(1500));
        assert_eq!(measure_dial_ms(2100, 30).await, None);
    }

    #[test]
    fn every_address_is_tried_in_any_order_of_answers_and_a_working_one_is_kept() {
        let mut addresses = [1, 2, 3].map(|byte| IpAddr::from([192, 0, 2, byte]));
        let mut dialer = Dialer::new("ledger.example:7100");
        for _ in 0..3 {
            let mut tried = addresses.map(|_| {
                addresses.rotate_right(1);
                let address = dialer.select_address(&addresses);
                dialer.record_failure();
                address
            });
            tried.sort();
            assert_eq!(tried, [1, 2, 3].map(|byte| IpAddr::from([192, 0, 2, byte])));
        }
        dialer.select_address(&addresses);
        dialer.record_failure();
        assert_eq!([(); 2].map(|()| dialer.select_address(&addresses)), [addresses[1]; 2]);
    }
}
