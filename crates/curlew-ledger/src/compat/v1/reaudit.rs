//! The re-audits in a version 1 snapshot.

use serde::Deserialize;

use super::PolicyHistory;
use super::request::version_1::Reaudit;

#[derive(Deserialize)]
pub(crate) struct Reaudits {
    reaudits: Vec<Reaudit>,
    policies: PolicyHistory,
}

impl From<Reaudits> for super::Reaudits {
    fn from(old: Reaudits) -> Self {
        let reaudits = (0..).zip(old.reaudits).map(super::Reaudit::from_version_1).collect();
        Self { reaudits, policies: old.policies, ..Self::default() }
    }
}
