//! The ledger's public state of the settlement dates: which groups have transactions, which
//! statements count, and which dates are closing.

mod closings;
mod group;
mod planning;
#[cfg(test)]
mod tests;
pub(super) mod version_1;

use std::collections::{BTreeMap, BTreeSet};

use curlew_rules::{MemberId, Outcome, PublicTerms, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use self::closings::Closings;
use self::group::GroupState;
pub use self::group::{Group, PartPositions};
use super::{Context, CustodyEvent};
use crate::{FirmId, IndexSet, Outcomes};

/// The most groups that one member has on open dates.
const MAX_GROUP_COUNT: usize = 1024;
/// What that limit falls to in a large network.
const MIN_GROUP_LIMIT: usize = 64;
/// Between the two, the limit keeps the groups of all members at this many totals. With the closing
/// balances of every currency, a checkpoint's plan then stays below the 12 MiB of a block result.
const MAX_TOTAL_COUNT: usize = MAX_GROUP_COUNT * 40 * 40;
/// The most payments of all members in one currency on one date. Each member has an equal part.
/// A limb of an amount is below 2^24, so no sum of limbs, sent or received, reaches 2^58.
const MAX_TOTAL_PAYMENT_COUNT: u64 = 1 << 34;

/// A change of the dates that admit transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum DayEvent {
    /// Transactions of this date are barred from now on. A checkpoint gives its final verdicts when
    /// the earlier transactions are settled.
    Closing(SettlementDate),
    /// The cut-off of this date has passed, so transactions of it and of all earlier dates are
    /// barred. This date and those that have transactions also get a [`Self::Closing`].
    CutOff(SettlementDate),
}

/// States that a ledger node's clock has passed the cut-off of a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOffAttestation {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The latest such date.
    pub date: SettlementDate,
}

#[derive(Serialize, Deserialize)]
struct PendingBatch {
    member: MemberId,
    /// `None` for a barred transaction.
    terms: Vec<Option<PublicTerms>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Days {
    groups: BTreeMap<Group, GroupState>,
    group_counts: BTreeMap<MemberId, usize>,
    /// The unsettled batches, by first position.
    batches: BTreeMap<u64, PendingBatch>,
    /// The dates that have had a [`DayEvent::Closing`].
    barred_dates: BTreeSet<SettlementDate>,
    /// Those that lack their final verdicts, each with a position above all its transactions.
    closing_dates: BTreeMap<SettlementDate, u64>,
    attested_dates: BTreeMap<FirmId, SettlementDate>,
    /// The date of the latest [`DayEvent::CutOff`].
    pub(super) cut_off_date: Option<SettlementDate>,
    closings: Closings,
}

fn get_group_limit(member_count: usize) -> usize {
    (MAX_TOTAL_COUNT / member_count.pow(2)).clamp(MIN_GROUP_LIMIT, MAX_GROUP_COUNT)
}

impl Days {
    /// Records the transactions of a new batch, and returns those that are barred.
    pub(super) fn admit_batch(
        &mut self,
        member_count: usize,
        member: MemberId,
        first_position: u64,
        terms: impl Iterator<Item = PublicTerms>,
    ) -> IndexSet {
        let terms = terms.map(|terms| self.admit(member_count, member, terms).then_some(terms));
        let terms: Vec<_> = terms.collect();
        let barred = (0..terms.len()).filter(|&index| terms[index].is_none()).collect();
        self.batches.insert(first_position, PendingBatch { member, terms });
        barred
    }

    /// Records the `verdicts` of a settled batch in the checkpoint's range from `window_start`, and
    /// returns how many are well-formed.
    pub(super) fn settle_batch(
        &mut self,
        first_position: u64,
        window_start: u64,
        verdicts: &Outcomes,
    ) -> u64 {
        let Some(PendingBatch { member, terms }) = self.batches.remove(&first_position) else {
            return 0;
        };
        let mut well_formed_count = 0;
        for (index, terms) in terms.into_iter().enumerate() {
            let Some(terms) = terms else { continue };
            let group = Group::new(member, terms);
            let state = self.groups.get_mut(&group).expect("a pending transaction has a group");
            let counts = verdicts.get(index).is_some_and(|outcome| outcome != Outcome::IllFormed);
            state.settle(terms.kind, first_position + index as u64, window_start, counts);
            well_formed_count += u64::from(counts);
            if state.is_empty() {
                self.remove_group(group);
            }
        }
        well_formed_count
    }

    /// Bars `date` and requests its final verdicts, unless that has been done.
    pub(super) fn close(&mut self, context: &mut Context<'_>, date: SettlementDate) {
        if self.barred_dates.insert(date) {
            self.closing_dates.insert(date, context.next_position);
            context.emit(CustodyEvent::Day(DayEvent::Closing(date)));
        }
    }

    /// Closes the dates whose cut-off has passed on the clocks of a quorum of firms.
    pub(super) fn apply_attestation(
        &mut self,
        context: &mut Context<'_>,
        CutOffAttestation { firm, date }: CutOffAttestation,
    ) {
        if context.schedule.day_cut_off_minutes.is_none()
            || self.attested_dates.get(&firm) >= Some(&date)
        {
            return;
        }
        self.attested_dates.insert(firm, date);
        let firms = context.network.firms();
        let mut dates: Vec<_> = firms.filter_map(|firm| self.attested_dates.get(&firm)).collect();
        dates.sort_unstable();
        let quorum_date = dates.into_iter().nth_back(context.network.firm_quorum() - 1).copied();
        let Some(date) = quorum_date.filter(|&date| Some(date) > self.cut_off_date) else { return };
        self.cut_off_date = Some(date);
        context.emit(CustodyEvent::Day(DayEvent::CutOff(date)));
        let earlier_dates = self.list_dates().into_iter().filter(|&open| open < date);
        earlier_dates.chain([date]).for_each(|date| self.close(context, date));
    }

    /// The dates that have transactions and lack final verdicts.
    pub(super) fn list_dates(&self) -> BTreeSet<SettlementDate> {
        self.groups.keys().map(|group| group.date).collect()
    }

    pub(super) fn list_closing_dates(&self) -> impl Iterator<Item = SettlementDate> {
        self.closing_dates.keys().copied()
    }

    fn admit(&mut self, member_count: usize, member: MemberId, terms: PublicTerms) -> bool {
        let group = Group::new(member, terms);
        if Some(group.date) <= self.cut_off_date || self.barred_dates.contains(&group.date) {
            return false;
        }
        if !self.groups.contains_key(&group) {
            let group_count = self.group_counts.entry(member).or_default();
            if *group_count >= get_group_limit(member_count)
                || group.currency.get_decimal_count().is_none()
            {
                return false;
            }
            *group_count += 1;
        }
        let state = self.groups.entry(group).or_default();
        let is_admitted = terms.kind != TransactionKind::Payment
            || state.payment_count < MAX_TOTAL_PAYMENT_COUNT / member_count as u64;
        if is_admitted {
            state.admit(terms.kind);
        }
        is_admitted
    }

    fn remove_group(&mut self, group: Group) {
        if self.groups.remove(&group).is_some() {
            self.group_counts.entry(group.member).and_modify(|count| *count -= 1);
        }
    }
}
