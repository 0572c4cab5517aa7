//! Pages of accepted payments, read from the gateway's index.

use std::io;

use curlew_api::{LatestReaudits, ListedTransaction, Page, PaymentState};

use crate::index::Index;

/// The most batches that one page scans, so that a long run of refusals bounds a request's work.
const MAX_PAGE_BATCH_COUNT: usize = 10_000;

/// Returns at most `limit` payments from position `from`, up to the first undecided position.
pub fn read_page(index: &Index, from: u64, limit: usize) -> io::Result<Page> {
    let statuses = index.list_reaudits()?;
    let mut page = read_first_audits(index, from, limit)?;
    index.add_latest_reaudits(&statuses, &mut page.transactions)?;
    page.reaudit_verdict_count = statuses.iter().map(|status| status.verdict_count).sum();
    Ok(page)
}

/// Returns the accepted payments among `positions`, in their order.
pub fn read_transactions(index: &Index, positions: &[u64]) -> io::Result<Vec<ListedTransaction>> {
    let mut transactions = Vec::new();
    for &position in positions {
        let first = read_first_audits(index, position, 1)?.transactions.pop();
        transactions.extend(first.filter(|listed| listed.position == position));
    }
    add_reaudits(index, transactions)
}

/// Returns `transactions`, which may be far apart and in any order, with their re-audit verdicts.
pub fn add_reaudits(
    index: &Index,
    mut transactions: Vec<ListedTransaction>,
) -> io::Result<Vec<ListedTransaction>> {
    let statuses = index.list_reaudits()?;
    transactions.chunks_mut(1).try_for_each(|one| index.add_latest_reaudits(&statuses, one))?;
    Ok(transactions)
}

fn read_first_audits(index: &Index, from: u64, limit: usize) -> io::Result<Page> {
    let mut page = Page { transactions: Vec::new(), next: from, reaudit_verdict_count: 0 };
    for batch in index.scan_batches(from).take(MAX_PAGE_BATCH_COUNT) {
        let batch = batch?;
        // An import writes the unsettled batches last.
        if batch.first_position > page.next.max(1) {
            break;
        }
        let member = batch.member;
        for position in batch.positions().filter(|&position| position >= from) {
            match batch.get_state(position) {
                _ if batch.is_statement(position) => {}
                PaymentState::Pending => return Ok(page),
                PaymentState::Refused(_) => {}
                _ if page.transactions.len() == limit => return Ok(page),
                state => {
                    page.transactions.push(ListedTransaction {
                        position,
                        member,
                        policy_version: batch.policy_version,
                        outcome: state.get_outcome(),
                        is_written_off: matches!(state, PaymentState::WrittenOff { .. }),
                        is_verdict_unknown: false,
                        reaudits: LatestReaudits::default(),
                    });
                }
            }
            page.next = position + 1;
        }
    }
    Ok(page)
}
