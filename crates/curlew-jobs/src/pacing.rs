//! Spreads the work of an intraday checkpoint over time.
//!
//! All auditors start a step at the same block, and a committee member's messages pass through the
//! thread of its main path. At full speed, either delays payments. See journal/checkpoints.md.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::ops::Range;
use std::task::Poll;

use curlew_messages::genesis::AuditorId;

use crate::job::Job;
use crate::send_window::WINDOW_BYTES;

/// A scan pauses after at most this many positions. A vault chunk at a slice boundary is read twice,
/// so shorter slices cost more.
const SLICE_LENGTH: u64 = 1 << 16;
/// The rate at which a committee member sends, to all peers together.
const SENT_BYTES_PER_MS: u64 = 16 << 10;
/// Auditors start their slices at this many different offsets.
const PHASE_COUNT: u64 = 64;

/// Delays the steps of one job. No delay applies while a day close waits for its verdicts.
#[derive(Clone, Copy)]
pub(crate) struct Pacer<'a> {
    job: &'a Job,
    scan_duration_ms: u64,
}

/// Limits the rate of a job's messages until `end_ms`.
pub(crate) struct PacedSender<'a> {
    pacer: Pacer<'a>,
    next_send_ms: u64,
    end_ms: u64,
}

impl<'a> Pacer<'a> {
    /// Each scan takes `scan_duration_ms`, and sending is paced for at most as long.
    pub(crate) fn new(job: &'a Job, scan_duration_ms: u64) -> Self {
        Self { job, scan_duration_ms }
    }

    /// Calls `scan` with consecutive slices of `range`, at even intervals.
    pub(crate) async fn scan_slices<E>(
        self,
        range: Range<u64>,
        mut scan: impl FnMut(Range<u64>) -> Result<(), E>,
    ) -> Result<(), E> {
        let start_ms = self.job.shared.borrow().now_ms;
        // Reversed bits spread any number of consecutive auditors evenly.
        let phase =
            u64::from(self.job.auditor.0).reverse_bits() >> (u64::BITS - PHASE_COUNT.ilog2());
        for (offset_ms, slice) in plan_slices(range, self.scan_duration_ms, phase) {
            self.wait_until(start_ms + offset_ms).await;
            scan(slice)?;
        }
        Ok(())
    }

    pub(crate) fn create_sender(self) -> PacedSender<'a> {
        let now_ms = self.job.shared.borrow().now_ms;
        let end_ms = now_ms + self.scan_duration_ms;
        PacedSender { pacer: self, next_send_ms: now_ms, end_ms }
    }

    /// Returns the current time, once it is `time_ms` or a date is closing.
    async fn wait_until(self, time_ms: u64) -> u64 {
        poll_fn(|_| {
            let shared = &mut *self.job.shared.borrow_mut();
            if shared.now_ms >= time_ms || !shared.closing_dates.is_empty() {
                return Poll::Ready(shared.now_ms);
            }
            shared.wake_ms = shared.wake_ms.min(time_ms);
            Poll::Pending
        })
        .await
    }
}

impl PacedSender<'_> {
    /// Sends the `messages` of `round` to other auditors, one fragment of each in turn.
    pub(crate) async fn send_messages(
        &mut self,
        round: u32,
        mut messages: BTreeMap<AuditorId, Vec<u8>>,
    ) {
        let job = self.pacer.job;
        // The recipient's acknowledgements pace a message that exceeds the window.
        for (peer, message) in messages.extract_if(.., |_, it| it.len() as u64 > WINDOW_BYTES) {
            job.send(peer, round, message);
        }
        let mut queues: VecDeque<_> = (messages.into_iter())
            .map(|(peer, message)| (peer, job.split_message(round, message.into())))
            .collect();
        while let Some((peer, mut fragments)) = queues.pop_front() {
            let Some(fragment) = fragments.next() else { continue };
            let now_ms = self.pacer.wait_until(self.next_send_ms.min(self.end_ms)).await;
            self.next_send_ms = now_ms + fragment.bytes.len() as u64 / SENT_BYTES_PER_MS;
            job.send_fragment(peer, fragment);
            queues.push_back((peer, fragments));
        }
    }
}

/// Returns the slices of `range`, each with its start time in [0, `duration_ms`].
fn plan_slices(
    range: Range<u64>,
    duration_ms: u64,
    phase: u64,
) -> impl Iterator<Item = (u64, Range<u64>)> {
    let indices = range.start / SLICE_LENGTH..range.end.div_ceil(SLICE_LENGTH);
    let step_count = indices.end.saturating_sub(indices.start) * PHASE_COUNT;
    (0..).zip(indices).map(move |(ordinal, index): (u64, u64)| {
        let start = index * SLICE_LENGTH;
        let offset_ms = duration_ms * (ordinal * PHASE_COUNT + phase) / step_count;
        (offset_ms, range.start.max(start)..range.end.min(start + SLICE_LENGTH))
    })
}

#[cfg(test)]
mod tests;
