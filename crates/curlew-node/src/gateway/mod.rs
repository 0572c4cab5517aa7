//! The gateway process.

mod advice_creation;
mod advice_log;
mod advice_writer;
mod advices;
mod api_settings;
mod backend;
mod backfill;
mod background_cache;
mod certificates;
mod comparison;
#[path = "../compat/gateway/mod.rs"]
mod compat;
mod driver;
mod history;
mod holder_metrics;
pub(crate) mod holders;
mod index_store;
mod index_wait;
mod keys;
mod original_rows;
mod overview;
mod policy_archive;
mod reaudits;
mod recency;
mod replica_links;
mod requests;
mod returns;
mod sealed_transactions;
mod signed_references;
mod skipped_log;
mod staleness;
mod storage;
mod subject_queries;
mod totals;
mod viewer_keys;
mod waiters;

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::{Gateway, MemberKeys};
use curlew_http::{HttpMetrics, Server};
use curlew_messages::NodeId;
use curlew_relay::Router;
use curlew_rules::MemberId;
use futures::FutureExt;
use prometheus_client::registry::Registry;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::{info, warn};

pub use self::advice_log::AcceptedAdvice;
use self::api_settings::ApiSettings;
use self::backend::Backend;
use self::driver::{Driver, DriverHandle};
use self::keys::open_member_keys;
use self::policy_archive::PolicyArchive;
use self::replica_links::start_replica_endpoint;
pub use self::storage::restore_advices;
use self::storage::{Storage, run_with_storage};
use crate::behaviour::Hooks;
use crate::config::{ConfigFile, GatewayConfig, Role};
use crate::links::start_endpoint;
use crate::membership::RosterUpdater;
use crate::monitoring::{Monitor, serve_startup_probes};
use crate::policy_store::PolicyDirectory;
use crate::process::{Identity, configure_event_loop, wait_for_shutdown};

/// The most threads for disk access, and the most for proofs. They start on demand.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;
/// The longest time from SIGTERM to the exit. It covers two attempts of a payment.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs a gateway. SIGHUP makes it read its API's certificate and tokens from `config_file` again.
pub fn run_gateway(config_file: &Path) -> anyhow::Result<()> {
    let config = GatewayConfig::load(config_file)?;
    let api_settings = ApiSettings::new(config_file, &config)?;
    serve_startup_probes(&config.node)?;
    let Some((identity, member)) = load_identity(&config)? else { return Ok(()) };
    let keys = open_member_keys(&identity, member, &config)?;
    identity.claim_data_directory(&config.node)?;
    // It outlives each runtime, so that a signal during a restart is not lost.
    let mut shutdown = pin!(wait_for_shutdown());
    run_with_storage(&config, &identity, member, |storage| {
        let runtime = build_runtime(config.thread_count.get().into())?;
        let serve = serve_gateway(
            &api_settings,
            identity.reload_roster(&config.node)?,
            member,
            keys.clone(),
            storage,
            &mut shutdown,
        );
        runtime.block_on(serve)
    })
}

/// Returns the process's identity and its member, or `None` if it is told to stop before it has one.
fn load_identity(config: &GatewayConfig) -> anyhow::Result<Option<(Identity, MemberId)>> {
    let replica = config.to_replica_config()?.own;
    let Some(identity) = Identity::load_or_join(&config.node, Role::Gateway, replica.0)? else {
        return Ok(None);
    };
    let NodeId::Gateway(member) = identity.node else {
        return Err(identity.create_role_error("a member's gateway"));
    };
    Ok(Some((Identity { node: NodeId::from_replica(member, replica), ..identity }, member)))
}

/// Several workers wake each other for most messages. See journal/link-cost.md.
fn build_runtime(thread_count: usize) -> io::Result<Runtime> {
    let mut builder =
        if thread_count == 1 { configure_event_loop() } else { Builder::new_multi_thread() };
    // Requests occupy only their bounded parts, so the advice log and the ledger's replies find a thread.
    let blocking_count = curlew_http::MAX_REQUEST_THREAD_COUNT + 2 * MAX_BLOCKING_THREAD_COUNT;
    builder.worker_threads(thread_count).max_blocking_threads(blocking_count);
    builder.enable_all().build()
}

