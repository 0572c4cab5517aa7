//! Campaigns as commands and the web page show them.

use curlew_api::CampaignSummary;

use super::{CampaignStatus, Purpose};
use crate::{AuditorId, Network, NodeId};

impl Purpose {
    /// Returns the name of the purpose, and the auditors that it is about.
    fn describe(&self) -> (&'static str, &[AuditorId]) {
        match self {
            Self::Request => ("request", &[]),
            Self::Loss(auditors) => ("loss", auditors),
            Self::Corruption(auditor) => ("damage", std::slice::from_ref(auditor)),
            Self::MissingSeats => ("missing_seats", &[]),
            Self::Drain(auditors) => ("drain", auditors),
            Self::Refresh => ("refresh", &[]),
        }
    }
}

impl CampaignStatus {
    /// Summarizes the campaign at the ledger time `now_ms`.
    pub fn summarize(&self, network: &Network, now_ms: u64) -> CampaignSummary {
        let (purpose, auditors) = self.purpose.describe();
        let elapsed_ms = self.end_time_ms.unwrap_or(now_ms).saturating_sub(self.start_time_ms);
        let (done, total) = (self.finished_position_count, self.position_count);
        CampaignSummary {
            id: self.id.0,
            purpose: purpose.to_owned(),
            auditors: auditors.iter().map(|&id| network.get_name(NodeId::Auditor(id))).collect(),
            finished: self.end_time_ms.is_some(),
            percent: compute_percent(done, total),
            moved_transactions: self.moved_count,
            awaiting_retry: self.exception_count,
            stranded_transactions: self.stranded_count,
            unverified_transactions: self.unverified_count,
            failed_repair_tags: self.failed_tag_count,
            elapsed_seconds: elapsed_ms as f64 / 1000.0,
            estimated_seconds_left: estimate_seconds_left(done, total, elapsed_ms),
        }
    }
}

fn compute_percent(done: u64, total: u64) -> u64 {
    (100 * u128::from(done.min(total))).checked_div(total.into()).unwrap_or(100) as u64
}

/// Assumes that the remaining positions take as long as the finished ones, if there are any.
fn estimate_seconds_left(done: u64, total: u64, elapsed_ms: u64) -> Option<u64> {
    match total.saturating_sub(done) {
        0 => Some(0),
        left => (done > 0)
            .then(|| (elapsed_ms as f64 * left as f64 / done as f64 / 1000.0).ceil() as u64),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_needs_progress_and_an_empty_campaign_is_complete() {
        let actual = [(0, 0), (0, 400), (100, 400), (400, 400)].map(|(done, total)| {
            (compute_percent(done, total), estimate_seconds_left(done, total, 2000))
        });
        assert_eq!(actual, [(100, Some(0)), (0, None), (25, Some(6)), (100, Some(0))]);
    }
}
