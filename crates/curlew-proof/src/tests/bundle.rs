//! Bundles of several proofs: their shared challenges.

use curlew_crypto::{Digest, Element, Extension, Seat, Secret};
use curlew_rules::{
    Currency, LimitRow, MemberId, Outcome, Payment, Policy, SettlementDate, SizeClass,
};
use rand::Rng;

use super::common::{
    Network, POSITION, create_group_key, decide_in_every_quorum, encode_share, write_message,
};
use crate::byzantine::{Fault, commit_with_fault};
use crate::layout::{CLAIM_COUNT, get_message_count, is_seeded};
use crate::step_tree::{StepTree, get_seat_node};
use crate::transcript::{
    BundleTranscript, MAX_STEP_COUNT, get_step_count, hash_claims, list_step_lengths,
};
use crate::{
    BUNDLE_SIZE, Dealing, HeldSeat, ShareError, Statement, VerifiedShare, prove_bundle,
    verify_bundle,
};

fn draw_payments(network: &mut Network, count: usize) -> Vec<Payment> {
    (0..count).map(|_| Payment { member: MemberId(0), ..network.draw_payment(2) }).collect()
}

fn verify_message(
    network: &Network,
    dealing: &Dealing,
    statement: &Statement,
) -> Result<Vec<VerifiedShare>, ShareError> {
    let mut bytes = Vec::new();
    write_message(dealing, statement, &mut bytes);
    verify_bundle(&network.holder, statement, &bytes)
}

#[test]
fn each_payment_of_a_mixed_bundle_has_its_own_outcome() {
    let (policy, currency) = (Network::new(5, 5_000).policy.policy().clone(), Currency(*b"USD"));
    let rows = policy.limit_rows().iter();
    let rows = rows.flat_map(|&row| [row, LimitRow { currency, transaction_limit: 7, ..row }]);
    let policy = Policy::new(5, rows, policy.sanctions_keys().to_vec(), SizeClass::Two);
    let mut network = Network::from_policy(policy.unwrap());
    for size in [2, 3, 7, 8, 9, BUNDLE_SIZE] {
        let (mut payments, mut committed, mut expected) =
            (draw_payments(&mut network, size), Vec::new(), Vec::new());
        for (index, payment) in payments.iter_mut().enumerate() {
            match index % 7 {
                1 => payment.screening_keys = network.draw_payment(6).screening_keys,
                2 => payment.screening_keys[0] = network.draw_listed_key(),
                4 => payment.screening_keys = network.draw_payment(24).screening_keys,
                3 => payment.settlement_date = SettlementDate(20_001),
                5 | 6 => payment.currency = currency,
                _ => {}
            }
            if index % 5 == 4 {
                let (seed, fault) = (network.draw_seed(), Fault::FlippedLimitOutcome);
                committed.extend(commit_with_fault(
                    &network.policy,
                    payment,
                    &seed,
                    &create_group_key(),
                    &fault,
                ));
                expected.push(Outcome::IllFormed);
            } else {
                committed.push(network.commit(payment));
                expected.extend(network.policy.policy().evaluate(payment));
            }
        }
        let commitments: Vec<_> = committed.iter().map(|it| it.commitment).collect();
        let statements = network.draw_statements(&payments);
        let dealing = prove_bundle(committed, &network.block, POSITION, &statements[0].committees);
        let hashes: Vec<_> = commitments.into_iter().zip(dealing.list_proof_leaves()).collect();
        let mut holdings = vec![[const { None }; 7]; size];
        for statement in statements {
            let shares = verify_message(&network, &dealing, &statement).unwrap();
            for (held, share) in statement.seats.iter().zip(shares) {
                let index = (held.position - POSITION) as usize;
                assert_eq!((share.commitment, share.proof_leaf), hashes[index]);
                holdings[index][held.seat.index()] = Some(share.holding);
            }
        }
        let outcomes =
            holdings.into_iter().map(|it| decide_in_every_quorum(&it.map(Option::unwrap)));
        assert_eq!(Vec::from_iter(outcomes), expected, "{size} payments");
    }
}

/// A bundle with too few steps would draw nu before the claims of its largest proof.
#[test]
fn step_count_outside_that_of_the_proof_and_the_maximum_is_rejected() {
    let mut network = Network::new(5, 100);
    let (payment, seat) = (network.draw_payment(12), Seat::ALL[4]);
    let committed = network.commit(&payment);
    let bytes = encode_share(&network.prove(committed), seat);
    let (statement, minimum) = (network.get_statement(&payment, seat), get_step_count(12));
    for step_count in 0..=u8::MAX {
        // The hashes of the 3 other leaves follow the hint.
        let nodes = bytes[123..][..3 * 16 * minimum].chunks(16 * minimum);
        let nodes = nodes.flat_map(|hashes| {
            hashes.iter().chain([0].iter().cycle()).take(16 * usize::from(step_count))
        });
        let bytes = [
            &[step_count],
            &bytes[1..123],
            &Vec::from_iter(nodes.copied()),
            &bytes[123 + 3 * 16 * minimum..],
        ]
        .concat();
        let expected = match usize::from(step_count) {
            actual if actual == minimum => None,
            actual if (minimum..=MAX_STEP_COUNT).contains(&actual) => Some(ShareError::WrongHint),
            actual => Some(ShareError::WrongStepCount { minimum, actual }),
        };
        assert_eq!(network.verify_bytes(&statement, &bytes).err(), expected);
    }
}

