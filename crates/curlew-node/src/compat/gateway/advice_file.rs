//! The file `advices` of release 0.1.0.
//!
//! It names no session, so only the index beside it can show that it is from a backup. That index is
//! uncompressed, and its checkpoint has the random nonce of the member's latest session.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use curlew_disk::{Disk, LabeledDisk, remove_tree};
use curlew_messages::entry::Tag;
use tracing::error;

const FILE_NAME: &str = "advices";
/// The file is this header and then one bit for each position.
pub(in crate::gateway) const HEADER: &[u8] = b"curlew-advice-1\n";
/// Has the index's journals and the tables of its checkpoint, until the log is verified.
const CHECKPOINT_DIRECTORY: &str = "advices-checkpoint";

/// Moves the files with the checkpoint out of an index of release 0.1.0, whose opening deletes them.
pub(in crate::gateway) fn save_checkpoint(data_directory: &Path) -> io::Result<()> {
    let (index, target) = (data_directory.join("index"), data_directory.join(CHECKPOINT_DIRECTORY));
    let tables = index.join("keyspaces/1/tables");
    if !tables.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(&target)?;
    for entry in fs::read_dir(&index)?.chain(fs::read_dir(&tables)?) {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if path.starts_with(&tables) || path.extension().is_some_and(|it| it == "jnl") {
            LabeledDisk.rename_file(&path, &target.join(name))?;
        }
    }
    [&target, data_directory].into_iter().try_for_each(|path| File::open(path)?.sync_all())
}

/// Whether the saved checkpoint is of a time after the opening of the session with `nonce`.
pub(in crate::gateway) fn has_session(data_directory: &Path, Tag(nonce): Tag) -> io::Result<bool> {
    let directory = data_directory.join(CHECKPOINT_DIRECTORY);
    if directory.try_exists()? {
        for entry in fs::read_dir(directory)? {
            if fs::read(entry?.path())?.windows(nonce.len()).any(|window| window == nonce) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Passes each accepted position to `import`. Returns whether there is a file with an intact header.
pub(in crate::gateway) fn read_positions(
    data_directory: &Path,
    import: impl Fn(u64) -> io::Result<()>,
) -> io::Result<bool> {
    let path = data_directory.join(FILE_NAME);
    if !path.try_exists()? {
        return Ok(false);
    }
    let mut bytes = BufReader::new(File::open(&path)?).bytes();
    let header = bytes.by_ref().take(HEADER.len()).collect::<io::Result<Vec<_>>>()?;
    if header != HEADER {
        error!(?path, "the file is not an advice log of format version 1");
        return Ok(false);
    }
    for (offset, byte) in (0..).zip(bytes) {
        let byte = byte?;
        for bit in (0..8).filter(|bit| byte >> bit & 1 == 1) {
            import(8 * offset + bit)?;
        }
    }
    Ok(true)
}

/// Deletes the saved checkpoint, and the file if it `is_imported`.
pub(in crate::gateway) fn remove_files(data_directory: &Path, is_imported: bool) -> io::Result<()> {
    let directory = data_directory.join(CHECKPOINT_DIRECTORY);
    if directory.try_exists()? {
        remove_tree(&directory)?;
    }
    if is_imported { LabeledDisk.remove_file(&data_directory.join(FILE_NAME)) } else { Ok(()) }
}
