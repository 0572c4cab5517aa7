//! Host name lookups that delay no other work.
//!
//! `getaddrinfo` blocks for as long as a name server is silent, and cannot be cancelled. Each
//! [`Host`] therefore runs at most one lookup, on a thread of its own. The lookup outlives the caller's
//! timeout and leaves its result for the next call. See journal/host-names.md.

use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

/// How long [`Host::resolve`] waits for a new result before it returns the previous addresses.
pub const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);

type Lookup = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// A host name or an IP address. Clones share their lookups.
#[derive(Clone)]
pub struct Host {
    name: Arc<str>,
    lookup: Arc<Lookup>,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    is_lookup_running: bool,
    /// The result of the last lookup that succeeded.
    addresses: Vec<IpAddr>,
    /// The cause, if the last lookup failed.
    failure: Option<String>,
}

impl Host {
    /// Creates the host `name`, which the system's resolver looks up. An IPv6 address may have brackets.
    pub fn new(name: &str) -> Self {
        Self::with_lookup(name, |name| Ok((name, 0).to_socket_addrs()?.map(|it| it.ip()).collect()))
    }

    fn with_lookup(
        name: &str,
        lookup: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static,
    ) -> Self {
        let name = name.trim_start_matches('[').trim_end_matches(']').into();
        Self { name, lookup: Arc::new(lookup), state: watch::Sender::default() }
    }

    /// Returns the host name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Looks the name up again, and returns at least one address. If an earlier lookup succeeded, and
    /// this one fails or exceeds [`REFRESH_TIMEOUT`], the addresses are the earlier ones.
    pub async fn resolve(&self) -> io::Result<Vec<IpAddr>> {
        if let Ok(address) = self.name.parse() {
            return Ok(vec![address]);
        }
        self.start_lookup();
        let mut state = self.state.subscribe();
        let has_addresses = !state.borrow().addresses.is_empty();
        let timeout = if has_addresses { REFRESH_TIMEOUT } else { Duration::MAX };
        // A lookup that starts later does not extend the wait.
        if state.borrow_and_update().is_lookup_running {
            let _ = tokio::time::timeout(timeout, state.changed()).await;
        }
        match &*state.borrow() {
            State { addresses, .. } if !addresses.is_empty() => Ok(addresses.clone()),
            State { failure, .. } => Err(io::Error::other(failure.clone().unwrap_or_default())),
        }
    }

    fn start_lookup(&self) {
        let is_idle = self
            .state
            .send_if_modified(|state| !std::mem::replace(&mut state.is_lookup_running, true));
        if !is_idle {
            return;
        }
        let host = self.clone();
        let run_lookup = move || host.finish_lookup((host.lookup)(&host.name));
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(run_lookup) {
            self.finish_lookup(Err(error));
        }
    }

    fn finish_lookup(&self, result: io::Result<Vec<IpAddr>>) {
        self.state.send_modify(|state| {
            state.is_lookup_running = false;
            let cause = match result {
                Ok(addresses) if !addresses.is_empty() => {
                    (state.addresses, state.failure) = (addresses, None);
                    return;
                }
                Ok(_) => "it has no address".to_owned(),
                Err(error) => error.to_string(),
            };
            let failure = format!("cannot resolve {}: {cause}", self.name);
            if state.failure.as_ref() != Some(&failure) {
                tracing::warn!("{failure}");
            }
            state.failure = Some(failure);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::{Mutex, mpsc};

    use tokio::time::timeout;

    use super::*;

    const FIRST: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const SECOND: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));

    /// Returns a host whose lookups block until they get a result, and the number that have started.
    fn create_host() -> (Host, mpsc::Sender<io::Result<Vec<IpAddr>>>, Arc<AtomicUsize>) {
        let (results, receiver) = mpsc::channel();
        let (receiver, lookup_count) = (Mutex::new(receiver), Arc::new(AtomicUsize::new(0)));
        let counter = lookup_count.clone();
        let host = Host::with_lookup("ledger.example", move |_| {
            counter.fetch_add(1, Ordering::SeqCst);
            receiver.lock().unwrap().recv().map_err(io::Error::other)?
        });
        (host, results, lookup_count)
    }

    async fn wait_until_idle(host: &Host) {
        host.state.subscribe().wait_for(|state| !state.is_lookup_running).await.unwrap();
    }

    #[tokio::test]
    async fn lookup_outlives_its_callers_and_runs_once() {
        let (host, results, lookup_count) = create_host();
        for _ in 0..20 {
            assert!(timeout(Duration::from_millis(1), host.resolve()).await.is_err());
        }
        results.send(Ok(vec![FIRST])).unwrap();
        wait_until_idle(&host).await;
        assert_eq!(lookup_count.load(Ordering::SeqCst), 1);
        // The second lookup never ends.
        assert_eq!(host.resolve().await.unwrap(), [FIRST]);
    }

    #[tokio::test]
    async fn addresses_outlast_a_failed_lookup_and_follow_a_successful_one() {
        let (host, results, _) = create_host();
        let failure = || Err(io::Error::other("no response"));
        results.send(failure()).unwrap();
        let error = host.resolve().await.unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve ledger.example: no response");
        let steps = [
            (Ok(vec![FIRST]), FIRST),
            (failure(), FIRST),
            (Ok(Vec::new()), FIRST),
            (Ok(vec![SECOND]), SECOND),
        ];
        for (result, expected) in steps {
            // The previous step's lookup is still running. If it got the result first, `resolve` would
            // start one that never ends.
            let (resolved, ()) =
                tokio::join!(biased; host.resolve(), async { results.send(result).unwrap() });
            resolved.unwrap();
            wait_until_idle(&host).await;
            assert_eq!(host.resolve().await.unwrap(), [expected]);
        }
    }

    #[tokio::test]
    async fn address_needs_no_lookup() {
        for (name, expected) in [("192.0.2.1", "192.0.2.1"), ("[2001:db8::1]", "2001:db8::1")] {
            let host = Host::with_lookup(name, |_| panic!("looked up"));
            assert_eq!(host.resolve().await.unwrap(), [expected.parse::<IpAddr>().unwrap()]);
        }
    }
}
