//! `curlew check`.

use std::pin::pin;

use clap::Args;
use curlew_client::api::{PaymentCheck, PaymentRecord, Problem, ProblemKind};
use curlew_client::{Client, ClientError};
use curlew_formats::OTHER_LINES_COLUMN;
use futures::{TryStreamExt, stream};

use super::arguments::{PaymentFileArguments, TargetArguments};
use crate::bulk::{CHUNK_CONCURRENCY, RequestSplitter, send_by_member};
use crate::output::{Cell, Format, RowWriter};
use crate::payment_file::{MAX_ERROR_COUNT, Row, fail_on_errors};

const COLUMNS: [&str; 10] = [
    "member",
    "payment_id",
    "counterparty_limit",
    "sanctions",
    "matched_fields",
    "sanctions_match",
    "policy_version",
    "unstored_key_count",
    "ambiguous_fields",
    "upgraded_key_count",
];
/// Only JSON has the columns from this index on.
const FIRST_JSON_COLUMN: usize = 6;

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    /// Also check payments that exceed their member's size class
    #[arg(long)]
    allow_larger_size_class: bool,
    #[command(flatten)]
    target: TargetArguments,
}

pub async fn run_check(arguments: CheckArguments, format: Format) -> anyhow::Result<()> {
    let file = arguments.file.open_file()?;
    let gateways = arguments.target.load_own_gateways()?;
    let (mut receiver, parser) = file.read_chunks_with_warnings()?;
    let requests = stream::poll_fn(|context| receiver.poll_recv(context)).map_ok(|mut rows| {
        for (_, record) in &mut rows {
            record.allow_larger_size_class |= arguments.allow_larger_size_class;
        }
        send_by_member(&gateways, rows, |row| &row.1.member, check_rows)
    });
    let mut results = pin!(requests.try_buffered(CHUNK_CONCURRENCY));
    let column_count = if format == Format::Json { COLUMNS.len() } else { FIRST_JSON_COLUMN };
    let (mut writer, mut errors) =
        (RowWriter::open_stdout(format, &COLUMNS[..column_count])?, Vec::new());
    let (mut partly_stored_count, mut has_match) = (0, false);
    let (mut oversized_count, mut upgraded_key_count) = (0, None);
    while let Some(chunk) = results.try_next().await? {
        for ((line, record), result) in chunk {
            match result {
                Ok(check) => {
                    partly_stored_count += u64::from(check.unstored_key_count > 0);
                    oversized_count += u64::from(check.upgraded_key_count.is_some());
                    upgraded_key_count = upgraded_key_count.max(check.upgraded_key_count);
                    has_match |= !check.matched_fields.is_empty();
                    for field in &check.ambiguous_fields {
                        let cause = format!(
                            "{field}: matches only if its first part, or another part, is a whole name or \
                             a BIC, or if the entry has a type or parts that its list does not state"
                        );
                        print_notice!("warning: {}", file.locate_error(line, cause));
                    }
                    let cells = [
                        record.member.as_str().into(),
                        check.payment_id.as_str().into(),
                        check.counterparty_limit.into(),
                        check.sanctions.into(),
                        Cell::List(&check.matched_fields),
                        check.sanctions_match.into(),
                        check.policy_version.into(),
                        check.unstored_key_count.into(),
                        Cell::List(&check.ambiguous_fields),
                        check.upgraded_key_count.into(),
                    ];
                    writer.write_row(&cells[..column_count])?;
                }
                Err(_) if errors.len() > MAX_ERROR_COUNT => {}
                Err(problem) => errors.push(file.locate_error(line, problem.detail)),
            }
        }
    }
    writer.finish()?;
    file.print_warnings(&parser.await?);
    if has_match {
        // A gateway has only the hashed list.
        print_notice!(
            "`curlew screen` names the entry of a match, and the remedy for an ambiguous one"
        );
    }
    if partly_stored_count > 0 {
        print_notice!(
            "warning: {partly_stored_count} payments have readings of their parties that exceed the size \
             class, which a re-audit cannot screen (`unstored_key_count` in JSON); from member version 5 on, \
             all of those are unlikely ones. Check the payments again after the list changes"
        );
    }
    if let Some(key_count) = upgraded_key_count {
        print_notice!(
            "warning: from member version 5 on, {oversized_count} payments exceed their size class and are \
             rejected; they need up to {key_count} keys, so raise `size_class` in the gateway's configuration"
        );
    }
    fail_on_errors(errors)
}

async fn check_rows(
    client: &Client,
    rows: Vec<&Row>,
) -> Result<Vec<Result<PaymentCheck, Problem>>, ClientError> {
    let mut splitter = RequestSplitter::default();
    let mut assign = |record| (splitter.assign_request(record, rows.len()), record);
    let records = Vec::from_iter(rows.iter().map(|row| assign(&row.1)));
    let mut results = Vec::with_capacity(rows.len());
    for request in records.chunk_by(|left, right| left.0 == right.0) {
        let payments = Vec::from_iter(request.iter().map(|&(_, record)| record));
        let mut checks = client.check_payments(&payments).await?;
        // A gateway of release 0.4.0 refuses the field. Asking for its status would make it send a query.
        let is_refused = |problem: &Problem| {
            problem.kind == ProblemKind::MalformedRequest
                && problem.field.as_deref() == Some(OTHER_LINES_COLUMN)
        };
        if checks.iter().any(|check| check.as_ref().is_err_and(is_refused)) {
            let remove_lines = |record: &&PaymentRecord| PaymentRecord {
                other_address_lines: Vec::new(),
                ..(*record).clone()
            };
            let records = Vec::from_iter(payments.iter().map(remove_lines));
            checks = client.check_payments(&Vec::from_iter(&records)).await?;
        }
        results.extend(checks);
    }
    Ok(results)
}
