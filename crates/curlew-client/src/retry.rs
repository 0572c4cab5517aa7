//! The delay between attempts.

use std::time::Duration;

use crate::ClientError;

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
