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
        let tasks = (0..).zip(old.tasks).map(super::Task::from_version_1).collect();
        Self { tasks, policies: old.policies }
    }
}
