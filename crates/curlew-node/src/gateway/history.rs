//! Reads of the index that may need the ledger nodes' segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_http::BackendError;
use curlew_indexer::anonymity::{
    get_anonymity_range, list_batches, prefetch_listing, select_anonymity_set,
};
use curlew_indexer::holder_reports::count_holders;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_ledger_client::{LedgerClient, RemoteBlobs, SetFetcher};
use curlew_messages::{AuditorId, Network};
use curlew_segments::History;
use tokio::sync::Semaphore;

use super::MAX_BLOCKING_THREAD_COUNT;
use super::backend::Backend;

pub(super) struct Segments {
    blobs: Arc<RemoteBlobs>,
    /// A read occupies a thread while it waits for ledger nodes, and submissions need the others.
    permits: Arc<Semaphore>,
    /// For the signatures and the commitments of payments.
    pub(super) sets: SetFetcher,
}

impl Segments {
    /// `node_index` spreads the gateway processes over the ledger nodes.
    pub(super) fn new(ledger: Arc<LedgerClient>, node_index: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(MAX_BLOCKING_THREAD_COUNT / 2));
        let sets = SetFetcher::new(ledger.clone(), node_index);
        Arc::new(Self { blobs: RemoteBlobs::new(ledger), permits, sets })
    }
}

impl Backend {
    /// Calls `read` with the index of all history, and with the latest segment. It may show ledger nodes
    /// what is read, so a read of another member's payment must cover its whole anonymity range.
    pub(super) async fn read_history<T: Send + 'static>(
        &self,
        read: impl Fn(&Index, Option<&History>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        let read = move |index: &Index, source: Arc<RemoteBlobs>| {
            let latest = index.get_coverage()?.latest;
            let history = latest.map(|it| History { header: it.header, source: source.clone() });
            read(&index.with_segments(source), history.as_ref())
        };
        let Segments { blobs, permits, .. } = &*self.segments;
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
        let read = move |index: &Index| Ok((index.get_batch(position)?, index.get_coverage()?));
        match self.read_index(read).await? {
            (Some(batch), _) if batch.is_settled() => Ok(Some(batch)),
            (batch, coverage) if position >= coverage.get_first_position() => Ok(batch),
            _ => {
                let mut batches = self.read_anonymity_set(position).await?.1.into_iter();
                Ok(batches.find(|batch| batch.positions().contains(&position)))
            }
        }
    }

    /// Like [`Self::read_history`], for a `read` of payments from `position` on.
    pub(super) async fn read_payments<T: Send + 'static>(
        &self,
        position: u64,
        read: impl Fn(&Index) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        self.read_history(move |index, _| {
            prefetch_listing(index, position).and_then(|()| read(index))
        })
        .await
    }

    /// Returns the anonymity set of `position`, and the batches of its anonymity range.
    pub(super) async fn read_anonymity_set(
        &self,
        position: u64,
    ) -> Result<(Vec<u64>, Vec<BatchRecord>), BackendError> {
        let member = self.member;
        let read = move |index: &Index| {
            let batches = list_batches(index, get_anonymity_range(index, position)?)?;
            Ok((select_anonymity_set(&batches, member, position), batches))
        };
        // The index has the member's own batches, unless it is importing them.
        let read_own = move |index: &Index| {
            let is_own = index.get_batch(position)?.is_some_and(|it| it.member == member);
            is_own.then(|| read(index)).transpose()
        };
        match self.read_index(read_own).await? {
            Some(own_set) => Ok(own_set),
            None => self.read_history(move |index, _| read(index)).await,
        }
    }

    /// Counts holders from the certified counts or, if no ledger node supplies those, by a scan.
    /// It also returns the duration of the attempt that has succeeded.
    pub(super) async fn read_holder_counts(
        &self,
        network: Arc<Network>,
        lost: BTreeSet<AuditorId>,
        counts_open_batches: bool,
    ) -> Result<(BTreeMap<u8, u64>, Duration), BackendError> {
        let count = move |index: &Index, history: Option<&History>| {
            let started_at = Instant::now();
            let counts = count_holders(index, history, &network, &lost, counts_open_batches)?;
            Ok((counts, started_at.elapsed()))
        };
        match self.read_history(count.clone()).await {
            Err(BackendError::Unavailable(_)) => {
                self.read_history(move |it, _| count(it, None)).await
            }
            result => result,
        }
    }
}
