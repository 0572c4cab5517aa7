//! A new holder's check of its rows against the values of all participants.

use arrayvec::ArrayVec;
use curlew_crypto::parallel::map_in_parallel;
use curlew_crypto::{COMMITTEE_SIZE, Extension, Seat, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Inconsistency, RepairMode, Stored};
use curlew_messages::maintenance::{PositionSet, TOTALS_START};
use curlew_messages::{ACCEPTANCE_QUORUM, Committee};
use curlew_rules::Outcome;

use super::CHECK_ROUND;
use super::assignment::{Assignment, Seats};
use super::blame::Evidence;
use super::candidates::TaggedRow;
use super::stream::{Readers, decode_elements};
use super::values::{
    Challenge, NEW_VALUE_STREAM, NewRow, NewSeat, OLD_VALUE_STREAM, OldValues, VALUE_STREAM_COUNT,
};
use crate::auditor_set::AuditorSet;
use crate::cubic::{Fit, Points};
use crate::job::Job;
use crate::vault::Row;

/// What an old holder sent for a row.
pub(super) enum OldEntry {
    Values(OldValues),
    /// It says that it has no mask from this dealer.
    Complaint(AuditorId),
    /// Nothing valid.
    Missing,
}

pub(super) type OldEntries = ArrayVec<(Seat, AuditorId, OldEntry), COMMITTEE_SIZE>;

/// Returns the value at `index` of each entry.
pub(super) fn list_old_points(entries: &OldEntries, index: usize) -> Points {
    let get_value = |entry: &OldEntry| match entry {
        OldEntry::Values(values) => values.get(index).copied(),
        _ => None,
    };
    entries.iter().map(|(seat, _, entry)| (*seat, get_value(entry))).collect()
}

struct Checker<'a> {
    assignment: &'a Assignment<'a>,
    challenge: &'a Challenge,
    readers: Readers<'a, VALUE_STREAM_COUNT>,
    evidence: Evidence,
}

/// The rows that pass, and the positions that [`Stored`] lists.
#[derive(Default)]
struct CheckedRows {
    rows: Vec<Row>,
    failed: Vec<u64>,
    tagged_rows: Vec<TaggedRow>,
    unverified: Vec<u64>,
}

/// What remains to be shown after the check of the values. Any 4 old values fit a cubic, and so can
/// those of 3 honest holders and of 2 liars.
#[derive(Clone, Copy, Default)]
struct Assurance {
    /// Whether the new holders check the row's tags.
    needs_tags: bool,
    /// Whether the row moves even if it has no such check, or fails it. It is then marked as unverified.
    is_forced: bool,
    /// Whether fewer than 6 old holders took part, so that 2 liars leave fewer than 4 honest values.
    has_few_holders: bool,
}

/// Returns the rows that pass, those of them that need the tag check, the acknowledgement to post
/// once they are durable, and [`Evidence::list_inconsistent_holders`].
pub(super) async fn check_rows(
    job: &Job,
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    new_seats: Vec<Vec<NewSeat>>,
    mut evidence: Evidence,
) -> (Vec<Row>, Vec<TaggedRow>, Stored, Inconsistency) {
    let rows = new_seats
        .iter()
        .flatten()
        .filter_map(|seat| Some((seat.committee, seat.row.as_ref().ok()?)));
    let seats =
        rows.flat_map(|(committee, row)| row.old_holders.iter().copied().chain(committee.seats()));
    let peers: AuditorSet = seats.map(|(_, auditor)| auditor).collect();
    let senders =
        job.network.auditors().filter(|&id| peers.contains(id) && challenge.is_participant(id));
    let messages =
        job.receive_messages(CHECK_ROUND, senders, assignment.plan.receive_timeout_ms).await;
    let parts = map_in_parallel(new_seats, 1, |new_seats| {
        let (readers, evidence) = (Readers::new(&messages), Evidence::default());
        let mut checker = Checker { assignment, challenge, readers, evidence };
        (checker.check_seats(new_seats), checker.evidence)
    });
    let CheckedRows { mut rows, mut failed, mut tagged_rows, mut unverified } =
        CheckedRows::default();
    for (part, part_evidence) in parts {
        rows.extend(part.rows);
        failed.extend(part.failed);
        tagged_rows.extend(part.tagged_rows);
        unverified.extend(part.unverified);
        evidence.merge(part_evidence);
    }
    let tagged = tagged_rows.iter().map(|tagged| tagged.row.info.position).collect();
    let [failed, tagged, unverified] =
        [failed, tagged, unverified].map(|positions| PositionSet::from_ascending(&positions));
    let (inconsistent, blame) = (evidence.list_inconsistent_holders(), evidence.into_blame());
    (
        rows,
        tagged_rows,
        Stored { failed, tagged, unverified, blame, ..Stored::default() },
        inconsistent,
    )
}

