//! Submission of balance statements, with automatic retries.

use std::time::Duration;

use curlew_api::{
    PaymentStatus, Problem, ProblemKind, StatementCheck, StatementQuery, StatementRecord,
    StatementResult,
};

use crate::retry::{ATTEMPT_TIMEOUT_MS, Retries};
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
    /// accepted or refused. After a lost connection, a gateway restart, a 429 or a 503, they are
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
        let (mut retries, mut as_of) = (Retries::default(), None);
        let attempts = async {
            loop {
                match self.send_statements(statements, &mut as_of).await {
                    Ok(results) if results.len() != statements.len() => {
                        let (actual, expected) = (results.len(), statements.len());
                        return Err(ClientError::from_response(format!(
                            "result count is {actual}, expected {expected}"
                        )));
                    }
                    Ok(results)
                        if results.iter().any(|result| result.status == PaymentStatus::Pending) =>
                    {
                        retries.last_error = None;
                    }
                    Err(error) if error.is_transient() || is_ambiguous(&error) => {
                        retries.wait_after_error(error).await;
                    }
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(timeout, attempts).await;
        result.unwrap_or_else(|_| Err(retries.into_timeout_error(timeout)))
    }

    /// Sends `statements` once, and first reads `as_of` if it is `None`.
    async fn send_statements(
        &self,
        statements: &[StatementRecord],
        as_of: &mut Option<u64>,
    ) -> Result<Vec<StatementResult>, ClientError> {
        if as_of.is_none() {
            *as_of = Some(self.read_next_position().await?);
        }
        let query = StatementQuery { timeout_ms: Some(ATTEMPT_TIMEOUT_MS), as_of: *as_of };
        let target = format_target("/v1/statements", &query);
        let send = || self.fetch_json(&target, Some(encode_json(&statements)));
        match send().await {
            Err(error) if is_ambiguous(&error) => {
                // The same rejection after this read shows that no later revision precedes the new value.
                let next_position = self.read_next_position().await?;
                let result = send().await;
                if result.as_ref().is_err_and(is_ambiguous) {
                    *as_of = Some(next_position);
                }
                result
            }
            result => result,
        }
    }

    async fn read_next_position(&self) -> Result<u64, ClientError> {
        let status = self.get_status().await?;
        if status.incomplete {
            let detail = "the gateway may lack the ledger's latest block";
            let problem = Box::new(Problem::new(ProblemKind::Unavailable, detail));
            return Err(ClientError::Rejected { problem, retry_after: None });
        }
        Ok(status.next_position)
    }
}

/// Whether the gateway needs a later `as_of`, although it knows of no later balances.
fn is_ambiguous(error: &ClientError) -> bool {
    error
        .get_problem()
        .is_some_and(|it| it.kind == ProblemKind::StatementOutdated && it.field.is_some())
}
