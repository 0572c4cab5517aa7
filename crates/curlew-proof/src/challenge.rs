//! The challenges that all transactions of one block share.

use std::sync::Arc;

use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{BlockHasher, Digest, Element, Extension, Hasher, Secret, expand_key};
use curlew_rules::{BUCKET_COUNT, SizeClass};

use crate::authenticator::rows::MAX_COEFFICIENT_COUNT;
use crate::circuit::MAX_ROW_COUNT;
use crate::layout::{RADIX, ROUND_COUNT};
use crate::point::{Basis, fold_runs};
use crate::transcript::Transcript;
use crate::{BUNDLE_SIZE, CompiledPolicy};

/// The number of buckets that have the same last digit.
const TABLE_ROW_LENGTH: usize = 1 << ROUND_COUNT;

/// The weights of two private combinations of a holder's shares of a bundle.
type ShareWeights = [[Element; BUNDLE_SIZE]; 2];

/// What follows from a block's beacon, apart from the bucket table.
pub(crate) struct RowChallenges {
    pub policy: Arc<CompiledPolicy>,
    /// The start of every transcript of the block.
    pub hasher: BlockHasher,
    /// rho, at which bucket polynomials and quotients are evaluated.
    pub point: Extension,
    pub point_powers: Vec<Extension>,
    /// The powers of alpha, which combine the rows.
    pub row_weights: Vec<Extension>,
    /// The powers of beta, which combine the entries of a vector that must be one-hot, and the
    /// steps of a polynomial's evaluation.
    pub entry_weights: Vec<Extension>,
    /// `entry_weights[j] * j`.
    pub indexed_entry_weights: Vec<Extension>,
    /// The powers of beta, which combine the equations of all pairs of keys.
    pub pair_weights: Vec<Extension>,
    /// The powers of chi, which combine a whole share into its consistency value.
    pub consistency_weights: Vec<Extension>,
}

impl RowChallenges {
    fn new(policy: Arc<CompiledPolicy>, beacon: &Digest) -> Self {
        let seed =
            Hasher::new("proof/block").chain(beacon).chain(policy.policy().digest()).finish();
        let derive_powers = |label: &str, count: usize| {
            let digest = Hasher::new("proof/challenge").chain(seed).chain(label).finish();
            compute_powers(Extension::from_digest(&digest), count)
        };
        let largest_layout = policy.get_layout(SizeClass::LARGEST);
        let point_powers = derive_powers("rho", policy.policy().largest_bucket_size() + 2);
        let entry_weights =
            derive_powers("beta", policy.policy().member_count().max(MAX_COEFFICIENT_COUNT));
        Self {
            hasher: Transcript::start_block(&seed),
            point: point_powers[1],
            point_powers,
            row_weights: derive_powers("alpha", MAX_ROW_COUNT),
            indexed_entry_weights: (entry_weights.iter().zip(0..))
                .map(|(&weight, index)| weight * Element::new(index))
                .collect(),
            entry_weights,
            pair_weights: derive_powers("beta", largest_layout.pair_slopes.len() / 2),
            consistency_weights: derive_powers("chi", largest_layout.word_count() / 2),
            policy,
        }
    }
}

/// Returns the first `count` powers of `base`, by doubling the list.
fn compute_powers(base: Extension, count: usize) -> Vec<Extension> {
    let mut powers = vec![Extension::ZERO; count];
    powers[0] = Extension::ONE;
    let (mut known_count, mut factor) = (1, base);
    while known_count < count {
        let (known, next) = powers[..count.min(2 * known_count)].split_at_mut(known_count);
        add_scaled(next, known, factor);
        (known_count, factor) = (2 * known_count, factor * factor);
    }
    powers
}

/// A dealer's challenges for the commitments that one block ordered.
pub struct BlockChallenge {
    pub(crate) rows: RowChallenges,
    /// T: each bucket's polynomial at rho.
    pub(crate) bucket_values: Vec<Extension>,
}

impl BlockChallenge {
    /// Derives the challenges from `beacon`, which must have been unpredictable when the block's
    /// commitments were fixed.
    pub fn new(policy: Arc<CompiledPolicy>, beacon: &Digest) -> Self {
        let rows = RowChallenges::new(policy, beacon);
        Self { bucket_values: rows.policy.evaluate_buckets(&rows.point_powers), rows }
    }

    /// The policy that the challenges belong to.
    pub fn policy(&self) -> &Arc<CompiledPolicy> {
        &self.rows.policy
    }
}

/// One holder's private projection of a policy's bucket polynomials. It serves every block.
pub struct HolderPolicy {
    policy: Arc<CompiledPolicy>,
    /// z: one private weight per value of a bucket's last digit.
    hint_weights: [Extension; RADIX],
    share_weights: ShareWeights,
    /// For each value of the other digits, its buckets' polynomials combined with `hint_weights`.
    polynomials: Vec<Vec<Extension>>,
}

impl HolderPolicy {
    /// Derives the projection from `private_seed`, which no dealer may know.
    pub fn new(policy: Arc<CompiledPolicy>, private_seed: &Secret) -> Self {
        let key = Hasher::new("proof/holder").chain(private_seed.expose());
        let key = Secret::from(key.chain(policy.policy().digest()).finish().0);
        let mut words = [[Element::ZERO; BUNDLE_SIZE]; 3];
        expand_key(&key, words.as_flattened_mut());
        let [hint_words, share_weights @ ..] = words;
        let hint_weights = *Extension::from_words(&hint_words).first_chunk().expect("8 of 32");
        let project = |first_bucket: usize| {
            let buckets = (first_bucket..BUCKET_COUNT).step_by(TABLE_ROW_LENGTH);
            let polynomials = buckets.map(|bucket| policy.get_polynomial(bucket));
            let length = polynomials.clone().map(<[_]>::len).max().unwrap_or(0);
            let mut sums = vec![Extension::ZERO; length];
            for (polynomial, weight) in polynomials.zip(hint_weights) {
                for (sum, &coefficient) in sums.iter_mut().zip(polynomial) {
                    *sum += weight * coefficient;
                }
            }
            sums
        };
        Self {
            polynomials: (0..TABLE_ROW_LENGTH).map(project).collect(),
            hint_weights,
            share_weights,
            policy,
        }
    }
}

/// A holder's challenges for the commitments that one block ordered.
pub struct HolderChallenge {
    pub(crate) rows: RowChallenges,
    pub(crate) hint_weights: [Extension; RADIX],
    pub(crate) share_weights: ShareWeights,
    /// The rows of the bucket table, combined with `hint_weights`.
    projected_values: Vec<Extension>,
}

impl HolderChallenge {
    /// Derives the challenges of [`BlockChallenge::new`] from `beacon`.
    pub fn new(policy: &HolderPolicy, beacon: &Digest) -> Self {
        let rows = RowChallenges::new(policy.policy.clone(), beacon);
        let projected_values = policy
            .polynomials
            .iter()
            .map(|polynomial| dot(polynomial, &rows.point_powers))
            .collect();
        let HolderPolicy { hint_weights, share_weights, .. } = *policy;
        Self { rows, hint_weights, share_weights, projected_values }
    }

    /// Whether `hint` holds each row of the bucket table at the point of `basis`. This costs one
    /// row instead of all (Freivalds' check).
    pub(crate) fn is_hint_valid(&self, hint: &[Extension; RADIX], basis: &Basis) -> bool {
        let [.., last_digit] = &basis.digits;
        dot(hint, &self.hint_weights)
            == dot(&fold_runs(&self.projected_values, &basis.run), last_digit)
    }
}
