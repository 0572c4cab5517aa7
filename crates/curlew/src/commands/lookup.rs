//! `curlew lookup`.

use std::pin::pin;

use anyhow::{Context, bail, ensure};
use clap::Args;
use curlew_client::Client;
use curlew_client::api::{
    ListingFilter, PaymentLookup, PaymentSelector, PaymentState, ProblemKind,
};
use curlew_formats::read_payment_ids;
use curlew_operator::gateways::INCOMPLETE_CAUSE;
use curlew_rules::MemberId;
use futures::stream::{self, LocalBoxStream};
use futures::{StreamExt, TryStreamExt};

use super::arguments::{PaymentFileArguments, TargetArguments};
use crate::bulk::{CHUNK_CONCURRENCY, send_by_member};
use crate::gateways::Gateways;
use crate::message_parts::resolve_numbers;
use crate::output::{Cell, Format, RowWriter};
use crate::payment_file::PaymentFile;
use crate::reaudit_marks::{format_scope, report_marks};
use crate::selection::{ItemResults, SelectedRow, send_selectors};

const COLUMNS: [&str; 14] = [
    "member",
    "payment_id",
    "status",
    "position",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "counterparty_limit_reaudit",
    "sanctions_reaudit",
    "finality",
    "sanctions_reaudit_scope",
    "sanctions_match",
    "counterparty_limit_reaudit_marks",
    "sanctions_reaudit_marks",
];
/// Only JSON has the columns from this index on.
const FIRST_JSON_COLUMN: usize = 12;
const CHUNK_ID_COUNT: usize = 1024;

#[derive(Args)]
pub struct LookupArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    /// The file has one payment id of --member in each line
    #[arg(long)]
    ids: bool,
    /// Look up only this member's payments [default: the member of a single --config]
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
    /// Omit the payments that pass every rule, in the first audit and in the latest re-audits
    #[arg(long)]
    failed: bool,
    #[command(flatten)]
    target: TargetArguments,
}

type KeyChunks<'a> = LocalBoxStream<'a, anyhow::Result<Vec<SelectedRow>>>;

pub async fn run_lookup(arguments: LookupArguments, format: Format) -> anyhow::Result<()> {
    let LookupArguments { file, ids, member, failed, target } = arguments;
    let (file, gateways) = (file.open_file()?, target.open_gateways().await?);
    let member =
        member.map(|name| gateways.find_member(&name)).transpose()?.or(gateways.get_only_member());
    let name =
        member.map(|id| gateways.get_client(id)).transpose()?.map(|it| it.get_member().to_owned());
    if !ids {
        file.resolve_former_ids(&gateways).await?;
        // Without the ledger, the lookups below give the known payments, and an error for each other row.
        _ = resolve_numbers(&file, &gateways, member).await;
    }
    let chunks = match ids {
        true => read_id_lines(&file, name.context("--ids needs --member")?)?,
        false => read_payment_keys(&file, &gateways, member)?,
    };
    let look_up_rows = async |client: &Client, rows: Vec<&SelectedRow>| match ids {
        true => look_up_ids(client, rows).await,
        false => {
            send_selectors(client, &rows, async |it| client.get_selected_payments(it).await).await
        }
    };
    let requests =
        chunks.map_ok(|keys| send_by_member(&gateways, keys, |row| &row.member, look_up_rows));
    let mut results = pin!(requests.try_buffered(CHUNK_CONCURRENCY));
    let column_count = if format == Format::Json { COLUMNS.len() } else { FIRST_JSON_COLUMN };
    let (mut rows, filter) = (
        RowWriter::open_stdout(format, &COLUMNS[..column_count])?,
        ListingFilter { omits_passes: failed, ..Default::default() },
    );
    let (mut is_incomplete, mut first_failure, mut failure_count) = (false, None, 0u64);
    while let Some(chunk) = results.try_next().await? {
        for (SelectedRow { member, selector, .. }, result) in chunk {
            let payment_id = selector.get_payment_id();
            let (state, sanctions_match, reaudits) = match result {
                Ok(PaymentLookup { result, reaudits }) => {
                    (Some(result.state), result.sanctions_match, reaudits)
                }
                Err(problem) if problem.kind == ProblemKind::NotFound => Default::default(),
                Err(problem) => {
                    first_failure.get_or_insert((payment_id.to_owned(), problem.detail));
                    failure_count += 1;
                    continue;
                }
            };
            is_incomplete |= reaudits.incomplete;
            if !filter.matches_result(None, state.and_then(PaymentState::get_outcome), reaudits) {
                continue;
            }
            let position = state.and_then(PaymentState::get_position);
            let verdicts = position.and(state).map(PaymentState::get_verdicts);
            let [limit_marks, sanctions_marks] =
                report_marks(format, position.unwrap_or_default(), reaudits);
            let cells = [
                member.as_str().into(),
                payment_id.trim().into(),
                state.map_or(Cell::Text("unknown"), |state| state.get_status().into()),
                position.into(),
                verdicts.map(|it| it.well_formed).into(),
                verdicts.map(|it| it.counterparty_limit).into(),
                verdicts.map(|it| it.sanctions).into(),
                reaudits.counterparty_limit.map(|latest| latest.verdict).into(),
                reaudits.sanctions.map(|latest| latest.verdict).into(),
                state.and_then(PaymentState::get_finality).into(),
                format_scope(reaudits).into(),
                sanctions_match.into(),
                limit_marks.into(),
                sanctions_marks.into(),
            ];
            rows.write_row(&cells[..column_count])?;
        }
    }
    rows.finish()?;
    if let Some((payment_id, cause)) = first_failure {
        bail!("payments without a row: {failure_count}; cannot look up {payment_id:?}: {cause}");
    }
    ensure!(
        !is_incomplete,
        "the result may lack verdicts and re-audit failures: {INCOMPLETE_CAUSE}"
    );
    Ok(())
}

