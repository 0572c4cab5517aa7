//! `curlew day`.

use std::io;

use clap::{Args, Subcommand};
use curlew_client::api::{
    DailyCertificateQuery, DayQuery, DayReport, DayStatus, ExposurePage, ExposureQuery, Verdict,
};
use curlew_messages::certificate::DailyCertificate;
use curlew_messages::maintenance::day::{DaysStatus, Group, WallTime};
use curlew_rules::{Currency, SettlementDate};
use serde_json::json;

use super::arguments::{OperatorArguments, Source, TargetArguments};
use super::day_totals::{TotalsArguments, print_totals};
use crate::day_report::{VerdictWriter, write_report};
use crate::gateways::Gateways;
use crate::output::{Format, print_object};
use crate::progress;

#[derive(Subcommand)]
pub enum DayCommand {
    /// Bar a day's payments and wait until its totals are fixed; it takes statements from then on
    CutOff(MotionArguments),
    /// Print what one member has sent and received on a day whose totals are fixed
    Totals(TotalsArguments),
    /// Cut off a day, and wait for its statements and its final verdicts
    Close(MotionArguments),
    /// Print the final verdicts of a closed day, or the latest intraday ones
    Report(ReportArguments),
    /// List every intraday exposure verdict of a day
    Exposure(ReportArguments),
    /// Export the certificate of a daily verdict
    Certificate(CertificateArguments),
    /// Confirm today's date (UTC) after a stop or a clock step of over a day, so that days are cut off on schedule again
    Confirm(MotionArguments),
}

#[derive(Args)]
pub struct MotionArguments {
    /// The settlement date, as YYYY-MM-DD
    date: SettlementDate,
    #[command(flatten)]
    operators: OperatorArguments,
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
        DayCommand::CutOff(MotionArguments { date, operators }) => {
            let mut operators = operators.connect_operators().await?;
            operators.approve_cut_off(date).await?;
            let status = operators.wait_for_totals(date).await?;
            Ok(print_object(format, &json!({"settlement_date": date, "status": status}))?)
        }
        DayCommand::Confirm(MotionArguments { date, operators }) => {
            operators.connect_operators().await?.confirm_date(date).await?;
            Ok(print_object(format, &json!({"attested_date": date}))?)
        }
        DayCommand::Close(MotionArguments { date, operators }) => {
            operators.connect_operators().await?.close_day(date).await?;
            Ok(print_object(
                format,
                &json!({"settlement_date": date, "status": DayStatus::Closed}),
            )?)
        }
        DayCommand::Report(ReportArguments { date, target, member }) => {
            let report = match target.open_source().await? {
                Source::Gateways(gateways) => fetch_report(&gateways, date, member).await?,
                Source::Ledger(mut reader) => {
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
            let stale_count =
                report.verdicts.iter().filter(|it| it.daily_exposure == Verdict::Stale).count();
            if stale_count > 0 {
                print_notice!(
                    "warning: daily_exposure is stale in {stale_count} of {} rows: no checkpoint covers a \
                     payment or policy of over a minute, so a breach may not show. \"curlew status\" has the cause.",
                    report.verdicts.len()
                );
            }
            Ok(write_report(io::stdout(), format, &report)?)
        }
        DayCommand::Totals(arguments) => print_totals(arguments, format).await,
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

/// Returns the window of dates and the phase of each date that lacks final verdicts.
pub fn describe_days(status: &DaysStatus) -> serde_json::Value {
    let dates = status.dates.iter().map(|date| {
        json!({
            "settlement_date": date.date,
            "phase": date.phase,
            "close_requested": date.is_close_requested,
            "waits_for": date.is_close_requested.then(|| status.list_blocking_dates(date.date)),
            "missing_statements": date.missing_statement_count,
            "statement_window_remaining_ms": date.remaining_window_ms,
        })
    });
    let clock_step = status.clock_step.as_ref().zip(status.attested_time).map(|(step, time)| {
        json!({
            "confirmed_date": step.confirmed_time.to_date(),
            "first_date": step.date_window.as_ref().map(|window| window.start()),
            "last_date": step.date_window.as_ref().map(|window| window.end()),
            "remaining_ms": step.remaining_ms,
            "remedy": format!(
                "if today is {0} (UTC), run `curlew day confirm {0}`; otherwise correct the clocks of the ledger nodes",
                time.to_date()
            ),
        })
    });
    json!({
        "attested_date": status.attested_time.map(WallTime::to_date),
        "clock_step": clock_step,
        "first_date": status.date_window.as_ref().map(|window| window.start()),
        "last_date": status.date_window.as_ref().map(|window| window.end()),
        "dates": dates.collect::<Vec<_>>(),
    })
}

pub async fn fetch_report(
    gateways: &Gateways,
    date: SettlementDate,
    member: Option<String>,
) -> anyhow::Result<DayReport> {
    Ok(gateways.wait_for_reader().await?.get_day_report(date, &DayQuery { member }).await?)
}

async fn run_exposure(arguments: ReportArguments, format: Format) -> anyhow::Result<()> {
    let ReportArguments { date, target, member } = arguments;
    match target.open_source().await? {
        Source::Gateways(gateways) => {
            let reader = gateways.wait_for_reader().await?;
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
    let mut writer = VerdictWriter::for_exposure(io::stdout(), format)?;
    while page.next > from {
        writer.write_rows(date, &page.verdicts)?;
        from = page.next;
        page = match read_page(from).await {
            Ok(page) => page,
            Err(error) => return writer.finish().map_err(Into::into).and(Err(error)),
        };
    }
    Ok(writer.finish()?)
}
