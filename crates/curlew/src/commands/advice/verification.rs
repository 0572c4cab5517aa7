//! `curlew advice verify`.

use std::collections::HashSet;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use curlew_client::api::{
    Advice, AdviceReceipt, AdviceVerificationQuery, Finality, Problem, ProblemKind, Verdict, json,
};
use curlew_client::{Client, ClientError};
use futures::StreamExt;
use serde_json::Value;
use serde_json::value::RawValue;

use super::remove_index;
use crate::bulk::{Documents, read_documents, send_by_member};
use crate::commands::arguments::TargetArguments;
use crate::gateways::Gateways;
use crate::output::{Cell, Format, RowWriter};
use crate::reaudit_marks::{format_scope, report_marks};

const RECEIPT_COLUMNS: [&str; 16] = [
    "position",
    "member",
    "valid",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "error",
    "counterparty_limit_reaudit",
    "sanctions_reaudit",
    "reaudits_incomplete",
    "unbound_id",
    "finality",
    "sanctions_reaudit_scope",
    "sanctions_match",
    "counterparty_limit_reaudit_marks",
    "sanctions_reaudit_marks",
];
/// The result of a single advice lacks this column.
const ERROR_COLUMN: usize = 6;
/// Only JSON has the columns from this index on.
const FIRST_JSON_COLUMN: usize = 14;

/// A request waits up to 500 ms for the gateway's next proof of recency.
const REQUEST_CONCURRENCY: usize = 16;

#[derive(Args)]
pub struct VerifyArguments {
    /// An advice in JSON, or many: an array, or one after another; `-` is stdin
    file: PathBuf,
    /// Identifies this delivery of the file. A repetition with the same key prints the receipts again
    #[arg(long, value_name = "KEY", value_parser = NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,
    /// Also accept advices that do not bind their payment_id, as those for payments of release 0.2.0
    #[arg(long)]
    allow_unbound_id: bool,
    #[command(flatten)]
    target: TargetArguments,
}

/// The result of one document of the file.
struct ReceiptRow {
    position: Option<u64>,
    member: Option<String>,
    result: Result<AdviceReceipt, Problem>,
}

impl ReceiptRow {
    fn from_invalid_document(document: &RawValue, error: &anyhow::Error) -> Self {
        let value: Value = serde_json::from_str(document.get()).unwrap_or_default();
        Self {
            position: value["position"].as_u64(),
            member: value["payment"]["member"].as_str().map(str::to_owned),
            result: Err(Problem::new(ProblemKind::MalformedRequest, format!("{error:#}"))),
        }
    }

    fn list_cells(&self, format: Format) -> [Cell<'_>; RECEIPT_COLUMNS.len()] {
        let receipt = self.result.as_ref().ok();
        let verdicts = receipt.map(|receipt| receipt.verdicts);
        let reaudits = receipt.map(|receipt| receipt.reaudits).unwrap_or_default();
        let [limit_marks, sanctions_marks] =
            report_marks(format, self.position.unwrap_or_default(), reaudits);
        [
            self.position.into(),
            receipt.map(|it| it.member.as_str()).or(self.member.as_deref()).into(),
            receipt.is_some().into(),
            verdicts.map(|it| it.well_formed).into(),
            verdicts.map(|it| it.counterparty_limit).into(),
            verdicts.map(|it| it.sanctions).into(),
            self.result.as_ref().err().map(|problem| problem.detail.as_str()).into(),
            reaudits.counterparty_limit.map(|latest| latest.verdict).into(),
            reaudits.sanctions.map(|latest| latest.verdict).into(),
            receipt.map(|it| it.reaudits.incomplete).into(),
            receipt.map(|it| it.unbound_id).into(),
            self.result.as_ref().map_or_else(|it| it.finality, |it| Some(it.finality)).into(),
            format_scope(reaudits).into(),
            receipt.and_then(|it| it.sanctions_match).into(),
            limit_marks.into(),
            sanctions_marks.into(),
        ]
    }

