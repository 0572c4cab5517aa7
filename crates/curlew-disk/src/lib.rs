//! File operations behind one trait, and the durable structures that are built on them.
//!
//! | structure | holds | syncs per write |
//! | --- | --- | --- |
//! | [`replace_file`], [`write_durably`] | a whole file that changes rarely | 2 or more |
//! | [`Register`] | one small value that changes often | 1 |
//! | [`Log`], [`ApplicationLog`] | appended records | 1 for a group |
//!
//! Tests run them on a `SimulatedDisk`, which fails on demand and loses unsynced writes.

mod application_log;
mod files;
mod frame;
mod labeled;
mod log;
#[cfg(test)]
mod power_loss_tests;
mod register;
#[cfg(any(test, feature = "simulation"))]
mod simulated;
mod system;

use std::io;
use std::path::Path;

pub use self::application_log::ApplicationLog;
pub use self::files::{
    get_numbered_path, ignore_missing, list_numbered_files, remove_tree, replace_file,
    write_durably,
};
pub use self::labeled::{LabeledDisk, label_error};
pub use self::log::{Extent, Location, Log};
pub use self::register::Register;
#[cfg(any(test, feature = "simulation"))]
pub use self::simulated::SimulatedDisk;
pub use self::system::SystemDisk;

/// The unit of [`WritableFile::write_blocks`].
pub const BLOCK_BYTES: usize = 4096;

/// A file system. A creation, rename or removal is durable after [`Self::sync_directory`]. Only their
/// owner can access new files and directories.
pub trait Disk: Send + Sync {
    /// Creates an empty file, and fails if `path` exists.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>>;
    /// Creates the file if it does not exist, and keeps its content if it does.
    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>>;
    /// Opens an existing file.
    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>>;
    /// Returns the length of the file in bytes.
    fn get_file_length(&self, path: &Path) -> io::Result<u64>;
    /// Makes the content of the file durable, which an earlier process may not have done.
    fn sync_file(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in `directory`, in no particular order.
    fn list_file_names(&self, directory: &Path) -> io::Result<Vec<String>>;
    /// Atomically renames `from`, and replaces any file at `to`.
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes an empty directory.
    fn remove_directory(&self, directory: &Path) -> io::Result<()>;
    /// Creates a directory and its missing ancestors, durably.
    fn create_directory(&self, directory: &Path) -> io::Result<()>;
    /// Makes the names in `directory` durable.
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
    /// Hints that the next read of the file at `path`, or of any file below it, must come from the device.
    /// A scrub calls it first, since the page cache hides corruption.
    fn evict_cached_files(&self, path: &Path);
}

/// A file that is open for writing.
pub trait WritableFile: Send + Sync {
    /// Writes all `bytes` at `offset`. A power loss before [`Self::sync_data`] may keep any of their sectors.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Self::write_bytes`], for a format that never writes to a block with durable records.
    ///
    /// # Panics
    /// Unless `offset` and the length of `blocks` are multiples of [`BLOCK_BYTES`].
    fn write_blocks(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        assert!(
            offset.is_multiple_of(BLOCK_BYTES as u64) && blocks.len().is_multiple_of(BLOCK_BYTES)
        );
        self.write_bytes(offset, blocks)
    }

    /// Makes the earlier writes durable. After an error they may stay readable and never become durable.
    fn sync_data(&self) -> io::Result<()>;

    /// Hints that the file's content will not be read again.
    fn evict_cached_pages(&self) {}
}

/// A file that is open for reading.
pub trait ReadableFile: Send {
    /// Returns fewer than `max_length` bytes only at the end of the file.
    fn read_range(&self, offset: u64, max_length: usize) -> io::Result<Vec<u8>>;
}
