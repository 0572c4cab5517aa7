//! `curlew day`.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_client::api::{
    DailyCertificateQuery, DailyVerdicts, DayQuery, DayReport, DayStatus, ExposurePage,
    ExposureQuery, Verdict,
};
use curlew_node::session::wait_for_response;
use curlew_protocol::custody::Motion;
use curlew_protocol::custody::checkpoint::DailyCertificate;
use curlew_protocol::custody::day::Group;
use curlew_rules::{Currency, SettlementDate};
use serde_json::json;

use super::arguments::{OperatorArguments, Source, TargetArguments};
use crate::gateways::Gateways;
use crate::operators::Operators;
use crate::output::{Cell, Format, RowWriter, print_object};
use crate::progress;

const REPORT_COLUMNS: [&str; 8] = [
    "member",
    "currency",
    "settlement_date",
    "daily_exposure",
    "daily_conservation",
    "checkpoint",
    "last_position",
    "policy_version",
];

/// The number of leading [`REPORT_COLUMNS`] that tables and CSV have.
const REPORT_TABLE_COLUMN_COUNT: usize = 5;

/// The index of `daily_conservation`, which intraday verdicts lack.
const CONSERVATION_INDEX: usize = 4;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The longest wait for a gateway that is catching up with the ledger.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Subcommand)]
pub enum DayCommand {
    /// Close a day to further payments and statements, and wait for its final verdicts
    Close {
        /// The settlement date, as YYYY-MM-DD
        date: SettlementDate,
        #[command(flatten)]
        operators: OperatorArguments,
    },
    /// Print the final verdicts of a closed day, or the latest intraday ones
    Report(ReportArguments),
    /// List every intraday exposure verdict of a day
    Exposure(ReportArguments),
    /// Export the certificate of a daily verdict
    Certificate(CertificateArguments),
}

#[derive(Args)]
pub struct ReportArguments {
    /// The settlement date, as YYYY-MM-DD
    date: SettlementDate,
    #[command(flatten)]
    target: TargetArguments,
    /// Print only this member's verdicts
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
}

#[derive(Args)]
pub struct CertificateArguments {
    /// The settlement date, as YYYY-MM-DD
    date: SettlementDate,
    #[command(flatten)]
    target: TargetArguments,
    /// The member that the verdict is about
    #[arg(long, value_name = "NAME")]
    member: String,
    /// The currency of the verdict
    #[arg(long, value_name = "CODE")]
    currency: Currency,
    /// The checkpoint of an intraday verdict [default: that of the day's report]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
}

pub async fn run_day_command(command: DayCommand, output: Option<Format>) -> anyhow::Result<()> {
    let format = output.unwrap_or(Format::Table);
    match command {
        DayCommand::Close { date, operators } => {
            close_day(operators.connect_operators().await?, date).await?;
            Ok(print_object(
                format,
                &json!({"settlement_date": date, "status": DayStatus::Closed}),
            )?)
        }
        DayCommand::Report(ReportArguments { date, target, member }) => {
            let report = match target.open_source().await? {
                Source::Gateways(gateways) => fetch_report(&gateways, date, member).await?,
                Source::Ledger(reader) => {
                    let member = member.map(|name| reader.find_member(&name)).transpose()?;
                    let _spinner = progress::create_spinner("reading the ledger");
                    reader.get_day_report(date, member).await?
                }
            };
            match (report.status, report.verdicts.is_empty()) {
                (DayStatus::Closed, _) => {}
                (_, true) => {
                    print_notice!("{date} is not closed, and no checkpoint has judged it.")
                }
                (_, false) => print_notice!("{date} is not closed; these are intraday verdicts."),
            }
            Ok(write_report(io::stdout(), format, &report)?)
        }
        DayCommand::Exposure(arguments) => run_exposure(arguments, format).await,
        DayCommand::Certificate(arguments) => {
            Ok(print_object(output.unwrap_or(Format::Json), &fetch_certificate(arguments).await?)?)
        }
    }
}

async fn fetch_certificate(arguments: CertificateArguments) -> anyhow::Result<DailyCertificate> {
    let CertificateArguments { date, target, member, currency, checkpoint } = arguments;
    match target.open_source().await? {
        Source::Gateways(gateways) => {
            let query = DailyCertificateQuery { member, currency, checkpoint };
            Ok(gateways.select_reader().await?.get_daily_certificate(date, &query).await?)
        }
        Source::Ledger(reader) => {
            let group = Group { date, currency, member: reader.find_member(&member)? };
            let _spinner = progress::create_spinner("reading the ledger");
            reader.get_daily_certificate(group, checkpoint).await
        }
    }
}

