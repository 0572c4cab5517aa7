//! What the commands of firms and members do: provisioning, approvals, and reads of the ledger.
//!
//! Nothing here depends on the local cluster. Where a command has to wait for one, it does so through
//! the [`Cluster`] trait.

#![warn(clippy::print_stderr, clippy::print_stdout)]

/// Like `eprintln!`, but does not panic if stderr is closed: the abort would leave nodes running.
#[macro_export]
macro_rules! print_notice {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub mod campaigns;
pub mod day_phases;
pub mod deployment;
pub mod diagnosis;
pub mod firm_page;
pub mod gateways;
pub mod ledger_reader;
pub mod operators;
pub mod output;
pub mod policy;
pub mod process;
pub mod progress;
pub mod releases;
mod rotated_key;
pub mod session;

use curlew_node::config::OperatorConfig;

use self::gateways::Gateways;

/// A network whose keys and processes are all on this machine.
pub trait Cluster: Sized {
    /// Returns the operator configuration of every firm.
    fn load_operators(&self) -> anyhow::Result<Vec<OperatorConfig>>;

    /// Loads the credentials of every member.
    fn open_gateways(&self) -> anyhow::Result<Gateways<Self>>;

    /// Whether enough ledger nodes run to order blocks.
    fn has_ledger_quorum(&self) -> anyhow::Result<bool>;

    /// Whether an interrupted run of `command` has left its plan in the cluster.
    fn has_operation(&self, command: &str) -> anyhow::Result<bool>;

    /// Waits until the cluster's files have the roster `version`.
    fn wait_for_roster(&mut self, version: u32) -> impl Future<Output = anyhow::Result<()>> + Send;
}

/// How long a command waits before it reads a result again that it is waiting for.
pub const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
