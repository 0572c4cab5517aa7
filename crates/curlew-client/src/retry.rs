//! The retry loop of every call, from the connection to the last byte of the response.
//!
//! A *round* tries each gateway process once, without a delay. Rounds are separated by a backoff.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_api::ProblemKind;
use tokio::time::{Instant, sleep_until};

use crate::ClientError;
use crate::attempt::Attempt;
use crate::failover::Routing;
use crate::transport::Transport;

/// How long a gateway holds a request that waits for the ledger.
pub(crate) const ATTEMPT_TIMEOUT_MS: u64 = 30_000;
/// The longest silence of such a request.
pub(crate) const WAIT_SILENCE_TIMEOUT: Duration = Duration::from_millis(ATTEMPT_TIMEOUT_MS + 5000);
/// The longest silence of a read. A gateway waits up to 9 s for the ledger and its other processes.
pub(crate) const READ_SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_DELAY_MS: u64 = 50;
const MAX_DELAY_MS: u64 = 2000;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// Keeps the doubling of a timeout from overflowing.
const MAX_DOUBLING_COUNT: usize = 16;

/// The requests of one call, and what it makes of their responses.
pub(crate) trait Operation: Send {
    type Output: Send;

    /// Sends what still lacks a result to the process of `attempt`, or reads on in an open stream.
    fn advance(
        &mut self,
        attempt: &Attempt,
    ) -> impl Future<Output = Result<Step<Self::Output>, ClientError>> + Send;

    /// Returns the result of the call if no process has a better one.
    fn take_fallback(&mut self) -> Option<Self::Output> {
        None
    }
}

/// The result of [`Operation::advance`].
pub(crate) enum Step<T> {
    Done(T),
    /// A part of the work is done, and the same process gets the rest.
    Progress,
    /// The process works, and its wait has ended without a result.
    Pending,
    /// The process may be behind. The fallback is the result unless another of this round is current.
    Incomplete,
}

/// When a call gives up. Progress restarts the time.
#[derive(Clone, Copy)]
pub(crate) enum CallTimeout {
    /// This long after its start, with [`ClientError::Timeout`]. An upload may finish later.
    Total(Duration),
    /// This long after its first failure, with the last error. The round in progress is finished.
    AfterFailure(Duration),
    /// Only when its caller drops it.
    Never,
}

pub(crate) struct RetryLoop {
    /// The first has the present round.
    transports: Vec<Arc<Transport>>,
    routing: Routing,
    silence_timeout: Duration,
    timeout: CallTimeout,
    deadline: Option<Instant>,
    /// See [`Attempt::is_urgent`].
    pub is_urgent: bool,
    /// The attempt that has had no failure.
    attempt: Option<Attempt>,
    round: Round,
    backoff: curlew_timers::Backoff<MIN_DELAY_MS, MAX_DELAY_MS>,
    /// The attempts that have ended in silence. A slow link looks the same, so the timeouts grow with it.
    silence_count: usize,
    /// The most informative failure of the latest round, unless a process has worked since.
    last_error: Option<ClientError>,
}

#[derive(Default)]
struct Round {
    start: Option<Instant>,
    /// The processes that it has yet to try.
    remaining_indices: VecDeque<usize>,
    /// The first process with an incomplete result.
    incomplete_index: Option<usize>,
    /// The shortest delay that a failed attempt has asked for; zero if one has asked for none.
    retry_after: Option<Duration>,
    has_error: bool,
}

impl RetryLoop {
    /// Creates the loop of a call whose process may be silent for `silence_timeout`.
    pub fn new(
        transport: &Arc<Transport>,
        routing: Routing,
        silence_timeout: Duration,
        timeout: CallTimeout,
    ) -> Self {
        let mut retry_loop = Self {
            transports: vec![transport.clone()],
            routing,
            silence_timeout,
            timeout,
            deadline: None,
            is_urgent: false,
            attempt: None,
            round: Round::default(),
            backoff: Default::default(),
            silence_count: 0,
            last_error: None,
        };
        retry_loop.record_progress();
        retry_loop
    }

    /// Lets the rounds alternate between the own transport and `others`.
    pub fn add_transports(&mut self, others: impl IntoIterator<Item = Arc<Transport>>) {
        self.transports.extend(others);
    }

    /// Returns the error of a call that has run out of its `timeout`.
    pub fn create_timeout_error(&mut self, timeout: Duration) -> ClientError {
        let is_answered = self.attempt.as_ref().is_some_and(Attempt::has_success_response);
        let last_error = self.last_error.take().filter(|_| !is_answered).map(Box::new);
        ClientError::Timeout { timeout, last_error }
    }

    /// Advances `operation` until it has an output. A stream calls this again for its next one.
    pub async fn run_operation<O: Operation>(
        &mut self,
        operation: &mut O,
    ) -> Result<O::Output, ClientError> {
        loop {
            if self.attempt.is_none() {
                self.attempt = Some(self.start_attempt());
            }
            let attempt = self.attempt.as_mut().expect("it was just started");
            attempt.is_urgent = self.is_urgent;
            attempt.deadline =
                self.deadline.filter(|_| matches!(self.timeout, CallTimeout::Total(_)));
            match operation.advance(attempt).await {
                Ok(Step::Done(output)) => {
                    self.record_progress();
                    self.round = Round::default();
                    return Ok(output);
                }
                Ok(Step::Progress) => {
                    self.record_progress();
                    continue;
                }
                Ok(Step::Pending) => {
                    (self.last_error, self.round.retry_after) = (None, Some(Duration::ZERO));
                }
                Ok(Step::Incomplete) => {
                    self.round.incomplete_index.get_or_insert(attempt.index);
                }
                Err(ClientError::Timeout { .. })
                    if let CallTimeout::Total(timeout) = self.timeout =>
                {
                    return Err(self.create_timeout_error(timeout));
                }
                Err(error) if error.is_transient() || is_verdict_pending(&error) => {
                    self.record_failure(error);
                }
                Err(error) => return Err(error),
            }
            self.attempt = None;
            if self.round.remaining_indices.is_empty()
                && let Some(result) = self.finish_round(operation).await
            {
                return result;
            }
        }
    }

