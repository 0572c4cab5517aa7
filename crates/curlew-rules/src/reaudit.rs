//! The rules that can be evaluated again under a later policy.

use serde::{Deserialize, Serialize};

use crate::SanctionsMatch;

/// A rule that depends on the policy and can be evaluated on a stored record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ReauditRule {
    /// The amount is at most the transaction limit.
    CounterpartyLimit,
    /// No party that the payment names is listed.
    Sanctions,
}

impl ReauditRule {
    /// Whether a verdict has the field `stored_keys_only`: a record lacks the candidate keys that did not
    /// fit in its size class. Which records do depends on their parties, so every pass states it.
    pub fn covers_stored_keys_only(self, passes: bool) -> bool {
        self == Self::Sanctions && passes
    }

    /// Returns the `sanctions_match` of a verdict. A re-audit has only keys, so it classifies no failure.
    pub fn select_match_mark(self, passes: bool) -> Option<SanctionsMatch> {
        (self == Self::Sanctions && !passes).then_some(SanctionsMatch::Unclassified)
    }

    /// Every rule.
    pub const ALL: [Self; 2] = [Self::CounterpartyLimit, Self::Sanctions];

    /// The name in commands and results.
    pub fn name(self) -> &'static str {
        match self {
            Self::CounterpartyLimit => "counterparty_limit",
            Self::Sanctions => "sanctions",
        }
    }
}
