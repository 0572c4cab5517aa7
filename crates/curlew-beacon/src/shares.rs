//! Recovers the ledger's signature from its nodes' shares without a pairing.
//!
//! The node at index `i` holds the evaluation at `i + 1` of a polynomial of degree f. If 2f + 1
//! nodes' shares of one message lie on one such polynomial, f + 1 honest ones determine it, so its
//! value at 0 is the signature. See journal/beacon-shares.md.

use std::collections::BTreeMap;

// Signatures are points of G1, whose arithmetic `blst` exposes on the keys of this variant.
use blst::min_pk::{AggregatePublicKey as Point, PublicKey as AffinePoint};
use blst::{MultiPoint, blst_p1};
use curlew_crypto::Hasher;
use num_bigint::{BigInt, Sign};
use num_integer::Integer;
use serde::{Deserialize, Serialize};

use crate::{BeaconSignature, get_fault_tolerance};

/// The order of G1, in hexadecimal.
const GROUP_ORDER: &[u8] = b"73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
/// The factors of the curve's cofactor below 10,177, which is above every node count.
const SMALL_COFACTOR: u32 = 3 * 11 * 11;
/// The most polynomials that one call of [`ShareCombiner::combine_divided_shares`] tries.
const MAX_ATTEMPT_COUNT: usize = 4;

/// One ledger node's share of the signature over a finalized block's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconShare<P = BeaconSignature> {
    /// The block's height.
    pub height: u64,
    /// The key share that signed.
    pub signer: ShareSigner,
    /// The signature by that key share.
    pub point: P,
}

curlew_crypto::byte_array!(
    /// An uncompressed share, divided by every denominator that an interpolation can have. Its recipients then
    /// need no square root, no subgroup check and no multiplication by a full scalar.
    DividedShare,
    96
);

impl BeaconShare {
    /// Returns the divided form of this node's own share. That of an invalid point is invalid.
    pub fn divide(self) -> BeaconShare<DividedShare> {
        let Self { height, signer, point } = self;
        let quotient = AffinePoint::uncompress(&point.0)
            .map(|point| divide_point(point, &compute_common_divisor(signer.node_count)));
        let point = DividedShare(quotient.map_or([0; _], |it| it.to_public_key().serialize()));
        BeaconShare { height, signer, point }
    }
}

impl DividedShare {
    /// Returns the factors of the divisor. Each Lagrange denominator divides (`node_count` - 1)!.
    pub fn list_divisor_factors(node_count: usize) -> impl Iterator<Item = u64> {
        (1..node_count as u64).chain([SMALL_COFACTOR.into()])
    }

    /// Decompresses a `signature` by a divided key share. An invalid one stays invalid.
    pub fn decompress(signature: &BeaconSignature) -> Self {
        Self(AffinePoint::uncompress(&signature.0).map_or([0; _], |point| point.serialize()))
    }

    /// Returns the undivided share. An invalid one stays invalid.
    pub fn undivide(&self, node_count: usize) -> BeaconSignature {
        SharePoint::from_divided(self).map_or(BeaconSignature([0; _]), |SharePoint(point)| {
            compress_point(sum_multiples(&[(compute_common_divisor(node_count), point)]))
        })
    }
}

fn compute_common_divisor(node_count: usize) -> BigInt {
    DividedShare::list_divisor_factors(node_count).product()
}

/// Identifies one share of the ledger's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareSigner {
    /// The epoch of consensus. Each has its own polynomial.
    pub epoch: u64,
    /// The number of the epoch's nodes, which gives the polynomial's degree.
    pub node_count: usize,
    /// The node's index among them.
    pub index: usize,
}

/// A decompressed share. It is on the curve, but possibly outside G1.
#[derive(Clone, Copy)]
pub struct SharePoint(pub(crate) Point);

impl SharePoint {
    /// Returns `None` unless `share` encodes a point of the curve.
    pub fn decompress(share: &BeaconSignature) -> Option<Self> {
        Some(Self(Point::from_public_key(&AffinePoint::uncompress(&share.0).ok()?)))
    }

    /// Returns `None` unless `share` encodes a point of the curve.
    pub fn from_divided(share: &DividedShare) -> Option<Self> {
        Some(Self(Point::from_public_key(&AffinePoint::deserialize(&share.0).ok()?)))
    }
}

/// Combines the shares of one epoch, and learns which nodes send wrong ones.
#[derive(Default)]
pub struct ShareCombiner {
    /// By node index, how many shares were off a recovered polynomial.
    mismatch_counts: BTreeMap<usize, u64>,
    attempt_count: u64,
}

impl ShareCombiner {
    /// Returns the signature if it finds 2f + 1 of the divided `shares`, by node index, on one polynomial.
    ///
    /// The caller guarantees that each share comes from the node with that index among `node_count`,
    /// and that the honest ones sign one message in one epoch. Otherwise the result can be forged.
    ///
    /// The components of the shares whose order is a prime above `node_count` lie on one polynomial too, which is 0
    /// at f + 1 honest nodes. The multiplication by [`SMALL_COFACTOR`] removes the other components outside G1.
    pub fn combine_divided_shares(
        &mut self,
        node_count: usize,
        shares: &BTreeMap<usize, SharePoint>,
    ) -> Option<BeaconSignature> {
        self.recover_signature(node_count, shares, |basis| {
            let (sum, denominator) = interpolate_points(basis, 0);
            let factor = compute_common_divisor(node_count) / denominator;
            Some(compress_point(sum_multiples(&[(factor, sum)])))
        })
    }

