//! The client, and its calls that consist of one request.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use curlew_api::{
    HolderCounts, HolderQuery, MemberList, MemberQuery, Overview, OverviewQuery,
    POLICY_VERSION_HEADER, PaymentCheck, PaymentLookup, PaymentQuery, PaymentRecord,
    PaymentSelector, PaymentState, PolicySummary, PolicyVersion, Problem, ProblemKind, Status,
    TimeRange, TransactionHolders, VerdictPage, VerdictQuery, ViewerToken, ViewerTokenQuery,
};
use curlew_rules::Policy;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::attempt::decode_json;
use crate::failover::Routing;
use crate::fetch::{DocumentFetch, ItemFetch, Items};
use crate::retry::{CallTimeout, Operation, READ_SILENCE_TIMEOUT, RetryLoop};
use crate::transport::{RequestBody, Transport, format_target};
use crate::{ClientConfig, ClientError};

/// A client of one member's gateway processes. Clones share the connections.
///
/// Submissions go to each process in turn, and other calls to one until it fails. After a lost connection, silence
/// or the status 408, 429, 500, 502, 503 or 504, every call repeats its request at the next process. An array
/// repeats only its items without a result. A call that takes no timeout has the [retry timeout](Self::with_retry_timeout).
///
/// A result is marked `incomplete` only if no process can confirm that it has the ledger's latest block.
#[derive(Clone)]
pub struct Client {
    pub(crate) transport: Arc<Transport>,
    member: Arc<str>,
    retry_timeout: Duration,
    pub(crate) unanswered_keys: Arc<crate::unanswered_keys::UnansweredKeys>,
}

impl Client {
    /// The default of [`Self::with_retry_timeout`]. It covers the restart of a gateway.
    pub const RETRY_TIMEOUT: Duration = Duration::from_secs(15);

