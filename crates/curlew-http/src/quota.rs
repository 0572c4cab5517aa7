//! Bounds on concurrent work.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use curlew_api::ProblemKind;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

/// A bound on concurrent uses of a resource, beyond which requests get 429.
#[derive(Clone, Debug)]
pub(crate) struct Quota {
    unit: &'static str,
    limit: usize,
    semaphore: Arc<Semaphore>,
}

impl Quota {
    pub fn new(unit: &'static str, limit: usize) -> Self {
        Self { unit, limit, semaphore: Arc::new(Semaphore::new(limit)) }
    }

    /// Reserves `count` units until the permit is dropped.
    pub fn reserve_units(&self, count: u32) -> Result<OwnedSemaphorePermit, ApiError> {
        self.semaphore.clone().try_acquire_many_owned(count).map_err(|_| {
            let detail = format!("the limit of {} concurrent {} is reached", self.limit, self.unit);
            ApiError::new(ProblemKind::Overloaded, detail)
        })
    }

    /// Returns once no unit is reserved at both ends of an `interval`.
    pub async fn wait_until_unused(&self, interval: Duration) {
        let is_unused = || self.semaphore.available_permits() == self.limit;
        loop {
            let was_unused = is_unused();
            tokio::time::sleep(interval).await;
            if was_unused && is_unused() {
                return;
            }
        }
    }
}

/// Keeps `permit` until the body of `response` has been sent or dropped.
pub(crate) fn attach_permit(response: Response, permit: OwnedSemaphorePermit) -> Response {
    response.map(|body| {
        Body::new(body.map_err(move |error| {
            let _captured = &permit;
            error
        }))
    })
}
