//! What the dealer and the holders of a bundle agree on.
//!
//! A *bundle* is a run of consecutive transactions of one batch whose proofs share their challenges.
//! The dealer then folds the bucket table once for all of them, and one list of weights gives the
//! answer of every share.

use curlew_crypto::packing::get_packed_length;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Seat, THRESHOLD};
use curlew_rules::{MemberId, PublicTerms};

use crate::answer::ShortHash;
use crate::challenge::{HINT_LENGTH, RowChallenges};
use crate::circuit::Circuit;
use crate::layout::{CLAIM_COUNT, Layout, is_seeded};
use crate::share_tree::get_path_length;

/// The number of transactions in each bundle of a batch but the last.
pub const BUNDLE_SIZE: usize = 64;

/// Returns the length of a message with `shares`, and the hashes of `node_count` nodes at `step_count` steps.
pub(crate) fn get_message_length<'a>(
    node_count: usize,
    step_count: usize,
    shares: impl Iterator<Item = (&'a Layout, Seat)>,
) -> usize {
    let share_length: usize = shares.map(|(layout, seat)| get_share_length(layout, seat)).sum();
    1 + get_packed_length(2 * HINT_LENGTH)
        + node_count * step_count * size_of::<ShortHash>()
        + share_length
}

/// Returns the length of one share in a message.
pub(crate) fn get_share_length(layout: &Layout, seat: Seat) -> usize {
    size_of::<Digest>() * (1 + get_path_length(seat))
        + layout.get_byte_count(seat)
        + get_proof_length(layout, seat)
        + get_packed_length(2 * THRESHOLD)
        + size_of::<ShortHash>() * (COMMITTEE_SIZE - 1)
}

/// Returns the length of the claims' digest, or of the shares of the messages and the claims, that `seat` receives.
pub(crate) fn get_proof_length(layout: &Layout, seat: Seat) -> usize {
    match is_seeded(seat) {
        true => size_of::<Digest>(),
        false => get_packed_length(layout.messages.len() + 2 * CLAIM_COUNT),
    }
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
