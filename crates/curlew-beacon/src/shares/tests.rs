use curlew_crypto::Digest;

use super::*;
use crate::SimulatedBeacon;

type Shares = BTreeMap<usize, SharePoint>;

/// Returns a signature and its shares at `indices`, on a polynomial with random coefficients.
fn create_shares(
    node_count: usize,
    indices: impl IntoIterator<Item = usize>,
) -> (BeaconSignature, Shares) {
    let sign = |seed| SimulatedBeacon::new(seed, Digest([1; 32]), &[]).sign(5, &Digest([2; 32]));
    let coefficients: Vec<_> = (0..=get_fault_tolerance(node_count) as u64)
        .map(|seed| SharePoint::decompress(&sign(seed)).unwrap().0)
        .collect();
    let create_share = |index: usize| {
        let powers = (0..).map(|exponent| BigInt::from(index + 1).pow(exponent));
        let terms: Vec<_> = powers.zip(coefficients.iter().copied()).collect();
        (index, SharePoint(sum_multiples(&terms)))
    };
    (sign(0), indices.into_iter().map(create_share).collect())
}

impl ShareCombiner {
    fn combine_shares(&mut self, node_count: usize, shares: &Shares) -> Option<BeaconSignature> {
        self.recover_signature(node_count, shares, recover_constant_term)
    }
}

fn combine_once(node_count: usize, shares: &Shares) -> Option<BeaconSignature> {
    ShareCombiner::default().combine_shares(node_count, shares)
}

/// Adds `offset` times `polynomial` to `shares`.
fn add_polynomial(shares: &mut Shares, offset: Point, polynomial: impl Fn(i64) -> i64) {
    for (&index, share) in shares {
        share.0.add_aggregate(&sum_multiples(&[(polynomial(index as i64 + 1).into(), offset)]));
    }
}

#[test]
fn quorum_of_shares_gives_the_signature_for_every_node_count() {
    for node_count in 1..=32 {
        let indices = (0..node_count).rev().filter(|index| index % 4 != 2);
        let quorum = 2 * get_fault_tolerance(node_count) + 1;
        let (signature, mut shares) = create_shares(node_count, indices.take(quorum));
        assert_eq!(combine_once(node_count, &shares), Some(signature), "{node_count} nodes");
        shares.pop_first();
        assert_eq!(combine_once(node_count, &shares), None, "{node_count} nodes");
    }
}

#[test]
fn three_wrong_shares_on_a_polynomial_with_three_honest_ones_forge_nothing() {
    for share_count in 6..=9 {
        let (_, mut shares) = create_shares(12, 0..share_count);
        let offset = shares[&0].0;
        add_polynomial(&mut shares, offset, |x| i64::from(x <= 6) * (x - 1) * (x - 2) * (x - 3));
        let mut combiner = ShareCombiner::default();
        assert_eq!((0..20).find_map(|_| combiner.combine_shares(12, &shares)), None);
    }
}

/// Returns a point of the curve times `factor` that is not the identity.
fn find_multiple(factor: BigInt) -> Point {
    let points = (1..=u8::MAX).filter_map(|x| {
        let mut encoding = BeaconSignature([0; 48]);
        (encoding.0[0], encoding.0[47]) = (0x80, x);
        Some(sum_multiples(&[(factor.clone(), SharePoint::decompress(&encoding)?.0)]))
    });
    { points }.find(|&point| blst_p1::from(point) != blst_p1::default()).unwrap()
}

#[test]
fn component_of_small_order_gives_no_second_beacon() {
    // (0, 2) has order 3. `blst` does not decode it, so it is derived from another point.
    let cofactor = BigInt::parse_bytes(b"396c8c005555e1568c00aaab0000aaab", 16).unwrap();
    let factor: BigInt = BigInt::parse_bytes(GROUP_ORDER, 16).unwrap() * cofactor / 3;
    let offset = find_multiple(factor);
    for (node_count, wrong_index) in [4, 7].into_iter().flat_map(|n| (0..n).map(move |i| (n, i))) {
        let (signature, mut shares) = create_shares(node_count, 0..node_count);
        add_polynomial(&mut shares, offset, |x| (x == wrong_index as i64 + 1).into());
        let mut combiner = ShareCombiner::default();
        for actual in (0..20).filter_map(|_| combiner.combine_shares(node_count, &shares)) {
            assert_eq!(actual, signature, "index {wrong_index} of {node_count}");
        }
    }
    let (_, mut shares) = create_shares(4, 0..3);
    add_polynomial(&mut shares, offset, |_| 1);
    assert_eq!(combine_once(4, &shares), None);
}

fn divide_shares(node_count: usize, shares: Shares) -> Shares {
    let divide = |(index, share): (usize, SharePoint)| {
        let (signer, point) =
            (ShareSigner { epoch: 0, node_count, index }, compress_point(share.0));
        let divided = BeaconShare { height: 5, signer, point }.divide();
        (index, SharePoint::from_divided(&divided.point).unwrap())
    };
    shares.into_iter().map(divide).collect()
}

