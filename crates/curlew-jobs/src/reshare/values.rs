//! The second round: old and new holders compute their check values from the frozen inputs.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use bytes::Bytes;
use curlew_crypto::parallel::map_chunks_in_parallel;
use curlew_crypto::vector::dot;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, Seat, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Committee, codec};

use super::assignment::{Assignment, Dealers, Description, OldRow, Seats};
use super::dealing::{
    DEALING_STREAM_COUNT, DESCRIPTION_STREAM, Inputs, NEW_SEAT_STREAM, OLD_SEAT_STREAM,
};
use super::stream::{Readers, Writers, add_elements, decode_elements};
use super::{CHECK_ROUND, THREAD_ROW_COUNT};
use crate::auditor_set::AuditorSet;
use crate::job::Job;

/// The number of precomputed weights. A transaction's row has at most 309 elements, and a member vector
/// can have many more.
const WEIGHT_COUNT: usize = 512;

/// From an old holder: its [`OldValues`], or the index of a dealer whose mask it lacks.
pub(super) const OLD_VALUE_STREAM: usize = 0;
/// From a new holder: its check value.
pub(super) const NEW_VALUE_STREAM: usize = 1;
pub(super) const VALUE_STREAM_COUNT: usize = 2;

/// An old holder's check value, and in a diagnostic attempt its blinded share of each dealer's mask.
pub(super) type OldValues = ArrayVec<Extension, { 1 + THRESHOLD }>;

type DealingReaders<'a> = Readers<'a, DEALING_STREAM_COUNT>;

/// What follows from the beacon after the freeze.
pub(super) struct Challenge {
    participants: AuditorSet,
    /// The powers of rho from the first on. With a weight of 1 on an element, a dealer could move
    /// value between that element and its mask.
    weights: Vec<Extension>,
}

impl Challenge {
    pub(super) fn new(beacon: Digest, participants: Vec<AuditorId>) -> Self {
        let rho = Extension::from_digest(&Digest::compute("reshare/challenge", beacon));
        Self {
            participants: participants.into_iter().collect(),
            weights: rho.powers().skip(1).take(WEIGHT_COUNT).collect(),
        }
    }

    pub(super) fn is_participant(&self, auditor: AuditorId) -> bool {
        self.participants.contains(auditor)
    }

    pub(super) fn list_participants(
        &self,
        seats: impl Iterator<Item = (Seat, AuditorId)>,
    ) -> Seats {
        seats.filter(|&(_, auditor)| self.is_participant(auditor)).collect()
    }

    /// Returns the sum of `elements[j] * rho^(offset + j + 1)`, for an `offset` below [`WEIGHT_COUNT`].
    pub(super) fn compute_product(&self, offset: usize, elements: &[Extension]) -> Extension {
        let weights = &self.weights[offset..];
        let products = elements.chunks(weights.len()).map(|chunk| dot(chunk, weights));
        let add_lower = |higher, lower| higher * self.weights[weights.len() - 1] + lower;
        products.rev().reduce(add_lower).unwrap_or(Extension::ZERO)
    }
}

/// A row for which this auditor has every input.
pub(super) struct NewRow {
    pub(super) description: Description,
    pub(super) old_holders: Seats,
    pub(super) dealers: Dealers,
    pub(super) elements: Vec<Extension>,
    pub(super) check_value: Extension,
}

/// A new seat of this auditor.
pub(super) struct NewSeat {
    pub(super) position: u64,
    pub(super) committee: Committee,
    /// The row, or the auditors that sent anything for it.
    pub(super) row: Result<NewRow, Vec<AuditorId>>,
}

/// Sends this auditor's check values to the new holders, and returns its unchecked new rows, in one
/// part for each thread.
pub(super) fn send_values(
    job: &Job,
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    Inputs(messages): Inputs,
    old_rows: Vec<OldRow>,
    new_seats: Vec<(u64, Committee)>,
) -> Vec<Vec<NewSeat>> {
    let compute_part =
        |old_rows, new_seats| compute_values(assignment, challenge, &messages, old_rows, new_seats);
    let mut parts =
        map_chunks_in_parallel(old_rows, THREAD_ROW_COUNT, |rows| compute_part(rows, Vec::new()));
    parts.extend(map_chunks_in_parallel(new_seats, THREAD_ROW_COUNT, |seats| {
        compute_part(Vec::new(), seats)
    }));
    let (new_seats, writers): (Vec<_>, _) = parts.into_iter().unzip();
    Writers::send_all(writers, job, CHECK_ROUND);
    new_seats
}

