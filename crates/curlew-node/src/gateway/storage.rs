//! The gateway's two stores: their opening, their maintenance threads, and the restart after a read
//! finds corruption.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, anyhow};
use curlew_crypto::Digest;
use curlew_gateway::{GatewayError, count_rotations};
use curlew_indexer::index::Index;
use curlew_messages::codec;
use curlew_messages::entry::Tag;
use curlew_rules::MemberId;
use tokio::sync::Notify;
use tracing::warn;

use super::advice_log::{AcceptedAdvice, AdviceLog, StoredCounters};
use super::compat::advice_file;
use super::index_store::IndexStore;
use super::keys::open_member_keys;
use crate::config::GatewayConfig;
use crate::process::{Identity, ThreadPriority, lower_thread_priority};

/// After a kill, the gateway applies the blocks of this long again.
const FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// How often the copies of the advice log are read in full.
const SCRUB_INTERVAL: Duration = Duration::from_hours(24);

/// The stores of one session.
#[derive(Clone)]
pub(super) struct Storage {
    pub(super) index: Index,
    pub(super) advices: Arc<AdviceLog>,
    /// The nonce of the session's opening, which `advices` has recorded.
    pub(super) nonce: Tag,
    member: MemberId,
    maintenance_ended: Arc<Notify>,
}

impl Storage {
    /// Compares the advice log with the complete index, and with the other nodes' `counters`.
    pub(super) fn verify_advice_log(&self, counters: &StoredCounters) -> io::Result<()> {
        let sessions = self.index.scan_sessions(self.member, 0).collect::<Result<Vec<_>, _>>()?;
        self.advices.verify_sessions(&sessions, counters)
    }

    /// Whether too few auditors in `counters` can vouch for the advice log.
    pub(super) fn needs_further_auditors(&self, counters: &StoredCounters) -> io::Result<bool> {
        let sessions = self.index.scan_sessions(self.member, 0).collect::<Result<Vec<_>, _>>()?;
        let group = curlew_ledger_client::CounterGroup::Auditors;
        self.advices.may_lack_latest_counter(&sessions, counters, group)
    }

    /// Waits until a store fails.
    pub(super) async fn supervise_stores(self) -> anyhow::Result<()> {
        self.maintenance_ended.notified().await;
        Err(anyhow!("a store has failed"))
    }
}

/// Opens the stores and calls `serve`. If a file turns out to be corrupt, it does both again.
pub(super) fn run_with_storage(
    config: &GatewayConfig,
    identity: &Identity,
    member: MemberId,
    mut serve: impl FnMut(Storage) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut is_shut_down = false;
    loop {
        let serve = |storage| serve(storage).inspect(|()| is_shut_down = true);
        match run_session(config, identity, member, serve) {
            Err(error) if !is_shut_down && is_corruption(&error) => {
                warn!(error = format!("{error:#}"), "restarting without the corrupt file");
            }
            Err(error) if matches!(error.downcast_ref(), Some(GatewayError::Pruned { .. })) => {
                warn!(%error, "restarting from a segment");
            }
            result => return result,
        }
    }
}

/// Adds `advices` to the accepted advices of a stopped gateway, and declares its log complete.
pub fn restore_advices(
    config: &GatewayConfig,
    advices: impl Iterator<Item = anyhow::Result<AcceptedAdvice>>,
) -> anyhow::Result<()> {
    let (identity, member) = super::load_identity(config)?.context("interrupted")?;
    open_advice_log(config, &identity, member)?.restore_positions(advices)
}

fn is_corruption(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref()).any(curlew_lsm::is_corruption)
}

fn run_session(
    config: &GatewayConfig,
    identity: &Identity,
    member: MemberId,
    serve: impl FnOnce(Storage) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let rotation_count = count_rotations(&identity.network, member, identity.keystore.public_key());
    let origin = derive_origin("gateway/index", identity);
    advice_file::save_checkpoint(&config.node.data_directory)
        .context("cannot upgrade the index")?;
    let index_store = IndexStore::open(&config.node.data_directory.join("index"), origin, member);
    let index_store = Arc::new(index_store.context("cannot open the index")?);
    let advices = Arc::new(open_advice_log(config, identity, member)?);
    let storage = Storage {
        index: Index::new(index_store.clone()),
        nonce: advices
            .create_nonce(rotation_count)
            .context("cannot write the log of accepted advices")?,
        advices,
        member,
        maintenance_ended: Arc::default(),
    };
    let stores = [&index_store.0, &storage.advices.store];
    thread::scope(|scope| {
        let threads = stores.map(|store| {
            scope.spawn(|| {
                let result = store.run_maintenance(FLUSH_INTERVAL);
                storage.maintenance_ended.notify_one();
                result
            })
        });
        let result = {
            let (_stop_sender, stop_receiver) = mpsc::channel();
            scope.spawn(|| scrub_periodically(&storage.advices, stop_receiver));
            // A panic in `serve` must end the threads too, or the scope would never return.
            let _guard =
                scopeguard::guard((), |()| stores.iter().for_each(|it| it.stop_maintenance()));
            let result = serve(storage.clone());
            result.and(storage.advices.close_session().map_err(Into::into))
        };
        for thread in threads {
            thread.join().expect("the maintenance does not panic")?;
        }
        result
    })
}

/// Lowers the priority of a thread that merges or scrubs. At the lowest priority, merges would fall behind
/// on a busy machine.
pub(super) fn lower_background_priority() {
    lower_thread_priority(ThreadPriority::Low);
}

/// Returns when the sender of `stop_receiver` is dropped.
fn scrub_periodically(advices: &AdviceLog, stop_receiver: mpsc::Receiver<()>) {
    lower_background_priority();
    loop {
        if let Err(error) = advices.store.scrub() {
            warn!(%error, "cannot verify the log of accepted advices");
        }
        if stop_receiver.recv_timeout(SCRUB_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}

fn open_advice_log(
    config: &GatewayConfig,
    identity: &Identity,
    member: MemberId,
) -> anyhow::Result<AdviceLog> {
    let origin = derive_origin("gateway/advices", identity);
    let first_key = open_member_keys(identity, member, config)?.first;
    let mirror_directory = config.advice_mirror_directory.clone();
    let replicas = config.to_replica_config()?;
    AdviceLog::open(&config.node.data_directory, mirror_directory, origin, replicas, first_key)
        .context("cannot open the log of accepted advices")
}

/// Binds a store to its purpose, its network and its member.
fn derive_origin(domain: &'static str, identity: &Identity) -> Digest {
    codec::hash(domain, &(identity.network.id(), identity.get_name()))
}
