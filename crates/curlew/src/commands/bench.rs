//! `curlew bench`.

use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use curlew_rules::SizeClass;

use super::arguments::{TargetArguments, parse_rate, parse_seconds, parse_size_class};
use crate::bench::{BenchOptions, LoadPart, read_initial_state, run_bench};
use crate::output::{Format, print_object};
use crate::schedule::Schedule;
use crate::submit::retry_request;

#[derive(Args)]
pub struct BenchArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Payments per second
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    rate: f64,
    /// The length of the schedule
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    duration: Duration,
    /// Determines the payments; their ids are new in every run
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of parties that each payment names. It may exceed the members' size class
    #[arg(long, value_name = "KEYS", default_value = "12", value_parser = parse_size_class())]
    screening_keys: SizeClass,
    /// Send every payment from this member
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
    /// Change to this rate during the run
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    step_rate: Option<f64>,
    /// The time of that change [default: half of the duration]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "step_rate")]
    step_at: Option<Duration>,
    /// The longest wait for the network or to send a payment, and the longest wait for its verdict after that
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    /// Send only this part of the load; other generators send the rest
    #[arg(long, value_name = "NUMBER/COUNT", default_value = "1/1")]
    part: LoadPart,
    /// Begin the schedule at this time, such as 2027-01-08T12:00:00Z
    #[arg(long, value_name = "TIME")]
    start_at: Option<jiff::Timestamp>,
    /// Also report latency and gaps between verdicts for each second
    #[arg(long)]
    timeline: bool,
    /// Void this fraction of the payments after their verdicts. The gateways need the setting voidable
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = parse_fraction)]
    void_fraction: f64,
}

fn parse_fraction(text: &str) -> anyhow::Result<f64> {
    let fraction = text.parse()?;
    ensure!((0.0..=1.0).contains(&fraction), "expected a number from 0 to 1");
    Ok(fraction)
}

pub async fn run_bench_command(arguments: BenchArguments, format: Format) -> anyhow::Result<()> {
    let open_gateways = async || arguments.target.open_gateways().await;
    let gateways = retry_request(arguments.timeout, open_gateways).await?;
    let sender = arguments.member.map(|name| gateways.find_member(&name)).transpose()?;
    let options = BenchOptions {
        schedule: Schedule::with_step(
            arguments.part.divide_rate(arguments.rate),
            arguments.step_at.unwrap_or(arguments.duration / 2),
            arguments.part.divide_rate(arguments.step_rate.unwrap_or(arguments.rate)),
        ),
        duration: arguments.duration,
        timeout: arguments.timeout,
        seed: arguments.part.derive_seed(arguments.seed),
        part: arguments.part,
        start_time: arguments.start_at.map(Into::into),
        size_class: arguments.screening_keys,
        sender: sender.or(gateways.get_only_member()),
        has_timeline: arguments.timeline,
        void_fraction: arguments.void_fraction,
    };
    let state =
        retry_request(options.timeout, async || read_initial_state(&gateways).await).await?;
    let report = run_bench(gateways, state, options).await?;
    print_object(format, &report)?;
    let wrong_count = report.counts.wrong_verdicts;
    ensure!(wrong_count == 0, "{wrong_count} verdicts are wrong");
    Ok(())
}
