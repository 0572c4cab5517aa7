//! Applies ledger events to the index, through a cache of the unsettled batches.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use curlew_api::PaymentState;
use curlew_messages::block::{Batch, BatchTerms, CertifiedBlock, Event};
use curlew_messages::codec::Stored;
use curlew_messages::entry::TransactionRecord;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::day::{Calendar, WallTime};
use curlew_messages::maintenance::reaudit::Recording;
use curlew_messages::segment::SegmentEvent;
use curlew_messages::shards::{ReplicaId, ShardClaim};
use curlew_messages::void::Exclusions;
use curlew_messages::{IndexSet, Outcomes};
use curlew_rules::{BarReason, MemberId};
use curlew_segments::TaggedTransaction;

use crate::batch::Change;
use crate::date_ranges::DateRanges;
use crate::groups::GroupRow;
use crate::index::{
    BatchOrigin, BatchRecord, Cursor, Index, PaymentRow, RevisionRow, Row, SessionRow, Table,
    UnindexedBatch,
};
use crate::unsettled_batches::UnsettledBatches;
use crate::{SessionId, VoidEvents, days, holders, policy_versions, reaudits};

/// Applies ledger events to the index.
pub struct IndexWriter {
    index: Index,
    /// The position in the ledger up to which events are applied.
    pub cursor: Cursor,
    /// A record has about 900 bytes, and a removal shifts up to 11 values.
    cache: BTreeMap<u64, Box<BatchRecord>>,
    /// The records that have left `cache`, and that voids can still change.
    voidable_records: BTreeMap<u64, Box<BatchRecord>>,
    changed_batches: BTreeSet<u64>,
    unwritten_rows: Vec<Row>,
    /// The time of the current block, and the terms of its remaining batches.
    annotation: (Option<WallTime>, std::vec::IntoIter<BatchTerms>),
    date_ranges: DateRanges,
    /// Those of the blocks that were applied since the opening.
    pub void_events: VoidEvents,
}

impl IndexWriter {
    /// Resumes at the stored position of `index`.
    pub fn open(index: Index) -> io::Result<Self> {
        let batches = UnsettledBatches::read_records(&index)?;
        Self::open_with_batches(index, batches)
    }

    /// Like [`Self::open`], given the written records of the unsettled `batches`.
    pub(crate) fn open_with_batches(index: Index, batches: Vec<BatchRecord>) -> io::Result<Self> {
        let (changed_batches, unwritten_rows, annotation, date_ranges) = Default::default();
        let (voidable_records, cache) = (batches.into_iter())
            .map(|batch| (batch.first_position, Box::new(batch)))
            .partition(|(_, batch)| batch.has_all_verdicts());
        Ok(Self {
            cursor: index.get_cursor()?,
            index,
            cache,
            voidable_records,
            changed_batches,
            unwritten_rows,
            annotation,
            date_ranges,
            void_events: VoidEvents::default(),
        })
    }

    /// The index, without the changes that are not written.
    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Returns the state of the transaction at `position`, which is ordered. It never shows a verdict
    /// that is not yet in the index, from which listings are read.
    pub fn get_state(&self, position: u64) -> io::Result<PaymentState> {
        self.read_batch(position, |record| record.get_state(position))
    }

    /// Calls `read` with the written record of the batch that has the ordered `position`.
    pub fn read_batch<T>(
        &self,
        position: u64,
        read: impl FnOnce(&BatchRecord) -> T,
    ) -> io::Result<T> {
        let cached = self.cache.range(..=position).next_back().map(|(_, record)| record);
        let written =
            cached.filter(|record| !self.changed_batches.contains(&record.first_position));
        match written.filter(|record| record.positions().contains(&position)) {
            Some(record) => Ok(read(record)),
            None => Ok(read(&load_batch(&self.index, position)?)),
        }
    }

