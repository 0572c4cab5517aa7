//! `curlew void`.

use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use curlew_client::Client;
use curlew_client::api::{Finality, MAX_PAYMENT_COUNT};
use curlew_formats::{PaymentKey, read_payment_keys};
use futures::{StreamExt, TryStreamExt, stream};

use super::arguments::{PaymentFileArguments, TargetArguments, parse_seconds};
use crate::bulk::{CHUNK_CONCURRENCY, send_by_member};
use crate::gateways::Gateways;
use crate::output::{Format, RowWriter};
use crate::payment_file::{PaymentFile, fail_on_errors};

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

pub async fn run_void(arguments: VoidArguments, format: Format) -> anyhow::Result<()> {
    let (file, gateways) = (arguments.file.open_file()?, arguments.target.load_own_gateways()?);
    let keys = read_keys(&file, &gateways).await?;
    // A single configuration takes every row, and a void of another member's id would end that id for this one.
    let check_member = |key: &PaymentKey| {
        let member = gateways.members().get_id(&key.member);
        let client = member.context("the configuration has no credentials for it");
        let error = client.and_then(|member| gateways.get_client(member)).err()?;
        Some(file.locate_error(key.line, format!("member: {error}")))
    };
    fail_on_errors(keys.iter().filter_map(check_member).collect())?;
    let void_keys = async |client: &Client, keys: Vec<&PaymentKey>| {
        let ids = Vec::from_iter(keys.iter().map(|key| key.payment_id.as_str()));
        client.void_payments(&ids, arguments.timeout).await
    };
    let requests = stream::iter(keys)
        .chunks(MAX_PAYMENT_COUNT)
        .map(|keys| send_by_member(&gateways, keys, |key| &key.member, void_keys));
    let mut results = pin!(requests.buffered(CHUNK_CONCURRENCY));
    let (mut rows, mut errors) = (RowWriter::open_stdout(format, &COLUMNS)?, Vec::new());
    let mut final_count = 0u64;
    while let Some(chunk) =
        results.try_next().await.context("some voids have no result; repeat the command")?
    {
        for (key, result) in chunk {
            match result {
                Ok(result) => {
                    final_count += u64::from(result.finality == Finality::Final);
                    let (member, payment_id) = (key.member.as_str(), key.payment_id.as_str());
                    rows.write_row(&[
                        member.into(),
                        payment_id.into(),
                        result.status.into(),
                        result.finality.into(),
                    ])?;
                }
                Err(problem) => errors.push(file.locate_error(key.line, problem.detail)),
            }
        }
    }
    rows.finish()?;
    if final_count > 0 {
        print_notice!(
            "warning: payments that stay final, because they were not voidable or their void window has \
             ended: {final_count}"
        );
    }
    fail_on_errors(errors)
}

/// Returns the ids that `submit` gives the payments of `file`, or those of a table that has no payments.
async fn read_keys(file: &PaymentFile, gateways: &Gateways) -> anyhow::Result<Vec<PaymentKey>> {
    if file.read_chunks().is_err() {
        let keys = read_payment_keys(file.open_source()?);
        return Ok(keys.map_err(|error| error.with_path(file.path()))?);
    }
    let (keys, has_former_records) = collect_keys(file).await?;
    // The search needs a running gateway, whereas a void waits for one.
    if !has_former_records {
        return Ok(keys);
    }
    file.resolve_former_ids(gateways).await?;
    Ok(collect_keys(file).await?.0)
}

/// Also returns whether an earlier release may have accepted one of the payments in another form.
async fn collect_keys(file: &PaymentFile) -> anyhow::Result<(Vec<PaymentKey>, bool)> {
    let (mut chunks, mut keys) = (file.read_chunks_with_origins()?, Vec::new());
    let mut has_former_records = false;
    while let Some(payments) = chunks.recv().await {
        for ((line, record), origin) in payments? {
            has_former_records |= !origin.former_records.is_empty();
            keys.push(PaymentKey { line, member: record.member, payment_id: record.payment_id });
        }
    }
    Ok((keys, has_former_records))
}