    fn start_attempt(&mut self) -> Attempt {
        let transport = &self.transports[0];
        if self.round.start.is_none() {
            transport.probe_failed_endpoints();
            self.round.start = Some(Instant::now());
            self.round.remaining_indices = transport.endpoints.select_indices(self.routing).into();
        }
        let index = self.round.remaining_indices.pop_front().expect("a configuration has a URL");
        self.create_attempt(index)
    }

    fn create_attempt(&self, index: usize) -> Attempt {
        let transport = self.transports[0].clone();
        if self.routing == Routing::Sticky {
            transport.endpoints.set_sticky_index(index);
        }
        let doubling_count =
            (self.silence_count / transport.endpoints.len()).min(MAX_DOUBLING_COUNT);
        Attempt::new(transport, index, self.silence_timeout, 1 << doubling_count)
    }

    fn record_progress(&mut self) {
        (self.last_error, self.silence_count, self.backoff) = (None, 0, Default::default());
        self.deadline = match self.timeout {
            CallTimeout::Total(timeout) => Instant::now().checked_add(timeout),
            _ => None,
        };
    }

    fn record_failure(&mut self, error: ClientError) {
        tracing::debug!(%error, "an attempt has failed");
        let attempt = self.attempt.as_ref().expect("an attempt has failed");
        self.silence_count += usize::from(attempt.has_expired());
        let (status, retry_after) = match &error {
            ClientError::Rejected { problem, retry_after } => (problem.status, *retry_after),
            _ => (0, None),
        };
        let retry_after = retry_after.unwrap_or_default().min(MAX_RETRY_AFTER);
        if status == 429 && self.routing == Routing::RoundRobin {
            // The processes share their load, so the next is overloaded too.
            self.round.remaining_indices.clear();
            self.round.retry_after = None;
        } else if status != 429 && !is_verdict_pending(&error) {
            attempt.get_endpoint().mark_failed();
        }
        // A process that is down gives no reason to ask the others sooner than they have said.
        if status != 0 {
            self.round.retry_after =
                Some(self.round.retry_after.unwrap_or(retry_after).min(retry_after));
        }
        // A gateway's reason says more than a failed connection to another.
        let get_rank = |error: &ClientError| {
            (is_verdict_pending(error), error.get_problem().map(|it| it.kind != ProblemKind::Other))
        };
        let is_first = !std::mem::replace(&mut self.round.has_error, true);
        if is_first || self.last_error.as_ref().is_none_or(|it| get_rank(it) <= get_rank(&error)) {
            self.last_error = Some(error);
        }
    }

    /// Returns the result of the call, or waits until the next round may start.
    async fn finish_round<O: Operation>(
        &mut self,
        operation: &mut O,
    ) -> Option<Result<O::Output, ClientError>> {
        let (round, now) = (std::mem::take(&mut self.round), Instant::now());
        if let Some(index) = round.incomplete_index
            && let Some(output) = operation.take_fallback()
        {
            self.attempt = Some(self.create_attempt(index));
            return Some(Ok(output));
        }
        if let Some(error) = self.last_error.take_if(|error| is_verdict_pending(error)) {
            return Some(Err(error));
        }
        // The jitter separates the requests that have failed together.
        let add_jitter = |delay: Duration| delay + delay.mul_f64(rand::random());
        let backoff = self.backoff.next_delay() / 2;
        let next_start = match round.retry_after.filter(|delay| !delay.is_zero()) {
            Some(delay) => now + add_jitter(delay),
            // A round that has waited at the gateway needs no further delay.
            None if !round.has_error => round.start.unwrap_or(now) + add_jitter(backoff),
            None => now + add_jitter(backoff),
        };
        if let CallTimeout::AfterFailure(timeout) = self.timeout {
            self.deadline = self.deadline.or(now.checked_add(timeout));
        }
        match (self.timeout, self.deadline.filter(|&deadline| deadline <= next_start.max(now))) {
            (CallTimeout::Total(timeout), Some(deadline)) => {
                sleep_until(deadline).await;
                Some(Err(self.create_timeout_error(timeout)))
            }
            (CallTimeout::AfterFailure(timeout), Some(_)) => {
                Some((operation.take_fallback()).ok_or_else(|| {
                    self.last_error.take().unwrap_or(self.create_timeout_error(timeout))
                }))
            }
            _ => {
                self.transports.rotate_left(1);
                sleep_until(next_start).await;
                None
            }
        }
    }
}

/// A gateway that is cut off from the ledger gives this answer for a verdict that the others have.
fn is_verdict_pending(error: &ClientError) -> bool {
    error.get_problem().is_some_and(|problem| problem.kind == ProblemKind::VerdictPending)
}
