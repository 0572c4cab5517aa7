//! Scenarios of the daily rules. Their payments have dates of their own, so the load continues.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use curlew_client::api::{DailyCertificateQuery, DayQuery, DayReport, DayStatus, Verdict};
use curlew_crypto::COMMITTEE_SIZE;
use curlew_history::Event;
use curlew_messages::certificate::DailyCertificate;
use curlew_rules::{
    Currency, DailyEvaluator, MemberId, PaymentRecord, Policy, SettlementDate, StatementRecord,
    format_amount,
};
use futures::future::try_join_all;

use super::byzantine::get_cheater;
use crate::recorder::VERDICT_TIMEOUT;
use crate::testbed::{Testbed, wait_until};

/// Round 0 deals the sums and round 1 the runs. The later ones are the committee's computation.
pub const LIES: [&str; 12] = [
    "wrong-shares",
    "wrong-job-messages",
    "tampered-round-0",
    "withheld-round-0",
    "tampered-round-1",
    "tampered-round-3",
    "tampered-round-30",
    "tampered-round-60",
    // Round 28 of the comparisons, which start at 2^31.
    "tampered-round-2147483676",
    "withheld-round-20",
    "false-posts",
    "withheld-posts",
];

/// What a member can deal wrongly for later jobs.
pub const CHEATS: [&str; 2] = ["wrong-authenticators", "mixed-group-keys"];

/// The most days that are closed until a draw suits the scenario.
const MAX_DAY_COUNT: usize = 48;
/// The most holders that a transaction may lose.
const MAX_LOST_HOLDER_COUNT: usize = 2;

/// The latest closing balance of each member and currency.
pub type Balances = BTreeMap<(MemberId, Currency), i128>;

/// One firm is down and every auditor of another lies, so that most committees have a liar.
pub async fn run_liar(testbed: &mut Testbed, lie: &str) -> anyhow::Result<()> {
    let (liars, absent) = (&testbed.list_auditors([0]), &testbed.list_auditors([1]));
    testbed.kill_nodes(absent).await?;
    testbed.start_behaviour(liars, lie).await?;
    let mut balances = Balances::new();
    for index in 0..MAX_DAY_COUNT {
        let date = get_date(index)?;
        let (last_position, books) = submit_payments(testbed, date).await?;
        if index == 0 {
            expect_breach(testbed, date, last_position).await?;
        }
        submit_statements(testbed, date, &books, &mut balances).await?;
        close_day(testbed, date).await?;
        if testbed.has_lied(liars) {
            testbed.stop_behaviour(liars).await?;
            return testbed.restart_nodes(absent).await;
        }
    }
    bail!("no liar had an occasion for {lie} in {MAX_DAY_COUNT} days")
}

/// A member cheats and an auditor has wrong shares. One firm goes down once the payments are stored,
/// so rows of every member move from 5 holders and need the check of their tags.
pub async fn run_cheater(testbed: &mut Testbed, cheat: &str) -> anyhow::Result<()> {
    let (liar, absent) = (&testbed.list_auditors([0])[..1], &testbed.list_auditors([1]));
    let (cheater, date) = (&[get_cheater(testbed)], get_date(0)?);
    testbed.start_behaviour(cheater, cheat).await?;
    testbed.start_behaviour(liar, "wrong-shares").await?;
    let (last_position, _) = submit_payments(testbed, date).await?;
    testbed.kill_nodes(absent).await?;
    expect_breach(testbed, date, last_position).await?;
    close_day(testbed, date).await?;
    ensure!(testbed.has_lied(liar), "the liar read no share");
    let campaigns = testbed.get_maintenance_status().await?.campaigns;
    ensure!(campaigns.iter().any(|campaign| campaign.moved_count > 0), "no row has moved");
    testbed.stop_behaviour(&[liar, cheater].concat()).await?;
    testbed.restart_nodes(absent).await
}

/// Two firms shift their shares alike. The day need not close before they stop.
pub async fn run_two_lying_firms(testbed: &mut Testbed) -> anyhow::Result<()> {
    let (liars, date) = (&testbed.list_auditors(0..2), get_date(0)?);
    testbed.start_behaviour(liars, "wrong-shares").await?;
    let (_, books) = submit_payments(testbed, date).await?;
    let finish_day = async |testbed: &mut Testbed| {
        submit_statements(testbed, date, &books, &mut Balances::new()).await?;
        close_day(testbed, date).await
    };
    let result = tokio::time::timeout(VERDICT_TIMEOUT, finish_day(testbed)).await;
    ensure!(testbed.has_lied(liars), "no liar read a share");
    testbed.stop_behaviour(liars).await?;
    if result.ok().transpose()?.is_none() {
        testbed.notes.push(format!("the day is open after {VERDICT_TIMEOUT:?} with the liars"));
        finish_day(testbed).await?;
    }
    Ok(())
}

