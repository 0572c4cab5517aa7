//! Motions in words, with the values that a firm needs to approve the same motion.

use std::time::Duration;

use curlew_rules::SettlementDate;
use curlew_timers::{DAY_MS, MINUTE_MS};
use itertools::Itertools;

use super::Motion;
use crate::genesis::{Auditor, Member};
use crate::maintenance::reaudit::RuleVersion;
use crate::maintenance::{AuditorChange, Departure};
use crate::roster::RosterChange;
use crate::schedule::{Schedule, Setting};
use crate::upgrade::ProtocolChange;
use crate::{FirmId, Network, NodeId};

/// Bounds a status, since one firm can propose motions as large as an entry.
const MAX_DESCRIPTION_BYTES: usize = 2000;

impl Motion {
    /// Returns the motion in words. Names and addresses in it are a firm's untrusted text.
    pub fn format_description(&self, network: &Network) -> String {
        let mut text = match self {
            Self::Refresh => "refresh all stored shares".into(),
            Self::SetSchedule(schedule) => describe_settings(&schedule.list_settings()),
            Self::ChangeSchedule(settings) => describe_settings(settings),
            Self::CloseDay(date) => format!("close day {date}"),
            Self::ConfirmDate(date) => format!("confirm that today is {date}"),
            &Self::ChangeProtocol(change) => describe_protocol_change(change),
            Self::CutOffDay(date) => format!("cut off day {date}"),
            Self::ChangeRoster(changes) => {
                changes.0.iter().map(|change| describe_roster_change(network, change)).join("; ")
            }
            Self::ChangeAuditors(change) | Self::DeclareFirmLost(_, change) => {
                describe_auditor_change(network, change)
            }
            Self::Reaudit(request) => {
                let end = match request.range.end {
                    u64::MAX => String::new(),
                    end => format!(" and below {end}"),
                };
                let start = request.range.start;
                format!(
                    "re-audit {}, from position {start}{end}",
                    describe_rule(&request.rule_version)
                )
            }
            Self::ReauditDates(request, [first, last]) => {
                let start = (first.0 > 0).then(|| format!("from date {first}"));
                let end = (last.0 < u16::MAX).then(|| format!("to date {last}"));
                let dates = start.into_iter().chain(end).join(" ");
                format!("re-audit {}, {dates}", describe_rule(&request.rule_version))
            }
            Self::CancelReaudit(rule_version) => {
                format!("cancel the re-audit of {}", describe_rule(rule_version))
            }
            Self::AddMember { member, first_date } => describe_new_member(member, *first_date),
            Self::RemoveMember(member) => {
                describe_roster_change(network, &RosterChange::RemoveMember(*member))
            }
            Self::WriteOffTotals(_, transactions) => {
                let positions = transactions.iter().map(|it| format!(", position {}", it.position));
                format!("write off the lost totals{}", positions.format(""))
            }
            Self::WriteOff(transactions) => {
                let positions = transactions.iter().map(|it| it.position).join(", ");
                format!(
                    "write off {} lost transactions, at positions {positions}",
                    transactions.len()
                )
            }
        };
        if text.len() > MAX_DESCRIPTION_BYTES {
            text.replace_range(text.floor_char_boundary(MAX_DESCRIPTION_BYTES).., "...");
        }
        text
    }
}

fn describe_protocol_change(change: ProtocolChange) -> String {
    match change {
        ProtocolChange::Prepare(version) => format!("prepare protocol version {version}"),
        ProtocolChange::Activate { version, is_forced } => {
            format!(
                "activate protocol version {version}{}",
                if is_forced { ", forced" } else { "" }
            )
        }
        ProtocolChange::Require(version) => format!("require protocol version {version}"),
        ProtocolChange::RequireForced(version) => {
            format!("require protocol version {version}, forced")
        }
    }
}

fn describe_rule(RuleVersion { rule, policy }: &RuleVersion) -> String {
    format!("{} under policy version {}", rule.name(), policy.version)
}

fn get_firm_name(network: &Network, firm: FirmId) -> &str {
    network.get_firm_record(firm).map_or("the new firm", |firm| &firm.name)
}

fn describe_joiner(
    network: &Network,
    Auditor { name, firm, public_key, address }: &Auditor,
) -> String {
    format!(
        "add auditor {name} of {} at {address} with key {public_key}",
        get_firm_name(network, *firm)
    )
}

fn describe_new_member(member: &Member, first_date: Option<SettlementDate>) -> String {
    let start = first_date.map(|date| format!(", from settlement date {date}")).unwrap_or_default();
    format!("add member {} with key {}{start}", member.name, member.public_key)
}

fn describe_auditor_change(network: &Network, change: &AuditorChange) -> String {
    let departures = change.leavers.iter().map(|&auditor| {
        let name = network.get_name(NodeId::Auditor(auditor));
        match change.departure {
            Departure::Drain => format!("remove auditor {name}"),
            Departure::Loss { is_forced: false } => format!("declare auditor {name} lost"),
            Departure::Loss { is_forced: true } => {
                format!("declare auditor {name} lost, even if transactions are lost")
            }
        }
    });
    departures.chain(change.joiners.iter().map(|it| describe_joiner(network, it))).join("; ")
}

