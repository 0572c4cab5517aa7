//! The part of its member's log that a gateway with an empty or old disk has skipped, so as to admit payments at once.
//!
//! A background import adds it to a table of its own. Until that ends, a lookup that finds no accepted attempt
//! needs the stored result of a [query](crate::subjects) to the ledger nodes. Without one it fails with
//! [`Unresolved`], so no caller can take a skipped payment for a new one.
//!
//! The tables are written by different threads and in no common order, so the attempt with the highest position counts.

mod windows;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, slice};

use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::segment::SegmentHeader;
use curlew_messages::segment_requests::SubjectQuery;
use curlew_rules::{DayStatus, MemberId, SettlementDate};
use curlew_segments::{History, Key, MemberBatch, MemberLog, create_data_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::windows::WINDOW_KEY;
use crate::backfill::complete_range;
use crate::index::{BatchRecord, Cursor, Index, PaymentRow, Row, Table};
use crate::index_writer::{build_own_rows, load_batch};
use crate::log_rows::{LogProgress, SessionNonces, build_batch_row};
use crate::subjects::Subject;

/// The key of [`SkippedLog`] in [`Table::Progress`].
pub(crate) const KEY: &[u8] = b"skipped-log";
/// The key of [`Gap`] there.
pub(crate) const GAP_KEY: &[u8] = b"skipped-log-gap";
/// In [`Table::Lookups`], it precedes a subject whose rows the table has. The value is the height of the query.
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
    /// The oldest part that is imported: what the disk had or release 0.4.0 has added, and in the end all.
    progress: LogProgress,
}

impl Stored<'_> for SkippedLog {
    const FORMAT_VERSION: u8 = 1;
}

/// What the index had when it skipped the log.
#[derive(Default, Serialize, Deserialize)]
struct Gap {
    /// It had every transaction of the member below this position.
    first_position: u64,
    /// The skipped blocks can have changed its unsettled batches below this position.
    cursor_position: u64,
}

impl Stored<'_> for Gap {
    const FORMAT_VERSION: u8 = 1;
}

/// What the threads of one index share about its skipped log.
#[derive(Default)]
pub(crate) struct SkipState {
    /// Set while the index has no skipped log, which saves a read in the lookup of each payment.
    pub(crate) has_no_log: AtomicBool,
    /// Held while the log's row is written, or `has_no_log` is set.
    lock: Mutex<()>,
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

/// Writes the record of the member's `batch` if `history` has its result. The gateway follows the unsettled batches
/// itself, and keeps more of those above the floor.
fn write_batch(
    index: &Index,
    member: MemberId,
    history: &History,
    batch: &MemberBatch,
) -> io::Result<()> {
    let start = batch.first_position;
    match batch.result.is_some() && start < index.get_coverage()?.get_floor().position {
        true => index.write(vec![build_batch_row(member, batch)]),
        false => complete_range(index, history, start..start + u64::from(batch.size)),
    }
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
        let Self(.., state) = self;
        if state.has_no_log.load(Ordering::Relaxed) {
            return Ok(None);
        }
        if let Some(log) = self.get_row(Table::Progress, KEY)? {
            return Ok(Some(log));
        }
        let _guard = state.lock.lock();
        let log = self.get_row(Table::Progress, KEY)?;
        state.has_no_log.store(log.is_none(), Ordering::Relaxed);
        Ok(log)
    }

    /// Writes `rows`, which advance the index from `start` to the end of `header` without the member's log in between.
    /// An unfinished import of an earlier skipped log becomes a part of the new one.
    pub(crate) fn skip_log(
        &self,
        start: &Cursor,
        header: SegmentHeader,
        mut rows: Vec<Row>,
    ) -> io::Result<()> {
        let Self(.., state) = self;
        let _guard = state.lock.lock();
        let earlier = self.get_row::<SkippedLog>(Table::Progress, KEY)?;
        let (progress, first_position) = match earlier.filter(|log| !log.is_imported()) {
            Some(log) => (log.progress, self.get_gap()?.first_position),
            None => {
                let oldest = start.unindexed_batches.front().map(|it| it.batch.first_position);
                let progress = LogProgress::from_height(start.get_indexed_height());
                (progress, oldest.unwrap_or(start.next_position))
            }
        };
        let (log, cursor_position) = (SkippedLog { header, progress }, start.next_position);
        let gap = Gap { first_position, cursor_position };
        rows.extend([log.to_row(), (Table::Progress, GAP_KEY.to_vec(), gap.to_stored())]);
        state.has_no_log.store(false, Ordering::Relaxed);
        self.write(rows)
    }

    fn get_gap(&self) -> io::Result<Gap> {
        Ok(self.get_row(Table::Progress, GAP_KEY)?.unwrap_or_default())
    }

    /// Fails unless the index has every attempt of `subject`.
    pub(crate) fn require_subject(&self, subject: Subject) -> io::Result<()> {
        match self.get_unimported_log()? {
            Some(log) if !log.has_lookup(self, subject)? => {
                Err(io::Error::other(Unresolved(subject)))
            }
            _ => Ok(()),
        }
    }
}

fn select_latest(rows: [Option<PaymentRow>; 2]) -> Option<PaymentRow> {
    rows.into_iter().flatten().max_by_key(|row| row.position)
}

