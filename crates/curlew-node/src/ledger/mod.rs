//! The ledger process.

mod activation;
mod history_marker;
mod host;
mod metrics;
mod observation_metrics;
mod peers;
mod policies;
mod segments;
mod time_gate;
mod wall_clock;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use curlew_archiver::SegmentStore;
use curlew_beacon::{BeaconShare, DividedShare};
use curlew_consensus::{Execution, Handle, OrderedBlock, RestoreError, SigningRule, StateMachine};
use curlew_counters::KeyIssuer;
use curlew_crypto::Digest;
use curlew_ledger::server::Server;
use curlew_ledger::witness::LedgerView;
use curlew_ledger::{BlockInput, Replica};
use curlew_messages::genesis::MAX_FIRM_COUNT;
use curlew_messages::maintenance::Status;
use curlew_messages::message::AnnouncementFrames;
use curlew_messages::protocol::ProtocolVersion;
use curlew_messages::{Network, NodeId};
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, watch};
use tracing::{info, warn};

use self::activation::{
    ATTESTATION_REQUEST, UNPREPARED_RELEASE, get_signing_rule, request_activation,
    serve_attestation,
};
pub(crate) use self::history_marker::HistoryMarker;
use self::host::{ProcessHost, run_server};
use self::peers::{configure_consensus, describe_peer};
use self::policies::PolicyFiles;
use self::segments::{open_segments, run_backfill, run_pruning, serve_peer, start_archiver};
use self::wall_clock::attest_time;
use self::witness::WitnessDriver;
use crate::advice_counters::start_counter_store;
use crate::behaviour::Hooks;
use crate::config::{LedgerConfig, Role};
use crate::links::start_endpoint;
use crate::membership::RosterUpdater;
use crate::monitoring::{Monitor, NodeStatus, Sample};
use crate::process::{
    Clock, Identity, configure_event_loop, run_on_thread, wait_for_shutdown, wait_for_tick,
};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);

// Every valid roster must be a valid consensus configuration.
const _: () = assert!(MAX_FIRM_COUNT <= curlew_consensus::MAX_NODE_COUNT);

