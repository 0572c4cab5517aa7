//! The creation and the verification of advices.

use curlew_api::{
    Advice, AdviceQuery, AdviceReceipt, AdviceVerificationQuery, PaymentRecord, Problem,
};

use crate::fetch::{ItemFetch, Items};
use crate::retry::WAIT_SILENCE_TIMEOUT;
use crate::transport::{encode_json, format_target};
use crate::unanswered_keys::KeyGuard;
use crate::{Client, ClientError};

const VERIFICATION_PATH: &str = "/v1/advice/verify";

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
        let target = format_target("/v1/advice", query);
        self.run_read(
            ItemFetch::new(&target, Items::Array(payments), |_| false),
            WAIT_SILENCE_TIMEOUT,
        )
        .await
    }

    /// Checks an `advice` that this member received. It succeeds once for each position, and then fails
    /// with [`AdviceReplayed`](curlew_api::ProblemKind::AdviceReplayed). After a transient error or a
    /// cancellation, the next call of this client gets the receipt. To outlast the process, use
    /// [`Self::verify_advices`] with a stored key.
    pub async fn verify_advice(&self, advice: &Advice) -> Result<AdviceReceipt, ClientError> {
        let (keys, position) = (&*self.unanswered_keys, advice.position);
        let inherited_key = keys.lock_keys().remove(&position);
        let key = inherited_key.unwrap_or_else(rand::random);
        let mut guard = KeyGuard { keys, position, key: Some(key) };
        let target = format_target(VERIFICATION_PATH, &create_query(&key.to_string()));
        let result = self.fetch_json(&target, Some(encode_json(advice))).await;
        guard.key.take_if(|_| match &result {
            Ok(_) => true,
            Err(error) => !error.is_transient() && inherited_key.is_none(),
        });
        result
    }

    /// Returns the receipt or the problem of each of at most 4,096 `advices`. After a transient error, call
    /// it again with the same `idempotency_key`. Every other call needs a new key, or replays succeed.
    pub async fn verify_advices(
        &self,
        advices: &[&Advice],
        idempotency_key: &str,
    ) -> Result<Vec<Result<AdviceReceipt, Problem>>, ClientError> {
        self.verify_advices_with_query(advices, &create_query(idempotency_key)).await
    }

    /// Like [`Self::verify_advices`], with all parameters. If `query` has no idempotency key, the repetitions
    /// of this call share a random one, and a later call gets replays.
    pub async fn verify_advices_with_query(
        &self,
        advices: &[&Advice],
        query: &AdviceVerificationQuery,
    ) -> Result<Vec<Result<AdviceReceipt, Problem>>, ClientError> {
        let create_key = || rand::random::<u128>().to_string();
        let idempotency_key = Some(query.idempotency_key.clone().unwrap_or_else(create_key));
        let query = AdviceVerificationQuery { idempotency_key, ..query.clone() };
        let target = format_target(VERIFICATION_PATH, &query);
        self.run_read(
            ItemFetch::new(&target, Items::Array(advices), |_| false),
            WAIT_SILENCE_TIMEOUT,
        )
        .await
    }
}

fn create_query(key: &str) -> AdviceVerificationQuery {
    AdviceVerificationQuery { idempotency_key: Some(key.into()), allow_unbound_id: false }
}
