//! One member's tags and results in ledger order, from which its gateway rebuilds its index.
//!
//! In the main tree, each member's appends would rewrite a path in every segment. A log is instead a
//! list of perfect binary trees, one for each set bit of its length, so an append writes two small
//! nodes on average. Its nodes have the format of the main tree, and the same cursor reads them.
//!
//! The tags link a refused transaction to its retry, so each chunk is a blob that names its member, and
//! ledger nodes serve it to no other client.

use std::io::{self, Read};
use std::mem::take;
use std::ops::Range;

use curlew_messages::NodeId;
use curlew_messages::block::Batch;
use curlew_messages::codec::Stored;
use curlew_messages::entry::{Tag, TransactionRecord};
use curlew_messages::segment::{BatchResult, BlobId};
use curlew_rules::{MemberId, PublicTerms};
use itertools::izip;
use serde::{Deserialize, Serialize};

use crate::chunk::CompactResult;
use crate::history::drive_cursor;
use crate::tree::{Child, Entry};
use crate::{History, TreeCursor, TreeWriter, create_data_error, parse_value};

/// Precedes the member's index and the stored chunk. Other blobs start with a format version.
const CHUNK_PREFIX: &[u8] = b"\xffmember-log";

/// Whether a ledger node may serve the `compressed` blob to `peer`. It serves no malformed one.
pub fn may_read_blob(peer: NodeId, compressed: &[u8]) -> bool {
    let mut start = Vec::new();
    let length = zstd::Decoder::with_buffer(compressed)
        .and_then(|decoder| decoder.take(CHUNK_PREFIX.len() as u64 + 1).read_to_end(&mut start));
    match start.strip_prefix(CHUNK_PREFIX) {
        Some(&[member]) => peer.to_identity() == NodeId::Gateway(MemberId(member)),
        _ => length.is_ok_and(|length| length > 0),
    }
}

/// What a gateway needs of one of its transactions to detect a duplicate and to derive its opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedTransaction {
    /// The tag of the payment id.
    pub id_tag: Tag,
    /// The tag of the payment id and content.
    pub content_tag: Tag,
    /// The public part of the payment.
    pub terms: PublicTerms,
    /// The sequence number of the submission.
    pub sequence: u64,
}

impl TaggedTransaction {
    /// Returns the transactions of `batch`, given its `records`.
    pub fn list_batch(batch: &Batch, records: &[TransactionRecord]) -> impl Iterator<Item = Self> {
        records.iter().zip(batch.list_sequences()).map(|(record, sequence)| {
            let TransactionRecord { id_tag, content_tag, terms, .. } = *record;
            Self { id_tag, content_tag, terms, sequence }
        })
    }
}

/// A batch of the member that the blocks of one segment ordered, settled, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberBatch {
    /// The position of the first transaction.
    pub first_position: u64,
    /// The number of transactions.
    pub size: u16,
    /// The policy that they are audited under.
    pub policy_version: u64,
    /// The number of the submitting session.
    pub session: u64,
    /// Whether another gateway process of the member reported the failure of that session's process
    /// before the batch closed.
    pub is_orphaned: bool,
    /// The transactions, or none if an earlier segment has them.
    pub transactions: Vec<TaggedTransaction>,
    /// `None` if the batch is not settled.
    pub result: Option<BatchResult>,
}

/// The batches of one member in one segment, in columns. Positions and sequence numbers are
/// differences from the previous one.
#[derive(Default, Serialize, Deserialize)]
pub struct MemberChunk {
    position_deltas: Vec<u64>,
    sizes: Vec<u16>,
    states: Vec<BatchState>,
    sequence_deltas: Vec<i64>,
    terms: Vec<PublicTerms>,
    tags: Vec<[Tag; 2]>,
}

/// The fields of a [`MemberBatch`] that seldom differ from the previous one's.
#[derive(Serialize, Deserialize)]
struct BatchState {
    policy_version: u64,
    session: u64,
    is_orphaned: bool,
    has_transactions: bool,
    result: Option<CompactResult>,
}

impl Stored<'_> for MemberChunk {
    const FORMAT_VERSION: u8 = 1;
}

impl MemberChunk {
    /// Encodes `batches`, whose positions ascend.
    pub fn new(batches: &[MemberBatch]) -> Self {
        let (mut chunk, mut position, mut sequence) = (Self::default(), 0, 0);
        for batch in batches {
            chunk.position_deltas.push(batch.first_position - position);
            position = batch.first_position;
            chunk.sizes.push(batch.size);
            let result = batch.result.as_ref().map(|it| CompactResult::new(it, batch.size));
            let MemberBatch { policy_version, session, is_orphaned, .. } = *batch;
            let has_transactions = !batch.transactions.is_empty();
            chunk.states.push(BatchState {
                policy_version,
                session,
                is_orphaned,
                has_transactions,
                result,
            });
            for transaction in &batch.transactions {
                let delta = transaction.sequence.wrapping_sub(sequence).cast_signed();
                sequence = transaction.sequence;
                chunk.sequence_deltas.push(delta);
                chunk.terms.push(transaction.terms);
                chunk.tags.push([transaction.id_tag, transaction.content_tag]);
            }
        }
        chunk
    }

