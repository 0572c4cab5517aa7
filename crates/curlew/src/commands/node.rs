//! `curlew auditor run`, `curlew ledger run` and `curlew gateway run`.

mod allocator;

use std::path::PathBuf;

use clap::Subcommand;

use crate::cluster::Role;

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run the node in the foreground until SIGTERM or SIGINT
    Run {
        /// The node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run_node(role: Role, NodeCommand::Run { config }: NodeCommand) -> anyhow::Result<()> {
    allocator::configure_allocator();
    curlew_operator::process::run_node(role, &config)
}
