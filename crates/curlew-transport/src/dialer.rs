//! Opens TCP connections to a `host:port`, and moves through the host's addresses when they fail.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use curlew_dns::Host;
use tokio::net::TcpStream;

use crate::error::{ConnectionError, run_with_timeout};

/// It covers one retransmission. Short, because the kernel's own backoff between SYNs delays recovery from a partition.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The dialing state of one peer.
pub(crate) struct Dialer {
    /// `None` if the address is not `host:port`.
    target: Option<(Host, u16)>,
    /// The address of the last attempt.
    current: Option<IpAddr>,
    /// The addresses that have failed since each was last tried. A name server may reorder its answers.
    failed: Vec<IpAddr>,
}

impl Dialer {
    pub(crate) fn new(address: &str) -> Self {
        let parts = address.rsplit_once(':');
        let target = parts.and_then(|(host, port)| Some((Host::new(host), port.parse().ok()?)));
        Self { target, current: None, failed: Vec::new() }
    }

    /// Connects to the first of the host's addresses that has not failed. The lookup has no timeout.
    pub(crate) async fn connect(&mut self) -> Result<TcpStream, ConnectionError> {
        let (host, port) = self.target.clone().ok_or(io::Error::other("expected host:port"))?;
        let address = self.select_address(&host.resolve().await?);
        run_with_timeout("connect", CONNECT_TIMEOUT, TcpStream::connect((address, port))).await
    }

    /// Records that the last connection or its handshake failed.
    pub(crate) fn record_failure(&mut self) {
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
