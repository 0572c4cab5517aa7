//! The content of every policy version, one file each.
//!
//! The files are derived data. A segment has each policy with its digest; until then, the archive has
//! the digest in the headers and the content in the entries that uploaded it. A file that is missing
//! or fails that digest is rebuilt from those, so whatever restores them restores the policies too.
//!
//! A file holds `Policy::encode`, which has its own format version.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;
use curlew_disk::write_durably;
use curlew_ledger::server::{Host, PolicyHistory, RecoveryError};
use curlew_messages::block::PolicyId;
use curlew_rules::Policy;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::{error, info, warn};

use crate::process::{POLICY_SCRUB_INTERVAL, wait_for_tick};

const REPAIR_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct State {
    /// The version in force, or 0.
    latest_version: u64,
    /// The versions whose files matched the ledger when they were last read or written. A version
    /// that no header names has neither a digest nor a file.
    digests: BTreeMap<u64, Option<Digest>>,
}

#[derive(Clone)]
pub(super) struct PolicyFiles {
    directory: PathBuf,
    state: Arc<Mutex<State>>,
}

impl PolicyFiles {
    pub(super) fn new(directory: PathBuf) -> Self {
        Self { directory, state: Arc::default() }
    }

    /// Whether every version up to the one in force has a verified file.
    pub(super) fn is_complete(&self) -> bool {
        let state = self.state.lock();
        state.digests.len() as u64 == state.latest_version
    }

    /// Records that `policy` is in force, and stores it if it is new. Blocking.
    pub(super) fn set_latest_policy(&self, policy: PolicyId, content: &[u8]) {
        if self.state.lock().latest_version < policy.version {
            let is_stored = self.write_policy(policy.version, content);
            let mut state = self.state.lock();
            state.latest_version = policy.version;
            state.digests.extend(is_stored.then_some((policy.version, Some(policy.digest))));
        }
    }

    /// Returns the verified content of `version`, or `None` until it is repaired. Blocking.
    pub(super) fn read_policy(&self, version: u64) -> Option<Vec<u8>> {
        let digest = self.state.lock().digests.get(&version).copied()??;
        let content = self.read_file(PolicyId { version, digest });
        if content.is_none() && self.state.lock().digests.remove(&version).is_some() {
            warn!(version, "a policy file is missing or corrupt");
        }
        content
    }

    /// Keeps the files complete, without end.
    pub(super) async fn run_repair(self, archive: Arc<impl Host>) {
        loop {
            let scrub_at = Instant::now() + POLICY_SCRUB_INTERVAL;
            // Another attempt before the next scrub would fail in the same way.
            let mut failed_versions = BTreeSet::new();
            while Instant::now() < scrub_at {
                for version in &self.list_missing_versions() - &failed_versions {
                    if let Err(error) = self.repair_policy(&*archive, version).await
                        && !matches!(error.downcast_ref(), Some(RecoveryError::BlockUnavailable))
                    {
                        error!(version, %error, "cannot restore the policy");
                        failed_versions.insert(version);
                    }
                }
                wait_for_tick(REPAIR_INTERVAL).await;
            }
            let latest_version = self.state.lock().latest_version;
            for version in 1..=latest_version {
                let files = self.clone();
                drop(spawn_blocking(move || files.read_policy(version)).await);
            }
        }
    }

    fn list_missing_versions(&self) -> BTreeSet<u64> {
        let state = self.state.lock();
        (1..=state.latest_version).filter(|version| !state.digests.contains_key(version)).collect()
    }

    async fn repair_policy(&self, archive: &impl Host, version: u64) -> anyhow::Result<()> {
        let history = PolicyHistory(archive);
        let Some((height, policy)) = history.find_activation(version).await? else {
            self.state.lock().digests.insert(version, None);
            return Ok(());
        };
        let files = self.clone();
        if !matches!(spawn_blocking(move || files.read_file(policy)).await, Ok(Some(_))) {
            let (files, content) = (self.clone(), history.recover_content(height, policy).await?);
            if !matches!(
                spawn_blocking(move || files.write_policy(version, &content)).await,
                Ok(true)
            ) {
                anyhow::bail!("the file cannot be written");
            }
            info!(version, "restored a policy from the archive");
        }
        self.state.lock().digests.insert(version, Some(policy.digest));
        Ok(())
    }

    fn read_file(&self, policy: PolicyId) -> Option<Vec<u8>> {
        let content = std::fs::read(self.get_path(policy.version)).ok()?;
        (Policy::compute_digest(&content) == policy.digest).then_some(content)
    }

    /// Returns whether the file of `version` now holds `content`.
    fn write_policy(&self, version: u64, content: &[u8]) -> bool {
        let path = self.get_path(version);
        let log_error = |error: &io::Error| error!(%error, version, "cannot write the policy");
        std::fs::read(&path).is_ok_and(|stored| stored == content)
            || write_durably(&path, content).inspect_err(log_error).is_ok()
    }

    fn get_path(&self, version: u64) -> PathBuf {
        self.directory.join(version.to_string())
    }
}
