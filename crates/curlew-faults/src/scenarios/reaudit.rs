//! Scenarios of re-audits, with every gateway stopped.

use std::time::Instant;

use anyhow::{Context, ensure};
use curlew_client::api::Verdict;
use curlew_devnet::cluster::Role;
use curlew_history::{Event, ReauditResult};
use curlew_messages::maintenance::reaudit::Rule;
use curlew_operator::policy::PolicyUpdate;
use curlew_operator::policy::synthetic::generate_sanctions_keys;
use curlew_rules::{KeyBasis, Outcome, ScreeningKey};
use serde::Deserialize;

use crate::testbed::Testbed;

/// Round 5 is in the authentication of reshared records, round 69 in the circuit of
/// `counterparty_limit`, and round 133 in that for added keys.
pub const LIES: [&str; 6] = [
    "wrong-shares",
    "tampered-round-5",
    "tampered-round-69",
    "withheld-round-133",
    "false-posts",
    "withheld-posts",
];

/// Each rank adds a debtor and a creditor of the workload to the list, 100 keys in all.
const LISTED_RANKS: std::ops::Range<u64> = 10..60;

/// A row of `curlew reaudit`.
#[derive(Deserialize)]
struct Row {
    position: u64,
    verdict: Verdict,
    unverified: bool,
    unauthenticated: bool,
}

/// Re-audits both rules after an auditor was replaced. Two holders are then destroyed, or one is
/// and another has the behaviour `lie`.
pub async fn run_reaudits(testbed: &mut Testbed, lie: Option<&str>) -> anyhow::Result<()> {
    let leaver = testbed.list_auditors([0]).remove(0);
    testbed.run_motion(&format!("auditor replace {} --wait", leaver.name)).await?;
    testbed.recorder.pause_load().await?;
    let gateways = &testbed.list_nodes(Role::Gateway);
    testbed.kill_nodes(gateways).await?;
    let faulty = [1, 2].map(|firm_index| testbed.list_auditors([firm_index]).remove(0));
    let (liars, lost) = faulty.split_at(lie.iter().len());
    testbed.destroy_nodes(lost).await?;
    testbed.start_behaviour(liars, lie.unwrap_or_default()).await?;

    let mut keys = generate_sanctions_keys();
    let parties =
        LISTED_RANKS.flat_map(|rank| ["PAYER", "PAYEE"].map(|it| format!("{it}{rank:015}")));
    keys.extend(parties.map(|party| ScreeningKey::from_identifier(&party)));
    let update = PolicyUpdate {
        sanctions_keys: Some(KeyBasis::Stated.label_keys(keys)),
        ..PolicyUpdate::default()
    };
    let version = testbed.lower_limits(update).await?;
    for rule in Rule::ALL {
        record_reaudit(testbed, rule, version).await?;
    }
    ensure!(lie.is_none() || testbed.has_lied(liars), "the liar had no occasion for {lie:?}");
    testbed.stop_behaviour(liars).await?;
    testbed.restart_nodes(&[gateways, lost].concat()).await?;
    testbed.recorder.resume_load();
    Ok(())
}

/// Records the verdicts and one certificate for the history checker.
async fn record_reaudit(testbed: &mut Testbed, rule: Rule, version: u64) -> anyhow::Result<()> {
    let (start, start_ms, name) = (Instant::now(), testbed.recorder.now_ms(), rule.name());
    let rows: Vec<Row> =
        testbed.command_line.run_command(&format!("reaudit --rule {name} --wait")).await?;
    let duration = start.elapsed();
    ensure!(rows.iter().all(|row| !row.unverified), "{name} has an unverified verdict");
    ensure!(rows.iter().all(|row| !row.unauthenticated), "{name} has an unauthenticated verdict");
    let to_result = |row: &Row| {
        let passes = row.verdict == Verdict::Pass;
        ReauditResult { position: row.position, passes, is_unverified: row.unverified }
    };
    let verdicts: Vec<_> = rows.iter().map(to_result).collect();
    let payments = testbed.recorder.list_all_payments();
    let passed = payments.iter().filter(|it| it.state.get_outcome() == Some(Outcome::PASS));
    let is_flagged = |position: &u64| {
        let index = verdicts.binary_search_by_key(position, |verdict| verdict.position);
        index.is_ok_and(|index| !verdicts[index].passes)
    };
    let flagged: Vec<_> =
        passed.filter_map(|it| it.state.get_position()).filter(is_flagged).collect();
    let position = flagged.first().context(format!("{name} flags no payment that had passed"))?;
    testbed.notes.push(format!(
        "{name}: {} verdicts in {duration:.1?}; {} payments that had passed are flagged",
        verdicts.len(),
        flagged.len()
    ));
    let end = testbed.get_maintenance_status().await?.positions.end;
    let event =
        Event::Reaudit { rule, policy_version: version, complete_positions: 0..end, verdicts };
    testbed.recorder.add_record(start_ms, event);
    let arguments = format!("reaudit --rule {name} --certificate {position}");
    let certificate = testbed.command_line.run_command(&arguments).await?;
    testbed.recorder.add_record(start_ms, Event::ReauditCertificate(certificate));
    Ok(())
}
