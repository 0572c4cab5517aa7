//! A seat that changes its messages.

use std::fmt::Debug;

use curlew_crypto::sharing::compute_lagrange_weights;
use curlew_crypto::{COMMITTEE_SIZE, Element, MODULUS, Seat};
use curlew_mpc::testing::{COMMITTEE, Messages, run_committee, share_secrets};
use curlew_mpc::{Abort, Lanes};
use curlew_rules::ScreeningKey;

use crate::daily::run_equalities;
use crate::records::{create_keys, run_limit, run_sanctions, share_keys, share_payments};
use crate::support::{add_to_word, deliver_all, unpack_message};

pub type Intercept<'a> = &'a mut dyn FnMut(usize, &mut Messages);

/// The rounds of [`run_zero_test`].
const PRODUCT_ROUND: usize = 4;
const LAST_DEALING_ROUND: usize = 6;
const RESULT_ROUND: usize = 9;

fn run_zero_test(value: u64, seed: u64, intercept: Intercept) -> Vec<Result<bool, Abort>> {
    let shares = share_secrets(&[Element::new(value)], 0);
    run_committee(
        seed,
        async |seat, session| {
            let values = session.authenticate(&Lanes::from_single(shares[seat].clone())).await;
            Ok(session.test_zero(&values, &values.map(|_| 1)).await.get_lane(0)?[0])
        },
        intercept,
    )
}

/// Makes the first of `committee` deal word `index` plus `error` on a valid cubic, which no opening
/// can detect. The added cubic is zero at seats 1 to 3, whose shares come from seeds.
pub fn add_to_dealing(
    messages: &mut Messages,
    committee: [usize; COMMITTEE_SIZE],
    index: usize,
    error: Element,
) {
    for (&receiver, weight) in committee[3..].iter().zip([1, 4, 10, 20]) {
        let message = messages.get_mut(&(committee[0], receiver)).unwrap();
        add_to_word(message, index, -error * Element::new(weight));
    }
}

/// Returns the secrets of an opening round among peers in seat order, from the seats 2 to 5.
pub fn reconstruct_opened(messages: &Messages) -> Vec<Element> {
    let weights = compute_lagrange_weights([1, 2, 3, 4].map(|index| Seat::ALL[index]));
    let shares = [1, 2, 3, 4].map(|sender| unpack_message(&messages[&(sender, 0)]));
    let reconstruct = |index| {
        shares
            .iter()
            .zip(weights)
            .map(|(words, weight): (&Vec<Element>, _)| words[index] * weight)
            .sum()
    };
    (1..shares[0].len()).map(reconstruct).collect()
}

/// Returns whether seats 2 to 7 send seat 1 no share: an aborted lane's status word, then zeros.
pub fn is_opening_withheld(messages: &Messages) -> bool {
    (1..COMMITTEE_SIZE).all(|sender| {
        let words = unpack_message(&messages[&(sender, 0)]);
        words.iter().skip(1).all(|&word| word == Element::ZERO)
    })
}

/// Changes every `stride`-th word of every round, one per run: for a single receiver, and in a
/// dealing also consistently for all. `run` returns the results by seat.
fn assert_lies_are_detected<T: PartialEq + Debug>(
    committee: [usize; COMMITTEE_SIZE],
    stride: usize,
    expected: T,
    run: impl Fn(Intercept) -> Vec<Result<T, Abort>>,
) {
    // The word counts from seat 1 to a seat with a seed and to one without.
    let mut word_counts = Vec::new();
    let results = run(&mut |_, messages| {
        word_counts.push(
            [1, 6].map(|seat| unpack_message(&messages[&(committee[0], committee[seat])]).len()),
        );
    });
    assert!(results.iter().all(|result| result.as_ref() == Ok(&expected)), "{results:?}");
    let mut lie_count = 0;
    for (lie_round, &[seeded_count, word_count]) in word_counts.iter().enumerate() {
        let is_dealing = seeded_count == 0;
        for index in (0..word_count).filter(|index| index % stride == 0 || index + 1 == word_count)
        {
            lie_count += 1;
            let liar = lie_count % COMMITTEE_SIZE;
            let receivers =
                (if is_dealing { 3 } else { 0 }..COMMITTEE_SIZE).filter(|&seat| seat != liar);
            let receiver = receivers.cycle().nth(lie_count / COMMITTEE_SIZE).unwrap();
            let results = run(&mut |round, messages| {
                if round == lie_round {
                    add_to_word(
                        messages.get_mut(&(committee[liar], committee[receiver])).unwrap(),
                        index,
                        Element::ONE,
                    );
                }
            });
            let context = format!("round {lie_round}, word {index}: {results:?}");
            assert!(results.iter().flatten().all(|result| *result == expected), "{context}");
            // A seed may be unused, and so may a dealing's last word, which is randomness.
            let may_be_unused = lie_round == 0 || is_dealing && index + 1 == word_count;
            assert!(may_be_unused || results[receiver].is_err(), "{context}");
            if is_dealing {
                let results = run(&mut |round, messages| {
                    if round == lie_round {
                        add_to_dealing(messages, committee, index, Element::ONE);
                    }
                });
                let context = format!("round {lie_round}, dealt word {index}: {results:?}");
                assert!(results.iter().flatten().all(|result| *result == expected), "{context}");
            }
        }
    }
}

