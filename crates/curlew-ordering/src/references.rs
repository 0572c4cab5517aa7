//! Decides whose broadcast entries a leader replaces with their digests.
//!
//! A client that sends an entry only to the leader makes the voters fetch it, which adds a round trip to
//! the block. Voters report that, and the leader then sends that client's entries whole. In a small
//! block, that costs an honest client nothing. See journal/large-blocks.md.

use std::collections::BTreeSet;

use curlew_crypto::Digest;
use foldhash::HashMap;

/// A client that delays a proposal cannot delay this many further ones of the same leader.
const UNREFERENCED_PROPOSAL_COUNT: u32 = 255;
/// In a larger block, entries are late because links are busy, and sending them whole to every voter
/// would take longer than their fetch. See journal/throughput.md.
const MAX_JUDGED_BLOCK_BYTES: usize = 1 << 20;

/// One leader's record of the clients that have delayed its proposals.
#[derive(Default)]
pub struct References {
    /// This node's latest proposal, and the client of each of its entries that is referenced.
    proposal: Option<(Digest, Vec<Option<u32>>)>,
    /// By client, the voters that had to fetch one of its entries of that proposal.
    delayed_voters: HashMap<u32, BTreeSet<usize>>,
    /// By client, the number of further proposals that hold its entries whole.
    unreferenced_counts: HashMap<u32, u32>,
}

impl References {
    pub(crate) fn may_reference(&self, client: u32) -> bool {
        !self.unreferenced_counts.contains_key(&client)
    }

    /// Returns the number of clients whose entries are sent whole.
    pub fn count_unreferenced_clients(&self) -> usize {
        self.unreferenced_counts.len()
    }

    /// Records this node's proposal `digest` of `entry_bytes`, with the client of each entry that it
    /// references.
    pub fn record_proposal(
        &mut self,
        digest: Digest,
        entry_bytes: usize,
        referenced_clients: Vec<Option<u32>>,
    ) {
        self.proposal =
            (entry_bytes <= MAX_JUDGED_BLOCK_BYTES).then_some((digest, referenced_clients));
        self.delayed_voters.clear();
        self.unreferenced_counts.values_mut().for_each(|count| *count -= 1);
        self.unreferenced_counts.retain(|_, count| *count > 0);
    }

    /// Records that `voter` had to fetch the entries at `indices` of the proposal `digest`. The others
    /// still form a quorum without `spare_voter_count` voters.
    pub fn record_delay(
        &mut self,
        voter: usize,
        digest: Digest,
        indices: impl IntoIterator<Item = usize>,
        spare_voter_count: usize,
    ) {
        let Some((_, clients)) = self.proposal.as_ref().filter(|it| it.0 == digest) else { return };
        for client in indices.into_iter().filter_map(|index| *clients.get(index)?) {
            let voters = self.delayed_voters.entry(client).or_default();
            if voters.insert(voter) && voters.len() > spare_voter_count {
                self.unreferenced_counts.insert(client, UNREFERENCED_PROPOSAL_COUNT);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGEST: Digest = Digest([1; 32]);

    #[test]
    fn client_that_withholds_entries_delays_one_proposal_in_256() {
        let (mut references, mut delayed_count) = (References::default(), 0);
        for _ in 0..1024 {
            let faulty = Some(7).filter(|&client| references.may_reference(client));
            references.record_proposal(DIGEST, 300, vec![faulty, faulty, Some(8)]);
            // Each of its entries is missing at too few voters to delay the block by itself.
            (0..4).for_each(|voter| references.record_delay(voter, DIGEST, [voter % 2], 3));
            delayed_count += usize::from(faulty.is_some());
            assert!(references.may_reference(8));
        }
        assert_eq!(delayed_count, 4);
    }

    #[test]
    fn delay_in_a_large_block_keeps_the_client_referenced() {
        let mut references = References::default();
        references.record_proposal(DIGEST, MAX_JUDGED_BLOCK_BYTES + 1, vec![Some(7)]);
        (0..11).for_each(|voter| references.record_delay(voter, DIGEST, [0], 3));
        assert!(references.may_reference(7));
    }

    #[test]
    fn faulty_voters_cannot_make_a_leader_send_whole_entries() {
        let mut references = References::default();
        references.record_proposal(DIGEST, 100, vec![Some(7)]);
        for voter in [0, 1, 2, 2] {
            references.record_delay(voter, DIGEST, [0, 0, 9], 3);
        }
        references.record_delay(3, Digest([2; 32]), [0], 3);
        assert!(references.may_reference(7));
    }
}
