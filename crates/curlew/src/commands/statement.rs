//! `curlew statement`, and `curlew validate` of a balance file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use curlew_client::api::{
    DayQuery, DayStatus, MAX_STATEMENT_COUNT, PaymentStatus, StatementCheck, StatementRecord,
    StatementResult,
};
use curlew_client::{Client, ClientError};
use curlew_formats::{
    BALANCE_COLUMNS, BalanceFile, BalanceOptions, DateRange, EARLIER_DATE_COLUMN, INFERRED_COLUMN,
    read_balances,
};
use curlew_rules::{Currency, MemberId, SettlementDate};
use futures::future::try_join_all;

use super::arguments::{PaymentFileArguments, TargetArguments, parse_seconds};
use super::statement_periods::{
    check_ambiguous_statements, check_inferred_statements, select_owed_statements,
};
use super::statement_signs::{SignCheck, wait_for_totals};
use crate::cluster::lock_file;
use crate::gateways::Gateways;
use crate::operators::{Operators, Refusal};
use crate::output::{Cell, Format, RowWriter};
use crate::payment_file::{PaymentFile, fail_on_errors};
use crate::progress;
use crate::refusals::RefusalCounts;
use crate::submit::retry_request;

const RESULT_COLUMNS: [&str; 7] =
    ["member", "currency", "settlement_date", "status", "revision", "reason", "discrepancy"];

/// The number of leading [`RESULT_COLUMNS`] that CSV has.
const RESULT_CSV_COLUMN_COUNT: usize = 5;

const CHECK_COLUMNS: [&str; 5] =
    ["member", "currency", "settlement_date", "expected_closing_balance", "discrepancy"];

#[derive(Subcommand)]
pub enum StatementCommand {
    /// Submit a file of balances and wait for their acceptance; other balances for a currency and
    /// day correct the earlier ones. On a local cluster, this first cuts off their dates
    Submit(SubmitArguments),
}

#[derive(Args)]
#[command(mut_arg("file", |file| file.help("Balances as CSV or camt.053; `-` is stdin")))]
pub struct SubmitArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// The member of every camt.053 statement [default: the member of --config]
    #[arg(long, value_name = "NAME", conflicts_with = "member_codes")]
    member: Option<String>,
    #[command(flatten)]
    days: DayArguments,
    /// The longest wait for each statement
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    /// Only compare the balances with the member's audited totals; submit and cut off nothing
    #[arg(long)]
    dry_run: bool,
}

/// The days of a balance file.
#[derive(Args)]
pub struct DayArguments {
    /// The business day of a balance file, or its first and last; a camt.053 needs it if its own dates
    /// leave the day uncertain
    #[arg(long, value_name = "DATE[..DATE]")]
    pub date: Option<DateRange>,
}

pub async fn run_statement_command(
    command: StatementCommand,
    format: Format,
) -> anyhow::Result<()> {
    let StatementCommand::Submit(SubmitArguments { file, target, member, days, timeout, dry_run }) =
        command;
    let file = file.open_file()?;
    let open_gateways =
        async || target.open_gateways_with_retries(timeout.min(Client::RETRY_TIMEOUT)).await;
    let gateways = retry_request(timeout, open_gateways).await?;
    let own_name = gateways.get_only_member().and_then(|id| gateways.members().get_name(id));
    let content = read_file(&file, member.as_deref().or(own_name), days.date)?;
    if let Some(member) = member
        && let Some((line, _)) =
            (content.rows.iter()).find(|(_, it)| !it.member.eq_ignore_ascii_case(&member))
    {
        anyhow::bail!(
            file.locate_error(*line, format_args!("member: contradicts --member {member}"))
        );
    }
    if dry_run {
        let sign_check = SignCheck::new(&content);
        let groups = read_groups(&gateways, &file, content, Mode::DryRun, timeout).await?;
        print_checks(&gateways, groups, timeout, format).await?;
        if let Err(error) = sign_check.check_signs(&gateways, &file, timeout).await {
            print_notice!("warning: a submission would fail: {error:#}");
        }
        return Ok(());
    }
    let results = submit_file(&gateways, &file, content, timeout).await?;
    let column_count =
        if format == Format::Csv { RESULT_CSV_COLUMN_COUNT } else { RESULT_COLUMNS.len() };
    let mut writer = RowWriter::open_stdout(format, &RESULT_COLUMNS[..column_count])?;
    let mut refusals = RefusalCounts::default();
    for (member, result) in &results {
        let is_accepted = result.status == PaymentStatus::Accepted;
        writer.write_row(
            &[
                gateways.members().get_name(*member).into(),
                result.currency.to_string().as_str().into(),
                result.settlement_date.to_string().as_str().into(),
                result.status.into(),
                is_accepted.then_some(u64::from(result.revision)).into(),
                result.reason.into(),
                result.check.as_ref().map(|check| Cell::Decimal(&check.discrepancy)).into(),
            ][..column_count],
        )?;
        refusals.record_reason(result.reason);
    }
    writer.finish()?;
    refusals.print_counts("statements");
    let checks =
        results.iter().filter_map(|(member, result)| Some((*member, result.check.as_ref()?)));
    print_discrepancies(&gateways, checks);
    let replaced_count = results.iter().filter(|(_, result)| result.replaced_by.is_some()).count();
    anyhow::ensure!(
        replaced_count == 0,
        "a later submission has replaced {replaced_count} of these statements; submit them again if they should count"
    );
    Ok(())
}

