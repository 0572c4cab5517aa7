//! Ends a view before Simplex's own timeouts would: at once if the ledger skips its leader, and otherwise
//! when its proposal is much later than the recent ones.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Scheduler;
use crate::LeaderSchedule;

/// A step of a view, and the [timeout](crate::ViewTimeouts) that ends the wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViewStep {
    /// The proposal, with the leader timeout.
    Proposal,
    /// The notarization, with the certification timeout.
    Certification,
}

/// What a node knows of the current epoch's views, beside its pacer.
#[derive(Default)]
pub(super) struct ViewExpiry {
    /// The node indices of the leaders that the ledger skips.
    skipped_leaders: BTreeSet<usize>,
    /// The latest view in which another node has voted to nullify.
    contested_view: u64,
    /// The latest step that this node has expired, with its view.
    expired: Option<(u64, ViewStep)>,
}

impl<C: AsRef<LeaderSchedule>> Scheduler<C> {
    /// Sets the node indices of the leaders that the ledger skips.
    pub fn set_skipped_leaders(&mut self, indices: BTreeSet<usize>) {
        self.expiry.skipped_leaders = indices;
    }

    /// Returns the indices of the nodes that this one finds slow.
    pub fn list_slow_leaders(&self) -> impl Iterator<Item = usize> {
        self.monitor.list_slow_nodes().filter(|&index| Some(index) != self.leaders().own_index)
    }

    /// Whether `view` is nullified without a proposal. All nodes take the skipped leaders from the ledger,
    /// since a few votes to nullify can spoil a view. After `f + 1` views without a finalization they skip none.
    pub fn is_skipped(&self, view: u64) -> bool {
        self.expiry.skipped_leaders.contains(&self.leaders().get_leader_index(view))
            && view <= self.pacer.finalized_view + self.leaders().fault_tolerance() as u64 + 1
    }

    /// Handles another node's vote to nullify `view`. Returns whether the driver must poll.
    pub fn handle_nullify_vote(&mut self, view: u64) -> bool {
        view == self.pacer.get_view()
            && std::mem::replace(&mut self.expiry.contested_view, view) != view
    }

    /// Returns how late the proposal of `view` is at `now`, if its leader owes it.
    pub(super) fn compute_lateness(&self, view: u64, now: Instant) -> Option<Duration> {
        Some(now.saturating_duration_since(self.get_expected_arrival(view)?))
    }

    /// Returns when the proposal of `view` should arrive, if the view has none and its leader owes it.
    fn get_expected_arrival(&self, view: u64) -> Option<Instant> {
        let busy_since = self.monitor.busy_since?;
        let mut sending_time = self.pacer.get_due_time(true).max(busy_since);
        if view == self.pacer.get_view() {
            sending_time = sending_time.max(self.pacer.view_entered_at);
        }
        (view == self.pacer.get_next_view() && !self.is_skipped(view))
            .then(|| sending_time + self.get_proposal_delay(view))
    }

    /// Returns the step that the current view waits for, and when this node stops waiting for it.
    pub fn poll_view_deadline(&mut self, now: Instant) -> Option<(ViewStep, Instant)> {
        let view = self.pacer.get_view();
        let (step, expected) = if view < self.pacer.get_next_view() {
            // If some nodes have nullified and the others have notarized, neither may have a quorum.
            let expected = self.pacer.get_proposal_time() + self.pacer.round_trip;
            (ViewStep::Certification, (self.expiry.contested_view == view).then_some(expected)?)
        } else if self.is_skipped(view) {
            return Some((ViewStep::Proposal, now));
        } else {
            // A leader that has not proposed tells the others by its vote.
            (ViewStep::Proposal, self.get_expected_arrival(view)?)
        };
        let deadline = self.monitor.poll_deadline(view, expected, now)?;
        (!self.pacer.has_lengthened_timeouts()).then_some((step, deadline))
    }

