//! A ledger node's segments: which are certified, which are missing, and verified reads.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_indexer::index::Index;
use curlew_messages::block::{PolicyId, SignedResult};
use curlew_messages::history_query::HistoryQuery;
use curlew_messages::message::MAX_BLOCK_COUNT;
use curlew_messages::segment::{BlobId, CertifiedSegment, Floor, MAX_UNCERTIFIED_COUNT};
use curlew_messages::segment_requests::SubjectQuery;
use curlew_messages::{Network, NodeId};
use curlew_segments::{BlobSource, History, Key, may_read_blob, verify_blob};
use parking_lot::Mutex;

use crate::accumulator::read_chunks;
use crate::builder::RetainedEntries;
use crate::consolidation::Inbox;
use crate::file::{SegmentFile, read_blob};
use crate::proofs::ProofCache;
use crate::votes::SegmentVotes;
use crate::{MAX_FILE_BYTES, SegmentFiles, SubjectIndex};

/// A reply with so many bytes takes no further blob or block.
const FULL_REPLY_BYTES: usize = 4 << 20;

/// A certified segment, with the height of the block that certified it.
pub(crate) type Certification = (u64, CertifiedSegment);

#[derive(Default)]
struct State {
    /// The latest certifications, oldest first.
    certifications: VecDeque<Certification>,
    /// The segment up to which every file is present or is in `missing`.
    served: Option<Certification>,
    missing: BTreeSet<u64>,
    /// Whether the files have been compared with the ledger's state since the start.
    is_checked: bool,
    history_queries: Vec<HistoryQuery>,
}

/// Shared by the archiver, the server and the backfill. All reads block.
pub struct SegmentStore {
    pub(crate) files: Arc<dyn SegmentFiles>,
    state: Mutex<State>,
    pub(crate) proofs: ProofCache,
    pub(crate) inbox: Mutex<Inbox>,
    pub(crate) subjects: Option<SubjectIndex>,
}

/// A file from a peer, whose header is certified and whose content is unverified.
pub struct Download {
    file: SegmentFile,
    bytes: Bytes,
}

impl SegmentStore {
    /// Creates the store without reading `files`.
    pub fn new(files: Arc<dyn SegmentFiles>) -> Arc<Self> {
        Self::with_subjects(files, None)
    }

    /// Like [`Self::new`], with the index that the archiver fills and [`Self::find_chunks`] reads.
    pub fn with_subjects(
        files: Arc<dyn SegmentFiles>,
        subjects: Option<SubjectIndex>,
    ) -> Arc<Self> {
        let (state, proofs, inbox) = Default::default();
        Arc::new(Self { files, state, proofs, inbox, subjects })
    }

    /// Answers `query` about the log of `peer`, if that is a gateway and the node has indexed the query's segments.
    pub fn find_chunks(self: &Arc<Self>, peer: NodeId, query: &SubjectQuery) -> Option<Vec<u64>> {
        let NodeId::Gateway(member) = peer.to_identity() else { return None };
        self.subjects.as_ref()?.find_chunks(&self.get_history()?, member, query)
    }

    /// Records the latest certified segment of the ledger's state. It performs no I/O.
    pub fn set_latest_segment(&self, latest: Option<(u64, CertifiedSegment)>) {
        let certifications = &mut self.state.lock().certifications;
        if let Some(latest) = latest.filter(|latest| certifications.back() != Some(latest)) {
            certifications.push_back(latest);
            if certifications.len() as u64 > MAX_UNCERTIFIED_COUNT {
                certifications.pop_front();
            }
        }
    }

    /// Records the open `queries` of the ledger's state, which the archiver answers. It performs no I/O.
    pub fn set_history_queries(&self, queries: Vec<HistoryQuery>) {
        self.state.lock().history_queries = queries;
    }

    pub(crate) fn list_history_queries(&self) -> Vec<HistoryQuery> {
        self.state.lock().history_queries.clone()
    }

    /// Returns the latest certified segment, with the height of the block that certified it.
    pub fn get_latest_segment(&self) -> Option<(u64, CertifiedSegment)> {
        self.state.lock().certifications.back().copied()
    }

    /// Returns the floor in force.
    pub fn get_floor(&self) -> Floor {
        self.get_latest_segment().map(|(_, segment)| segment.floor).unwrap_or_default()
    }

    /// Returns `height` unless it is below the floor. A node serves no such block even if it still has it,
    /// so that all nodes answer alike.
    pub fn check_floor(&self, height: u64) -> Option<u64> {
        (height >= self.get_floor().height).then_some(height)
    }

