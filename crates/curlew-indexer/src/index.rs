//! The gateway's index: the public state of every batch, and the position of each own payment.
//!
//! All of it follows from the ledger. It is written atomically but without waiting for the disk; a
//! gateway that loses a suffix of its writes, or all of them, follows the ledger from there again.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use curlew_crypto::Digest;
use curlew_messages::block::{Batch, PolicyId};
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{SessionOpening, SessionTable};
use curlew_rules::{Currency, MemberId, PublicTerms, SettlementDate, TransactionKind};
use curlew_segments::{History, parse_value};
use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::backlog::BacklogCache;
pub use crate::batch::{BatchOrigin, BatchRecord};
use crate::skipped_log::{SkipState, Unresolved};
use crate::subjects::Subject;
use crate::summary::Summary;

/// A key space of the index. Segments name a table by the index of its variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// The cursor, under [`CURSOR_KEY`], the first retained position, the positions of each date
    /// and the adoption of each policy.
    Progress,
    /// Batch records by their last position, big-endian.
    Batches,
    /// Payment rows by id tag.
    Payments,
    /// The member's ordered statement revisions, by date, currency and descending revision.
    Statements,
    /// The closed dates, the daily verdicts and the events of their certificates.
    Days,
    /// The progress of re-audits, and the events that recorded their verdicts.
    Reaudits,
    /// The commits of resharing, by segment of positions and then in ledger order.
    Moves,
    /// The losses and corruption of auditors, in ledger order.
    Losses,
    /// The sessions, by member and number.
    Sessions,
    /// The sessions that each of the member's groups has transactions of, by group and session.
    Groups,
    /// The id of each policy that a block names, by version.
    Policies,
    /// The ranges of positions that each commit of resharing has changed, in ledger order.
    MovedRanges,
    /// The same for each write-off.
    WrittenOffRanges,
    /// The payment rows of a [skipped log](crate::skipped_log).
    SkippedPayments,
    /// The results of the queries for the subjects in that log, and its orphaned batches.
    Lookups,
    /// The copy of all voided positions.
    VoidedPositions,
}

pub(crate) const CURSOR_KEY: &[u8] = b"cursor";

/// An insertion: the table, the key and the value.
pub type Row = (Table, Vec<u8>, Vec<u8>);

/// Keys with their values.
pub type Scan<'a> = Box<dyn Iterator<Item = io::Result<(Vec<u8>, Vec<u8>)>> + 'a>;

/// An ordered key-value store.
pub trait KeyValueStore: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// Performs the I/O of a [`Self::get`] that follows soon.
    fn prefetch(&self, _table: Table, _key: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Like [`Self::prefetch`], if the store can tell without I/O that it lacks `key`. Returns whether it can.
    fn prefetch_absence(&self, _table: Table, _key: &[u8]) -> bool {
        false
    }

    /// Returns the keys from `first_key` on with their values, in ascending order.
    fn scan(&self, table: Table, first_key: &[u8]) -> Scan<'_>;

    /// Inserts `rows` atomically, without a sync. A power loss or corruption may lose the latest calls, but
    /// none before one that it keeps, and a read never misses a row of a call that is kept.
    fn write(&self, rows: Vec<Row>) -> io::Result<()>;

    /// Starts to make every earlier write durable, without waiting for that. Returns the
    /// [`Self::get_durable_version`] from which they are durable.
    fn request_flush(&self) -> u64 {
        0
    }

    /// Starts to make every earlier write survive a kill of the process. Returns how long to wait for `_callback`,
    /// which follows that, or `None` if the caller need not wait.
    fn request_log_write(
        &self,
        _callback: Box<dyn FnOnce() + Send>,
    ) -> Option<std::time::Duration> {
        None
    }

    /// Returns a number that increases with each completed flush.
    fn get_durable_version(&self) -> u64 {
        0
    }

    /// Returns the latest segment's history, if this store may read from segments.
    fn get_history(&self) -> io::Result<Option<History>> {
        Ok(None)
    }

    /// Whether so many rows wait for the disk that further writes must be deferred.
    fn is_buffer_full(&self) -> bool {
        false
    }
}

/// How far the index has followed the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    /// The last block applied.
    pub height: u64,
    /// The beacon of the block at `height`.
    pub beacon: Option<Digest>,
    /// The first position after that block.
    pub next_position: u64,
    /// The version of the policy of that block, or 0.
    pub policy_version: u64,
    /// The member's current sessions, with their nonces.
    pub sessions: SessionTable<Tag>,
    /// The batches of the member's other replicas whose records the index lacks, in ledger order.
    pub unindexed_batches: VecDeque<UnindexedBatch>,
    /// The member's batches that are not closed, with their sessions.
    pub unclosed_batches: BTreeMap<u64, u64>,
    /// The totals up to `height`.
    pub summary: Summary,
}

