//! The ledger's public state of the settlement dates: which groups have transactions, which
//! statements count, and the phase of each date.

mod clock;
mod close_order;
mod closings;
mod date_window;
mod group;
mod kept_limits;
mod members;
mod phases;
mod planning;
mod statement_window;
#[cfg(test)]
mod tests;
#[path = "../../compat/v1/day.rs"]
pub(super) mod version_1;
mod write_offs;

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::maintenance::DayWindows;
use curlew_messages::maintenance::day::{BarReason, Calendar, Group};
use curlew_messages::{IndexSet, Outcomes};
use curlew_rules::{Currency, MemberId, Outcome, PublicTerms, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use self::clock::WallClock;
use self::closings::Closings;
use self::group::{CountKey, GroupState};
use self::kept_limits::KeptLimits;
use self::members::MemberChanges;
use self::phases::Progress;
use self::write_offs::WrittenOffGroups;
use crate::approval_book::Subject;

/// The most groups that one member has on open dates.
const MAX_GROUP_COUNT: usize = 1024;
/// What that limit falls to in a large network.
const MIN_GROUP_LIMIT: usize = 64;
/// Between the two, the limit keeps the groups of all members at this many totals. With the owed
/// statements and the closing balances, a checkpoint's plan then stays below the 12 MiB of a block result.
const MAX_TOTAL_COUNT: usize = MAX_GROUP_COUNT * 40 * 40;
/// The most payments of all members in one currency on one date. Each member has an equal part.
/// A limb of an amount is below 2^24, so no sum of limbs, sent or received, reaches 2^58.
const MAX_TOTAL_PAYMENT_COUNT: u64 = 1 << 34;

#[derive(Serialize, Deserialize)]
struct PendingBatch {
    member: MemberId,
    /// `None` for a barred transaction.
    terms: Vec<Option<PublicTerms>>,
    written_off_payments: IndexSet,
    /// [`CountKey::added_member_count`].
    added_member_count: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Days {
    groups: BTreeMap<Group, GroupState>,
    group_counts: BTreeMap<MemberId, usize>,
    /// The groups that an owed statement has created, with its revision. `group_counts` leaves them out
    /// until they have another revision, so no other member's payments use up a member's limit.
    exempt_groups: BTreeMap<Group, u16>,
    /// The unsettled batches, by first position.
    batches: BTreeMap<u64, PendingBatch>,
    calendar: Calendar,
    /// The dates that are cut off and lack their final verdicts.
    progress: BTreeMap<SettlementDate, Progress>,
    clock: WallClock,
    /// [`DaysStatus::windows`].
    pub(super) windows: Option<DayWindows>,
    closings: Closings,
    written_off: WrittenOffGroups,
    members: MemberChanges,
    /// Whether the state comes from a version 1 snapshot, and the blocks since can all be that release's.
    pub(super) is_replaying_version_1: bool,
    /// Whether a close waits for every earlier date, as it does under protocol version 3 or later.
    #[serde(with = "curlew_messages::codec::since_v3")]
    has_total_close_order: bool,
    /// By date with payments in a stored checkpoint, the policy version under which all of those have
    /// verdicts, or 0. It is recorded from protocol version 3 on.
    #[serde(with = "curlew_messages::codec::since_v3")]
    reported_versions: BTreeMap<SettlementDate, u64>,
    /// The future dates whose close an earlier release requested ahead of that of a current date, or `None`
    /// until the ledger has protocol version 3 and an attested time. Such a close cuts off no other date.
    #[serde(with = "curlew_messages::codec::since_v3")]
    premature_closes: Option<BTreeSet<SettlementDate>>,
    #[serde(with = "curlew_messages::codec::since_v5")]
    kept_limits: KeptLimits,
}

fn get_group_limit(member_count: usize) -> usize {
    (MAX_TOTAL_COUNT / member_count.pow(2)).clamp(MIN_GROUP_LIMIT, MAX_GROUP_COUNT)
}

fn get_payment_limit(member_count: usize) -> u64 {
    MAX_TOTAL_PAYMENT_COUNT / member_count as u64
}

impl Days {
    /// Whether `subject` is a cut-off or a close that has begun, by a motion or by the schedule.
    pub(super) fn is_in_force(&self, subject: Subject) -> bool {
        match subject {
            Subject::DayCutOff(date) => self.calendar.get_phase(date).is_some(),
            Subject::DayClose(date) => self.has_close_request(date),
            Subject::CurrentDate(date) => self.clock.is_confirmed_date(date),
            _ => false,
        }
    }

    pub(super) fn new(windows: Option<DayWindows>) -> Self {
        Self { windows, ..Self::default() }
    }

    /// Records the transactions of a new batch, and returns those that are barred.
    pub(super) fn admit_batch(
        &mut self,
        member_count: usize,
        member: MemberId,
        first_position: u64,
        terms: impl Iterator<Item = PublicTerms>,
    ) -> BTreeMap<BarReason, IndexSet> {
        let mut barred = BTreeMap::<_, IndexSet>::new();
        let admit = |(index, terms)| {
            let admission = self.admit(member_count, member, terms).map(|()| terms);
            admission.map_err(|reason| barred.entry(reason).or_default().insert(index)).ok()
        };
        let terms = terms.enumerate().map(admit).collect();
        self.batches.insert(
            first_position,
            PendingBatch {
                member,
                terms,
                written_off_payments: IndexSet::default(),
                added_member_count: self.members.added_count(),
            },
        );
        barred
    }

    /// Records the `verdicts` of a settled batch in the checkpoint's range from `window_start`, and
    /// returns the well-formed transactions.
    pub(super) fn settle_batch(
        &mut self,
        first_position: u64,
        window_start: u64,
        verdicts: &Outcomes,
    ) -> IndexSet {
        let mut well_formed = IndexSet::default();
        let Some(PendingBatch { member, terms, written_off_payments, added_member_count }) =
            self.batches.remove(&first_position)
        else {
            return well_formed;
        };
        for (index, terms) in terms.into_iter().enumerate() {
            let Some(terms) = terms else { continue };
            let group = Group::new(member, terms);
            let state = self.groups.get_mut(&group).expect("a pending transaction has a group");
            let counts = verdicts.get(index).is_some_and(|outcome| outcome != Outcome::IllFormed);
            if counts {
                well_formed.insert(index);
            }
            let counts = counts || written_off_payments.contains(index);
            let key = CountKey { window_start, added_member_count };
            state.settle(terms.kind, first_position + index as u64, key, counts);
            if state.is_empty() {
                self.remove_group(group);
            }
        }
        well_formed
    }

    /// The dates that have transactions and lack final verdicts.
    pub(super) fn list_dates(&self) -> BTreeSet<SettlementDate> {
        self.groups.keys().map(|group| group.date).collect()
    }

    fn list_groups(&self, date: SettlementDate) -> impl Iterator<Item = (&Group, &GroupState)> {
        let first = Group { date, currency: Currency([0; 3]), member: MemberId(0) };
        self.groups.range(first..).take_while(move |(group, _)| group.date == date)
    }

    /// The currencies of the accepted, well-formed payments of `date`, in ascending order.
    fn list_currencies(&self, date: SettlementDate) -> Vec<Currency> {
        let senders = self.list_groups(date).filter(|(_, state)| !state.settled_counts.is_empty());
        let mut currencies: Vec<_> = senders.map(|(group, _)| group.currency).collect();
        currencies.dedup();
        currencies
    }

    fn admit(
        &mut self,
        member_count: usize,
        member: MemberId,
        terms: PublicTerms,
    ) -> Result<(), BarReason> {
        let group = Group::new(member, terms);
        self.calendar.check_admission(terms.kind, group.date)?;
        if !self.members.can_submit(member, terms) {
            return Err(BarReason::MemberNotEligible);
        }
        self.count_group(member_count, group, terms.kind)?;
        let state = self.groups.entry(group).or_default();
        if terms.kind == TransactionKind::Payment
            && state.payment_count >= get_payment_limit(member_count)
        {
            return Err(BarReason::PaymentLimit);
        }
        state.admit(terms.kind);
        Ok(())
    }

    /// Counts the group of a new transaction of `kind` toward its member's limit, unless it is counted
    /// already or is exempt.
    fn count_group(
        &mut self,
        member_count: usize,
        group: Group,
        kind: TransactionKind,
    ) -> Result<(), BarReason> {
        if self.groups.contains_key(&group) && !self.exempt_groups.contains_key(&group) {
            return Ok(());
        }
        group.currency.get_decimal_count().ok_or(BarReason::UnknownCurrency)?;
        if let TransactionKind::Statement { revision, .. } = kind
            && let Some(filing) = self.calendar.get_filing(group.date)
            && filing.currencies.contains(&group.currency)
            && *self.exempt_groups.entry(group).or_insert(revision) == revision
        {
            return Ok(());
        }
        let group_count = self.group_counts.entry(group.member).or_default();
        if *group_count >= get_group_limit(member_count) {
            return Err(BarReason::GroupLimit);
        }
        *group_count += 1;
        self.exempt_groups.remove(&group);
        Ok(())
    }

    fn remove_group(&mut self, group: Group) {
        if self.groups.remove(&group).is_some() && self.exempt_groups.remove(&group).is_none() {
            self.group_counts.entry(group.member).and_modify(|count| *count -= 1);
        }
    }
}
