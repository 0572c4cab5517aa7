//! Ends the requests, responses and connections of a token when that is revoked.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use curlew_api::ProblemKind;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::body::{Frame, SizeHint};
use tokio::sync::{SetOnce, watch};

use crate::error::ApiError;

const REVOKED_DETAIL: &str = "the bearer token was revoked during the request";
const UNKNOWN_OUTCOME_DETAIL: &str = "the bearer token was revoked during the request, which may have taken \
    effect; repeat it with a valid token";

/// The signal that an API token, or a key of viewer tokens, is no longer valid. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Revocation(Arc<SetOnce<()>>);

impl Revocation {
    pub fn revoke(&self) {
        let _ = self.0.set(());
    }

    pub fn is_revoked(&self) -> bool {
        self.0.initialized()
    }

    /// Awaits `handler`. The revocation cancels it, or ends the body of its response with an error. A 401 tells
    /// a client that nothing has changed, so the status is 503 if the request `may_have_taken_effect`.
    pub async fn guard_response(
        self,
        handler: impl Future<Output = Response>,
        may_have_taken_effect: impl FnOnce() -> bool,
    ) -> Result<Response, ApiError> {
        let handler = pin!(handler);
        let response = tokio::select! {
            biased;
            _ = self.0.wait() => return Err(match may_have_taken_effect() {
                true => ApiError::new(ProblemKind::Unavailable, UNKNOWN_OUTCOME_DETAIL),
                false => ApiError::new(ProblemKind::Unauthorized, REVOKED_DETAIL),
            }),
            response = handler => response,
        };
        Ok(response.map(|body| Body::new(RevocableBody { body, revocation: self, wait: None })))
    }
}

struct RevocableBody {
    body: Body,
    revocation: Revocation,
    /// Wakes a pending body at the revocation. Most bodies are never pending.
    wait: Option<BoxFuture<'static, ()>>,
}

impl HttpBody for RevocableBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, revocation, wait } = &mut *self;
        if !revocation.is_revoked() {
            if let ready @ Poll::Ready(_) = Pin::new(body).poll_frame(context) {
                return ready;
            }
            let wait = wait.get_or_insert_with(|| {
                let signal = revocation.0.clone();
                async move { *signal.wait().await }.boxed()
            });
            std::task::ready!(wait.poll_unpin(context));
        }
        Poll::Ready(Some(Err(axum::Error::new(REVOKED_DETAIL))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A request extension with the valid tokens that the requests of its connection have had. Behind a proxy,
/// they can be those of several clients.
#[derive(Clone, Default)]
pub(crate) struct ConnectionTrust(watch::Sender<Vec<Revocation>>);

impl ConnectionTrust {
    pub fn add_token(&self, token: &Revocation) {
        if !self.0.borrow().iter().any(|it| Arc::ptr_eq(&it.0, &token.0)) {
            self.0.send_modify(|tokens| {
                tokens.retain(|it| !it.is_revoked());
                tokens.push(token.clone());
            });
        }
    }

    pub fn is_authenticated(&self) -> bool {
        self.find_valid_token().is_some()
    }

    /// Returns once the connection has no token that is still valid.
    pub async fn wait_until_unauthenticated(&self) {
        while let Some(token) = self.find_valid_token() {
            token.0.wait().await;
        }
    }

    fn find_valid_token(&self) -> Option<Revocation> {
        self.0.borrow().iter().find(|it| !it.is_revoked()).cloned()
    }
}