    /// Decodes a value of [`MemberLog::create_cursor`].
    pub fn from_blob(content: &[u8]) -> io::Result<Self> {
        match content.strip_prefix(CHUNK_PREFIX) {
            Some([_member, stored @ ..]) => parse_value(stored),
            _ => Err(create_data_error("a blob of a member's log lacks the chunk prefix")),
        }
    }

    /// Decodes the transactions of all batches.
    pub fn into_transactions(self) -> impl Iterator<Item = TaggedTransaction> {
        let mut sequence = 0u64;
        izip!(self.sequence_deltas, self.terms, self.tags).map(
            move |(delta, terms, [id_tag, content_tag])| {
                sequence = sequence.wrapping_add_signed(delta);
                TaggedTransaction { id_tag, content_tag, terms, sequence }
            },
        )
    }

    /// Decodes the batches.
    pub fn into_batches(mut self) -> impl Iterator<Item = MemberBatch> {
        let batches =
            izip!(take(&mut self.position_deltas), take(&mut self.sizes), take(&mut self.states));
        let (mut first_position, mut transactions) = (0, self.into_transactions());
        batches.map(move |(delta, size, state)| {
            let BatchState { policy_version, session, is_orphaned, has_transactions, result } =
                state;
            first_position += delta;
            let count = if has_transactions { size.into() } else { 0 };
            let transactions = transactions.by_ref().take(count).collect();
            let result = result.map(|result| result.into_result(size));
            MemberBatch {
                first_position,
                size,
                policy_version,
                session,
                is_orphaned,
                transactions,
                result,
            }
        })
    }
}

/// The head of one member's list of [`MemberChunk`]s.
#[derive(Default, Serialize, Deserialize)]
pub struct MemberLog {
    length: u64,
    /// A node with the root of the list without its last perfect tree, if any, and with that tree.
    root: Option<Entry>,
}

impl Stored<'_> for MemberLog {
    const FORMAT_VERSION: u8 = 1;
}

impl MemberLog {
    /// Appends the `chunk` of `member` in the segment that ends at `last_height`, once for each `writer`.
    pub fn append(
        &mut self,
        writer: &mut TreeWriter,
        member: MemberId,
        last_height: u64,
        chunk: &MemberChunk,
    ) -> io::Result<()> {
        let content = [CHUNK_PREFIX, &[member.0], &chunk.to_stored()].concat();
        let child = Child::Blob(writer.add_blob(content.into()));
        let mut tree = Entry { key: last_height.to_be_bytes().into(), child };
        for _ in 0..self.length.trailing_ones() {
            let root = self.get_root().ok_or_else(|| create_data_error("a log lacks a node"))?;
            let mut entries = writer.read_node(&root)?;
            tree = writer.add_node(entries.pop().into_iter().chain([tree]).collect());
            self.root = entries.pop();
        }
        self.root = Some(writer.add_node(self.root.take().into_iter().chain([tree]).collect()));
        self.length += 1;
        Ok(())
    }

    /// Returns a cursor over the chunks of the segments that end after `height`, if the log has any
    /// chunk.
    pub fn create_cursor(&self, height: u64) -> Option<TreeCursor> {
        let [start, end] = [height + 1, u64::MAX].map(|bound| bound.to_be_bytes().to_vec());
        Some(TreeCursor::new(self.get_root()?, start..end))
    }

    /// Returns the chunks of the segments that end in `heights`, each with that height.
    pub fn scan_chunks(
        &self,
        history: &History,
        heights: Range<u64>,
    ) -> impl Iterator<Item = io::Result<(u64, MemberChunk)>> + use<> {
        let [start, end] = [heights.start, heights.end].map(|bound| bound.to_be_bytes().to_vec());
        let cursor = self.get_root().map(|root| TreeCursor::new(root, start..end));
        let entries = cursor.map(|cursor| drive_cursor(cursor, history.source.clone()));
        entries.into_iter().flatten().map(|entry| {
            let (key, value) = entry?;
            Ok((Self::parse_height(&key)?, MemberChunk::from_blob(&value)?))
        })
    }

    /// Returns the last height of the segment whose chunk has `key` in a cursor.
    pub fn parse_height(key: &[u8]) -> io::Result<u64> {
        let bytes = key.try_into().map_err(|_| create_data_error("a chunk's key is no height"))?;
        Ok(u64::from_be_bytes(bytes))
    }

    fn get_root(&self) -> Option<BlobId> {
        let Child::Node(root) = self.root.as_ref()?.child else { return None };
        Some(root)
    }
}
