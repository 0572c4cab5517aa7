//! A seat that changes its messages in `daily_exposure`, whose multiplications have no MACs.

use curlew_crypto::{COMMITTEE_SIZE, Element, MODULUS};
use curlew_mpc::Abort;
use curlew_mpc::testing::{COMMITTEE, Messages};

use crate::attacks::{
    Intercept, add_to_dealing, assert_uniform, is_opening_withheld, reconstruct_opened,
};
use crate::daily::run_exposure;
use crate::support::{add_to_word, unpack_message};

/// The rounds in which the kings receive the terms of the mask bits' squares and of their products.
/// Each is followed by its announcement.
const KING_ROUNDS: [usize; 2] = [3, 6];
/// The round of [`run_breach`] in which the total is opened under its mask.
const MASKED_ROUND: usize = 24;
/// The rounds in which the digits' relations are merged.
const MERGE_ROUNDS: std::ops::Range<usize> = MASKED_ROUND + 1..MASKED_ROUND + 6;

fn run_breach(intercept: Intercept) -> Vec<Result<Vec<bool>, Abort>> {
    run_exposure(&[(6, 0, 5)], 1, intercept)
}

fn record_rounds(entries: &[(u64, u64, u64)]) -> Vec<Messages> {
    let mut rounds = Vec::new();
    let results = run_exposure(entries, entries.len(), |_, messages| rounds.push(messages.clone()));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    rounds
}

/// Asserts that `lie` aborts every seat with `reason`, and that round `withheld_round` has no share.
fn assert_aborts_before(withheld_round: usize, reason: Abort, lie: Intercept) {
    let mut was_withheld = false;
    let results = run_breach(&mut |round, messages| {
        lie(round, messages);
        was_withheld |= round == withheld_round && is_opening_withheld(messages);
    });
    assert_eq!(results, vec![Err(reason); COMMITTEE_SIZE]);
    assert!(was_withheld);
}

#[test]
fn every_changed_word_aborts_its_receiver_and_changes_no_result() {
    let mut lie_count = 0;
    for (lie_round, messages) in record_rounds(&[(6, 0, 5)]).iter().enumerate() {
        let links = Vec::from_iter(messages.iter().filter(|(_, message)| !message.is_empty()));
        let word_count = unpack_message(links[0].1).len();
        for index in (0..word_count).filter(|index| index % 23 == 0 || index + 1 == word_count) {
            lie_count += 1;
            let (&link, message) = links[lie_count % links.len()];
            let index = index.min(unpack_message(message).len() - 1);
            let results = run_breach(&mut |round, messages| {
                if round == lie_round {
                    add_to_word(messages.get_mut(&link).unwrap(), index, Element::ONE);
                }
            });
            let context = format!("round {lie_round}, link {link:?}, word {index}: {results:?}");
            assert!(results.iter().flatten().all(|result| *result == [false]), "{context}");
            // A seed may be unused.
            assert!(lie_round == 0 || results[link.1].is_err(), "{context}");
        }
    }
}

#[test]
fn additive_error_in_any_dealt_word_changes_no_result() {
    let rounds = record_rounds(&[(6, 0, 5)]);
    let is_dealing = |messages: &Messages| {
        (1..COMMITTEE_SIZE).all(|seat| messages[&(0, seat)].is_empty() == (seat < 3))
    };
    for (lie_round, messages) in rounds.iter().enumerate().filter(|(_, round)| is_dealing(round)) {
        let word_count = unpack_message(&messages[&(0, 6)]).len();
        for index in (0..word_count).filter(|index| index % 23 == 0 || index + 1 == word_count) {
            let results = run_breach(&mut |round, messages| {
                if round == lie_round {
                    add_to_dealing(messages, COMMITTEE, index, Element::ONE);
                }
            });
            let context = format!("round {lie_round}, word {index}: {results:?}");
            assert!(results.iter().flatten().all(|result| *result == [false]), "{context}");
        }
    }
}

#[test]
fn total_is_not_opened_after_a_wrong_term_for_a_king() {
    for king_round in KING_ROUNDS {
        assert_aborts_before(MASKED_ROUND, Abort::FailedCheck, &mut |round, messages| {
            if round == king_round {
                add_to_word(messages.get_mut(&(0, 4)).unwrap(), 0, Element::ONE);
            }
        });
    }
}

#[test]
fn total_is_not_opened_after_a_king_announces_different_values() {
    for king_round in KING_ROUNDS {
        let reason = Abort::InconsistentAnnouncement;
        assert_aborts_before(MASKED_ROUND, reason, &mut |round, messages| {
            if round == king_round + 1 {
                add_to_word(messages.get_mut(&(0, 4)).unwrap(), 0, Element::ONE);
            }
        });
    }
}

#[test]
fn verdict_is_not_opened_after_an_error_in_a_borrow() {
    let result_round = record_rounds(&[(6, 0, 5)]).len() - 1;
    for lie_round in MERGE_ROUNDS {
        assert_aborts_before(result_round, Abort::FailedCheck, &mut |round, messages| {
            if round == lie_round {
                add_to_dealing(messages, COMMITTEE, 0, Element::ONE);
            }
        });
    }
}

#[test]
fn no_coin_is_opened_while_a_message_is_outstanding() {
    // The last dealing before the coefficients, and those before the coins of the two levels.
    for (last_round, coin_round) in [(11, 13), (15, 17), (18, 20)] {
        let results = run_breach(&mut |round, messages| {
            if round == last_round {
                assert!(!messages.remove(&(0, 6)).unwrap().is_empty());
            }
            assert!(round != coin_round || is_opening_withheld(messages), "round {round}");
        });
        assert!(results.iter().all(Result::is_err));
    }
}

#[test]
fn terms_of_a_square_are_padded() {
    let is_square = |word: Element| {
        // Euler's criterion: word^((p + 1) / 2) is the word or its negative.
        (0..MODULUS.ilog2()).fold(word, |power, _| power * power) == word
    };
    // Without its pad, each term of one seat is a constant times the square of a share.
    for message in record_rounds(&[(0, 0, 0); 39])[KING_ROUNDS[0]].values() {
        let terms = unpack_message(message);
        let square_count = terms.iter().filter(|&&term| is_square(term)).count();
        assert!(square_count.abs_diff(terms.len() / 2) < terms.len() / 6, "{square_count} squares");
    }
}

#[test]
fn announced_products_of_mask_bits_are_masked() {
    for message in record_rounds(&[(0, 0, 0); 63])[KING_ROUNDS[1] + 1].values() {
        assert_uniform(&unpack_message(message));
    }
}

#[test]
fn masks_of_totals_cover_the_whole_field() {
    for total in [0, (1 << 48) - 1] {
        let rounds = record_rounds(&[(total, 0, 0); 255]);
        let is_masked_round = |messages: &&Messages| {
            messages.values().all(|message| unpack_message(message).len() == 1 + 256)
        };
        assert_uniform(&reconstruct_opened(rounds.iter().find(is_masked_round).unwrap()));
    }
}
