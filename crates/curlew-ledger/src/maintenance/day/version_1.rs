//! The settlement dates in a version 1 snapshot.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{Calendar, Group, PartPositions, Phase};
use curlew_rules::{Currency, MemberId, SettlementDate};
use serde::Deserialize;

use super::closings::Closings;
use super::group::{self, CountKey};

#[derive(Deserialize)]
pub(crate) struct Days {
    groups: BTreeMap<Group, GroupState>,
    group_counts: BTreeMap<MemberId, usize>,
    _batches: Vec<Unfinished>,
    barred_dates: BTreeSet<SettlementDate>,
    _closing_dates: Vec<Unfinished>,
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
        Self {
            groups: old.groups.into_iter().map(|(group, state)| (group, state.into())).collect(),
            group_counts: old.group_counts,
            calendar: Calendar { cut_off_date: old.cut_off_date, window: None, phases },
            closings,
            ..Self::default()
        }
    }
}
