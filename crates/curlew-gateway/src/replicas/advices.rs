//! A replica's part in the acceptance of an advice.
//!
//! A position is accepted once a majority of the member's processes has durably granted it to one
//! request. The ledger must not learn the position, and the owner of a shard could not keep the
//! record: its successor would accept the position again.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;

use curlew_messages::shards::ReplicaId;

use super::ReplicaContext;
use super::message::{Denial, ReplicaMessage, Reply};
use crate::advice_log::{AdviceCommand, AdviceResult, Presentation, SealedTransaction};

#[derive(Clone, Copy, PartialEq, Eq)]
enum GrantStatus {
    Reading,
    /// The round has ended before the read has.
    Cancelled,
    Writing,
    /// The round has ended without an acceptance before the write has.
    Abandoned,
    Written,
    /// The log has the unconfirmed mark of an earlier round with the same key.
    Inherited,
}

/// How a round has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RoundOutcome {
    Accepted,
    /// The coordinator did not use the grant.
    Aborted,
    /// The link to the coordinator has failed.
    Unknown,
}

/// A coordinator and the number of one of its rounds.
type RoundId = (ReplicaId, u64);

/// The grants whose rounds have not ended.
#[derive(Default)]
pub(super) struct Grants {
    /// By position.
    open: BTreeMap<u64, (RoundId, GrantStatus)>,
    /// By position, the command that starts when the open grant ends.
    queued: BTreeMap<u64, (RoundId, AdviceCommand)>,
    /// The position of each open or queued one, unless its round has ended.
    positions: BTreeMap<RoundId, u64>,
    commands: Vec<AdviceCommand>,
}

impl Grants {
    /// Starts or queues the `command` of `round` for `position`, and returns a round that must be deferred.
    ///
    /// This is wait-die: a round waits only for a greater one, or for the disk. So no two rounds wait for
    /// each other, and the least one is never deferred, however long a write takes.
    pub(super) fn add_command(
        &mut self,
        round: RoundId,
        position: u64,
        command: AdviceCommand,
    ) -> Option<RoundId> {
        let holder =
            self.open.get(&position).map(|it| it.0).filter(|it| self.positions.contains_key(it));
        let waiter = self.queued.get(&position).map(|it| it.0);
        if holder.into_iter().chain(waiter).any(|other| other <= round) {
            return Some(round);
        }
        self.queued.insert(position, (round, command));
        self.positions.insert(round, position);
        self.start_queued(position);
        waiter.inspect(|waiter| _ = self.positions.remove(waiter))
    }

    /// Starts the queued command of `position`, unless that has an open grant.
    fn start_queued(&mut self, position: u64) {
        if let Entry::Vacant(entry) = self.open.entry(position)
            && let Some((round, command)) = self.queued.remove(&position)
        {
            let is_read = matches!(command, AdviceCommand::Find(_));
            entry
                .insert((round, if is_read { GrantStatus::Reading } else { GrantStatus::Writing }));
            self.commands.push(command);
        }
    }

    /// Ends the grants of `rounds`. One that the coordinator may have used stays in the log.
    pub(super) fn end_grants(&mut self, rounds: RangeInclusive<RoundId>, outcome: RoundOutcome) {
        for (round, position) in Vec::from_iter(self.positions.extract_if(rounds, |_, _| true)) {
            if self.queued.get(&position).is_some_and(|&(waiter, _)| waiter == round) {
                self.queued.remove(&position);
                continue;
            }
            match (self.open.remove(&position).map(|(_, status)| status), outcome) {
                (Some(GrantStatus::Writing), _) => {
                    self.open.insert(position, (round, GrantStatus::Abandoned));
                }
                (Some(GrantStatus::Reading), _) => {
                    self.open.insert(position, (round, GrantStatus::Cancelled));
                }
                (_, RoundOutcome::Accepted) => self.commands.push(AdviceCommand::Confirm(position)),
                (Some(GrantStatus::Written), RoundOutcome::Aborted) => {
                    self.commands.push(AdviceCommand::Revoke(position));
                }
                _ => {}
            }
            self.start_queued(position);
        }
    }
}