    /// Reads the files that `config` names. The first call opens the connection, which goes
    /// straight to the gateway: proxy variables of the environment have no effect.
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        Ok(Self {
            transport: Arc::new(Transport::new(config)?),
            member: (*config.member).into(),
            retry_timeout: Self::RETRY_TIMEOUT,
            unanswered_keys: Arc::default(),
        })
    }

    /// Returns a clone whose calls end with their last error once every process has failed for `retry_timeout`. With
    /// zero, they try each process once. It has no effect on streams, and on the calls that take a timeout.
    #[must_use]
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    /// Returns the member name of the configuration.
    pub fn get_member(&self) -> &str {
        &self.member
    }

    /// Returns the URL of the gateway that gets the reads, without a trailing slash.
    pub fn get_url(&self) -> &str {
        self.transport.endpoints.get_sticky_url()
    }

    /// Returns the number of gateway processes in the configuration.
    pub fn count_gateways(&self) -> usize {
        self.transport.endpoints.len()
    }

    /// Returns how many requests of this client and its clones the gateway has answered with 429.
    pub fn get_overload_count(&self) -> u64 {
        self.transport.overload_count.load(Ordering::Relaxed)
    }

    /// Returns the state of this member's payment `payment_id`, or `None` if the gateway does not
    /// know it. A gateway that restarts discards the payments that were pending.
    pub async fn get_payment(&self, payment_id: &str) -> Result<Option<PaymentState>, ClientError> {
        Ok(self.get_payment_with_reaudits(payment_id).await?.map(|lookup| lookup.result.state))
    }

    /// Like [`Self::get_payment`], and also returns the payment's latest re-audit verdicts.
    pub async fn get_payment_with_reaudits(
        &self,
        payment_id: &str,
    ) -> Result<Option<PaymentLookup>, ClientError> {
        let target = format_target("/v1/payments", &PaymentQuery { payment_id: payment_id.into() });
        match self.fetch_json(&target, None).await {
            Ok(lookup) => Ok(Some(lookup)),
            Err(ClientError::Rejected { problem, .. }) if problem.kind == ProblemKind::NotFound => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Looks up at most 4,096 of this member's `payment_ids`. An unknown one has [`ProblemKind::NotFound`].
    pub async fn get_payments(
        &self,
        payment_ids: &[&str],
    ) -> Result<Vec<Result<PaymentLookup, Problem>>, ClientError> {
        self.fetch_items("/v1/payments/lookup", payment_ids).await
    }

    /// Like [`Self::get_payments`]. A payment whose id has other content has [`ProblemKind::PaymentConflict`].
    pub async fn get_selected_payments(
        &self,
        selectors: &[&PaymentSelector],
    ) -> Result<Vec<Result<PaymentLookup, Problem>>, ClientError> {
        self.fetch_items("/v1/payments/lookup", selectors).await
    }

    /// Evaluates at most 4,096 `payments` in the gateway. It submits nothing, and no other party learns of it.
    pub async fn check_payments(
        &self,
        payments: &[&PaymentRecord],
    ) -> Result<Vec<Result<PaymentCheck, Problem>>, ClientError> {
        self.fetch_items("/v1/payments/check", payments).await
    }

    /// Returns one page of the network's accepted transactions. The listing ends when `next`
    /// equals `query.from`; with a filter, an earlier page can be empty.
    pub async fn list_verdicts(&self, query: &VerdictQuery) -> Result<VerdictPage, ClientError> {
        self.fetch_json(&format_target("/v1/verdicts", query), None).await
    }

    /// Returns the verdict certificate of the transaction at `position`, without verifying it.
    pub async fn get_certificate<T: DeserializeOwned + Send>(
        &self,
        position: u64,
    ) -> Result<T, ClientError> {
        self.fetch_json(&format!("/v1/certificates/{position}"), None).await
    }

    /// Returns a summary of the policy in force.
    pub async fn get_policy_summary(&self) -> Result<PolicySummary, ClientError> {
        self.fetch_json("/v1/policy", None).await
    }

    /// Returns every version of the policy, oldest first.
    pub async fn list_policy_versions(&self) -> Result<Vec<PolicyVersion>, ClientError> {
        self.fetch_json("/v1/policy/versions", None).await
    }

    /// Downloads the policy in force, and returns it with its version.
    pub async fn get_policy(&self) -> Result<(u64, Policy), ClientError> {
        let mut fetch =
            DocumentFetch::new("/v1/policy/encoded", None, |version, body| Ok((version, body)));
        fetch.header_name = Some(POLICY_VERSION_HEADER);
        let (version, encoding) = self.run_read(fetch, READ_SILENCE_TIMEOUT).await?;
        let version = version.ok_or_else(|| {
            ClientError::from_response(format!("header {POLICY_VERSION_HEADER} is missing"))
        })?;
        Ok((version, Policy::decode(&encoding).map_err(ClientError::from_response)?))
    }

    /// Returns the member names, in the order of their indices on the ledger.
    pub async fn list_members(&self) -> Result<Vec<String>, ClientError> {
        Ok(self.fetch_json::<MemberList>("/v1/members", None).await?.members)
    }

    /// Like [`Self::list_members`], but without the ledger it returns a list that is marked `incomplete`.
    pub async fn list_known_members(&self) -> Result<MemberList, ClientError> {
        let query = MemberQuery { allow_incomplete: true };
        self.fetch_json(&format_target("/v1/members", &query), None).await
    }

    /// Returns the genesis document, against which certificates are verified.
    pub async fn get_genesis<T: DeserializeOwned + Send>(&self) -> Result<T, ClientError> {
        self.fetch_json("/v1/genesis", None).await
    }

    /// Returns the gateway's view of the network.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.fetch_json("/v1/status", None).await
    }

    /// Counts accepted transactions by their number of holders outside `unavailable_auditors`.
    pub async fn count_holders(
        &self,
        unavailable_auditors: &[String],
    ) -> Result<HolderCounts, ClientError> {
        let query = HolderQuery { unavailable_auditors: Some(unavailable_auditors.join(",")) };
        self.fetch_json(&format_target("/v1/holders", &query), None).await
    }

    /// Returns the holders of the accepted transaction at `position`.
    pub async fn get_holders(&self, position: u64) -> Result<TransactionHolders, ClientError> {
        self.fetch_json(&format!("/v1/holders/{position}"), None).await
    }

    /// Returns what the web page shows, with the activity of `range`.
    pub async fn get_overview(&self, range: TimeRange) -> Result<Overview, ClientError> {
        self.fetch_json(&format_target("/v1/overview", &OverviewQuery { range }), None).await
    }

    /// Returns a read-only token for the web page that expires after `validity`.
    pub async fn create_viewer_token(
        &self,
        validity: Duration,
    ) -> Result<ViewerToken, ClientError> {
        let query = ViewerTokenQuery { valid_seconds: validity.as_secs() };
        let body = RequestBody { media_type: curlew_api::JSON, bytes: Bytes::new() };
        self.fetch_json(&format_target("/v1/viewer-tokens", &query), Some(body)).await
    }

    /// Succeeds if a gateway process responds. It tries each once.
    pub async fn check_health(&self) -> Result<(), ClientError> {
        self.with_retry_timeout(Duration::ZERO).fetch_bytes("/health").await.map(drop)
    }

    /// Succeeds if the gateway takes submissions; the error gives the reason if it does not. It tries each process once.
    pub async fn check_readiness(&self) -> Result<(), ClientError> {
        self.with_retry_timeout(Duration::ZERO).fetch_bytes("/ready").await.map(drop)
    }

    /// Returns the gateway's metrics in the OpenMetrics text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let body = self.fetch_bytes("/metrics").await?;
        String::from_utf8(body).map_err(ClientError::from_response)
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned + Send>(
        &self,
        target: &str,
        body: Option<RequestBody>,
    ) -> Result<T, ClientError> {
        let fetch = DocumentFetch::new(target, body, |_, body| decode_json(&body));
        self.run_read(fetch, READ_SILENCE_TIMEOUT).await
    }

    /// Posts `items` as an array, and returns the outcome of each.
    async fn fetch_items<T: DeserializeOwned + Send>(
        &self,
        target: &str,
        items: &[impl Serialize + Sync],
    ) -> Result<Vec<Result<T, Problem>>, ClientError> {
        self.run_read(ItemFetch::new(target, Items::Array(items), |_| false), READ_SILENCE_TIMEOUT)
            .await
    }

    async fn fetch_bytes(&self, target: &str) -> Result<Vec<u8>, ClientError> {
        self.run_read(DocumentFetch::new(target, None, |_, body| Ok(body)), READ_SILENCE_TIMEOUT)
            .await
    }

    /// Runs the `operation` of a call that takes no timeout.
    pub(crate) async fn run_read<O: Operation>(
        &self,
        mut operation: O,
        silence_timeout: Duration,
    ) -> Result<O::Output, ClientError> {
        let timeout = CallTimeout::AfterFailure(self.retry_timeout);
        let mut retry_loop =
            RetryLoop::new(&self.transport, Routing::Sticky, silence_timeout, timeout);
        retry_loop.run_operation(&mut operation).await
    }
}
