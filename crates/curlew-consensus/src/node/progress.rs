//! The latest finalization, and the latest vote of each peer.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use curlew_disk::{LabeledDisk, Register};
use parking_lot::Mutex;

use super::scheduler::Scheduler;
use crate::messages::{Certificate, Finalization, PeerStatus, Vote};
use crate::peer::PeerKey;
use crate::{Config, codec};

pub struct Progress {
    pub finalization: Mutex<Option<Finalization>>,
    /// By node index in the vote's epoch. Signatures are unverified; a signer checks its own.
    pub peer_votes: Mutex<BTreeMap<usize, Vote>>,
    pub register: Mutex<Register>,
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

    pub fn get_finalization(&self) -> Option<Finalization> {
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
