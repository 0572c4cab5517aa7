//! A member's state in a version 1 snapshot.

use std::collections::BTreeSet;

use curlew_messages::shards::ShardSet;
use serde::Deserialize;

use super::Sequences;

#[derive(Deserialize)]
pub(crate) struct MemberState {
    session: u64,
    sequence_floor: u64,
    ordered_sequences: BTreeSet<u64>,
    undecided_count: usize,
    window: usize,
}

impl From<MemberState> for super::MemberState {
    fn from(old: MemberState) -> Self {
        let (undecided_count, window) = (old.undecided_count, old.window);
        let mut state = Self { undecided_count, window, ..Self::default() };
        if old.session > 0 {
            let sequences = Sequences { floor: old.sequence_floor, ordered: old.ordered_sequences };
            state.sessions.open_session(old.session, ShardSet::ALL, sequences);
        }
        state
    }
}
