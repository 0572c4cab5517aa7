//! Flow control for long messages between the tasks of a job.
//!
//! A connection drops the frames that exceed its queue. A sender therefore stays a window ahead of what
//! the recipient has acknowledged. A message that fits in one window waits for nothing.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::message::JobFragment;

/// An eighth of a connection's queue.
pub(crate) const WINDOW_BYTES: u64 = 8 << 20;
/// A multiple of the length of a fragment.
const ACKNOWLEDGEMENT_INTERVAL_BYTES: u64 = WINDOW_BYTES / 4;
/// An empty fragment of a round with this bit acknowledges the message of that round up to its offset.
const ACKNOWLEDGEMENT_BIT: u32 = 1 << 29;

/// The fragments beyond their windows, by job, round and recipient.
#[derive(Default)]
pub(crate) struct SendWindows(BTreeMap<(JobId, u32, AuditorId), VecDeque<JobFragment>>);

/// Returns the reply to the received `fragment`, if it needs one.
pub(crate) fn create_acknowledgement(fragment: &JobFragment) -> Option<JobFragment> {
    let offset = fragment.offset.checked_add(fragment.bytes.len() as u64)?;
    let is_due = !fragment.is_last
        && !fragment.bytes.is_empty()
        && offset.is_multiple_of(ACKNOWLEDGEMENT_INTERVAL_BYTES);
    let round = fragment.round | ACKNOWLEDGEMENT_BIT;
    is_due.then(|| JobFragment { round, offset, bytes: Bytes::new(), ..*fragment })
}

impl SendWindows {
    /// Returns `fragment` if it is in the first window of its message, and otherwise queues it.
    pub(crate) fn admit_fragment(
        &mut self,
        recipient: AuditorId,
        fragment: JobFragment,
    ) -> Option<JobFragment> {
        if fragment.offset < WINDOW_BYTES {
            return Some(fragment);
        }
        self.0.entry((fragment.job, fragment.round, recipient)).or_default().push_back(fragment);
        None
    }

    /// Returns the fragments to send to `peer`, or `None` if `received` is no acknowledgement.
    pub(crate) fn handle_acknowledgement(
        &mut self,
        peer: AuditorId,
        received: &JobFragment,
    ) -> Option<Vec<JobFragment>> {
        if received.round & ACKNOWLEDGEMENT_BIT == 0 {
            return None;
        }
        let mut queue = self.0.get_mut(&(received.job, received.round ^ ACKNOWLEDGEMENT_BIT, peer));
        let end = received.offset.saturating_add(WINDOW_BYTES);
        Some(std::iter::from_fn(|| queue.as_mut()?.pop_front_if(|it| it.offset < end)).collect())
    }

    /// Drops the fragments of `job`, which has ended. They outlast the task that sent them.
    pub(crate) fn remove_job(&mut self, job: JobId) {
        self.0.retain(|key, _| key.0 != job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_longer_than_a_connections_queue_arrives_within_the_window() {
        const FRAGMENT_COUNT: u64 = 300;
        let (peer, bytes) = (AuditorId(1), Bytes::from(vec![0; 256 << 10]));
        let create_fragment = |index| JobFragment {
            job: JobId(1),
            round: 0,
            offset: index * bytes.len() as u64,
            is_last: index + 1 == FRAGMENT_COUNT,
            bytes: bytes.clone(),
        };
        let mut windows = SendWindows::default();
        let mut in_transit: VecDeque<_> = (0..FRAGMENT_COUNT)
            .filter_map(|index| windows.admit_fragment(peer, create_fragment(index)))
            .collect();
        for index in 0..FRAGMENT_COUNT {
            assert!((in_transit.len() * bytes.len()) as u64 <= WINDOW_BYTES);
            let fragment = in_transit.pop_front().unwrap();
            assert_eq!(fragment.offset, create_fragment(index).offset);
            assert!(windows.handle_acknowledgement(peer, &fragment).is_none());
            if let Some(reply) = create_acknowledgement(&fragment) {
                assert!(windows.handle_acknowledgement(AuditorId(2), &reply).unwrap().is_empty());
                in_transit.extend(windows.handle_acknowledgement(peer, &reply).unwrap());
            }
        }
    }
}
