//! The additive digest by which an auditor compares its shares with those that the ledger counts.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::codec;

/// Identifies a multiset of one auditor's shares. The digest of a union is the sum of the digests, and all
/// arithmetic wraps. It detects accidental differences only. Digests are ordered by `share_count` first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShareDigest {
    /// The number of shares.
    pub share_count: u64,
    hash_sum: u64,
}

impl ShareDigest {
    /// Returns the digest of the one share of `generation` at `position`.
    pub fn from_share(position: u64, generation: u64) -> Self {
        let hash = codec::hash("share-digest", &(position, generation)).0;
        let prefix = hash.first_chunk().expect("a hash has 32 bytes");
        Self { share_count: 1, hash_sum: u64::from_le_bytes(*prefix) }
    }

    /// Returns the digest of the shares of `generation` at `positions`.
    pub fn from_shares(positions: impl IntoIterator<Item = u64>, generation: u64) -> Self {
        positions.into_iter().map(|position| Self::from_share(position, generation)).sum()
    }

    fn combine_fields(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            share_count: operation(self.share_count, other.share_count),
            hash_sum: operation(self.hash_sum, other.hash_sum),
        }
    }
}

impl Add for ShareDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::wrapping_add)
    }
}

impl Sub for ShareDigest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::wrapping_sub)
    }
}

impl AddAssign for ShareDigest {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for ShareDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Self::add)
    }
}
