//! What the dealer and the holders of a bundle agree on.
//!
//! A *bundle* is a run of consecutive transactions of one batch whose proofs share their challenges.
//! The dealer then passes over the bucket table once for all of them, and a holder evaluates the
//! rows on a combination of its shares.

use curlew_crypto::packing::get_packed_length;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Seat, THRESHOLD};
use curlew_rules::{MemberId, PublicTerms};

use crate::answer::ShortHash;
use crate::challenge::RowChallenges;
use crate::circuit::Circuit;
use crate::layout::{Layout, RADIX, is_seeded};
use crate::query::ShareValues;
use crate::share_tree::get_path_length;
use crate::transcript::StepHashes;

/// The number of transactions in each bundle of a batch but the last.
pub const BUNDLE_SIZE: usize = 64;

/// The number of words in [`ShareValues`].
pub(crate) const VALUE_WORD_COUNT: usize = size_of::<ShareValues>() / size_of::<Element>();

/// Returns the length of the message with the `shares` of a bundle of `size` transactions.
pub(crate) fn get_message_length<'a>(
    size: usize,
    shares: impl Iterator<Item = (&'a Layout, Seat)>,
) -> usize {
    let get_share_length = |(layout, seat): (&Layout, Seat)| {
        let proof_length = if is_seeded(seat) {
            size_of::<Digest>() + get_packed_length(2 * (1 + layout.key_count))
        } else {
            // The messages replace the transaction's step hashes.
            get_packed_length(layout.masks.len()) - size_of::<StepHashes>()
        };
        size_of::<Digest>() * (1 + get_path_length(seat))
            + layout.get_byte_count(seat)
            + proof_length
            + get_packed_length(VALUE_WORD_COUNT)
            + get_packed_length(2 * THRESHOLD)
            + size_of::<ShortHash>() * (COMMITTEE_SIZE - 1)
    };
    let share_length: usize = shares.map(get_share_length).sum();
    get_packed_length(2 * RADIX) + size * size_of::<StepHashes>() + share_length
}

/// The distinct circuits of a bundle. Those of one *class* differ only in their limits, and so have the
/// same rows and weights.
pub(crate) struct CircuitSet<'a> {
    challenges: &'a RowChallenges,
    keys: Vec<(MemberId, PublicTerms, CircuitId)>,
    circuits: Vec<Circuit<'a>>,
    /// The index of the first circuit of each class.
    class_starts: Vec<usize>,
}

/// Identifies a circuit in a [`CircuitSet`].
#[derive(Clone, Copy)]
pub(crate) struct CircuitId {
    index: usize,
    pub class_index: usize,
}

impl<'a> CircuitSet<'a> {
    pub fn new(challenges: &'a RowChallenges) -> Self {
        Self { challenges, keys: Vec::new(), circuits: Vec::new(), class_starts: Vec::new() }
    }

    /// Returns the id of the circuit of `member` and `terms`, or `None` as [`Circuit::new`] does.
    pub fn find_or_insert(&mut self, member: MemberId, terms: PublicTerms) -> Option<CircuitId> {
        if let Some(&(.., id)) = self.keys.iter().find(|key| (key.0, key.1) == (member, terms)) {
            return Some(id);
        }
        let index = self.circuits.len();
        self.circuits.push(Circuit::new(self.challenges, member, &terms)?);
        let similar =
            self.keys.iter().find(|key| PublicTerms { currency: terms.currency, ..key.1 } == terms);
        let class_index = similar.map_or(self.class_starts.len(), |key| key.2.class_index);
        self.class_starts.extend(similar.is_none().then_some(index));
        let id = CircuitId { index, class_index };
        self.keys.push((member, terms, id));
        Some(id)
    }

    pub fn get_circuit(&self, id: CircuitId) -> &Circuit<'a> {
        &self.circuits[id.index]
    }

    /// Returns one circuit of each class.
    pub fn list_classes(&self) -> impl Iterator<Item = &Circuit<'a>> {
        self.class_starts.iter().map(|&index| &self.circuits[index])
    }
}
