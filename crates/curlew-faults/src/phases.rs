//! The latency and continuity of verdicts in each phase of a recording.

use std::fmt;
use std::ops::Range;

use crate::recorder::Progress;

/// A named interval of a recording.
#[derive(Clone, Debug)]
pub struct Phase {
    /// What happens in it.
    pub name: String,
    /// Unix milliseconds.
    pub time_ms: Range<u64>,
    /// Whether too few auditors may be reachable in it.
    pub allows_refusals: bool,
}

/// The figures of one phase. It prints as a row under [`PhaseFigures::HEADER`].
#[derive(Debug, PartialEq, Eq)]
pub struct PhaseFigures {
    name: String,
    duration_ms: u64,
    /// The payments that were due in the phase.
    payment_count: usize,
    refused_count: usize,
    /// From their due times to their verdicts: the median, the 99th percentile and the maximum.
    latencies_ms: Option<[u64; 3]>,
    /// The longest part of the phase in which no verdict arrived.
    pub(crate) longest_gap_ms: u64,
}

impl PhaseFigures {
    /// The column names.
    pub const HEADER: &str = "phase                                       seconds payments  \
                              refused   p50_ms   p99_ms   max_ms   gap_ms";

    /// Computes the figures of `phase`.
    pub fn compute(phase: &Phase, payments: &[Progress]) -> Self {
        let get_verdict_ms = |p: &Progress| p.state.get_outcome().and(p.finished_ms);
        let due = || payments.iter().filter(|payment| phase.time_ms.contains(&payment.due_ms));
        let mut latencies: Vec<_> =
            due().filter_map(|p| Some(get_verdict_ms(p)?.saturating_sub(p.due_ms))).collect();
        latencies.sort_unstable();
        let get_percentile = |rank: usize| latencies[(latencies.len() * rank).div_ceil(100) - 1];
        let Range { start, end } = phase.time_ms;
        let arrivals = payments.iter().filter_map(get_verdict_ms);
        let mut times: Vec<_> = arrivals.filter(|time| phase.time_ms.contains(time)).collect();
        times.extend([start, end]);
        times.sort_unstable();
        Self {
            name: phase.name.clone(),
            duration_ms: end - start,
            payment_count: due().count(),
            refused_count: due().filter(|payment| payment.state.is_transient_refusal()).count(),
            latencies_ms: (!latencies.is_empty()).then(|| [50, 99, 100].map(get_percentile)),
            longest_gap_ms: times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0),
        }
    }
}

impl fmt::Display for PhaseFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, payment_count, refused_count, longest_gap_ms, .. } = self;
        if *payment_count == 0 {
            return write!(formatter, "{name}");
        }
        let seconds = self.duration_ms as f64 / 1000.0;
        let [p50, p99, max] = [0, 1, 2]
            .map(|index| self.latencies_ms.map_or("-".into(), |values| values[index].to_string()));
        write!(
            formatter,
            "{name:<43} {seconds:>7.1} {payment_count:>8} {refused_count:>8} {p50:>8} {p99:>8} \
             {max:>8} {longest_gap_ms:>8}"
        )
    }
}

#[cfg(test)]
mod tests {
    use curlew_client::api::{PaymentState, RefusalReason};
    use curlew_rules::Outcome;

    use super::*;

    #[test]
    fn latency_counts_by_due_time_and_gap_by_arrival() {
        let accepted = PaymentState::Accepted {
            position: 0,
            policy_version: 1,
            outcome: Some(Outcome::PASS),
            finality: Default::default(),
        };
        let payments = [
            (900, accepted, 1100),
            (1000, accepted, 1200),
            (1100, PaymentState::Refused(RefusalReason::TooFewAuditors), 1500),
            (1900, accepted, 5000),
        ]
        .map(|(due_ms, state, time_ms)| Progress {
            client_index: 0,
            due_ms,
            state,
            finished_ms: Some(time_ms),
        });
        let phase = Phase { name: "during".into(), time_ms: 1000..2000, allows_refusals: true };
        let expected = PhaseFigures {
            name: "during".into(),
            duration_ms: 1000,
            payment_count: 3,
            refused_count: 1,
            latencies_ms: Some([200, 3100, 3100]),
            longest_gap_ms: 800,
        };
        assert_eq!(PhaseFigures::compute(&phase, &payments), expected);
    }
}
