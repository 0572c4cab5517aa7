//! An open-loop load generator that checks every verdict.
//!
//! Payments are due on a fixed schedule, and every latency counts from that time, so backpressure,
//! retries and the generator's own delays all show in the percentiles.

mod checker;
mod driver;
mod latency;
mod part;
mod resources;
mod tally;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use curlew_client::Client;
use curlew_client::api::{DayQuery, DayStatus, VerdictQuery};
use curlew_operator::progress;
use curlew_rules::{MemberId, Policy, SettlementDate, SizeClass};
use serde::Serialize;
use tokio::task::JoinSet;

use self::checker::Checker;
use self::driver::Driver;
use self::latency::TimelineEntry;
pub use self::part::LoadPart;
use self::resources::{ResourceMonitor, ResourceReport};
use self::tally::{Counts, Tally};
use crate::Gateways;
use crate::schedule::Schedule;
use crate::workload::{Workload, WorkloadOptions, get_current_date};

/// The parameters of a run.
#[derive(Clone, Debug)]
pub struct BenchOptions {
    /// When payments are due.
    pub schedule: Schedule,
    /// The time after which no payment is due.
    pub duration: Duration,
    /// The longest wait in the backlog, and the longest wait for a verdict after that.
    pub timeout: Duration,
    /// Determines the payments, apart from their ids.
    pub seed: u64,
    /// The number of parties that each payment names.
    pub size_class: SizeClass,
    /// The only sending member, if there is one.
    pub sender: Option<MemberId>,
    /// The part of a larger load that `schedule` is.
    pub part: LoadPart,
    /// The origin of the schedule, if it is not the end of the set-up.
    pub start_time: Option<SystemTime>,
    /// Whether the report has an entry for each second.
    pub has_timeline: bool,
    /// The fraction of the payments that are voided after their verdicts.
    pub void_fraction: f64,
}

/// The results of a run.
#[derive(Debug, Serialize)]
pub struct BenchReport {
    /// What happened to the payments.
    #[serde(flatten)]
    pub counts: Counts,
    /// Requests that a gateway answered with 429. Each was sent again.
    overloaded_requests: u64,
    /// Verdicts per second, from the start to the end of the schedule or the last verdict.
    audited_per_second: f64,
    accept_p50_ms: Option<f64>,
    accept_p99_ms: Option<f64>,
    verdict_p50_ms: Option<f64>,
    verdict_p99_ms: Option<f64>,
    verdict_max_ms: Option<f64>,
    listed_p50_ms: Option<f64>,
    listed_p99_ms: Option<f64>,
    listed_max_ms: Option<f64>,
    void_p50_ms: Option<f64>,
    void_p99_ms: Option<f64>,
    #[serde(flatten)]
    resources: ResourceReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    timeline: Option<Vec<TimelineEntry>>,
}

/// Returns today, or the first later date if today is closed.
async fn find_open_date(reader: &Client) -> anyhow::Result<SettlementDate> {
    for date in (get_current_date()?.0..=u16::MAX).map(SettlementDate) {
        if reader.get_day_report(date, &DayQuery::default()).await?.status == DayStatus::Open {
            return Ok(date);
        }
    }
    anyhow::bail!("every settlement date is closed")
}

/// The state of the network from which a run starts.
pub struct InitialState {
    reader: Client,
    policy_version: u64,
    policy: Policy,
    settlement_date: SettlementDate,
    first_position: u64,
}

/// Reads the state from which a run starts. It changes nothing, so a caller can repeat it.
pub async fn read_initial_state(gateways: &Gateways) -> anyhow::Result<InitialState> {
    let reader = gateways.select_reader().await?;
    let (policy_version, policy) = reader.get_policy().await?;
    let settlement_date = find_open_date(&reader).await?;
    let first_position = find_listing_end(&reader).await?;
    Ok(InitialState { reader, policy_version, policy, settlement_date, first_position })
}

