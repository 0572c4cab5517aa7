//! `curlew status`, `curlew refresh` and `curlew schedule`.

use std::time::Duration;

use clap::{Arg, Args, Subcommand};
use curlew_node::session::wait_for_response;
use curlew_protocol::custody::reaudit::ReauditStatus;
use curlew_protocol::custody::reshare::{CampaignStatus, Purpose};
use curlew_protocol::custody::{Motion, Schedule};
use curlew_protocol::roster::Status;
use curlew_protocol::{AuditorId, FirmId, NodeId};
use curlew_rules::SettlementDate;
use serde_json::json;

use super::arguments::OperatorArguments;
use super::auditor::ChangeArguments;
use crate::campaigns::follow_campaigns;
use crate::operators::Operators;
use crate::output::{Format, print_object};

const MINUTE_MS: u64 = 60_000;

#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Change the intervals of periodic work, or the retention period
    Set(ScheduleArguments),
    /// Show the schedule in force
    Show(OperatorArguments),
}

/// A local cluster keeps an omitted value. On a deployment each is required, because the value in
/// force would be a single ledger node's word.
#[derive(Args)]
#[command(mut_args(require_on_deployment))]
pub struct ScheduleArguments {
    #[command(flatten)]
    schedule: ScheduleOptions,
    #[command(flatten)]
    operators: OperatorArguments,
}

fn require_on_deployment(argument: Arg) -> Arg {
    match argument.get_value_names() {
        Some([name]) if name == "DURATION" => argument.required_unless_present("cluster"),
        _ => argument,
    }
}

/// The values of a schedule.
#[derive(Args, Default, PartialEq)]
pub struct ScheduleOptions {
    /// The time between checkpoints, such as 30s
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    checkpoint_interval: Option<u64>,
    /// The time between proactive refreshes, such as 90d, or never
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    refresh_interval: Option<OptionalDuration>,
    /// The age at which a transaction's shares are erased for good, such as 10y, or never
    #[arg(long, value_name = "DURATION", value_parser = parse_optional_duration)]
    retention: Option<OptionalDuration>,
    /// The time after a date's 00:00 UTC at which it closes by itself, such as 26h, or never
    #[arg(long, value_name = "DURATION", value_parser = parse_cut_off)]
    day_cut_off: Option<OptionalDuration>,
}

/// Milliseconds, or `None` for `never`.
#[derive(Clone, Copy, PartialEq)]
struct OptionalDuration(Option<u64>);

fn parse_duration_ms(text: &str) -> Result<u64, humantime::DurationError> {
    let milliseconds = humantime::parse_duration(text)?.as_millis();
    milliseconds.try_into().map_err(|_| humantime::DurationError::NumberOverflow)
}

fn parse_optional_duration(text: &str) -> Result<OptionalDuration, humantime::DurationError> {
    Ok(OptionalDuration((text != "never").then(|| parse_duration_ms(text)).transpose()?))
}

fn parse_cut_off(text: &str) -> anyhow::Result<OptionalDuration> {
    let cut_off = parse_optional_duration(text)?;
    let is_valid = |ms: u64| ms.is_multiple_of(MINUTE_MS) && u32::try_from(ms / MINUTE_MS).is_ok();
    anyhow::ensure!(cut_off.0.is_none_or(is_valid), "expected a whole number of minutes");
    Ok(cut_off)
}

fn get_cut_off_ms(schedule: &Schedule) -> Option<u64> {
    schedule.day_cut_off_minutes.map(|minutes| u64::from(minutes) * MINUTE_MS)
}

fn describe_schedule(schedule: &Schedule) -> serde_json::Value {
    let format = |duration_ms: Option<u64>| match duration_ms.map(Duration::from_millis) {
        Some(duration) if duration.as_millis() % 86_400_000 == 0 => {
            format!("{}d", duration.as_secs() / 86_400)
        }
        Some(duration) => humantime::format_duration(duration).to_string(),
        None => "never".to_owned(),
    };
    json!({
        "checkpoint_interval": format(Some(schedule.checkpoint_interval_ms)),
        "refresh_interval": format(schedule.refresh_interval_ms),
        "retention": format(schedule.retention_ms),
        "day_cut_off": format(get_cut_off_ms(schedule)),
    })
}

pub async fn run_schedule_command(command: ScheduleCommand, format: Format) -> anyhow::Result<()> {
    let schedule = match command {
        ScheduleCommand::Show(arguments) => {
            arguments.connect_operators().await?.get_status().await?.schedule
        }
        ScheduleCommand::Set(ScheduleArguments { schedule, operators }) => {
            schedule.set_schedule(operators.connect_operators().await?).await?
        }
    };
    Ok(print_object(format, &describe_schedule(&schedule))?)
}