/// The 7 holders of the latest totals stay down while a day closes that is in those totals.
///
/// Seven auditors can include 3 holders of the previous totals, which no promise covers. Unused dates
/// are therefore closed until a committee does not.
pub async fn run_lost_committee(testbed: &mut Testbed) -> anyhow::Result<()> {
    testbed.recorder.pause_load().await?;
    let date = get_date(MAX_DAY_COUNT)?;
    let (_, books) = submit_payments(testbed, date).await?;
    submit_statements(testbed, date, &books, &mut Balances::new()).await?;
    for index in 0..MAX_DAY_COUNT {
        let close = format!("day close {}", get_date(index)?);
        testbed.command_line.run_command::<serde_json::Value>(&close).await?;
        let committees = testbed.list_checkpoint_signers().await?;
        let [.., previous, latest] = &committees[..] else { continue };
        let survivors = previous.iter().filter(|name| !latest.contains(name));
        // After two checkpoints, the previous totals include every transaction.
        if index > 0
            && latest.len() == COMMITTEE_SIZE
            && survivors.count() >= COMMITTEE_SIZE - MAX_LOST_HOLDER_COUNT
        {
            let committee = &testbed.cluster.select_nodes(latest)?;
            testbed.kill_nodes(committee).await?;
            testbed.notes.push(format!("{latest:?} are down"));
            close_day(testbed, date).await?;
            testbed.restart_nodes(committee).await?;
            testbed.recorder.resume_load();
            return Ok(());
        }
    }
    bail!("each of {MAX_DAY_COUNT} committees overlaps too much; use more auditors")
}

/// Submits the payments and statements of the date at `index`, and closes it.
pub async fn complete_day(
    testbed: &mut Testbed,
    index: usize,
    balances: &mut Balances,
) -> anyhow::Result<()> {
    let date = get_date(index)?;
    let (_, books) = submit_payments(testbed, date).await?;
    submit_statements(testbed, date, &books, balances).await?;
    close_day(testbed, date).await.map(drop)
}

/// Returns past dates in ascending order.
fn get_date(index: usize) -> anyhow::Result<SettlementDate> {
    Ok(format!("2020-{:02}-{:02}", 1 + index / 28, 1 + index % 28).parse()?)
}

fn get_counterparty(testbed: &Testbed, member: MemberId) -> usize {
    (usize::from(member.0) + 1) % testbed.cluster.members().member_count()
}

fn create_payment(
    testbed: &Testbed,
    date: SettlementDate,
    member: MemberId,
    currency: Currency,
    index: usize,
    amount: u64,
) -> PaymentRecord {
    let names = testbed.cluster.members().names();
    PaymentRecord {
        payment_id: format!("{date}-{currency}-{index}"),
        member: names[usize::from(member.0)].clone(),
        counterparty: names[get_counterparty(testbed, member)].clone(),
        debtor: format!("PAYER{index:015}"),
        creditor: format!("PAYEE{index:015}"),
        amount: format_amount(amount, currency),
        currency: currency.to_string(),
        settlement_date: date.to_string(),
        ..PaymentRecord::default()
    }
}

fn list_members(testbed: &Testbed) -> impl Iterator<Item = MemberId> {
    (0..testbed.cluster.members().member_count()).map(|index| MemberId(index as u8))
}

/// Returns each currency with a number that selects what `member` does in it.
fn list_cases(policy: &Policy, member: MemberId) -> impl Iterator<Item = (usize, &Currency)> {
    (usize::from(member.0)..).zip(policy.currencies())
}

/// Submits totals at the daily limit or one minor unit above it. Returns the last position of the
/// payments, and their plaintext totals.
async fn submit_payments(
    testbed: &Testbed,
    date: SettlementDate,
) -> anyhow::Result<(u64, DailyEvaluator)> {
    let (members, recorder) = (testbed.cluster.members(), &testbed.recorder);
    let (_, policy) = testbed.get_reader().get_policy().await?;
    let (mut evaluator, mut days) = (DailyEvaluator::default(), Vec::new());
    for member in list_members(testbed) {
        let mut payments = Vec::new();
        for (case, &currency) in list_cases(&policy, member) {
            let limit =
                policy.get_daily_limits(member, currency)[get_counterparty(testbed, member)];
            let amounts = [limit / 3, limit - limit / 3 + case as u64 % 2];
            for (index, amount) in amounts.into_iter().enumerate() {
                let payment = create_payment(testbed, date, member, currency, index, amount);
                evaluator.add_transaction(&payment.to_payment(members)?);
                payments.push(payment);
            }
        }
        days.push(recorder.submit_records(member.0.into(), payments));
    }
    let last_position = try_join_all(days).await?.into_iter().max().context("no member")?;
    Ok((last_position, evaluator))
}

