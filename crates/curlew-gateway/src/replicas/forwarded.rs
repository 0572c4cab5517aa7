//! The payments that this process has answered for and that their owners have yet to finish.
//!
//! The coordinator keeps each payment until it is accepted or refused, and resumes it at the next
//! owner. So the failure of an owner interrupts no request, and loses no queued payment.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use curlew_api::{PaymentState, Wait};
use curlew_indexer::index::BatchRecord;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{ReplicaId, Shard};
use curlew_rules::TransactionKind;
use foldhash::HashMap;

use super::ReplicaContext;
use super::message::{MAX_PAYMENT_BYTES, Progress, ReplicaMessage, WirePayment};
use crate::error::GatewayError;
use crate::requests::ClientOutput;
use crate::tags::TaggedPayment;

struct PendingPayment {
    payment: Box<TaggedPayment>,
    /// The replica that pursues it.
    owner: Option<ReplicaId>,
    /// The latest session that has admitted or resumed it.
    session: u64,
    /// The length of its encoding while `owner` has yet to answer its resumption, and otherwise 0.
    unanswered_bytes: usize,
}

#[derive(Default)]
pub(super) struct ForwardedPayments {
    /// By id tag, each undecided payment.
    pending: HashMap<Tag, PendingPayment>,
    /// Whether one of `pending` may have no replica.
    has_unassigned_payment: bool,
    /// By id tag, the position of each accepted payment that lacks its verdicts.
    accepted: HashMap<Tag, u64>,
}

impl ForwardedPayments {
    pub(super) fn count_pending(&self) -> usize {
        self.pending.len()
    }

    /// Whether one of the payments with `id_tags` has yet to be sent to its next owner.
    pub(super) fn awaits_resumption(&self, mut id_tags: impl Iterator<Item = Tag>) -> bool {
        self.has_unassigned_payment
            && id_tags.any(|it| self.pending.get(&it).is_some_and(|it| it.owner.is_none()))
    }

    pub(super) fn list_id_tags(&self) -> Vec<Tag> {
        self.pending.keys().chain(self.accepted.keys()).copied().collect()
    }

    /// Follows `payment`, which `owner` has admitted in `session` and `state`.
    pub(super) fn add_payment(
        &mut self,
        mut payment: TaggedPayment,
        owner: Option<ReplicaId>,
        session: u64,
        state: PaymentState,
        outputs: &mut Vec<ClientOutput>,
    ) {
        let TaggedPayment { id_tag, content_tag, .. } = payment;
        if let Entry::Occupied(earlier) = self.pending.entry(id_tag)
            && !earlier.get().payment.matches_content_tag(content_tag)
        {
            earlier.remove();
            outputs.push(ClientOutput::Interrupted(vec![id_tag]));
        }
        match state.get_position() {
            _ if state.satisfies(Wait::Verdict) => {}
            Some(position) => drop(self.accepted.insert(id_tag, position)),
            None => {
                self.has_unassigned_payment |= owner.is_none();
                if let Some(PendingPayment { payment: earlier, .. }) = self.pending.get(&id_tag) {
                    let as_of = payment.as_of.max(earlier.as_of);
                    // The next owner could not resume a mere repetition.
                    if payment.is_repetition_only {
                        payment.clone_from(earlier);
                    }
                    payment.as_of = as_of;
                }
                let payment = Box::new(payment);
                self.pending.insert(
                    id_tag,
                    PendingPayment { payment, owner, session, unanswered_bytes: 0 },
                );
            }
        }
    }

    /// Marks for resumption the payments for whose shard and replica `is_selected` holds.
    pub(super) fn unassign_payments(&mut self, is_selected: impl Fn(Shard, ReplicaId) -> bool) {
        for PendingPayment { payment, owner, .. } in self.pending.values_mut() {
            let is_taken = owner.take_if(|it| is_selected(payment.get_shard(), *it)).is_some();
            self.has_unassigned_payment |= is_taken;
        }
    }

