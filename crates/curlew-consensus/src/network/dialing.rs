//! Connects two nodes that dial each other as soon as their link works.
//!
//! The network library rejects a peer's handshake during its own dial to that peer, and for
//! [`CONNECTION_COOLDOWN`] after the start of one. Here a dial lasts until the peer is reachable, and
//! yields to an authenticated connection from it. The node with the greater key lets the other start the handshake.
//!
//! The library gets an alias for each peer's address, so that a dial knows its peer and resolves the host itself.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use commonware_utils::sys_rng;
use curlew_transport::{Dialer, REDIAL_INTERVAL};
use parking_lot::Mutex;
use rand_core::Rng;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::peer::PeerKey;

/// The least time between two dials or accepted connections of one peer.
pub const CONNECTION_COOLDOWN: Duration = Duration::from_millis(250);
/// The longest pause between two handshakes, in round trips. A peer of release 0.4.0 yields to no connection,
/// so only a random pause lets one of the two dials through.
const MAX_PAUSE_ROUND_TRIPS: f64 = 10.0;
/// A longer connection time includes a retransmission.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// How long the node with the greater key waits for the other's handshake, beyond [`HANDSHAKE_ROUND_TRIPS`].
const PRECEDENCE_DELAY: Duration = Duration::from_millis(500);
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum DialStatus {
    Idle,
    Pending,
    /// The peer has connected, and the dial has yet to end.
    Yielding,
}

/// One peer at one address.
struct Target {
    address: String,
    alias: SocketAddr,
    has_precedence: bool,
    status: watch::Sender<DialStatus>,
    /// With the earliest time of the next dial.
    dialer: tokio::sync::Mutex<(Dialer, Instant)>,
}

/// Ends the dial of a target when it is dropped.
struct DialGuard<'a>(&'a Target);

impl Drop for DialGuard<'_> {
    fn drop(&mut self) {
        self.0.status.send_replace(DialStatus::Idle);
    }
}

impl Target {
    /// Returns whether a dial was pending.
    fn cancel_dial(&self) -> bool {
        self.status.send_if_modified(|status| {
            let is_pending = *status == DialStatus::Pending;
            *status = if is_pending { DialStatus::Yielding } else { *status };
            is_pending
        })
    }

    async fn connect<T, F: Future<Output = io::Result<T>>>(
        &self,
        open_connection: impl Fn(SocketAddr) -> F,
    ) -> T {
        let (dialer, due_time) = &mut *self.dialer.lock().await;
        let open_timed = |address| {
            let (start, connection) = (Instant::now(), open_connection(address));
            async move { Ok((connection.await?, start.elapsed().min(MAX_ROUND_TRIP))) }
        };
        loop {
            sleep_until(*due_time).await;
            *due_time = Instant::now() + REDIAL_INTERVAL;
            let result = dialer.connect(open_timed).await;
            // A further dial follows only if this connection fails.
            dialer.record_failure();
            let Ok((connection, round_trip)) = result else { continue };
            if self.has_precedence {
                sleep(PRECEDENCE_DELAY + HANDSHAKE_ROUND_TRIPS * round_trip).await;
            }
            *due_time = Instant::now() + compute_pause(round_trip, sys_rng().next_u32());
            return connection;
        }
    }
}

/// Returns the pause after a connection that took `round_trip`. `random` is uniform.
fn compute_pause(round_trip: Duration, random: u32) -> Duration {
    round_trip
        .min(MAX_ROUND_TRIP)
        .mul_f64(MAX_PAUSE_ROUND_TRIPS * f64::from(random) / f64::from(u32::MAX))
}

#[derive(Default)]
struct Targets {
    by_key: HashMap<PeerKey, Arc<Target>>,
    alias_count: u128,
}

/// The dials of one node.
#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<Targets>>);

impl Dials {
    /// Replaces the peers of the node with `own_key`, and returns the alias of each of their `addresses`.
    pub fn set_peers(
        &self,
        own_key: &PeerKey,
        addresses: Vec<(PeerKey, &str)>,
    ) -> Vec<(PeerKey, SocketAddr)> {
        let Targets { by_key, alias_count } = &mut *self.0.lock();
        let is_removed = |key: &PeerKey, target: &mut Arc<Target>| {
            !addresses.contains(&(key.clone(), &target.address))
        };
        by_key.extract_if(is_removed).for_each(|(_, target)| _ = target.cancel_dial());
        let get_alias = |(key, address): (PeerKey, &str)| {
            let target = by_key.entry(key.clone()).or_insert_with(|| {
                *alias_count += 1;
                Arc::new(Target {
                    address: address.to_owned(),
                    // The prefix of RFC 6666, which is never routed.
                    alias: (Ipv6Addr::from(0x100 << 112 | *alias_count), 1).into(),
                    has_precedence: key < *own_key,
                    status: watch::Sender::new(DialStatus::Idle),
                    dialer: (Dialer::new(address), Instant::now()).into(),
                })
            });
            (key, target.alias)
        };
        addresses.into_iter().map(get_alias).collect()
    }

