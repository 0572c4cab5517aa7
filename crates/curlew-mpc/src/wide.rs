//! Checked computation on one lane with long vectors. It needs no MACs, and pays for that with a
//! check of about 20 rounds, so it does not suit sessions with many short lanes.
//!
//! A product is unchecked until it has been passed to [`WideLane::verify`]. Until then a malicious
//! seat can add a known error to it, and learns nothing.

mod check;
mod king;
mod truncation;

use curlew_crypto::{Element, Hasher};

use crate::{Exchange, Lanes, Session};

/// The index of a session's only lane.
const LANE: usize = 0;

/// One party's state in a computation on plain degree-3 shares.
pub(crate) struct WideLane<'a, E: Exchange> {
    session: &'a mut Session<E>,
    /// What the kings have announced since the last check. It is equal at all seats unless one lied.
    announcements: Option<Hasher>,
}

impl<'a, E: Exchange> WideLane<'a, E> {
    /// # Panics
    /// If `session` does not have exactly one lane.
    pub fn new(session: &'a mut Session<E>) -> Self {
        assert_eq!(session.lane_count(), 1, "lane count of the session");
        Self { session, announcements: None }
    }

    /// Returns unchecked shares of each `left[j] * right[j]`, in 1 round.
    async fn multiply(&mut self, left: &[Element], right: &[Element]) -> Vec<Element> {
        assert_eq!(left.len(), right.len(), "lengths of left and right");
        let products = left.iter().zip(right).map(|(&left, &right)| left * right);
        self.reduce_degree(products.collect(), 0).await.0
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
