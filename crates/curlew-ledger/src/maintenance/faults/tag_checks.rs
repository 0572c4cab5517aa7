//! What completed tag checks show about a liar whose aborts name nobody: it had no seat in them.

use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use serde::{Deserialize, Serialize};

use super::EVIDENCE_LIFETIME_MS;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TagCheckHistory {
    /// The auditors without a seat in the latest job whose tag checks all completed.
    excluded: Vec<AuditorId>,
    /// Whether one of them could get a seat in the latest job, and that had an abort.
    is_exclusion_due: bool,
    /// When `is_exclusion_due` is cleared. Jobs without tag checks do not clear it.
    expiry_ms: u64,
}

impl TagCheckHistory {
    /// Records a job with tag checks in which `excluded` got no seat.
    pub(crate) fn record_job(
        &mut self,
        network: &Network,
        now_ms: u64,
        excluded: &[AuditorId],
        has_abort: bool,
    ) {
        if !has_abort {
            self.excluded = excluded.to_vec();
        }
        self.is_exclusion_due =
            network.auditors().any(|id| self.excluded.contains(&id) && !excluded.contains(&id));
        self.expiry_ms = now_ms + EVIDENCE_LIFETIME_MS;
    }

    pub(super) fn remove_expired(&mut self, now_ms: u64) {
        self.is_exclusion_due &= now_ms < self.expiry_ms;
    }

    /// Whether the next job should give `auditor` no seat.
    pub(crate) fn excludes_auditor(&self, auditor: AuditorId) -> bool {
        self.is_exclusion_due && self.excluded.contains(&auditor)
    }
}
