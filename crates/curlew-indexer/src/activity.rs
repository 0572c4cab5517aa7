//! Bounded time series of the whole network's throughput and latency, in memory.
//!
//! A block carries no time, so its arrival stands for it. Blocks that arrive late would show a peak
//! that the network never had, so the series leave them out, together with the time that they cover.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_api::{ActivityInterval, ActivitySeries, TimeRange};
use curlew_messages::block::Event;
use foldhash::HashMap;
use hdrhistogram::Histogram;

use crate::batch::Change;

/// The interval length and the interval count of each [`TimeRange`].
const RESOLUTIONS: [(u64, usize); 3] = [(1000, 300), (10_000, 360), (300_000, 288)];
const LATENCY_SIGNIFICANT_DIGITS: u8 = 2;
const RECENT_INTERVAL_COUNT: usize = 10;
/// The gateway sets the time at every tick, so a longer step means that its process was paused.
const MAX_TIME_STEP_MS: u64 = 1000;
/// The time for reading the blocks in socket buffers, which do not show that they are late.
const RESUMPTION_DELAY_MS: u64 = 2000;

/// The series of every [`TimeRange`].
pub struct Activity {
    now_ms: u64,
    last_block_ms: u64,
    /// Whether the process has neither had a current block nor been paused.
    is_starting: bool,
    /// When the measurement has resumed, or will resume.
    measurement_start_ms: u64,
    /// When each unsettled batch was ordered, if that was after `measurement_start_ms`.
    ordering_times_ms: HashMap<u64, u64>,
    series: [Series; 3],
}

impl Default for Activity {
    fn default() -> Self {
        let series = RESOLUTIONS.map(|(interval_ms, capacity)| Series::new(interval_ms, capacity));
        Self {
            now_ms: 0,
            last_block_ms: 0,
            is_starting: true,
            measurement_start_ms: 0,
            ordering_times_ms: HashMap::default(),
            series,
        }
    }
}

impl Activity {
    /// Returns the finished intervals of `range`.
    pub fn get_series(&self, range: TimeRange) -> ActivitySeries {
        let Series { interval_ms, capacity, start_ms, finished, .. } = &self.series[range as usize];
        ActivitySeries {
            interval_ms: *interval_ms,
            capacity: *capacity,
            age_ms: start_ms.map_or(0, |start_ms| self.now_ms - start_ms),
            intervals: finished.iter().copied().collect(),
        }
    }

    /// Returns the latest intervals of the finest series.
    pub fn list_recent_intervals(&self) -> Vec<ActivityInterval> {
        let finished = &self.series[0].finished;
        finished.range(finished.len().saturating_sub(RECENT_INTERVAL_COUNT)..).copied().collect()
    }

    /// Sets the time of the following blocks, events and changes.
    pub fn advance_time(&mut self, now_ms: u64) {
        if now_ms > self.now_ms + MAX_TIME_STEP_MS {
            self.suspend_measurement();
            (self.measurement_start_ms, self.is_starting) = (now_ms + RESUMPTION_DELAY_MS, false);
        }
        let measured = self.measurement_start_ms.max(self.now_ms)..now_ms;
        self.now_ms = now_ms;
        for series in &mut self.series {
            series.finish_intervals(now_ms);
            series.update_measured_time(&measured, u64::saturating_add);
        }
    }

    /// Stops measuring for [`RESUMPTION_DELAY_MS`]. The time since the last block counts as not
    /// measured either, because its blocks are still to come.
    pub fn suspend_measurement(&mut self) {
        let unmeasured = self.measurement_start_ms.max(self.last_block_ms)..self.now_ms;
        for series in &mut self.series {
            series.update_measured_time(&unmeasured, u64::saturating_sub);
        }
        self.measurement_start_ms = self.now_ms + RESUMPTION_DELAY_MS;
        self.ordering_times_ms.clear();
    }

    /// Precedes the events of a block. `is_current` is false for a block of a backlog.
    pub fn record_block(&mut self, is_current: bool) {
        if !is_current {
            self.suspend_measurement();
        } else if std::mem::take(&mut self.is_starting) {
            // The block follows this process's session opening, so no socket holds an old one.
            self.measurement_start_ms = self.now_ms;
        }
        self.last_block_ms = self.now_ms;
    }

    /// Counts a ledger event in the current interval.
    pub fn record_event(&mut self, event: &Event) {
        match event {
            Event::Ordered(batch) if self.is_measuring() => {
                self.ordering_times_ms.insert(batch.first_position, self.now_ms);
            }
            Event::Settled { batch } => drop(self.ordering_times_ms.remove(batch)),
            _ => {}
        }
    }

    /// Counts the changed transactions in the current interval.
    pub fn record_change(&mut self, Change { record, indices }: &Change<'_>) {
        if !self.is_measuring() {
            return;
        }
        let ordered_ms = self.ordering_times_ms.get(&record.first_position);
        let latency_ms = ordered_ms.map(|ordered_ms| self.now_ms - ordered_ms);
        let indices = *indices - record.statements;
        let verdicts = record.verdicts.select(indices);
        let [verdict_count, violation_count, refused_count] =
            [verdicts.indices(), verdicts.get_violations(), indices - record.accepted]
                .map(|indices| indices.len() as u64);
        for series in &mut self.series {
            series.record_verdicts(verdict_count, latency_ms);
            series.current.violation_count += violation_count;
            series.current.refused_count += refused_count;
        }
    }