/// Runs the schedule against `gateways`. Resources are measured only on a local cluster.
pub async fn run_bench(
    gateways: Gateways,
    state: InitialState,
    options: BenchOptions,
) -> anyhow::Result<BenchReport> {
    let InitialState { reader, policy_version, policy, settlement_date, first_position } = state;
    let (policy, members) = (Arc::new(policy), gateways.members().clone());
    let workload_options = WorkloadOptions {
        seed: options.seed,
        id_prefix: format!("bench-{:016x}-", rand::random::<u64>()),
        settlement_date,
        size_class: options.size_class,
        sender: options.sender,
    };
    let workload = Workload::new(members.clone(), policy.clone(), workload_options)?;
    let listed_member = options.part.select_listed_member(&match options.sender {
        Some(sender) => vec![sender],
        None => (gateways.iter_clients().map(|client| gateways.find_member(client.get_member())))
            .collect::<Result<_, _>>()?,
    });
    if let Some(start_time) = options.start_time {
        let delay = start_time.duration_since(SystemTime::now()).ok();
        tokio::time::sleep(delay.context("--start-at passed before the generator was ready")?)
            .await;
    }
    let mut monitor = match gateways.cluster() {
        Some(cluster) => Some(ResourceMonitor::start(cluster).await?),
        None => None,
    };
    let driver = Arc::new(Driver {
        gateways,
        workload,
        schedule: options.schedule,
        payment_count: options.schedule.count_due_before(options.duration),
        timeout: options.timeout,
        checker: Checker::new(members, policy_version, policy),
        listed_member,
        void_fraction: options.void_fraction,
        start: Instant::now(),
        tally: Mutex::default(),
    });

    // Each is its own task, so that taking a sample delays no payment.
    let mut tasks = JoinSet::new();
    let (sender, bar) = (driver.clone(), progress::create_bar("auditing", driver.payment_count));
    tasks.spawn(async move { sender.send_payments(&bar).await });
    tasks.spawn(driver.clone().follow_listing(reader, first_position));
    tokio::select! {
        Some(result) = tasks.join_next() => result??,
        Some(error) = async { Some(monitor.as_mut()?.sample_periodically().await) } => return Err(error),
    }
    tasks.shutdown().await;

    let tally = std::mem::take(&mut *driver.lock_tally());
    let resources = match monitor {
        Some(monitor) => monitor.finish(tally.counts.audited, driver.start.elapsed()).await?,
        None => ResourceReport::default(),
    };
    let overload_count = driver.gateways.iter_clients().map(Client::get_overload_count).sum();
    Ok(build_report(&tally, overload_count, resources, &options))
}

fn build_report(
    tally: &Tally,
    overloaded_requests: u64,
    resources: ResourceReport,
    options: &BenchOptions,
) -> BenchReport {
    let elapsed = options.duration.max(tally.timeline.last_arrival());
    BenchReport {
        counts: tally.counts,
        overloaded_requests,
        audited_per_second: round(tally.counts.audited as f64 / elapsed.as_secs_f64()),
        accept_p50_ms: tally.accept_latencies.get_quantile_ms(0.5),
        accept_p99_ms: tally.accept_latencies.get_quantile_ms(0.99),
        verdict_p50_ms: tally.verdict_latencies.get_quantile_ms(0.5),
        verdict_p99_ms: tally.verdict_latencies.get_quantile_ms(0.99),
        verdict_max_ms: tally.verdict_latencies.get_quantile_ms(1.0),
        listed_p50_ms: tally.listed_latencies.get_quantile_ms(0.5),
        listed_p99_ms: tally.listed_latencies.get_quantile_ms(0.99),
        listed_max_ms: tally.listed_latencies.get_quantile_ms(1.0),
        void_p50_ms: tally.void_latencies.get_quantile_ms(0.5),
        void_p99_ms: tally.void_latencies.get_quantile_ms(0.99),
        resources,
        timeline: options.has_timeline.then(|| tally.timeline.list_entries()),
    }
}

/// Returns the position after the last listed transaction, by exponential and binary search.
pub async fn find_listing_end(client: &Client) -> anyhow::Result<u64> {
    let (mut low, mut high) = (0, None);
    while high.is_none_or(|high| low < high) {
        let from = high.map_or(2 * low, |high| u64::midpoint(low, high));
        let query = VerdictQuery { from, limit: Some(1), ..VerdictQuery::default() };
        match client.list_verdicts(&query).await?.transactions.first() {
            Some(transaction) => low = transaction.position + 1,
            None => high = Some(from),
        }
    }
    Ok(low)
}

/// Rounds to 2 decimals.
fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
