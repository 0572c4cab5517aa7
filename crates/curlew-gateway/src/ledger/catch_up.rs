//! Starts a gateway that is far behind the ledger from the latest certified segment.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use curlew_follower::FIRST_HEIGHT;
use curlew_indexer::index::SessionRow;
use curlew_indexer::skipped_log::SkippedLog;
use curlew_indexer::{Import, IndexWriter};
use curlew_messages::block::CertifiedEvent;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::segment::{BlobId, CertifiedSegment};
use curlew_messages::segment_requests::{SegmentReply, SegmentRequest};
use curlew_messages::shards::parse_session_nonce;
use curlew_messages::{FirmId, NodeId, ProtocolVersion};
use curlew_segments::verify_blobs;
use tracing::info;

use super::LedgerView;
use super::sessions::Session;
use crate::error::GatewayError;
use crate::keys::MemberKeys;

/// The most blocks of segments that an empty gateway replays.
const MAX_EMPTY_REPLAY_COUNT: u64 = 256;
/// The same for any other gateway. After an import, the index no longer answers for the earlier batches
/// of other members, so a short absence causes none.
const MAX_REPLAY_COUNT: u64 = 1024;
/// The same limit on the positions of those blocks, whose records the gateway downloads and verifies.
const MAX_REPLAY_POSITION_COUNT: u64 = 1 << 19;
/// After this long, the next ledger node is asked too. A late reply still counts.
const REQUEST_TIMEOUT_MS: u64 = 1000;
/// The longest wait of an empty index for the offers of `f + 1` ledger nodes.
const OFFER_TIMEOUT_MS: u64 = 3000;
/// The process's other queries count their request ids from 0.
const FIRST_REQUEST_ID: u64 = 1 << 63;

pub(crate) struct CatchUp {
    max_replay_count: u64,
    /// An index that lacks more positions skips the member's log.
    pub(crate) max_imported_position_count: u64,
    /// Whether the index may have a skipped log without which the process must not open a session.
    awaits_skipped_log: bool,
    /// Whether the index has rows of an unfinished import, so that it takes no block.
    is_required: bool,
    import: Option<Import>,
    connected_firms: BTreeSet<FirmId>,
    /// The ledger nodes that have named their latest segment, or said that they have none.
    answering_firms: BTreeSet<FirmId>,
    /// When the wait for `f + 1` of them ends. It starts with the beacon key.
    offer_deadline_ms: Option<u64>,
    /// Whether a tick has compared the index with their offers.
    has_compared_offers: bool,
    /// The unverified certification that each ledger node has shown since the last tick.
    offers: BTreeMap<FirmId, Box<CertifiedEvent>>,
    /// Selects the ledger node that is asked for blobs.
    source_index: usize,
    request_id: u64,
    /// The ledger nodes that owe a reply to that request. Any other could set the pace of the import, or
    /// occupy the gateway with decompression.
    asked_firms: BTreeSet<FirmId>,
    /// The blobs of that request and its deadline, if it was sent.
    request: Option<(Vec<BlobId>, u64)>,
}

impl CatchUp {
    pub(crate) fn new(writer: &IndexWriter, source_index: usize) -> Result<Self, GatewayError> {
        Ok(Self {
            max_replay_count: match writer.cursor.height {
                0 => MAX_EMPTY_REPLAY_COUNT,
                _ => MAX_REPLAY_COUNT,
            },
            max_imported_position_count: u64::MAX,
            awaits_skipped_log: true,
            is_required: writer.index().get_coverage()?.is_importing,
            import: None,
            connected_firms: BTreeSet::new(),
            answering_firms: BTreeSet::new(),
            offer_deadline_ms: None,
            has_compared_offers: false,
            offers: BTreeMap::new(),
            source_index,
            request_id: FIRST_REQUEST_ID,
            asked_firms: BTreeSet::new(),
            request: None,
        })
    }

    /// Whether the gateway must apply no block and open no session.
    pub(crate) fn is_importing(&self) -> bool {
        self.is_required
    }

    pub(crate) fn awaits_skipped_log(&self) -> bool {
        self.awaits_skipped_log
    }

    fn get_source(&self) -> Option<FirmId> {
        let index = self.source_index.checked_rem(self.connected_firms.len())?;
        self.connected_firms.iter().nth(index).copied()
    }

    /// Takes the claim of the ledger node of `firm` about its latest segment.
    pub(crate) fn add_offer(&mut self, firm: FirmId, certification: Box<CertifiedEvent>) {
        self.offers.insert(firm, certification);
    }
}

impl LedgerView {
    pub(crate) fn handle_catch_up_connection(
        &mut self,
        firm: FirmId,
        is_connected: bool,
        outbox: &mut Outbox,
    ) {
        if !is_connected {
            self.catch_up.connected_firms.remove(&firm);
        } else if self.catch_up.connected_firms.insert(firm) && self.session == Session::Opening {
            self.send_segment_request(firm, SegmentRequest::Latest, outbox);
        }
    }

