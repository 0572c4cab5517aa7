//! Builds, checks, stores and relays the blocks whose digests Simplex orders.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use commonware_actor::Feedback;
use commonware_consensus::simplex::{Plan, types};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ed25519, sha256};
use curlew_crypto::Digest;
use curlew_ordering::ELAPSED_TOLERANCE;
use tokio::sync::oneshot;

use super::certificates::CertificateSender;
use super::{Activity, progress};
use crate::block::{Block, HashedBlock, Header};
use crate::chain::Candidate;
use crate::committee::ValidatorSet;
use crate::messages::Proposal;
use crate::node::Node;
use crate::node::scheduler::State;
use crate::storage::run_blocking;
use crate::sync::obtain_block;

/// A proposer whose execution lags by more blocks proposes no entries, which makes a slow state
/// machine fill the mempool and not the chain.
const MAX_EXECUTION_LAG: u64 = 8;

type Context = types::Context<sha256::Digest, ed25519::PublicKey>;

#[derive(Clone)]
pub struct Adapter {
    pub node: Arc<Node>,
    pub committee: Arc<ValidatorSet>,
    pub certificates: CertificateSender,
}

/// Runs `task` until it ends or Simplex drops the receiver.
fn spawn_request<T: Send + 'static>(
    task: impl Future<Output = Option<T>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            output = task => drop(output.map(|output| sender.send(output))),
        }
    });
    receiver
}

/// Makes `candidate` durable. A second call waits for the first and syncs nothing.
async fn persist_block(node: Arc<Node>, candidate: Arc<Candidate>) -> Option<()> {
    node.stored_height.fetch_max(candidate.header.height, Ordering::SeqCst);
    let (task_node, task_candidate) = (node.clone(), candidate.clone());
    let store = move || {
        task_node.archive.sync_through(task_node.chain.store(&task_candidate, &task_node.archive)?)
    };
    node.check_storage(candidate.durability.get_or_try_init(|| run_blocking(store)).await.copied())
}

fn create_header(
    committee: &ValidatorSet,
    context: &Context,
    parent: &Candidate,
    elapsed_ms: u32,
) -> Header {
    let view = context.round.view().get();
    Header {
        epoch: committee.epoch,
        view,
        height: parent.header.height + 1,
        parent: parent.digest,
        proposer: committee.peers[committee.get_leader_index(view)].id,
        elapsed_ms,
    }
}

async fn propose_block(adapter: Adapter, context: Context) -> Option<sha256::Digest> {
    let Adapter { node, committee, .. } = adapter;
    let (epoch, view) = (committee.epoch, context.round.view().get());
    node.scheduler.update_in_epoch(epoch, |state| state.pacer.enter_view(view, Instant::now()))?;
    if node.scheduler.lock().is_skipped(view) {
        return None;
    }
    let parent = obtain_block(&node, Digest(context.parent.1.0), None).await;
    node.scheduler.wait_until_due().await;

    let elapsed_ms =
        node.scheduler.lock().compute_elapsed_ms(parent.header.view, parent.received_at.elapsed());
    let header = create_header(&committee, &context, &parent, elapsed_ms);
    let key_message = node.key_message.lock().clone();
    let accepts_entries = node.beacon.get().is_some()
        && parent.header.height <= node.chain.get_executed_height() + MAX_EXECUTION_LAG;
    #[cfg(feature = "byzantine")]
    let (header, accepts_entries) =
        crate::byzantine::alter_proposal(&node, header, accepts_entries);
    let (proposal, block) = node.scheduler.update_in_epoch(epoch, |state| {
        let entries =
            if accepts_entries { state.select_entries(view, Instant::now()) } else { Vec::new() };
        let clients = Vec::from_iter(entries.iter().map(|it| it.referenced_client));
        let (digests, entries) =
            entries.into_iter().map(|it| (it.entry.digest, it.entry.bytes)).unzip();
        let block =
            HashedBlock::with_entry_digests(Block { header, key_message, entries }, digests);
        record_proposal(state, &block);
        let proposal = Proposal::new(&block, |index| clients[index].is_some());
        state.references.record_proposal(block.digest, block.block.count_entry_bytes(), clients);
        (proposal, block)
    })?;
    #[cfg(feature = "byzantine")]
    crate::byzantine::equivocate(&node, &committee, &context, &block.block);
    let candidate = node.chain.insert(Candidate::new(block));
    // Sending before Simplex journals its vote overlaps the transfer with that sync.
    node.senders.blocks.send_to_each(&node.connections.list_keys(), &proposal);
    node.proposal.send_replace(candidate.get_cached_body());
    tokio::spawn(persist_block(node, candidate.clone()));
    Some(sha256::Digest(candidate.digest.0))
}

