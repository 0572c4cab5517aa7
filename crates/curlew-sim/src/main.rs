//! Runs a range of seeds in parallel, or measures latency.

mod latency_command;

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{panic, thread};

use clap::{Parser, Subcommand};
use curlew_sim::{
    RunResult, run_pruned_seed, run_replicated_seed, run_seed, run_slow_seed, run_upgraded_seed,
    run_voided_seed,
};
use tracing::level_filters::LevelFilter;

use self::latency_command::{LatencyArguments, print_latency};

/// The most violations printed for one seed.
const MAX_PRINTED_COUNT: usize = 3;

/// Runs Curlew's state machines under the random faults of each seed, and checks every invariant.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// Gives the first member 2 to 4 gateway processes, and adds faults of those.
    #[arg(long)]
    replicas: bool,
    /// Prune blocks after 1 s
    #[arg(long, conflicts_with = "replicas")]
    pruning: bool,
    /// Gives members void terms, and adds voids. Some seeds have replicas or pruning.
    #[arg(long, conflicts_with_all = ["replicas", "pruning"])]
    voids: bool,
    /// Upgrades the network during each run.
    #[arg(long, conflicts_with_all = ["replicas", "pruning"])]
    upgrade: bool,
    /// Pauses the hosts of 12 firms, and some of them most of the time.
    #[arg(long, conflicts_with_all = ["replicas", "pruning", "upgrade"])]
    slow_hosts: bool,
    /// The number of threads.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    thread_count: u16,
    /// Writes the history of each failed seed to SEED.jsonl in this directory.
    #[arg(long)]
    history_directory: Option<PathBuf>,
    /// With `debug`, prints the configuration, the actions and the maintenance events, each after its
    /// virtual time in ms. `trace` adds the auditors' posts.
    #[arg(long, default_value_t = LevelFilter::OFF)]
    log_level: LevelFilter,
}

#[derive(Subcommand)]
enum Command {
    /// Applies open-loop load, and prints the latency in virtual time.
    Latency(LatencyArguments),
}

#[derive(Default)]
struct Totals {
    failed_count: usize,
    payment_count: usize,
    refused_count: usize,
    evaluated_count: usize,
    certificate_count: usize,
    daily_verdict_count: usize,
    reaudit_verdict_count: usize,
    moved_count: usize,
    bounded_count: usize,
    block_count: usize,
    duration_ms: u64,
}

impl Totals {
    fn add_result(&mut self, result: &RunResult) {
        self.failed_count += usize::from(!result.violations.is_empty());
        self.payment_count += result.report.payment_count;
        self.refused_count += result.report.refused_count;
        self.evaluated_count += result.report.evaluated_count;
        self.certificate_count += result.report.certificate_count;
        self.daily_verdict_count += result.report.daily_verdict_count;
        self.reaudit_verdict_count += result.report.reaudit_verdict_count;
        self.moved_count += result.moved_count;
        self.bounded_count += usize::from(result.is_within_bounds);
        self.block_count += result.block_count;
        self.duration_ms += result.duration_ms;
    }
}

thread_local! {
    static CURRENT_SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn run_seeds(
    arguments: &Arguments,
    next_index: &AtomicU64,
    totals: &Mutex<Totals>,
) -> io::Result<()> {
    loop {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        if index >= arguments.seed_count {
            return Ok(());
        }
        let seed = arguments.first_seed.wrapping_add(index);
        CURRENT_SEED.set(seed);
        let result = if arguments.pruning {
            run_pruned_seed(seed)
        } else if arguments.upgrade {
            run_upgraded_seed(seed)
        } else if arguments.slow_hosts {
            run_slow_seed(seed)
        } else if arguments.voids {
            run_voided_seed(seed, None)
        } else if arguments.replicas {
            run_replicated_seed(seed)
        } else {
            run_seed(seed, None)
        };
        totals.lock().expect("no thread panics with the lock").add_result(&result);
        for violation in result.violations.iter().take(MAX_PRINTED_COUNT) {
            println!("seed {seed}: {violation}");
        }
        if let omitted_count @ 1.. = result.violations.len().saturating_sub(MAX_PRINTED_COUNT) {
            println!("seed {seed}: {omitted_count} further violations");
        }
        if let Some(directory) = &arguments.history_directory
            && !result.violations.is_empty()
        {
            let file = File::create(directory.join(format!("{seed}.jsonl")))?;
            curlew_history::write_records(&result.history, BufWriter::new(file))?;
        }
    }
}

fn main() -> io::Result<ExitCode> {
    let (arguments, start) = (Arguments::parse(), Instant::now());
    let subscriber = tracing_subscriber::fmt().with_max_level(arguments.log_level);
    subscriber.without_time().with_level(false).with_target(false).with_ansi(false).init();
    if let Some(Command::Latency(arguments)) = &arguments.command {
        return Ok(if print_latency(arguments) { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    panic::set_hook(Box::new(|info| eprintln!("seed {}: {info}", CURRENT_SEED.get())));
    let (next_index, totals) = Default::default();
    thread::scope(|scope| {
        let spawn = |_| scope.spawn(|| run_seeds(&arguments, &next_index, &totals));
        let threads: Vec<_> = (0..arguments.thread_count).map(spawn).collect();
        threads
            .into_iter()
            .try_for_each(|it| it.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    })?;
    let totals = totals.into_inner().expect("no thread panics with the lock");
    println!(
        "{} of {} seeds failed in {:.0} s: {} payments, {} verdicts compared, {} payments refused, \
         {} certificates, {} daily verdicts, {} re-audit verdicts, {} moved rows, {} seeds within \
         the bounds of all jobs, {} blocks, {} s of virtual time",
        totals.failed_count,
        arguments.seed_count,
        start.elapsed().as_secs_f64(),
        totals.payment_count,
        totals.evaluated_count,
        totals.refused_count,
        totals.certificate_count,
        totals.daily_verdict_count,
        totals.reaudit_verdict_count,
        totals.moved_count,
        totals.bounded_count,
        totals.block_count,
        totals.duration_ms / 1000,
    );
    Ok(if totals.failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
