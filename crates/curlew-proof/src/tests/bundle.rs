//! Bundles of several proofs: their shared challenges, and a holder's check of combined shares.

use curlew_crypto::{Digest, Element, Extension, THRESHOLD};
use curlew_rules::{
    Currency, LimitRow, MemberId, Outcome, Payment, Policy, SettlementDate, SizeClass,
};

use super::common::{Network, POSITION, create_group_key, decide_in_every_quorum, write_message};
use crate::byzantine::{Fault, commit_with_fault};
use crate::dealing::{Alterations, prove_altered};
use crate::layout::{get_claim_count, get_message_count};
use crate::query::{ProofChallenges, ShareValues};
use crate::transcript::{BundleTranscript, STEP_COUNT, StepHashes, Transcript};
use crate::{
    BUNDLE_SIZE, Dealing, ShareError, Statement, VerifiedShare, prove_bundle, verify_bundle,
};

fn draw_payments(network: &mut Network, count: usize) -> Vec<Payment> {
    (0..count).map(|_| Payment { member: MemberId(0), ..network.draw_payment(2) }).collect()
}

fn verify_message(
    network: &Network,
    dealing: &Dealing,
    statement: &Statement,
) -> Result<Vec<VerifiedShare>, ShareError> {
    let mut bytes = Vec::new();
    write_message(dealing, statement, &mut bytes);
    verify_bundle(&network.holder, statement, &bytes)
}

#[test]
fn each_payment_of_a_mixed_bundle_has_its_own_outcome() {
    let (policy, currency) = (Network::new(5, 5_000).policy.policy().clone(), Currency(*b"USD"));
    let rows = policy.limit_rows().iter();
    let rows = rows.flat_map(|&row| [row, LimitRow { currency, transaction_limit: 7, ..row }]);
    let policy = Policy::new(5, rows, policy.sanctions_keys().to_vec(), SizeClass::Two);
    let mut network = Network::from_policy(policy.unwrap());
    for size in [2, 3, 7, BUNDLE_SIZE] {
        let (mut payments, mut committed, mut expected) =
            (draw_payments(&mut network, size), Vec::new(), Vec::new());
        for (index, payment) in payments.iter_mut().enumerate() {
            match index % 7 {
                1 => payment.screening_keys = network.draw_payment(6).screening_keys,
                2 => payment.screening_keys[0] = network.draw_listed_key(),
                3 => payment.settlement_date = SettlementDate(20_001),
                5 | 6 => payment.currency = currency,
                _ => {}
            }
            if index % 5 == 4 {
                let (seed, fault) = (network.draw_seed(), Fault::FlippedLimitOutcome);
                committed.extend(commit_with_fault(
                    &network.policy,
                    payment,
                    &seed,
                    &create_group_key(),
                    &fault,
                ));
                expected.push(Outcome::IllFormed);
            } else {
                committed.push(network.commit(payment));
                expected.extend(network.policy.policy().evaluate(payment));
            }
        }
        let commitments: Vec<_> = committed.iter().map(|it| it.commitment).collect();
        let dealing = prove_bundle(committed, &network.block, POSITION);
        let hashes: Vec<_> = commitments.into_iter().zip(dealing.list_proof_leaves()).collect();
        let mut holdings = vec![[const { None }; 7]; size];
        for statement in network.draw_statements(&payments) {
            let shares = verify_message(&network, &dealing, &statement).unwrap();
            for (held, share) in statement.seats.iter().zip(shares) {
                let index = (held.position - POSITION) as usize;
                assert_eq!((share.commitment, share.proof_leaf), hashes[index]);
                holdings[index][held.seat.index()] = Some(share.holding);
            }
        }
        let outcomes =
            holdings.into_iter().map(|it| decide_in_every_quorum(&it.map(Option::unwrap)));
        assert_eq!(Vec::from_iter(outcomes), expected, "{size} payments");
    }
}

/// Adds each payment's error to one of its values at every seat. The answers match the false value.
struct FalseValues {
    value_index: usize,
    errors: Vec<Extension>,
}

impl Alterations for FalseValues {
    /// With this claim, the third value has the weight 1 in an answer, like the second.
    fn alter_claims(&self, _: usize, claims: &mut [Extension]) {
        claims[0] = Extension::ONE;
    }

