//! Decodes each block once, when it arrives, and caches the parts that segments need.
//!
//! The executor has just verified the block's signatures, so they are in the signature cache.
//! At high rates a batch settles several segments after the one that ordered it, so each block has
//! records and votes for several segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use curlew_indexer::index::BatchRecord;
use curlew_messages::block::{Batch, BlockResult, Event, extract_records};
use curlew_messages::entry::{Entry, EntryBody, TransactionRecord};
use curlew_messages::{Network, codec};

use crate::block_source::{BlockSource, read_block, read_entries};
use crate::votes::EntryVotes;

/// The capacity of the cache, which one block may exceed. A block that does not fit is read again.
const MAX_CACHED_BYTES: usize = 256 << 20;

/// A batch with its records.
pub(crate) struct OrderedBatch {
    pub(crate) batch: Batch,
    pub(crate) records: Vec<TransactionRecord>,
}

/// What segments need of the entries of one block.
pub(crate) struct DecodedBlock {
    pub(crate) batches: Vec<Arc<OrderedBatch>>,
    /// The reports that have a vote and a valid signature.
    pub(crate) reports: Vec<EntryVotes>,
}

impl DecodedBlock {
    fn read(source: &dyn BlockSource, network: &Network, result: &BlockResult) -> io::Result<Self> {
        let entries = read_entries(source, result.header.height)?;
        let (mut batches, mut submissions) = (Vec::new(), BTreeSet::new());
        for event in &result.events {
            let Event::Ordered(batch) = event else { continue };
            submissions.extend(batch.parts.iter().map(|part| part.entry_index()));
            let records = extract_records(batch, &entries);
            let ordered = records.map(|records| OrderedBatch { batch: batch.clone(), records });
            batches.extend(ordered.map(Arc::new));
        }
        let others = (0..).zip(&entries).filter(|(index, _)| !submissions.contains(index));
        let decoded = Vec::from_iter(others.filter_map(|(_, it)| Some((decode_report(it)?, it))));
        let validities = Entry::verify_all(network, decoded.iter().map(|(entry, it)| (entry, *it)));
        let valid = decoded.into_iter().zip(validities).filter(|&(_, is_valid)| is_valid);
        let reports = valid.filter_map(|((entry, _), _)| EntryVotes::from_entry(entry)).collect();
        Ok(Self { batches, reports })
    }

    /// Drops the parts that concern none of the batches at `first_positions`.
    fn retain_batches(&mut self, first_positions: &BTreeSet<u64>) {
        self.batches.retain(|ordered| first_positions.contains(&ordered.batch.first_position));
        (self.reports)
            .retain(|report| report.votes().iter().any(|it| first_positions.contains(&it.batch)));
        self.batches.shrink_to_fit();
        self.reports.shrink_to_fit();
    }

    /// Returns the approximate size in memory.
    fn count_bytes(&self) -> usize {
        let batches = (self.batches.iter())
            .map(|ordered| size_of::<OrderedBatch>() + size_of_val(&ordered.records[..]));
        let reports = self.reports.iter().map(|votes| match votes {
            EntryVotes::Report(report, _) => {
                size_of_val(&report.votes[..]) + size_of_val(&report.acknowledgements[..])
            }
            EntryVotes::Relayed(signed) => {
                size_of_val(&**signed) + size_of_val(&signed.siblings[..])
            }
        });
        size_of::<Self>() + size_of_val(&self.reports[..]) + batches.chain(reports).sum::<usize>()
    }
}

/// Decodes the entry `bytes` if it has votes.
fn decode_report(bytes: &[u8]) -> Option<Entry> {
    let has_vote = |entry: &Entry| match &entry.body {
        EntryBody::Report(report) => !report.votes.is_empty(),
        body => matches!(body, EntryBody::RelayedVote(_)),
    };
    codec::decode(bytes).ok().filter(has_vote)
}

/// The blocks of the next segment, and the parts of earlier ones that concern unsettled batches. A hit
/// and a miss give the same segment.
#[derive(Default)]
pub(crate) struct BlockCache {
    /// The roster under which the cached reports were verified.
    network: Option<Arc<Network>>,
    /// The first positions of the batches that later segments settle.
    unsettled_batches: BTreeSet<u64>,
    /// The blocks with their events.
    unsettled_heights: BTreeSet<u64>,
    blocks: BTreeMap<u64, DecodedBlock>,
    byte_count: usize,
}

impl BlockCache {
    /// Returns the network at `roster_version`, and empties the cache if that version is new to it.
    pub(crate) fn select_network(
        &mut self,
        source: &dyn BlockSource,
        roster_version: u32,
    ) -> Option<Arc<Network>> {
        if self.network.as_ref().is_none_or(|it| it.roster_id().version != roster_version) {
            let network = source.get_network().to_version(roster_version).map(Arc::new);
            *self = Self { network, ..Self::default() };
        }
        self.network.clone()
    }

    /// Decodes the block of `result` if it may have records or votes, and the cache has room. A failure
    /// leaves the block to [`Self::visit_block`], which reports it.
    pub(crate) fn prefetch_block(&mut self, source: &dyn BlockSource, result: &BlockResult) {
        let height = result.header.height;
        let is_needed = |event: &Event| {
            matches!(event, Event::Ordered(_) | Event::Accepted { .. } | Event::Voted { .. })
        };
        if result.events.iter().any(is_needed)
            && let Some(network) = self.select_network(source, result.header.roster.version)
            && self.byte_count < MAX_CACHED_BYTES
            && !self.blocks.contains_key(&height)
            && let Ok(block) = DecodedBlock::read(source, &network, result)
        {
            self.byte_count += block.count_bytes();
            self.blocks.insert(height, block);
        }
    }

    /// Prepares for a segment that ends at the state of `batches`.
    pub(crate) fn start_segment(&mut self, batches: &[BatchRecord]) {
        let unsettled = batches.iter().filter(|batch| !batch.is_settled());
        self.unsettled_batches = unsettled.clone().map(|batch| batch.first_position).collect();
        self.unsettled_heights = unsettled.flat_map(|batch| &batch.heights).copied().collect();
    }

    /// Calls `visit` with the block at `height`, and then evicts its parts that concern no unsettled
    /// batch. The segment that settles a batch visits each of its blocks.
    pub(crate) fn visit_block(
        &mut self,
        source: &dyn BlockSource,
        network: &Network,
        height: u64,
        visit: impl FnOnce(&DecodedBlock),
    ) -> io::Result<()> {
        let cached = self.blocks.remove(&height).inspect(|it| self.byte_count -= it.count_bytes());
        let read = || DecodedBlock::read(source, network, &read_block(source, height)?.1.result);
        let block = cached.map_or_else(read, Ok)?;
        visit(&block);
        self.insert_block(height, block);
        Ok(())
    }

    /// Evicts the votes on settled batches from the blocks that the segment has not visited.
    pub(crate) fn finish_segment(&mut self) {
        self.byte_count = 0;
        for (height, block) in std::mem::take(&mut self.blocks) {
            self.insert_block(height, block);
        }
    }

    fn insert_block(&mut self, height: u64, mut block: DecodedBlock) {
        block.retain_batches(&self.unsettled_batches);
        let byte_count = block.count_bytes();
        if self.unsettled_heights.contains(&height)
            && self.byte_count + byte_count <= MAX_CACHED_BYTES
        {
            self.byte_count += byte_count;
            self.blocks.insert(height, block);
        }
    }
}
