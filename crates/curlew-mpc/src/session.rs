//! Checked multiplication, after Chida et al. (CRYPTO 2018) with secret check coefficients.
//!
//! Every value z that a dealing round produces comes with a MAC m, which should be `key * z`, and
//! with a secret random coefficient a. The check opens `sum(a * m) - key * sum(a * z)`. If any MAC
//! is wrong, that is uniform, so it is nonzero and independent of the inputs.

use bytemuck::Pod;
use curlew_crypto::{COMMITTEE_SIZE, Element, Secret};

use crate::dealing::Dealer;
use crate::mesh::Mesh;
use crate::opening::{broadcast_words, open_shares};
use crate::{Abort, CommitteeError, Exchange, Field, Lanes, Opened, Product, Share};

/// One party's state in a computation over many lanes.
///
/// An aborted lane keeps taking part, so that the layout of messages is fixed, but opens nothing.
/// Methods panic if an argument does not have one lane for each committee.
pub struct Session<E: Exchange> {
    pub(crate) mesh: Mesh<E>,
    pub(crate) dealer: Dealer,
    /// By lane, the share of the MAC key, which is never opened.
    mac_keys: Vec<Element>,
    /// By lane, `sum(a * z)` and `sum(a * m)` since the last check, as degree-6 shares. `None` if
    /// no value is unchecked.
    check_sums: Option<Vec<[Element; 2]>>,
}

impl<E: Exchange> Session<E> {
    /// Starts a lane for each of `committees`, which list their peers by seat, in 2 rounds. Any two
    /// parties must list their common lanes in the same order. `randomness` must never be used for
    /// another session.
    pub async fn start(
        exchange: E,
        own_peer: E::Peer,
        committees: &[[E::Peer; COMMITTEE_SIZE]],
        randomness: &Secret,
    ) -> Result<Self, CommitteeError> {
        let mut session = Self::start_unkeyed(exchange, own_peer, committees, randomness).await?;
        session.generate_mac_keys().await;
        Ok(session)
    }

    /// The first round of [`Self::start`], which suffices for [`evaluate_exposure`](crate::evaluate_exposure).
    /// The methods that create a [`Share`] panic until [`Self::generate_mac_keys`] is called.
    pub async fn start_unkeyed(
        exchange: E,
        own_peer: E::Peer,
        committees: &[[E::Peer; COMMITTEE_SIZE]],
        randomness: &Secret,
    ) -> Result<Self, CommitteeError> {
        let mut mesh = Mesh::new(exchange, own_peer, committees)?;
        let dealer = Dealer::exchange_seeds(&mut mesh, randomness).await;
        Ok(Self { mesh, dealer, mac_keys: Vec::new(), check_sums: None })
    }

    /// The second round of [`Self::start`].
    pub async fn generate_mac_keys(&mut self) {
        assert!(self.mac_keys.is_empty(), "the session already has mac_keys");
        self.mac_keys = self.generate_random(|_| 1).await.items().to_vec();
    }

    /// Continues the first of `sessions`, which have the same committees, over `exchange`. A lane has aborted,
    /// and a peer is silent, if that holds in any of them. Their [`ZeroTest`](crate::ZeroTest)s can then be opened
    /// together.
    ///
    /// # Panics
    /// If `sessions` is empty.
    pub fn join<Other: Exchange<Peer = E::Peer>>(
        sessions: Vec<Session<Other>>,
        exchange: E,
    ) -> Self {
        let mut sessions = sessions.into_iter();
        let Session { mesh, dealer, mac_keys, check_sums } = sessions.next().expect("a session");
        let mesh = mesh.join(sessions.map(|session| session.mesh), exchange);
        Self { mesh, dealer, mac_keys, check_sums }
    }

    /// The number of lanes.
    pub fn lane_count(&self) -> usize {
        self.mesh.lanes.len()
    }

    /// Returns the peers of which a message was missing or malformed, in ascending order.
    pub fn get_silent_peers(&self) -> Vec<E::Peer> {
        self.mesh.get_silent_peers()
    }

    /// Returns the peers whose message was missing or malformed in the first round with such a failure.
    /// A peer that fails in a later round can be honest, and late because it waited for one of these.
    pub fn get_first_unresponsive_peers(&self) -> Vec<E::Peer> {
        self.mesh.first_unresponsive_peers.clone()
    }

    /// Returns the reason for which `lane` has aborted at this party, if it has.
    pub fn get_abort(&self, lane: usize) -> Option<Abort> {
        self.mesh.lanes[lane].abort
    }

    /// Aborts `lane`, for example because this party lacks its input. The party must still supply
    /// the lane's number of inputs, with any values.
    pub fn abort_lane(&mut self, lane: usize) {
        self.mesh.lanes[lane].record_abort(Abort::Requested);
    }

    /// Returns the share of the public `value` in `lane`.
    #[inline]
    pub fn share_constant<F: Field>(&self, lane: usize, value: F) -> Share<F> {
        Share([value, value * self.mac_keys[lane]])
    }

    /// Returns degree-3 shares of `get_count(lane)` secret uniform values per lane, in 1 round.
    pub async fn generate_random(&mut self, get_count: impl Fn(usize) -> usize) -> Lanes<Element> {
        let counts = Vec::from_iter((0..self.lane_count()).map(get_count));
        let no_products = Lanes::<Element>::build(self.lane_count(), |_, _| ());
        let (_, random): (Lanes<Element>, _) =
            self.dealer.deal(&mut self.mesh, no_products, &counts).await;
        random.map_lanes(|lane, words, output| output.extend_from_slice(&words[..counts[lane]]))
    }

