//! The committees of moved rows, by rendezvous hashing.
//!
//! Each position has one fixed order of all firms, and of the auditors of each firm. Its committee is
//! the first receiver in each of the first 7 firms that have one. Any auditor can cause a repair, so
//! with a draw for every job 4 firms would come to sit together on every row.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;

use curlew_crypto::{COMMITTEE_SIZE, Digest};

use crate::ids::MAX_FIRM_COUNT;
use crate::roster::Status;
use crate::{AuditorId, Committee, Draw, Network};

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
            Method::Ranking(ranking) => ranking.select_committee(ranking.derive_key(position)),
            Method::Draw(draw) => draw.get_committee(position),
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
        let find_committee = |&position: &u64| {
            let key = self.derive_key(position);
            let committee =
                (firm.select_auditor(key) == auditor).then(|| self.select_committee(key))?;
            committee.find_seat(auditor).map(|_| (position, committee))
        };
        positions.iter().filter_map(find_committee).collect()
    }

    /// Ranks the firms by counting, which needs no branch. The first of equal scores wins.
    fn select_committee(&self, position: Key) -> Committee {
        let (mut scores, mut ranks) = ([0; MAX_FIRM_COUNT], [0u8; MAX_FIRM_COUNT]);
        for (index, firm) in self.firms.iter().enumerate() {
            let (score, mut rank) = (firm.key.compute_score(position), 0);
            for (&other_score, other_rank) in scores[..index].iter().zip(&mut ranks) {
                let is_behind = u8::from(other_score >= score);
                rank += is_behind;
                *other_rank += 1 - is_behind;
            }
            (scores[index], ranks[index]) = (score, rank);
        }
        let mut ranking = [0u8; MAX_FIRM_COUNT];
        for (index, &rank) in (0..).zip(&ranks[..self.firms.len()]) {
            ranking[usize::from(rank)] = index;
        }
        let mut auditors = [AuditorId(0); COMMITTEE_SIZE];
        for (auditor, &index) in auditors.iter_mut().zip(&ranking) {
            *auditor = self.firms[usize::from(index)].select_auditor(position);
        }
        auditors.into()
    }
}