#[test]
fn quorum_of_divided_shares_gives_the_signature_for_every_node_count() {
    for node_count in 1..=32 {
        let indices = (0..node_count).rev().filter(|index| index % 4 != 2);
        let quorum = 2 * get_fault_tolerance(node_count) + 1;
        let (signature, shares) = create_shares(node_count, indices.take(quorum));
        let (mut shares, mut combiner) =
            (divide_shares(node_count, shares), ShareCombiner::default());
        for _ in 0..10 {
            assert_eq!(combiner.combine_divided_shares(node_count, &shares), Some(signature));
        }
        shares.pop_first();
        assert_eq!(
            combiner.combine_divided_shares(node_count, &shares),
            None,
            "{node_count} nodes"
        );
    }
}

#[test]
fn divided_share_with_a_component_outside_the_group_gives_no_second_beacon() {
    let mut curve_order = BigInt::parse_bytes(GROUP_ORDER, 16).unwrap();
    let prime_powers = [(3u64, 1), (11, 2), (10_177, 2), (859_267, 2), (52_437_899, 2)];
    let prime_powers = prime_powers.map(|(prime, exponent)| BigInt::from(prime).pow(exponent));
    let cofactor: BigInt = prime_powers.iter().product();
    assert_eq!(cofactor, BigInt::parse_bytes(b"396c8c005555e1568c00aaab0000aaab", 16).unwrap());
    curve_order *= cofactor;
    for prime_power in prime_powers {
        let offset = find_multiple(&curve_order / &prime_power);
        for node_count in [4, 7, 12, 32] {
            let (signature, shares) = create_shares(node_count, 0..node_count);
            let shares = divide_shares(node_count, shares);
            for (wrong_index, omitted_count) in (0..node_count).flat_map(|it| [(it, 0), (it, 1)]) {
                // The indices 1 and 12 are congruent modulo 11, so the last share is always there.
                let quorum = 2 * get_fault_tolerance(node_count) + 1;
                let mut shares = shares.clone();
                shares.retain(|&index, _| {
                    omitted_count == 0 || index < quorum - 1 || index == node_count - 1
                });
                add_polynomial(&mut shares, offset, |x| (x == wrong_index as i64 + 1).into());
                let mut combiner = ShareCombiner::default();
                for actual in (0..96 / node_count)
                    .filter_map(|_| combiner.combine_divided_shares(node_count, &shares))
                {
                    assert_eq!(
                        actual, signature,
                        "order {prime_power}, {wrong_index} of {node_count}"
                    );
                }
            }
        }
    }
}

/// Such components are on a polynomial, so only the final multiplication removes them.
#[test]
fn equal_components_of_order_3_or_11_in_all_divided_shares_change_nothing() {
    let cofactor = BigInt::parse_bytes(b"396c8c005555e1568c00aaab0000aaab", 16).unwrap();
    let curve_order = BigInt::parse_bytes(GROUP_ORDER, 16).unwrap() * cofactor;
    for (node_count, prime_power) in [(1, 3), (1, 121), (4, 121), (12, 3), (32, 121)] {
        let (signature, shares) = create_shares(node_count, 0..node_count);
        let mut shares = divide_shares(node_count, shares);
        add_polynomial(&mut shares, find_multiple(&curve_order / prime_power), |_| 1);
        let actual = ShareCombiner::default().combine_divided_shares(node_count, &shares);
        assert_eq!(actual, Some(signature), "{node_count} nodes, order {prime_power}");
    }
}

#[test]
fn divided_share_off_the_curve_is_rejected() {
    let (point, signer) =
        (create_shares(1, []).0, ShareSigner { epoch: 0, node_count: 12, index: 0 });
    let mut divided = BeaconShare { height: 5, signer, point }.divide().point;
    assert_eq!(divided.undivide(12), point);
    divided.0[95] ^= 1;
    assert!(SharePoint::decompress(&divided.undivide(12)).is_none());
    assert!(SharePoint::from_divided(&divided).is_none());
    let invalid = BeaconShare { height: 5, signer, point: BeaconSignature([0; 48]) }.divide();
    assert!(SharePoint::from_divided(&invalid.point).is_none());
}

#[test]
fn identified_senders_of_wrong_shares_prevent_no_later_signature() {
    let (signature, mut shares) = create_shares(12, 0..10);
    let offset = shares[&0].0;
    add_polynomial(&mut shares, offset, |x| (x % 4 == 1).into());
    let mut combiner = ShareCombiner::default();
    assert_eq!((0..20).find_map(|_| combiner.combine_shares(12, &shares)), Some(signature));
    let previous_count = combiner.attempt_count;
    assert!((0..20).all(|_| combiner.combine_shares(12, &shares) == Some(signature)));
    assert_eq!(combiner.attempt_count, previous_count + 20);
}
