//! The versions of the policy that have the daily limits in force. A new sanctions list is a daily event,
//! and changes no daily verdict.

use std::ops::RangeInclusive;

use curlew_crypto::Digest;
use curlew_messages::maintenance::MaintenanceEvent;
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;

/// The digest of the daily limits and the consecutive versions that have it. It is `None` while a gateway
/// may take a verdict under an earlier version for stale.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeptLimits(Option<(Digest, RangeInclusive<u64>)>);

impl KeptLimits {
    /// Records the policy in force, and announces it if it keeps the daily limits of a network that `has_payments`.
    pub(super) fn record_policy(&mut self, context: &mut Context<'_>, has_payments: bool) {
        let is_enabled = context.network.member_version().config().keeps_daily_verdicts;
        let policy = context.policy.zip(context.daily_limits).filter(|_| is_enabled);
        let Some((version, digest)) = policy.map(|(id, digest)| (id.version, digest)) else {
            return;
        };
        match &mut self.0 {
            Some((_, versions)) if *versions.end() == version => {}
            Some((kept, versions))
                if *kept == digest && versions.end() + 1 == version && has_payments =>
            {
                *versions = *versions.start()..=version;
                context.emit(MaintenanceEvent::DailyLimitsKept(versions.clone()));
            }
            other => *other = Some((digest, version..=version)),
        }
    }

    /// Whether both `versions` have the daily limits in force.
    pub(super) fn contains_both(&self, versions: [u64; 2]) -> bool {
        self.0.as_ref().is_some_and(|(_, kept)| versions.iter().all(|it| kept.contains(it)))
    }
}
