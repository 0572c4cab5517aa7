//! Tells a directory that hides an auditor's latest shares from one that has overwritten them.
//!
//! Each start writes its number into the directories, and records beside the key where they are. Each commit
//! writes the store's counter to both. The record can be unwritable or as old as the data, so the ledger
//! compares its counter with the acknowledged one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use curlew_auditor::DiskOrigin;
use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_disk::{Disk, LabeledDisk, ignore_missing, write_durably};
use curlew_messages::maintenance::DiskCounter;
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
/// The same for the counter of the latest commit, in [`LEAF_DIRECTORIES`].
const COMMIT_FILE_PREFIX: &str = ".commit-";
const RECORD_PREFIX: &str = "curlew-directories-1 ";
const COUNTER_PREFIX: &str = "curlew-counter-1 ";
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
pub(crate) struct DirectoryHistory {
    data_directory: PathBuf,
    record_path: PathBuf,
    record: Record,
    counter_path: PathBuf,
    /// The last counter of the store in [`Record::current`].
    counter: DiskCounter,
    /// Whether this process has recorded its start.
    has_started: bool,
    /// The open file at `counter_path`, if this process has written it.
    counter_file: Option<File>,
}

/// One of [`DIRECTORIES`], compared with the one of the latest start.
struct Comparison {
    path: PathBuf,
    has_same_id: bool,
    is_leaf: bool,
    lacks_start: bool,
    /// It has an earlier counter than the latest. A power loss can cause that too.
    lacks_commit: bool,
    /// Whether it has another id, and there is evidence that the latest directory still exists.
    is_separate: bool,
}

impl DirectoryHistory {
    /// The history is empty if its file is absent or corrupt.
    pub(crate) fn load(config: &NodeConfig) -> io::Result<Self> {
        Self::load_files(&config.data_directory, &config.key_file)
    }

    fn load_files(data_directory: &Path, key_file: &Path) -> io::Result<Self> {
        let [record_path, counter_path] =
            ["directories", "counter"].map(|it| key_file.with_extension(it));
        let content = ignore_missing(fs::read(&record_path))?.unwrap_or_default();
        let record = decode_marker(&content)
            .and_then(|text| serde_json::from_str(text.strip_prefix(RECORD_PREFIX)?).ok())
            .unwrap_or_default();
        Ok(Self {
            data_directory: std::path::absolute(data_directory)?,
            record_path,
            record,
            counter: read_counter(&counter_path)?.unwrap_or_default(),
            counter_path,
            has_started: false,
            counter_file: None,
        })
    }

    /// Returns a directory that is certainly behind the latest one, if that may still exist.
    pub(crate) fn find_hiding_directory(&self) -> io::Result<Option<PathBuf>> {
        let is_hiding = |it: &Comparison| match it.has_same_id {
            // A snapshot has the ids of its volume, so nothing shows that it has overwritten that volume.
            true => it.is_leaf && it.lacks_start,
            false => it.is_separate && (it.lacks_start || it.lacks_commit),
        };
        Ok(self.compare_directories()?.into_iter().find(is_hiding).map(|it| it.path))
    }

    /// Returns how the directories relate to those that the auditor last ran on.
    pub(crate) fn classify_disk(&self) -> io::Result<DiskOrigin> {
        let comparisons = self.compare_directories()?;
        let may_be_copy = |it: &Comparison| it.is_separate || it.has_same_id && it.lacks_commit;
        Ok(match comparisons.is_empty() || comparisons.iter().any(may_be_copy) {
            true => DiskOrigin::Separate(self.counter),
            false => DiskOrigin::InPlace(self.counter),
        })
    }

    /// Whether the data directory, whose store has `counter`, may lack a write of the latest start.
    pub(crate) fn may_be_behind(&self, counter: DiskCounter) -> io::Result<bool> {
        let is_copy = |it: &Comparison| !it.has_same_id || it.lacks_start;
        Ok(counter < self.counter || self.compare_directories()?.iter().any(is_copy))
    }

    fn compare_directories(&self) -> io::Result<Vec<Comparison>> {
        let mut comparisons = Vec::<Comparison>::new();
        for (name, latest) in &self.record.current {
            let path = PathBuf::from_iter(self.data_directory.join(name).components());
            let Some(id) = DirectoryId::read(&path)? else { continue };
            let number = read_start_number(&path)?.unwrap_or(0);
            let counter = list_commit_files(&path)?.into_iter().max();
            // The id of a file system can change at a reboot.
            let has_same_id = DirectoryId { file_system: latest.file_system, ..id } == *latest;
            let is_separate = id != *latest
                && (id.file_system != latest.file_system
                    || self.record.former.contains(&id)
                    || self.is_renamed(&path, latest)
                    || comparisons.iter().any(|it| it.is_separate && path.starts_with(&it.path)));
            let lacks_start = number < self.record.start_number;
            comparisons.push(Comparison {
                path,
                // Without the latest start, the directory is old even if only that id differs.
                has_same_id: has_same_id && !(is_separate && lacks_start),
                is_leaf: LEAF_DIRECTORIES.contains(&name.as_str()),
                lacks_start,
                lacks_commit: counter.is_some_and(|it| it < self.counter),
                is_separate,
            });
        }
        Ok(comparisons)
    }