/// Runs a ledger node.
pub fn run_ledger(config: LedgerConfig) -> anyhow::Result<()> {
    let Some(identity) = Identity::load_or_join(&config.node, Role::Ledger, 0)? else {
        return Ok(());
    };
    let NodeId::Ledger(firm) = identity.node else {
        return Err(identity.create_role_error("a ledger node"));
    };
    let directory = &config.node.data_directory;
    identity.claim_data_directory_with(&config.node, |version| {
        crate::compat::idle_check::prepare_upgrade(&config, &identity, version)
    })?;
    info!(name = identity.get_name(), "starting");
    let mut consensus_config = configure_consensus(&config, &identity, firm);
    consensus_config.min_block_interval = Duration::from_millis(config.block_interval_ms);
    let hooks = Hooks::start(&identity, directory)?;
    hooks.configure_consensus(&mut consensus_config);
    let policies = PolicyFiles::new(directory.join("policies"));
    let segments = open_segments(directory).context("cannot open the subject index")?;
    let (derived, served) = ((policies.clone(), segments.clone()), segments.clone());
    consensus_config.has_derived_data =
        Arc::new(move || derived.0.is_complete() && derived.1.is_complete());
    let (attestation_sender, attestation) = watch::channel(None);
    consensus_config.serve_peer = Arc::new(move |request| match &request[..] {
        ATTESTATION_REQUEST => serve_attestation(*attestation.borrow()),
        request => serve_peer(&served, request),
    });
    let replica = Replica::new(identity.network.clone(), config.block_interval_growth_ms);
    let (ledger, audiences) = (&replica.ledger, replica.audiences().clone());
    let (network_sender, network) = watch::channel(ledger.network().clone());
    let (status_sender, status) = watch::channel(ledger.get_status());
    let (view_sender, views) = watch::channel(Arc::new(ledger.create_view()));
    let (announcement_sender, announcements) = watch::channel(AnnouncementFrames::default());
    let state_machine = ReplicaAdapter {
        hooks,
        announcements: announcement_sender,
        views: view_sender,
        replica,
        status: status_sender,
        network: network_sender,
        policies: policies.clone(),
        segments: segments.clone(),
    };
    let serve = |consensus: Handle| async move {
        let mut registry = Registry::default();
        metrics::LedgerMetrics::register(&mut registry, status.clone(), network.clone());
        let (diagnosis_sender, diagnosis) = watch::channel(Default::default());
        let observations =
            observation_metrics::ObservationMetrics { diagnosis, network: network.clone() };
        registry.sub_registry_with_prefix("curlew").register_collector(Box::new(observations));
        let (endpoint, events) =
            start_endpoint(&identity, Some(config.listen_address), &mut registry).await?;
        let metrics_source = consensus.clone();
        let encode_remainder = move || metrics_source.encode_metrics();
        let monitor =
            Monitor::start_with(config.node.monitoring_address, registry, encode_remainder).await?;
        tokio::spawn(report_status(consensus.clone(), network.clone(), segments.clone(), monitor));
        let marker = HistoryMarker::new(&config.node, &identity.network);
        tokio::spawn(marker.record_start(consensus.clone()));
        let roster = RosterUpdater::start(&identity, endpoint.clone(), &config.node.data_directory);
        let roster = tokio::spawn(roster.follow_ledger(network.clone()));
        let (witness_entries, entries) = mpsc::channel(witness::MAX_QUEUED_ENTRY_COUNT);
        let (timing_sender, timings) = mpsc::channel(witness::MAX_QUEUED_TIMING_COUNT);
        let witness = WitnessDriver {
            timings: timing_sender,
            views,
            entries,
            endpoint: endpoint.clone(),
            consensus: consensus.clone(),
        };
        let witness =
            witness.run(identity.clone(), firm, config.node.data_directory.join("witness"));
        let (keystore, time_gate) = (identity.keystore, Arc::default());
        tokio::spawn(attest_time(
            firm,
            network.clone(),
            keystore.clone(),
            status.clone(),
            consensus.clone(),
            Arc::clone(&time_gate),
        ));
        let issuer = KeyIssuer::new(&*keystore, identity.network.id(), firm);
        let counter_keys = Some((issuer, network.clone()));
        let host = ProcessHost {
            advice_counters: start_counter_store(
                &config.node.data_directory,
                endpoint.clone(),
                counter_keys,
            )?,
            consensus,
            endpoint,
            policies: policies.clone(),
            segments,
            network,
            status,
            witness_entries,
            time_gate,
        };
        let host = Arc::new(host);
        tokio::spawn(policies.run_repair(host.clone()));
        start_archiver(firm, keystore.clone(), host.clone())?;
        tokio::spawn(request_activation(firm, keystore.clone(), attestation_sender, host.clone()));
        tokio::spawn(run_pruning(host.clone()));
        let backfill = run_backfill(host.clone());
        tokio::spawn(run_server(
            Server::new(firm, keystore, audiences, host),
            events,
            announcements,
            timings,
            diagnosis_sender,
        ));
        tokio::select! {
            Err(error) = witness => Err(error),
            Ok(Err(error)) = roster => Err(error),
            Err(error) = backfill => Err(error).context("cannot store a segment"),
            result = wait_for_shutdown() => result,
        }
    };
    // The other roles' messages delay no vote, and workers that share them would wake each other for most.
    curlew_consensus::run(consensus_config, state_machine, |consensus| {
        run_on_thread("server", configure_event_loop(), serve(consensus))
    })?
}

/// An idle ledger makes a block each second.
const STALL_TIMEOUT_MS: u64 = 5000;

async fn report_status(
    consensus: Handle,
    network: watch::Receiver<Arc<Network>>,
    segments: Arc<SegmentStore>,
    mut monitor: Monitor,
) {
    let (clock, mut is_unprepared) = (Clock::start(), false);
    let (mut height, mut progress_ms) = (0, 0);
    loop {
        let status = consensus.get_status();
        let versions = network.borrow().versions();
        let rule = get_signing_rule(versions, ProtocolVersion::LATEST.into());
        let was_unprepared = std::mem::replace(
            &mut is_unprepared,
            rule == SigningRule::AfterQuorum
                && versions.upgrade.is_none()
                && status.is_voting
                && !status.is_behind,
        );
        if is_unprepared && !was_unprepared {
            warn!("{UNPREPARED_RELEASE}");
        }
        let readiness = match status {
            _ if status.lacks_history => Err(
                "the node waits for one that has the ledger's history; in a new network, it needs the file first-start beside its key",
            ),
            _ if !status.is_member => Err("the current epoch does not include the node's key"),
            _ if !status.is_voting => Err("the node has yet to confirm that its disk is current"),
            _ if status.height == 0 => Err("the node has no certified block"),
            _ if consensus.get_dispute().is_some_and(|it| it.is_outvoted) => Err(
                "the node's result differs from that of the others; see `curlew protocol status`",
            ),
            _ if status.is_behind => {
                Err("the node is behind the other ledger nodes, or cannot reach them")
            }
            _ if !status.is_archive_complete => {
                Err("the node has yet to restore past blocks, segments or policies")
            }
            _ => Ok(()),
        };
        if std::mem::replace(&mut height, status.height) != status.height || readiness.is_err() {
            progress_ms = clock.now_ms();
        }
        let readiness = match clock.now_ms() - progress_ms < STALL_TIMEOUT_MS {
            true => readiness,
            false => {
                Err("the ledger makes no blocks, so it may lack a quorum; see `curlew diagnose`")
            }
        };
        let samples = vec![
            Sample::from_height(status.height),
            Sample::gauge(
                "floor_height",
                "First block that is not pruned",
                segments.get_floor().height,
            ),
            Sample::gauge(
                "segment_height",
                "Last block of the certified segments",
                segments.get_latest_segment().map_or(0, |(_, it)| it.header.last_height),
            ),
            Sample::gauge(
                "missing_segments",
                "Segments that the node has yet to download",
                segments.count_missing_segments() as u64,
            ),
        ];
        monitor.refresh(clock.now_ms(), || NodeStatus { readiness, samples });
        wait_for_tick(STATUS_INTERVAL).await;
    }
}

