//! Runs the [`Server`] on tokio, over consensus and the transport.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use curlew_archiver::SegmentStore;
use curlew_beacon::BeaconKeyCertificate;
use curlew_consensus::{Dispute, Handle};
use curlew_counters::StoreRequest;
use curlew_ledger::server::{Archive, EntrySource, Host, Server};
use curlew_ledger::witness::{BatchTiming, WitnessInput};
use curlew_messages::advice_counter::{CounterSwap, CounterWrites};
use curlew_messages::block::SignedResult;
use curlew_messages::codec;
use curlew_messages::diagnosis::Diagnosis;
use curlew_messages::entry::Entry;
use curlew_messages::maintenance::Status;
use curlew_messages::message::AnnouncementFrames;
use curlew_messages::upgrade::{DisputedResult, VersionReport};
use curlew_messages::{FirmId, Network, NodeId, ProtocolVersion};
use curlew_transport::{Endpoint, Event, Events};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use super::policies::PolicyFiles;
use super::time_gate::TimeGate;
use crate::advice_counters::CounterStore;
use crate::links::relay_frame;
use crate::process::Clock;

/// The least time between two updates of the metrics of other nodes.
const DIAGNOSIS_INTERVAL_MS: u64 = 2000;

pub(super) struct ProcessHost {
    pub(super) advice_counters: CounterStore,
    pub(super) consensus: Handle,
    pub(super) endpoint: Endpoint<NodeId>,
    pub(super) policies: PolicyFiles,
    pub(super) segments: Arc<SegmentStore>,
    pub(super) network: watch::Receiver<Arc<Network>>,
    pub(super) status: watch::Receiver<Status>,
    pub(super) witness_entries: mpsc::Sender<WitnessInput>,
    pub(super) time_gate: Arc<Mutex<TimeGate>>,
}

pub(super) async fn run_server(
    mut server: Server<ProcessHost>,
    mut events: Events<NodeId>,
    mut announcements: watch::Receiver<AnnouncementFrames>,
    mut timings: mpsc::Receiver<Vec<BatchTiming>>,
    diagnoses: watch::Sender<Diagnosis>,
) {
    let (clock, mut heights) = (Clock::start(), server.host().consensus.watch_height());
    let mut diagnosis_due_ms = 0;
    loop {
        tokio::select! {
            Some(event) = events.recv() => match event {
                Event::Connected(peer) => server.handle_connection(clock.now_ms(), peer, true),
                Event::Disconnected(peer) => server.handle_connection(clock.now_ms(), peer, false),
                Event::Message(peer @ NodeId::Auditor(_), frame) if relay_frame(&server.host().endpoint, peer, &frame) => {}
                Event::Message(peer, frame) => server.handle_frame(clock.now_ms(), peer, &frame),
            },
            Ok(()) = announcements.changed() => {
                let frames = announcements.borrow_and_update().clone();
                server.announce_block(frames);
            }
            Ok(()) = heights.changed() => {
                let height = *heights.borrow_and_update();
                // The server reports once for each block, so the timings need no wake-up of their own.
                while let Ok(timings) = timings.try_recv() {
                    server.handle_timings(clock.now_ms(), &timings);
                }
                server.handle_height(clock.now_ms(), height).await;
                if clock.now_ms() >= diagnosis_due_ms {
                    diagnosis_due_ms = clock.now_ms() + DIAGNOSIS_INTERVAL_MS;
                    diagnoses.send_replace(server.create_diagnosis(clock.now_ms()));
                }
            }
            else => return,
        }
    }
}

impl Archive for ProcessHost {
    fn get_height(&self) -> u64 {
        *self.consensus.watch_height().borrow()
    }

    async fn wait_for_height(&self, height: u64) -> Option<u64> {
        Some(*self.consensus.watch_height().wait_for(|&latest| latest >= height).await.ok()?)
    }

    fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    fn get_status(&self) -> Status {
        self.status.borrow().clone()
    }

    fn get_beacon_key(&self) -> Option<BeaconKeyCertificate> {
        self.consensus.get_beacon_key()
    }

    async fn read_signed_result(&self, height: u64) -> Option<SignedResult> {
        let certified = self.consensus.get_result(self.segments.check_floor(height)?).await?;
        Some(SignedResult { result: certified.result, signature: certified.signature })
    }

    async fn read_entries(&self, height: u64) -> Option<Vec<Bytes>> {
        Some(self.consensus.get_block(self.segments.check_floor(height)?).await?.entries)
    }

    fn segments(&self) -> &Arc<SegmentStore> {
        &self.segments
    }

    fn read_policy(&self, version: u64) -> Option<Bytes> {
        self.policies.read_policy(version).map(Bytes::from)
    }
}

impl Host for ProcessHost {
    fn get_stored_height(&self) -> Option<u64> {
        self.consensus.get_stored_height()
    }

    fn list_slow_leaders(&self) -> BTreeSet<FirmId> {
        self.consensus.list_slow_leaders().into_iter().map(|id| FirmId(id as u8)).collect()
    }

    fn send_frame(&self, peer: NodeId, frame: Bytes) {
        let _ = self.endpoint.send(peer, frame);
    }

    async fn send_with_backpressure(&self, peer: NodeId, frame: Bytes) -> Option<()> {
        self.endpoint.send_with_backpressure(peer, frame).await.ok()
    }

    fn submit_entry(&self, entry: Bytes, source: EntrySource) -> bool {
        let is_submission =
            || codec::decode::<Entry>(&entry).is_ok_and(|it| it.body.is_submission());
        let is_open = self.time_gate.lock().is_open(std::time::Instant::now());
        (is_open || !is_submission()) && self.consensus.submit_from(entry, source).is_ok()
    }

    fn send_to_witness(&self, input: WitnessInput) {
        // The view of a node that has diverged may be wrong.
        if !self.consensus.get_dispute().is_some_and(|it| it.is_outvoted) {
            let _ = self.witness_entries.try_send(input);
        }
    }

    fn get_version_report(&self) -> Option<VersionReport> {
        let mut peers = self.endpoint.list_peer_versions();
        peers.retain(|(peer, _)| {
            matches!(peer.to_identity(), NodeId::Auditor(_) | NodeId::Gateway(_))
        });
        let dispute =
            (self.consensus.get_dispute()).map(|Dispute { height, digest, is_signed, .. }| {
                DisputedResult { height, digest, is_signed }
            });
        Some(VersionReport { latest_version: ProtocolVersion::LATEST.into(), peers, dispute })
    }

    fn swap_advice_counter(&self, peer: NodeId, swap: CounterSwap) {
        let _ = self.advice_counters.try_send((peer, StoreRequest::Swap(swap)));
    }

    fn write_advice_counters(&self, collector: NodeId, writes: CounterWrites) {
        let request = StoreRequest::Writes(writes, self.get_stored_height());
        let _ = self.advice_counters.try_send((collector, request));
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(task);
    }

    async fn run_blocking<T: Send + 'static>(
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        tokio::task::spawn_blocking(function).await.ok()
    }
}
