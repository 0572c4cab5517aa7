//! What 3 holders can compute from everything that they receive.

use std::collections::HashSet;

use curlew_crypto::sharing::{compute_lagrange_weights, evaluate_at_seat, extrapolate};
use curlew_crypto::{Digest, Element, Extension, Seat, Secret, packing};
use curlew_rules::{MemberId, Payment};

use super::common::{CURRENCY, HOLDERS, Network, create_group_key, list_subsets};
use crate::CommittedPayment;
use crate::answer::Answer;
use crate::circuit::Circuit;
use crate::commitment::{encode_payment, share_witness};
use crate::hidden::SeatRandomness;
use crate::layout::{CLAIM_COUNT, Layout, ROUND_COUNT, get_digit, get_message_count};
use crate::messages::MessageWriter;
use crate::opening::SeatOpening;
use crate::point::list_point_weights;
use crate::prover::send_messages;
use crate::query::{AnswerWeights, Query, compute_consistency_value};
use crate::share_tree::hash_share;
use crate::step_tree::{StepTree, get_seat_node};
use crate::transcript::{BundleTranscript, StepHashes, get_step_count};
use crate::verifier::decode_share;
use crate::witness::write_witness;

fn expand_share(layout: &Layout, committed: &CommittedPayment, seat: Seat) -> Vec<Element> {
    let share = &committed.shares[seat.index()];
    let mut words = vec![Element::ZERO; layout.hidden.end];
    let (randomness, sections) = (SeatRandomness::new(&share.key), share.split_bytes(layout, seat));
    decode_share(layout, seat, &randomness, sections.into(), &mut words).unwrap();
    words
}

/// For any 3 shares, each value of a secret word corresponds to one value of a fourth share. The 3
/// hide the word if that fourth share is uniform, which the test samples by its bits.
#[test]
fn any_three_shares_are_consistent_with_any_secret() {
    let mut network = Network::new(40, 5_000);
    let [payment, other_payment] = [(); 2].map(|()| network.draw_payment(2));
    let (committed, other) = (network.commit(&payment), network.commit(&other_payment));
    let layout = network.policy.get_layout(committed.terms.size_class);
    let shares = Seat::ALL.map(|seat| expand_share(layout, &committed, seat));
    for [a, b, c] in list_subsets() {
        let fourth = Seat::ALL.into_iter().find(|seat| ![a, b, c].contains(seat)).unwrap();
        let weights = compute_lagrange_weights([a, b, c, fourth]);
        let solve_fourth_share = |secret: &[Element]| -> Vec<Element> {
            let inverse = weights[3].invert();
            let get_known_part = |index: usize| -> Element {
                [a, b, c].iter().zip(weights).map(|(seat, w)| shares[seat.index()][index] * w).sum()
            };
            (0..layout.hidden.end)
                .map(|index| (secret[index] - get_known_part(index)) * inverse)
                .collect()
        };
        assert_eq!(solve_fourth_share(&committed.words), shares[fourth.index()]);
        for secret in [&committed.words, &other.words] {
            let share = solve_fourth_share(secret);
            assert_eq!(
                share.iter().map(|word| word.value()).collect::<HashSet<_>>().len(),
                share.len()
            );
            let one_count: u32 = share.iter().map(|word| word.value().count_ones()).sum();
            let density = f64::from(one_count) / (61 * share.len()) as f64;
            assert!((0.48..0.52).contains(&density), "seats {a:?} {b:?} {c:?}: density {density}");
        }
    }
}

#[test]
fn three_holders_confirm_a_guess_only_without_the_share_salt() {
    let mut network = Network::new(40, 5_000);
    let payment = Payment { amount: 500, counterparty: MemberId(7), ..network.draw_payment(2) };
    let committed = network.commit(&payment);
    let layout = network.policy.get_layout(committed.terms.size_class);
    let limit =
        network.policy.policy().get_transaction_limits(payment.member, CURRENCY).unwrap()[7];
    let [first, second, third] =
        [0, 1, 2].map(|index| expand_share(layout, &committed, Seat::ALL[index]));
    let predict_fourth_share = |amount: u64| {
        let mut guess = vec![Element::ZERO; layout.word_count()];
        let guessed_payment = Payment { amount, ..payment.clone() };
        write_witness(
            &network.policy,
            layout,
            &guessed_payment,
            &payment.screening_keys,
            limit,
            &mut guess,
        );
        let mut words = vec![Element::ZERO; layout.hidden.start];
        extrapolate([&guess, &first, &second, &third], &mut words);
        let mut bytes = Vec::new();
        packing::pack(&words, &mut bytes);
        bytes
    };
    let find_amount = |published: Digest, salt: &SeatOpening| {
        (490..510).find(|&amount| hash_share(salt, &predict_fourth_share(amount)) == published)
    };

    let fourth = committed.shares[3].split_bytes(layout, Seat::ALL[3]).0;
    let salts = committed.create_opening().seats;
    let no_salt = SeatOpening { witness_key: [0; 32].into(), hidden_digest: Digest([0; 32]) };
    assert_eq!(find_amount(hash_share(&no_salt, fourth), &no_salt), Some(500));
    // Seat 5 receives the hash of seat 4 as its first sibling.
    let published = *committed.share_tree.get_path(Seat::ALL[4]).next().unwrap();
    assert_eq!(published, hash_share(&salts[3], fourth));
    for known_salt in salts[..3].iter().chain([&no_salt]) {
        assert_eq!(find_amount(published, known_salt), None);
    }
}

