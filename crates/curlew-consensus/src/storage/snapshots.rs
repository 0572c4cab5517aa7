//! The latest snapshots, one file each, named by height in the chain.
//!
//! A file is the location from which a restart scans the archive, a hash of that location and the
//! payload's digest, and the payload. Only the payload is the same on every node.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use curlew_crypto::{Digest, Hasher};
use curlew_disk::{
    Disk, LabeledDisk, Location, ReadableFile, get_numbered_path, ignore_missing, label_error,
    list_numbered_files,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::write_file_durably;

/// A download can finish while newer snapshots are written.
const RETAINED_SNAPSHOT_COUNT: usize = 3;
const HEADER_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub height: u64,
    pub byte_count: u64,
    pub digest: Digest,
}

impl SnapshotInfo {
    pub fn compute(height: u64, payload: &[u8]) -> Self {
        let digest = Digest::compute("consensus/snapshot", payload);
        Self { height, byte_count: payload.len() as u64, digest }
    }

    fn compute_checksum(&self, scan_start: [u8; 8]) -> Digest {
        Hasher::new("consensus/snapshot-file").chain(scan_start).chain(self.digest).finish()
    }
}

pub struct StoredSnapshot {
    pub height: u64,
    pub scan_start: Location,
    pub payload: Vec<u8>,
}

type Download = (SnapshotInfo, Box<dyn ReadableFile>);

pub struct SnapshotStore {
    directory: PathBuf,
    /// In ascending order of height.
    snapshots: Mutex<Vec<SnapshotInfo>>,
    /// The unfinished download of each peer.
    downloads: Mutex<HashMap<Vec<u8>, Download>>,
}

impl SnapshotStore {
    /// Opens the store, removes corrupt files and returns the latest intact snapshot.
    pub fn open(directory: PathBuf) -> io::Result<(Self, Option<StoredSnapshot>)> {
        LabeledDisk.create_directory(&directory)?;
        let (mut snapshots, mut latest) = (Vec::new(), None);
        for height in list_numbered_files(&LabeledDisk, &directory)? {
            match read_snapshot(&directory, height)? {
                Some((info, snapshot)) => {
                    snapshots.push(info);
                    latest = Some(snapshot);
                }
                None => {
                    tracing::warn!(height, "removing a corrupt snapshot");
                    LabeledDisk.remove_file(&get_numbered_path(&directory, height))?;
                }
            }
        }
        Ok((
            Self { directory, snapshots: Mutex::new(snapshots), downloads: Mutex::default() },
            latest,
        ))
    }

    /// Returns the intact snapshots in `directory`, oldest first, without a write.
    pub fn read_all(directory: &Path) -> io::Result<Vec<StoredSnapshot>> {
        let heights = list_numbered_files(&LabeledDisk, directory)?.into_iter();
        let files = heights.filter_map(|height| read_snapshot(directory, height).transpose());
        files.map(|file| Ok(file?.1)).collect()
    }

    pub fn list(&self) -> Vec<SnapshotInfo> {
        self.snapshots.lock().clone()
    }

    /// Durably adds a snapshot above all stored ones, and removes the oldest.
    pub fn write(&self, height: u64, scan_start: Location, payload: &[u8]) -> io::Result<()> {
        let info = SnapshotInfo::compute(height, payload);
        let checksum = info.compute_checksum(scan_start.to_bytes());
        let path = get_numbered_path(&self.directory, height);
        write_file_durably(&path, &[&scan_start.to_bytes(), &checksum.0, payload])?;
        let expired: Vec<_> = {
            let mut snapshots = self.snapshots.lock();
            snapshots.push(info);
            let expired_count = snapshots.len().saturating_sub(RETAINED_SNAPSHOT_COUNT);
            snapshots.drain(..expired_count).collect()
        };
        expired.iter().try_for_each(|old| {
            let path = get_numbered_path(&self.directory, old.height);
            ignore_missing(LabeledDisk.remove_file(&path)).map(drop)
        })
    }

    /// Returns up to `max_bytes` of a payload, or `None` if the snapshot or `offset` does not exist. The
    /// file stays open for `reader` until its last chunk, so a slow download outlasts its removal.
    pub fn read_chunk(
        &self,
        reader: &[u8],
        height: u64,
        offset: u64,
        max_bytes: u64,
    ) -> io::Result<Option<Vec<u8>>> {
        let download = self.downloads.lock().remove(reader).filter(|it| it.0.height == height);
        let download = download.map_or_else(|| self.open_snapshot(height), |it| Ok(Some(it)))?;
        let Some((info, file)) = download.filter(|it| offset < it.0.byte_count) else {
            return Ok(None);
        };
        let length = max_bytes.min(info.byte_count - offset);
        let chunk = file.read_range(HEADER_BYTES as u64 + offset, length as usize)?;
        if offset + length < info.byte_count {
            self.downloads.lock().insert(reader.to_vec(), (info, file));
        }
        Ok((chunk.len() as u64 == length).then_some(chunk))
    }

    fn open_snapshot(&self, height: u64) -> io::Result<Option<Download>> {
        let Some(info) = self.list().into_iter().find(|it| it.height == height) else {
            return Ok(None);
        };
        let file = LabeledDisk.open_for_reading(&get_numbered_path(&self.directory, height));
        Ok(ignore_missing(file)?.map(|file| (info, file)))
    }
}

/// Returns `None` if the file is corrupt.
fn read_snapshot(
    directory: &Path,
    height: u64,
) -> io::Result<Option<(SnapshotInfo, StoredSnapshot)>> {
    let path = get_numbered_path(directory, height);
    let mut payload = fs::read(&path).map_err(label_error(&path))?;
    let header: Vec<u8> = payload.drain(..HEADER_BYTES.min(payload.len())).collect();
    let info = SnapshotInfo::compute(height, &payload);
    let Some((&location, checksum)) = header.split_first_chunk() else { return Ok(None) };
    let snapshot = StoredSnapshot { height, scan_start: Location::from_bytes(location), payload };
    Ok((info.compute_checksum(location).0 == checksum).then_some((info, snapshot)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn download_outlasts_the_removal_of_its_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = SnapshotStore::open(directory.path().into()).unwrap();
        for height in 1..=10 {
            store.write(height, Location::default(), &[height as u8; 100]).unwrap();
            let chunk = store.read_chunk(b"peer", 1, 10 * (height - 1), 10).unwrap();
            assert_eq!(chunk, Some(vec![1; 10]));
        }
        assert_eq!(store.read_chunk(b"peer", 1, 0, 10).unwrap(), None);
    }

    #[test]
    fn torn_snapshot_falls_back_to_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = SnapshotStore::open(directory.path().into()).unwrap();
        for height in 1..=5 {
            store.write(height, Location::default(), &[height as u8; 100]).unwrap();
        }
        assert_eq!(list_numbered_files(&LabeledDisk, directory.path()).unwrap(), [3, 4, 5]);
        assert_eq!(store.read_chunk(b"peer", 5, 98, 10).unwrap(), Some(vec![5, 5]));
        assert_eq!(store.read_chunk(b"peer", 5, 100, 10).unwrap(), None);

        let torn_path = get_numbered_path(directory.path(), 5);
        fs::File::options().write(true).open(torn_path).unwrap().set_len(90).unwrap();
        let (_, latest) = SnapshotStore::open(directory.path().into()).unwrap();
        assert_eq!(latest.unwrap().payload, [4; 100]);
    }
}
