//! The state machine that builds and reports segments, and scrubs the stored ones.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::entry::EntryBody;
use curlew_messages::history_query::HistoryReport;
use curlew_messages::message::Outbox;
use curlew_messages::segment::{MAX_UNCERTIFIED_COUNT, SegmentHeader, SegmentReport};
use curlew_messages::{FirmId, NodeId};
use curlew_timers::TimerTable;
use tracing::{error, warn};

use crate::block_cache::BlockCache;
use crate::builder::SegmentBuilder;
use crate::consolidation::{Consolidation, needs_consolidation};
use crate::history_queries::QueryResponder;
use crate::store::is_valid_file;
use crate::{BlockSource, SegmentStore};

/// How often a report is repeated until its segment is certified.
const REPORT_INTERVAL_MS: u64 = 2000;
/// The delay after a failure. Most failures end when a backfill does.
const RETRY_DELAY_MS: u64 = 1000;
/// A failure that lasts so long is logged, and again after each such time.
const WARNING_INTERVAL_MS: u64 = 60_000;
/// The scrub's rate, which is 16 MB/s.
const SCRUB_BYTES_PER_MS: usize = 16_000;
const SCRUB_PASS_INTERVAL_MS: u64 = 600_000;
/// A complete subject index is checked at this interval, and by each firm [`INDEX_PHASE_MS`] before the previous one.
const INDEX_INTERVAL_MS: u64 = 6000;
const INDEX_PHASE_MS: u64 = 500;

/// A segment that this node has built.
struct BuiltSegment {
    header: SegmentHeader,
    /// When to report it.
    report_ms: u64,
    /// Set from the file in memory, so that one with few votes is not read again.
    needs_consolidation: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// The next attempt to build after a failure.
    Retry,
    /// When a lasting failure to build is logged.
    Warning,
    /// The next step of the index of subjects.
    Index,
    /// The check of the next segment.
    Scrub,
}

/// The state machine. Its methods block on files and compute for long, so it needs its own thread.
pub struct Archiver {
    firm: FirmId,
    store: Arc<SegmentStore>,
    /// Whether `latest` has been compared with the ledger's state.
    has_started: bool,
    /// The segment on which the next one is built.
    latest: Option<SegmentHeader>,
    builder: Option<SegmentBuilder>,
    block_cache: BlockCache,
    /// The built segments that the store does not serve yet.
    unconfirmed: VecDeque<BuiltSegment>,
    timers: TimerTable<Timer>,
    consolidation: Consolidation,
    /// The segments that the scrub's pass has yet to check, modulo `scrubbed_count`.
    unscrubbed: Range<u64>,
    /// The number of segments at the start of that pass.
    scrubbed_count: u64,
    query_responder: QueryResponder,
    history_reports: Vec<HistoryReport>,
    outbox: Outbox,
}

impl Archiver {
    /// Creates the archiver of the ledger node of `firm`.
    pub fn new(firm: FirmId, store: Arc<SegmentStore>) -> Self {
        Self {
            firm,
            store,
            has_started: false,
            latest: None,
            builder: None,
            block_cache: BlockCache::default(),
            unconfirmed: VecDeque::new(),
            timers: TimerTable::default(),
            consolidation: Consolidation::default(),
            unscrubbed: 0..0,
            scrubbed_count: 0,
            query_responder: QueryResponder::default(),
            history_reports: Vec::new(),
            outbox: Outbox::default(),
        }
    }

