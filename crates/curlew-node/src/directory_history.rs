//! Recognizes a directory that probably hides an auditor's latest shares, so that a wrong mount costs no repair.
//!
//! Each start writes its number into the directories, and records beside the key where they are. The record
//! can be unwritable or as old as the data, so the ledger's check of the disk is what keeps rows safe.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_disk::{Disk, LabeledDisk, ignore_missing, write_durably};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::config::NodeConfig;

/// The parts of `data_directory` that can be mount points.
const DIRECTORIES: [&str; 4] = [".", "shares", "shares/intake", "shares/vault"];
/// Those with the files of shares. A restore of files replaces them, even if it keeps their parents.
const LEAF_DIRECTORIES: [&str; 2] = ["shares/intake", "shares/vault"];
/// The number is in the name, so a backup that is copied over a directory leaves the latest one. The file is
/// hidden, so it does not count as the data of a mount point.
const START_FILE_PREFIX: &str = ".start-";
const RECORD_PREFIX: &str = "curlew-directories-1 ";
/// Bounds [`Record::former`].
const MAX_FORMER_COUNT: usize = 64;

/// Stays the same if a directory is renamed or mounted elsewhere, and in a snapshot of its block device.
/// It differs in a copy of the files.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct DirectoryId {
    file_system: u64,
    inode: u64,
    /// A new directory can reuse the inode of a deleted one.
    creation_time: Option<SystemTime>,
}

impl DirectoryId {
    /// Returns `None` if `path` does not exist.
    fn read(path: &Path) -> io::Result<Option<Self>> {
        let Some(metadata) = ignore_missing(path.metadata())? else { return Ok(None) };
        Ok(Some(Self {
            file_system: rustix::fs::statvfs(path)?.f_fsid,
            inode: metadata.ino(),
            creation_time: metadata.created().ok(),
        }))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    start_number: u64,
    /// The [`DIRECTORIES`] of that start.
    current: BTreeMap<String, DirectoryId>,
    /// Those of earlier starts, the latest first.
    former: Vec<DirectoryId>,
}

/// The directories that an auditor has run on.
pub(crate) struct DirectoryHistory<'a> {
    data_directory: &'a Path,
    record_path: PathBuf,
    record: Record,
}

impl<'a> DirectoryHistory<'a> {
    /// The history is empty if its file is absent or corrupt.
    pub(crate) fn load(config: &'a NodeConfig) -> io::Result<Self> {
        let record_path = config.key_file.with_extension("directories");
        let content = ignore_missing(fs::read(&record_path))?.unwrap_or_default();
        let record = decode_marker(&content)
            .and_then(|text| serde_json::from_str(text.strip_prefix(RECORD_PREFIX)?).ok())
            .unwrap_or_default();
        Ok(Self { data_directory: &config.data_directory, record_path, record })
    }

    /// Returns a directory that lacks the latest start, if the one that has it may still exist.
    pub(crate) fn find_hiding_directory(&self) -> io::Result<Option<PathBuf>> {
        for (name, latest) in &self.record.current {
            let path = self.data_directory.join(name);
            let Some(id) = DirectoryId::read(&path)? else { continue };
            let number = read_start_number(&path)?.unwrap_or(0);
            // A snapshot has the ids of its volume, so nothing shows that it has overwritten that volume.
            let may_be_snapshot = id == *latest && LEAF_DIRECTORIES.contains(&name.as_str());
            // The id of a file system can change at a reboot, so it counts only for an old directory.
            if number < self.record.start_number
                && (may_be_snapshot
                    || id.file_system != latest.file_system
                    || self.record.former.contains(&id))
            {
                return Ok(Some(path.components().collect()));
            }
        }
        Ok(None)
    }

    /// Writes the number of a new start into the directories, and then records them, so that a crash leaves
    /// no directory behind the record.
    pub(crate) fn record_start(&mut self) -> io::Result<()> {
        let paths = DIRECTORIES.map(|name| (name, self.data_directory.join(name)));
        let Record { start_number, current, former } = &mut self.record;
        for (_, path) in &paths {
            *start_number = read_start_number(path)?.unwrap_or(0).max(*start_number);
        }
        *start_number = start_number.saturating_add(1);
        former.splice(..0, std::mem::take(current).into_values());
        for (name, path) in paths {
            write_start_number(&path, *start_number)?;
            current.extend(DirectoryId::read(&path)?.map(|id| (name.to_owned(), id)));
        }
        former.retain(|id| !current.values().any(|it| it == id));
        former.truncate(MAX_FORMER_COUNT);
        let text = format!("{RECORD_PREFIX}{}", serde_json::to_string(&self.record)?);
        if let Err(error) = write_durably(&self.record_path, encode_marker(&text).as_bytes()) {
            warn!(%error, "cannot record beside key_file which directories the auditor runs on");
        }
        Ok(())
    }
}

/// Returns `None` for a new directory, and for one of an earlier release.
fn read_start_number(directory: &Path) -> io::Result<Option<u64>> {
    Ok(list_start_files(directory)?.into_iter().max())
}

fn write_start_number(directory: &Path, number: u64) -> io::Result<()> {
    let get_path = |number| directory.join(format!("{START_FILE_PREFIX}{number}"));
    let earlier_numbers = list_start_files(directory)?;
    write_durably(&get_path(number), b"")?;
    earlier_numbers.into_iter().try_for_each(|it| LabeledDisk.remove_file(&get_path(it)))
}

/// Returns their numbers.
fn list_start_files(directory: &Path) -> io::Result<Vec<u64>> {
    let names = ignore_missing(LabeledDisk.list_file_names(directory))?.unwrap_or_default();
    Ok(names.iter().filter_map(|it| it.strip_prefix(START_FILE_PREFIX)?.parse().ok()).collect())
}
