//! The calls that take ISO 20022 messages as a file holds them. Each has one result for each transaction.

use std::time::Duration;

use bytes::Bytes;
use curlew_api::{
    Advice, AdviceQuery, CheckQuery, JSON, NEXT_POSITION_HEADER, PaymentCheck, PaymentResult,
    Problem, SubmitQuery, XML,
};
use serde::de::DeserializeOwned;

use crate::attempt::Attempt;
use crate::failover::Routing;
use crate::fetch::{ItemFetch, Items};
use crate::retry::{
    ATTEMPT_TIMEOUT_MS, CallTimeout, Operation, RetryLoop, Step, WAIT_SILENCE_TIMEOUT,
};
use crate::transport::{RequestBody, format_target};
use crate::{Client, ClientError};

impl Client {
    /// Submits the transactions of `messages`, and repeats the request until each satisfies `query.wait`.
    ///
    /// Refusals and `timeout` are as in [`Self::stream_submission`].
    pub async fn submit_messages(
        &self,
        messages: impl Into<Bytes>,
        mut query: SubmitQuery,
        timeout: Duration,
    ) -> Result<Vec<PaymentResult>, ClientError> {
        let body = RequestBody { media_type: XML, bytes: messages.into() };
        query.timeout_ms = Some(query.timeout_ms.unwrap_or(u64::MAX).min(ATTEMPT_TIMEOUT_MS));
        let mut retry_loop = RetryLoop::new(
            &self.transport,
            Routing::RoundRobin,
            WAIT_SILENCE_TIMEOUT,
            CallTimeout::Never,
        );
        let mut submission = MessageSubmission { body, query };
        let result = tokio::time::timeout(timeout, retry_loop.run_operation(&mut submission)).await;
        result.unwrap_or_else(|_| Err(retry_loop.create_timeout_error(timeout)))
    }

    /// Like [`Self::check_payments`].
    pub async fn check_messages(
        &self,
        messages: impl Into<Bytes>,
        query: &CheckQuery,
    ) -> Result<Vec<Result<PaymentCheck, Problem>>, ClientError> {
        self.fetch_message_items(&format_target("/v1/payments/check", query), messages.into()).await
    }

    /// Like [`Self::create_advices`].
    pub async fn create_message_advices(
        &self,
        messages: impl Into<Bytes>,
        query: &AdviceQuery,
    ) -> Result<Vec<Result<Advice, Problem>>, ClientError> {
        self.fetch_message_items(&format_target("/v1/advice", query), messages.into()).await
    }

    async fn fetch_message_items<T: DeserializeOwned + Send>(
        &self,
        target: &str,
        bytes: Bytes,
    ) -> Result<Vec<Result<T, Problem>>, ClientError> {
        let fetch = ItemFetch::new(target, Items::<()>::Messages(bytes), |_| false);
        self.run_read(fetch, WAIT_SILENCE_TIMEOUT).await
    }
}

struct MessageSubmission {
    body: RequestBody,
    /// Its `as_of` is set once, if a payment was refused before the call.
    query: SubmitQuery,
}

impl Operation for MessageSubmission {
    type Output = Vec<PaymentResult>;

    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<Self::Output>, ClientError> {
        let target = format_target("/v1/payments", &self.query);
        let response = attempt.send_request(&target, JSON, Some(self.body.clone())).await?;
        let next_position = response.parse_integer_header(NEXT_POSITION_HEADER);
        if self.query.as_of.is_none() && next_position.is_some() {
            self.query.as_of = next_position;
            return Ok(Step::Progress);
        }
        let results: Vec<PaymentResult> = attempt.read_json(response).await?;
        let is_done = results.iter().all(|it| it.state.satisfies(self.query.wait));
        Ok(if is_done { Step::Done(results) } else { Step::Pending })
    }
}
