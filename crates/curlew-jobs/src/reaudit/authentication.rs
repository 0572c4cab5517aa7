//! The holders' check of reshared records against their members' authenticators.
//!
//! Three lying firms can add an error to a record that they help to reshare, and its verdict would
//! then compare the record with a value of their choice. A record that was never reshared needs no
//! check: its 4 honest holders have the member's own shares, which fix it.

use std::collections::BTreeMap;

use curlew_crypto::Extension;
use curlew_messages::genesis::AuditorId;
use curlew_mpc::{Abort, AuthenticatedSum, Lanes, Session, verify_authenticators};

use crate::exchange::JobExchange;
use crate::job::Job;
use crate::vault::{MAX_RECORD_WORD_COUNT, Row};

/// What the check costs, in multiplications of the sanctions circuit.
pub(super) const AUTHENTICATION_COST: usize = 12;

/// Returns by position whether each reshared one of `rows` matches its authenticator, and the first
/// unresponsive peers. An auditor without such a row takes the same rounds, which aligns its deadlines.
pub(super) async fn authenticate_records<'a>(
    job: &Job,
    exchange: &mut JobExchange<'_>,
    rows: impl Iterator<Item = &'a Row>,
) -> (BTreeMap<u64, Result<bool, Abort>>, Vec<AuditorId>) {
    let rows: Vec<_> = rows.filter(|row| row.info.is_reshared).collect();
    let positions = rows.iter().map(|row| row.info.position);
    let committees: Vec<_> = rows.iter().map(|row| row.info.committee.auditors()).collect();
    let Ok(mut session) =
        Session::start(exchange, job.auditor, &committees, &job.generate_secret()).await
    else {
        return (positions.map(|position| (position, Err(Abort::Requested))).collect(), Vec::new());
    };
    let create_sum = |row: &&'a Row| {
        let (elements, trailer) = row.record.split_at(1 + row.info.terms.size_class.key_count());
        let words = Extension::as_words(elements);
        [AuthenticatedSum { words, authenticator: trailer[0], vector_count: 1 }]
    };
    let sums: Lanes<_> = rows.iter().map(create_sum).collect();
    let results = verify_authenticators(&mut session, &sums, MAX_RECORD_WORD_COUNT).await;
    let results = results.iter().map(|result| Ok(result?[0]));
    (positions.zip(results).collect(), session.get_first_unresponsive_peers())
}
