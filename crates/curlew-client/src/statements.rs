//! Submission of balance statements, with automatic retries.

use std::time::Duration;

use curlew_api::{
    PaymentStatus, ProblemKind, StatementCheck, StatementQuery, StatementRecord, StatementResult,
    Status,
};

use crate::attempt::Attempt;
use crate::failover::Routing;
use crate::retry::{
    ATTEMPT_TIMEOUT_MS, CallTimeout, Operation, RetryLoop, Step, WAIT_SILENCE_TIMEOUT,
};
use crate::transport::{encode_json, format_target};
use crate::{Client, ClientError};

impl Client {
    /// Compares up to 1,024 `statements` with the member's audited totals, and submits nothing.
    pub async fn check_statements(
        &self,
        statements: &[StatementRecord],
    ) -> Result<Vec<StatementCheck>, ClientError> {
        self.fetch_json("/v1/statements/check", Some(encode_json(&statements))).await
    }

    /// Submits up to 1,024 `statements` and returns their results, in the same order, once each is
    /// accepted or refused. After a transient error, they are
    /// submitted again; the gateway recognizes those that it already has.
    ///
    /// The statements replace the revisions from before the call. No request of this call replaces a
    /// revision from after it, however late it reaches a gateway. The result then has `replaced_by`, or
    /// the call fails with [`ProblemKind::StatementOutdated`].
    ///
    /// After [`ClientError::Timeout`] they may still be accepted, and submitting them again is safe.
    pub async fn submit_statements(
        &self,
        statements: &[StatementRecord],
        timeout: Duration,
    ) -> Result<Vec<StatementResult>, ClientError> {
        let timeout = CallTimeout::Total(timeout);
        let mut retry_loop =
            RetryLoop::new(&self.transport, Routing::Sticky, WAIT_SILENCE_TIMEOUT, timeout);
        retry_loop.run_operation(&mut Filing { statements, as_of: None }).await
    }
}

struct Filing<'a> {
    statements: &'a [StatementRecord],
    as_of: Option<u64>,
}

impl Operation for Filing<'_> {
    type Output = Vec<StatementResult>;

    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<Self::Output>, ClientError> {
        if self.as_of.is_none() {
            self.as_of = Some(read_next_position(attempt).await?);
        }
        let mut result = self.send_statements(attempt).await;
        if result.as_ref().is_err_and(is_ambiguous) {
            // The same rejection after this read shows that no later revision precedes the new value.
            let next_position = read_next_position(attempt).await?;
            result = self.send_statements(attempt).await;
            if result.as_ref().is_err_and(is_ambiguous) {
                self.as_of = Some(next_position);
                return Ok(Step::Pending);
            }
        }
        let results = result?;
        ClientError::check_result_count(results.len(), self.statements.len())?;
        let is_pending = results.iter().any(|result| result.status == PaymentStatus::Pending);
        Ok(if is_pending { Step::Pending } else { Step::Done(results) })
    }
}

impl Filing<'_> {
    async fn send_statements(
        &self,
        attempt: &Attempt,
    ) -> Result<Vec<StatementResult>, ClientError> {
        let query = StatementQuery { timeout_ms: Some(ATTEMPT_TIMEOUT_MS), as_of: self.as_of };
        let (target, body) =
            (format_target("/v1/statements", &query), encode_json(&self.statements));
        attempt.read_json(attempt.send_request(&target, "*/*", Some(body)).await?).await
    }
}

async fn read_next_position(attempt: &Attempt) -> Result<u64, ClientError> {
    let status: Status =
        attempt.read_json(attempt.send_request("/v1/status", "*/*", None).await?).await?;
    (!status.incomplete)
        .then_some(status.next_position)
        .ok_or_else(ClientError::from_incomplete_response)
}

/// Whether the gateway needs a later `as_of`, although it knows of no later balances.
fn is_ambiguous(error: &ClientError) -> bool {
    error
        .get_problem()
        .is_some_and(|it| it.kind == ProblemKind::StatementOutdated && it.field.is_some())
}
