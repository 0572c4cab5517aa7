//! What a witness must remember across a restart, and the records of its log.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_messages::block::Acceptance;
use curlew_messages::codec::{self, DecodeError, Stored};
use curlew_messages::protocol::ProtocolVersion;
use curlew_messages::{IndexSet, NodeId};
use serde::{Deserialize, Serialize};

use super::stored_votes::{StoredVotes, VoteTable};

/// After this many bytes of records, the log is replaced by one record of what is still needed. If that
/// record was longer, as many bytes follow it first, so replacing costs a constant factor.
const MAX_LOG_BYTES: usize = 4 << 20;
/// The most evidence of one auditor that a witness keeps. A liar can acknowledge each transaction in an
/// entry of the largest size; an honest auditor needs about 400 bytes for an undecided batch.
const MAX_AUTHOR_BYTES: usize = 2 << 20;

/// A write to a witness's log.
pub struct LogWrite {
    /// The record to append and sync.
    pub record: Vec<u8>,
    /// Whether the earlier records can be deleted once this one is durable.
    pub replaces_log: bool,
}

impl LogWrite {
    /// Returns, by batch, the transactions for whose verdicts `record` has the votes.
    pub fn list_verdicts(&self) -> Result<BTreeMap<u64, IndexSet>, DecodeError> {
        let votes = Record::from_stored(&self.record)?.verdict_votes.0;
        Ok(votes.into_iter().map(|(batch, votes)| (batch, votes.indices)).collect())
    }
}

/// A signed report that was counted.
#[derive(Clone, Serialize, Deserialize)]
struct EvidenceEntry {
    author: NodeId,
    /// The batches that it was counted for.
    batches: Vec<u64>,
    bytes: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    evidence: Vec<EvidenceEntry>,
    receipts: BTreeMap<u64, Acceptance>,
    /// No batch up to this position gets another receipt. A restarted node executes blocks again,
    /// and in those a batch that it has sealed is not yet expiring.
    last_sealed_batch: u64,
    /// By batch, the votes that were confirmed, or that a gateway has asked the node to store.
    #[serde(with = "codec::since_v3")]
    verdict_votes: VoteTable,
    /// No batch up to this position gets another vote receipt.
    #[serde(with = "codec::since_v4")]
    last_vote_sealed_batch: u64,
    /// The log may lack the votes of the batches that were settled up to this block.
    #[serde(with = "codec::since_v4")]
    height: u64,
}

impl Stored<'_> for Record {
    const FORMAT_VERSION: u8 = 3;

    fn from_earlier_version(version: u8, record: &[u8]) -> Option<Result<Self, DecodeError>> {
        let protocol_version = match version {
            1 => ProtocolVersion::V2,
            2 => ProtocolVersion::V3,
            _ => return None,
        };
        Some(codec::with_fields_of(protocol_version, || codec::decode(record)))
    }
}

impl Record {
    fn retain_batches(&mut self, is_needed: impl Fn(u64) -> bool) {
        self.receipts.retain(|&batch, _| is_needed(batch));
        self.evidence.retain(|entry| entry.batches.iter().any(|&batch| is_needed(batch)));
    }

    fn append(&mut self, later: Self) {
        self.evidence.extend(later.evidence);
        self.receipts.extend(later.receipts);
        self.verdict_votes.0.extend(later.verdict_votes.0);
        self.last_sealed_batch = self.last_sealed_batch.max(later.last_sealed_batch);
        self.last_vote_sealed_batch = self.last_vote_sealed_batch.max(later.last_vote_sealed_batch);
        self.height = self.height.max(later.height);
    }
}

#[derive(Default)]
pub(super) struct Obligations {
    written: Record,
    unwritten: Record,
    /// The length of each author's evidence.
    author_bytes: BTreeMap<NodeId, usize>,
    /// The length of the record that last replaced the log, and of the later records.
    replacement_bytes: usize,
    log_bytes: usize,
}

impl Obligations {
    pub(super) fn load<'a>(
        records: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<Self, DecodeError> {
        let (mut written, mut log_bytes) = (Record::default(), 0);
        for record in records {
            written.append(Record::from_stored(record)?);
            log_bytes += record.len();
        }
        let mut obligations = Self { written, log_bytes, ..Self::default() };
        obligations.retain_batches(|_| true);
        Ok(obligations)
    }

    pub(super) fn retain_batches(&mut self, is_needed: impl Fn(u64) -> bool) {
        self.written.retain_batches(&is_needed);
        self.unwritten.retain_batches(&is_needed);
        self.author_bytes.clear();
        for entry in self.written.evidence.iter().chain(&self.unwritten.evidence) {
            *self.author_bytes.entry(entry.author).or_default() += entry.bytes.len();
        }
    }

    /// Whether a further entry of `author` with `byte_count` bytes may be counted.
    pub(super) fn has_capacity(&self, author: NodeId, byte_count: usize) -> bool {
        self.author_bytes.get(&author).unwrap_or(&0) + byte_count <= MAX_AUTHOR_BYTES
    }

    pub(super) fn add_evidence(&mut self, author: NodeId, bytes: Bytes, batches: Vec<u64>) {
        if !batches.is_empty() {
            *self.author_bytes.entry(author).or_default() += bytes.len();
            self.unwritten.evidence.push(EvidenceEntry { author, batches, bytes });
        }
    }

    pub(super) fn list_evidence(&self, batches: &[u64]) -> impl Iterator<Item = Bytes> {
        let entries = self.written.evidence.iter().chain(&self.unwritten.evidence);
        let needed =
            entries.filter(|entry| batches.iter().any(|batch| entry.batches.contains(batch)));
        needed.map(|entry| entry.bytes.clone())
    }

