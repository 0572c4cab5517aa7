//! Finds the longest chain of runs in a store's directories, and restores its missing copies.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use curlew_disk::{Disk, SystemDisk};
use tracing::warn;

use crate::error::add_path;
use crate::footer::{
    CORRUPT_EXTENSION, Footer, RUN_EXTENSION, TEMPORARY_EXTENSION, Version, parse_end_count,
};
use crate::run::Run;
use crate::write_log::is_write_log;
use crate::writer::copy_run;

/// An exclusive lock on a directory.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing the file releases the lock only with its last descriptor, and a child process that
    /// another thread is spawning has a copy of each until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Durably creates `directory` if it is missing, and locks it until the result is dropped.
pub(crate) fn lock_directory(directory: &Path) -> io::Result<DirectoryLock> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    for parent in directory.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
    }
    let file = File::open(directory)?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another process uses it")),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Returns the chain from `origin`, oldest first, and the files that are corrupt or follow a gap.
/// It removes only what the chain supersedes, and only after it has opened every run.
pub(crate) fn recover_runs(
    directories: &[PathBuf],
    origin: Version,
) -> io::Result<(Vec<Run>, Vec<PathBuf>)> {
    let mut files = BTreeMap::new();
    for directory in directories {
        for entry in fs::read_dir(directory).map_err(add_path(directory))? {
            let path = entry?.path();
            let content = inspect_file(&path).map_err(add_path(&path))?;
            files.extend(content.map(|content| (path, content)));
        }
    }
    let (mut runs, mut version) = (Vec::new(), origin);
    while let Some((source_directory, footer)) = find_successor(&files, version) {
        for directory in directories {
            let path = directory.join(footer.get_file_name());
            if !matches!(files.remove(&path), Some(Content::Run(_))) {
                warn!(?path, "restoring a missing or corrupt file from another copy");
                copy_run(&source_directory, directory, &footer)?;
            }
        }
        runs.push(Run::open(directories, footer)?);
        version = footer.end;
    }
    let mut unusable_paths = Vec::new();
    for (path, content) in files {
        let is_superseded = match content {
            Content::Run(footer) => footer.end.flush_count <= version.flush_count,
            Content::Temporary => true,
            // A power loss can undo the deletion of a merge's input after its blocks were reused.
            Content::Corrupt => parse_end_count(&path).is_some_and(|it| it <= version.flush_count),
        };
        if !is_superseded {
            unusable_paths.push(path);
        } else if path.try_exists()? {
            SystemDisk.remove_file(&path).map_err(add_path(&path))?;
        }
    }
    Ok((runs, unusable_paths))
}

enum Content {
    Run(Footer),
    Temporary,
    Corrupt,
}

/// Returns `None` for a file that is not the store's.
fn inspect_file(path: &Path) -> io::Result<Option<Content>> {
    Ok(match path.extension().and_then(OsStr::to_str) {
        Some(RUN_EXTENSION) => {
            let footer = Footer::read_from(&File::open(path)?)?;
            let footer = footer.filter(|footer| path.ends_with(footer.get_file_name()));
            Some(footer.map_or(Content::Corrupt, Content::Run))
        }
        Some(TEMPORARY_EXTENSION) if !is_write_log(path) => Some(Content::Temporary),
        Some(CORRUPT_EXTENSION) => Some(Content::Corrupt),
        _ => None,
    })
}

/// Returns the longest run that starts at `version`, and a directory that has it.
fn find_successor(
    files: &BTreeMap<PathBuf, Content>,
    version: Version,
) -> Option<(PathBuf, Footer)> {
    let successors = files.iter().filter_map(|(path, content)| match content {
        Content::Run(footer) if footer.start == version => Some((path.parent()?.into(), *footer)),
        _ => None,
    });
    successors.max_by_key(|(_, footer)| footer.end.flush_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_lock_is_released_while_a_copy_of_its_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_directory(directory.path()).unwrap();
        let _inherited_descriptor = lock.0.try_clone().unwrap();
        assert!(lock_directory(directory.path()).is_err());
        drop(lock);
        lock_directory(directory.path()).unwrap();
    }
}
