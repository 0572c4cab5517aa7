//! `curlew-sim latency`.

use clap::builder::RangedU64ValueParser;
use clap::{Args, value_parser};
use curlew_sim::{Config, LinkConditions, Load, Simulation};

/// The defaults are the network of docs/performance.md.
#[derive(Args)]
pub struct LatencyArguments {
    /// Payments per second.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The seconds of load before the measurement.
    #[arg(long, default_value_t = 2)]
    warm_up: u16,
    /// The seconds of measured load.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    duration: u16,
    /// The round trip between two parties, rounded down to an even number.
    #[arg(long, default_value_t = 30)]
    round_trip_ms: u16,
    /// The bandwidth of each link between two parties, in each direction [default: unlimited].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    megabits_per_second: Option<u32>,
    /// The packets, of 1,000, that each such link loses.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(..1000))]
    loss_per_mille: u16,
    /// The greatest usual duration of a disk sync or a proof; the mean is half of it.
    #[arg(long, default_value_t = 6)]
    max_work_delay_ms: u16,
    /// The time that a ledger node takes to sync a vote, and to execute a block.
    #[arg(long, default_value_t = 3)]
    ledger_work_delay_ms: u16,
    /// The least time between blocks.
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u64).range(1..=1000))]
    block_interval_ms: u64,
    /// The number of audit firms.
    #[arg(long, default_value_t = 12, value_parser = RangedU64ValueParser::<usize>::from(7..=32))]
    firms: usize,
    /// The number of auditors in each firm.
    #[arg(long, default_value_t = 5, value_parser = RangedU64ValueParser::<usize>::from(1..=32))]
    auditors_per_firm: usize,
    /// The number of members.
    #[arg(long, default_value_t = 40, value_parser = RangedU64ValueParser::<usize>::from(2..=curlew_rules::MAX_MEMBER_COUNT as u64))]
    members: usize,
    /// Fixes the payments and every delay.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Prints the result of the measurement, and returns whether every payment got its verdict.
pub fn print_latency(arguments: &LatencyArguments) -> bool {
    let config = Config {
        auditor_counts: vec![arguments.auditors_per_firm; arguments.firms],
        member_count: arguments.members,
        link_conditions: LinkConditions {
            delay_ms: (arguments.round_trip_ms / 2).into(),
            megabits_per_second: arguments.megabits_per_second.map(f64::from),
            loss_ratio: f64::from(arguments.loss_per_mille) / 1000.0,
        },
        max_link_delay_ms: 1,
        max_work_delay_ms: arguments.max_work_delay_ms.into(),
        ledger_work_delay_ms: arguments.ledger_work_delay_ms.into(),
        block_interval_ms: arguments.block_interval_ms,
        ..Config::new(arguments.seed, arguments.firms)
    };
    let [warm_up_ms, duration_ms] =
        [arguments.warm_up, arguments.duration].map(|it| 1000 * u64::from(it));
    let load = Load { rate: arguments.rate.into(), warm_up_ms, duration_ms };
    let report = Simulation::new(config).measure_latency(load);
    let [p50_ms, p99_ms] = [50, 99].map(|it| report.get_percentile_ms(it).unwrap_or_default());
    println!(
        "p50 {p50_ms} ms, p99 {p99_ms} ms, {:.0} verdicts/s, {} payments without a verdict, {:.0} ms between blocks",
        report.verdict_rate, report.missing_count, report.block_interval_ms
    );
    let stages = report.stage_times_ms.iter().map(|(name, mean_ms)| format!("{name} {mean_ms:.0}"));
    println!("mean ms: {}", Vec::from_iter(stages).join(", "));
    report.missing_count == 0
}
