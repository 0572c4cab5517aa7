//! `curlew verdicts`.

pub(super) mod listing;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Instant;

use clap::Args;
use curlew_client::api::{
    LatestReaudits, ListingFilter, MAX_PAGE_LENGTH, Transaction, VerdictQuery, VerdictStreamQuery,
};
use curlew_operator::POLL_INTERVAL;
use curlew_operator::gateways::INCOMPLETE_CAUSE;
use curlew_operator::process::wait_for_interruption;
use curlew_rules::SettlementDate;
use futures::{Stream, TryStreamExt};

use self::listing::{Listing, PENDING_DELAY, PageSource};
use super::arguments::{Source, TargetArguments};
use crate::ledger_listing::LedgerListing;
use crate::output::{Cell, Format, RowWriter};
use crate::reaudit_marks::{format_scope, report_marks};

const COLUMNS: [&str; 18] = [
    "position",
    "member",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "counterparty_limit_reaudit",
    "sanctions_reaudit",
    "settlement_date",
    "currency",
    "time",
    "finality",
    "sanctions_reaudit_scope",
    "sanctions_match",
    "policy_version",
    "counterparty_limit_reaudit_version",
    "sanctions_reaudit_version",
    "counterparty_limit_reaudit_marks",
    "sanctions_reaudit_marks",
];
/// Only JSON has the columns from this index on.
const FIRST_JSON_COLUMN: usize = 13;

#[derive(Args)]
pub struct VerdictArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    filter: FilterArguments,
    /// Keep printing new transactions until interrupted
    #[arg(long, conflicts_with = "to")]
    follow: bool,
}

/// Selects transactions of the listing.
#[derive(Args)]
#[group(id = "filter")]
pub struct FilterArguments {
    /// The lowest position to list
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    from: u64,
    /// The highest position to list
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// List only the transactions of this settlement date, as YYYY-MM-DD
    #[arg(long, value_name = "DATE")]
    date: Option<SettlementDate>,
    /// Omit the transactions that pass every rule, in the first audit and in the latest re-audits
    #[arg(long)]
    failed: bool,
    /// List only the transactions that this member sent
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
}

impl FilterArguments {
    pub fn into_query(self) -> anyhow::Result<VerdictQuery> {
        let Self { from, to, date, failed, member } = self;
        let last = to.unwrap_or(u64::MAX);
        anyhow::ensure!(from <= last, "--from is {from}, expected at most --to, which is {last}");
        Ok(VerdictQuery { from, limit: Some(MAX_PAGE_LENGTH), member, date, failed, to })
    }
}

struct TransactionWriter {
    rows: RowWriter,
    format: Format,
    column_count: usize,
}

impl TransactionWriter {
    fn open_stdout(format: Format) -> std::io::Result<Self> {
        let column_count = if format == Format::Json { COLUMNS.len() } else { FIRST_JSON_COLUMN };
        Ok(Self {
            rows: RowWriter::open_stdout(format, &COLUMNS[..column_count])?,
            format,
            column_count,
        })
    }

    fn write_transaction(&mut self, transaction: &Transaction) -> std::io::Result<()> {
        format_row(self.format, transaction, |cells| {
            self.rows.write_row(&cells[..self.column_count])
        })
    }
}

