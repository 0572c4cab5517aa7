//! The daily circuits, with one wide lane.

use curlew_crypto::{Element, Extension};
use curlew_mpc::testing::{
    COMMITTEE, Messages, derive_randomness, run_committee, run_parties, share_secrets,
};
use curlew_mpc::{Abort, Session, evaluate_exposure, evaluate_integer_equalities};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{deliver_all, encode_signed, get_common_result};

const MAX_LIMB: i64 = (1 << 58) - 1;
const RADIX: i64 = 1 << 24;

/// Each entry is (low limb, high limb, limit).
pub fn run_exposure(
    entries: &[(u64, u64, u64)],
    group_length: usize,
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<Result<Vec<bool>, Abort>> {
    let limbs =
        Vec::from_iter(entries.iter().flat_map(|&(low, high, _)| [low, high].map(Element::new)));
    let limits = Vec::from_iter(entries.iter().map(|entry| entry.2));
    let shares = share_secrets(&limbs, 1);
    let run_party = async |seat: usize, exchange| {
        let randomness = derive_randomness(2, seat);
        let mut session =
            Session::start_unkeyed(exchange, seat, &[COMMITTEE], &randomness).await.unwrap();
        let totals = Extension::from_words(&shares[seat]);
        evaluate_exposure(&mut session, totals, &limits, group_length).await
    };
    run_parties(COMMITTEE.len(), run_party, intercept)
}

pub fn run_equalities(
    checks: &[Vec<[i64; 4]>],
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<Result<Vec<bool>, Abort>> {
    let shares = Vec::from_iter(checks.iter().zip(0..).map(|(integers, seed)| {
        share_secrets(
            &Vec::from_iter(integers.as_flattened().iter().copied().map(encode_signed)),
            seed,
        )
    }));
    run_committee(
        3,
        async |seat, session| {
            let checks =
                Vec::from_iter(shares.iter().map(|shares| shares[seat].as_chunks().0.to_vec()));
            evaluate_integer_equalities(session, &checks).await
        },
        intercept,
    )
}

fn is_within_limit(&(low, high, limit): &(u64, u64, u64)) -> bool {
    u128::from(low) + (u128::from(high) << 24) <= u128::from(limit)
}

fn is_zero(limbs: &[i64; 4]) -> bool {
    let [first, rest @ ..] = limbs.map(i128::from);
    let upper = rest[0] + (rest[1] << 24) + (rest[2] << 48);
    upper.checked_mul(RADIX.into()) == Some(-first)
}

#[test]
fn exposure_is_exact_at_limits_and_beyond_64_bits() {
    let limbs = [
        0,
        1,
        (1 << 24) - 1,
        1 << 24,
        (1 << 37) - 1,
        1 << 37,
        (1 << 40) - 1,
        1 << 40,
        MAX_LIMB as u64,
    ];
    let mut entries = Vec::new();
    for (low, high) in limbs.into_iter().flat_map(|low| limbs.map(|high| (low, high))) {
        let total = low.wrapping_add(high << 24);
        let [below, above] = [total.wrapping_sub(1), total.wrapping_add(1)];
        let limits = [0, below, total, above, (1 << 58) - 1, 1 << 58, u64::MAX];
        entries.extend(limits.map(|limit| (low, high, limit)));
    }
    let expected = entries.iter().map(is_within_limit).collect();
    assert_eq!(get_common_result(run_exposure(&entries, 1, deliver_all)), Ok(expected));
}

#[test]
fn exposure_is_exact_for_a_margin_in_any_digit_of_few_and_of_many_totals() {
    // The larger limit also takes a truncation.
    for limit in [1u64 << 57, 1 << 62] {
        let totals = (0..57).flat_map(|bit| [limit - (1 << bit), limit, limit + (1 << bit)]);
        let entries = totals.map(|total| (total % RADIX as u64, total / RADIX as u64, limit));
        for repetition_count in [1, 4] {
            let entries = Vec::from_iter(entries.clone()).repeat(repetition_count);
            let expected = Vec::from_iter(entries.iter().map(is_within_limit));
            assert_eq!(get_common_result(run_exposure(&entries, 1, deliver_all)), Ok(expected));
        }
    }
}

#[test]
fn exposure_fails_a_group_with_any_breach_also_across_passes() {
    const GROUP_LENGTH: usize = 41;
    const GROUP_COUNT: usize = 393;
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let mut entries = Vec::from_iter((0..GROUP_COUNT * GROUP_LENGTH).map(|_| {
        let high_bit_count = if rng.random_ratio(1, 8) { 39 } else { 29 };
        let (low, high) = (rng.random_range(1..1 << 50), rng.random_range(0..1 << high_bit_count));
        (low, high, low + (high << 24))
    }));
    for group in (1..GROUP_COUNT).step_by(2) {
        entries[group * GROUP_LENGTH + (group + 23) % GROUP_LENGTH].2 -= 1;
    }
    let expected = (0..GROUP_COUNT).map(|group| group % 2 == 0).collect();
    assert_eq!(get_common_result(run_exposure(&entries, GROUP_LENGTH, deliver_all)), Ok(expected));
}

#[test]
fn exposure_fails_a_total_that_wraps_to_less_than_its_limit() {
    // 2^61 is 1 in the field. The last group has a small and a large limit, and passes.
    let wrapping = (0, 1 << 37, 5);
    let entries = [
        [wrapping, (0, 0, 5)],
        [(0, 0, (1 << 58) - 6), wrapping],
        [(0, 0, u64::MAX), wrapping],
        [(0, 0, (1 << 58) - 1), wrapping],
        [(0, 1 << 37, 1 << 61), (5, 0, 5)],
    ];
    let results = run_exposure(entries.as_flattened(), 2, deliver_all);
    assert_eq!(get_common_result(results), Ok(vec![false, false, false, false, true]));

    // Each of these limits fits in the field, but their sum exceeds the total that wraps.
    let mut entries = [(0, 0, (1 << 58) - 1); 9];
    entries[0].1 = 1 << 37;
    assert_eq!(get_common_result(run_exposure(&entries, 9, deliver_all)), Ok(vec![false]));
}

#[test]
fn exposure_fails_a_group_whatever_its_totals_wrap_to() {
    // The meaningless signs of these totals are between -2 and 2, and must not cancel the guard's.
    let entries = Vec::from_iter((1..64).map(|multiple| (0, multiple << 33, 0)));
    assert_eq!(get_common_result(run_exposure(&entries, 1, deliver_all)), Ok(vec![false; 63]));
}

#[test]
fn daily_circuits_accept_empty_input() {
    assert_eq!(get_common_result(run_exposure(&[], 40, deliver_all)), Ok(vec![]));
    assert_eq!(get_common_result(run_equalities(&[], deliver_all)), Ok(vec![]));
    assert_eq!(get_common_result(run_equalities(&[vec![]], deliver_all)), Ok(vec![true]));
}

#[test]
fn equalities_are_exact_for_unnormalized_limbs() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    // The second and third are p and 2^64.
    let mut integers = vec![
        [0; 4],
        [-1, 1 << 37, 0, 0],
        [0, 1 << 40, 0, 0],
        [0, 0, -RADIX, 1 << 57],
        [MAX_LIMB; 4],
        [-MAX_LIMB; 4],
        [1, -1, 1, -1],
    ];
    for _ in 0..10 {
        let [first, second, third] = [(); 3].map(|()| rng.random_range(-(1 << 33)..1 << 33));
        let zero = [first * RADIX, second * RADIX - first, third * RADIX - second, -third];
        assert!(is_zero(&zero));
        integers.push(zero);
        for (index, error) in (0..4).flat_map(|index| [(index, 1), (index, -1)]) {
            integers.push(zero);
            integers.last_mut().unwrap()[index] += error;
        }
    }
    let mut checks = Vec::from_iter(integers.iter().map(|&integer| vec![integer]));
    checks.extend(integers.windows(2).map(Vec::from));
    checks.push(integers.iter().copied().filter(is_zero).collect());
    checks.push(vec![[1, 0, 0, 0], [-1, 0, 0, 0]]);
    let expected = checks.iter().map(|integers| integers.iter().all(is_zero)).collect();
    assert_eq!(get_common_result(run_equalities(&checks, deliver_all)), Ok(expected));
}

/// Liars can move any multiple of the radix between two limbs of an integer that is zero. Where that
/// leaves the limbs' range, the result must not show the secret carry between them.
#[test]
fn equality_has_no_threshold_on_a_carry_at_the_edge_of_its_range() {
    for shift in [-1 << 35, 1 << 35] {
        let create_check = |carry: i64| vec![[(carry + shift) * RADIX, -carry - shift, 0, 0]];
        let checks = [-100_000, -1, 0, 1, 100_000].map(create_check);
        assert_eq!(get_common_result(run_equalities(&checks, deliver_all)), Ok(vec![true; 5]));
    }
}

#[test]
fn message_length_does_not_grow_with_the_number_of_equalities() {
    let [shorter, longer] = [1024, 1100].map(|check_count| {
        let checks = Vec::from_iter((0..check_count).map(|index| vec![[index % 3, 0, 0, 0]]));
        let mut max_length = 0;
        let results = run_equalities(&checks, |_, messages: &mut Messages| {
            max_length = messages.values().map(Vec::len).fold(max_length, usize::max);
        });
        let expected = (0..check_count).map(|index| index % 3 == 0).collect();
        assert_eq!(get_common_result(results), Ok(expected));
        max_length
    });
    assert_eq!(shorter, longer);
    // A check of `daily_conservation` has two integers, and a sender's least budget is 8 MiB.
    assert!(longer < 4 << 20, "a message has {longer} bytes");
}
