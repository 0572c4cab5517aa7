//! Scenarios in which many nodes are unreachable at once.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_devnet::cluster::{Node, Role};
use curlew_messages::ACCEPTANCE_QUORUM;
use tokio::time::sleep;

use super::{BASELINE_DURATION, FAULT_DURATION};
use crate::recorder::{Progress, VERDICT_TIMEOUT, is_finished};
use crate::stores::list_readable_positions;
use crate::testbed::{Testbed, wait_for_readiness, wait_until};

/// Longer than a liar's first penalty, so that it returns to the draws and lies again.
const FIRM_LOSS_DURATION: Duration = Duration::from_secs(15);

/// With 12 firms, about 20 of these have holders in 4 given firms.
const BURST_PAYMENT_COUNT: usize = 300;
/// The time given to a burst for ordering and dealing, and again for storing. Together they are
/// well below the acceptance deadline.
const STEP_DURATION: Duration = Duration::from_millis(700);
/// Twice the documented time until a removed item is erased.
const ERASURE_DURATION: Duration = Duration::from_secs(6);

/// One firm is killed while an auditor of another lies and one of a third is paused.
pub async fn run_firm_loss(testbed: &mut Testbed) -> anyhow::Result<()> {
    let firm = testbed.cluster.select_nodes(&[&testbed.cluster.genesis().firms[0].name])?;
    let (liar, paused) = (&testbed.list_auditors([1])[..1], &testbed.list_auditors([2])[..1]);
    testbed.start_behaviour(liar, "wrong-votes").await?;
    testbed.pause_nodes(paused)?;
    testbed.kill_nodes(&firm).await?;
    testbed.expect_service(FAULT_DURATION).await?;
    testbed.begin_phase("  faults continue");
    testbed.expect_service(FIRM_LOSS_DURATION - FAULT_DURATION).await?;
    testbed.wait_for_suspension(&paused[0], true).await?;
    testbed.begin_phase("  until ready");
    testbed.stop_behaviour(liar).await?;
    testbed.resume_nodes(paused)?;
    testbed.restart_nodes(&firm).await
}

/// The auditors of 4 firms are lost between acknowledgement and evaluation, which leaves
/// transactions with 3 to 7 holders. After the verdict timeout one firm returns from its disks.
pub async fn run_few_holders(testbed: &mut Testbed) -> anyhow::Result<()> {
    let lost_firm_count = COMMITTEE_SIZE - (THRESHOLD - 1);
    let required_count = COMMITTEE_SIZE + lost_firm_count;
    ensure!(
        testbed.cluster.genesis().firms.len() >= required_count,
        "this scenario needs at least {required_count} firms"
    );
    let (returning, others) =
        (testbed.list_auditors([0]), testbed.list_auditors(1..lost_firm_count));
    let lost = [&returning[..], &others].concat();
    let (burst, accepted, loss_ms) = accept_while_paused(testbed, &lost).await?;
    testbed.kill_nodes(&lost).await?;
    testbed.begin_phase("  4 firms' auditors killed");
    testbed.expect_service(VERDICT_TIMEOUT).await?;

    let pending =
        testbed.recorder.list_payments(burst.clone()).into_iter().filter(|p| !is_finished(p));
    let position = pending.filter_map(|p| p.state.get_position()).min();
    let position = position.context("no transaction is pending")?;
    let page = testbed.recorder.read_page(testbed.get_reader(), position, 1000).await?;
    let first = page.transactions.first().filter(|first| first.position == position);
    ensure!(first.is_some_and(|first| first.is_pending()), "{position} is not listed as pending");
    let has_later_verdict = page.transactions.iter().any(|later| !later.is_pending());
    ensure!(has_later_verdict, "pending position {position} hides later verdicts");

    testbed.begin_phase("  one firm returns");
    let return_ms = testbed.recorder.now_ms();
    testbed.restart_nodes(&returning).await?;
    // Only a transaction with 6 holders can still wait; the certificates identify those below.
    testbed.recorder.wait_for_payments(burst.clone(), is_finished).await;
    testbed.begin_phase("  all return");
    let end_ms = testbed.recorder.now_ms().min(return_ms + VERDICT_TIMEOUT.as_millis() as u64);
    testbed.restart_nodes(&others).await?;
    wait_for_verdicts(testbed, burst.clone()).await?;

    let (mut four_holder_delays_ms, mut three_holder_delays_ms) = (Vec::new(), Vec::new());
    for payment in select_payments(testbed, burst, &accepted) {
        let (position, verdict_ms) =
            payment.state.get_position().zip(payment.finished_ms).context("no verdict")?;
        let reader = testbed.get_reader();
        let claims =
            wait_until(async || testbed.recorder.fetch_certificate(reader, position).await).await?;
        let is_lost = |name: &&String| lost.iter().any(|node| node.name == **name);
        let holder_count = COMMITTEE_SIZE - claims.committee.iter().filter(is_lost).count();
        let (allowed_ms, delays_ms) = match holder_count {
            _ if claims.acknowledgement_count < COMMITTEE_SIZE => continue,
            THRESHOLD => (0..return_ms, &mut four_holder_delays_ms),
            ..THRESHOLD => (return_ms..end_ms + 1, &mut three_holder_delays_ms),
            _ => continue,
        };
        ensure!(
            allowed_ms.contains(&verdict_ms),
            "position {position} with {holder_count} holders has its verdict at {verdict_ms} ms, \
             expected {allowed_ms:?}"
        );
        delays_ms.push(verdict_ms.saturating_sub(allowed_ms.start.max(loss_ms)));
    }
    for (delays_ms, description) in [
        (
            four_holder_delays_ms,
            "exactly 4 holders; the last verdict followed the ledger's resumption",
        ),
        (
            three_holder_delays_ms,
            "3 holders stayed pending; the last verdict followed a fourth's start",
        ),
    ] {
        let max_ms =
            delays_ms.iter().max().context(format!("no transaction with {description}"))?;
        let count = delays_ms.len();
        testbed.notes.push(format!("{count} transactions with {description} by {max_ms} ms"));
    }
    Ok(())
}

