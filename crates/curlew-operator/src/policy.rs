//! Changes to the policy in force.

mod preview;
mod repetition;
pub mod synthetic;
mod upload;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_formats::{SanctionsList, read_sanctions};
use curlew_ledger::MAX_DAILY_LIMIT_CHANGE_COUNT;
use curlew_messages::maintenance::Proposal;
use curlew_rules::{
    KeyBasis, LimitRow, ListedKey, MemberDirectory, MemberId, Policy, PolicyDifference, PolicyPart,
    SizeClass, format_amount,
};
use futures::future::join_all;
use serde::Serialize;

use self::synthetic::{generate_limit_rows, generate_sanctions_keys};
pub(crate) use self::upload::PolicyUpload;
use crate::Cluster;
use crate::operators::{ConcurrentChange, Operators};
use crate::output::{Format, RowWriter};
use crate::session::Session;

/// The longest wait for a running gateway to load a policy that is in force.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(10);

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The parts of a policy to replace; `None` keeps a part.
#[derive(Clone, Debug, Default)]
pub struct PolicyUpdate {
    /// All limits.
    pub limit_rows: Option<Vec<LimitRow>>,
    /// The whole sanctions list.
    pub sanctions_keys: Option<Vec<ListedKey>>,
    /// All exemptions.
    pub exemptions: Option<curlew_rules::ExemptionList>,
    /// The smallest size class.
    pub minimum_size_class: Option<SizeClass>,
    /// The most keys that may leave the sanctions list.
    pub max_removed_key_count: usize,
    /// Whether any number of keys may be removed or exempted.
    pub allows_large_removal: bool,
}

impl PolicyUpdate {
    /// Whether the update keeps every part.
    pub fn is_empty(&self) -> bool {
        !PolicyPart::ALL.into_iter().any(|part| self.has_part(part))
    }

    fn has_part(&self, part: PolicyPart) -> bool {
        match part {
            PolicyPart::Limits => self.limit_rows.is_some(),
            PolicyPart::SanctionsList => self.sanctions_keys.is_some(),
            PolicyPart::Exemptions => self.exemptions.is_some(),
            PolicyPart::MinimumSizeClass => self.minimum_size_class.is_some(),
        }
    }

    /// Returns the policy whose other parts and whose members are those that `session` has in force.
    fn apply_to_session(&self, Session { ledger, .. }: &Session) -> anyhow::Result<Policy> {
        let eligibilities = ledger.network().list_eligibilities();
        let current = ledger.policy().map(|loaded| &**loaded.compiled.policy());
        let policy = self.apply_to_policy(eligibilities.len(), current)?;
        match policy.eligibilities() == eligibilities {
            true => Ok(policy),
            false => Ok(policy.replace_members(&eligibilities)?),
        }
    }

    /// Returns the policy whose other parts are those of `current`.
    pub fn apply_to_policy(
        &self,
        member_count: usize,
        current: Option<&Policy>,
    ) -> anyhow::Result<Policy> {
        let limit_rows = self.limit_rows.as_deref().or(current.map(Policy::limit_rows));
        let keys =
            (self.sanctions_keys.clone()).or_else(|| Some(current?.iter_listed_keys().collect()));
        let (limit_rows, keys) = limit_rows
            .zip(keys)
            .context("no policy is in force, so give both --limits and --sanctions")?;
        let size_class = self.minimum_size_class.or(current.map(Policy::minimum_size_class));
        let kept_rows = current.map(|current| current.list_leavers_rows(limit_rows));
        let limit_rows = limit_rows.iter().copied().chain(kept_rows.unwrap_or_default());
        let policy = Policy::from_listed_keys(
            member_count,
            limit_rows,
            keys,
            size_class.unwrap_or(SizeClass::Two),
        )?;
        let exempt_keys =
            (self.exemptions.as_ref().map(|it| it.select_keys(|key| policy.is_listed(key))))
                .or_else(|| Some(current?.iter_exempt_keys().collect()));
        Ok(policy.replace_exemptions(exempt_keys.unwrap_or_default())?)
    }

    /// Returns the update with synthetic limits and a synthetic list, unless it has its own.
    pub fn add_synthetic_parts(mut self, member_count: usize) -> Self {
        self.limit_rows.get_or_insert_with(|| generate_limit_rows(member_count));
        self.sanctions_keys
            .get_or_insert_with(|| KeyBasis::Stated.label_keys(generate_sanctions_keys()));
        self
    }

