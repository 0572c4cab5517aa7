//! Moves the beacon key to the nodes of the next epoch, with the chain as the broadcast channel.
//! No I/O.
//!
//! Each current node deals its own share to the next nodes, and everyone checks that the dealing's
//! constant term is that share's public key. The next nodes do not propose yet, so they sign their
//! approvals and any proposer relays them. Interpolating f + 1 dealings gives a new polynomial with
//! the old constant term. One of the dealers is honest, so it is otherwise independent of the old.

use bytes::Bytes;
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use super::threshold::{Dealing, Sharing, ThresholdKey};
use super::transcript::Transcript;
use crate::codec::{self, deserialize_bounded};
use crate::messages::Approval;
use crate::peer::find_own_index;
use crate::{Config, MAX_NODE_COUNT};

/// The content of a block's key message.
#[derive(Serialize, Deserialize)]
pub struct ResharingMessage {
    /// A proposer may not have executed the request that superseded the one it knows.
    start_height: u64,
    dealing: Option<Dealing>,
    #[serde(deserialize_with = "deserialize_bounded::<MAX_NODE_COUNT, _, _>")]
    approvals: Vec<Approval>,
}

pub struct Resharing {
    config: Config,
    pub transcript: Transcript,
    /// With this node's index among the dealers. `None` if it holds no share.
    own_dealing: Option<(usize, Dealing)>,
    valid_dealers: u32,
}

impl Resharing {
    /// Starts or resumes a resharing of `key`.
    pub fn new(config: Config, key: &ThresholdKey, transcript: Transcript) -> Self {
        let own_dealing = key.deal_share(&config, &transcript.sharing);
        #[cfg(feature = "byzantine")]
        let own_dealing = own_dealing.map(|(index, mut dealing)| {
            if config.misbehavior == Some(crate::Misbehavior::CorruptDealings) {
                (1..=2).for_each(|offset| dealing.corrupt_share(index + offset));
            }
            (index, dealing)
        });
        let valid_dealers = transcript.find_valid_dealers(&config);
        Self { config, transcript, own_dealing, valid_dealers }
    }

    /// Returns this node's approval if it is a receiver and the chain lacks part of it.
    pub fn create_approval(&self) -> Option<Approval> {
        let receiver = find_own_index(&self.transcript.sharing.receivers, &*self.config.keystore)?;
        let dealers = self.valid_dealers;
        self.transcript.is_new_approval(receiver, dealers).then(|| {
            let signature = self.config.keystore.sign(&self.compute_approved_message(dealers).0);
            Approval { receiver, dealers, signature }
        })
    }

    /// Returns the key message for this node's next block, with the useful ones of `approvals`.
    pub fn create_message(&self, approvals: impl IntoIterator<Item = Approval>) -> Bytes {
        let dealing = self.own_dealing.as_ref().filter(|(i, _)| !self.transcript.has_dealing(*i));
        let mut approvals: Vec<_> = approvals.into_iter().filter(|a| self.is_useful(a)).collect();
        approvals.sort_by_key(|a| (a.receiver, a.dealers.count_zeros()));
        approvals.dedup_by_key(|approval| approval.receiver);
        let message = ResharingMessage {
            start_height: self.transcript.sharing.start_height,
            dealing: dealing.map(|(_, dealing)| dealing.clone()),
            approvals,
        };
        codec::encode(&message).into()
    }

    /// Applies the key message of a finalized block, and returns the new sharing once it is complete.
    pub fn handle_message(
        &mut self,
        key: &ThresholdKey,
        proposer: usize,
        message: &[u8],
    ) -> Option<Sharing> {
        let message = codec::decode::<ResharingMessage>(message)
            .filter(|message| message.start_height == self.transcript.sharing.start_height)?;
        for approval in message.approvals {
            if self.is_useful(&approval) {
                self.transcript.add_approval(approval.receiver, approval.dealers);
            }
        }
        if let Some(dealing) = message.dealing
            && !self.transcript.has_dealing(proposer)
            && key.is_dealing_of_share(proposer, &dealing, &self.transcript.sharing)
        {
            self.valid_dealers |= self.transcript.add_dealing(&self.config, proposer, dealing);
        }
        self.transcript.select(key.get_threshold())
    }

    fn is_useful(&self, approval: &Approval) -> bool {
        self.transcript.sharing.receivers.get(approval.receiver).is_some_and(|receiver| {
            let message = self.compute_approved_message(approval.dealers);
            self.transcript.is_new_approval(approval.receiver, approval.dealers)
                && receiver.identity.verify(&message.0, &approval.signature).is_ok()
        })
    }

    fn compute_approved_message(&self, dealers: u32) -> Digest {
        let statement = (self.config.network_id, self.transcript.sharing.start_height, dealers);
        Digest::compute("consensus/approval", codec::encode(&statement))
    }
}

#[cfg(test)]
mod tests;
