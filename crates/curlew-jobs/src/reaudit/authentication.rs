//! The holders' check of reshared records against their members' authenticators.
//!
//! Three lying firms can add an error to a record that they help to reshare, and its verdict would
//! then compare the record with a value of their choice. A record that was never reshared needs no
//! check: its 4 honest holders have the member's own shares, which fix it.

use curlew_crypto::Extension;
use curlew_mpc::{Abort, AuthenticatedSum, Exchange, Lanes, Session, verify_authenticators};

use crate::vault::{MAX_RECORD_WORD_COUNT, Row};

/// What the check costs, in multiplications of the sanctions circuit.
pub(super) const AUTHENTICATION_COST: usize = 12;

/// Returns whether each of `rows`, which are the lanes of `session`, matches its authenticator.
pub(super) async fn authenticate_records<E: Exchange>(
    session: &mut Session<E>,
    rows: &[&Row],
) -> Vec<Result<bool, Abort>> {
    let sums: Lanes<_> = rows.iter().map(|row| [get_record(row)]).collect();
    let results = verify_authenticators(session, &sums, MAX_RECORD_WORD_COUNT).await;
    results.iter().map(|result| Ok(result?[0])).collect()
}

fn get_record(row: &Row) -> AuthenticatedSum<'_> {
    let (elements, trailer) = row.record.split_at(1 + row.info.terms.size_class.key_count());
    AuthenticatedSum {
        words: Extension::as_words(elements),
        authenticator: trailer[0],
        vector_count: 1,
    }
}
