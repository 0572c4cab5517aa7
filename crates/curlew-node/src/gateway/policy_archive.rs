//! Every policy that a transaction was ordered with, one file for each version.
//!
//! The gateway downloads them whether or not an advice needs them, and an advice never causes a
//! download, so no request shows when a received payment was ordered.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use curlew_http::BackendError;
use curlew_proof::CompiledPolicy;
use curlew_rules::Policy;
use curlew_timers::Backoff;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use super::advices::ADVICE_TIMEOUT;
use super::backend::{Backend, create_unavailable_error, run_blocking};
use crate::policy_store::{ArchivedPolicy, PolicyDirectory};
use crate::process::POLICY_SCRUB_INTERVAL;

/// Around a change of the policy, advices alternate between two versions.
const CACHE_CAPACITY: usize = 2;
/// The delay after the first failed pass. It doubles up to [`POLICY_SCRUB_INTERVAL`].
const MIN_RETRY_DELAY_MS: u64 = 1000;

pub(super) struct PolicyArchive {
    directory: PolicyDirectory,
    cache: Mutex<VecDeque<(u64, Arc<CompiledPolicy>)>>,
}

impl PolicyArchive {
    pub(super) fn new(directory: PolicyDirectory) -> Self {
        Self { directory, cache: Mutex::default() }
    }

    /// Returns policy `version` from memory or from its file, waiting for a download in progress.
    pub(super) async fn load_policy(
        &self,
        version: u64,
    ) -> Result<Arc<CompiledPolicy>, BackendError> {
        let (mut writes, deadline) =
            (self.directory.writes.subscribe(), Instant::now() + ADVICE_TIMEOUT);
        loop {
            if let Some(policy) = self.compile_policy(version).await? {
                return Ok(policy);
            }
            if timeout_at(deadline, writes.changed()).await.is_err() {
                return Err(BackendError::Unavailable(format!(
                    "the gateway has no intact copy of policy version {version}; it downloads \
                     missing policies when it starts and every hour"
                )));
            }
        }
    }

    async fn compile_policy(
        &self,
        version: u64,
    ) -> Result<Option<Arc<CompiledPolicy>>, BackendError> {
        let mut cache = self.cache.lock().await;
        if let Some((_, policy)) = cache.iter().find(|(cached, _)| *cached == version) {
            return Ok(Some(policy.clone()));
        }
        let directory = self.directory.clone();
        let compile = |policy| Arc::new(CompiledPolicy::new(Arc::new(policy)));
        let policy =
            run_blocking(move || Ok(read_policy(&directory, version).map(compile))).await?;
        Ok(policy.inspect(|policy| {
            cache.push_front((version, policy.clone()));
            cache.truncate(CACHE_CAPACITY);
        }))
    }
}

/// Returns `None` if the file is missing, unreadable or corrupt.
fn read_policy(directory: &PolicyDirectory, version: u64) -> Option<Policy> {
    directory.read_file(version)?.decode_policy()
}

/// Keeps the archive complete until the gateway stops.
pub(super) async fn maintain_archive(backend: Backend) -> Option<()> {
    let mut readiness = backend.driver.readiness.clone();
    let (mut unchecked_versions, mut next_version) = (Vec::new(), 1);
    let mut scrub_time = Instant::now() + POLICY_SCRUB_INTERVAL;
    let mut backoff =
        Backoff::<MIN_RETRY_DELAY_MS, { POLICY_SCRUB_INTERVAL.as_millis() as u64 }>::default();
    loop {
        let (version, _) = readiness.wait_for(Result::is_ok).await.ok()?.clone().ok()?;
        if Instant::now() >= scrub_time {
            scrub_time = Instant::now() + POLICY_SCRUB_INTERVAL;
            unchecked_versions = (1..next_version).collect();
        }
        if version >= next_version {
            unchecked_versions.extend(next_version..=version);
            next_version = version + 1;
            backoff.reset();
        }
        for version in std::mem::take(&mut unchecked_versions).into_iter().rev() {
            if let Err(error) = archive_policy(&backend, version).await {
                warn!(version, %error, "cannot archive a policy");
                unchecked_versions.insert(0, version);
            }
        }
        let mut due_time = scrub_time;
        if !unchecked_versions.is_empty() {
            due_time = due_time.min(Instant::now() + backoff.next_delay());
        }
        let _ = timeout_at(due_time, readiness.changed()).await;
    }
}

/// Downloads policy `version`, unless its file is intact or no transaction can have it.
async fn archive_policy(backend: &Backend, version: u64) -> Result<(), BackendError> {
    let directory = backend.policies.directory.clone();
    if run_blocking(move || Ok(read_policy(&directory, version).is_some())).await? {
        return Ok(());
    }
    let id = backend.read_index(move |index| index.find_policy(version)).await?;
    let Some(id) = id.filter(|id| id.version == version) else { return Ok(()) };
    let verify = move |content: &[u8]| {
        let archived = ArchivedPolicy { id, content: Bytes::copy_from_slice(content) };
        archived.decode_policy().map(|_| archived)
    };
    let archived = (backend.ledger.fetch_policy(id.version, verify).await)
        .ok_or_else(|| create_unavailable_error("no ledger node supplied the policy"))?;
    let directory = backend.policies.directory.clone();
    run_blocking(move || directory.write_file(&archived)).await
}
