//! The check of rows whose old holders were too few to exclude a change.
//!
//! The new holders test the tags of a row's authenticators by multi-party computation, before the
//! commit. The keys stay secret, so a row can be checked in any number of moves. The member has proved
//! the tags, or a committee has computed them, so a mismatch is the fault of a holder.

use std::borrow::Cow;

use curlew_crypto::{Element, Extension};
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::maintenance::reshare::TagResults;
use curlew_mpc::{AuthenticatedSum, Lanes, Session, verify_authenticators};
use curlew_proof::authenticator::get_tagged_flow;

use super::FIRST_TAG_ROUND;
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::totals_tags::list_chunks;
use crate::vault::{MAX_RECORD_WORD_COUNT, Row};

/// What each round adds to the timeout of the whole computation.
const ROUND_ALLOWANCE_MS: u64 = 250;

/// Returns the shares of each authenticated vector of `row`, and of its authenticator.
fn list_tagged_vectors(row: &Row) -> Vec<(Cow<'_, [Element]>, Extension)> {
    if row.info.position >= TOTALS_START {
        return list_chunks(row).map(Cow::from).zip(row.record.iter().copied()).collect();
    }
    let [record, flow] = [&row.record, &row.flow].map(|vector| {
        let (&authenticator, elements) = vector.split_last()?;
        Some((Extension::as_words(elements), authenticator))
    });
    let kind = row.info.terms.kind;
    let record = record.map(|(words, authenticator)| (words.into(), authenticator));
    let flow = flow.map(|(words, authenticator)| (get_tagged_flow(kind, words), authenticator));
    record.into_iter().chain(flow).collect()
}

/// Checks `rows`. All 7 holders of each must check it, in ascending order of position.
pub(super) async fn check_tags(job: &Job, rows: &[Row], timeout_ms: u64) -> TagResults {
    let mut exchange = JobExchange::with_total_timeout(job, timeout_ms, ROUND_ALLOWANCE_MS);
    exchange.skip_to_round(FIRST_TAG_ROUND);
    let committees: Vec<_> = rows.iter().map(|row| row.info.committee.auditors()).collect();
    let mut session = Session::start(exchange, job.auditor, &committees, &job.generate_secret())
        .await
        .expect("a committee has 7 auditors, and this one has a seat");
    let vectors = Vec::from_iter(rows.iter().map(list_tagged_vectors));
    let sums: Lanes<_> = (vectors.iter())
        .map(|vectors| {
            vectors.iter().map(|&(ref words, authenticator)| AuthenticatedSum {
                words,
                authenticator,
                vector_count: 1,
            })
        })
        .collect();
    let max_word_count = MAX_RECORD_WORD_COUNT.max(2 * job.network.member_count());
    let results = verify_authenticators(&mut session, &sums, max_word_count).await;
    let list_positions = |expected: bool| {
        let rows = rows.iter().zip(results.iter()).filter(|(_, result)| {
            result.is_ok_and(|matches| matches.iter().all(|&matches| matches) == expected)
        });
        rows.map(|(row, _)| row.info.position).collect()
    };
    TagResults {
        passed: list_positions(true),
        failed: list_positions(false),
        unresponsive: session.get_first_unresponsive_peers(),
    }
}