/// Looks up the trimmed ids of `rows`. An earlier release may have accepted one with its padding.
async fn look_up_ids(client: &Client, rows: Vec<&SelectedRow>) -> ItemResults<PaymentLookup> {
    let ids = rows.iter().map(|row| row.selector.get_payment_id());
    let mut results = client.get_payments(&Vec::from_iter(ids.clone().map(str::trim))).await?;
    let (padded_ids, misses): (Vec<_>, Vec<_>) = (ids.zip(&mut results))
        .filter(|(id, result)| {
            *id != id.trim() && result.as_ref().is_err_and(|it| it.kind == ProblemKind::NotFound)
        })
        .unzip();
    if !padded_ids.is_empty() {
        for (miss, result) in misses.into_iter().zip(client.get_payments(&padded_ids).await?) {
            *miss = result;
        }
    }
    Ok(results)
}

/// Returns the keys of the rows of `member`, or of all rows. A row whose sender is no member is an error,
/// since it may be one of them under another name.
fn read_payment_keys<'a>(
    file: &'a PaymentFile,
    gateways: &'a Gateways,
    member: Option<MemberId>,
) -> anyhow::Result<KeyChunks<'a>> {
    let mut receiver = file.read_chunks()?;
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context)).map(move |rows| {
        let mut keys = Vec::new();
        for (line, record) in rows? {
            let hint =
                "member: expected a member's name, or a code that --member-codes maps to one";
            let Some(sender) = gateways.members().get_id(&record.member) else {
                gateways.check_members()?;
                bail!(file.locate_error(line, hint));
            };
            if member.is_none_or(|member| member == sender) {
                keys.push(SelectedRow::from_payment((line, record)));
            }
        }
        Ok(keys)
    });
    Ok(chunks.boxed_local())
}

fn read_id_lines(file: &PaymentFile, member: String) -> anyhow::Result<KeyChunks<'static>> {
    let context = format!("cannot read {}", file.path().display());
    let ids =
        read_payment_ids(file.open_source()?).map_err(|error| error.with_path(file.path()))?;
    let keys = ids.map(move |id| {
        let selector = PaymentSelector::Id(id.with_context(|| context.clone())?);
        Ok(SelectedRow { line: 0, member: member.clone(), selector })
    });
    Ok(stream::iter(keys).chunks(CHUNK_ID_COUNT).map(anyhow::Result::from_iter).boxed_local())
}
