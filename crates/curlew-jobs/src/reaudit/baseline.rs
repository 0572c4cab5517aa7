//! The verdicts of the previous re-audit of a job's range, from the blocks that recorded them.

use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::reaudit::{Baseline, Recording, RuleVersion, Start};

use crate::job::Job;

/// It is equal for all auditors, since the ledger names the blocks.
#[derive(Default)]
pub(super) struct PreviousVerdicts {
    /// The policy of the verdicts, if there are any.
    pub(super) policy: Option<PolicyId>,
    first_position: u64,
    /// By position, whether the rule passed.
    passes: Vec<Option<bool>>,
}

impl PreviousVerdicts {
    pub(super) async fn fetch(job: &Job, start: &Start, baseline: Option<Baseline>) -> Self {
        let Some(Baseline { policy_version, heights }) = baseline else { return Self::default() };
        let (first_position, length) = (start.range.start, start.range.end - start.range.start);
        let mut verdicts =
            Self { policy: None, first_position, passes: vec![None; length as usize] };
        let blocks = job.get_blocks(&heights).await;
        for (_, recording) in blocks.iter().flat_map(|block| Recording::list_in_block(block)) {
            let RuleVersion { rule, policy } = recording.rule_version();
            if (rule, policy.version) != (start.rule_version.rule, policy_version) {
                continue;
            }
            // An unauthenticated record failed without an evaluation.
            let results = recording.iter_results(start.range.clone());
            for result in results.filter(|result| !result.is_unauthenticated) {
                verdicts.passes[(result.position - first_position) as usize] = Some(result.passes);
                verdicts.policy = Some(policy);
            }
        }
        verdicts
    }

    /// Returns whether `position` passed, or `None` if it has no verdict.
    pub(super) fn get(&self, position: u64) -> Option<bool> {
        *self.passes.get((position - self.first_position) as usize)?
    }
}
