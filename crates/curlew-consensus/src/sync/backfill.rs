//! Fills the gaps that a snapshot or a corrupt record leaves in the archive, newest first.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_crypto::Digest;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::mpsc;

use super::MAX_HISTORY_REQUESTS;
use crate::ConsensusError;
use crate::block::{Block, HashedBlock};
use crate::messages::{MAX_RESPONSE_ITEMS, Request, Response, TARGET_RESPONSE_BYTES};
use crate::node::Node;
use crate::storage::{Commit, Record, run_blocking};

/// A gap that no peer can fill is retried after the others.
const GAP_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than a response takes on a slow link, which a second copy would slow further.
const HEDGE_DELAY: Duration = Duration::from_millis(750);
/// A longer run of missing heights is filled as several gaps.
const MAX_GAP_LENGTH: u64 = 1 << 16;
/// How much longer than the fastest one a request may take. Consensus waits in the same queues.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);

/// Consecutive heights whose records are missing or corrupt.
struct Gap {
    heights: Range<u64>,
    /// The digest of the highest missing commit, or `None` until a later block is executed.
    commit_digest: Option<Digest>,
}

/// How many requests to keep in flight, and for how many heights each.
struct Window {
    request_count: usize,
    range_length: u64,
    /// A moving average, because neighbouring blocks can differ in size by any factor.
    record_bytes: usize,
    min_latency: Duration,
}

impl Window {
    fn new() -> Self {
        let record_bytes = TARGET_RESPONSE_BYTES;
        Self { request_count: 1, range_length: 1, record_bytes, min_latency: Duration::MAX }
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
        let record_count = TARGET_RESPONSE_BYTES.div_ceil(self.record_bytes.max(1));
        self.range_length = record_count.clamp(1, MAX_RESPONSE_ITEMS) as u64;
    }
}

pub async fn run_backfill(node: Arc<Node>) -> Result<(), ConsensusError> {
    loop {
        node.completeness.start_repair().await;
        let (mut end_height, mut is_complete) = (node.chain.get_executed_height() + 1, true);
        loop {
            let task_node = node.clone();
            let Some(gap) = run_blocking(move || find_gap(&task_node, end_height)).await? else {
                break;
            };
            end_height = gap.heights.start;
            is_complete &= fill_gap(&node, gap).await?;
        }
        if is_complete {
            node.completeness.finish_repair();
        } else {
            tokio::time::sleep(RETRY_DELAY).await;
            node.completeness.request_repair();
        }
    }
}

/// Returns the gap around the highest missing height below `end_height`. Corruption seldom ends at
/// the one record that was read, so the gap extends to the next intact record on either side.
fn find_gap(node: &Node, end_height: u64) -> io::Result<Option<Gap>> {
    let first_height = node.get_first_height();
    let Some(height) = node.archive.find_missing_height(first_height..end_height)? else {
        return Ok(None);
    };
    let read_or_remove = |height| match node.archive.read_record(height)? {
        Some((_, commit)) => Ok(Some(commit)),
        None => node.archive.remove(height).map(|()| None),
    };
    let (mut heights, mut commit_digest) = (height..height + 1, None);
    while commit_digest.is_none() && heights.end <= node.chain.get_executed_height() {
        commit_digest = read_or_remove(heights.end)?.map(|commit| commit.previous);
        heights.end += u64::from(commit_digest.is_none());
    }
    // At the limit, the removed height below the gap starts the next one.
    while heights.start > first_height
        && read_or_remove(heights.start - 1)?.is_none()
        && height - heights.start < MAX_GAP_LENGTH
    {
        heights.start -= 1;
    }
    Ok(Some(Gap { heights, commit_digest }))
}

/// Fills `gap` from the top, and returns whether the peers had all of it.
async fn fill_gap(node: &Arc<Node>, gap: Gap) -> io::Result<bool> {
    let (sender, mut receiver) = mpsc::channel(MAX_HISTORY_REQUESTS);
    // The responses that arrive during one sync of the archive share the next.
    let write = async {
        let mut responses = Vec::new();
        while receiver.recv_many(&mut responses, MAX_HISTORY_REQUESTS).await > 0 {
            let (node, history) = (node.clone(), Vec::from_iter(responses.drain(..).flatten()));
            run_blocking(move || node.archive.insert_history(&history)).await?;
        }
        Ok(())
    };
    Ok(tokio::try_join!(download_gap(node, gap, sender), write)?.0)
}

