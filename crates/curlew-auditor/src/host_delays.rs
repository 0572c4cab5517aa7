//! Measures the delays of the auditor's own host for its heartbeats.
//!
//! A suspended auditor gets no work that would show whether it is still slow. It therefore runs a short timer,
//! and commits once for each heartbeat. The others run that timer briefly after each heartbeat, because the
//! heartbeats alone can all fall between the pauses of a CPU quota.

use curlew_messages::lateness::HostDelays;

use crate::{Auditor, StoreCommand};

/// The period of that timer. It detects every pause that exceeds it by the margin of lateness.
const PROBE_INTERVAL_MS: u64 = 25;
/// How long it runs after a heartbeat of an auditor that is not suspended: the default period of a CPU quota.
const PROBE_DURATION_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct DelayMeter {
    /// When the next round is due.
    pub(crate) wake_ms: Option<u64>,
    max_timer_delay_ms: u64,
    probe_end_ms: u64,
    /// The start of the commit that is being timed.
    commit_start_ms: Option<u64>,
    /// Whether a commit has finished in this round.
    pub(crate) has_committed: bool,
    commit_ms: u64,
    /// Whether the next request to the store must cause a commit.
    pub(crate) is_probe_due: bool,
}

impl DelayMeter {
    pub(crate) fn start_round(&mut self, now_ms: u64) {
        let delay_ms = now_ms.saturating_sub(self.wake_ms.take().unwrap_or(now_ms));
        self.max_timer_delay_ms = self.max_timer_delay_ms.max(delay_ms);
        if std::mem::take(&mut self.has_committed)
            && let Some(start_ms) = self.commit_start_ms.take()
        {
            self.commit_ms = now_ms - start_ms;
        }
    }

    /// Returns the delays since the last call.
    pub(crate) fn take_delays(&mut self, now_ms: u64) -> HostDelays {
        self.probe_end_ms = now_ms + PROBE_DURATION_MS;
        let pending_ms = self.commit_start_ms.map_or(0, |start_ms| now_ms - start_ms);
        let [timer_ms, commit_ms] =
            [std::mem::take(&mut self.max_timer_delay_ms), self.commit_ms.max(pending_ms)]
                .map(|delay_ms| u32::try_from(delay_ms).unwrap_or(u32::MAX));
        HostDelays { timer_ms, commit_ms }
    }
}

impl Auditor {
    /// Starts the measurements that follow this round.
    pub(crate) fn start_delay_measurements(&mut self, now_ms: u64) {
        let is_probing = self.is_suspended || now_ms < self.delay_meter.probe_end_ms;
        let probe_ms = if is_probing { now_ms + PROBE_INTERVAL_MS } else { u64::MAX };
        self.delay_meter.wake_ms = Some(self.poll_timeout().clamp(now_ms, probe_ms));
        let has_put = self.store_commands.iter().any(|it| matches!(it.1, StoreCommand::Put(_)));
        if has_put || self.delay_meter.is_probe_due {
            self.delay_meter.commit_start_ms.get_or_insert(now_ms);
        }
    }
}
