//! The seventh verifier.
//!
//! A proof is sound only if 4 honest auditors verify it, so a member with 3 accomplices on its
//! committee must not be able to skip a seat. When 6 holders have acknowledged a transaction and the
//! seventh is late, the lane's auditor of a firm outside the committee verifies that share instead.
//! This substitute stores nothing and is no holder. See journal/seven-verifiers.md.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Seat, THRESHOLD};
use serde::{Deserialize, Serialize};

use crate::{AuditorId, IndexSet, Network, codec};

/// With this many firms, 3 faulty ones cannot withhold both a seat and all its substitutes.
pub const MIN_SUBSTITUTION_FIRM_COUNT: usize = COMMITTEE_SIZE + THRESHOLD - 1;

/// Whether a transaction needs 7 verified seats while `active_firm_count` firms of `network` have active
/// auditors. Protocol version 3 exempted a network of under 10 firms that had no substitute.
pub fn requires_all_seats(network: &Network, active_firm_count: usize) -> bool {
    let protocol = network.protocol();
    protocol.always_requires_all_seats
        || protocol.has_substitutes
            && (active_firm_count > COMMITTEE_SIZE
                || network.firms().count() >= MIN_SUBSTITUTION_FIRM_COUNT)
}

/// One seat for each of some transactions of a batch. It holds the transactions by seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatMap(Box<[IndexSet; COMMITTEE_SIZE]>);

impl SeatMap {
    /// Maps transaction `index` to `seat`.
    pub fn insert(&mut self, index: usize, seat: Seat) {
        self.0[seat.index()].insert(index);
    }

    /// Returns the seat of transaction `index`; the lowest, if the sender named several.
    pub fn get(&self, index: usize) -> Option<Seat> {
        Seat::ALL.into_iter().find(|seat| self.0[seat.index()].contains(index))
    }

    /// Returns the transactions and seats that at least `count` of `maps` agree on.
    pub fn find_common<'a>(maps: impl Iterator<Item = &'a Self> + Clone, count: usize) -> Self {
        let find =
            |seat_index| IndexSet::find_common(maps.clone().map(|map| map.0[seat_index]), count);
        Self(Box::new(std::array::from_fn(find)))
    }

    /// The transactions that have a seat.
    pub fn indices(&self) -> IndexSet {
        self.0.iter().fold(IndexSet::default(), |union, &indices| union | indices)
    }

    /// Each transaction's index and seat, by ascending index.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Seat)> {
        self.indices().iter().filter_map(|index| Some((index, self.get(index)?)))
    }
}

impl FromIterator<(usize, Seat)> for SeatMap {
    fn from_iter<I: IntoIterator<Item = (usize, Seat)>>(seats: I) -> Self {
        let mut map = Self::default();
        seats.into_iter().for_each(|(index, seat)| map.insert(index, seat));
        map
    }
}

/// States that a substitute made every check of a holder on some shares of one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The first position of the batch.
    pub batch: u64,
    /// The root of the proofs that the shares were verified with.
    pub proof_root: Digest,
    /// The seat of each share.
    pub seats: SeatMap,
}

/// A substitute's ledger entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubstituteReport {
    /// The author.
    pub auditor: AuditorId,
    /// The shares that it verified.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_ATTESTATION_COUNT, _, _>")]
    pub attestations: Vec<Attestation>,
}

/// The most attestations in one report, so that it fits in an entry.
pub const MAX_ATTESTATION_COUNT: usize = 256;

impl SubstituteReport {
    pub(crate) fn compute_digest(&self, network: &Network) -> Digest {
        codec::hash("attestation", &(network.id(), self))
    }
}
