//! Errors that name their file.

use std::io;
use std::path::{Path, PathBuf};

use crate::{Disk, ReadableFile, SystemDisk, WritableFile};

/// Returns a function that adds `path` to the message of an error, and keeps its kind.
pub fn label_error(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// [`SystemDisk`] with the path in every error, for callers that do not add it themselves.
pub struct LabeledDisk;

struct LabeledFile<F> {
    file: F,
    path: PathBuf,
}

impl Disk for LabeledDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let file = SystemDisk.create_file(path).map_err(label_error(path))?;
        Ok(Box::new(LabeledFile { file, path: path.into() }))
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let file = SystemDisk.open_for_writing(path).map_err(label_error(path))?;
        Ok(Box::new(LabeledFile { file, path: path.into() }))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>> {
        let file = SystemDisk.open_for_reading(path).map_err(label_error(path))?;
        Ok(Box::new(LabeledFile { file, path: path.into() }))
    }

    fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        SystemDisk.get_file_length(path).map_err(label_error(path))
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_file(path).map_err(label_error(path))
    }

    fn list_file_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list_file_names(directory).map_err(label_error(directory))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        SystemDisk.rename_file(from, to).map_err(label_error(to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path).map_err(label_error(path))
    }

    fn remove_directory(&self, directory: &Path) -> io::Result<()> {
        SystemDisk.remove_directory(directory).map_err(label_error(directory))
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        SystemDisk.create_directory(directory).map_err(label_error(directory))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(directory).map_err(label_error(directory))
    }

    fn evict_cached_files(&self, path: &Path) {
        SystemDisk.evict_cached_files(path);
    }
}

impl WritableFile for LabeledFile<Box<dyn WritableFile>> {
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_bytes(offset, bytes).map_err(label_error(&self.path))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data().map_err(label_error(&self.path))
    }

    fn evict_cached_pages(&self) {
        self.file.evict_cached_pages();
    }
}

impl ReadableFile for LabeledFile<Box<dyn ReadableFile>> {
    fn read_range(&self, offset: u64, max_length: usize) -> io::Result<Vec<u8>> {
        self.file.read_range(offset, max_length).map_err(label_error(&self.path))
    }
}
