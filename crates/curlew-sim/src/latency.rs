//! Open-loop load, and the latency of its payments in virtual time.

use std::collections::BTreeMap;

use curlew_follower::stages::Stage;
use curlew_rules::MemberId;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use crate::Simulation;

/// How long the gateways may take to start, and the verdicts after the load has ended.
const TIMEOUT_MS: u64 = 60_000;
const POLL_INTERVAL_MS: u64 = 100;
/// The time between the start of the gateways and the load, in which the ledger checks the auditors' disks.
const STARTUP_MS: u64 = 3000;

/// Poisson arrivals. As in `curlew bench`, the member of rank r sends in proportion to 1 / r.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Payments per second.
    pub rate: f64,
    /// The duration of the load before the measurement.
    pub warm_up_ms: u64,
    /// The duration of the measured load.
    pub duration_ms: u64,
}

/// The result of [`Simulation::measure_latency`].
pub struct LatencyReport {
    /// For each measured payment with a verdict, the time until its gateway had it, in ascending order.
    pub latencies_ms: Vec<u64>,
    /// The number of measured payments without a verdict.
    pub missing_count: usize,
    /// The verdicts per second during the measured load.
    pub verdict_rate: f64,
    /// The mean time between blocks during the measured load.
    pub block_interval_ms: f64,
    /// The name and the mean duration of each stage, with the warm-up.
    pub stage_times_ms: Vec<(&'static str, f64)>,
    /// The p99 of the payments that arrived in each second of the load, with the warm-up.
    pub timeline_p99_ms: Vec<u64>,
    /// The shares that substitutes verified during the measured load, as a fraction of all verified shares.
    pub substituted_fraction: f64,
    /// The views without a block during the measured load.
    pub nullified_view_count: u64,
}

impl LatencyReport {
    /// Returns the latency that `percentile` percent of the verdicts do not exceed, if there are any.
    pub fn get_percentile_ms(&self, percentile: usize) -> Option<u64> {
        find_percentile(&self.latencies_ms, percentile)
    }
}

fn find_percentile(sorted: &[u64], percentile: usize) -> Option<u64> {
    sorted.get((sorted.len() * percentile).div_ceil(100).saturating_sub(1)).copied()
}

impl Simulation {
    /// Applies `load` once the gateways are ready, and waits for the verdicts.
    pub fn measure_latency(&mut self, load: Load) -> LatencyReport {
        self.measure_latency_with_faults(load, 0, |_| {})
    }

    /// Like [`Self::measure_latency`], and calls `begin_faults` after `fault_delay_ms` of the warm-up.
    pub fn measure_latency_with_faults(
        &mut self,
        load: Load,
        fault_delay_ms: u64,
        begin_faults: impl FnOnce(&mut Self),
    ) -> LatencyReport {
        self.run_until(TIMEOUT_MS, |it| it.list_members().all(|id| it.is_gateway_ready(id)));
        self.run_for(STARTUP_MS);
        self.client.skips_reads = true;
        let (load_start_ms, fault_delay_ms) = (self.now_ms(), fault_delay_ms.min(load.warm_up_ms));
        let mut warm_up = self.apply_load(load.rate, fault_delay_ms);
        begin_faults(self);
        warm_up.extend(self.apply_load(load.rate, load.warm_up_ms - fault_delay_ms));
        let (start_ms, start_height) = (self.now_ms(), self.blocks().len());
        let (start_counts, start_skips) = (self.count_shares(), self.count_nullified_views());
        let submissions = self.apply_load(load.rate, load.duration_ms);
        let block_count = self.blocks().len() - start_height;
        let nullified_view_count = self.count_nullified_views() - start_skips;
        let [attested_count, verified_count] =
            [0, 1].map(|index| self.count_shares()[index].saturating_sub(start_counts[index]));
        let payments = self.client.payments.iter();
        let verdict_count = payments.filter(|it| it.verdict_ms > Some(start_ms)).count();

        let deadline_ms = self.now_ms() + TIMEOUT_MS;
        while self.list_latencies(&submissions).len() < submissions.len()
            && self.now_ms() < deadline_ms
        {
            self.run_for(POLL_INTERVAL_MS);
        }
        self.client.skips_reads = false;
        let latencies_ms = self.list_latencies(&submissions);
        let (all, get_second) =
            ([&warm_up[..], &submissions].concat(), |time_ms| (time_ms - load_start_ms) / 1000);
        let seconds = all.chunk_by(|left, right| get_second(left.1) == get_second(right.1));
        let get_p99_ms = |second| find_percentile(&self.list_latencies(second), 99);
        LatencyReport {
            missing_count: submissions.len() - latencies_ms.len(),
            latencies_ms,
            verdict_rate: 1000.0 * verdict_count as f64 / load.duration_ms as f64,
            block_interval_ms: load.duration_ms as f64 / block_count as f64,
            stage_times_ms: self.compute_stage_times(),
            timeline_p99_ms: seconds.filter_map(get_p99_ms).collect(),
            substituted_fraction: attested_count as f64 / verified_count.max(1) as f64,
            nullified_view_count,
        }
    }

