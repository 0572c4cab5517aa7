//! Voids, with automatic retries.

use std::time::Duration;

use curlew_api::{Finality, PaymentSelector, Problem, VoidQuery, VoidResult};

use crate::failover::Routing;
use crate::fetch::{ItemFetch, Items};
use crate::retry::{CallTimeout, RetryLoop};
use crate::transport::format_target;
use crate::{Client, ClientError};

/// How long a process holds a void. The next may have the ledger, and the void window is short.
const HOLD_TIMEOUT_MS: u64 = 1000;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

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
        let query = VoidQuery { timeout_ms: Some(HOLD_TIMEOUT_MS) };
        let target = format_target("/v1/payments/void", &query);
        let is_pending = |result: &VoidResult| result.finality == Finality::Voidable;
        let mut fetch = ItemFetch::new(&target, Items::Array(selectors), is_pending);
        let timeout = CallTimeout::Total(timeout);
        let mut retry_loop =
            RetryLoop::new(&self.transport, Routing::Sticky, SILENCE_TIMEOUT, timeout);
        retry_loop.is_urgent = self.count_gateways() > 1;
        retry_loop.run_operation(&mut fetch).await
    }
}
