//! The verdict stream, with automatic resumption.

use std::time::Duration;

use curlew_api::{KEEP_ALIVE_INTERVAL, NDJSON, VerdictEvent, VerdictStreamQuery};
use foldhash::HashSet;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use crate::attempt::Attempt;
use crate::failover::Routing;
use crate::lines::LineReader;
use crate::retry::{CallTimeout, Operation, RetryLoop, Step};
use crate::transport::format_target;
use crate::{Client, ClientError};

const IDLE_TIMEOUT: Duration = KEEP_ALIVE_INTERVAL.saturating_mul(6);

impl Client {
    /// Follows the accepted transactions from `query.from`, in batches of events.
    ///
    /// Each transaction appears first in ledger order. If it is pending then, it appears once more,
    /// with its verdicts. An event without a transaction advances the cursor, or reports the number of
    /// re-audit verdicts after a change or a reconnection.
    ///
    /// The stream reconnects for as long as it is polled, and neither repeats nor misses a
    /// transaction. It ends only after an error that is not [transient](ClientError::is_transient).
    pub fn stream_verdicts(
        &self,
        query: VerdictStreamQuery,
    ) -> BoxStream<'static, Result<Vec<VerdictEvent>, ClientError>> {
        self.stream_verdicts_with_failover([], query, false)
    }

    /// Like [`Self::stream_verdicts`], but waits instead of returning a transaction whose re-audit verdicts
    /// are `incomplete`.
    pub fn stream_complete_verdicts(
        &self,
        query: VerdictStreamQuery,
    ) -> BoxStream<'static, Result<Vec<VerdictEvent>, ClientError>> {
        self.stream_verdicts_with_failover([], query, true)
    }

    /// Like [`Self::stream_verdicts`] or, if `requires_complete`, like [`Self::stream_complete_verdicts`]. After
    /// each failure it continues at the next of this client and `others`, which may be of other members.
    pub fn stream_verdicts_with_failover<'a>(
        &'a self,
        others: impl IntoIterator<Item = &'a Self>,
        query: VerdictStreamQuery,
        requires_complete: bool,
    ) -> BoxStream<'static, Result<Vec<VerdictEvent>, ClientError>> {
        let follower = Follower {
            requires_complete,
            next_position: query.from,
            query,
            pending_positions: HashSet::default(),
            reader: None,
            incomplete_reader: None,
        };
        let mut retry_loop =
            RetryLoop::new(&self.transport, Routing::Sticky, IDLE_TIMEOUT, CallTimeout::Never);
        retry_loop.add_transports(others.into_iter().map(|it| it.transport.clone()));
        stream::try_unfold((follower, retry_loop), |(mut follower, mut retry_loop)| async move {
            loop {
                let events = retry_loop.run_operation(&mut follower).await?;
                if !events.is_empty() {
                    return Ok(Some((events, (follower, retry_loop))));
                }
            }
        })
        .boxed()
    }
}

struct Follower {
    requires_complete: bool,
    /// `query.from` is the last cursor.
    query: VerdictStreamQuery,
    /// The position after the highest that was reported.
    next_position: u64,
    /// The positions that were reported only as pending.
    pending_positions: HashSet<u64>,
    reader: Option<LineReader>,
    /// The first stream of the round from a process that may be behind.
    incomplete_reader: Option<LineReader>,
}

impl Operation for Follower {
    type Output = Vec<VerdictEvent>;

    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<Self::Output>, ClientError> {
        self.read_events(attempt).await.inspect_err(|error| {
            if error.is_transient() {
                tracing::warn!(%error, cursor = self.query.from, "resuming the verdict stream");
            }
        })
    }

    fn take_fallback(&mut self) -> Option<Self::Output> {
        self.reader = Some(self.incomplete_reader.take()?);
        Some(Vec::new())
    }
}

impl Follower {
    async fn read_events(
        &mut self,
        attempt: &Attempt,
    ) -> Result<Step<Vec<VerdictEvent>>, ClientError> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => {
                let target = format_target("/v1/verdicts/stream", &self.query);
                let response = attempt.send_request(&target, NDJSON, None).await?;
                if response.is_incomplete() {
                    if self.requires_complete {
                        return Err(ClientError::from_incomplete_response());
                    }
                    self.incomplete_reader.get_or_insert(LineReader::new(response));
                    return Ok(Step::Incomplete);
                }
                LineReader::new(response)
            }
        };
        let ended = || ClientError::Connection("the verdict stream ended".into());
        let mut events = reader.read_batch(attempt).await?.ok_or_else(ended)?;
        (self.reader, self.incomplete_reader) = (Some(reader), None);
        events.retain_mut(|event| self.record_event(event));
        Ok(Step::Done(events))
    }

    /// Removes from `event` a transaction that a resumed stream repeats, and returns whether the
    /// event still carries information.
    fn record_event(&mut self, event: &mut VerdictEvent) -> bool {
        event.transaction = event.transaction.take().filter(|transaction| {
            if transaction.position < self.next_position {
                return !transaction.is_pending()
                    && self.pending_positions.remove(&transaction.position);
            }
            self.next_position = transaction.position.saturating_add(1);
            if transaction.is_pending() {
                self.pending_positions.insert(transaction.position);
            }
            true
        });
        let previous_cursor = std::mem::replace(&mut self.query.from, event.cursor);
        event.transaction.is_some()
            || event.reaudit_verdict_count.is_some()
            || event.cursor != previous_cursor
    }
}
