//! The deadlines of one state machine.

/// At most one deadline for each value of `T`, which is an enum of a few timers.
#[derive(Clone, Debug)]
pub struct TimerTable<T> {
    deadlines_ms: Vec<(T, u64)>,
}

impl<T> Default for TimerTable<T> {
    fn default() -> Self {
        Self { deadlines_ms: Vec::new() }
    }
}

impl<T: Copy + Eq> FromIterator<(T, u64)> for TimerTable<T> {
    fn from_iter<I: IntoIterator<Item = (T, u64)>>(deadlines_ms: I) -> Self {
        let mut table = Self::default();
        deadlines_ms.into_iter().for_each(|(timer, deadline_ms)| table.set(timer, deadline_ms));
        table
    }
}

impl<T: Copy + Eq> TimerTable<T> {
    /// Replaces the deadline of `timer`. `None` stops it.
    pub fn set(&mut self, timer: T, deadline_ms: impl Into<Option<u64>>) {
        self.stop(timer);
        self.deadlines_ms.extend(deadline_ms.into().map(|deadline_ms| (timer, deadline_ms)));
    }

    /// Sets the deadline of `timer` unless it has one.
    pub fn set_if_stopped(&mut self, timer: T, deadline_ms: u64) {
        self.set(timer, self.get(timer).unwrap_or(deadline_ms));
    }

    /// Removes the deadline of `timer`.
    pub fn stop(&mut self, timer: T) {
        self.deadlines_ms.retain(|&(other, _)| other != timer);
    }

    /// Returns the deadline of `timer`, unless it is stopped.
    pub fn get(&self, timer: T) -> Option<u64> {
        self.deadlines_ms.iter().find(|&&(other, _)| other == timer).map(|&(_, it)| it)
    }

    /// Returns whether the deadline of `timer` is after `now_ms`.
    pub fn is_running(&self, timer: T, now_ms: u64) -> bool {
        self.get(timer).is_some_and(|deadline_ms| now_ms < deadline_ms)
    }

    /// Returns whether `timer` is set, and `now_ms` has reached its deadline.
    pub fn has_expired(&self, timer: T, now_ms: u64) -> bool {
        self.get(timer).is_some_and(|deadline_ms| now_ms >= deadline_ms)
    }

    /// Like [`Self::has_expired`], and stops an expired timer.
    pub fn take_expired(&mut self, timer: T, now_ms: u64) -> bool {
        let has_expired = self.has_expired(timer, now_ms);
        if has_expired {
            self.stop(timer);
        }
        has_expired
    }

    /// Returns the earliest deadline.
    pub fn next_timeout(&self) -> Option<u64> {
        self.deadlines_ms.iter().map(|&(_, deadline_ms)| deadline_ms).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_timer_expires_once_at_its_latest_deadline() {
        let mut timers = TimerTable::default();
        for (timer, deadline_ms) in [('a', 10), ('b', 20), ('a', 30)] {
            timers.set(timer, deadline_ms);
        }
        assert_eq!(timers.next_timeout(), Some(20));
        assert_eq!([19, 20].map(|now_ms| timers.is_running('b', now_ms)), [true, false]);
        assert_eq!(
            [19, 20, 21].map(|now_ms| timers.take_expired('b', now_ms)),
            [false, true, false]
        );
        assert_eq!(timers.next_timeout(), Some(30));
        timers.set('a', None);
        assert_eq!(timers.next_timeout(), None);
    }
}
