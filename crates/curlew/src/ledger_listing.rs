//! The pages and the stream of verdicts that a gateway serves, read from the ledger nodes instead.

use std::time::Duration;

use curlew_client::api::{ListedTransaction, MAX_PAGE_LENGTH, Transaction, VerdictPage};
use curlew_messages::NodeId;
use curlew_operator::ledger_reader::LedgerReader;
use curlew_rules::MemberId;

/// How long new blocks are awaited before pending verdicts are read again.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The transactions of one member, or of all.
pub struct LedgerListing {
    reader: LedgerReader,
    member: Option<MemberId>,
    /// Pages end with the transactions that were ordered when the listing began.
    end_position: u64,
    /// The positions that [`Self::read_changes`] has returned as pending, in ascending order.
    pending_positions: Vec<u64>,
}

impl LedgerListing {
    pub fn new(reader: LedgerReader, member: Option<MemberId>) -> Self {
        let end_position = reader.get_next_position();
        Self { reader, member, end_position, pending_positions: Vec::new() }
    }

    /// Returns the last position that was ordered when the listing began. Positions start at 1.
    pub fn get_last_position(&self) -> Option<u64> {
        (1..self.end_position).next_back()
    }

    /// Returns the page at `from`.
    pub async fn read_page(&mut self, from: u64) -> anyhow::Result<VerdictPage> {
        let page = self.list_transactions(from, self.end_position).await?;
        let is_undecided = page.next == from && from < self.end_position;
        if is_undecided || page.transactions.iter().any(Transaction::is_pending) {
            self.reader.follow_ledger(POLL_INTERVAL).await;
        }
        Ok(page)
    }

    /// Returns the verdicts of transactions that were pending, and the transactions from `from` on.
    pub async fn read_changes(&mut self, from: u64) -> anyhow::Result<VerdictPage> {
        let VerdictPage { transactions: new, next } =
            self.list_transactions(from, u64::MAX).await?;
        let mut transactions = Vec::new();
        for listed in
            self.reader.get_transactions(std::mem::take(&mut self.pending_positions)).await?
        {
            match listed.is_pending() {
                true => self.pending_positions.push(listed.position),
                false => transactions.push(self.describe_transaction(listed)),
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

    async fn list_transactions(&mut self, from: u64, end: u64) -> anyhow::Result<VerdictPage> {
        let positions = from..from.saturating_add(MAX_PAGE_LENGTH as u64).min(end).max(from);
        let page = self.reader.list_transactions(positions).await?;
        let transactions = (page.transactions.into_iter())
            .filter(|listed| self.member.is_none_or(|member| member == listed.member))
            .map(|listed| self.describe_transaction(listed));
        Ok(VerdictPage { transactions: transactions.collect(), next: page.next })
    }

    fn describe_transaction(&self, listed: ListedTransaction) -> Transaction {
        listed.to_transaction(self.reader.network().get_name(NodeId::Gateway(listed.member)))
    }
}