    /// Returns the policy whose other parts are synthetic.
    pub fn apply_to_synthetic_policy(&self, member_count: usize) -> anyhow::Result<Policy> {
        self.clone().add_synthetic_parts(member_count).apply_to_policy(member_count, None)
    }
}

impl<C: Cluster> Operators<C> {
    /// Approves the parts that `update` names, and returns the version in which they are in force. If
    /// another version comes into force meanwhile, they are proposed on top of it.
    pub async fn approve_policy(&mut self, update: &PolicyUpdate) -> anyhow::Result<u64> {
        let policy = update.apply_to_session(&self.session)?;
        let digests = policy.compute_part_digests().into_iter();
        let parts = digests.filter(|&(part, _)| update.has_part(part)).collect();
        let upload = PolicyUpload::new(&self.session, update, &policy)?;
        let confirmation = self.approve_proposal(&Proposal::Policy(parts), Some(upload)).await?;
        // The ledger's receipt covers only the parts that were not in force when the run began.
        let expected = update.apply_to_session(&self.session)?.compute_part_digests();
        let actual =
            self.session.ledger.policy().map(|it| it.compiled.policy().compute_part_digests());
        ensure!(actual.is_none_or(|actual| actual == expected), ConcurrentChange);
        confirmation.result.context("the ledger's receipt has no policy version")
    }
}

/// The output of `curlew policy set`.
#[derive(Debug, Serialize)]
pub struct PolicyChange {
    version: u64,
    digest: String,
    change: String,
    description: String,
    limit_row_count: usize,
    sanctions_key_count: usize,
    minimum_size_class: usize,
    #[serde(flatten)]
    difference: Option<ChangeCounts>,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
struct ChangeCounts {
    previous_version: u64,
    added_limit_rows: usize,
    changed_limit_rows: usize,
    removed_limit_rows: usize,
    added_sanctions_keys: usize,
    removed_sanctions_keys: usize,
    added_exempt_keys: usize,
    removed_exempt_keys: usize,
}

impl ChangeCounts {
    fn new(previous_version: u64, difference: &PolicyDifference) -> Self {
        let get_counts = |part| {
            difference.get_part(part).map_or([0; 3], |it| {
                [it.added_count, it.changed_count, it.removed_count].map(|count| count as usize)
            })
        };
        let [added_limit_rows, changed_limit_rows, removed_limit_rows] =
            get_counts(PolicyPart::Limits);
        let [added_sanctions_keys, _, removed_sanctions_keys] =
            get_counts(PolicyPart::SanctionsList);
        let [added_exempt_keys, _, removed_exempt_keys] = get_counts(PolicyPart::Exemptions);
        Self {
            previous_version,
            added_limit_rows,
            changed_limit_rows,
            removed_limit_rows,
            added_sanctions_keys,
            removed_sanctions_keys,
            added_exempt_keys,
            removed_exempt_keys,
        }
    }
}

/// An update applied to the policy in force, before any firm has approved it.
pub struct PolicyPlan {
    /// The version and policy in force.
    previous: Option<(u64, Arc<Policy>)>,
    policy: Policy,
    difference: PolicyDifference,
    /// Why the policy must not be proposed.
    pub refusal: Option<anyhow::Error>,
}

impl PolicyPlan {
    /// Applies and checks `update`, and proposes nothing. For the first policy, `update` has to be complete.
    pub async fn prepare_update(
        operators: &mut Operators<impl Cluster>,
        update: &PolicyUpdate,
    ) -> anyhow::Result<Self> {
        if update.has_part(PolicyPart::Limits) {
            // The limits keep a leaver's rows only if the policy in force has its removal.
            operators.wait_for_member_policy().await?;
        }
        // This request advances the session, so it precedes the read of the policy in force.
        let status = operators.get_status().await?;
        let minute_count = status.daily_limit_delay_ms.div_ceil(60_000);
        let previous = operators.session.ledger.policy();
        let previous = previous.map(|loaded| (loaded.id.version, loaded.compiled.policy().clone()));
        let current = previous.as_ref().map(|(_, policy)| &**policy);
        let policy = update.apply_to_session(&operators.session)?;
        let check_change = |current: &Policy| {
            ensure!(
                minute_count == 0
                    || current.compute_daily_limits_digest()
                        == policy.compute_daily_limits_digest(),
                "the daily limits changed {MAX_DAILY_LIMIT_CHANGE_COUNT} times within 24 hours, which is the \
                 limit. They can change again in {minute_count} minutes, and the other parts of the policy at once"
            );
            if update.allows_large_removal {
                Ok(())
            } else {
                preview::check_removals(current, &policy)?;
                preview::check_removed_count(current, &policy, update.max_removed_key_count)
            }
        };
        let refusal = match current {
            Some(current) => {
                repetition::find_repetition(operators, status.unrecorded_parts, current, &policy)
                    .await?
                    .map_or_else(|| check_change(current).err(), |error| Some(error.into()))
            }
            None => None,
        };
        Ok(Self {
            difference: PolicyDifference::compute(current, &policy),
            previous,
            policy,
            refusal,
        })
    }