impl Stored<'_> for Cursor {
    const FORMAT_VERSION: u8 = 2;

    fn estimate_length(&self) -> usize {
        1024
    }
}

/// A batch of the member whose payment rows are not written yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnindexedBatch {
    /// The block that ordered it.
    pub height: u64,
    /// The session of its submissions.
    pub session: SessionId,
    /// What its records are verified with.
    pub batch: Batch,
}

/// A session that the ledger has opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionRow {
    /// The member of the gateway.
    pub member: MemberId,
    /// The number and the nonce.
    pub id: SessionId,
    /// The first position after the block of the opening.
    pub first_position: u64,
}

impl Stored<'_> for SessionRow {
    const FORMAT_VERSION: u8 = 2;
}

impl SessionRow {
    pub(crate) fn build_row(opening: SessionOpening, first_position: u64) -> Row {
        let SessionOpening { member, session: number, nonce } = opening;
        let row = Self { member, id: SessionId { number, nonce }, first_position };
        (Table::Sessions, Self::build_key(member, number), row.to_stored())
    }

    fn build_key(member: MemberId, number: u64) -> Vec<u8> {
        [&[member.0][..], &number.to_be_bytes()].concat()
    }
}

/// The latest ordered attempt of one payment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PaymentRow {
    /// The tag of the payment's content.
    pub content_tag: Tag,
    /// The attempt's position.
    pub position: u64,
    /// The payment's settlement date.
    pub settlement_date: SettlementDate,
    /// The session of its submission.
    pub session: SessionId,
    /// The sequence number of its submission.
    pub sequence: u64,
}

impl Stored<'_> for PaymentRow {
    const FORMAT_VERSION: u8 = 1;

    fn estimate_length(&self) -> usize {
        size_of::<Self>()
    }
}

/// A revision of a statement of which the ledger has ordered a part.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RevisionRow {
    subject: (SettlementDate, Currency),
    revision: u16,
}

impl Stored<'_> for RevisionRow {
    const FORMAT_VERSION: u8 = 1;
}

impl RevisionRow {
    /// Returns the row of a transaction with `terms`, unless it is a payment.
    pub(crate) fn build_row(terms: PublicTerms) -> Option<Row> {
        let TransactionKind::Statement { revision, .. } = terms.kind else { return None };
        let row = Self { subject: (terms.settlement_date, terms.currency), revision };
        Some((Table::Statements, row.to_key(), row.to_stored()))
    }

    fn to_key(self) -> Vec<u8> {
        let (date, currency) = self.subject;
        [&date.0.to_be_bytes()[..], &currency.0, &(!self.revision).to_be_bytes()].concat()
    }
}

impl Cursor {
    /// Returns the last block up to which the index has every record of the member.
    pub fn get_indexed_height(&self) -> u64 {
        self.unindexed_batches.front().map_or(self.height, |oldest| oldest.height - 1)
    }

    pub(crate) fn to_row(&self) -> Row {
        (Table::Progress, CURSOR_KEY.to_vec(), self.to_stored())
    }
}

impl BatchRecord {
    pub(crate) fn to_row(&self) -> Row {
        let last_position = self.positions().end - 1;
        (Table::Batches, last_position.to_be_bytes().to_vec(), self.to_stored())
    }
}

impl PaymentRow {
    pub(crate) fn to_row(self, id_tag: Tag) -> Row {
        (Table::Payments, id_tag.0.to_vec(), self.to_stored())
    }
}

/// Typed access to the store. Any thread can read while the gateway writes.
#[derive(Clone)]
pub struct Index(
    pub(crate) Arc<dyn KeyValueStore>,
    pub(crate) Arc<BacklogCache>,
    pub(crate) Arc<SkipState>,
);

impl Index {
    /// Wraps `store`.
    pub fn new(store: Arc<dyn KeyValueStore>) -> Self {
        Self(store, Arc::default(), Arc::default())
    }

    /// Returns the latest ordered attempt of the payment with `id_tag`.
    pub fn get_payment(&self, id_tag: Tag) -> io::Result<Option<PaymentRow>> {
        self.get_attempt(Subject(id_tag), id_tag)
    }

    /// Like [`Self::get_payment`], but it returns `None` for an unresolved subject too.
    pub fn get_resolved_payment(&self, id_tag: Tag) -> io::Result<Option<PaymentRow>> {
        match self.get_payment(id_tag) {
            Err(error) if Unresolved::find_subject(&error).is_some() => Ok(None),
            result => result,
        }
    }

    /// Returns the latest ordered attempt with `tag`, which is an id tag or a content tag of `subject`. It can fail
    /// with [`Unresolved`].
    pub fn get_attempt(&self, subject: Subject, tag: Tag) -> io::Result<Option<PaymentRow>> {
        let row = self.get_row(Table::Payments, &tag.0)?;
        match self.get_skipped_log()? {
            Some(log) => log.find_attempt(self, subject, tag, row),
            None => Ok(row),
        }
    }

