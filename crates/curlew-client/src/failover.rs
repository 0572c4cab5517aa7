//! Chooses among a member's gateway processes, and tries the next when one fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use curlew_api::{INCOMPLETE_HEADER, ProblemKind};
use http::{Response, StatusCode};
use hyper::body::Incoming;

use crate::ClientError;
use crate::transport::{RequestBody, Transport};

/// How often a failed gateway is probed while the client is in use.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Which gateway gets a request first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Routing {
    /// Each in turn, which spreads the load of submissions.
    RoundRobin,
    /// The same one until it fails, so that a later read shows no older state.
    Sticky,
}

/// One gateway process. Every response carries its own as an extension.
pub(crate) struct Endpoint {
    pub base_url: String,
    is_failed: AtomicBool,
    is_probing: AtomicBool,
}

impl Endpoint {
    /// Makes the gateway the last choice until a probe finds it ready.
    pub fn mark_failed(&self) {
        self.is_failed.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct Endpoints {
    list: Vec<Arc<Endpoint>>,
    sticky_index: AtomicUsize,
    request_count: AtomicUsize,
}

impl Endpoints {
    pub fn new<'a>(urls: impl Iterator<Item = &'a String>) -> Self {
        let create_endpoint = |url: &String| Endpoint {
            base_url: url.trim_end_matches('/').into(),
            is_failed: false.into(),
            is_probing: false.into(),
        };
        // A random start spreads the load of clients that send one request each.
        let request_count = usize::from(rand::random::<u16>()).into();
        Self {
            list: urls.map(create_endpoint).map(Arc::new).collect(),
            sticky_index: 0.into(),
            request_count,
        }
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn get_sticky_url(&self) -> &str {
        &self.list[self.sticky_index.load(Ordering::Relaxed)].base_url
    }

    /// Returns the indices of the gateways to try, in order. A failed one may have recovered.
    fn select_indices(&self, routing: Routing) -> Vec<usize> {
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

/// A gateway that is cut off from the ledger gives this answer for a verdict that the others have.
fn is_verdict_pending(error: &ClientError) -> bool {
    error.get_problem().is_some_and(|problem| problem.kind == ProblemKind::VerdictPending)
}

impl Transport {
    /// Sends a POST request with `body`, or a GET request if there is none. After a failed
    /// connection or a 503, it sends the request to the next gateway at once. It returns an incomplete
    /// response to a read, or a pending verdict, only if no gateway has more.
    pub async fn send_request(
        self: &Arc<Self>,
        routing: Routing,
        target: &str,
        accept: &'static str,
        body: Option<RequestBody>,
    ) -> Result<Response<Incoming>, ClientError> {
        self.probe_failed_endpoints();
        let (mut last_error, mut incomplete) = (None, None);
        for index in self.endpoints.select_indices(routing) {
            let endpoint = &self.endpoints.list[index];
            if routing != Routing::RoundRobin {
                self.endpoints.sticky_index.store(index, Ordering::Relaxed);
            }
            let error = match self.send_to(endpoint, target, accept, body.clone()).await {
                Ok(mut response) => {
                    response.extensions_mut().insert(endpoint.clone());
                    // A submission's stream is marked while a payment is pending, and its reader retries.
                    if routing == Routing::RoundRobin
                        || !response.headers().contains_key(INCOMPLETE_HEADER)
                    {
                        return Ok(response);
                    }
                    incomplete.get_or_insert((index, response));
                    continue;
                }
                Err(error) => error,
            };
            if is_verdict_pending(&error) {
                last_error = Some(error);
                continue;
            }
            let status = error.get_problem().map(|problem| problem.status);
            if status != Some(StatusCode::SERVICE_UNAVAILABLE.as_u16())
                && !matches!(error, ClientError::Connection(_))
            {
                return Err(error);
            }
            endpoint.mark_failed();
            // A gateway's reason says more than a failed connection to another.
            last_error =
                last_error.filter(|it| status.is_none() || is_verdict_pending(it)).or(Some(error));
        }
        let (index, response) =
            incomplete.ok_or_else(|| last_error.expect("a configuration has a URL"))?;
        self.endpoints.sticky_index.store(index, Ordering::Relaxed);
        Ok(response)
    }

    /// Probes in the background, because a request to a paused process takes a whole timeout.
    fn probe_failed_endpoints(self: &Arc<Self>) {
        for endpoint in self.endpoints.list.iter().filter(|_| self.endpoints.len() > 1) {
            if endpoint.is_failed.load(Ordering::Relaxed)
                && !endpoint.is_probing.swap(true, Ordering::Relaxed)
            {
                let (transport, endpoint) = (self.clone(), endpoint.clone());
                tokio::spawn(async move {
                    match transport.send_to(&endpoint, "/ready", "*/*", None).await {
                        Ok(_) => endpoint.is_failed.store(false, Ordering::Relaxed),
                        Err(_) => tokio::time::sleep(PROBE_INTERVAL).await,
                    }
                    endpoint.is_probing.store(false, Ordering::Relaxed);
                });
            }
        }
    }
}
