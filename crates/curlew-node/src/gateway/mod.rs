//! The gateway process.

mod advice_log;
mod advices;
mod backend;
mod background_cache;
mod certificates;
mod commitment_copy;
mod driver;
pub(crate) mod holders;
mod index_store;
mod index_wait;
mod keys;
mod overview;
mod policy_archive;
mod reaudits;
mod storage;
mod totals;
mod waiters;

use std::io;
use std::pin::pin;
use std::sync::Arc;

use curlew_gateway::{Gateway, MemberKeys};
use curlew_http::{ApiConfig, HttpMetrics, Limits};
use curlew_messages::NodeId;
use curlew_rules::MemberId;
use prometheus_client::registry::Registry;
use tokio::runtime::{Builder, Runtime};
use tracing::info;

use self::backend::Backend;
use self::driver::Driver;
use self::keys::open_member_keys;
use self::policy_archive::PolicyArchive;
pub use self::storage::restore_advices;
use self::storage::{Storage, run_with_storage};
use crate::behaviour::Hooks;
use crate::config::GatewayConfig;
use crate::links::start_endpoint;
use crate::membership::RosterUpdater;
use crate::monitoring::Monitor;
use crate::poll_interval::PollInterval;
use crate::process::{Identity, wait_for_shutdown};

/// The most threads for proofs, large requests and index reads. They start on demand.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;

/// Runs a gateway.
pub fn run_gateway(config: GatewayConfig) -> anyhow::Result<()> {
    let Some(identity) = Identity::load_or_join(&config.node)? else { return Ok(()) };
    let NodeId::Gateway(member) = identity.node else {
        return Err(identity.create_role_error("a member's gateway"));
    };
    let keys = open_member_keys(&identity, member, &config)?;
    identity.claim_data_directory(&config.node.data_directory)?;
    // It outlives each runtime, so that a signal during a restart is not lost.
    let mut shutdown = pin!(wait_for_shutdown());
    run_with_storage(&config, &identity, member, |storage| {
        let (runtime, poll_interval) = build_runtime(config.thread_count.get().into())?;
        let serve = serve_gateway(
            config.clone(),
            identity.clone(),
            member,
            keys.clone(),
            storage,
            poll_interval,
        );
        runtime.block_on(async {
            tokio::select! {
                result = serve => result,
                result = &mut shutdown => result,
            }
        })
    })
}

/// Several workers wake each other for most messages, which costs up to a sixth of a gateway's CPU.
/// See journal/gateway-cost.md.
fn build_runtime(thread_count: usize) -> io::Result<(Runtime, Option<PollInterval>)> {
    let is_single = thread_count == 1;
    let mut builder =
        if is_single { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    let poll_interval = is_single.then(|| PollInterval::install(&mut builder));
    builder.worker_threads(thread_count).max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
    Ok((builder.enable_all().build()?, poll_interval))
}

async fn serve_gateway(
    config: GatewayConfig,
    identity: Identity,
    member: MemberId,
    keys: MemberKeys,
    storage: Storage,
    poll_interval: Option<PollInterval>,
) -> anyhow::Result<()> {
    let Storage { index, advices, nonce, .. } = storage.clone();
    let network = identity.network.clone();
    let gateway = Gateway::new(network.clone(), member, keys.clone(), index.clone(), nonce)?;
    info!(name = identity.get_name(), height = gateway.height(), "starting");

    let mut registry = Registry::default();
    let (endpoint, events) = start_endpoint(&identity, None, &mut registry).await?;
    let http_metrics = HttpMetrics::register(&mut registry);
    let monitor = Monitor::start(config.node.monitoring_address, registry).await?;
    let hooks = Hooks::start(&identity, &config.node.data_directory)?;
    let roster = RosterUpdater::start(&identity, endpoint.clone(), &config.node.data_directory);
    let directory = roster.subscribe_members();
    let (driver, handle) = Driver::new(hooks, gateway, endpoint, roster);
    // Rotating an API token revokes the viewer tokens that it may have created.
    let token_digests: Vec<_> = config.token_digests.iter().flat_map(|digest| digest.0).collect();
    let viewer_secret = identity.keystore.derive_secret("gateway/viewer-token", &token_digests);
    let has_complete_index = handle.has_complete_index.clone();
    let backend = Backend {
        ledger: driver.ledger.clone(),
        overview_caches: Default::default(),
        advices,
        policies: Arc::new(PolicyArchive::new(config.node.data_directory.join("policies"))),
        commitments: Arc::default(),
        identity,
        keys,
        driver: handle,
        index,
    };
    let commitments_path = config.node.data_directory.join("commitments");
    tokio::spawn(commitment_copy::maintain_copy(backend.clone(), commitments_path));
    tokio::spawn(policy_archive::maintain_archive(backend.clone()));
    let api_config = ApiConfig {
        listen_address: config.api_listen_address,
        certificate_file: config.tls_certificate_file,
        key_file: config.tls_key_file,
        token_digests: config.token_digests,
        viewer_secret,
        web_listen_address: config.web_listen_address,
        member,
        directory,
        limits: Limits::default(),
    };
    let _server =
        curlew_http::serve(api_config, Arc::new(backend), http_metrics, monitor.get_encoder())
            .await?;
    tokio::select! {
        result = tokio::spawn(driver.run(events, monitor, poll_interval)) => Ok(result??),
        result = storage.supervise_stores(has_complete_index) => result,
    }
}
