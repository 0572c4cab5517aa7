//! Fills the gaps that a snapshot or a corrupt record leaves in the archive, newest first.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;
use tokio::sync::mpsc;

use super::MAX_HISTORY_REQUESTS;
use super::history::{ChainItem, download_history};
use crate::ConsensusError;
use crate::block::{Block, HashedBlock};
use crate::messages::{Response, TARGET_RESPONSE_BYTES};
use crate::node::Node;
use crate::storage::{Commit, run_blocking};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A longer run of missing heights is filled as several gaps.
const MAX_GAP_LENGTH: u64 = 1 << 16;

/// Consecutive heights whose records are missing or corrupt.
struct Gap {
    heights: Range<u64>,
    /// The digest of the highest missing commit, or `None` until a later block is executed.
    commit_digest: Option<Digest>,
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
    let Gap { heights, commit_digest: Some(commit_digest) } = gap else { return Ok(false) };
    tracing::info!(chain_heights = ?heights, "fetching archive records from peers");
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
    let download = download_history(node, heights, commit_digest, TARGET_RESPONSE_BYTES, sender);
    Ok(tokio::try_join!(download, write)?.0)
}

impl ChainItem for (Block, Commit) {
    fn verify_chain(response: Response, digest: Digest) -> Option<Vec<Self>> {
        verify_history(response, digest)
    }

    fn get_link(&self) -> (u64, Digest) {
        (self.1.height, self.1.previous)
    }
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
    use crate::storage::{Certification, Record};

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
