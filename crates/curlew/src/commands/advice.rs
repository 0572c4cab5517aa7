//! `curlew advice`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_client::api::{Advice, Verdicts};
use curlew_rules::PaymentRecord;

use super::arguments::{PaymentFileArguments, TargetArguments};
use super::read_document;
use crate::output::{Format, RowWriter, print_object};

const RECEIPT_COLUMNS: &[&str] =
    &["position", "member", "valid", "well_formed", "counterparty_limit", "sanctions"];

#[derive(Subcommand)]
pub enum AdviceCommand {
    /// As the sender, print the advice of an accepted payment
    Create(CreateArguments),
    /// As the receiver, check an advice against the ledger, once, and print its verdicts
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
    #[command(flatten)]
    target: TargetArguments,
}

#[derive(Args)]
pub struct VerifyArguments {
    /// An advice in JSON; `-` is stdin
    file: PathBuf,
    #[command(flatten)]
    target: TargetArguments,
}

pub async fn run_advice_command(
    command: AdviceCommand,
    output: Option<Format>,
) -> anyhow::Result<()> {
    match command {
        AdviceCommand::Create(arguments) => {
            let record = select_payment(&arguments).await?;
            let gateways = arguments.target.open_gateways().await?;
            let client = gateways.get_client(gateways.find_member(&record.member)?)?;
            let advice = client.create_advice(&record).await.context("cannot create the advice")?;
            Ok(print_object(output.unwrap_or(Format::Json), &advice)?)
        }
        AdviceCommand::Verify(VerifyArguments { file, target }) => {
            let advice: Advice = read_document(&file, "advice")?;
            let gateways = target.open_gateways().await?;
            let client =
                gateways.get_client(gateways.find_member(&advice.payment.counterparty)?)?;
            let describe = || format!("advice {} is not confirmed", file.display());
            let receipt = client.verify_advice(&advice).await.with_context(describe)?;
            let format = output.unwrap_or(Format::Table);
            let mut writer = RowWriter::open_stdout(format, RECEIPT_COLUMNS)?;
            let Verdicts { well_formed, counterparty_limit, sanctions } = receipt.verdicts;
            writer.write_row(&[
                receipt.position.into(),
                receipt.member.as_str().into(),
                true.into(),
                well_formed.into(),
                counterparty_limit.into(),
                sanctions.into(),
            ])?;
            Ok(writer.finish()?)
        }
    }
}

/// Returns the only payment of the file that has the given id and member.
async fn select_payment(arguments: &CreateArguments) -> anyhow::Result<PaymentRecord> {
    let file = arguments.file.open_file()?;
    let is_sent_by = |record: &PaymentRecord, name: &str| record.member.eq_ignore_ascii_case(name);
    let mut selected: Option<PaymentRecord> = None;
    let mut chunks = file.read_chunks()?;
    while let Some(rows) = chunks.recv().await.transpose()? {
        for (line, record) in rows {
            if arguments.payment_id.as_ref().is_none_or(|id| *id == record.payment_id)
                && arguments.member.as_ref().is_none_or(|name| is_sent_by(&record, name))
            {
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