/// Passes the cells of `transaction`, one for each of [`COLUMNS`], to `write`.
fn format_row<T>(
    format: Format,
    transaction: &Transaction,
    write: impl FnOnce([Cell<'_>; COLUMNS.len()]) -> T,
) -> T {
    let LatestReaudits { counterparty_limit, sanctions, .. } = transaction.reaudits;
    let [limit_marks, sanctions_marks] =
        report_marks(format, transaction.position, transaction.reaudits);
    let date = transaction.settlement_date.map(|date| date.to_string());
    let currency = transaction.currency.map(|currency| currency.to_string());
    let time = transaction.time.map(|time| time.to_string());
    write([
        transaction.position.into(),
        transaction.member.as_str().into(),
        transaction.verdicts.well_formed.into(),
        transaction.verdicts.counterparty_limit.into(),
        transaction.verdicts.sanctions.into(),
        counterparty_limit.map(|latest| latest.verdict).into(),
        sanctions.map(|latest| latest.verdict).into(),
        date.as_deref().into(),
        currency.as_deref().into(),
        time.as_deref().into(),
        transaction.finality.into(),
        format_scope(transaction.reaudits).into(),
        transaction.sanctions_match.into(),
        transaction.policy_version.into(),
        counterparty_limit.map(|latest| latest.policy_version).into(),
        sanctions.map(|latest| latest.policy_version).into(),
        limit_marks.into(),
        sanctions_marks.into(),
    ])
}

pub async fn run_verdicts(arguments: VerdictArguments, format: Format) -> anyhow::Result<()> {
    let VerdictArguments { target, filter, follow } = arguments;
    let query = filter.into_query()?;
    let (from, mut source) = (query.from, target.open_source().await?);
    match source {
        _ if !follow => print_pages(Listing::open(&mut source, query).await?, format).await,
        Source::Gateways(gateways) => {
            query.member.as_deref().map(|name| gateways.find_member(name)).transpose()?;
            let client = gateways.select_reader().await?;
            let stream_query = VerdictStreamQuery { from, member: query.member.clone() };
            // An incomplete pass may have failed a re-audit, and the stream does not repeat it.
            let batches = client.stream_verdicts_with_failover(
                gateways.iter_clients(),
                stream_query,
                query.failed,
            );
            let batches = batches.err_into().map_ok(|events| {
                events.into_iter().filter_map(|event| event.transaction).collect()
            });
            print_stream(batches, query.to_filter(None), format).await
        }
        Source::Ledger(mut reader) => {
            if let (true, Err(error)) = (query.failed, reader.session_mut().check_recency()) {
                print_notice!("waiting for the ledger: {error}");
                reader.session_mut().synchronize().await;
            }
            let member =
                query.member.as_deref().map(|name| reader.find_member(name)).transpose()?;
            let listing =
                LedgerListing::new(*reader, ListingFilter { member, ..Default::default() });
            let batches =
                futures::stream::try_unfold((listing, from), async |(mut listing, from)| {
                    let page = listing.read_changes(from).await?;
                    Ok(Some((page.transactions, (listing, page.next))))
                });
            print_stream(batches, query.to_filter(None), format).await
        }
    }
}

async fn print_pages(mut listing: Listing<impl PageSource>, format: Format) -> anyhow::Result<()> {
    let mut page = Ok(listing.read_page().await?);
    let mut writer = TransactionWriter::open_stdout(format)?;
    while let Ok(Some(transactions)) = &page {
        transactions.iter().try_for_each(|transaction| writer.write_transaction(transaction))?;
        page = listing.read_page().await;
    }
    // The verdicts before an error are final.
    writer.rows.finish()?;
    page.map(drop)
}

/// Prints `batches` until they end or a signal arrives.
async fn print_stream(
    batches: impl Stream<Item = anyhow::Result<Vec<Transaction>>>,
    filter: ListingFilter,
    format: Format,
) -> anyhow::Result<()> {
    let mut writer = TransactionWriter::open_stdout(format)?;
    let (mut batches, mut signal) = (pin!(batches), pin!(wait_for_interruption()));
    let mut selection = StreamSelection { filter, pending_positions: BTreeSet::new() };
    let (mut buffer, mut has_warned) = (OrderBuffer::default(), false);
    loop {
        tokio::select! {
            result = &mut signal => break result?,
            batch = batches.try_next() => {
                let Some(transactions) = batch? else { break };
                for transaction in transactions {
                    buffer.insert_transaction(transaction, Instant::now());
                }
            }
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
        while let Some(transaction) = buffer.pop_transaction(Instant::now()) {
            if transaction.reaudits.incomplete && !std::mem::replace(&mut has_warned, true) {
                print_notice!("warning: re-audit verdicts may be missing: {INCOMPLETE_CAUSE}");
            }
            if selection.select_transaction(&transaction) {
                writer.write_transaction(&transaction)?;
            }
        }
        writer.rows.flush()?;
    }
    Ok(writer.rows.finish()?)
}

/// Selects the rows of a stream: those that match, and the verdicts of each that was selected as pending.
struct StreamSelection {
    filter: ListingFilter,
    pending_positions: BTreeSet<u64>,
}

impl StreamSelection {
    fn select_transaction(&mut self, transaction: &Transaction) -> bool {
        let &Transaction { position, settlement_date, verdicts, reaudits, .. } = transaction;
        let is_selected = self.pending_positions.remove(&position)
            || self.filter.matches_result(settlement_date, verdicts.to_outcome(), reaudits);
        self.pending_positions
            .extend((is_selected && transaction.is_pending()).then_some(position));
        is_selected
    }
}

/// Releases streamed transactions in ledger order, each once its verdicts are in. One that stays
/// pending for [`PENDING_DELAY`] is released as pending, and again with its verdicts.
#[derive(Default)]
struct OrderBuffer(BTreeMap<u64, (Transaction, Instant)>);

impl OrderBuffer {
    fn insert_transaction(&mut self, transaction: Transaction, now: Instant) {
        self.0.insert(transaction.position, (transaction, now + PENDING_DELAY));
    }

    fn pop_transaction(&mut self, now: Instant) -> Option<Transaction> {
        let entry = self.0.first_entry()?;
        let (transaction, deadline) = entry.get();
        (!transaction.is_pending() || now >= *deadline).then(|| entry.remove().0)
    }
}

#[cfg(test)]
mod tests {
    use curlew_client::api::{LatestReaudit, ListedTransaction, Verdict};
    use curlew_rules::{MemberId, Outcome};

    use super::*;

    #[test]
    fn row_has_the_marks_of_a_reaudit_that_failed_without_an_evaluation() {
        let mut listed = ListedTransaction::new(1, MemberId(0), 1, Some(Outcome::PASS));
        listed.reaudits.sanctions = Some(LatestReaudit {
            policy_version: 2,
            verdict: Verdict::Fail,
            unverified: false,
            unauthenticated: true,
            earlier_key_encoding: true,
            stored_keys_only: false,
            sanctions_match: None,
        });
        let mut output = Vec::new();
        let mut rows = RowWriter::new(&mut output, Format::Json, &COLUMNS).unwrap();
        format_row(Format::Json, &listed.to_transaction("m01".into()), |cells| {
            rows.write_row(&cells)
        })
        .unwrap();
        rows.finish().unwrap();
        let [row]: [serde_json::Value; 1] = serde_json::from_slice(&output).unwrap();
        assert_eq!(row["sanctions_reaudit_marks"], "unauthenticated earlier_key_encoding");
        assert!(row["counterparty_limit_reaudit_marks"].is_null());
    }

    #[test]
    fn stream_of_failures_resolves_a_pending_row_that_passes() {
        let filter = ListingFilter { omits_passes: true, ..ListingFilter::default() };
        let mut selection = StreamSelection { filter, pending_positions: BTreeSet::new() };
        for (position, outcome, expected) in
            [(1, None, true), (2, Some(Outcome::PASS), false), (1, Some(Outcome::PASS), true)]
        {
            let listed = ListedTransaction::new(position, MemberId(0), 1, outcome);
            assert_eq!(
                selection.select_transaction(&listed.to_transaction("m01".into())),
                expected
            );
        }
    }

    #[test]
    fn pending_transaction_delays_later_ones_only_briefly() {
        let (mut buffer, start) = (OrderBuffer::default(), Instant::now());
        let mut exchange = |position, outcome: Option<Outcome>, now| {
            let listed = ListedTransaction::new(position, MemberId(0), 1, outcome);
            buffer.insert_transaction(listed.to_transaction("m01".into()), now);
            let released = std::iter::from_fn(|| buffer.pop_transaction(now));
            released.map(|entry| (entry.position, entry.is_pending())).collect::<Vec<_>>()
        };
        assert_eq!(exchange(1, None, start), []);
        assert_eq!(exchange(2, None, start), []);
        assert_eq!(exchange(1, Some(Outcome::PASS), start), [(1, false)]);
        assert_eq!(
            exchange(3, Some(Outcome::PASS), start + PENDING_DELAY),
            [(2, true), (3, false)]
        );
        assert_eq!(exchange(2, Some(Outcome::PASS), start + PENDING_DELAY), [(2, false)]);
    }
}
