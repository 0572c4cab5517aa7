//! Preprocessing through kings, after Damgård and Nielsen (CRYPTO 2007). Each seat is the *king* of
//! a seventh of a vector: it reconstructs those values and announces them, so a value costs 12 words.
//!
//! A degree-6 sharing among 7 seats has no redundancy, so a king can announce anything. Only values
//! that are independent of all inputs are opened in this way, and the next check covers the results.

use std::array;

use curlew_crypto::{COMMITTEE_SIZE, Element, Hasher, MODULUS};

use super::{LANE, WideLane};
use crate::Exchange;
use crate::comparison::{INTERLEAVED_COUNT, compute_inverse_roots};
use crate::dealing::REDUCTION_WEIGHTS;

impl<E: Exchange> WideLane<'_, E> {
    /// Returns unchecked shares of `count` secret uniform bits, in 3 rounds. Each is the sign of a
    /// random value whose square a king learns (Damgård et al., TCC 2006). A bit is valid if it
    /// equals its square.
    pub(super) async fn generate_bits(&mut self, count: usize) -> Vec<Element> {
        let half = Element::new(MODULUS.div_ceil(2));
        let mut bits = self.generate_random(count).await;
        let compute_factors = |squares: &mut [Element]| {
            for squares in squares.chunks_mut(INTERLEAVED_COUNT) {
                let inverse_roots = compute_inverse_roots(squares);
                squares.iter_mut().zip(inverse_roots).for_each(|(word, root)| *word = root * half);
            }
        };
        let squares = bits.iter().map(|&root| root * root);
        let factors = self.open_at_kings(squares, compute_factors).await;
        for (bit, &factor) in bits.iter_mut().zip(factors.iter().flatten()) {
            *bit = *bit * factor + half;
        }
        bits
    }

    /// [`Self::multiply`] for values that are independent of all inputs. It takes 3 rounds, and
    /// sends two thirds of the words.
    pub(super) async fn multiply_at_kings(
        &mut self,
        left: &[Element],
        right: &[Element],
    ) -> Vec<Element> {
        let mut shares = self.generate_random(left.len()).await;
        let masked = (0..left.len()).map(|index| left[index] * right[index] + shares[index]);
        let masked = self.open_at_kings(masked, |_| ()).await;
        for (share, &masked) in shares.iter_mut().zip(masked.iter().flatten()) {
            *share = masked - *share;
        }
        shares
    }

    /// Opens the degree-6 `shares` to their kings, which announce them after `convert`, in 2 rounds.
    /// Returns the announcements by king.
    async fn open_at_kings(
        &mut self,
        mut shares: impl ExactSizeIterator<Item = Element>,
        convert: impl FnOnce(&mut [Element]),
    ) -> [Vec<Element>; COMMITTEE_SIZE] {
        let (mesh, dealer) = (&mut self.session.mesh, &mut self.session.dealer);
        let lane = mesh.lanes[LANE];
        let weight = Element::new(REDUCTION_WEIGHTS[lane.own_seat_index]);
        let slice_length = shares.len().div_ceil(COMMITTEE_SIZE);
        let terms: [Vec<Element>; COMMITTEE_SIZE] = array::from_fn(|_| {
            let slice = shares.by_ref().take(slice_length);
            let mut terms = Vec::from_iter(slice.map(|share| share * weight));
            // The terms of a square alone would tell the king its root.
            dealer.add_zero_terms(&lane, &mut terms);
            terms
        });
        let counts = terms.each_ref().map(Vec::len);
        let own_counts = [counts[lane.own_seat_index]; COMMITTEE_SIZE];
        let [mut values, terms @ ..] = mesh.exchange_by_seat(terms, own_counts).await;
        for terms in terms {
            values.iter_mut().zip(terms).for_each(|(value, term)| *value += term);
        }
        convert(&mut values);
        let announced = mesh.exchange_by_seat(array::from_fn(|_| values.clone()), counts).await;
        let hasher = self.announcements.get_or_insert_with(|| Hasher::new("curlew/mpc/1/king"));
        for words in &announced {
            hasher.update(bytemuck::cast_slice::<_, u8>(words));
        }
        announced
    }
}
