//! Has a client's request executed by the owners of its shards.
//!
//! Each owner admits its part of an array by itself. A round that meets a takeover or a failure is aborted,
//! and the request waits for the next one, in which the owners recognize what they already have.

use std::collections::BTreeMap;

use curlew_api::{PaymentState, Wait};
use curlew_messages::codec;
use curlew_messages::entry::Tag;
use curlew_messages::evidence::Evidence;
use curlew_messages::shards::{ReplicaId, Shard};

use super::advices::{count_grants, select_transaction};
use super::message::{
    Call, Denial, MAX_PAYMENT_BYTES, Progress, ReplicaMessage, Reply, WirePayment, WireStatement,
};
use super::{GROUP_ISOLATION_REASON, ReplicaContext, UNREACHABLE_OWNER_REASON};
use crate::admission::{Admission, Rejection};
use crate::advice_log::Presentation;
use crate::requests::{ClientOutput, Request, RequestId, Response};
use crate::submission::pipeline::MAX_PENDING_COUNT;
use crate::tags::TaggedPayment;

/// A request that no round has executed after this long fails.
const REQUEST_TIMEOUT_MS: u64 = 10_000;
/// A submission waits while the rounds in progress have sent this many bytes. It is half of a link's send queue.
const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;
const TIMEOUT_REASON: &str = "the responsible gateway process gave no result in 10 s";
const PARTLY_QUEUED_REASON: &str = "a takeover interrupted the request, which is now rejected although a part of it may be queued; look up its items";
const OVERLOADED_OWNER_REASON: &str = "one of the member's gateway processes is overloaded, and a part of the request may be queued; send it again";
const NO_MAJORITY_REASON: &str =
    "no majority of the member's gateway processes can record the advice";

pub(super) struct OpenRequest {
    id: RequestId,
    request: Request,
    deadline_ms: u64,
    /// The query of the read barrier that precedes the next round; 0 for none.
    barrier_id: u64,
    /// The height of the first proof of recency that the request has had since its barrier. A later one would
    /// always exceed the height of an owner that lags.
    min_height: Option<u64>,
    /// Whether an aborted round may have queued some of the payments.
    is_partly_queued: bool,
}

/// One replica's part in a round.
#[derive(Default)]
struct Participant {
    /// The indices in the request of the payments that it owns.
    indices: Vec<usize>,
    /// How many of those payments it has been sent. It gets the next call after its reply to the last.
    sent_count: usize,
    /// Its replies so far, combined.
    reply: Option<Reply>,
}

impl Participant {
    fn has_finished(&self, request: &Request) -> bool {
        match (&self.reply, request) {
            (Some(Reply::Admitted { states, .. }), Request::SubmitPayments(_)) => {
                states.len() >= self.indices.len()
            }
            (reply, _) => reply.is_some(),
        }
    }