/// Cuts off `date`, and submits statements that are right, wrong by one minor unit, or missing.
async fn submit_statements(
    testbed: &Testbed,
    date: SettlementDate,
    books: &DailyEvaluator,
    balances: &mut Balances,
) -> anyhow::Result<()> {
    let (members, recorder) = (testbed.cluster.members(), &testbed.recorder);
    let start_ms = recorder.now_ms();
    testbed.command_line.run_command::<serde_json::Value>(&format!("day cut-off {date}")).await?;
    recorder.add_record(start_ms, Event::DayClose(date));
    let (_, policy) = testbed.get_reader().get_policy().await?;
    let create_statements = |member: MemberId| {
        let name = &members.names()[usize::from(member.0)];
        let cases = list_cases(&policy, member).filter(|(case, _)| case % 5 != 4);
        let statements = cases.map(|(case, &currency)| {
            let closing = balances.entry((member, currency)).or_insert(-1_000_000);
            let opening = *closing;
            *closing += books.compute_net_inflow(date, (member, currency));
            *closing += i128::from(case % 3 == 2);
            StatementRecord::new(name, currency, date, [opening, *closing])
        });
        recorder.submit_statements(member.0.into(), statements.collect())
    };
    try_join_all(list_members(testbed).map(create_statements)).await?;
    Ok(())
}

/// Expects intraday verdicts that cover `last_position` within the promised time.
async fn expect_breach(
    testbed: &mut Testbed,
    date: SettlementDate,
    last_position: u64,
) -> anyhow::Result<()> {
    let start = Instant::now();
    let result = wait_until(async || {
        let rows = record_report(testbed, date).await?.verdicts;
        ensure!(rows.iter().any(|row| row.last_position >= last_position), "no breach is shown");
        ensure!(rows.iter().any(|row| row.daily_exposure == Verdict::Fail), "every total passes");
        Ok(())
    })
    .await;
    let status = testbed.get_maintenance_status().await?;
    result.context(format!("{:?}, suspects {:?}", status.checkpoints, status.suspects))?;
    testbed.notes.push(format!("the breaches showed after {:.1?}", start.elapsed()));
    Ok(())
}

/// Closes `date`, records its report for the history checker, and returns a certificate of it.
async fn close_day(
    testbed: &mut Testbed,
    date: SettlementDate,
) -> anyhow::Result<DailyCertificate> {
    let (start, start_ms) = (Instant::now(), testbed.recorder.now_ms());
    testbed.command_line.run_command::<serde_json::Value>(&format!("day close {date}")).await?;
    testbed.recorder.add_record(start_ms, Event::DayClose(date));
    let duration = start.elapsed();
    let rows = wait_until(async || {
        let report = record_report(testbed, date).await?;
        ensure!(report.status == DayStatus::Closed, "{date} is {:?}", report.status);
        Ok(report.verdicts)
    })
    .await?;
    ensure!(rows.iter().all(|row| !row.unverified), "{date} has an unverified verdict");
    ensure!(rows.iter().all(|row| !row.unauthenticated), "{date} has an unauthenticated verdict");
    let passed_counts = rows.iter().fold([0, 0], |[exposure, conservation], row| {
        let count = |verdict| usize::from(verdict == Verdict::Pass);
        [exposure + count(row.daily_exposure), conservation + count(row.daily_conservation)]
    });
    testbed.notes.push(format!(
        "{date} closed in {duration:.1?}; of {} groups, {passed_counts:?} pass the two rules",
        rows.len()
    ));
    let row = rows.first().with_context(|| format!("{date} has no verdict"))?;
    let query = DailyCertificateQuery {
        member: row.member.clone(),
        currency: row.currency,
        checkpoint: None,
    };
    let certificate: DailyCertificate =
        testbed.get_reader().get_daily_certificate(date, &query).await?;
    testbed.recorder.add_record(start_ms, Event::DailyCertificate(Box::new(certificate.clone())));
    Ok(certificate)
}

/// Records the report of `date`, and returns it without the verdicts of a cheating member.
async fn record_report(testbed: &Testbed, date: SettlementDate) -> anyhow::Result<DayReport> {
    let (reader, start_ms) = (testbed.get_reader(), testbed.recorder.now_ms());
    let mut report = reader.get_day_report(date, &DayQuery::default()).await?;
    let event = Event::DayReport { gateway: reader.get_member().into(), report: report.clone() };
    testbed.recorder.add_record(start_ms, event);
    report.verdicts.retain(|row| !testbed.recorder.is_cheater(&row.member));
    Ok(report)
}
