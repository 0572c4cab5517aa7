//! The members' part in the close of the workload's date, and the holder counts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use curlew_client::Client;
use curlew_client::api::{DailyCertificateQuery, DayQuery, DayReport, DayStatus};
use curlew_history::{Event, PROMISED_COMMITTEE_SIZE};
use curlew_rules::{SettlementDate, StatementRecord, parse_balance};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::Recorder;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for a phase of the day or for the repairs. None has a promised duration.
const STEP_TIMEOUT: Duration = Duration::from_secs(300);

const OPENING_BALANCE: i128 = -1_000_000;

impl Recorder {
    /// The date of the workload.
    pub fn settlement_date(&self) -> SettlementDate {
        self.settlement_date
    }

    /// Reads the day's report and the holder counts from each client in turn. A failed read is skipped.
    pub(super) async fn follow_maintenance(self: Arc<Self>) {
        for client in self.clients.iter().cycle() {
            sleep(SAMPLE_INTERVAL).await;
            drop(self.read_day_report(client).await);
            let start_ms = self.now_ms();
            if let Ok(counts) = client.count_holders(&[]).await {
                self.add_record(start_ms, Event::Holders(counts));
            }
        }
    }

    /// Waits until the firms have cut off the date, files each member's statements, and waits for the
    /// final verdicts. Every fifth statement is wrong by one minor unit.
    pub async fn complete_day(&self) -> anyhow::Result<()> {
        let (date, reader) = (self.settlement_date, &self.clients[0]);
        self.wait_for_day_status(reader, DayStatus::TotalsFixed).await?;
        try_join_all((0..self.clients.len()).map(|index| self.file_statements(index))).await?;
        let reports = self.clients.iter().map(|it| self.wait_for_day_status(it, DayStatus::Closed));
        let reports = try_join_all(reports).await?;
        let row = reports[0].verdicts.first().with_context(|| format!("{date} has no verdict"))?;
        let (member, currency, start_ms) = (row.member.clone(), row.currency, self.now_ms());
        let query = DailyCertificateQuery { member, currency, checkpoint: None };
        let certificate =
            retry_request(async || Ok(reader.get_daily_certificate(date, &query).await?)).await?;
        self.add_record(start_ms, Event::DailyCertificate(certificate));
        Ok(())
    }

    /// Waits until every transaction has 7 holders, and records their number.
    pub async fn wait_for_repairs(&self) -> anyhow::Result<()> {
        retry_request(async || {
            let (start_ms, counts) = (self.now_ms(), self.clients[0].count_holders(&[]).await?);
            let mut incomplete =
                counts.transactions_by_live_holder_count.range(..PROMISED_COMMITTEE_SIZE as u8);
            ensure!(incomplete.all(|(_, &count)| count == 0), "repairs remain: {counts:?}");
            self.add_record(start_ms, Event::HoldersAfterRepair(counts));
            Ok(())
        })
        .await
    }

    /// Derives the balances from the member's totals, which the checker compares with the payments.
    async fn file_statements(&self, client_index: usize) -> anyhow::Result<()> {
        let (date, client) = (self.settlement_date, &self.clients[client_index]);
        let (member, start_ms) = (client.get_member(), self.now_ms());
        let totals = (retry_request(async || Ok(client.get_day_totals(date).await?)).await)
            .with_context(|| format!("totals of {member}"))?;
        let mut inflows = BTreeMap::<_, i128>::new();
        for row in &totals.totals {
            *inflows.entry(row.currency).or_default() +=
                parse_balance(&row.received, row.currency)?
                    - parse_balance(&row.sent, row.currency)?;
        }
        self.add_record(start_ms, Event::DayTotals { member: member.into(), totals });
        let statements =
            inflows.into_iter().zip(client_index..).map(|((currency, inflow), case)| {
                let closing = OPENING_BALANCE + inflow + i128::from(case % 5 == 4);
                StatementRecord::new(member, currency, date, [OPENING_BALANCE, closing])
            });
        (self.submit_statements(client_index, statements.collect()).await)
            .with_context(|| format!("statements of {member}"))
    }

    async fn wait_for_day_status(
        &self,
        client: &Client,
        expected: DayStatus,
    ) -> anyhow::Result<DayReport> {
        retry_request(async || {
            let report = self.read_day_report(client).await?;
            let (member, actual) = (client.get_member(), report.status);
            ensure!(actual >= expected, "the day is {actual:?} at {member}, expected {expected:?}");
            Ok(report)
        })
        .await
    }

    async fn read_day_report(&self, client: &Client) -> anyhow::Result<DayReport> {
        let (gateway, start_ms) = (client.get_member().into(), self.now_ms());
        let report = client.get_day_report(self.settlement_date, &DayQuery::default()).await?;
        self.add_record(start_ms, Event::DayReport { gateway, report: report.clone() });
        Ok(report)
    }
}

/// Repeats `request` until it succeeds, and returns its last error after [`STEP_TIMEOUT`].
async fn retry_request<T>(request: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        match request().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}