#[test]
fn three_holders_learn_the_outcome_only_with_the_answer_salt() {
    let mut network = Network::new(40, 100);
    let payment = Payment { amount: 1, counterparty: MemberId(1), ..network.draw_payment(2) };
    let committed = network.commit(&payment);
    let keys = committed.shares.clone().map(|share| share.key);
    let holdings = network.deal(&payment, committed);
    let is_confirmed = |outcome: [u64; 2], salt_key: &Secret| {
        let known = [0, 1, 2].map(|index| [holdings[index].answer.value]);
        let [first, second, third] = known.each_ref().map(|value| Extension::as_words(value));
        let mut value = [Element::ZERO; 2];
        extrapolate([&outcome.map(Element::new), first, second, third], &mut value);
        let salt = SeatRandomness::new(salt_key).get_answer_salt();
        let answer = Answer { value: Extension::new(value[0], value[1]), salt };
        holdings[0].answer_check.is_valid(Seat::ALL[3], &answer)
    };
    let find_outcome = |salt_key| {
        [[0, 0], [0, 1], [1, 0], [1, 1]].into_iter().find(|&guess| is_confirmed(guess, salt_key))
    };
    assert_eq!(find_outcome(&keys[3]), Some([0, 1]));
    assert_eq!([&keys[0], &keys[1], &keys[2]].map(find_outcome), [None; 3]);
}

#[test]
fn two_payments_with_one_seed_share_no_key() {
    let mut network = Network::new(40, 100);
    let (payment, seed) = (network.draw_payment(2), network.draw_seed());
    let other = Payment { amount: payment.amount ^ 1, ..payment.clone() };
    let keys = [payment, other].map(|payment| {
        crate::commit(&network.policy, &payment, &seed, &create_group_key())
            .unwrap()
            .shares
            .map(|share| *share.key.expose())
    });
    assert_eq!(keys.as_flattened().iter().collect::<HashSet<_>>().len(), 14);
}

/// The receiving member knows every share of the words before the hidden ones, and its 3 holders
/// know U. Each hidden word must still have a fourth share that they cannot compute.
#[test]
fn opening_and_three_shares_reveal_no_hidden_word() {
    let mut network = Network::new(40, 100);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let layout = network.policy.get_layout(committed.terms.size_class);
    let opening = committed.create_opening();
    let expected = Ok((committed.terms, committed.commitment));
    assert_eq!(opening.compute_commitment(&network.policy, &payment), expected);

    let mut known = encode_payment(&network.policy, &payment).unwrap().2;
    let keys = opening.seats.each_ref().map(|seat| seat.witness_key.clone());
    share_witness(layout, layout.get_witness_section(), &keys, &mut known);
    assert_eq!(known[..layout.hidden.start], committed.words[..layout.hidden.start]);
    let mut derivable: HashSet<_> = known.iter().map(|word| word.value()).collect();
    for field in opening.to_bytes().as_chunks().0 {
        let mut words = vec![Element::ZERO; 2 * layout.word_count()];
        curlew_crypto::expand_key(&Secret::from(*field), &mut words);
        derivable.extend(words.iter().map(|word| word.value()));
    }
    for seat in Seat::ALL {
        let share = expand_share(layout, &committed, seat);
        let is_derivable = |word: &Element| derivable.contains(&word.value());
        let mut pads = vec![Element::ZERO; layout.messages.len()];
        SeatRandomness::new(&committed.shares[seat.index()].key).expand_messages(&mut pads);
        assert!(!pads.iter().any(|word| is_derivable(word) || share.contains(word)), "{seat:?}");
        for range in [&layout.hidden, &layout.tag_intermediates, &layout.masks] {
            assert!(!share[range.clone()].iter().any(is_derivable), "seat {seat:?}");
        }
    }

    // U at 0 is linear in the group's key, and another blinding explains any other key.
    let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
    let mut other = committed.words.clone();
    other[layout.authenticators.end - 2] += Element::ONE;
    let [actual, changed] =
        [&committed.words, &other].map(|words| compute_consistency_value(&circuit, words));
    assert_ne!(actual, changed);
    *Extension::from_words_mut(&mut other[layout.hidden.clone()]).last_mut().unwrap() +=
        actual - changed;
    assert_eq!(compute_consistency_value(&circuit, &other), actual);
}

/// Returns the writer, the query and the step hashes of a bundle that has only `committed`.
pub(super) fn send_proof<'a>(
    network: &Network,
    circuit: &'a Circuit<'a>,
    committed: &'a mut CommittedPayment,
) -> (MessageWriter<'a>, Query, Vec<StepHashes>) {
    let (tree, step_count) = (StepTree::new(&[HOLDERS]), get_step_count(circuit.layout.key_count));
    let mut transcript = BundleTranscript::new(circuit.challenges, &tree, 0, step_count);
    let mut writers = [MessageWriter::new(circuit, committed, 0, 0)];
    let query = send_messages(&network.block.bucket_values, &mut transcript, &mut writers, &());
    let [writer] = writers;
    (writer, query, transcript.nodes)
}

