//! The round in which every seat deals fresh cubics. It reduces degree-6 sharings to degree 3 and
//! generates joint random sharings. A malicious seat can add a known error to a result, and learns
//! nothing.

use std::array;
use std::ops::Range;

use bytemuck::Pod;
use curlew_crypto::sharing::extrapolate;
use curlew_crypto::{COMMITTEE_SIZE, Element, Hasher, MODULUS, Secret, THRESHOLD, expand_key};

use crate::Lanes;
use crate::mesh::{Exchange, Lane, Mesh, PeerWords, create_cursors, take_words};

/// The shares of seats 1 to 3 are expanded from a seed that dealer and receiver know.
const SEEDED_SEAT_COUNT: usize = THRESHOLD - 1;

/// A seed has at least 256 bits.
const SEED_WORD_COUNT: usize = 5;

/// The Lagrange weights of the seats for the constant term of a polynomial of degree 6.
pub(crate) const REDUCTION_WEIGHTS: [u64; COMMITTEE_SIZE] =
    [7, MODULUS - 21, 35, MODULUS - 35, 21, MODULUS - 7, 1];

/// A Vandermonde matrix. Any 4 columns are invertible, so 4 honest dealers make all 4 outputs
/// uniform (Damgård and Nielsen, CRYPTO 2007).
const EXTRACTION_WEIGHTS: [[u64; COMMITTEE_SIZE]; THRESHOLD] = [
    [1, 1, 1, 1, 1, 1, 1],
    [1, 2, 3, 4, 5, 6, 7],
    [1, 4, 9, 16, 25, 36, 49],
    [1, 8, 27, 64, 125, 216, 343],
];

/// The distances, around the committee, at which two seats have a common pad. Any 4 seats are
/// connected by such pairs, so 3 others learn only the sum of their padded terms.
const PAD_DISTANCES: [usize; 2] = [1, 2];

/// The number of pad words that are expanded at a time.
const PAD_CHUNK_LENGTH: usize = 1 << 12;

/// A party's seeds. Each yields an independent word sequence for every dealing round.
pub(crate) struct Dealer {
    private_seed: Secret,
    /// By peer, the seeds of the shares that this party deals.
    outgoing_seeds: Vec<Secret>,
    /// By peer, the seeds of the shares that this party receives.
    incoming_seeds: Vec<Secret>,
    round: u64,
}

/// By peer, the number of words that one dealing round expands from seeds and sends in messages.
struct WordCounts {
    seeded: Vec<usize>,
    sent: Vec<usize>,
}

impl WordCounts {
    fn new(peer_count: usize) -> Self {
        Self { seeded: vec![0; peer_count], sent: vec![0; peer_count] }
    }

    fn add(&mut self, receiver_seat_index: usize, peer_index: usize, count: usize) {
        let is_seeded = receiver_seat_index < SEEDED_SEAT_COUNT;
        (if is_seeded { &mut self.seeded } else { &mut self.sent })[peer_index] += count;
    }
}

impl Dealer {
    /// Sends each peer a seed, in one round.
    pub async fn exchange_seeds<E: Exchange>(mesh: &mut Mesh<E>, randomness: &Secret) -> Self {
        let words = expand_seed(randomness, 0, SEED_WORD_COUNT * (1 + mesh.peer_count()));
        let (private_words, peer_words) = words.split_at(SEED_WORD_COUNT);
        let outgoing: PeerWords = peer_words.chunks(SEED_WORD_COUNT).map(Vec::from).collect();
        let outgoing_seeds = outgoing.iter().map(|words| derive_seed(words)).collect();
        let incoming_counts = vec![SEED_WORD_COUNT; mesh.peer_count()];
        let incoming = mesh.exchange_words(outgoing, &incoming_counts).await;
        let incoming_seeds = incoming.iter().map(|words| derive_seed(words)).collect();
        Self { private_seed: derive_seed(private_words), outgoing_seeds, incoming_seeds, round: 0 }
    }

