//! Pages of accepted payments, read from the gateway's index.

use std::io;

use crate::gateway::index::Index;
use curlew_api::{ListedTransaction, Page, PaymentState};

/// The most batches that one page scans, so that a long run of refusals bounds a request's work.
const MAX_PAGE_BATCH_COUNT: usize = 10_000;

/// Returns at most `limit` payments from position `from`, up to the first undecided position.
pub fn read_page(index: &Index, from: u64, limit: usize) -> io::Result<Page> {
    let mut page = Page { transactions: Vec::new(), next: from };
    for batch in index.scan_batches(from).take(MAX_PAGE_BATCH_COUNT) {
        let batch = batch?;
        let member = batch.member;
        for position in batch.positions().filter(|&position| position >= from) {
            match batch.get_state(position) {
                _ if batch.is_statement(position) => {}
                PaymentState::Pending => return Ok(page),
                PaymentState::Accepted { .. } if page.transactions.len() == limit => {
                    return Ok(page);
                }
                PaymentState::Accepted { policy_version, outcome, .. } => {
                    page.transactions.push(ListedTransaction {
                        position,
                        member,
                        policy_version,
                        outcome,
                    });
                }
                PaymentState::Refused(_) => {}
            }
            page.next = position + 1;
        }
    }
    Ok(page)
}