/// Approves the close of `date`, and returns when its verdicts are final. On a local cluster, a
/// running gateway then serves them.
pub async fn close_day(mut operators: Operators, date: SettlementDate) -> anyhow::Result<()> {
    // A firm's approval after the quorum would open a second motion, which never passes.
    let motion = Motion::CloseDay(date);
    if wait_for_response(operators.session.find_passed(&motion)).await?.is_none() {
        operators.approve_motion(motion).await?;
    }
    let _spinner = progress::create_spinner("waiting for the day's verdicts");
    let timeout = operators.timeout;
    let closed = tokio::time::timeout(timeout, async {
        while operators.session.ledger.get_status().await.checkpoints.closing_dates.contains(&date)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    closed.await.ok().with_context(|| {
        format!(
            "{date} is closing, but has no final verdicts after {timeout:?}: they need working \
             auditors in 7 firms. The close continues"
        )
    })?;
    let Some(cluster) = operators.cluster else { return Ok(()) };
    let (gateways, deadline) =
        (Gateways::from_cluster(cluster)?, Instant::now() + CATCH_UP_TIMEOUT);
    while fetch_report(&gateways, date, None)
        .await
        .is_ok_and(|report| report.status != DayStatus::Closed)
    {
        ensure!(Instant::now() < deadline, "{date} is closed, but no gateway shows its verdicts");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn fetch_report(
    gateways: &Gateways,
    date: SettlementDate,
    member: Option<String>,
) -> anyhow::Result<DayReport> {
    Ok(gateways.select_reader().await?.get_day_report(date, &DayQuery { member }).await?)
}

pub fn write_report(sink: impl io::Write, format: Format, report: &DayReport) -> io::Result<()> {
    let column_count = match format {
        Format::Json => REPORT_COLUMNS.len(),
        Format::Table | Format::Csv => REPORT_TABLE_COLUMN_COUNT,
    };
    let mut writer = RowWriter::new(sink, format, &REPORT_COLUMNS[..column_count])?;
    let date = report.settlement_date.to_string();
    for verdicts in &report.verdicts {
        if verdicts.unauthenticated {
            let DailyVerdicts { member, currency, .. } = verdicts;
            print_notice!(
                "warning: the shares of {member} in {currency} do not match their authenticators, so its rules fail without an evaluation"
            );
        }
        writer.write_row(
            &build_row(&date, &verdicts.currency.to_string(), verdicts)[..column_count],
        )?;
    }
    writer.finish()
}

async fn run_exposure(arguments: ReportArguments, format: Format) -> anyhow::Result<()> {
    let ReportArguments { date, target, member } = arguments;
    match target.open_source().await? {
        Source::Gateways(gateways) => {
            let reader = gateways.select_reader().await?;
            let read_page = async |from| {
                let query = ExposureQuery { from, member: member.clone() };
                Ok(reader.list_exposure_verdicts(date, &query).await?)
            };
            print_exposure_pages(read_page, date, format).await
        }
        Source::Ledger(mut reader) => {
            let member = member.map(|name| reader.find_member(&name)).transpose()?;
            let read_page = async |from| reader.list_exposure_verdicts(date, member, from).await;
            print_exposure_pages(read_page, date, format).await
        }
    }
}

async fn print_exposure_pages(
    mut read_page: impl AsyncFnMut(u64) -> anyhow::Result<ExposurePage>,
    date: SettlementDate,
    format: Format,
) -> anyhow::Result<()> {
    let (mut from, mut page) = (0, read_page(0).await?);
    let mut writer = RowWriter::open_stdout(format, &omit_conservation(REPORT_COLUMNS))?;
    while page.next > from {
        for verdicts in &page.verdicts {
            let [date, currency] = [date.to_string(), verdicts.currency.to_string()];
            writer.write_row(&omit_conservation(build_row(&date, &currency, verdicts)))?;
        }
        from = page.next;
        page = read_page(from).await?;
    }
    Ok(writer.finish()?)
}

fn omit_conservation<T>(row: [T; REPORT_COLUMNS.len()]) -> Vec<T> {
    let mut cells = Vec::from(row);
    cells.remove(CONSERVATION_INDEX);
    cells
}

fn build_row<'a>(
    date: &'a str,
    currency: &'a str,
    verdicts: &'a DailyVerdicts,
) -> [Cell<'a>; REPORT_COLUMNS.len()] {
    let [exposure, conservation] =
        [verdicts.daily_exposure, verdicts.daily_conservation].map(|verdict| match verdict {
            Verdict::Fail if verdicts.unauthenticated => verdict.into(),
            Verdict::Pass | Verdict::Fail if verdicts.unverified => "unverified".into(),
            verdict => verdict.into(),
        });
    [
        verdicts.member.as_str().into(),
        currency.into(),
        date.into(),
        exposure,
        conservation,
        verdicts.checkpoint.into(),
        verdicts.last_position.into(),
        verdicts.policy_version.into(),
    ]
}