    /// Returns degree-3 shares of the degree-6 `products`, whose types consist of words, and at
    /// least `random_counts[lane]` shares of secret random values for each lane.
    pub async fn deal<E: Exchange, Input: Pod, Output: Pod>(
        &mut self,
        mesh: &mut Mesh<E>,
        products: Lanes<Input>,
        random_counts: &[usize],
    ) -> (Lanes<Output>, Lanes<Element>) {
        assert_eq!(products.lane_count(), mesh.lanes.len(), "lane count of the operands");
        self.round += 1;
        let products_words =
            Vec::from_iter(products.iter().map(bytemuck::cast_slice::<_, Element>));
        let product_counts = Vec::from_iter(products_words.iter().map(|words| words.len()));
        let total_counts =
            Vec::from_iter((product_counts.iter().zip(random_counts)).map(
                |(product_count, random_count)| product_count + random_count.div_ceil(THRESHOLD),
            ));
        let mut outgoing_counts = WordCounts::new(mesh.peer_count());
        let mut incoming_counts = WordCounts::new(mesh.peer_count());
        for (lane, &count) in mesh.lanes.iter().zip(&total_counts) {
            for (seat_index, &peer_index) in lane.peer_indices.iter().enumerate() {
                outgoing_counts.add(seat_index, peer_index, count);
                incoming_counts.add(lane.own_seat_index, peer_index, count);
            }
        }
        let outgoing =
            self.create_shares(&mesh.lanes, &products_words, &total_counts, &outgoing_counts);
        drop(products);
        let received = mesh.exchange_words(outgoing, &incoming_counts.sent).await;
        let seeded = self.expand_seeds(&self.incoming_seeds, &incoming_counts.seeded);

        let (mut received, mut seeded) = (create_cursors(&received), create_cursors(&seeded));
        let mut random_shares = Vec::with_capacity(mesh.lanes.len());
        let reduced = Lanes::build(mesh.lanes.len(), |lane, output: &mut Vec<Output>| {
            let Lane { peer_indices, own_seat_index, .. } = mesh.lanes[lane];
            let cursors =
                if own_seat_index < SEEDED_SEAT_COUNT { &mut seeded } else { &mut received };
            let mut shares =
                peer_indices.map(|peer| take_words(&mut cursors[peer], total_counts[lane]));
            let product_shares =
                shares.each_mut().map(|words| take_words(words, product_counts[lane]));
            random_shares.push(shares);
            let start = output.len();
            output.resize(
                start + size_of_val(product_shares[0]) / size_of::<Output>(),
                Output::zeroed(),
            );
            combine_shares(
                product_shares,
                &REDUCTION_WEIGHTS,
                bytemuck::cast_slice_mut(&mut output[start..]),
            );
        });
        let random = Lanes::build(mesh.lanes.len(), |lane, output| {
            extract_random(random_shares[lane], output);
        });
        (reduced, random)
    }

    /// Returns shares of `count` secret uniform values, on a mesh with one lane. A dealer needs no
    /// particular secret, so 4 of its shares come from seeds, and a value costs 3.75 words, not 6.
    pub async fn deal_random<E: Exchange>(
        &mut self,
        mesh: &mut Mesh<E>,
        count: usize,
    ) -> Vec<Element> {
        self.round += 1;
        let Lane { peer_indices, own_seat_index, .. } = mesh.lanes[0];
        let dealt_count = count.div_ceil(THRESHOLD);
        let expand = |seeds: &[Secret], seat_index: usize| {
            expand_seed(&seeds[peer_indices[seat_index]], self.round, dealt_count)
        };
        let seeded_seats = get_seeded_seats(own_seat_index);
        // The seats in the order of extrapolation, which starts with the seeded ones.
        let mut seats: [usize; COMMITTEE_SIZE] = array::from_fn(|index| index);
        if seeded_seats.start > 0 {
            seats.reverse();
        }
        let mut outgoing: [Vec<Element>; COMMITTEE_SIZE] = Default::default();
        seeded_seats.clone().for_each(|seat| outgoing[seat] = expand(&self.outgoing_seeds, seat));
        for seats in seats.windows(THRESHOLD + 1) {
            let mut shares = bytemuck::zeroed_vec(dealt_count);
            extrapolate(array::from_fn(|index| &outgoing[seats[index]][..]), &mut shares);
            outgoing[seats[THRESHOLD]] = shares;
        }
        seeded_seats.for_each(|seat| outgoing[seat] = Vec::new());

        let is_seeded = |dealer| get_seeded_seats(dealer).contains(&own_seat_index);
        let counts = array::from_fn(|dealer| if is_seeded(dealer) { 0 } else { dealt_count });
        let mut shares = mesh.exchange_by_seat(outgoing, counts).await;
        for dealer in (0..COMMITTEE_SIZE).filter(|&dealer| is_seeded(dealer)) {
            shares[dealer] = expand(&self.incoming_seeds, dealer);
        }
        let mut random = Vec::with_capacity(THRESHOLD * dealt_count);
        extract_random(shares.each_ref().map(Vec::as_slice), &mut random);
        random.truncate(count);
        random
    }

