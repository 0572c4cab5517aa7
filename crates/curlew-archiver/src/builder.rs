//! Builds one segment. Every honest ledger node gets the same header, so nothing here may depend on
//! time, on the node's progress, or on how its files are compressed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_indexer::replay::Replay;
use curlew_messages::block::{Event, Header};
use curlew_messages::certificate::VoteRequest;
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::reaudit::Recorded;
use curlew_messages::maintenance::{JobId, MaintenanceEvent};
use curlew_messages::segment::{
    Floor, MAX_SEGMENT_BLOCK_COUNT, SegmentEvent, SegmentHeader, hash_accumulator_leaf,
};
use curlew_segments::{BlobSource, History, Key, SegmentContent, TreeWriter, compress_blob};
use serde::{Deserialize, Serialize};

use crate::accumulator::{Accumulator, SegmentManifest, read_subtrees};
use crate::block_cache::BlockCache;
use crate::block_source::{BlockSource, create_absence_error, read_block, read_entries};
use crate::file::{SegmentFile, hash_content};
use crate::settlement::Settlement;

/// A segment ends with the block in which it reaches so many positions. It bounds the work for one
/// certificate.
const FULL_POSITION_COUNT: u64 = 1 << 17;
/// Or so many bytes of maintenance blocks, re-audit votes and sessions.
const FULL_RETAINED_BYTES: usize = 8 << 20;
/// What the index row of one session counts toward [`FULL_RETAINED_BYTES`].
const SESSION_ROW_BYTES: usize = 64;
/// Far more blocks than any job lasts. An upgrade can end a job without an event.
const MAX_JOB_BLOCK_COUNT: u64 = 1 << 18;

/// The time over which the ledger nodes spread the finishing of a full segment.
const MAX_SPREAD_MS: u64 = 4000;

/// The value of [`Key::ReauditVotes`].
#[derive(Serialize, Deserialize)]
pub(crate) struct RetainedEntries(pub(crate) Vec<Bytes>);

impl Stored<'_> for RetainedEntries {
    const FORMAT_VERSION: u8 = 1;
}

/// Returns the time over which the nodes finish a segment of `position_count` that took `age_ms` to fill.
/// A node that is catching up has no delay, and no node falls further behind with each segment.
fn compute_spread_ms(position_count: u64, age_ms: u64) -> u64 {
    (MAX_SPREAD_MS * position_count.min(FULL_POSITION_COUNT) / FULL_POSITION_COUNT).min(age_ms / 2)
}

/// A segment that is not finished. An error leaves it unusable.
pub(crate) struct SegmentBuilder {
    index: u64,
    previous: Option<History>,
    pub(crate) replay: Replay,
    writer: TreeWriter,
    retained_bytes: usize,
    /// [`SegmentManifest::reaudit_jobs`].
    reaudit_jobs: BTreeMap<JobId, u64>,
    opened_ms: u64,
    /// The header of the segment's last block, and when to finish the segment.
    pub(crate) ending: Option<(Header, u64)>,
}

impl SegmentBuilder {
    /// Starts the segment after `previous`, whose blobs are in `blobs`.
    pub(crate) fn open(
        now_ms: u64,
        previous: Option<SegmentHeader>,
        blobs: Arc<dyn BlobSource>,
    ) -> io::Result<Self> {
        let index = previous.map_or(0, |header| header.index + 1);
        let previous = previous.map(|header| History { header, source: blobs.clone() });
        let replay = Replay::open(previous.clone())?;
        let manifest = previous.as_ref().map(|it| it.require_value(Key::Segment(index - 1)));
        let reaudit_jobs =
            manifest.transpose()?.map(|it: SegmentManifest| it.reaudit_jobs).unwrap_or_default();
        Ok(Self {
            index,
            previous,
            replay,
            writer: TreeWriter::new(index, blobs),
            reaudit_jobs,
            retained_bytes: 0,
            opened_ms: now_ms,
            ending: None,
        })
    }

    /// The height of the next block.
    pub(crate) fn get_next_height(&self) -> u64 {
        self.replay.height() + 1
    }

    /// Adds the next block, and returns its header if it is the last of the segment.
    pub(crate) fn add_block(
        &mut self,
        source: &dyn BlockSource,
        block_cache: &mut BlockCache,
    ) -> io::Result<Option<Header>> {
        let height = self.get_next_height();
        let (signed, block) = read_block(source, height)?;
        let header = &block.result.header;
        let new_policy = header.policy.filter(|it| it.version != self.replay.policy_version());
        self.replay.apply_block(&block)?;
        block_cache.prefetch_block(source, &block.result);
        if let Some(version) = new_policy.map(|policy| policy.version) {
            let content = source.read_policy(version);
            let content =
                content.ok_or_else(|| create_absence_error(format!("policy {version}")))?;
            self.writer.insert(Key::Policy(version), content);
        }
        if block.result.get_maintenance_height() == height {
            self.retain_value(Key::MaintenanceBlock(height), signed.to_stored());
        }
        let claims = block.result.events.iter().filter_map(Event::get_claim);
        self.retained_bytes += SESSION_ROW_BYTES * claims.count();
        let recordings = block.result.events.iter().filter_map(Recorded::from_event);
        let vote_heights = recordings.flat_map(|it| &it.vote_heights);
        for &height in BTreeSet::from_iter(vote_heights) {
            if !self.writer.contains_key(Key::ReauditVotes(height)) {
                let mut entries = read_entries(source, height)?;
                entries.retain(|entry| VoteRequest::decode_vote(entry).is_some());
                self.retain_value(Key::ReauditVotes(height), RetainedEntries(entries).to_stored());
            }
        }
        for event in block.result.list_maintenance_events() {
            match *event {
                MaintenanceEvent::Reaudit(job, _) => {
                    _ = self.reaudit_jobs.entry(job).or_insert(height)
                }
                MaintenanceEvent::JobEnded(job) => _ = self.reaudit_jobs.remove(&job),
                _ => {}
            }
        }
        let (start_height, first_position) = self.get_start();
        let is_last = new_policy.is_some()
            || height - start_height >= MAX_SEGMENT_BLOCK_COUNT
            || header.next_position - first_position >= FULL_POSITION_COUNT
            || self.retained_bytes >= FULL_RETAINED_BYTES
            || block.result.events.contains(&Event::Segment(SegmentEvent::Ended));
        Ok(is_last.then_some(block.result.header))
    }

