//! The admission of a member's payments, the lookup of their states, and the changes to publish.

use curlew_api::{PaymentState, RequestTime, Wait};
use curlew_follower::LoadedPolicy;
use curlew_follower::stages::Stage;
use curlew_indexer::Change;
use curlew_messages::entry::{Tag, TransactionRecord};
use curlew_messages::maintenance::day::{BarReason, Calendar, Filing};
use curlew_messages::roster::Status;
use curlew_messages::shards::Shard;
use curlew_rules::{Currency, SettlementDate, TransactionKind};
use foldhash::{HashMap, HashMapExt};

use crate::own_batch::OwnBatch;
use crate::pipeline::{MAX_PENDING_COUNT, Pipeline};
use crate::placeholders::{NO_PAYMENT_DATE, explain_placeholder};
use crate::tags::TaggedPayment;
use crate::{Admission, Gateway, GatewayError, GatewayStatistics, PUBLICATION_INTERVAL_MS};

pub(crate) const FOREIGN_SHARD_REASON: &str = "another gateway process owns the payment's shard";
pub(crate) const FUTURE_POSITION_REASON: &str = "as_of exceeds the gateway's next_position";

/// The reason that none of a request's payments is admitted.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The gateway is not ready, for this reason.
    NotReady(&'static str),
    /// The request has a result once the ledger has assigned a further position, which is imminent.
    PositionPending,
    /// The payment at this index reuses a payment id with other content.
    Conflict(usize),
    /// The payment at this index [is invalid](TaggedPayment::is_repetition_only), and repeats no attempt.
    Invalid(usize),
    /// The statement at this index would replace a revision that is later than its request.
    OutdatedStatement(usize),
    /// The statement at this index follows every revision, but may precede a repetition of the current one.
    AmbiguousStatement(usize),
    /// The statement at this index has been corrected too often.
    RevisionLimit(usize),
    /// The request would exceed [`MAX_PENDING_COUNT`].
    Overloaded,
}

/// The member's payments and the changes of their states.
#[derive(Default)]
pub(crate) struct Payments {
    pub(crate) pipeline: Pipeline,
    pub(crate) calendar: Calendar,
    /// Payments of other processes whose verdicts a client waits for, by position.
    pub(crate) watched: HashMap<u64, Tag>,
    /// By statement, the latest time at which the member may have repeated the current revision, or was refused as early.
    pub(crate) confirmed_positions: HashMap<(SettlementDate, Currency), RequestTime>,
    /// By position, the acceptances of own payments that are reported as pending until they have a verdict or
    /// are [flushed](crate::acceptance_relay).
    pub(crate) unreported_acceptances: HashMap<u64, (Tag, PaymentState)>,
    pub(crate) updates: Vec<(Tag, PaymentState)>,
    pub(crate) statistics: GatewayStatistics,
}

impl Payments {
    /// Reports the acceptance at `position`, if it is unreported.
    pub(crate) fn release_acceptance(&mut self, position: u64) {
        self.updates.extend(self.unreported_acceptances.remove(&position));
    }