    /// Returns the latencies of those `submissions` that have a verdict, in ascending order.
    fn list_latencies(&self, submissions: &[(usize, u64)]) -> Vec<u64> {
        let mut latencies_ms =
            Vec::from_iter(submissions.iter().filter_map(|&(index, submitted_ms)| {
                Some(self.client.payments[index].verdict_ms? - submitted_ms)
            }));
        latencies_ms.sort_unstable();
        latencies_ms
    }

    /// Returns how many shares the running auditors have verified as substitutes, and in all.
    fn count_shares(&self) -> [u64; 2] {
        let auditors = self.network().auditors().filter_map(|it| self.get_auditor(it));
        auditors.map(|it| it.statistics()).fold([0; 2], |[attested, verified], it| {
            [attested + it.attested_share_count, verified + it.verified_share_count]
        })
    }

    /// Returns the number of views that have ended without a block.
    pub fn count_nullified_views(&self) -> u64 {
        self.ordering.view
            - 1
            - (self.blocks().len() + self.ordering.unexecuted_blocks.len()) as u64
    }

    /// Returns the index and the submission time of each payment.
    fn apply_load(&mut self, rate: f64, duration_ms: u64) -> Vec<(usize, u64)> {
        let weights = (1..=self.config.member_count).map(|rank| 1.0 / rank as f64);
        let members = WeightedIndex::new(weights).expect("a network has members");
        let (mut submissions, mut arrival_ms) = (Vec::new(), 0.0);
        for elapsed_ms in 0..duration_ms {
            let (random, mut counts) = (&mut self.scheduler.random, BTreeMap::<_, usize>::new());
            while arrival_ms <= elapsed_ms as f64 {
                *counts.entry(MemberId(random.sample(&members) as u8)).or_default() += 1;
                arrival_ms -= (1.0 - random.random::<f64>()).ln() * 1000.0 / rate;
            }
            for (member, count) in counts {
                let first_index = self.client.payments.len();
                let indices = self.add_random_payments(member, count, usize::MAX);
                submissions.extend(indices.into_iter().map(|index| (index, self.now_ms())));
                self.submit_due_payments(member, first_index);
            }
            self.run_for(1);
        }
        submissions
    }

    fn compute_stage_times(&self) -> Vec<(&'static str, f64)> {
        let gateways =
            self.list_members().filter_map(|it| Some(self.get_gateway(it)?.stage_times()));
        let auditors = self.network().auditors().filter_map(|it| self.get_auditor(it));
        let nodes = gateways.chain(auditors.map(|auditor| &auditor.statistics().stage_times));
        let mut sums = BTreeMap::<_, (u64, u64)>::new();
        for (name, histogram) in nodes.flat_map(|times| times.iter()) {
            let (count, sum_ms) = sums.entry(name).or_default();
            *count += histogram.get_count();
            *sum_ms += histogram.sum_ms;
        }
        let sums = Stage::ALL.into_iter().filter_map(|(_, name)| Some((name, sums.get(name)?)));
        sums.map(|(name, &(count, sum_ms))| (name, sum_ms as f64 / count as f64)).collect()
    }
}
