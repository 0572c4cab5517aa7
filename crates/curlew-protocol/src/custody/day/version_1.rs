//! The settlement dates in a version 1 snapshot.

use std::collections::{BTreeMap, BTreeSet};

use curlew_rules::{MemberId, SettlementDate};
use serde::Deserialize;

use super::closings::Closings;
use super::group::{Group, GroupState};
use crate::FirmId;
use crate::codec::Unfinished;

#[derive(Deserialize)]
pub(crate) struct Days {
    groups: BTreeMap<Group, GroupState>,
    group_counts: BTreeMap<MemberId, usize>,
    _batches: Vec<Unfinished>,
    barred_dates: BTreeSet<SettlementDate>,
    _closing_dates: Vec<Unfinished>,
    attested_dates: BTreeMap<FirmId, SettlementDate>,
    cut_off_date: Option<SettlementDate>,
    closings: Closings,
}

impl From<Days> for super::Days {
    fn from(old: Days) -> Self {
        Self {
            groups: old.groups,
            group_counts: old.group_counts,
            batches: Default::default(),
            barred_dates: old.barred_dates,
            closing_dates: Default::default(),
            attested_dates: old.attested_dates,
            cut_off_date: old.cut_off_date,
            closings: old.closings,
        }
    }
}
