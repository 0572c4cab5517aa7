//! The re-audits in a version 1 snapshot.

use serde::Deserialize;

use super::PolicyHistory;
use super::task::version_1::Task;

#[derive(Deserialize)]
pub(crate) struct Reaudits {
    tasks: Vec<Task>,
    policies: PolicyHistory,
}

impl From<Reaudits> for super::Reaudits {
    fn from(old: Reaudits) -> Self {
        Self { tasks: old.tasks.into_iter().map(Into::into).collect(), policies: old.policies }
    }
}
