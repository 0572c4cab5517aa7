//! A member's state in a version 1 snapshot.

use std::collections::BTreeSet;

use serde::Deserialize;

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
        Self {
            session: old.session,
            sequence_floor: old.sequence_floor,
            ordered_sequences: old.ordered_sequences,
            undecided_count: old.undecided_count,
            window: old.window,
        }
    }
}
