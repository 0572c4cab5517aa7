//! What an operator does to a testbed: commands of `curlew`, and changes of the policy.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_devnet::Operators;
use curlew_history::Event;
use curlew_messages::NodeId;
use curlew_messages::maintenance::Status;
use curlew_operator::policy::PolicyUpdate;
use curlew_operator::policy::synthetic::generate_limit_rows;
use serde::de::DeserializeOwned;
use tokio::process::Command;

use crate::recorder::VERDICT_TIMEOUT;
use crate::testbed::Testbed;

/// The longest time for a campaign, a day close or a re-audit. None has a promised duration.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);

/// Runs commands of `curlew` on one local cluster.
#[derive(Clone)]
pub struct CommandLine {
    pub executable: PathBuf,
    pub cluster_directory: PathBuf,
}

impl CommandLine {
    /// Runs `curlew` with the space-separated `arguments`, and parses its JSON output.
    pub async fn run_command<T: DeserializeOwned>(&self, arguments: &str) -> anyhow::Result<T> {
        let mut command = Command::new(&self.executable);
        command.args(arguments.split(' ')).args(["--output", "json", "--cluster"]);
        let output = command.arg(&self.cluster_directory).kill_on_drop(true).output();
        let output = (tokio::time::timeout(COMMAND_TIMEOUT, output).await)
            .with_context(|| format!("`curlew {arguments}` runs after {COMMAND_TIMEOUT:?}"))?
            .with_context(|| {
                format!(
                    "cannot run {}; build it with `cargo build --release`",
                    self.executable.display()
                )
            })?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`curlew {arguments}` failed: {}", message.trim());
        serde_json::from_slice(&output.stdout).context(format!("output of `curlew {arguments}`"))
    }
}

impl Testbed {
    /// Runs a command that changes the roster or moves rows, and notes its duration.
    pub async fn run_motion(&mut self, arguments: &str) -> anyhow::Result<()> {
        let start = std::time::Instant::now();
        self.command_line.run_command::<serde_json::Value>(arguments).await?;
        self.notes.push(format!("`curlew {arguments}` took {:.1?}", start.elapsed()));
        self.update_roster().await
    }

    /// Reads the roster again, and records the auditors that have joined.
    pub async fn update_roster(&mut self) -> anyhow::Result<()> {
        let known_count = self.cluster.network().auditor_records().count();
        let version = self.connect_operators().await?.network().roster_id().version;
        self.cluster.wait_for_roster(version).await?;
        for (_, auditor, _) in self.cluster.network().auditor_records().skip(known_count) {
            let event = Event::Admission(Box::new(auditor.clone()));
            self.recorder.add_record(self.recorder.now_ms(), event);
        }
        for node in self.cluster.nodes().to_vec() {
            self.cluster.set_executable(&node.name, &self.node_executable);
        }
        Ok(())
    }

    pub async fn connect_operators(&self) -> anyhow::Result<Operators> {
        Operators::connect(&self.cluster.load_operators()?, VERDICT_TIMEOUT).await
    }

    pub async fn get_maintenance_status(&self) -> anyhow::Result<Status> {
        self.connect_operators().await?.get_status().await
    }

    /// Returns the names of the auditors that stored each checkpoint, oldest first.
    pub async fn list_checkpoint_signers(&self) -> anyhow::Result<Vec<Vec<String>>> {
        let mut ledger = self.connect_operators().await?.session.ledger;
        let (mut signers, mut height) = (Vec::new(), 0);
        while let blocks @ [.., last] = &ledger.get_maintenance_blocks(height).await[..] {
            height = last.result.header.height;
            let events = blocks.iter().flat_map(|block| &block.result.events);
            for completion in events.filter_map(|event| event.get_checkpoint_completion()) {
                let nodes = completion.votes.iter().map(|vote| NodeId::Auditor(vote.auditor));
                signers.push(nodes.map(|node| ledger.network().get_name(node)).collect());
            }
        }
        Ok(signers)
    }

    /// Puts the synthetic policy in force with `update` and with a tenth of each transaction limit,
    /// which many of the workload's payments exceed. Returns its version.
    pub async fn lower_limits(&self, update: PolicyUpdate) -> anyhow::Result<u64> {
        let member_count = self.cluster.members().member_count();
        let mut rows = generate_limit_rows(member_count);
        rows.iter_mut().for_each(|row| row.transaction_limit /= 10);
        let update = PolicyUpdate { limit_rows: Some(rows), ..update };
        let update = update.add_synthetic_parts(member_count);
        let policy = update.apply_to_policy(member_count, None)?;
        let start_ms = self.recorder.now_ms();
        let version = self.connect_operators().await?.approve_policy(&update).await?;
        self.recorder.add_record(start_ms, Event::Policy { version, content: policy.encode() });
        Ok(version)
    }
}
