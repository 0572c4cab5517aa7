//! Atomic replacement of files, and directories of numbered files.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};

use crate::system::get_directory;
use crate::{Disk, LabeledDisk};

/// Atomically and durably replaces the file at `path` with the concatenation of `parts`.
///
/// It first writes a file called `temporary_name` in the same directory. Concurrent writers need
/// distinct names. A sole writer reuses one, which removes the file that a crash has left.
pub fn replace_file(
    disk: &dyn Disk,
    path: &Path,
    temporary_name: &str,
    parts: &[&[u8]],
) -> io::Result<()> {
    let temporary_path = path.with_file_name(temporary_name);
    ignore_missing(disk.remove_file(&temporary_path))?;
    let file = disk.create_file(&temporary_path)?;
    let write_and_rename = || {
        let mut offset = 0;
        for part in parts {
            file.write_bytes(offset, part)?;
            offset += part.len() as u64;
        }
        file.sync_data()?;
        disk.rename_file(&temporary_path, path)
    };
    write_and_rename().inspect_err(|_| drop(disk.remove_file(&temporary_path)))?;
    disk.sync_directory(get_directory(path))
}

/// Calls [`replace_file`] on the system's disk with a random temporary name, and first creates the
/// directory of `path`.
pub fn write_durably(path: &Path, content: &[u8]) -> io::Result<()> {
    LabeledDisk.create_directory(get_directory(path))?;
    let name = path.file_name().unwrap_or_default().display();
    let temporary_name = format!(".{name}.tmp{:016x}", RandomState::new().hash_one(path));
    replace_file(&LabeledDisk, path, &temporary_name, &[content])
}

/// Removes `directory` and its content from the system's disk, each name as [`Disk::remove_file`] does.
pub fn remove_tree(directory: &Path) -> io::Result<()> {
    for name in LabeledDisk.list_file_names(directory)? {
        let path = directory.join(name);
        match path.symlink_metadata()?.is_dir() {
            true => remove_tree(&path)?,
            false => LabeledDisk.remove_file(&path)?,
        }
    }
    LabeledDisk.remove_directory(directory)
}

/// Maps the errors of an absent or truncated file to `None`.
pub fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, UnexpectedEof};

    match result {
        Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the path of the file `number` in `directory`.
pub fn get_numbered_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}"))
}

/// Returns, in ascending order, the numbers of the files named by [`get_numbered_path`].
pub fn list_numbered_files(disk: &dyn Disk, directory: &Path) -> io::Result<Vec<u64>> {
    let names = disk.list_file_names(directory)?;
    let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}
