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
}

impl LatencyReport {
    /// Returns the latency that `percentile` percent of the verdicts do not exceed, if there are any.
    pub fn get_percentile_ms(&self, percentile: usize) -> Option<u64> {
        let rank = (self.latencies_ms.len() * percentile).div_ceil(100);
        self.latencies_ms.get(rank.saturating_sub(1)).copied()
    }
}

impl Simulation {
    /// Applies `load` once the gateways are ready, and waits for the verdicts.
    pub fn measure_latency(&mut self, load: Load) -> LatencyReport {
        self.run_until(TIMEOUT_MS, |it| it.list_members().all(|id| it.is_gateway_ready(id)));
        self.run_for(STARTUP_MS);
        self.client.skips_reads = true;
        self.apply_load(load.rate, load.warm_up_ms);
        let (start_ms, start_height) = (self.now_ms(), self.blocks().len());
        let submissions = self.apply_load(load.rate, load.duration_ms);
        let block_count = self.blocks().len() - start_height;
        let payments = self.client.payments.iter();
        let verdict_count = payments.filter(|it| it.verdict_ms > Some(start_ms)).count();

        let list_latencies = |simulation: &Self| {
            Vec::from_iter(submissions.iter().filter_map(|&(index, submitted_ms)| {
                Some(simulation.client.payments[index].verdict_ms? - submitted_ms)
            }))
        };
        let deadline_ms = self.now_ms() + TIMEOUT_MS;
        while list_latencies(self).len() < submissions.len() && self.now_ms() < deadline_ms {
            self.run_for(POLL_INTERVAL_MS);
        }
        self.client.skips_reads = false;
        let mut latencies_ms = list_latencies(self);
        latencies_ms.sort_unstable();
        LatencyReport {
            missing_count: submissions.len() - latencies_ms.len(),
            latencies_ms,
            verdict_rate: 1000.0 * verdict_count as f64 / load.duration_ms as f64,
            block_interval_ms: load.duration_ms as f64 / block_count as f64,
            stage_times_ms: self.compute_stage_times(),
        }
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