    /// Adds MACs to the degree-3 shares `inputs`, in 1 round. The next check fails unless the
    /// honest seats' shares of every input lie on one cubic.
    pub async fn authenticate<F: Field>(&mut self, inputs: &Lanes<F>) -> Lanes<Share<F>> {
        let products = inputs.map_lanes(|lane, inputs, output| {
            output.extend(inputs.iter().map(|&input| input * self.mac_keys[lane]));
        });
        let (macs, coefficients) =
            self.reduce_with_coefficients::<F, F>(products, F::WORD_COUNT).await;
        let shares = inputs.map_lanes(|lane, inputs, output| {
            output.extend(inputs.iter().zip(&macs[lane]).map(|(&input, &mac)| Share([input, mac])));
        });
        self.add_to_check(&shares, &coefficients);
        shares
    }

    /// Completes the multiplications that gave `products`, in 1 round. A sum of products costs as
    /// much as one product.
    pub async fn multiply<F: Field>(&mut self, products: Lanes<Product<F>>) -> Lanes<Share<F>> {
        let (shares, coefficients) = self.reduce_with_coefficients(products, F::WORD_COUNT).await;
        self.add_to_check(&shares, &coefficients);
        shares
    }

    /// Checks all inputs and products since the last check, and aborts the lanes in which one is
    /// wrong. It takes 4 rounds, or 1 if there is nothing to check.
    pub async fn verify(&mut self) {
        let Some(sums) = self.check_sums.take() else { return self.confirm_dealings().await };
        let value_sums = self.reduce_degree(sums.iter().map(|&[value_sum, _]| value_sum)).await;
        let differences = (sums.iter().zip(&self.mac_keys).zip(value_sums.items()))
            .map(|((&[_, mac_sum], &key), &value_sum)| mac_sum - key * value_sum);
        let differences = self.reduce_degree(Vec::from_iter(differences)).await;
        self.confirm_dealings().await;
        let differences = open_shares(&mut self.mesh, &differences).await;
        for (lane, &difference) in self.mesh.lanes.iter_mut().zip(differences.values.items()) {
            if difference != Element::ZERO {
                lane.record_abort(Abort::FailedCheck);
            }
        }
    }

    /// Runs [`Self::verify`], then opens `shares` in the lanes that passed, in 1 more round.
    pub async fn open(&mut self, shares: &Lanes<Share>) -> Opened<Element> {
        self.open_unauthenticated(&shares.map(|share| share.value())).await
    }

    /// [`Self::open`] for degree-3 shares without MACs: inputs, joint random values and linear
    /// combinations of them.
    pub async fn open_unauthenticated(&mut self, shares: &Lanes<Element>) -> Opened<Element> {
        self.verify().await;
        open_shares(&mut self.mesh, shares).await
    }

    /// Returns `count` public uniform words per lane, which no seat can predict or bias before all
    /// seats have called this method.
    pub async fn generate_coins(&mut self, count: usize) -> Opened<Element> {
        let shares = self.generate_random(|_| count).await;
        self.open_unauthenticated(&shares).await
    }

    /// Runs [`Self::verify`], then sends `words` to the committee and returns each word's copies
    /// by seat, unchecked. A malicious seat can send different words to different seats.
    pub async fn broadcast(&mut self, words: &Lanes<Element>) -> Opened<[Element; COMMITTEE_SIZE]> {
        self.verify().await;
        broadcast_words(&mut self.mesh, words, |words, output| {
            output.extend((0..words[0].len()).map(|index| words.map(|words| words[index])));
            Ok(())
        })
        .await
    }

    /// Waits until every seat has received all earlier dealings, or aborts the lane.
    ///
    /// One honest share and 3 of its own tell an adversary a value that is being opened. Without
    /// this round, it could then set the value through a dealing that it has delayed to another seat.
    async fn confirm_dealings(&mut self) {
        let no_shares = Lanes::build(self.lane_count(), |_, _| ());
        open_shares(&mut self.mesh, &no_shares).await;
    }

    /// Opens `shares` before their check, so they must be independent of all inputs.
    pub(crate) async fn open_before_check(&mut self, shares: &Lanes<Share>) -> Opened<Element> {
        open_shares(&mut self.mesh, &shares.map(|share| share.value())).await
    }

    /// Reduces one degree-6 share per lane, without adding the result to the check.
    async fn reduce_degree(
        &mut self,
        products: impl IntoIterator<Item = Element>,
    ) -> Lanes<Element> {
        let products = products.into_iter().map(|product| [product]).collect();
        self.reduce_with_coefficients::<Element, _>(products, 0).await.0
    }

    /// Reduces `products` and generates `coefficient_count` check coefficients for each.
    async fn reduce_with_coefficients<Input: Pod, Output: Pod>(
        &mut self,
        products: Lanes<Input>,
        coefficient_count: usize,
    ) -> (Lanes<Output>, Lanes<Element>) {
        let counts = Vec::from_iter(products.iter().map(|lane| lane.len() * coefficient_count));
        self.dealer.deal(&mut self.mesh, products, &counts).await
    }

    fn add_to_check<F: Field>(&mut self, shares: &Lanes<Share<F>>, coefficients: &Lanes<Element>) {
        let lane_count = self.lane_count();
        let sums = self.check_sums.get_or_insert_with(|| vec![[Element::ZERO; 2]; lane_count]);
        for ((sums, shares), coefficients) in
            sums.iter_mut().zip(shares.iter()).zip(coefficients.iter())
        {
            for (share, coefficients) in shares.iter().zip(coefficients.chunks_exact(F::WORD_COUNT))
            {
                for (sum, part) in sums.iter_mut().zip(&share.0) {
                    *sum += (part.as_words().iter().zip(coefficients))
                        .map(|(&word, &coefficient)| word * coefficient)
                        .sum();
                }
            }
        }
    }
}