/// Sends the verified records of `gap` to `output`, and returns whether the peers had all of them.
///
/// Only the range above it authenticates a range. Ranges are requested ahead of that, and whatever
/// such a response lacks or falsifies is requested again with the digest at hand.
async fn download_gap(
    node: &Node,
    gap: Gap,
    output: mpsc::Sender<Vec<(Block, Commit)>>,
) -> io::Result<bool> {
    let Gap { heights: mut unrequested, commit_digest: Some(mut commit_digest) } = gap else {
        return Ok(false);
    };
    tracing::info!(chain_heights = ?unrequested, "fetching archive records from peers");
    let (mut window, mut requests) = (Window::new(), FuturesOrdered::new());
    loop {
        while requests.len() < window.request_count && !unrequested.is_empty() {
            let start = unrequested.end.saturating_sub(window.range_length).max(unrequested.start);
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
        let verify = move || Ok(verify_history(Response::Records(records), commit_digest));
        let mut prefetched = run_blocking(verify).await?;
        while !range.is_empty() {
            let history = match prefetched.take() {
                Some(history) => Some(history),
                None => fetch_range(node, &range, |it| verify_history(it, commit_digest)).await,
            };
            let Some(mut history) = history else { return Ok(false) };
            history.retain(|(_, commit)| range.contains(&commit.height));
            let (_, lowest) = history.last().expect("the first commit is the highest of `range`");
            (range.end, commit_digest) = (lowest.height, lowest.previous);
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
    let output = tokio::time::timeout(GAP_TIMEOUT, fetch).await.ok();
    if output.is_none() {
        tracing::warn!(chain_heights = ?range, "no peer has sent the missing archive records");
    }
    output
}

/// Returns the records of `response` if their commits are a hash chain from `commit_digest`.
fn verify_history(response: Response, mut commit_digest: Digest) -> Option<Vec<(Block, Commit)>> {
    let Response::Records(records) = response else { return None };
    let mut history = Vec::new();
    for record in records {
        let (block, commit) = (HashedBlock::new(record.block), record.commit?);
        if commit.compute_digest() != commit_digest || commit.block_digest != block.digest {
            return None;
        }
        commit_digest = commit.previous;
        history.push((block.block, commit));
    }
    (!history.is_empty()).then_some(history)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::Certification;

    #[test]
    fn window_grows_at_any_distance_and_shrinks_with_queueing() {
        let entries = vec![vec![0; TARGET_RESPONSE_BYTES / 8].into()];
        let block = Block { entries, ..Block::create_genesis(Digest([0; 32])) };
        let (mut window, records) = (Window::new(), [Record { block, commit: None }]);
        let round_trip = Duration::from_millis(300);
        (0..100).for_each(|_| window.handle_response(round_trip, &records));
        assert_eq!((window.request_count, window.range_length), (MAX_HISTORY_REQUESTS, 8));
        window.handle_response(round_trip + 2 * MAX_QUEUEING_DELAY, &records);
        assert_eq!(window.request_count, MAX_HISTORY_REQUESTS / 2);
    }

    #[test]
    fn history_with_a_changed_block_or_result_is_rejected() {
        let (mut records, mut previous) = (Vec::new(), Digest([0; 32]));
        for height in 1..=3 {
            let block = HashedBlock::new(Block::create_genesis(Digest([height as u8; 32])));
            let certification = Some(Certification {
                result_digest: previous,
                result: "result".into(),
                signature: curlew_beacon::BeaconSignature([0; 48]),
            });
            let commit = Commit { height, block_digest: block.digest, previous, certification };
            previous = commit.compute_digest();
            records.insert(0, Record { block: block.block, commit: Some(commit) });
        }
        let is_accepted = |change: fn(&mut Record)| {
            let mut records = records.clone();
            change(&mut records[2]);
            verify_history(Response::Records(records), previous).is_some()
        };
        assert!(is_accepted(|_| ()));
        assert!(!is_accepted(|record| record.block.entries.push("entry".into())));
        assert!(!is_accepted(|record| record.commit = None));
        assert!(!is_accepted(|record| {
            record.commit.as_mut().unwrap().certification.as_mut().unwrap().result.clear();
        }));
    }
}
