//! Records outside the data directory that the network's ledger has started.
//!
//! An empty data directory looks like a first start. Ledger nodes that all have one would generate a
//! second beacon key and order a second history, whose certificates verify under the same genesis.
//! A node therefore starts a history only with the file that was created together with its key.

use std::path::PathBuf;

use curlew_consensus::Handle;
use curlew_disk::{Disk, LabeledDisk, write_durably};
use curlew_messages::Network;
use tracing::warn;

use crate::config::{FIRST_START_FILE_NAME, NodeConfig};

const CONTENT: &str =
    "The ledger of this network has started. Keep this file beside the node's key.\n";

/// The files beside the node's key that say whether the ledger has started.
pub(crate) struct HistoryMarker {
    first_start_path: PathBuf,
    /// It overrides a copy of the other file that a restore brings back.
    started_path: PathBuf,
}

impl HistoryMarker {
    pub(crate) fn new(config: &NodeConfig, network: &Network) -> Self {
        Self {
            first_start_path: config.key_file.with_file_name(FIRST_START_FILE_NAME),
            started_path: config.key_file.with_file_name(format!("started-{}", network.id())),
        }
    }

    pub(crate) fn is_first_start(&self) -> bool {
        self.first_start_path.exists() && !self.started_path.exists()
    }

    /// Records the start once a block is certified.
    pub(super) async fn record_start(self, consensus: Handle) {
        if consensus.watch_height().wait_for(|&height| height > 0).await.is_ok() {
            tokio::task::spawn_blocking(move || {
                if let Err(error) = self.replace_files() {
                    let path = self.first_start_path.display();
                    warn!(%error, "cannot record that the ledger has started; delete {path} if it exists");
                }
            });
        }
    }

    fn replace_files(&self) -> std::io::Result<()> {
        if !self.started_path.exists() {
            write_durably(&self.started_path, CONTENT.as_bytes())?;
        }
        if self.first_start_path.exists() {
            LabeledDisk.remove_file(&self.first_start_path)?;
        }
        Ok(())
    }
}
