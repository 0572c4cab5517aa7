//! The requests to one gateway process, which fail only when it is silent.
//!
//! Buffers in the kernel and in proxies hide the progress of an upload. So the time in which the unanswered
//! bodies can still be in transit does not count as silence, as long as the process answers [probes](crate::liveness).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use curlew_api::{INCOMPLETE_HEADER, Problem, ProblemKind, RETRY_AFTER_MS_HEADER};
use http::header::RETRY_AFTER;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

use crate::ClientError;
use crate::failover::Endpoint;
use crate::transport::{Pools, RequestBody, Transport};

/// The limit for a response that is not a stream; the largest policy is several times smaller.
const MAX_RESPONSE_BYTES: usize = 256 << 20;
/// 64 kbit/s. A slower link takes several attempts, each with twice the time.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 8000.0;
/// 500 kbit/s.
const URGENT_UPLOAD_BYTES_PER_SECOND: f64 = 62_500.0;

pub(crate) struct Attempt {
    transport: Arc<Transport>,
    /// That of the process in the configuration.
    pub index: usize,
    pools: Arc<Pools>,
    silence_timeout: Duration,
    /// Multiplies every timeout.
    timeout_factor: u32,
    /// The time at which a request fails with [`ClientError::Timeout`], unless its upload may be in progress.
    pub deadline: Option<Instant>,
    /// Whether a wait for a very slow upload costs more than its repetition at another process.
    pub is_urgent: bool,
    has_expired: AtomicBool,
    has_success_response: AtomicBool,
}

/// A response whose body is unread.
pub(crate) struct Response {
    headers: HeaderMap,
    body: Incoming,
}

impl Response {
    pub fn is_incomplete(&self) -> bool {
        self.headers.contains_key(INCOMPLETE_HEADER)
    }

    pub fn parse_integer_header(&self, name: &str) -> Option<u64> {
        self.headers.get(name)?.to_str().ok()?.parse().ok()
    }
}

/// Counts a body toward [`Transport::upload_byte_count`] while it exists.
struct UploadGuard<'a>(&'a AtomicUsize, usize);

