//! The settlement dates in a version 1 snapshot.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{Calendar, Group, PartPositions, Phase};
use curlew_rules::{Currency, MemberId, PublicTerms, SettlementDate};
use serde::Deserialize;

use super::PendingBatch;
use super::closings::Closings;
use super::group::{self, CountKey};
use super::phases::Progress;

#[derive(Deserialize)]
pub(crate) struct Days {
    groups: BTreeMap<Group, GroupState>,
    group_counts: BTreeMap<MemberId, usize>,
    batches: BTreeMap<u64, (MemberId, Vec<Option<PublicTerms>>)>,
    barred_dates: BTreeSet<SettlementDate>,
    /// The barred dates without final verdicts, each with a position above its transactions.
    closing_dates: BTreeMap<SettlementDate, u64>,
    _attested_dates: BTreeMap<FirmId, SettlementDate>,
    cut_off_date: Option<SettlementDate>,
    closings: BTreeMap<(Currency, MemberId), History>,
}

#[derive(Deserialize)]
struct GroupState {
    pending_count: u32,
    payment_count: u64,
    settled_counts: BTreeMap<u64, u64>,
    statements: BTreeMap<u16, PartPositions>,
}

impl From<GroupState> for group::GroupState {
    fn from(
        GroupState { pending_count, payment_count, settled_counts, statements }: GroupState,
    ) -> Self {
        let settled_counts = (settled_counts.into_iter())
            .map(|(window_start, count)| (CountKey { window_start, added_member_count: 0 }, count))
            .collect();
        Self { pending_count, payment_count, settled_counts, statements }
    }
}

/// An account's 4 latest closed dates, and the earliest of the others.
#[derive(Deserialize)]
struct History {
    revisions: BTreeMap<SettlementDate, Option<(u16, PartPositions)>>,
    first_forgotten: Option<SettlementDate>,
}

impl From<Days> for super::Days {
    fn from(old: Days) -> Self {
        let mut closings = Closings::default();
        for ((currency, member), history) in old.closings {
            for (date, revision) in history.revisions {
                closings.insert(Group { date, currency, member }, revision, None);
            }
            if let Some(date) = history.first_forgotten {
                closings.insert_forgotten(Group { date, currency, member });
            }
        }
        let phases = old.barred_dates.into_iter().map(|date| (date, Phase::Closed)).collect();
        let batches = old.batches.into_iter().map(|(first_position, (member, terms))| {
            let (written_off_payments, added_member_count) = Default::default();
            (
                first_position,
                PendingBatch { member, terms, written_off_payments, added_member_count },
            )
        });
        let mut days = Self {
            batches: batches.collect(),
            is_replaying_version_1: true,
            groups: old.groups.into_iter().map(|(group, state)| (group, state.into())).collect(),
            group_counts: old.group_counts,
            calendar: Calendar { cut_off_date: old.cut_off_date, phases, ..Calendar::default() },
            closings,
            ..Self::default()
        };
        // A close that an unsettled batch has held back starts again at the fixing of its totals.
        for (date, phase_start_position) in old.closing_dates {
            let currency_count = days.count_currencies(date);
            days.calendar.phases.insert(date, Phase::CutOff);
            let progress = Progress {
                phase_start_ms: 0,
                statement_window: None,
                phase_start_position,
                is_close_requested: true,
                currency_count,
                policy: None,
            };
            days.progress.insert(date, progress);
        }
        days
    }
}
