//! The proved transactions of one batch, from which each auditor's deal is encoded.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, Seat};
use curlew_messages::Committee;
use curlew_messages::genesis::AuditorId;
use curlew_messages::substitution::SeatMap;
use curlew_proof::{CompiledPolicy, Dealing, share_length};
use curlew_rules::PublicTerms;

use crate::DealJob;
use crate::deal_frame::encode_deal;

/// It exists only in the memory of the process that committed the transactions.
pub(crate) struct Dealer {
    height: u64,
    batch: u64,
    policy: Arc<CompiledPolicy>,
    terms: Vec<PublicTerms>,
    dealings: Vec<Dealing>,
    commitment_tree: MerkleTree,
    proof_tree: MerkleTree,
}

impl Dealer {
    pub(crate) fn new(job: &DealJob, dealings: Vec<Dealing>) -> Self {
        Self {
            height: job.height,
            batch: job.batch,
            policy: job.policy.clone(),
            terms: job.records.iter().map(|record| record.terms).collect(),
            commitment_tree: job.commitment_tree.clone(),
            proof_tree: MerkleTree::new(dealings.iter().map(Dealing::proof_leaf).collect()),
            dealings,
        }
    }

    pub(crate) fn proof_root(&self) -> Digest {
        self.proof_tree.root()
    }

    /// Returns the frame for the holder of `seats`, which ascend by transaction index.
    pub(crate) fn encode_holder_deal(&self, seats: &[(usize, Seat)]) -> Bytes {
        self.encode_frame(seats, None)
    }

    /// Returns the frame for a substitute of `seats`, which ascend by transaction index.
    pub(crate) fn encode_substitute_deal(&self, seats: &[(usize, Seat)]) -> Bytes {
        self.encode_frame(seats, Some(seats.iter().copied().collect()))
    }

    fn encode_frame(&self, seats: &[(usize, Seat)], substituted: Option<SeatMap>) -> Bytes {
        let headers = seats.iter().map(|&(index, seat)| {
            let terms = self.terms[index];
            (index as u16, terms, share_length(&self.policy, terms.size_class, seat))
        });
        let headers: Vec<_> = headers.collect();
        let write_share = |share_index: usize, frame: &mut Vec<u8>| {
            let (index, seat) = seats[share_index];
            self.dealings[index].write_share(seat, frame);
        };
        let siblings = [&self.commitment_tree, &self.proof_tree]
            .map(|tree| tree.prove(seats.iter().map(|&(index, _)| index)));
        encode_deal(self.height, self.batch, substituted, &headers, write_share, &siblings)
    }
}

/// Returns each holder's transaction indices and seats on `committees`.
pub(crate) fn group_seats_by_holder(
    committees: &[Committee],
) -> BTreeMap<AuditorId, Vec<(usize, Seat)>> {
    let mut seats_by_holder = BTreeMap::<_, Vec<_>>::new();
    for (index, committee) in committees.iter().enumerate() {
        for (seat, holder) in committee.seats() {
            seats_by_holder.entry(holder).or_default().push((index, seat));
        }
    }
    seats_by_holder
}