impl SkippedLog {
    /// Returns the latest attempt with `tag`, which is a tag of `subject`, given its `row` in [`Table::Payments`].
    pub(crate) fn find_attempt(
        &self,
        index: &Index,
        subject: Subject,
        tag: Tag,
        row: Option<PaymentRow>,
    ) -> io::Result<Option<PaymentRow>> {
        if row.is_some_and(|row| row.position >= self.header.next_position) {
            return Ok(row);
        }
        let row = select_latest([row, index.get_row(Table::SkippedPayments, &tag.0)?]);
        if self.is_imported() || Self::is_final(index, row)? {
            Ok(row)
        } else if self.has_lookup(index, subject)? {
            let key = build_lookup_key(ROW_PREFIX, tag);
            Ok(select_latest([row, index.get_row(Table::Lookups, &key)?]))
        } else {
            Err(io::Error::other(Unresolved(subject)))
        }
    }

    /// Whether `row` is accepted, and so is the last of its id, and its batch is not outdated.
    fn is_final(index: &Index, row: Option<PaymentRow>) -> io::Result<bool> {
        let Some(PaymentRow { position, .. }) = row else { return Ok(false) };
        let Some(batch) = index.get_batch(position)? else { return Ok(false) };
        Ok(batch.get_state(position).get_position().is_some()
            && (batch.is_settled() || position >= index.get_gap()?.cursor_position))
    }

    fn has_lookup(&self, index: &Index, subject: Subject) -> io::Result<bool> {
        let height = index.0.get(Table::Lookups, &build_lookup_key(SUBJECT_PREFIX, subject.0))?;
        Ok(height.is_some_and(|it| it == self.header.last_height.to_be_bytes()))
    }

    /// Whether a date that is not closed can have a transaction before `position` that `index` has yet to import.
    pub fn has_open_date_before(&self, index: &Index, position: u64) -> io::Result<bool> {
        let start = index.get_gap()?.first_position;
        let end = position.min(self.get_unimported_end(index)?);
        let is_skipped = |range: &Range<u64>| range.start.max(start) < range.end.min(end);
        let calendar = index.get_calendar()?;
        let ranges = index.list_date_ranges(SettlementDate(0), SettlementDate(u16::MAX))?;
        let is_open = |date| calendar.get_status(date) != DayStatus::Closed;
        Ok(index.get_date_range(None)?.is_some_and(|range| is_skipped(&range))
            || ranges.into_iter().any(|(date, range)| is_skipped(&range) && is_open(date)))
    }

    /// Removes from `subjects` those that need no query.
    pub fn retain_unresolved(
        &self,
        index: &Index,
        subjects: &mut BTreeSet<Subject>,
    ) -> io::Result<()> {
        for subject @ Subject(tag) in subjects.clone() {
            let read_row = |table| index.get_row(table, &tag.0);
            let row =
                select_latest([read_row(Table::Payments)?, read_row(Table::SkippedPayments)?]);
            if Self::is_final(index, row)? || self.has_lookup(index, subject)? {
                subjects.remove(&subject);
            }
        }
        Ok(())
    }

    /// Returns the query for the chunks of `subjects`.
    pub fn create_query(&self, subjects: &[Subject]) -> SubjectQuery {
        let subjects = subjects.iter().map(|subject| subject.0).collect();
        SubjectQuery { height: self.header.last_height, subjects }
    }

    /// Stores the attempts of the subjects of `query` in the index of `member`. `heights` is the agreed reply, and
    /// `history` includes the skipped log.
    pub fn store_lookups(
        index: &Index,
        member: MemberId,
        history: &History,
        query: &SubjectQuery,
        heights: &[u64],
    ) -> io::Result<()> {
        let query_height = query.height.to_be_bytes();
        let create_marker =
            |&tag| (Table::Lookups, build_lookup_key(SUBJECT_PREFIX, tag), query_height.to_vec());
        let mut rows = Vec::from_iter(query.subjects.iter().map(create_marker));
        if heights.is_empty() {
            return index.write(rows);
        }
        let subjects = BTreeSet::from_iter(query.subjects.iter().copied().map(Subject));
        let log: MemberLog = history.require_value(Key::MemberLog(member))?;
        let nonces = SessionNonces::read(index, member)?;
        for &height in heights {
            let chunk = log.scan_chunks(history, height..height + 1).next().transpose()?;
            let (_, chunk) = chunk.ok_or_else(|| {
                create_data_error(format!("the member's log has no chunk at height {height}"))
            })?;
            for batch in chunk.into_batches() {
                let transactions = (batch.first_position..).zip(&batch.transactions);
                let selected = Vec::from_iter(
                    transactions.filter(|it| subjects.contains(&Subject::from_transaction(it.1))),
                );
                if selected.is_empty() {
                    continue;
                }
                if !index.get_batch(batch.first_position)?.is_some_and(|it| it.is_settled()) {
                    write_batch(index, member, history, &batch)?;
                }
                let record = load_batch(index, batch.first_position)?;
                if record.origin.is_none()
                    && selected.iter().any(|it| record.get_state(it.0).is_transient_refusal())
                    && find_orphaning(&log, history, height, batch.first_position)?
                {
                    rows.push(build_orphan_row(batch.first_position));
                }
                let session = nonces.get_session(batch.session)?;
                for (position, transaction) in selected {
                    let own_rows = build_own_rows(session, position, slice::from_ref(transaction));
                    rows.extend(own_rows.map(|row| match row {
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
