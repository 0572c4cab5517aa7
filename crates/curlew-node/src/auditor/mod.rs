//! The auditor process.

mod advice_counters;
mod job_thread;
mod scrub_thread;
mod store_thread;

use anyhow::Context;
use curlew_auditor::{Auditor, DiskCheck, DiskOrigin, log_corruption};
use curlew_crypto::Secret;
use curlew_messages::NodeId;
use curlew_messages::liveness::get_heartbeat_interval_ms;
use curlew_relay::Router;
use curlew_store::ShareStore;
use curlew_transport::Event;
use prometheus_client::registry::Registry;
use tracing::info;

use self::advice_counters::AdviceCounters;
use self::job_thread::JobThread;
use self::store_thread::StoreThread;
use crate::advice_counters::{erase_counters, start_counter_store};
use crate::behaviour::Hooks;
use crate::config::{AuditorConfig, Role};
use crate::data_directory::DataDirectory;
use crate::directory_history::DirectoryHistory;
use crate::links::{relay_frame, start_endpoint};
use crate::membership::{RosterUpdater, store_roster};
use crate::monitoring::{Monitor, NodeStatus, Sample};
use crate::policy_store::PolicyDirectory;
use crate::process::{Clock, Identity, configure_event_loop, wait_for_shutdown};

/// The most transport events handled before the auditor sends what is due.
const MAX_EVENTS_PER_ROUND: usize = 64;
/// A restart can replay blocks from before the latest policy.
const RETAINED_POLICY_COUNT: u64 = 2;

/// Runs an auditor.
pub fn run_auditor(config: AuditorConfig) -> anyhow::Result<()> {
    let Some(identity) = Identity::load_or_join(&config.node, Role::Auditor, 0)? else {
        return Ok(());
    };
    let NodeId::Auditor(id) = identity.node else {
        return Err(identity.create_role_error("an auditor"));
    };
    identity.claim_data_directory(&config.node)?;
    let (store, recovery) =
        ShareStore::open(config.node.data_directory.join("shares"), &*identity.keystore, id)?;
    let disk = DataDirectory::new(&config.node, Role::Auditor);
    let history = DirectoryHistory::load(&config.node).with_context(|| disk.describe_failure())?;
    let origin = disk.begin_auditor_start(&history).with_context(|| disk.describe_failure())?;
    if origin == DiskOrigin::Accepted || history.may_be_behind(store.counter())? {
        erase_counters(&config.node.data_directory)?;
    }
    log_corruption(&recovery.corruption);
    info!(name = identity.get_name(), open_batch_count = recovery.open_items.len(), "starting");
    let Identity { network, keystore, .. } = identity.clone();
    let mut auditor = Auditor::new(network, id, keystore, recovery.open_items)?;
    let policies = config.node.data_directory.join("policies");
    auditor.set_policy_store(Box::new(PolicyDirectory::new(policies, RETAINED_POLICY_COUNT)));
    let nonce = Secret::generate().expose().first_chunk().copied().map(u64::from_le_bytes);
    let nonce = nonce.expect("a secret is longer than a nonce");
    auditor.start_disk_check(store.counter(), origin, nonce);
    configure_event_loop().build()?.block_on(async {
        tokio::select! {
            result = tokio::spawn(drive_auditor(config, identity, auditor, store, history)) => result?,
            result = wait_for_shutdown() => result,
        }
    })
}

