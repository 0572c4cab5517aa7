//! Advances a gateway's index to the end of a certified segment, without the blocks in between.
//!
//! It downloads the state rows, the summary, and the member's own sessions and log. Each blob is checked against a
//! digest under the certified header, so no ledger node can change or leave out a payment. The log only
//! grows, so an import continues from where an interrupted one has left it, also from a later segment.

use std::io;

use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::segment::{BlobId, CertifiedSegment};
use curlew_messages::segment_requests::MAX_BLOB_COUNT;
use curlew_rules::MemberId;
use curlew_segments::{Key, MemberChunk, MemberLog, TreeCursor, create_data_error, parse_value};

use crate::Coverage;
use crate::coverage::{IMPORT_PROGRESS_KEY, RowKind};
use crate::index::{Cursor, Index, Row, Table};
use crate::log_rows::{LogProgress, SessionNonces, build_batch_row};
use crate::replay::{CurrentSessions, IndexSummary};
use crate::unsettled_batches::UnsettledBatches;

/// What the cursor reads.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    StateRows,
    /// Only the member's own, since another member can open any number.
    Sessions,
    Summary,
    LogHead,
    Log,
    Finished,
    /// The index has a session that the ledger has not, so it is of another ledger.
    Foreign,
}

/// One download. Its rows are ahead of the index's cursor until it is finished, so a start that finds
/// [`Coverage::is_importing`] needs another one.
pub struct Import {
    index: Index,
    member: MemberId,
    segment: CertifiedSegment,
    /// The index's cursor before the import.
    start: Cursor,
    phase: Phase,
    cursor: TreeCursor,
    summary: Option<IndexSummary>,
    log: MemberLog,
    nonces: SessionNonces,
    progress: LogProgress,
    /// Whether the log is left to a [background import](crate::skipped_log).
    pub skips_log: bool,
}

impl Import {
    /// Starts to import `segment` into the `index` of `member`.
    pub fn start(index: Index, member: MemberId, segment: CertifiedSegment) -> io::Result<Self> {
        let coverage = index.get_coverage()?.add_segment(segment);
        let coverage = Coverage { imported: Some(segment.header), is_importing: true, ..coverage };
        index.write(vec![coverage.to_row()])?;
        let start = index.get_cursor()?;
        let heights = start.get_indexed_height() + 1..=segment.header.last_height;
        let progress = index.get_row::<LogProgress>(Table::Progress, IMPORT_PROGRESS_KEY)?;
        let progress = progress.filter(|it| heights.contains(&it.height)).unwrap_or_default();
        Ok(Self {
            start,
            index,
            member,
            segment,
            phase: Phase::StateRows,
            cursor: TreeCursor::new(segment.header.tree_root, Key::get_state_range()),
            summary: None,
            log: MemberLog::default(),
            nonces: SessionNonces::default(),
            progress,
            skips_log: false,
        })
    }

    /// Returns the number of positions between the index and the end of the segment.
    pub fn count_missing_positions(&self) -> u64 {
        self.segment.header.next_position.saturating_sub(self.start.next_position)
    }

    /// Whether the index has no row of a payment.
    pub fn is_index_empty(&self) -> bool {
        self.start.height == 0 && self.progress.height == 0
    }

    /// Whether the index is at the segment's last block.
    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// Whether the index has turned out to be of another ledger.
    pub fn is_foreign(&self) -> bool {
        self.phase == Phase::Foreign
    }

    /// Returns the next blobs to download.
    pub fn list_missing_blobs(&self) -> Vec<BlobId> {
        self.cursor.list_missing_blobs(MAX_BLOB_COUNT)
    }

    /// Takes the verified `contents` of a prefix of [`Self::list_missing_blobs`].
    pub fn add_blobs(&mut self, contents: Vec<Bytes>) -> io::Result<()> {
        self.cursor.add_blobs(contents)?;
        while let Some((key, value)) = self.cursor.poll_value() {
            match self.phase {
                Phase::StateRows | Phase::Sessions => {
                    self.index.write(vec![decode_row(&key, value)?])?
                }
                Phase::Summary => self.summary = Some(parse_value(&value)?),
                Phase::LogHead => self.log = parse_value(&value)?,
                _ => self
                    .write_chunk(MemberLog::parse_height(&key)?, MemberChunk::from_blob(&value)?)?,
            }
        }
        if self.cursor.is_finished() { self.start_next_phase() } else { Ok(()) }
    }

