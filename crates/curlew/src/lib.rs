//! The `curlew` command line, described in `docs/cli.md`. Tests use [`cluster`] to control nodes.

#![warn(clippy::print_stderr, clippy::print_stdout)]

/// Like `eprintln!`, but does not panic if stderr is closed: the abort would leave nodes running.
macro_rules! print_notice {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod bench;
mod campaigns;
pub mod cluster;
mod commands;
mod day_phases;
mod day_report;
mod deployment;
mod firms;
pub mod gateways;
mod ledger_listing;
mod membership;
pub mod operators;
pub mod output;
mod payment_file;
pub mod policy;
mod progress;
mod reaudit;
mod refusals;
pub mod schedule;
mod submit;
pub mod workload;

pub use bench::find_listing_end;
pub use commands::{run_command_line, wait_for_signal};
