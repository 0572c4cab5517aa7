//! A committee member's part of a checkpoint: it adds up the dealings, has them checked, evaluates
//! the rules, stores the totals and votes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat, Secret, THRESHOLD};
use curlew_messages::Committee;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointPost, DailyOutcomes, Failure, Start};
use curlew_mpc::{Exchange, MAX_PASS_LENGTH, Session, run_partitions};
use futures::channel::oneshot;
use futures::future::try_join4;

use super::authentication::test_authenticators;
use super::claims::{Claim, has_claims_for_all_rows};
use super::dealing::{Words, create_zeros, has_term, read_sums, read_words};
use super::delays::{BudgetedExchange, DelayBudget};
use super::layout::Layout;
use super::quorums::Quorums;
use super::rows::{create_rows, tag_contents};
use super::rules::{
    Breaches, Totals, compare_totals, list_compared_groups, open_unverified_counts,
};
use super::verification::{Contribution, Fault, check_degrees, check_runs};
use super::{RUN_ROUND, SUM_ROUND};
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::pacing::Pacer;
use crate::vault::Row;

/// The indices of the sessions that run side by side. On slow links the time of a checkpoint is its number of
/// sequential rounds, so a session waits for another one only before it opens a result.
const RUNS: usize = 0;
const AUTHENTICATORS: usize = 1;
const COMPARISONS: usize = 2;
const TAGS: usize = 3;
/// By session, its first round. Bits 28 to 30 of a round mark pings, acknowledgements and delay notices.
const FIRST_ROUNDS: [u32; 4] = [RUN_ROUND + 1, 1 << 26, 1 << 31, 1 << 27];
/// The comparisons get a further partition once each would run more passes than this.
const PASSES_PER_PARTITION: usize = 2;
/// The partitions share the links, so the timeouts apply to each such number of them.
const PARTITIONS_PER_TIMEOUT: usize = 4;
/// The most bytes of one peer that a partition has waiting: the messages of two rounds.
const MAX_PARTITION_BACKLOG_BYTES: usize = 6 << 20;

pub(super) struct Member<'a> {
    pub(super) job: &'a Job,
    pub(super) pacer: Pacer<'a>,
    pub(super) start: &'a Start,
    pub(super) layout: &'a Layout<'a>,
    pub(super) quorums: &'a Quorums,
    pub(super) participants: &'a [AuditorId],
    pub(super) committee: Committee,
    pub(super) seat: Seat,
    /// The height of the block that drew the committee.
    pub(super) generation: u64,
}

/// The dealt sums, as they were before the challenge.
pub(super) struct FrozenSums {
    messages: BTreeMap<AuditorId, Bytes>,
    /// The member's shares of the vector.
    words: Words,
}