    /// Applies a `claim` of the gateway's own member.
    pub fn apply_own_claim(&mut self, claim: &ShardClaim) -> io::Result<()> {
        let Cursor { sessions, unclosed_batches, .. } = &mut self.cursor;
        sessions.open_session(claim.opening.session, claim.shards, claim.opening.nonce);
        let orphaned = unclosed_batches.iter().filter(|&(_, &it)| claim.orphans_session(it));
        for batch in Vec::from_iter(orphaned.map(|(&batch, _)| batch)) {
            self.orphan_batch(batch)?;
        }
        Ok(())
    }

    /// Records that the process of the open `batch` has failed.
    pub(crate) fn orphan_batch(&mut self, batch: u64) -> io::Result<()> {
        let origin = self.modify_batch(batch)?.origin.as_mut();
        origin.expect("the record of an open batch is from its block").is_orphaned = true;
        Ok(())
    }

    /// Adds the member's own `batch`, which the block at `height` orders. Without `records`, it joins
    /// [`Cursor::unindexed_batches`].
    pub fn add_own_batch(
        &mut self,
        height: u64,
        batch: &Batch,
        records: Option<&[TransactionRecord]>,
    ) {
        let session = self.cursor.sessions.get_session(ReplicaId::from_session(batch.session));
        let nonce = session.expect("a session opens before its batches").state;
        let session = SessionId { number: batch.session, nonce };
        self.cursor.unclosed_batches.insert(batch.first_position, batch.session);
        match records {
            Some(records) => self.add_records(session, batch, records),
            None => {
                let unindexed = UnindexedBatch { height, session, batch: batch.clone() };
                self.cursor.unindexed_batches.push_back(unindexed);
            }
        }
    }

    /// Points the payments of the member's own `batch` at their new positions.
    pub fn add_records(
        &mut self,
        session: SessionId,
        batch: &Batch,
        records: &[TransactionRecord],
    ) {
        let transactions = Vec::from_iter(TaggedTransaction::list_batch(batch, records));
        let Batch { member, first_position, barred, .. } = *batch;
        let rows = build_own_rows(session, first_position, &transactions)
            .chain(GroupRow::build_rows(member, session, first_position, &transactions, barred));
        self.unwritten_rows.extend(rows);
    }