    /// Returns a connection to the peer with `alias` for a handshake, or `None` once that peer has connected
    /// or has been removed.
    pub async fn dial<T, F: Future<Output = io::Result<T>>>(
        &self,
        alias: SocketAddr,
        open_connection: impl Fn(SocketAddr) -> F,
    ) -> Option<T> {
        let target = {
            let targets = self.0.lock();
            let target = targets.by_key.values().find(|target| target.alias == alias)?;
            target.status.send_replace(DialStatus::Pending);
            target.clone()
        };
        let (_guard, mut statuses) = (DialGuard(&target), target.status.subscribe());
        let cooldown_end = Instant::now() + CONNECTION_COOLDOWN;
        tokio::select! {
            biased;
            _ = statuses.wait_for(|status| *status == DialStatus::Yielding) => {}
            connection = target.connect(open_connection) => return Some(connection),
        }
        sleep_until(cooldown_end).await;
        None
    }

    /// Whether a dial to `peer` would yield to its connection.
    pub fn is_pending(&self, peer: &PeerKey) -> bool {
        self.0.lock().by_key.get(peer).is_some_and(|it| *it.status.borrow() == DialStatus::Pending)
    }

    /// Ends a pending dial to `peer`, whose connection is authenticated, so that the library admits it.
    pub async fn yield_to_peer(&self, peer: &PeerKey) {
        let target = self.0.lock().by_key.get(peer).cloned();
        if let Some(target) = target.filter(|target| target.cancel_dial()) {
            let _ = target.status.subscribe().wait_for(|it| *it != DialStatus::Yielding).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;
    use crate::config::create_test_configs;
    use crate::peer::list_peer_keys;

    const ADDRESS: &str = "192.0.2.1:7101";

    /// Returns the dials of a node, its own key, and the key and the alias of its only peer.
    fn create_dials(is_own_key_greater: bool) -> (Dials, PeerKey, PeerKey, SocketAddr) {
        let mut keys = list_peer_keys(&create_test_configs(0..2)[0].peers);
        keys.sort();
        let (own_key, dials) = (keys.remove(is_own_key_greater.into()), Dials::default());
        let (peer, alias) = dials.set_peers(&own_key, vec![(keys.remove(0), ADDRESS)]).remove(0);
        (dials, own_key, peer, alias)
    }

    #[test]
    fn pause_follows_the_round_trip() {
        for (round_trip_ms, expected_ms) in [(1, 5), (200, 1000), (400, 2000), (3000, 2000)] {
            let pause = compute_pause(Duration::from_millis(round_trip_ms), 1 << 31);
            assert_eq!(pause.as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn dial_outlasts_refusals_and_the_greater_key_waits() {
        for (is_own_key_greater, expected_ms) in [(false, 7200), (true, 7700)] {
            let ((dials, .., alias), start) = (create_dials(is_own_key_greater), Instant::now());
            let open_connection = |address| match start.elapsed().as_millis() {
                ..7100 => ready(Err(io::ErrorKind::ConnectionRefused.into())),
                _ => ready(Ok(address)),
            };
            assert_eq!(dials.dial(alias, open_connection).await, ADDRESS.parse().ok());
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn dial_yields_to_the_peer_once_the_cooldown_has_passed() {
        for (arrival_ms, expected_ms) in [(10, 250), (3000, 3000)] {
            let ((dials, _, peer, alias), start) = (create_dials(false), Instant::now());
            let accept = async {
                sleep(Duration::from_millis(arrival_ms)).await;
                assert!(dials.is_pending(&peer));
                dials.yield_to_peer(&peer).await;
                start.elapsed().as_millis()
            };
            let dial = dials.dial(alias, |_| pending::<io::Result<()>>());
            assert_eq!(tokio::join!(dial, accept), (None, expected_ms));
            assert!(!dials.is_pending(&peer));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_new_address_ends_a_dial_and_changes_the_alias() {
        let (dials, own_key, peer, alias) = create_dials(false);
        let change = async {
            for (address, is_same) in [(ADDRESS, true), ("ledger_1.example.:7101", false)] {
                sleep(Duration::from_secs(1)).await;
                assert!(dials.is_pending(&peer));
                let aliases = dials.set_peers(&own_key, vec![(peer.clone(), address)]);
                assert_eq!(aliases[0].1 == alias, is_same);
                assert_eq!(dials.0.lock().by_key[&peer].address, address);
            }
        };
        let dial = dials.dial(alias, |_| pending::<io::Result<()>>());
        assert_eq!(tokio::join!(dial, change).0, None);
    }
}
