//! Latency percentiles, overall and for each second of a run.

use std::time::Duration;

use curlew_operator::output::to_milliseconds;
use hdrhistogram::Histogram;
use serde::Serialize;

/// A distribution of latencies with microsecond resolution.
#[derive(Clone, Debug)]
pub struct LatencyHistogram(Histogram<u32>);

impl LatencyHistogram {
    /// Creates a histogram that is exact to `significant_digits` decimal digits.
    pub fn new(significant_digits: u8) -> Self {
        Self(Histogram::new(significant_digits).expect("at most 5 digits are requested"))
    }

    /// Adds one sample.
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram resizes to any value");
    }

    /// Returns the latency at `quantile`, in `0.0..=1.0`, if there is a sample.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let latency_us = self.0.value_at_quantile(quantile);
        (!self.0.is_empty()).then(|| to_milliseconds(Duration::from_micros(latency_us)))
    }
}

/// One second of a run.
#[derive(Debug, PartialEq, Serialize)]
pub struct TimelineEntry {
    /// Seconds since the start of the run.
    pub second: usize,
    /// The verdicts that arrived in this second.
    pub verdicts: u64,
    /// The median latency of the payments scheduled in this second.
    pub verdict_p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub verdict_p99_ms: Option<f64>,
    /// The longest interval without a verdict that ended in this second.
    pub longest_gap_ms: f64,
}

/// The verdicts of a run by second. Times are offsets from the start of the run.
#[derive(Debug, Default)]
pub struct Timeline {
    seconds: Vec<Second>,
    last_arrival: Duration,
}

#[derive(Debug)]
struct Second {
    latencies: LatencyHistogram,
    arrival_count: u64,
    longest_gap: Duration,
}

impl Timeline {
    /// Adds the verdict of a payment scheduled at `scheduled`. Arrivals are in ascending order.
    pub fn record_verdict(&mut self, scheduled: Duration, arrival: Duration) {
        self.get_second(scheduled).latencies.record(arrival.saturating_sub(scheduled));
        let gap = arrival.saturating_sub(std::mem::replace(&mut self.last_arrival, arrival));
        let second = self.get_second(arrival);
        second.arrival_count += 1;
        second.longest_gap = second.longest_gap.max(gap);
    }

    /// The arrival of the latest verdict.
    pub fn last_arrival(&self) -> Duration {
        self.last_arrival
    }

    /// Returns an entry for every second up to the latest verdict.
    pub fn list_entries(&self) -> Vec<TimelineEntry> {
        let summarize = |(index, second): (usize, &Second)| TimelineEntry {
            second: index,
            verdicts: second.arrival_count,
            verdict_p50_ms: second.latencies.get_quantile_ms(0.5),
            verdict_p99_ms: second.latencies.get_quantile_ms(0.99),
            longest_gap_ms: to_milliseconds(second.longest_gap),
        };
        self.seconds.iter().enumerate().map(summarize).collect()
    }

    fn get_second(&mut self, time: Duration) -> &mut Second {
        let index = time.as_secs() as usize;
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, || Second {
                latencies: LatencyHistogram::new(2),
                arrival_count: 0,
                longest_gap: Duration::ZERO,
            });
        }
        &mut self.seconds[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_exact_to_three_digits() {
        let mut histogram = LatencyHistogram::new(3);
        assert_eq!(histogram.get_quantile_ms(0.5), None);
        (1..=1000).for_each(|latency_ms| histogram.record(Duration::from_millis(latency_ms)));
        for (quantile, expected) in [(0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            let actual = histogram.get_quantile_ms(quantile).unwrap();
            assert!((expected..=expected * 1.001).contains(&actual), "{quantile}: {actual}");
        }
    }

    #[test]
    fn stall_is_charged_to_the_second_in_which_the_payment_was_scheduled() {
        let mut timeline = Timeline::default();
        timeline.record_verdict(Duration::from_millis(100), Duration::from_millis(200));
        timeline.record_verdict(Duration::from_millis(900), Duration::from_millis(2400));
        let entries = timeline.list_entries();
        assert_eq!(entries.iter().map(|entry| entry.verdicts).collect::<Vec<_>>(), [1, 0, 1]);
        assert!(entries[0].verdict_p99_ms.unwrap() >= 1500.0);
        assert_eq!((entries[2].verdict_p99_ms, entries[2].longest_gap_ms), (None, 2200.0));
    }
}