/// Checks every statement in the `content` of `file`, submits them, and returns their results in file order.
pub async fn submit_file(
    gateways: &Gateways,
    file: &PaymentFile,
    mut content: BalanceFile,
    timeout: Duration,
) -> anyhow::Result<Vec<(MemberId, StatementResult)>> {
    let ambiguous_statements = std::mem::take(&mut content.ambiguous_statements);
    let sign_check = SignCheck::new(&content);
    let groups = read_groups(gateways, file, content, Mode::Submission, timeout).await?;
    let records = groups.values().flat_map(|(_, records)| records);
    check_ambiguous_statements(gateways, file, ambiguous_statements, timeout).await?;
    sign_check.check_signs(gateways, file, timeout).await?;
    let bar = progress::create_bar("submitting", records.count() as u64);
    send_groups(gateways, groups, "submit", timeout, async |client, chunk| {
        client.submit_statements(chunk, timeout).await.inspect(|_| bar.inc(chunk.len() as u64))
    })
    .await
}

/// Passes each member's records to `send` once its gateway knows their totals to be fixed, and returns
/// the results in file order. Errors name the `action`.
async fn send_groups<T>(
    gateways: &Gateways,
    groups: Groups,
    action: &str,
    timeout: Duration,
    send: impl AsyncFn(&Client, &[StatementRecord]) -> Result<Vec<T>, ClientError>,
) -> anyhow::Result<Vec<(MemberId, T)>> {
    let requests = groups.into_iter().map(async |(member, (lines, records))| {
        let (client, mut results) = (gateways.get_client(member)?, Vec::new());
        for date in list_dates(&records) {
            wait_for_totals(client, date, timeout).await;
            print_missing_currencies(client, date, &records).await;
        }
        for chunk in records.chunks(MAX_STATEMENT_COUNT) {
            let describe = || format!("cannot {action} the statements of {}", client.get_member());
            results.extend(send(client, chunk).await.with_context(describe)?);
        }
        anyhow::Ok(lines.into_iter().zip(results.into_iter().map(move |result| (member, result))))
    });
    let mut results: Vec<_> = try_join_all(requests).await?.into_iter().flatten().collect();
    results.sort_by_key(|(line, _)| *line);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Warns if the member of `client` owes a statement of `date` that is not among `records`. Any member's
/// payment in a currency has that effect.
async fn print_missing_currencies(
    client: &Client,
    date: SettlementDate,
    records: &[StatementRecord],
) {
    let query = DayQuery { member: Some(client.get_member().to_owned()) };
    // The request that follows reports an error of the gateway.
    let Ok(report) = client.get_day_report(date, &query).await else { return };
    let is_stated = |currency: &Currency| {
        records.iter().any(|record| {
            record.settlement_date.parse().ok() == Some(date)
                && record.currency.parse().ok() == Some(*currency)
        })
    };
    let missing = report.statement_currencies.into_iter().flatten().filter(|it| !is_stated(it));
    let (name, missing) =
        (client.get_member(), Vec::from_iter(missing.map(|it| it.to_string())).join(", "));
    if !missing.is_empty() {
        print_notice!(
            "{name} also owes a statement of {date} in {missing}; without one it fails daily_conservation there."
        );
    }
}

/// Prints the comparison of each statement of `groups` with its member's totals.
async fn print_checks(
    gateways: &Gateways,
    groups: Groups,
    timeout: Duration,
    format: Format,
) -> anyhow::Result<()> {
    for date in list_dates(groups.values().flat_map(|(_, records)| records)) {
        let read_status = async || {
            let reader = gateways.select_reader().await?;
            Ok(reader.get_day_report(date, &DayQuery::default()).await?.status)
        };
        // The checks need no ledger, and report any other error of the gateway.
        let status: anyhow::Result<_> = read_status().await;
        if let Ok(DayStatus::Closing | DayStatus::Closed) = status {
            print_notice!(
                "warning: {date} is closed, so a submission refuses each of its statements that is not filed \
                 already, with day_closed"
            );
        }
    }
    let send = async |client: &Client, chunk: &[_]| client.check_statements(chunk).await;
    let checks = send_groups(gateways, groups, "check", timeout, send).await?;
    let mut writer = RowWriter::open_stdout(format, &CHECK_COLUMNS)?;
    for (member, check) in &checks {
        writer.write_row(&[
            gateways.members().get_name(*member).into(),
            check.currency.to_string().as_str().into(),
            check.settlement_date.to_string().as_str().into(),
            Cell::Decimal(&check.expected_closing_balance),
            Cell::Decimal(&check.discrepancy),
        ])?;
    }
    writer.finish()?;
    print_discrepancies(gateways, checks.iter().map(|(member, check)| (*member, check)));
    Ok(())
}

fn print_discrepancies<'a>(
    gateways: &Gateways,
    checks: impl Iterator<Item = (MemberId, &'a StatementCheck)>,
) {
    for (member, check) in checks {
        let name = gateways.members().get_name(member).unwrap_or_default();
        let StatementCheck { currency, settlement_date: date, expected_closing_balance, .. } =
            check;
        if !check.matches_totals {
            print_notice!(
                "warning: the {currency} statement of {name} would fail daily_conservation: its totals give a \
             closing balance of {expected_closing_balance}. See `curlew day totals {date} --member {name}`."
            );
        }
        if check.differs_from_previous_closing {
            print_notice!(
                "warning: the {currency} statement of {name} for {date} does not open with the closing balance \
                 of its latest filed one. It fails daily_conservation, unless the payments or statements between them explain that."
            );
        }
    }
}

#[derive(PartialEq)]
enum Mode {
    DryRun,
    Submission,
}

/// Returns the stated balances, and the inferred ones that the members owe. A submission cuts off their dates.
async fn read_groups(
    gateways: &Gateways,
    file: &PaymentFile,
    BalanceFile { mut statements, idle_statements, is_camt053, .. }: BalanceFile,
    mode: Mode,
    timeout: Duration,
) -> anyhow::Result<Groups> {
    let groups = group_by_member(gateways, file, statements.clone()).inspect_err(|_| {
        if is_camt053 {
            print_notice!("--member or --member-codes gives the member of a camt.053 statement.");
        }
    })?;
    let select_statements = async || select_owed_statements(gateways, &idle_statements).await;
    let owed_statements = retry_request(timeout, select_statements).await?;
    if mode == Mode::Submission {
        let records = statements.iter().chain(&owed_statements).map(|(_, record)| record);
        cut_off_local_dates(gateways, list_dates(records), timeout).await?;
    }
    if owed_statements.is_empty() {
        return Ok(groups);
    }
    let inferred =
        check_inferred_statements(gateways, file, owed_statements, &statements, timeout).await?;
    statements.extend(inferred);
    statements.sort_by_cached_key(|(line, record)| (*line, record.settlement_date.clone()));
    group_by_member(gateways, file, statements)
}

fn list_dates<'a>(
    records: impl IntoIterator<Item = &'a StatementRecord>,
) -> BTreeSet<SettlementDate> {
    records.into_iter().filter_map(|record| record.settlement_date.parse().ok()).collect()
}

