//! Moves dates from their cut-off to their close.

use std::collections::BTreeSet;

use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::day::{DateStatus, DayEvent, DaysStatus, Filing, Group, Phase};
use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use super::Days;
use super::statement_window::StatementWindow;
use crate::maintenance::{Context, MainPath};

/// The most statements that a member owes at once, over all dates. It exceeds the number of currencies,
/// so one date always fits.
pub(super) const MAX_OWED_STATEMENT_COUNT: usize = 224;

/// A date from its cut-off until its final verdicts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// When the date entered its phase, in the confirmed ledger time. It times a statement window that
    /// has started before protocol version 5.
    pub(super) phase_start_ms: u64,
    /// The transactions of the date's earlier phases lie below this position.
    pub(super) phase_start_position: u64,
    /// Without it, the date stays in [`Phase::TotalsFixed`].
    pub(super) is_close_requested: bool,
    /// The number of currencies of the payments that were accepted or pending at the cut-off.
    pub(super) currency_count: usize,
    /// The policy at the cut-off, whose daily limits hold for the date from then on. With `None`, those of
    /// the policy in force do.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) policy: Option<PolicyId>,
    /// Present in [`Phase::TotalsFixed`].
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) statement_window: Option<StatementWindow>,
}

impl Days {
    /// Bars the payments of `date` and requests its totals, unless that has been done.
    pub(in crate::maintenance) fn cut_off_date(
        &mut self,
        context: &mut Context<'_>,
        date: SettlementDate,
    ) -> Result<(), String> {
        if self.calendar.get_phase(date).is_some() {
            return Ok(());
        }
        self.check_cut_off_date(date)?;
        // Later dates close after this one, so its totals could not wait for them.
        let later_count: usize = self.progress.range(date..).map(|it| it.1.currency_count).sum();
        let currency_count = self.count_currencies(date);
        if currency_count > 0 && later_count + currency_count > MAX_OWED_STATEMENT_COUNT {
            let remedy = match self.has_total_close_order {
                true => "close the date instead",
                false => "close those dates first",
            };
            return Err(format!(
                "each member would owe {} statements for {date} and the later dates that are cut off, \
                 expected at most {MAX_OWED_STATEMENT_COUNT}; {remedy}",
                later_count + currency_count
            ));
        }
        self.bar_payments(context, date);
        Ok(())
    }

    fn check_cut_off_date(&self, date: SettlementDate) -> Result<(), String> {
        let latest_time = self.clock.time.max(self.clock.get_step_time());
        let tomorrow = latest_time.map(|it| SettlementDate(it.to_date().0.saturating_add(1)));
        match tomorrow.filter(|&tomorrow| date > tomorrow) {
            Some(tomorrow) => {
                Err(format!("the date is {date}, expected {tomorrow} (tomorrow) or earlier"))
            }
            None => Ok(()),
        }
    }

    pub(super) fn bar_payments(&mut self, context: &mut Context<'_>, date: SettlementDate) {
        if self.calendar.get_phase(date).is_none() {
            self.progress.entry(date).or_default().currency_count = self.count_currencies(date);
            self.enter_phase(context, date, DayEvent::PaymentsBarred(date));
        }
    }

    /// Returns the number of currencies of the accepted and the pending payments of `date`.
    pub(super) fn count_currencies(&self, date: SettlementDate) -> usize {
        let senders = self.list_groups(date).filter(|(_, state)| state.payment_count > 0);
        senders.map(|(group, _)| group.currency).collect::<BTreeSet<_>>().len()
    }

    /// Returns the earliest date in `phase`, unless its totals must wait for the close of an earlier date
    /// because the members would owe too many statements.
    pub(super) fn find_due_date(&self, phase: &Phase) -> Option<SettlementDate> {
        let has_phase = |date, phase| self.calendar.get_phase(date) == Some(phase);
        let date = self.progress.keys().copied().find(|&date| has_phase(date, phase))?;
        let owing =
            self.progress.iter().filter(|it| *it.0 == date || !has_phase(*it.0, &Phase::CutOff));
        let is_deferred = *phase == Phase::CutOff
            && self.progress.range(..date).any(|(_, earlier)| earlier.currency_count > 0)
            && owing.map(|it| it.1.currency_count).sum::<usize>() > MAX_OWED_STATEMENT_COUNT;
        // The rules of release 0.2.0 can have begun this close before that of an earlier date.
        let is_early = *phase == Phase::Closing && self.list_preceding_dates(date).next().is_some();
        (!is_deferred && !is_early).then_some(date)
    }

    /// Cuts off `date`, and lets it close after its statements.
    pub(in crate::maintenance) fn request_close(
        &mut self,
        context: &mut Context<'_>,
        date: SettlementDate,
    ) -> Result<(), String> {
        if !self.has_total_close_order {
            self.cut_off_date(context, date)?;
        } else if self.calendar.get_phase(date).is_none() {
            // No date can be cut off before this one afterwards, so the owed statements stay bounded.
            self.check_cut_off_date(date)?;
        }
        self.start_close(context, date);
        Ok(())
    }

    pub(super) fn start_close(&mut self, context: &mut Context<'_>, date: SettlementDate) {
        self.bar_payments(context, date);
        self.progress.entry(date).and_modify(|progress| progress.is_close_requested = true);
    }

