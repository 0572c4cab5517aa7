//! Files in the data directory.
//!
//! | path | content |
//! | --- | --- |
//! | `identity` | the format version, the network and the node |
//! | `archive/` | the blocks, results and signatures that are not pruned |
//! | `snapshots/` | the latest states |
//! | `handover/` | the certificate of the current epoch |
//! | `journal/` | Simplex's journal of this node's recent votes |
//! | `peer-votes/` | the latest vote of each peer |
//! | `runtime/` | a lock file of the runtime |

mod archive;
mod snapshots;

use std::fs::{self, File};
use std::io;
use std::path::Path;

pub use archive::{Archive, Certification, Commit, Record};
use curlew_crypto::PublicKey;
use curlew_crypto::marker::{decode_marker, encode_marker};
pub use curlew_disk::Location;
use curlew_disk::{Disk, LabeledDisk, ignore_missing, replace_file};
pub use snapshots::{SnapshotInfo, SnapshotStore, StoredSnapshot};

use crate::Config;

/// The version of every format in the data directory.
const FORMAT_VERSION: u32 = 1;

/// Creates or checks the data directory. The returned file holds an exclusive lock on it.
pub fn lock_data_directory(config: &Config) -> io::Result<File> {
    LabeledDisk.create_directory(&config.data_directory)?;
    let lock = File::open(&config.data_directory)?;
    lock.try_lock().map_err(|_| io::Error::other("another process is using it"))?;
    let path = config.data_directory.join("identity");
    let describe = |node: &PublicKey| {
        format!("curlew-ledger {FORMAT_VERSION} network {} node {node}", config.network_id)
    };
    let expected = describe(&config.keystore.public_key());
    match decode_marker(&ignore_missing(fs::read(&path))?.unwrap_or_default()) {
        Some(actual) if actual == expected => {}
        Some(actual) if config.previous_identities.iter().all(|key| actual != describe(key)) => {
            return Err(io::Error::other(format!("identity is `{actual}`, expected `{expected}`")));
        }
        _ => write_file_durably(&path, &[encode_marker(&expected).as_bytes()])?,
    }
    Ok(lock)
}

/// Runs blocking file operations without stalling the runtime's workers.
pub async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(operation).await?
}

/// Atomically replaces the file at `path`. The lock on the data directory excludes other writers.
fn write_file_durably(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    replace_file(&LabeledDisk, path, "incomplete", parts)
}