/// On a local cluster, cuts off `dates` and waits for their totals. That requests no close, so the
/// statement window cannot end before the statements arrive.
async fn cut_off_local_dates(
    gateways: &Gateways,
    dates: BTreeSet<SettlementDate>,
    timeout: Duration,
) -> anyhow::Result<()> {
    // Fails at once with a hint if no gateway responds.
    gateways.select_reader().await?;
    let Some(cluster) = gateways.cluster() else { return Ok(()) };
    // Concurrent commands would close each other's connections, since they use one operator key.
    let _lock = lock_file(&cluster.layout().0.join("cut-off.lock")).await?;
    let (mut operators, mut cut_off_count) = (None, 0);
    for date in dates {
        let read_status = async || {
            let reader = gateways.select_reader().await?;
            Ok(reader.get_day_report(date, &DayQuery::default()).await?.status)
        };
        let status = retry_request(timeout, read_status).await?;
        if !matches!(status, DayStatus::Open | DayStatus::CutOff) {
            continue;
        }
        let operators = match &mut operators {
            Some(connected) => connected,
            None => operators.insert(Operators::from_cluster(cluster.clone(), timeout).await?),
        };
        match operators.approve_cut_off(date).await {
            Err(error) if error.is::<Refusal>() => print_notice!("cannot cut off {date}: {error}"),
            result => {
                result?;
                cut_off_count += 1;
                operators.wait_for_totals(date).await?;
            }
        }
    }
    if cut_off_count > 0 {
        print_notice!("dates cut off, which take no further payment: {cut_off_count}");
    }
    Ok(())
}

/// The lines and the records of each member.
type Groups = BTreeMap<MemberId, (Vec<u64>, Vec<StatementRecord>)>;

