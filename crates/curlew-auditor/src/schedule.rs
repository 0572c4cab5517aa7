//! When an auditor commits its shares and signs its reports.
//!
//! Each commit costs a disk sync, and each report a signature check on every ledger node and on many
//! gateways. The auditor therefore handles the batches of a lane together.

use std::collections::BTreeSet;

use curlew_follower::pacing::Now;

/// The longest that a timely batch waits for the others of its lane.
pub(crate) const GROUP_LINGER_MS: u64 = 20;
/// The longest that a delayed batch waits for them.
const MAX_GROUP_LINGER_MS: u64 = 150;
/// The ratio of the linger to what [`BatchGroup::shorten_linger`] leaves of it.
const SHORT_LINGER_DIVISOR: u64 = 6;

/// Returns the longest wait of a batch that took `delay_ms` to arrive.
pub(crate) fn get_linger_ms(delay_ms: u64) -> u64 {
    delay_ms.clamp(GROUP_LINGER_MS, MAX_GROUP_LINGER_MS)
}

/// Batches that wait for the other batches of their lane. They leave as soon as nothing more is
/// expected, and at the latest after [`GROUP_LINGER_MS`] or the delay of the first.
#[derive(Default)]
pub(crate) struct BatchGroup {
    batches: BTreeSet<u64>,
    due_ms: Option<u64>,
    delay_ms: u64,
    /// Replaces the linger that `delay_ms` gives.
    linger_ms: Option<u64>,
}

impl BatchGroup {
    pub(crate) fn insert(&mut self, batch: u64) {
        self.batches.insert(batch);
    }

    /// Inserts a batch that took `delay_ms` to arrive. Under congestion, the number of a lane's groups
    /// then grows only with the logarithm of the delays.
    pub(crate) fn insert_delayed(&mut self, batch: u64, delay_ms: u64) {
        self.insert(batch);
        self.delay_ms = self.delay_ms.max(delay_ms);
    }

    /// Inserts a batch that may wait for only `linger_ms`.
    pub(crate) fn insert_urgent(&mut self, batch: u64, linger_ms: u64) {
        self.insert(batch);
        self.linger_ms = Some(linger_ms);
    }

    /// Limits the remaining wait to a fraction of the linger.
    pub(crate) fn shorten_linger(&mut self, now_ms: u64) {
        let due_ms = now_ms + get_linger_ms(self.delay_ms) / SHORT_LINGER_DIVISOR;
        self.due_ms = Some(self.due_ms.map_or(due_ms, |it| it.min(due_ms)));
    }

    pub(crate) fn batches(&self) -> &BTreeSet<u64> {
        &self.batches
    }

    /// Removes and returns the batches if the group is complete or due, and otherwise none.
    pub(crate) fn poll_batches(
        &mut self,
        now: Now,
        is_complete: impl FnOnce(&BTreeSet<u64>) -> bool,
    ) -> BTreeSet<u64> {
        if self.batches.is_empty() {
            return BTreeSet::new();
        }
        let due_ms = *self
            .due_ms
            .get_or_insert(now.time_ms + self.linger_ms.unwrap_or(get_linger_ms(self.delay_ms)));
        if now.time_ms < due_ms && !is_complete(&self.batches) {
            return BTreeSet::new();
        }
        std::mem::take(self).batches
    }
}

/// The batches that the next report covers.
pub(crate) struct DueReport {
    pub(crate) acknowledged: BTreeSet<u64>,
    pub(crate) voted: BTreeSet<u64>,
    pub(crate) retried: BTreeSet<u64>,
}

#[derive(Default)]
pub(crate) struct Schedule {
    /// The batches with verified shares that are not yet handed to the store.
    pub(crate) unstored: BatchGroup,
    pub(crate) attested: BatchGroup,
    /// The batches with accepted transactions whose answers are not yet sent.
    pub(crate) unanswered: BatchGroup,
    pub(crate) voted: BatchGroup,
    pub(crate) acknowledged: BTreeSet<u64>,
    /// The batches that earlier reports failed to settle.
    pub(crate) retried: BatchGroup,
}

impl Schedule {
    /// Returns the next report if it is due. `is_evaluated` tells whether the blocks of some batches
    /// await no further answer.
    pub(crate) fn poll_report(
        &mut self,
        now: Now,
        is_evaluated: impl FnOnce(&BTreeSet<u64>) -> bool,
    ) -> Option<DueReport> {
        let acknowledged = std::mem::take(&mut self.acknowledged);
        let voted = self.voted.poll_batches(now, is_evaluated);
        let retried = self.retried.poll_batches(now, |_| false);
        let is_due = [&acknowledged, &voted, &retried].iter().any(|batches| !batches.is_empty());
        is_due.then_some(DueReport { acknowledged, voted, retried })
    }

    /// Returns when a group is due without further input.
    pub(crate) fn get_due_time(&self) -> Option<u64> {
        let groups = [&self.unstored, &self.attested, &self.unanswered, &self.voted, &self.retried];
        groups.into_iter().filter_map(|group| group.due_ms).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_count_grows_with_the_logarithm_of_the_delays() {
        let mut group = BatchGroup::default();
        let departure_times = (0..500).filter(|&time_ms| {
            group.insert_delayed(time_ms, time_ms);
            !group.poll_batches(Now { time_ms, ..Now::default() }, |_| false).is_empty()
        });
        assert_eq!(Vec::from_iter(departure_times), [20, 42, 86, 174, 325, 476]);
    }

    #[test]
    fn group_leaves_when_it_is_complete_or_its_first_batch_is_due() {
        let mut group = BatchGroup::default();
        let mut poll = |batch, time_ms, is_complete| {
            group.insert(batch);
            let now = Now { time_ms, height: 1, block_time_ms: time_ms };
            Vec::from_iter(group.poll_batches(now, |_| is_complete))
        };
        assert_eq!(poll(1, 100, true), [1]);
        assert_eq!([poll(2, 100, false), poll(3, 119, false)], [[0; 0]; 2]);
        assert_eq!(poll(4, 120, false), [2, 3, 4]);
    }
}
