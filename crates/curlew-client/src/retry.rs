//! The delay between attempts.

use std::time::Duration;

use crate::ClientError;

/// How long one request waits at the gateway; below the timeout of a request.
pub(crate) const ATTEMPT_TIMEOUT_MS: u64 = 30_000;
const MIN_DELAY_MS: u64 = 50;
const MAX_DELAY_MS: u64 = 2000;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);

/// Exponential backoff with jitter, so that requests that failed together do not retry together.
#[derive(Default)]
pub(crate) struct Backoff(curlew_timers::Backoff<MIN_DELAY_MS, MAX_DELAY_MS>);

impl Backoff {
    /// Returns the delay after a failure with `error`. It is 1 to 2 times the delay that the gateway
    /// has asked for, if there is one.
    pub fn compute_delay(&mut self, error: &ClientError) -> Duration {
        let delay = self.0.next_delay();
        let minimum = match error {
            ClientError::Rejected { retry_after: Some(delay), .. } if !delay.is_zero() => {
                MAX_RETRY_AFTER.min(*delay)
            }
            _ => delay / 2,
        };
        minimum + minimum.mul_f64(rand::random())
    }
}

/// The failures of a request that is repeated until a timeout.
#[derive(Default)]
pub(crate) struct Retries {
    backoff: Backoff,
    /// The error of the latest attempt, if that failed.
    pub last_error: Option<Box<ClientError>>,
}

impl Retries {
    /// Records `error`, and waits until the next attempt may start.
    pub async fn wait_after_error(&mut self, error: ClientError) {
        let delay = self.backoff.compute_delay(&error);
        self.last_error = Some(Box::new(error));
        tokio::time::sleep(delay).await;
    }

    pub fn into_timeout_error(self, timeout: Duration) -> ClientError {
        ClientError::Timeout { timeout, last_error: self.last_error }
    }
}
