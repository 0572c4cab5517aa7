//! Chooses among a member's gateway processes.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::liveness::Liveness;
use crate::transport::{Pools, Transport};

/// How often a failed gateway is probed while the client is in use.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The longest wait for such a probe, after which the next one opens a new connection.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Which gateway gets a request first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Routing {
    /// Each in turn, which spreads the load of submissions.
    RoundRobin,
    /// The same one until it fails, so that a later read shows no older state.
    Sticky,
}

/// One gateway process.
pub(crate) struct Endpoint {
    pub base_url: String,
    pub liveness: Liveness,
    pools: Mutex<Arc<Pools>>,
    is_failed: AtomicBool,
    is_probing: AtomicBool,
}

impl Endpoint {
    fn lock_pools(&self) -> MutexGuard<'_, Arc<Pools>> {
        self.pools.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_pools(&self) -> Arc<Pools> {
        self.lock_pools().clone()
    }

    /// Makes the gateway the last choice until a probe finds it ready.
    pub fn mark_failed(&self) {
        self.is_failed.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct Endpoints {
    list: Vec<Endpoint>,
    sticky_index: AtomicUsize,
    request_count: AtomicUsize,
}

impl Endpoints {
    pub fn new<'a>(
        urls: impl Iterator<Item = &'a String>,
        create_pools: impl Fn() -> Arc<Pools>,
    ) -> Self {
        let create_endpoint = |url: &String| Endpoint {
            base_url: url.trim_end_matches('/').into(),
            liveness: Liveness::default(),
            pools: create_pools().into(),
            is_failed: false.into(),
            is_probing: false.into(),
        };
        // A random start spreads the load of clients that send one request each.
        let request_count = usize::from(rand::random::<u16>()).into();
        Self { list: urls.map(create_endpoint).collect(), sticky_index: 0.into(), request_count }
    }

    pub fn set_sticky_index(&self, index: usize) {
        self.sticky_index.store(index, Ordering::Relaxed);
    }

    pub fn get_sticky_url(&self) -> &str {
        &self.list[self.sticky_index.load(Ordering::Relaxed)].base_url
    }

    /// Returns the indices of the gateways to try, in order. A failed one may have recovered.
    pub fn select_indices(&self, routing: Routing) -> Vec<usize> {
        let is_usable = |&index: &usize| !self.list[index].is_failed.load(Ordering::Relaxed);
        let (mut indices, failed_indices): (Vec<_>, _) = (0..self.len()).partition(is_usable);
        let sticky_index = self.sticky_index.load(Ordering::Relaxed);
        let offset = match routing {
            Routing::RoundRobin => self.request_count.fetch_add(1, Ordering::Relaxed),
            Routing::Sticky => indices.partition_point(|&index| index < sticky_index),
        } % indices.len().max(1);
        indices.rotate_left(offset);
        [indices, failed_indices].concat()
    }
}

impl Deref for Endpoints {
    type Target = [Endpoint];

    fn deref(&self) -> &[Endpoint] {
        &self.list
    }
}

impl Transport {
    /// Gives later requests to the process at `index` new connections, unless `pools` are replaced already.
    pub fn replace_pools(&self, index: usize, pools: &Arc<Pools>) {
        let mut present = self.endpoints[index].lock_pools();
        if Arc::ptr_eq(&present, pools) {
            *present = Pools::new(&self.connector);
        }
    }

    /// Probes in the background, because a request to a paused process takes a whole timeout.
    pub fn probe_failed_endpoints(self: &Arc<Self>) {
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            if self.endpoints.len() > 1
                && endpoint.is_failed.load(Ordering::Relaxed)
                && !endpoint.is_probing.swap(true, Ordering::Relaxed)
            {
                tokio::spawn(self.clone().probe_readiness(index));
            }
        }
    }

    async fn probe_readiness(self: Arc<Self>, index: usize) {
        let endpoint = &self.endpoints[index];
        let pools = endpoint.get_pools();
        let request = self.send_to(&pools.probes, endpoint, "/ready", "*/*", None);
        match tokio::time::timeout(PROBE_TIMEOUT, request).await {
            Ok(Ok(response)) if response.status().is_success() => {
                endpoint.is_failed.store(false, Ordering::Relaxed);
            }
            Ok(_) => tokio::time::sleep(PROBE_INTERVAL).await,
            Err(_) => self.replace_pools(index, &pools),
        }
        endpoint.is_probing.store(false, Ordering::Relaxed);
    }
}
