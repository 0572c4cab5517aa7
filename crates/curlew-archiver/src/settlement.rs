//! Writes the batches of a segment: their results, their commitments, their tags and their votes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_crypto::merkle::MerkleTree;
use curlew_indexer::index::{BatchOrigin, BatchRecord};
use curlew_messages::Network;
use curlew_messages::codec::Stored;
use curlew_messages::segment::SettledBatch;
use curlew_segments::{
    BatchChunk, Commitments, History, Key, MemberBatch, MemberChunk, MemberLog, TaggedTransaction,
    TreeWriter, create_data_error,
};
use itertools::Itertools;

use crate::block_cache::{BlockCache, OrderedBatch};
use crate::block_source::BlockSource;
use crate::votes::{SegmentVotes, VoteCollector};

/// The batches that the blocks of one segment ordered or settled.
pub(crate) struct Settlement {
    batches: Vec<BatchRecord>,
    settled: Vec<SettledBatch>,
    /// The ordering and the records of each batch, by first position.
    orderings: BTreeMap<u64, Arc<OrderedBatch>>,
    /// The batches from this position on were ordered in the segment.
    first_position: u64,
    pub(crate) votes: SegmentVotes,
}

impl Settlement {
    /// Reads the records and the votes of `batches`, which are settled or start at or after
    /// `first_position`, from the blocks that have parts of their certificates.
    pub(crate) fn collect(
        source: &dyn BlockSource,
        block_cache: &mut BlockCache,
        network: &Network,
        batches: Vec<BatchRecord>,
        first_position: u64,
    ) -> io::Result<Self> {
        let settled = batches.iter().filter_map(BatchRecord::to_settled).collect_vec();
        let (mut votes, mut orderings) = (VoteCollector::new(&settled, network)?, BTreeMap::new());
        for &height in BTreeSet::from_iter(batches.iter().flat_map(|batch| &batch.heights)) {
            block_cache.visit_block(source, network, height, |block| {
                for ordered in &block.batches {
                    let position = ordered.batch.first_position;
                    if batches.binary_search_by_key(&position, |it| it.first_position).is_ok() {
                        orderings.insert(position, ordered.clone());
                    }
                }
                block.reports.iter().for_each(|report| votes.add_votes(report));
            })?;
        }
        if orderings.len() != batches.len() {
            return Err(create_data_error("the blocks lack the records of a batch"));
        }
        Ok(Self { votes: votes.finish()?, batches, settled, orderings, first_position })
    }

    /// Writes the chunks of segment `index`, and returns their last positions.
    pub(crate) fn write_chunks(&self, writer: &mut TreeWriter, index: u64) -> Vec<u64> {
        let write_chunk = |batches: &[SettledBatch]| {
            let chunk = BatchChunk::new(index, batches);
            let positions = chunk.positions();
            let records =
                batches.iter().flat_map(|batch| &self.orderings[&batch.first_position].records);
            let rows = records.map(|record| (record.terms, record.commitment));
            let commitments = Commitments::new(positions.start, rows);
            writer.insert(Key::Batches(positions.end - 1), chunk.to_stored());
            writer.insert(Key::Commitments(positions.end - 1), commitments.to_stored());
            positions.end - 1
        };
        BatchChunk::split_batches(&self.settled).map(write_chunk).collect()
    }

    /// Appends to the log of each member that has a batch.
    pub(crate) fn write_member_logs(
        &self,
        writer: &mut TreeWriter,
        previous: Option<&History>,
        last_height: u64,
    ) -> io::Result<()> {
        let mut by_member = BTreeMap::new();
        for (record, ordered) in self.batches.iter().zip(self.orderings.values()) {
            let OrderedBatch { batch, records } = &**ordered;
            let BatchRecord { first_position, policy_version, origin, .. } = *record;
            let BatchOrigin { session, is_orphaned } = origin.ok_or_else(|| {
                create_data_error(format!(
                    "batch {first_position} has changed after its settlement"
                ))
            })?;
            let transactions = (TaggedTransaction::list_batch(batch, records))
                .filter(|_| first_position >= self.first_position);
            by_member.entry(batch.member).or_insert_with(Vec::new).push(MemberBatch {
                first_position,
                size: records.len() as u16,
                policy_version,
                session,
                is_orphaned,
                transactions: transactions.collect(),
                result: record.to_settled().map(|settled| settled.result),
            });
        }
        for (member, batches) in by_member {
            let log = previous.map(|history| history.get_value(Key::MemberLog(member)));
            let mut log: MemberLog = log.transpose()?.flatten().unwrap_or_default();
            log.append(writer, member, last_height, &MemberChunk::new(&batches))?;
            writer.insert(Key::MemberLog(member), log.to_stored());
        }
        Ok(())
    }

    /// Returns the Merkle root of the settled batches.
    pub(crate) fn compute_batch_root(&self) -> Digest {
        let compute_leaf = |batch: &SettledBatch| {
            batch.compute_leaf(self.orderings[&batch.first_position].batch.commitment_root)
        };
        MerkleTree::new(self.settled.iter().map(compute_leaf).collect()).root()
    }
}
