//! A committee member's part of a checkpoint: it adds up the dealings, has them checked, evaluates
//! the rules, stores the totals and votes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat};
use curlew_messages::Committee;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointPost, DailyOutcomes, Failure, Start};
use curlew_mpc::Session;
use futures::channel::oneshot;
use futures::future::try_join4;

use super::authentication::test_authenticators;
use super::claims::{Claim, has_claims_for_all_rows};
use super::dealing::{Words, create_zeros, read_sums, read_words};
use super::delays::{BudgetedExchange, DelayBudget};
use super::layout::Layout;
use super::quorums::Quorums;
use super::rows::{create_rows, tag_contents};
use super::rules::{Totals, compare_totals, open_unverified_counts};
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
        drop(sums.messages);
        let (rows, outcomes) = match self.compute(&contributions, &sums.words).await {
            Ok(result) => result,
            Err(failure) => return Ok(CheckpointPost::Abort(failure)),
        };
        let disk_counter = self.job.stage_rows(rows).await?;
        let report =
            self.start.plan.create_report(&outcomes).expect("every subject has an outcome");
        let digest = report.compute_digest(&self.job.network, self.job.id);
        let signature = self.job.keystore.sign(digest.as_ref());
        Ok(CheckpointPost::Vote { outcomes, signature, disk_counter })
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
    ) -> Result<(Vec<Row>, DailyOutcomes), Failure> {
        let (job, shares) = (self.job, Extension::from_words(words));
        let policy = job.get_policy(self.start.plan.policy).await;
        let mut seats = self.committee.seats();
        let members: [_; COMMITTEE_SIZE] =
            std::array::from_fn(|_| seats.next().expect("7 seats").1);
        // Without a spare participant, the next attempt would have the same committee.
        let has_spare = self.participants.len() > COMMITTEE_SIZE;
        let budget_ms = if has_spare { self.start.delay_budget_ms } else { u64::MAX };
        let budget = &DelayBudget::new(&members, budget_ms, FIRST_ROUNDS.len());
        let start_session = async |index: usize| {
            let sender = self.pacer.create_sender();
            let exchange =
                JobExchange::new(job, FIRST_ROUNDS[index], self.start.receive_timeout_ms, sender);
            let exchange = BudgetedExchange::new(exchange, budget, index, job.auditor);
            let randomness = job.generate_secret();
            let mut session =
                Session::start_unkeyed(exchange, job.auditor, &[members], &randomness)
                    .await
                    .expect("a committee has 7 auditors, and this one has a seat");
            if index != COMPARISONS {
                session.generate_mac_keys().await;
            }
            session
        };
        let mut sessions = FIRST_ROUNDS.map(|_| None);
        let [run_session, authenticator_session, comparison_session, tag_session] = &mut sessions;
        let (counts_sender, counts_receiver) = oneshot::channel();
        let (totals_sender, totals_receiver) = oneshot::channel();
        let runs = async {
            let session = run_session.insert(start_session(RUNS).await);
            check_degrees(session, members, contributions).await?;
            let missing_counts =
                self.layout.compute_missing_counts(shares, self.start.inputs.row_count);
            check_runs(
                session,
                self.quorums,
                contributions,
                missing_counts,
                job.network.protocol(),
            )
            .await?;
            let claims = contributions.iter().map(|(&dealer, it)| (dealer, &it.claim));
            if !has_claims_for_all_rows(&job.network, &self.start.inputs, claims) {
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
            let totals = Rc::new(Totals::new(self.layout, shares, &counts, mismatches));
            let _ = totals_sender.send(totals.clone());
            Ok(totals.evaluate_conservations(session).await)
        };
        let exposures = async {
            let session = comparison_session.insert(start_session(COMPARISONS).await);
            let breaches = compare_totals(session, self.layout, shares, &policy).await;
            let totals = totals_receiver.await.map_err(|_| Fault::Aborted)?;
            budget.inherit_excess(COMPARISONS, AUTHENTICATORS);
            Ok((totals.evaluate_exposures(session, &breaches).await, totals))
        };
        let contents = async {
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
