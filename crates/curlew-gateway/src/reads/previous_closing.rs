//! Compares an opening balance with the closing balance that the member has filed before.

use std::io;

use curlew_indexer::index::Index;
use curlew_messages::Network;
use curlew_rules::{BalanceStatement, FiledComparison, SettlementDate};

use crate::keys::MemberKeys;
use crate::tags::TaggedPayment;

/// How many days before a statement its predecessor is searched for.
const MAX_STATEMENT_GAP_DAYS: usize = 366;

/// Compares `statement` with those that its member has filed.
pub fn compare_with_filed_statements(
    index: &Index,
    network: &Network,
    keys: &MemberKeys,
    statement: &BalanceStatement,
) -> io::Result<FiledComparison> {
    let compare = |statement| compare_balances(index, network, keys, statement);
    let replaces_statement = compare(*statement)?.is_some_and(|it| it != [true; 2]);
    let dates = (0..statement.settlement_date.0).rev().take(MAX_STATEMENT_GAP_DAYS);
    let mut previous = dates.map(SettlementDate).filter_map(|settlement_date| {
        let closing_balance = statement.opening_balance;
        compare(BalanceStatement { settlement_date, closing_balance, ..*statement }).transpose()
    });
    let matches_previous_closing = previous.next().transpose()?.map(|[_, closing]| closing);
    Ok(FiledComparison { matches_previous_closing, replaces_statement })
}

/// Returns whether the opening and the closing balance of `statement` are those that are filed for its date, if any
/// are. The index has no balance, but each half of one has its own content tag.
fn compare_balances(
    index: &Index,
    network: &Network,
    keys: &MemberKeys,
    statement: BalanceStatement,
) -> io::Result<Option<[bool; 2]>> {
    let latest = index.get_latest_revision(statement.settlement_date, statement.currency)?;
    'revisions: for revision in latest.into_iter().flat_map(|latest| (0..=latest).rev()) {
        let mut are_equal = [true; 2];
        for (part_index, part) in statement.to_transactions(revision).into_iter().enumerate() {
            let part = TaggedPayment::from_statement_part(network, keys, part);
            let Some(row) = index.get_attempt(part.get_subject(), part.id_tag)? else {
                continue 'revisions;
            };
            let state = index.get_batch(row.position)?.map(|it| it.get_state(row.position));
            if state.is_some_and(|state| state.get_refusal_reason().is_some()) {
                continue 'revisions;
            }
            are_equal[part_index / 2] &= part.find_content_key(keys, row.content_tag).is_some();
        }
        return Ok(Some(are_equal));
    }
    Ok(None)
}
