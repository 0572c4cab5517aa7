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

pub(super) struct Reporter<F> {
    pub(super) firm: FirmId,
    keystore: Arc<dyn Keystore>,
    create_body: fn(LivenessReport<F>) -> EntryBody,
    /// The latest report, and when it was submitted.
    submitted: Option<(u64, LivenessReport<F>)>,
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
        let is_due = match self.submitted.as_ref().filter(|(_, it)| it.height > recorded_height) {
            Some((submitted_ms, pending)) => {
                block.height > pending.height
                    && (findings != pending.findings || now_ms >= submitted_ms + REPORT_TIMEOUT_MS)
            }
            None => findings != *recorded,
        };
        let is_own = |observer| observer == (self.firm, self.keystore.public_key());
        if !is_due || !list_observers(&block.network).any(is_own) {
            return None;
        }
        let report = LivenessReport { firm: self.firm, height: block.height, findings };
        self.submitted = Some((now_ms, report.clone()));
        Some((self.create_body)(report).sign(&block.network, &*self.keystore))
    }
}