async fn drive_auditor(
    config: AuditorConfig,
    identity: Identity,
    mut auditor: Auditor,
    store: ShareStore,
    history: DirectoryHistory,
) -> anyhow::Result<()> {
    let mut registry = Registry::default();
    let NodeId::Auditor(id) = identity.node else { unreachable!("the role is checked") };
    let hooks = Hooks::start(&identity, &config.node.data_directory)?;
    let mut maintenance = JobThread::spawn(&identity, id, hooks.wrap_vault(store.vault().clone()))?;
    let mut store = StoreThread::spawn(store, history, maintenance.inputs.clone(), &mut registry)?;
    let (endpoint, mut events) =
        start_endpoint(&identity, Some(config.listen_address), &mut registry).await?;
    let mut monitor = Monitor::start(config.node.monitoring_address, registry).await?;
    let roster = RosterUpdater::start(&identity, endpoint.clone(), &config.node.data_directory);
    let mut router =
        Router::new(identity.network.clone(), identity.node, identity.keystore.clone());
    let counter_store = start_counter_store(&config.node.data_directory, endpoint.clone(), None)?;
    let mut counters = AdviceCounters::new(counter_store);
    let mut unchecked_disk = Some(DataDirectory::new(&config.node, Role::Auditor));
    let clock = Clock::start_aligned(get_heartbeat_interval_ms(&identity.network));
    loop {
        tokio::select! {
            Some(first) = events.recv() => {
                let waiting = std::iter::from_fn(|| events.try_recv()).take(MAX_EVENTS_PER_ROUND);
                for event in [first].into_iter().chain(waiting) {
                    let now_ms = clock.now_ms();
                    match event {
                        Event::Connected(peer) | Event::Disconnected(peer) => {
                            let is_connected = matches!(event, Event::Connected(_));
                            router.handle_connection(now_ms, peer, is_connected);
                            auditor.handle_connection(peer, is_connected);
                        }
                        Event::Message(peer, frame)
                            if relay_frame(&endpoint, peer, &frame)
                                || router.handle_frame(now_ms, peer, &frame)
                                || counters.handle_frame(now_ms, auditor.network(), peer, &frame) => {}
                        Event::Message(peer, frame) => {
                            hooks.observe_frame(&frame);
                            auditor.handle_frame(now_ms, peer, &frame);
                        }
                    }
                    // A later frame on the connection must not overtake those of the tunnel.
                    deliver_tunnel_events(now_ms, &mut router, &mut auditor);
                }
            }
            completion = store.completions.recv() => {
                auditor.handle_store_completion(completion.context("the store thread stopped")??);
            }
            outputs = maintenance.outputs.recv() => {
                for output in outputs.context("the job thread stopped")?? {
                    auditor.handle_job_output(clock.now_ms(), output);
                }
            }
            () = clock.sleep_until(auditor.poll_timeout().min(router.poll_timeout()).min(counters.poll_timeout())) => {}
        }
        let now_ms = clock.now_ms();
        router.update_roster(now_ms, auditor.network());
        deliver_tunnel_events(now_ms, &mut router, &mut auditor);
        auditor.handle_timeout(now_ms);
        let disk_check = auditor.get_disk_check();
        if let Some(disk) = unchecked_disk.take_if(|_| disk_check != DiskCheck::Pending) {
            disk.finish_auditor_start(disk_check).with_context(|| disk.describe_failure())?;
            store.start_scrub()?;
        }
        roster.update_roster(auditor.network())?;
        maintenance.inputs.send_inputs(auditor.poll_job_inputs());
        if let Some(mut request) = auditor.poll_store_request() {
            request.commands = hooks.filter_store_commands(request.commands);
            store.send_request(request);
        }
        if !auditor.network().is_current(identity.node) {
            info!("the auditor is retired; destroy its key_file and data_directory");
            return Ok(store_roster(auditor.network(), &config.node.data_directory)?);
        }
        for peer in auditor.poll_duplication_requests() {
            router.start_duplication(now_ms, peer);
        }
        for (recipient, frame) in hooks.filter_frames(auditor.poll_frames()) {
            router.send_frame(now_ms, recipient, frame);
        }
        auditor.poll_aborted_connections().for_each(|peer| endpoint.abort_connection(peer));
        let counter_frames = counters.poll_frames(now_ms, auditor.network());
        endpoint.send_all(router.poll_frames(now_ms).into_iter().chain(counter_frames));
        monitor.refresh(now_ms, || describe_status(&auditor, &router, now_ms));
    }
}

fn deliver_tunnel_events(now_ms: u64, router: &mut Router, auditor: &mut Auditor) {
    router.poll_events().into_iter().for_each(|event| auditor.handle_tunnel_event(now_ms, event));
}

fn describe_status(auditor: &Auditor, router: &Router, now_ms: u64) -> NodeStatus {
    let statistics = auditor.statistics();
    let get_name = |node| auditor.network().get_name(node);
    let invalid_deals = (statistics.invalid_deal_counts.iter())
        .map(|(&member, &count)| (get_name(NodeId::Gateway(member)), count));
    let invalid_answers = (statistics.invalid_answer_counts.iter())
        .map(|(&sender, &count)| (get_name(NodeId::Auditor(sender)), count));
    let mut samples = vec![
        Sample::from_height(auditor.height()),
        Sample::gauge(
            "open_batches",
            "Batches that are not settled",
            auditor.open_batch_count() as u64,
        ),
        Sample::gauge(
            "relayed_peers",
            "Auditors that are reached only through a relay",
            router.count_relayed_peers() as u64,
        ),
        Sample::counter(
            "verified_shares",
            "Shares that passed verification",
            statistics.verified_share_count,
        ),
        Sample::counter(
            "attested_shares",
            "Shares that passed verification as a substitute for a late holder",
            statistics.attested_share_count,
        ),
        Sample::counter(
            "evaluations",
            "Outcomes computed from 4 answers",
            statistics.evaluated_count,
        ),
        Sample::counter_by_node("invalid_deals", "Deals that failed verification", invalid_deals),
        Sample::counter_by_node(
            "invalid_answers",
            "Answers that contradict the proof",
            invalid_answers,
        ),
    ];
    samples.extend(Sample::from_stage_times(&statistics.stage_times));
    NodeStatus { readiness: auditor.check_readiness(now_ms), samples }
}
