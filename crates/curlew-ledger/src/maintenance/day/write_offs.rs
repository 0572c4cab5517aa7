//! What a write-off changes in the groups of the open dates.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::IndexSet;
use curlew_messages::maintenance::checkpoint::StatementId;
use curlew_messages::maintenance::day::{Group, Phase};
use curlew_messages::maintenance::{LostTransaction, MAX_WRITE_OFF_COUNT, MaintenanceEvent};
use curlew_rules::{MemberId, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use super::Days;
use crate::maintenance::Context;

/// The groups with written-off transactions.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct WrittenOffGroups {
    pub(super) payments: BTreeSet<Group>,
    /// The highest revision of a statement with a written-off part.
    revisions: BTreeMap<Group, u16>,
    /// The entries of `revisions` that an event has announced. Versions before 3 announce none.
    #[serde(with = "curlew_messages::codec::since_v3")]
    announced_revisions: BTreeMap<Group, u16>,
}

impl WrittenOffGroups {
    /// Whether the conservation of `group`, whose statement of `revision` counts, is not evaluated.
    pub(super) fn covers_conservation(&self, group: Group, revision: Option<u16>) -> bool {
        let [first, last] = [0, u8::MAX].map(|index| Group { member: MemberId(index), ..group });
        self.payments.range(first..=last).next().is_some() || self.covers_statement(group, revision)
    }

    /// Whether the statement of `group` has a written-off revision above `revision`.
    pub(super) fn covers_statement(&self, group: Group, revision: Option<u16>) -> bool {
        revision < self.revisions.get(&group).copied()
    }

    fn add_revision(&mut self, group: Group, revision: u16) {
        let known = self.revisions.entry(group).or_default();
        *known = revision.max(*known);
    }

    /// Announces up to [`MAX_WRITE_OFF_COUNT`] new entries of `revisions` to the gateways, including those
    /// from before protocol version 3.
    pub(super) fn announce_revisions(&mut self, context: &mut Context<'_>) {
        let statements: Vec<_> = (self.revisions.iter())
            .filter(|&(group, revision)| self.announced_revisions.get(group) != Some(revision))
            .map(|(&group, &revision)| StatementId { group, revision })
            .take(MAX_WRITE_OFF_COUNT)
            .collect();
        if !statements.is_empty() {
            self.announced_revisions.extend(statements.iter().map(|it| (it.group, it.revision)));
            context.emit(MaintenanceEvent::StatementsWrittenOff(statements));
        }
    }

    pub(super) fn list_stated(&self, date: SettlementDate) -> impl Iterator<Item = Group> {
        self.revisions.keys().copied().filter(move |group| group.date == date)
    }

    pub(super) fn remove_date(&mut self, date: SettlementDate) {
        self.payments.retain(|group| group.date != date);
        self.revisions.retain(|group, _| group.date != date);
        self.announced_revisions.retain(|group, _| group.date != date);
    }
}

impl Days {
    /// Fails if `transaction` contradicts what the ledger still knows of its position.
    pub(in crate::maintenance) fn check_write_off(
        &self,
        transaction: &LostTransaction,
        has_extended_write_offs: bool,
    ) -> Result<(), String> {
        let &LostTransaction { position, member, terms } = transaction;
        let matches = match self.find_pending(position) {
            Some((batch, index)) => {
                let batch = &self.batches[&batch];
                (batch.member, batch.terms[index]) == (member, Some(terms))
            }
            None => {
                terms.kind != TransactionKind::Payment
                    || has_extended_write_offs && self.is_closed(terms.settlement_date)
                    || (self.groups.get(&Group::new(member, terms)))
                        .is_some_and(|state| state.count_payments(position + 1) > 0)
            }
        };
        matches
            .then_some(())
            .ok_or_else(|| format!("position {position} has another member or other terms"))
    }

    /// A written-off payment stays in its group's counts, so that the group keeps its verdicts.
    pub(in crate::maintenance) fn write_off(&mut self, transaction: &LostTransaction) {
        let &LostTransaction { position, member, terms } = transaction;
        let group = Group::new(member, terms);
        let TransactionKind::Statement { revision, part } = terms.kind else {
            self.written_off.payments.extend((!self.is_closed(group.date)).then_some(group));
            if let Some((batch, index)) = self.find_pending(position) {
                self.batches
                    .entry(batch)
                    .and_modify(|it| it.written_off_payments |= IndexSet::from_iter([index]));
            }
            return;
        };
        self.closings.remove_part(group, position);
        let Some(state) = self.groups.get_mut(&group) else { return };
        if let Some(parts) = state.statements.get_mut(&revision) {
            parts[part as usize].take_if(|known| *known == position);
        }
        self.written_off.add_revision(group, revision);
    }

    /// Writes off the payments, statements and closing balances below the `end` of a stored checkpoint.
    pub(in crate::maintenance) fn write_off_totals(&mut self, end: u64) {
        for (&group, state) in &mut self.groups {
            self.written_off.payments.extend((state.count_payments(end) > 0).then_some(group));
            for (&revision, parts) in &mut state.statements {
                for part in parts {
                    if part.take_if(|position| *position < end).is_some() {
                        self.written_off.add_revision(group, revision);
                    }
                }
            }
        }
        self.closings.remove_balances();
    }

    /// Whether `date` has its final verdicts, after which the ledger knows none of its groups.
    fn is_closed(&self, date: SettlementDate) -> bool {
        self.calendar.get_phase(date) == Some(&Phase::Closed) && !self.progress.contains_key(&date)
    }

    /// Returns the batch and the index of `position`, unless it is settled.
    fn find_pending(&self, position: u64) -> Option<(u64, usize)> {
        let (&first_position, batch) = self.batches.range(..=position).next_back()?;
        let index = (position - first_position) as usize;
        (index < batch.terms.len()).then_some((first_position, index))
    }
}

#[cfg(test)]
mod tests {
    use curlew_rules::{Currency, MemberId, PublicTerms, SizeClass};

    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::run_under_each_version;

    #[test]
    fn payment_of_a_closed_date_can_be_written_off_from_version_3_on() {
        let terms = PublicTerms {
            kind: TransactionKind::Payment,
            currency: Currency(*b"EUR"),
            settlement_date: SettlementDate(1),
            size_class: SizeClass::Two,
        };
        let results = run_under_each_version(|services, context| {
            let Services { write_offs, days, checkpoints, resharing, .. } = services;
            days.calendar.phases.insert(terms.settlement_date, Phase::Closed);
            write_offs.blockage.lost.insert(1);
            let transaction = LostTransaction { position: 1, member: MemberId(0), terms };
            write_offs.write_off(context, days, checkpoints, resharing, &[transaction]).is_ok()
        });
        assert_eq!(results, [false, true, true]);
    }
}
