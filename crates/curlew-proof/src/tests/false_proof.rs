//! False proofs for a true witness.

use curlew_crypto::{Digest, Element, Extension, Seat};
use curlew_rules::Outcome;

use super::common::{HOLDERS, Network, POSITION, decide_in_every_quorum, get_proof_leaf};
use crate::byzantine::duplicate_payment;
use crate::challenge::HINT_LENGTH;
use crate::dealing::{Alterations, prove_altered};
use crate::layout::{CLAIM_COUNT, DIGIT_COUNT, ROUND_COUNT, get_message_count, is_seeded};
use crate::query::{ProofSummary, Query};
use crate::step_tree::StepTree;
use crate::transcript::{BundleTranscript, LeafHasher, MAX_STEP_COUNT, Transcript, get_step_count};
use crate::{HolderChallenge, HolderPolicy, ShareError};

struct WrongClaim(usize);

impl Alterations for WrongClaim {
    fn alter_claims(&self, _: usize, claims: &mut [Extension]) {
        claims[self.0] += Extension::ONE;
    }
}

/// Changes the coefficient with the second index in the step with the first.
struct WrongCoefficient(usize, usize);

impl Alterations for WrongCoefficient {
    fn alter_coefficients(&self, step: usize, coefficients: &mut [Extension]) {
        if step == self.0 {
            coefficients[self.1] += Extension::ONE;
        }
    }
}

/// Changes the multiplier of the summary for index 0, and otherwise its digest.
struct WrongSummary(usize);

impl Alterations for WrongSummary {
    fn alter_summary(&self, summary: &mut ProofSummary) {
        match self.0 {
            0 => summary.multiplier += Extension::ONE,
            _ => summary.digest.0[31] ^= 1,
        }
    }
}

struct WrongHint(usize);

impl Alterations for WrongHint {
    fn alter_query(&self, query: &mut Query) {
        query.hint[self.0] += Extension::ONE;
    }
}

#[test]
fn change_to_any_claim_is_ill_formed() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(6);
    for index in 0..CLAIM_COUNT {
        let committed = network.commit(&payment);
        let dealing = prove_altered(
            vec![committed],
            &network.block,
            POSITION,
            &[HOLDERS],
            &WrongClaim(index),
        );
        let outcome = decide_in_every_quorum(&network.verify_all(&payment, &dealing));
        assert_eq!(outcome, Outcome::IllFormed, "claim {index}");
    }
}

#[test]
fn change_to_any_coefficient_of_either_sumcheck_is_ill_formed() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(12);
    for step in 1..get_step_count(12) - 1 {
        for index in 0..if step <= ROUND_COUNT { 2 } else { DIGIT_COUNT } {
            let (payments, fault) = (vec![network.commit(&payment)], WrongCoefficient(step, index));
            let dealing = prove_altered(payments, &network.block, POSITION, &[HOLDERS], &fault);
            let outcome = decide_in_every_quorum(&network.verify_all(&payment, &dealing));
            assert_eq!(outcome, Outcome::IllFormed, "step {step}, coefficient {index}");
        }
    }
}

/// This includes the factor that is zero in the slot of the masks, with which that slot could cancel any error.
#[test]
fn second_sumcheck_over_any_other_factor_is_ill_formed() {
    struct WrongFactor(usize);

    impl Alterations for WrongFactor {
        fn alter_slots(&self, factors: &mut [Extension]) {
            factors[self.0] += Extension::ONE;
        }
    }

    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(6);
    for index in 0..(6 + 2) * DIGIT_COUNT {
        let (payments, fault) = (vec![network.commit(&payment)], WrongFactor(index));
        let dealing = prove_altered(payments, &network.block, POSITION, &[HOLDERS], &fault);
        let outcome = decide_in_every_quorum(&network.verify_all(&payment, &dealing));
        assert_eq!(outcome, Outcome::IllFormed, "factor {index}");
    }
}

