//! The subject of a re-audit.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Rule;
use crate::ids::PolicyId;

/// A rule under one policy version. A transaction has at most one verdict for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleVersion {
    /// The rule.
    pub rule: Rule,
    /// The policy.
    pub policy: PolicyId,
}

impl fmt::Display for RuleVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} under policy version {}", self.rule.name(), self.policy.version)
    }
}
