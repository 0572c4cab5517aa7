//! `curlew certificate` and `curlew verify`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use curlew_client::api::{ProblemKind, ReauditCertificateQuery, ReauditRule, VerdictQuery};
use curlew_messages::certificate::{CertificateError, Claims, TransactionCertificate};
use curlew_messages::maintenance::checkpoint::DailyCertificate;
use curlew_messages::maintenance::reaudit::ReauditCertificate;
use curlew_node::config::load_genesis;
use curlew_operator::ledger_reader::LedgerReader;
use futures::future::select_ok;
use serde::Serialize;

use super::arguments::{Source, TargetArguments};
use super::reaudit::{fetch_reaudit_certificate, parse_rule};
use super::{parse_document, read_text};
use crate::gateways::Gateways;
use crate::output::{Format, print_object};

/// The longest wait for a verdict that is pending.
const PENDING_TIMEOUT: Duration = Duration::from_secs(5);

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct ExportArguments {
    /// The ledger position of an accepted transaction
    position: u64,
    /// Export the verdict of this rule's re-audit instead
    #[arg(long, value_name = "RULE", value_parser = parse_rule(), requires = "policy_version")]
    rule: Option<ReauditRule>,
    /// The policy version of that re-audit
    #[arg(long, value_name = "VERSION", requires = "rule")]
    policy_version: Option<u64>,
    #[command(flatten)]
    target: TargetArguments,
}

#[derive(Args)]
pub struct VerifyArguments {
    /// A certificate in JSON; `-` is stdin
    file: PathBuf,
    /// The genesis of the network, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Fail if the certificate is provisional
    #[arg(long)]
    require_final: bool,
}

#[derive(Serialize)]
struct Verification<'a, T> {
    valid: bool,
    #[serde(flatten)]
    claims: &'a T,
}

pub async fn run_export(arguments: ExportArguments, format: Format) -> anyhow::Result<()> {
    let ExportArguments { position, rule, policy_version, target } = arguments;
    let Some((rule, policy_version)) = rule.zip(policy_version) else {
        let certificate = match target.open_source().await? {
            Source::Gateways(gateways) => fetch_certificate(&gateways, position).await?,
            Source::Ledger(reader) => assemble_certificate(*reader, position).await?,
        };
        warn_if_provisional(certificate.claims());
        return Ok(print_object(format, &certificate)?);
    };
    let query = ReauditCertificateQuery { rule, policy_version, position };
    let certificate = match target.connect_operator().await? {
        Some(operator) => fetch_reaudit_certificate(operator, query).await?,
        None => {
            let gateways = target.open_gateways().await?;
            (gateways.select_reader().await?.get_reaudit_certificate(&query).await)
                .with_context(|| format!("no certificate for position {position}"))?
        }
    };
    Ok(print_object(format, &certificate)?)
}

/// Returns the certificate of the transaction at `position`, without verifying it.
pub async fn fetch_certificate(
    gateways: &Gateways,
    position: u64,
) -> anyhow::Result<TransactionCertificate> {
    let reader = gateways.select_reader().await?;
    // The sender's gateway has the votes even while the ledger is stalled.
    let query = VerdictQuery { from: position, limit: Some(1), member: None };
    let mut page = reader.list_verdicts(&query).await?;
    // A listing does not name the sender of a position whose acceptance is undecided.
    let is_undecided = page.next == position;
    let pending =
        page.transactions.pop_if(|listed| listed.position == position && listed.is_pending());
    let requests: Vec<_> = (gateways.iter_clients())
        .filter(|client| {
            is_undecided
                || pending.as_ref().is_some_and(|listed| listed.member == client.get_member())
        })
        .map(|client| Box::pin(client.get_certificate(position)))
        .collect();
    if !requests.is_empty()
        && let Ok(Ok((certificate, _))) =
            tokio::time::timeout(PENDING_TIMEOUT, select_ok(requests)).await
    {
        return Ok(certificate);
    }
    let deadline = Instant::now() + PENDING_TIMEOUT;
    loop {
        let result = reader.get_certificate(position).await;
        let problem = result.as_ref().err().and_then(|error| error.get_problem());
        if problem.is_none_or(|problem| problem.kind != ProblemKind::VerdictPending)
            || Instant::now() >= deadline
        {
            return result.with_context(|| format!("no certificate for position {position}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the verified certificate of the transaction at `position`, from the ledger nodes.
async fn assemble_certificate(
    mut reader: LedgerReader,
    position: u64,
) -> anyhow::Result<TransactionCertificate> {
    let deadline = Instant::now() + PENDING_TIMEOUT;
    loop {
        if let Some(certificate) = reader.get_certificate(position).await? {
            return Ok(certificate);
        }
        ensure!(Instant::now() < deadline, "the verdict of position {position} is pending");
        reader.follow_ledger(POLL_INTERVAL).await;
    }
}

pub fn run_verify(arguments: &VerifyArguments, format: Format) -> anyhow::Result<()> {
    let genesis = load_genesis(&arguments.genesis)?;
    let (path, text) = (&*arguments.file, read_text(&arguments.file, "certificate")?);
    let document: serde_json::Value = parse_document(&text, path, "certificate")?;
    if document["claims"].get("checkpoint").is_some() {
        let certificate: DailyCertificate = parse_document(&text, path, "certificate")?;
        return print_verification(path, format, certificate.verify(&genesis));
    }
    if document["claims"].get("rule").is_some() {
        let certificate: ReauditCertificate = parse_document(&text, path, "certificate")?;
        return print_verification(path, format, certificate.verify(&genesis));
    }
    let certificate: TransactionCertificate = parse_document(&text, path, "certificate")?;
    let result = certificate.verify(&genesis);
    if let Ok(claims) = result {
        ensure!(!(claims.provisional && arguments.require_final), describe_provisional(claims));
        warn_if_provisional(claims);
    }
    print_verification(path, format, result)
}

fn describe_provisional(claims: &Claims) -> String {
    format!(
        "the certificate is provisional: it lacks the ledger's record of the verdict, so 4 retired \
         auditor keys could have forged it; `curlew certificate {}` exports the final one once the \
         ledger has the verdict",
        claims.position
    )
}

fn warn_if_provisional(claims: &Claims) {
    if claims.provisional {
        print_notice!("warning: {}", describe_provisional(claims));
    }
}

fn print_verification(
    path: &Path,
    format: Format,
    result: Result<&impl Serialize, CertificateError>,
) -> anyhow::Result<()> {
    let claims = result.with_context(|| format!("certificate {} is invalid", path.display()))?;
    Ok(print_object(format, &Verification { valid: true, claims })?)
}