async fn serve_gateway(
    api_settings: &ApiSettings,
    identity: Identity,
    member: MemberId,
    keys: MemberKeys,
    storage: Storage,
    mut shutdown: impl Future<Output = anyhow::Result<()>> + Unpin,
) -> anyhow::Result<()> {
    // The first poll installs the signal handlers.
    if let Some(result) = (&mut shutdown).now_or_never() {
        return result;
    }
    let config = api_settings.get_config();
    let Storage { index, nonce, .. } = storage.clone();
    let network = identity.network.clone();
    let replicas = config.to_replica_config()?;
    let mut gateway =
        Gateway::new(network.clone(), member, replicas, keys.clone(), index.clone(), nonce)?
            .with_size_class(config.size_class)
            .with_max_imported_positions(config.import.max_position_count)
            .with_void_terms(curlew_messages::void::VoidTerms {
                void_if_failed: config.void_if_failed,
                voidable: config.voidable,
            });
    let policies = PolicyDirectory::new(config.node.data_directory.join("policies"), u64::MAX);
    gateway.set_policy_store(Box::new(policies.clone()));
    if let Some(rate) = config.uplink_megabits_per_second {
        gateway.set_uplink_rate(rate.get());
    }
    info!(name = identity.get_name(), height = gateway.height(), "starting");

    let mut registry = Registry::default();
    let (endpoint, events) = start_endpoint(&identity, None, &mut registry).await?;
    let (replica_endpoint, replica_events) = match &config.replicas {
        Some(it) => Some(start_replica_endpoint(&identity, member, it, &mut registry).await?),
        None => None,
    }
    .unzip();
    let http_metrics = HttpMetrics::register(&mut registry);
    let holder_metrics = holder_metrics::HolderMetrics::register(&mut registry);
    let staleness = staleness::Staleness::register(&mut registry);
    let unimported_block_count = skipped_log::register_gauge(&mut registry);
    let monitor = Monitor::start(config.node.monitoring_address, registry).await?;
    let hooks = Hooks::start(&identity, &config.node.data_directory)?;
    let roster = RosterUpdater::start(&identity, endpoint.clone(), &config.node.data_directory);
    let (directory, mut networks) = (roster.subscribe_members(), roster.subscribe());
    let (advice_sender, advice_commands) = mpsc::unbounded_channel();
    let router = Router::new(network.clone(), identity.node, identity.keystore.clone());
    let (driver, handle) =
        Driver::new(hooks, gateway, endpoint, router, replica_endpoint, advice_sender, roster);
    let advice_lock = Arc::new(tokio::sync::Mutex::new(()));
    // On this thread, which is no worker, each reply to a counter would cost a wake-up.
    let mut advice_writer = JoinSet::new();
    advice_writer.spawn(advice_writer::run_advice_log(
        member,
        storage.clone(),
        advice_commands,
        driver.ledger.clone(),
        handle.clone(),
        advice_lock.clone(),
    ));
    let hangups = signal(SignalKind::hangup())?;
    let api_config = api_settings.build_api_config(&identity, member, directory);
    let keystore = identity.keystore.clone();
    let node_index = usize::from(member.0) + usize::from(replicas.own.0);
    let backend = Backend {
        ledger: driver.ledger.clone(),
        segments: history::Segments::new(driver.ledger.clone(), node_index),
        member,
        overview_caches: Default::default(),
        policies: Arc::new(PolicyArchive::new(policies)),
        commitments: Arc::default(),
        backfill: Arc::default(),
        lookups: skipped_log::Lookups::new(driver.ledger.clone(), unimported_block_count),
        staleness,
        started_at: tokio::time::Instant::now(),
        identity,
        keys,
        driver: handle.clone(),
        index,
    };
    let commitments_path = config.node.data_directory.join("commitments");
    tokio::spawn(compat::commitment_copy::maintain_copy(backend.clone(), commitments_path));
    tokio::spawn(backfill::run_backfill(backend.clone()));
    let import_pause = Duration::from_millis(config.import.pause_ms);
    tokio::spawn(skipped_log::import_skipped_log(backend.clone(), import_pause));
    tokio::spawn(policy_archive::maintain_archive(backend.clone()));
    tokio::spawn(holder_metrics.refresh_counts(backend.clone()));
    tokio::spawn(staleness::observe_positions(backend.clone()));
    tokio::spawn(staleness::scan_days(backend.clone()));
    if let Some(events) = replica_events {
        tokio::spawn(replica_links::receive_events(backend.clone(), events));
    }
    let server = curlew_http::serve(
        api_config.clone(),
        Arc::new(backend),
        http_metrics,
        monitor.get_encoder(),
    )
    .await?;
    let drain = async {
        tokio::select! {
            result = shutdown => result?,
            () = api_settings.reload_at_hangups(hangups, &server, api_config, &*keystore) => {}
        }
        let finish = async {
            let is_drained = drain_gateway(server, &handle).await;
            // The mark of a request that got 503 must be revoked, and no further one written.
            std::mem::forget(advice_lock.lock().await);
            is_drained
        };
        if timeout(DRAIN_TIMEOUT, finish).await != Ok(true) {
            warn!("stopping before all requests and payments have finished");
        }
        Ok(())
    };
    tokio::select! {
        result = drain => result,
        Some(result @ (Err(_) | Ok(Err(_)))) = advice_writer.join_next() => Ok(result??),
        result = tokio::spawn(driver.run(events, monitor)) => result?,
        true = async { networks.wait_for(|it| !it.is_current(NodeId::Gateway(member))).await.is_ok() } => {
            info!("the member has left the network, so its gateway stops");
            Ok(())
        }
        result = storage.supervise_stores() => result,
    }
}

/// Hands the shards over, and finishes the requests and payments in progress. Returns `false` if the
/// ledger is unreachable before that.
async fn drain_gateway(server: Server, driver: &DriverHandle) -> bool {
    info!("draining");
    let check = async |condition: fn(&Gateway) -> bool| {
        driver.call(move |driver| Ok(condition(&driver.gateway))).await != Some(false)
    };
    let wait_until = async |condition| {
        while !check(condition).await {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
    };
    let start_draining = |Driver { gateway, .. }: &mut Driver| {
        gateway.start_draining();
        Ok(())
    };
    driver.call(start_draining).await;
    tokio::select! {
        () = server.drain().then(|()| wait_until(Gateway::is_drained)) => true,
        () = wait_until(|gateway| !gateway.has_ledger_quorum()) => check(Gateway::is_drained).await,
    }
}