    fn recover_signature(
        &mut self,
        node_count: usize,
        shares: &BTreeMap<usize, SharePoint>,
        recover_from_basis: impl Fn(&[(usize, Point)]) -> Option<BeaconSignature>,
    ) -> Option<BeaconSignature> {
        let degree = get_fault_tolerance(node_count);
        let max_mismatch_count = shares.len().checked_sub(2 * degree + 1)?;
        let mut shares: Vec<_> = shares.iter().map(|(&index, share)| (index, share.0)).collect();
        (0..MAX_ATTEMPT_COUNT).find_map(|_| {
            self.sort_shares(&mut shares);
            let (basis, others) = shares.split_at(degree + 1);
            let mismatches = others.iter().filter(|(index, share)| {
                let (mut terms, denominator) = list_terms(basis, index + 1);
                terms.push((-denominator, *share));
                blst_p1::from(sum_multiples(&terms)) != blst_p1::default()
            });
            let mismatches: Vec<_> = mismatches.take(max_mismatch_count + 1).collect();
            if mismatches.len() > max_mismatch_count {
                return None;
            }
            let signature = recover_from_basis(basis)?;
            for &(index, _) in mismatches {
                *self.mismatch_counts.entry(index).or_default() += 1;
            }
            Some(signature)
        })
    }

    /// Sorts by the senders' mismatches, and breaks ties differently in each attempt.
    fn sort_shares(&mut self, shares: &mut [(usize, Point)]) {
        self.attempt_count += 1;
        shares.sort_by_cached_key(|&(index, _)| {
            let hasher = Hasher::new("beacon/basis").chain(self.attempt_count.to_be_bytes());
            let tie_breaker = hasher.chain((index as u64).to_be_bytes()).finish();
            (self.mismatch_counts.get(&index).copied(), tie_breaker.0)
        });
    }
}

/// Returns the value at 0 of the polynomial through `shares`, by node index. It is unverified.
pub fn interpolate_signature(shares: &[(usize, BeaconSignature)]) -> Option<BeaconSignature> {
    let points =
        shares.iter().map(|(index, share)| Some((*index, SharePoint::decompress(share)?.0)));
    recover_constant_term(&points.collect::<Option<Vec<_>>>()?)
}

/// Returns `None` unless the result is in G1. A component of small order can cancel in every comparison
/// of shares, and would give a second beacon for the block.
fn recover_constant_term(basis: &[(usize, Point)]) -> Option<BeaconSignature> {
    let (sum, denominator) = interpolate_points(basis, 0);
    let sum = sum.to_public_key();
    sum.validate().ok()?;
    Some(compress_point(divide_point(sum, &denominator)))
}

/// Returns the value at `x` of the polynomial through `basis`, as a point and its denominator.
fn interpolate_points(basis: &[(usize, Point)], x: usize) -> (Point, BigInt) {
    let (terms, denominator) = list_terms(basis, x);
    (sum_multiples(&terms), denominator)
}

/// Returns each point of `basis` with its Lagrange coefficient at `x`, and their common denominator. Over
/// that, the coefficients are small integers instead of 255-bit scalars.
fn list_terms(basis: &[(usize, Point)], x: usize) -> (Vec<(BigInt, Point)>, BigInt) {
    let multiply_differences = |own_index: usize, x: usize| -> BigInt {
        let others = basis.iter().filter(|&&(index, _)| index != own_index);
        others.map(|&(index, _)| x as i64 - (index as i64 + 1)).product()
    };
    let get_denominator = |index| multiply_differences(index, index + 1);
    let common = basis.iter().fold(BigInt::from(1), |lcm, term| lcm.lcm(&get_denominator(term.0)));
    let terms = basis.iter().map(|&(index, point)| {
        (multiply_differences(index, x) * &common / get_denominator(index), point)
    });
    let terms: Vec<_> = terms.collect();
    let divisor = terms.iter().fold(common.clone(), |gcd, term| gcd.gcd(&term.0));
    (
        terms.into_iter().map(|(factor, point)| (factor / &divisor, point)).collect(),
        common / divisor,
    )
}

/// Double-and-add, which unlike `blst`'s multiplication is also correct outside G1.
pub(crate) fn sum_multiples(terms: &[(BigInt, Point)]) -> Point {
    let bit_count = terms.iter().map(|(factor, _)| factor.bits()).max().unwrap_or(0);
    let mut sum = Point::from(blst_p1::default());
    for bit_index in (0..bit_count).rev() {
        sum.add_aggregate(&{ sum });
        for (factor, point) in terms.iter().filter(|term| term.0.magnitude().bit(bit_index)) {
            match factor.sign() {
                Sign::Minus => sum.sub_aggregate(point),
                _ => sum.add_aggregate(point),
            }
        }
    }
    sum
}

/// `point` is in G1, and `divisor` is a product of small integers.
fn divide_point(point: AffinePoint, divisor: &BigInt) -> Point {
    let order = BigInt::parse_bytes(GROUP_ORDER, 16).expect("the order is hexadecimal");
    let (_, mut inverse) =
        divisor.modinv(&order).expect("the order is a large prime").to_bytes_le();
    inverse.resize(32, 0);
    [point].mult(&inverse, 255)
}

pub(crate) fn compress_point(point: Point) -> BeaconSignature {
    BeaconSignature(point.to_public_key().compress())
}

#[cfg(test)]
mod tests;
