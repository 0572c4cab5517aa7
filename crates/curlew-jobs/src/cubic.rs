//! Tests whether the values of a committee's seats lie on one cubic.

use std::sync::LazyLock;

use arrayvec::ArrayVec;
use curlew_crypto::sharing::compute_lagrange_weights_at;
use curlew_crypto::vector::dot_words;
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat, THRESHOLD};

/// The value of each participating seat; `None` for one that sent no valid value.
pub(crate) type Points = ArrayVec<(Seat, Option<Extension>), COMMITTEE_SIZE>;

/// For each set of 4 seats, as a bit mask, their Lagrange weights at the points 0 to 7.
static WEIGHTS: LazyLock<Vec<[[Element; THRESHOLD]; 1 + COMMITTEE_SIZE]>> = LazyLock::new(|| {
    let compute_weights = |mask: usize| {
        let seats = Seat::ALL.into_iter().filter(|seat| mask >> seat.index() & 1 == 1);
        let Ok(seats) = Vec::from_iter(seats).try_into() else { return Default::default() };
        std::array::from_fn(|point| compute_lagrange_weights_at(seats, Element::new(point as u64)))
    };
    (0..1 << COMMITTEE_SIZE).map(compute_weights).collect()
});

/// How the values of some seats relate to a cubic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    /// All lie on a cubic with this secret.
    Exact(Extension),
    /// At least 5 lie on a cubic with this secret, and this seat is the only other.
    Outlier(Extension, Seat),
    /// Neither holds.
    Inconsistent,
}

impl Fit {
    /// Fits `points`, which ascend by seat.
    pub(crate) fn new(points: &Points) -> Self {
        if let Some(secret) = interpolate(points, &[]) {
            return Self::Exact(secret);
        }
        // Any 4 values fit a cubic, so 5 cannot single one out.
        let mut candidates = points.iter().filter(|_| points.len() > THRESHOLD + 1);
        let outlier = candidates
            .find_map(|&(seat, _)| Some(Self::Outlier(interpolate(points, &[seat])?, seat)));
        outlier.unwrap_or(Self::Inconsistent)
    }

    /// Returns the secret if 2 lying seats among `point_count` could not have chosen it undetected.
    /// That allows an outlier only among 7, where the other 6 include 4 honest values.
    pub(crate) fn get_secret(self, point_count: usize) -> Option<Extension> {
        match self {
            Self::Exact(secret) => Some(secret),
            Self::Outlier(secret, _) if point_count == COMMITTEE_SIZE => Some(secret),
            _ => None,
        }
    }

    pub(crate) fn get_outlier(self) -> Option<Seat> {
        if let Self::Outlier(_, seat) = self { Some(seat) } else { None }
    }
}

/// Returns the seats whose values are wrong or missing, if at most 2 are and the values single them
/// out. Among 7, the right pair always leaves 5 on a cubic, so it is known if no other pair does.
pub(crate) fn list_outliers(points: &Points) -> Vec<Seat> {
    let fit = Fit::new(points);
    if fit != Fit::Inconsistent || points.len() < COMMITTEE_SIZE {
        return Vec::from_iter(fit.get_outlier());
    }
    let pairs = (0..COMMITTEE_SIZE)
        .flat_map(|second| (0..second).map(move |first| [Seat::ALL[first], Seat::ALL[second]]));
    match Vec::from_iter(pairs.filter(|pair| interpolate(points, pair).is_some()))[..] {
        [pair] => pair.to_vec(),
        _ => Vec::new(),
    }
}

/// Returns the secret if the values of all seats but `skipped` are present and on one cubic.
fn interpolate(points: &Points, skipped: &[Seat]) -> Option<Extension> {
    let mut points = points.iter().filter(|(seat, _)| !skipped.contains(seat));
    let (mut mask, mut basis) = (0, [Extension::ZERO; THRESHOLD]);
    for value in &mut basis {
        let &(seat, point) = points.next()?;
        (mask, *value) = (mask | 1 << seat.index(), point?);
    }
    // Usually no seat is missing, and equidistant points need no multiplication.
    if mask == (1 << THRESHOLD) - 1 {
        let secret = extrapolate_cubic([basis[3], basis[2], basis[1], basis[0]]);
        let mut index = THRESHOLD - 1;
        let is_on_cubic = |&(seat, value): &(Seat, _)| {
            for _ in std::mem::replace(&mut index, seat.index())..seat.index() {
                basis = [basis[1], basis[2], basis[3], extrapolate_cubic(basis)];
            }
            value == Some(basis[3])
        };
        return points.all(is_on_cubic).then_some(secret);
    }
    let evaluate = |point: usize| dot_words(&WEIGHTS[mask][point], &basis);
    points.all(|&(seat, value)| value == Some(evaluate(1 + seat.index()))).then(|| evaluate(0))
}

/// Returns a cubic's value after 4 equidistant ones. Its fourth difference is zero.
#[inline]
fn extrapolate_cubic([first, second, third, fourth]: [Extension; THRESHOLD]) -> Extension {
    let double = |value| value + value;
    double(double(second + fourth - third) - third) - first
}
