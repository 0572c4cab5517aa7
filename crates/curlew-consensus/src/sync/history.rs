//! Downloads a long run of executed blocks with concurrent requests, newest first.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use curlew_crypto::Digest;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::mpsc;

use super::MAX_HISTORY_REQUESTS;
use crate::messages::{MAX_RESPONSE_ITEMS, Request, Response, TARGET_RESPONSE_BYTES};
use crate::node::Node;
use crate::storage::{Record, run_blocking};

/// A download fails once no peer has sent a range for this long.
const RANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same on a slow link, on which the request for one large block can take 30 s.
const SLOW_RANGE_TIMEOUT: Duration = Duration::from_secs(40);
/// Longer than a response takes on a slow link, which a second copy would slow further.
const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// How much longer than the fastest one a request may take. Consensus waits in the same queues.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);

/// A verified record that has the digest of the one below it.
pub trait ChainItem: Sized + Send + 'static {
    /// Returns the records of `response` if there are any, and they are a hash chain from `digest`.
    fn verify_chain(response: Response, digest: Digest) -> Option<Vec<Self>>;

    /// Returns the height, and the digest of the previous item.
    fn get_link(&self) -> (u64, Digest);
}

/// How many requests to keep in flight, and for how many heights each.
struct Window {
    request_count: usize,
    /// A moving average, because neighbouring blocks can differ in size by any factor.
    record_bytes: usize,
    min_latency: Duration,
}

impl Window {
    fn new(record_bytes: usize) -> Self {
        Self { request_count: 1, record_bytes, min_latency: Duration::MAX }
    }

    fn handle_response(&mut self, latency: Duration, records: &[Record]) {
        self.min_latency = self.min_latency.min(latency);
        self.request_count = match latency - self.min_latency <= MAX_QUEUEING_DELAY {
            true => (self.request_count + 1).min(MAX_HISTORY_REQUESTS),
            false => self.request_count.div_ceil(2),
        };
        for record in records {
            self.record_bytes = (7 * self.record_bytes + record.count_payload_bytes()) / 8;
        }
    }

    fn get_range_length(&self) -> u64 {
        TARGET_RESPONSE_BYTES.div_ceil(self.record_bytes.max(1)).min(MAX_RESPONSE_ITEMS) as u64
    }
}

/// Sends the verified records of `heights` to `output`, highest first, and returns whether the peers had all of
/// them. The highest has `digest`, and `record_bytes` is an estimate of their size.
///
/// Only the range above it authenticates a range. Ranges are requested ahead of that, and whatever
/// such a response lacks or falsifies is requested again with the digest at hand.
pub async fn download_history<T: ChainItem>(
    node: &Node,
    heights: Range<u64>,
    mut digest: Digest,
    record_bytes: usize,
    output: mpsc::Sender<Vec<T>>,
) -> io::Result<bool> {
    let mut unrequested = heights;
    let (mut window, mut requests) = (Window::new(record_bytes), FuturesOrdered::new());
    loop {
        while requests.len() < window.request_count && !unrequested.is_empty() {
            let length = window.get_range_length().min(node.get_block_request_limit());
            let start = unrequested.end.saturating_sub(length).max(unrequested.start);
            let range = start..std::mem::replace(&mut unrequested.end, start);
            requests.push_back(async move {
                let started_at = Instant::now();
                let records = fetch_range(node, &range, |response| match response {
                    Response::Records(records) if !records.is_empty() => Some(records),
                    _ => None,
                });
                (records.await, started_at.elapsed(), range)
            });
        }
        let Some((records, latency, mut range)) = requests.next().await else { return Ok(true) };
        let Some(records) = records else { return Ok(false) };
        window.handle_response(latency, &records);
        let verify = move || Ok(T::verify_chain(Response::Records(records), digest));
        let mut prefetched = run_blocking(verify).await?;
        while !range.is_empty() {
            let history = match prefetched.take() {
                Some(history) => Some(history),
                None => fetch_range(node, &range, |it| T::verify_chain(it, digest)).await,
            };
            let Some(mut history) = history else { return Ok(false) };
            history.retain(|item| range.contains(&item.get_link().0));
            let lowest = history.last().expect("the first item is the highest of `range`");
            (range.end, digest) = lowest.get_link();
            output.send(history).await.expect("the receiver outlives the download");
        }
    }
}

async fn fetch_range<T>(
    node: &Node,
    range: &Range<u64>,
    validate: impl Fn(Response) -> Option<T>,
) -> Option<T> {
    let request = Request::History { height: range.end - 1, lowest_height: range.start };
    let fetch = node.fetch_with_hedge_delay(request, HEDGE_DELAY, validate);
    let timeout = if node.has_slow_link() { SLOW_RANGE_TIMEOUT } else { RANGE_TIMEOUT };
    let output = tokio::time::timeout(timeout, fetch).await.ok();
    if output.is_none() {
        tracing::warn!(chain_heights = ?range, "no peer has sent the missing archive records");
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::Block;

    #[test]
    fn window_grows_at_any_distance_and_shrinks_with_queueing() {
        let entries = vec![vec![0; TARGET_RESPONSE_BYTES / 8].into()];
        let block = Block { entries, ..Block::create_genesis(Digest([0; 32])) };
        let (mut window, records) =
            (Window::new(TARGET_RESPONSE_BYTES), [Record { block, commit: None }]);
        let round_trip = Duration::from_millis(300);
        (0..100).for_each(|_| window.handle_response(round_trip, &records));
        assert_eq!((window.request_count, window.get_range_length()), (MAX_HISTORY_REQUESTS, 8));
        window.handle_response(round_trip + 2 * MAX_QUEUEING_DELAY, &records);
        assert_eq!(window.request_count, MAX_HISTORY_REQUESTS / 2);
    }
}
