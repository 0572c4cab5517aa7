//! `curlew certificate`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use curlew_client::api::{
    LatestReaudit, ProblemKind, ReauditCertificateQuery, ReauditRule, Transaction, Verdict,
    VerdictPage, VerdictQuery, Verdicts,
};
use curlew_messages::certificate::{Claims, TransactionCertificate};
use curlew_operator::POLL_INTERVAL;
use curlew_operator::ledger_reader::LedgerReader;
use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt};

use super::arguments::{Source, TargetArguments};
use super::reaudit::{fetch_reaudit_certificate, parse_rule};
use super::verdicts::FilterArguments;
use super::verdicts::listing::Listing;
use crate::bulk::ArrayWriter;
use crate::gateways::Gateways;
use crate::output::{Format, print_object};

/// The longest wait for a verdict that is pending.
const PENDING_TIMEOUT: Duration = Duration::from_secs(5);

/// A ledger node serves 32 requests of one gateway at a time.
const EXPORT_CONCURRENCY: usize = 16;

#[derive(Args)]
pub struct ExportArguments {
    /// The ledger position of an accepted transaction
    #[arg(required_unless_present = "filter", conflicts_with = "filter")]
    position: Option<u64>,
    /// Export the verdict of this rule's re-audit instead
    #[arg(long, value_name = "RULE", value_parser = parse_rule(), requires_all = ["policy_version", "position"], conflicts_with = "filter")]
    rule: Option<ReauditRule>,
    /// The policy version of that re-audit
    #[arg(long, value_name = "VERSION", requires = "rule")]
    policy_version: Option<u64>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten, next_help_heading = "Export an array for a listing, instead of POSITION")]
    filter: FilterArguments,
}

pub async fn run_export(arguments: ExportArguments, format: Format) -> anyhow::Result<()> {
    let ExportArguments { position, rule, policy_version, target, filter } = arguments;
    let Some(position) = position else {
        ensure!(format == Format::Json, "many certificates need --output json");
        return export_listing(target.open_source().await?, filter.into_query()?).await;
    };
    let Some((rule, policy_version)) = rule.zip(policy_version) else {
        let certificate = match target.open_source().await? {
            Source::Gateways(gateways) => fetch_certificate(&gateways, position).await?,
            Source::Ledger(mut reader) => assemble_certificate(&mut reader, position).await?,
        };
        warn_if_provisional(certificate.claims());
        return Ok(print_object(format, &certificate)?);
    };
    let query = ReauditCertificateQuery { rule, policy_version, position };
    let certificate = match target.open_source().await? {
        Source::Ledger(mut reader) => fetch_reaudit_certificate(&mut reader, query).await?,
        Source::Gateways(gateways) => {
            (gateways.select_reader().await?.get_reaudit_certificate(&query).await)
                .with_context(|| format!("no certificate for position {position}"))?
        }
    };
    Ok(print_object(format, &certificate)?)
}

/// The transactions of a listing that had no verdict.
#[derive(Default)]
struct PendingPositions {
    positions: BTreeSet<u64>,
    omitted_count: Cell<u64>,
}

impl PendingPositions {
    /// Returns the output of `fetch`, or `None` if `position` was pending and has no certificate. After one such
    /// wait, it waits for no further pending position.
    async fn fetch_unless_pending(
        &self,
        position: u64,
        fetch: impl Future<Output = anyhow::Result<TransactionCertificate>>,
    ) -> anyhow::Result<Option<TransactionCertificate>> {
        if !self.positions.contains(&position) {
            return fetch.await.map(Some);
        }
        if self.omitted_count.get() == 0
            && let Ok(certificate) = fetch.await
        {
            return Ok(Some(certificate));
        }
        print_notice!("error: the verdict of position {position} is pending");
        self.omitted_count.update(|count| count + 1);
        Ok(None)
    }
}

/// The verdicts of a listing that have a certificate.
#[derive(Default)]
struct ExportSelection {
    positions: Vec<Range<u64>>,
    pending: PendingPositions,
}