    /// Does the work of at most one segment, and returns whether more work is ready.
    pub fn advance(&mut self, now_ms: u64, source: &dyn BlockSource) -> bool {
        // The ledger's state is not restored before the first height.
        if source.get_height() == 0 {
            return false;
        }
        let upkeep = (self.apply_certifications())
            .and_then(|()| self.scrub_segment(now_ms, source.get_height()))
            .and_then(|()| {
                let network = source.get_network();
                self.consolidation.advance(now_ms, &self.store, &network, &mut self.outbox)
            });
        if self.timers.is_running(Timer::Retry, now_ms) {
            return false;
        }
        let error = match upkeep.and_then(|()| self.build_segment(now_ms, source)) {
            Ok(has_built) => {
                self.timers.stop(Timer::Warning);
                self.answer_queries(now_ms, source);
                self.index_subjects(now_ms);
                return has_built;
            }
            Err(error) => error,
        };
        // A file that is not certified has no repair, so the builder returns to the served segment.
        self.latest = self.store.get_served_segment().map(|(_, segment)| segment.header);
        self.builder = None;
        self.timers.set(Timer::Retry, now_ms + RETRY_DELAY_MS);
        self.block_cache = BlockCache::default();
        self.timers.set_if_stopped(Timer::Warning, now_ms + WARNING_INTERVAL_MS);
        if self.timers.take_expired(Timer::Warning, now_ms) {
            warn!(%error, index = self.get_next_index(), "cannot build the next segment");
        }
        false
    }

    /// Returns the reports to sign and to submit.
    pub fn poll_entries(&mut self, now_ms: u64) -> Vec<EntryBody> {
        let certified_index = self.store.get_latest_segment().map(|(_, it)| it.header.index);
        let due = (self.unconfirmed.iter_mut()).filter(|built| {
            now_ms >= built.report_ms && Some(built.header.index) > certified_index
        });
        let create_report = |built: &mut BuiltSegment| {
            built.report_ms = now_ms + REPORT_INTERVAL_MS;
            let report = SegmentReport { firm: self.firm, header: built.header };
            EntryBody::SegmentReport(Box::new(report))
        };
        let history_reports = self.history_reports.drain(..).map(EntryBody::HistoryReport);
        due.map(create_report).chain(history_reports).collect()
    }

    /// Removes and returns the frames to send.
    pub fn poll_frames(&mut self) -> Vec<(NodeId, Bytes)> {
        self.outbox.take()
    }

    /// A builder has every executed block, unless its segment has ended.
    fn answer_queries(&mut self, now_ms: u64, source: &dyn BlockSource) {
        let Some(builder) = self.builder.as_ref().filter(|it| it.ending.is_none()) else { return };
        let (firm, queries) = (self.firm, self.store.list_history_queries());
        let answers = self.query_responder.answer_queries(now_ms, queries, &builder.replay, source);
        let reports =
            answers.into_iter().map(|(query, positions)| HistoryReport { firm, query, positions });
        self.history_reports.extend(reports);
    }

    /// Writes the next file of the subject index if one is due, at the rate of the scrub.
    fn index_subjects(&mut self, now_ms: u64) {
        if !self.timers.is_running(Timer::Index, now_ms)
            && self.store.is_complete()
            && let Some((index, history)) =
                self.store.subjects.as_ref().zip(self.store.get_history())
        {
            let phase_ms = now_ms + u64::from(self.firm.0) * INDEX_PHASE_MS;
            let pause_ms = match index.advance(&history) {
                Ok(Some(byte_count)) => (byte_count / SCRUB_BYTES_PER_MS) as u64,
                Ok(None) => INDEX_INTERVAL_MS - phase_ms % INDEX_INTERVAL_MS,
                Err(error) => {
                    warn!(%error, "cannot extend the subject index");
                    WARNING_INTERVAL_MS
                }
            };
            self.timers.set(Timer::Index, now_ms + pause_ms);
        }
    }

    fn get_next_index(&self) -> u64 {
        self.latest.map_or(0, |header| header.index + 1)
    }

