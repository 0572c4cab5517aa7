//! Rejects the query parameters of endpoints that have none. The others reject unknown parameters
//! when they parse their query.

use std::sync::LazyLock;

use axum::extract::{MatchedPath, Query, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::OpenApi;
use utoipa::openapi::path::{HttpMethod, ParameterIn};
use utoipa::openapi::{Paths, RefOr};

use crate::error::ApiError;
use crate::openapi::Description;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyQuery {}

pub(crate) async fn reject_unexpected_query(
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if request.uri().query().is_some() && has_query_parameters(&request) == Some(false) {
        Query::<EmptyQuery>::try_from_uri(request.uri()).map(drop)?;
    }
    Ok(next.run(request).await)
}

/// Returns `None` if the OpenAPI description lacks the endpoint, as for the files of the web page.
fn has_query_parameters(request: &Request) -> Option<bool> {
    static PATHS: LazyLock<Paths> = LazyLock::new(|| Description::openapi().paths);
    let method = match *request.method() {
        Method::GET | Method::HEAD => HttpMethod::Get,
        Method::POST => HttpMethod::Post,
        _ => return None,
    };
    let path = request.extensions().get::<MatchedPath>()?.as_str();
    let mut parameters = PATHS.get_path_operation(path, method)?.parameters.iter().flatten();
    Some(parameters.any(
        |parameter| matches!(parameter, RefOr::T(it) if it.parameter_in == ParameterIn::Query),
    ))
}
