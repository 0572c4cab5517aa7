//! The index of all members' public results: the latest segment, and the blocks after it in memory.
//!
//! Ledger nodes build the next segment from it, and an operator's command answers queries from it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_messages::Network;
use curlew_messages::block::CertifiedBlock;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::maintenance::day::Calendar;
use curlew_messages::segment::SegmentHeader;
use curlew_messages::shards::{SessionTable, ShardClaim};
use curlew_rules::MemberId;
use curlew_segments::{History, Key, TreeWriter, parse_value};
use serde::{Deserialize, Serialize};

use crate::VoidEvents;
use crate::coverage::RowKind;
use crate::holder_counts::write_holder_counts;
use crate::index::{BatchRecord, Cursor, Index, Table};
use crate::index_writer::IndexWriter;
use crate::memory_store::MemoryStore;
use crate::summary::Summary;

/// The value of [`Key::Summary`].
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexSummary {
    beacon: Option<Digest>,
    policy_version: u64,
    summary: Summary,
    pub(crate) unsettled_batches: Vec<BatchRecord>,
}

impl Stored<'_> for IndexSummary {
    const FORMAT_VERSION: u8 = 1;
}

impl IndexSummary {
    /// Returns the cursor after the last block of `header`, without what concerns one member.
    pub(crate) fn to_cursor(&self, header: &SegmentHeader) -> Cursor {
        let SegmentHeader { last_height: height, next_position, .. } = *header;
        let Self { beacon, policy_version, .. } = *self;
        Cursor {
            height,
            next_position,
            beacon,
            policy_version,
            summary: self.summary.clone(),
            ..Cursor::default()
        }
    }
}

/// The current sessions of one member, with their nonces.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CurrentSessions(pub(crate) SessionTable<Tag>);

impl Stored<'_> for CurrentSessions {
    const FORMAT_VERSION: u8 = 1;
}

impl CurrentSessions {
    fn build_key(member: MemberId) -> Vec<u8> {
        [&b"sessions"[..], &[member.0]].concat()
    }

    pub(crate) fn read(index: &Index, member: MemberId) -> io::Result<Self> {
        Ok(index.get_row(Table::Progress, &Self::build_key(member))?.unwrap_or_default())
    }
}

/// The index after consecutive blocks that follow a segment.
pub struct Replay {
    base: Option<History>,
    /// The rows that the blocks have written, and the unsettled batches of `base`.
    store: Arc<MemoryStore>,
    index_writer: IndexWriter,
    calendar: Calendar,
}

impl Replay {
    /// Starts after the last block of `base`, or else before the first block.
    pub fn open(base: Option<History>) -> io::Result<Self> {
        let store = Arc::<MemoryStore>::default();
        let (mut index, mut unsettled_batches) = (Index::new(store.clone()), Vec::new());
        if let Some(history) = &base {
            let summary: IndexSummary = history.require_value(Key::Summary)?;
            let rows = summary.unsettled_batches.iter().map(BatchRecord::to_row);
            index.write(rows.chain([summary.to_cursor(&history.header).to_row()]).collect())?;
            (index, unsettled_batches) =
                (index.with_base(history.clone()), summary.unsettled_batches);
        }
        let calendar = index.get_calendar()?;
        let index_writer = IndexWriter::open_with_batches(index, unsettled_batches)?;
        Ok(Self { base, store, index_writer, calendar })
    }

    /// The history before the applied blocks.
    pub fn base(&self) -> Option<&History> {
        self.base.as_ref()
    }

    /// The index of all history up to [`Self::height`].
    pub fn index(&self) -> &Index {
        self.index_writer.index()
    }

    /// The voids of the applied blocks whose windows are open.
    pub fn void_events(&self) -> &VoidEvents {
        &self.index_writer.void_events
    }

    /// The height of the last block.
    pub fn height(&self) -> u64 {
        self.index_writer.cursor.height
    }

    /// The totals up to that block.
    pub fn summary(&self) -> &Summary {
        &self.index_writer.cursor.summary
    }

    /// The version of that block's policy, or 0.
    pub fn policy_version(&self) -> u64 {
        self.index_writer.cursor.policy_version
    }

    /// Whether one of `positions` is in a batch that is ordered and not closed.
    pub fn has_open_batch(&self, positions: Range<u64>) -> bool {
        self.index_writer.find_open_positions(positions).is_some()
    }

    /// Applies the next block.
    pub fn apply_block(&mut self, block: &CertifiedBlock) -> io::Result<()> {
        for (index, event) in block.result.events.iter().enumerate() {
            if let Some(event) = event.as_maintenance() {
                self.index_writer.apply_maintenance_event(
                    &mut self.calendar,
                    block,
                    index,
                    event,
                )?;
            } else if let Some(claim) = event.get_claim() {
                self.apply_claim(&claim)?;
            }
            self.index_writer.apply_event(block, event)?;
        }
        self.index_writer.finish_block(block);
        self.index_writer.write_changes()
    }

    /// Writes what the blocks have changed to the next segment, except for the batches, which it
    /// returns in ledger order. `network` and `next_position` are those of the last block.
    pub fn export(
        self,
        network: &Network,
        next_position: u64,
        writer: &mut TreeWriter,
    ) -> io::Result<Vec<BatchRecord>> {
        let open_positions = self.index_writer.find_open_positions(0..next_position);
        let closed_end = open_positions.map_or(next_position, |open| open.start);
        let block_count = self.height() - self.base().map_or(0, |it| it.header.last_height);
        write_holder_counts(self.index(), self.base(), network, block_count, closed_end, writer)?;
        let mut batches = Vec::<BatchRecord>::new();
        for ((table, key), value) in std::mem::take(&mut *self.store.lock_rows()) {
            match RowKind::from_key(table, &key) {
                _ if table == Table::Batches => batches.push(parse_value(&value)?),
                RowKind::State => writer.insert(Key::StateRow(table as u8, &key), value),
                RowKind::Bulk => writer.insert(Key::BulkRow(table as u8, &key), value),
                RowKind::Local => {}
            }
        }
        let Cursor { beacon, policy_version, summary, .. } = self.index_writer.cursor;
        let unsettled_batches = batches.iter().filter(|it| !it.is_settled()).cloned().collect();
        let summary = IndexSummary { beacon, policy_version, summary, unsettled_batches };
        writer.insert(Key::Summary, summary.to_stored());
        Ok(batches)
    }

    /// Does for any member what a gateway does for its own.
    fn apply_claim(&mut self, claim: &ShardClaim) -> io::Result<()> {
        let opening = claim.opening;
        let mut sessions = CurrentSessions::read(self.index(), opening.member)?;
        sessions.0.open_session(opening.session, claim.shards, opening.nonce);
        let key = CurrentSessions::build_key(opening.member);
        self.index().write(vec![(Table::Progress, key, sessions.to_stored())])?;
        let orphaned = (self.index_writer.list_unclosed_batches())
            .filter(|batch| batch.member == opening.member)
            .filter(|batch| batch.get_open_session().is_some_and(|it| claim.orphans_session(it)));
        for batch in Vec::from_iter(orphaned.map(|batch| batch.first_position)) {
            self.index_writer.orphan_batch(batch)?;
        }
        Ok(())
    }
}
