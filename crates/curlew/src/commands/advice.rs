//! `curlew advice`.

use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand};
use curlew_client::Client;
use curlew_client::api::{Advice, AdviceQuery, AdviceReceipt, Problem};
use curlew_rules::PaymentRecord;
use futures::{StreamExt, TryStreamExt, stream};

use super::arguments::{PaymentFileArguments, TargetArguments};
use crate::bulk::{ArrayWriter, CHUNK_CONCURRENCY, Documents, read_documents, send_by_member};
use crate::output::{Cell, Format, RowWriter, print_object};
use crate::payment_file::PaymentFile;

/// The result of a single advice lacks the last column.
const RECEIPT_COLUMNS: [&str; 7] =
    ["position", "member", "valid", "well_formed", "counterparty_limit", "sanctions", "error"];
/// So many advices with certificates take a gateway a few seconds.
const CERTIFIED_CHUNK_LENGTH: usize = 128;

#[derive(Subcommand)]
pub enum AdviceCommand {
    /// As the sender, print the advices of accepted payments
    Create(CreateArguments),
    /// As the receiver, check advices against the ledger, once, and print their verdicts
    Verify(VerifyArguments),
}

#[derive(Args)]
pub struct CreateArguments {
    #[command(flatten)]
    file: PaymentFileArguments,
    /// The payment, if the file has several
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    payment_id: Option<String>,
    /// Its sender, if several members use that id
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
    /// Print an array with the advice of every payment that the other options select
    #[arg(long)]
    all: bool,
    /// Only the payments to this member
    #[arg(long, value_name = "NAME")]
    counterparty: Option<String>,
    /// Leave out the certificates, which is much faster; the receiver must verify within the block retention
    #[arg(long)]
    compact: bool,
    #[command(flatten)]
    target: TargetArguments,
}

#[derive(Args)]
pub struct VerifyArguments {
    /// An advice in JSON, or many: an array, or one after another; `-` is stdin
    file: PathBuf,
    /// Identifies this delivery of the file. A repetition with the same key prints the receipts again
    #[arg(long, value_name = "KEY", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,
    #[command(flatten)]
    target: TargetArguments,
}

impl CreateArguments {
    fn selects_payment(&self, record: &PaymentRecord) -> bool {
        let matches_name = |name: &Option<String>, actual: &str| {
            name.as_ref().is_none_or(|it| it.eq_ignore_ascii_case(actual))
        };
        self.payment_id.as_ref().is_none_or(|id| *id == record.payment_id)
            && matches_name(&self.member, &record.member)
            && matches_name(&self.counterparty, &record.counterparty)
    }
}

pub async fn run_advice_command(
    command: AdviceCommand,
    output: Option<Format>,
) -> anyhow::Result<()> {
    match command {
        AdviceCommand::Create(arguments) => {
            run_create(&arguments, output.unwrap_or(Format::Json)).await
        }
        AdviceCommand::Verify(arguments) => {
            run_verify(arguments, output.unwrap_or(Format::Table)).await
        }
    }
}

async fn run_create(arguments: &CreateArguments, format: Format) -> anyhow::Result<()> {
    let file = arguments.file.open_file()?;
    let (gateways, query) =
        (arguments.target.open_gateways().await?, AdviceQuery { compact: arguments.compact });
    for name in arguments.member.iter().chain(&arguments.counterparty) {
        gateways.find_member(name)?;
    }
    file.resolve_former_ids(&gateways).await?;
    let single = if arguments.all { None } else { Some(select_payment(arguments, &file).await?) };
    let send_request = async |client: &Client, payments: Vec<&PaymentRecord>| {
        client.create_advices(&payments, &query).await
    };
    let create_advices = |payments| {
        send_by_member(&gateways, payments, |it: &PaymentRecord| &it.member, send_request)
    };
    if let Some(payment) = single {
        let (_, advice) = create_advices(vec![payment]).await?.remove(0);
        return Ok(print_object(
            format,
            &advice.map_err(remove_index).context("cannot create the advice")?,
        )?);
    }
    ensure!(format == Format::Json, "many advices need --output json");
    let mut receiver = file.read_chunks()?;
    let payments = stream::poll_fn(|context| receiver.poll_recv(context))
        .map_ok(|rows| {
            stream::iter(
                rows.into_iter()
                    .map(|row| row.1)
                    .filter(|it| arguments.selects_payment(it))
                    .map(anyhow::Ok),
            )
        })
        .try_flatten();
    let chunk_length = if arguments.compact {
        curlew_client::api::MAX_PAYMENT_COUNT
    } else {
        CERTIFIED_CHUNK_LENGTH
    };
    let chunks = payments.try_chunks(chunk_length).map_err(|error| error.1);
    let mut results = pin!(chunks.map_ok(create_advices).try_buffered(CHUNK_CONCURRENCY));
    let (mut writer, mut error_count) = (ArrayWriter::open_stdout(), 0);
    while let Some(chunk) = results.try_next().await? {
        for (PaymentRecord { payment_id, .. }, result) in chunk {
            error_count += u64::from(result.is_err());
            match result {
                Ok(advice) => writer.write_document(&advice)?,
                Err(problem) => print_notice!("error: payment {payment_id:?}: {}", problem.detail),
            }
        }
    }
    writer.finish()?;
    ensure!(error_count == 0, "{error_count} payments have no advice");
    Ok(())
}

