//! One-time tags that detect a change to a record or a flow when only 4 holders remain.
//!
//! For a fixed key each tag is linear in its vector, so the tag of a share is a share of the tag.
//! No proof covers a tag or its key's hash: a dealer can only forfeit its own repair check.

use curlew_crypto::{Digest, Extension, Hasher};

/// The vector that a repair key belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaggedVector {
    /// Amount, counterparty and screening keys.
    Record,
    /// The amount at the counterparty's index.
    Flow,
}

impl TaggedVector {
    /// Both vectors, in the order in which they are stored.
    pub const ALL: [Self; 2] = [Self::Record, Self::Flow];
}

/// A truncated hash. It resists second preimages, which is all that its uses require.
pub type ShortHash = [u8; 16];

pub(crate) fn truncate_digest(digest: Digest) -> ShortHash {
    *digest.0.first_chunk().expect("a digest is longer than a short hash")
}

/// Hashes the repair `key` of the transaction at `position`.
///
/// The proof leaf binds the hash, so all holders have the same one, but they cannot check it
/// until they open the key.
pub fn hash_key(position: u64, vector: TaggedVector, key: Extension) -> ShortHash {
    let hasher = Hasher::new("proof/repair-key").chain(position.to_le_bytes());
    truncate_digest(hasher.chain([vector as u8]).chain(key.to_bytes()).finish())
}

/// Returns the sum of `x[j] * key^(j + 1)`, where `x` is `elements` and then their `authenticator`.
pub fn compute_repair_tag(
    elements: &[Extension],
    authenticator: Extension,
    key: Extension,
) -> Extension {
    elements.iter().rev().fold(authenticator * key, |partial, &element| (partial + element) * key)
}