impl ScheduleOptions {
    /// Returns `current` with the values that were given.
    pub fn override_schedule(&self, current: Schedule) -> anyhow::Result<Schedule> {
        let override_value = |given: Option<OptionalDuration>, kept| given.map_or(kept, |it| it.0);
        let schedule = Schedule {
            checkpoint_interval_ms: (self.checkpoint_interval)
                .unwrap_or(current.checkpoint_interval_ms),
            refresh_interval_ms: override_value(self.refresh_interval, current.refresh_interval_ms),
            retention_ms: override_value(self.retention, current.retention_ms),
            day_cut_off_minutes: override_value(self.day_cut_off, get_cut_off_ms(&current))
                .map(|cut_off_ms| (cut_off_ms / MINUTE_MS) as u32),
        };
        schedule.validate().map_err(anyhow::Error::msg)?;
        Ok(schedule)
    }

    /// Approves the schedule in force with the values that were given, and returns it.
    pub async fn set_schedule(&self, mut operators: Operators) -> anyhow::Result<Schedule> {
        let current = operators.get_status().await?.schedule;
        let schedule = self.override_schedule(current)?;
        if schedule != current {
            operators.approve_motion(Motion::SetSchedule(schedule)).await?;
        }
        Ok(schedule)
    }
}

pub async fn run_refresh(arguments: ChangeArguments, format: Format) -> anyhow::Result<()> {
    let mut operators = arguments.operators.connect_operators().await?;
    let first_id = match wait_for_response(operators.session.find_missed_refresh()).await? {
        Some(id) => {
            print_notice!("refresh {id} already has its quorum, so this approval is not needed");
            id
        }
        None => operators.approve_motion(Motion::Refresh).await?.unwrap_or_default(),
    };
    // A later refresh replaces one that is running.
    let is_selected = |it: &CampaignStatus| it.purpose == Purpose::Refresh && it.id.0 >= first_id;
    let campaigns = follow_campaigns(&mut operators, arguments.wait, is_selected, |_| true).await?;
    Ok(print_object(format, &json!({ "campaigns": campaigns }))?)
}

pub async fn run_status(arguments: OperatorArguments, format: Format) -> anyhow::Result<()> {
    let mut operators = arguments.connect_operators().await?;
    let status = operators.get_status().await?;
    let (network, header) = (operators.network(), operators.session.ledger.header());
    let get_name = |&auditor: &AuditorId| network.get_name(NodeId::Auditor(auditor));
    let get_firm_name = |&firm: &FirmId| network.get_firm_record(firm).map(|firm| &firm.name);
    let list_auditors = |expected: Status| -> Vec<_> {
        let records = network.auditor_records().filter(|&(.., status)| status == expected);
        records.map(|(_, auditor, _)| &auditor.name).collect()
    };
    let list_suspects = |expects_evicted: bool| -> Vec<_> {
        let suspects = status.suspects.iter().filter(|it| it.1 == expects_evicted);
        suspects.map(|(auditor, _)| get_name(auditor)).collect()
    };
    let campaigns = status.campaigns.iter().map(|it| it.summarize(network, status.time_ms));
    let pending_motions = status.pending_motions.iter().map(|(motion, firms)| {
        json!({ "motion": motion, "approvals": firms.iter().map(get_firm_name).collect::<Vec<_>>() })
    });
    let decisions = status.decisions.iter().rev().map(|decision| {
        let refusal = decision.result.as_ref().err();
        json!({ "motion": decision.motion, "height": decision.height, "refusal": refusal })
    });
    let reaudits = status.reaudits.iter().map(ReauditStatus::summarize);
    let checkpoints = &status.checkpoints;
    let format_dates =
        |dates: &[SettlementDate]| Vec::from_iter(dates.iter().map(ToString::to_string));
    let document = json!({
        "height": status.height,
        "policy_version": header.policy.map(|policy| policy.version),
        "roster_version": network.roster_id().version,
        "firm_count": network.firms().count(),
        "ledger_epoch": network.ledger_epoch(),
        "epoch_pending": network.is_epoch_pending(),
        "firm_quorum": network.firm_quorum(),
        "auditors": {
            "active_count": list_auditors(Status::Active).len(),
            "leaving": list_auditors(Status::Leaving),
            "suspended": header.suspended.iter().map(get_name).collect::<Vec<_>>(),
            "suspected": list_suspects(false),
            "evicted": list_suspects(true),
        },
        "stored_positions": status.positions,
        "schedule": describe_schedule(&status.schedule),
        "checkpoints": {
            "count": checkpoints.checkpoint_count,
            "end_position": checkpoints.end_position,
            "running_attempt": checkpoints.attempt_count,
            "open_dates": format_dates(&checkpoints.open_dates),
            "closing_dates": format_dates(&checkpoints.closing_dates),
        },
        "campaigns": campaigns.collect::<Vec<_>>(),
        "reaudits": reaudits.collect::<Vec<_>>(),
        "pending_motions": pending_motions.collect::<Vec<_>>(),
        "decisions": decisions.collect::<Vec<_>>(),
    });
    Ok(print_object(format, &document)?)
}
