//! The committees of moved rows, by rendezvous hashing.
//!
//! Each position has one fixed order of all firms, and of the auditors of each firm. Its committee is
//! the first receiver in each of the first 7 firms that have one. Any auditor can cause a repair, so
//! with a draw for every job 4 firms would come to sit together on every row.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;

use curlew_crypto::vector::run_with_bmi2;
use curlew_crypto::{COMMITTEE_SIZE, Digest};

use crate::ids::MAX_FIRM_COUNT;
use crate::roster::Status;
use crate::{AuditorId, Committee, Draw, Network};

/// The positions whose firms are ranked together, in the lanes of vector registers.
const LANE_COUNT: usize = 8;

/// 128 pseudorandom bits of a position, a firm or an auditor.
#[derive(Clone, Copy)]
struct Key([u64; 2]);

impl Key {
    #[inline]
    fn derive(network_id: &Digest, domain: u8, index: u64) -> Self {
        let mut message = [domain; 32 + 1 + 8];
        message[..32].copy_from_slice(&network_id.0);
        message[33..].copy_from_slice(&index.to_le_bytes());
        let digest = Digest::compute("placement", message);
        let halves = digest.0.as_chunks().0;
        Self([u64::from_le_bytes(halves[0]), u64::from_le_bytes(halves[1])])
    }

    /// Returns the score of this firm or auditor for `position`. The highest comes first.
    #[inline(always)]
    fn compute_score(self, position: Self) -> u64 {
        let product = u128::from(self.0[0] ^ position.0[0]) * u128::from(self.0[1] ^ position.0[1]);
        (product >> 64) as u64 ^ product as u64
    }
}

struct Firm {
    key: Key,
    receivers: Vec<(AuditorId, Key)>,
}

impl Firm {
    /// The scores are random, so a branch on them would be mispredicted. The last of equal scores wins.
    #[inline(always)]
    fn select_auditor(&self, position: Key) -> AuditorId {
        let (mut first, mut max_score) = (AuditorId(0), 0);
        for &(auditor, key) in &self.receivers {
            let score = key.compute_score(position);
            first = select_unpredictable(score >= max_score, auditor, first);
            max_score = max_score.max(score);
        }
        first
    }
}

/// The new committees of one job.
pub struct Placement(Method);

enum Method {
    Ranking(Ranking),
    Draw(Draw),
}

impl From<Draw> for Placement {
    fn from(draw: Draw) -> Self {
        Self(Method::Draw(draw))
    }
}

impl Placement {
    /// Places rows on the active auditors that are not in the sorted list `excluded`. If `seed` is the
    /// network's id, it uses the fixed orders. Any other `seed` is the beacon of a draw.
    pub fn new(network: &Network, seed: Digest, excluded: &[AuditorId]) -> Self {
        Self(match seed == network.id() {
            true => Method::Ranking(Ranking::new(network, excluded)),
            false => Method::Draw(Draw::new(network, seed, excluded)),
        })
    }

    /// Returns the committee of the row at `position`.
    pub fn get_committee(&self, position: u64) -> Committee {
        match &self.0 {
            Method::Ranking(ranking) => {
                ranking.select_committees(&[ranking.derive_key(position)])[0]
            }
            Method::Draw(draw) => draw.get_committee(position),
        }
    }

    /// Returns the committee of each of `positions`, faster than [`Self::get_committee`].
    pub fn list_committees(&self, positions: &[u64]) -> Vec<Committee> {
        match &self.0 {
            Method::Ranking(ranking) => ranking.list_committees(&Vec::from_iter(
                positions.iter().map(|&it| ranking.derive_key(it)),
            )),
            Method::Draw(draw) => positions.iter().map(|&it| draw.get_committee(it)).collect(),
        }
    }

    /// Returns those of `positions` whose committees include `auditor`, with their committees.
    pub fn list_committees_of(
        &self,
        auditor: AuditorId,
        positions: &[u64],
    ) -> Vec<(u64, Committee)> {
        match &self.0 {
            Method::Ranking(ranking) => ranking.list_committees_of(auditor, positions),
            Method::Draw(draw) => draw.list_committees_of(auditor, positions),
        }
    }
}

struct Ranking {
    network_id: Digest,
    firms: Vec<Firm>,
}

impl Ranking {
    fn new(network: &Network, excluded: &[AuditorId]) -> Self {
        let network_id = network.id();
        let mut firms = BTreeMap::<_, Vec<_>>::new();
        for (id, auditor, status) in network.auditor_records() {
            if status == Status::Active && excluded.binary_search(&id).is_err() {
                firms
                    .entry(auditor.firm)
                    .or_default()
                    .push((id, Key::derive(&network_id, b'a', id.0.into())));
            }
        }
        assert!(firms.len() >= COMMITTEE_SIZE, "receivers span only {} firms", firms.len());
        let firms = (firms.into_iter()).map(|(id, receivers)| Firm {
            key: Key::derive(&network_id, b'f', id.0.into()),
            receivers,
        });
        Self { firms: firms.collect(), network_id }
    }

