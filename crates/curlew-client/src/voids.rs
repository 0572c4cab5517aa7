//! Voids, with automatic retries.

use std::time::Duration;

use curlew_api::{Finality, PaymentSelector, Problem, VoidQuery, VoidResult};

use crate::retry::{ATTEMPT_TIMEOUT_MS, Retries};
use crate::transport::format_target;
use crate::{Client, ClientError};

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
        let selectors =
            Vec::from_iter(payment_ids.iter().map(|&id| PaymentSelector::Id(id.into())));
        self.void_selected_payments(&Vec::from_iter(&selectors), timeout).await
    }

    /// Like [`Self::void_payments`]. A payment whose id has other content gets a conflict, and nothing is voided for it.
    pub async fn void_selected_payments(
        &self,
        selectors: &[&PaymentSelector],
        timeout: Duration,
    ) -> Result<Vec<Result<VoidResult, Problem>>, ClientError> {
        let query = VoidQuery { timeout_ms: Some(ATTEMPT_TIMEOUT_MS) };
        let target = format_target("/v1/payments/void", &query);
        let is_transient = |problem: &Problem| matches!(problem.status, 429 | 503);
        let mut retries = Retries::default();
        let attempts = async {
            loop {
                match self.fetch_items::<VoidResult>(&target, selectors).await {
                    Ok(results)
                        if results.iter().flatten().any(|it| it.finality == Finality::Voidable) =>
                    {
                        retries.last_error = None;
                    }
                    Ok(results)
                        if results.iter().any(|it| it.as_ref().is_err_and(is_transient)) =>
                    {
                        let problem =
                            results.into_iter().filter_map(Result::err).find(is_transient);
                        let problem = Box::new(problem.expect("an item has one"));
                        let error = ClientError::Rejected { problem, retry_after: None };
                        retries.wait_after_error(error).await;
                    }
                    Err(error) if error.is_transient() => {
                        retries.wait_after_error(error).await;
                    }
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(timeout, attempts).await;
        result.unwrap_or_else(|_| Err(retries.into_timeout_error(timeout)))
    }
}
