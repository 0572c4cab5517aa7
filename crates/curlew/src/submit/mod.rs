//! Submits a file of payments and reports them in file order, in bounded memory.

mod checks;
mod chunk;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_client::api::Wait;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

pub use self::checks::{check_file, is_repetition, retry_request};
pub use self::chunk::PaymentReport;
use self::chunk::{ChunkResult, ChunkSender};
use self::window::Window;
use crate::gateways::Gateways;
use crate::payment_file::{
    ChunkReceiver, FileSummary, MAX_ERROR_COUNT, PaymentFile, Row, fail_on_errors,
};
use crate::progress;
use crate::schedule::Schedule;

/// The parameters of a submission.
#[derive(Clone, Copy, Debug)]
pub struct SubmitOptions {
    /// The progress to wait for.
    pub wait: Wait,
    /// Payments per second, or as fast as the network takes them.
    pub rate: Option<f64>,
    /// The longest wait while none of a member's payments progresses.
    pub timeout: Duration,
    /// Sets that field of every payment.
    pub allow_larger_size_class: bool,
}

/// Submits the distinct payments of a checked `file`, and passes their reports to `handle_reports`
/// in file order. A payment that a gateway rejects is refused, and is also an error. After a
/// failed request, the payments in flight are finished and the remaining ones are not sent.
pub async fn submit_file(
    gateways: Arc<Gateways>,
    file: &PaymentFile,
    summary: FileSummary,
    options: SubmitOptions,
    mut handle_reports: impl FnMut(&[PaymentReport]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let bar = progress::create_bar("submitting", summary.payment_count);
    let sender = Arc::new(ChunkSender::new(gateways, options.wait, options.timeout));
    let mut source = RowSource {
        file,
        moved_rows: read_moved_rows(file, &summary.first_indices).await?,
        chunks: file.read_chunks()?,
        first_indices: summary.first_indices,
        duplicate_indices: summary.duplicate_indices.into_iter().peekable(),
        next_index: 0,
        buffer: VecDeque::new(),
        pacing: options.rate.map(|rate| (Schedule::at_constant_rate(rate), Instant::now())),
        taken_count: 0,
    };
    let mut window = Window::new(options.rate);
    let mut in_flight = FuturesOrdered::new();
    let (mut rejections, mut failure, mut is_sending) = (Vec::new(), None, true);
    let mut rejection_count = 0;
    loop {
        tokio::select! {
            biased;
            Some(result) = in_flight.next() => {
                let result: Result<anyhow::Result<ChunkResult>, _> = result;
                let ChunkResult { reports, latency, error } = result??;
                window.record_finish(reports.len(), latency);
                bar.inc(reports.len() as u64);
                for PaymentReport { line, rejection, .. } in &reports {
                    rejection_count += usize::from(rejection.is_some());
                    if let Some(cause) = rejection.as_ref().filter(|_| rejection_count <= MAX_ERROR_COUNT) {
                        rejections.push(file.locate_error(*line, cause));
                    }
                }
                handle_reports(&reports)?;
                failure = failure.or(error);
            }
            rows = source.take_due_rows(window.get_chunk_size()), if is_sending && window.has_capacity() => match rows {
                Ok(Some(mut rows)) => {
                    for (_, record) in &mut rows {
                        record.allow_larger_size_class = options.allow_larger_size_class;
                    }
                    window.record_start(rows.len());
                    in_flight.push_back(tokio::spawn(sender.clone().send_chunk(rows)));
                }
                Ok(None) => is_sending = false,
                Err(error) => failure = failure.or(Some(error)),
            },
            else => break,
        }
        is_sending &= failure.is_none();
    }

    let mut errors: Vec<_> = fail_on_errors(rejections).err().into_iter().chain(failure).collect();
    if rejection_count > MAX_ERROR_COUNT {
        errors.push(anyhow::anyhow!(
            "only the first {MAX_ERROR_COUNT} of {rejection_count} rejected payments are listed"
        ));
    }
    if source.taken_count < summary.payment_count {
        let unsent_count = summary.payment_count - source.taken_count;
        errors.push(anyhow::anyhow!(
            "the last {unsent_count} payments were not sent; submitting the file again is safe"
        ));
    }
    fail_on_errors(errors.iter().map(|error| format!("{error:#}")).collect())
}

/// Returns the rows at the keys of `first_indices`, each under the index of its payment's first row.
async fn read_moved_rows(
    file: &PaymentFile,
    first_indices: &BTreeMap<u32, u32>,
) -> anyhow::Result<BTreeMap<u32, Row>> {
    let mut moved_rows = BTreeMap::new();
    if first_indices.is_empty() {
        return Ok(moved_rows);
    }
    let (mut chunks, mut indices) = (file.read_chunks()?, 0..);
    while let Some(rows) = chunks.recv().await.transpose()? {
        for (row, index) in rows.into_iter().zip(&mut indices) {
            moved_rows.extend(first_indices.get(&index).map(|&first_index| (first_index, row)));
        }
    }
    Ok(moved_rows)
}

/// The distinct rows of a file, released on schedule.
struct RowSource<'a> {
    file: &'a PaymentFile,
    chunks: ChunkReceiver,
    duplicate_indices: Peekable<std::vec::IntoIter<u32>>,
    /// As in [`FileSummary`].
    first_indices: BTreeMap<u32, u32>,
    /// The result of [`read_moved_rows`], without the rows that have been buffered.
    moved_rows: BTreeMap<u32, Row>,
    /// The index of the first row of the next chunk.
    next_index: u32,
    buffer: VecDeque<Row>,
    /// The schedule and its origin.
    pacing: Option<(Schedule, Instant)>,
    taken_count: u64,
}

impl RowSource<'_> {
    /// Returns 1 to `max_count` rows, or `None` at the end. Cancelling it loses no row.
    async fn take_due_rows(&mut self, max_count: usize) -> anyhow::Result<Option<Vec<Row>>> {
        while self.buffer.len() < max_count {
            let Some(rows) = self.chunks.recv().await.transpose()? else { break };
            self.file.ensure_unchanged()?;
            for row in rows {
                if self.duplicate_indices.next_if_eq(&self.next_index).is_some() {
                    self.buffer.extend(self.moved_rows.remove(&self.next_index));
                } else if !self.first_indices.contains_key(&self.next_index) {
                    self.buffer.push_back(row);
                }
                self.next_index += 1;
            }
        }
        let mut row_count = self.buffer.len().min(max_count);
        if row_count == 0 {
            return Ok(None);
        }
        if let Some((schedule, start)) = self.pacing {
            // Waiting one tick beyond the first row's time gathers a tick's rows in one request.
            let send_time =
                start + schedule.get_due_time(self.taken_count) + schedule.get_tick_interval();
            tokio::time::sleep_until(send_time.into()).await;
            let due_count = schedule.count_due_before(start.elapsed()) - self.taken_count;
            row_count = row_count.min(due_count as usize);
        }
        self.taken_count += row_count as u64;
        Ok(Some(self.buffer.drain(..row_count).collect()))
    }
}
