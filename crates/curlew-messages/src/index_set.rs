//! Sets of transactions within one batch, and their outcomes.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use curlew_crypto::COMMITTEE_SIZE;
use curlew_rules::Outcome;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// The most transactions in one batch.
pub const MAX_BATCH_SIZE: usize = 512;
const WORD_COUNT: usize = MAX_BATCH_SIZE / 64;

/// A set of indices below [`MAX_BATCH_SIZE`]. It is a list in text formats, and a bitmap without
/// trailing zero bytes in binary formats.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct IndexSet([u64; WORD_COUNT]);

impl IndexSet {
    /// Returns the indices below `size`, which is at most [`MAX_BATCH_SIZE`].
    pub fn from_size(size: usize) -> Self {
        let get_word =
            |index: usize| !u64::MAX.unbounded_shl(size.saturating_sub(64 * index) as u32);
        Self(std::array::from_fn(get_word))
    }

    /// Adds `index`.
    ///
    /// # Panics
    /// If `index` is not below [`MAX_BATCH_SIZE`].
    #[inline]
    pub fn insert(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }

    /// Whether `index` is in the set.
    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns the number of indices below `index`, if `index` is in the set.
    pub fn find_rank(&self, index: usize) -> Option<usize> {
        self.contains(index).then(|| {
            let partial_word = self.0[index / 64] & ((1 << (index % 64)) - 1);
            let words = self.0[..index / 64].iter().chain([&partial_word]);
            words.map(|word| word.count_ones() as usize).sum()
        })
    }

    /// The number of indices.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The index after the highest one, or 0.
    #[inline]
    pub fn end(&self) -> usize {
        let last_word = self.0.iter().rposition(|&word| word != 0);
        last_word.map_or(0, |last| 64 * last + self.0[last].ilog2() as usize + 1)
    }

    /// Whether the set has no index.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, u64::bitor) == 0
    }

    /// The indices in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + use<> {
        let (mut words, mut word_index) = (self.0, 0);
        std::iter::from_fn(move || {
            while *words.get(word_index)? == 0 {
                word_index += 1;
            }
            let word = words[word_index];
            words[word_index] &= word - 1;
            Some(word_index * 64 + word.trailing_zeros() as usize)
        })
    }

    /// Returns the indices that are in at least `count` of `sets`. `count` is positive.
    pub fn find_common(sets: impl IntoIterator<Item = Self>, count: usize) -> Self {
        let mut levels = SmallVec::<[Self; COMMITTEE_SIZE]>::from_elem(Self::default(), count);
        sets.into_iter().for_each(|set| _ = set.add_to_levels(&mut levels));
        levels[count - 1]
    }

    /// Counts this set in `levels`, whose element `n` has the indices of more than `n` counted sets.
    /// Returns its indices that were in the last level already.
    #[inline]
    pub fn add_to_levels(self, levels: &mut [Self]) -> Self {
        let mut carried = self;
        for level in levels {
            (*level, carried) = (*level | carried, *level & carried);
        }
        carried
    }

    #[inline(always)]
    fn combine(mut self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        for index in 0..WORD_COUNT {
            self.0[index] = operation(self.0[index], other.0[index]);
        }
        self
    }
}

impl BitOr for IndexSet {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        self.combine(other, u64::bitor)
    }
}

impl BitOrAssign for IndexSet {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl BitAnd for IndexSet {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        self.combine(other, u64::bitand)
    }
}

impl Sub for IndexSet {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.combine(other, |included, excluded| included & !excluded)
    }
}

impl FromIterator<usize> for IndexSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        let mut set = Self::default();
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}

impl std::fmt::Debug for IndexSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl Serialize for IndexSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_seq(self.iter());
        }
        let mut words = self.0;
        words.iter_mut().for_each(|word| *word = word.to_le());
        serializer.serialize_bytes(&bytemuck::bytes_of(&words)[..self.end().div_ceil(8)])
    }
}

