//! The policies that a gateway or an auditor has downloaded, one file for each version.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use curlew_disk::write_durably;
use curlew_follower::PolicyStore;
use curlew_messages::block::PolicyId;
use curlew_messages::codec::Stored;
use curlew_rules::Policy;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tracing::warn;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ArchivedPolicy {
    pub(crate) id: PolicyId,
    pub(crate) content: Bytes,
}

impl Stored<'_> for ArchivedPolicy {
    const FORMAT_VERSION: u8 = 1;
}

impl ArchivedPolicy {
    /// Returns the policy if `content` has the digest in `id`.
    pub(crate) fn decode_policy(&self) -> Option<Policy> {
        Policy::decode(&self.content).ok().filter(|policy| policy.digest() == self.id.digest)
    }
}

#[derive(Clone)]
pub(crate) struct PolicyDirectory {
    path: PathBuf,
    /// A write deletes the files that are at least this many versions older.
    retained_count: u64,
    /// The policies whose files are being written.
    unwritten: Arc<Mutex<BTreeMap<u64, ArchivedPolicy>>>,
    /// Changes after a file is written.
    pub(crate) writes: watch::Sender<()>,
}

impl PolicyDirectory {
    pub(crate) fn new(path: PathBuf, retained_count: u64) -> Self {
        Self { path, retained_count, unwritten: Arc::default(), writes: watch::Sender::new(()) }
    }

    /// Returns the unverified policy `version`, or `None` if its file is missing or unreadable. Blocking.
    pub(crate) fn read_file(&self, version: u64) -> Option<ArchivedPolicy> {
        let unwritten = self.unwritten.lock().get(&version).cloned();
        let read = || ArchivedPolicy::from_stored(&fs::read(self.get_path(version)).ok()?).ok();
        unwritten.or_else(read).filter(|it| it.id.version == version)
    }

    /// Blocking.
    pub(crate) fn write_file(&self, policy: &ArchivedPolicy) -> io::Result<()> {
        write_durably(&self.get_path(policy.id.version), &policy.to_stored())?;
        self.writes.send_replace(());
        let last_expired = policy.id.version.saturating_sub(self.retained_count);
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let version = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            if version.is_some_and(|version| version <= last_expired) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn get_path(&self, version: u64) -> PathBuf {
        self.path.join(version.to_string())
    }
}

impl PolicyStore for PolicyDirectory {
    fn read_policy(&self, version: u64) -> Option<Vec<u8>> {
        Some(self.read_file(version)?.content.into())
    }

    fn write_policy(&self, id: PolicyId, content: &[u8]) {
        let (directory, content) = (self.clone(), Bytes::copy_from_slice(content));
        let policy = ArchivedPolicy { id, content };
        self.unwritten.lock().insert(id.version, policy.clone());
        tokio::task::spawn_blocking(move || {
            if let Err(error) = directory.write_file(&policy) {
                warn!(version = id.version, %error, "cannot store a policy");
            }
            directory.unwritten.lock().remove(&id.version);
        });
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;

    use super::*;

    #[test]
    fn only_the_retained_versions_keep_their_files() {
        let root = tempfile::tempdir().unwrap();
        for (retained_count, expected) in [(2, vec![4, 5]), (u64::MAX, vec![1, 2, 4, 5])] {
            let path = root.path().join(retained_count.to_string());
            let directory = PolicyDirectory::new(path, retained_count);
            for version in [1, 2, 4, 5] {
                let id = PolicyId { version, digest: Digest([0; 32]) };
                directory.write_file(&ArchivedPolicy { id, content: Bytes::new() }).unwrap();
            }
            let actual = (1..=5).filter(|&version| directory.read_policy(version).is_some());
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}
