//! Checked computation on one lane with long vectors. It needs no MACs, and pays for that with a
//! check of up to 14 rounds, so it does not suit sessions with many short lanes.
//!
//! A product is unchecked until the next call of [`WideLane::verify`]. Until then a malicious seat can
//! add a known error to it, and learns nothing.

mod borrows;
mod check;
mod coins;
mod king;
mod truncation;

use std::sync::Arc;

use curlew_crypto::Element;

use self::coins::Coins;
pub use self::truncation::MAX_PASS_LENGTH;
use crate::mesh::take_words;
use crate::opening::open_shares;
use crate::{Exchange, Lanes, Session, ZeroTest};

/// The index of a session's only lane.
const LANE: usize = 0;

/// One share for each of the values that are processed together.
type Column = Arc<[Element]>;

/// Pairs of columns of one length, which stand for the sum of their elementwise products.
type Terms = Vec<[Column; 2]>;

/// A `result` that should equal the sum of the products of `terms`.
struct InnerProduct {
    terms: Terms,
    result: Column,
}

/// One party's state in a computation on plain degree-3 shares.
pub(crate) struct WideLane<'a, E: Exchange> {
    session: &'a mut Session<E>,
    coins: Coins,
    unchecked: Vec<InnerProduct>,
    /// Multiplications of random values, as left operand, right operand and product. Each masks one check.
    check_masks: Vec<[[Element; check::MAX_MASK_COUNT]; 3]>,
    /// The number of `factors` that the next preprocessing generates.
    missing_factor_count: usize,
    /// Secret uniform values for [`Self::prepare_zero_tests`].
    factors: Vec<Element>,
}

impl<'a, E: Exchange> WideLane<'a, E> {
    /// `tested_count` is the number of values that [`Self::prepare_zero_tests`] will get.
    ///
    /// # Panics
    /// If `session` does not have exactly one lane.
    pub fn new(session: &'a mut Session<E>, tested_count: usize) -> Self {
        assert_eq!(session.lane_count(), 1, "lane count of the session");
        Self {
            session,
            coins: Coins::default(),
            unchecked: Vec::new(),
            check_masks: Vec::new(),
            missing_factor_count: tested_count,
            factors: Vec::new(),
        }
    }

    /// Returns for each index the test of whether all `columns` are zero there, and checks all products.
    ///
    /// # Panics
    /// If no value has been truncated, or `columns` have more than `tested_count` values.
    pub async fn prepare_zero_tests(mut self, columns: &[Vec<Element>]) -> Vec<ZeroTest> {
        let mut factors = self.factors.as_slice();
        let terms = (columns.iter())
            .map(|column| [take_words(&mut factors, column.len()).into(), column[..].into()]);
        let masked = self.multiply(vec![terms.collect()]).await;
        self.verify().await;
        masked[0].iter().copied().map(ZeroTest).collect()
    }

    /// Returns unchecked shares of each of `sums`, in 1 round. A sum costs as many words as one product.
    async fn multiply(&mut self, sums: Vec<Terms>) -> Vec<Column> {
        let get_length = |terms: &Terms| terms[0][0].len();
        let mut products = Vec::with_capacity(sums.iter().map(get_length).sum());
        for terms in &sums {
            let start = products.len();
            products.resize(start + get_length(terms), Element::ZERO);
            for [left, right] in terms {
                let (actual, expected) = ([left.len(), right.len()], [get_length(terms); 2]);
                assert_eq!(actual, expected, "lengths of the left and the right column");
                let operands = left.iter().zip(right.iter());
                for (sum, (&left, &right)) in products[start..].iter_mut().zip(operands) {
                    *sum += left * right;
                }
            }
        }
        let products = self.reduce_degree(products).await;
        let mut products = products.as_slice();
        let record_sum = |terms: Terms| {
            let result = Column::from(take_words(&mut products, get_length(&terms)));
            self.unchecked.push(InnerProduct { terms, result: result.clone() });
            result
        };
        sums.into_iter().map(record_sum).collect()
    }

    /// Returns degree-3 shares of the degree-6 `products`, in 1 round.
    async fn reduce_degree(&mut self, products: Vec<Element>) -> Vec<Element> {
        let Session { mesh, dealer, .. } = &mut *self.session;
        dealer.deal(mesh, Lanes::from_single(products), &[0]).await.0.into_items()
    }

    /// Opens degree-3 `shares` in 1 round. The previous round must be a coin or an opening, which shows
    /// that all seats have all dealings. The values are meaningless if the lane has aborted.
    async fn open_shares(&mut self, shares: Vec<Element>) -> Vec<Element> {
        open_shares(&mut self.session.mesh, &Lanes::from_single(shares)).await.values.into_items()
    }
}
