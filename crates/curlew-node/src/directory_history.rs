//! Tells an old disk of an auditor from a directory that hides its latest shares.
//!
//! Both lack the latest writes. On an old disk those are gone, so it is repaired. If they are still in
//! another directory, the auditor would store shares in both, and lose those of whichever is hidden.
//! Each start therefore writes its number into the directories, and records beside the key where they are.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_disk::{Disk, LabeledDisk, ignore_missing, write_durably};
use curlew_messages::maintenance::DiskCounter;
use serde::{Deserialize, Serialize};

use crate::config::NodeConfig;

/// The parts of `data_directory` that can be mount points.
const DIRECTORIES: [&str; 4] = [".", "shares", "shares/intake", "shares/vault"];
/// The one that holds the store's counter.
const COUNTER_DIRECTORY: &str = "shares/intake";
/// The number is in the name, so a backup that is copied over a directory leaves the latest one. The file is
/// hidden, so it does not count as the data of a mount point.
const START_FILE_PREFIX: &str = ".start-";
const RECORD_PREFIX: &str = "curlew-directories-1 ";
/// Bounds each list of the [`Record`].
const MAX_FORMER_COUNT: usize = 64;

/// Stays the same if a directory is renamed, mounted elsewhere or rolled back, and differs in a copy.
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
    /// The starts that a later one, on an earlier copy, does not descend from; the latest first. A clone
    /// of a block device has the id of the original, so only these tell the two apart.
    abandoned_starts: Vec<RangeInclusive<u64>>,
    /// For each start, the counter of the store at the start that descends from it.
    final_counters: BTreeMap<u64, DiskCounter>,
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
            // The id of a file system can change at a reboot, so it counts only for an old directory.
            if number < self.record.start_number
                && (id.file_system != latest.file_system
                    || self.record.former.contains(&id)
                    || self.record.abandoned_starts.iter().any(|it| it.contains(&number)))
            {
                return Ok(Some(path.components().collect()));
            }
        }
        Ok(None)
    }

    /// Marks the directories' start as abandoned if their store, with `counter`, has gone further than
    /// the copy that the auditor continued on. Returns whether it has.
    pub(crate) fn detect_abandoned_store(&mut self, counter: DiskCounter) -> io::Result<bool> {
        let number = self.read_counter_start_number()?;
        let is_abandoned = self.record.final_counters.get(&number).is_some_and(|&it| it < counter);
        if is_abandoned {
            self.record.abandoned_starts.insert(0, number..=number);
        }
        Ok(is_abandoned)
    }

    /// Writes the number of a new start into the directories. Call [`Self::store`] afterwards, so that
    /// a crash leaves no directory behind the record.
    pub(crate) fn mark_start(&mut self, counter: DiskCounter) -> io::Result<()> {
        let (numbers, counter_number) =
            (self.list_start_numbers()?, self.read_counter_start_number()?);
        let Record { start_number, current, former, abandoned_starts, final_counters } =
            &mut self.record;
        let previous = numbers.iter().copied().min().unwrap_or(0);
        if previous < *start_number {
            abandoned_starts.insert(0, previous + 1..=*start_number);
            abandoned_starts.truncate(MAX_FORMER_COUNT);
        }
        final_counters.insert(counter_number, counter);
        if final_counters.len() > MAX_FORMER_COUNT {
            final_counters.pop_first();
        }
        *start_number = numbers.into_iter().fold(*start_number, u64::max).saturating_add(1);
        former.splice(..0, std::mem::take(current).into_values());
        for name in DIRECTORIES {
            let path = self.data_directory.join(name);
            write_start_number(&path, *start_number)?;
            current.extend(DirectoryId::read(&path)?.map(|id| (name.to_owned(), id)));
        }
        former.retain(|id| !current.values().any(|it| it == id));
        former.truncate(MAX_FORMER_COUNT);
        Ok(())
    }

    pub(crate) fn store(&self) -> io::Result<()> {
        let text = format!("{RECORD_PREFIX}{}", serde_json::to_string(&self.record)?);
        write_durably(&self.record_path, encode_marker(&text).as_bytes())
    }

    fn read_counter_start_number(&self) -> io::Result<u64> {
        Ok(read_start_number(&self.data_directory.join(COUNTER_DIRECTORY))?.unwrap_or(0))
    }

    fn list_start_numbers(&self) -> io::Result<Vec<u64>> {
        let paths = DIRECTORIES.iter().map(|name| self.data_directory.join(name));
        paths.filter_map(|path| read_start_number(&path).transpose()).collect()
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
