//! The epoch that execution has reached: its nodes, their key, and the change to the next nodes.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::resharing::Resharing;
use super::threshold::{Sharing, ThresholdKey};
use super::transcript::Transcript;
use crate::block::Block;
use crate::messages::Approval;
use crate::network::Receiver;
use crate::node::Node;
use crate::peer::{PeerKey, list_peer_keys};
use crate::{Config, ConsensusError, Peer, validate_peers};

/// The part of [`Membership`] that is identical on every node.
#[derive(Serialize, Deserialize)]
pub struct MembershipState {
    epoch: u64,
    sharing: Sharing,
    resharing: Option<Transcript>,
}

impl From<Sharing> for MembershipState {
    /// Returns the state after key generation.
    fn from(sharing: Sharing) -> Self {
        Self { epoch: 0, sharing, resharing: None }
    }
}

pub struct Membership {
    pub epoch: u64,
    sharing: Sharing,
    /// By node index.
    pub peer_keys: Vec<PeerKey>,
    pub key: ThresholdKey,
    resharing: Option<Resharing>,
}

impl Membership {
    pub fn new(config: &Config, state: MembershipState) -> Self {
        let MembershipState { epoch, sharing, resharing } = state;
        let key = ThresholdKey::combine(config, &sharing);
        let resharing =
            resharing.map(|transcript| Resharing::new(config.clone(), &key, transcript));
        Self { epoch, peer_keys: list_peer_keys(&sharing.receivers), sharing, key, resharing }
    }

    pub fn to_state(&self) -> MembershipState {
        let resharing = self.resharing.as_ref().map(|resharing| resharing.transcript.clone());
        MembershipState { epoch: self.epoch, sharing: self.sharing.clone(), resharing }
    }

    pub fn get_peers(&self) -> &[Peer] {
        &self.sharing.receivers
    }

    pub fn is_changing(&self) -> bool {
        self.resharing.is_some()
    }

    /// Applies an executed block and its request. Returns the next epoch if the block ends this one.
    pub fn handle_block(
        &mut self,
        config: &Config,
        block: &Block,
        next_peers: Option<Vec<Peer>>,
    ) -> Option<Self> {
        // The request goes first, so the peers that take over are always the last ones requested.
        if let Some(peers) = next_peers {
            self.start_resharing(config, block.header.height, peers);
        }
        let proposer = self.sharing.receivers.iter().position(|p| p.id == block.header.proposer)?;
        let sharing =
            self.resharing.as_mut()?.handle_message(&self.key, proposer, &block.key_message)?;
        self.resharing = None;
        Some(Self::new(config, MembershipState { epoch: self.epoch + 1, sharing, resharing: None }))
    }

    fn start_resharing(&mut self, config: &Config, height: u64, peers: Vec<Peer>) {
        if let Err(error) = validate_peers(&peers) {
            return tracing::error!(error, "ignoring the state machine's next_peers");
        }
        tracing::info!(
            epoch = self.epoch + 1,
            node_count = peers.len(),
            "resharing the beacon key"
        );
        self.resharing =
            Some(Resharing::new(config.clone(), &self.key, Transcript::new(height, peers)));
    }

    /// Connects to the current and the next nodes, and offers them this node's part in the change.
    pub fn publish(&self, node: &Node) {
        let next_peers = self.resharing.iter().flat_map(|r| &r.transcript.sharing.receivers);
        let peers = next_peers.chain(self.get_peers()).cloned().collect();
        node.connections.update(|sets| sets.execution = peers);
        let Some(resharing) = &self.resharing else {
            node.approvals.lock().clear();
            *node.key_message.lock() = Bytes::new();
            return;
        };
        // The current nodes may all leave, so the approving quorum must hold the history.
        let own_approval = resharing.create_approval().filter(|_| node.has_complete_history());
        own_approval.iter().for_each(|approval| node.senders.approvals.broadcast(approval));
        let approvals: Vec<_> = node.approvals.lock().values().cloned().collect();
        let message = resharing.create_message(approvals.into_iter().chain(own_approval));
        *node.key_message.lock() = message;
    }
}

pub async fn receive_approvals(
    node: Arc<Node>,
    mut receiver: Receiver<Approval>,
) -> Result<(), ConsensusError> {
    loop {
        let (peer, approval) = receiver.receive().await?;
        node.approvals.lock().insert(peer, approval);
    }
}
