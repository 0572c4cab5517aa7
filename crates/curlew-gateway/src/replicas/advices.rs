//! A replica's part in the acceptance of an advice.
//!
//! A position is accepted once a majority of the member's processes has durably granted it to one
//! request. The ledger must not learn the position, and the owner of a shard could not keep the
//! record: its successor would accept the position again.

use std::collections::BTreeMap;

use curlew_messages::shards::ReplicaId;
use serde::{Deserialize, Serialize};

use super::message::{Denial, ReplicaMessage, Reply};
use crate::Gateway;

/// Whether a position was accepted before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presentation {
    /// It was not.
    First,
    /// It was.
    Repeated,
    /// The log has lost acceptances, and this may be one of them.
    Unknown,
}

/// An operation on the process's log of accepted advices. They must be applied in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdviceCommand {
    /// Durably marks the position, unless the result is [`Presentation::Unknown`]. The result goes to
    /// [`Gateway::handle_advice_grant`].
    Grant(u64),
    /// Removes the mark of a position that was granted to a request that has failed.
    Revoke(u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum GrantStatus {
    Writing,
    /// The round has ended without an acceptance before the write has.
    Abandoned,
    Written,
}

/// The grants whose rounds have not ended.
#[derive(Default)]
pub(super) struct Grants {
    /// By position, the coordinator and the round.
    open: BTreeMap<u64, ((ReplicaId, u64), GrantStatus)>,
    commands: Vec<AdviceCommand>,
}

impl Grants {
    /// Returns `false` if another round has an open grant of `position`.
    pub(super) fn start_grant(&mut self, round: (ReplicaId, u64), position: u64) -> bool {
        let is_free = !self.open.contains_key(&position);
        if is_free {
            self.open.insert(position, (round, GrantStatus::Writing));
            self.commands.push(AdviceCommand::Grant(position));
        }
        is_free
    }

    /// Ends the grants of the rounds that `is_selected`. One that the coordinator may have received
    /// stays in the log, unless `is_aborted` states that the coordinator did not use it.
    pub(super) fn end_grants(
        &mut self,
        is_selected: impl Fn((ReplicaId, u64)) -> bool,
        is_aborted: bool,
    ) {
        self.open.retain(|&position, (round, status)| match *status {
            _ if !is_selected(*round) => true,
            GrantStatus::Written => {
                self.commands.extend(is_aborted.then_some(AdviceCommand::Revoke(position)));
                false
            }
            _ => {
                *status = GrantStatus::Abandoned;
                true
            }
        });
    }
}

/// Combines the results of `grants` among `replica_count` processes. Returns `None` if those that
/// were not asked could complete a majority.
pub(super) fn count_grants(grants: &[Presentation], replica_count: usize) -> Option<Presentation> {
    let first_count = grants.iter().filter(|&&it| it == Presentation::First).count();
    if grants.contains(&Presentation::Repeated) {
        Some(Presentation::Repeated)
    } else if first_count > replica_count / 2 {
        Some(Presentation::First)
    } else {
        let possible_count = first_count + replica_count - grants.len();
        (possible_count <= replica_count / 2).then_some(Presentation::Unknown)
    }
}

impl Gateway {
    /// Removes and returns the operations on the advice log.
    pub fn poll_advice_commands(&mut self) -> Vec<AdviceCommand> {
        std::mem::take(&mut self.replicas.grants.commands)
    }

    /// Handles the durable result of [`AdviceCommand::Grant`] of `position`.
    pub fn handle_advice_grant(&mut self, position: u64, presentation: Presentation) {
        let Grants { open, commands } = &mut self.replicas.grants;
        let Some(((coordinator, round), status)) = open.remove(&position) else { return };
        let is_marked = presentation == Presentation::First;
        let result = if status == GrantStatus::Abandoned {
            commands.extend(is_marked.then_some(AdviceCommand::Revoke(position)));
            Err(Denial::Deferred)
        } else {
            let grant = ((coordinator, round), GrantStatus::Written);
            open.extend(is_marked.then_some((position, grant)));
            Ok(Reply::Granted(presentation))
        };
        self.send_to_replica(coordinator, ReplicaMessage::Reply { round, result });
    }
}
