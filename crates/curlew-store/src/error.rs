//! Failures of the store, and reports of corrupt data.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::MAX_ITEM_BYTES;
use crate::segment::FORMAT_VERSION;

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

/// An operation that failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The operating system reported an error, such as a full disk.
    #[error("cannot {operation} {path}: {error}")]
    Io {
        /// What was attempted.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        error: io::Error,
    },
    /// An earlier operation failed, so the state on disk is unknown until the store is reopened.
    #[error("store must be reopened after an earlier failure: {cause}")]
    Failed {
        /// The earlier failure.
        cause: String,
    },
    /// Another `ShareStore` has the directory open.
    #[error("store {0} is already open in another process or thread")]
    Locked(PathBuf),
    /// The store's identity file does not authenticate.
    #[error("{0} was written with another keystore, or is corrupt")]
    WrongKeystore(PathBuf),
    /// A file was written by an incompatible release.
    #[error("{path} has format version {actual}, expected {FORMAT_VERSION}")]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// The version in its header.
        actual: u32,
    },
    /// An item is longer than [`MAX_ITEM_BYTES`]. The store remains usable.
    #[error("item {key} has {length} bytes, the limit is {MAX_ITEM_BYTES}")]
    ItemTooLarge {
        /// The item's key.
        key: u64,
        /// The item's length.
        length: usize,
    },
}

impl StoreError {
    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::NotFound)
    }
}

/// A read that failed.
pub(crate) enum ReadError {
    /// The bytes are missing, unreadable or not authentic, and a retry would not help.
    Corrupt,
    Failed(StoreError),
}

impl ReadError {
    pub(crate) fn from_io(error: io::Error, path: &Path) -> Self {
        if error.kind() == io::ErrorKind::NotFound
            || Errno::from_io_error(&error) == Some(Errno::IO)
        {
            return Self::Corrupt;
        }
        Self::Failed(StoreError::Io { operation: "read", path: path.into(), error })
    }

    /// Returns any error other than corruption.
    pub(crate) fn ignore_corruption(self) -> Result<()> {
        match self {
            Self::Corrupt => Ok(()),
            Self::Failed(error) => Err(error),
        }
    }
}

impl From<StoreError> for ReadError {
    fn from(error: StoreError) -> Self {
        Self::Failed(error)
    }
}

pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| StoreError::Io { operation, path: path.into(), error })
    }
}

/// Data that was durable and no longer reads back. The torn tail of a crash is not corruption.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{path}: {kind}")]
pub struct Corruption {
    /// The corrupt file, or the directory of a partition.
    pub path: PathBuf,
    /// What is lost.
    pub kind: CorruptionKind,
}

/// The extent of a [`Corruption`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CorruptionKind {
    /// One item is lost.
    #[error("item {key} is corrupt")]
    Item {
        /// The item's key.
        key: u64,
    },
    /// The items in a part of the file, if it held any, are lost.
    #[error("bytes {offsets:?} are corrupt or missing")]
    Bytes {
        /// The part of the file.
        offsets: Range<u64>,
    },
    /// One of the two copies of the file's header is corrupt. No item is lost.
    #[error("one of the two header copies is corrupt")]
    HeaderCopy,
    /// All items in the file are lost.
    #[error("both header copies are corrupt")]
    Header,
    /// The vault's root is rebuilt from the partitions, and the store counts as an old copy.
    #[error("both copies are corrupt")]
    Root,
    /// Rows of the vault are lost.
    #[error("rows at positions {positions:?} are corrupt or missing")]
    Rows {
        /// Contains every lost row. Other rows in it may be intact.
        positions: Range<u64>,
    },
}
