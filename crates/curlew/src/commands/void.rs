//! `curlew void`.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use curlew_client::Client;
use curlew_client::api::{Finality, MAX_PAYMENT_COUNT};
use curlew_formats::{PaymentKey, read_payment_keys};
use futures::{StreamExt, TryStreamExt, stream};

use super::arguments::{TargetArguments, parse_seconds};
use crate::bulk::{CHUNK_CONCURRENCY, send_by_member};
use crate::output::{Format, RowWriter};
use crate::payment_file::{PaymentFile, fail_on_errors};

const COLUMNS: [&str; 4] = ["member", "payment_id", "status", "finality"];

#[derive(Args)]
pub struct VoidArguments {
    /// A CSV file with the columns member and payment_id; `-` is stdin. Every row is voided
    file: PathBuf,
    /// The longest wait for the results
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    target: TargetArguments,
}

pub async fn run_void(arguments: VoidArguments, format: Format) -> anyhow::Result<()> {
    let file = PaymentFile::open(&arguments.file, Default::default())?;
    let keys =
        read_payment_keys(file.open_source()?).map_err(|error| error.with_path(file.path()))?;
    let gateways = arguments.target.load_own_gateways()?;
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
