//! The daily rules, on integers that exceed the field and are therefore given as limbs. Both
//! circuits take a session with one lane.

use curlew_crypto::{Element, Extension};

use crate::wide::WideLane;
use crate::{Abort, Exchange, Lanes, MAX_MAGNITUDE_BIT_COUNT, Session, ZeroTest};

/// Limb `k` has the weight 2^(24 k).
pub const LIMB_BIT_COUNT: usize = 24;

/// The number of limbs of an integer in [`evaluate_integer_equalities`].
pub const INTEGER_LIMB_COUNT: usize = 4;

/// The most checks of integers that share their rounds, which bounds the length of a message.
const MAX_PASS_CHECK_COUNT: usize = 1024;

/// Every limb is below this bound, and so is the sum of a group's high limbs.
const LIMB_BOUND: u64 = 1 << (MAX_MAGNITUDE_BIT_COUNT - 1);

/// Opens for each group of `group_length` consecutive `totals` whether every total is at most its
/// entry in `limits`. A total is `real + 2^24 * imaginary`. Its limbs are in [0, 2^58), and so is the
/// sum of a group's high limbs.
///
/// A total takes one comparison, and each group one more. A total whose limit raises the sum of its
/// group's limits to 2^58 also takes a truncation.
///
/// # Panics
/// If `limits` and `totals` differ in length, or that is not a multiple of `group_length`.
pub async fn evaluate_exposure<E: Exchange>(
    session: &mut Session<E>,
    totals: &[Extension],
    limits: &[u64],
    group_length: usize,
) -> Result<Vec<bool>, Abort> {
    let tests = prepare_exposure_tests(session, totals, limits, group_length).await;
    session.open_zero_tests(&Lanes::from_single(tests)).await.get_lane(0).map(Vec::from)
}

/// All rounds of [`evaluate_exposure`] but the last. They open only uniform values, whatever the `totals`.
/// A group passes exactly if its test is of zeros.
pub async fn prepare_exposure_tests<E: Exchange>(
    session: &mut Session<E>,
    totals: &[Extension],
    limits: &[u64],
    group_length: usize,
) -> Vec<ZeroTest> {
    assert_eq!(totals.len(), limits.len(), "lengths of totals and limits");
    assert!(totals.len().is_multiple_of(group_length), "group_length is {group_length}");
    if totals.is_empty() {
        return Vec::new();
    }
    let mut margins = Margins::default();
    for (totals, limits) in totals.chunks(group_length).zip(limits.chunks(group_length)) {
        margins.add_group(totals, limits);
    }
    let Margins { values: mut margins, low_margins, carry_indices } = margins;
    let mut lane = WideLane::new(session, 2 * totals.len() / group_length);
    // floor((limit - total) / 2^24) has the sign of limit - total, and fits in the field.
    let carries = lane.truncate(&low_margins, LIMB_BIT_COUNT).await;
    carry_indices.into_iter().zip(carries).for_each(|(index, carry)| margins[index] += carry);
    let signs = lane.truncate(&margins, MAX_MAGNITUDE_BIT_COUNT).await;

    // The other signs are meaningless if the guard is negative, so they are not added to its sign.
    let (sign_sums, guard_signs) = signs
        .chunks(group_length + 1)
        .map(|signs| (signs[..group_length].iter().copied().sum::<Element>(), signs[group_length]))
        .unzip();
    lane.prepare_zero_tests(&[sign_sums, guard_signs]).await
}

/// Shares of values of which one is negative exactly if a total of its group exceeds its limit.
#[derive(Default)]
struct Margins {
    /// For each group, the margin of each total and then the guard.
    values: Vec<Element>,
    /// The margins of the low limbs of the totals with large limits.
    low_margins: Vec<Element>,
    /// For each of those, the index of the value that lacks its carry.
    carry_indices: Vec<usize>,
}

impl Margins {
    /// A total with a small limit is subtracted from it in the field, where it can wrap. The *guard*
    /// is the sum of the margins of those totals' high limbs. If it is negative, one of them exceeds
    /// its limit. Otherwise each is below 2^59, and none wraps.
    fn add_group(&mut self, totals: &[Extension], limits: &[u64]) {
        let (mut guard, mut limit_sum) = (Element::ZERO, 0);
        for (&total, &limit) in totals.iter().zip(limits) {
            let low_margin = Element::new(limit % (1 << LIMB_BIT_COUNT)) - total.real;
            let high_margin = Element::new(limit >> LIMB_BIT_COUNT) - total.imaginary;
            if limit < LIMB_BOUND - limit_sum {
                limit_sum += limit;
                guard += high_margin;
                self.values.push(low_margin + high_margin * Element::new(1 << LIMB_BIT_COUNT));
            } else {
                self.low_margins.push(low_margin);
                self.carry_indices.push(self.values.len());
                self.values.push(high_margin);
            }
        }
        self.values.push(guard);
    }
}

/// Opens for each of `checks` whether all of its integers are zero, in 50 rounds for each 1,024
/// checks. An integer is
/// the sum of `limbs[k] * 2^(24 k)`. Each limb is in (-2^58, 2^58), with a negative limb -x given
/// as p - x; unused limbs are [`Element::ZERO`].
pub async fn evaluate_integer_equalities<E: Exchange>(
    session: &mut Session<E>,
    checks: &[Vec<[Element; INTEGER_LIMB_COUNT]>],
) -> Result<Vec<bool>, Abort> {
    let mut results = Vec::with_capacity(checks.len());
    for checks in checks.chunks(MAX_PASS_CHECK_COUNT) {
        results.extend(evaluate_equality_pass(session, checks).await?);
    }
    Ok(results)
}

async fn evaluate_equality_pass<E: Exchange>(
    session: &mut Session<E>,
    checks: &[Vec<[Element; INTEGER_LIMB_COUNT]>],
) -> Result<Vec<bool>, Abort> {
    let limbs = checks.iter().flatten().flatten().copied().collect();
    let mut limbs = session.authenticate(&Lanes::from_single(limbs)).await.items().to_vec();
    // Once the lower limbs are in [0, 2^24), an integer is zero only if all of its limbs are.
    for index in 0..INTEGER_LIMB_COUNT - 1 {
        let integers = limbs.as_chunks_mut::<INTEGER_LIMB_COUNT>().0;
        let dividends = Lanes::from_single(integers.iter().map(|limbs| limbs[index]).collect());
        let carries = session.truncate(&dividends, LIMB_BIT_COUNT).await;
        for (limbs, &carry) in integers.iter_mut().zip(carries.items()) {
            limbs[index] = limbs[index] - carry.scale(Element::new(1 << LIMB_BIT_COUNT));
            limbs[index + 1] = limbs[index + 1] + carry;
        }
    }
    let group_lengths = checks.iter().map(|integers| integers.len() * INTEGER_LIMB_COUNT).collect();
    let are_zero =
        session.test_zero(&Lanes::from_single(limbs), &Lanes::from_single(group_lengths)).await;
    are_zero.get_lane(0).map(Vec::from)
}
