//! The gateway's index of release 0.1.0.

use std::path::Path;
use std::{fs, io};

use curlew_disk::{Disk, LabeledDisk, remove_tree};

/// Removes the database of format version 1, whose content cannot be verified.
pub(in crate::gateway) fn remove_version_1_index(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.ends_with("keyspaces") {
            remove_tree(&path)?;
        } else if path.extension().is_some_and(|extension| extension == "jnl")
            || ["lock", "version"].iter().any(|name| path.ends_with(name))
        {
            LabeledDisk.remove_file(&path)?;
        }
    }
    Ok(())
}