fn describe_roster_change(network: &Network, change: &RosterChange) -> String {
    let get_auditor_name = |&auditor| network.get_name(NodeId::Auditor(auditor));
    let get_name = |&firm| get_firm_name(network, firm);
    match change {
        RosterChange::AddAuditor(auditor) => describe_joiner(network, auditor),
        RosterChange::DrainAuditor(auditor) => {
            format!("remove auditor {}", get_auditor_name(auditor))
        }
        RosterChange::RetireAuditor(auditor) => {
            format!("retire auditor {}", get_auditor_name(auditor))
        }
        RosterChange::MoveAuditor { auditor, address } => {
            format!("move auditor {} to {address}", get_auditor_name(auditor))
        }
        RosterChange::RotateGatewayKey { member, public_key } => {
            format!(
                "set the gateway key of {} to {public_key}",
                network.get_name(NodeId::Gateway(*member))
            )
        }
        RosterChange::RotateOperatorKey { firm, public_key } => {
            format!("set the operator key of {} to {public_key}", get_name(firm))
        }
        RosterChange::AddFirm(_, firm) => format!(
            "add firm {} at {} and {} with operator key {}, ledger key {} and consensus key {}",
            firm.name,
            firm.ledger_address,
            firm.consensus_address,
            firm.operator_key,
            firm.ledger_key,
            firm.consensus_key
        ),
        RosterChange::DrainFirm(firm) => format!("remove firm {}", get_name(firm)),
        RosterChange::MoveLedgerNode { firm, ledger_address, consensus_address } => {
            format!(
                "move the ledger node of {} to {ledger_address} and {consensus_address}",
                get_name(firm)
            )
        }
        RosterChange::RotateLedgerKeys { firm, ledger_key, consensus_key } => {
            format!(
                "set the ledger key of {} to {ledger_key} and its consensus key to {consensus_key}",
                get_name(firm)
            )
        }
        RosterChange::StartEpoch(epoch) => format!("start ledger epoch {epoch}"),
        &RosterChange::ChangeProtocol { change, .. } => describe_protocol_change(change),
        RosterChange::StartLanes => "draw committees in lanes".to_owned(),
        RosterChange::StartRevisedRules { .. } => "start the revised ledger rules".to_owned(),
        RosterChange::StartProtocolVersion { version, .. } => {
            format!("start protocol version {version}")
        }
        RosterChange::AddMember { member, first_date } => {
            describe_new_member(member, Some(*first_date))
        }
        RosterChange::DrainMember(member) => {
            format!("drain member {}", network.get_name(NodeId::Gateway(*member)))
        }
        RosterChange::RemoveMember(member) | RosterChange::DismissMember { member, .. } => {
            format!("remove member {}", network.get_name(NodeId::Gateway(*member)))
        }
        RosterChange::RetireMember(member) => {
            format!("retire member {}", network.get_name(NodeId::Gateway(*member)))
        }
    }
}

fn describe_settings(settings: &[Setting]) -> String {
    let options = settings.iter().map(Setting::format_option);
    format!(
        "set the schedule: {}",
        options.map(|(name, value)| format!("{name} {value}")).join(", ")
    )
}

impl Schedule {
    /// Returns every value as a setting.
    pub fn list_settings(&self) -> [Setting; 4] {
        [
            Setting::CheckpointInterval(self.checkpoint_interval_ms),
            Setting::RefreshInterval(self.refresh_interval_ms),
            Setting::Retention(self.retention_ms),
            Setting::DayCutOff(self.day_cut_off_minutes),
        ]
    }
}

impl Setting {
    /// Returns the setting's name, and its value as `curlew schedule set` takes it.
    pub fn format_option(&self) -> (&'static str, String) {
        let format_duration = |duration_ms: Option<u64>| match duration_ms {
            Some(duration_ms) if duration_ms % DAY_MS == 0 => format!("{}d", duration_ms / DAY_MS),
            Some(it) => humantime::format_duration(Duration::from_millis(it)).to_string(),
            None => "never".to_owned(),
        };
        let format_days =
            |count: Option<u16>| count.map_or("unlimited".into(), |it| format!("{it}d"));
        match *self {
            Self::CheckpointInterval(it) => ("checkpoint_interval", format_duration(Some(it))),
            Self::RefreshInterval(it) => ("refresh_interval", format_duration(it)),
            Self::Retention(it) => ("retention", format_duration(it)),
            Self::DayCutOff(minutes) => {
                ("day_cut_off", format_duration(minutes.map(|it| u64::from(it) * MINUTE_MS)))
            }
            Self::StatementWindow(it) => ("statement_window", format_duration(Some(it))),
            Self::BlockRetention(None) => ("block_retention", "unlimited".into()),
            Self::BlockRetention(it) => ("block_retention", format_duration(it)),
            Self::ReauditWindow(None) => ("reaudit_window", "unlimited".into()),
            Self::ReauditWindow(it) => ("reaudit_window", format_duration(it)),
            Self::VoidWindow(it) => ("void_window", format_duration(Some(it))),
            Self::MoveRate(it) => ("move_rate", it.map_or("unlimited".into(), |it| it.to_string())),
            Self::PastDays(count) => ("date_window_back", format_days(count)),
            Self::FutureDays(count) => ("date_window_ahead", format_days(count)),
        }
    }
}
