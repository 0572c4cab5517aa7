//! The time that transactions spend in each stage of the main path.

/// A part of a transaction's way that one node can time with its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// At the gateway, from the admission until the payment joins a submission.
    Queue,
    /// From then until the gateway has the ordering block.
    Ordering,
    /// From then until it sends the deals.
    Proof,
    /// From then until it has the verdict. The remaining stages are the holders' part of this one.
    Audit,
    /// At a holder, from the ordering block until the deal arrives.
    Delivery,
    /// From then until the share is durable.
    Storage,
    /// From then until the holder knows of the acceptance.
    Acceptance,
    /// From then until it votes.
    Evaluation,
}

impl Stage {
    /// Every stage with its name in metrics and reports.
    pub const ALL: [(Self, &str); 8] = [
        (Self::Queue, "queue"),
        (Self::Ordering, "ordering"),
        (Self::Proof, "proof"),
        (Self::Audit, "audit"),
        (Self::Delivery, "audit_delivery"),
        (Self::Storage, "audit_storage"),
        (Self::Acceptance, "audit_acceptance"),
        (Self::Evaluation, "audit_evaluation"),
    ];
}

/// The distribution of a latency.
#[derive(Clone, Copy, Debug, Default)]
pub struct LatencyHistogram {
    /// The count of each bucket. The last one has no upper bound.
    pub counts: [u64; Self::BOUNDS_MS.len() + 1],
    /// The sum of the latencies.
    pub sum_ms: u64,
}

impl LatencyHistogram {
    /// The inclusive upper bounds of the buckets.
    pub const BOUNDS_MS: [u64; 31] = [
        1, 2, 4, 7, 10, 15, 20, 25, 30, 40, 50, 60, 75, 85, 100, 125, 150, 175, 200, 250, 300, 400,
        500, 750, 1000, 1500, 2000, 5000, 10_000, 30_000, 60_000,
    ];

    /// Counts `count` latencies of `latency_ms` each.
    pub fn record_latencies(&mut self, count: u64, latency_ms: u64) {
        self.counts[Self::BOUNDS_MS.partition_point(|&bound_ms| bound_ms < latency_ms)] += count;
        self.sum_ms += count * latency_ms;
    }

    /// Returns the number of latencies.
    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }
}

/// One node's latencies since its start.
#[derive(Clone, Debug, Default)]
pub struct StageTimes {
    histograms: [LatencyHistogram; Stage::ALL.len()],
    /// At a gateway, the times from the admission until the verdict, over all attempts.
    pub verdict_latencies: LatencyHistogram,
}

impl StageTimes {
    /// Records that `transaction_count` transactions each spent `duration_ms` in `stage`.
    pub fn record(&mut self, stage: Stage, transaction_count: usize, duration_ms: u64) {
        self.histograms[stage as usize].record_latencies(transaction_count as u64, duration_ms);
    }

    /// The name and histogram of each stage that a transaction has finished.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &LatencyHistogram)> {
        let histograms =
            Stage::ALL.into_iter().map(|(stage, name)| (name, &self.histograms[stage as usize]));
        histograms.filter(|(_, histogram)| histogram.get_count() > 0)
    }
}