    /// Applies one event of the next block.
    pub fn apply_event(
        &mut self,
        block: &CertifiedBlock,
        event: &Event,
    ) -> io::Result<Option<Change<'_>>> {
        let header = &block.result.header;
        let batch = match *event {
            Event::Ordered(ref batch) => {
                let terms = self.annotation.1.next().unwrap_or_default();
                self.date_ranges.add_batch(&self.index, batch, &terms, &mut self.unwritten_rows)?;
                let record = create_record(block, batch, self.annotation.0, terms);
                self.cache.insert(batch.first_position, Box::new(record));
                batch.first_position
            }
            Event::Annotated(ref annotation) => {
                self.annotation = (annotation.time, annotation.batches.clone().into_iter());
                return Ok(None);
            }
            Event::Skippable(_) => return Ok(None),
            Event::PolicyAdopted(ref adoption) => {
                self.unwritten_rows.push(policy_versions::build_row(adoption));
                return Ok(None);
            }
            Event::Closed { batch, .. } => {
                self.cursor.unclosed_batches.remove(&batch);
                batch
            }
            Event::Accepted { batch, .. }
            | Event::Voted { batch, .. }
            | Event::WrittenOff { batch, .. }
            | Event::Barred { batch, .. } => batch,
            Event::Settled { batch } => {
                self.release_batch(batch);
                return Ok(None);
            }
            Event::Voided { batch, indices } => {
                self.modify_voids(batch, |record| record.exclusions.voids.voided |= indices)?;
                return Ok(None);
            }
            Event::VoidWindowEnded { batch, voided } => {
                self.modify_voids(batch, |record| {
                    record.exclusions.voids.end_window(voided);
                    record.add_height(header.height);
                })?;
                return Ok(None);
            }
            Event::FalseVote { auditor, .. } => {
                *self.cursor.summary.false_vote_counts.entry(auditor).or_default() += 1;
                return Ok(None);
            }
            Event::SessionOpened(_) | Event::ShardsClaimed(_) => {
                let build_row =
                    |claim: ShardClaim| SessionRow::build_row(claim.opening, header.next_position);
                self.unwritten_rows.extend(event.get_claim().map(build_row));
                return Ok(None);
            }
            Event::Segment(SegmentEvent::Certified(ref segment)) => {
                let coverage = self.index.get_coverage()?.add_segment(**segment);
                self.unwritten_rows.push(coverage.to_row());
                // An import by release 0.4.0 can have skipped the events that settle a loaded batch.
                let settled = self.cache.range(..segment.header.max_floor.position);
                for batch in Vec::from_iter(settled.map(|(&batch, _)| batch)) {
                    self.release_batch(batch);
                }
                return Ok(None);
            }
            Event::Maintenance(_) | Event::Segment(SegmentEvent::Ended) => {
                return Ok(None);
            }
        };
        let record = self.modify_batch(batch)?;
        record.add_height(header.height);
        let accepted = event.get_acceptance().map(|(_, acceptance)| acceptance.indices);
        let mut indices = accepted.unwrap_or_default() - record.accepted;
        record.accepted |= indices;
        match event {
            Event::Closed { missing, .. } => {
                (record.is_closed, record.missing) = (true, missing.clone());
                indices |= (0..record.size).collect::<IndexSet>() - record.accepted;
            }
            &Event::Barred { reason, indices, .. } => {
                record.exclusions.barred.push((reason, indices))
            }
            Event::Voted { verdicts, .. } => indices = record.verdicts.merge(verdicts),
            &Event::WrittenOff { indices: lost, .. } => {
                // A verdict that the gateway has served stays final.
                indices = lost - record.verdicts.indices() - record.written_off;
                record.written_off |= indices;
            }
            _ => {}
        }
        Ok(Some(self.summarize_change(batch, indices)))
    }

    /// Removes `batch`, which has all its verdicts, from the cache.
    fn release_batch(&mut self, batch: u64) {
        let Some(record) = self.cache.remove(&batch) else { return };
        if self.changed_batches.remove(&batch) {
            self.unwritten_rows.push(record.to_row());
        }
        // The index lacks an unwritten row, and a void can follow in the same block.
        if record.exclusions.voids.terms.voidable {
            self.voidable_records.insert(batch, record);
        }
    }

    fn modify_voids(
        &mut self,
        batch: u64,
        modify: impl FnOnce(&mut BatchRecord),
    ) -> io::Result<()> {
        let was_cached = self.cache.contains_key(&batch);
        let record = self.modify_batch(batch)?;
        modify(record);
        // A cached batch can have counted verdicts that the ledger has yet to record and settle.
        if record.has_all_verdicts() && !was_cached {
            self.release_batch(batch);
        }
        Ok(())
    }

    /// Marks the transactions with `verdicts` as accepted. One of 4 voters is honest, and votes only
    /// on a transaction that the ledger has accepted or is certain to accept.
    pub fn add_acceptances(&mut self, batch: u64, verdicts: &Outcomes) -> Option<Change<'_>> {
        let record = self.cache.get_mut(&batch).filter(|record| !record.is_closed)?;
        let indices = verdicts.indices() - record.accepted;
        record.accepted |= indices;
        self.record_counted_change(batch, indices)
    }

    /// Adds the verdicts of accepted transactions that the gateway counted from the holders' votes.
    pub fn add_verdicts(&mut self, batch: u64, verdicts: &Outcomes) -> Option<Change<'_>> {
        let record = self.cache.get_mut(&batch)?;
        let indices = record.verdicts.merge(&verdicts.select(record.accepted - record.written_off));
        self.record_counted_change(batch, indices)
    }

    fn record_counted_change(&mut self, batch: u64, indices: IndexSet) -> Option<Change<'_>> {
        if indices.is_empty() {
            return None;
        }
        self.changed_batches.insert(batch);
        Some(self.summarize_change(batch, indices))
    }

    fn summarize_change(&mut self, batch: u64, indices: IndexSet) -> Change<'_> {
        let change = Change { record: &self.cache[&batch], indices };
        self.cursor.summary.record_change(&change);
        change
    }

    /// Applies `event`, which has `event_index` in `block`, to `calendar` and the next write.
    pub fn apply_maintenance_event(
        &mut self,
        calendar: &mut Calendar,
        block: &CertifiedBlock,
        event_index: usize,
        event: &MaintenanceEvent,
    ) -> io::Result<()> {
        if let Some(recording) = Recording::from_maintenance_event(event) {
            self.cursor.summary.record_reaudit(recording);
        }
        let rows = &mut self.unwritten_rows;
        rows.extend(days::apply_event(&self.index, calendar, block, event_index, event)?);
        rows.extend(super::totals::build_row(event));
        rows.extend(reaudits::build_row(block, event_index, event));
        rows.extend(holders::build_rows(&block.result.header, event_index, event));
        Ok(())
    }

    /// Stores `totals` with the next changes.
    pub fn set_open_totals(&mut self, totals: &crate::OpenTotals) {
        self.unwritten_rows.push((
            Table::Progress,
            crate::open_totals::KEY.to_vec(),
            totals.to_stored(),
        ));
    }

    /// Moves the cursor to `block`, whose events are applied.
    pub fn finish_block(&mut self, block: &CertifiedBlock) {
        let header = &block.result.header;
        self.void_events.apply_block(block);
        (self.cursor.height, self.cursor.beacon) = (header.height, Some(block.beacon()));
        if std::mem::replace(&mut self.cursor.next_position, header.next_position)
            != header.next_position
        {
            let batches =
                UnsettledBatches::new(self.list_unsettled_batches(), header.next_position);
            self.unwritten_rows.push(batches.to_row());
        }
        if let Some(policy) = header.policy.filter(|it| it.version != self.cursor.policy_version) {
            self.cursor.policy_version = policy.version;
            let key = policy.version.to_be_bytes().to_vec();
            self.unwritten_rows.push((Table::Policies, key, policy.to_stored()));
        }
    }

    /// Returns the batches that are open or lack a verdict, and some whose settlement is imminent.
    pub fn list_unsettled_batches(&self) -> impl Iterator<Item = &BatchRecord> {
        self.cache.values().map(Box::as_ref)
    }

    /// Returns the batches that are not closed.
    pub(crate) fn list_unclosed_batches(&self) -> impl Iterator<Item = &BatchRecord> {
        self.list_unsettled_batches().filter(|record| !record.is_closed)
    }

    /// Returns the smallest part of `positions` that covers those in batches that are not closed.
    pub fn find_open_positions(&self, positions: Range<u64>) -> Option<Range<u64>> {
        (self.list_unclosed_batches().map(BatchRecord::positions))
            .map(|open| open.start.max(positions.start)..open.end.min(positions.end))
            .filter(|open| !open.is_empty())
            .reduce(|first, last| first.start..last.end)
    }

    /// Returns the highest position that is neither accepted nor refused.
    pub fn get_last_undecided_position(&self) -> Option<u64> {
        self.cache.values().rev().filter(|record| !record.is_closed).find_map(|record| {
            record
                .positions()
                .rfind(|&position| record.get_state(position) == PaymentState::Pending)
        })
    }

    /// Returns the highest accepted position without a verdict for which `is_selected` holds, given its sender.
    pub fn find_last_pending_position(
        &self,
        is_selected: impl Fn(MemberId, u64) -> bool,
    ) -> Option<u64> {
        self.cache.values().rev().find_map(|record| {
            let pending = record.accepted
                - record.statements
                - record.verdicts.indices()
                - record.written_off;
            let positions = pending.iter().map(|index| record.first_position + index as u64);
            positions.last().filter(|&position| is_selected(record.member, position))
        })
    }

    /// Writes every change together with the cursor.
    pub fn write_changes(&mut self) -> io::Result<()> {
        let mut rows = std::mem::take(&mut self.unwritten_rows);
        let changed_batches = std::mem::take(&mut self.changed_batches);
        rows.extend(changed_batches.iter().map(|batch| self.cache[batch].to_row()));
        rows.push(self.cursor.to_row());
        self.index.write(rows)
    }

    /// Whether any change is not written to the index.
    pub fn has_changes(&self) -> bool {
        !self.changed_batches.is_empty()
    }

    /// Returns the record of `batch`, and marks it as changed.
    fn modify_batch(&mut self, batch: u64) -> io::Result<&mut BatchRecord> {
        let record = match self.cache.entry(batch) {
            Entry::Occupied(cached) => cached.into_mut(),
            Entry::Vacant(vacant) => match self.voidable_records.remove(&batch) {
                Some(record) => vacant.insert(record),
                None => vacant.insert(Box::new(load_batch(&self.index, batch)?)),
            },
        };
        self.changed_batches.insert(batch);
        Ok(record)
    }
}

