//! Powers, products and zero tests. The number of rounds depends only on arguments that are equal
//! at all parties, never on the lanes that a party sits on.

use curlew_crypto::Element;

use crate::opening::open_shares;
use crate::{Exchange, Field, Lanes, Opened, Product, Session, Share};

/// A checked share of the inner product of some values with secret random ones. It is zero if they all
/// are, and uniform otherwise. Nothing about it is known until [`Session::open_zero_tests`] gets it.
#[derive(Clone, Copy)]
pub struct ZeroTest(pub(crate) Element);

impl<E: Exchange> Session<E> {
    /// Opens for each group of consecutive `values` whether all of them are zero, in 7 rounds.
    /// The opened word is the group's inner product with secret random values, so it is either
    /// zero or uniform. A nonzero group is reported as zero with probability 2^-61.
    ///
    /// # Panics
    /// If a lane's `group_lengths` do not sum to its number of `values`.
    pub async fn test_zero(
        &mut self,
        values: &Lanes<Share>,
        group_lengths: &Lanes<usize>,
    ) -> Opened<bool> {
        let tests = self.prepare_zero_tests(values, group_lengths).await;
        self.open_zero_tests(&tests).await
    }

    /// Opens whether each of `tests`, which are of this session or a joined one, is of zeros, in 1 round.
    pub async fn open_zero_tests(&mut self, tests: &Lanes<ZeroTest>) -> Opened<bool> {
        open_shares(&mut self.mesh, &tests.map(|test| test.0)).await.map(|&it| it == Element::ZERO)
    }

    /// The first 6 rounds of [`Self::test_zero`], which reveal nothing.
    pub(crate) async fn prepare_zero_tests(
        &mut self,
        values: &Lanes<Share>,
        group_lengths: &Lanes<usize>,
    ) -> Lanes<ZeroTest> {
        let factors = self.generate_random(|lane| values[lane].len()).await;
        let products = group_lengths.map_lanes(|lane, lengths, output| {
            assert_eq!(lengths.iter().sum::<usize>(), values[lane].len(), "sum of group_lengths");
            let mut terms = (values[lane].iter().zip(&factors[lane]))
                .map(|(value, &factor)| value.multiply_unauthenticated(factor));
            output
                .extend(lengths.iter().map(|&length| terms.by_ref().take(length).sum::<Product>()));
        });
        let masked = self.multiply(products).await;
        self.verify().await;
        masked.map(|share| ZeroTest(share.value()))
    }

    /// Replaces each of `bases` by its powers 0 to `degree`, in ceil(log2(`degree`)) rounds.
    /// `degree` is at least 1.
    pub(crate) async fn compute_powers<F: Field>(
        &mut self,
        bases: &Lanes<Share<F>>,
        degree: usize,
    ) -> Lanes<Share<F>> {
        let mut powers = bases.map_lanes(|lane, bases, output| {
            let one = self.share_constant(lane, F::from(Element::ONE));
            output.extend(bases.iter().flat_map(|&base| [one, base]));
        });
        let mut known_degree = 1;
        while known_degree < degree {
            let new_count = known_degree.min(degree - known_degree);
            let products = powers.map_lanes(|_, powers, output| {
                for known in powers.chunks(known_degree + 1) {
                    output.extend(
                        known[1..=new_count].iter().map(|&power| power * known[known_degree]),
                    );
                }
            });
            let new_powers = self.multiply(products).await;
            powers = powers.map_lanes(|lane, powers, output| {
                for (known, new) in
                    powers.chunks(known_degree + 1).zip(new_powers[lane].chunks(new_count))
                {
                    output.extend_from_slice(known);
                    output.extend_from_slice(new);
                }
            });
            known_degree += new_count;
        }
        powers
    }

    /// Returns the product of each lane's 1 to `max_factor_count` `factors`, in
    /// ceil(log2(`max_factor_count`)) rounds.
    pub(crate) async fn multiply_all<F: Field>(
        &mut self,
        mut factors: Lanes<Share<F>>,
        max_factor_count: usize,
    ) -> Lanes<Share<F>> {
        assert!(
            factors.iter().all(|lane| (1..=max_factor_count).contains(&lane.len())),
            "factor count"
        );
        for _ in 0..max_factor_count.next_power_of_two().ilog2() {
            let products = factors.map_lanes(|_, factors, output| {
                output.extend(factors.as_chunks().0.iter().map(|&[left, right]| left * right));
            });
            factors = self.multiply(products).await.map_lanes(|lane, products, output| {
                output.extend_from_slice(products);
                output.extend_from_slice(factors[lane].as_chunks::<2>().1);
            });
        }
        factors
    }
}
