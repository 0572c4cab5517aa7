//! What this node has seen of consensus, for its own use and for peers that restart.

use std::sync::Arc;
use std::time::{Duration, Instant};

use commonware_codec::Encode;
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::{Epochable, Viewable};
use curlew_crypto::Digest;

use super::Activity;
use crate::chain::Tip;
use crate::committee::ValidatorSet;
use crate::messages::Vote;
use crate::node::Node;
use crate::node::scheduler::State;
use crate::storage::run_blocking;
use crate::{ConsensusError, codec};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Applies a vote from its signer, or a verified certificate, of `committee`'s epoch.
pub(super) fn handle_activity(node: &Node, committee: &ValidatorSet, activity: Activity) {
    let (epoch, view, now) = (committee.epoch, activity.view().get(), Instant::now());
    let update = |change: &dyn Fn(&mut State)| node.scheduler.update_in_epoch(epoch, change);
    let record = |signer: usize, vote| record_vote(node, committee, signer, vote);
    let report_equivocation = |participant: usize| {
        node.metrics.equivocations.inc();
        let peer_id = committee.find_participant_index(participant).map(|i| committee.peers[i].id);
        tracing::warn!(peer_id, epoch, view, "a ledger node sent conflicting votes");
    };
    match activity {
        Activity::Notarize(vote) => record(vote.signer().into(), Vote::Notarize(vote)),
        Activity::Nullify(vote) => record(vote.signer().into(), Vote::Nullify(vote)),
        Activity::Finalize(vote) => record(vote.signer().into(), Vote::Finalize(vote)),
        Activity::Notarization(_) => {
            update(&|state| state.pacer.handle_proposal(view, now));
        }
        Activity::Certification(_) => {
            update(&|state| state.pacer.enter_view(view + 1, now));
        }
        Activity::Nullification(_) => {
            node.metrics.nullified_views.inc();
            update(&|state| state.handle_nullification(view, now));
        }
        Activity::Finalization(finalization) => {
            let mut latest = node.progress.finalization.lock();
            if latest.as_ref().is_none_or(|latest| latest.round() < finalization.round()) {
                let digest = Digest(finalization.proposal.payload.0);
                node.chain.advance_tip(Tip { epoch, view, digest, height: None });
                *latest = Some(finalization);
                update(&|state| state.handle_finalization(view, now));
            }
        }
        Activity::ConflictingNotarize(evidence) => report_equivocation(evidence.signer().into()),
        Activity::ConflictingFinalize(evidence) => report_equivocation(evidence.signer().into()),
        Activity::NullifyFinalize(evidence) => report_equivocation(evidence.signer().into()),
    }
}

fn record_vote(node: &Node, committee: &ValidatorSet, participant: usize, vote: Vote) {
    if let Some(peer_index) = committee.find_participant_index(participant) {
        let mut votes = node.progress.peer_votes.lock();
        // A journal can rightly lack a vote to notarize, so another vote of the view is better evidence.
        let get_round =
            |vote: &Vote| (vote.epoch(), vote.view(), !matches!(vote, Vote::Notarize(_)));
        if votes.get(&peer_index).is_none_or(|latest| get_round(latest) <= get_round(&vote)) {
            votes.insert(peer_index, vote);
        }
    }
}

/// Saves the peers' latest votes, so that a stale disk is detected even after every node restarts.
pub async fn save_peer_votes(node: Arc<Node>) -> Result<(), ConsensusError> {
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let votes: Vec<_> =
            node.progress.peer_votes.lock().iter().map(|(&i, v)| (i, v.encode())).collect();
        let node = node.clone();
        run_blocking(move || node.progress.register.lock().write(&codec::encode(&votes))).await?;
    }
}
