//! The comparison of verdicts with a plaintext evaluation.

use std::collections::HashMap;
use std::sync::Arc;

use curlew_client::api::PaymentState;
use curlew_rules::{MemberDirectory, PaymentRecord, Policy};
use tokio::sync::Mutex;

/// The verdicts that could not be confirmed.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct CheckResult {
    /// Those that differ from the evaluation.
    pub wrong_count: u64,
    /// Those whose policy version is not available.
    pub unchecked_count: u64,
}

/// Evaluates payments under the policy versions that their verdicts name.
pub struct Checker {
    members: MemberDirectory,
    policies: Mutex<HashMap<u64, Arc<Policy>>>,
}

impl Checker {
    /// Starts with `policy`, the content of `version`.
    pub fn new(members: MemberDirectory, version: u64, policy: Arc<Policy>) -> Self {
        Self { members, policies: Mutex::new([(version, policy)].into()) }
    }

    /// Checks the verdicts in `states` against `records`, and calls `download` for a new policy.
    pub async fn check_verdicts<F: Future<Output = Option<(u64, Policy)>>>(
        &self,
        download: impl Fn() -> F,
        records: &[PaymentRecord],
        states: &[PaymentState],
    ) -> CheckResult {
        let mut result = CheckResult::default();
        let mut cached: Option<(u64, Option<Arc<Policy>>)> = None;
        for (record, &state) in records.iter().zip(states) {
            let PaymentState::Accepted { policy_version, outcome: Some(actual), .. } = state else {
                continue;
            };
            if cached.as_ref().is_none_or(|(version, _)| *version != policy_version) {
                cached = Some((policy_version, self.get_policy(download(), policy_version).await));
            }
            let Some((_, Some(policy))) = &cached else {
                result.unchecked_count += 1;
                continue;
            };
            let expected = record.to_payment(&self.members).and_then(|p| policy.evaluate(&p));
            result.wrong_count += u64::from(expected != Ok(actual));
        }
        result
    }

    async fn get_policy(
        &self,
        download: impl Future<Output = Option<(u64, Policy)>>,
        version: u64,
    ) -> Option<Arc<Policy>> {
        let mut policies = self.policies.lock().await;
        // A gateway serves only the policy in force, so an older version cannot be downloaded.
        if policies.keys().all(|&known| known < version) {
            let (current_version, policy) = download.await?;
            policies.insert(current_version, Arc::new(policy));
        }
        policies.get(&version).cloned()
    }
}

#[cfg(test)]
mod tests {
    use curlew_operator::policy::synthetic::generate_limit_rows;
    use curlew_rules::{Outcome, ScreeningKey, SizeClass};

    use super::*;

    #[tokio::test]
    async fn verdict_is_checked_under_the_version_that_it_names() {
        let create_policy = |listed_party| {
            let keys = [ScreeningKey::from_identifier(listed_party)];
            Policy::new(1, generate_limit_rows(1), keys, SizeClass::Two).unwrap()
        };
        let checker =
            Checker::new(MemberDirectory::new(["m01"]).unwrap(), 1, Arc::new(create_policy("X1")));
        let record: PaymentRecord = serde_json::from_value(serde_json::json!({
            "payment_id": "a", "member": "m01", "counterparty": "m01", "debtor": "D1",
            "creditor": "C1", "amount": "5", "currency": "EUR", "settlement_date": "2027-01-08",
        }))
        .unwrap();
        let outcome = Some(Outcome::PASS);
        for (policy_version, wrong_count, unchecked_count) in [(3, 1, 0), (1, 0, 0), (2, 0, 1)] {
            let states = [PaymentState::Accepted {
                position: 1,
                policy_version,
                outcome,
                finality: Default::default(),
            }];
            let download = || async { Some((3, create_policy("D1"))) };
            let actual = checker.check_verdicts(download, std::slice::from_ref(&record), &states);
            assert_eq!(actual.await, CheckResult { wrong_count, unchecked_count });
        }
    }
}
