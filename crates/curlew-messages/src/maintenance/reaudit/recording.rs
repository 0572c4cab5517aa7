//! Either event that records the verdicts of a re-audit.

use std::ops::Range;

use curlew_rules::MemberId;
use itertools::Either;

use super::{Recorded, RuleVersion, SignedSummary, Verdict};
use crate::block::{CertifiedBlock, Event};
use crate::maintenance::MaintenanceEvent;

/// A [`Verdict`] without its member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleResult {
    /// The transaction.
    pub position: u64,
    /// Whether the rule passes.
    pub passes: bool,
    /// [`Verdict::is_unverified`].
    pub is_unverified: bool,
    /// [`Verdict::is_unauthenticated`].
    pub is_unauthenticated: bool,
}

impl RuleResult {
    /// Adds the `member` that submitted the transaction.
    pub fn to_verdict(self, member: MemberId) -> Verdict {
        let Self { position, passes, is_unverified, is_unauthenticated } = self;
        Verdict { position, member, passes, is_unverified, is_unauthenticated }
    }
}

impl From<Verdict> for RuleResult {
    fn from(Verdict { position, passes, is_unverified, is_unauthenticated, .. }: Verdict) -> Self {
        Self { position, passes, is_unverified, is_unauthenticated }
    }
}

/// The verdicts in one event.
#[derive(Clone, Copy)]
pub enum Recording<'a> {
    /// Those of one segment of an itemized job.
    Itemized(&'a Recorded),
    /// Those of a summarized job.
    Summarized(&'a SignedSummary),
}

impl<'a> Recording<'a> {
    /// Returns the verdicts that `block` records, with the indices of their events.
    pub fn list_in_block(block: &'a CertifiedBlock) -> impl Iterator<Item = (usize, Self)> {
        let events = block.result.events.iter().enumerate();
        events.filter_map(|(index, event)| Some((index, Self::from_event(event)?)))
    }

    /// Returns the verdicts that `event` records, if it records any.
    pub fn from_event(event: &'a Event) -> Option<Self> {
        Self::from_maintenance_event(event.as_maintenance()?)
    }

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
