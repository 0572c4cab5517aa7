//! Files in the data directory.
//!
//! | path | content |
//! | --- | --- |
//! | `identity` | the format version, the network and the node |
//! | `archive/` | every block, result and signature |
//! | `snapshots/` | the latest states |
//! | `handover/` | the certificate of the current epoch |
//! | `journal/` | Simplex's journal of this node's recent votes |
//! | `peer-votes/` | the latest vote of each peer |
//! | `runtime/` | a lock file of the runtime |

mod application_log;
mod archive;
mod frame;
mod log;
mod register;
mod snapshots;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use curlew_crypto::PublicKey;
use curlew_crypto::marker::{decode_marker, encode_marker};

pub use application_log::ApplicationLog;
pub use archive::{Archive, Certification, Commit, Record};
pub use log::Location;
pub use register::Register;
pub use snapshots::{SnapshotInfo, SnapshotStore, StoredSnapshot};

use crate::Config;

/// The version of every format in the data directory.
const FORMAT_VERSION: u32 = 1;

/// Creates or checks the data directory. The returned file holds an exclusive lock on it.
pub fn lock_data_directory(config: &Config) -> io::Result<File> {
    create_directory(&config.data_directory)?;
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

/// Maps the errors of an absent or truncated file to `None`.
fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Atomically replaces the file at `path` with the concatenation of `parts`.
fn write_file_durably(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let temporary_path = path.with_file_name("incomplete");
    let mut file = File::create(&temporary_path)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    sync_parent(path)
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn create_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

fn get_numbered_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}"))
}

/// Returns, in ascending order, the numbers of the files named by [`get_numbered_path`].
fn list_numbered_files(directory: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}
