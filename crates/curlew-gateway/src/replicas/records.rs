//! Fetches the records of the batches that the member's other replicas submit.
//!
//! Every replica indexes all of its member's payments, so that it can take over any shard at once.
//! The records arrive after their block: in the feed, they would delay this process's own deals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use curlew_indexer::index::UnindexedBatch;
use curlew_messages::block::collect_records;
use curlew_messages::entry::TransactionRecord;
use curlew_messages::message::{MAX_REQUESTED_ENTRY_COUNT, Message, Outbox};
use curlew_messages::{FirmId, NodeId};
use itertools::Itertools;

use super::ReplicaContext;
use crate::error::GatewayError;

/// The most blocks whose entries are requested from one ledger node at once.
const MAX_REQUESTED_BLOCK_COUNT: usize = 16;
/// After this long, the next ledger node is asked. A late reply still counts.
const REQUEST_TIMEOUT_MS: u64 = 600;

#[derive(Default)]
pub(super) struct RecordFetcher {
    pub connected_firms: BTreeSet<FirmId>,
    /// Selects the ledger node that is asked first.
    pub source_index: usize,
    /// By height, the ledger node and the time of each unanswered request.
    requests: BTreeMap<u64, (FirmId, u64)>,
    /// By batch, the verified records that wait for those of an earlier batch.
    received: BTreeMap<u64, Vec<TransactionRecord>>,
}

impl RecordFetcher {
    /// Requests the entries of those `batches` that were ordered below `end_height`. The blocks that exceed
    /// one ledger node's window go to the next, so no slow one sets the pace.
    pub(super) fn send_requests(
        &mut self,
        now_ms: u64,
        batches: &VecDeque<UnindexedBatch>,
        end_height: u64,
        outbox: &mut Outbox,
    ) {
        let Self { connected_firms, source_index, requests, received } = self;
        let missing = batches.iter().filter(|it| !received.contains_key(&it.batch.first_position));
        let missing = Vec::from_iter(missing);
        requests.retain(|height, _| missing.binary_search_by_key(height, |it| it.height).is_ok());
        while let Some(&(late_firm, _)) =
            requests.values().find(|&&(_, sent_ms)| now_ms >= sent_ms + REQUEST_TIMEOUT_MS)
        {
            *source_index = connected_firms.range(..=late_firm).count();
            requests.retain(|_, &mut (firm, _)| firm != late_firm);
        }
        let Some(first_index) = source_index.checked_rem(connected_firms.len()) else { return };
        // More than a third of the nodes include one that is not faulty.
        let max_source_count = connected_firms.len() / 3 + 1;
        let sources = connected_firms.iter().cycle().skip(first_index).take(max_source_count);
        for block in missing.chunk_by(|first, second| first.height == second.height) {
            let height = block[0].height;
            if requests.contains_key(&height) {
                continue;
            }
            let has_capacity = |&&firm: &&FirmId| {
                requests.values().filter(|it| it.0 == firm).count() < MAX_REQUESTED_BLOCK_COUNT
            };
            let Some(&source) = sources.clone().find(has_capacity).filter(|_| height < end_height)
            else {
                return;
            };
            requests.insert(height, (source, now_ms));
            let index_lists = block
                .iter()
                .map(|it| it.batch.parts.iter().map(|part| part.entry_index()).collect_vec());
            let join_lists = |first: Vec<_>, second: Vec<_>| match first.len() + second.len() {
                ..=MAX_REQUESTED_ENTRY_COUNT => Ok([first, second].concat()),
                _ => Err((first, second)),
            };
            for indices in index_lists.coalesce(join_lists) {
                outbox.send(NodeId::Ledger(source), &Message::GetEntries { height, indices });
            }
        }
    }
}

impl ReplicaContext<'_> {
    /// Verifies the `entries` of the block at `height`, and indexes complete batches in ledger order.
    pub(crate) fn handle_entries(
        &mut self,
        height: u64,
        entries: Vec<(u32, Bytes)>,
    ) -> Result<(), GatewayError> {
        let (entries, writer) = (BTreeMap::from_iter(entries), &mut self.ledger.index_writer);
        let received = &mut self.replicas.record_fetcher.received;
        for UnindexedBatch { batch, .. } in
            writer.cursor.unindexed_batches.iter().filter(|it| it.height == height)
        {
            if !received.contains_key(&batch.first_position)
                && let Some(records) = collect_records(batch, |index| entries.get(&index))
                && batch.matches_records(&records)
            {
                received.insert(batch.first_position, records);
            }
        }
        let previous_count = writer.cursor.unindexed_batches.len();
        while let Some(first) = writer.cursor.unindexed_batches.front().cloned()
            && let Some(records) = received.remove(&first.batch.first_position)
        {
            writer.cursor.unindexed_batches.pop_front();
            writer.add_records(first.session, &first.batch, &records);
        }
        if writer.cursor.unindexed_batches.len() < previous_count {
            writer.write_changes()?;
        }
        Ok(())
    }
}
