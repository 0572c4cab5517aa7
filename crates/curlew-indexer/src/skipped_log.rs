//! The part of its member's log that an empty gateway has skipped, so as to admit payments at once.
//!
//! A background import adds it to a table of its own. Until that ends, a lookup that finds no accepted attempt
//! needs the stored result of a [query](crate::subjects) to the ledger nodes. Without one it fails with
//! [`Unresolved`], so no caller can take a skipped payment for a new one.

mod windows;

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;

use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::segment::SegmentHeader;
use curlew_messages::segment_requests::SubjectQuery;
use curlew_rules::{DayStatus, MemberId, SettlementDate};
use curlew_segments::{History, Key, MemberLog, create_data_error};
use serde::{Deserialize, Serialize};

pub(crate) use self::windows::WINDOW_KEY;
use crate::backfill::complete_range;
use crate::index::{BatchRecord, Index, PaymentRow, Row, Table};
use crate::index_writer::{build_own_rows, load_batch};
use crate::log_rows::{LogProgress, SessionNonces};
use crate::subjects::Subject;

/// The key of [`SkippedLog`] in [`Table::Progress`].
pub(crate) const KEY: &[u8] = b"skipped-log";
/// In [`Table::Lookups`], it precedes a subject whose rows the table has.
const SUBJECT_PREFIX: u8 = 0;
/// There, it precedes the tag of a [`PaymentRow`].
const ROW_PREFIX: u8 = 1;
/// There, it precedes the first position of an orphaned batch. Other threads copy the records of batches from
/// the segments, so a field of the record could be overwritten.
const ORPHAN_PREFIX: u8 = 2;

/// The log up to the end of one segment, and the progress of its import.
#[derive(Serialize, Deserialize)]
pub struct SkippedLog {
    header: SegmentHeader,
    /// The oldest part that is imported, which is none or all unless release 0.4.0 has begun the import.
    progress: LogProgress,
}

impl Stored<'_> for SkippedLog {
    const FORMAT_VERSION: u8 = 1;
}

/// The error of a lookup that depends on the skipped log.
#[derive(Debug)]
pub struct Unresolved(pub Subject);

impl Unresolved {
    /// What clients are told.
    pub const REASON: &str =
        "the gateway is importing its earlier payments, and has not reached this one";

    /// Returns the subject that `error` asks for, if it is of this type.
    pub fn find_subject(error: &io::Error) -> Option<Subject> {
        Some(error.get_ref()?.downcast_ref::<Self>()?.0)
    }
}

impl std::fmt::Display for Unresolved {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(Self::REASON)
    }
}

impl std::error::Error for Unresolved {}

fn build_lookup_key(prefix: u8, tag: Tag) -> Vec<u8> {
    [&[prefix][..], &tag.0].concat()
}

fn build_orphan_key(first_position: u64) -> Vec<u8> {
    [&[ORPHAN_PREFIX][..], &first_position.to_be_bytes()].concat()
}

fn build_orphan_row(first_position: u64) -> Row {
    (Table::Lookups, build_orphan_key(first_position), Vec::new())
}

/// Returns whether the batch at `first_position` is orphaned by the chunk of `log` that settles it, which ends at
/// `height` or later.
fn find_orphaning(
    log: &MemberLog,
    history: &History,
    height: u64,
    first_position: u64,
) -> io::Result<bool> {
    for chunk in log.scan_chunks(history, height..u64::MAX) {
        let batch = chunk?.1.into_batches().find(|it| it.first_position == first_position);
        if let Some(batch) = batch.filter(|it| it.is_orphaned || it.result.is_some()) {
            return Ok(batch.is_orphaned);
        }
    }
    Err(create_data_error(format!("the member's log lacks the result of batch {first_position}")))
}

impl Index {
    /// Returns [`BatchOrigin::is_orphaned`](crate::index::BatchOrigin::is_orphaned) of the member's own `batch`, in
    /// which [`Self::get_attempt`] has found a transient refusal.
    pub fn is_orphaned(&self, batch: &BatchRecord) -> io::Result<bool> {
        match batch.origin {
            Some(origin) => Ok(origin.is_orphaned),
            None => {
                Ok(self.0.get(Table::Lookups, &build_orphan_key(batch.first_position))?.is_some())
            }
        }
    }

    /// Returns the skipped log while its import is unfinished.
    pub fn get_unimported_log(&self) -> io::Result<Option<SkippedLog>> {
        Ok(self.get_skipped_log()?.filter(|log| !log.is_imported()))
    }

    pub(crate) fn get_skipped_log(&self) -> io::Result<Option<SkippedLog>> {
        let Self(.., skips_no_log) = self;
        if skips_no_log.load(Ordering::Relaxed) {
            return Ok(None);
        }
        if let Some(log) = self.get_row(Table::Progress, KEY)? {
            return Ok(Some(log));
        }
        // Only an index without a block skips its log, and it writes that together with its cursor.
        let has_block = self.get_cursor()?.height > 0;
        let log = self.get_row(Table::Progress, KEY)?;
        skips_no_log.store(has_block && log.is_none(), Ordering::Relaxed);
        Ok(log)
    }

