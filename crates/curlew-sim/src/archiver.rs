//! Drives the ledger nodes' archivers and their backfill in virtual time.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_archiver::{BlockSource, MAX_FILE_BYTES, MemoryFiles, SegmentStore};
use curlew_history::{Event, Promise};
use curlew_indexer::index::Index;
use curlew_ledger::server::{Archive, EntrySource, Host};
use curlew_messages::block::SignedResult;
use curlew_messages::certificate::TransactionCertificate;
use curlew_messages::segment::{BlobId, CertifiedSegment, Floor};
use curlew_messages::{FirmId, Network, NodeId};
use curlew_segments::BlobSource;
use futures::FutureExt;
use rand::seq::IteratorRandom;

use crate::ledger_host::SimulatedHost;
use crate::{Invariant, Simulation};

struct ArchiverSource<'a>(&'a SimulatedHost);

impl BlockSource for ArchiverSource<'_> {
    fn get_height(&self) -> u64 {
        self.0.get_height()
    }

    fn get_network(&self) -> Arc<Network> {
        self.0.get_network()
    }

    fn read_signed_result(&self, height: u64) -> Option<SignedResult> {
        self.0.read_signed_result(height).now_or_never()?
    }

    fn read_entries(&self, height: u64) -> Option<Vec<Bytes>> {
        self.0.read_entries(height).now_or_never()?
    }

    fn read_policy(&self, version: u64) -> Option<Bytes> {
        self.0.read_policy(version)
    }
}

/// The files of all ledger nodes, which a reader reaches without delay. They include the backups of segments
/// that were lost beyond the promised bound, so a missing segment is a loss within it.
struct AllSegments(Vec<Arc<SegmentStore>>);

impl BlobSource for AllSegments {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        let contents = self.0.iter().find_map(|store| store.read_blobs(ids).ok());
        contents.ok_or_else(|| io::Error::other(format!("segment {} is lost", ids[0].segment)))
    }
}

impl Simulation {
    /// Returns the certificate of `position` from the segments of any running ledger node.
    pub fn create_segment_certificate(&self, position: u64) -> Option<TransactionCertificate> {
        self.servers.values().find_map(|node| {
            let segments = node.server.host().segments();
            let (height, segment) = segments.get_served_segment()?;
            let block = &self.blocks()[height as usize - 1].certified;
            let mut events = block.result.events.iter();
            let event = block.prove_event(
                events.position(|it| CertifiedSegment::from_event(it) == Some(&segment))?,
            );
            let proof = segments.prove_verdict(
                &event,
                position,
                self.network(),
                self.fixture.beacon.certificate(),
            )?;
            Some(proof.into_certificate(self.network(), position).expect("the proof is valid"))
        })
    }

    /// Requires a certified segment to cover every block so far, if the ledger nodes build segments.
    pub(crate) fn wait_for_segments(&mut self) {
        let height = self.blocks().len() as u64;
        let is_covered =
            |it: &Self| it.get_latest_segment().is_some_and(|it| it.header.last_height >= height);
        if self.config.block_retention_ms.is_some() && !self.run_until(60_000, is_covered) {
            self.report_violation(
                Invariant::Quiescence,
                format!("no segment covers block {height}"),
            );
        }
    }

    fn get_latest_segment(&self) -> Option<CertifiedSegment> {
        self.consensus.replica.ledger.get_latest_segment().map(|(_, segment)| segment)
    }

    /// Gives the history checker a certificate of each batch with a verdict that a node's segments serve.
    pub(crate) fn check_segment_certificates(&mut self) {
        let served =
            self.servers.values().filter_map(|it| it.server.host().segments().get_served_segment());
        let ends = served.map(|(_, segment)| segment.header.max_floor.position);
        let settled = self.batches().range(..ends.fold(self.get_floor().position, u64::max));
        let positions = Vec::from_iter(settled.filter_map(|(&first_position, truth)| {
            let index = (truth.verdicts.indices() - truth.batch.statements).iter().last()?;
            Some((truth.batch.member, first_position + index as u64))
        }));
        for (member, position) in positions {
            let gateway = self.network().get_name(NodeId::Gateway(member));
            match self.create_segment_certificate(position) {
                Some(certificate) => {
                    self.record_event(Event::Certificate { gateway, position, certificate })
                }
                None => self.report_violation(
                    Invariant::History(Promise::ValidCertificates),
                    format!("no segment has the certificate of position {position}"),
                ),
            }
        }
    }

    /// Returns a view of a gateway's `index` that has all history.
    pub(crate) fn add_segments(&self, index: &Index) -> Index {
        index.with_segments(self.get_all_segments())
    }

    pub(crate) fn get_all_segments(&self) -> Arc<dyn BlobSource> {
        let files = self.segment_files.values().chain(self.segment_backups.values());
        let stores = files.map(|files| SegmentStore::new(files.clone()));
        Arc::new(AllSegments(stores.collect()))
    }

    /// Returns the floor in force.
    pub fn get_floor(&self) -> Floor {
        self.get_latest_segment().map(|segment| segment.floor).unwrap_or_default()
    }

    /// Returns the segment files of the ledger node of `firm`, which outlive its process.
    pub fn get_segment_files(&mut self, firm: FirmId) -> Arc<MemoryFiles> {
        self.segment_files.entry(firm).or_default().clone()
    }

    /// Returns the segment store of the running ledger node of `firm`.
    pub fn get_segment_store(&self, firm: FirmId) -> Arc<SegmentStore> {
        self.servers[&firm].server.host().segments().clone()
    }

    /// Lets the running ledger node of `firm` build, report and download segments. Without a block
    /// retention, that starts with the first query of the history.
    pub(crate) fn advance_archiver(&mut self, firm: FirmId) {
        let queries = self.consensus.replica.ledger.list_history_queries();
        if self.config.block_retention_ms.is_none()
            && queries.is_empty()
            && self.get_latest_segment().is_none()
        {
            return;
        }
        let now_ms = self.get_local_time(NodeId::Ledger(firm));
        let node = self.servers.get_mut(&firm).expect("only a running process gets input");
        let host = node.server.host();
        host.segments().set_history_queries(queries);
        while node.archiver.advance(now_ms, &ArchiverSource(host)) {}
        for body in node.archiver.poll_entries(now_ms) {
            let source = EntrySource {
                client: 0,
                max_waiting_bytes: usize::MAX,
                is_broadcast: false,
                expires_in_stall: false,
            };
            host.submit_entry(self.fixture.sign_entry(body), source);
        }
        node.archiver.poll_frames().into_iter().for_each(|(peer, it)| host.send_frame(peer, it));
        self.download_segments(firm);
    }

    /// Fetches the next missing files from a random peer. A Byzantine one sends those of other segments.
    fn download_segments(&mut self, firm: FirmId) {
        let store = self.get_segment_store(firm);
        let indices = store.list_missing_segments(4);
        if indices.is_empty() {
            return;
        }
        let peer =
            *self.servers.keys().choose(&mut self.scheduler.random).expect("`firm` is running");
        let (source, offset) =
            (self.get_segment_store(peer), self.config.is_byzantine(NodeId::Ledger(peer)));
        let read =
            |index| (index, source.read_file_range(index + u64::from(offset), 0, MAX_FILE_BYTES));
        for download in
            store.check_headers(indices.into_iter().map(read).collect()).into_iter().flatten()
        {
            store.insert_download(download, self.network()).expect("files in memory never fail");
        }
    }
}