    /// Returns fresh words that only this party knows.
    pub fn generate_private_seed(&mut self) -> Vec<Element> {
        self.round += 1;
        expand_seed(&self.private_seed, self.round, SEED_WORD_COUNT)
    }

    /// Adds to each of `terms` this seat's term of a random sum of 7 that is zero, without a round.
    pub fn add_zero_terms(&mut self, lane: &Lane, terms: &mut [Element]) {
        let get_peer =
            |distance| lane.peer_indices[(lane.own_seat_index + distance) % COMMITTEE_SIZE];
        for terms in terms.chunks_mut(PAD_CHUNK_LENGTH) {
            self.round += 1;
            for distance in PAD_DISTANCES {
                let seeds = [
                    &self.outgoing_seeds[get_peer(distance)],
                    &self.incoming_seeds[get_peer(COMMITTEE_SIZE - distance)],
                ];
                let [added, subtracted] =
                    seeds.map(|seed| expand_seed(seed, self.round, terms.len()));
                for (term, (added, subtracted)) in
                    terms.iter_mut().zip(added.into_iter().zip(subtracted))
                {
                    *term += added - subtracted;
                }
            }
        }
    }

    /// Shares each lane's `products`, followed by private random words up to its total count.
    /// Returns the words for the seats without a seed.
    fn create_shares(
        &self,
        lanes: &[Lane],
        products: &[&[Element]],
        total_counts: &[usize],
        counts: &WordCounts,
    ) -> PeerWords {
        let random_count =
            total_counts.iter().zip(products).map(|(total, words)| total - words.len());
        let random_words = expand_seed(&self.private_seed, self.round, random_count.sum());
        let mut random_words = random_words.as_slice();
        let seeded = self.expand_seeds(&self.outgoing_seeds, &counts.seeded);
        let mut seeded = create_cursors(&seeded);
        let mut outgoing: PeerWords =
            counts.sent.iter().map(|&count| bytemuck::zeroed_vec(count)).collect();
        let mut cursors = Vec::from_iter(outgoing.iter_mut().map(Vec::as_mut_slice));
        let mut secrets = Vec::new();
        for ((lane, products), &count) in lanes.iter().zip(products).zip(total_counts) {
            secrets.clear();
            secrets.extend_from_slice(products);
            secrets.extend_from_slice(take_words(&mut random_words, count - products.len()));
            let [first, second, third] =
                array::from_fn(|index| take_words(&mut seeded[lane.peer_indices[index]], count));
            let mut points = [&secrets, first, second, third];
            for &peer_index in &lane.peer_indices[SEEDED_SEAT_COUNT..] {
                let share = cursors[peer_index].split_off_mut(..count).expect("counted above");
                extrapolate(points, share);
                points = [points[1], points[2], points[3], share];
            }
        }
        outgoing
    }

    fn expand_seeds(&self, seeds: &[Secret], counts: &[usize]) -> PeerWords {
        seeds
            .iter()
            .zip(counts)
            .map(|(seed, &count)| expand_seed(seed, self.round, count))
            .collect()
    }
}

pub(crate) fn derive_seed(words: &[Element]) -> Secret {
    let mut hasher = Hasher::new("curlew/mpc/1/seed");
    words.iter().for_each(|word| hasher.update(word.value().to_le_bytes()));
    Secret::from(hasher.finish().0)
}

