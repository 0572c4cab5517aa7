//! The summary of a submission's refusals on stderr.

use std::collections::BTreeMap;

use curlew_client::api::RefusalReason;

/// The number of refusals for each reason.
#[derive(Default)]
pub struct RefusalCounts(BTreeMap<RefusalReason, u64>);

impl RefusalCounts {
    /// Counts a result that has a `reason`.
    pub fn record_reason(&mut self, reason: Option<RefusalReason>) {
        if let Some(reason) = reason {
            *self.0.entry(reason).or_default() += 1;
        }
    }

    /// Prints a line for each reason. `subject` is the plural of what was submitted.
    pub fn print_counts(&self, subject: &str) {
        for (reason, count) in &self.0 {
            print_notice!("{subject} refused because {}: {count}", reason.get_explanation());
        }
    }
}
