//! Measures how late the proposals are, and skips the leaders that are disconnected or that the ledger
//! has found slow.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Scheduler;
use crate::{LeaderSchedule, ViewTimeouts};

impl<C: AsRef<LeaderSchedule>> Scheduler<C> {
    /// Sets the node indices of the leaders that the ledger skips.
    pub fn set_skipped_leaders(&mut self, indices: BTreeSet<usize>) {
        self.skipped_leaders = indices;
    }

    /// Returns the indices of the nodes that this one finds slow.
    pub fn list_slow_leaders(&self) -> impl Iterator<Item = usize> {
        self.monitor.list_slow_nodes().filter(|&index| Some(index) != self.leaders().own_index)
    }

    /// Handles the end of the connection to the node at `index`, through which its proposals arrive. Its views
    /// are skipped until Simplex does so for its inactivity.
    pub fn handle_disconnection(&mut self, index: usize, now: Instant) {
        let duration = ViewTimeouts::new(self.pacer.min_interval).inactivity;
        self.disconnected_until.insert(index, now + duration);
    }

    /// Whether `view` is nullified without a proposal. All nodes take the slow leaders from the ledger,
    /// since a few votes to nullify can spoil a view. After `f + 1` views without a finalization they skip none.
    pub fn is_skipped(&self, view: u64) -> bool {
        let index = self.leaders().get_leader_index(view);
        // With more than f failed connections, the fault is this node's.
        let is_disconnected = self.disconnected_until.contains_key(&index)
            && self.disconnected_until.len() <= self.leaders().fault_tolerance();
        (self.skipped_leaders.contains(&index) || is_disconnected)
            && view <= self.pacer.finalized_view + self.leaders().fault_tolerance() as u64 + 1
    }

    /// Returns how late the proposal of `view` is at `now`, if the view has none and its leader owes it.
    pub(super) fn compute_lateness(&self, view: u64, now: Instant) -> Option<Duration> {
        let mut sending_time = self.pacer.get_due_time(true).max(self.monitor.busy_since?);
        if view == self.pacer.get_view() {
            sending_time = sending_time.max(self.pacer.view_entered_at);
        }
        (view == self.pacer.get_next_view() && !self.is_skipped(view))
            .then(|| now.saturating_duration_since(sending_time + self.get_proposal_delay(view)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Entry, EntrySource};

    const INTERVAL: Duration = Duration::from_millis(40);

    /// Returns node 0 of 12 after 50 views, and the time. `client_count` clients have an entry for each
    /// view, and the proposals of `late_leaders` are 100 ms late.
    fn run_views(
        client_count: u32,
        late_leaders: &[usize],
    ) -> (Scheduler<LeaderSchedule>, Instant) {
        let leaders =
            LeaderSchedule { epoch: 0, node_indices: (0..12).collect(), own_index: Some(0) };
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(Arc::new(leaders), INTERVAL, now);
        for view in 1..=50 {
            for client in 0..client_count {
                let source = EntrySource {
                    client,
                    max_waiting_bytes: 1 << 20,
                    is_broadcast: true,
                    expires_in_stall: false,
                };
                let entry = Entry::new(format!("{client} {view}").into());
                scheduler.submit_entry(entry, Some(source), now).unwrap();
            }
            let is_late = late_leaders.contains(&scheduler.leaders().get_leader_index(view));
            now += INTERVAL + Duration::from_millis(if is_late { 100 } else { 0 });
            scheduler.handle_proposal(view, &[], 0, now);
            scheduler.handle_finalization(view, now);
        }
        (scheduler, now)
    }

    #[test]
    fn four_clients_that_hide_their_entries_from_a_leader_cannot_frame_it() {
        for (client_count, expected) in [(4, &[][..]), (5, &[7])] {
            assert_eq!(
                Vec::from_iter(run_views(client_count, &[7]).0.list_slow_leaders()),
                expected
            );
        }
    }

    #[test]
    fn leaders_that_are_all_late_are_not_slow() {
        assert_eq!(run_views(5, &Vec::from_iter(0..12)).0.list_slow_leaders().count(), 0);
    }

    #[test]
    fn small_entry_goes_to_the_next_two_leaders_only_under_load() {
        for (client_count, length, expected) in
            [(5, 100, &[53, 51][..]), (5, 5000, &[51]), (1, 100, &[51])]
        {
            let (mut scheduler, now) = run_views(client_count, &[]);
            scheduler.set_skipped_leaders([4].into());
            scheduler.submit_entry(Entry::new(vec![0; length].into()), None, now).unwrap();
            let forwards = scheduler.poll_actions(now).forwards;
            assert_eq!(Vec::from_iter(forwards.iter().map(|(_, forward)| forward.view)), expected);
        }
    }

    #[test]
    fn disconnected_leader_is_skipped_until_it_counts_as_inactive() {
        for (elapsed_ms, is_expected) in [(349, true), (350, false)] {
            let (mut scheduler, now) = run_views(5, &[]);
            scheduler.handle_disconnection(3, now);
            let actions = scheduler.poll_actions(now + Duration::from_millis(elapsed_ms));
            assert_eq!(actions.skips_leader, is_expected);
        }
    }

    #[test]
    fn node_that_loses_more_than_three_connections_skips_no_leader() {
        for (last_index, is_expected) in [(5, true), (6, false)] {
            let (mut scheduler, now) = run_views(5, &[]);
            (3..=last_index).for_each(|index| scheduler.handle_disconnection(index, now));
            assert_eq!(scheduler.poll_actions(now).skips_leader, is_expected);
        }
    }

    #[test]
    fn disconnection_after_the_proposal_skips_nothing() {
        let (mut scheduler, now) = run_views(5, &[]);
        scheduler.handle_proposal(51, &[], 0, now);
        scheduler.handle_disconnection(3, now);
        assert!(!scheduler.poll_actions(now).skips_leader);
    }

    #[test]
    fn skipped_leaders_are_ignored_after_four_views_without_a_finalization() {
        let (mut scheduler, now) = run_views(5, &[]);
        assert!(!scheduler.poll_actions(now).skips_leader);
        scheduler.set_skipped_leaders([3, 6, 7].into());
        assert!(scheduler.poll_actions(now).skips_leader);
        assert_eq!(Vec::from_iter((51..70).filter(|&view| scheduler.is_skipped(view))), [51, 54]);
    }
}