    /// Handles changed transactions; `own_batch` is present if this process dealt them.
    pub(crate) fn apply_change(
        &mut self,
        now_ms: u64,
        Change { record, indices }: Change<'_>,
        own_batch: Option<&OwnBatch>,
    ) {
        for index in indices.iter() {
            let position = record.first_position + index as u64;
            let Some(own_batch) = own_batch else {
                let id_tag = self.watched.remove(&position);
                self.updates.extend(id_tag.map(|id_tag| (id_tag, record.get_state(position))));
                continue;
            };
            let TransactionRecord { id_tag, terms, .. } = own_batch.records[index];
            let state = explain_placeholder(record.get_state(position));
            let state = state.explain_refusal(|| {
                self.calendar.check_admission(terms.kind, terms.settlement_date)
            });
            self.release_acceptance(position);
            let is_superseded = || self.pipeline.is_superseded(id_tag, position);
            match state {
                PaymentState::Accepted { outcome: None, .. } => {
                    self.statistics.accepted_count += 1;
                    self.pipeline.remove_payment(id_tag);
                    if terms.kind == TransactionKind::Payment {
                        self.unreported_acceptances.insert(position, (id_tag, state));
                        continue;
                    }
                }
                PaymentState::Accepted { .. } => {
                    self.statistics.verdict_count += 1;
                    self.pipeline.stage_times.record(Stage::Audit, 1, now_ms - own_batch.dealt_ms);
                    let latency_ms = now_ms - own_batch.admission_times_ms[index];
                    self.pipeline.stage_times.verdict_latencies.record_latency(latency_ms);
                }
                PaymentState::WrittenOff { .. } | PaymentState::VerdictUnknown { .. } => {}
                PaymentState::Refused(reason) if !reason.is_transient() && !is_superseded() => {
                    self.statistics.refused_count +=
                        u64::from(terms.settlement_date != NO_PAYMENT_DATE);
                    self.pipeline.remove_payment(id_tag);
                }
                PaymentState::Pending | PaymentState::Refused(_) => {
                    self.statistics.refused_count += 1;
                    let is_counted = !record.is_orphaned && !is_superseded();
                    if self.pipeline.retry_payment(id_tag, is_counted) {
                        continue;
                    }
                }
            }
            self.updates.push((id_tag, state));
        }
    }
}

/// The latest attempt of a payment.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub(crate) content_tag: Tag,
    /// The state by this process's index.
    pub state: PaymentState,
    /// Its position and policy version, unless this process still pursues the payment.
    pub(crate) ordering: Option<(u64, u64)>,
    /// Whether this process made it.
    is_own: bool,
    /// Whether it was refused because its process had failed. Its coordinator may still resume it.
    is_interrupted: bool,
}

impl Attempt {
    /// Whether it was refused, and a client may have been told so.
    pub(crate) fn is_refused(&self) -> bool {
        self.state.get_refusal_reason().is_some() && !self.is_interrupted
    }

    pub(crate) fn is_ordered_before(&self, position: u64) -> bool {
        self.ordering.is_some_and(|(own_position, _)| own_position < position)
    }

    /// Whether `gateway` made it, and no other process can have served a later state.
    fn is_exclusive(&self, gateway: &Gateway) -> bool {
        self.is_own && !gateway.verdict_queries.unverified_own_tags.contains(&self.content_tag)
    }

    /// Returns the state to serve. Another process may have served a later one.
    fn filter_state(&self, gateway: &Gateway) -> Result<PaymentState, &'static str> {
        match self.state {
            state if self.is_exclusive(gateway) => Ok(state),
            PaymentState::Pending => Err("the ledger has yet to decide an earlier attempt"),
            state => (gateway.get_recovery().filter_state(state))
                .or_else(|reason| gateway.verdict_queries.get_state(state).ok_or(reason)),
        }
    }
}

/// What the admission of one payment does.
pub(crate) struct CheckedPayment {
    state: PaymentState,
    pub(crate) is_queued: bool,
    /// Whether it starts a new attempt after a refusal of the same content.
    pub(crate) follows_refusal: bool,
}

impl Gateway {
    /// Admits all of `payments` or none.
    pub(crate) fn submit_payments(
        &mut self,
        now_ms: u64,
        payments: Vec<TaggedPayment>,
    ) -> Result<Result<Admission, Rejection>, GatewayError> {
        let checked = self.check_payments(now_ms, &payments, MAX_PENDING_COUNT)?;
        Ok(checked.map(|checked| self.admit_payments(now_ms, payments, checked)))
    }