async fn verify_block(adapter: Adapter, context: Context, digest: Digest) -> Option<bool> {
    let Adapter { node, committee, .. } = adapter;
    let parent = obtain_block(&node, Digest(context.parent.1.0), None).await;
    let candidate = node.chain.wait_for(digest).await;
    let elapsed_ms = candidate.header.elapsed_ms;
    if candidate.header != create_header(&committee, &context, &parent, elapsed_ms) {
        return Some(false);
    }
    // A block without a cached body is stored already.
    let byte_count = candidate.get_cached_body().map_or(0, |body| body.block.count_entry_bytes());
    let proposer = candidate.header.proposer;
    if !node.scheduler.lock().mempool.quotas.admit_proposal(proposer, byte_count, Instant::now()) {
        return Some(false);
    }
    let candidate = accept_proposal(&node, candidate);
    tokio::spawn(persist_block(node, candidate));
    // A proposer cannot run ledger time ahead of real time, and so expire deadlines early.
    let claimed = Duration::from_millis(elapsed_ms.into()).saturating_sub(ELAPSED_TOLERANCE);
    if parent.received_at.elapsed() < claimed {
        tokio::time::sleep_until((parent.received_at + claimed).into()).await;
    }
    Some(true)
}

fn record_proposal(state: &mut State, hashed: &HashedBlock) {
    let HashedBlock { block, entry_digests, .. } = hashed;
    state.handle_proposal(
        block.header.view,
        entry_digests,
        block.count_entry_bytes(),
        Instant::now(),
    );
}

/// Retains a valid or notarized block, and holds its entries back from later blocks.
fn accept_proposal(node: &Node, candidate: Arc<Candidate>) -> Arc<Candidate> {
    if let Some(body) = candidate.get_cached_body() {
        node.scheduler
            .update_in_epoch(candidate.header.epoch, |state| record_proposal(state, &body));
        node.proposal.send_if_modified(|latest| {
            latest.replace(body).is_none_or(|previous| previous.digest != candidate.digest)
        });
    }
    node.chain.insert(candidate)
}

impl Automaton for Adapter {
    type Context = Context;
    type Digest = sha256::Digest;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<sha256::Digest> {
        spawn_request(propose_block(self.clone(), context))
    }

    async fn verify(
        &mut self,
        context: Context,
        payload: sha256::Digest,
    ) -> oneshot::Receiver<bool> {
        spawn_request(verify_block(self.clone(), context, Digest(payload.0)))
    }
}

impl CertifiableAutomaton for Adapter {
    /// Precedes the vote to finalize, so every finalized block is on the disks of a quorum.
    async fn certify(&mut self, _: Round, payload: sha256::Digest) -> oneshot::Receiver<bool> {
        let node = self.node.clone();
        spawn_request(async move {
            let candidate =
                accept_proposal(&node, obtain_block(&node, Digest(payload.0), None).await);
            persist_block(node, candidate).await.map(|()| true)
        })
    }
}

impl Relay for Adapter {
    type Digest = sha256::Digest;
    type PublicKey = ed25519::PublicKey;
    type Plan = Plan<ed25519::PublicKey>;

    /// A proposal has been broadcast by the time Simplex asks, and forwarding is disabled.
    fn broadcast(&mut self, _: sha256::Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Adapter {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.certificates.handle_activity(&activity);
        progress::handle_activity(&self.node, &self.committee, activity);
        Feedback::Ok
    }
}
