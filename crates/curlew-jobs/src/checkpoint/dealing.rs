//! Degree-3 sharings that a participant sends to the checkpoint's committee.

use curlew_crypto::sharing::extrapolate;
use curlew_crypto::{
    COMMITTEE_SIZE, Element, Extension, Seat, Secret, THRESHOLD, expand_key, packing,
};
use zeroize::Zeroizing;

use super::layout::Layout;

/// The words of secret field elements.
pub(super) type Words = Zeroizing<Vec<Element>>;

/// Returns `element_count` elements of the extension field that are zero.
pub(super) fn create_zeros(element_count: usize) -> Words {
    vec![Element::ZERO; 2 * element_count].into()
}

/// Shares `secrets`, and returns each seat's message with `header` at its start. Seats 1 to 3 get
/// one of `seeds`, from which their shares expand.
pub(super) fn deal_words(
    header: &[u8],
    secrets: &[Element],
    seeds: [Secret; THRESHOLD - 1],
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let mut points = vec![Words::new(secrets.to_vec())];
    Seat::ALL.map(|seat| {
        let (mut message, mut shares) = (header.to_vec(), create_zeros(secrets.len() / 2));
        if let Some(seed) = seeds.get(seat.index()) {
            expand_key(seed, &mut shares);
            message.extend_from_slice(seed.expose());
        } else {
            extrapolate(std::array::from_fn(|index| &points[index][..]), &mut shares);
            packing::pack(&shares, &mut message);
            points.remove(0);
        }
        points.push(shares);
        message
    })
}

/// Returns the shares of `element_count` elements in the `body` of a message to `seat`.
pub(super) fn read_words(seat: Seat, body: &[u8], element_count: usize) -> Option<Words> {
    let mut shares = create_zeros(element_count);
    if seat.index() < THRESHOLD - 1 {
        expand_key(&Secret::from(<[u8; 32]>::try_from(body).ok()?), &mut shares);
    } else {
        packing::unpack(body, &mut shares).ok()?;
    }
    Some(shares)
}

/// Shares the slots of `sums` that `is_used` marks; the others are zero. Which rows an auditor holds
/// is public, so the marks reveal nothing.
pub(super) fn deal_sums(
    layout: &Layout<'_>,
    sums: &[Extension],
    is_used: &[bool],
    seeds: [Secret; THRESHOLD - 1],
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let mut secrets = Words::new(Vec::with_capacity(2 * sums.len()));
    for slot in (0..layout.slot_count()).filter(|&slot| is_used[slot]) {
        secrets.extend_from_slice(Extension::as_words(&sums[layout.get_range(slot)]));
    }
    deal_words(&Vec::from_iter(is_used.iter().copied().map(u8::from)), &secrets, seeds)
}

/// Whether a `message` that [`read_sums`] has accepted has shares of `slot`.
pub(super) fn has_term(message: &[u8], slot: usize) -> bool {
    message[slot] != 0
}

/// Decodes a `message` of [`deal_sums`] to `seat`, and calls `visit` with the first index and the
/// shares of each used slot. Returns `None`, without any call, if the message is malformed.
pub(super) fn read_sums(
    layout: &Layout<'_>,
    seat: Seat,
    message: &[u8],
    mut visit: impl FnMut(usize, &[Extension]),
) -> Option<()> {
    let (marks, body) = message.split_at_checked(layout.slot_count())?;
    let ranges =
        (0..marks.len()).filter(|&slot| marks[slot] != 0).map(|slot| layout.get_range(slot));
    let words = read_words(seat, body, ranges.clone().map(|range| range.len()).sum())?;
    let mut shares = Extension::from_words(&words);
    for range in ranges {
        visit(range.start, shares.split_off(..range.len())?);
    }
    Some(())
}