    /// Decides the admission of `payments`, after which at most `capacity` may be pending. It changes
    /// nothing.
    pub(crate) fn check_payments(
        &self,
        now_ms: u64,
        payments: &[TaggedPayment],
        capacity: usize,
    ) -> Result<Result<Vec<CheckedPayment>, Rejection>, GatewayError> {
        let policy = match self.check_admission(now_ms) {
            Ok(policy) => policy,
            Err(reason) => return self.check_repetitions(payments, reason),
        };
        let shards = self.get_writable_shards();
        let mut checked: Vec<CheckedPayment> = Vec::with_capacity(payments.len());
        let mut first_indices = HashMap::with_capacity(payments.len());
        let mut pending_count = self.pending_count();
        for (index, payment) in payments.iter().enumerate() {
            let first_index = *first_indices.entry(payment.id_tag).or_insert(index);
            let result = if !shards.contains(payment.get_shard()) {
                Err(Rejection::NotReady(FOREIGN_SHARD_REASON))
            } else if payment.as_of > self.next_position() {
                Err(Rejection::NotReady(FUTURE_POSITION_REASON))
            } else if first_index == index {
                let attempt = self.find_binding_attempt(policy, payment)?;
                self.check_payment(policy, index, payment, attempt)
            } else if payment.matches_content_tag(payments[first_index].content_tag) {
                Ok(CheckedPayment { is_queued: false, ..checked[first_index] })
            } else {
                Err(Rejection::Conflict(index))
            };
            pending_count += usize::from(result.as_ref().is_ok_and(|it| it.is_queued));
            match result {
                Ok(_) if pending_count > capacity => return Ok(Err(Rejection::Overloaded)),
                Ok(payment) => checked.push(payment),
                Err(rejection) => return Ok(Err(rejection)),
            }
        }
        Ok(Ok(checked))
    }

    /// Returns the latest attempt with the id of `payment`. If that has other content and has freed the id,
    /// it returns the latest attempt with the content of `payment` instead.
    fn find_binding_attempt(
        &self,
        loaded: &LoadedPolicy,
        payment: &TaggedPayment,
    ) -> Result<Option<Attempt>, GatewayError> {
        let (policy, date) = (loaded.compiled.policy(), payment.payment.settlement_date);
        // The index has no counterparty, so any member that has lost its eligibility since may be that one.
        let may_be_ineligible = |attempt: &Attempt| {
            let mut members = self.network.member_records().zip(policy.eligibilities());
            members.any(|((_, record), eligibility)| match eligibility.includes(date) {
                true => record.status != Status::Active,
                false => attempt.ordering.is_some_and(|(_, version)| version < loaded.id.version),
            })
        };
        let frees_id = |attempt: &Attempt| match attempt.state.get_refusal_reason() {
            Some(reason) if !reason.is_transient() => Ok(true),
            // Earlier releases wrote no row under the content tag, so other content would erase their refusal.
            Some(_) if may_be_ineligible(attempt) => {
                self.index_writer.index().get_payment(attempt.content_tag).map(|row| row.is_some())
            }
            _ => Ok(false),
        };
        match self.find_attempt(payment)? {
            Some(other) if other.content_tag != payment.content_tag && frees_id(&other)? => {
                let tags = payment.iter_content_tags(&self.keys);
                let attempts = tags.map(|tag| self.find_transaction(tag, payment.payment.kind));
                let attempts = attempts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
                let latest = attempts.max_by_key(|it| it.ordering.map_or(u64::MAX, |it| it.0));
                Ok(latest.map(|attempt| Attempt { content_tag: payment.content_tag, ..attempt }))
            }
            attempt => Ok(attempt),
        }
    }

