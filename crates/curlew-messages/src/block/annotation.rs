//! What a block states for listings: its time, and each new transaction's date and currency.

use bytes::Bytes;
use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::{Currency, PublicTerms, SettlementDate};
use serde::{Deserialize, Serialize};

use super::MAX_RESULT_ITEM_COUNT;
use crate::codec::Stored;
use crate::ids::{MAX_FIRM_COUNT, PolicyId};
use crate::wall_time::WallTime;
use crate::{FirmId, MAX_BATCH_SIZE};

/// Describes the batches that a block orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Annotation {
    /// The time by the ledger nodes' clocks, once a quorum has attested one.
    pub time: Option<WallTime>,
    /// One for each following [`Ordered`](super::Event::Ordered) event.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_RESULT_ITEM_COUNT, _, _>")]
    pub batches: Vec<BatchTerms>,
}

/// The settlement date and the currency of each transaction of a batch, dictionary-encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchTerms {
    /// The distinct values, in ascending order.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BATCH_SIZE, _, _>")]
    values: Vec<(SettlementDate, Currency)>,
    /// Each transaction's index in `values`, in the fewest bits, least significant first.
    codes: Bytes,
}

impl BatchTerms {
    /// Encodes the `terms` of a batch's transactions.
    pub fn new(terms: impl ExactSizeIterator<Item = PublicTerms> + Clone) -> Self {
        let (pairs, mut values) = (terms.map(|it| (it.settlement_date, it.currency)), Vec::new());
        for pair in pairs.clone() {
            if let Err(index) = values.binary_search(&pair) {
                values.insert(index, pair);
            }
        }
        let width = count_code_bits(values.len());
        let mut codes = vec![0; (pairs.len() * width).div_ceil(8)];
        for (index, pair) in pairs.enumerate().take_while(|_| width > 0) {
            let code = values.partition_point(|value| *value < pair);
            for (shift, offset) in (index * width..).take(width).enumerate() {
                codes[offset / 8] |= ((code >> shift & 1) as u8) << (offset % 8);
            }
        }
        Self { values, codes: codes.into() }
    }

    /// The distinct dates and currencies. The default value has none.
    pub fn values(&self) -> &[(SettlementDate, Currency)] {
        &self.values
    }

    /// Returns the date and the currency of the transaction at `index`.
    pub fn get(&self, index: usize) -> Option<(SettlementDate, Currency)> {
        let (width, mut code) = (count_code_bits(self.values.len()), 0);
        for (shift, offset) in (index * width..).take(width).enumerate() {
            code |= usize::from(self.codes.get(offset / 8)? >> (offset % 8) & 1) << shift;
        }
        self.values.get(code).copied()
    }
}

fn count_code_bits(value_count: usize) -> usize {
    value_count.next_power_of_two().ilog2() as usize
}

/// The record of a policy version that came into force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyAdoption {
    /// The version.
    pub policy: PolicyId,
    /// As in [`Annotation::time`].
    pub time: Option<WallTime>,
    /// The quorum, in ascending order. It is empty for a version that follows from a change of members.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub approvers: Vec<FirmId>,
}

impl Stored<'_> for PolicyAdoption {
    const FORMAT_VERSION: u8 = 2;
}

#[cfg(test)]
mod tests {
    use curlew_rules::{SizeClass, TransactionKind};

    use super::*;
    use crate::codec;

    #[test]
    fn terms_round_trip_in_the_fewest_bits() {
        for (value_count, expected_width) in [(1, 0), (2, 1), (3, 2), (5, 3), (256, 8), (512, 9)] {
            let terms = (0..512u16).map(|index| index * 7 % value_count).map(|value| PublicTerms {
                kind: TransactionKind::Payment,
                currency: Currency([*b"EUR", *b"USD"][usize::from(value % 2)]),
                settlement_date: SettlementDate(20_000 + value / 2),
                size_class: SizeClass::Two,
            });
            let encoded = codec::encode(&BatchTerms::new(terms.clone()));
            let decoded: BatchTerms = codec::decode(&encoded).unwrap();
            assert_eq!(decoded.codes.len(), 64 * expected_width);
            for (index, expected) in terms.enumerate() {
                assert_eq!(decoded.get(index), Some((expected.settlement_date, expected.currency)));
            }
        }
        assert_eq!(BatchTerms::default().get(0), None);
    }
}