    /// Returns the step that expires at `now`, or else when to call again.
    pub(super) fn poll_expiry(&mut self, now: Instant) -> (Option<ViewStep>, Option<Instant>) {
        let Some((step, deadline)) = self.poll_view_deadline(now) else { return (None, None) };
        let current = Some((self.pacer.get_view(), step));
        if now < deadline || self.expiry.expired >= current {
            return (None, Some(deadline));
        }
        self.expiry.expired = current;
        (Some(step), None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Entry, EntrySource};

    const INTERVAL: Duration = Duration::from_millis(40);
    /// The timeout after timely views.
    const TIMEOUT: Duration = Duration::from_millis(30);

    /// Node 0 of 12, and the time of the latest proposal.
    struct Node(Scheduler<LeaderSchedule>, Instant);

    impl Node {
        /// Returns the node after 50 busy views, of which every fourth was `lateness` late.
        fn start(lateness: Duration) -> Self {
            let leaders =
                LeaderSchedule { epoch: 0, node_indices: (0..12).collect(), own_index: Some(0) };
            let now = Instant::now();
            let mut node = Self(Scheduler::new(Arc::new(leaders), INTERVAL, now), now);
            for view in 1..=50 {
                node.submit_entries(5);
                node.1 += INTERVAL + if view % 4 == 0 { lateness } else { Duration::ZERO };
                node.0.handle_proposal(view, &[], 0, node.1);
                node.0.handle_finalization(view, node.1);
            }
            node
        }

        fn submit_entries(&mut self, client_count: u32) {
            for client in 0..client_count {
                let source = EntrySource {
                    client,
                    max_waiting_bytes: 1 << 20,
                    is_broadcast: true,
                    expires_in_stall: false,
                };
                let entry = Entry::new(format!("{client} {:?}", self.1).into());
                self.0.submit_entry(entry, Some(source), self.1).unwrap();
            }
        }

        /// Polls every millisecond, and returns the first step that expires, with the time until then.
        fn wait_for_expiry(&mut self) -> Option<(ViewStep, Duration)> {
            (0..190).map(Duration::from_millis).find_map(|elapsed| {
                Some((self.0.poll_actions(self.1 + elapsed).expired_step?, elapsed))
            })
        }
    }

    #[test]
    fn overdue_proposal_expires_early_unless_late_ones_are_common() {
        for (lateness_ms, expected) in
            [(0, Some((ViewStep::Proposal, INTERVAL + TIMEOUT))), (40, None)]
        {
            let mut node = Node::start(Duration::from_millis(lateness_ms));
            node.submit_entries(5);
            assert_eq!(node.wait_for_expiry(), expected);
        }
    }

    #[test]
    fn four_clients_that_hide_their_entries_from_the_leader_neither_expire_nor_frame_it() {
        let mut node = Node::start(Duration::ZERO);
        for view in 51..120 {
            node.submit_entries(4);
            assert_eq!(node.wait_for_expiry(), None);
            node.1 += Duration::from_millis(190);
            node.0.handle_proposal(view, &[], 0, node.1);
            node.0.handle_finalization(view, node.1);
        }
        assert_eq!(node.0.list_slow_leaders().count(), 0);
    }

    #[test]
    fn votes_to_nullify_do_not_shorten_the_wait_for_a_proposal() {
        for (client_count, expected) in
            [(1, None), (5, Some((ViewStep::Proposal, INTERVAL + TIMEOUT)))]
        {
            let mut node = Node::start(Duration::ZERO);
            node.submit_entries(client_count);
            node.0.handle_nullify_vote(51);
            assert_eq!(node.wait_for_expiry(), expected);
        }
    }

    #[test]
    fn overdue_notarization_expires_only_after_a_vote_to_nullify() {
        let mut node = Node::start(Duration::ZERO);
        node.0.handle_proposal(51, &[], 0, node.1);
        assert_eq!(node.wait_for_expiry(), None);
        node.0.handle_nullify_vote(51);
        assert_eq!(node.wait_for_expiry(), Some((ViewStep::Certification, TIMEOUT)));
    }

    #[test]
    fn node_that_was_paused_past_the_deadline_waits_again() {
        let mut node = Node::start(Duration::ZERO);
        node.submit_entries(5);
        node.1 += Duration::from_millis(100);
        assert_eq!(node.wait_for_expiry(), Some((ViewStep::Proposal, TIMEOUT)));
    }

    #[test]
    fn two_failed_views_leave_only_the_timeouts_of_simplex() {
        let mut node = Node::start(Duration::ZERO);
        node.submit_entries(5);
        for view in 51..53 {
            let (_, elapsed) = node.wait_for_expiry().unwrap();
            node.1 += elapsed;
            node.0.handle_nullification(view, node.1);
        }
        assert_eq!(node.wait_for_expiry(), None);
    }

    #[test]
    fn skipped_leaders_are_ignored_after_four_views_without_a_finalization() {
        let mut node = Node::start(Duration::ZERO);
        node.0.set_skipped_leaders([3, 6, 7].into());
        assert_eq!(node.wait_for_expiry(), Some((ViewStep::Proposal, Duration::ZERO)));
        assert_eq!(Vec::from_iter((51..70).filter(|&view| node.0.is_skipped(view))), [51, 54]);
    }
}