    /// Serves the built segments that are certified. Where the node cannot or need not build the
    /// certified ones, it continues after the latest, and the backfill supplies the files.
    fn apply_certifications(&mut self) -> io::Result<()> {
        let certifications = self.store.list_certifications();
        for &certification in &certifications {
            let certified = certification.1.header;
            match self.unconfirmed.iter().find(|built| built.header.index == certified.index) {
                Some(built) if built.header == certified => {
                    self.store.set_served(certification);
                    while let Some(built) =
                        self.unconfirmed.pop_front_if(|built| built.header.index <= certified.index)
                    {
                        if built.needs_consolidation {
                            self.consolidation.add_segment(built.header.index);
                        }
                    }
                    if self.get_next_index() <= certified.index {
                        (self.latest, self.builder) = (Some(certified), None);
                    }
                }
                Some(_) => {
                    error!(
                        index = certified.index,
                        "the certified segment differs from this node's"
                    );
                    self.has_started = false;
                }
                None => {}
            }
        }
        if let Some(&certification @ (_, segment)) = certifications.last()
            && (!self.has_started
                || self.get_next_index() + MAX_UNCERTIFIED_COUNT <= segment.header.index
                || self.latest.map_or(1, |it| it.max_floor.height) < segment.floor.height)
        {
            self.store.adopt_segment(certification)?;
            (self.latest, self.builder) = (Some(segment.header), None);
            self.unconfirmed.clear();
            self.block_cache = BlockCache::default();
        }
        self.has_started = true;
        self.store.finish_check();
        Ok(())
    }

    /// Adds the available blocks to the next segment, and returns whether they have completed it.
    fn build_segment(&mut self, now_ms: u64, source: &dyn BlockSource) -> io::Result<bool> {
        let index = self.get_next_index();
        let certified_count = self.store.get_latest_segment().map_or(0, |it| it.1.header.index + 1);
        if index >= certified_count + MAX_UNCERTIFIED_COUNT {
            return Ok(false);
        }
        let mut builder = match self.builder.take() {
            Some(builder) => builder,
            None => SegmentBuilder::open(now_ms, self.latest, self.store.clone())?,
        };
        while builder.ending.is_none() && builder.get_next_height() <= source.get_height() {
            if let Some(last) = builder.add_block(source, &mut self.block_cache)? {
                let network = source.get_network();
                let rank = network.firms().position(|firm| firm == self.firm).unwrap_or(0);
                builder.set_ending(now_ms, last, rank as u64, network.firms().count() as u64);
            }
        }
        if let Some((last, _)) = builder.ending.take_if(|(_, due_ms)| now_ms >= *due_ms) {
            let file = builder.finish(source, &mut self.block_cache, &last)?;
            debug_assert!(is_valid_file(file.clone(), &source.get_network()));
            // A file from before a restart may already have endorsements.
            if self.store.read_file(index)?.is_none_or(|stored| stored.header != file.header) {
                self.store.files.write_file(index, file.encode()?)?;
            }
            let header = file.header;
            let first_position = self.latest.replace(header).map_or(0, |it| it.next_position);
            let needs_consolidation =
                needs_consolidation(&file, (header.next_position - first_position) as usize);
            self.unconfirmed.retain(|built| built.header.index < index);
            self.unconfirmed.push_back(BuiltSegment { header, report_ms: 0, needs_consolidation });
            return Ok(true);
        }
        self.builder = Some(builder);
        Ok(false)
    }

    /// Checks the next file. A pass starts at a segment that depends on `height`, so a node that
    /// restarts often still covers all of them.
    fn scrub_segment(&mut self, now_ms: u64, height: u64) -> io::Result<()> {
        let served = self
            .store
            .get_served_segment()
            .filter(|_| !self.timers.is_running(Timer::Scrub, now_ms));
        let Some(count) = served.map(|(_, segment)| segment.header.index + 1) else {
            return Ok(());
        };
        if self.unscrubbed.is_empty() {
            (self.unscrubbed, self.scrubbed_count) = (height..height + count, count);
        }
        let index = self.unscrubbed.next().expect("a pass has a segment") % self.scrubbed_count;
        let pause_ms = if self.unscrubbed.is_empty() { SCRUB_PASS_INTERVAL_MS } else { 0 };
        self.timers.set(Timer::Scrub, now_ms + pause_ms);
        if let Some(file) = self.store.check_file(index, None)? {
            let byte_count = file.votes.len() + file.blobs.iter().map(Bytes::len).sum::<usize>();
            let read_ms = (byte_count / SCRUB_BYTES_PER_MS) as u64;
            self.timers.set(Timer::Scrub, now_ms + pause_ms + read_ms);
            // Each position has 64 random bytes, so a smaller share of votes needs no second look.
            if 6 * file.votes.len() > byte_count {
                self.consolidation.add_segment(index);
            }
        }
        Ok(())
    }
}
