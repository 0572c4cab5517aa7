//! Configures and runs Simplex, and reads its journal.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Epochable;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Spawner as _, Supervisor as _};
use commonware_utils::{NZDuration, NZUsize};
use curlew_ordering::ViewTimeouts;

use super::automaton::Adapter;
use super::certificates::CertificateSender;
use super::guard;
use super::journal::{JOURNAL_BUFFER_BYTES, JournalStorage, create_page_cache};
use super::vote_journal::{VoteJournal, get_partition};
use crate::ConsensusError;
use crate::committee::ValidatorSet;
use crate::context::MonotonicContext;
use crate::network::{EpochChannels, SimplexChannels};
use crate::node::Node;

/// Runs one instance of Simplex for each epoch, from that of `journal` on.
pub async fn run_engine(
    context: Context,
    node: Arc<Node>,
    mut journal: VoteJournal,
    mut simplex_channels: SimplexChannels,
) -> Result<(), ConsensusError> {
    let mut channels = simplex_channels.open_epoch(journal.committee.epoch).await?;
    loop {
        let (epoch, storage, task_node) = (channels.epoch, journal.storage.clone(), node.clone());
        // Peers that enter the next epoch sooner would otherwise lose their first votes.
        let next_channels = simplex_channels.open_epoch(epoch + 1).await?;
        let mut task = context
            .child("epoch")
            .spawn(|context| run_epoch(context, task_node, journal, channels));
        tokio::select! {
            outcome = &mut task => return outcome.unwrap_or(Err(ConsensusError::TaskStopped("consensus"))),
            () = node.wait_for_epoch(epoch + 1) => task.abort(),
        }
        journal = VoteJournal::recover(&node, storage).await?;
        channels = match journal.committee.epoch {
            next_epoch if next_epoch == next_channels.epoch => next_channels,
            next_epoch => simplex_channels.open_epoch(next_epoch).await?,
        };
    }
}

/// Follows an epoch until this node can vote safely, and then takes part in it.
async fn run_epoch(
    context: Context,
    node: Arc<Node>,
    journal: VoteJournal,
    mut channels: EpochChannels,
) -> Result<(), ConsensusError> {
    let (committee, epoch) = (journal.committee.clone(), journal.committee.epoch);
    guard::wait_until_safe(&node, &committee, &journal, &mut channels.certificates.1).await?;
    let parent_digest =
        committee.handover.as_ref().map_or(node.chain.genesis_digest, |h| h.start.parent_digest);
    let floor = match node.progress.get_finalization().filter(|f| f.epoch().get() == epoch) {
        Some(finalization) => Floor::Finalized(finalization),
        None => Floor::Genesis(sha256::Digest(parent_digest.0)),
    };
    tracing::info!(epoch, finalized_view = node.chain.tip.borrow().view, "starting to vote");
    node.scheduler.update_in_epoch(epoch, |state| state.is_voting = true);
    node.update_startup_demand();

    let timeouts = ViewTimeouts::new(node.config.min_block_interval);
    let certification_timeout = timeouts.certification;
    let (sender, certificate_receiver) = channels.certificates;
    let certificates = CertificateSender::new(node.clone(), committee.clone(), sender);
    let adapter = Adapter {
        node: node.clone(),
        committee: committee.clone(),
        certificates: certificates.clone(),
    };
    let config = simplex::Config {
        scheme: committee.scheme.clone(),
        elector: ValidatorSet::get_elector_config(),
        blocker: channels.blocker,
        automaton: adapter.clone(),
        relay: adapter.clone(),
        reporter: adapter,
        track_historical_votes: false,
        strategy: Sequential,
        partition: get_partition(epoch),
        mailbox_size: NZUsize!(256),
        epoch: Epoch::new(epoch),
        floor,
        replay_buffer: JOURNAL_BUFFER_BYTES,
        write_buffer: JOURNAL_BUFFER_BYTES,
        page_cache: create_page_cache(),
        leader_timeout: timeouts.leader,
        certification_timeout,
        timeout_retry: certification_timeout,
        view_retention: ViewDelta::new(2),
        skip: SkipPolicy::Enabled {
            timeout: timeouts.inactivity,
            budget: SkipBudget::Participants,
        },
        fetch_timeout: NZDuration!(certification_timeout),
        fetch_retry_delay: Duration::from_millis(20),
        forward: ForwardPolicy::Disabled,
    };
    #[cfg(feature = "byzantine")]
    node.vote_sender.lock().replace(channels.votes.0.clone());
    let context = SimplexContext {
        inner: context.child("simplex"),
        clock: node.scheduler.clock.clone(),
        extension: journal.storage,
    };
    let engine = simplex::Engine::new(context, config);
    let certificate_channel = (certificates.clone(), certificate_receiver);
    tokio::select! {
        _ = engine.start(channels.votes, certificate_channel, channels.resolver) => {}
        () = certificates.send_due_certificates() => {}
        () = certificates.update_new_peers() => {}
    }
    Err(ConsensusError::TaskStopped("consensus"))
}

/// The context of Simplex, whose clock the pacer controls.
pub type SimplexContext = MonotonicContext<JournalStorage>;
