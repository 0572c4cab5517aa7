//! The verdict stream, with automatic resumption.

use std::sync::Arc;
use std::time::Duration;

use curlew_api::{
    INCOMPLETE_HEADER, KEEP_ALIVE_INTERVAL, NDJSON, Problem, ProblemKind, VerdictEvent,
    VerdictStreamQuery,
};
use foldhash::HashSet;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::time::{sleep, timeout};

use crate::failover::Routing;
use crate::lines::LineReader;
use crate::retry::Backoff;
use crate::transport::{Transport, format_target};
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
            transports: [self].into_iter().chain(others).map(|it| it.transport.clone()).collect(),
            next_position: query.from,
            query,
            pending_positions: HashSet::default(),
            reader: None,
        };
        stream::try_unfold(follower, |mut follower| async move {
            Ok(Some((follower.read_events().await?, follower)))
        })
        .boxed()
    }
}

struct Follower {
    /// The first is in use.
    transports: Vec<Arc<Transport>>,
    requires_complete: bool,
    /// `query.from` is the last cursor.
    query: VerdictStreamQuery,
    /// The position after the highest that was reported.
    next_position: u64,
    /// The positions that were reported only as pending.
    pending_positions: HashSet<u64>,
    reader: Option<LineReader>,
}

impl Follower {
    async fn read_events(&mut self) -> Result<Vec<VerdictEvent>, ClientError> {
        let mut backoff = Backoff::default();
        loop {
            let result = timeout(IDLE_TIMEOUT, self.read_chunk()).await;
            let idle_error = ClientError::Timeout { timeout: IDLE_TIMEOUT, last_error: None };
            match result.unwrap_or(Err(idle_error)) {
                Ok(events) if events.is_empty() => {}
                Ok(events) => return Ok(events),
                Err(error) if error.is_transient() => {
                    tracing::warn!(%error, cursor = self.query.from, "resuming the verdict stream");
                    self.transports.rotate_left(1);
                    sleep(backoff.compute_delay(&error)).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn read_chunk(&mut self) -> Result<Vec<VerdictEvent>, ClientError> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => {
                let target = format_target("/v1/verdicts/stream", &self.query);
                let response =
                    self.transports[0].send_request(Routing::Sticky, &target, NDJSON, None).await?;
                if self.requires_complete && response.headers().contains_key(INCOMPLETE_HEADER) {
                    let detail = "the gateway may lack the ledger's latest block";
                    let problem = Problem::new(ProblemKind::Unavailable, detail).into();
                    return Err(ClientError::Rejected { problem, retry_after: None });
                }
                LineReader::new(response)
            }
        };
        let ended = || ClientError::Connection("the verdict stream ended".into());
        let mut events = reader.read_batch().await?.ok_or_else(ended)?;
        self.reader = Some(reader);
        events.retain_mut(|event| self.record_event(event));
        Ok(events)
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