async fn run_verify(arguments: VerifyArguments, format: Format) -> anyhow::Result<()> {
    let VerifyArguments { file, idempotency_key, target } = arguments;
    let documents = read_documents::<Advice>(&file, "advice").await?;
    let gateways = target.open_gateways().await?;
    let key = idempotency_key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    // Each chunk has a key of its own, so that a second copy of an advice in the file is a replay.
    let verify_chunk = async |index: usize, advices| {
        let chunk_key = format!("{key}/{index}");
        let send_request = async |client: &Client, advices: Vec<&Advice>| {
            client.verify_advices(&advices, &chunk_key).await
        };
        (send_by_member(&gateways, advices, |it: &Advice| &it.payment.counterparty, send_request)
            .await)
            .with_context(|| {
                format!(
                    "cannot verify {}; repeat the command with --idempotency-key {key}",
                    file.display()
                )
            })
    };
    let chunks = match documents {
        Documents::Many(chunks) => chunks,
        Documents::Single(advice) => {
            let (advice, result) = verify_chunk(0, vec![advice]).await?.remove(0);
            let describe = || format!("advice {} is not confirmed", file.display());
            let result = Ok(result.map_err(remove_index).with_context(describe)?);
            let column_count = RECEIPT_COLUMNS.len() - 1;
            let mut rows = RowWriter::open_stdout(format, &RECEIPT_COLUMNS[..column_count])?;
            rows.write_row(&list_cells(&advice, &result)[..column_count])?;
            return Ok(rows.finish()?);
        }
    };
    // A request in progress may accept advices, so an error ends the command only after its rows.
    let has_failed = std::cell::Cell::new(false);
    let requests = (chunks.take_while(|_| std::future::ready(!has_failed.get())).enumerate())
        .map(async |(index, advices)| verify_chunk(index, advices?).await);
    let mut results = pin!(requests.buffered(CHUNK_CONCURRENCY));
    let (mut rows, mut first_error) = (RowWriter::open_stdout(format, &RECEIPT_COLUMNS)?, None);
    let (mut count, mut invalid_count) = (0u64, 0);
    while let Some(chunk) = results.next().await {
        for (advice, result) in chunk.iter().flatten() {
            rows.write_row(&list_cells(advice, result))?;
            (count, invalid_count) = (count + 1, invalid_count + u64::from(result.is_err()));
        }
        first_error = first_error.or(chunk.err());
        has_failed.set(first_error.is_some());
    }
    rows.finish()?;
    first_error.map_or(Ok(()), Err)?;
    ensure!(invalid_count == 0, "{invalid_count} of {count} advices are not confirmed");
    Ok(())
}

fn list_cells<'a>(advice: &'a Advice, result: &'a Result<AdviceReceipt, Problem>) -> [Cell<'a>; 7] {
    let verdicts = result.as_ref().ok().map(|receipt| receipt.verdicts);
    [
        advice.position.into(),
        result.as_ref().map_or(&advice.payment.member, |it| &it.member).as_str().into(),
        result.is_ok().into(),
        verdicts.map(|it| it.well_formed).into(),
        verdicts.map(|it| it.counterparty_limit).into(),
        verdicts.map(|it| it.sanctions).into(),
        result.as_ref().err().map(|problem| problem.detail.as_str()).into(),
    ]
}

fn remove_index(problem: Problem) -> Problem {
    Problem { index: None, ..problem }
}

/// Returns the only payment of the file that has the given id and member.
async fn select_payment(
    arguments: &CreateArguments,
    file: &PaymentFile,
) -> anyhow::Result<PaymentRecord> {
    let is_sent_by = |record: &PaymentRecord, name: &str| record.member.eq_ignore_ascii_case(name);
    let mut selected: Option<PaymentRecord> = None;
    let mut chunks = file.read_chunks()?;
    while let Some(rows) = chunks.recv().await.transpose()? {
        for (line, record) in rows {
            if arguments.selects_payment(&record) {
                let first = selected.get_or_insert_with(|| record.clone());
                ensure!(
                    first.payment_id == record.payment_id && is_sent_by(first, &record.member),
                    file.locate_error(
                        line,
                        "a second payment matches; give --payment-id and --member"
                    )
                );
            }
        }
    }
    selected.with_context(|| format!("{} has no such payment", file.path().display()))
}
