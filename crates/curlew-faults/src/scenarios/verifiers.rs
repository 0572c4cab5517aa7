//! Scenarios for the seventh verifier of each transaction.

use std::time::Duration;

use anyhow::ensure;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_devnet::cluster::Role;
use tokio::time::sleep;

use super::FAULT_DURATION;
use super::byzantine::{LIAR_COUNT, get_cheater, observe_cheater};
use crate::testbed::{Testbed, read_counter, wait_for_increase};

/// How long a slow firm stops at a time. It is too short for a suspension by silence.
const PAUSE_DURATION: Duration = Duration::from_millis(800);

fn ensure_substitutes(testbed: &Testbed) -> anyhow::Result<()> {
    let firm_count = testbed.cluster.genesis().firms.len();
    ensure!(
        firm_count > COMMITTEE_SIZE,
        "the cluster has {firm_count} firms, expected more than {COMMITTEE_SIZE}"
    );
    Ok(())
}

/// A member keeps only the draws with its 3 accomplice firms, and forges a pass for each. The history
/// checker compares every verdict with the plaintext.
pub async fn run_forged_pass(testbed: &mut Testbed) -> anyhow::Result<()> {
    ensure_substitutes(testbed)?;
    let (accomplices, cheater) = (testbed.list_auditors(0..LIAR_COUNT), &[get_cheater(testbed)]);
    testbed.start_behaviour(&accomplices, "accomplice").await?;
    testbed.start_behaviour(cheater, "forged-pass").await?;
    observe_cheater(testbed, "forged-pass").await?;
    // The holders accept their shares, so only a substitute finds a deal invalid.
    wait_for_increase(&testbed.list_nodes(Role::Auditor), "curlew_invalid_deals_total", 0).await?;
    testbed.stop_behaviour(cheater).await?;
    // The accomplices store no share, so the accepted payments that do pass need their votes.
    testbed.expect_service(FAULT_DURATION).await?;
    testbed.stop_behaviour(&accomplices).await
}

/// One auditor acknowledges nothing.
pub async fn run_withholder(testbed: &mut Testbed) -> anyhow::Result<()> {
    expect_no_refusal(testbed, async |testbed| {
        let liar = &testbed.list_auditors([LIAR_COUNT])[..1];
        testbed.start_behaviour(liar, "withheld-acknowledgements").await?;
        testbed.expect_service(FAULT_DURATION).await?;
        testbed.stop_behaviour(liar).await
    })
    .await
}

/// The auditors of one firm run for a fifth of the time.
pub async fn run_slow_firm(testbed: &mut Testbed) -> anyhow::Result<()> {
    expect_no_refusal(testbed, async |testbed| {
        let auditors = testbed.list_auditors([1]);
        for _ in 0..5 {
            testbed.pause_nodes(&auditors)?;
            sleep(PAUSE_DURATION).await;
            testbed.resume_nodes(&auditors)?;
            sleep(PAUSE_DURATION / 4).await;
        }
        Ok(())
    })
    .await
}

/// Expects substitutes to verify shares during `fault`, and the ledger to refuse no attempt.
async fn expect_no_refusal(
    testbed: &mut Testbed,
    fault: impl AsyncFnOnce(&mut Testbed) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    ensure_substitutes(testbed)?;
    let (auditors, gateways) =
        (testbed.list_nodes(Role::Auditor), testbed.list_nodes(Role::Gateway));
    let read_counts = async || {
        let attested = read_counter(&auditors, "curlew_attested_shares_total").await?;
        anyhow::Ok((attested, read_counter(&gateways, "curlew_refused_transactions_total").await?))
    };
    let initial = read_counts().await?;
    fault(testbed).await?;
    testbed.expect_service(FAULT_DURATION).await?;
    let current = read_counts().await?;
    let (attested_count, refused_count) = (current.0 - initial.0, current.1 - initial.1);
    testbed
        .notes
        .push(format!("{attested_count} shares attested, {refused_count} attempts refused"));
    ensure!(attested_count > 0, "no substitute verified a share");
    ensure!(refused_count == 0, "the ledger refused {refused_count} attempts");
    Ok(())
}
