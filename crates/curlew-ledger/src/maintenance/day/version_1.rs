//! The settlement dates in a version 1 snapshot.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{Calendar, Group, PartPositions, Phase};
use curlew_rules::{Currency, MemberId, SettlementDate};
use serde::Deserialize;

use super::closings::Closings;
use super::group::GroupState;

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
            groups: old.groups,
            group_counts: old.group_counts,
            calendar: Calendar { cut_off_date: old.cut_off_date, window: None, phases },
            closings,
            ..Self::default()
        }
    }
}