    fn summarize_change(&self, version: u64) -> PolicyChange {
        let Self { previous, policy, difference, .. } = self;
        PolicyChange {
            version,
            digest: policy.digest().to_string(),
            change: difference.compute_digest().to_string(),
            description: difference.to_string(),
            limit_row_count: policy.limit_rows().len(),
            sanctions_key_count: policy.sanctions_keys().len(),
            minimum_size_class: policy.minimum_size_class().key_count(),
            difference: previous
                .as_ref()
                .map(|(version, _)| ChangeCounts::new(*version, difference)),
        }
    }
}

/// Applies `update` to the policy in force, and returns when the result is in force and the running
/// gateways of a local cluster have loaded it.
pub async fn change_policy(
    operators: &mut Operators<impl Cluster>,
    update: &PolicyUpdate,
) -> anyhow::Result<PolicyChange> {
    let mut plan = PolicyPlan::prepare_update(operators, update).await?;
    if let Some(refusal) = plan.refusal {
        return Err(refusal);
    }
    print_notice!("approving change {}: {}", plan.difference.compute_digest(), plan.difference);
    let version = operators.approve_policy(update).await?;
    // Other parts may have changed while the approvals were collected.
    if let Some(loaded) = operators.session.ledger.policy() {
        plan.policy = Policy::clone(loaded.compiled.policy());
    }
    wait_for_gateways(operators.cluster.as_ref(), version).await?;
    Ok(plan.summarize_change(version))
}

/// Waits until the running gateways of a local `cluster` have loaded policy `version`. A gateway that lags
/// only delays its own payments, so the timeout is not an error.
pub async fn wait_for_gateways(cluster: Option<&impl Cluster>, version: u64) -> anyhow::Result<()> {
    let Some(gateways) = cluster.map(Cluster::open_gateways).transpose()? else { return Ok(()) };
    let waits = gateways.iter_clients().map(async |client| {
        let client = client.with_retry_timeout(Duration::ZERO);
        while client.get_status().await.is_ok_and(|status| status.policy_version < version) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    if tokio::time::timeout(PROPAGATION_TIMEOUT, join_all(waits)).await.is_err() {
        print_notice!("warning: a gateway has not loaded policy version {version} yet");
    }
    Ok(())
}

/// Reads sanctions lists, and reports on stderr what each holds.
pub fn read_sanctions_lists(paths: &[PathBuf]) -> anyhow::Result<Vec<SanctionsList>> {
    let read_list = |path: &PathBuf| {
        let list = read_sanctions(path)?;
        print_notice!("{}: {}", path.display(), list.coverage());
        for warning in &list.coverage().warnings {
            let warning = crate::output::escape_control_characters(warning);
            print_notice!("warning: {}: {warning}", path.display());
        }
        for description in list.coverage().describe_ambiguities() {
            print_notice!("note: {}: {description}", path.display());
        }
        Ok(list)
    };
    paths.iter().map(read_list).collect()
}

fn get_member_name(members: &MemberDirectory, id: Option<MemberId>) -> &str {
    id.and_then(|id| members.get_name(id)).unwrap_or("*")
}

/// Writes `rows` with the columns of a limits file.
pub fn write_limit_rows(
    sink: impl Write,
    format: Format,
    rows: &[LimitRow],
    members: &MemberDirectory,
) -> std::io::Result<()> {
    let columns = ["member", "counterparty", "currency", "transaction_limit", "daily_limit"];
    let mut writer = RowWriter::new(sink, format, &columns)?;
    let get_name = |id| get_member_name(members, id);
    for row in rows {
        let [transaction_limit, daily_limit] = [row.transaction_limit, row.daily_limit]
            .map(|limit| format_amount(limit, row.currency));
        let (member, counterparty) = (get_name(row.member), get_name(row.counterparty));
        let cells =
            [member, counterparty, &row.currency.to_string(), &transaction_limit, &daily_limit];
        writer.write_row(&cells.map(Into::into))?;
    }
    writer.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omitted_part_is_kept_and_difference_counts_the_rest() {
        let keys = ["A1", "B2"].map(curlew_rules::ScreeningKey::from_identifier);
        let mut rows = generate_limit_rows(3);
        let previous = Policy::new(3, rows.split_off(1), keys, SizeClass::Six).unwrap();
        rows.extend(&previous.limit_rows()[2..]);
        rows[1].daily_limit += 1;
        let update = PolicyUpdate { limit_rows: Some(rows), ..PolicyUpdate::default() };
        let next = update.apply_to_policy(3, Some(&previous)).unwrap();
        assert_eq!(next.sanctions_keys(), previous.sanctions_keys());
        assert_eq!(next.minimum_size_class(), SizeClass::Six);
        let expected = ChangeCounts {
            previous_version: 4,
            added_limit_rows: 1,
            changed_limit_rows: 1,
            removed_limit_rows: 2,
            added_sanctions_keys: 0,
            removed_sanctions_keys: 0,
            added_exempt_keys: 0,
            removed_exempt_keys: 0,
        };
        assert_eq!(
            ChangeCounts::new(4, &PolicyDifference::compute(Some(&previous), &next)),
            expected
        );
        assert!(update.apply_to_policy(3, None).is_err());
    }

    #[test]
    fn new_limits_keep_the_rows_of_a_removed_member_unless_they_replace_them() {
        let mut eligibilities = [curlew_rules::Eligibility::UNRESTRICTED; 3];
        eligibilities[2].is_removed = true;
        let previous = Policy::new(3, generate_limit_rows(3), [], SizeClass::Two).unwrap();
        let previous = previous.replace_members(&eligibilities).unwrap();
        let [default_row, leaver_row, ..] = generate_limit_rows(3)[..] else { unreachable!() };
        let changed_row = LimitRow { daily_limit: 1, ..leaver_row };
        for (rows, expected) in
            [(vec![default_row], leaver_row), (vec![default_row, changed_row], changed_row)]
        {
            let update = PolicyUpdate { limit_rows: Some(rows), ..PolicyUpdate::default() };
            let next = update.apply_to_policy(3, Some(&previous)).unwrap();
            assert_eq!(next.limit_rows(), [default_row, expected]);
        }
    }

    #[test]
    fn exemption_outlasts_list_updates_until_it_is_withdrawn() {
        let [first, second] = ["A1", "B2"].map(curlew_rules::ScreeningKey::from_identifier);
        let mut policy = Policy::new(3, [], [first], SizeClass::Two).unwrap();
        for (sanctions_keys, exempt_keys, expected) in [
            (None, Some(vec![first, second]), [false, false]),
            (Some(vec![]), None, [false, false]),
            (Some(vec![first, second]), None, [false, false]),
            (None, None, [false, false]),
            (None, Some(vec![second]), [true, false]),
            (None, Some(vec![]), [true, true]),
        ] {
            let sanctions_keys =
                sanctions_keys.map(|keys: Vec<_>| KeyBasis::Stated.label_keys(keys));
            let exemptions = exempt_keys.map(|keys: Vec<_>| keys.into_iter().collect());
            let update = PolicyUpdate { sanctions_keys, exemptions, ..PolicyUpdate::default() };
            let next = update.apply_to_policy(3, Some(&policy)).unwrap();
            policy = Policy::decode(&next.encode()).unwrap();
            assert_eq!([first, second].map(|key| policy.is_listed(key)), expected, "{update:?}");
        }
    }
}
