//! The distinction between corrupt content and a failure of the operating system.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("no copy of {} has the expected digest at offset {offset}", path.display())]
pub(crate) struct Corruption {
    pub(crate) path: PathBuf,
    pub(crate) offset: u64,
}

impl From<Corruption> for io::Error {
    fn from(corruption: Corruption) -> Self {
        Self::new(io::ErrorKind::InvalidData, corruption)
    }
}

pub(crate) fn as_corruption(error: &io::Error) -> Option<&Corruption> {
    error.get_ref()?.downcast_ref()
}

/// Whether `error` reports a run that failed verification. The next opening of its store excludes
/// that run and all later ones.
pub fn is_corruption(error: &io::Error) -> bool {
    as_corruption(error).is_some()
}

/// Returns a function that adds `path` to the message of an error.
pub(crate) fn add_path(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