    /// Decides the admission of `payment`, which has `index` in its request. The result of its latest
    /// `attempt` takes precedence over any check against the present policy.
    fn check_payment(
        &self,
        loaded: &LoadedPolicy,
        index: usize,
        payment: &TaggedPayment,
        attempt: Option<Attempt>,
    ) -> Result<CheckedPayment, Rejection> {
        let (kind, date) = (payment.payment.kind, payment.payment.settlement_date);
        let policy = loaded.compiled.policy();
        let report = |state| Ok(CheckedPayment { state, is_queued: false, follows_refusal: false });
        let refused = match attempt {
            Some(other) if other.content_tag != payment.content_tag => {
                return Err(Rejection::Conflict(index));
            }
            // No response shows the verdicts of a statement's parts.
            Some(known)
                if kind != TransactionKind::Payment && known.state.get_position().is_some() =>
            {
                return report(known.state);
            }
            Some(known) if known.state.get_refusal_reason().is_none() => {
                return report(known.filter_state(self).map_err(Rejection::NotReady)?);
            }
            attempt => attempt.filter(Attempt::is_refused),
        };
        let calendar = &self.payments.calendar;
        let is_early = |filing: &Filing| (1..filing.first_position).contains(&payment.as_of);
        let admission = match calendar.check_admission(kind, date) {
            // The window moves, so only the ledger's record of this refusal makes it final.
            Err(BarReason::DateOutsideWindow) if kind == TransactionKind::Payment => Ok(()),
            Err(reason) => Err(reason),
            Ok(()) if calendar.get_filing(date).is_some_and(is_early) => {
                Err(BarReason::TotalsNotFixed)
            }
            Ok(()) if payment.has_removed_member(&self.network) => {
                Err(BarReason::MemberNotEligible)
            }
            Ok(()) => {
                policy.check_eligibility(&payment.payment).or(Err(BarReason::MemberNotEligible))
            }
        };
        match (refused.filter(|it| !it.is_ordered_before(payment.as_of)), admission) {
            (None, _) if payment.is_repetition_only => Err(Rejection::Invalid(index)),
            (_, Err(reason)) => report(PaymentState::Refused(reason.into())),
            (Some(outcome), Ok(())) => report(outcome.state),
            (None, Ok(())) => {
                let (state, follows_refusal) = (PaymentState::Pending, refused.is_some());
                Ok(CheckedPayment { state, is_queued: true, follows_refusal })
            }
        }
    }

    /// Answers `payments` while no new one is admitted, for `reason`. An acceptance is final, so its
    /// repetition needs neither the ledger nor the payment's shard.
    pub(crate) fn check_repetitions(
        &self,
        payments: &[TaggedPayment],
        reason: &'static str,
    ) -> Result<Result<Vec<CheckedPayment>, Rejection>, GatewayError> {
        let (mut checked, mut first_tags) = (Vec::new(), HashMap::new());
        for (index, payment) in payments.iter().enumerate() {
            let first_tag = *first_tags.entry(payment.id_tag).or_insert(payment.content_tag);
            // A later revision can replace an accepted statement.
            let is_final = |attempt: &Attempt| {
                payment.payment.kind == TransactionKind::Payment
                    && attempt.state.get_position().is_some()
                    && (attempt.is_exclusive(self) || attempt.state.satisfies(Wait::Verdict))
            };
            match self.find_attempt(payment)?.filter(is_final) {
                None => return Ok(Err(Rejection::NotReady(reason))),
                Some(other)
                    if other.content_tag != payment.content_tag
                        || !payment.matches_content_tag(first_tag) =>
                {
                    return Ok(Err(Rejection::Conflict(index)));
                }
                Some(Attempt { state, .. }) => {
                    checked.push(CheckedPayment {
                        state,
                        is_queued: false,
                        follows_refusal: false,
                    });
                }
            }
        }
        Ok(Ok(checked))
    }

    pub(crate) fn has_all_verdicts(
        &self,
        payments: &[TaggedPayment],
    ) -> Result<bool, GatewayError> {
        payments.iter().try_fold(true, |has_all, it| Ok(has_all && self.has_verdict(it.id_tag)?))
    }

    /// Admits `payments` as [`Self::check_payments`] has just decided.
    pub(crate) fn admit_payments(
        &mut self,
        now_ms: u64,
        payments: Vec<TaggedPayment>,
        checked: Vec<CheckedPayment>,
    ) -> Admission {
        let id_tags = payments.iter().map(|payment| payment.id_tag).collect();
        for (payment, &CheckedPayment { state, is_queued, .. }) in
            payments.into_iter().zip(&checked)
        {
            if is_queued {
                self.payments.pipeline.add_payment(now_ms, payment);
            } else if state == PaymentState::Pending {
                self.payments.pipeline.join_repetition(&payment);
            } else if let Some(position) = state.get_position()
                && !state.satisfies(Wait::Verdict)
                && self.find_own_batch(position).is_none()
            {
                self.payments.watched.insert(position, payment.id_tag);
            }
        }
        Admission {
            revisions: Vec::new(),
            id_tags,
            states: checked.iter().map(|it| it.state).collect(),
        }
    }

