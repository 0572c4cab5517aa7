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

/// Cuts `page` before its first pending verdict, and returns `None` if it then covers no position.
/// An incomplete index may lack verdicts and transactions that the gateway has served before.
pub fn take_final_prefix(mut page: Page, from: u64) -> Option<Page> {
    if let Some(index) = page.transactions.iter().position(|listed| listed.outcome.is_none()) {
        page.next = page.transactions[index].position;
        page.transactions.truncate(index);
    }
    (page.next > from).then_some(page)
}

#[cfg(test)]
mod tests {
    use curlew_rules::{MemberId, Outcome};

    use super::*;

    #[test]
    fn final_prefix_ends_before_the_first_pending_verdict() {
        let transactions = [(1, true), (3, false), (4, true)].map(|(position, has_verdict)| {
            let outcome = has_verdict.then_some(Outcome::PASS);
            ListedTransaction { position, member: MemberId(0), policy_version: 1, outcome }
        });
        let create_page = |listed: &[_], next| Page { transactions: listed.to_vec(), next };
        let actual = take_final_prefix(create_page(&transactions, 5), 1);
        assert_eq!(actual, Some(create_page(&transactions[..1], 3)));
        assert_eq!(take_final_prefix(create_page(&transactions[1..], 5), 3), None);
    }
}