    /// Whether the node holds every certified segment that it is not about to build from blocks.
    pub fn is_complete(&self) -> bool {
        self.get_prunable_height().is_some()
    }

    /// Returns the number of certified segments that the node has yet to download.
    pub fn count_missing_segments(&self) -> usize {
        self.state.lock().missing.len()
    }

    /// Returns the height below which the node may delete blocks: the floor, once its own segments
    /// replace them.
    pub fn get_prunable_height(&self) -> Option<u64> {
        let (floor, state) = (self.get_floor(), self.state.lock());
        let max_height = state.served.map_or(0, |(_, segment)| segment.header.max_floor.height);
        (state.is_checked && state.missing.is_empty() && floor.height <= max_height)
            .then_some(floor.height)
    }

    /// Returns the history of the latest segment that the node serves.
    pub fn get_history(self: &Arc<Self>) -> Option<History> {
        Some(History { header: self.get_served_segment()?.1.header, source: self.clone() })
    }

    /// Returns a prefix of the blobs `ids` that `peer` may read, compressed and unverified.
    pub fn read_compressed_blobs(&self, peer: NodeId, ids: &[BlobId]) -> Vec<Bytes> {
        let read = |id| read_blob(&*self.files, id).ok().filter(|blob| may_read_blob(peer, blob));
        fill_reply(ids.iter().map_while(read), Bytes::len)
    }

    /// Returns the next blocks with maintenance events after `after_height` that segments have.
    pub fn read_maintenance_blocks(self: &Arc<Self>, after_height: u64) -> Vec<SignedResult> {
        let key = Key::MaintenanceBlock(after_height.saturating_add(1));
        let history = self.get_history().filter(|it| after_height < it.header.last_height);
        let results = history.into_iter().flat_map(|history| history.scan_values(key));
        let results = results.take(MAX_BLOCK_COUNT).map_while(Result::ok);
        fill_reply(results, |signed: &SignedResult| signed.result.len())
    }

    /// Returns the entries of the block at `height` that hold votes of a recorded re-audit.
    pub fn read_reaudit_votes(self: &Arc<Self>, height: u64) -> Option<Vec<Bytes>> {
        Some(self.get_history()?.get_value::<RetainedEntries>(Key::ReauditVotes(height)).ok()??.0)
    }

