//! False proofs for a true witness.

use std::collections::HashSet;

use curlew_crypto::{Digest, Element, Extension, Seat};
use curlew_rules::Outcome;

use super::common::{
    HOLDERS, Network, POSITION, decide_in_every_quorum, encode_share, get_proof_leaf,
};
use super::forgery::decide_altered;
use super::privacy::send_proof;
use crate::bundle::get_proof_length;
use crate::byzantine::duplicate_payment;
use crate::challenge::HINT_LENGTH;
use crate::circuit::Circuit;
use crate::dealing::{Alterations, prove_altered};
use crate::layout::{CLAIM_COUNT, DIGIT_COUNT, Layout, ROUND_COUNT, is_seeded};
use crate::query::{Query, compute_consistency_value};
use crate::step_tree::StepTree;
use crate::transcript::{
    BundleTranscript, LeafHasher, MAX_STEP_COUNT, get_step_count, hash_claims, list_step_lengths,
};
use crate::{BlockChallenge, HolderChallenge, HolderPolicy, ShareError, commit};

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

/// Changes the byte of the digest with this index.
struct WrongDigest(usize);

impl Alterations for WrongDigest {
    fn alter_digest(&self, digest: &mut Digest) {
        digest.0[self.0] ^= 1;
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

/// This includes the factors in the slot of the masks, with which that slot could cancel any error.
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

/// The seats 1 to 3 take any digest, so the leaf must bind all of it, and the others must derive it.
#[test]
fn digest_that_does_not_follow_from_the_claims_is_rejected_by_the_seats_4_to_7() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let true_leaf = get_proof_leaf(&network.prove(duplicate_payment(&committed)));
    for index in [0, 31] {
        let payments = vec![duplicate_payment(&committed)];
        let dealing =
            prove_altered(payments, &network.block, POSITION, &[HOLDERS], &WrongDigest(index));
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
fn leaf_binds_the_bundle_and_the_digest_apart_from_the_answers() {
    let network = Network::new(4, 0);
    let compute_leaf = |step_byte: u8, index: Option<usize>| {
        let mut digest = Digest([0; 32]);
        index.into_iter().for_each(|index| WrongDigest(index).alter_digest(&mut digest));
        let tree = StepTree::new(&[HOLDERS]);
        let mut transcript = BundleTranscript::new(&network.block.rows, &tree, 0, MAX_STEP_COUNT);
        transcript.add_claims(0, 0, Digest([step_byte; _]));
        transcript.draw_challenge();
        let prefix = transcript.get_leaf_prefix();
        let hasher = LeafHasher::new(prefix, &Digest([0; 32]), &digest, &Default::default());
        (hasher.get_answer_weight(), hasher.finish(&Default::default()))
    };
    let original = compute_leaf(0, None);
    for (step_byte, index) in [0, 31].map(|index| (0, Some(index))).into_iter().chain([(1, None)]) {
        let changed = compute_leaf(step_byte, index);
        assert!(changed.0 != original.0 && changed.1 != original.1, "byte {index:?}");
    }
}

#[test]
fn digest_depends_on_each_claim() {
    let network = Network::new(4, 0);
    let compute_digest = |changed_index: Option<usize>| {
        let claims =
            std::array::from_fn(|index| Element::from(Some(index) == changed_index).into());
        hash_claims(&network.block.rows, &Digest([0; 32]), POSITION, &claims)
    };
    for index in 0..CLAIM_COUNT {
        assert_ne!(compute_digest(Some(index)), compute_digest(None), "claim {index}");
    }
}

/// The dealer hashes the changed share, so that only the answers can show it.
#[test]
fn share_of_any_message_off_the_cubic_is_rejected_by_exactly_its_seat() {
    struct WrongShare(usize, usize, Seat);

    impl Alterations for WrongShare {
        fn alter_message_shares(&self, step: usize, seat: Seat, shares: &mut [Extension]) {
            if (step, seat) == (self.0, self.2) {
                shares[self.1] += Extension::ONE;
            }
        }
    }

    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(6);
    let steps = list_step_lengths(6).enumerate();
    for (step, index) in steps.flat_map(|(step, length)| (0..length).map(move |it| (step, it))) {
        for wrong_seat in Seat::ALL.into_iter().filter(|&seat| !is_seeded(seat)) {
            let (payments, fault) =
                (vec![network.commit(&payment)], WrongShare(step, index, wrong_seat));
            let dealing = prove_altered(payments, &network.block, POSITION, &[HOLDERS], &fault);
            for seat in Seat::ALL {
                let expected = (seat == wrong_seat).then_some(ShareError::Inconsistent);
                assert_eq!(network.verify(&payment, &dealing, seat).err(), expected, "step {step}");
            }
        }
    }
}

/// With two lists of claims, a quorum would interpolate their products, which the dealer can choose freely.
#[test]
fn seat_with_other_claims_rejects_its_share() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let layout = network.policy.get_layout(committed.terms.size_class);
    let dealing = network.prove(committed);
    for seat in Seat::ALL.into_iter().filter(|&seat| !is_seeded(seat)) {
        for claim in 0..CLAIM_COUNT {
            let mut bytes = encode_share(&dealing, seat);
            // The cubic and 6 hashes follow the proof.
            let start = bytes.len() - 61 - 6 * 16 - get_proof_length(layout, seat);
            let bit = 61 * (layout.messages.len() + 2 * claim);
            bytes[start + bit / 8] ^= 1 << (bit % 8);
            let error = network.verify_bytes(&network.get_statement(&payment, seat), &bytes).err();
            assert_eq!(error, Some(ShareError::Inconsistent), "{seat:?}, claim {claim}");
        }
    }
}

/// A dealer can move a seat's answer back onto the cubic with any word that is not retained, so only the
/// consistency value ties the retained words to it.
#[test]
fn consistency_value_has_a_distinct_weight_for_each_retained_word() {
    for (member_count, key_count) in [(1, 2), (40, 12), (256, 48)] {
        let mut network = Network::new(member_count, 100);
        let payment = network.draw_payment(key_count);
        let terms = network.commit(&payment).terms;
        let circuit = Circuit::new(&network.block.rows, payment.member, &terms).unwrap();
        let Layout { retained, authenticators, .. } = circuit.layout.clone();
        let mut weights = HashSet::from([Extension::ZERO, Extension::ONE].map(Extension::to_bytes));
        for index in retained.record.chain(retained.flow).chain(authenticators) {
            let mut words = vec![Element::ZERO; circuit.layout.word_count()];
            words[index] = Element::ONE;
            let weight = compute_consistency_value(&circuit, &words);
            assert!(weights.insert(weight.to_bytes()), "word {index}");
        }
    }
}

#[test]
fn false_product_of_the_masks_is_ill_formed() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    for index in 0..2 {
        let outcome = decide_altered(&mut network, &payment, |layout, words| {
            words[layout.mask_product.start + index] += Element::ONE;
        });
        assert_eq!(outcome, Outcome::IllFormed, "word {index}");
    }
}

/// The product of the masks is a row with a constant weight. It could cancel the error of another row only if the
/// dealer knew that row's weight when it commits.
#[test]
fn no_row_has_a_weight_that_is_equal_in_two_blocks() {
    let mut network = Network::new(40, 0);
    let payment = network.draw_payment(2);
    let [first, second] = [1, 2].map(|byte| {
        let block = BlockChallenge::new(network.policy.clone(), &Digest([byte; 32]));
        let mut committed =
            commit(&network.policy, &payment, &[1; 32].into(), &[2; 32].into()).unwrap();
        let circuit = Circuit::new(&block.rows, payment.member, &committed.terms).unwrap();
        circuit.list_row_weights(send_proof(&network, &circuit, &mut committed).1.challenges[0])
    });
    assert!(first.iter().zip(&second).all(|(left, right)| left != right));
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
