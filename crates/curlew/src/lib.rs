//! The `curlew` command line, described in `docs/reference/cli.md`. Tests use [`cluster`] to control nodes.

#![warn(clippy::print_stderr, clippy::print_stdout)]

#[macro_use]
extern crate curlew_operator;

mod bulk;
mod commands;
mod day_report;
mod firms;
mod ledger_listing;
mod membership;
mod message_parts;
mod payment_file;
mod reaudit;
mod reaudit_marks;
mod refusals;
mod selection;
mod submit;

pub use commands::run_command_line;
use curlew_devnet::{bench, schedule};
pub use curlew_devnet::{cluster, workload};
pub use curlew_operator::policy;
use curlew_operator::{campaigns, day_phases, deployment, output, progress};

mod gateways {
    pub use curlew_devnet::Gateways;
    pub use curlew_operator::gateways::SHORT_RETRY_TIMEOUT;
}

mod operators {
    pub use curlew_devnet::Operators;
    pub use curlew_operator::operators::{ConcurrentChange, Refusal, SupersededCommand};
}