fn group_by_member(
    gateways: &Gateways,
    file: &PaymentFile,
    statements: Vec<(u64, StatementRecord)>,
) -> anyhow::Result<Groups> {
    let (mut groups, mut errors) = (Groups::new(), Vec::new());
    for (line, record) in statements {
        let member = gateways.find_member(&record.member);
        match member.and_then(|member| gateways.get_client(member).map(|_| member)) {
            Ok(member) => groups.entry(member).or_default().extend([(line, record)]),
            Err(error) => errors.push(file.locate_error(line, format_args!("member: {error}"))),
        }
    }
    fail_on_errors(errors).map(|()| groups)
}

/// Reads the balances of `file`, and prints its warnings.
pub fn read_file(
    file: &PaymentFile,
    member: Option<&str>,
    days: Option<DateRange>,
) -> anyhow::Result<BalanceFile> {
    let (member_codes, member) = (file.options().member_codes.clone(), member.map(str::to_owned));
    let options = BalanceOptions { member_codes, member, days };
    let content = read_balances(file.open_source()?, &options);
    let content = content.map_err(|error| error.with_path(file.path()))?;
    for warning in &content.warnings {
        print_notice!("warning: {}: {warning}", file.path().display());
    }
    Ok(content)
}

/// Prints the rows of a balance `file`, with the columns that may hold signs. CSV can be submitted, so it
/// has combined statements, and every ignored column, since any of them enables the check for signs.
pub fn print_balances(
    file: &PaymentFile,
    days: Option<DateRange>,
    format: Format,
) -> anyhow::Result<()> {
    let content = read_file(file, None, days)?;
    let (mut columns, mut kept_cells) = (BALANCE_COLUMNS.to_vec(), Vec::new());
    for (index, title) in content.ignored_columns.iter().enumerate() {
        let may_hold_sign = content.type_column_indices.contains(&index)
            || content.possible_signs.iter().any(|sign| sign.column_index == index);
        if may_hold_sign {
            print_notice!(
                "warning: {}: column {title:?} may hold the sign of a balance, and is kept for the \
                 check of `curlew statement submit`",
                file.path().display()
            );
        }
        if may_hold_sign || format == Format::Csv {
            columns.push(title);
            kept_cells.push(&content.ignored_cells[index]);
        }
    }
    let is_combined = content.is_camt053 && format == Format::Csv;
    let mut rows = Vec::from_iter(
        match is_combined {
            true => content.statements.iter(),
            false => content.rows.iter(),
        }
        .map(|(line, record)| (*line, record, content.inferred_lines.contains(line))),
    );
    if is_combined {
        rows.extend(content.idle_statements.iter().map(|(line, record)| (*line, record, true)));
    }
    let has_inferred_row = rows.iter().any(|&(.., is_inferred)| is_inferred);
    columns.extend(has_inferred_row.then_some(INFERRED_COLUMN));
    let earlier_dates =
        BTreeMap::from_iter(content.ambiguous_statements.iter().map(|((line, record), date)| {
            ((*line, &record.member, &record.currency, &record.settlement_date), date.to_string())
        }));
    let has_earlier_date = format == Format::Csv && !earlier_dates.is_empty();
    columns.extend(has_earlier_date.then_some(EARLIER_DATE_COLUMN));
    let mut writer = RowWriter::open_stdout(format, &columns)?;
    for (index, (line, record, is_inferred)) in rows.into_iter().enumerate() {
        let cells = kept_cells.iter().map(|it| it.get(index).filter(|it| !it.is_empty()).into());
        let cells = cells.chain(has_inferred_row.then_some(is_inferred.into()));
        let earlier_date =
            earlier_dates.get(&(line, &record.member, &record.currency, &record.settlement_date));
        let cells = cells.chain(has_earlier_date.then(|| earlier_date.map(String::as_str).into()));
        writer.write_row(&Vec::from_iter(build_balance_row(record).into_iter().chain(cells)))?;
    }
    Ok(writer.finish()?)
}

/// Writes `records` with the columns of a balance file.
pub fn write_balances<'a>(
    sink: impl std::io::Write,
    format: Format,
    records: impl IntoIterator<Item = &'a StatementRecord>,
) -> std::io::Result<()> {
    let mut writer = RowWriter::new(sink, format, &BALANCE_COLUMNS)?;
    for record in records {
        writer.write_row(&build_balance_row(record))?;
    }
    writer.finish()
}

fn build_balance_row(record: &StatementRecord) -> [Cell<'_>; BALANCE_COLUMNS.len()] {
    [
        record.member.as_str().into(),
        record.currency.as_str().into(),
        record.settlement_date.as_str().into(),
        Cell::Decimal(&record.opening_balance),
        Cell::Decimal(&record.closing_balance),
    ]
}
