//! A replica's part in the acceptance of an advice.
//!
//! A position is accepted once a majority of the member's processes has durably granted it to one
//! request. The ledger must not learn the position, and the owner of a shard could not keep the
//! record: its successor would accept the position again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use curlew_messages::entry::Tag;
use curlew_messages::shards::ReplicaId;
use serde::{Deserialize, Serialize};

use super::message::{Denial, ReplicaMessage, Reply};
use crate::Gateway;

/// Whether a position was accepted before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presentation {
    /// It was not.
    First,
    /// It was, by a request with the same idempotency key.
    Retried,
    /// It was, by another request.
    Repeated,
    /// The log has lost acceptances, and this may be one of them.
    Unknown,
}

impl Presentation {
    /// Returns a log's answer to [`AdviceCommand::Grant`] with `key_tag`. `granted` has the key tag of
    /// the position's grant, if the log has one. `is_covered` is false if the log may have lost it.
    pub fn from_log(granted: Option<Option<Tag>>, key_tag: Option<Tag>, is_covered: bool) -> Self {
        match granted {
            Some(stored @ Some(_)) if stored == key_tag => Self::Retried,
            Some(_) => Self::Repeated,
            None if is_covered => Self::First,
            None => Self::Unknown,
        }
    }
}

/// An operation on the process's log of accepted advices. They must be applied in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdviceCommand {
    /// Durably marks the position with the tag of an idempotency key, unless the result is [`Presentation::Unknown`]. The result goes to
    /// [`Gateway::handle_advice_grant`].
    Grant(u64, Option<Tag>),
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

/// A coordinator and the number of one of its rounds.
type RoundId = (ReplicaId, u64);

/// The grants whose rounds have not ended.
#[derive(Default)]
pub(super) struct Grants {
    /// By position.
    open: BTreeMap<u64, (RoundId, GrantStatus)>,
    /// The position of each of those, unless it is abandoned.
    positions: BTreeMap<RoundId, u64>,
    commands: Vec<AdviceCommand>,
}

impl Grants {
    /// Returns `false` if another round has an open grant of `position`.
    pub(super) fn start_grant(
        &mut self,
        round: RoundId,
        position: u64,
        key_tag: Option<Tag>,
    ) -> bool {
        let is_free = !self.open.contains_key(&position);
        if is_free {
            self.open.insert(position, (round, GrantStatus::Writing));
            self.positions.insert(round, position);
            self.commands.push(AdviceCommand::Grant(position, key_tag));
        }
        is_free
    }

    /// Ends the grants of `rounds`. One that the coordinator may have received stays in the log, unless
    /// `is_aborted` states that the coordinator did not use it.
    pub(super) fn end_grants(&mut self, rounds: RangeInclusive<RoundId>, is_aborted: bool) {
        for (round, position) in self.positions.extract_if(rounds, |_, _| true) {
            if let Some((_, GrantStatus::Written)) = self.open.remove(&position) {
                self.commands.extend(is_aborted.then_some(AdviceCommand::Revoke(position)));
            } else {
                self.open.insert(position, (round, GrantStatus::Abandoned));
            }
        }
    }
}

/// Combines the results of `grants` among `replica_count` processes. Returns `None` if those that
/// were not asked could complete a majority.
pub(super) fn count_grants(grants: &[Presentation], replica_count: usize) -> Option<Presentation> {
    use Presentation::{First, Repeated, Retried, Unknown};

    let granted_count = grants.iter().filter(|it| matches!(it, First | Retried)).count();
    let (is_retried, is_repeated) = (grants.contains(&Retried), grants.contains(&Repeated));
    // A replay can mark a minority after the acceptance, which must not make a retry fail.
    if is_repeated && !is_retried {
        Some(Repeated)
    } else if granted_count > replica_count / 2 {
        Some(if is_retried { Retried } else { First })
    } else {
        let possible_count = granted_count + replica_count - grants.len();
        (possible_count <= replica_count / 2).then_some(if is_repeated {
            Repeated
        } else {
            Unknown
        })
    }
}

impl Gateway {
    /// Removes and returns the operations on the advice log.
    pub fn poll_advice_commands(&mut self) -> Vec<AdviceCommand> {
        std::mem::take(&mut self.replicas.grants.commands)
    }

    /// Handles the durable result of [`AdviceCommand::Grant`] of `position`.
    pub fn handle_advice_grant(&mut self, position: u64, presentation: Presentation) {
        let Grants { open, positions, commands } = &mut self.replicas.grants;
        let Some(((coordinator, round), status)) = open.remove(&position) else { return };
        let is_marked = presentation == Presentation::First;
        let result = if status == GrantStatus::Abandoned {
            commands.extend(is_marked.then_some(AdviceCommand::Revoke(position)));
            Err(Denial::Deferred)
        } else {
            if is_marked {
                open.insert(position, ((coordinator, round), GrantStatus::Written));
            } else {
                positions.remove(&(coordinator, round));
            }
            Ok(Reply::Granted(presentation))
        };
        self.send_to_replica(coordinator, ReplicaMessage::Reply { round, result });
    }
}
