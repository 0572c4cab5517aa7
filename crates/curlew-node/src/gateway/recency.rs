//! Lets a request wait for the proof that the gateway has the ledger's latest block.

use std::io;
use std::time::Duration;

use curlew_follower::recency::Recency;
use curlew_http::{BackendError, RecencyQuery};
use curlew_indexer::index::Index;
use curlew_messages::Network;

use super::backend::{Backend, create_unavailable_error};
use super::index_wait::IndexWait;

/// An idle ledger makes a block each second.
const RECENCY_TIMEOUT: Duration = Duration::from_secs(4);
/// How often a query starts without any request, for [`RecencyQuery::Periodic`].
pub(super) const QUERY_INTERVAL_MS: u64 = 500;

const UNCONFIRMED_REASON: &str = "no quorum of ledger nodes confirms that the gateway has the \
     latest block: the ledger is stalled, or the gateway is behind or cut off from it";

impl Backend {
    /// Returns the id of the query that a request which arrives now must wait for.
    pub(super) async fn select_query(&self, query: RecencyQuery) -> Result<u64, BackendError> {
        self.call_driver(move |driver| {
            let barrier = driver.gateway.read_barrier_mut();
            Ok(match query {
                RecencyQuery::Immediate => barrier.request_query(),
                RecencyQuery::Periodic => barrier.get_next_query_id(),
            })
        })
        .await
    }

    /// Returns the proof of the query `query_id`, if that has completed.
    pub(super) fn get_recency(&self, query_id: u64) -> Result<Recency, BackendError> {
        let view = self.driver.get_read_view();
        view.check_absence().map_err(create_unavailable_error)?;
        let recency = view.recency.filter(|it| it.covers_query(query_id));
        recency.ok_or_else(|| create_unavailable_error(UNCONFIRMED_REASON))
    }

    /// Waits until the index and the roster have every block that is final now.
    pub(super) async fn prove_recency(&self, query: RecencyQuery) -> Result<Recency, BackendError> {
        self.driver.get_read_view().check_absence().map_err(create_unavailable_error)?;
        self.wait_for_query(self.select_query(query).await?).await
    }

    /// Waits for the proof of the query `query_id`.
    pub(super) async fn wait_for_query(&self, query_id: u64) -> Result<Recency, BackendError> {
        let mut views = self.driver.read_view.clone();
        let mut wait = IndexWait::start(&self.driver.change_time, RECENCY_TIMEOUT);
        tokio::select! {
            _ = views.wait_for(|view| view.recency.is_some_and(|it| it.covers_query(query_id))) => {}
            () = async { while wait.wait_for_change().await {} } => {}
        }
        self.get_recency(query_id)
    }

    /// Like [`Self::read_current`], but the ledger may have later blocks, and the index may name a member that
    /// the roster lacks. Returns `None` during an import, when the index is no prefix of the ledger.
    pub(super) async fn read_prefix<T: Send + 'static>(
        &self,
        read: impl Fn(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, BackendError> {
        let network = self.driver.get_network();
        self.read_history(move |index, _| {
            let was_importing = index.get_coverage()?.is_importing;
            let value = read(index, &network);
            (!(was_importing || index.get_coverage()?.is_importing)).then_some(value).transpose()
        })
        .await
    }

    /// Like [`Self::read_after_query`], with a proof that sends nothing.
    pub(super) async fn read_current<T: Send + 'static>(
        &self,
        read: impl Fn(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        self.read_after_query(RecencyQuery::Periodic, read).await
    }

    /// Calls `read` with the index of all history and the roster, which have every block that is final now.
    pub(super) async fn read_after_query<T: Send + 'static>(
        &self,
        query: RecencyQuery,
        read: impl Fn(&Index, &Network) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        self.prove_recency(query).await?;
        let network = self.driver.get_network();
        self.read_history(move |index, _| read(index, &network)).await
    }
}
