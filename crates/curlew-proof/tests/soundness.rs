//! A cheating dealer, a lying holder and a corrupted message are detected.

mod common;

use std::collections::HashSet;

use common::{
    CURRENCY, HOLDERS, Network, POSITION, create_group_key, decide_in_every_quorum, encode_share,
    get_proof_leaf,
};
use curlew_crypto::{Digest, MODULUS, Seat};
use curlew_proof::byzantine::{Fault, commit_with_fault, prove_twice};
use curlew_proof::{
    ANSWER_LENGTH, AnswerError, BlockChallenge, CommitError, Evaluation, HolderChallenge,
    ShareError, Statement, commit, prove_bundle,
};
use curlew_rules::{
    Currency, MemberId, Outcome, Payment, PaymentError, PaymentFault, Policy, ScreeningKey,
    SettlementDate, SizeClass,
};

#[test]
fn false_witness_is_ill_formed_in_every_quorum() {
    let faults = [
        Fault::FlippedLimitOutcome,
        Fault::FlippedSanctionsOutcome,
        Fault::WrongFlow,
        Fault::WrongQuotient,
    ];
    for member_count in [1, 2, 40, 256] {
        let mut network = Network::new(member_count, 50_000);
        for (size_class, is_listed) in SizeClass::ALL.map(|c| [(c, false), (c, true)]).concat() {
            for fault in &faults {
                let mut payment = network.draw_payment(size_class.key_count());
                if is_listed {
                    *payment.screening_keys.last_mut().unwrap() = network.draw_listed_key();
                }
                let seed = network.draw_seed();
                let committed =
                    commit_with_fault(&network.policy, &payment, &seed, &create_group_key(), fault)
                        .unwrap();
                let outcome = decide_in_every_quorum(&network.deal(&payment, committed));
                assert_eq!(outcome, Outcome::IllFormed, "{fault:?}, {member_count} members");
            }
        }
    }
}

#[test]
fn exactly_the_seats_with_inconsistent_shares_reject() {
    let mut network = Network::new(40, 1_000);
    let single_seats = Seat::ALL.map(|seat| vec![seat]);
    let subsets = single_seats.into_iter().chain(common::list_subsets::<3>().map(Vec::from));
    let faults = [Fault::InconsistentShares, Fault::InconsistentHiddenShares];
    for (seats, create_fault) in subsets.flat_map(|seats| faults.map(|it| (seats.clone(), it))) {
        let (payment, seed) = (network.draw_payment(2), network.draw_seed());
        let fault = create_fault(seats.clone());
        let committed =
            commit_with_fault(&network.policy, &payment, &seed, &create_group_key(), &fault)
                .unwrap();
        let dealing = network.prove(committed);
        for seat in Seat::ALL {
            let expected = seats.contains(&seat).then_some(ShareError::Inconsistent);
            assert_eq!(network.verify(&payment, &dealing, seat).err(), expected);
        }
    }
}

