//! The second round: old and new holders compute their check values from the frozen inputs.

use arrayvec::ArrayVec;
use curlew_crypto::parallel::{map_chunks_in_parallel, map_in_parallel};
use curlew_crypto::vector::dot;
use curlew_crypto::{Digest, Element, Extension, Seat, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Committee, codec};
use zeroize::Zeroizing;

use super::assignment::{Assignment, Dealers, Description, OldRow, Seats};
use super::dealing::{
    DEALING_STREAM_COUNT, DESCRIPTION_STREAM, Inputs, NEW_SEAT_STREAM, OLD_SEAT_STREAM, Seeds,
};
use super::stream::{Readers, Writers, add_elements, decode_elements};
use super::{CHECK_ROUND, THREAD_ROW_COUNT};
use crate::auditor_set::AuditorSet;
use crate::job::Job;
use crate::vault::{Provenance, Row, RowInfo};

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
    elements: Vec<Extension>,
    pub(super) check_value: Extension,
}

impl NewRow {
    /// Moves the shares into the row to stage. A second call returns a row without any.
    pub(super) fn take_row(
        &mut self,
        generation: u64,
        committee: Committee,
        is_uncorroborated: bool,
    ) -> Row {
        let Description { info, record_length, .. } = self.description;
        let provenance = match info.provenance {
            Provenance::FewHolders => Provenance::FewHolders,
            _ if is_uncorroborated => Provenance::Uncorroborated,
            _ => Provenance::Reshared,
        };
        let (mut record, holders) =
            (std::mem::take(&mut self.elements), Seat::ALL.into_iter().collect());
        let flow = record.split_off(record.len().min(record_length.into()));
        Row { info: RowInfo { generation, committee, holders, provenance, ..info }, record, flow }
    }
}

/// A new seat of this auditor.
pub(super) struct NewSeat {
    pub(super) position: u64,
    pub(super) committee: Committee,
    /// The row, or the auditors that sent anything for it.
    pub(super) row: Result<NewRow, Vec<AuditorId>>,
}

/// An old seat of this auditor.
pub(super) struct OldSeat {
    pub(super) position: u64,
    pub(super) holders: Seats,
    /// The error is the index of a dealer without a valid entry.
    pub(super) values: Result<OldValues, u8>,
}

/// The seats that one thread has computed, with their check values.
#[derive(Default)]
pub(super) struct Part {
    pub(super) old_seats: Vec<OldSeat>,
    pub(super) new_seats: Vec<NewSeat>,
}

/// Returns this auditor's check values and unchecked new rows.
pub(super) fn compute_values(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    inputs: Inputs,
    old_rows: Vec<OldRow>,
    new_seats: Vec<(u64, Committee)>,
) -> Vec<Part> {
    let (seeds, Inputs(messages)) = (Seeds::read(&inputs), inputs);
    let mut parts = map_chunks_in_parallel(old_rows, THREAD_ROW_COUNT, |rows| {
        let readers = &mut Readers::new(&messages);
        let old_seats = rows.into_iter().map(|old| OldSeat {
            values: compute_old_values(assignment, challenge, readers, &old),
            position: old.row.info.position,
            holders: old.holders,
        });
        Part { old_seats: old_seats.collect(), ..Part::default() }
    });
    parts.extend(map_chunks_in_parallel(new_seats, THREAD_ROW_COUNT, |seats| {
        let (readers, seeds) = (Readers::new(&messages), &seeds);
        let mut receiver =
            Receiver { assignment, challenge, readers, seeds, shares: <_>::default() };
        let new_seats = (seats.into_iter()).map(|(position, committee)| NewSeat {
            position,
            committee,
            row: receiver.receive_row(position),
        });
        Part { new_seats: new_seats.collect(), ..Part::default() }
    }));
    parts
}

/// Sends each check value to the new holders of its row.
pub(super) fn send_values(
    job: &Job,
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    parts: &[Part],
) {
    let writers =
        map_in_parallel(parts.iter().collect(), 1, |it| write_values(assignment, challenge, it));
    Writers::send_all(writers, job, CHECK_ROUND);
}

