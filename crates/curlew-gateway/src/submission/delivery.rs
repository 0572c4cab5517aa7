//! The measurement of an uplink by the replies to pings that follow large frames.

use std::collections::BTreeMap;

use curlew_messages::genesis::AuditorId;

/// Frames that were sent together, and those of them that replies have shown to be delivered.
pub(super) struct Delivery {
    /// The length of each frame without a reply.
    undelivered: BTreeMap<AuditorId, usize>,
    /// How many of those may remain at the end. Their recipients may be slow or faulty.
    spare_count: usize,
    byte_count: usize,
    /// When the measurement became complete.
    pub(super) end_ms: Option<u64>,
}

impl Delivery {
    pub(super) fn new(frame_lengths: BTreeMap<AuditorId, usize>) -> Self {
        let spare_count = frame_lengths.len().saturating_sub(1) / 3;
        Self { undelivered: frame_lengths, spare_count, byte_count: 0, end_ms: None }
    }

    /// Returns whether the reply of `auditor` completes the measurement.
    pub(super) fn add_reply(&mut self, now_ms: u64, auditor: AuditorId) -> bool {
        let Some(length) = self.undelivered.remove(&auditor) else { return false };
        self.byte_count += length;
        let is_complete = self.undelivered.len() == self.spare_count;
        if is_complete {
            self.end_ms = Some(now_ms);
        }
        is_complete
    }

    /// Returns 0 until over two thirds have replied, since faulty auditors can reply before their frames arrive.
    pub(super) fn get_proved_bytes(&self) -> usize {
        self.end_ms.map_or(0, |_| self.byte_count)
    }
}
