//! What this node has seen of consensus, for its own use and for peers that restart.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::{Epochable, Viewable};
use curlew_crypto::Digest;
use curlew_disk::{LabeledDisk, Register};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::scheduler::State;
use super::{Activity, Certificate, Finalization, Scheduler, Vote};
use crate::chain::Tip;
use crate::committee::ValidatorSet;
use crate::network::PeerKey;
use crate::node::Node;
use crate::storage::run_blocking;
use crate::{Config, ConsensusError, codec};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A node's answer to a peer that has started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub epoch: u64,
    /// The sender has voted in no later view of `epoch`, and in no later epoch.
    pub view: u64,
    /// The sender's latest finalization, as an encoded certificate.
    pub finalization: Option<Bytes>,
    /// The latest encoded vote that the sender has received from the requester.
    pub requester_vote: Option<Bytes>,
}

pub struct Progress {
    finalization: Mutex<Option<Finalization>>,
    /// By node index in the vote's epoch. Signatures are unverified; a signer checks its own.
    peer_votes: Mutex<BTreeMap<usize, Vote>>,
    register: Mutex<Register>,
}

impl Progress {
    /// Loads the saved votes. If they are lost, other peers still hold the same evidence.
    pub fn open(config: &Config) -> io::Result<Self> {
        let (register, saved) =
            Register::open(&LabeledDisk, &config.data_directory.join("peer-votes"))?;
        let saved: Option<Vec<(usize, Bytes)>> = saved.and_then(|bytes| codec::decode(&bytes));
        let votes =
            saved.into_iter().flatten().filter_map(|(i, vote)| Some((i, Vote::decode(vote).ok()?)));
        Ok(Self {
            finalization: Mutex::new(None),
            peer_votes: Mutex::new(votes.collect()),
            register: Mutex::new(register),
        })
    }

    pub(super) fn get_finalization(&self) -> Option<Finalization> {
        self.finalization.lock().clone()
    }

    pub fn get_status(&self, scheduler: &Scheduler, requester: &PeerKey) -> PeerStatus {
        let state = scheduler.lock();
        let (committee, view) = (state.committee.clone(), state.pacer.get_view());
        drop(state);
        let get_vote = |index| self.peer_votes.lock().get(&index).map(Encode::encode);
        PeerStatus {
            epoch: committee.epoch,
            view,
            finalization: self.get_finalization().map(|f| Certificate::Finalization(f).encode()),
            requester_vote: committee.find_index(requester).and_then(get_vote),
        }
    }
}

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
