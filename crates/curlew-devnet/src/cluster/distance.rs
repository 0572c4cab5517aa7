//! The simulated round trip between the parties of a local cluster.

use std::io::ErrorKind;

use anyhow::Context;

use super::files::write_file;
use super::{LocalCluster, lock_cluster};

impl LocalCluster {
    /// Reads the round trip with which every node starts.
    pub fn read_round_trip_ms(&self) -> anyhow::Result<u16> {
        let path = self.layout.round_trip_file();
        let describe = || format!("cannot read {}", path.display());
        match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
            result => result.with_context(describe)?.trim().parse().with_context(describe),
        }
    }

    /// Stores `round_trip_ms`. A change stops every node, so that no two run with different values.
    pub async fn set_round_trip_ms(&self, round_trip_ms: u16) -> anyhow::Result<()> {
        let _lock = lock_cluster(&self.layout).await?;
        if self.read_round_trip_ms().ok() != Some(round_trip_ms) {
            self.stop_all_nodes()?;
            write_file(&self.layout.round_trip_file(), &format!("{round_trip_ms}\n"))?;
        }
        Ok(())
    }
}
