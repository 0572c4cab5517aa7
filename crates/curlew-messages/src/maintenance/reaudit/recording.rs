//! Either event that records the verdicts of a re-audit.

use std::ops::Range;

use itertools::Either;

use super::vote::RuleResult;
use super::{Recorded, RuleVersion, SignedSummary};
use crate::maintenance::MaintenanceEvent;

/// The verdicts in one event.
#[derive(Clone, Copy)]
pub enum Recording<'a> {
    /// Those of one segment of an itemized job.
    Itemized(&'a Recorded),
    /// Those of a summarized job.
    Summarized(&'a SignedSummary),
}

impl<'a> Recording<'a> {
    /// Returns the verdicts that `event` records, if it records any.
    pub fn from_maintenance_event(event: &'a MaintenanceEvent) -> Option<Self> {
        match event {
            MaintenanceEvent::Reaudited(recorded) => Some(Self::Itemized(recorded)),
            MaintenanceEvent::ReauditSummarized(signed) => Some(Self::Summarized(signed)),
            _ => None,
        }
    }

    /// What was evaluated.
    pub fn rule_version(self) -> RuleVersion {
        match self {
            Self::Itemized(recorded) => recorded.rule_version,
            Self::Summarized(signed) => signed.summary.rule_version,
        }
    }

    /// Returns the results at `positions`, in ascending order.
    pub fn iter_results(self, positions: Range<u64>) -> impl Iterator<Item = RuleResult> + 'a {
        match self {
            Self::Itemized(recorded) => {
                let results = recorded.verdicts.iter().map(RuleResult::from);
                Either::Left(results.filter(move |result| positions.contains(&result.position)))
            }
            Self::Summarized(signed) => Either::Right(signed.summary.iter_results(positions)),
        }
    }

    /// Whether `position` has a verdict.
    pub fn contains(self, position: u64) -> bool {
        self.iter_results(position..position.saturating_add(1)).next().is_some()
    }
}
