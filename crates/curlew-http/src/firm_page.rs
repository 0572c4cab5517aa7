//! The web page for an audit firm, which has no gateway.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request, State};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use curlew_api::{DayReport, Overview, ProblemKind, VerdictPage, VerdictQuery};
use curlew_crypto::Secret;
use curlew_rules::SettlementDate;

use crate::credentials::get_bearer_token;
use crate::error::ApiError;
use crate::revocation::{ConnectionTrust, Revocation};
use crate::routes::QueryResult;
use crate::routes::verdicts::parse_page_length;
use crate::viewer_token::{ViewerKey, ViewerSettings, get_unix_ms};
use crate::{BackendError, Limits, Server, ServerError, web_page};

/// The reads of the page, each with the result of the gateway's endpoint.
pub trait PageBackend: Send + Sync + 'static {
    /// Returns the overview, without activity.
    fn get_overview(&self) -> impl Future<Output = Result<Overview, BackendError>> + Send;

    /// Returns a page of the listing.
    fn list_verdicts(
        &self,
        query: VerdictQuery,
    ) -> impl Future<Output = Result<VerdictPage, BackendError>> + Send;

    /// Returns the certificate of the transaction at `position`.
    fn get_certificate(
        &self,
        position: u64,
    ) -> impl Future<Output = Result<serde_json::Value, BackendError>> + Send;

    /// Returns all members' verdicts of `date`.
    fn get_day_report(
        &self,
        date: SettlementDate,
    ) -> impl Future<Output = Result<DayReport, BackendError>> + Send;
}

type PathResult<T> = Result<Path<T>, PathRejection>;

/// Serves the page on the loopback `address`, and returns the server with its only viewer token.
pub fn serve_firm_page<B: PageBackend>(
    address: SocketAddr,
    backend: Arc<B>,
    validity: Duration,
) -> Result<(Server, String), ServerError> {
    let key = ViewerKey::new(ViewerSettings { secret: Secret::generate(), min_issue_unix_ms: 0 });
    let now_unix_ms = get_unix_ms();
    let token = key.issue_token(now_unix_ms, now_unix_ms / 1000 + validity.as_secs());
    let get_overview =
        async |State(backend): State<Arc<B>>| create_response(backend.get_overview().await);
    let list_verdicts = async |State(backend): State<Arc<B>>, query: QueryResult<VerdictQuery>| {
        let query = query?.0;
        let limit = Some(parse_page_length(&query)?);
        create_response(backend.list_verdicts(VerdictQuery { limit, ..query }).await)
    };
    let get_certificate = async |State(backend): State<Arc<B>>, position: PathResult<u64>| {
        create_response(backend.get_certificate(position?.0).await)
    };
    let get_day_report = async |State(backend): State<Arc<B>>, date: PathResult<SettlementDate>| {
        create_response(backend.get_day_report(date?.0).await)
    };
    let router = Router::new()
        .route("/v1/overview", get(get_overview))
        .route("/v1/verdicts", get(list_verdicts))
        .route("/v1/certificates/{position}", get(get_certificate))
        .route("/v1/days/{date}", get(get_day_report))
        .route_layer(middleware::from_fn_with_state(
            Arc::new((key, Revocation::default())),
            require_token,
        ))
        .with_state(backend)
        .merge(web_page::build_router());
    Ok((web_page::serve_on_loopback(address, router, Limits::default())?, token))
}

fn create_response<T>(result: Result<T, BackendError>) -> Result<Json<T>, ApiError> {
    Ok(Json(result?))
}

async fn require_token(
    State(state): State<Arc<(ViewerKey, Revocation)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (key, revocation) = &*state;
    if !get_bearer_token(request.headers()).is_some_and(|it| key.verify_token(it, get_unix_ms())) {
        return Err(ApiError::new(
            ProblemKind::Unauthorized,
            "expected the token that `curlew web` printed",
        ));
    }
    if let Some(trust) = request.extensions().get::<ConnectionTrust>() {
        trust.add_token(revocation);
    }
    Ok(next.run(request).await)
}
