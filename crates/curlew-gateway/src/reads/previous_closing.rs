//! Compares an opening balance with the closing balance that the member has filed before.

use std::io;

use curlew_indexer::index::Index;
use curlew_messages::Network;
use curlew_rules::{BalanceStatement, SettlementDate};

use crate::keys::MemberKeys;
use crate::tags::TaggedPayment;

/// How many days before a statement its predecessor is searched for.
const MAX_STATEMENT_GAP_DAYS: usize = 366;

/// Whether the latest earlier statement closes with the opening balance of `statement`. The index has no
/// balance, but each half of one has its own content tag.
pub fn matches_previous_closing(
    index: &Index,
    network: &Network,
    keys: &MemberKeys,
    statement: &BalanceStatement,
) -> io::Result<bool> {
    let dates = (0..statement.settlement_date.0).rev().take(MAX_STATEMENT_GAP_DAYS);
    for settlement_date in dates.map(SettlementDate) {
        let closing_balance = statement.opening_balance;
        let previous = BalanceStatement { settlement_date, closing_balance, ..*statement };
        let latest = index.get_latest_revision(settlement_date, statement.currency)?;
        'revisions: for revision in latest.into_iter().flat_map(|latest| (0..=latest).rev()) {
            let [_, _, closing_parts @ ..] = previous.to_transactions(revision);
            let mut is_equal = true;
            for part in closing_parts {
                let part = TaggedPayment::from_statement_part(network, keys, part);
                let Some(row) = index.get_attempt(part.get_subject(), part.id_tag)? else {
                    continue 'revisions;
                };
                let state = index.get_batch(row.position)?.map(|it| it.get_state(row.position));
                if state.is_some_and(|state| state.get_refusal_reason().is_some()) {
                    continue 'revisions;
                }
                is_equal &= part.find_content_key(keys, row.content_tag).is_some();
            }
            return Ok(is_equal);
        }
    }
    Ok(false)
}