    /// Returns the policy with the lowest version that is at least `version`, if segments have one.
    pub fn find_policy(self: &Arc<Self>, version: u64) -> io::Result<Option<PolicyId>> {
        match self.get_history() {
            Some(history) => Index::from_history(history).find_policy(version),
            None if self.state.lock().is_checked => Ok(None),
            None => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// Returns the content of a policy that [`Self::find_policy`] has returned.
    pub fn read_policy(self: &Arc<Self>, version: u64) -> Option<Bytes> {
        self.get_history()?.get_bytes(Key::Policy(version)).ok()?
    }

    /// Returns up to `max_length` bytes of the file of segment `index`, for a peer's backfill.
    pub fn read_file_range(&self, index: u64, offset: usize, max_length: usize) -> Bytes {
        self.files.read_range(index, offset, max_length).unwrap_or_default()
    }

    /// Returns the next segments to download, at most `limit`, newest first.
    pub fn list_missing_segments(&self, limit: usize) -> Vec<u64> {
        self.state.lock().missing.iter().rev().take(limit).copied().collect()
    }

    /// Takes peers' `files` for [`Self::list_missing_segments`], in that order. Returns `None` for a
    /// file whose header is wrong, or is authenticated only by such a file.
    pub fn check_headers(&self, files: Vec<(u64, Bytes)>) -> Vec<Option<Download>> {
        let mut next = None::<(u64, Option<Digest>)>;
        let check_header = |(index, bytes): (u64, Bytes)| {
            let expected = match next {
                Some((next_index, digest)) if next_index == index + 1 => digest,
                _ => self.find_header_digest(index),
            };
            let file = SegmentFile::decode(&bytes)?;
            (Some(file.header.compute_digest()) == expected).then(|| {
                next = Some((index, file.header.previous));
                Download { file, bytes }
            })
        };
        files.into_iter().map(check_header).collect()
    }

    /// Stores `download` if its blobs and its signatures are valid, and returns whether they are.
    pub fn insert_download(&self, download: Download, network: &Network) -> io::Result<bool> {
        let Download { file, bytes } = download;
        let header = file.header;
        if !is_valid_file(file, network) {
            return Ok(false);
        }
        self.files.write_file(header.index, bytes)?;
        // A node that has built a wrong segment may have built the previous one wrongly too.
        if let Some(index) = header.index.checked_sub(1) {
            self.check_file(index, header.previous)?;
        }
        self.state.lock().missing.remove(&header.index);
        Ok(true)
    }

    pub(crate) fn list_certifications(&self) -> Vec<Certification> {
        self.state.lock().certifications.iter().copied().collect()
    }

    /// Like [`Self::get_latest_segment`], among the segments that the node has built or is downloading.
    pub fn get_served_segment(&self) -> Option<(u64, CertifiedSegment)> {
        self.state.lock().served
    }

    /// Records that the files have been compared with the ledger's state.
    pub(crate) fn finish_check(&self) {
        self.state.lock().is_checked = true;
    }

    /// Serves a certified segment that this node has built on those that it serves.
    pub(crate) fn set_served(&self, certification: Certification) {
        self.state.lock().served = Some(certification);
    }

    /// Serves a certified segment, and has every file up to it downloaded unless it is present.
    pub(crate) fn adopt_segment(&self, certification: Certification) -> io::Result<()> {
        let header = certification.1.header;
        let mut present = BTreeSet::from_iter(self.files.list_files()?);
        if self.read_file(header.index)?.is_none_or(|file| file.header != header) {
            present.remove(&header.index);
        }
        let absent = Vec::from_iter((0..=header.index).filter(|index| !present.contains(index)));
        let mut state = self.state.lock();
        state.missing.extend(absent);
        state.served = Some(certification);
        Ok(())
    }

    /// Returns the file of the served segment `index`. If it is absent or corrupt, or its header does
    /// not have the `expected` digest, it is downloaded again.
    pub(crate) fn check_file(
        &self,
        index: u64,
        expected: Option<Digest>,
    ) -> io::Result<Option<SegmentFile>> {
        if self.state.lock().missing.contains(&index) {
            return Ok(None);
        }
        let file = (self.read_file(index)?)
            .filter(|file| expected.is_none_or(|digest| file.header.compute_digest() == digest));
        if file.is_none() {
            self.mark_missing(index);
        }
        Ok(file)
    }

    pub(crate) fn read_file(&self, index: u64) -> io::Result<Option<SegmentFile>> {
        let bytes = self.files.read_range(index, 0, MAX_FILE_BYTES)?;
        Ok(SegmentFile::decode(&bytes).filter(|file| file.header.index == index))
    }

    fn find_header_digest(&self, index: u64) -> Option<Digest> {
        match self.get_served_segment()?.1.header {
            latest if latest.index == index => Some(latest.compute_digest()),
            _ => self.check_file(index + 1, None).ok()??.header.previous,
        }
    }

    fn mark_missing(&self, index: u64) {
        let mut state = self.state.lock();
        if state.served.is_some_and(|(_, it)| index <= it.header.index)
            && state.missing.insert(index)
        {
            tracing::warn!(index, "a segment is missing or corrupt; fetching it from a peer");
        }
    }
}

impl BlobSource for SegmentStore {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        let id = &ids[0];
        let content = verify_blob(id, &read_blob(&*self.files, id)?).ok_or_else(|| {
            self.mark_missing(id.segment);
            let message = format!("the node has yet to restore segment {}", id.segment);
            io::Error::new(io::ErrorKind::NotFound, message)
        })?;
        Ok(vec![content])
    }
}

/// Whether `file`, whose header is trusted, has the header's blobs and 4 signatures on each verdict.
pub(crate) fn is_valid_file(file: SegmentFile, network: &Network) -> bool {
    let (header, votes) = (file.header, file.votes.clone());
    file.has_valid_blobs()
        && read_chunks(&History { header, source: Arc::new(file) }, header.index).is_ok_and(
            |chunks| {
                SegmentVotes::decompress(&votes)
                    .is_ok_and(|it| it.is_valid(&chunks.concat(), network))
            },
        )
}

/// Collects `items` until they have [`FULL_REPLY_BYTES`].
fn fill_reply<T>(items: impl Iterator<Item = T>, count_bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut byte_count = 0;
    let has_room = |item: &T| {
        byte_count += count_bytes(item);
        byte_count < FULL_REPLY_BYTES
    };
    itertools::Itertools::take_while_inclusive(items, has_room).collect()
}
