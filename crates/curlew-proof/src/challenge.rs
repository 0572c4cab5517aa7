//! The challenges that all transactions of one block share.

use std::sync::Arc;

use curlew_crypto::vector::{WordRows, add_scaled, dot};
use curlew_crypto::{BlockHasher, Digest, Element, Extension, Hasher, Secret, expand_key};
use curlew_rules::{BUCKET_COUNT, MAX_SCREENING_KEY_COUNT, SizeClass};

use crate::CompiledPolicy;
use crate::authenticator::rows::MAX_COEFFICIENT_COUNT;
use crate::circuit::MAX_ROW_COUNT;
use crate::layout::{RADIX, ROUND_COUNT};
use crate::point::list_point_weights;
use crate::term::{list_word_weights, multiply_by_unit};
use crate::transcript::start_claim_hash;

/// The length of the bucket table before the last round of the first sumcheck.
pub(crate) const HINT_LENGTH: usize = 2 * RADIX;

/// The bucket table, folded at the challenges of the earlier rounds.
pub(crate) type Hint = [Extension; HINT_LENGTH];

/// What follows from a block's beacon, apart from the bucket table.
pub(crate) struct RowChallenges {
    pub policy: Arc<CompiledPolicy>,
    /// The hash of the beacon and the policy.
    pub seed: Digest,
    /// The start of every hash of claims in the block.
    pub claim_hasher: BlockHasher,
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
    /// Both of those lists as the weights of the words of a flow.
    pub flow_weights: [Vec<Extension>; 2],
    /// gamma, the weight of the residues in the lookups.
    pub residue_weight: Extension,
    /// The powers of chi, which combine the retained words of a share into its consistency value.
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
        let retained_word_count =
            largest_layout.retained.flow.end + largest_layout.authenticators.len();
        let member_count = policy.policy().member_count();
        let largest_degree = policy.policy().largest_bucket_size().max(MAX_SCREENING_KEY_COUNT);
        let point_powers = derive_powers("rho", largest_degree + 2);
        let entry_weights = derive_powers("beta", member_count.max(MAX_COEFFICIENT_COUNT));
        let indexed_entry_weights: Vec<_> = (entry_weights.iter().zip(0..))
            .map(|(&weight, index)| weight * Element::new(index))
            .collect();
        Self {
            seed,
            claim_hasher: start_claim_hash(&seed),
            point: point_powers[1],
            point_powers,
            row_weights: derive_powers("alpha", MAX_ROW_COUNT),
            flow_weights: [&entry_weights, &indexed_entry_weights]
                .map(|weights| list_word_weights(weights[..member_count].iter().copied())),
            entry_weights,
            indexed_entry_weights,
            residue_weight: derive_powers("gamma", 2)[1],
            consistency_weights: derive_powers("chi", 1 + retained_word_count / 2),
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
    /// z: one private weight per element of a hint.
    hint_weights: Hint,
    /// For each run of [`HINT_LENGTH`] buckets, their polynomials combined with `hint_weights`: a row of
    /// the real parts of the coefficients, then one of the imaginary parts.
    polynomials: WordRows,
}

impl HolderPolicy {
    /// Derives the projection from `private_seed`, which no dealer may know.
    pub fn new(policy: Arc<CompiledPolicy>, private_seed: &Secret) -> Self {
        let key = Hasher::new("proof/holder").chain(private_seed.expose());
        let key = Secret::from(key.chain(policy.policy().digest()).finish().0);
        let mut hint_weights = Hint::default();
        expand_key(&key, Extension::as_words_mut(&mut hint_weights));
        let mut projections = WordRows::default();
        for first_bucket in (0..BUCKET_COUNT).step_by(HINT_LENGTH) {
            let buckets = first_bucket..first_bucket + HINT_LENGTH;
            let polynomials = buckets.map(|bucket| policy.get_polynomial(bucket));
            let length = polynomials.clone().map(<[_]>::len).max().unwrap_or(0);
            let mut sums = vec![Extension::ZERO; length];
            for (polynomial, weight) in polynomials.zip(hint_weights) {
                for (sum, &coefficient) in sums.iter_mut().zip(polynomial) {
                    *sum += weight * coefficient;
                }
            }
            projections.push_row(&Vec::from_iter(sums.iter().map(|sum| sum.real)));
            projections.push_row(&Vec::from_iter(sums.iter().map(|sum| sum.imaginary)));
        }
        Self { polynomials: projections, hint_weights, policy }
    }
}

/// A holder's challenges for the commitments that one block ordered.
pub struct HolderChallenge {
    pub(crate) rows: RowChallenges,
    pub(crate) hint_weights: Hint,
    /// Each run of the bucket table, combined with `hint_weights`.
    projected_values: Vec<Extension>,
}

impl HolderChallenge {
    /// Derives the challenges of [`BlockChallenge::new`] from `beacon`.
    pub fn new(policy: &HolderPolicy, beacon: &Digest) -> Self {
        let rows = RowChallenges::new(policy.policy.clone(), beacon);
        let parts = policy.polynomials.dot_rows(&rows.point_powers);
        let add_parts = |&[real, imaginary]: &[Extension; 2]| real + multiply_by_unit(imaginary);
        let projected_values = parts.as_chunks().0.iter().map(add_parts).collect();
        Self { rows, hint_weights: policy.hint_weights, projected_values }
    }

    /// Whether `hint` is the bucket table, folded at all but the last coordinate of `point`. This reads one
    /// value for each run of the table (Freivalds' check).
    pub(crate) fn is_hint_valid(&self, hint: &Hint, point: &[Extension; ROUND_COUNT]) -> bool {
        // Two factors of the basis take fewer multiplications than the whole basis.
        let (first, second) = point[..ROUND_COUNT - 1].split_at(3);
        let [outer, inner] =
            [first, second].map(|it| list_point_weights(1 << it.len(), it, Extension::ONE));
        let sums = self.projected_values.chunks(inner.len()).map(|values| dot(values, &inner));
        dot(hint, &self.hint_weights) == dot(&Vec::from_iter(sums), &outer)
    }
}