impl Member<'_> {
    /// Collects and adds up the participants' sums. No later message replaces one.
    pub(super) async fn freeze_sums(&self) -> Result<FrozenSums, Failure> {
        let mut words = create_zeros(self.layout.element_count());
        let shares = Extension::from_words_mut(&mut words);
        let add = |_, message: Bytes| {
            read_sums(self.layout, self.seat, &message, |index, terms| {
                add_scaled(&mut shares[index..][..terms.len()], terms, Extension::ONE);
            })
            .map(|()| message)
        };
        let messages = self.receive_all(SUM_ROUND, add).await?;
        Ok(FrozenSums { messages, words })
    }

    /// Completes the attempt, and returns the vote or the reason for which there is none.
    pub(super) async fn decide(
        &self,
        sums: FrozenSums,
        challenges: &[Extension],
    ) -> io::Result<CheckpointPost> {
        let read_contribution = |dealer, message: Bytes| {
            let mut sum = Extension::ZERO;
            read_sums(self.layout, self.seat, &sums.messages[&dealer], |index, shares| {
                sum += dot(shares, &challenges[index..]);
            })?;
            let (claim, body) = Claim::read(&message, &self.start.inputs)?;
            let words = read_words(self.seat, body, self.quorums.runs.len() + 1)?;
            Some(Contribution { sum, words, claim })
        };
        let contributions = match self.receive_all(RUN_ROUND, read_contribution).await {
            Ok(contributions) => contributions,
            Err(failure) => return Ok(CheckpointPost::Abort(failure)),
        };
        let has_quorum = self.find_slots_with_quorum(&sums.messages);
        drop(sums.messages);
        let (rows, outcomes) = match self.compute(&contributions, &sums.words, &has_quorum).await {
            Ok(result) => result,
            Err(failure) => return Ok(CheckpointPost::Abort(failure)),
        };
        let disk_counter = self.job.stage_rows(rows).await?;
        let report = self.start.plan.create_report(&outcomes, self.layout.is_partial());
        let report = report.expect("every subject has an outcome");
        let digest = report.compute_digest(&self.job.network, self.job.id);
        let signature = self.job.keystore.sign(digest.as_ref());
        Ok(CheckpointPost::Vote { outcomes, signature, disk_counter })
    }

    /// Returns by slot whether the well-formed dealings `messages` of 4 firms have a term for it. One of those is
    /// honest, so the sum has a row with the member's key, and a missing row then fails the authenticator.
    fn find_slots_with_quorum(&self, messages: &BTreeMap<AuditorId, Bytes>) -> Vec<bool> {
        let has_quorum = |slot| {
            let dealers = messages.iter().filter(|(_, message)| has_term(message, slot));
            let firms = dealers.map(|(&dealer, _)| self.job.network.get_firm(dealer));
            BTreeSet::from_iter(firms).len() >= THRESHOLD
        };
        // The claims show that a stored checkpoint lacks no row.
        (0..self.layout.slot_count())
            .map(|it| !self.layout.is_partial() || has_quorum(it))
            .collect()
    }

    /// Decodes every participant's message of `round`, or names those that sent none or a bad one.
    async fn receive_all<T>(
        &self,
        round: u32,
        mut decode: impl FnMut(AuditorId, Bytes) -> Option<T>,
    ) -> Result<BTreeMap<AuditorId, T>, Failure> {
        let participants = self.participants.iter().copied();
        let timeout_ms = self.start.receive_timeout_ms;
        let messages = self.job.receive_messages(round, participants.clone(), timeout_ms).await;
        let decoded: BTreeMap<_, _> = (messages.into_iter())
            .filter_map(|(dealer, message)| Some((dealer, decode(dealer, message)?)))
            .collect();
        let suspects: Vec<_> =
            participants.filter(|dealer| !decoded.contains_key(dealer)).collect();
        if suspects.is_empty() { Ok(decoded) } else { Err(Failure::Suspects(suspects)) }
    }

    async fn compute<'a>(
        &'a self,
        contributions: &BTreeMap<AuditorId, Contribution>,
        words: &'a [Element],
        has_quorum: &[bool],
    ) -> Result<(Vec<Row>, DailyOutcomes), Failure> {
        let (job, shares) = (self.job, Extension::from_words(words));
        let policy = job.get_policy(self.start.plan.policy).await;
        let mut seats = self.committee.seats();
        let members: [_; COMMITTEE_SIZE] =
            std::array::from_fn(|_| seats.next().expect("7 seats").1);
        // Without a spare participant, the next attempt would have the same committee.
        let has_spare = self.participants.len() > COMMITTEE_SIZE;
        let groups = list_compared_groups(self.layout);
        let partition_count = count_partitions(job, groups.len(), policy.member_count());
        let backlog_bytes = (partition_count - 1) * MAX_PARTITION_BACKLOG_BYTES;
        job.shared.borrow_mut().mailbox.reserve_bytes(job.id, backlog_bytes);
        let [timeout_ms, budget_ms] = [self.start.receive_timeout_ms, self.start.delay_budget_ms]
            .map(|it| it.saturating_mul(partition_count.div_ceil(PARTITIONS_PER_TIMEOUT) as u64));
        let budget_ms = if has_spare { budget_ms } else { u64::MAX };
        // Long messages wait for bandwidth, which second copies would only reduce.
        let may_duplicate = partition_count == 1;
        let budget = &DelayBudget::new(&members, budget_ms, FIRST_ROUNDS.len(), may_duplicate);
        let create_exchange = |index: usize| {
            let sender = self.pacer.create_sender();
            let exchange = JobExchange::new(job, FIRST_ROUNDS[index], timeout_ms, sender);
            BudgetedExchange::new(exchange, budget, index, job.auditor)
        };
        let start_session = async |index: usize| {
            let mut session =
                start_unkeyed(create_exchange(index), job.auditor, members, job.generate_secret())
                    .await;
            session.generate_mac_keys().await;
            session
        };
        let mut sessions = FIRST_ROUNDS.map(|_| None);
        let [run_session, authenticator_session, comparison_session, tag_session] = &mut sessions;
        let (counts_sender, counts_receiver) = oneshot::channel();
        let (totals_sender, totals_receiver) = oneshot::channel();
        let runs = async {
            let session = run_session.insert(start_session(RUNS).await);
            check_degrees(session, members, contributions).await?;
            // A partial checkpoint counts the rows of each group instead.
            let is_partial = self.layout.is_partial();
            let missing_counts = match is_partial {
                true => Extension::ZERO,
                false => self.layout.compute_missing_counts(shares, self.start.inputs.row_count),
            };
            check_runs(
                session,
                self.quorums,
                contributions,
                missing_counts,
                job.network.protocol(),
            )
            .await?;
            let claims = contributions.iter().map(|(&dealer, it)| (dealer, &it.claim));
            if !is_partial && !has_claims_for_all_rows(&job.network, &self.start.inputs, claims) {
                return Err(Fault::Failed(Failure::MissingRows));
            }
            let _ = counts_sender.send(open_unverified_counts(session, self.layout, shares).await?);
            Ok(())
        };
        let conservations = async {
            let session = authenticator_session.insert(start_session(AUTHENTICATORS).await);
            let tests = test_authenticators(session, self.layout, shares).await;
            let counts = counts_receiver.await.map_err(|_| Fault::Aborted)?;
            budget.inherit_excess(AUTHENTICATORS, RUNS);
            let mismatches = tests.open_mismatches(session).await?;
            let totals = Rc::new(Totals::new(self.layout, shares, &counts, has_quorum, mismatches));
            let _ = totals_sender.send(totals.clone());
            Ok(totals.evaluate_conservations(session).await)
        };
        let exposures = async {
            let mut exchange = create_exchange(COMPARISONS);
            let partitions = (0..partition_count).map(|index| {
                let [start, end] = [index, index + 1].map(|it| groups.len() * it / partition_count);
                &groups[start..end]
            });
            let (layout, policy) = (self.layout, &*policy);
            let results = run_partitions(&mut exchange, partitions, |groups, exchange| {
                let session = start_unkeyed(exchange, job.auditor, members, job.generate_secret());
                async move {
                    let mut session = session.await;
                    let breaches =
                        compare_totals(&mut session, layout, shares, policy, groups).await;
                    (session, breaches)
                }
            });
            let (partitions, breaches): (Vec<_>, Vec<_>) = results.await.into_iter().unzip();
            let breaches = Breaches::from_iter(breaches.into_iter().flatten());
            let session = comparison_session.insert(Session::join(partitions, exchange));
            let totals = totals_receiver.await.map_err(|_| Fault::Aborted)?;
            budget.inherit_excess(COMPARISONS, AUTHENTICATORS);
            Ok((totals.evaluate_exposures(session, &breaches).await, totals))
        };
        let contents = async {
            if self.layout.is_partial() {
                return Ok(Ok(Vec::new()));
            }
            let session = tag_session.insert(start_session(TAGS).await);
            Ok(tag_contents(session, self.layout, shares).await)
        };
        let result = async {
            // Tasks have no waker, so each receiver must be polled after its sender.
            let ((), conservations, (exposures, totals), contents) =
                try_join4(runs, conservations, exposures, contents).await?;
            let rows = create_rows(contents?, &totals, self.start, self.committee, self.generation);
            Ok((rows, totals.create_outcomes(exposures?, conservations?)))
        };
        let result = budget.run_computation(result).await.map_err(Failure::Aborted)?;
        let silent: BTreeSet<_> =
            sessions.iter().flatten().flat_map(Session::get_silent_peers).collect();
        result.map_err(|fault| match fault {
            Fault::Aborted => Failure::Aborted(silent.into_iter().collect()),
            Fault::Failed(failure) => failure,
        })
    }
}

async fn start_unkeyed<E: Exchange<Peer = AuditorId>>(
    exchange: E,
    auditor: AuditorId,
    members: [AuditorId; COMMITTEE_SIZE],
    randomness: Secret,
) -> Session<E> {
    let session = Session::start_unkeyed(exchange, auditor, &[members], &randomness).await;
    session.expect("a committee has 7 auditors, and this one has a seat")
}

/// Returns the number of partitions that compare the totals of `group_count` groups. Each runs its passes one
/// after another, and all share their round trips.
fn count_partitions(job: &Job, group_count: usize, member_count: usize) -> usize {
    let pass_count = (group_count * (member_count + 1)).div_ceil(MAX_PASS_LENGTH);
    let max_count = job.network.protocol().max_comparison_partition_count;
    pass_count.div_ceil(PASSES_PER_PARTITION).clamp(1, max_count)
}