impl Checker<'_> {
    fn check_seats(&mut self, new_seats: Vec<NewSeat>) -> CheckedRows {
        let mut part =
            CheckedRows { rows: Vec::with_capacity(new_seats.len()), ..CheckedRows::default() };
        for NewSeat { position, committee, row } in new_seats {
            let checked = match row {
                Ok(row) => self.check_row(committee, &row).map(|assurance| (row, assurance)),
                Err(senders) => {
                    // With fewer senders, the fault is that of a dealer that is not among them.
                    if senders.len() >= THRESHOLD {
                        self.evidence.record_incomplete_dealing(senders);
                    }
                    None
                }
            };
            let Some((mut new, assurance)) = checked else {
                part.failed.push(position);
                continue;
            };
            part.unverified.extend(assurance.is_forced.then_some(position));
            // Nobody knows the keys of the tags that a committee has computed.
            let has_secret_keys = assurance.needs_tags && position >= TOTALS_START;
            let is_uncorroborated = assurance.has_few_holders && !has_secret_keys;
            let row = new.take_row(self.assignment.generation, committee, is_uncorroborated);
            if assurance.needs_tags {
                let old_info = new.description.info;
                part.tagged_rows.push(TaggedRow { row: row.clone(), old_info });
            }
            part.rows.push(row);
        }
        part
    }

    fn check_row(&mut self, committee: Committee, row: &NewRow) -> Option<Assurance> {
        let old_holders = self.challenge.list_participants(row.old_holders.iter().copied());
        let new_holders = self.challenge.list_participants(committee.seats());
        // A dealer that missed the freeze has probably crashed, which is nobody's fault.
        if new_holders.len() < ACCEPTANCE_QUORUM
            || !row.dealers.iter().all(|dealer| old_holders.contains(dealer))
        {
            return None;
        }
        // Liars can delay an honest holder, and must not get a weaker check that way.
        if old_holders.len() < row.old_holders.len().min(ACCEPTANCE_QUORUM) {
            return None;
        }
        let entries = self.read_old_entries(row, &old_holders);
        let new_points = self.read_new_points(row, &new_holders);
        let (old_fit, new_fit) = (Fit::new(&list_old_points(&entries, 0)), Fit::new(&new_points));
        if !matches!(old_fit, Fit::Exact(_)) {
            self.evidence.examine_old_entries(
                &entries,
                &row.dealers,
                self.assignment.plan.is_diagnostic,
            );
        }
        let is_doubtful = |&(seat, value): &(Seat, Option<_>)| {
            value.is_none() || new_fit.get_outlier() == Some(seat)
        };
        for (_, &(_, auditor)) in
            new_points.iter().zip(&new_holders).filter(|(point, _)| is_doubtful(point))
        {
            self.evidence.record_new_outlier(auditor);
        }
        let secret = old_fit.get_secret(old_holders.len());
        let is_consistent = secret.is_some()
            && secret == new_fit.get_secret(new_holders.len())
            && new_fit
                .get_outlier()
                .is_none_or(|seat| committee.find_seat(self.assignment.auditor) != Some(seat));
        self.evidence
            .record_dealers(&row.dealers, is_consistent && matches!(new_fit, Fit::Exact(_)));
        is_consistent.then(|| self.get_assurance(row, old_holders.len()))?
    }

    fn get_assurance(&self, row: &NewRow, old_holder_count: usize) -> Option<Assurance> {
        let (info, repair_mode) = (&row.description.info, self.assignment.plan.repair_mode);
        let has_few_holders = old_holder_count < ACCEPTANCE_QUORUM;
        if !has_few_holders {
            return Some(Assurance::default());
        }
        // The totals of release 0.1.0 have no tags of their committee.
        let has_tags = info.position < TOTALS_START || row.description.record_length > 0;
        // If a valid tag fails, a holder lies, and the row waits for another one.
        let has_valid_tags = has_tags && info.outcome != Outcome::IllFormed && !info.is_unverified;
        // Two liars can put 5 values on another cubic, so only a row without valid tags skips their check.
        if old_holder_count > THRESHOLD
            && !has_valid_tags
            && self.assignment.list_ambiguous_holders(info).is_empty()
        {
            return Some(Assurance { has_few_holders, ..Assurance::default() });
        }
        let awaits_holder =
            old_holder_count == THRESHOLD && !self.assignment.has_only_four_holders(info);
        let is_forced = repair_mode == RepairMode::AssumeLoss || !has_valid_tags && !awaits_holder;
        let skips_wait = match repair_mode {
            RepairMode::Normal => false,
            RepairMode::CheckTags | RepairMode::AssumeLoss => true,
            RepairMode::CheckOmittedHolder => self.assignment.has_omitted_fifth_holder(info),
        };
        let needs_tags = has_tags && (!awaits_holder || skips_wait);
        (needs_tags || is_forced).then_some(Assurance { needs_tags, is_forced, has_few_holders })
    }

    fn read_old_entries(&mut self, row: &NewRow, holders: &Seats) -> OldEntries {
        let value_count = if self.assignment.plan.is_diagnostic { 1 + THRESHOLD } else { 1 };
        let read_entry = |&(seat, holder): &(Seat, AuditorId)| {
            let mut values: OldValues = std::iter::repeat_n(Extension::ZERO, value_count).collect();
            let entry =
                match self.readers.find(holder, OLD_VALUE_STREAM, row.description.info.position) {
                    Some(&[index]) if usize::from(index) < THRESHOLD => {
                        OldEntry::Complaint(row.dealers[usize::from(index)].1)
                    }
                    Some(bytes) if decode_elements(bytes, &mut values).is_some() => {
                        OldEntry::Values(values)
                    }
                    _ => OldEntry::Missing,
                };
            (seat, holder, entry)
        };
        holders.iter().map(read_entry).collect()
    }

    fn read_new_points(&mut self, row: &NewRow, holders: &Seats) -> Points {
        let read_point = |&(seat, holder): &(Seat, AuditorId)| {
            let entry = self.readers.find(holder, NEW_VALUE_STREAM, row.description.info.position);
            (seat, entry.and_then(|bytes| Extension::from_bytes(bytes.try_into().ok()?)))
        };
        holders.iter().map(read_point).collect()
    }
}
