//! The check of authenticators, against the changes that liars can make without the key.

use curlew_crypto::{Element, Extension};
use curlew_mpc::testing::{Messages, run_committee, share_secrets};
use curlew_mpc::{
    Abort, AuthenticatedSum, Lanes, Session, create_authenticators, verify_authenticators,
};

use crate::support::{add_to_word, deliver_all, get_common_result};

const KEY: Element = Element::new(0x123_4567_89ab_cdef);
const VECTOR_COUNT: u64 = 3;

/// Returns the sum of [`VECTOR_COUNT`] vectors, followed by that of their keys and of their tags.
fn create_sum(word_count: u64) -> Vec<Element> {
    let words: Vec<_> = (0..word_count).map(|index| Element::new(index % 3 * 1000)).collect();
    let coefficients = words.iter().copied().chain([0, VECTOR_COUNT].map(Element::new));
    let tag = coefficients.rfold(Element::ZERO, |partial, word| (partial + word) * KEY);
    [words, vec![KEY * Element::new(VECTOR_COUNT), tag]].concat()
}

fn verify_sums(sums: &[Vec<Element>], max_word_count: usize) -> Vec<bool> {
    let shares = Vec::from_iter(sums.iter().zip(0..).map(|(sum, seed)| share_secrets(sum, seed)));
    let results = run_committee(
        1,
        async |seat, session| {
            let sums = shares.iter().map(|shares| {
                let (words, &[key, tag]) = shares[seat].split_last_chunk().unwrap();
                let authenticator = Extension::new(key, tag);
                AuthenticatedSum { words, authenticator, vector_count: VECTOR_COUNT }
            });
            let sums = Lanes::from_single(sums.collect());
            verify_authenticators(session, &sums, max_word_count).await.get_lane(0).map(Vec::from)
        },
        deliver_all,
    );
    get_common_result(results).unwrap()
}

#[test]
fn sums_of_every_length_match() {
    for max_word_count in [0, 2, 7, 26, 80] {
        let sums = Vec::from_iter((0..=max_word_count).map(create_sum));
        assert_eq!(verify_sums(&sums, max_word_count as usize), vec![true; sums.len()]);
    }
}

#[test]
fn error_in_any_word_fails_its_own_sum_alone() {
    let sum = create_sum(26);
    let add_error = |index: usize| {
        let mut changed = sum.clone();
        changed[index] += Element::ONE;
        [changed, sum.clone()]
    };
    let sums = Vec::from_iter((0..sum.len()).flat_map(add_error));
    assert_eq!(verify_sums(&sums, 26), [false, true].repeat(sum.len()));
}

/// Without the leading power, a shift of the key that is repaired in the tag would test a guess.
#[test]
fn shifted_key_fails_even_if_the_vector_is_guessed() {
    let mut sum = create_sum(1);
    assert_eq!(sum[0], Element::ZERO);
    sum[1] += Element::ONE;
    assert_eq!(verify_sums(&[sum], 1), [false]);
}

/// Returns whether the authenticators that the committee creates for `vectors` pass its check, or
/// `None` at a seat at which their creation aborts.
fn create_and_verify(
    vectors: &[Vec<Element>],
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<Option<Result<Vec<bool>, Abort>>> {
    let shares = Vec::from_iter(vectors.iter().zip(0..).map(|(it, seed)| share_secrets(it, seed)));
    let run_seat = async |seat: usize, session: &mut Session<_>| {
        let vectors = Vec::from_iter(shares.iter().map(|shares| &shares[seat][..]));
        let authenticators = create_authenticators(session, &vectors).await.ok()?;
        let sums = (vectors.iter().zip(authenticators)).map(|(words, authenticator)| {
            AuthenticatedSum { words, authenticator, vector_count: 1 }
        });
        let results = verify_authenticators(session, &Lanes::from_single(sums.collect()), 80).await;
        Some(results.get_lane(0).map(Vec::from))
    };
    run_committee(1, run_seat, intercept)
}

#[test]
fn created_authenticators_match() {
    let vectors = [0, 1, 6, 80].map(|length| (0..length).map(Element::new).collect());
    assert_eq!(
        get_common_result(create_and_verify(&vectors, deliver_all)),
        Some(Ok(vec![true; 4]))
    );
}

/// An unchecked error in a power of the key would change the tag only if its word is not zero.
#[test]
fn error_in_any_round_of_the_creation_aborts_it_whatever_the_vector() {
    // The rounds after the start of the session and the keys, up to the last product.
    for (faulty_round, value) in (3..9).flat_map(|round| [(round, 0), (round, 5)]) {
        let results = create_and_verify(&[vec![Element::new(value); 8]], |round, messages| {
            if round == faulty_round {
                add_to_word(messages.get_mut(&(0, 6)).unwrap(), 0, Element::ONE);
            }
        });
        assert_eq!(get_common_result(results), None, "round {faulty_round}");
    }
}
