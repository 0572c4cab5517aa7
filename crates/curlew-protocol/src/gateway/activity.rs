//! Bounded time series of the whole network's throughput and latency, in memory.

use std::collections::VecDeque;

use curlew_api::{ActivityInterval, ActivitySeries, TimeRange};
use foldhash::HashMap;
use hdrhistogram::Histogram;

use super::register::Change;
use crate::block::Event;

/// The interval length and the interval count of each [`TimeRange`].
const RESOLUTIONS: [(u64, usize); 3] = [(1000, 300), (10_000, 360), (300_000, 288)];
const LATENCY_SIGNIFICANT_DIGITS: u8 = 2;

/// The series of every [`TimeRange`].
pub struct Activity {
    now_ms: u64,
    /// When each unsettled batch was ordered. A replayed batch is absent: counting the gateway's
    /// catch-up would show a peak that the network never had.
    ordering_times_ms: HashMap<u64, u64>,
    series: [Series; 3],
}

impl Default for Activity {
    fn default() -> Self {
        let series = RESOLUTIONS.map(|(interval_ms, capacity)| Series::new(interval_ms, capacity));
        Self { now_ms: 0, ordering_times_ms: HashMap::default(), series }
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

    /// Sets the time of the following events and changes.
    pub(super) fn advance_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.series.iter_mut().for_each(|series| series.finish_intervals(now_ms));
    }

    pub(super) fn record_event(&mut self, event: &Event, is_replayed: bool) {
        match event {
            Event::Ordered(batch) if !is_replayed => {
                self.ordering_times_ms.insert(batch.first_position, self.now_ms);
            }
            Event::Settled { batch } => drop(self.ordering_times_ms.remove(batch)),
            _ => {}
        }
    }

    pub(super) fn record_change(&mut self, Change { record, indices }: &Change<'_>) {
        let Some(ordered_ms) = self.ordering_times_ms.get(&record.first_position) else { return };
        let indices = *indices - record.statements;
        let verdicts = record.verdicts.select(indices);
        let [verdict_count, violation_count, refused_count] =
            [verdicts.indices(), verdicts.get_violations(), indices - record.accepted]
                .map(|indices| indices.len() as u64);
        for series in &mut self.series {
            series.record_verdicts(verdict_count, self.now_ms - ordered_ms);
            series.current.violation_count += violation_count;
            series.current.refused_count += refused_count;
        }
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

    fn record_verdicts(&mut self, count: u64, latency_ms: u64) {
        if count > 0 {
            self.current.verdict_count += count;
            self.latencies_ms.record_n(latency_ms, count).expect("the histogram resizes");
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
        series.record_verdicts(98, 100);
        series.record_verdicts(2, 200);
        series.finish_intervals(2500);
        let (verdict_count, p50_ms, p99_ms) = (100, Some(100), Some(200));
        let idle = ActivityInterval::default();
        let expected = [ActivityInterval { verdict_count, p50_ms, p99_ms, ..idle }, idle];
        assert_eq!(series.finished, expected);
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
