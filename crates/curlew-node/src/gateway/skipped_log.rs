//! Looks payments up in the [skipped log](curlew_indexer::skipped_log), and imports that in the background.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_http::BackendError;
use curlew_indexer::index::Index;
use curlew_indexer::skipped_log::{SkippedLog, Unresolved};
use curlew_indexer::subjects::Subject;
use curlew_ledger_client::LedgerClient;
use curlew_messages::ProtocolVersion;
use curlew_messages::segment_requests::{MAX_SUBJECT_COUNT, SubjectQuery};
use curlew_segments::{History, create_data_error};
use futures::FutureExt;
use futures::future::try_join_all;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::backend::{Backend, create_unavailable_error};
use super::subject_queries::SubjectQueries;

/// The chunks of one step, which are downloaded in a few round trips.
const STEP_CHUNK_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The most lookups that download chunks. The background import needs a thread too.
const MAX_DOWNLOAD_COUNT: usize = 2;

pub(super) struct Lookups {
    /// Set once the index has the member's whole log for good.
    is_finished: AtomicBool,
    queries: Arc<SubjectQueries>,
    download_permits: Semaphore,
    unimported_block_count: Gauge,
}

/// Returns the gauge for [`Lookups::new`].
pub(super) fn register_gauge(registry: &mut Registry) -> Gauge {
    let gauge = Gauge::default();
    registry.register(
        "curlew_unimported_blocks",
        "Blocks whose payments of the member the gateway has yet to import",
        gauge.clone(),
    );
    gauge
}

impl Lookups {
    pub(super) fn new(ledger: Arc<LedgerClient>, unimported_block_count: Gauge) -> Arc<Self> {
        let fetch_heights = move |query| {
            let ledger = ledger.clone();
            async move { ledger.fetch_chunk_heights(query).await }.boxed()
        };
        Arc::new(Self {
            is_finished: AtomicBool::new(false),
            queries: SubjectQueries::new(fetch_heights),
            download_permits: Semaphore::new(MAX_DOWNLOAD_COUNT),
            unimported_block_count,
        })
    }
}

fn require_history(history: Option<&History>) -> io::Result<&History> {
    history.ok_or_else(|| create_data_error("an index with a skipped log has no segment"))
}

impl Backend {
    /// Makes the index answer for `subjects`. It returns at once unless a skipped log is being imported.
    pub(super) async fn resolve_subjects(
        &self,
        subjects: impl IntoIterator<Item = Subject>,
    ) -> Result<(), BackendError> {
        if self.lookups.is_finished.load(Ordering::Relaxed) {
            return Ok(());
        }
        let Some((log, subjects)) = self.list_unresolved(subjects.into_iter().collect()).await?
        else {
            return Ok(());
        };
        if self.driver.get_network().member_version() < ProtocolVersion::V4 {
            return Err(create_unavailable_error(Unresolved::REASON));
        }
        let subjects = Vec::from_iter(subjects);
        let queries = subjects.chunks(MAX_SUBJECT_COUNT).map(|it| log.create_query(it));
        try_join_all(queries.map(|query| self.store_lookups(query))).await.map(drop)
    }

    async fn store_lookups(&self, query: SubjectQuery) -> Result<(), BackendError> {
        let heights = self.lookups.queries.find_chunks(query.clone()).await;
        let heights = heights.ok_or_else(|| create_unavailable_error(Unresolved::REASON))?;
        let _permit = match heights.is_empty() {
            true => None,
            false => Some(self.lookups.download_permits.acquire().await),
        };
        let (local, member) = (self.index.clone(), self.member);
        self.read_history(move |_, history| {
            SkippedLog::store_lookups(&local, member, require_history(history)?, &query, &heights)
        })
        .await
    }

    /// Like [`Self::resolve_subjects`], but it only waits for the import, so no ledger node learns `subjects`. Some may
    /// be unresolved after `duration`.
    pub(super) async fn wait_for_import(
        &self,
        subjects: impl IntoIterator<Item = Subject>,
        duration: Duration,
    ) -> Result<(), BackendError> {
        if self.lookups.is_finished.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (mut subjects, deadline) = (subjects.into_iter().collect(), Instant::now() + duration);
        while Instant::now() < deadline
            && let Some((_, unresolved)) = self.list_unresolved(subjects).await?
        {
            subjects = unresolved;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Calls `read` again for each subject that it lacks.
    pub(super) async fn read_subjects<T: Send + 'static>(
        &self,
        read: impl Fn(&Index) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, BackendError> {
        loop {
            let read = read.clone();
            let attempt = self.read_index(move |index| match read(index) {
                Ok(value) => Ok(Ok(value)),
                Err(error) => Unresolved::find_subject(&error).map(Err).ok_or(error),
            });
            match attempt.await? {
                Ok(value) => return Ok(value),
                Err(subject) => self.resolve_subjects([subject]).await?,
            }
        }
    }

    /// Returns those of `subjects` that need a query, unless there is none.
    async fn list_unresolved(
        &self,
        mut subjects: BTreeSet<Subject>,
    ) -> Result<Option<(SkippedLog, BTreeSet<Subject>)>, BackendError> {
        self.read_index(move |index| {
            let Some(log) = index.get_unimported_log()? else { return Ok(None) };
            log.retain_unresolved(index, &mut subjects)?;
            Ok((!subjects.is_empty()).then_some((log, subjects)))
        })
        .await
    }
}

/// Imports the log that the index has skipped or is about to skip, with a `pause` before each step.
pub(super) async fn import_skipped_log(backend: Backend, pause: Duration) {
    loop {
        // No index skips its log once it has been complete.
        let has_started = *backend.driver.has_complete_index.borrow();
        match import_step(&backend, pause).await {
            Ok(true) => continue,
            Ok(false) if has_started => break,
            Ok(false) => {}
            Err(error) => warn!(%error, "cannot import the member's earlier payments"),
        }
        sleep(POLL_INTERVAL).await;
    }
    backend.lookups.is_finished.store(true, Ordering::Relaxed);
}

/// Returns whether the index had an unimported log.
async fn import_step(backend: &Backend, pause: Duration) -> Result<bool, BackendError> {
    let count_blocks = |index: &Index| {
        index.get_unimported_log()?.map(|log| log.count_unimported_blocks(index)).transpose()
    };
    let block_count = backend.read_index(count_blocks).await?;
    backend.lookups.unimported_block_count.set(block_count.unwrap_or(0) as i64);
    if block_count.is_none() {
        return Ok(false);
    }
    // No request ends the pause, since ledger nodes would see when an advice waits, and for how old a payment.
    sleep(pause).await;
    while backend.index.is_buffer_full() {
        sleep(POLL_INTERVAL).await;
    }
    let (local, member) = (backend.index.clone(), backend.member);
    let import = move |_: &Index, history: Option<&History>| {
        let Some(log) = local.get_unimported_log()? else { return Ok(()) };
        log.import_chunks(&local, member, require_history(history)?, STEP_CHUNK_COUNT)?;
        if local.get_unimported_log()?.is_none() {
            info!("the index has the member's whole log");
        }
        Ok(())
    };
    backend.read_history(import).await.map(|()| true)
}
