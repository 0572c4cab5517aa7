//! Voids, which keep accepted payments out of the daily totals. `docs/guides/voids.md` specifies them.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::{BarReason, Finality, MemberId, Outcome};
use serde::de::{Error, IntoDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tag::Tag;
use crate::{IndexSet, MAX_BATCH_SIZE, Outcomes};

/// The most batches in one [`VoidRequest`].
pub const MAX_VOIDED_BATCH_COUNT: usize = 32;

/// The content tag of a *tombstone*: a record without a payment, which ends the attempts of its id tag.
pub const TOMBSTONE_TAG: Tag = Tag(*b"curlew/tombstone");

/// How the payments of a batch can be voided. Parts of statements never are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidTerms {
    /// A first verdict with a failure voids its payment.
    pub void_if_failed: bool,
    /// The member can void a payment until the batch's window ends.
    pub voidable: bool,
}

/// A member's request to void ordered payments. A repetition has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidRequest {
    /// The member of the batches.
    pub member: MemberId,
    /// The first position of each batch, with its transactions to void.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_VOIDED_BATCH_COUNT, _, _>")]
    pub batches: Vec<(u64, IndexSet)>,
}

/// The state of the voids of one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchVoids {
    /// The batch's terms. The end of its window clears [`VoidTerms::voidable`].
    pub terms: VoidTerms,
    /// The transactions that the member has voided, whether or not they are accepted.
    pub voided: IndexSet,
}

impl From<VoidTerms> for BatchVoids {
    fn from(terms: VoidTerms) -> Self {
        Self { terms, voided: IndexSet::default() }
    }
}

impl BatchVoids {
    /// Returns the finality of the accepted payment `index`, whose verdict may be pending.
    pub fn get_finality(&self, index: usize, outcome: Option<Outcome>) -> Finality {
        let VoidTerms { void_if_failed, voidable } = self.terms;
        if self.voided.contains(index)
            || void_if_failed && outcome.is_some_and(|it| it != Outcome::PASS)
        {
            Finality::Voided
        } else if voidable || void_if_failed && outcome.is_none() {
            Finality::Voidable
        } else {
            Finality::Final
        }
    }

    /// Returns the transactions that are voided once the batch's payments have `verdicts`.
    pub fn list_voided(&self, verdicts: &Outcomes) -> IndexSet {
        match self.terms.void_if_failed {
            true => self.voided | verdicts.get_violations(),
            false => self.voided,
        }
    }

    /// Records the end of the window, with all that the member has `voided` in it.
    pub fn end_window(&mut self, voided: IndexSet) {
        (self.terms.voidable, self.voided) = (false, voided);
    }
}

/// The transactions of a batch that add to no total, whatever their shares hold.
///
/// The encoding is one list of marks. Without voids it is that of `barred` alone, which the segments and
/// certificates of earlier releases have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exclusions {
    /// The transactions that the ledger never accepts. The last reason that has one applies to it.
    pub barred: Vec<(BarReason, IndexSet)>,
    /// The voids.
    pub voids: BatchVoids,
}

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Barred(BarReason),
    Voided,
    VoidIfFailed,
    Voidable,
}

/// The variant index and name of each mark that is no [`BarReason`].
const VOID_MARKS: [(Mark, u32, &str); 3] = [
    (Mark::Voided, 125, "voided"),
    (Mark::VoidIfFailed, 126, "void_if_failed"),
    (Mark::Voidable, 127, "voidable"),
];

impl Serialize for Mark {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        if let Self::Barred(reason) = self {
            return reason.serialize(sink);
        }
        let mark = VOID_MARKS.into_iter().find(|it| it.0 == *self);
        let (_, index, name) = mark.expect("every other mark is listed");
        sink.serialize_unit_variant("Mark", index, name)
    }
}

impl<'de> Deserialize<'de> for Mark {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let (mark, reason): (_, Result<_, serde::de::value::Error>) = if source.is_human_readable()
        {
            let name = String::deserialize(source)?;
            let mark = VOID_MARKS.into_iter().find(|it| it.2 == name);
            (mark, BarReason::deserialize(name.into_deserializer()))
        } else {
            let index = u32::deserialize(source)?;
            let mark = VOID_MARKS.into_iter().find(|it| it.1 == index);
            (mark, BarReason::deserialize(index.into_deserializer()))
        };
        mark.map_or(reason.map(Self::Barred), |it| Ok(it.0)).map_err(D::Error::custom)
    }
}

impl Serialize for Exclusions {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        let BatchVoids { terms, voided } = self.voids;
        let barred = self.barred.iter().map(|&(reason, indices)| (Mark::Barred(reason), indices));
        let voids = [
            (!voided.is_empty()).then_some((Mark::Voided, voided)),
            terms.void_if_failed.then_some((Mark::VoidIfFailed, IndexSet::default())),
            terms.voidable.then_some((Mark::Voidable, IndexSet::default())),
        ];
        Vec::from_iter(barred.chain(voids.into_iter().flatten())).serialize(sink)
    }
}

impl<'de> Deserialize<'de> for Exclusions {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let mut exclusions = Self::default();
        for (mark, indices) in deserialize_bounded::<MAX_BATCH_SIZE, _, _>(source)? {
            match mark {
                Mark::Barred(reason) => exclusions.barred.push((reason, indices)),
                Mark::Voided => exclusions.voids.voided = indices,
                Mark::VoidIfFailed => exclusions.voids.terms.void_if_failed = true,
                Mark::Voidable => exclusions.voids.terms.voidable = true,
            }
        }
        Ok(exclusions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn exclusions_round_trip_and_keep_the_earlier_encoding_without_voids() {
        let barred = vec![(BarReason::MemberNotEligible, IndexSet::from_iter([3]))];
        let plain = Exclusions { barred: barred.clone(), ..Exclusions::default() };
        assert_eq!(codec::encode(&plain), codec::encode(&barred));
        assert_eq!(serde_json::json!(plain), serde_json::json!(barred));
        for bits in 0..8 {
            let terms = VoidTerms { void_if_failed: bits & 1 != 0, voidable: bits & 2 != 0 };
            let voids =
                BatchVoids { terms, voided: (bits & 4 != 0).then_some(511).into_iter().collect() };
            let expected = Exclusions { voids, ..plain.clone() };
            assert_eq!(codec::decode::<Exclusions>(&codec::encode(&expected)).unwrap(), expected);
            let text = serde_json::to_string(&expected).unwrap();
            assert_eq!(serde_json::from_str::<Exclusions>(&text).unwrap(), expected);
        }
    }

    #[test]
    fn pending_verdict_is_not_final_under_either_term() {
        use Finality::{Final, Voidable, Voided};
        let failure = Outcome::WellFormed { counterparty_limit: true, sanctions: false };
        for (void_if_failed, voidable, expected) in [
            (false, false, [Final, Final, Final]),
            (true, false, [Voidable, Final, Voided]),
            (false, true, [Voidable, Voidable, Voidable]),
            (true, true, [Voidable, Voidable, Voided]),
        ] {
            let voids = BatchVoids::from(VoidTerms { void_if_failed, voidable });
            let outcomes = [None, Some(Outcome::PASS), Some(failure)];
            assert_eq!(outcomes.map(|it| voids.get_finality(0, it)), expected);
        }
    }
}