    /// Warns of what a reader of only the first audit's columns would miss.
    fn print_warnings(&self) {
        let Ok(AdviceReceipt { position, reaudits, finality, .. }) = self.result else { return };
        if finality == Finality::Voidable {
            print_notice!(
                "warning: position {position} can still be voided; credit it once it is final"
            );
        }
        let latest = [reaudits.counterparty_limit, reaudits.sanctions];
        if latest.iter().flatten().any(|it| it.verdict != Verdict::Pass) {
            print_notice!("warning: position {position} has failed its latest re-audit");
        }
    }
}

/// Returns the entries of `row` that the output has.
fn select_columns<T>(row: [T; RECEIPT_COLUMNS.len()], format: Format, is_single: bool) -> Vec<T> {
    let is_shown = |index| {
        (index != ERROR_COLUMN || !is_single)
            && (index < FIRST_JSON_COLUMN || format == Format::Json)
    };
    row.into_iter().enumerate().filter(|it| is_shown(it.0)).map(|it| it.1).collect()
}

/// One run of the command. All of its requests have one key, so an advice's result does not depend on its
/// offset in the file.
struct Delivery {
    gateways: Gateways,
    key: String,
    /// Whether no earlier run can have had `key`.
    is_key_new: bool,
    allow_unbound_id: bool,
}

impl Delivery {
    /// Decodes `document`, and checks that there is a gateway to send it to.
    fn parse_advice(&self, document: &RawValue) -> anyhow::Result<Advice> {
        let advice: Advice = json::from_str(document.get()).map_err(|error| {
            let message = error.to_string();
            // The text before this quotes the value, which can be an amount or a party.
            let start = message.rfind("expected ").filter(|_| message.starts_with("invalid "));
            anyhow!("{}", &message[start.unwrap_or(0)..])
        })?;
        if self.gateways.get_only_member().is_none() {
            self.gateways.get_client(self.gateways.find_member(&advice.payment.counterparty)?)?;
        }
        Ok(advice)
    }

    async fn verify_documents(
        &self,
        chunk_index: usize,
        documents: Vec<Box<RawValue>>,
    ) -> anyhow::Result<Vec<ReceiptRow>> {
        let mut advices = Vec::new();
        let invalid_rows = Vec::from_iter(documents.into_iter().map(|document| {
            let error = self.parse_advice(&document).map(|advice| advices.push(advice)).err()?;
            Some(ReceiptRow::from_invalid_document(&document, &error))
        }));
        let mut rows = self.verify_advices(chunk_index, advices).await?.into_iter();
        Ok(invalid_rows.into_iter().filter_map(|row| row.or_else(|| rows.next())).collect())
    }

    async fn verify_advices(
        &self,
        chunk_index: usize,
        advices: Vec<Advice>,
    ) -> anyhow::Result<Vec<ReceiptRow>> {
        let send_request = async |client: &Client, advices: Vec<&Advice>| {
            self.send_request(client, chunk_index, &advices).await
        };
        let results = send_by_member(
            &self.gateways,
            advices,
            |it: &Advice| &it.payment.counterparty,
            send_request,
        );
        let results = results.await.with_context(|| {
            format!(
                "cannot verify the advices; repeat the command with --idempotency-key {}",
                self.key
            )
        })?;
        let create_row = |(Advice { position, payment, .. }, result)| ReceiptRow {
            position: Some(position),
            member: Some(payment.member),
            result,
        };
        Ok(results.into_iter().map(create_row).collect())
    }

    async fn send_request(
        &self,
        client: &Client,
        chunk_index: usize,
        advices: &[&Advice],
    ) -> Result<Vec<Result<AdviceReceipt, Problem>>, ClientError> {
        let create_query = |key| AdviceVerificationQuery {
            idempotency_key: Some(key),
            allow_unbound_id: self.allow_unbound_id,
        };
        let mut results =
            client.verify_advices_with_query(advices, &create_query(self.key.clone())).await?;
        let is_replay = |result: &Result<_, Problem>| {
            result.as_ref().is_err_and(|it| it.kind == ProblemKind::AdviceReplayed)
        };
        if self.is_key_new || !results.iter().any(is_replay) {
            return Ok(results);
        }
        for (former_key, end_position) in self.list_former_keys(client, chunk_index).await? {
            let (replays, targets): (Vec<&Advice>, Vec<_>) =
                (advices.iter().copied().zip(&mut results))
                    .filter(|(advice, result)| is_replay(result) && advice.position < end_position)
                    .unzip();
            if !replays.is_empty() {
                let former_results =
                    client.verify_advices_with_query(&replays, &create_query(former_key)).await?;
                let receipts = targets.into_iter().zip(former_results).filter(|(_, it)| it.is_ok());
                receipts.for_each(|(target, receipt)| *target = receipt);
            }
        }
        Ok(results)
    }

