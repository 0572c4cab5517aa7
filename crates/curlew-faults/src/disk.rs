//! Operations on the files of a node that is stopped or paused.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};

/// A file counts as being written if it changed this shortly before the newest one.
const RECENT_WRITE_INTERVAL: Duration = Duration::from_secs(1);
const TORN_BYTES: u64 = 37;

/// The free space of a [`SmallVolume`] when it is mounted, and after it is enlarged.
const INITIAL_FREE_BYTES: u64 = 128 << 20;
const ENLARGED_BYTES: u64 = 16 << 30;

/// Returns the regular files under `directory`, sorted by path.
pub fn list_files(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter();
    let entries = entries.collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect())
}

/// Copies the content of `source` into `target`, which is created if necessary.
pub fn copy_directory(source: &Path, target: &Path) -> anyhow::Result<()> {
    run_command(Command::new("cp").arg("-a").arg(source.join(".")).arg(target))
}

/// Removes the content of `directory`, which may be a mount point.
pub fn clear_directory(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// Cuts the end off the content of each file that was being written, and returns their number.
pub fn tear_files(directory: &Path) -> anyhow::Result<usize> {
    let files = list_data_files(directory)?;
    let times = files.iter().map(|(path, _)| path.metadata()?.modified());
    let times = times.collect::<io::Result<Vec<_>>>()?;
    let newest = *times.iter().max().context("the node has written no file")?;
    let mut torn_count = 0;
    for ((path, length), time) in files.iter().zip(times) {
        if time + RECENT_WRITE_INTERVAL >= newest {
            File::options().write(true).open(path)?.set_len(length.saturating_sub(TORN_BYTES))?;
            torn_count += 1;
        }
    }
    Ok(torn_count)
}

/// Inverts a byte in the middle of each of the `max_count` largest files, and returns their number.
pub fn corrupt_files(directory: &Path, max_count: usize) -> anyhow::Result<usize> {
    let mut files = list_data_files(directory)?;
    files.sort_by_key(|&(_, length)| std::cmp::Reverse(length));
    files.truncate(max_count);
    for (path, length) in &files {
        let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
        file.read_exact_at(&mut byte, length / 2)?;
        file.write_all_at(&[!byte[0]], length / 2)?;
    }
    Ok(files.len())
}

/// Returns the files that hold data, each with its length without preallocated zeros.
fn list_data_files(directory: &Path) -> anyhow::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for path in list_files(directory)? {
        if let Some(last_index) = fs::read(&path)?.iter().rposition(|&byte| byte != 0) {
            files.push((path, last_index as u64 + 1));
        }
    }
    Ok(files)
}

/// A tmpfs that holds a node's data directory until it is dropped.
pub struct SmallVolume(PathBuf);

impl SmallVolume {
    /// Mounts the volume over `directory`, with the same content. It needs the right to mount.
    pub fn mount(directory: &Path) -> anyhow::Result<Self> {
        let backup = directory.with_extension("backup");
        fs::rename(directory, &backup)?;
        fs::create_dir(directory)?;
        let lengths = list_files(&backup)?.into_iter().map(|path| Ok(path.metadata()?.len()));
        let size = format!("size={}", lengths.sum::<io::Result<u64>>()? + INITIAL_FREE_BYTES);
        run_command(
            Command::new("mount").args(["-t", "tmpfs", "-o", &size, "tmpfs"]).arg(directory),
        )?;
        let volume = Self(directory.into());
        copy_directory(&backup, directory)?;
        fs::remove_dir_all(backup)?;
        Ok(volume)
    }

    /// Takes all free space.
    pub fn fill(&self) -> io::Result<()> {
        let mut file = File::options().create(true).append(true).open(self.0.join("filler"))?;
        loop {
            match file.write_all(&[0; 1 << 16]) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
                result => result?,
            }
        }
    }

    /// Provides free space for the rest of the test.
    pub fn enlarge(&self) -> anyhow::Result<()> {
        fs::remove_file(self.0.join("filler"))?;
        let options = format!("remount,size={ENLARGED_BYTES}");
        run_command(Command::new("mount").args(["-o", &options]).arg(&self.0))
    }
}

impl Drop for SmallVolume {
    fn drop(&mut self) {
        if let Err(error) = run_command(Command::new("umount").arg(&self.0)) {
            eprintln!("warning: {error:#}");
        }
    }
}

fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", message.trim());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corruption_lands_in_the_content_of_a_preallocated_file() {
        let directory = tempfile::tempdir().unwrap();
        let journal = directory.path().join("journal");
        fs::write(&journal, [[1; 100], [0; 100]].concat()).unwrap();
        assert_eq!(corrupt_files(directory.path(), 1).unwrap(), 1);
        assert_eq!(tear_files(directory.path()).unwrap(), 1);
        let mut expected = vec![1; 100 - TORN_BYTES as usize];
        expected[50] = !1;
        assert_eq!(fs::read(journal).unwrap(), expected);
    }
}
