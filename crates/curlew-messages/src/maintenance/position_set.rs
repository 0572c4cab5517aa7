//! A compressed, immutable set of ledger positions.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The greatest Rice parameter. A code's remainder then fits in one unaligned 64-bit read.
const MAX_REMAINDER_BITS: u8 = 56;

/// Ascending positions, stored as the Rice codes of their gaps. A uniformly scattered set takes
/// about `1.5 + log2(mean gap)` bits for each position, and a full range takes one.
///
/// Any bytes decode to some ascending sequence of at most one position for each bit, so a received
/// set needs no validation and takes no more memory than its encoding.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PositionSet {
    first: u64,
    count: u32,
    remainder_bits: u8,
    #[serde(with = "crate::codec::hex_bytes")]
    codes: Bytes,
}

impl PositionSet {
    /// Compresses `positions`.
    ///
    /// # Panics
    /// If they do not strictly ascend.
    pub fn from_ascending(positions: &[u64]) -> Self {
        let (Some(&first), Some(&last)) = (positions.first(), positions.last()) else {
            return Self::default();
        };
        assert!(positions.is_sorted_by(|left, right| left < right), "positions must ascend");
        let mean_gap = (last - first) / positions.len() as u64;
        let remainder_bits = (mean_gap.max(1).ilog2() as u8).min(MAX_REMAINDER_BITS);
        let (mut codes, mut pending, mut pending_bits) = (Vec::new(), 0u128, 0u64);
        let mut next = first;
        for &position in positions {
            let gap = position - next;
            next = position.wrapping_add(1);
            // The quotient is that many zero bits and a one.
            pending_bits += gap >> remainder_bits;
            while pending_bits >= 64 {
                codes.extend((pending as u64).to_le_bytes());
                (pending, pending_bits) = (pending >> 64, pending_bits - 64);
            }
            pending |= u128::from((gap & ((1 << remainder_bits) - 1)) << 1 | 1) << pending_bits;
            pending_bits += 1 + u64::from(remainder_bits);
        }
        codes.extend(&pending.to_le_bytes()[..pending_bits.div_ceil(8) as usize]);
        Self { first, count: positions.len() as u32, remainder_bits, codes: codes.into() }
    }

    /// The number of positions. A received set can yield fewer.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether there is no position.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The positions, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        let remainder_bits = self.remainder_bits.min(MAX_REMAINDER_BITS);
        let (mut offset, mut next) = (0usize, Some(self.first));
        (0..self.count).map_while(move |_| {
            let start = offset;
            let zero_count = loop {
                match self.read_bits(offset)?.trailing_zeros() {
                    64 => offset += usize::from(MAX_REMAINDER_BITS),
                    count => break count as usize,
                }
            };
            let quotient = (offset + zero_count - start) as u64;
            offset += zero_count + 1;
            let remainder = self.read_bits(offset).unwrap_or(0) & ((1 << remainder_bits) - 1);
            offset += usize::from(remainder_bits);
            let position =
                next?.checked_add(quotient.checked_mul(1 << remainder_bits)? | remainder)?;
            next = position.checked_add(1);
            Some(position)
        })
    }

    /// The positions in `range`, in ascending order.
    pub fn iter_range(&self, range: Range<u64>) -> impl Iterator<Item = u64> + '_ {
        let Range { start, end } = range;
        self.iter()
            .skip_while(move |&position| position < start)
            .take_while(move |&position| position < end)
    }

    /// Returns the positions that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        let mut is_in_other = other.to_cursor();
        self.iter().filter(|&position| !is_in_other(position)).collect()
    }

    /// Returns a membership test for positions that are asked in ascending order.
    pub fn to_cursor(&self) -> impl FnMut(u64) -> bool + '_ {
        let mut positions = self.iter().peekable();
        move |position| {
            while positions.next_if(|&next| next < position).is_some() {}
            positions.peek() == Some(&position)
        }
    }

    /// Returns at least 57 bits from bit `offset` on, padded with zeros, or `None` past the end.
    fn read_bits(&self, offset: usize) -> Option<u64> {
        let tail = self.codes.get(offset / 8..).filter(|tail| !tail.is_empty())?;
        let word = tail
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| tail.get(index).copied().unwrap_or(0)));
        Some(u64::from_le_bytes(word) >> (offset % 8))
    }
}

impl FromIterator<u64> for PositionSet {
    /// Collects positions in any order.
    fn from_iter<I: IntoIterator<Item = u64>>(positions: I) -> Self {
        let mut positions: Vec<_> = positions.into_iter().collect();
        positions.sort_unstable();
        positions.dedup();
        Self::from_ascending(&positions)
    }
}

impl fmt::Debug for PositionSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} positions from {}", self.count, self.first)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn positions_survive_compression(
            positions in btree_set(prop_oneof![0..300u64, 0..1u64 << 21, any::<u64>()], 0..200)
        ) {
            let set: PositionSet = positions.iter().copied().collect();
            prop_assert!(set.iter().eq(positions));
        }

        #[test]
        fn arbitrary_codes_give_ascending_positions(
            first: u64, count: u32, remainder_bits: u8, codes in vec(any::<u8>(), 0..64)
        ) {
            let bit_count = 8 * codes.len();
            let set = PositionSet { first, count, remainder_bits, codes: codes.into() };
            let positions: Vec<_> = set.iter().collect();
            prop_assert!(positions.len() <= bit_count && positions.is_sorted_by(|a, b| a < b));
        }
    }

    #[test]
    fn full_range_takes_one_bit_for_each_position() {
        assert_eq!((5000..13_000).collect::<PositionSet>().codes.len(), 1000);
    }
}
