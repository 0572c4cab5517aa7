//! `curlew advice`.

mod verification;

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use curlew_client::Client;
use curlew_client::api::{AdviceQuery, MAX_PAYMENT_COUNT, Problem};
use curlew_rules::PaymentRecord;
use futures::{TryStreamExt, stream};

use self::verification::{VerifyArguments, run_verify};
use super::arguments::{PaymentFileArguments, TargetArguments};
use crate::bulk::{
    ArrayWriter, CHUNK_CONCURRENCY, RequestSplitter, create_all_advices, send_by_member,
};
use crate::gateways::Gateways;
use crate::output::{Format, print_object};
use crate::payment_file::PaymentFile;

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
    /// Only the payments to this member. With --all, the others' advices are created too, and discarded
    #[arg(long, value_name = "NAME")]
    counterparty: Option<String>,
    /// Leave out the certificates, which is much faster; the receiver must verify within the block retention
    #[arg(long)]
    compact: bool,
    #[command(flatten)]
    target: TargetArguments,
}

impl CreateArguments {
    /// Fails for a row whose filtered field names no member, since it may mean the selected one.
    async fn check_filtered_names(
        &self,
        file: &PaymentFile,
        gateways: &Gateways,
    ) -> anyhow::Result<()> {
        if self.member.is_none() && self.counterparty.is_none() {
            return Ok(());
        }
        let mut chunks = file.read_chunks()?;
        while let Some(rows) = chunks.recv().await.transpose()? {
            for (line, record) in rows {
                for (field, filter, name) in [
                    ("member", &self.member, &record.member),
                    ("counterparty", &self.counterparty, &record.counterparty),
                ] {
                    if filter.is_some() && gateways.members().get_id(name).is_none() {
                        gateways.check_members()?;
                        let hint =
                            "expected a member's name, or a code that --member-codes maps to one";
                        anyhow::bail!(file.locate_error(line, format!("{field}: {hint}")));
                    }
                }
            }
        }
        Ok(())
    }

    fn selects_payment(&self, record: &PaymentRecord) -> bool {
        self.selects_id(record) && matches_name(&self.counterparty, &record.counterparty)
    }

    fn selects_id(&self, record: &PaymentRecord) -> bool {
        self.payment_id.as_ref().is_none_or(|id| *id == record.payment_id)
            && matches_name(&self.member, &record.member)
    }

    /// Whether `--all` requests the advice of `record`. Ledger nodes see what a gateway fetches for advices,
    /// and when, so the requests must not depend on `--counterparty`.
    fn requests_advice(&self, record: &PaymentRecord, gateways: &Gateways) -> bool {
        let has_gateway = || {
            let member = gateways.members().get_id(&record.member);
            member.is_some_and(|it| gateways.get_client(it).is_ok())
        };
        self.selects_payment(record) || self.selects_id(record) && has_gateway()
    }
}

fn matches_name(filter: &Option<String>, name: &str) -> bool {
    filter.as_ref().is_none_or(|it| it.eq_ignore_ascii_case(name))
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
        let (mut splitter, mut requests) =
            (RequestSplitter::default(), BTreeMap::<_, Vec<_>>::new());
        for payment in payments {
            requests
                .entry(splitter.assign_request(payment, MAX_PAYMENT_COUNT))
                .or_default()
                .push(payment);
        }
        let mut results = Vec::new();
        for request in requests.values() {
            results.extend(
                create_all_advices(request, async |it| client.create_advices(it, &query).await)
                    .await?,
            );
        }
        Ok(results)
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
    arguments.check_filtered_names(&file, &gateways).await?;
    let mut receiver = file.read_chunks()?;
    let payments = stream::poll_fn(|context| receiver.poll_recv(context))
        .map_ok(|rows| {
            stream::iter(
                rows.into_iter()
                    .map(|row| row.1)
                    .filter(|it| arguments.requests_advice(it, &gateways))
                    .map(anyhow::Ok),
            )
        })
        .try_flatten();
    let chunk_length = if arguments.compact { MAX_PAYMENT_COUNT } else { CERTIFIED_CHUNK_LENGTH };
    let chunks = payments.try_chunks(chunk_length).map_err(|error| error.1);
    let mut results = pin!(chunks.map_ok(create_advices).try_buffered(CHUNK_CONCURRENCY));
    let (mut writer, mut error_count) = (ArrayWriter::open_stdout(), 0);
    let mut positions = HashSet::new();
    while let Some(chunk) = results.try_next().await? {
        let selected = chunk.into_iter().filter(|it| arguments.selects_payment(&it.0));
        for (PaymentRecord { payment_id, .. }, result) in selected {
            error_count += u64::from(result.is_err());
            match result {
                // The receiver would report the advice of a repeated row as a replay.
                Ok(advice) if !positions.insert(advice.position) => {}
                Ok(advice) => writer.write_document(&advice)?,
                Err(problem) => print_notice!("error: payment {payment_id:?}: {}", problem.detail),
            }
        }
    }
    writer.finish()?;
    ensure!(error_count == 0, "{error_count} payments have no advice");
    Ok(())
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
