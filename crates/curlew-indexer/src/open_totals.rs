//! The rows in which the auditors hold the totals of the member's open groups. All of it is public.

use std::io;
use std::ops::Range;

use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::{CheckpointEvent, FlowCount, Start};
use curlew_messages::maintenance::day::Group;
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Table};

pub(crate) const KEY: &[u8] = b"open-totals";

/// The row with the totals of one group.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenGroup {
    /// The group.
    pub group: Group,
    /// The position of the row.
    pub position: u64,
    /// The flows whose sum it is, by ascending width, or `None` if one of them is written off.
    pub flow_counts: Option<Vec<FlowCount>>,
}

/// The member's part of one checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenCheckpoint {
    number: u64,
    /// The totals have the transactions below this position.
    pub end_position: u64,
    /// By ascending position.
    pub groups: Vec<OpenGroup>,
    /// The auditors that stored the rows.
    pub voters: Vec<AuditorId>,
}

impl OpenCheckpoint {
    fn from_start(Start { plan, first_total, .. }: &Start, member: MemberId) -> Self {
        let groups = (plan.payments.iter().zip(&plan.payment_counts))
            .filter(|(group, _)| Some(group.date) != plan.closed_date)
            .zip(*first_total..)
            .filter(|((group, _), _)| group.member == member)
            .map(|((&group, counts), position)| {
                let flow_counts = (!plan.is_written_off(group)).then(|| counts.clone());
                OpenGroup { group, position, flow_counts }
            });
        let (number, end_position) = (plan.checkpoint, plan.positions.end);
        Self { number, end_position, groups: groups.collect(), voters: Vec::new() }
    }

    /// Returns the smallest range with the rows of all groups.
    pub fn get_rows(&self) -> Option<Range<u64>> {
        Some(self.groups.first()?.position..self.groups.last()?.position + 1)
    }
}

/// One row of a gateway's index.
#[derive(Default, Serialize, Deserialize)]
pub struct OpenTotals {
    started: Option<OpenCheckpoint>,
    /// The latest stored checkpoint, if the gateway has seen its start.
    pub stored: Option<OpenCheckpoint>,
}

impl Stored<'_> for OpenTotals {
    const FORMAT_VERSION: u8 = 1;
}

impl OpenTotals {
    /// Reads what earlier processes have stored in `index`.
    pub fn load(index: &Index) -> io::Result<Self> {
        Ok(index.get_row(Table::Progress, KEY)?.unwrap_or_default())
    }

    /// Applies `event` for `member`, and returns whether it has changed the row.
    pub fn apply_event(&mut self, member: MemberId, event: &MaintenanceEvent) -> bool {
        match event {
            MaintenanceEvent::Checkpoint(
                _,
                CheckpointEvent::Started(start) | CheckpointEvent::StartedWithDisputes(start, _),
            ) => self.started = Some(OpenCheckpoint::from_start(start, member)),
            MaintenanceEvent::Checkpointed(completion) if !completion.is_partial() => {
                let started =
                    self.started.take().filter(|it| it.number == completion.report.checkpoint);
                let voters = completion.votes.iter().map(|vote| vote.auditor).collect();
                self.stored = started.map(|it| OpenCheckpoint { voters, ..it });
            }
            _ => return false,
        }
        true
    }
}
