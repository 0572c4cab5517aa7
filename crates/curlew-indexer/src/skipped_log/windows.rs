//! The background import of a skipped log, which starts with the newest payments.
//!
//! Those get nearly all lookups and advices, and a query for one shows its position to the ledger nodes. The log can be
//! read only in ascending order, so the import takes *windows* of blocks, each older and longer than the previous one.

use std::io;

use curlew_messages::codec::Stored;
use curlew_messages::segment::SegmentHeader;
use curlew_rules::MemberId;
use curlew_segments::{History, Key, MemberBatch, MemberLog, parse_value};
use serde::{Deserialize, Serialize};

use super::{KEY, SkippedLog, build_orphan_row};
use crate::backfill::complete_range;
use crate::index::{Index, PaymentRow, Row, Table};
use crate::log_rows::{LogProgress, SessionNonces, build_batch_row};

/// The key of [`Window`] in [`Table::Progress`].
pub(crate) const WINDOW_KEY: &[u8] = b"skipped-log-window";
const MIN_WINDOW_BLOCK_COUNT: u64 = 64;

/// The chunks after `start_height` and up to `end_height`. All later ones are imported.
#[derive(Serialize, Deserialize)]
struct Window {
    /// The height of [`SkippedLog::progress`]. If release 0.4.0 advances that after a rollback, it overwrites later rows.
    base_height: u64,
    /// The last block of the skipped log, which a further skip replaces.
    last_height: u64,
    start_height: u64,
    end_height: u64,
    /// The later chunks have every skipped transaction from this position on.
    end_position: u64,
    /// The same once this window is imported, by the chunks so far.
    start_position: u64,
    progress: LogProgress,
}

impl Stored<'_> for Window {
    const FORMAT_VERSION: u8 = 1;
}

impl SkippedLog {
    fn create_window(&self, end_height: u64, end_position: u64) -> Window {
        let (base_height, last_height) = (self.progress.height, self.header.last_height);
        let block_count = (last_height - end_height).max(MIN_WINDOW_BLOCK_COUNT);
        let start_height = end_height.saturating_sub(block_count).max(base_height);
        let (progress, start_position) = (LogProgress::from_height(start_height), end_position);
        Window {
            base_height,
            last_height,
            start_height,
            end_height,
            end_position,
            start_position,
            progress,
        }
    }

    fn read_window(&self, index: &Index) -> io::Result<Window> {
        let SegmentHeader { last_height, next_position, .. } = self.header;
        let window = index.get_row::<Window>(Table::Progress, WINDOW_KEY)?;
        let window = window
            .filter(|it| (it.base_height, it.last_height) == (self.progress.height, last_height));
        Ok(window.unwrap_or_else(|| self.create_window(last_height, next_position)))
    }

    /// Returns the position from which `index` has every transaction of the member.
    pub(super) fn get_unimported_end(&self, index: &Index) -> io::Result<u64> {
        Ok(self.read_window(index)?.end_position)
    }

    /// Returns the number of blocks that the import into `index` has yet to cover.
    pub fn count_unimported_blocks(&self, index: &Index) -> io::Result<u64> {
        let Window { base_height, start_height, end_height, progress, .. } =
            self.read_window(index)?;
        Ok((start_height - base_height) + (end_height - progress.height))
    }

    /// Imports up to `max_chunk_count` further chunks into the index of `member`, from a `history` that includes
    /// them. Only one thread may call it.
    pub fn import_chunks(
        mut self,
        index: &Index,
        member: MemberId,
        history: &History,
        max_chunk_count: usize,
    ) -> io::Result<()> {
        let log: MemberLog = history.require_value(Key::MemberLog(member))?;
        let nonces = SessionNonces::read(index, member)?;
        let floor_position = index.get_coverage()?.get_floor().position;
        let scan_window =
            |it: &Window| log.scan_chunks(history, it.progress.height + 1..it.end_height + 1);
        let mut window = self.read_window(index)?;
        let mut chunks = scan_window(&window);
        for _ in 0..max_chunk_count {
            let mut rows = Vec::new();
            let chunk = chunks.next().transpose()?;
            window.progress.height = chunk.as_ref().map_or(window.end_height, |it| it.0);
            for batch in chunk.into_iter().flat_map(|(_, chunk)| chunk.into_batches()) {
                let positions = batch.first_position..batch.first_position + u64::from(batch.size);
                // The gateway follows the unsettled batches itself, and keeps more of those above the floor.
                match batch.result {
                    Some(_) if positions.start < floor_position => {
                        rows.push(build_batch_row(member, &batch))
                    }
                    Some(_) => complete_range(index, history, positions)?,
                    None => {}
                }
                if !batch.transactions.is_empty() {
                    window.start_position = window.start_position.min(batch.first_position);
                }
                rows.extend(batch.is_orphaned.then(|| build_orphan_row(batch.first_position)));
                let is_accepted = is_fully_accepted(&batch);
                for row in window.progress.add_batch(member, &nonces, batch)? {
                    rows.extend(convert_row(index, row, is_accepted)?);
                }
            }
            if window.progress.height == window.end_height {
                rows.extend(build_unsettled_rows(&mut window.progress, index, member)?);
                window = self.create_window(window.start_height, window.start_position);
                chunks = scan_window(&window);
            }
            if window.end_height == window.base_height {
                rows.extend(build_unsettled_rows(&mut self.progress, index, member)?);
                self.progress.height = self.header.last_height;
                rows.push(self.to_row());
            }
            rows.push((Table::Progress, WINDOW_KEY.to_vec(), window.to_stored()));
            if !self.write_unless_replaced(index, rows)?
                || self.is_imported()
                || index.is_buffer_full()
            {
                break;
            }
        }
        Ok(())
    }

    /// Writes `rows` and returns `true`, unless the gateway has meanwhile skipped to a later segment.
    fn write_unless_replaced(&self, index: &Index, rows: Vec<Row>) -> io::Result<bool> {
        let _guard = index.2.lock.lock();
        let stored = index.get_row::<Self>(Table::Progress, KEY)?;
        if stored.is_none_or(|it| it.header != self.header) {
            return Ok(false);
        }
        index.write(rows).map(|()| true)
    }
}

fn is_fully_accepted(batch: &MemberBatch) -> bool {
    batch.result.as_ref().is_some_and(|it| it.accepted.len() == usize::from(batch.size))
}

/// Moves a payment's `row` to [`Table::SkippedPayments`], and drops it if that has a later attempt. None follows
/// one that `is_accepted`.
fn convert_row(index: &Index, row: Row, is_accepted: bool) -> io::Result<Option<Row>> {
    let (Table::Payments, tag, value) = row else { return Ok(Some(row)) };
    if !is_accepted
        && let Some(other) = index.get_row::<PaymentRow>(Table::SkippedPayments, &tag)?
        && other.position > parse_value::<PaymentRow>(&value)?.position
    {
        return Ok(None);
    }
    Ok(Some((Table::SkippedPayments, tag, value)))
}

/// Returns the group rows of the batches that `progress` leaves unsettled. The index has their later state.
fn build_unsettled_rows(
    progress: &mut LogProgress,
    index: &Index,
    member: MemberId,
) -> io::Result<Vec<Row>> {
    let mut rows = Vec::new();
    for position in progress.list_unsettled_batches() {
        let barred = index.get_batch(position)?.map(|batch| batch.exclusions.barred);
        rows.extend(progress.build_group_rows(member, position, &barred.unwrap_or_default()));
    }
    Ok(rows)
}
