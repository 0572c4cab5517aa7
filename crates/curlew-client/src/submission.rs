//! Submission with automatic retries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_api::{
    MAX_WAIT, NDJSON, NEXT_POSITION_HEADER, PaymentRecord, PaymentState, PaymentUpdate, Problem,
    SubmitQuery, Wait,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::Response;
use hyper::body::Incoming;
use tokio::time::sleep;

use crate::failover::Routing;
use crate::lines::LineReader;
use crate::retry::Backoff;
use crate::transport::{Transport, encode_json, format_target, parse_integer_header};
use crate::{Client, ClientError};

impl Client {
    /// Submits up to 4,096 `payments` and yields their state changes as they happen, in batches.
    /// Nothing is sent until the stream is polled.
    ///
    /// Every payment starts as [`PaymentState::Pending`], which is not reported. A payment can
    /// go from there straight to its verdicts. The stream ends when every state satisfies `wait`.
    ///
    /// An invalid payment or a conflict is refused with a [`PaymentUpdate::problem`], and affects no other.
    ///
    /// After a lost connection, a gateway restart, a 429 or a 503, the unfinished payments are
    /// submitted again; the gateway recognizes those that it already has. Each change is reported
    /// once, and every index, also in a problem document, refers to `payments`.
    ///
    /// A payment that was refused before the call gets a new attempt. A refusal without a problem
    /// is final: no request of this call overturns it, however late it reaches a gateway.
    ///
    /// An error is the last item. It is [`ClientError::Timeout`] if `timeout` passes first; the
    /// payments may then still be accepted, and submitting them again is safe.
    pub fn stream_submission(
        &self,
        payments: impl Into<Arc<[PaymentRecord]>>,
        wait: Wait,
        timeout: Duration,
    ) -> BoxStream<'static, Result<Vec<PaymentUpdate>, ClientError>> {
        let start = Instant::now();
        self.stream_submission_since(payments, wait, timeout, move || start)
    }

    /// Like [`Self::stream_submission`], but `timeout` runs from the result of `get_start`, which may advance.
    /// A gateway on a slow link queues payments, so a caller can restart it whenever earlier ones progress.
    pub fn stream_submission_since(
        &self,
        payments: impl Into<Arc<[PaymentRecord]>>,
        wait: Wait,
        timeout: Duration,
        get_start: impl Fn() -> Instant + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<Vec<PaymentUpdate>, ClientError>> {
        let payments = payments.into();
        let submission = Submission {
            transport: self.transport.clone(),
            wait,
            states: vec![None; payments.len()],
            unfinished_count: payments.len(),
            payments,
            as_of: None,
            attempt: None,
            backoff: Backoff::default(),
            last_error: None,
        };
        stream::try_unfold((submission, get_start), move |(mut submission, get_start)| async move {
            let expiry = async {
                while let Some(remaining) = timeout.checked_sub(get_start().elapsed()) {
                    sleep(remaining).await;
                }
            };
            let result = tokio::select! {
                biased;
                changes = submission.read_changes() => Some(changes),
                () = expiry => None,
            };
            match result {
                Some(changes) => Ok(changes?.map(|changes| (changes, (submission, get_start)))),
                None => {
                    let last_error = submission.last_error.map(Box::new);
                    Err(ClientError::Timeout { timeout, last_error })
                }
            }
        })
        .boxed()
    }

    /// Submits `payments` as [`Self::stream_submission`] does, and returns the state or the problem of each,
    /// in the same order, once all satisfy `wait`. Only the stream has the marks, such as `sanctions_match`.
    pub async fn submit_payment_items(
        &self,
        payments: impl Into<Arc<[PaymentRecord]>>,
        wait: Wait,
        timeout: Duration,
    ) -> Result<Vec<Result<PaymentState, Box<Problem>>>, ClientError> {
        let payments = payments.into();
        let mut results = vec![Ok(PaymentState::Pending); payments.len()];
        let mut changes = self.stream_submission(payments, wait, timeout);
        while let Some(batch) = changes.try_next().await? {
            for update in batch {
                results[update.index] = update.problem.map_or(Ok(update.state), Err);
            }
        }
        Ok(results)
    }

    /// Like [`Self::submit_payment_items`], but fails with the problem of the first rejected payment. The
    /// others are submitted nevertheless.
    pub async fn submit_payments(
        &self,
        payments: impl Into<Arc<[PaymentRecord]>>,
        wait: Wait,
        timeout: Duration,
    ) -> Result<Vec<PaymentState>, ClientError> {
        let results = self.submit_payment_items(payments, wait, timeout).await?;
        let states: Result<_, _> = results.into_iter().collect();
        states.map_err(|problem| ClientError::Rejected { problem, retry_after: None })
    }
}

