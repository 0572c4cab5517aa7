//! The operating system's file system.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;

use crate::{Disk, ReadableFile, WritableFile};

/// A longer read first asks for the file's length, to bound its buffer.
const MAX_UNCHECKED_READ_BYTES: usize = 1 << 20;

/// The operating system's file system.
pub struct SystemDisk;

/// Calls `remove`, which unlinks or replaces `path`, and keeps the inode open until that is durable.
///
/// A file system without a journal can otherwise reuse the inode first. After a power loss, `path` would then
/// be a hard link to another file.
fn remove_name(path: &Path, remove: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let inode = File::open(path);
    remove()?;
    if inode.is_ok() { SystemDisk.sync_directory(get_directory(path)) } else { Ok(()) }
}

impl Disk for SystemDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?))
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        // Not direct I/O: checkpoints read the flows from the page cache within a minute.
        Ok(Box::new(
            OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)?,
        ))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>> {
        Ok(Box::new(File::open(path)?))
    }

    fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        Ok(path.metadata()?.len())
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_data()
    }

    fn list_file_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        remove_name(to, || fs::rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        remove_name(path, || fs::remove_file(path))
    }

    fn remove_directory(&self, directory: &Path) -> io::Result<()> {
        remove_name(directory, || fs::remove_dir(directory))
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        // An earlier process may have created `directory` and stopped before the sync.
        let mut parents = directory.ancestors().skip(1).take(missing_count.max(1));
        parents.try_for_each(|parent| self.sync_directory(parent))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        File::open(directory)?.sync_all()
    }

    fn evict_cached_files(&self, path: &Path) {
        if path.is_file() {
            _ = File::open(path).map(|file| file.evict_cached_pages());
        }
        for entry in fs::read_dir(path).into_iter().flatten().flatten() {
            self.evict_cached_files(&entry.path());
        }
    }
}

impl WritableFile for File {
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_pages(&self) {
        _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}

impl ReadableFile for File {
    fn read_range(&self, offset: u64, mut max_length: usize) -> io::Result<Vec<u8>> {
        if max_length > MAX_UNCHECKED_READ_BYTES {
            let available_bytes = self.metadata()?.len().saturating_sub(offset);
            max_length = available_bytes.min(max_length as u64) as usize;
        }
        let (mut bytes, mut length) = (vec![0; max_length], 0);
        while length < max_length {
            match self.read_at(&mut bytes[length..], offset + length as u64) {
                Ok(0) => break,
                Ok(count) => length += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        bytes.truncate(length);
        Ok(bytes)
    }
}

pub(crate) fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