    /// Returns the call with its next `payments`, and their length.
    fn create_submission(&mut self, payments: &[TaggedPayment]) -> (Call, usize) {
        let (mut owned, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_PAYMENT_BYTES
            && let Some(&index) = self.indices.get(self.sent_count)
        {
            let (copy, length) = WirePayment::copy_and_measure(&payments[index]);
            owned.push(copy);
            byte_count += length;
            self.sent_count += 1;
        }
        (Call::Submit(owned), byte_count)
    }
}

struct Round {
    open: OpenRequest,
    participants: BTreeMap<ReplicaId, Participant>,
    /// The updates from participants that have admitted their payments before the others.
    early_updates: Vec<(Tag, Progress)>,
    /// The result of an accepted advice, while the participants confirm their marks.
    acceptance: Option<Presentation>,
    /// The length of the payments in its first calls. No later call is much longer.
    byte_count: usize,
}

impl Round {
    fn add_reply(&mut self, sender: ReplicaId, reply: Reply) {
        let participant = self.participants.entry(sender).or_default();
        match (&mut participant.reply, reply, &self.open.request) {
            (
                Some(Reply::Admitted { states, .. }),
                Reply::Admitted { states: later, .. },
                Request::SubmitPayments(payments),
            ) => {
                // The updates that have preceded these states may be for an earlier submission.
                let id_tags =
                    participant.indices[states.len()..].iter().map(|&it| payments[it].id_tag);
                let admitted = id_tags.zip(&later).filter(|(_, state)| !state.0.is_rejection());
                self.early_updates.extend(admitted.map(|(tag, it)| (tag, Progress::State(it.0))));
                states.extend(later);
            }
            (earlier, reply, _) => *earlier = Some(reply),
        }
    }
}

#[derive(Default)]
pub(super) struct Coordinator {
    /// The requests between rounds.
    waiting: BTreeMap<RequestId, OpenRequest>,
    rounds: BTreeMap<u64, Round>,
    next_round: u64,
    /// The sum of [`Round::byte_count`] over `rounds`.
    byte_count: usize,
    /// The sum of [`Request::count_items`] over `waiting` and `rounds`.
    pub item_count: usize,
}

impl Coordinator {
    fn remove_round(&mut self, round_id: u64) -> Option<Round> {
        self.rounds.remove(&round_id).inspect(|round| self.byte_count -= round.byte_count)
    }

    pub(super) fn record_early_updates(&mut self, sender: ReplicaId, updates: &[(Tag, Progress)]) {
        for round in self.rounds.values_mut() {
            let reply = round.participants.get(&sender).and_then(|it| it.reply.as_ref());
            if let Some(Reply::Admitted { .. }) = reply {
                round.early_updates.extend(updates);
            }
        }
    }
}

impl ReplicaContext<'_> {
    pub(crate) fn coordinate_request(&mut self, now_ms: u64, id: RequestId, request: Request) {
        let replicas = &mut self.replicas;
        replicas.coordinator.item_count += request.count_items();
        let is_barrier = matches!(request, Request::Synchronize);
        let barrier_id = if is_barrier { replicas.barrier.join_periodic_query() } else { 0 };
        let deadline_ms = now_ms + REQUEST_TIMEOUT_MS;
        // Voids, lookups and advices add nothing to the queue of payments, so a full one leaves them capacity.
        let max_count = match request {
            Request::SubmitPayments(_) | Request::SubmitStatements(..) => MAX_PENDING_COUNT,
            _ => 2 * MAX_PENDING_COUNT,
        };
        let open = OpenRequest {
            id,
            request,
            deadline_ms,
            barrier_id,
            min_height: None,
            is_partly_queued: false,
        };
        if replicas.coordinator.item_count + replicas.forwarded.count_pending() > max_count {
            return self.finish_request(open, Err(Rejection::Overloaded));
        }
        self.start_round(now_ms, open);
    }

    /// Starts a round for each waiting request that can have one.
    pub(super) fn retry_requests(&mut self, now_ms: u64) {
        self.abort_rounds(|round| now_ms >= round.open.deadline_ms);
        for open in std::mem::take(&mut self.replicas.coordinator.waiting).into_values() {
            self.start_round(now_ms, open);
        }
    }

    /// Aborts the rounds in which `replica` takes part, or all rounds.
    pub(super) fn abort_rounds_with(&mut self, replica: Option<ReplicaId>) {
        self.abort_rounds(|round| replica.is_none_or(|it| round.participants.contains_key(&it)));
    }

    fn abort_rounds(&mut self, is_selected: impl Fn(&Round) -> bool) {
        let rounds = self.replicas.coordinator.rounds.extract_if(.., |_, round| is_selected(round));
        for (round_id, mut round) in Vec::from_iter(rounds) {
            self.replicas.coordinator.byte_count -= round.byte_count;
            round.open.is_partly_queued = true;
            self.deny_round(round_id, round, Denial::Deferred);
        }
    }

