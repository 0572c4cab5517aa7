//! Checked computation on one lane with long vectors. It needs no MACs, and pays for that with a
//! check of about 20 rounds, so it does not suit sessions with many short lanes.
//!
//! Every multiplication is recorded, and [`WideLane::verify`] checks all of them together. Until
//! then a malicious seat can add a known error to a product, and learns nothing.

mod check;
mod king;
mod truncation;

use curlew_crypto::{Element, Hasher};

use self::check::Triples;
use crate::{Exchange, Lanes, Session};

/// The index of a session's only lane.
const LANE: usize = 0;

/// One party's state in a computation on plain degree-3 shares.
pub(crate) struct WideLane<'a, E: Exchange> {
    session: &'a mut Session<E>,
    /// The multiplications since the last check.
    triples: Triples,
    /// Everything that the kings have announced. It is equal at all seats unless a king lied.
    announcements: Hasher,
}

impl<'a, E: Exchange> WideLane<'a, E> {
    /// # Panics
    /// If `session` does not have exactly one lane.
    pub fn new(session: &'a mut Session<E>) -> Self {
        assert_eq!(session.lane_count(), 1, "lane count of the session");
        let announcements = Hasher::new("curlew/mpc/1/announcements");
        Self { session, triples: Triples::default(), announcements }
    }

    /// Returns shares of each `left[j] * right[j]`, in 1 round.
    async fn multiply(&mut self, left: &[Element], right: &[Element]) -> Vec<Element> {
        let (products, _) = self.reduce_degree(multiply_locally(left, right), 0).await;
        self.triples.record(left, right, &products);
        products
    }

    /// Returns degree-3 shares of the degree-6 `products`, and of `random_count` secret uniform
    /// values, in 1 round.
    async fn reduce_degree(
        &mut self,
        products: Vec<Element>,
        random_count: usize,
    ) -> (Vec<Element>, Vec<Element>) {
        let Session { mesh, dealer, .. } = &mut *self.session;
        let (products, random) =
            dealer.deal(mesh, Lanes::from_single(products), &[random_count]).await;
        (products.into_items(), random[LANE][..random_count].to_vec())
    }

    /// Returns shares of `count` secret uniform values, in 1 round.
    async fn generate_random(&mut self, count: usize) -> Vec<Element> {
        self.session.dealer.deal_random(&mut self.session.mesh, count).await
    }

    /// Opens degree-3 `shares` once all seats have all earlier messages, in 2 rounds. The values are
    /// meaningless if the lane has aborted.
    async fn open_shares(&mut self, shares: Vec<Element>) -> Vec<Element> {
        self.session.open_unauthenticated(&Lanes::from_single(shares)).await.values.into_items()
    }
}

/// Returns degree-6 shares of each `left[j] * right[j]`.
fn multiply_locally(left: &[Element], right: &[Element]) -> Vec<Element> {
    assert_eq!(left.len(), right.len(), "lengths of left and right");
    left.iter().zip(right).map(|(&left, &right)| left * right).collect()
}
