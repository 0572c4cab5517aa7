//! The events of a verdict stream, derived from the backend's pages.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_api::{KEEP_ALIVE_INTERVAL, ListingFilter, VerdictEvent};
use futures::{Stream, StreamExt};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::verdicts::describe_transaction;
use crate::gateway::Gateway;
use crate::recency::View;
use crate::{BackendError, GatewayBackend, ListedTransaction, Page, RecencyQuery};

const PAGE_LENGTH: usize = 2048;

/// The stream sends no new transaction while this many are pending: 16 MiB of positions, and more
/// than 60 s of the network's peak traffic.
const MAX_PENDING_COUNT: usize = 1 << 21;

/// The shortest time between two reads of the pending transactions.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(10);

/// A recheck is followed by this multiple of its duration without one, so that a large backlog of
/// pending verdicts cannot make a stream occupy the backend.
const RECHECK_IDLE_FACTOR: u32 = 4;

const RECENCY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The position of one client in the listing.
pub(super) struct Follower<B> {
    gateway: Arc<Gateway<B>>,
    /// As of the stream's start.
    view: View,
    filter: ListingFilter,
    /// The first position that has not been read.
    next_position: u64,
    /// The positions that were sent as pending and that the recheck in progress has not reached.
    unchecked_positions: VecDeque<u64>,
    /// The other positions that were sent as pending. During a recheck they precede
    /// `unchecked_positions`. Both are ascending.
    pending_positions: VecDeque<u64>,
    /// The last count that was sent.
    reaudit_verdict_count: u64,
}

impl<B: GatewayBackend> Follower<B> {
    pub fn new(gateway: Arc<Gateway<B>>, view: View, from: u64, filter: ListingFilter) -> Self {
        Self {
            gateway,
            view,
            filter,
            next_position: from,
            unchecked_positions: VecDeque::new(),
            pending_positions: VecDeque::new(),
            reaudit_verdict_count: 0,
        }
    }

    /// Yields non-empty batches of events until the backend fails or stops. It also fails once the gateway
    /// loses the ledger, since keep-alives would then hide new transactions.
    pub fn into_stream(self) -> impl Stream<Item = Result<Vec<VerdictEvent>, BackendError>> {
        let (gateway, is_incomplete) = (self.gateway.clone(), self.view.is_incomplete());
        let watch_recency = async move {
            // An incomplete stream fails at the end of the listing.
            if is_incomplete {
                return std::future::pending().await;
            }
            loop {
                let view = gateway.open_view(RecencyQuery::Periodic).await;
                if let Err(error) = view.require_complete() {
                    return error;
                }
                tokio::time::sleep(RECENCY_CHECK_INTERVAL).await;
            }
        };
        async_stream::stream! {
            let mut batches = Box::pin(self.read_batches()).take_until(Box::pin(watch_recency));
            while let Some(batch) = batches.next().await {
                yield batch;
            }
            if let Some(error) = batches.take_result() {
                yield Err(error);
            }
        }
    }

    fn read_batches(mut self) -> impl Stream<Item = Result<Vec<VerdictEvent>, BackendError>> {
        async_stream::try_stream! {
            let mut changes = self.gateway.backend.watch_changes();
            let (mut recheck_time, mut keep_alive_time) = (Instant::now(), Instant::now());
            loop {
                if Instant::now() >= recheck_time {
                    // A change from here on wakes the wait below, whichever read has seen it.
                    changes.mark_unchanged();
                    let mut read_time = Duration::ZERO;
                    std::mem::swap(&mut self.unchecked_positions, &mut self.pending_positions);
                    while !self.unchecked_positions.is_empty() {
                        let start = Instant::now();
                        let events = self.recheck_page().await?;
                        read_time += start.elapsed();
                        if !events.is_empty() {
                            yield events;
                        }
                    }
                    recheck_time =
                        Instant::now() + MIN_RECHECK_INTERVAL.max(read_time * RECHECK_IDLE_FACTOR);
                }

                let previous_position = self.next_position;
                let mut events = self.read_new_page().await?;
                if events.is_empty() && Instant::now() >= keep_alive_time {
                    events.push(self.create_event(None));
                }
                if !events.is_empty() {
                    keep_alive_time = Instant::now() + KEEP_ALIVE_INTERVAL;
                    yield events;
                }
                if self.next_position == previous_position {
                    sleep_until(recheck_time).await;
                    if let Ok(Err(_)) = timeout_at(keep_alive_time, changes.changed()).await {
                        break;
                    }
                }
            }
        }
    }

    fn get_cursor(&self) -> u64 {
        let first_pending = self.pending_positions.front().or(self.unchecked_positions.front());
        first_pending.copied().unwrap_or(self.next_position)
    }

    fn create_event(&self, entry: Option<ListedTransaction>) -> VerdictEvent {
        let directory = &self.gateway.config.get_directory();
        let transaction = entry.map(|entry| describe_transaction(directory, &entry));
        VerdictEvent { cursor: self.get_cursor(), transaction, reaudit_verdict_count: None }
    }

    async fn list_page(&self, from: u64, limit: usize) -> Result<Page, BackendError> {
        // A backend that answers from memory never suspends this task.
        tokio::task::coop::consume_budget().await;
        self.gateway.read_page(&self.view, from, limit, ListingFilter::default()).await
    }

    /// Reads the transactions that follow those already sent.
    async fn read_new_page(&mut self) -> Result<Vec<VerdictEvent>, BackendError> {
        if self.pending_positions.len() >= MAX_PENDING_COUNT {
            return Ok(Vec::new());
        }
        let page = self.list_page(self.next_position, PAGE_LENGTH).await?;
        let mut events = Vec::new();
        for entry in page.transactions {
            self.next_position = entry.position + 1;
            if self.filter.matches(&entry) {
                if entry.is_pending() {
                    self.pending_positions.push_back(entry.position);
                }
                events.push(self.create_event(Some(entry)));
            }
        }
        self.next_position = self.next_position.max(page.next);
        let count = page.reaudit_verdict_count;
        if std::mem::replace(&mut self.reaudit_verdict_count, count) != count {
            events.push(VerdictEvent {
                reaudit_verdict_count: Some(count),
                ..self.create_event(None)
            });
        }
        Ok(events)
    }

    /// Reads the unchecked positions within one page of the first, and returns their new verdicts.
    async fn recheck_page(&mut self) -> Result<Vec<VerdictEvent>, BackendError> {
        let first = self.unchecked_positions[0];
        let count = self.unchecked_positions.partition_point(|p| p - first < PAGE_LENGTH as u64);
        let span = self.unchecked_positions[count - 1] - first + 1;
        let page = self.list_page(first, span as usize).await?;
        let mut entries = page.transactions.into_iter().peekable();
        let mut events = Vec::new();
        // At least `first` is consumed, even if the page is empty, so the recheck terminates.
        let end = page.next.max(first + 1);
        while let Some(position) = self.unchecked_positions.pop_front_if(|position| *position < end)
        {
            while entries.next_if(|entry| entry.position < position).is_some() {}
            match entries.next_if(|entry| entry.position == position && !entry.is_pending()) {
                Some(entry) => events.push(self.create_event(Some(entry))),
                None => self.pending_positions.push_back(position),
            }
        }
        Ok(events)
    }
}