    fn is_measuring(&self) -> bool {
        self.now_ms >= self.measurement_start_ms
    }
}

struct Series {
    interval_ms: u64,
    capacity: usize,
    /// The start of `current`.
    start_ms: Option<u64>,
    current: ActivityInterval,
    latencies_ms: Histogram<u64>,
    finished: VecDeque<ActivityInterval>,
}

impl Series {
    fn new(interval_ms: u64, capacity: usize) -> Self {
        let latencies_ms = Histogram::new(LATENCY_SIGNIFICANT_DIGITS).expect("2 digits are valid");
        let (start_ms, current, finished) = Default::default();
        Self { interval_ms, capacity, start_ms, current, latencies_ms, finished }
    }

    fn record_verdicts(&mut self, count: u64, latency_ms: Option<u64>) {
        self.current.verdict_count += count;
        if let Some(latency_ms) = latency_ms.filter(|_| count > 0) {
            self.latencies_ms.record_n(latency_ms, count).expect("the histogram resizes");
        }
    }

    /// Applies `operation` to each interval's `measured_ms` and its overlap with `period_ms`.
    fn update_measured_time(&mut self, period_ms: &Range<u64>, operation: fn(u64, u64) -> u64) {
        let mut end_ms = self.start_ms.unwrap_or(0) + self.interval_ms;
        for interval in [&mut self.current].into_iter().chain(self.finished.iter_mut().rev()) {
            if end_ms <= period_ms.start {
                break;
            }
            let start_ms = end_ms - self.interval_ms;
            let overlap_ms =
                end_ms.min(period_ms.end).saturating_sub(start_ms.max(period_ms.start));
            interval.measured_ms = operation(interval.measured_ms, overlap_ms);
            end_ms = start_ms;
        }
    }

    fn finish_intervals(&mut self, now_ms: u64) {
        let start_ms = self.start_ms.get_or_insert(now_ms);
        while now_ms >= *start_ms + self.interval_ms {
            *start_ms += self.interval_ms;
            let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| {
                (!self.latencies_ms.is_empty())
                    .then(|| self.latencies_ms.value_at_quantile(quantile))
            });
            self.latencies_ms.reset();
            if self.finished.len() == self.capacity {
                self.finished.pop_front();
            }
            let counts = std::mem::take(&mut self.current);
            self.finished.push_back(ActivityInterval { p50_ms, p99_ms, ..counts });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_weighted_by_transaction_and_absent_when_idle() {
        let mut series = Series::new(1000, 10);
        series.finish_intervals(500);
        series.record_verdicts(98, Some(100));
        series.record_verdicts(2, Some(200));
        series.finish_intervals(2500);
        let (verdict_count, p50_ms, p99_ms) = (100, Some(100), Some(200));
        let idle = ActivityInterval::default();
        let expected = [ActivityInterval { verdict_count, p50_ms, p99_ms, ..idle }, idle];
        assert_eq!(series.finished, expected);
    }

    #[test]
    fn pauses_and_backlogs_are_not_measured_but_a_ledger_stall_is() {
        let mut activity = Activity::default();
        // The process is paused from 2 s to 5 s. No block arrives from 8 s to 10 s and from 11 s to
        // 13 s, and only the second gap ends with a backlog.
        for now_ms in (0..=2000).chain(5000..=16_000).filter(|now_ms| now_ms % 100 == 0) {
            activity.advance_time(now_ms);
            if !matches!(now_ms, 8001..10_000 | 11_001..13_000) {
                activity.record_block(now_ms != 13_000);
            }
        }
        let list_measured_ms = |range| -> Vec<_> {
            activity.get_series(range).intervals.iter().map(|it| it.measured_ms).collect()
        };
        let expected =
            [1, 1, 0, 0, 0, 0, 0, 1, 1, 1, 1, 0, 0, 0, 0, 1].map(|seconds| seconds * 1000);
        assert_eq!(list_measured_ms(TimeRange::FiveMinutes), expected);
        assert_eq!(list_measured_ms(TimeRange::Hour), [5000]);
    }

    #[test]
    fn measurement_starts_with_the_first_current_block() {
        let mut activity = Activity::default();
        for now_ms in (0..=1000).step_by(100) {
            activity.advance_time(now_ms);
            activity.record_block(now_ms >= 300);
        }
        assert_eq!(activity.list_recent_intervals()[0].measured_ms, 700);
    }

    #[test]
    fn every_series_is_bounded_by_its_range() {
        let mut activity = Activity::default();
        activity.advance_time(0);
        activity.advance_time(2 * 86_400_000 + 250);
        let ranges = [TimeRange::FiveMinutes, TimeRange::Hour, TimeRange::Day];
        for (range, expected_ms) in ranges.into_iter().zip([300_000, 3_600_000, 86_400_000]) {
            let series = activity.get_series(range);
            assert_eq!(series.intervals.len() as u64 * series.interval_ms, expected_ms);
            assert_eq!(series.age_ms, 250);
        }
    }
}
