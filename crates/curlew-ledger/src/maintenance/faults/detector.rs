//! A failure detector. A timeout proves no fault, so its entries expire soon.

use std::collections::BTreeMap;

use curlew_messages::genesis::AuditorId;
use serde::{Deserialize, Serialize};

const SUSPICION_LIFETIME_MS: u64 = 60_000;

/// The auditors that let a computation time out, each with the expiry time of that suspicion.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FailureDetector(BTreeMap<AuditorId, u64>);

impl FailureDetector {
    pub(crate) fn record_timeout(&mut self, now_ms: u64, auditor: AuditorId) {
        self.0.insert(auditor, now_ms + SUSPICION_LIFETIME_MS);
    }

    pub(crate) fn is_suspected(&self, auditor: AuditorId) -> bool {
        self.0.contains_key(&auditor)
    }

    pub(crate) fn remove_expired(&mut self, now_ms: u64) {
        self.0.retain(|_, expiry_ms| now_ms < *expiry_ms);
    }
}