    /// Performs the I/O of the gateway's lookups of the payments with `id_tags`, so that its state
    /// machine does not wait for the disk.
    pub fn prefetch_payments(&self, id_tags: &[Tag]) -> io::Result<()> {
        let (mut prefetched_positions, has_skipped_log) = (0..0, self.get_skipped_log()?.is_some());
        for &id_tag in id_tags {
            self.0.prefetch(Table::Payments, &id_tag.0)?;
            if has_skipped_log {
                self.0.prefetch(Table::SkippedPayments, &id_tag.0)?;
            }
            if let Some(row) = self.get_resolved_payment(id_tag)?
                && !prefetched_positions.contains(&row.position)
                && let Some(batch) = self.get_batch(row.position)?
            {
                prefetched_positions = batch.positions();
            }
        }
        Ok(())
    }

    /// Returns whether `id_tag` is new and needs no [`Self::prefetch_payments`]. It performs no I/O.
    pub fn prefetch_new_payment(&self, id_tag: Tag) -> bool {
        let Self(store, _, skip_state) = self;
        store.prefetch_absence(Table::Payments, &id_tag.0)
            && (skip_state.has_no_log.load(Ordering::Relaxed)
                || store.prefetch_absence(Table::SkippedPayments, &id_tag.0))
    }

    /// Returns the sessions of `member` from `first_number` on.
    pub fn scan_sessions(
        &self,
        member: MemberId,
        first_number: u64,
    ) -> impl Iterator<Item = io::Result<SessionRow>> {
        self.scan_rows::<SessionRow>(Table::Sessions, &SessionRow::build_key(member, first_number))
            .take_while(move |row| !row.as_ref().is_ok_and(|row| row.member != member))
    }

    /// Returns the batch that contains `position`.
    pub fn get_batch(&self, position: u64) -> io::Result<Option<BatchRecord>> {
        let batch = self.scan_batches(position).next().transpose()?;
        Ok(batch.filter(|batch| batch.positions().contains(&position)))
    }

    /// Returns the batches in ledger order, from the first that ends at or after `position`.
    pub fn scan_batches(&self, position: u64) -> impl Iterator<Item = io::Result<BatchRecord>> {
        self.scan_rows(Table::Batches, &position.to_be_bytes())
    }

    /// Returns the highest revision of the member's statement of which a part is ordered.
    pub fn get_latest_revision(
        &self,
        date: SettlementDate,
        currency: Currency,
    ) -> io::Result<Option<u16>> {
        self.require_subject(Subject::from_statement(date, currency))?;
        let highest = RevisionRow { subject: (date, currency), revision: u16::MAX };
        let row = self
            .scan_rows::<RevisionRow>(Table::Statements, &highest.to_key())
            .next()
            .transpose()?;
        Ok(row.filter(|row| row.subject == highest.subject).map(|row| row.revision))
    }

    /// Returns the policy with the lowest version that is at least `version`. A version that was
    /// replaced within its first block is in no index.
    pub fn find_policy(&self, version: u64) -> io::Result<Option<PolicyId>> {
        self.scan_rows(Table::Policies, &version.to_be_bytes()).next().transpose()
    }

    pub(crate) fn get_cursor(&self) -> io::Result<Cursor> {
        Ok(self.get_row(Table::Progress, CURSOR_KEY)?.unwrap_or_default())
    }

    /// Reads and decodes one row.
    pub fn get_row<T: for<'a> Stored<'a>>(
        &self,
        table: Table,
        key: &[u8],
    ) -> io::Result<Option<T>> {
        self.0.get(table, key)?.as_deref().map(parse_value).transpose()
    }

    /// Reads and decodes consecutive rows.
    pub fn scan_rows<'s, T: for<'a> Stored<'a>>(
        &'s self,
        table: Table,
        first_key: &[u8],
    ) -> impl Iterator<Item = io::Result<T>> + use<'s, T> {
        self.0.scan(table, first_key).map(|entry| parse_value(&entry?.1))
    }

    /// Whether the store must be flushed before further writes.
    pub fn is_buffer_full(&self) -> bool {
        self.0.is_buffer_full()
    }

    /// Has the earlier writes flushed soon, and does not wait for that. Returns the
    /// [`Self::get_durable_version`] from which they are durable.
    pub fn request_flush(&self) -> u64 {
        self.0.request_flush()
    }

    /// See [`KeyValueStore::request_log_write`].
    pub fn request_log_write(
        &self,
        callback: Box<dyn FnOnce() + Send>,
    ) -> Option<std::time::Duration> {
        self.0.request_log_write(callback)
    }

    /// Returns a number that increases with each completed flush.
    pub fn get_durable_version(&self) -> u64 {
        self.0.get_durable_version()
    }

    pub(crate) fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.0.write(rows)
    }
}