    pub(super) fn get_receipt(&self, batch: u64) -> Option<Acceptance> {
        self.unwritten.receipts.get(&batch).or(self.written.receipts.get(&batch)).copied()
    }

    /// Adds `receipt` and returns `true` if it names new transactions, the root of any earlier receipt
    /// for `batch`, and a batch that is not sealed.
    pub(super) fn add_receipt(&mut self, batch: u64, receipt: Acceptance) -> bool {
        let earlier = self
            .get_receipt(batch)
            .unwrap_or(Acceptance { indices: Default::default(), ..receipt });
        let is_added = earlier.proof_root == receipt.proof_root
            && !(receipt.indices - earlier.indices).is_empty()
            && batch > self.written.last_sealed_batch.max(self.unwritten.last_sealed_batch);
        if is_added {
            let indices = earlier.indices | receipt.indices;
            self.unwritten.receipts.insert(batch, Acceptance { indices, ..receipt });
        }
        is_added
    }

    pub(super) fn get_verdict_votes(&self, batch: u64) -> Option<&StoredVotes> {
        self.unwritten.verdict_votes.0.get(&batch).or(self.written.verdict_votes.0.get(&batch))
    }

    pub(super) fn set_verdict_votes(&mut self, batch: u64, votes: StoredVotes) {
        self.unwritten.verdict_votes.0.insert(batch, votes);
    }

    /// Deletes the votes that are not needed after the block at `height`.
    pub(super) fn retain_verdict_votes(&mut self, height: u64, is_needed: impl Fn(u64) -> bool) {
        self.unwritten.height = self.unwritten.height.max(height);
        for record in [&mut self.written, &mut self.unwritten] {
            record.verdict_votes.0.retain(|&batch, _| is_needed(batch));
        }
    }

    pub(super) fn add_seal(&mut self, batch: u64) {
        self.unwritten.last_sealed_batch = self.unwritten.last_sealed_batch.max(batch);
    }

    pub(super) fn add_vote_seal(&mut self, batch: u64) {
        self.unwritten.last_vote_sealed_batch = self.unwritten.last_vote_sealed_batch.max(batch);
    }

    pub(super) fn is_vote_sealed(&self, batch: u64) -> bool {
        batch <= self.written.last_vote_sealed_batch.max(self.unwritten.last_vote_sealed_batch)
    }

    /// Returns the latest block that has deleted votes from the log.
    pub(super) fn get_height(&self) -> u64 {
        self.written.height
    }

    pub(super) fn take_write(&mut self) -> LogWrite {
        let mut record = self.unwritten.to_stored();
        self.written.append(std::mem::take(&mut self.unwritten));
        self.log_bytes += record.len();
        let replaces_log = self.log_bytes > MAX_LOG_BYTES.max(self.replacement_bytes);
        if replaces_log {
            (record, self.log_bytes) = (self.written.to_stored(), 0);
            self.replacement_bytes = record.len();
        }
        LogWrite { record, replaces_log }
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;

    use super::*;

    const AUTHOR: NodeId = NodeId::Auditor(curlew_messages::genesis::AuditorId(0));

    fn create_receipt(root: u8, index: usize) -> Acceptance {
        Acceptance { proof_root: Digest([root; 32]), indices: [index].into_iter().collect() }
    }

    #[test]
    fn replacing_record_keeps_every_obligation_and_drops_the_rest() {
        let mut obligations = Obligations::load([]).unwrap();
        obligations.add_evidence(AUTHOR, Bytes::from_static(b"report"), vec![5, 20]);
        assert!(obligations.add_receipt(20, create_receipt(1, 0)));
        obligations.add_seal(10);
        assert!(!obligations.take_write().replaces_log);
        obligations.add_evidence(AUTHOR, vec![0; MAX_LOG_BYTES - 200].into(), vec![30]);
        assert!(!obligations.take_write().replaces_log);
        obligations.retain_batches(|batch| batch != 30);
        obligations.add_evidence(AUTHOR, vec![0; 200].into(), vec![40]);
        let LogWrite { record, replaces_log } = obligations.take_write();
        assert!(replaces_log && record.len() < 1000);

        let mut reloaded = Obligations::load([&record[..]]).unwrap();
        assert!(reloaded.list_evidence(&[20]).eq([&b"report"[..]]));
        assert!(!reloaded.add_receipt(10, create_receipt(1, 0)), "the batch is sealed");
        assert!(!reloaded.add_receipt(20, create_receipt(2, 1)), "the root differs");
        assert!(reloaded.add_receipt(20, create_receipt(1, 1)));
        assert_eq!(reloaded.get_receipt(20).unwrap().indices.len(), 2);
    }

    #[test]
    fn records_of_earlier_versions_are_read() {
        // No evidence, no receipt, 10 as the last sealed batch, and in version 2 no votes.
        for record in [&[1, 0, 0, 10][..], &[2, 0, 0, 10, 0]] {
            let mut obligations = Obligations::load([record]).unwrap();
            assert!(!obligations.add_receipt(10, create_receipt(1, 0)));
            assert!(obligations.add_receipt(11, create_receipt(1, 0)));
        }
    }

    #[test]
    fn bytes_written_are_proportional_to_the_evidence() {
        let (mut obligations, mut written_bytes) = (Obligations::default(), 0);
        for batch in 0..64 {
            obligations.add_evidence(AUTHOR, vec![0; 1 << 20].into(), vec![batch]);
            written_bytes += obligations.take_write().record.len();
        }
        assert!(written_bytes < 3 * (64 << 20), "{written_bytes} bytes");
    }
}