    /// Passes the `updates` of `sender` on to the clients. Those of a former owner are ignored: its
    /// refusal could be that of an earlier submission.
    pub(super) fn apply_updates(
        &mut self,
        sender: ReplicaId,
        updates: Vec<(Tag, Progress)>,
        outputs: &mut Vec<ClientOutput>,
    ) {
        let (mut states, mut conflicts) = (Vec::with_capacity(updates.len()), Vec::new());
        for (id_tag, progress) in updates {
            let pending = match self.pending.entry(id_tag) {
                Entry::Occupied(mut entry) if entry.get().owner == Some(sender) => {
                    entry.get_mut().unanswered_bytes = 0;
                    Some(entry)
                }
                _ => None,
            };
            match (progress, pending) {
                (Progress::State(PaymentState::Pending), _) => {}
                (Progress::State(state), pending) => {
                    let mut is_awaited = pending.map(|entry| entry.remove()).is_some();
                    match state.get_position() {
                        Some(_) if state.satisfies(Wait::Verdict) => {
                            is_awaited |= self.accepted.remove(&id_tag).is_some();
                        }
                        Some(position) if is_awaited => {
                            self.accepted.insert(id_tag, position);
                        }
                        _ => {}
                    }
                    states.extend(is_awaited.then_some((id_tag, state)));
                }
                (Progress::Returned, Some(entry)) => {
                    (entry.into_mut().owner, self.has_unassigned_payment) = (None, true);
                }
                (Progress::Resumed(session), Some(entry)) => entry.into_mut().session = session,
                (Progress::Conflict, Some(entry)) => conflicts.push(entry.remove_entry().0),
                (_, None) => {}
            }
        }
        outputs.extend((!states.is_empty()).then_some(ClientOutput::Updates(states)));
        outputs.extend((!conflicts.is_empty()).then_some(ClientOutput::Interrupted(conflicts)));
    }
}

impl ReplicaContext<'_> {
    /// Sends the payments that no replica pursues to the owners of their shards. An owner has about
    /// [`MAX_PAYMENT_BYTES`] of them unanswered, and gets the others at later ticks.
    pub(super) fn resume_unassigned_payments(&mut self) {
        if !self.replicas.forwarded.has_unassigned_payment {
            return;
        }
        let mut forwarded = std::mem::take(&mut self.replicas.forwarded);
        forwarded.has_unassigned_payment = false;
        let (mut byte_counts, mut unassigned) = (BTreeMap::<_, usize>::new(), Vec::new());
        for pending in forwarded.pending.values_mut() {
            match pending.owner {
                Some(owner) => *byte_counts.entry(owner).or_default() += pending.unanswered_bytes,
                None => unassigned.push(pending),
            }
        }
        // The order of a hash map would make a simulation irreproducible.
        unassigned.sort_by_cached_key(|it| it.payment.id_tag);
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for PendingPayment { payment, owner, session, unanswered_bytes } in unassigned {
            // The parts of statements continue all together, and have no screening keys.
            let is_part = payment.payment.kind != TransactionKind::Payment;
            *owner = self
                .find_reachable_owner(payment.get_shard())
                .filter(|&it| is_part || *byte_counts.entry(it).or_default() < MAX_PAYMENT_BYTES);
            let Some(owner) = *owner else {
                forwarded.has_unassigned_payment = true;
                continue;
            };
            let (copy, byte_count) = WirePayment::copy_and_measure(payment);
            *unanswered_bytes = byte_count;
            *byte_counts.entry(owner).or_default() += byte_count;
            lists.entry(owner).or_default().push((copy, *session));
        }
        self.replicas.forwarded = forwarded;
        for (owner, payments) in lists {
            self.send_to_replica(owner, ReplicaMessage::Resume(payments));
        }
    }

    /// Publishes the verdicts that the ledger has recorded for accepted payments. Their owner usually
    /// sends them earlier, but may have failed.
    pub(super) fn publish_recorded_verdicts(&mut self) -> Result<(), GatewayError> {
        let accepted = &mut self.replicas.forwarded.accepted;
        let (mut batch, mut updates) = (None, Vec::new());
        for (position, id_tag) in BTreeMap::from_iter(accepted.iter().map(|it| (*it.1, *it.0))) {
            batch = match batch.filter(|it: &BatchRecord| it.positions().contains(&position)) {
                None => self.ledger.index_writer.index().get_batch(position)?,
                batch => batch,
            };
            let Some(state) = batch.as_ref().map(|it| it.get_state(position)) else { break };
            if state.satisfies(Wait::Verdict) {
                accepted.remove(&id_tag);
                updates.push((id_tag, state));
            }
        }
        self.client_outputs.extend((!updates.is_empty()).then_some(ClientOutput::Updates(updates)));
        Ok(())
    }
}
