//! Bounds on concurrent work.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use curlew_api::ProblemKind;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

const HEADROOM_FACTOR: usize = 3;
/// A smaller response is bounded by the number of requests.
const MIN_RESERVED_RESPONSE_BYTES: u64 = 16 << 10;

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

    /// Grows `permit` to `count` units, if that leaves room for several smaller reservations. So large requests
    /// cannot take all of the quota.
    pub fn grow_reservation(
        &self,
        permit: &mut OwnedSemaphorePermit,
        count: usize,
    ) -> Result<(), ApiError> {
        let Some(added_count @ 1..) = count.checked_sub(permit.num_permits()) else {
            return Ok(());
        };
        let headroom = (HEADROOM_FACTOR * count).min(self.limit.saturating_sub(count) / 2);
        let mut added =
            self.reserve_units((added_count + headroom).try_into().unwrap_or(u32::MAX))?;
        permit.merge(added.split(added_count).expect("the permit has the units"));
        Ok(())
    }

    /// Reserves `count` units by the rule of [`Self::grow_reservation`].
    pub fn reserve_with_headroom(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let mut permit = self.reserve_units(0)?;
        self.grow_reservation(&mut permit, count).map(|()| permit)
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

/// Counts the body of `response` toward `memory` until the connection has written it. It fails for a large
/// response while unread ones fill the quota, so the request must be one that can be repeated.
pub(crate) async fn reserve_response_memory(
    memory: &Quota,
    response: Response,
) -> Result<Response, ApiError> {
    struct ReservedBytes {
        bytes: Bytes,
        _permit: OwnedSemaphorePermit,
    }
    impl AsRef<[u8]> for ReservedBytes {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    let Some(length @ MIN_RESERVED_RESPONSE_BYTES..) = response.body().size_hint().exact() else {
        return Ok(response);
    };
    let _permit = memory.reserve_with_headroom(length as usize)?;
    let (head, body) = response.into_parts();
    let bytes = body.collect().await.expect("the body is in memory").to_bytes();
    // The connection drops a body before it has written the last frame.
    Ok(Response::from_parts(head, Bytes::from_owner(ReservedBytes { bytes, _permit }).into()))
}