/// Only the auditors of 5 firms run, so no transaction can get 6 acknowledgements.
pub async fn run_refusal(testbed: &mut Testbed) -> anyhow::Result<()> {
    let (live_count, firm_count) = (ACCEPTANCE_QUORUM - 1, testbed.cluster.genesis().firms.len());
    let (live, lost) =
        (testbed.list_auditors(0..live_count), testbed.list_auditors(live_count..firm_count));
    testbed.begin_outage("  5 firms' auditors run");
    testbed.kill_nodes(&lost).await?;
    let burst = testbed.recorder.submit_burst(BURST_PAYMENT_COUNT);
    sleep(BASELINE_DURATION).await;
    let stored = read_positions(testbed, &live)?;

    let is_refused = |payment: &Progress| payment.state.is_transient_refusal();
    let other_count = testbed.recorder.wait_for_payments(burst.clone(), is_refused).await;
    ensure!(other_count == 0, "{other_count} payments are not refused after {VERDICT_TIMEOUT:?}");
    let payments = testbed.recorder.list_all_payments();
    let last_accepted = payments.iter().filter_map(|payment| payment.state.get_position()).max();
    let refused: BTreeSet<_> =
        stored.into_iter().filter(|&key| Some(key) > last_accepted).collect();
    ensure!(!refused.is_empty(), "the auditors stored no share that was later refused");
    sleep(ERASURE_DURATION).await;
    let remaining: Vec<_> =
        read_positions(testbed, &live)?.intersection(&refused).copied().collect();
    ensure!(remaining.is_empty(), "refused positions {remaining:?} are not erased");

    testbed.begin_outage("  until ready");
    testbed.restart_nodes(&lost).await?;
    testbed.expect_service(BASELINE_DURATION).await?;
    let (first, last) = (refused.first().copied().unwrap_or(0), refused.last().copied());
    // A listing ends at the first undecided position, and the outage's last batch may not have expired yet.
    let listing = wait_until(async || {
        let result = testbed.recorder.read_page(testbed.get_reader(), first, 1).await;
        let is_empty = result.as_ref().is_ok_and(|page| page.transactions.is_empty());
        ensure!(!is_empty, "nothing is accepted after the outage");
        Ok(result)
    });
    let next = listing.await??.transactions[0].position;
    ensure!(Some(next) > last, "position {next} of the outage is listed");
    let durations_ms = testbed.recorder.list_payments(burst).into_iter();
    let max_ms = durations_ms.filter_map(|p| Some(p.finished_ms? - p.due_ms)).max().unwrap_or(0);
    testbed.notes.push(format!(
        "{BURST_PAYMENT_COUNT} payments refused within {max_ms} ms; {} stored transactions erased",
        refused.len()
    ));
    Ok(())
}

/// The ledger loses its quorum between acceptance and evaluation.
pub async fn run_ledger_stall(testbed: &mut Testbed) -> anyhow::Result<()> {
    let auditors = testbed.list_nodes(Role::Auditor);
    let lost = &testbed.list_nodes(Role::Ledger)[..=testbed.fault_tolerance];
    let earlier = testbed.recorder.list_payments(0..1)[0].state.get_position();
    let (burst, accepted, _) = accept_while_paused(testbed, &auditors).await?;
    testbed.kill_nodes(lost).await?;
    testbed.begin_outage("  ledger stalled");
    testbed.resume_nodes(&auditors)?;
    let is_served = |payment: &Progress| {
        is_finished(payment) || payment.state.get_position().is_none_or(|p| !accepted.contains(&p))
    };
    let waiting_count = testbed.recorder.wait_for_payments(burst.clone(), is_served).await;
    ensure!(
        waiting_count == 0,
        "{waiting_count} accepted payments get no verdict during the stall"
    );
    // By then every gateway has noticed the stall.
    sleep(2 * FAULT_DURATION).await;
    let (recorder, reader) = (&testbed.recorder, testbed.get_reader());
    let height = reader.get_status().await?.ledger_height;
    for payment in select_payments(testbed, burst, &accepted) {
        let position = payment.state.get_position().expect("it is accepted");
        recorder.fetch_certificate(&recorder.clients()[payment.client_index], position).await?;
    }
    let earlier = earlier.context("the first payment is not accepted")?;
    recorder.fetch_certificate(reader, earlier).await?;
    recorder.read_page(reader, earlier, 1000).await?;
    ensure!(reader.get_status().await?.ledger_height == height, "the ledger is not stalled");
    let count = accepted.len();
    testbed.notes.push(format!("{count} verdicts and certificates issued during the stall"));
    testbed.begin_outage("  until ready");
    testbed.restart_nodes(lost).await?;
    wait_for_readiness(testbed.cluster.nodes()).await
}