    fn start_round(&mut self, now_ms: u64, mut open: OpenRequest) {
        // With several classes in use, the smaller one would show that a payment has few keys.
        if let Request::SubmitPayments(payments) = &mut open.request
            && let Some(size_class) = self.replicas.failover.find_largest_size_class()
        {
            for payment in payments.iter_mut().map(|it| &mut it.payment) {
                payment.size_class = payment.size_class.max(size_class);
            }
        }
        if self.replicas.barrier.is_completed(open.barrier_id) {
            let recency = self.replicas.barrier.recency();
            open.min_height.get_or_insert(recency.map_or(0, |it| it.height()));
        }
        let mut participants = match self.select_participants(now_ms, &open) {
            Ok(Some(participants)) => participants,
            Ok(None) => return drop(self.replicas.coordinator.waiting.insert(open.id, open)),
            Err(reason) => return self.finish_request(open, Err(Rejection::NotReady(reason))),
        };
        let round_id = self.replicas.coordinator.next_round;
        self.replicas.coordinator.next_round += 1;
        let mut byte_count = 0;
        for (&replica, participant) in &mut participants {
            let call = match &open.request {
                Request::SubmitPayments(payments) => {
                    let (call, length) = participant.create_submission(payments);
                    byte_count += length;
                    call
                }
                Request::SubmitStatements(statements, as_of) => {
                    let statements = statements.iter().copied().map(WireStatement).collect();
                    Call::SubmitStatements(statements, *as_of)
                }
                &Request::FindPayment(id_tag) => Call::FindPayment(id_tag),
                Request::VoidPayments(id_tags) => {
                    Call::Void(participant.indices.iter().map(|&it| id_tags[it]).collect())
                }
                &Request::AcceptAdvice { position, key_tag, transaction } => {
                    let key_tag = key_tag.or_else(|| Some(self.derive_request_tag(open.id)));
                    Call::GrantAdvice { position, key_tag, transaction }
                }
                &Request::FindAdvice(position) => Call::FindAdvice(position),
                &Request::FindCertificate(position) => Call::FindEvidence(position),
                Request::Synchronize => continue,
            };
            self.send_call(replica, round_id, &open, call);
        }
        let round =
            Round { open, participants, early_updates: Vec::new(), acceptance: None, byte_count };
        self.advance_round(round_id, round);
    }

    /// Returns the idempotency tag of a request that has none. An aborted round can leave marks, which the
    /// request's next round must not take for those of another request.
    fn derive_request_tag(&self, RequestId(number): RequestId) -> Tag {
        let input = codec::encode(&(self.ledger.nonce, number));
        Tag::from_secret(&self.keys.first.derive_secret("gateway/request-tag", &input))
    }

