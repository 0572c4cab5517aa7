//! False proofs for a true witness.

use curlew_crypto::{Digest, Element, Extension, Seat};
use curlew_rules::Outcome;

use super::common::{Network, POSITION, decide_in_every_quorum};
use crate::byzantine::duplicate_payment;
use crate::dealing::Alterations;
use crate::layout::{RADIX, get_claim_count, get_message_count, is_seeded};
use crate::point::Basis;
use crate::query::Query;
use crate::transcript::{LeafHasher, Transcript};
use crate::{HolderChallenge, HolderPolicy, ShareError};

struct WrongClaim(usize);

impl Alterations for WrongClaim {
    fn alter_claims(&self, claims: &mut [Extension]) {
        claims[self.0] += Extension::ONE;
    }
}

/// Changes one element of the query, or its digest at the index after them.
struct WrongQuery(usize);

impl Alterations for WrongQuery {
    fn alter_query(&self, query: &mut Query) {
        let (mut digest, mut elements) = (query.digest, query.to_elements());
        match elements.get_mut(self.0) {
            Some(element) => *element += Extension::ONE,
            None => digest.0[0] ^= 1,
        }
        *query = Query::from_elements(digest, &elements).unwrap();
    }
}

#[test]
fn change_to_any_claim_is_ill_formed() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(6);
    for index in 0..get_claim_count(6) {
        let committed = network.commit(&payment);
        let dealing = committed.prove_altered(&network.block, POSITION, &WrongClaim(index));
        let outcome = decide_in_every_quorum(&network.verify_all(&payment, &dealing));
        assert_eq!(outcome, Outcome::IllFormed, "claim {index}");
    }
}

/// The seats 1 to 3 take any query, so the leaf must bind all of it, and the others must derive it.
#[test]
fn query_that_does_not_follow_from_the_messages_is_rejected_by_the_seats_4_to_7() {
    let mut network = Network::new(4, 5_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let true_leaf = duplicate_payment(&committed).prove(&network.block, POSITION).proof_leaf();
    let mut wrong_hint_count = 0;
    for index in 0..=Query::get_element_count(2) {
        let dealing = duplicate_payment(&committed).prove_altered(
            &network.block,
            POSITION,
            &WrongQuery(index),
        );
        for seat in Seat::ALL {
            match network.verify(&payment, &dealing, seat) {
                Ok(share) => {
                    assert!(is_seeded(seat), "element {index}, {seat:?}");
                    assert_ne!(share.proof_leaf, true_leaf, "element {index}, {seat:?}");
                }
                Err(error) => wrong_hint_count += usize::from(error == ShareError::WrongHint),
            }
        }
    }
    assert_eq!(wrong_hint_count, 8 * 4, "each of 4 seats checks each element of the hint");
}

#[test]
fn leaf_binds_each_element_of_the_query_apart_from_the_answers() {
    let elements = vec![Extension::ZERO; Query::get_element_count(12)];
    let compute_leaf = |index: Option<usize>| {
        let mut query = Query::from_elements(Digest([0; 32]), &elements).unwrap();
        index.into_iter().for_each(|index| WrongQuery(index).alter_query(&mut query));
        let hasher = LeafHasher::new(&Digest([0; 32]), POSITION, &query, &Default::default());
        (hasher.get_answer_weight(), hasher.finish(&Default::default()))
    };
    for index in 0..=elements.len() {
        let [changed, original] = [Some(index), None].map(compute_leaf);
        assert!(changed.0 != original.0 && changed.1 != original.1, "element {index}");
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
        transcript.replay(&elements[..message_count]);
        transcript.append(&elements[message_count..])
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
