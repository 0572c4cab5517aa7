//! What a response may say, depending on whether the gateway has the ledger's latest block.

use std::convert::Infallible;

use axum::http::HeaderValue;
use axum::response::{IntoResponseParts, ResponseParts};
use curlew_api::{INCOMPLETE_HEADER, ListingFilter};

use crate::gateway::Gateway;
use crate::{BackendError, GatewayBackend, ListedTransaction, Page, RecencyQuery};

/// The result of a check of recency. As a part of a response, it sets [`INCOMPLETE_HEADER`] if that failed.
#[derive(Clone)]
pub(crate) struct View(Result<(), BackendError>);

impl View {
    /// Returns the view of a page that the backend has marked.
    pub fn from_mark(is_incomplete: bool) -> Self {
        let cause = || BackendError::Unavailable("the gateway may lack the latest block".into());
        Self(if is_incomplete { Err(cause()) } else { Ok(()) })
    }

    pub fn is_incomplete(&self) -> bool {
        self.0.is_err()
    }

    /// Makes the view incomplete, because of `cause`.
    pub fn mark_incomplete(&mut self, cause: BackendError) {
        self.0 = Err(cause);
    }

    /// Fails with the cause unless the response may state an absence or a present state.
    pub fn require_complete(&self) -> Result<(), BackendError> {
        self.0.clone()
    }
}

impl IntoResponseParts for View {
    type Error = Infallible;

    fn into_response_parts(self, mut parts: ResponseParts) -> Result<ResponseParts, Infallible> {
        if self.is_incomplete() {
            parts.headers_mut().insert(INCOMPLETE_HEADER, HeaderValue::from_static("true"));
        }
        Ok(parts)
    }
}

impl<B: GatewayBackend> Gateway<B> {
    /// Checks recency for the reads that follow.
    pub async fn open_view(&self, query: RecencyQuery) -> View {
        View(self.await_backend(self.backend.check_recency(query)).await)
    }

    /// Reads a page of the listing, with no more than `view` permits.
    pub async fn read_page(
        &self,
        view: &View,
        from: u64,
        limit: usize,
        filter: ListingFilter,
    ) -> Result<Page, BackendError> {
        let mut page =
            self.await_backend(self.backend.list_transactions(from, limit, filter)).await?;
        let Err(error) = view.require_complete() else { return Ok(page) };
        // Another replica may have served a verdict from a block that this one lacks. The backend
        // rules that out only for the payments of its own member.
        let is_unverified =
            |listed: &ListedTransaction| listed.is_pending() && listed.member != self.config.member;
        if self.backend.has_replicas()
            && let Some(index) = page.transactions.iter().position(is_unverified)
        {
            page.next = page.transactions[index].position;
            page.transactions.truncate(index);
        }
        page.into_incomplete(from, filter).ok_or(error)
    }

    /// Returns once the member directory has each of `names` that is a member. It sends nothing.
    pub async fn wait_for_members(&self, names: &[&str]) -> Result<(), BackendError> {
        let directory = self.config.get_directory();
        if names.iter().all(|name| directory.get_id(name).is_some()) {
            return Ok(());
        }
        self.open_view(RecencyQuery::Periodic).await.require_complete()
    }
}
