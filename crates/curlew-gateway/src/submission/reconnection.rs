//! The time in which a process restores the connections that it has aborted to empty its uplink.
//!
//! On an uplink that several processes share, the handshakes wait behind the deals of the others.

use std::collections::BTreeSet;

use curlew_messages::genesis::AuditorId;

/// The remaining auditors count as unreachable once none has reconnected for this many ticks.
const TIMEOUT_TICK_COUNT: u32 = 25;

#[derive(Default)]
pub(crate) struct Reconnection {
    auditors: BTreeSet<AuditorId>,
    remaining_tick_count: u32,
}

impl Reconnection {
    pub(super) fn add_auditors(&mut self, auditors: &BTreeSet<AuditorId>) {
        for &auditor in auditors {
            self.auditors.insert(auditor);
            self.remaining_tick_count = TIMEOUT_TICK_COUNT;
        }
    }

    pub(super) fn handle_connection(&mut self, auditor: AuditorId) {
        if self.auditors.remove(&auditor) {
            self.remaining_tick_count = TIMEOUT_TICK_COUNT;
        }
    }

    pub(super) fn handle_tick(&mut self) {
        self.remaining_tick_count = self.remaining_tick_count.saturating_sub(1);
        if self.remaining_tick_count == 0 {
            self.auditors.clear();
        }
    }

    /// Returns how many auditors are still expected to reconnect.
    pub(crate) fn count_auditors(&self) -> usize {
        self.auditors.len()
    }
}