    /// Returns the latest attempt with `tag` in the skipped log, which is a tag of `subject`.
    pub(crate) fn get_skipped_attempt(
        &self,
        subject: Subject,
        tag: Tag,
    ) -> io::Result<Option<PaymentRow>> {
        match self.get_skipped_log()? {
            None => Ok(None),
            Some(log) if log.is_imported() => self.get_row(Table::SkippedPayments, &tag.0),
            Some(_) => match self.get_accepted_attempt(Table::SkippedPayments, tag)? {
                None => {
                    self.require_subject(subject)?;
                    self.get_row(Table::Lookups, &build_lookup_key(ROW_PREFIX, tag))
                }
                row => Ok(row),
            },
        }
    }

    /// Returns the attempt with `tag` in `table` if it is accepted, and so is the last of its id.
    fn get_accepted_attempt(&self, table: Table, tag: Tag) -> io::Result<Option<PaymentRow>> {
        let Some(row) = self.get_row::<PaymentRow>(table, &tag.0)? else { return Ok(None) };
        let state = self.get_batch(row.position)?.map(|batch| batch.get_state(row.position));
        Ok(state.and_then(|it| it.get_position()).map(|_| row))
    }

    /// Fails unless the index has every attempt of `subject`.
    pub(crate) fn require_subject(&self, subject: Subject) -> io::Result<()> {
        match self.get_unimported_log()?.is_none() || self.has_lookup(subject)? {
            true => Ok(()),
            false => Err(io::Error::other(Unresolved(subject))),
        }
    }

    fn has_lookup(&self, subject: Subject) -> io::Result<bool> {
        Ok(self.0.get(Table::Lookups, &build_lookup_key(SUBJECT_PREFIX, subject.0))?.is_some())
    }
}

impl SkippedLog {
    pub(crate) fn build_row(header: SegmentHeader) -> Row {
        Self { header, progress: LogProgress::default() }.to_row()
    }

    /// Whether a date that is not closed has a skipped transaction before `position`.
    pub fn has_open_date_before(&self, index: &Index, position: u64) -> io::Result<bool> {
        let (calendar, end) = (index.get_calendar()?, position.min(self.header.next_position));
        let ranges = index.list_date_ranges(SettlementDate(0), SettlementDate(u16::MAX))?;
        let is_open = |date| calendar.get_status(date) != DayStatus::Closed;
        Ok(index.get_date_range(None)?.is_some()
            || ranges.into_iter().any(|(date, range)| range.start < end && is_open(date)))
    }

    /// Removes from `subjects` those that need no query.
    pub fn retain_unresolved(index: &Index, subjects: &mut BTreeSet<Subject>) -> io::Result<()> {
        for subject in subjects.clone() {
            if index.get_accepted_attempt(Table::Payments, subject.0)?.is_some()
                || index.get_accepted_attempt(Table::SkippedPayments, subject.0)?.is_some()
                || index.has_lookup(subject)?
            {
                subjects.remove(&subject);
            }
        }
        Ok(())
    }

    /// Returns the query for the chunks of `subjects`.
    pub fn create_query(&self, subjects: &BTreeSet<Subject>) -> SubjectQuery {
        let subjects = subjects.iter().map(|subject| subject.0).collect();
        SubjectQuery { height: self.header.last_height, subjects }
    }

    /// Stores the attempts of `subjects` in the index of `member`. `heights` is the agreed reply to their query,
    /// and `history` includes the skipped log.
    pub fn store_lookups(
        index: &Index,
        member: MemberId,
        history: &History,
        subjects: &BTreeSet<Subject>,
        heights: &[u64],
    ) -> io::Result<()> {
        let create_marker =
            |it: &Subject| (Table::Lookups, build_lookup_key(SUBJECT_PREFIX, it.0), Vec::new());
        let mut rows = Vec::from_iter(subjects.iter().map(create_marker));
        if heights.is_empty() {
            return index.write(rows);
        }
        let log: MemberLog = history.require_value(Key::MemberLog(member))?;
        let nonces = SessionNonces::read(index, member)?;
        for &height in heights {
            let chunk = log.scan_chunks(history, height..height + 1).next().transpose()?;
            let (_, chunk) = chunk.ok_or_else(|| {
                create_data_error(format!("the member's log has no chunk at height {height}"))
            })?;
            for batch in chunk.into_batches() {
                let session = nonces.get_session(batch.session)?;
                for (position, transaction) in (batch.first_position..).zip(batch.transactions) {
                    if !subjects.contains(&Subject::from_transaction(&transaction)) {
                        continue;
                    }
                    if index.get_batch(position)?.is_none() {
                        complete_range(index, history, position..position + 1)?;
                    }
                    let record = load_batch(index, position)?;
                    if record.origin.is_none()
                        && record.get_state(position).is_transient_refusal()
                        && find_orphaning(&log, history, height, batch.first_position)?
                    {
                        rows.push(build_orphan_row(batch.first_position));
                    }
                    let own_rows =
                        Vec::from_iter(build_own_rows(session, position, &[transaction]));
                    rows.extend(own_rows.into_iter().map(|row| match row {
                        (Table::Payments, tag, value) => {
                            (Table::Lookups, [&[ROW_PREFIX][..], &tag].concat(), value)
                        }
                        row => row,
                    }));
                }
            }
        }
        index.write(rows)
    }

    fn is_imported(&self) -> bool {
        self.progress.height >= self.header.last_height
    }

    fn to_row(&self) -> Row {
        (Table::Progress, KEY.to_vec(), self.to_stored())
    }
}
