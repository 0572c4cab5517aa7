//! `curlew void`.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use curlew_client::Client;
use curlew_client::api::{Finality, PaymentSelector, PaymentStatus, ProblemKind, VoidResult};
use curlew_formats::{PaymentKey, read_payment_keys};
use futures::stream::{self, LocalBoxStream};
use futures::{StreamExt, TryStreamExt};

use super::arguments::{PaymentFileArguments, TargetArguments, parse_seconds};
use crate::bulk::send_by_member;
use crate::gateways::{Gateways, SHORT_RETRY_TIMEOUT};
use crate::message_parts::resolve_numbers;
use crate::output::{Format, RowWriter};
use crate::payment_file::{PaymentFile, fail_on_errors};
use crate::selection::{SelectedRow, send_selectors};
use crate::submit::retry_request;

const CHUNK_ROW_COUNT: usize = 1024;
/// A void waits for a block, so many must be in progress for a large file to fit the void window.
const CHUNK_CONCURRENCY: usize = 16;
const COLUMNS: [&str; 4] = ["member", "payment_id", "status", "finality"];

#[derive(Args)]
pub struct VoidArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    /// The longest wait for the results
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    target: TargetArguments,
}

type RowChunks = LocalBoxStream<'static, anyhow::Result<Vec<SelectedRow>>>;

pub async fn run_void(arguments: VoidArguments, format: Format) -> anyhow::Result<()> {
    let (file, mut gateways) = (arguments.file.open_file()?, arguments.target.load_own_gateways()?);
    gateways.set_retry_timeout(SHORT_RETRY_TIMEOUT);
    let (chunks, unmatched_indices) = read_rows(&file, &gateways, arguments.timeout).await?;
    let void_rows = async |client: &Client, rows: Vec<&SelectedRow>| {
        let send = async |it: &[&_]| client.void_selected_payments(it, arguments.timeout).await;
        send_selectors(client, &rows, send).await
    };
    let requests =
        chunks.map_ok(|rows| send_by_member(&gateways, rows, |row| &row.member, void_rows));
    let mut chunks = pin!(requests.try_buffered(CHUNK_CONCURRENCY));
    // Nothing is printed before the last void, which a slow or closed stdout would delay or prevent.
    let (mut results, mut errors, mut row_indices) = (Vec::new(), Vec::new(), 0..);
    let collect_results = async {
        while let Some(chunk) = chunks.try_next().await? {
            for ((row, result), row_index) in chunk.into_iter().zip(&mut row_indices) {
                match result {
                    Ok(VoidResult { payment_id, status, .. })
                        if status != PaymentStatus::Accepted
                            && unmatched_indices.contains(&row_index) =>
                    {
                        let cause = format_args!(
                            "found no payment with this content, so only the id {payment_id} is voided; a \
                             transaction of a larger message has another id and may still count, so void it \
                             with a table of member,payment_id"
                        );
                        errors.push(file.locate_error(row.line, cause));
                    }
                    Ok(result) => results.push((row.member, result)),
                    Err(problem) if problem.kind == ProblemKind::PaymentConflict => {
                        let cause = format_args!(
                            "{}, which is not voided; `curlew submit` printed the id of each payment, \
                             and a table of member,payment_id voids by id",
                            problem.detail
                        );
                        errors.push(file.locate_error(row.line, cause));
                    }
                    Err(problem) => errors.push(file.locate_error(row.line, problem.detail)),
                }
            }
        }
        anyhow::Ok(())
    };
    let completion = collect_results.await;
    let output = print_results(&results, format);
    completion.context("some voids have no result; repeat the command")?;
    fail_on_errors(errors)?;
    Ok(output?)
}

fn print_results(results: &[(String, VoidResult)], format: Format) -> std::io::Result<()> {
    if let count @ 1.. = results.iter().filter(|it| it.1.finality == Finality::Final).count() {
        print_notice!(
            "warning: payments that stay final, because they were not voidable or their void window has \
             ended: {count}"
        );
    }
    let mut rows = RowWriter::open_stdout(format, &COLUMNS)?;
    for (member, VoidResult { payment_id, status, finality, .. }) in results {
        let (member, payment_id) = (member.as_str().into(), payment_id.as_str().into());
        rows.write_row(&[member, payment_id, (*status).into(), (*finality).into()])?;
    }
    rows.finish()
}

/// Checks all of `file`. Returns its payments as `submit` sends them, or the ids of a table that has no payments,
/// and the indices of the numbered transactions for which no payment was found.
async fn read_rows(
    file: &PaymentFile,
    gateways: &Gateways,
    timeout: Duration,
) -> anyhow::Result<(RowChunks, BTreeSet<usize>)> {
    // A single configuration takes every row, and a void of another member's id would end that id for this one.
    let check_member = |line: u64, name: &str| {
        let member = gateways.members().get_id(name);
        let client = member.context("the configuration has no credentials for it");
        let error = client.and_then(|member| gateways.get_client(member)).err()?;
        Some(file.locate_error(line, format!("member: {error}")))
    };
    let Ok(mut chunks) = file.read_chunks_with_origins() else {
        let keys = read_payment_keys(file.open_source()?);
        let keys = keys.map_err(|error| error.with_path(file.path()))?;
        fail_on_errors(keys.iter().filter_map(|it| check_member(it.line, &it.member)).collect())?;
        let rows = keys.into_iter().map(|PaymentKey { line, member, payment_id }| SelectedRow {
            line,
            member,
            selector: PaymentSelector::Id(payment_id),
        });
        return Ok((
            stream::iter(rows).chunks(CHUNK_ROW_COUNT).map(Ok).boxed_local(),
            BTreeSet::new(),
        ));
    };
    let (mut errors, mut has_former_records, mut has_numbers) = (Vec::new(), false, false);
    while let Some(payments) = chunks.recv().await {
        for ((line, record), origin) in payments? {
            has_former_records |= !origin.former_records.is_empty();
            has_numbers |= origin.is_numbered;
            errors.extend(check_member(line, &record.member));
        }
    }
    fail_on_errors(errors)?;
    if has_former_records {
        retry_request(timeout, async || file.resolve_former_ids(gateways).await).await?;
    }
    let unmatched_indices = match has_numbers {
        true => {
            retry_request(timeout, async || resolve_numbers(file, gateways, None).await).await?
        }
        false => BTreeSet::new(),
    };
    let mut receiver = file.read_chunks()?;
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    let chunks = chunks.map_ok(|rows| rows.into_iter().map(SelectedRow::from_payment).collect());
    Ok((chunks.boxed_local(), unmatched_indices))
}
