//! What the owner of a shard does for the coordinators of requests, itself included.

use std::collections::hash_map::Entry;

use curlew_api::{PaymentState, Wait};
use curlew_messages::entry::Tag;
use curlew_messages::shards::{ReplicaId, Shard};
use curlew_rules::TransactionKind;
use foldhash::HashMap;

use super::ReplicaContext;
use super::message::{Call, Denial, Progress, ReplicaMessage, Reply, WirePayment, WireState};
use crate::admission::Admission;
use crate::admission::payments::CheckedPayment;
use crate::advice_log::AdviceCommand;
use crate::error::GatewayError;
use crate::reads::lookup::Attempt;
use crate::tags::TaggedPayment;

/// By id tag, one bit for each coordinator that awaits the payment's final state.
pub(super) type Subscriptions = HashMap<Tag, u16>;

/// What the refusal of a payment's latest attempt means for its resumption.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refusal {
    /// No client has seen it.
    Unreported,
    /// An earlier owner's notice that it is unreported may be in transit.
    Unknown,
    /// A client may have seen it, if there is one. No attempt may follow it.
    Reported,
}

fn unwrap_payments(payments: Vec<WirePayment>) -> Vec<TaggedPayment> {
    payments.into_iter().map(|payment| payment.0).collect()
}

fn is_correction(payment: &TaggedPayment) -> bool {
    matches!(payment.payment.kind, TransactionKind::Statement { revision: 1.., .. })
}