/// The shares of the seats 1 to 3 are uniform, so any 3 shares of such a cubic are.
#[test]
fn each_message_is_on_a_cubic_with_the_expansions_of_three_keys() {
    let mut network = Network::new(40, 5_000);
    for key_count in [2, 12] {
        let payment = network.draw_payment(key_count);
        let mut committed = network.commit(&payment);
        let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
        let (writer, ..) = send_proof(&network, &circuit, &mut committed);
        let range = circuit.layout.messages.clone();
        let pads = writer.payment.generators.each_ref().map(|generator| {
            let mut words = vec![Element::ZERO; range.len()];
            generator.expand_messages(&mut words);
            words
        });
        let distinct: HashSet<_> = pads.iter().flatten().map(|word| word.value()).collect();
        assert_eq!(distinct.len(), 3 * range.len());
        let points = [&writer.payment.words[range], &pads[0], &pads[1], &pads[2]];
        for index in 0..get_message_count(key_count) {
            let cubic = points.map(|words| Extension::from_words(words)[index]);
            for seat in Seat::ALL {
                let expected = evaluate_at_seat(&cubic, seat);
                assert_eq!(writer.get_seat_values(seat)[index], expected, "message {index}");
            }
        }
    }
}

/// With a guess of a message, 3 holders know a fourth share of it. A receiver also has the opening, and the
/// holders have every answer.
#[test]
fn three_holders_confirm_a_guessed_message_only_with_the_key_of_the_fourth_seat() {
    let mut network = Network::new(40, 5_000);
    let (payment, seat) = (network.draw_payment(2), Seat::ALL[3]);
    let mut committed = network.commit(&payment);
    let (opening, salt) = (committed.create_opening(), committed.answer_salts[seat.index()]);
    let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
    let (writer, _, nodes) = send_proof(&network, &circuit, &mut committed);
    let is_confirmed = |key: &Secret| {
        let (tree, node) = (StepTree::new(&[HOLDERS]), get_seat_node(0, seat));
        let mut transcript = BundleTranscript::new(circuit.challenges, &tree, 0, 1);
        transcript.add_shares(node, 0, key, &writer.get_seat_values(seat)[..2]);
        transcript.draw_challenge();
        transcript.nodes[node][0] == nodes[node][0]
    };
    assert!(is_confirmed(&writer.payment.shares[seat.index()].key));
    let opening = opening.to_bytes();
    let own_keys = writer.payment.shares[..3].iter().map(|share| *share.key.expose());
    let others = [[0; 32], [salt, [0; 16]].concat().try_into().unwrap()];
    let known = opening.as_chunks().0.iter().copied().chain(own_keys).chain(others);
    assert!(!known.map(Secret::from).any(|key| is_confirmed(&key)));
}

/// Each claim is its own mask, which is uniform given any 3 shares, times a non-zero public factor, plus a
/// function of the other words.
#[test]
fn each_claim_has_its_own_mask() {
    let mut network = Network::new(40, 5_000);
    for key_count in [2, 12] {
        let payment = network.draw_payment(key_count);
        let mut committed = network.commit(&payment);
        let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
        let (writer, query, _) = send_proof(&network, &circuit, &mut committed);
        let (words, claims) = (&writer.payment.words, writer.get_claims());
        let masks = circuit.layout.get_masks(words);
        let point = &query.challenges[1 + ROUND_COUNT..get_step_count(key_count) - 1];
        let weights = list_point_weights(key_count + 2, point, Extension::ONE);
        let (row_weight, mask_weight) = (weights[key_count], weights[key_count + 1]);
        assert_ne!(mask_weight, Extension::ZERO);
        // The first 2 claims also have the factors of the rows, so only the check below covers them.
        let digit_values = query.compute_digit_values();
        for claim in 2..CLAIM_COUNT {
            let terms = payment.screening_keys.iter().zip(&weights).map(|(key, &weight)| {
                weight * digit_values[claim][get_digit(key.bucket.into(), claim)]
            });
            let expected = row_weight + terms.sum() + mask_weight * masks[claim];
            assert_eq!(claims[claim], expected, "claim {claim}");
        }
        // The answer's check of each claim is zero for an honest dealer, and has that claim's mask in it.
        let answer_weights = AnswerWeights::new(&circuit, &query);
        let original = answer_weights.combine_words(&circuit, words);
        for claim in 0..CLAIM_COUNT {
            let (mut words, mut shifts) = (words.to_vec(), [Extension::ZERO; CLAIM_COUNT]);
            words[circuit.layout.masks.start + 2 * claim] += Element::ONE;
            shifts[claim] = mask_weight;
            let changed = answer_weights.combine_words(&circuit, &words);
            assert_eq!(changed - original, answer_weights.combine_claims(&shifts), "claim {claim}");
        }
    }
}
