//! The check of rows whose old holders were too few to exclude a change.
//!
//! The new holders test the tags of a row's authenticators by multi-party computation, before the
//! commit. The keys stay secret, so a row can be checked in any number of moves. The member has proved
//! the tags, or a committee has computed them, so a mismatch is the fault of a holder.

use std::borrow::Cow;

use curlew_crypto::{Element, Extension};
use curlew_messages::maintenance::reshare::{RepairMode, TagResults};
use curlew_messages::maintenance::{PositionSet, TOTALS_START};
use curlew_mpc::{AuthenticatedSum, Lanes, Session, verify_authenticators};
use curlew_proof::authenticator::get_tagged_flow;

use super::FIRST_TAG_ROUND;
use super::assignment::Assignment;
use super::candidates::{TaggedRow, compute_candidates};
use super::values::Challenge;
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::totals_tags::list_chunks;
use crate::vault::{MAX_RECORD_WORD_COUNT, Row};

/// What each round adds to the timeout of the whole computation.
const ROUND_ALLOWANCE_MS: u64 = 250;
/// A check of so few rows sends second copies from its start, since one outlier can use up its timeout.
const MAX_DUPLICATED_ROW_COUNT: usize = 64;

/// The shares of an authenticated vector, and of its authenticator.
type TaggedVector<'a> = (Cow<'a, [Element]>, Extension);

fn list_tagged_vectors(row: &Row) -> Vec<TaggedVector<'_>> {
    if row.info.position >= TOTALS_START {
        return list_chunks(&row.flow).map(Cow::from).zip(row.record.iter().copied()).collect();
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

/// Returns the share of the inner product of `challenge` with a vector and its authenticator.
fn compute_checksum(challenge: &Challenge, (words, authenticator): &TaggedVector<'_>) -> Extension {
    challenge.compute_product(0, &[*authenticator])
        + challenge.compute_product(1, Extension::from_words(words))
}

/// A row's tagged vectors, followed by those of each of its candidates.
struct Lane<'a> {
    vectors: Vec<TaggedVector<'a>>,
    row_vector_count: usize,
}

impl<'a> Lane<'a> {
    fn new(row: &'a Row, candidates: &'a [Row]) -> Self {
        let mut vectors = list_tagged_vectors(row);
        let row_vector_count = vectors.len();
        vectors.extend(candidates.iter().flat_map(list_tagged_vectors));
        Self { vectors, row_vector_count }
    }

    /// Returns the shares of each candidate vector's checksum minus that of the row's vector. The secret
    /// cancels, so a difference is a function of the liars' errors alone. The row was frozen before
    /// `challenge`, so its difference from the true candidate is zero only if they are equal.
    fn compute_differences(&self, challenge: &Challenge) -> Vec<Element> {
        let checksums =
            Vec::from_iter(self.vectors.iter().map(|it| compute_checksum(challenge, it)));
        let (row, candidates) = checksums.split_at(self.row_vector_count);
        let differences =
            candidates.iter().zip(row.iter().cycle()).map(|(&left, &right)| left - right);
        differences.flat_map(|difference| [difference.real, difference.imaginary]).collect()
    }
}

/// Checks `rows`. All 7 holders of each must check it, in ascending order of position.
pub(super) async fn check_tags(
    job: &Job,
    assignment: &Assignment<'_>,
    challenge: &Challenge,
    rows: &[TaggedRow],
) -> TagResults {
    // All participants must agree on the rounds, so these depend on the plan alone.
    let has_candidates = !assignment.omitted.is_empty();
    let timeout_ms = assignment.plan.receive_timeout_ms;
    let mut exchange = JobExchange::with_total_timeout(job, timeout_ms, ROUND_ALLOWANCE_MS);
    match rows.len() <= MAX_DUPLICATED_ROW_COUNT {
        true => exchange.start_duplication(),
        false => exchange.duplicate_after_outlier(),
    }
    exchange.skip_to_round(FIRST_TAG_ROUND);
    let (candidates, silent_peers) = match has_candidates {
        true => compute_candidates(job, assignment, &mut exchange, rows).await,
        false => (vec![Vec::new(); rows.len()], Vec::new()),
    };
    let committees: Vec<_> = rows.iter().map(|it| it.row.info.committee.auditors()).collect();
    let mut session = Session::start(exchange, job.auditor, &committees, &job.generate_secret())
        .await
        .expect("a committee has 7 auditors, and this one has a seat");
    let lanes = Vec::from_iter(
        rows.iter().zip(&candidates).map(|(it, candidates)| Lane::new(&it.row, candidates)),
    );
    let sums: Lanes<_> = (lanes.iter())
        .map(|lane| {
            lane.vectors.iter().map(|&(ref words, authenticator)| AuthenticatedSum {
                words,
                authenticator,
                vector_count: 1,
            })
        })
        .collect();
    let max_word_count = MAX_RECORD_WORD_COUNT.max(2 * job.network.member_count());
    let matches = verify_authenticators(&mut session, &sums, max_word_count).await;
    let shares: Lanes<_> = lanes.iter().map(|lane| lane.compute_differences(challenge)).collect();
    let differences =
        if has_candidates { Some(session.open_unauthenticated(&shares).await) } else { None };

    let (mut passed, mut failed, mut conflicting) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (tagged, lane)) in rows.iter().zip(&lanes).enumerate() {
        let differences = differences.as_ref().map_or(Ok(&[][..]), |opened| opened.get_lane(index));
        let (Ok(matches), Ok(differences)) = (matches.get_lane(index), differences) else {
            continue;
        };
        let (row_matches, candidate_matches) = matches.split_at(lane.row_vector_count);
        let has_conflict = (candidate_matches.iter().zip(Extension::from_words(differences)))
            .any(|(&is_valid, &difference)| is_valid && difference != Extension::ZERO);
        let (position, is_valid) = (tagged.row.info.position, !row_matches.contains(&false));
        // One liar can get honest holders omitted by reporting them as unreachable, and a search omits
        // them without any evidence. A conflict then keeps the row where it is.
        let may_mark = !assignment.has_omitted_fifth_holder(&tagged.old_info)
            && assignment.plan.repair_mode != RepairMode::CheckOmittedHolder;
        passed.extend((is_valid && !has_conflict).then_some(position));
        failed.extend((!is_valid || has_conflict && !may_mark).then_some(position));
        conflicting.extend((is_valid && has_conflict).then_some(position));
    }
    let [passed, failed, conflicting] =
        [passed, failed, conflicting].map(|positions| PositionSet::from_ascending(&positions));
    let unresponsive =
        if silent_peers.is_empty() { session.get_first_unresponsive_peers() } else { silent_peers };
    TagResults { passed, failed, conflicting, unresponsive }
}
