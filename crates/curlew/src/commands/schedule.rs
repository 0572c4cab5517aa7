//! `curlew schedule`, and the options of the schedule in other commands.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_messages::genesis::Parameters;
use curlew_messages::maintenance::{DayWindows, Motion, MoveRate, Setting, Status};
use curlew_timers::{DAY_MS, MINUTE_MS};

use super::arguments::OperatorArguments;
use crate::operators::{ConcurrentChange, Operators};
use crate::output::{Format, print_object};

#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Change the intervals of periodic work, the retention periods, or the windows of days
    Set(ScheduleArguments),
    /// Show the schedule in force
    Show(OperatorArguments),
}

/// An omitted value stays as it is.
#[derive(Args)]
pub struct ScheduleArguments {
    #[command(flatten)]
    schedule: ScheduleOptions,
    /// The age up to which `curlew reaudit` without a range covers payments, such as 90d, or unlimited
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    reaudit_window: Option<OptionalDuration<u64>>,
    /// The shares a second that resharing may give each auditor while payments arrive, such as 12000, or unlimited. It also paces re-audits
    #[arg(long, value_name = "COUNT", value_parser = parse_move_rate)]
    move_rate: Option<MoveRate>,
    #[command(flatten)]
    operators: OperatorArguments,
}

/// The values of a schedule.
#[derive(Args)]
pub struct ScheduleOptions {
    /// The time between checkpoints, such as 30s
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    checkpoint_interval: Option<u64>,
    /// The time between proactive refreshes, such as 90d, or never
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    refresh_interval: Option<OptionalDuration<u64>>,
    /// The age at which a transaction's shares are erased for good, such as 10y, or never
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    retention: Option<OptionalDuration<u64>>,
    /// How long ledger nodes keep blocks that a certified segment replaces, such as 7d, or unlimited
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    block_retention: Option<OptionalDuration<u64>>,
    /// How long a member can void a voidable payment, such as 15s; at most 30s
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    void_window: Option<u64>,
    /// The time after a date's 00:00 UTC at which it is cut off and starts to close, such as 26h,
    /// or never
    #[arg(long, value_name = "DURATION", value_parser = parse_minutes)]
    day_cut_off: Option<OptionalDuration<u32>>,
    /// How long a close waits for missing statements after the day's totals are fixed, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    statement_window: Option<u64>,
    /// How far a settlement date may precede today, such as 14d, or unlimited
    #[arg(long, value_name = "DURATION", value_parser = parse_days)]
    date_window_back: Option<OptionalDuration<u16>>,
    /// How far a settlement date may follow today, such as 30d, or unlimited
    #[arg(long, value_name = "DURATION", value_parser = parse_days)]
    date_window_ahead: Option<OptionalDuration<u16>>,
}

/// A number of time units, or `None` for `never` and `unlimited`.
#[derive(Clone, Copy)]
struct OptionalDuration<T>(Option<T>);

fn parse_duration_ms(text: &str) -> Result<u64, humantime::DurationError> {
    let milliseconds = humantime::parse_duration(text)?.as_millis();
    milliseconds.try_into().map_err(|_| humantime::DurationError::NumberOverflow)
}

fn parse_optional_duration(text: &str) -> Result<OptionalDuration<u64>, humantime::DurationError> {
    let is_finite = !["never", "unlimited"].contains(&text);
    Ok(OptionalDuration(is_finite.then(|| parse_duration_ms(text)).transpose()?))
}

fn parse_move_rate(text: &str) -> Result<MoveRate, std::num::ParseIntError> {
    (text != "unlimited").then(|| text.parse()).transpose().map(MoveRate)
}

fn parse_minutes(text: &str) -> anyhow::Result<OptionalDuration<u32>> {
    parse_units(text, MINUTE_MS, "minutes")
}

fn parse_days(text: &str) -> anyhow::Result<OptionalDuration<u16>> {
    parse_units(text, DAY_MS, "days")
}

fn parse_units<T: TryFrom<u64>>(
    text: &str,
    unit_ms: u64,
    unit_name: &str,
) -> anyhow::Result<OptionalDuration<T>> {
    let convert = |duration_ms: u64| {
        ensure!(duration_ms.is_multiple_of(unit_ms), "expected a whole number of {unit_name}");
        T::try_from(duration_ms / unit_ms).ok().with_context(|| format!("too many {unit_name}"))
    };
    Ok(OptionalDuration(parse_optional_duration(text)?.0.map(convert).transpose()?))
}

