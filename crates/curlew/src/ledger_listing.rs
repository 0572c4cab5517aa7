//! The stream of verdicts that a gateway serves, read from the ledger nodes instead.

use curlew_client::api::{ListingFilter, MAX_PAGE_LENGTH, VerdictPage};
use curlew_operator::POLL_INTERVAL;
use curlew_operator::ledger_reader::LedgerReader;

/// The transactions that a filter selects.
pub struct LedgerListing {
    reader: LedgerReader,
    filter: ListingFilter,
    /// The positions that [`Self::read_changes`] has returned as pending, in ascending order.
    pending_positions: Vec<u64>,
}

impl LedgerListing {
    pub fn new(reader: LedgerReader, filter: ListingFilter) -> Self {
        Self { reader, filter, pending_positions: Vec::new() }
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