    /// Returns whether `reply` has finished an import, which replaces the contents of the index.
    pub(crate) fn handle_segment_reply(
        &mut self,
        now_ms: u64,
        firm: FirmId,
        request_id: u64,
        reply: SegmentReply,
        outbox: &mut Outbox,
    ) -> Result<bool, GatewayError> {
        match reply {
            SegmentReply::Latest(event) => {
                self.catch_up.answering_firms.insert(firm);
                self.catch_up.offers.extend(event.map(|event| (firm, event)));
            }
            SegmentReply::Blobs(blobs)
                if request_id == self.catch_up.request_id
                    && self.catch_up.asked_firms.remove(&firm) =>
            {
                let was_importing = self.catch_up.is_importing();
                self.add_blobs(&blobs)?;
                // The node that was asked lacks the first blob, so the next tick asks another.
                if self.catch_up.get_source() == Some(firm)
                    && let Some((_, deadline_ms)) = &mut self.catch_up.request
                {
                    *deadline_ms = (now_ms + 1).min(*deadline_ms);
                }
                self.request_blobs(now_ms, outbox);
                return Ok(was_importing && !self.catch_up.is_importing());
            }
            _ => {}
        }
        Ok(false)
    }

    /// Starts an import if an offer calls for one, and repeats an overdue request.
    pub(crate) fn handle_catch_up_tick(
        &mut self,
        now_ms: u64,
        outbox: &mut Outbox,
    ) -> Result<(), GatewayError> {
        let (cursor, index) = (&self.index_writer.cursor, self.index_writer.index());
        if let Some(oldest) = cursor.unindexed_batches.front()
            && self.session != Session::Opening
            && oldest.height < index.get_coverage()?.get_floor().height
        {
            return Err(GatewayError::Pruned { height: oldest.height });
        }
        if self.follower.beacon_key().is_some() {
            let CatchUp { offer_deadline_ms, answering_firms, .. } = &mut self.catch_up;
            self.catch_up.has_compared_offers = answering_firms.len()
                > self.network.max_faulty_firm_count()
                || now_ms >= *offer_deadline_ms.get_or_insert(now_ms + OFFER_TIMEOUT_MS);
        }
        // After the import of a faulty node's early segment, the index would not be empty.
        if self.catch_up.import.is_none()
            && (self.height() > 0 || self.catch_up.has_compared_offers)
            && let Some(segment) = self.select_offer()?
        {
            let height = self.index_writer.cursor.get_indexed_height();
            if self.session != Session::Opening {
                return Err(GatewayError::Pruned { height });
            }
            info!(height, last_height = segment.header.last_height, "starting from a segment");
            let import = Import::start(self.index_writer.index().clone(), self.member, segment)?;
            // The later blocks, their roster and their policy arrive during the import.
            self.follower.restart_at(segment.header.last_height, outbox);
            (self.catch_up.import, self.catch_up.is_required) = (Some(import), true);
            self.catch_up.request = None;
        }
        self.request_blobs(now_ms, outbox);
        Ok(())
    }

    /// Whether the index is empty, and must stay so until the gateway knows whether it starts from a segment.
    pub(super) fn is_awaiting_offers(&self) -> bool {
        self.height() == 0
            && !self.catch_up.has_compared_offers
            && self.follower.count_outstanding_blocks() > MAX_EMPTY_REPLAY_COUNT
    }

    /// Whether `import` leaves the member's log to the background.
    fn may_skip_log(&self, import: &Import) -> bool {
        // The other replicas serve the member meanwhile.
        !self.is_replicated()
            && import.count_missing_positions() > self.catch_up.max_imported_position_count
            // After a rollback, release 0.4.0 would prefer the index's earlier attempts to the skipped ones.
            && (import.is_index_empty()
                || self.follower.network().member_version() >= ProtocolVersion::V5)
    }

    /// Ends the wait for a skipped log once it is imported, or if lookups of subjects can replace it.
    pub(crate) fn check_skipped_log(&mut self, keys: &MemberKeys) -> Result<(), GatewayError> {
        let index = self.index_writer.index();
        if self.catch_up.awaits_skipped_log {
            self.catch_up.awaits_skipped_log = match index.get_unimported_log()? {
                // An empty gateway learns the member version only from the blocks after its import.
                Some(log) => {
                    self.is_replicated()
                        || self.network.member_version() < ProtocolVersion::V4
                        || self.may_lack_group_key(&log, keys)?
                }
                None => false,
            };
        }
        Ok(())
    }