impl<'de> Deserialize<'de> for IndexSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let create_error =
            || D::Error::custom(format_args!("indices must ascend below {MAX_BATCH_SIZE}"));
        if deserializer.is_human_readable() {
            let indices = Vec::<usize>::deserialize(deserializer)?;
            let is_valid = indices.is_sorted_by(|left, right| left < right)
                && indices.last().is_none_or(|&last| last < MAX_BATCH_SIZE);
            return is_valid.then(|| indices.into_iter().collect()).ok_or_else(create_error);
        }
        let bitmap = <&[u8]>::deserialize(deserializer)?;
        let mut words = [0; WORD_COUNT];
        // Most sets of failures are empty.
        if !bitmap.is_empty() {
            let prefix = bytemuck::bytes_of_mut(&mut words).get_mut(..bitmap.len());
            prefix.ok_or_else(create_error)?.copy_from_slice(bitmap);
            words.iter_mut().for_each(|word| *word = u64::from_le(*word));
        }
        Ok(Self(words))
    }
}

/// The outcomes of some transactions of a batch, as the sets that fail each rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outcomes {
    indices: IndexSet,
    fails_well_formed: IndexSet,
    fails_counterparty_limit: IndexSet,
    fails_sanctions: IndexSet,
}

impl Outcomes {
    /// The number of distinct outcomes.
    pub const KIND_COUNT: usize = 5;

    /// Returns the transactions of each distinct outcome, in a fixed order.
    pub fn partition_indices(&self) -> [IndexSet; Self::KIND_COUNT] {
        let (limit, sanctions) = (self.fails_counterparty_limit, self.fails_sanctions);
        let well_formed = self.indices - self.fails_well_formed;
        let (within, beyond) = (well_formed - limit, well_formed & limit);
        let ill_formed = self.indices - well_formed;
        [within - sanctions, within & sanctions, beyond - sanctions, beyond & sanctions, ill_formed]
    }

    /// Returns the same outcomes as [`Self::insert`] encodes them. A decoded value may set the other
    /// rules of an ill-formed transaction either way.
    #[must_use]
    pub fn to_canonical(self) -> Self {
        let fails_counterparty_limit = self.fails_counterparty_limit | self.fails_well_formed;
        let fails_sanctions = self.fails_sanctions | self.fails_well_formed;
        Self { fails_counterparty_limit, fails_sanctions, ..self }.select(self.indices)
    }

    /// The transactions that have an outcome.
    pub fn indices(&self) -> IndexSet {
        self.indices
    }

    /// Returns the transactions that fail a rule.
    pub fn get_violations(&self) -> IndexSet {
        (self.fails_well_formed | self.fails_counterparty_limit | self.fails_sanctions)
            & self.indices
    }

    /// Records `outcome` unless `index` has one already.
    pub fn insert(&mut self, index: usize, outcome: Outcome) {
        if self.indices.contains(index) {
            return;
        }
        self.indices.insert(index);
        let failures = [
            &mut self.fails_well_formed,
            &mut self.fails_counterparty_limit,
            &mut self.fails_sanctions,
        ];
        for (failed, passes) in failures.into_iter().zip(outcome.to_bits()) {
            if !passes {
                failed.insert(index);
            }
        }
    }

    /// Returns the outcome of transaction `index`.
    pub fn get(&self, index: usize) -> Option<Outcome> {
        self.indices.contains(index).then(|| match self.fails_well_formed.contains(index) {
            true => Outcome::IllFormed,
            false => Outcome::WellFormed {
                counterparty_limit: !self.fails_counterparty_limit.contains(index),
                sanctions: !self.fails_sanctions.contains(index),
            },
        })
    }

