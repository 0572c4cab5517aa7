//! The ledger process.

mod load;
mod maintenance_blocks;
mod peers;
mod policies;
mod policy_history;
mod server;
mod upgrade;
mod wall_clock;
mod witness;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_beacon::BeaconShare;
use curlew_consensus::{Execution, Handle, OrderedBlock, RestoreError, StateMachine};
use curlew_crypto::Digest;
use curlew_ledger::witness::LedgerView;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::announcement::{AnnouncementFrames, list_recipients};
use curlew_messages::codec::Stored;
use curlew_messages::genesis::MAX_FIRM_COUNT;
use curlew_messages::maintenance::Status;
use curlew_messages::{Network, NodeId};
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, watch};
use tracing::info;

use self::load::LoadEstimate;
use self::maintenance_blocks::MaintenanceBlocks;
use self::peers::{configure_consensus, describe_peer};
use self::policies::PolicyFiles;
use self::policy_history::PolicyHistory;
use self::server::Server;
use self::wall_clock::attest_time;
use self::witness::WitnessDriver;
use crate::behaviour::Hooks;
use crate::config::LedgerConfig;
use crate::links::start_endpoint;
use crate::membership::RosterUpdater;
use crate::monitoring::{Monitor, NodeStatus, Sample};
use crate::process::{Clock, Identity, wait_for_shutdown};

const STATUS_INTERVAL: Duration = Duration::from_millis(200);

// Every valid roster must be a valid consensus configuration.
const _: () = assert!(MAX_FIRM_COUNT <= curlew_consensus::MAX_NODE_COUNT);

/// Runs a ledger node.
pub fn run_ledger(config: LedgerConfig) -> anyhow::Result<()> {
    let Some(identity) = Identity::load_or_join(&config.node)? else { return Ok(()) };
    let NodeId::Ledger(firm) = identity.node else {
        return Err(identity.create_role_error("a ledger node"));
    };
    let directory = &config.node.data_directory;
    identity
        .claim_data_directory_with(directory, || upgrade::prepare_upgrade(&config, &identity))?;
    info!(name = identity.get_name(), "starting");
    let mut consensus_config = configure_consensus(&config, &identity, firm);
    consensus_config.min_block_interval = Duration::from_millis(config.block_interval_ms);
    Hooks::start(&identity, directory)?.configure_consensus(&mut consensus_config);
    let policies = PolicyFiles::new(directory.join("policies"));
    let derived_data = policies.clone();
    consensus_config.has_derived_data = Arc::new(move || derived_data.is_complete());
    let ledger = Ledger::new(identity.network.clone());
    let (network_sender, network) = watch::channel(ledger.network().clone());
    let (status_sender, status) = watch::channel(ledger.get_status());
    let (view_sender, views) = watch::channel(Arc::new(ledger.create_view()));
    let (announcement_sender, announcements) = watch::channel(AnnouncementFrames::default());
    let replica = Replica {
        announcements: announcement_sender,
        unannounced: None,
        views: view_sender,
        ledger,
        status: status_sender,
        network: network_sender,
        policies: policies.clone(),
        load: LoadEstimate::new(config.block_interval_growth_ms),
    };
    curlew_consensus::run(consensus_config, replica, |consensus| async move {
        let mut registry = Registry::default();
        let (endpoint, events) =
            start_endpoint(&identity, Some(config.listen_address), &mut registry).await?;
        let metrics_source = consensus.clone();
        let encode_remainder = move || metrics_source.encode_metrics();
        let monitor =
            Monitor::start_with(config.node.monitoring_address, registry, encode_remainder).await?;
        tokio::spawn(report_status(consensus.clone(), monitor));
        let roster = RosterUpdater::start(&identity, endpoint.clone(), &config.node.data_directory);
        tokio::spawn(roster.follow_ledger(network.clone()));
        let (witness_entries, entries) = mpsc::channel(witness::MAX_QUEUED_ENTRY_COUNT);
        let witness = WitnessDriver {
            views,
            entries,
            endpoint: endpoint.clone(),
            consensus: consensus.clone(),
        };
        let witness =
            witness.run(identity.clone(), firm, config.node.data_directory.join("witness"));
        let Identity { network: genesis, keystore, .. } = identity;
        tokio::spawn(attest_time(firm, genesis, keystore, status.clone(), consensus.clone()));
        let history = PolicyHistory { consensus: consensus.clone(), network: network.clone() };
        tokio::spawn(policies.clone().run_repair(history));
        let maintenance_blocks = MaintenanceBlocks::default();
        tokio::spawn(
            Server {
                firm,
                network,
                consensus,
                endpoint,
                policies,
                status,
                maintenance_blocks,
                witness_entries,
                announcements,
            }
            .serve(events),
        );
        tokio::select! {
            Err(error) = witness => Err(error),
            result = wait_for_shutdown() => result,
        }
    })?
}