pub(crate) fn expand_seed(seed: &Secret, round: u64, count: usize) -> Vec<Element> {
    let key = Hasher::new("curlew/mpc/1/round").chain(seed.expose()).chain(round.to_le_bytes());
    let mut words = bytemuck::zeroed_vec(count);
    expand_key(&Secret::from(key.finish().0), &mut words);
    words
}

/// The seats whose shares in [`Dealer::deal_random`] the seat `dealer_index` expands from seeds.
fn get_seeded_seats(dealer_index: usize) -> Range<usize> {
    let last_start = COMMITTEE_SIZE - THRESHOLD;
    if dealer_index < last_start { last_start..COMMITTEE_SIZE } else { 0..THRESHOLD }
}

/// Appends the shares of 4 uniform values for each value that all dealers have dealt.
fn extract_random(shares: [&[Element]; COMMITTEE_SIZE], output: &mut Vec<Element>) {
    for weights in &EXTRACTION_WEIGHTS {
        let start = output.len();
        output.resize(start + shares[0].len(), Element::ZERO);
        combine_shares(shares, weights, &mut output[start..]);
    }
}

/// Sets `output[j]` to the sum of `weights[dealer] * shares[dealer][j]`.
fn combine_shares(
    shares: [&[Element]; COMMITTEE_SIZE],
    weights: &[u64; COMMITTEE_SIZE],
    output: &mut [Element],
) {
    let shares = shares.map(|words| &words[..output.len()]);
    for (index, output) in output.iter_mut().enumerate() {
        let terms = (shares.iter().zip(weights))
            .map(|(words, &weight)| u128::from(words[index].value()) * u128::from(weight));
        *output = Element::from_wide(terms.sum());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Session;
    use crate::testing::{COMMITTEE, derive_randomness, run_committee, run_parties};

    /// Returns each seat's pad in a session in which `changed_seat` has other randomness.
    fn draw_pads(changed_seat: Option<usize>) -> Vec<Element> {
        let run_party = async |seat, exchange| {
            let randomness = derive_randomness(u64::from(changed_seat == Some(seat)), seat);
            let Session { mesh, mut dealer, .. } =
                Session::start(exchange, seat, &[COMMITTEE], &randomness).await.unwrap();
            let mut pad = [Element::ZERO];
            dealer.add_zero_terms(&mesh.lanes[0], &mut pad);
            pad[0]
        };
        run_parties(COMMITTEE_SIZE, run_party, |_, _| ())
    }

    #[test]
    fn pads_connect_any_four_seats() {
        let (pads, changed_pads) = (draw_pads(None), COMMITTEE.map(|seat| draw_pads(Some(seat))));
        let depends_on = |seat: usize, other: usize| changed_pads[other][seat] != pads[seat];
        for mask in (0..1u8 << COMMITTEE_SIZE).filter(|mask| mask.count_ones() == 4) {
            let mut others =
                Vec::from_iter((0..COMMITTEE_SIZE).filter(|seat| mask >> seat & 1 == 1));
            let mut reached = others.split_off(3);
            while let Some(seat) = reached.pop() {
                let is_linked =
                    |other: &mut usize| depends_on(seat, *other) || depends_on(*other, seat);
                reached.extend(others.extract_if(.., is_linked));
            }
            assert!(others.is_empty(), "seats {mask:07b}");
        }
    }

    #[test]
    fn no_pad_or_random_share_repeats() {
        let draw_words = async |_, Session { mesh, dealer, .. }: &mut Session<_>| {
            let mut words = Vec::new();
            for _ in 0..2 {
                let mut pads = vec![Element::ZERO; 2 * PAD_CHUNK_LENGTH];
                dealer.add_zero_terms(&mesh.lanes[0], &mut pads);
                words.extend(pads);
                words.extend(dealer.deal_random(mesh, 8).await);
                words.extend(dealer.deal_random(mesh, 8).await);
            }
            words
        };
        let words = run_committee(0, draw_words, |_, _| ()).concat();
        assert_eq!(BTreeSet::from_iter(words.iter().map(|word| word.value())).len(), words.len());
    }
}