fn create_payment_row(
    session: SessionId,
    position: u64,
    transaction: &TaggedTransaction,
) -> PaymentRow {
    let TaggedTransaction { content_tag, terms, sequence, .. } = *transaction;
    PaymentRow { content_tag, position, settlement_date: terms.settlement_date, session, sequence }
}

/// Returns the rows of the member's own `transactions` from `first_position` on, by id tag, content tag and
/// revision. A refusal can free a payment id, and no other content overwrites the row under the content tag.
pub(crate) fn build_own_rows(
    session: SessionId,
    first_position: u64,
    transactions: &[TaggedTransaction],
) -> impl Iterator<Item = Row> {
    (first_position..).zip(transactions).flat_map(move |(position, transaction)| {
        let row = create_payment_row(session, position, transaction);
        let rows = [transaction.id_tag, transaction.content_tag].map(|tag| row.to_row(tag));
        rows.into_iter().chain(RevisionRow::build_row(transaction.terms))
    })
}

fn create_record(
    block: &CertifiedBlock,
    batch: &Batch,
    time: Option<WallTime>,
    terms: BatchTerms,
) -> BatchRecord {
    let header = &block.result.header;
    BatchRecord {
        first_position: batch.first_position,
        size: batch.size(),
        member: batch.member,
        origin: Some(BatchOrigin { session: batch.session, is_orphaned: false }),
        policy_version: header.policy.map_or(0, |policy| policy.version),
        beacon: block.beacon(),
        roster_version: header.roster.version,
        lane: curlew_messages::get_lane(batch.first_position, header.next_position),
        suspended: header.suspended.clone(),
        heights: Vec::new(),
        is_from_segment: false,
        statements: batch.statements,
        exclusions: Exclusions {
            barred: Vec::from_iter(
                (!batch.barred.is_empty()).then_some((BarReason::DayClosed, batch.barred)),
            ),
            voids: batch.void_terms().into(),
        },
        accepted: IndexSet::default(),
        is_closed: false,
        missing: Vec::new(),
        verdicts: Outcomes::default(),
        written_off: IndexSet::default(),
        time,
        terms,
        commitment_root: Some(batch.commitment_root),
    }
}

pub(crate) fn load_batch(index: &Index, position: u64) -> io::Result<BatchRecord> {
    let message = || format!("the index lacks the batch of ordered position {position}");
    index.get_batch(position)?.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message()))
}
