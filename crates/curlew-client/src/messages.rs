//! The calls that take ISO 20022 messages as a file holds them. Each has one result for each transaction.

use std::time::Duration;

use bytes::Bytes;
use curlew_api::{
    Advice, AdviceQuery, CheckQuery, ItemOutcome, JSON, NEXT_POSITION_HEADER, PaymentCheck,
    PaymentResult, Problem, SubmitQuery, XML,
};
use serde::de::DeserializeOwned;

use crate::client::decode_json;
use crate::failover::Routing;
use crate::retry::Retries;
use crate::transport::{RequestBody, format_target, parse_integer_header, read_body};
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
        let mut retries = Retries::default();
        let attempts = async {
            loop {
                let error = match self.send_messages(&body, &mut query).await {
                    Ok(results) if results.iter().all(|it| it.state.satisfies(query.wait)) => {
                        return Ok(results);
                    }
                    Ok(_) => ClientError::Connection("not every payment has finished".into()),
                    Err(error) if error.is_transient() => error,
                    Err(error) => return Err(error),
                };
                retries.wait_after_error(error).await;
            }
        };
        let result = tokio::time::timeout(timeout, attempts).await;
        result.unwrap_or_else(|_| Err(retries.into_timeout_error(timeout)))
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

    /// Returns the gateway's results. It sets `query.as_of` once, if a payment was refused before the call.
    async fn send_messages(
        &self,
        body: &RequestBody,
        query: &mut SubmitQuery,
    ) -> Result<Vec<PaymentResult>, ClientError> {
        loop {
            let (target, body) = (format_target("/v1/payments", query), Some(body.clone()));
            let response =
                self.transport.send_request(Routing::RoundRobin, &target, JSON, body).await?;
            match parse_integer_header(&response, NEXT_POSITION_HEADER) {
                Some(position) if query.as_of.is_none() => query.as_of = Some(position),
                _ => return decode_json(&read_body(response).await?),
            }
        }
    }

    async fn fetch_message_items<T: DeserializeOwned>(
        &self,
        target: &str,
        bytes: Bytes,
    ) -> Result<Vec<Result<T, Problem>>, ClientError> {
        let outcomes: Vec<ItemOutcome<T>> =
            self.fetch_json(target, Some(RequestBody { media_type: XML, bytes })).await?;
        Ok(outcomes.into_iter().map(ItemOutcome::into_result).collect())
    }
}
