//! The pages and the stream of verdicts that a gateway serves, read from the ledger nodes instead.

use std::time::Duration;

use curlew_client::api::{ListingFilter, MAX_PAGE_LENGTH, Transaction, VerdictPage};
use curlew_operator::ledger_reader::LedgerReader;

/// How long new blocks are awaited before pending verdicts are read again.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The transactions that a filter selects.
pub struct LedgerListing {
    reader: LedgerReader,
    filter: ListingFilter,
    /// Pages end with the transactions that were ordered when the listing began.
    end_position: u64,
    /// The positions that [`Self::read_changes`] has returned as pending, in ascending order.
    pending_positions: Vec<u64>,
}

impl LedgerListing {
    pub fn new(reader: LedgerReader, filter: ListingFilter) -> Self {
        let end_position = reader.get_next_position();
        Self { reader, filter, end_position, pending_positions: Vec::new() }
    }

    /// Returns the last position that was ordered when the listing began. Positions start at 1.
    pub fn get_last_position(&self) -> Option<u64> {
        (1..self.end_position).next_back()
    }

    /// Returns the page at `from`.
    pub async fn read_page(&mut self, from: u64) -> anyhow::Result<VerdictPage> {
        let last_position =
            self.filter.last_position.unwrap_or(u64::MAX).min(self.end_position - 1);
        let filter = ListingFilter { last_position: Some(last_position), ..self.filter };
        let page = self.reader.list_transactions(from, MAX_PAGE_LENGTH, filter).await?;
        let is_undecided = page.next == from && from < self.end_position;
        if is_undecided || page.transactions.iter().any(Transaction::is_pending) {
            self.reader.follow_ledger(POLL_INTERVAL).await;
        }
        Ok(page)
    }

    /// Returns the verdicts of transactions that were pending, and the transactions from `from` on.
    pub async fn read_changes(&mut self, from: u64) -> anyhow::Result<VerdictPage> {
        let VerdictPage { transactions: new, next } =
            self.reader.list_transactions(from, MAX_PAGE_LENGTH, self.filter).await?;
        let mut transactions = Vec::new();
        for listed in
            self.reader.get_transactions(std::mem::take(&mut self.pending_positions)).await?
        {
            match listed.is_pending() {
                true => self.pending_positions.push(listed.position),
                false => transactions.push(self.reader.describe_transaction(listed)),
            }
        }
        let pending = new.iter().filter(|transaction| transaction.is_pending());
        self.pending_positions.extend(pending.map(|transaction| transaction.position));
        transactions.extend(new);
        if next == from && transactions.is_empty() {
            self.reader.follow_ledger(POLL_INTERVAL).await;
        }
        Ok(VerdictPage { transactions, next })
    }
}