#[test]
fn no_changed_word_changes_a_sanctions_result() {
    let list = create_keys("listed", 5);
    let records = share_keys(7, &[vec![list[4], ScreeningKey::PADDING]]);
    assert_lies_are_detected(records.committees[0], 1, false, |intercept| {
        run_sanctions(&records, &list, intercept)[0].into()
    });
}

#[test]
fn no_changed_word_changes_a_limit_result() {
    let records = share_payments(7, &[(501, 2)]);
    assert_lies_are_detected(records.committees[0], 1, false, |intercept| {
        run_limit(&records, &[vec![900, 900, 500, 900]], intercept)[0].into()
    });
}

#[test]
fn no_changed_word_changes_a_conservation_result() {
    assert_lies_are_detected(COMMITTEE, 47, vec![true], |intercept| {
        run_equalities(&[vec![[1 << 24, -1, 0, 0]]], intercept)
    });
}

#[test]
fn additive_error_in_a_product_aborts_before_the_result_is_opened() {
    // The product's word, its MAC's word, and both.
    for indices in [&[0][..], &[1], &[0, 1]] {
        let results = run_zero_test(0, 0, &mut |round, messages| match round {
            PRODUCT_ROUND => indices.iter().for_each(|&index| {
                add_to_dealing(messages, COMMITTEE, index, Element::ONE);
            }),
            RESULT_ROUND => assert!(is_opening_withheld(messages)),
            _ => (),
        });
        assert_eq!(results, [Err(Abort::FailedCheck); COMMITTEE_SIZE]);
    }
}

#[test]
fn last_sender_cannot_force_a_zero() {
    // The weights of seat 1 in the interpolation of 7 shares and of the first 4.
    for weight in [7, 4] {
        let results = run_zero_test(5, 0, &mut |round, messages| {
            if round == RESULT_ROUND {
                let error = -reconstruct_opened(messages)[0] * Element::new(weight).invert();
                (1..COMMITTEE_SIZE).for_each(|receiver| {
                    add_to_word(messages.get_mut(&(0, receiver)).unwrap(), 1, error)
                });
            }
        });
        assert_eq!(results[1..], [Err(Abort::InconsistentOpening); COMMITTEE_SIZE - 1]);
    }
}

#[test]
fn no_share_of_the_check_is_sent_while_a_dealing_is_outstanding() {
    let results = run_zero_test(5, 0, &mut |round, messages| match round {
        LAST_DEALING_ROUND => assert!(!messages.remove(&(0, 6)).unwrap().is_empty()),
        0..LAST_DEALING_ROUND => (),
        _ => assert!(is_opening_withheld(messages), "round {round}"),
    });
    assert!(results.iter().all(Result::is_err));
}

#[test]
fn zero_test_opens_a_uniform_word() {
    let mut opened = Vec::new();
    for seed in 0..128 {
        run_zero_test(1, seed, &mut |round, messages| {
            if round == RESULT_ROUND {
                opened.extend(reconstruct_opened(messages));
            }
        });
    }
    assert_uniform(&opened);
}

/// Returns the messages of the round in which the comparison of 256 copies of `value` opens them
/// under their masks.
fn capture_masked_opening(value: u64, intercept: Intercept) -> Messages {
    const MASKED_ROUND: usize = 11;
    let shares = share_secrets(&[Element::new(value); 256], 0);
    let mut captured = Messages::new();
    run_committee(
        0,
        async |seat, session| {
            let values = session.authenticate(&Lanes::from_single(shares[seat].clone())).await;
            session.test_negative(&values, 48).await;
        },
        |round, messages| {
            intercept(round, messages);
            if round == MASKED_ROUND {
                captured = messages.clone();
            }
        },
    );
    assert_eq!(reconstruct_opened(&captured).len(), 256);
    captured
}

#[test]
fn comparison_masks_cover_the_whole_field() {
    for value in [0, (1 << 48) - 1] {
        assert_uniform(&reconstruct_opened(&capture_masked_opening(value, &mut deliver_all)));
    }
}

#[test]
fn masked_value_is_not_opened_after_an_attack_on_its_mask() {
    const SQUARE_ROUND: usize = 5;
    let messages = capture_masked_opening(7, &mut |round, messages| {
        if round == SQUARE_ROUND {
            add_to_dealing(messages, COMMITTEE, 0, Element::ONE);
        }
    });
    assert!(is_opening_withheld(&messages));
}

/// Checks that each pair of adjacent bits takes its 4 values about equally often.
pub fn assert_uniform(words: &[Element]) {
    for (bit, digit) in (0..MODULUS.ilog2()).flat_map(|bit| [0, 1, 2, 3].map(|digit| (bit, digit)))
    {
        let count = words.iter().filter(|word| word.value() >> bit & 3 == digit).count();
        assert!(
            count.abs_diff(words.len() / 4) < words.len() / 6,
            "bit {bit}: {count} of {}",
            words.len()
        );
    }
}
