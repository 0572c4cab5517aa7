//! The commands `run` and `accept-disk` of `curlew auditor`, `curlew ledger` and `curlew gateway`.

mod allocator;
mod scheduling;

use std::path::PathBuf;

use anyhow::ensure;
use clap::Subcommand;
use curlew_node::DataDirectory;
use curlew_node::config::NodeConfig;

use crate::cluster::Role;

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run the node in the foreground until SIGTERM or SIGINT
    Run {
        /// The node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// State that the node's disk is lost, so that `run` uses the one at its data_directory
    ///
    /// Run it once, as the node's user or as root. It starts nothing, and fails if the node has its disk.
    AcceptDisk {
        /// The node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run_node(role: Role, command: NodeCommand) -> anyhow::Result<()> {
    match command {
        NodeCommand::Run { config } => {
            allocator::configure_allocator();
            scheduling::configure_scheduling();
            curlew_operator::process::run_node(role, &config)
        }
        NodeCommand::AcceptDisk { config } => accept_disk(role, &NodeConfig::load(role, &config)?),
    }
}

/// It fails for a disk that is in use, so that it cannot stay in a supervisor's start-up commands.
fn accept_disk(role: Role, config: &NodeConfig) -> anyhow::Result<()> {
    let path = config.data_directory.display();
    ensure!(
        DataDirectory::new(config, role).accept_disk()?,
        "data_directory {path} is not lost, so nothing was changed; start the node with `curlew {} run`",
        role.as_str()
    );
    print_notice!("The node will run on the disk at {path} from its next start.");
    Ok(())
}
