//! The verdicts of re-audits.

use curlew_api::{ReauditCertificateQuery, ReauditPage, ReauditQuery, ReauditSummary};
use serde::de::DeserializeOwned;

use crate::transport::format_target;
use crate::{Client, ClientError};

impl Client {
    /// Returns every re-audit, by rule and ascending policy version.
    pub async fn list_reaudits(&self) -> Result<Vec<ReauditSummary>, ClientError> {
        self.fetch_json("/v1/reaudits", None).await
    }

    /// Returns one page of the verdicts of a re-audit. No more is known yet when `next` equals
    /// `query.from`; with a member filter, an earlier page can be empty.
    pub async fn list_reaudit_verdicts(
        &self,
        query: &ReauditQuery,
    ) -> Result<ReauditPage, ClientError> {
        self.fetch_json(&format_target("/v1/reaudits/verdicts", query), None).await
    }

    /// Returns the certificate of a re-audit verdict, without verifying it.
    pub async fn get_reaudit_certificate<T: DeserializeOwned + Send>(
        &self,
        query: &ReauditCertificateQuery,
    ) -> Result<T, ClientError> {
        self.fetch_json(&format_target("/v1/reaudits/certificate", query), None).await
    }
}
