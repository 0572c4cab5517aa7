//! Which submissions of a member the ledger admits: its session, sequence numbers and throttle.

pub(crate) mod version_1;

use std::collections::BTreeSet;

use curlew_messages::entry::{MAX_SUBMISSION_SIZE, Submission};
use serde::{Deserialize, Serialize};

/// The bounds of a member's window of undecided transactions.
const MIN_WINDOW: usize = 256;
const MAX_WINDOW: usize = 65_536;
/// An abandoned draw shrinks the window by as much as this many acceptances grow it.
const ABANDONMENT_COST: usize = 16;
/// The most ordered sequence numbers remembered above a member's floor.
const MAX_SEQUENCE_COUNT: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MemberState {
    /// 0 before the first session.
    session: u64,
    sequence_floor: u64,
    ordered_sequences: BTreeSet<u64>,
    undecided_count: usize,
    /// A refusal takes the whole acceptance timeout, so a small window limits how many committees a
    /// member can discard per second.
    window: usize,
}

impl Default for MemberState {
    fn default() -> Self {
        Self {
            session: 0,
            sequence_floor: 0,
            ordered_sequences: BTreeSet::new(),
            undecided_count: 0,
            window: MAX_WINDOW,
        }
    }
}

impl MemberState {
    /// Begins `session` if it is newer than the current one, and returns whether it did.
    pub(crate) fn open_session(&mut self, session: u64) -> bool {
        let is_newer = session > self.session;
        if is_newer {
            (self.session, self.sequence_floor) = (session, 0);
            self.ordered_sequences.clear();
        }
        is_newer
    }

    /// Returns whether to order `submission`. A throttled one can be sent again unchanged.
    pub(crate) fn admit(&mut self, submission: &Submission) -> bool {
        if self.session == 0 || submission.session != self.session {
            return false;
        }
        if submission.sequence_floor > self.sequence_floor {
            self.sequence_floor = submission.sequence_floor;
            self.ordered_sequences = self.ordered_sequences.split_off(&self.sequence_floor);
        }
        // The floor's own submission always fits, so a full set cannot block the floor's advance.
        let has_sequence_capacity = self.ordered_sequences.len() < MAX_SEQUENCE_COUNT
            || submission.sequence == self.sequence_floor;
        let is_admitted = (1..=MAX_SUBMISSION_SIZE).contains(&submission.records.len())
            && submission.sequence >= self.sequence_floor
            && self.undecided_count < self.window
            && has_sequence_capacity
            && self.ordered_sequences.insert(submission.sequence);
        if is_admitted {
            self.undecided_count += submission.records.len();
        }
        is_admitted
    }

    pub(crate) fn record_acceptances(&mut self, accepted_count: usize) {
        self.undecided_count -= accepted_count;
        self.window = (self.window + accepted_count).min(MAX_WINDOW);
    }

    pub(crate) fn record_refusals(&mut self, refused_count: usize, abandoned_count: usize) {
        self.undecided_count -= refused_count;
        self.record_abandonments(abandoned_count);
    }

    /// An ill-formed transaction counts too: it discards a draw as well as withheld shares do.
    pub(crate) fn record_abandonments(&mut self, abandoned_count: usize) {
        self.window =
            self.window.saturating_sub(ABANDONMENT_COST * abandoned_count).max(MIN_WINDOW);
    }
}
