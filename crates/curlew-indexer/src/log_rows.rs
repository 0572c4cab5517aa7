//! Derives the rows of a gateway's index from the chunks of its member's log.

use std::collections::BTreeMap;
use std::io;

use curlew_crypto::Digest;
use curlew_messages::IndexSet;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::segment::{OrderingBlock, SettledBatch};
use curlew_rules::{BarReason, MemberId};
use curlew_segments::{MemberBatch, TaggedTransaction, create_data_error};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::index::{BatchOrigin, BatchRecord, Index, Row};
use crate::index_writer::build_own_rows;
use crate::{GroupRow, SessionId};

/// The nonce of each of one member's sessions, by number.
#[derive(Default)]
pub(crate) struct SessionNonces(pub(crate) BTreeMap<u64, Tag>);

impl SessionNonces {
    pub(crate) fn read(index: &Index, member: MemberId) -> io::Result<Self> {
        let rows = index.scan_sessions(member, 0);
        Ok(Self(rows.map_ok(|row| (row.id.number, row.id.nonce)).try_collect()?))
    }

    pub(crate) fn get_session(&self, number: u64) -> io::Result<SessionId> {
        let nonce = (self.0.get(&number))
            .ok_or_else(|| create_data_error(format!("no segment has session {number}")))?;
        Ok(SessionId { number, nonce: *nonce })
    }
}

/// The part of the member's log that an import has written.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LogProgress {
    /// The last block of the segment with the latest chunk.
    pub(crate) height: u64,
    /// The session of that chunk's last batch, which no other ledger has.
    pub(crate) session: Option<SessionId>,
    /// By first position, the batches whose barred transactions a later chunk or the summary names.
    unsettled_batches: BTreeMap<u64, (SessionId, Vec<TaggedTransaction>)>,
}

impl Stored<'_> for LogProgress {
    const FORMAT_VERSION: u8 = 1;
}

impl LogProgress {
    /// Starts with the chunks after `height`.
    pub(crate) fn from_height(height: u64) -> Self {
        Self { height, ..Self::default() }
    }

    /// Takes the next `batch` of the log, and returns its rows except [`build_batch_row`].
    pub(crate) fn add_batch(
        &mut self,
        member: MemberId,
        nonces: &SessionNonces,
        MemberBatch { first_position, session, transactions, result, .. }: MemberBatch,
    ) -> io::Result<Vec<Row>> {
        let session = nonces.get_session(session)?;
        let mut rows = Vec::from_iter(build_own_rows(session, first_position, &transactions));
        self.session = Some(session);
        self.unsettled_batches.entry(first_position).or_insert((session, transactions));
        if let Some(result) = result {
            rows.extend(self.build_group_rows(member, first_position, &result.exclusions.barred));
        }
        Ok(rows)
    }

    pub(crate) fn list_unsettled_batches(&self) -> Vec<u64> {
        self.unsettled_batches.keys().copied().collect()
    }

    /// Returns the rows of the batch at `first_position` that depend on which transactions are `barred`.
    pub(crate) fn build_group_rows(
        &mut self,
        member: MemberId,
        first_position: u64,
        barred: &[(BarReason, IndexSet)],
    ) -> Vec<Row> {
        let Some((session, transactions)) = self.unsettled_batches.remove(&first_position) else {
            return Vec::new();
        };
        let barred = barred.iter().flat_map(|(_, indices)| indices.iter()).collect();
        GroupRow::build_rows(member, session, first_position, &transactions, barred).collect()
    }
}

pub(crate) fn build_batch_row(member: MemberId, batch: &MemberBatch) -> Row {
    let MemberBatch { first_position, size, policy_version, session, is_orphaned, .. } = *batch;
    // The log has no draw. A query that needs one reads the batch from its segment.
    let (suspended, beacon) = (Vec::new(), Digest([0; _]));
    let block = OrderingBlock {
        height: 0,
        policy_version,
        roster_version: 0,
        suspended,
        beacon,
        time: None,
    };
    let (is_closed, result) = (batch.result.is_some(), batch.result.clone().unwrap_or_default());
    let settled = SettledBatch { first_position, size, member, block, lane: 0, result };
    let origin = Some(BatchOrigin { session, is_orphaned });
    BatchRecord { origin, is_closed, ..settled.into() }.to_row()
}