async fn report_status(consensus: Handle, mut monitor: Monitor) {
    let clock = Clock::start();
    loop {
        let status = consensus.get_status();
        let readiness = match status {
            _ if !status.is_member => Err("the current epoch does not include the node's key"),
            _ if !status.is_voting => Err("the node has yet to confirm that its disk is current"),
            _ if status.height == 0 => Err("the node has no certified block"),
            _ if status.is_behind => {
                Err("the node is behind the other ledger nodes, or cannot reach them")
            }
            _ if !status.is_archive_complete => {
                Err("the node has yet to restore past blocks or policies")
            }
            _ => Ok(()),
        };
        let samples = vec![Sample::from_height(status.height)];
        monitor.refresh(clock.now_ms(), || NodeStatus { readiness, samples });
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

/// The ledger's state machine as consensus replicates it.
struct Replica {
    ledger: Ledger,
    status: watch::Sender<Status>,
    views: watch::Sender<Arc<LedgerView>>,
    network: watch::Sender<Arc<Network>>,
    policies: PolicyFiles,
    load: LoadEstimate,
    announcements: watch::Sender<AnnouncementFrames>,
    /// The gateways that have a batch in the last executed block, and its stored result.
    unannounced: Option<(BTreeSet<NodeId>, Bytes)>,
}

impl Replica {
    /// Makes the roster and the policy in force available to the server.
    fn publish_state(&self) {
        // The file precedes the block's certificate, so a follower that sees the block finds it.
        if let Some((policy, content)) = self.ledger.policy() {
            self.policies.set_latest_policy(policy, content);
        }
        if self.network.borrow().roster_id() != self.ledger.network().roster_id() {
            self.network.send_replace(self.ledger.network().clone());
        }
    }
}

impl StateMachine for Replica {
    fn prepare(&mut self, entries: &[Bytes]) {
        self.ledger.prepare(entries);
    }

    fn execute(&mut self, block: &OrderedBlock) -> Execution {
        let OrderedBlock { height, epoch, proposer, elapsed_ms, ref entries } = *block;
        self.ledger.enter_epoch(epoch);
        let result = self.ledger.execute(BlockInput { height, proposer, elapsed_ms, entries });
        self.load.record_block(elapsed_ms, &result.events);
        self.publish_state();
        let stored_result = Bytes::from(result.to_stored());
        self.unannounced = Some((list_recipients(&result), stored_result.clone()));
        Execution {
            digest: result.compute_digest(),
            result: stored_result,
            next_peers: (self.ledger.take_epoch_request())
                .map(|nodes| nodes.into_iter().map(describe_peer).collect()),
        }
    }

    fn publish_share(&mut self, share: BeaconShare) {
        if let Some((recipients, result)) = self.unannounced.take()
            && let Some(frames) = AnnouncementFrames::encode(recipients, share, &result)
        {
            self.announcements.send_replace(frames);
        }
    }

    fn apply_beacon(&mut self, beacon: Digest) {
        self.ledger.apply_beacon(beacon);
        self.views.send_replace(Arc::new(self.ledger.create_view()));
        self.status.send_replace(self.ledger.get_status());
    }

    fn has_pending_deadline(&self) -> bool {
        self.ledger.has_pending_deadline()
    }

    fn get_min_block_interval(&self) -> Duration {
        self.load.get_block_interval(self.ledger.network().auditors().count())
    }

    fn snapshot(&self) -> Vec<u8> {
        self.ledger.to_snapshot()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), RestoreError> {
        self.ledger.restore_snapshot(snapshot)?;
        self.publish_state();
        Ok(())
    }
}