struct Submission {
    transport: Arc<Transport>,
    wait: Wait,
    payments: Arc<[PaymentRecord]>,
    /// The furthest state of each payment; `None` until the gateway reports one.
    states: Vec<Option<PaymentState>>,
    unfinished_count: usize,
    as_of: Option<u64>,
    attempt: Option<Attempt>,
    backoff: Backoff,
    last_error: Option<ClientError>,
}

/// One request in progress.
struct Attempt {
    /// For each payment of the request, its index in the submission.
    indices: Vec<usize>,
    reader: LineReader,
}

impl Submission {
    /// Returns the next state changes, or `None` when every payment is finished.
    async fn read_changes(&mut self) -> Result<Option<Vec<PaymentUpdate>>, ClientError> {
        while self.unfinished_count > 0 {
            match self.advance_attempt().await {
                Ok(changes) if changes.is_empty() => {}
                Ok(changes) => return Ok(Some(changes)),
                Err(error) if error.is_transient() => {
                    tracing::debug!(%error, self.unfinished_count, "submitting again");
                    let delay = self.backoff.compute_delay(&error);
                    self.last_error = Some(error);
                    sleep(delay).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Reads one chunk of the current attempt, which it starts if there is none.
    async fn advance_attempt(&mut self) -> Result<Vec<PaymentUpdate>, ClientError> {
        let mut attempt = match self.attempt.take() {
            Some(attempt) => attempt,
            None => self.start_attempt().await?,
        };
        self.last_error = None;
        let updates = attempt.reader.read_batch::<PaymentUpdate>().await?.ok_or_else(|| {
            ClientError::Connection("the response ended before every payment finished".into())
        })?;
        let mut changes = Vec::with_capacity(updates.len());
        for mut update in updates {
            let PaymentUpdate { index, state, .. } = update;
            let index = *attempt.indices.get(index).ok_or_else(|| {
                ClientError::from_response(format!("payment index {index} is out of range"))
            })?;
            if self.record_state(index, state) {
                update.problem.iter_mut().for_each(|problem| problem.index = Some(index));
                changes.push(PaymentUpdate { index, ..update });
            }
        }
        self.attempt = Some(attempt);
        Ok(changes)
    }

    async fn start_attempt(&mut self) -> Result<Attempt, ClientError> {
        let indices: Vec<_> = (0..self.payments.len()).filter(|&i| !self.is_finished(i)).collect();
        let mut response = self.send_payments(&indices).await?;
        // No refusal of these payments has been reported, so a new attempt contradicts no result.
        let next_position = parse_integer_header(&response, NEXT_POSITION_HEADER);
        if next_position > self.as_of {
            drop(response);
            self.as_of = next_position;
            response = self.send_payments(&indices).await?;
        }
        Ok(Attempt { indices, reader: LineReader::new(response) })
    }

    async fn send_payments(
        &mut self,
        indices: &[usize],
    ) -> Result<Response<Incoming>, ClientError> {
        let payments: Vec<_> = indices.iter().map(|&index| &self.payments[index]).collect();
        let timeout_ms = Some(MAX_WAIT.as_millis() as u64);
        let query =
            SubmitQuery { wait: self.wait, timeout_ms, as_of: self.as_of, ..Default::default() };
        let (target, body) = (format_target("/v1/payments", &query), encode_json(&payments));
        self.transport.send_request(Routing::RoundRobin, &target, NDJSON, Some(body)).await
    }

    fn is_finished(&self, index: usize) -> bool {
        self.states[index].is_some_and(|state| state.satisfies(self.wait))
    }

    /// Records `state` and returns whether it is a change to report.
    fn record_state(&mut self, index: usize, state: PaymentState) -> bool {
        let previous = self.states[index];
        // Acceptance is final, even if a restarted gateway has not caught up with the ledger yet.
        let is_regression = previous.and_then(PaymentState::get_position).is_some()
            && state.get_position().is_none()
            && !state.is_rejection();
        if self.is_finished(index) || is_regression {
            return false;
        }
        self.states[index] = Some(state);
        self.unfinished_count -= usize::from(state.satisfies(self.wait));
        state != previous.unwrap_or(PaymentState::Pending)
    }
}
