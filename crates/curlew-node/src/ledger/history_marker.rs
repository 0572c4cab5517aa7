//! Records outside the data directory that the network's ledger has started.
//!
//! An empty data directory looks like a first start. Ledger nodes that all have one would generate a
//! second beacon key and order a second history, whose certificates verify under the same genesis.

use std::path::PathBuf;

use curlew_consensus::Handle;
use curlew_disk::write_durably;
use curlew_messages::Network;
use tracing::warn;

use crate::config::NodeConfig;

const CONTENT: &str =
    "The ledger of this network has started. Keep this file beside the node's key.\n";

/// Returns the path of the marker, which is beside the node's key.
pub(super) fn get_marker_path(config: &NodeConfig, network: &Network) -> PathBuf {
    config.key_file.with_file_name(format!("started-{}", network.id()))
}

/// Creates the marker at `path` once a block is certified.
pub(super) async fn write_marker(path: PathBuf, consensus: Handle) {
    if consensus.watch_height().wait_for(|&height| height > 0).await.is_ok() {
        tokio::task::spawn_blocking(move || {
            if !path.exists()
                && let Err(error) = write_durably(&path, CONTENT.as_bytes())
            {
                let path = path.display();
                warn!(%error, "cannot record that the ledger has started; create an empty file {path}");
            }
        });
    }
}
