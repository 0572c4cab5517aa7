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
use curlew_messages::maintenance::checkpoint::{
    CheckpointPost, DailyOutcomes, Failure, MEMBER_VECTOR_CURRENCY, Start,
};
use curlew_messages::maintenance::day::Group;
use curlew_mpc::Session;
use curlew_rules::{Outcome, PublicTerms, SizeClass, StatementPart, TransactionKind};
use futures::channel::oneshot;
use futures::future::try_join;

use super::claims::{Claim, has_claims_for_all_rows};
use super::dealing::{Words, create_zeros, read_sums, read_words};
use super::delays::{BudgetedExchange, DelayBudget};
use super::layout::Layout;
use super::member_vectors::tag_member_vectors;
use super::quorums::Quorums;
use super::rules::{Totals, compare_totals};
use super::verification::{Contribution, Fault, check_degrees, check_runs};
use super::{FIRST_MPC_ROUND, FIRST_PARALLEL_ROUND, RUN_ROUND, SUM_ROUND};
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::pacing::Pacer;
use crate::totals_tags::tag_rows;
use crate::vault::{Provenance, Row, RowInfo};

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
        let budget = &DelayBudget::new(&members, budget_ms);
        let start_session = async |first_round| {
            let sender = self.pacer.create_sender();
            let exchange =
                JobExchange::new(job, first_round, self.start.receive_timeout_ms, sender);
            let exchange = BudgetedExchange::new(exchange, budget, job.auditor);
            (Session::start(exchange, job.auditor, &[members], &job.generate_secret()).await)
                .expect("a committee has 7 auditors, and this one has a seat")
        };
        let (mut first_session, mut second_session) = (None, None);
        let missing_counts =
            self.layout.compute_missing_counts(shares, self.start.inputs.row_count);
        // On slow links the time of a checkpoint is its number of rounds, so the comparisons have a session of
        // their own. It opens no verdict until the first one has verified the totals.
        let (totals_sender, totals_receiver) = oneshot::channel();
        let first_sequence = async {
            let session = first_session.insert(start_session(FIRST_MPC_ROUND).await);
            check_degrees(session, members, contributions).await?;
            check_runs(session, self.quorums, contributions, missing_counts).await?;
            let claims = contributions.iter().map(|(&dealer, it)| (dealer, &it.claim));
            if !has_claims_for_all_rows(&job.network, &self.start.inputs, claims) {
                return Err(Fault::Failed(Failure::MissingRows));
            }
            let totals = Rc::new(Totals::check(session, self.layout, shares).await?);
            let _ = totals_sender.send(totals.clone());
            let remaining_steps = async {
                let vectors = tag_member_vectors(session, &totals).await;
                let conservations = totals.evaluate_conservations(session).await;
                let mut rows = self.create_rows(&totals, &vectors?);
                tag_rows(session, &mut rows).await?;
                conservations.map(|conservations| (rows, conservations))
            };
            Ok(remaining_steps.await)
        };
        let second_sequence = async {
            let session = second_session.insert(start_session(FIRST_PARALLEL_ROUND).await);
            let breaches = compare_totals(session, self.layout, shares, &policy).await;
            let totals = totals_receiver.await.map_err(|_| Fault::Aborted)?;
            budget.propagate_first_excess();
            Ok((totals.evaluate_exposures(session, &breaches).await, totals))
        };
        let result = async {
            // Tasks have no waker, so the receiver of the totals must be polled after their sender.
            let (first_result, (exposures, totals)) =
                try_join(first_sequence, second_sequence).await?;
            let (rows, conservations) = first_result?;
            Ok((rows, totals.create_outcomes(exposures?, conservations)))
        };
        let result = budget.run_computation(result).await.map_err(Failure::Aborted)?;
        let sessions = first_session.iter().chain(&second_session);
        let silent: BTreeSet<_> = sessions.flat_map(Session::get_silent_peers).collect();
        result.map_err(|fault| match fault {
            Fault::Aborted => Failure::Aborted(silent.into_iter().collect()),
            Fault::Failed(failure) => failure,
        })
    }

    /// Returns a row for each total that a later checkpoint can need.
    fn create_rows(&self, totals: &Totals<'_>, tagged_vectors: &[Words]) -> Vec<Row> {
        let plan = &self.start.plan;
        let payments = plan.payments.iter().map(|&group| {
            (Some(group.date) != plan.closed_date).then_some((group, TransactionKind::Payment))
        });
        let statements = plan.statements.iter().map(|(id, _)| {
            let part = StatementPart::OpeningLow;
            (id.group, TransactionKind::Statement { revision: id.revision, part })
        });
        let vectors = plan.list_member_vectors().map(|(fixed, member)| {
            let group = Group { date: fixed.date, currency: MEMBER_VECTOR_CURRENCY, member };
            (group, TransactionKind::Payment)
        });
        let slots = (1..self.layout.slot_count()).map(|slot| {
            let shares = self.layout.get_elements(totals.shares, slot);
            (shares, totals.is_unverified[slot], totals.provenances[slot])
        });
        let contents = slots.chain(
            tagged_vectors
                .iter()
                .map(|words| (Extension::from_words(words), false, Provenance::Original)),
        );
        let subjects = payments.chain(statements.chain(vectors).map(Some));
        let kept =
            subjects.zip(contents).filter_map(|(subject, content)| Some((subject?, content)));
        let create_row = |(position, ((group, kind), (shares, is_unverified, provenance))): (
            _,
            (_, (&[_], _, _)),
        )| {
            let Group { date: settlement_date, currency, member } = group;
            let info = RowInfo {
                position,
                member,
                terms: PublicTerms { kind, currency, settlement_date, size_class: SizeClass::Two },
                policy_version: plan.policy.version,
                outcome: Outcome::PASS,
                generation: self.generation,
                committee: self.committee,
                holders: Seat::ALL.into_iter().collect(),
                provenance,
                is_unverified,
            };

            Row { info, record: Vec::new(), flow: shares.to_vec() }
        };
        (self.start.first_total..).zip(kept).map(create_row).collect()
    }
}
