//! Reads of the index that may need the ledger nodes' segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use curlew_http::BackendError;
use curlew_indexer::holder_reports::count_holders;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_ledger_client::{LedgerClient, RemoteBlobs};
use curlew_messages::{AuditorId, Network};
use curlew_segments::History;
use tokio::sync::Semaphore;

use super::MAX_BLOCKING_THREAD_COUNT;
use super::backend::Backend;

pub(super) struct Segments {
    blobs: Arc<RemoteBlobs>,
    /// A read occupies a thread while it waits for ledger nodes, and submissions need the others.
    permits: Arc<Semaphore>,
}

impl Segments {
    pub(super) fn new(ledger: Arc<LedgerClient>) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(MAX_BLOCKING_THREAD_COUNT / 2));
        Arc::new(Self { blobs: RemoteBlobs::new(ledger), permits })
    }
}

impl Backend {
    /// Calls `read` with the index of all history, and with the latest segment. It may show ledger nodes
    /// what is read, so nothing that an advice causes may call it with the advice's position.
    pub(super) async fn read_history<T: Send + 'static>(
        &self,
        read: impl Fn(&Index, Option<&History>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        let read = move |index: &Index, source: Arc<RemoteBlobs>| {
            let latest = index.get_coverage()?.latest;
            let history = latest.map(|it| History { header: it.header, source: source.clone() });
            read(&index.with_segments(source), history.as_ref())
        };
        let Segments { blobs, permits } = &*self.segments;
        let (online, offline) = (blobs.clone(), blobs.to_offline());
        let attempt = self.read_index(move |index| match read(index, offline) {
            Err(error) if error.kind() == RemoteBlobs::UNAVAILABLE => Ok(Err(read)),
            result => result.map(Ok),
        });
        let read = match attempt.await? {
            Ok(value) => return Ok(value),
            Err(read) => read,
        };
        let permit = permits.clone().acquire_owned().await;
        self.read_index(move |index| read(index, online).inspect(|_| drop(permit))).await
    }

    /// Returns the batch of `position`. It asks no ledger node about a settled batch that the index has.
    pub(super) async fn find_batch(
        &self,
        position: u64,
    ) -> Result<Option<BatchRecord>, BackendError> {
        match self.read_index(move |index| index.get_batch(position)).await? {
            Some(batch) if batch.is_settled() => Ok(Some(batch)),
            _ => self.read_history(move |index, _| index.get_batch(position)).await,
        }
    }

    /// Counts holders from the certified counts or, if no ledger node supplies those, by a scan.
    pub(super) async fn read_holder_counts(
        &self,
        network: Arc<Network>,
        lost: BTreeSet<AuditorId>,
    ) -> Result<BTreeMap<u8, u64>, BackendError> {
        let count = move |index: &Index, history: Option<&History>| {
            count_holders(index, history, &network, &lost)
        };
        match self.read_history(count.clone()).await {
            Err(BackendError::Unavailable(_)) => {
                self.read_history(move |it, _| count(it, None)).await
            }
            result => result,
        }
    }
}
