//! Voids, with automatic retries.

use std::time::Duration;

use curlew_api::{Finality, Problem, VoidQuery, VoidResult};

use crate::retry::Backoff;
use crate::transport::format_target;
use crate::{Client, ClientError};

/// How long one request waits at the gateway; below the timeout of a request.
const ATTEMPT_TIMEOUT_MS: u64 = 30_000;

impl Client {
    /// Voids up to 4,096 `payment_ids`, whether they are accepted, pending, refused or unknown. It returns once
    /// each is [`Finality::Voided`], or [`Finality::Final`] because it was not voidable any more.
    ///
    /// After [`ClientError::Timeout`] an id may have either result, and calling this again is safe.
    pub async fn void_payments(
        &self,
        payment_ids: &[&str],
        timeout: Duration,
    ) -> Result<Vec<Result<VoidResult, Problem>>, ClientError> {
        let query = VoidQuery { timeout_ms: Some(ATTEMPT_TIMEOUT_MS) };
        let target = format_target("/v1/payments/void", &query);
        let (mut backoff, mut last_error) = (Backoff::default(), None);
        let attempts = async {
            loop {
                match self.fetch_items::<VoidResult>(&target, payment_ids).await {
                    Ok(results)
                        if results.iter().flatten().any(|it| it.finality == Finality::Voidable) =>
                    {
                        last_error = None;
                    }
                    Err(error) if error.is_transient() => {
                        let delay = backoff.compute_delay(&error);
                        last_error = Some(Box::new(error));
                        tokio::time::sleep(delay).await;
                    }
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(timeout, attempts).await;
        result.unwrap_or(Err(ClientError::Timeout { timeout, last_error }))
    }
}
