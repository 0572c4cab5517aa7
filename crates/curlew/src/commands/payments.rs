//! `curlew submit` and `curlew validate`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use curlew_client::api::Wait;
use curlew_formats::{
    ADDRESS_WORDS_COLUMN, FORMER_FIELDS_COLUMN, ORIGINAL_ID_COLUMN, OTHER_LINES_COLUMN,
    PAYMENT_COLUMNS, REFERENCES_COLUMN, format_former_fields, is_balance_file,
};
use curlew_rules::{PaymentRecord, format_amount};

use super::arguments::{PaymentFileArguments, TargetArguments, parse_rate, parse_seconds};
use super::statement::{DayArguments, print_balances};
use crate::gateways::{Gateways, SHORT_RETRY_TIMEOUT};
use crate::output::{Cell, Format, RowWriter, to_milliseconds};
use crate::payment_file::{FileSummary, PaymentFile};
use crate::refusals::RefusalCounts;
use crate::submit::{
    PaymentReport, SubmitOptions, check_file, is_repetition, retry_request, submit_file,
};

const SUBMIT_COLUMNS: [&str; 14] = [
    "member",
    "payment_id",
    "status",
    "position",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "finality",
    "sanctions_match",
    "reason",
    "policy_version",
    "accept_ms",
    "verdict_ms",
    "earlier_release",
];

/// The number of leading [`SUBMIT_COLUMNS`] that CSV has. A table also has `reason`.
const SUBMIT_CSV_COLUMN_COUNT: usize = 9;

#[derive(Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// Wait for the verdicts, not only for acceptance
    #[arg(long)]
    wait: bool,
    /// Send this many payments per second [default: as many as the network takes]
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    rate: Option<f64>,
    /// Also submit payments that exceed their member's size class. Everyone sees their class, which can
    /// reveal their receivers
    #[arg(long)]
    allow_larger_size_class: bool,
    /// The longest wait while none of a member's payments progresses
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
}

pub async fn run_submit(arguments: SubmitArguments, format: Format) -> anyhow::Result<()> {
    let file = arguments.file.open_file()?;
    ensure!(
        !is_balance_file(file.open_source()?),
        "{} holds balances, expected payments; `curlew statement submit` takes balances",
        file.path().display()
    );
    let open_gateways =
        async || arguments.target.open_gateways_with_retries(SHORT_RETRY_TIMEOUT).await;
    let mut gateways = retry_request(arguments.timeout, open_gateways).await?;
    if gateways.check_members().is_err() && !is_repetition(&gateways, &file).await {
        gateways.wait_for_members(arguments.timeout).await?;
    }
    let wait = if arguments.wait { Wait::Verdict } else { Wait::Accepted };
    let SubmitArguments { rate, timeout, allow_larger_size_class, .. } = arguments;
    let options = SubmitOptions { wait, rate, timeout, allow_larger_size_class };
    submit_and_print(gateways.into(), &file, options, format).await.map(drop)
}

/// Checks and submits `file`, prints a row for each payment, and returns the last position.
pub async fn submit_and_print(
    gateways: Arc<Gateways>,
    file: &PaymentFile,
    options: SubmitOptions,
    format: Format,
) -> anyhow::Result<Option<u64>> {
    retry_request(options.timeout, async || file.resolve_former_ids(&gateways).await).await?;
    let summary = check_file(&gateways, file, options.timeout).await?;
    report_duplicates(file, &summary);
    let column_count = match format {
        Format::Json => SUBMIT_COLUMNS.len(),
        Format::Table => SUBMIT_CSV_COLUMN_COUNT + 1,
        Format::Csv => SUBMIT_CSV_COLUMN_COUNT,
    };
    let mut writer = RowWriter::open_stdout(format, &SUBMIT_COLUMNS[..column_count])?;
    let (mut last_position, mut refusals) = (None, RefusalCounts::default());
    let (mut marked_count, mut first_marked_line) = (0, None);
    let print_reports = |reports: &[PaymentReport]| {
        let result = reports.iter().try_for_each(|report| {
            last_position = report.state.get_position().or(last_position);
            let member = &gateways.members().names()[usize::from(report.member.0)];
            let is_marked =
                report.earlier_release || file.has_uncompared_line(member, &report.payment_id);
            marked_count += u64::from(is_marked);
            first_marked_line = first_marked_line.or(is_marked.then_some(report.line));
            refusals.record_reason(report.state.get_refusal_reason());
            writer.write_row(&build_submit_row(member, report, is_marked)[..column_count])
        });
        // A closed stdout ends the submission early, so unlike elsewhere it is an error.
        let result = result.and_then(|()| writer.flush_if_streaming());
        result.map_err(|error| anyhow!("cannot print the results, so submission stopped: {error}"))
    };
    let result = submit_file(gateways.clone(), file, summary, options, print_reports).await;
    let completion = writer.finish();
    refusals.print_counts("payments");
    if let Some(line) = first_marked_line {
        print_notice!(
            "warning: {}: payments marked earlier_release: {marked_count}, the first on line {line}; --output \
             json shows each. An earlier release stored too little to confirm a repetition in every field, or \
             to recognize a UETR that is sent again under another MsgId.",
            file.path().display()
        );
    }
    result?;
    completion?;
    Ok(last_position)
}

