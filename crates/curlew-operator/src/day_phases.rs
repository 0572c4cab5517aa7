//! Cuts off and closes settlement dates, and waits for the ledger and the gateways to follow.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use curlew_client::Client;
use curlew_client::api::{DayQuery, DayStatus};
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::DateStatus;
use curlew_rules::SettlementDate;
use futures::future::join_all;

use crate::gateways::Gateways;
use crate::operators::Operators;
use crate::{Cluster, POLL_INTERVAL, progress};

/// The longest wait for a gateway that is catching up with the ledger.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

impl<C: Cluster> Operators<C> {
    /// Approves the cut-off of `date`, and returns when a quorum has.
    pub async fn approve_cut_off(&mut self, date: SettlementDate) -> anyhow::Result<()> {
        self.approve_motion(Motion::CutOffDay(date)).await.map(drop)
    }

    /// States that today is `date`, and returns when a quorum has.
    pub async fn confirm_date(&mut self, date: SettlementDate) -> anyhow::Result<()> {
        self.approve_motion(Motion::ConfirmDate(date)).await.map(drop)
    }

    /// Waits until the totals of `date`, which is cut off, are fixed, and returns its status. On a
    /// local cluster, every running gateway then takes its statements.
    pub async fn wait_for_totals(&mut self, date: SettlementDate) -> anyhow::Result<DayStatus> {
        let (_spinner, start) =
            (progress::create_spinner("waiting for the day's totals"), Instant::now());
        let phase = loop {
            match self.find_date_status(date).await?.map_or(DayStatus::Closed, |it| it.phase) {
                DayStatus::CutOff => ensure!(
                    start.elapsed() < self.timeout,
                    "{date} is cut off, but its totals are not fixed after {:?}: they need working \
                     auditors in 7 firms, and the close of earlier dates if too many statements are \
                     owed. The ledger continues",
                    self.timeout
                ),
                phase => break phase,
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        if let Some(gateways) = self.open_local_gateways()? {
            let wait = |client| {
                wait_for_gateway(client, date, CATCH_UP_TIMEOUT, |it| it > DayStatus::CutOff)
            };
            join_all(gateways.iter_clients().map(wait)).await;
        }
        Ok(phase)
    }

    /// Approves the close of `date`, and returns when its verdicts are final. On a local cluster, a
    /// running gateway then serves them.
    pub async fn close_day(&mut self, date: SettlementDate) -> anyhow::Result<()> {
        self.approve_motion(Motion::CloseDay(date)).await?;
        let spinner = progress::create_spinner("waiting for the day's verdicts");
        let (start, mut windows, mut named_dates) = (Instant::now(), BTreeMap::new(), Vec::new());
        // A statement window is in ledger time, which can run slower than this clock.
        let mut window_advanced_at = start;
        loop {
            let days = self.get_status().await?.days;
            if days.dates.iter().all(|status| status.date != date) {
                break;
            }
            let blocking_dates = days.list_blocking_dates(date);
            if !blocking_dates.is_empty() {
                let list =
                    Vec::from_iter(blocking_dates.iter().map(ToString::to_string)).join(", ");
                ensure!(
                    start.elapsed() < self.timeout,
                    "{date} is not closed after {:?}: earlier dates with payments or statements close \
                     first. Run `curlew day close` for {list}; this close then continues",
                    self.timeout
                );
                if std::mem::replace(&mut named_dates, blocking_dates) != named_dates {
                    spinner
                        .suspend(|| print_notice!("The close waits until the firms close {list}."));
                }
            }
            for status in days.dates.iter().filter(|it| it.date <= date && it.is_close_requested) {
                if let (Some(remaining_ms @ 1..), Some(count @ 1..)) =
                    (status.remaining_window_ms, status.missing_statement_count)
                {
                    let previous_ms = windows.insert(status.date, remaining_ms);
                    if previous_ms != Some(remaining_ms) {
                        window_advanced_at = Instant::now();
                    }
                    if previous_ms.is_some() {
                        continue;
                    }
                    let remaining = Duration::from_secs(remaining_ms.div_ceil(1000));
                    let remaining = humantime::format_duration(remaining);
                    let suffix = if status.date == date {
                        String::new()
                    } else {
                        format!(" of {}", status.date)
                    };
                    spinner.suspend(|| {
                        print_notice!(
                            "The close waits up to {remaining} for missing statements{suffix}: {count}"
                        )
                    });
                }
            }
            ensure!(
                window_advanced_at.elapsed() < self.timeout,
                "{date} is closing, but has no final verdicts after {:.0?}: they need working \
                 auditors in 7 firms. The close continues",
                start.elapsed()
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let Some(gateways) = self.open_local_gateways()? else { return Ok(()) };
        let Ok(reader) = gateways.select_reader().await else { return Ok(()) };
        ensure!(
            wait_for_gateway(&reader, date, CATCH_UP_TIMEOUT, |it| it == DayStatus::Closed).await,
            "{date} is closed, but no gateway shows its verdicts"
        );
        Ok(())
    }

    /// Returns `None` once `date`, which is cut off, has its final verdicts.
    async fn find_date_status(
        &mut self,
        date: SettlementDate,
    ) -> anyhow::Result<Option<DateStatus>> {
        Ok(self.get_status().await?.days.dates.into_iter().find(|status| status.date == date))
    }

    fn open_local_gateways(&self) -> anyhow::Result<Option<Gateways<C>>> {
        self.cluster.as_ref().map(C::open_gateways).transpose()
    }
}

/// Waits until the gateway of `client` shows a status of `date` that `is_expected`, or is not
/// serving. Returns `false` after `timeout`.
pub async fn wait_for_gateway(
    client: &Client,
    date: SettlementDate,
    timeout: Duration,
    is_expected: impl Fn(DayStatus) -> bool,
) -> bool {
    let query = DayQuery { member: Some(client.get_member().to_owned()) };
    let polling = async {
        while (client.get_day_report(date, &query).await)
            .map_or_else(|error| error.is_transient(), |report| !is_expected(report.status))
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(timeout, polling).await.is_ok()
}
