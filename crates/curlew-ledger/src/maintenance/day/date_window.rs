//! What the attested time does to dates: it moves their window, and cuts them off.

use std::ops::RangeBounds;

use curlew_messages::Network;
use curlew_messages::maintenance::day::{ClockReading, ClockStep, DayEvent, WallTime};
use curlew_rules::SettlementDate;

use super::Days;
use crate::Instant;
use crate::maintenance::Context;

impl Days {
    pub(in crate::maintenance) fn apply_attestation(
        &mut self,
        context: &Context<'_>,
        reading: ClockReading,
    ) {
        self.is_replaying_version_1 = false;
        self.clock.apply_attestation(context.network, reading, context.now);
    }

    pub(in crate::maintenance) fn estimate_time(
        &self,
        network: &Network,
        now_ms: u64,
    ) -> Option<WallTime> {
        self.clock.estimate_time(network, now_ms)
    }

    /// Converts the state of a protocol version without clock steps.
    pub(in crate::maintenance) fn start_clock_offset(&mut self, network: &Network, now: Instant) {
        self.clock.start_offset(network, now);
    }

    /// Confirms the step of the attested time to `date`.
    pub(in crate::maintenance) fn confirm_date(
        &mut self,
        date: SettlementDate,
    ) -> Result<(), String> {
        match self.clock.get_attested_time().map(WallTime::to_date) {
            Some(today) if today == date => {
                self.clock.confirm_step();
                Ok(())
            }
            Some(today) => Err(format!(
                "the date is {date}, but the clocks of the ledger nodes show {today} (UTC); correct \
                 them, or confirm that date"
            )),
            None => Err("no quorum of ledger nodes has attested the time".into()),
        }
    }

    pub(super) fn describe_step(&self, now: Instant) -> Option<ClockStep> {
        Some(ClockStep {
            confirmed_time: self.clock.time?,
            remaining_ms: self.clock.get_step_remaining_ms(now)?,
            date_window: self.calendar.step_window.clone(),
        })
    }

    /// Only the confirmed time does what cannot be undone.
    pub(super) fn follow_clock(&mut self, context: &mut Context<'_>) {
        if context.network.protocol().confirms_clock_steps {
            self.clock.advance(context.network, context.now);
        }
        if let Some(time) = self.clock.time {
            self.move_window(context, time.to_date());
            self.move_step_window(context);
            self.apply_scheduled_cut_off(context, time);
        }
    }

    fn move_step_window(&mut self, context: &mut Context<'_>) {
        let windows = self.windows.unwrap_or_default();
        let window = self.clock.get_step_time().map(|time| windows.get_date_window(time.to_date()));
        if window == self.calendar.step_window {
            return;
        }
        // The past dates that only a backward step has admitted would hold back every later close.
        let ended = self.calendar.step_window.clone().filter(|_| window.is_none());
        if let Some((ended, current)) = ended.zip(self.calendar.window.clone()) {
            let end = SettlementDate(ended.end().0.saturating_add(1)).min(*current.start());
            self.close_active_dates(context, *ended.start()..end);
        }
        self.emit_event(context, DayEvent::StepWindowMoved(window));
    }

    /// A date that precedes the first window never leaves one. It closes by a motion or by the
    /// scheduled cut-off, so an upgrade gives no final verdicts that nobody has asked for.
    fn move_window(&mut self, context: &mut Context<'_>, today: SettlementDate) {
        let window = self.windows.unwrap_or_default().get_date_window(today);
        match &self.calendar.window {
            Some(previous) if *previous == window => return,
            Some(previous) => self.close_active_dates(context, *previous.start()..*window.start()),
            None => {}
        }
        self.emit_event(context, DayEvent::WindowMoved(window));
    }

    fn apply_scheduled_cut_off(&mut self, context: &mut Context<'_>, time: WallTime) {
        let date = context.schedule.find_cut_off_date(time);
        if let Some(date) = date.filter(|_| self.has_total_close_order) {
            // The close of a later date can have cut these off.
            self.progress.range_mut(..=date).for_each(|(_, it)| it.is_close_requested = true);
        }
        if let Some(date) = date.filter(|_| date > self.calendar.cut_off_date) {
            self.close_active_dates(context, ..date);
            self.start_close(context, date);
            self.emit_event(context, DayEvent::CutOff(date));
        }
    }

    fn close_active_dates(
        &mut self,
        context: &mut Context<'_>,
        past_dates: impl RangeBounds<SettlementDate>,
    ) {
        for date in self.list_active_dates().into_iter().filter(|it| past_dates.contains(it)) {
            self.start_close(context, date);
        }
    }
}