    /// Returns `None` if the request must wait.
    fn select_participants(
        &self,
        now_ms: u64,
        open: &OpenRequest,
    ) -> Result<Option<BTreeMap<ReplicaId, Participant>>, &'static str> {
        match (self.replicas.connectivity, &open.request) {
            // These need no ledger, which may be down as a whole.
            (
                Err(GROUP_ISOLATION_REASON | UNREACHABLE_OWNER_REASON),
                Request::AcceptAdvice { .. } | Request::FindAdvice(_) | Request::FindCertificate(_),
            ) => {}
            (connectivity, _) => connectivity?,
        }
        if now_ms >= open.deadline_ms {
            return Err(TIMEOUT_REASON);
        } else if !self.replicas.barrier.is_completed(open.barrier_id) {
            return Ok(None);
        }
        let select_owner =
            |shard| Some([(self.find_reachable_owner(shard)?, Participant::default())].into());
        let forwarded = &self.replicas.forwarded;
        Ok(match &open.request {
            // The owner would report the refusal that the resumption supersedes.
            Request::SubmitPayments(it)
                if forwarded.awaits_resumption(it.iter().map(|it| it.id_tag)) =>
            {
                None
            }
            &Request::FindPayment(id_tag) if forwarded.awaits_resumption([id_tag].into_iter()) => {
                None
            }
            Request::SubmitPayments(_)
                if self.replicas.coordinator.byte_count >= MAX_IN_FLIGHT_BYTES =>
            {
                None
            }
            Request::SubmitPayments(payments) => {
                self.group_by_owner(payments.iter().map(|it| it.get_shard()))
            }
            Request::VoidPayments(id_tags) => {
                self.group_by_owner(id_tags.iter().copied().map(Shard::from_id_tag))
            }
            Request::SubmitStatements(..) => select_owner(Shard::STATEMENTS),
            &Request::FindPayment(id_tag) => select_owner(Shard::from_id_tag(id_tag)),
            Request::Synchronize => Some(BTreeMap::new()),
            Request::FindCertificate(_) => {
                let replicas = ReplicaId::list(self.replicas.config.count);
                let reachable = replicas.filter(|&it| self.replicas.failover.is_reachable(it));
                Some(reachable.map(|it| (it, Participant::default())).collect())
            }
            Request::AcceptAdvice { .. } | Request::FindAdvice(_) => {
                // A process that has not restarted since a removal still trusts its log, although the
                // removed processes may have had the only marks of an accepted position.
                let mut grantors = self.replicas.list_running_replicas(self.ledger);
                grantors.retain(|&replica| {
                    let heartbeat = self.replicas.failover.get_heartbeat(replica);
                    heartbeat.is_none_or(|it| it.replica_count <= self.replicas.config.count)
                });
                // A process that lags defers the call, so it takes part only if the majority needs it.
                let failover = &self.replicas.failover;
                let is_timely = |&replica: &ReplicaId| {
                    failover
                        .get_heartbeat(replica)
                        .is_none_or(|it| !failover.is_lagging_height(it.height))
                };
                if grantors.iter().copied().filter(is_timely).count()
                    > self.replicas.config.count / 2
                {
                    grantors.retain(is_timely);
                }
                if grantors.len() <= self.replicas.config.count / 2 {
                    return if self.replicas.is_starting(self.ledger) {
                        Ok(None)
                    } else {
                        Err(NO_MAJORITY_REASON)
                    };
                }
                Some(grantors.into_iter().map(|it| (it, Participant::default())).collect())
            }
        })
    }

    /// Returns the owners of the items that have `shards`, if all are reachable.
    fn group_by_owner(
        &self,
        shards: impl Iterator<Item = Shard>,
    ) -> Option<BTreeMap<ReplicaId, Participant>> {
        shards.enumerate().try_fold(BTreeMap::new(), |mut owners, (index, shard)| {
            let owner = self.find_reachable_owner(shard)?;
            owners.entry(owner).or_insert_with(Participant::default).indices.push(index);
            Some(owners)
        })
    }

    fn send_call(&mut self, replica: ReplicaId, round: u64, open: &OpenRequest, call: Call) {
        // A certificate is valid at any height.
        let min_height =
            open.min_height.filter(|_| !matches!(call, Call::FindEvidence(_))).unwrap_or(0);
        let is_synchronized = open.barrier_id > 0;
        self.send_to_replica(
            replica,
            ReplicaMessage::Call { round, min_height, is_synchronized, call },
        );
    }

    pub(super) fn handle_reply(
        &mut self,
        sender: ReplicaId,
        round_id: u64,
        result: Result<Reply, Denial>,
    ) {
        let Some(mut round) = self.replicas.coordinator.remove_round(round_id) else { return };
        match result {
            Ok(reply) => {
                round.add_reply(sender, reply);
                if let Request::SubmitPayments(payments) = &round.open.request
                    && let Some(participant) = round.participants.get_mut(&sender)
                    && participant.sent_count < participant.indices.len()
                {
                    let (call, _) = participant.create_submission(payments);
                    round.open.is_partly_queued = true;
                    self.send_call(sender, round_id, &round.open, call);
                }
                self.advance_round(round_id, round);
            }
            Err(denial) => self.deny_round(round_id, round, denial),
        }
    }

    fn deny_round(&mut self, round_id: u64, round: Round, denial: Denial) {
        let Round { mut open, participants, acceptance, .. } = round;
        // The advice is accepted, and a client without an idempotency key gets no second receipt.
        if let Some(presentation) = acceptance {
            return self.finish_request(open, Ok(Response::Advice(presentation)));
        }
        open.is_partly_queued |= participants.len() > 1;
        for replica in participants.into_keys() {
            self.send_to_replica(replica, ReplicaMessage::Abort { round: round_id });
        }
        let rejection = match denial {
            Denial::RevisionLimit(index) => Rejection::RevisionLimit(index),
            Denial::OutdatedStatement(index) => Rejection::OutdatedStatement(index),
            Denial::AmbiguousStatement(index) => Rejection::AmbiguousStatement(index),
            Denial::Overloaded => Rejection::Overloaded,
            Denial::Deferred | Denial::Unsynchronized => {
                if matches!(denial, Denial::Unsynchronized) {
                    open.barrier_id = self.replicas.barrier.join_periodic_query();
                    open.min_height = None;
                }
                return drop(self.replicas.coordinator.waiting.insert(open.id, open));
            }
        };
        // Each of those rejections states that nothing is queued.
        let rejection = match rejection {
            rejection if !open.is_partly_queued => rejection,
            Rejection::Overloaded => Rejection::NotReady(OVERLOADED_OWNER_REASON),
            _ => Rejection::NotReady(PARTLY_QUEUED_REASON),
        };
        self.finish_request(open, Err(rejection));
    }

    fn advance_round(&mut self, round_id: u64, round: Round) {
        if round.participants.values().all(|it| it.has_finished(&round.open.request)) {
            return self.finish_round(round_id, round);
        }
        self.replicas.coordinator.byte_count += round.byte_count;
        self.replicas.coordinator.rounds.insert(round_id, round);
    }

    fn finish_round(&mut self, round_id: u64, mut round: Round) {
        if let Some(presentation) = round.acceptance {
            return self.finish_request(round.open, Ok(Response::Advice(presentation)));
        }
        let replies = round.participants.values().filter_map(|it| it.reply.as_ref());
        let advice_results = replies.clone().filter_map(|reply| match reply {
            &Reply::Advice(result) => Some(result),
            _ => None,
        });
        let result = match round.open.request {
            Request::SubmitPayments(_) | Request::SubmitStatements(..) => {
                return self.finish_admission(round);
            }
            Request::Synchronize => Ok(Response::Synchronized),
            Request::VoidPayments(ref id_tags) => {
                let mut states = vec![PaymentState::Pending; id_tags.len()];
                for Participant { indices, reply, .. } in round.participants.values() {
                    let Some(Reply::Voided(owned)) = reply else { continue };
                    indices.iter().zip(owned).for_each(|(&index, state)| states[index] = state.0);
                }
                Ok(Response::Voided(states))
            }
            Request::FindPayment(_) => {
                let state = replies.into_iter().find_map(|reply| match reply {
                    Reply::Found(state) => state.map(|it| it.0),
                    _ => None,
                });
                // Any other state is outdated if the owner has been replaced without knowing it.
                if state.and_then(PaymentState::get_outcome).is_none() && round.open.barrier_id == 0
                {
                    round.open.barrier_id = self.replicas.barrier.join_periodic_query();
                    round.open.min_height = None;
                    return drop(
                        self.replicas.coordinator.waiting.insert(round.open.id, round.open),
                    );
                }
                Response::from_lookup(state)
            }
            Request::FindCertificate(position) => {
                Ok(Response::FoundCertificate(replies.into_iter().find_map(|reply| {
                    let Reply::Evidence(Some(evidence)) = reply else { return None };
                    let evidence = Evidence::clone(evidence);
                    evidence
                        .assemble(&self.ledger.network, self.ledger.beacon_key()?, position)
                        .map(Box::new)
                })))
            }
            Request::FindAdvice(_) => {
                select_transaction(&Vec::from_iter(advice_results), self.replicas.config.count)
                    .map(Response::FoundAdvice)
                    .ok_or(Rejection::NotReady(NO_MAJORITY_REASON))
            }
            Request::AcceptAdvice { position, key_tag, .. } => {
                let grants = Vec::from_iter(advice_results.map(|it| match it.presentation {
                    presentation if key_tag.is_some() => presentation,
                    // The mark is from an aborted round of this request.
                    Presentation::Retried | Presentation::Unconfirmed => Presentation::First,
                    Presentation::Restored => Presentation::Repeated,
                    presentation => presentation,
                }));
                let presentation = count_grants(&grants, self.replicas.config.count);
                if presentation.is_none() && grants.contains(&Presentation::Unavailable) {
                    return self.deny_round(round_id, round, Denial::Deferred);
                }
                if let Some(Presentation::First | Presentation::Retried) = presentation {
                    round.acceptance = presentation;
                    return self.confirm_marks(round_id, round, position);
                }
                for replica in round.participants.into_keys() {
                    self.send_to_replica(replica, ReplicaMessage::Abort { round: round_id });
                }
                presentation.map(Response::Advice).ok_or(Rejection::NotReady(NO_MAJORITY_REASON))
            }
        };
        self.finish_request(round.open, result);
    }

    /// Delays the receipt until the marks of `position` are durably confirmed. After a restart, only those
    /// answer a retry before a quorum has verified the log.
    fn confirm_marks(&mut self, round_id: u64, mut round: Round, position: u64) {
        for (&replica, participant) in &mut round.participants {
            participant.reply = None;
            self.send_to_replica(replica, ReplicaMessage::Confirm { round: round_id });
            // A log replies to a read after the earlier writes are durable.
            self.send_call(replica, round_id, &round.open, Call::FindAdvice(position));
        }
        self.advance_round(round_id, round);
    }

    fn finish_admission(&mut self, Round { open, participants, early_updates, .. }: Round) {
        self.replicas.coordinator.item_count -= open.request.count_items();
        let (mut revisions, mut results) = (Vec::new(), Vec::new());
        for (owner, Participant { indices, reply, .. }) in participants {
            let Some(Reply::Admitted { revisions: selected, states, session }) = reply else {
                continue;
            };
            revisions = selected;
            // The parts of statements have one owner, and no listed indices.
            let indices = indices.into_iter().chain(0..);
            results
                .extend(indices.zip(states).map(|(index, state)| (index, owner, session, state.0)));
        }
        results.sort_by_key(|&(index, ..)| index);
        let payments = match open.request {
            Request::SubmitPayments(payments) => payments,
            Request::SubmitStatements(statements, _) => (statements.iter().zip(&revisions))
                .flat_map(|(statement, revision)| {
                    self.admitter().tag_statement(statement, revision.number)
                })
                .collect(),
            _ => unreachable!("only a submission has an admission"),
        };
        let early_updates = foldhash::HashMap::from_iter(early_updates);
        let (id_tags, states) = (payments.into_iter().zip(results))
            .map(|(payment, (_, owner, session, state))| {
                let (id_tag, mut owner, mut state) = (payment.id_tag, Some(owner), state);
                match early_updates.get(&id_tag).filter(|_| !state.satisfies(Wait::Verdict)) {
                    Some(&Progress::State(later)) => state = later,
                    Some(Progress::Returned | Progress::Conflict) => owner = None,
                    Some(Progress::Resumed(_)) | None => {}
                }
                // The id of a rejected item can belong to other content, whose clients keep waiting.
                if !state.is_rejection() {
                    self.replicas.forwarded.add_payment(
                        payment,
                        owner,
                        session,
                        state,
                        self.client_outputs,
                    );
                }
                (id_tag, state)
            })
            .unzip();
        let response = Response::Admitted(Admission { revisions, id_tags, states });
        self.client_outputs.push(ClientOutput::Response(open.id, Ok(response)));
    }

    fn finish_request(&mut self, open: OpenRequest, result: Result<Response, Rejection>) {
        self.replicas.coordinator.item_count -= open.request.count_items();
        self.client_outputs.push(ClientOutput::Response(open.id, result));
    }
}