#[test]
fn second_proof_has_another_leaf_and_its_answers_do_not_mix() {
    let mut network = Network::new(40, 1_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let commitment = committed.commitment();
    let dealings = prove_twice(vec![committed], &network.block, POSITION, &[HOLDERS]);
    assert_ne!(get_proof_leaf(&dealings[0]), get_proof_leaf(&dealings[1]));
    let [first, second] = dealings.map(|dealing| {
        Seat::ALL.map(|seat| {
            let share = network.verify(&payment, &dealing, seat).unwrap();
            assert_eq!(
                (share.commitment, share.proof_leaf),
                (commitment, get_proof_leaf(&dealing))
            );
            share.holding
        })
    });
    assert_eq!(Ok(decide_in_every_quorum(&first)), network.policy.policy().evaluate(&payment));
    assert_eq!(decide_in_every_quorum(&second), Outcome::IllFormed);
    let seat = Seat::ALL[1];
    let result = Evaluation::new(&first[0]).add_answer(seat, &second[1].answer());
    assert_eq!(result, Err(AnswerError::Mismatch(seat)));
}

#[test]
fn wrong_and_repeated_answers_leave_the_evaluation_unchanged() {
    let mut network = Network::new(40, 1_000);
    let payment = network.draw_payment(2);
    let holdings = network.commit_and_deal(&payment);
    let expected = network.policy.policy().evaluate(&payment).unwrap();
    let mut evaluation = Evaluation::new(&holdings[0]);
    for (index, holding) in holdings.iter().enumerate() {
        let (seat, answer) = (holding.seat(), holding.answer());
        for bit in 0..8 * ANSWER_LENGTH {
            let mut altered = answer;
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(evaluation.add_answer(seat, &altered), Err(AnswerError::Mismatch(seat)));
        }
        let copied = holdings[(index + 1) % 7].answer();
        assert_eq!(evaluation.add_answer(seat, &copied), Err(AnswerError::Mismatch(seat)));
        assert_eq!(evaluation.add_answer(seat, &answer[1..]), Err(AnswerError::WrongLength(31)));
        for _ in 0..4 {
            assert_eq!(evaluation.add_answer(seat, &answer), Ok((index >= 3).then_some(expected)));
        }
    }
}

#[test]
fn any_flipped_byte_of_a_share_is_rejected_or_changes_the_leaf() {
    let mut network = Network::new(5, 1_000);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let dealing = network.prove(committed);
    for seat in Seat::ALL {
        let mut bytes = encode_share(&dealing, seat);
        let statement = network.get_statement(&payment, seat);
        // Only the leaf binds the cubic's values at other seats.
        let answer_hashes_start = bytes.len() - 6 * 16;
        let bound_by_leaf = answer_hashes_start - 61..answer_hashes_start;
        for index in 0..bytes.len() {
            bytes[index] ^= 1 << (index % 8);
            if let Ok(share) = network.verify_bytes(&statement, &bytes) {
                assert_ne!(share.proof_leaf, get_proof_leaf(&dealing), "{seat:?}, byte {index}");
                assert!(bound_by_leaf.contains(&index), "{seat:?}, byte {index}");
            }
            bytes[index] ^= 1 << (index % 8);
        }
    }
}

#[test]
fn share_is_rejected_under_another_statement_or_seat() {
    let mut network = Network::new(40, 1_000);
    let payment = Payment { member: MemberId(3), ..network.draw_payment(2) };
    let statement = network.get_statement(&payment, Seat::ALL[4]);
    let committed = network.commit(&payment);
    let dealing = network.prove(committed);
    let bytes = encode_share(&dealing, Seat::ALL[4]);
    let verify = |alter: fn(&mut Statement)| {
        let mut statement = statement.clone();
        alter(&mut statement);
        network.verify_bytes(&statement, &bytes).err()
    };
    assert_eq!(verify(|_| ()), None);
    assert_eq!(
        verify(|s| (s.first_position, s.seats[0].position) = (1, 1)),
        Some(ShareError::WrongHint)
    );
    assert_eq!(verify(|s| s.member = MemberId(4)), Some(ShareError::Inconsistent));
    assert_eq!(
        verify(|s| s.seats[0].terms.settlement_date = SettlementDate(1)),
        Some(ShareError::Inconsistent)
    );
    assert!(matches!(
        verify(|s| s.seats[0].terms.size_class = SizeClass::Six),
        Some(ShareError::WrongLength { .. })
    ));
    assert_eq!(
        verify(|s| s.seats[0].terms.currency = Currency(*b"USD")),
        Some(ShareError::MissingLimits { member: MemberId(3), currency: Currency(*b"USD") })
    );
    assert_eq!(
        verify(|s| s.member = MemberId(40)),
        Some(ShareError::MissingLimits { member: MemberId(40), currency: CURRENCY })
    );
    assert!(verify(|s| s.seats[0].seat = Seat::ALL[5]).is_some());
    assert_eq!(verify(|s| s.seats[0].position += 1), Some(ShareError::InvalidPositions));
    assert_eq!(verify(|s| s.seats.push(s.seats[0])), Some(ShareError::InvalidPositions));
    assert_eq!(verify(|s| s.committees = vec![HOLDERS; 65]), Some(ShareError::InvalidPositions));
}

#[test]
fn size_class_below_the_minimum_is_rejected() {
    let rows = Network::new(40, 0).policy.policy().limit_rows().to_vec();
    let mut network = Network::from_policy(Policy::new(40, rows, [], SizeClass::Six).unwrap());
    let payment = network.draw_payment(2);
    assert_eq!(network.commit(&payment).terms().size_class, SizeClass::Six);
    let mut statement = network.get_statement(&payment, Seat::ALL[0]);
    statement.seats[0].terms.size_class = SizeClass::Two;
    assert_eq!(
        network.verify_bytes(&statement, &[]).err(),
        Some(ShareError::SizeClassTooSmall { minimum: SizeClass::Six, actual: SizeClass::Two })
    );
}

#[test]
fn proof_is_valid_only_with_the_beacon_of_its_block() {
    for listed_key_count in [0, 1_000] {
        let mut network = Network::new(40, listed_key_count);
        let (payment, seed) = (network.draw_payment(2), network.draw_seed());
        let other_block = BlockChallenge::new(network.policy.clone(), &Digest([1; 32]));
        let [dealing, other_dealing] = [&network.block, &other_block].map(|block| {
            let committed = commit(&network.policy, &payment, &seed, &create_group_key());
            prove_bundle(vec![committed.unwrap()], block, POSITION, &[HOLDERS])
        });
        assert_ne!(get_proof_leaf(&dealing), get_proof_leaf(&other_dealing));
        network.holder = HolderChallenge::new(&network.holder_policy, &Digest([1; 32]));
        for seat in Seat::ALL {
            assert!(network.verify(&payment, &dealing, seat).is_err());
            assert!(network.verify(&payment, &other_dealing, seat).is_ok());
        }
    }
}

#[test]
fn seed_opens_the_commitment_to_exactly_one_payment() {
    let mut network = Network::new(40, 1_000);
    let (payment, seed) = (network.draw_payment(2), network.draw_seed());
    let open = |alter: fn(&mut Payment)| {
        let mut payment = payment.clone();
        alter(&mut payment);
        commit(&network.policy, &payment, &seed, &create_group_key())
            .map(|committed| committed.commitment())
    };
    assert_eq!(open(|_| ()), open(|_| ()));
    let commitments = [
        open(|_| ()),
        open(|payment| payment.amount ^= 1),
        open(|payment| payment.member.0 ^= 1),
        open(|payment| payment.counterparty.0 ^= 1),
        open(|payment| payment.settlement_date.0 += 1),
        open(|payment| payment.screening_keys[1].bucket ^= 1),
        open(|payment| payment.screening_keys.truncate(1)),
    ];
    assert_eq!(HashSet::from(commitments.map(Result::unwrap)).len(), 7);
    assert!(matches!(open(|payment| payment.counterparty.0 = 40), Err(CommitError::Payment(_))));
    let invalid_key = Err(CommitError::InvalidScreeningKey(1));
    assert_eq!(open(|payment| payment.screening_keys[1].bucket = 4096), invalid_key);
    assert_eq!(open(|payment| payment.screening_keys[1].fingerprint = MODULUS), invalid_key);
    let collision = open(|Payment { screening_keys: keys, .. }| {
        keys[1] = ScreeningKey { bucket: keys[0].bucket ^ 1, ..keys[0] };
    });
    let expected =
        Err(PaymentError::new("screening_keys", PaymentFault::FingerprintCollision).into());
    assert_eq!(collision, expected);
    let like_padding = ScreeningKey { bucket: 1, ..ScreeningKey::PADDING };
    let payment =
        Payment { screening_keys: [like_padding].into_iter().collect(), ..payment.clone() };
    let result = commit(&network.policy, &payment, &seed, &create_group_key());
    assert_eq!(result.map(|committed| committed.commitment()), expected);
}