/// Returns the schedule of `status`, each value as its option takes it.
pub fn describe_schedule(status: &Status) -> serde_json::Value {
    let windows = status.days.windows.unwrap_or_default();
    let settings = status.schedule.list_settings().into_iter().chain([
        Setting::BlockRetention(status.block_retention.0),
        Setting::ReauditWindow(status.reaudit_window.0),
        Setting::VoidWindow(status.void_window.0),
        Setting::MoveRate(status.move_rate.0),
        Setting::StatementWindow(windows.statement_window_ms),
        Setting::PastDays(windows.past_day_count),
        Setting::FutureDays(windows.future_day_count),
    ]);
    settings.map(|setting| setting.format_option()).collect()
}

pub async fn run_schedule_command(command: ScheduleCommand, format: Format) -> anyhow::Result<()> {
    let (settings, operators) = match command {
        ScheduleCommand::Show(operators) => (Vec::new(), operators),
        ScheduleCommand::Set(it) => {
            let mut settings = it.schedule.list_settings();
            settings.extend(it.reaudit_window.map(|window| Setting::ReauditWindow(window.0)));
            settings.extend(it.move_rate.map(|rate| Setting::MoveRate(rate.0)));
            (settings, it.operators)
        }
    };
    let status = change_schedule(&mut operators.connect_operators().await?, settings).await?;
    Ok(print_object(format, &describe_schedule(&status))?)
}

/// Approves `settings` if there are any, and returns the status with them.
async fn change_schedule(
    operators: &mut Operators,
    settings: Vec<Setting>,
) -> anyhow::Result<Status> {
    if !settings.is_empty() {
        // Whether a value is valid does not depend on the others.
        Setting::apply_all(&settings, Default::default()).map_err(anyhow::Error::msg)?;
        operators.approve_motion(Motion::ChangeSchedule(settings.clone())).await?;
    }
    // The ledger's receipt covers only the values that were not in force when the run began.
    let status = operators.get_status().await?;
    let actual = describe_schedule(&status);
    let expected = BTreeMap::from_iter(settings.iter().map(|setting| setting.format_option()));
    ensure!(expected.into_iter().all(|(option, value)| actual[option] == value), ConcurrentChange);
    Ok(status)
}

impl ScheduleOptions {
    /// Returns `parameters` with the values that were given.
    pub fn override_parameters(&self, parameters: Parameters) -> anyhow::Result<Parameters> {
        let current = (
            parameters.schedule,
            parameters.day_windows,
            parameters.block_retention_ms,
            Default::default(),
            parameters.void_window_ms,
            Default::default(),
        );
        let (schedule, day_windows, block_retention_ms, _, void_window_ms, _) =
            Setting::apply_all(&self.list_settings(), current).map_err(anyhow::Error::msg)?;
        Ok(Parameters { schedule, day_windows, block_retention_ms, void_window_ms, ..parameters })
    }

    /// Whether no value was given.
    pub fn is_empty(&self) -> bool {
        self.list_settings().is_empty()
    }

    /// Approves the values that were given on a local cluster. One whose genesis is of version 1
    /// gets the windows of a local cluster here, once.
    pub async fn set_local_schedule(&self, mut operators: Operators) -> anyhow::Result<()> {
        let mut settings = Vec::new();
        if operators.get_status().await?.days.windows.is_none() {
            let windows = DayWindows::for_local_cluster();
            settings.push(Setting::StatementWindow(windows.statement_window_ms));
            settings.push(Setting::PastDays(windows.past_day_count));
        }
        settings.extend(self.list_settings());
        change_schedule(&mut operators, settings).await.map(drop)
    }

    fn list_settings(&self) -> Vec<Setting> {
        let settings = [
            self.checkpoint_interval.map(Setting::CheckpointInterval),
            self.refresh_interval.map(|it| Setting::RefreshInterval(it.0)),
            self.retention.map(|it| Setting::Retention(it.0)),
            self.block_retention.map(|it| Setting::BlockRetention(it.0)),
            self.void_window.map(Setting::VoidWindow),
            self.day_cut_off.map(|it| Setting::DayCutOff(it.0)),
            self.statement_window.map(Setting::StatementWindow),
            self.date_window_back.map(|it| Setting::PastDays(it.0)),
            self.date_window_ahead.map(|it| Setting::FutureDays(it.0)),
        ];
        settings.into_iter().flatten().collect()
    }
}