    fn derive_key(&self, position: u64) -> Key {
        Key::derive(&self.network_id, b'p', position)
    }

    fn list_committees_of(&self, auditor: AuditorId, positions: &[u64]) -> Vec<(u64, Committee)> {
        let has_auditor = |firm: &&Firm| firm.receivers.iter().any(|&(id, _)| id == auditor);
        let Some(firm) = self.firms.iter().find(has_auditor) else { return Vec::new() };
        let (mut candidates, mut keys) = (Vec::new(), Vec::new());
        for &position in positions {
            let key = self.derive_key(position);
            if firm.select_auditor(key) == auditor {
                candidates.push(position);
                keys.push(key);
            }
        }
        let committees = candidates.into_iter().zip(self.list_committees(&keys));
        committees.filter(|(_, committee)| committee.auditors().contains(&auditor)).collect()
    }

    fn list_committees(&self, positions: &[Key]) -> Vec<Committee> {
        let (groups, remainder) = positions.as_chunks::<LANE_COUNT>();
        let mut committees = Vec::with_capacity(positions.len());
        run_with_bmi2(
            #[inline(always)]
            || {
                for group in groups {
                    committees.extend_from_slice(&self.select_committees(group));
                }
            },
        );
        committees.extend(remainder.iter().map(|&position| self.select_committees(&[position])[0]));
        committees
    }

    /// Ranks the firms by counting, which needs no branch. The first of equal scores wins.
    #[inline(always)]
    #[allow(
        clippy::needless_range_loop,
        reason = "a loop over the lanes becomes vector instructions"
    )]
    fn select_committees<const N: usize>(&self, positions: &[Key; N]) -> [Committee; N] {
        let scores = &mut [[0; N]; MAX_FIRM_COUNT][..self.firms.len()];
        for (scores, firm) in scores.iter_mut().zip(&self.firms) {
            for lane in 0..N {
                scores[lane] = firm.key.compute_score(positions[lane]);
            }
        }
        let (mut ranks, mut rankings) = ([[0u64; N]; MAX_FIRM_COUNT], [[0u8; MAX_FIRM_COUNT]; N]);
        for (index, &score) in scores.iter().enumerate() {
            let mut rank = [0; N];
            for (other_score, other_rank) in scores[..index].iter().zip(&mut ranks) {
                for lane in 0..N {
                    let is_behind = u64::from(other_score[lane] >= score[lane]);
                    rank[lane] += is_behind;
                    other_rank[lane] += 1 - is_behind;
                }
            }
            ranks[index] = rank;
        }
        for (index, rank) in (0..).zip(&ranks[..self.firms.len()]) {
            for lane in 0..N {
                rankings[lane][rank[lane] as usize] = index;
            }
        }
        let mut auditors = [[AuditorId(0); COMMITTEE_SIZE]; N];
        for lane in 0..N {
            for (auditor, &index) in auditors[lane].iter_mut().zip(&rankings[lane]) {
                *auditor = self.firms[usize::from(index)].select_auditor(positions[lane]);
            }
        }
        auditors.map(Committee::from)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use curlew_crypto::Hasher;

    use super::*;

    fn hash_key(network_id: Digest, domain: u8, index: u64) -> Key {
        let hasher = Hasher::new("placement").chain(network_id).chain([domain]);
        let digest = hasher.chain(index.to_le_bytes()).finish();
        Key([0, 1].map(|half| u64::from_le_bytes(digest.0.as_chunks().0[half])))
    }

    #[test]
    fn every_form_has_the_committees_of_a_stable_sort() {
        let network_id = Digest::compute("test", []);
        let positions = Vec::from_iter((0..203).map(|index| index << 40 | index));
        for firm_count in [7, 12, MAX_FIRM_COUNT as u16] {
            // Firms 9 apart have equal scores.
            let create_firm = |firm: u16| Firm {
                key: hash_key(network_id, b'f', (firm % 9).into()),
                receivers: (2 * firm..2 * firm + 2)
                    .map(|id| (AuditorId(id), hash_key(network_id, b'a', id.into())))
                    .collect(),
            };
            let expected = Vec::from_iter(positions.iter().map(|&position| {
                let key = hash_key(network_id, b'p', position);
                let mut firms = Vec::from_iter((0..firm_count).map(create_firm));
                firms.sort_by_key(|firm| Reverse(firm.key.compute_score(key)));
                Committee::from(std::array::from_fn(|index| firms[index].select_auditor(key)))
            }));
            let firms = (0..firm_count).map(create_firm).collect();
            let placement = Placement(Method::Ranking(Ranking { network_id, firms }));
            assert_eq!(placement.list_committees(&positions), expected);
            assert!(positions.iter().map(|&it| placement.get_committee(it)).eq(expected.clone()));
            let seats = positions.iter().copied().zip(expected);
            let seats = Vec::from_iter(seats.filter(|it| it.1.find_seat(AuditorId(3)).is_some()));
            assert_eq!(placement.list_committees_of(AuditorId(3), &positions), seats);
        }
    }
}
