//! Submission with automatic retries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_api::{
    NDJSON, NEXT_POSITION_HEADER, PaymentRecord, PaymentState, PaymentUpdate, Problem, SubmitQuery,
    Wait,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;

use crate::attempt::{Attempt, Response};
use crate::failover::Routing;
use crate::lines::LineReader;
use crate::retry::{
    ATTEMPT_TIMEOUT_MS, CallTimeout, Operation, RetryLoop, Step, WAIT_SILENCE_TIMEOUT,
};
use crate::transport::{encode_json, format_target};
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
    /// After a transient error or a gateway restart, the unfinished payments are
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
            wait,
            states: vec![None; payments.len()],
            unfinished_count: payments.len(),
            payments,
            as_of: None,
            request: None,
        };
        let retry_loop = RetryLoop::new(
            &self.transport,
            Routing::RoundRobin,
            WAIT_SILENCE_TIMEOUT,
            CallTimeout::Never,
        );
        stream::try_unfold((submission, retry_loop, get_start), move |mut state| async move {
            let (submission, retry_loop, get_start) = &mut state;
            if submission.unfinished_count == 0 {
                return Ok(None);
            }
            let expiry = async {
                while let Some(remaining) = timeout.checked_sub(get_start().elapsed()) {
                    sleep(remaining).await;
                }
            };
            let result = tokio::select! {
                biased;
                changes = retry_loop.run_operation(submission) => Some(changes),
                () = expiry => None,
            };
            let changes = result.ok_or_else(|| retry_loop.create_timeout_error(timeout))??;
            Ok((!changes.is_empty()).then_some((changes, state)))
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
    wait: Wait,
    payments: Arc<[PaymentRecord]>,
    /// The furthest state of each payment; `None` until the gateway reports one.
    states: Vec<Option<PaymentState>>,
    unfinished_count: usize,
    as_of: Option<u64>,
    request: Option<OpenRequest>,
}

/// One request in progress.
struct OpenRequest {
    /// For each payment of the request, its index in the submission.
    indices: Vec<usize>,
    reader: LineReader,
}

impl Operation for Submission {
    /// The next state changes. There are none only if every payment is finished.
    type Output = Vec<PaymentUpdate>;

    /// Reads one chunk of the open request, which it starts if there is none.
    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<Self::Output>, ClientError> {
        let mut request = match self.request.take() {
            Some(request) => request,
            None => self.start_request(attempt).await?,
        };
        let Some(updates) = request.reader.read_batch::<PaymentUpdate>(attempt).await? else {
            return Ok(Step::Pending);
        };
        let mut changes = Vec::with_capacity(updates.len());
        for mut update in updates {
            let PaymentUpdate { index, state, .. } = update;
            let index = *request.indices.get(index).ok_or_else(|| {
                ClientError::from_response(format!("payment index {index} is out of range"))
            })?;
            if self.record_state(index, state) {
                update.problem.iter_mut().for_each(|problem| problem.index = Some(index));
                changes.push(PaymentUpdate { index, ..update });
            }
        }
        self.request = Some(request);
        let is_waiting = changes.is_empty() && self.unfinished_count > 0;
        Ok(if is_waiting { Step::Progress } else { Step::Done(changes) })
    }
}

impl Submission {
    async fn start_request(&mut self, attempt: &Attempt) -> Result<OpenRequest, ClientError> {
        let indices: Vec<_> = (0..self.payments.len()).filter(|&i| !self.is_finished(i)).collect();
        let mut response = self.send_payments(attempt, &indices).await?;
        // No refusal of these payments has been reported, so a new attempt contradicts no result.
        let next_position = response.parse_integer_header(NEXT_POSITION_HEADER);
        if next_position > self.as_of {
            drop(response);
            self.as_of = next_position;
            response = self.send_payments(attempt, &indices).await?;
        }
        Ok(OpenRequest { indices, reader: LineReader::new(response) })
    }

    async fn send_payments(
        &mut self,
        attempt: &Attempt,
        indices: &[usize],
    ) -> Result<Response, ClientError> {
        let payments: Vec<_> = indices.iter().map(|&index| &self.payments[index]).collect();
        let timeout_ms = Some(ATTEMPT_TIMEOUT_MS);
        let query =
            SubmitQuery { wait: self.wait, timeout_ms, as_of: self.as_of, ..Default::default() };
        let (target, body) = (format_target("/v1/payments", &query), encode_json(&payments));
        attempt.send_request(&target, NDJSON, Some(body)).await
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