impl<'a> UploadGuard<'a> {
    fn new(byte_count: &'a AtomicUsize, length: usize) -> Self {
        byte_count.fetch_add(length, Ordering::Relaxed);
        Self(byte_count, length)
    }
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl Attempt {
    pub fn new(
        transport: Arc<Transport>,
        index: usize,
        silence_timeout: Duration,
        timeout_factor: u32,
    ) -> Self {
        Self {
            pools: transport.endpoints[index].get_pools(),
            transport,
            index,
            silence_timeout,
            timeout_factor,
            deadline: None,
            is_urgent: false,
            has_expired: false.into(),
            has_success_response: false.into(),
        }
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.transport.endpoints[self.index]
    }

    /// Whether a request has failed because of silence.
    pub fn has_expired(&self) -> bool {
        self.has_expired.load(Ordering::Relaxed)
    }

    pub fn has_success_response(&self) -> bool {
        self.has_success_response.load(Ordering::Relaxed)
    }

    /// Sends a POST request with `body`, or a GET request if there is none, and converts an error status to
    /// [`ClientError::Rejected`].
    pub async fn send_request(
        &self,
        target: &str,
        accept: &'static str,
        body: Option<RequestBody>,
    ) -> Result<Response, ClientError> {
        let (transport, endpoint) = (&*self.transport, self.get_endpoint());
        let length = body.as_ref().map_or(0, |it| it.bytes.len());
        let upload = UploadGuard::new(&transport.upload_byte_count, length);
        let request = transport.send_to(&self.pools.requests, endpoint, target, accept, body);
        let (head, body) = self.watch_silence(request, true).await??.into_parts();
        drop(upload);
        let response = Response { headers: head.headers, body };
        self.has_success_response.store(head.status.is_success(), Ordering::Relaxed);
        if head.status.is_success() {
            return Ok(response);
        }
        let is_overloaded = head.status == StatusCode::TOO_MANY_REQUESTS;
        transport.overload_count.fetch_add(is_overloaded.into(), Ordering::Relaxed);
        Err(self.read_rejection(head.status, response).await)
    }

    /// Returns the next bytes of `response`, or `None` at its end.
    pub async fn read_chunk(&self, response: &mut Response) -> Result<Option<Bytes>, ClientError> {
        let Some(frame) = self.watch_silence(response.body.frame(), false).await? else {
            return Ok(None);
        };
        let frame = frame.map_err(|error| ClientError::from_transport(&error))?;
        self.get_endpoint().liveness.record_answer();
        Ok(Some(frame.into_data().unwrap_or_default()))
    }

    pub async fn read_body(&self, mut response: Response) -> Result<Vec<u8>, ClientError> {
        let mut body = Vec::new();
        while let Some(chunk) = self.read_chunk(&mut response).await? {
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                let cause = format!("the body exceeds {MAX_RESPONSE_BYTES} bytes");
                return Err(ClientError::from_response(cause));
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    pub async fn read_json<T: DeserializeOwned>(
        &self,
        response: Response,
    ) -> Result<T, ClientError> {
        decode_json(&self.read_body(response).await?)
    }

    async fn read_rejection(&self, status: StatusCode, response: Response) -> ClientError {
        let retry_after =
            (response.parse_integer_header(RETRY_AFTER_MS_HEADER).map(Duration::from_millis))
                .or(response.parse_integer_header(RETRY_AFTER.as_str()).map(Duration::from_secs));
        let body = match self.read_body(response).await {
            Ok(body) => body,
            Err(error) => return error,
        };
        // A load balancer in front of the gateway responds without a problem document.
        let problem = serde_json::from_slice(&body).unwrap_or_else(|_| Problem {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().into(),
            ..Problem::new(ProblemKind::Other, "the response has no problem document")
        });
        ClientError::Rejected { problem: Box::new(problem), retry_after }
    }

    /// Awaits `progress`, which has to wait for the client's uploads if it `is_request`.
    async fn watch_silence<T>(
        &self,
        progress: impl Future<Output = T>,
        is_request: bool,
    ) -> Result<T, ClientError> {
        let start = Instant::now();
        let unresponsive = self.transport.wait_until_unresponsive(self.index, self.timeout_factor);
        let is_deadline = tokio::select! {
            biased;
            value = progress => return Ok(value),
            is_deadline = self.wait_for_expiry(start, is_request) => is_deadline,
            () = unresponsive => false,
        };
        if is_deadline {
            return Err(ClientError::Timeout { timeout: start.elapsed(), last_error: None });
        }
        // The connection may be what has failed.
        self.transport.replace_pools(self.index, &self.pools);
        self.has_expired.store(true, Ordering::Relaxed);
        Err(ClientError::Connection(format!("no response for {:.1?}", start.elapsed())))
    }

    /// Returns whether the deadline has ended the wait, and not the silence.
    async fn wait_for_expiry(&self, start: Instant, is_request: bool) -> bool {
        let silence_end = start + self.silence_timeout * self.timeout_factor;
        let deadline = self.deadline.filter(|&deadline| deadline < silence_end);
        let upload_rate = match self.is_urgent && self.timeout_factor == 1 {
            true => URGENT_UPLOAD_BYTES_PER_SECOND,
            false => MIN_UPLOAD_BYTES_PER_SECOND,
        };
        let mut awaited_byte_count = None;
        // Later requests share the link, so they can extend the wait.
        loop {
            let byte_count = match is_request {
                true => self.transport.upload_byte_count.load(Ordering::Relaxed),
                false => 0,
            };
            if Some(byte_count) <= awaited_byte_count {
                return deadline.is_some();
            }
            awaited_byte_count = Some(byte_count);
            let upload_time = Duration::from_secs_f64(byte_count as f64 / upload_rate);
            let upload_end = start + upload_time * self.timeout_factor;
            sleep_until(match deadline {
                Some(deadline) => deadline.max(upload_end),
                None => silence_end + (upload_end - start),
            })
            .await;
        }
    }
}

/// A proxy can end a body cleanly although its upstream has failed within it.
pub(crate) fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| match error.is_eof() {
        true => ClientError::Connection("the response is truncated".into()),
        false => ClientError::from_response(error),
    })
}
