//! The auditors that most often sat on committees that failed without evidence against anyone.
//!
//! A row would get the same committee in every job, so the firms of these auditors lose their seats.
//! They still take part as old holders, so no check becomes weaker.

use curlew_crypto::THRESHOLD;
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use serde::{Deserialize, Serialize};

use super::suspects::SUSPICION_LIFETIME_MS;
use crate::maintenance::Context;
use crate::maintenance::round::count_firms;

/// Auditors of at most 3 firms, latest first, each with its expiry time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Obstructors(Vec<(AuditorId, u64)>);

impl Obstructors {
    pub(super) fn iter(&self) -> impl Iterator<Item = AuditorId> {
        self.0.iter().map(|&(auditor, _)| auditor)
    }

    /// Adds `auditors` in an order that differs in every block.
    pub(super) fn add_auditors(&mut self, context: &Context<'_>, auditors: &[AuditorId]) {
        let expiry_ms = context.now.time_ms + SUSPICION_LIFETIME_MS;
        self.0.retain(|(auditor, _)| !auditors.contains(auditor));
        self.0.splice(..0, auditors.iter().map(|&auditor| (auditor, expiry_ms)));
        self.0[..auditors.len()].sort_by_cached_key(|&(auditor, _)| {
            codec::hash("reshare/obstructor", &(context.now.height, auditor))
        });
        while count_firms(context.network, self.iter()) >= THRESHOLD {
            self.0.pop();
        }
    }

    pub(super) fn remove_expired(&mut self, now_ms: u64) {
        self.0.retain(|&(_, expiry_ms)| now_ms < expiry_ms);
    }
}