    /// Whether the unimported part of `log` can have what no lookup of a subject returns: a group that keeps a former
    /// key and takes further transactions, or a group whose key is missing.
    fn may_lack_group_key(
        &self,
        log: &SkippedLog,
        keys: &MemberKeys,
    ) -> Result<bool, GatewayError> {
        let index = self.index_writer.index();
        let sessions = index.scan_sessions(self.member, 0).collect::<Result<Vec<_>, _>>()?;
        let (current, former): (Vec<SessionRow>, Vec<_>) = (sessions.into_iter()).partition(|it| {
            parse_session_nonce(it.id.nonce).0 == parse_session_nonce(self.nonce).0
        });
        let rotation_position =
            current.iter().map(|it| it.first_position).min().unwrap_or(u64::MAX);
        let lacks_key =
            |it: &SessionRow| keys.find_session_key(&self.network, self.member, it.id).is_err();
        Ok(former.iter().any(lacks_key)
            || !former.is_empty() && log.has_open_date_before(index, rotation_position)?)
    }

    /// Returns the latest offered segment that is certified, and whose floor is past the index. Before
    /// the session opens, one that is far ahead counts too.
    fn select_offer(&mut self) -> Result<Option<CertifiedSegment>, GatewayError> {
        let CatchUp { offers, max_replay_count, is_required, .. } = &mut self.catch_up;
        let Some((_, verifier)) = self.follower.beacon_key().filter(|_| !offers.is_empty()) else {
            return Ok(None);
        };
        let height = self.index_writer.cursor.get_indexed_height();
        let position = self.index_writer.cursor.next_position;
        // The rows of an interrupted import are consistent only with that segment or a later one.
        let interrupted =
            self.index_writer.index().get_coverage()?.imported.filter(|_| *is_required);
        let is_needed = |it: &CertifiedSegment| match interrupted {
            Some(header) => it.header.index >= header.index,
            None => {
                self.session == Session::Opening
                    && (it.header.last_height > height + *max_replay_count
                        || it.header.next_position > position + MAX_REPLAY_POSITION_COUNT)
                    || it.floor.height > height.max(FIRST_HEIGHT)
            }
        };
        let needed = (std::mem::take(offers).into_values())
            .filter(|offer| CertifiedSegment::from_event(&offer.event).is_some_and(is_needed));
        let verified = needed.filter_map(|offer| CertifiedSegment::verify(&offer, verifier));
        Ok(verified.max_by_key(|segment| segment.header.index))
    }

    fn request_blobs(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let CatchUp { import, request, source_index, is_required, .. } = &mut self.catch_up;
        let is_awaited = request.as_ref().is_some_and(|&(_, deadline_ms)| now_ms < deadline_ms);
        if !*is_required || is_awaited || self.index_writer.index().is_buffer_full() {
            return;
        }
        *source_index += usize::from(request.is_some());
        let ids = import.as_ref().map(Import::list_missing_blobs);
        *request = Some((ids.clone().unwrap_or_default(), now_ms + REQUEST_TIMEOUT_MS));
        let Some(firm) = self.catch_up.get_source() else { return };
        self.catch_up.asked_firms.insert(firm);
        self.send_segment_request(
            firm,
            ids.map_or(SegmentRequest::Latest, SegmentRequest::Blobs),
            outbox,
        );
    }

    fn add_blobs(&mut self, blobs: &[Bytes]) -> Result<(), GatewayError> {
        let skips_log = self.catch_up.import.as_ref().is_some_and(|it| self.may_skip_log(it));
        let CatchUp {
            import: Some(import), request, request_id, asked_firms, source_index, ..
        } = &mut self.catch_up
        else {
            return Ok(());
        };
        let Some(contents) = request.as_ref().and_then(|(ids, _)| verify_blobs(ids, blobs)) else {
            return Ok(());
        };
        // A node that sends one blob at a time must not set the pace.
        let is_partial = request.take().is_some_and(|(ids, _)| contents.len() < ids.len());
        *source_index += usize::from(is_partial);
        *request_id += 1;
        asked_firms.clear();
        import.skips_log = skips_log;
        import.add_blobs(contents)?;
        if import.is_foreign() {
            return Err(GatewayError::ForeignIndex { height: self.height() });
        }
        if import.is_finished() {
            (self.catch_up.import, self.catch_up.is_required) = (None, false);
            self.catch_up.max_replay_count = MAX_REPLAY_COUNT;
            let index = self.index_writer.index().clone();
            self.catch_up.awaits_skipped_log = index.get_unimported_log()?.is_some();
            self.calendar = index.get_calendar()?;
            self.index_writer = IndexWriter::open(index)?;
            info!(height = self.height(), "the index has reached the end of the segment");
        }
        Ok(())
    }

    fn send_segment_request(&mut self, firm: FirmId, request: SegmentRequest, outbox: &mut Outbox) {
        let message = Message::SegmentRequest { request_id: self.catch_up.request_id, request };
        outbox.send(NodeId::Ledger(firm), &message);
    }
}
