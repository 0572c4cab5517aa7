//! Reads a version 1 snapshot, which release 0.1.0 wrote.
//!
//! Each part of the state has a module `version_1` with its fields in that release and their
//! conversion. A field has the current type as long as that type's encoding is unchanged; before
//! changing the type, copy it into the module. Only an idle state is read, so work in progress other
//! than a re-audit, a failing checkpoint, a closed batch and what waits for those is [`Unfinished`],
//! and its types change freely.
//!
//! Nodes can start from different snapshots, so a conversion must commute with the execution of idle
//! blocks. It must not record the snapshot's height or time.

use std::collections::BTreeMap;

use curlew_messages::codec::Unfinished;
use curlew_messages::roster::RosterChanges;
use serde::Deserialize;

use crate::batch::version_1::OpenBatch;
use crate::clock::{Clock, Instant};
use crate::governance::version_1::Governance;
use crate::maintenance::version_1::Maintenance;
use crate::member::version_1::MemberState;
use crate::suspension::version_1::Suspensions;

#[derive(Deserialize)]
pub(crate) struct State {
    now: Instant,
    clock: Clock,
    next_position: u64,
    proposals: BTreeMap<u16, Instant>,
    members: Vec<MemberState>,
    batches: BTreeMap<u64, OpenBatch>,
    _unclosed: Vec<Unfinished>,
    governance: Governance,
    suspensions: Suspensions,
    roster_changes: RosterChanges,
    maintenance: Maintenance,
}

impl From<State> for crate::State {
    fn from(old: State) -> Self {
        Self {
            voids: Default::default(),
            now: old.now,
            clock: old.clock,
            next_position: old.next_position,
            proposals: old.proposals,
            timers: Default::default(),
            members: old.members.into_iter().map(Into::into).collect(),
            batches: old
                .batches
                .into_iter()
                .map(|(position, batch)| (position, batch.into()))
                .collect(),
            unclosed: Default::default(),
            governance: old.governance.into(),
            suspensions: old.suspensions.into(),
            roster_changes: old.roster_changes,
            is_epoch_request_due: false,
            outdated_epoch: 0,
            segments: Default::default(),
            share_counts: Default::default(),
            #[cfg(feature = "next-protocol")]
            batch_count: 0,
            maintenance: old.maintenance.into(),
        }
    }
}