/// Combines the results of `grants` among `replica_count` processes. Returns `None` if those that
/// gave none could complete a majority.
pub(super) fn count_grants(grants: &[Presentation], replica_count: usize) -> Option<Presentation> {
    use Presentation::{
        Contested, First, Repeated, Restored, Retried, Unavailable, Unconfirmed, Uninvolved,
        Unknown,
    };

    let count = |expected| grants.iter().filter(|&&it| it == expected).count();
    let absent_count = replica_count - grants.len() + count(Unavailable);
    let own_count = count(Retried) + count(Unconfirmed);
    // A confirmed mark stands in for the processes that cannot know the key. Release 0.2.0 also left
    // the marks of replays, which read as confirmed.
    let is_confirmed = count(Retried) > count(Repeated);
    let keyless_count = if is_confirmed { count(Restored) } else { 0 };
    let granted_count = count(First) + own_count + keyless_count;
    let is_eligible = own_count > 0 || count(Repeated) + count(Restored) == 0;
    // Exactly half of the earlier processes suffice only if none is absent, or both halves could answer.
    let excludes_other_majority =
        2 * granted_count + usize::from(absent_count == 0) > replica_count - count(Uninvolved);
    if is_eligible && granted_count > replica_count / 2 {
        Some(if own_count > 0 { Retried } else { First })
    } else if is_confirmed && excludes_other_majority {
        Some(Retried)
    } else if is_eligible && granted_count + absent_count > replica_count / 2 {
        None
    } else if count(Repeated) > 0
        || count(Restored) > 0 && absent_count == 0
        || 2 * count(Contested) >= replica_count
    {
        Some(Repeated)
    } else {
        Some(Unknown)
    }
}

/// Combines the `results` of [`AdviceCommand::Find`] among `replica_count` processes. Returns `None` if
/// only those that gave none can have the transaction of an accepted advice.
pub(super) fn select_transaction(
    results: &[AdviceResult],
    replica_count: usize,
) -> Option<Option<SealedTransaction>> {
    let count = |expected| results.iter().filter(|it| it.presentation == expected).count();
    let transaction = results.iter().find_map(|result| result.transaction);
    let is_complete = results.len() - count(Presentation::Unavailable) == replica_count;
    (transaction.is_some() || is_complete || count(Presentation::First) > replica_count / 2)
        .then_some(transaction)
}

impl ReplicaContext<'_> {
    pub(super) fn start_advice_command(
        &mut self,
        round: RoundId,
        position: u64,
        command: AdviceCommand,
    ) {
        if let Some((coordinator, round)) =
            self.replicas.grants.add_command(round, position, command)
        {
            self.send_to_replica(
                coordinator,
                ReplicaMessage::Reply { round, result: Err(Denial::Deferred) },
            );
        }
    }

    pub(crate) fn poll_advice_commands(&mut self) -> Vec<AdviceCommand> {
        std::mem::take(&mut self.replicas.grants.commands)
    }

    pub(crate) fn handle_advice_result(&mut self, result: AdviceResult) {
        let Grants { open, positions, commands, .. } = &mut self.replicas.grants;
        let AdviceResult { position, presentation, .. } = result;
        let Some((round_id @ (coordinator, round), status)) = open.remove(&position) else {
            return;
        };
        match (status, presentation) {
            (GrantStatus::Writing, Presentation::First) => {
                open.insert(position, (round_id, GrantStatus::Written));
            }
            (GrantStatus::Writing, Presentation::Unconfirmed) => {
                open.insert(position, (round_id, GrantStatus::Inherited));
            }
            (GrantStatus::Writing | GrantStatus::Reading, _) => drop(positions.remove(&round_id)),
            (GrantStatus::Abandoned, Presentation::First) => {
                commands.push(AdviceCommand::Revoke(position));
            }
            _ => {}
        }
        self.replicas.grants.start_queued(position);
        let result = match status {
            GrantStatus::Abandoned | GrantStatus::Cancelled => Err(Denial::Deferred),
            _ if self.ledger.ownership.has_outdated_count
                && matches!(presentation, Presentation::First | Presentation::Unconfirmed) =>
            {
                Ok(Reply::Advice(AdviceResult { presentation: Presentation::Unknown, ..result }))
            }
            _ => Ok(Reply::Advice(result)),
        };
        self.send_to_replica(coordinator, ReplicaMessage::Reply { round, result });
    }
}

