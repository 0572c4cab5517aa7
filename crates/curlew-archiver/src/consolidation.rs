//! Replaces the votes in a stored segment with the auditors' endorsements.
//!
//! It only saves space: an auditor that does not answer keeps its votes, and is asked again by the next
//! scrub. Neither certification nor pruning waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use curlew_messages::message::{Message, Outbox};
use curlew_messages::report::RowVerdict;
use curlew_messages::segment::Endorsement;
use curlew_messages::{AuditorId, Network, NodeId};
use curlew_segments::History;

use crate::SegmentStore;
use crate::accumulator::read_chunks;
use crate::file::SegmentFile;
use crate::votes::SegmentVotes;

/// Votes that take no more bytes for each position are kept, which is the case at high rates.
const MAX_VOTE_BYTES_PER_POSITION: usize = 16;
/// How long the auditors have to answer.
const REPLY_TIMEOUT_MS: u64 = 2000;
/// The least time between two segments' requests, which keeps within the auditors' quota.
const REQUEST_INTERVAL_MS: u64 = 500;
/// The most segments that wait. The scrub finds the others.
const MAX_QUEUED_COUNT: usize = 4096;

/// Whether the votes of `file` are large for its `position_count` positions.
pub(crate) fn needs_consolidation(file: &SegmentFile, position_count: usize) -> bool {
    file.votes.len() > MAX_VOTE_BYTES_PER_POSITION * position_count
}

/// The latest unverified reply of each auditor, with the index of its segment.
pub(crate) type Inbox = BTreeMap<AuditorId, (u64, Endorsement)>;

impl SegmentStore {
    /// Takes the reply of `auditor` about segment `index`. It performs no I/O.
    pub fn add_endorsement(&self, auditor: AuditorId, index: u64, endorsement: Endorsement) {
        if endorsement.auditor == auditor {
            self.inbox.lock().insert(auditor, (index, endorsement));
        }
    }
}

/// A segment whose auditors have been asked.
struct Round {
    file: Arc<SegmentFile>,
    votes: SegmentVotes,
    /// The verdicts of each auditor that has yet to answer.
    awaited: BTreeMap<AuditorId, Vec<RowVerdict>>,
    has_changed: bool,
    deadline_ms: u64,
}

#[derive(Default)]
pub(crate) struct Consolidation {
    queue: BTreeSet<u64>,
    round: Option<Round>,
    next_round_ms: u64,
}

impl Consolidation {
    /// Queues the served segment `index`.
    pub(crate) fn add_segment(&mut self, index: u64) {
        self.queue.insert(index);
        if self.queue.len() > MAX_QUEUED_COUNT {
            self.queue.pop_first();
        }
    }

    pub(crate) fn advance(
        &mut self,
        now_ms: u64,
        store: &SegmentStore,
        network: &Network,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let replies = std::mem::take(&mut *store.inbox.lock());
        if let Some(round) = &mut self.round {
            replies.into_values().for_each(|(index, it)| round.add_reply(network, index, it));
        }
        let is_over = |round: &mut Round| round.awaited.is_empty() || now_ms >= round.deadline_ms;
        if let Some(Round { file, votes, has_changed: true, .. }) = self.round.take_if(is_over) {
            let file = SegmentFile { votes: votes.compress()?, ..Arc::unwrap_or_clone(file) };
            store.files.write_file(file.header.index, file.encode()?)?;
        }
        if self.round.is_none()
            && now_ms >= self.next_round_ms
            && let Some(index) = self.queue.pop_last()
            && let Some(file) = store.check_file(index, None)?
            && let Some(round) = Round::start(now_ms, Arc::new(file), network, outbox)?
        {
            (self.round, self.next_round_ms) = (Some(round), now_ms + REQUEST_INTERVAL_MS);
        }
        Ok(())
    }
}

impl Round {
    /// Sends the requests that would save space, if there are any.
    fn start(
        now_ms: u64,
        file: Arc<SegmentFile>,
        network: &Network,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Self>> {
        let header = file.header;
        let batches =
            read_chunks(&History { header, source: file.clone() }, header.index)?.concat();
        let position_count: usize = batches.iter().map(|batch| usize::from(batch.size)).sum();
        if !needs_consolidation(&file, position_count) {
            return Ok(None);
        }
        let (votes, mut awaited) = (SegmentVotes::decompress(&file.votes)?, BTreeMap::new());
        for (auditor, request) in votes.group_by_signer(&batches, network)? {
            if request.reports.len() > 1 && network.is_current(NodeId::Auditor(auditor)) {
                awaited.insert(auditor, request.verdicts.clone());
                outbox.send(
                    NodeId::Auditor(auditor),
                    &Message::GetEndorsement(header.index, request),
                );
            }
        }
        let deadline_ms = now_ms + REPLY_TIMEOUT_MS;
        let round = Self { file, votes, awaited, has_changed: false, deadline_ms };
        Ok(Some(round).filter(|round| !round.awaited.is_empty()))
    }

    fn add_reply(&mut self, network: &Network, index: u64, endorsement: Endorsement) {
        let verdicts =
            self.awaited.get(&endorsement.auditor).filter(|_| index == self.file.header.index);
        if verdicts.is_some_and(|verdicts| endorsement.verify(network, verdicts).is_ok()) {
            self.votes.insert_endorsement(endorsement);
            self.has_changed = true;
        }
        if index == self.file.header.index {
            self.awaited.remove(&endorsement.auditor);
        }
    }
}
