//! False proofs for a true witness.

use curlew_crypto::{Digest, Element, Extension, Seat};
use curlew_rules::Outcome;

use super::common::{Network, POSITION, decide_in_every_quorum, get_proof_leaf};
use crate::byzantine::duplicate_payment;
use crate::dealing::{Alterations, prove_altered};
use crate::layout::{RADIX, get_claim_count, get_message_count, is_seeded};
use crate::point::Basis;
use crate::query::{ProofSummary, Query};
use crate::transcript::{BundleTranscript, LeafHasher, Transcript};
use crate::{HolderChallenge, HolderPolicy, ShareError};

struct WrongClaim(usize);

impl Alterations for WrongClaim {
    fn alter_claims(&self, _: usize, claims: &mut [Extension]) {
        claims[self.0] += Extension::ONE;
    }
}

/// Changes one multiplier of the summary, or its digest at the index after them.
struct WrongSummary(usize);

impl Alterations for WrongSummary {
    fn alter_summary(&self, summary: &mut ProofSummary) {
        match summary.multipliers.get_mut(self.0) {
            Some(element) => *element += Extension::ONE,
            None => summary.digest.0[31] ^= 1,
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
    for index in 0..get_claim_count(6) {
        let committed = network.commit(&payment);
        let dealing = prove_altered(vec![committed], &network.block, POSITION, &WrongClaim(index));
        let outcome = decide_in_every_quorum(&network.verify_all(&payment, &dealing));
        assert_eq!(outcome, Outcome::IllFormed, "claim {index}");
    }
}

/// The seats 1 to 3 take any summary, so the leaf must bind all of it, and the others must derive it.
#[test]
fn summary_that_does_not_follow_from_the_messages_is_rejected_by_the_seats_4_to_7() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let true_leaf = get_proof_leaf(&network.prove(duplicate_payment(&committed)));
    for index in 0..=3 {
        let payments = vec![duplicate_payment(&committed)];
        let dealing = prove_altered(payments, &network.block, POSITION, &WrongSummary(index));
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
    for index in 0..RADIX {
        let payments = vec![network.commit(&payment)];
        let dealing = prove_altered(payments, &network.block, POSITION, &WrongHint(index));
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
        let mut summary = ProofSummary { digest, multipliers: vec![Extension::ZERO; 13] };
        index.into_iter().for_each(|index| WrongSummary(index).alter_summary(&mut summary));
        let mut transcript = BundleTranscript::new(&network.block.rows, &(0..1));
        transcript.draw_challenges(&[[[step_byte; _]; _]]);
        let hasher =
            LeafHasher::new(transcript.finish(), &digest, 0, &summary, &Default::default());
        (hasher.get_answer_weight(), hasher.finish(&Default::default()))
    };
    let original = compute_leaf(0, None);
    for (step_byte, index) in (0..=13).map(|index| (0, Some(index))).chain([(1, None)]) {
        let changed = compute_leaf(step_byte, index);
        assert!(changed.0 != original.0 && changed.1 != original.1, "element {index:?}");
    }
}

#[test]
fn digest_depends_on_each_message_and_claim() {
    let network = Network::new(4, 0);
    let message_count = get_message_count(12);
    let compute_digest = |changed_index: Option<usize>| {
        let indices = 0..message_count + get_claim_count(12);
        let elements =
            Vec::from_iter(indices.map(|index| Element::from(Some(index) == changed_index).into()));
        let mut transcript = Transcript::new(&network.block.rows, &Digest([0; 32]), POSITION);
        transcript.append_steps(12, &elements);
        transcript.digest()
    };
    for index in 0..message_count + get_claim_count(12) {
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
    let (basis, mut hint) = (Basis::new(&[Extension::ZERO; _]), [Extension::ONE; RADIX]);
    assert!(holders.iter().all(|holder| holder.is_hint_valid(&hint, &basis)));
    hint[0] += holders[0].hint_weights[1];
    hint[1] += -holders[0].hint_weights[0];
    assert_eq!(holders.map(|holder| holder.is_hint_valid(&hint, &basis)), [true, false]);
}