fn compute_values(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    messages: &BTreeMap<AuditorId, Bytes>,
    old_rows: Vec<OldRow>,
    new_seats: Vec<(u64, Committee)>,
) -> (Vec<NewSeat>, Writers<VALUE_STREAM_COUNT>) {
    let entry_counts: [_; VALUE_STREAM_COUNT] =
        [old_rows.len(), new_seats.len()].map(|count| assignment.count_seats_per_receiver(count));
    let (mut readers, mut writers) = (Readers::new(messages), Writers::new([], entry_counts));
    let mut push = |committee: Committee, stream, position, prefix: &[u8], values: &[Extension]| {
        for (_, receiver) in committee.seats().filter(|&(_, id)| challenge.is_participant(id)) {
            writers.push(receiver, stream, position, prefix, values);
        }
    };
    for old in old_rows {
        let (committee, position) = (old.new_committee, old.row.info.position);
        match compute_old_values(assignment, challenge, &mut readers, &old) {
            Ok(values) => push(committee, OLD_VALUE_STREAM, position, &[], &values),
            Err(dealer_index) => push(committee, OLD_VALUE_STREAM, position, &[dealer_index], &[]),
        }
    }
    let receive = |(position, committee)| {
        let row = receive_row(assignment, challenge, &mut readers, position);
        // An empty entry still makes a message, which spares the others a timeout.
        push(
            committee,
            NEW_VALUE_STREAM,
            position,
            &[],
            row.as_ref().map(|row| row.check_value).ok().as_slice(),
        );
        NewSeat { position, committee, row }
    };
    let new_seats = new_seats.into_iter().map(receive).collect();
    (new_seats, writers)
}

/// The error is the index of a dealer without a valid entry.
fn compute_old_values(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    readers: &mut DealingReaders<'_>,
    OldRow { row, dealers, .. }: &OldRow,
) -> Result<OldValues, u8> {
    let product = challenge.compute_product(0, &row.record)
        + challenge.compute_product(row.record.len(), &row.flow);
    let mut values = OldValues::from_iter([product]);
    let shares = &mut [Extension::ZERO; 2][..assignment.get_old_share_count()];
    for (index, &(_, dealer)) in (0..).zip(dealers) {
        let entry = readers.find(dealer, OLD_SEAT_STREAM, row.info.position);
        entry.and_then(|entry| decode_elements(entry, shares)).ok_or(index)?;
        values[0] += shares[0];
        if let [mask, blinding] = *shares {
            values.push(challenge.compute_product(0, &[mask]) + blinding);
        }
    }
    Ok(values)
}

/// Anyone can send a description. One counts only if the 4 dealers that it implies, of 4 distinct
/// firms, all send its fingerprint. One of them is honest, so it is the true one.
fn receive_row(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    readers: &mut DealingReaders<'_>,
    position: u64,
) -> Result<NewRow, Vec<AuditorId>> {
    let mut next_sender = AuditorId(0);
    while let Some((sender, bytes)) = readers.find_first(next_sender, DESCRIPTION_STREAM, position)
    {
        if let Some(row) = sum_dealings(assignment, challenge, readers, position, bytes) {
            return Ok(row);
        }
        next_sender = AuditorId(sender.0 + 1);
    }
    let holders = assignment.plan.holders.iter().copied();
    Err(holders
        .filter(|&holder| readers.find(holder, NEW_SEAT_STREAM, position).is_some())
        .collect())
}

fn sum_dealings(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    readers: &mut DealingReaders<'_>,
    position: u64,
    description_bytes: &[u8],
) -> Option<NewRow> {
    let description: Description = codec::decode(description_bytes).ok()?;
    let (old_holders, dealers) = assignment.find_dealers(&description.info)?;
    let mut firms: ArrayVec<_, COMMITTEE_SIZE> =
        dealers.iter().map(|&(_, id)| assignment.network.get_firm(id)).collect();
    firms.sort_unstable();
    (firms.is_sorted_by(|left, right| left < right) && description.info.position == position)
        .then_some(())?;
    let fingerprint = assignment.compute_fingerprint(description_bytes);
    let find_entry = |&(_, dealer): &_| {
        readers.find(dealer, NEW_SEAT_STREAM, position)?.strip_prefix(&fingerprint)
    };
    let entries: ArrayVec<_, THRESHOLD> = dealers.iter().map(find_entry).collect::<Option<_>>()?;
    // An honest dealer has now confirmed the length. The mask follows the elements.
    let mut sums = vec![Extension::ZERO; description.len() + 1];
    entries.into_iter().try_for_each(|entry| add_elements(entry, &mut sums))?;
    let check_value = sums.pop()? + challenge.compute_product(0, &sums);
    Some(NewRow { description, old_holders, dealers, elements: sums, check_value })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_element_of_a_row_of_any_length_has_its_own_power() {
        let challenge = Challenge::new(Digest::compute("test", []), Vec::new());
        let rho = challenge.weights[0];
        for (offset, length) in [(0, 0), (5, 507), (0, 513), (5, 2000)] {
            let elements = Vec::from_iter((rho + Extension::ONE).powers().take(length));
            let powers = Vec::from_iter(rho.powers().skip(offset + 1).take(length));
            assert!(challenge.compute_product(offset, &elements) == dot(&elements, &powers));
        }
    }
}