/// The seats 1 to 3 take any summary, so the leaf must bind all of it, and the others must derive it.
#[test]
fn summary_that_does_not_follow_from_the_messages_is_rejected_by_the_seats_4_to_7() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let true_leaf = get_proof_leaf(&network.prove(duplicate_payment(&committed)));
    for index in 0..=1 {
        let payments = vec![duplicate_payment(&committed)];
        let dealing =
            prove_altered(payments, &network.block, POSITION, &[HOLDERS], &WrongSummary(index));
        for seat in Seat::ALL {
            let leaf = network.verify(&payment, &dealing, seat).map(|share| share.proof_leaf);
            assert_eq!(leaf.is_ok(), is_seeded(seat), "element {index}, {seat:?}");
            assert_ne!(leaf, Ok(true_leaf), "element {index}, {seat:?}");
        }
    }
}

#[test]
fn every_seat_checks_each_element_of_the_hint() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    for index in 0..HINT_LENGTH {
        let payments = vec![network.commit(&payment)];
        let dealing =
            prove_altered(payments, &network.block, POSITION, &[HOLDERS], &WrongHint(index));
        for seat in Seat::ALL {
            assert_eq!(network.verify(&payment, &dealing, seat).err(), Some(ShareError::WrongHint));
        }
    }
}

#[test]
fn leaf_binds_the_bundle_and_each_element_of_the_summary_apart_from_the_answers() {
    let network = Network::new(4, 0);
    let compute_leaf = |step_byte: u8, index: Option<usize>| {
        let digest = Digest([0; 32]);
        let mut summary = ProofSummary { digest, multiplier: Extension::ZERO };
        index.into_iter().for_each(|index| WrongSummary(index).alter_summary(&mut summary));
        let tree = StepTree::new(&[HOLDERS]);
        let mut transcript = BundleTranscript::new(&network.block.rows, &tree, 0, MAX_STEP_COUNT);
        transcript.draw_challenge([[step_byte; _]].into_iter());
        let prefix = transcript.get_leaf_prefix();
        let hasher = LeafHasher::new(prefix, &digest, &summary, &Default::default());
        (hasher.get_answer_weight(), hasher.finish(&Default::default()))
    };
    let original = compute_leaf(0, None);
    for (step_byte, index) in (0..=1).map(|index| (0, Some(index))).chain([(1, None)]) {
        let changed = compute_leaf(step_byte, index);
        assert!(changed.0 != original.0 && changed.1 != original.1, "element {index:?}");
    }
}

#[test]
fn digest_depends_on_each_message_and_claim() {
    let network = Network::new(4, 0);
    let message_count = get_message_count(12);
    let compute_digest = |changed_index: Option<usize>| {
        let indices = 0..message_count + CLAIM_COUNT;
        let elements =
            Vec::from_iter(indices.map(|index| Element::from(Some(index) == changed_index).into()));
        let mut transcript = Transcript::new(&network.block.rows, &Digest([0; 32]), POSITION);
        transcript.append_steps(12, &elements);
        transcript.digest()
    };
    for index in 0..message_count + CLAIM_COUNT {
        assert_ne!(compute_digest(Some(index)), compute_digest(None), "element {index}");
    }
}

#[test]
fn hint_that_passes_one_holders_check_fails_that_of_another() {
    let mut network = Network::new(4, 0);
    let holders = [(); 2].map(|()| {
        let seed = network.draw_seed();
        HolderChallenge::new(&HolderPolicy::new(network.policy.clone(), &seed), &Digest([0; 32]))
    });
    // Without a list, every bucket's polynomial is 1.
    let (point, mut hint) = ([Extension::ZERO; _], [Extension::ONE; _]);
    assert!(holders.iter().all(|holder| holder.is_hint_valid(&hint, &point)));
    hint[0] += holders[0].hint_weights[1];
    hint[1] += -holders[0].hint_weights[0];
    assert_eq!(holders.map(|holder| holder.is_hint_valid(&hint, &point)), [true, false]);
}