/// A substitute verifies any seats, which lie in the leaves of several holders.
#[test]
fn verifier_of_any_seats_has_the_leaves_of_the_dealer() {
    let mut network = Network::new(5, 100);
    for size in [3, 9, BUNDLE_SIZE] {
        let payments = draw_payments(&mut network, size);
        let committed = payments.iter().map(|payment| network.commit(payment)).collect();
        let statement = network.draw_statements(&payments).remove(0);
        let dealing = prove_bundle(committed, &network.block, POSITION, &statement.committees);
        let leaves: Vec<_> = dealing.list_proof_leaves().collect();
        let terms = network.policy.policy().get_public_terms(&payments[0]).unwrap();
        for seat_range in [7, 14, 70].repeat(10) {
            let seats = (POSITION..).take(size).filter_map(|position| {
                let seat = *Seat::ALL.get(network.random.random_range(0..seat_range))?;
                Some(HeldSeat { position, terms, seat })
            });
            let statement = Statement { seats: seats.collect(), ..statement.clone() };
            let shares = verify_message(&network, &dealing, &statement).unwrap();
            let expected =
                statement.seats.iter().map(|it| leaves[(it.position - POSITION) as usize]);
            assert!(shares.iter().map(|share| share.proof_leaf).eq(expected), "{size} payments");
        }
    }
}

/// A verifier takes the other nodes from the dealer. It still has other challenges than the dealer from the
/// step on in which its own copy of a proof differs, so no leaf can hold a second version of a message.
#[test]
fn each_challenge_depends_on_exactly_the_earlier_messages_of_every_proof() {
    const STEP_COUNT: usize = get_step_count(2);
    let mut network = Network::new(4, 0);
    let step_lengths: [_; STEP_COUNT] = [2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 6, 6, 6];
    let steps = step_lengths.into_iter().enumerate().flat_map(|(step, length)| vec![step; length]);
    let steps: Vec<_> = steps.collect();
    assert_eq!(steps.len(), get_message_count(2) + CLAIM_COUNT);
    assert!(list_step_lengths(2).chain([CLAIM_COUNT]).eq(step_lengths));
    for size in [1, 5, 20] {
        let payments = draw_payments(&mut network, size);
        let tree = StepTree::new(&network.draw_statements(&payments)[0].committees);
        let rows = &network.block.rows;
        let add_step = |transcript: &mut BundleTranscript,
                        node: usize,
                        step,
                        changed_index: Option<usize>| {
            let indices = (0..steps.len()).filter(|&index| steps[index] == step);
            let values: Vec<Extension> =
                indices.map(|it| Element::from(Some(it) == changed_index).into()).collect();
            if step < STEP_COUNT - 1 {
                return transcript.add_shares(node, step, &Secret::from([node as u8; 32]), &values);
            }
            let digest = hash_claims(rows, &Digest([0; 32]), 0, &values.try_into().unwrap());
            transcript.add_claims(node, step, digest);
        };
        let mut dealer = BundleTranscript::new(rows, &tree, 0, STEP_COUNT);
        let original: [_; STEP_COUNT] = std::array::from_fn(|step| {
            (0..tree.list_inner_nodes().start)
                .for_each(|node| add_step(&mut dealer, node, step, None));
            dealer.draw_challenge()
        });
        let explicit_seats = Seat::ALL.into_iter().filter(|&seat| !is_seeded(seat));
        for (proof, seat) in explicit_seats.flat_map(|seat| (0..size).map(move |it| (it, seat))) {
            let selection = tree.select_nodes([(proof, seat)].into_iter());
            for (index, &step) in steps.iter().enumerate() {
                let mut verifier = BundleTranscript::new(rows, &tree, 0, STEP_COUNT);
                selection.received.iter().for_each(|&it| verifier.nodes[it] = dealer.nodes[it]);
                let node = get_seat_node(proof, seat);
                (0..STEP_COUNT).for_each(|step| add_step(&mut verifier, node, step, Some(index)));
                let changed = verifier.draw_challenges(&selection.computed);
                let differences = changed.iter().zip(&original).map(|(left, right)| left != right);
                assert!(
                    differences.eq((0..STEP_COUNT).map(|at| at >= step)),
                    "proof {proof} of {size}, {seat:?}, message {index}"
                );
            }
        }
    }
}

#[test]
fn holder_of_a_full_bundle_receives_at_most_five_nodes() {
    let mut network = Network::new(4, 0);
    let payments = draw_payments(&mut network, BUNDLE_SIZE);
    for Statement { committees, seats, .. } in network.draw_statements(&payments) {
        let seats = seats.iter().map(|held| ((held.position - POSITION) as usize, held.seat));
        assert_eq!(StepTree::new(&committees).select_nodes(seats).received.len(), 5);
    }
}