/// Connects the [`Replica`] to consensus, and publishes its state to the other threads.
struct ReplicaAdapter {
    hooks: Hooks,
    replica: Replica,
    status: watch::Sender<Status>,
    views: watch::Sender<Arc<LedgerView>>,
    network: watch::Sender<Arc<Network>>,
    policies: PolicyFiles,
    segments: Arc<SegmentStore>,
    announcements: watch::Sender<AnnouncementFrames>,
}

impl ReplicaAdapter {
    /// Makes the policy in force and the latest segment available to the server.
    fn publish_state(&self) {
        // The file precedes the block's certificate, so a follower that sees the block finds it.
        if let Some((policy, content)) = self.replica.ledger.policy() {
            self.policies.set_latest_policy(policy, content);
        }
        self.segments.set_latest_segment(self.replica.ledger.get_latest_segment());
        self.segments.set_history_queries(self.replica.ledger.list_history_queries());
    }

    /// The roster is stored and can end rollbacks, so its block must be certified.
    fn publish_roster(&self) {
        if self.network.borrow().roster_id() != self.replica.ledger.network().roster_id() {
            self.network.send_replace(self.replica.ledger.network().clone());
        }
    }
}

impl StateMachine for ReplicaAdapter {
    fn get_signing_rule(&self) -> SigningRule {
        get_signing_rule(self.replica.ledger.network().versions(), ProtocolVersion::LATEST.into())
    }

    fn is_state_digest_due(&self) -> bool {
        self.replica.ledger.is_state_digest_due()
    }

    fn prepare(&mut self, entries: &[Bytes]) {
        self.replica.ledger.prepare(entries);
    }

    fn prepare_in_parallel(&mut self, entries: &[Bytes]) {
        self.replica.ledger.prepare_in_parallel(entries);
    }

    fn execute(&mut self, block: &OrderedBlock) -> Execution {
        let OrderedBlock { height, epoch, proposer, elapsed_ms, ref entries } = *block;
        let input = self.hooks.alter_block(BlockInput { height, proposer, elapsed_ms, entries });
        let execution = self.replica.execute_block(epoch, input);
        self.publish_state();
        Execution {
            digest: execution.result.compute_digest(),
            result: execution.stored_result,
            next_peers: execution
                .next_nodes
                .map(|nodes| nodes.into_iter().map(describe_peer).collect()),
        }
    }

    fn publish_share(&mut self, share: BeaconShare<DividedShare>) {
        if let Some(frames) = self.replica.encode_announcements(share) {
            self.announcements.send_replace(frames);
        }
    }

    fn publish_beacon(&mut self, beacon: Digest) {
        self.publish_roster();
        self.replica.publish_audience(beacon);
    }

    fn apply_beacon(&mut self, beacon: Digest) {
        self.replica.ledger.apply_beacon(beacon);
        self.views.send_replace(Arc::new(self.replica.ledger.create_view()));
        self.status.send_replace(self.replica.ledger.get_status());
    }

    fn has_pending_deadline(&self) -> bool {
        self.replica.ledger.has_pending_deadline()
    }

    fn get_min_block_interval(&self) -> Duration {
        self.replica.get_block_interval()
    }

    fn list_skipped_leaders(&self) -> Vec<u16> {
        self.replica.ledger.list_skipped_leaders().into_iter().map(|firm| firm.0.into()).collect()
    }

    fn get_floor_height(&self) -> u64 {
        self.segments.get_floor().height
    }

    fn snapshot(&self) -> Vec<u8> {
        self.replica.ledger.to_snapshot()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), RestoreError> {
        self.replica.ledger.restore_snapshot(snapshot)?;
        self.publish_roster();
        self.publish_state();
        Ok(())
    }

    /// Release 0.1.0 wrote format version 1.
    fn has_earlier_rules(&self, snapshot: &[u8]) -> bool {
        snapshot.first() == Some(&1)
    }
}
