//! The 429 of a gateway whose queue is too slow, and the time at which its client should retry.

use std::sync::Mutex;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use curlew_api::RETRY_AFTER_MS_HEADER;
use tokio::time::Instant;

use crate::BackendError;
use crate::error::{ApiError, RETRY_AFTER_SECONDS};

/// The least time between the retries of two requests. Each retry uploads its body again.
const RETRY_SPACING: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(RETRY_AFTER_SECONDS as u64);

/// Assigns retry times. `Retry-After` has whole seconds, in which the queue of a client with few requests
/// would run empty.
#[derive(Default)]
pub(crate) struct RetrySchedule {
    last_slot: Mutex<Option<Instant>>,
}

impl RetrySchedule {
    /// Returns the response to a request that found the queue's delay `excess` above its target.
    pub fn reject_request(&self, excess: Duration) -> Response {
        let delay_ms = self.assign_delay(Instant::now(), excess).as_millis() as u64;
        let mut response = ApiError::from(BackendError::Overloaded).into_response();
        response.headers_mut().insert(RETRY_AFTER_MS_HEADER, delay_ms.into());
        response
    }

    fn assign_delay(&self, now: Instant, excess: Duration) -> Duration {
        let mut last_slot = self.last_slot.lock().expect("no holder of the lock panics");
        let backlog = last_slot.map_or(Duration::ZERO, |it| it.saturating_duration_since(now));
        let delay = (backlog + RETRY_SPACING).min(MAX_RETRY_DELAY);
        *last_slot = Some(now + delay);
        // A client's jitter can double the delay.
        (excess / 2).clamp(delay, MAX_RETRY_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_delay_grows_with_the_waiting_requests_and_the_excess() {
        let (schedule, now) = (RetrySchedule::default(), Instant::now());
        let assign_ms = |elapsed_ms, excess_ms| {
            let time = now + Duration::from_millis(elapsed_ms);
            schedule.assign_delay(time, Duration::from_millis(excess_ms)).as_millis()
        };
        assert!((1..=60).all(|count| assign_ms(0, 1) == (20 * count).min(1000)));
        assert_eq!([1, 600, u64::MAX].map(|excess_ms| assign_ms(5000, excess_ms)), [20, 300, 1000]);
    }
}