    fn alter_answers(
        &self,
        index: usize,
        values: &mut [ShareValues; THRESHOLD],
        answers: &mut [Extension; THRESHOLD],
    ) {
        for (values, answer) in values.iter_mut().zip(answers) {
            values[self.value_index] += self.errors[index];
            *answer += self.errors[index] * Element::from(self.value_index > 0);
        }
    }
}

/// Returns the dealing and each holder's statement for a bundle with `false_values`.
fn deal_false_values(
    network: &mut Network,
    false_values: &FalseValues,
) -> (Dealing, Vec<Statement>) {
    let payments = draw_payments(network, false_values.errors.len());
    let committed = payments.iter().map(|payment| network.commit(payment)).collect();
    let dealing = prove_altered(committed, &network.block, POSITION, false_values);
    (dealing, network.draw_statements(&payments))
}

#[test]
fn exactly_the_holders_of_a_share_with_a_false_value_reject() {
    let mut network = Network::new(5, 100);
    let (zero, one) = (Extension::ZERO, Extension::ONE);
    let single_errors =
        (0..8).map(|index| (0..8).map(|at| Element::from(at == index).into()).collect());
    let other_errors = [vec![one], vec![zero, one], vec![one; 8], [one, -one].repeat(4)];
    for errors in single_errors.chain(other_errors) {
        for value_index in 0..3 {
            let false_values = FalseValues { value_index, errors: errors.clone() };
            let (dealing, statements) = deal_false_values(&mut network, &false_values);
            for statement in statements {
                let mut indices =
                    statement.seats.iter().map(|it| (it.position - POSITION) as usize);
                let expected =
                    indices.any(|index| errors[index] != zero).then_some(ShareError::Inconsistent);
                assert_eq!(verify_message(&network, &dealing, &statement).err(), expected);
            }
        }
    }
}

#[test]
fn false_values_that_cancel_in_one_private_combination_fail_the_other() {
    let mut network = Network::new(5, 100);
    for weights in network.holder.share_weights {
        let errors = [Element::ZERO, weights[2], -weights[1]].map(Extension::from).into();
        let (dealing, mut statements) =
            deal_false_values(&mut network, &FalseValues { value_index: 1, errors });
        let mut seats: Vec<_> = statements.iter().flat_map(|it| it.seats.clone()).collect();
        seats.sort_by_key(|held| held.position);
        seats.dedup_by_key(|held| held.position);
        let statement = Statement { seats, ..statements.remove(0) };
        assert_eq!(
            verify_message(&network, &dealing, &statement).err(),
            Some(ShareError::Inconsistent)
        );
        let original = std::mem::replace(&mut network.holder.share_weights, [weights; 2]);
        assert_eq!(verify_message(&network, &dealing, &statement).err(), None);
        network.holder.share_weights = original;
    }
}

#[test]
fn each_challenge_depends_on_exactly_the_earlier_messages_of_every_proof() {
    let network = Network::new(4, 0);
    let (rows, message_count) = (&network.block.rows, get_message_count(2) + get_claim_count(2));
    let draw_challenges = |changed: Option<(usize, usize)>| {
        let proofs: [StepHashes; 5] = std::array::from_fn(|proof| {
            let is_changed = |index| Element::from(Some((proof, index)) == changed).into();
            let mut transcript = Transcript::new(rows, &Digest([0; 32]), proof as u64);
            transcript.append_steps(2, &Vec::from_iter((0..message_count).map(is_changed)));
            transcript.get_step_hashes()
        });
        let ProofChallenges { lookup_scale, point, mask_weight, check_weight } =
            BundleTranscript::new(rows, &(0..5)).draw_challenges(&proofs);
        [&[lookup_scale][..], &point, &[mask_weight, check_weight]].concat()
    };
    let original = draw_challenges(None);
    let step_lengths: [_; STEP_COUNT] = [1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 7];
    let steps = step_lengths.into_iter().enumerate().flat_map(|(step, length)| vec![step; length]);
    for (index, step) in steps.enumerate() {
        for proof in 0..5 {
            let changed = draw_challenges(Some((proof, index)));
            let differences = changed.iter().zip(&original).map(|(left, right)| left != right);
            assert!(
                differences.eq((0..STEP_COUNT).map(|at| at >= step)),
                "proof {proof}, message {index}"
            );
        }
    }
}