/// Every process is killed while accepted transactions wait for their verdicts.
pub async fn run_total_crash(testbed: &mut Testbed) -> anyhow::Result<()> {
    let nodes = testbed.cluster.nodes().to_vec();
    let (burst, accepted, _) =
        accept_while_paused(testbed, &testbed.list_nodes(Role::Auditor)).await?;
    testbed.kill_nodes(&nodes).await?;
    testbed.begin_outage("  until ready");
    testbed.restart_nodes(&nodes).await?;
    wait_for_verdicts(testbed, burst.clone()).await?;
    let (expected, actual) = (accepted.len(), select_payments(testbed, burst, &accepted).len());
    ensure!(actual == expected, "{actual} payments kept their positions, expected {expected}");
    testbed
        .notes
        .push(format!("{actual} payments accepted before the crash got verdicts after it"));
    // The second crash interrupts every step of the main path.
    testbed.begin_phase("  recovered");
    testbed.expect_service(BASELINE_DURATION).await?;
    testbed.begin_outage("  second crash, until ready");
    testbed.kill_nodes(&nodes).await?;
    testbed.restart_nodes(&nodes).await
}

/// Gets a burst accepted that `paused` have acknowledged but cannot evaluate, and leaves them
/// paused. Returns the burst's indices, the positions that it has by then, and the time from which
/// the ledger could accept it.
async fn accept_while_paused(
    testbed: &mut Testbed,
    paused: &[Node],
) -> anyhow::Result<(Range<usize>, BTreeSet<u64>, u64)> {
    let (auditors, ledgers) = (testbed.list_nodes(Role::Auditor), testbed.list_nodes(Role::Ledger));
    testbed.begin_outage("  pausing before acceptance");
    testbed.pause_nodes(&auditors)?;
    let burst = testbed.recorder.submit_burst(BURST_PAYMENT_COUNT);
    sleep(STEP_DURATION).await;
    // The deals wait in the auditors' sockets, and then the acknowledgements in the ledger's.
    testbed.pause_nodes(&ledgers)?;
    testbed.resume_nodes(&auditors)?;
    sleep(STEP_DURATION).await;
    testbed.pause_nodes(paused)?;
    let resume_ms = testbed.recorder.now_ms();
    testbed.resume_nodes(&ledgers)?;
    let list_positions = || -> BTreeSet<_> {
        let payments = testbed.recorder.list_payments(burst.clone());
        payments.iter().filter_map(|payment| payment.state.get_position()).collect()
    };
    wait_until(async || list_positions().pop_first().context("no payment is accepted")).await?;
    // An acceptance without a verdict is reported about one step later than one with a verdict.
    sleep(2 * STEP_DURATION).await;
    Ok((burst.clone(), list_positions(), resume_ms))
}

fn select_payments(
    testbed: &Testbed,
    burst: Range<usize>,
    positions: &BTreeSet<u64>,
) -> Vec<Progress> {
    let mut payments = testbed.recorder.list_payments(burst);
    payments
        .retain(|p| p.state.get_position().is_some_and(|position| positions.contains(&position)));
    payments
}

async fn wait_for_verdicts(testbed: &Testbed, burst: Range<usize>) -> anyhow::Result<()> {
    let waiting_count = testbed.recorder.wait_for_payments(burst, is_finished).await;
    ensure!(
        waiting_count == 0,
        "{waiting_count} payments have no verdict after {VERDICT_TIMEOUT:?}"
    );
    Ok(())
}

/// Returns the positions that any of `auditors` can read. Each is paused while its disk is read.
fn read_positions(testbed: &mut Testbed, auditors: &[Node]) -> anyhow::Result<BTreeSet<u64>> {
    let mut positions = BTreeSet::new();
    for auditor in auditors.chunks(1) {
        testbed.pause_nodes(auditor)?;
        positions.extend(list_readable_positions(&auditor[0])?);
        testbed.resume_nodes(auditor)?;
    }
    Ok(positions)
}
