//! Makes the predecessor of a closing date final.
//!
//! An opening balance is compared with the previous closing balance, so no earlier date may gain a
//! payment or a statement once a date has its verdicts.

use curlew_messages::maintenance::checkpoint::Predecessor;
use curlew_messages::maintenance::day::{DayEvent, Group};
use curlew_rules::SettlementDate;

use super::Days;
use crate::maintenance::Context;

impl Days {
    /// Cuts off every date before the latest one whose close is requested, and closes those without
    /// transactions. No member can then add a date that the close waits for.
    pub(super) fn cut_off_preceding_dates(&mut self, context: &mut Context<'_>) {
        self.record_premature_closes();
        let Some(last_date) = self.find_last_closing_date() else { return };
        if Some(last_date) > self.calendar.cut_off_date {
            for &date in self.list_dates().range(..last_date) {
                self.bar_payments(context, date);
            }
            self.emit_event(context, DayEvent::CutOff(last_date));
        }
        for date in Vec::from_iter(self.list_preceding_dates(last_date)) {
            if self.list_groups(date).next().is_none() {
                self.start_close(context, date);
            }
        }
    }

    /// Whether `date` is closed, or its close is requested.
    pub(super) fn has_close_request(&self, date: SettlementDate) -> bool {
        self.calendar.get_phase(date).is_some()
            && self.progress.get(&date).is_none_or(|it| it.is_close_requested)
    }

    /// Release 0.1.0 could close any future date, and 0.2.0 tomorrow, while the earlier dates stayed open.
    fn record_premature_closes(&mut self) {
        let (None, Some(time)) = (&self.premature_closes, self.clock.time) else { return };
        let first_unclosed_date = (time.to_date().0..u16::MAX)
            .map(SettlementDate)
            .find(|&date| !self.has_close_request(date))
            .unwrap_or(SettlementDate(u16::MAX));
        let dates = self.calendar.phases.range(first_unclosed_date..).map(|(&date, _)| date);
        self.premature_closes = Some(dates.filter(|&date| self.has_close_request(date)).collect());
    }

    pub(super) fn is_premature_close(&self, date: SettlementDate) -> bool {
        self.premature_closes.as_ref().is_some_and(|dates| dates.contains(&date))
    }

    /// Returns the latest date whose close cuts off the earlier ones.
    fn find_last_closing_date(&self) -> Option<SettlementDate> {
        let mut dates = self.calendar.phases.keys().copied();
        match self.clock.time {
            Some(_) => {
                dates.rfind(|&it| self.has_close_request(it) && !self.is_premature_close(it))
            }
            None if self.clock.has_attestations() => None,
            None => self.list_closing_dates().last(),
        }
    }

    /// Returns what the opening balance of `group` is compared with. That of a premature close can lack the
    /// payments of earlier dates, so it is compared with no other date's.
    pub(super) fn get_predecessor(&self, group: Group) -> Predecessor {
        match self.closings.get_predecessor(group) {
            Predecessor::Statement(_) if self.is_premature_close(group.date) => {
                Predecessor::Forgotten
            }
            predecessor => predecessor,
        }
    }

    /// Forgets the closing balances of the premature closes that can lack the payments of `group`, which
    /// has just got its final verdicts.
    pub(super) fn remove_premature_closings(&mut self, group: Group) {
        for &date in self.premature_closes.iter().flat_map(|dates| dates.range(group.date..)) {
            self.closings.remove_closing(Group { date, ..group });
        }
    }

    /// The dates that must have their final verdicts before `date`, whose close is requested.
    pub(super) fn list_preceding_dates(
        &self,
        date: SettlementDate,
    ) -> impl Iterator<Item = SettlementDate> {
        self.progress.range(..date).map(|(&date, _)| date).filter(|_| self.has_total_close_order)
    }
}