    /// Every index with its outcome, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Outcome)> {
        self.indices.iter().filter_map(|index| Some((index, self.get(index)?)))
    }

    /// Returns the outcomes of the transactions in `indices`.
    #[must_use]
    pub fn select(&self, indices: IndexSet) -> Self {
        Self {
            indices: self.indices & indices,
            fails_well_formed: self.fails_well_formed & indices,
            fails_counterparty_limit: self.fails_counterparty_limit & indices,
            fails_sanctions: self.fails_sanctions & indices,
        }
    }

    /// Returns the outcomes that `other` lacks or contradicts.
    #[must_use]
    pub fn exclude_matches(&self, other: &Self) -> Self {
        let differ = |own: IndexSet, other: IndexSet| (own - other) | (other - own);
        let different_rules = differ(self.fails_counterparty_limit, other.fails_counterparty_limit)
            | differ(self.fails_sanctions, other.fails_sanctions);
        // As in `get`, the other rules of an ill-formed transaction are ignored.
        self.select(
            (self.indices - other.indices)
                | differ(self.fails_well_formed, other.fails_well_formed)
                | (different_rules - self.fails_well_formed),
        )
    }

    /// Adds the outcomes of `other` for transactions that have none, and returns those transactions.
    pub fn merge(&mut self, other: &Self) -> IndexSet {
        let added = other.select(other.indices - self.indices);
        self.indices |= added.indices;
        self.fails_well_formed |= added.fails_well_formed;
        self.fails_counterparty_limit |= added.fails_counterparty_limit;
        self.fails_sanctions |= added.fails_sanctions;
        added.indices
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::codec;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn set_matches_its_model_in_both_encodings(
            left in prop::collection::btree_set(0..MAX_BATCH_SIZE, 0..100),
            right in prop::collection::btree_set(0..MAX_BATCH_SIZE, 0..100),
        ) {
            let set: IndexSet = left.iter().copied().collect();
            let other: IndexSet = right.iter().copied().collect();
            prop_assert!((set - other).iter().eq(&left - &right));
            prop_assert!((set | other).iter().eq(&left | &right));
            prop_assert!((set & other).iter().eq(&left & &right));
            prop_assert_eq!(set.len(), left.len());
            for &index in left.iter().chain(&right) {
                prop_assert_eq!(set.find_rank(index), left.iter().position(|&it| it == index));
            }
            prop_assert_eq!(codec::decode(&codec::encode(&set)), Ok(set));
            let json = serde_json::to_string(&set).unwrap();
            prop_assert_eq!(serde_json::from_str::<IndexSet>(&json).unwrap(), set);
        }
    }

    #[test]
    fn out_of_range_indices_are_rejected() {
        assert!(serde_json::from_str::<IndexSet>("[512]").is_err());
        assert!(serde_json::from_str::<IndexSet>("[2, 2]").is_err());
        assert!(codec::decode::<IndexSet>(&codec::encode(&vec![1u8; 65])).is_err());
    }

    #[test]
    fn only_equal_outcomes_are_excluded() {
        let failures = [(false, true), (true, false)].map(|(counterparty_limit, sanctions)| {
            Outcome::WellFormed { counterparty_limit, sanctions }
        });
        let outcomes = [Outcome::PASS, Outcome::IllFormed, failures[0], failures[1]];
        for (own, other) in outcomes.into_iter().flat_map(|own| outcomes.map(|other| (own, other)))
        {
            let (mut vote, mut verdicts) = (Outcomes::default(), Outcomes::default());
            [1, 300].into_iter().for_each(|index| vote.insert(index, own));
            [2, 300].into_iter().for_each(|index| verdicts.insert(index, other));
            let expected = [(1, own)].into_iter().chain((own != other).then_some((300, own)));
            assert!(vote.exclude_matches(&verdicts).iter().eq(expected));
        }
    }

    #[test]
    fn first_outcome_is_final() {
        let (mut outcomes, mut other) = (Outcomes::default(), Outcomes::default());
        outcomes.insert(3, Outcome::PASS);
        outcomes.insert(3, Outcome::IllFormed);
        other.insert(3, Outcome::IllFormed);
        other.insert(4, Outcome::IllFormed);
        assert!(outcomes.merge(&other).iter().eq([4]));
        assert!(outcomes.iter().eq([(3, Outcome::PASS), (4, Outcome::IllFormed)]));
    }
}
