//! Which members take part in a settlement date, and when a removed one is retired.
//!
//! Receivers are secret, so every member that could have received a payment on a date owes its
//! statements and gets its verdicts.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::maintenance::day::Calendar;
use curlew_rules::{MemberId, PublicTerms, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use super::{Days, get_payment_limit};

#[derive(Serialize, Deserialize)]
enum Leaver {
    /// Before protocol version 4: the dates that had transactions at its removal, and lack final verdicts.
    Filing(BTreeSet<SettlementDate>),
    /// Its gateway can fetch the last verdicts and their certificates until this confirmed time.
    Fetching {
        end_ms: u64,
    },
    Retired,
    /// Under protocol version 3: until this confirmed time it can receive payments on any date, but send none.
    Draining {
        end_ms: u64,
    },
    /// It takes part in every date up to this one, but sends no payment. Precedes `Fetching`.
    Receiving {
        last_date: SettlementDate,
    },
}

/// The members that were added or removed since the genesis.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MemberChanges {
    first_dates: BTreeMap<MemberId, SettlementDate>,
    leavers: BTreeMap<MemberId, Leaver>,
    /// Whether the block in execution has added a member. The policy has it from the next block on.
    #[serde(skip)]
    pub(super) has_new_member: bool,
}

impl MemberChanges {
    /// The number of entries by which a new flow is wider than one under the genesis.
    pub(super) fn added_count(&self) -> usize {
        self.first_dates.len()
    }

    /// Whether `member` owes statements and gets verdicts on `date`.
    pub(super) fn is_participant(&self, member: MemberId, date: SettlementDate) -> bool {
        self.first_dates.get(&member).is_none_or(|&first_date| date >= first_date)
            && (self.leavers.get(&member)).is_none_or(|leaver| match leaver {
                Leaver::Draining { .. } => true,
                Leaver::Receiving { last_date } => date <= *last_date,
                Leaver::Filing(dates) => dates.contains(&date),
                Leaver::Fetching { .. } | Leaver::Retired => false,
            })
    }

    /// Whether `member` may submit a transaction with `terms`.
    pub(super) fn can_submit(&self, member: MemberId, terms: PublicTerms) -> bool {
        self.is_participant(member, terms.settlement_date)
            && (terms.kind != TransactionKind::Payment || !self.leavers.contains_key(&member))
    }
}

impl Days {
    /// Returns the first date of the member that raises their number to `member_count`: the `requested`
    /// or else the attested one, but after every date that cannot take another member.
    pub(in crate::maintenance) fn select_first_date(
        &self,
        member_count: usize,
        requested: Option<SettlementDate>,
    ) -> SettlementDate {
        // Each member's part of a date's payments shrinks, and no group may already exceed it.
        let full_dates = (self.groups.iter())
            .filter(|(_, state)| state.payment_count > get_payment_limit(member_count))
            .map(|(group, _)| group.date);
        // A closed date plans no further verdicts, and an earlier release can have closed a future one.
        let cut_off_dates = match self.has_total_close_order {
            true => self.progress.keys().next_back().copied(),
            false => self.calendar.phases.keys().next_back().copied(),
        };
        (full_dates.chain(cut_off_dates).chain(self.calendar.cut_off_date))
            .map(|date| SettlementDate(date.0.saturating_add(1)))
            .chain(requested.or(self.clock.time.map(|time| time.to_date())))
            .max()
            .unwrap_or(SettlementDate(0))
    }

    pub(in crate::maintenance) fn add_member(
        &mut self,
        member: MemberId,
        first_date: SettlementDate,
    ) {
        self.members.first_dates.insert(member, first_date);
        self.members.has_new_member = true;
    }

    /// Returns the last date of a member that is removed now, or `None` while the date is unknown or
    /// unconfirmed. It covers every date that a payment in flight can be accepted for: if that acceptance
    /// depended on the receiver, ledger nodes would see which payments are not submitted again.
    pub(in crate::maintenance) fn select_last_date(&self) -> Option<SettlementDate> {
        let today = self.clock.time.filter(|_| self.clock.get_step_time().is_none())?.to_date();
        // A member must be able to leave a network that takes any future date.
        let windows = self.windows.filter(|it| it.future_day_count.is_some()).unwrap_or_default();
        let window_end = *windows.get_date_window(today).end();
        self.list_dates().into_iter().chain([window_end]).max()
    }

    pub(in crate::maintenance) fn dismiss_member(
        &mut self,
        member: MemberId,
        last_date: SettlementDate,
    ) {
        self.members.leavers.insert(member, Leaver::Receiving { last_date });
    }

    /// Whether no date up to `last_date` takes payments or lacks final verdicts.
    fn has_closed_dates(&self, last_date: SettlementDate) -> bool {
        let Calendar { cut_off_date, window, .. } = &self.calendar;
        (*cut_off_date >= Some(last_date)
            || window.as_ref().is_some_and(|it| *it.start() > last_date))
            && self.list_active_dates().range(..=last_date).next().is_none()
    }

    pub(in crate::maintenance) fn drain_member(&mut self, member: MemberId, end_ms: u64) {
        self.members.leavers.insert(member, Leaver::Draining { end_ms });
    }

    /// Returns the members whose drain is due to end at the confirmed time `now_ms`.
    pub(in crate::maintenance) fn list_drained_members(&self, now_ms: u64) -> Vec<MemberId> {
        (self.members.leavers.iter())
            .filter(|(_, it)| matches!(it, Leaver::Draining { end_ms } if now_ms >= *end_ms))
            .map(|(&member, _)| member)
            .collect()
    }

    pub(in crate::maintenance) fn remove_member(&mut self, member: MemberId) {
        self.members.leavers.insert(member, Leaver::Filing(self.list_dates()));
    }

    /// Returns the removed members to retire at the confirmed time `now_ms`, which is one statement
    /// window after the close of their last date.
    pub(in crate::maintenance) fn take_retirements(&mut self, now_ms: u64) -> Vec<MemberId> {
        let (mut leavers, mut retirements) =
            (std::mem::take(&mut self.members.leavers), Vec::new());
        let end_ms = now_ms + self.windows.unwrap_or_default().statement_window_ms;
        for (&member, leaver) in &mut leavers {
            match leaver {
                Leaver::Receiving { last_date } if self.has_closed_dates(*last_date) => {
                    *leaver = Leaver::Fetching { end_ms };
                }
                Leaver::Filing(dates) => {
                    dates.retain(|&date| self.list_groups(date).next().is_some());
                    if dates.is_empty() {
                        *leaver = Leaver::Fetching { end_ms };
                    }
                }
                Leaver::Fetching { end_ms } if now_ms >= *end_ms => {
                    *leaver = Leaver::Retired;
                    retirements.push(member);
                }
                Leaver::Receiving { .. }
                | Leaver::Draining { .. }
                | Leaver::Fetching { .. }
                | Leaver::Retired => {}
            }
        }
        self.members.leavers = leavers;
        retirements
    }
}
