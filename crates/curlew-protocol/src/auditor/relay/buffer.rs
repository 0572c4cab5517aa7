//! The items that wait at a relay for its other senders.

use std::collections::BTreeSet;

use crate::AuditorId;

/// When a buffer is due.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    /// The number of senders that complete the buffer.
    pub(super) sender_count: usize,
    /// The time that the first item waits for them.
    pub(super) linger_ms: u64,
}

/// It takes at most `CAPACITY` items from one message, and releases its items once it has as many.
/// That keeps the relay's frames within its peers' limit.
pub(super) struct Buffer<T, const CAPACITY: usize> {
    items: Vec<T>,
    senders: BTreeSet<AuditorId>,
    due_ms: Option<u64>,
}

impl<T, const CAPACITY: usize> Default for Buffer<T, CAPACITY> {
    fn default() -> Self {
        Self { items: Vec::new(), senders: BTreeSet::new(), due_ms: None }
    }
}

impl<T, const CAPACITY: usize> Buffer<T, CAPACITY> {
    /// Adds `items`, and returns everything if the buffer is now due or full.
    pub(super) fn add_items(
        &mut self,
        now_ms: u64,
        deadline: Deadline,
        sender: AuditorId,
        items: impl IntoIterator<Item = T>,
    ) -> Vec<T> {
        self.items.extend(items.into_iter().take(CAPACITY));
        self.senders.insert(sender);
        self.due_ms.get_or_insert(now_ms + deadline.linger_ms);
        if self.senders.len() >= deadline.sender_count {
            self.due_ms = Some(now_ms);
        } else if self.items.len() >= CAPACITY {
            // The senders stay counted, so the last one does not wait for them again.
            return std::mem::take(&mut self.items);
        }
        self.take_due_items(now_ms)
    }

    pub(super) fn take_due_items(&mut self, now_ms: u64) -> Vec<T> {
        let is_due = self.due_ms.is_some_and(|due_ms| now_ms >= due_ms);
        if is_due { std::mem::take(self).items } else { Vec::new() }
    }

    pub(super) fn get_due_time(&self) -> Option<u64> {
        self.due_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Deadline = Deadline { sender_count: 3, linger_ms: 10 };

    #[test]
    fn items_wait_for_the_other_senders_until_the_linger_ends() {
        let mut buffer = Buffer::<u8, 8>::default();
        assert_eq!(buffer.add_items(100, DEADLINE, AuditorId(0), [1]), [0; 0]);
        assert_eq!(buffer.add_items(105, DEADLINE, AuditorId(1), [2]), [0; 0]);
        assert_eq!(buffer.take_due_items(109), [0; 0]);
        assert_eq!(buffer.take_due_items(110), [1, 2]);
        assert_eq!(buffer.get_due_time(), None);
    }

    #[test]
    fn last_sender_does_not_wait_after_a_full_buffer() {
        let mut buffer = Buffer::<u8, 2>::default();
        assert_eq!(buffer.add_items(0, DEADLINE, AuditorId(0), [1]), [0; 0]);
        assert_eq!(buffer.add_items(0, DEADLINE, AuditorId(1), [2, 3, 4]), [1, 2, 3]);
        assert_eq!(buffer.add_items(0, DEADLINE, AuditorId(2), [5]), [5]);
    }
}