    fn start_next_phase(&mut self) -> io::Result<()> {
        let root = self.segment.header.tree_root;
        let create_lookup = |key: Key<'_>| TreeCursor::new(root, key.to_exact_range());
        let log_cursor =
            self.log.create_cursor(self.start.get_indexed_height().max(self.progress.height));
        match (self.phase, log_cursor) {
            (Phase::StateRows, _) => {
                let [start, end] = [&[][..], &[u8::MAX; size_of::<u64>() + 1]].map(|number| {
                    Key::BulkRow(Table::Sessions as u8, &[&[self.member.0], number].concat())
                        .to_bytes()
                });
                (self.phase, self.cursor) = (Phase::Sessions, TreeCursor::new(root, start..end));
            }
            (Phase::Sessions, _) if !self.load_sessions()? => self.phase = Phase::Foreign,
            (Phase::Sessions, _) => {
                (self.phase, self.cursor) = (Phase::Summary, create_lookup(Key::Summary))
            }
            (Phase::Summary, _) => {
                (self.phase, self.cursor) =
                    (Phase::LogHead, create_lookup(Key::MemberLog(self.member)));
            }
            (Phase::LogHead, Some(cursor)) if !self.skips_log => {
                (self.phase, self.cursor) = (Phase::Log, cursor)
            }
            (phase, log_cursor) => {
                self.write_cursor(phase == Phase::LogHead && log_cursor.is_some())?;
                self.phase = Phase::Finished;
            }
        }
        Ok(())
    }

    /// Reads the imported sessions, and returns whether they include those that the index had.
    fn load_sessions(&mut self) -> io::Result<bool> {
        self.nonces = SessionNonces::read(&self.index, self.member)?;
        let CurrentSessions(current) = CurrentSessions::read(&self.index, self.member)?;
        let is_on_ledger = |number: u64, nonce| {
            let latest =
                current.get_session(curlew_messages::shards::ReplicaId::from_session(number));
            latest.is_some_and(|it| it.number >= number)
                && self.nonces.0.get(&number) == Some(&nonce)
        };
        if !self.progress.session.is_some_and(|it| is_on_ledger(it.number, it.nonce)) {
            self.progress = LogProgress::default();
        }
        Ok(self.start.height > self.segment.header.last_height
            || self.start.sessions.iter().all(|it| is_on_ledger(it.number, it.state)))
    }

    fn write_chunk(&mut self, height: u64, chunk: MemberChunk) -> io::Result<()> {
        let mut rows = Vec::new();
        for batch in chunk.into_batches() {
            rows.push(build_batch_row(self.member, &batch));
            rows.extend(self.progress.add_batch(self.member, &self.nonces, batch)?);
        }
        self.progress.height = height;
        rows.push((Table::Progress, IMPORT_PROGRESS_KEY.to_vec(), self.progress.to_stored()));
        self.index.write(rows)
    }

    fn write_cursor(&mut self, has_skipped_log: bool) -> io::Result<()> {
        let summary =
            self.summary.take().ok_or_else(|| create_data_error("the segment has no summary"))?;
        let unclosed = (summary.unsettled_batches.iter())
            .filter(|batch| batch.member == self.member)
            .filter_map(|batch| Some((batch.first_position, batch.get_open_session()?)));
        let cursor = Cursor {
            sessions: CurrentSessions::read(&self.index, self.member)?.0,
            unclosed_batches: unclosed.collect(),
            ..summary.to_cursor(&self.segment.header)
        };
        let coverage = Coverage { is_importing: false, ..self.index.get_coverage()? };
        let mut rows = Vec::new();
        for batch in &summary.unsettled_batches {
            rows.push(batch.to_row());
            let barred = &batch.exclusions.barred;
            rows.extend(self.progress.build_group_rows(self.member, batch.first_position, barred));
        }
        let unsettled = UnsettledBatches::new(&summary.unsettled_batches, cursor.next_position);
        rows.extend([unsettled.to_row(), cursor.to_row(), coverage.to_row()]);
        match has_skipped_log {
            true => self.index.skip_log(&self.start, self.segment.header, rows),
            false => self.index.write(rows),
        }
    }
}

fn decode_row(key: &[u8], value: Bytes) -> io::Result<Row> {
    let row = Key::split_row_key(key).and_then(|(index, key)| {
        let mut tables = RowKind::STATE_TABLES.into_iter().chain([Table::Sessions]);
        let table = tables.find(|&table| table as u8 == index)?;
        Some((table, key.to_vec(), value.into()))
    });
    row.ok_or_else(|| create_data_error("a segment has a row of an unknown table"))
}