    /// Takes every step that needs no checkpoint.
    pub(in crate::maintenance) fn advance(&mut self, context: &mut Context<'_>) {
        self.has_total_close_order = context.network.protocol().closes_dates_in_order;
        let has_new_member = std::mem::take(&mut self.members.has_new_member);
        if self.is_replaying_version_1 {
            return;
        }
        if context.network.protocol().has_extended_write_offs {
            self.written_off.announce_revisions(context);
        }
        self.kept_limits.record_policy(context, !self.groups.is_empty());
        self.follow_clock(context);
        if self.has_total_close_order {
            self.cut_off_preceding_dates(context);
            let policy = context.policy.filter(|_| !has_new_member);
            self.progress.values_mut().for_each(|it| it.policy = it.policy.or(policy));
        }
        // An opening balance is compared with the latest earlier closing balance, so dates close in
        // ascending order.
        let mut is_earlier_date_waiting = false;
        for date in Vec::from_iter(self.progress.keys().copied()) {
            if self.calendar.get_phase(date) == Some(&Phase::CutOff)
                && self.list_groups(date).all(|(_, state)| state.payment_count == 0)
            {
                self.fix_totals(context, date);
            }
            if !self.progress[&date].is_close_requested {
                is_earlier_date_waiting |= self.has_total_close_order;
                continue;
            }
            if !is_earlier_date_waiting && self.is_filing_over(context, date) {
                self.enter_phase(context, date, DayEvent::Closing(date));
            }
            is_earlier_date_waiting |= self.calendar.get_phase(date) != Some(&Phase::Closing);
        }
    }

    /// Starts the statement window of `date`, whose payments are all in stored totals.
    pub(super) fn fix_totals(&mut self, context: &mut Context<'_>, date: SettlementDate) {
        let (first_position, currencies) = (context.next_position, self.list_currencies(date));
        let event = DayEvent::TotalsFixed(date, Filing { first_position, currencies });
        self.enter_phase(context, date, event);
    }

    /// The dates whose close is requested and that lack final verdicts.
    pub(in crate::maintenance) fn list_closing_dates(
        &self,
    ) -> impl Iterator<Item = SettlementDate> {
        self.progress.iter().filter(|(_, it)| it.is_close_requested).map(|(&date, _)| date)
    }

    pub(in crate::maintenance) fn get_status(&self, main_path: &MainPath<'_>) -> DaysStatus {
        let describe_date = |date| {
            let filing = self.calendar.get_filing(date);
            DateStatus {
                date,
                phase: self.calendar.get_status(date),
                is_close_requested: self
                    .progress
                    .get(&date)
                    .is_some_and(|it| it.is_close_requested),
                remaining_window_ms: filing.map(|_| self.get_remaining_window_ms(main_path, date)),
                missing_statement_count: filing
                    .map(|filing| self.list_missing_statements(main_path, date, filing).count()),
            }
        };
        DaysStatus {
            windows: self.windows,
            attested_time: self.clock.get_attested_time(),
            clock_step: self.describe_step(main_path.now),
            estimated_time: self.estimate_time(main_path.network, main_path.now.time_ms),
            clock_times: self
                .clock
                .list_clock_times(main_path.network, main_path.now.time_ms)
                .collect(),
            date_window: self.calendar.window.clone(),
            dates: self.list_active_dates().into_iter().map(describe_date).collect(),
        }
    }

    /// The dates that have transactions or are cut off, and lack final verdicts.
    pub(super) fn list_active_dates(&self) -> BTreeSet<SettlementDate> {
        self.list_dates().into_iter().chain(self.progress.keys().copied()).collect()
    }

    fn is_filing_over(&self, main_path: &MainPath<'_>, date: SettlementDate) -> bool {
        self.calendar.get_filing(date).is_some_and(|filing| {
            self.get_remaining_window_ms(main_path, date) == 0
                || self.list_missing_statements(main_path, date, filing).next().is_none()
        })
    }

    fn get_remaining_window_ms(&self, main_path: &MainPath<'_>, date: SettlementDate) -> u64 {
        let Progress { statement_window, phase_start_ms, .. } = &self.progress[&date];
        let duration_ms = self.windows.unwrap_or_default().statement_window_ms;
        match statement_window {
            Some(window) => window.get_remaining_ms(duration_ms, main_path.now),
            None => duration_ms.saturating_sub(main_path.now.confirmed_ms - phase_start_ms),
        }
    }

    /// A statement that version 1 accepted before the totals were fixed counts at the close. It is
    /// missing here, so that its member has the whole window to check it.
    fn list_missing_statements(
        &self,
        main_path: &MainPath<'_>,
        date: SettlementDate,
        filing: &Filing,
    ) -> impl Iterator<Item = Group> {
        let member_count = main_path.network.member_count();
        Group::list_all(date, &filing.currencies, member_count).filter(|group| {
            self.members.is_participant(group.member, group.date)
                && !self
                    .groups
                    .get(group)
                    .is_some_and(|it| it.has_statement_from(filing.first_position))
        })
    }

    fn enter_phase(&mut self, context: &mut Context<'_>, date: SettlementDate, event: DayEvent) {
        let progress = self.progress.entry(date).or_default();
        progress.phase_start_ms = context.now.confirmed_ms;
        progress.phase_start_position = context.next_position;
        let has_timer = matches!(event, DayEvent::TotalsFixed(..))
            && context.network.protocol().has_window_timers;
        progress.statement_window = has_timer.then(|| StatementWindow::new(context.now));
        self.emit_event(context, event);
    }

    pub(super) fn emit_event(&mut self, context: &mut Context<'_>, event: DayEvent) {
        self.calendar.apply_event(&event);
        context.emit(MaintenanceEvent::Day(event));
    }
}
