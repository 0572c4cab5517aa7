//! The proved transactions of one batch, from which each auditor's deal is encoded.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, Seat};
use curlew_messages::Committee;
use curlew_messages::answer_key::BatchKey;
use curlew_messages::genesis::AuditorId;
use curlew_proof::{BUNDLE_SIZE, Dealing};
use curlew_rules::PublicTerms;

use super::deal_frame::{Recipient, encode_deal};

/// It exists only in the memory of the process that committed the transactions.
pub(crate) struct Dealer {
    height: u64,
    batch: u64,
    key: BatchKey,
    terms: Vec<PublicTerms>,
    /// One for each bundle.
    dealings: Vec<Dealing>,
    commitment_tree: MerkleTree,
    proof_tree: MerkleTree,
}

impl Dealer {
    pub(crate) fn new(
        height: u64,
        batch: u64,
        key: BatchKey,
        terms: Vec<PublicTerms>,
        commitment_tree: MerkleTree,
        dealings: Vec<Dealing>,
    ) -> Self {
        Self {
            height,
            batch,
            key,
            terms,
            commitment_tree,
            proof_tree: MerkleTree::new(
                dealings.iter().flat_map(Dealing::list_proof_leaves).collect(),
            ),
            dealings,
        }
    }

    pub(crate) fn proof_root(&self) -> Digest {
        self.proof_tree.root()
    }

    /// Returns the frame for the `holder` of `seats`, which ascend by transaction index.
    pub(crate) fn encode_holder_deal(&self, holder: AuditorId, seats: &[(usize, Seat)]) -> Bytes {
        self.encode_frame(seats, Recipient::Holder(self.key.derive_answer_key(self.batch, holder)))
    }

    /// Returns the frame for a substitute of `seats`, which ascend by transaction index.
    pub(crate) fn encode_substitute_deal(&self, seats: &[(usize, Seat)]) -> Bytes {
        self.encode_frame(seats, Recipient::Substitute(seats.iter().copied().collect()))
    }

    fn encode_frame(&self, seats: &[(usize, Seat)], recipient: Recipient) -> Bytes {
        let bundles = seats.chunk_by(|left, right| left.0 / BUNDLE_SIZE == right.0 / BUNDLE_SIZE);
        let index_in_bundle = |&(index, seat): &(usize, Seat)| (index % BUNDLE_SIZE, seat);
        let (headers, bundles): (Vec<_>, Vec<_>) = bundles
            .map(|seats| {
                let dealing = &self.dealings[seats[0].0 / BUNDLE_SIZE];
                let transactions =
                    seats.iter().map(|&(index, _)| (index as u16, self.terms[index]));
                let seats = Vec::from_iter(seats.iter().map(index_in_bundle));
                ((transactions.collect(), dealing.get_message_length(&seats)), (dealing, seats))
            })
            .unzip();
        let write_bundle = |header_index: usize, frame: &mut Vec<u8>| {
            let (dealing, seats) = &bundles[header_index];
            dealing.write_shares(seats, frame);
        };
        let siblings = [&self.commitment_tree, &self.proof_tree]
            .map(|tree| tree.prove(seats.iter().map(|&(index, _)| index)));
        encode_deal(self.height, self.batch, recipient, &headers, write_bundle, &siblings)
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