    /// Returns what earlier releases of the command sent for this key, and the advice logs therefore have. Each
    /// comes with the position from which on it can only be the key of another delivery.
    async fn list_former_keys(
        &self,
        client: &Client,
        chunk_index: usize,
    ) -> Result<Vec<(String, u64)>, ClientError> {
        // Release 0.2.0 added the index of the chunk.
        let end_position = client.get_status().await?.first_revised_position.unwrap_or(u64::MAX);
        let mut keys = vec![(format!("{}/{chunk_index}", self.key), end_position)];
        // Releases 0.3.0 and 0.4.0 added a suffix to a key that ends like those.
        if self.key.rsplit_once('/').is_some_and(|(_, it)| it.parse::<usize>().is_ok()) {
            keys.push((format!("{}/0", self.key), u64::MAX));
        }
        Ok(keys)
    }
}

pub(super) async fn run_verify(arguments: VerifyArguments, format: Format) -> anyhow::Result<()> {
    let VerifyArguments { file, idempotency_key, allow_unbound_id, target } = arguments;
    let documents = read_documents::<Box<RawValue>>(&file, "advice").await?;
    let (gateways, is_key_new) = (target.load_own_gateways()?, idempotency_key.is_none());
    let key = idempotency_key.unwrap_or_else(|| {
        // It precedes the first request, because a kill or a closed stdout can lose any later output.
        let key = format!("{:032x}", rand::random::<u128>());
        print_notice!("to get the receipts again, repeat the command with --idempotency-key {key}");
        key
    });
    let delivery = Delivery { gateways, key, is_key_new, allow_unbound_id };
    let chunks = match documents {
        Documents::Many(chunks) => chunks,
        Documents::Single(document) => {
            let advice = (delivery.parse_advice(&document))
                .with_context(|| format!("cannot read advice {}", file.display()))?;
            let mut row = delivery.verify_advices(0, vec![advice]).await?.remove(0);
            let describe = || format!("advice {} is not confirmed", file.display());
            row.result = Ok(row.result.map_err(remove_index).with_context(describe)?);
            let columns = select_columns(RECEIPT_COLUMNS, format, true);
            let mut rows = RowWriter::open_stdout(format, &columns)?;
            row.print_warnings();
            rows.write_row(&select_columns(row.list_cells(format), format, true))?;
            return Ok(rows.finish()?);
        }
    };
    // A request in progress may accept advices, so an error ends the command only after its rows.
    let has_failed = std::cell::Cell::new(false);
    let requests = (chunks.take_while(|_| std::future::ready(!has_failed.get())).enumerate())
        .map(async |(index, documents)| delivery.verify_documents(index, documents?).await);
    let mut results = pin!(requests.buffered(REQUEST_CONCURRENCY));
    let columns = select_columns(RECEIPT_COLUMNS, format, false);
    let (mut rows, mut first_error) = (RowWriter::open_stdout(format, &columns)?, None);
    let (mut count, mut accepted_positions) = (0, HashSet::new());
    while let Some(mut chunk) = results.next().await {
        for row in chunk.iter_mut().flatten() {
            // The gateway takes a second copy in another chunk for a retry.
            if let Ok(AdviceReceipt { position, .. }) = row.result
                && !accepted_positions.insert(position)
            {
                row.result = Err(Problem::from_replayed_advice(position));
            }
            row.print_warnings();
            rows.write_row(&select_columns(row.list_cells(format), format, false))?;
            count += 1;
        }
        first_error = first_error.or(chunk.err());
        has_failed.set(first_error.is_some());
    }
    rows.finish()?;
    first_error.map_or(Ok(()), Err)?;
    let invalid_count = count - accepted_positions.len();
    ensure!(invalid_count == 0, "{invalid_count} of {count} advices are not confirmed");
    Ok(())
}
