//! Starts a node's runtime and tasks.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::tokio::{Config as RuntimeConfig, Context, Runner};
use commonware_runtime::{Runner as _, Spawner, Supervisor};
use tokio::sync::mpsc;

use crate::execution::{receive_approvals, run_executor};
use crate::network::start_network;
use crate::node::{Node, receive_responses};
use crate::ordering::{self, JournalStorage, VoteJournal};
use crate::storage::lock_data_directory;
use crate::{Config, ConsensusError, Handle, StateMachine, sync};

/// The runtime's worker threads, which also run the caller's tasks. Two would wake each other for most messages.
const WORKER_THREAD_COUNT: usize = 1;

/// Runs a ledger node, and `application` beside it on the node's tokio runtime.
///
/// Returns the output of `application`, or the failure that stopped the node first. It blocks the
/// calling thread and must not be called from within a tokio runtime.
pub fn run<F: Future>(
    config: Config,
    state_machine: impl StateMachine,
    application: impl FnOnce(Handle) -> F,
) -> Result<F::Output, ConsensusError> {
    config.validate().map_err(ConsensusError::InvalidConfig)?;
    let _lock = lock_data_directory(&config).map_err(|source| ConsensusError::DataDirectory {
        path: config.data_directory.clone(),
        source,
    })?;
    let runtime_config = RuntimeConfig::new()
        .with_worker_threads(WORKER_THREAD_COUNT)
        .with_read_write_timeout(Duration::from_secs(10))
        .with_storage_directory(config.data_directory.join("runtime"));
    Runner::new(runtime_config).start(|context| async move {
        let (failure_sender, mut failures) = mpsc::channel(1);
        let context = context.child("curlew_consensus");
        let node = start_node(&context, config, state_machine, failure_sender).await?;
        tokio::select! {
            output = application(Handle::new(node)) => Ok(output),
            Some(error) = failures.recv() => Err(error),
        }
    })
}

async fn start_node(
    context: &Context,
    config: Config,
    state_machine: impl StateMachine,
    failures: mpsc::Sender<ConsensusError>,
) -> Result<Arc<Node>, ConsensusError> {
    let (senders, receivers, connections) = start_network(context.child("network"), &config)?;
    let (node, snapshot) = Node::open(context, config, senders, connections, failures)?;
    let node = Arc::new(node);
    // Peers rely on the view that this node reports, so the journal is read before any request.
    let storage = JournalStorage::open(
        context.child("journal"),
        &node.config.data_directory.join("journal"),
    )?;
    let journal = VoteJournal::recover(&node, storage).await?;

    spawn_task(context.child("executor").dedicated(), &node, |_, node| {
        run_executor(node, state_machine, receivers.shares, snapshot)
    });
    spawn_task(context.child("engine"), &node, |context, node| {
        ordering::run_engine(context, node, journal, receivers.simplex)
    });
    spawn_task(context.child("blocks"), &node, |_, node| {
        ordering::receive_proposals(node, receivers.blocks)
    });
    spawn_task(context.child("forwards"), &node, |_, node| {
        ordering::receive_forwards(node, receivers.forwards)
    });
    spawn_task(context.child("disconnections"), &node, |_, node| {
        ordering::receive_disconnections(node, receivers.disconnections)
    });
    spawn_task(context.child("scheduler"), &node, |_, node| ordering::run_scheduler(node));
    spawn_task(context.child("votes"), &node, |_, node| ordering::save_peer_votes(node));
    spawn_task(context.child("server"), &node, |_, node| {
        sync::serve_requests(node, receivers.requests)
    });
    spawn_task(context.child("client"), &node, |_, node| {
        receive_responses(node, receivers.responses)
    });
    spawn_task(context.child("approvals"), &node, |_, node| {
        receive_approvals(node, receivers.approvals)
    });
    spawn_task(context.child("probe"), &node, |_, node| sync::run_probe(node));
    spawn_task(context.child("backfill"), &node, |_, node| sync::run_backfill(node));
    spawn_task(context.child("scrub"), &node, |_, node| sync::run_scrub(node));
    Ok(node)
}

/// Spawns a task whose failure stops the node.
fn spawn_task<F>(
    context: Context,
    node: &Arc<Node>,
    task: impl FnOnce(Context, Arc<Node>) -> F + Send + 'static,
) where
    F: Future<Output = Result<(), ConsensusError>> + Send + 'static,
{
    let node = node.clone();
    context.spawn(|context| async move {
        if let Err(error) = task(context, node.clone()).await {
            node.fail(error);
        }
    });
}