fn build_submit_row<'a>(
    member: &'a str,
    report: &'a PaymentReport,
    is_marked: bool,
) -> [Cell<'a>; SUBMIT_COLUMNS.len()] {
    let verdicts = report.state.get_refusal_reason().is_none().then(|| report.state.get_verdicts());
    [
        member.into(),
        report.payment_id.as_str().into(),
        report.state.get_status().into(),
        report.state.get_position().into(),
        verdicts.map(|it| it.well_formed).into(),
        verdicts.map(|it| it.counterparty_limit).into(),
        verdicts.map(|it| it.sanctions).into(),
        report.state.get_finality().into(),
        report.sanctions_match.into(),
        report.state.get_refusal_reason().into(),
        report.state.get_policy_version().into(),
        report.accept_latency.map(to_milliseconds).into(),
        report.verdict_latency.map(to_milliseconds).into(),
        is_marked.into(),
    ]
}

#[derive(Args)]
pub struct ValidateArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    #[command(flatten)]
    days: DayArguments,
}

pub async fn run_validate(arguments: ValidateArguments, format: Format) -> anyhow::Result<()> {
    let (file, days) = (arguments.file.open_file()?, arguments.days.date);
    if is_balance_file(file.open_source()?) {
        return print_balances(&file, days, format);
    }
    ensure!(days.is_none(), "--date applies to balances, and {} has none", file.path().display());
    let [has_returns, has_references, has_address_words, has_other_lines] =
        [false; 4].map(AtomicBool::new);
    let summary = file.check_rows(|record, _| {
        if record.original_payment_id.is_some() {
            has_returns.store(true, Ordering::Relaxed);
        }
        if !record.message_references.is_empty() {
            has_references.store(true, Ordering::Relaxed);
        }
        if !record.address_words.is_empty() {
            has_address_words.store(true, Ordering::Relaxed);
        }
        if !record.other_address_lines.is_empty() {
            has_other_lines.store(true, Ordering::Relaxed);
        }
        Ok(())
    });
    let summary = summary.await?;
    report_duplicates(&file, &summary);
    let has_former_fields = summary.needs_former_fields;
    let selection = [
        has_returns.into_inner(),
        has_references.into_inner() || has_former_fields,
        has_address_words.into_inner(),
        has_other_lines.into_inner(),
        has_former_fields,
    ];
    let columns = PAYMENT_COLUMNS.into_iter().chain(select_items(CONVERSION_COLUMNS, selection));
    let mut writer = RowWriter::open_stdout(format, Vec::from_iter(columns).leak())?;
    let mut chunks = file.read_chunks_with_origins()?;
    while let Some(rows) = chunks.recv().await.transpose()? {
        file.ensure_unchanged()?;
        for ((line, record), origin) in rows {
            let former_fields = match origin.needs_former_fields(&record) {
                true => format_former_fields(&record, &origin.former_records),
                false => String::new(),
            };
            let fields = record.validate().with_context(|| format!("line {line}"))?;
            let record = PaymentRecord {
                amount: format_amount(fields.amount, fields.currency),
                currency: fields.currency.to_string(),
                settlement_date: fields.settlement_date.to_string(),
                ..record
            };
            write_payment_row(&mut writer, &record, &former_fields, selection)?;
        }
    }
    Ok(writer.finish()?)
}

/// The columns that a converted file has only if a payment needs them.
const CONVERSION_COLUMNS: [&str; 5] = [
    ORIGINAL_ID_COLUMN,
    REFERENCES_COLUMN,
    ADDRESS_WORDS_COLUMN,
    OTHER_LINES_COLUMN,
    FORMER_FIELDS_COLUMN,
];

fn select_items<T>(items: [T; 5], selection: [bool; 5]) -> impl Iterator<Item = T> {
    items.into_iter().zip(selection).filter_map(|(item, is_selected)| is_selected.then_some(item))
}

/// Writes the [`PAYMENT_COLUMNS`] of `record`, and those of the [`CONVERSION_COLUMNS`] in `selection`.
pub fn write_payment_row(
    writer: &mut RowWriter,
    record: &PaymentRecord,
    former_fields: &str,
    selection: [bool; 5],
) -> std::io::Result<()> {
    let cells = [
        record.payment_id.as_str().into(),
        record.member.as_str().into(),
        record.counterparty.as_str().into(),
        record.debtor.as_str().into(),
        record.creditor.as_str().into(),
        record.amount.as_str().into(),
        record.currency.as_str().into(),
        record.settlement_date.as_str().into(),
        record.debtor_name.as_deref().into(),
        record.creditor_name.as_deref().into(),
        record.debtor_agent.as_deref().into(),
        record.creditor_agent.as_deref().into(),
        Cell::List(&record.other_identifiers),
        Cell::List(&record.other_names),
        Cell::List(&record.address_lines),
    ];
    let conversion_cells = [
        record.original_payment_id.as_deref().into(),
        record.message_references.as_str().into(),
        Cell::List(&record.address_words),
        Cell::List(&record.other_address_lines),
        former_fields.into(),
    ];
    writer.write_row(&Vec::from_iter(
        cells.into_iter().chain(select_items(conversion_cells, selection)),
    ))
}

fn report_duplicates(file: &PaymentFile, summary: &FileSummary) {
    if let count @ 1.. = summary.duplicate_indices.len() {
        print_notice!("{}: rows that repeat an earlier payment: {count}", file.path().display());
    }
}