    /// Whether the directory with `id`, which was at `path`, is beside `path`, or beside one of its parents up
    /// to `data_directory`.
    fn is_renamed(&self, path: &Path, id: &DirectoryId) -> bool {
        let ancestors = path.ancestors().take_while(|it| it.starts_with(&self.data_directory));
        let parents = ancestors.filter_map(|it| fs::read_dir(it.parent()?).ok());
        let mut entries = parents.flatten().flatten();
        entries.any(|it| DirectoryId::read(&it.path()).is_ok_and(|actual| actual == Some(*id)))
    }

    /// Records the durable `counter` of a store that the ledger has admitted, before it is acknowledged.
    ///
    /// It does not sync. After a power loss, the files can therefore be behind the store, which makes the
    /// auditor refuse only a disk that is old.
    pub(crate) fn record_counter(&mut self, counter: DiskCounter) -> io::Result<()> {
        let content = encode_marker(&format!("{COUNTER_PREFIX}{}", format_counter(counter)));
        let previous = std::mem::replace(&mut self.counter, counter);
        if !std::mem::replace(&mut self.has_started, true) {
            return self.record_start(content.as_bytes());
        }
        for directory in LEAF_DIRECTORIES.map(|name| self.data_directory.join(name)) {
            let [source, target] = [previous, counter].map(|it| get_commit_path(&directory, it));
            // A deleted file only takes evidence away.
            ignore_missing(fs::rename(source, target))?;
        }
        self.counter_file.iter().try_for_each(|file| file.write_all_at(content.as_bytes(), 0))
    }

    /// Writes the number of a new start and the counter into the directories, and then records them, so that a
    /// crash leaves no directory behind the record.
    fn record_start(&mut self, counter_content: &[u8]) -> io::Result<()> {
        let paths = DIRECTORIES.map(|name| (name, self.data_directory.join(name)));
        let Record { start_number, current, former } = &mut self.record;
        for (_, path) in &paths {
            *start_number = read_start_number(path)?.unwrap_or(0).max(*start_number);
        }
        *start_number = start_number.saturating_add(1);
        former.splice(..0, std::mem::take(current).into_values());
        for (name, path) in paths {
            write_start_number(&path, *start_number)?;
            if LEAF_DIRECTORIES.contains(&name) {
                write_commit_file(&path, self.counter)?;
            }
            current.extend(DirectoryId::read(&path)?.map(|id| (name.to_owned(), id)));
        }
        former.retain(|id| !current.values().any(|it| it == id));
        former.truncate(MAX_FORMER_COUNT);
        let text = format!("{RECORD_PREFIX}{}", serde_json::to_string(&self.record)?);
        let result = write_durably(&self.record_path, encode_marker(&text).as_bytes())
            .and_then(|()| write_durably(&self.counter_path, counter_content))
            .and_then(|()| File::options().write(true).open(&self.counter_path));
        match result {
            Ok(file) => self.counter_file = Some(file),
            Err(error) => {
                warn!(%error, "cannot record beside key_file which directories the auditor runs on")
            }
        }
        Ok(())
    }
}

/// Returns `None` if the file is absent or corrupt.
fn read_counter(path: &Path) -> io::Result<Option<DiskCounter>> {
    let content = ignore_missing(fs::read(path))?.unwrap_or_default();
    Ok(decode_marker(&content).and_then(|text| parse_counter(text.strip_prefix(COUNTER_PREFIX)?)))
}

/// Its length is constant, so that it can be overwritten in place.
fn format_counter(DiskCounter { incarnation, count }: DiskCounter) -> String {
    format!("{incarnation:020}-{count:020}")
}

fn parse_counter(text: &str) -> Option<DiskCounter> {
    let (incarnation, count) = text.split_once('-')?;
    Some(DiskCounter { incarnation: incarnation.parse().ok()?, count: count.parse().ok()? })
}

fn get_commit_path(directory: &Path, counter: DiskCounter) -> PathBuf {
    directory.join(format!("{COMMIT_FILE_PREFIX}{}", format_counter(counter)))
}

fn write_commit_file(directory: &Path, counter: DiskCounter) -> io::Result<()> {
    let mut others = list_commit_files(directory)?.into_iter().filter(|&it| it != counter);
    write_durably(&get_commit_path(directory, counter), b"")?;
    others.try_for_each(|it| LabeledDisk.remove_file(&get_commit_path(directory, it)))
}

/// Returns their counters.
fn list_commit_files(directory: &Path) -> io::Result<Vec<DiskCounter>> {
    let names = ignore_missing(LabeledDisk.list_file_names(directory))?.unwrap_or_default();
    Ok(names.iter().filter_map(|it| parse_counter(it.strip_prefix(COMMIT_FILE_PREFIX)?)).collect())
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

#[cfg(test)]
mod tests;
