//! A seat that changes its messages in `daily_exposure`, whose multiplications have no MACs.

use curlew_crypto::{COMMITTEE_SIZE, Element, MODULUS};
use curlew_mpc::Abort;
use curlew_mpc::testing::{COMMITTEE, Messages};

use crate::attacks::{
    Intercept, add_to_dealing, assert_uniform, is_opening_withheld, reconstruct_opened,
};
use crate::daily::run_exposure;
use crate::support::{add_to_word, unpack_message};

/// The round in which the kings receive the terms of the mask bits' squares and of their products. Their
/// announcement follows.
const KING_ROUND: usize = 2;
/// An announcement ends with a commitment of this many words.
const COMMITMENT_WORD_COUNT: usize = 4;
/// The round of [`run_breach`] in which the total is opened under its mask.
const MASKED_ROUND: usize = 8;
/// The rounds in which the digits' relations are merged, and that of the zero test's product.
const MERGE_ROUNDS: std::ops::Range<usize> = MASKED_ROUND + 1..MASKED_ROUND + 7;
/// The coins of the coefficients and of the only level, in each of the two checks.
const COIN_ROUNDS: [usize; 4] = [4, 6, 15, 17];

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

/// Returns the indices of a square and of a product in a message of [`run_breach`] to or from a king.
fn list_king_indices(king: usize) -> [usize; 2] {
    [0, unpack_message(&record_rounds(&[(6, 0, 5)])[KING_ROUND][&(1, king)]).len() - 1]
}

#[test]
fn total_is_not_opened_after_a_wrong_term_for_a_king() {
    for index in list_king_indices(4) {
        assert_aborts_before(MASKED_ROUND, Abort::FailedCheck, &mut |round, messages| {
            if round == KING_ROUND {
                add_to_word(messages.get_mut(&(0, 4)).unwrap(), index, Element::ONE);
            }
        });
    }
}

#[test]
fn total_is_not_opened_after_a_king_announces_different_values() {
    let [square_index, product_index] = list_king_indices(0);
    for index in [square_index, product_index, product_index + COMMITMENT_WORD_COUNT] {
        let reason = Abort::InconsistentAnnouncement;
        assert_aborts_before(MASKED_ROUND, reason, &mut |round, messages| {
            if round == KING_ROUND + 1 {
                add_to_word(messages.get_mut(&(0, 4)).unwrap(), index, Element::ONE);
            }
        });
    }
}

#[test]
fn seat_cannot_choose_its_part_of_a_coin() {
    for coin_round in COIN_ROUNDS {
        let results = run_breach(&mut |round, messages| {
            for receiver in (1..COMMITTEE_SIZE).filter(|_| round == coin_round) {
                add_to_word(messages.get_mut(&(0, receiver)).unwrap(), 1, Element::ONE);
            }
        });
        assert_eq!(results[1..], vec![Err(Abort::InvalidCoin); 6], "round {coin_round}");
    }
}

#[test]
fn neither_total_nor_verdict_is_opened_after_one_seat_gets_a_wrong_part_of_a_coin() {
    let result_round = record_rounds(&[(6, 0, 5)]).len() - 1;
    for coin_round in COIN_ROUNDS {
        let withheld_round = if coin_round < MASKED_ROUND { MASKED_ROUND } else { result_round };
        let results = run_breach(&mut |round, messages| {
            if round == coin_round {
                add_to_word(messages.get_mut(&(0, 4)).unwrap(), 1, Element::ONE);
            }
            assert!(round != withheld_round || is_opening_withheld(messages), "round {round}");
        });
        assert!(results.iter().all(Result::is_err), "round {coin_round}");
    }
}

#[test]
fn rounds_are_as_documented() {
    assert_eq!(record_rounds(&[(6, 0, 5)]).len(), 20);
    assert_eq!(record_rounds(&[(6, 0, 5); 40]).len(), 24);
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
    for coin_round in COIN_ROUNDS {
        let results = run_breach(&mut |round, messages| {
            if round + 1 == coin_round {
                assert!(!messages.remove(&(0, 6)).unwrap().is_empty());
            }
            // The coin depends on the part of every seat.
            for receiver in (1..6).filter(|_| round == coin_round) {
                let words = unpack_message(&messages[&(6, receiver)]);
                assert!(words[1..].iter().all(|&word| word == Element::ZERO), "round {round}");
            }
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
    for message in record_rounds(&[(0, 0, 0); 39])[KING_ROUND].values() {
        let terms = &unpack_message(message)[..61 * 40 / COMMITTEE_SIZE];
        let square_count = terms.iter().filter(|&&term| is_square(term)).count();
        assert!(square_count.abs_diff(terms.len() / 2) < terms.len() / 6, "{square_count} squares");
    }
}

#[test]
fn announced_products_of_mask_bits_are_masked() {
    for message in record_rounds(&[(0, 0, 0); 63])[KING_ROUND + 1].values() {
        let words = unpack_message(message);
        let products = &words[(61 * 64usize).div_ceil(COMMITTEE_SIZE)..];
        assert_uniform(&products[..products.len() - COMMITMENT_WORD_COUNT]);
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