fn write_values(
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    Part { old_seats, new_seats }: &Part,
) -> Writers<VALUE_STREAM_COUNT> {
    let entry_counts =
        [old_seats.len(), new_seats.len()].map(|count| assignment.count_seats_per_receiver(count));
    let mut writers = Writers::new([], entry_counts);
    let mut push = |committee: Committee, stream, position, prefix: &[u8], values: &[Extension]| {
        for (_, receiver) in committee.seats().filter(|&(_, id)| challenge.is_participant(id)) {
            writers.push(receiver, stream, position, prefix, values);
        }
    };
    for &OldSeat { position, ref values, .. } in old_seats {
        let new_committee = assignment.get_new_committee(position);
        match *values {
            Ok(ref values) => push(new_committee, OLD_VALUE_STREAM, position, &[], values),
            Err(index) => push(new_committee, OLD_VALUE_STREAM, position, &[index], &[]),
        }
    }
    for &NewSeat { position, committee, ref row } in new_seats {
        // An empty entry still makes a message, which spares the others a timeout.
        let value = row.as_ref().map(|row| row.check_value).ok();
        push(committee, NEW_VALUE_STREAM, position, &[], value.as_slice());
    }
    writers
}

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

/// Adds up the dealings of new rows.
struct Receiver<'a> {
    assignment: &'a Assignment<'a>,
    challenge: &'a Challenge,
    readers: DealingReaders<'a>,
    seeds: &'a Seeds,
    /// The latest expansion of a seed.
    shares: Zeroizing<Vec<Element>>,
}

impl Receiver<'_> {
    /// Anyone can send a description. One counts only if the 4 dealers that it implies, of 4 distinct
    /// firms, all send its fingerprint. One of them is honest, so it is the true one.
    fn receive_row(&mut self, position: u64) -> Result<NewRow, Vec<AuditorId>> {
        let mut next_sender = AuditorId(0);
        while let Some((sender, bytes)) =
            self.readers.find_first(next_sender, DESCRIPTION_STREAM, position)
        {
            if let Some(row) = self.sum_dealings(position, bytes) {
                return Ok(row);
            }
            next_sender = AuditorId(sender.0 + 1);
        }
        let holders = self.assignment.plan.holders.iter().copied();
        Err(holders
            .filter(|&id| self.readers.find(id, NEW_SEAT_STREAM, position).is_some())
            .collect())
    }

    fn sum_dealings(&mut self, position: u64, description_bytes: &[u8]) -> Option<NewRow> {
        let description: Description = codec::decode(description_bytes).ok()?;
        let (old_holders, dealers) = self.assignment.find_dealers(&description.info)?;
        let mut firms = dealers.map(|(_, id)| self.assignment.network.get_firm(id));
        firms.sort_unstable();
        (firms.is_sorted_by(|left, right| left < right) && description.info.position == position)
            .then_some(())?;
        let fingerprint = self.assignment.compute_fingerprint(description_bytes);
        let mut entries = [&[][..]; THRESHOLD];
        for (entry, (_, dealer)) in entries.iter_mut().zip(dealers) {
            let bytes = self.readers.find(dealer, NEW_SEAT_STREAM, position)?;
            *entry = bytes.strip_prefix(&fingerprint)?;
        }
        // An honest dealer has now confirmed the length. The mask follows the elements.
        let mut sums = vec![Extension::ZERO; description.len() + 1];
        for (entry, (_, dealer)) in entries.into_iter().zip(dealers) {
            match entry.len() < size_of::<Extension>() {
                true => self.add_seeded_shares(dealer, position, entry, &mut sums)?,
                false => add_elements(entry, &mut sums)?,
            }
        }
        let check_value = sums.pop()? + self.challenge.compute_product(0, &sums);
        Some(NewRow { description, old_holders, dealers, elements: sums, check_value })
    }

    /// Adds the shares from the seed of `dealer` to `sums`, if `entry` is their number.
    fn add_seeded_shares(
        &mut self,
        dealer: AuditorId,
        position: u64,
        entry: &[u8],
        sums: &mut [Extension],
    ) -> Option<()> {
        (codec::decode(entry).ok() == Some(sums.len())).then_some(())?;
        if self.shares.len() < 2 * sums.len() {
            self.shares = Zeroizing::new(vec![Element::ZERO; 2 * sums.len()]);
        }
        let shares = &mut Extension::from_words_mut(&mut self.shares)[..sums.len()];
        self.seeds.expand(dealer, position, shares)?;
        sums.iter_mut().zip(shares).for_each(|(sum, share)| *sum += *share);
        Some(())
    }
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