    /// Records that the segment ends with the block of `last`. The node with `rank` among `node_count`
    /// finishes it after a delay, so that few nodes are busy at a time.
    pub(crate) fn set_ending(&mut self, now_ms: u64, last: Header, rank: u64, node_count: u64) {
        let position_count = last.next_position - self.get_start().1;
        let spread_ms = compute_spread_ms(position_count, now_ms.saturating_sub(self.opened_ms));
        self.ending = Some((last, now_ms + spread_ms * rank / node_count));
    }

    /// Returns the file of the segment that ends with the block of `last`.
    pub(crate) fn finish(
        mut self,
        source: &dyn BlockSource,
        block_cache: &mut BlockCache,
        last: &Header,
    ) -> io::Result<SegmentFile> {
        let network = block_cache.select_network(source, last.roster.version);
        let network = network.ok_or_else(|| create_absence_error("the roster".into()))?;
        let (index, (_, first_position)) = (self.index, self.get_start());
        let mut batches = self.replay.export(&network, last.next_position, &mut self.writer)?;
        // A gateway that starts from the segment fetches the last block again.
        let mut max_floor = match batches.iter().find(|batch| !batch.is_settled()) {
            Some(batch) => Floor { height: batch.heights[0], position: batch.first_position },
            None => Floor { height: last.height, position: last.next_position },
        };
        // A job's votes precede the event that names their blocks.
        self.reaudit_jobs
            .retain(|_, start_height| last.height - *start_height < MAX_JOB_BLOCK_COUNT);
        max_floor.height = self.reaudit_jobs.values().copied().fold(max_floor.height, u64::min);
        block_cache.start_segment(&batches);
        batches.retain(|batch| batch.is_settled() || batch.first_position >= first_position);
        let settlement =
            Settlement::collect(source, block_cache, &network, batches, first_position)?;
        block_cache.finish_segment();
        let (previous, writer) = (self.previous.as_ref(), &mut self.writer);
        settlement.write_member_logs(writer, previous, last.height)?;
        let chunks = settlement.write_chunks(writer, index);
        let read_subtrees = |at| read_subtrees(previous.expect("segment 0 has no sibling"), at);
        let (subtrees, accumulator_root) = Accumulator { leaf_count: index, read_subtrees }
            .append_leaf(hash_accumulator_leaf(settlement.compute_batch_root()))?;
        let votes = settlement.votes.compress()?;
        // The compressed blobs reuse the memory of the records.
        drop(settlement);
        let manifest = SegmentManifest { subtrees, chunks, reaudit_jobs: self.reaudit_jobs };
        writer.insert(Key::Segment(index), manifest.to_stored());
        let SegmentContent { blobs, tree_root } =
            self.writer.finish(previous.map(|history| history.header.tree_root))?;
        let header = SegmentHeader {
            index,
            previous: previous.map(|history| history.header.compute_digest()),
            last_height: last.height,
            next_position: last.next_position,
            max_floor,
            content_digest: hash_content(blobs.iter().map(|(id, _)| id.digest)),
            tree_root,
            accumulator_root,
        };
        let blobs = blobs.into_iter().map(|(_, content)| compress_blob(&content)).collect();
        Ok(SegmentFile { header, votes, blobs })
    }

    /// Returns the last height before the segment, and its first position.
    fn get_start(&self) -> (u64, u64) {
        let header = self.previous.as_ref().map(|history| &history.header);
        header.map_or((0, 0), |header| (header.last_height, header.next_position))
    }

    fn retain_value(&mut self, key: Key<'_>, value: Vec<u8>) {
        self.retained_bytes += value.len();
        self.writer.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_follows_the_size_and_the_age_of_a_segment() {
        assert_eq!(compute_spread_ms(2 * FULL_POSITION_COUNT, 60_000), MAX_SPREAD_MS);
        assert_eq!(compute_spread_ms(FULL_POSITION_COUNT / 4, 60_000), MAX_SPREAD_MS / 4);
        assert_eq!(compute_spread_ms(FULL_POSITION_COUNT, 1300), 650);
        assert_eq!(compute_spread_ms(FULL_POSITION_COUNT, 0), 0);
    }
}
