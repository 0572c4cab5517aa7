//! Finds the members whose batches reach a stage later than the others of their blocks, so that the
//! others do not wait for them. See journal/late-members.md.

use std::collections::{BTreeMap, BTreeSet};

use curlew_rules::MemberId;

/// The member of a batch, and the height of its ordering.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) member: MemberId,
    pub(crate) height: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Deadline {
    /// No batch of the block has arrived.
    Unset,
    At(u64),
    Missed,
}

/// A member's latest 16 blocks.
#[derive(Default)]
struct History {
    latest_height: u64,
    /// Bit 0 is set if a batch was late since the first record of `latest_height`.
    late_bits: u16,
}

impl History {
    fn record_batch(&mut self, height: u64, is_late: bool) {
        if height > self.latest_height {
            (self.latest_height, self.late_bits) = (height, self.late_bits << 1);
        }
        self.late_bits |= u16::from(is_late);
    }

    /// One late block has no lasting effect, and alternating with timely ones does not help a member.
    fn is_late(&self) -> bool {
        self.late_bits & 1 == 1 || self.late_bits.count_ones() > 1
    }
}

/// The arrivals of batches at one stage. The first of a block sets the deadline of the others.
#[derive(Default)]
pub(crate) struct Arrivals {
    awaited: BTreeMap<u64, (Origin, Deadline)>,
    histories: BTreeMap<MemberId, History>,
}

impl Arrivals {
    pub(crate) fn await_batch(&mut self, batch: u64, origin: Origin) {
        self.awaited.insert(batch, (origin, Deadline::Unset));
    }

    /// Stops waiting for the batches that fail `is_tracked`.
    pub(crate) fn retain_batches(&mut self, is_tracked: impl Fn(u64) -> bool) {
        self.awaited.retain(|&batch, _| is_tracked(batch));
    }

    /// Records the arrival of `batch`. If it is the first of its block, the others have `linger_ms`.
    pub(crate) fn record_arrival(&mut self, now_ms: u64, batch: u64, linger_ms: u64) {
        let Some((Origin { member, height }, deadline)) = self.awaited.remove(&batch) else {
            return;
        };
        let is_late = match deadline {
            Deadline::Unset => {
                let others = self.awaited.values_mut().filter(|it| it.0.height == height);
                others.for_each(|(_, deadline)| *deadline = Deadline::At(now_ms + linger_ms));
                false
            }
            Deadline::At(deadline_ms) => now_ms > deadline_ms,
            Deadline::Missed => return,
        };
        self.histories.entry(member).or_default().record_batch(height, is_late);
    }

    /// Records the batches that have missed their deadlines, and may never arrive.
    pub(crate) fn handle_timeout(&mut self, now_ms: u64) {
        for (Origin { member, height }, deadline) in self.awaited.values_mut() {
            if matches!(*deadline, Deadline::At(deadline_ms) if now_ms > deadline_ms) {
                *deadline = Deadline::Missed;
                self.histories.entry(*member).or_default().record_batch(*height, true);
            }
        }
    }

    pub(crate) fn is_late(&self, member: MemberId) -> bool {
        self.histories.get(&member).is_some_and(History::is_late)
    }

    /// Returns the awaited batches of the block at `height`.
    pub(crate) fn list_awaited_batches(&self, height: u64) -> impl Iterator<Item = u64> {
        self.awaited.iter().filter(move |(_, it)| it.0.height == height).map(|(&batch, _)| batch)
    }

    pub(crate) fn list_awaited(&self) -> impl Iterator<Item = Origin> {
        self.awaited.values().map(|&(origin, _)| origin)
    }

    /// Returns whether `group` waits for any of the `unfinished` batches. It waits for those of its own
    /// blocks, but a timely member's batch never waits for a late member's.
    pub(crate) fn delays_group(
        &self,
        group: impl Iterator<Item = Origin>,
        mut unfinished: impl Iterator<Item = Origin>,
    ) -> bool {
        let [mut timely_heights, mut late_heights] = [const { BTreeSet::new() }; 2];
        for Origin { member, height } in group {
            if self.is_late(member) { &mut late_heights } else { &mut timely_heights }
                .insert(height);
        }
        match timely_heights.is_empty() {
            true => unfinished.any(|it| late_heights.contains(&it.height)),
            false => {
                unfinished.any(|it| timely_heights.contains(&it.height) && !self.is_late(it.member))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_MEMBER: MemberId = MemberId(1);

    /// The batch of `SLOW_MEMBER` arrives `delay_ms` after that of member 0.
    fn record_block(arrivals: &mut Arrivals, height: u64, delay_ms: u64) {
        for member in [0, 1] {
            arrivals.await_batch(member.into(), Origin { member: MemberId(member), height });
        }
        arrivals.record_arrival(1000 * height, 0, 20);
        arrivals.record_arrival(1000 * height + delay_ms, 1, 20);
    }

    #[test]
    fn member_is_late_after_a_late_block_and_while_2_of_its_latest_16_are() {
        let mut arrivals = Arrivals::default();
        let late_heights = (1..60).filter(|&height| {
            let delay_ms = if [2, 30, 42].contains(&height) { 21 } else { 20 };
            record_block(&mut arrivals, height, delay_ms);
            arrivals.is_late(SLOW_MEMBER)
        });
        assert_eq!(Vec::from_iter(late_heights), [2, 30, 42, 43, 44, 45]);
    }

    #[test]
    fn only_a_group_of_late_members_waits_for_a_late_member() {
        let mut arrivals = Arrivals::default();
        record_block(&mut arrivals, 1, 21);
        let [timely, late] = [0, 1].map(|member| Origin { member: MemberId(member), height: 2 });
        let is_delayed = |group: &[Origin], unfinished| {
            arrivals.delays_group(group.iter().copied(), [unfinished].into_iter())
        };
        assert!(is_delayed(&[timely], timely) && is_delayed(&[late], timely));
        assert!(is_delayed(&[late], late));
        assert!(!is_delayed(&[timely], late) && !is_delayed(&[timely, late], late));
        assert!(!is_delayed(&[Origin { height: 3, ..timely }, late], timely));
    }
}
