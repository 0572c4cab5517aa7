//! Submits a ledger node's findings whenever they differ from those that the ledger has or is about to have.

use std::sync::Arc;

use curlew_crypto::Keystore;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::liveness::{LivenessReport, list_observers};

use crate::audience::Audience;
use crate::suspension::Observers;

/// How long a report may wait for a block before it is replaced.
const REPORT_TIMEOUT_MS: u64 = 1000;
/// A report's height must exceed that of the previous one. It stays up to this far behind the latest block,
/// so that findings can change while the ledger stalls, and its next block has the current ones.
const SPARE_HEIGHT_COUNT: u64 = 16;
/// The least time between two reports, unless a block has come in between.
const REPLACEMENT_INTERVAL_MS: u64 = 100;

pub(super) struct Reporter<F> {
    pub(super) firm: FirmId,
    keystore: Arc<dyn Keystore>,
    create_body: fn(LivenessReport<F>) -> EntryBody,
    submitted: Option<SubmittedReport<F>>,
}

struct SubmittedReport<F> {
    report: LivenessReport<F>,
    time_ms: u64,
    /// The node's latest block at that time.
    block_height: u64,
}

impl<F: Clone + PartialEq> Reporter<F> {
    pub(super) fn new(
        firm: FirmId,
        keystore: Arc<dyn Keystore>,
        create_body: fn(LivenessReport<F>) -> EntryBody,
    ) -> Self {
        Self { firm, keystore, create_body, submitted: None }
    }

    /// Returns a signed report of `findings` if one is due. `observers` has the reports up to `block`.
    pub(super) fn poll_report(
        &mut self,
        now_ms: u64,
        block: &Audience,
        observers: &Observers<F>,
        findings: F,
    ) -> Option<Entry> {
        let (recorded_height, recorded) = observers.get_report(self.firm);
        let pending = self.submitted.as_ref().filter(|it| it.report.height > recorded_height);
        let is_due = match pending {
            Some(SubmittedReport { report, time_ms, block_height }) => {
                let has_new_block = block.height > *block_height;
                match findings == report.findings {
                    true => has_new_block && now_ms >= time_ms + REPORT_TIMEOUT_MS,
                    false => has_new_block || now_ms >= time_ms + REPLACEMENT_INTERVAL_MS,
                }
            }
            None => findings != *recorded,
        };
        let previous_height = pending.map_or(recorded_height, |it| it.report.height);
        let height = (previous_height + 1).max(block.height.saturating_sub(SPARE_HEIGHT_COUNT));
        let is_own = |observer| observer == (self.firm, self.keystore.public_key());
        if !is_due || height > block.height || !list_observers(&block.network).any(is_own) {
            return None;
        }
        let report = LivenessReport { firm: self.firm, height, findings };
        self.submitted = Some(SubmittedReport {
            report: report.clone(),
            time_ms: now_ms,
            block_height: block.height,
        });
        Some((self.create_body)(report).sign(&block.network, &*self.keystore))
    }
}