    /// Writes the index, and then publishes the updates that it shows, if they are due.
    pub(crate) fn publish_due_updates(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        for id_tag in self.payments.pipeline.remove_ineligible_payments() {
            let state = PaymentState::Refused(BarReason::MemberNotEligible.into());
            self.payments.updates.push((id_tag, state));
            // The refusal frees the payment id, so it must precede the next admission.
            self.publication_due_ms = 0;
        }
        if !self.payments.updates.is_empty() && now_ms >= self.publication_due_ms {
            self.publication_due_ms = now_ms + PUBLICATION_INTERVAL_MS;
            if self.index_writer.has_changes() {
                self.index_writer.write_changes()?;
            }
            self.payments.statistics.publication_count += 1;
            let updates = std::mem::take(&mut self.payments.updates);
            self.route_updates(updates);
        }
        Ok(())
    }

    /// Returns this process's answer to a lookup, or the reason why it has none.
    pub(crate) fn look_up_payment(
        &self,
        id_tag: Tag,
    ) -> Result<Result<Option<PaymentState>, &'static str>, GatewayError> {
        let (recovery, attempt) = (self.get_recovery(), self.find_payment(id_tag)?);
        let is_owned = self.get_writable_shards().contains(Shard::from_id_tag(id_tag));
        Ok(match attempt.filter(|attempt| !attempt.is_interrupted) {
            Some(attempt) if attempt.state.get_outcome().is_some() => Ok(Some(attempt.state)),
            _ if self.is_replicated() && !is_owned => Err(FOREIGN_SHARD_REASON),
            Some(attempt) => attempt.filter_state(self).map(Some),
            None => recovery.check_absence().map(|()| None),
        })
    }

    pub(crate) fn has_verdict(&self, id_tag: Tag) -> Result<bool, GatewayError> {
        Ok(self.find_payment(id_tag)?.is_some_and(|it| it.state.get_outcome().is_some()))
    }

    /// Like [`Self::find_payment`], but an attempt with the content of `payment` has the content tag
    /// of `payment`, even if it was made under a former key.
    pub(crate) fn find_attempt(
        &self,
        payment: &TaggedPayment,
    ) -> Result<Option<Attempt>, GatewayError> {
        Ok(self.find_transaction(payment.id_tag, payment.payment.kind)?.map(
            |attempt @ Attempt { content_tag: tag, .. }| {
                let is_equal = tag == payment.content_tag
                    || payment.find_content_key(&self.keys, tag).is_some();
                Attempt { content_tag: if is_equal { payment.content_tag } else { tag }, ..attempt }
            },
        ))
    }

    /// Returns the latest attempt of the payment with `id_tag` that this process knows of. Only
    /// [`Request::FindPayment`](crate::Request::FindPayment) gives a state that may be served.
    pub fn find_payment(&self, id_tag: Tag) -> Result<Option<Attempt>, GatewayError> {
        self.find_transaction(id_tag, TransactionKind::Payment)
    }

    fn find_transaction(
        &self,
        id_tag: Tag,
        kind: TransactionKind,
    ) -> Result<Option<Attempt>, GatewayError> {
        let create_pending = |content_tag| Attempt {
            content_tag,
            state: PaymentState::Pending,
            ordering: None,
            is_own: true,
            is_interrupted: false,
        };
        if let Some(content_tag) = self.payments.pipeline.get_content_tag(id_tag) {
            return Ok(Some(create_pending(content_tag)));
        }
        let Some(row) = self.index_writer.index().get_payment(id_tag)? else { return Ok(None) };
        if self.payments.unreported_acceptances.contains_key(&row.position) {
            return Ok(Some(create_pending(row.content_tag)));
        }
        let (state, is_orphaned, policy_version) = (self.index_writer)
            .read_batch(row.position, |batch| {
                (batch.get_state(row.position), batch.is_orphaned, batch.policy_version)
            })?;
        let state = explain_placeholder(state)
            .explain_refusal(|| self.payments.calendar.check_admission(kind, row.settlement_date));
        Ok(Some(Attempt {
            content_tag: row.content_tag,
            state,
            ordering: Some((row.position, policy_version)),
            is_own: row.session.nonce == self.nonce,
            is_interrupted: is_orphaned && state.is_transient_refusal(),
        }))
    }
}