impl ExportSelection {
    /// Adds what `query` selects. After an error, it has the pages before that.
    async fn read_listing(
        &mut self,
        source: &mut Source,
        query: VerdictQuery,
    ) -> anyhow::Result<()> {
        let mut listing = Listing::open(source, query).await?;
        while let Some(transactions) = listing.read_page().await? {
            let pending = transactions.iter().filter(|it| it.is_pending());
            self.pending.positions.extend(pending.map(|it| it.position));
            for Transaction { position, verdicts, reaudits, .. } in transactions {
                match self.positions.last_mut() {
                    _ if verdicts == Verdicts::WRITTEN_OFF => {
                        print_notice!(
                            "warning: position {position} is written off, and has no certificate"
                        );
                    }
                    Some(last) if last.end == position => last.end += 1,
                    _ => self.positions.push(position..position + 1),
                }
                for (rule, latest) in [
                    (ReauditRule::CounterpartyLimit, reaudits.counterparty_limit),
                    (ReauditRule::Sanctions, reaudits.sanctions),
                ] {
                    if let Some(LatestReaudit { policy_version, verdict: Verdict::Fail, .. }) =
                        latest
                    {
                        print_notice!(
                            "warning: position {position} has failed a re-audit since; `curlew certificate \
                             {position} --rule {} --policy-version {policy_version}` exports that verdict",
                            rule.name()
                        );
                    }
                }
            }
        }
        Ok(())
    }
}

/// Prints the certificates of the transactions that `query` selects, up to the end of the listing. If that
/// is incomplete, it prints those that it has, and then fails.
async fn export_listing(mut source: Source, query: VerdictQuery) -> anyhow::Result<()> {
    let mut selection = ExportSelection::default();
    let completeness = selection.read_listing(&mut source, query).await;
    let ExportSelection { positions, pending } = selection;
    if positions.is_empty() && completeness.is_err() {
        return completeness;
    }
    let mut writer = ArrayWriter::open_stdout();
    let mut write_certificate = |certificate: Option<TransactionCertificate>| {
        let Some(certificate) = certificate else { return Ok(()) };
        warn_if_provisional(certificate.claims());
        writer.write_document(&certificate)
    };
    let positions = positions.into_iter().flatten();
    match source {
        Source::Gateways(gateways) => {
            let reader = gateways.select_reader().await?;
            let requests = futures::stream::iter(positions).map(async |position| {
                let fetch = async {
                    match reader.get_certificate(position).await {
                        Ok(certificate) => Ok(certificate),
                        Err(_) => fetch_certificate(&gateways, position).await,
                    }
                };
                pending.fetch_unless_pending(position, fetch).await
            });
            let mut certificates = pin!(requests.buffered(EXPORT_CONCURRENCY));
            while let Some(certificate) = certificates.try_next().await? {
                write_certificate(certificate)?;
            }
        }
        Source::Ledger(mut reader) => {
            for position in positions {
                let fetch = assemble_certificate(&mut reader, position);
                write_certificate(pending.fetch_unless_pending(position, fetch).await?)?;
            }
        }
    }
    writer.finish()?;
    completeness?;
    let omitted_count = pending.omitted_count.get();
    ensure!(omitted_count == 0, "{omitted_count} transactions have no certificate yet");
    Ok(())
}

/// Returns the certificate of the transaction at `position`, without verifying it.
pub async fn fetch_certificate(
    gateways: &Gateways,
    position: u64,
) -> anyhow::Result<TransactionCertificate> {
    let reader = gateways.select_reader().await?;
    // The sender's gateway has the votes even while the ledger is stalled.
    let query = VerdictQuery { from: position, limit: Some(1), ..VerdictQuery::default() };
    let mut page = match reader.list_verdicts(&query).await {
        Err(error) if error.is_transient() => {
            VerdictPage { transactions: Vec::new(), next: position }
        }
        result => result?,
    };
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
    reader: &mut LedgerReader,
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

pub fn describe_provisional(claims: &Claims) -> String {
    format!(
        "the certificate is provisional: it lacks the ledger's record of the verdict, so 4 retired \
         auditor keys could have forged it; `curlew certificate {}` exports the final one once the \
         ledger has the verdict",
        claims.position
    )
}

pub fn warn_if_provisional(claims: &Claims) {
    if claims.provisional {
        print_notice!("warning: {}", describe_provisional(claims));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_failure_of_a_position_with_a_verdict_ends_an_export() {
        let pending = PendingPositions { positions: [1, 2].into(), ..Default::default() };
        let fail_request = async || anyhow::bail!("no certificate");
        assert!(pending.fetch_unless_pending(1, fail_request()).await.unwrap().is_none());
        assert!(pending.fetch_unless_pending(2, std::future::pending()).await.unwrap().is_none());
        assert!(pending.fetch_unless_pending(3, fail_request()).await.is_err());
        assert_eq!(pending.omitted_count.get(), 2);
    }
}
