//! Shamir sharing of degree 3. Point 0 is the secret and point n is seat n's share.

use std::sync::LazyLock;

use crate::vector::{dot_short, vectorize};
use crate::{COMMITTEE_SIZE, Element, Extension, MODULUS, Seat, THRESHOLD};

/// The inverses of the distances 1 to 6 between two seats, after an unused entry.
const DISTANCE_INVERSES: [Element; COMMITTEE_SIZE] = {
    let mut inverses = [Element::ZERO; COMMITTEE_SIZE];
    let mut distance = 1;
    while distance < COMMITTEE_SIZE {
        inverses[distance] = Element::new(distance as u64).invert();
        distance += 1;
    }
    inverses
};

/// The Lagrange basis of the points 0 to 3, evaluated at 4 to 7.
const SEAT_WEIGHTS: [[Element; THRESHOLD]; COMMITTEE_SIZE + 1 - THRESHOLD] = [
    [Element(MODULUS - 1), Element(4), Element(MODULUS - 6), Element(4)],
    [Element(MODULUS - 4), Element(15), Element(MODULUS - 20), Element(10)],
    [Element(MODULUS - 10), Element(36), Element(MODULUS - 45), Element(20)],
    [Element(MODULUS - 20), Element(70), Element(MODULUS - 84), Element(35)],
];

/// Given the values of cubics at four consecutive points, ascending or descending, writes their
/// values at the next point to `output`.
///
/// # Panics
/// If a slice of `points` is shorter than `output`.
pub fn extrapolate(points: [&[Element]; THRESHOLD], output: &mut [Element]) {
    vectorize(
        #[inline(always)]
        move || {
            let [first, second, third, fourth] = points;
            let length = output.len();
            let inputs = (first[..length].iter().zip(&second[..length]))
                .zip(third[..length].iter().zip(&fourth[..length]));
            for (output, ((&first, &second), (&third, &fourth))) in output.iter_mut().zip(inputs) {
                // A cubic's fourth difference is zero: next = 4 * (second + fourth) - 6 * third -
                // first.
                let outer = (second + fourth - third).0;
                *output = Element::new(4 * outer + 2 * (MODULUS - third.0) + (MODULUS - first.0));
            }
        },
    );
}

/// Returns the share of `seat` on the cubic whose values at 0 to 3 are `points`.
#[inline]
pub fn evaluate_at_seat(points: &[Extension; THRESHOLD], seat: Seat) -> Extension {
    match points.get(seat.index() + 1) {
        Some(&value) => value,
        None => dot_short(&SEAT_WEIGHTS[seat.index() + 1 - THRESHOLD], points),
    }
}

/// Returns the value at `seat` of the cubic that is 1 at the secret and 0 at the seats 1 to 3.
#[inline]
pub fn get_secret_weight(seat: Seat) -> Element {
    (seat.index() + 1).checked_sub(THRESHOLD).map_or(Element::ZERO, |index| SEAT_WEIGHTS[index][0])
}

/// Returns the Lagrange weights with which the shares of `seats` sum to the secret.
///
/// # Panics
/// If `seats` are not distinct.
pub fn compute_lagrange_weights(seats: [Seat; THRESHOLD]) -> [Element; THRESHOLD] {
    compute_lagrange_weights_at(seats, Element::ZERO)
}

/// Returns, by seat index, the Lagrange weights of the first 4 seats of a set, and zero for other seats
/// or if it has fewer. Bit k of `seat_mask` stands for the seat with index k.
#[inline]
pub fn get_quorum_weights(seat_mask: usize) -> &'static [Element; COMMITTEE_SIZE] {
    static WEIGHTS: LazyLock<[[Element; COMMITTEE_SIZE]; 1 << COMMITTEE_SIZE]> =
        LazyLock::new(|| std::array::from_fn(compute_quorum_weights));
    &WEIGHTS[seat_mask]
}

fn compute_quorum_weights(seat_mask: usize) -> [Element; COMMITTEE_SIZE] {
    let mut weights = [Element::ZERO; COMMITTEE_SIZE];
    let seats: Vec<_> =
        Seat::ALL.into_iter().filter(|seat| seat_mask >> seat.index() & 1 == 1).collect();
    if let Some(&quorum) = seats.first_chunk::<THRESHOLD>() {
        for (seat, weight) in quorum.into_iter().zip(compute_lagrange_weights(quorum)) {
            weights[seat.index()] = weight;
        }
    }
    weights
}

/// Returns the Lagrange weights with which the shares of `seats` sum to the value at `point`.
///
/// # Panics
/// If `seats` are not distinct.
#[inline]
pub fn compute_lagrange_weights_at(
    seats: [Seat; THRESHOLD],
    point: Element,
) -> [Element; THRESHOLD] {
    seats.map(|seat| {
        let others = || seats.into_iter().filter(move |&other| other != seat);
        assert_eq!(others().count(), THRESHOLD - 1, "seats {seats:?} are not distinct");
        let factors = others().map(|other| {
            let factor = (Element::new(u8::from(other).into()) - point)
                * DISTANCE_INVERSES[other.index().abs_diff(seat.index())];
            if other > seat { factor } else { -factor }
        });
        factors.product()
    })
}
