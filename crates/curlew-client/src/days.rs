//! The verdicts of the daily rules.

use curlew_api::{
    DailyCertificateQuery, DayHeadroom, DayQuery, DayReport, DayTotals, ExposurePage, ExposureQuery,
};
use curlew_rules::SettlementDate;
use serde::de::DeserializeOwned;

use crate::transport::format_target;
use crate::{Client, ClientError};

impl Client {
    /// Returns the final verdicts of `date` if it is closed, and otherwise its latest intraday ones.
    pub async fn get_day_report(
        &self,
        date: SettlementDate,
        query: &DayQuery,
    ) -> Result<DayReport, ClientError> {
        self.fetch_json(&format_target(&format!("/v1/days/{date}"), query), None).await
    }

    /// Returns what the member has sent on the open `date` as of a checkpoint, and its headroom under the daily limits.
    pub async fn get_day_headroom(&self, date: SettlementDate) -> Result<DayHeadroom, ClientError> {
        self.fetch_json(&format!("/v1/days/{date}/headroom"), None).await
    }

    /// Returns what the member has sent and received on `date`, once the day's totals are fixed.
    pub async fn get_day_totals(&self, date: SettlementDate) -> Result<DayTotals, ClientError> {
        self.fetch_json(&format!("/v1/days/{date}/totals"), None).await
    }

    /// Returns one page of the intraday exposure verdicts of `date`. The listing ends when `next`
    /// equals `query.from`; with a member filter, an earlier page can be empty.
    pub async fn list_exposure_verdicts(
        &self,
        date: SettlementDate,
        query: &ExposureQuery,
    ) -> Result<ExposurePage, ClientError> {
        self.fetch_json(&format_target(&format!("/v1/days/{date}/exposure"), query), None).await
    }

    /// Returns the certificate of a daily verdict of `date`, without verifying it.
    pub async fn get_daily_certificate<T: DeserializeOwned + Send>(
        &self,
        date: SettlementDate,
        query: &DailyCertificateQuery,
    ) -> Result<T, ClientError> {
        self.fetch_json(&format_target(&format!("/v1/days/{date}/certificate"), query), None).await
    }
}