impl ReplicaContext<'_> {
    /// Executes `call` of `round`. Returns `None` if the reply follows a disk write.
    pub(super) fn execute_call(
        &mut self,
        now_ms: u64,
        round @ (coordinator, _): (ReplicaId, u64),
        call: Call,
    ) -> Result<Option<Result<Reply, Denial>>, GatewayError> {
        Ok(Some(match call {
            _ if self.may_preempt_resumption(now_ms, &call)? => Err(Denial::Deferred),
            Call::Submit(payments) => {
                let admission =
                    self.admitter().submit_payments(now_ms, unwrap_payments(payments))?;
                admission
                    .map(|it| self.create_reply(coordinator, it, Shard::from_id_tag))
                    .map_err(Denial::from)
            }
            Call::SubmitStatements(statements, as_of) => {
                let statements = Vec::from_iter(statements.into_iter().map(|it| it.0));
                let admission = self
                    .admitter()
                    .submit_statements(now_ms, &statements, as_of)?
                    .map_err(Denial::from);
                admission.map(|it| self.create_reply(coordinator, it, |_| Shard::STATEMENTS))
            }
            Call::FindPayment(id_tag) => {
                let result = self.reader().look_up_payment(id_tag)?;
                if let Ok(Some(state)) = result {
                    self.replicas.reported_refusals.record_state(
                        id_tag,
                        Shard::from_id_tag(id_tag),
                        state,
                    );
                }
                result.map(|state| Reply::Found(state.map(WireState))).map_err(|_| Denial::Deferred)
            }
            Call::Void(id_tags) => (self.admitter().void_payments(now_ms, &id_tags)?)
                .map(|states| Reply::Voided(states.into_iter().map(WireState).collect()))
                .map_err(Denial::from),
            Call::FindEvidence(position) => {
                Ok(Reply::Evidence(self.reader().find_served_evidence(position)?.map(Box::new)))
            }
            Call::GrantAdvice { position, key_tag, transaction } => {
                self.start_advice_command(
                    round,
                    position,
                    AdviceCommand::Grant(position, key_tag, transaction),
                );
                return Ok(None);
            }
            Call::FindAdvice(position) => {
                self.start_advice_command(round, position, AdviceCommand::Find(position));
                return Ok(None);
            }
        }))
    }

    /// Whether the answer to `call` would make a refusal final, although its coordinator may be about to resume it.
    fn may_preempt_resumption(&self, now_ms: u64, call: &Call) -> Result<bool, GatewayError> {
        let refusals = &self.replicas.reported_refusals;
        let requests = match call {
            _ if !refusals.awaits_resumptions(now_ms) => return Ok(false),
            Call::Submit(payments) => payments.iter().map(|it| (it.0.id_tag, it.0.as_of)).collect(),
            &Call::FindPayment(id_tag) => vec![(id_tag, 0)],
            _ => Vec::new(),
        };
        for (id_tag, as_of) in requests {
            if let Some(attempt) = self.reader().find_payment(id_tag)?
                && attempt.state.is_transient_refusal()
                && !(attempt.is_interrupted || attempt.is_ordered_before(as_of))
                && (!attempt.is_own
                    || attempt.ordering.is_some_and(|it| refusals.is_retriable(it.0)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the answer to `call` could be outdated if this process had been replaced without knowing it. A new
    /// attempt can follow a refusal, and a correction any statement.
    pub(super) fn needs_read_barrier(&self, call: &Call) -> Result<bool, GatewayError> {
        let Call::Submit(payments) = call else {
            return Ok(matches!(call, Call::SubmitStatements(..)));
        };
        let can_change = |Attempt { state, .. }| {
            state.get_refusal_reason().is_some()
                || self.durability.has_queried_batches() && !state.satisfies(Wait::Verdict)
        };
        for WirePayment(TaggedPayment { id_tag, .. }) in payments {
            if self.replicas.subscriptions.contains_key(id_tag)
                || self.reader().find_payment(*id_tag)?.is_some_and(can_change)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Continues `payments`, of which the client knows that they are queued.
    ///
    /// No attempt follows a refusal that a client may have seen since the admission, because it may
    /// then have paid under another payment id. Nor does a correction continue that the ledger lacks, because
    /// the member may have repeated the current revision since.
    pub(super) fn resume_payments(
        &mut self,
        now_ms: u64,
        coordinator: ReplicaId,
        payments: Vec<(WirePayment, u64)>,
    ) -> Result<(), GatewayError> {
        // A revision must not get parts of two statements, so parts continue all together or not at all.
        let (payments, parts): (Vec<_>, _) = (payments.into_iter())
            .partition(|(it, _)| it.0.payment.kind == TransactionKind::Payment);
        let mut updates = Vec::new();
        for group in payments.into_iter().map(|it| vec![it]).chain([parts]) {
            let (mut group, sessions): (Vec<_>, Vec<_>) =
                group.into_iter().map(|(it, session)| (it.0, session)).unzip();
            let Some(shard) = group.first().map(TaggedPayment::get_shard) else { continue };
            let mut is_lost_correction = false;
            for part in &group {
                is_lost_correction |=
                    is_correction(part) && self.reader().find_attempt(part)?.is_none();
            }
            let refusals = (group.iter_mut().zip(sessions))
                .map(|(payment, session)| self.supersede_refusal(now_ms, payment, session))
                .collect::<Result<Vec<_>, _>>()?;
            if refusals.contains(&Refusal::Unknown) {
                updates.extend(group.iter().map(|payment| (payment.id_tag, Progress::Returned)));
                continue;
            }
            let can_continue = |(it, &refusal): (&CheckedPayment, &Refusal)| {
                !(it.follows_refusal && refusal == Refusal::Reported || it.state.is_rejection())
            };
            match self.reader().check_payments(now_ms, &group)? {
                Ok(checked)
                    if !is_lost_correction && checked.iter().zip(&refusals).all(can_continue) =>
                {
                    if checked.iter().any(|it| it.is_queued) {
                        self.replicas.reported_refusals.record_resumption(now_ms);
                    }
                    let Admission { id_tags, states, .. } =
                        self.admitter().admit_payments(now_ms, group, checked);
                    self.subscribe_coordinator(coordinator, &id_tags, &states, |_| shard);
                    let progress = states.into_iter().map(|state| match state {
                        PaymentState::Pending if self.has_version_5(coordinator) => {
                            Progress::Resumed(self.ledger.session.get_number())
                        }
                        state => Progress::State(state),
                    });
                    updates.extend(id_tags.into_iter().zip(progress));
                }
                result => {
                    if result.is_err() {
                        self.replicas.reported_refusals.record_resumption(now_ms);
                    }
                    let progress =
                        if result.is_ok() { Progress::Conflict } else { Progress::Returned };
                    updates.extend(group.iter().map(|payment| (payment.id_tag, progress)));
                }
            }
        }
        self.send_to_replica(coordinator, ReplicaMessage::Updates(updates));
        Ok(())
    }

    /// Makes `payment` ask for an attempt after its latest refusal, if that is transient and no client has seen it
    /// since `session` admitted the payment.
    fn supersede_refusal(
        &mut self,
        now_ms: u64,
        payment: &mut TaggedPayment,
        session: u64,
    ) -> Result<Refusal, GatewayError> {
        let (refusals, shard) = (&self.replicas.reported_refusals, payment.get_shard());
        let attempt = self.reader().find_attempt(payment)?;
        let Some(Attempt { state, ordering: Some((position, _)), .. }) =
            attempt.filter(Attempt::is_refused)
        else {
            // The id's latest attempt can have other content, and hide a refusal.
            return Ok(Refusal::Reported);
        };
        // The member may have repeated the current revision since the refusal of a correction.
        if is_correction(payment) || refusals.has_reported(payment.id_tag) {
            return Ok(Refusal::Reported);
        }
        let batch = self.ledger.index_writer.read_batch(position, |it| it.first_position)?;
        let is_unreported = refusals.is_inherited(shard, batch)
            || (position < payment.as_of || refusals.is_retriable(position))
                && refusals.has_silent_successors(shard, session);
        if !is_unreported {
            let is_early = state.is_transient_refusal() && refusals.awaits_resumptions(now_ms);
            return Ok(if is_early { Refusal::Unknown } else { Refusal::Reported });
        }
        if state.is_transient_refusal() && payment.as_of <= position {
            payment.as_of = position + 1;
            self.submissions.payments.add_retriable_position(position);
        }
        Ok(Refusal::Unreported)
    }

    /// Sends `updates` to the coordinators of their payments.
    pub(super) fn notify_coordinators(&mut self, updates: impl Iterator<Item = (Tag, Progress)>) {
        let mut lists = vec![Vec::new(); self.replicas.config.count];
        for (id_tag, progress) in updates {
            let Entry::Occupied(entry) = self.replicas.subscriptions.entry(id_tag) else {
                continue;
            };
            let bits = match progress {
                Progress::State(state) if !state.satisfies(Wait::Verdict) => *entry.get(),
                _ => entry.remove(),
            };
            let selected = lists.iter_mut().enumerate().filter(|(index, _)| bits >> index & 1 == 1);
            selected.for_each(|(_, list)| list.push((id_tag, progress)));
        }
        for (replica, list) in (0..).map(ReplicaId).zip(lists).filter(|(_, it)| !it.is_empty()) {
            self.send_to_replica(replica, ReplicaMessage::Updates(list));
        }
    }

    /// Records that `coordinator` is told `states`, and subscribes it to the later ones.
    fn subscribe_coordinator(
        &mut self,
        coordinator: ReplicaId,
        id_tags: &[Tag],
        states: &[PaymentState],
        get_shard: impl Fn(Tag) -> Shard,
    ) {
        for (&id_tag, &state) in id_tags.iter().zip(states) {
            self.replicas.reported_refusals.record_state(id_tag, get_shard(id_tag), state);
            if !state.satisfies(Wait::Verdict) {
                *self.replicas.subscriptions.entry(id_tag).or_default() |= 1 << coordinator.0;
            }
        }
    }

    /// Also subscribes `coordinator` to the later states.
    fn create_reply(
        &mut self,
        coordinator: ReplicaId,
        Admission { revisions, id_tags, states }: Admission,
        get_shard: impl Fn(Tag) -> Shard,
    ) -> Reply {
        self.subscribe_coordinator(coordinator, &id_tags, &states, get_shard);
        let session = self.ledger.session.get_number();
        Reply::Admitted { revisions, states: states.into_iter().map(WireState).collect(), session }
    }
}
