//! Makes the predecessor of a closing date final.
//!
//! An opening balance is compared with the previous closing balance, so no earlier date may gain a
//! payment or a statement once a date has its verdicts.

use curlew_messages::maintenance::day::{DayEvent, Phase};
use curlew_rules::SettlementDate;

use super::Days;
use crate::maintenance::Context;

impl Days {
    /// Cuts off every date before the latest one whose close is requested, and closes those without
    /// transactions. No member can then add a date that the close waits for.
    pub(super) fn cut_off_preceding_dates(&mut self, context: &mut Context<'_>) {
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

    /// Returns the latest date that is closed or whose close is requested. Release 0.1.0 could close any
    /// future date, which counts only from the day before it.
    fn find_last_closing_date(&self) -> Option<SettlementDate> {
        let tomorrow = match self.clock.time {
            Some(time) => SettlementDate(time.to_date().0.saturating_add(1)),
            None if self.clock.has_attestations() => return None,
            None => return self.list_closing_dates().last(),
        };
        let is_requested = |date| self.progress.get(date).is_some_and(|it| it.is_close_requested);
        let mut phases = self.calendar.phases.range(..=tomorrow);
        phases.rfind(|(date, phase)| **phase == Phase::Closed || is_requested(date)).map(|it| *it.0)
    }

    /// The dates that must have their final verdicts before `date`, whose close is requested.
    pub(super) fn list_preceding_dates(
        &self,
        date: SettlementDate,
    ) -> impl Iterator<Item = SettlementDate> {
        self.progress.range(..date).map(|(&date, _)| date).filter(|_| self.has_total_close_order)
    }
}
