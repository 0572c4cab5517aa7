//! The creation and the verification of advices.

use curlew_api::{
    Advice, AdviceQuery, AdviceReceipt, AdviceVerificationQuery, PaymentRecord, Problem,
};

use crate::transport::{encode_json, format_target};
use crate::{Client, ClientError};

impl Client {
    /// Returns the advice for this member's accepted `payment`, to send to the receiving member.
    pub async fn create_advice(&self, payment: &PaymentRecord) -> Result<Advice, ClientError> {
        self.fetch_json("/v1/advice", Some(encode_json(payment))).await
    }

    /// Returns the advice or the problem of each of at most 4,096 `payments`. An advice with a certificate
    /// takes milliseconds, so ask for a few hundred at a time unless `query` is compact.
    pub async fn create_advices(
        &self,
        payments: &[&PaymentRecord],
        query: &AdviceQuery,
    ) -> Result<Vec<Result<Advice, Problem>>, ClientError> {
        self.fetch_items(&format_target("/v1/advice", query), payments).await
    }

    /// Checks an `advice` that this member received. It succeeds once for each position, and then fails
    /// with [`AdviceReplayed`](curlew_api::ProblemKind::AdviceReplayed).
    pub async fn verify_advice(&self, advice: &Advice) -> Result<AdviceReceipt, ClientError> {
        // The key makes the failover to another gateway process safe.
        let target = format_verification_target(&rand::random::<u128>().to_string());
        self.fetch_json(&target, Some(encode_json(advice))).await
    }

    /// Returns the receipt or the problem of each of at most 4,096 `advices`. After a transient error, call
    /// it again with the same `idempotency_key`. Every other call needs a new key, or replays succeed.
    pub async fn verify_advices(
        &self,
        advices: &[&Advice],
        idempotency_key: &str,
    ) -> Result<Vec<Result<AdviceReceipt, Problem>>, ClientError> {
        self.fetch_items(&format_verification_target(idempotency_key), advices).await
    }
}

fn format_verification_target(key: &str) -> String {
    format_target(
        "/v1/advice/verify",
        &AdviceVerificationQuery { idempotency_key: Some(key.into()) },
    )
}