#[cfg(test)]
mod tests {
    use super::Presentation::*;
    use super::*;

    #[test]
    fn least_round_waits_for_an_open_grant_and_greater_ones_are_deferred() {
        let (mut grants, command) = (Grants::default(), AdviceCommand::Grant(7, None, None));
        let [first, second, third] = [0, 1, 2].map(|index| (ReplicaId(index), 0));
        for (round, expected) in
            [(third, None), (second, None), (first, Some(second)), (second, Some(second))]
        {
            assert_eq!(grants.add_command(round, 7, command), expected);
        }
        // The retry of an aborted round waits for that round's write.
        grants.end_grants(first..=third, RoundOutcome::Aborted);
        assert_eq!(grants.add_command((third.0, 1), 7, command), None);
        assert_eq!(grants.commands, [command]);
    }

    #[test]
    fn restored_marks_support_only_the_key_that_accepted_the_position() {
        for (grants, expected) in [
            (&[Retried, Restored, Restored][..], Retried),
            (&[Retried, Restored], Retried),
            (&[Repeated, Restored, Restored], Repeated),
            (&[Unconfirmed, Restored, Restored], Repeated),
            (&[Retried, Repeated, Restored], Repeated),
            (&[First, First, Restored], Repeated),
            // The absent process may have the request's key.
            (&[Restored, Restored], Unknown),
            (&[Restored, Restored, Unavailable], Unknown),
        ] {
            assert_eq!(count_grants(grants, 3), Some(expected), "{grants:?}");
        }
    }

    #[test]
    fn mark_of_a_failed_request_in_a_minority_decides_nothing() {
        for (grants, expected) in [
            (&[Contested, First, First][..], Some(First)),
            (&[Contested, Retried, Retried], Some(Retried)),
            (&[Repeated, Retried, Retried], Some(Retried)),
            (&[Unconfirmed, Repeated, Repeated], Some(Repeated)),
            (&[First, Contested, Contested], Some(Repeated)),
            // The third process decides.
            (&[Contested, First], None),
            (&[Contested, Retried], None),
            (&[Unconfirmed, Repeated], None),
        ] {
            assert_eq!(count_grants(grants, 3), expected, "{grants:?}");
        }
    }

    #[test]
    fn retry_needs_only_the_marks_that_leave_no_majority_for_another_request() {
        for (grants, replica_count, expected) in [
            (&[Retried, Uninvolved, Uninvolved][..], 3, Some(Retried)),
            (&[Retried, Uninvolved], 3, None),
            (&[Retried, Unknown], 2, Some(Retried)),
            (&[Retried], 2, None),
            (&[Unconfirmed, Uninvolved, Uninvolved], 3, Some(Unknown)),
            (&[First, Uninvolved, Uninvolved], 3, Some(Unknown)),
            // Two of three earlier processes may have accepted another request.
            (&[Retried, Unknown, Unknown], 3, Some(Unknown)),
            (&[Retried, Uninvolved, Uninvolved], 5, None),
        ] {
            assert_eq!(count_grants(grants, replica_count), expected, "{grants:?}");
        }
    }

    #[test]
    fn unavailable_log_counts_as_an_absent_process() {
        assert_eq!(count_grants(&[First, First, Unavailable], 3), Some(First));
        assert_eq!(count_grants(&[First, Unknown, Unavailable], 3), None);
    }
}
