//! The admission of a member's payments, the lookup of their states, and the changes to publish.

use curlew_api::{PaymentState, RefusalReason};
use curlew_indexer::Change;
use curlew_messages::entry::{Tag, TransactionRecord};
use curlew_messages::maintenance::day::{BarReason, Calendar};
use curlew_rules::TransactionKind;
use foldhash::{HashMap, HashMapExt};

use crate::own_batch::OwnBatch;
use crate::pipeline::{MAX_PENDING_COUNT, Pipeline};
use crate::tags::TaggedPayment;
use crate::{Gateway, GatewayError, GatewayStatistics};

/// The reason that none of a request's payments is admitted.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The gateway is not ready, for this reason.
    NotReady(&'static str),
    /// The payment at this index reuses a payment id with other content.
    Conflict(usize),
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
    /// Payments of earlier sessions whose verdicts a client waits for, by position.
    pub(crate) watched: HashMap<u64, Tag>,
    pub(crate) updates: Vec<(Tag, PaymentState)>,
    pub(crate) statistics: GatewayStatistics,
}

impl Payments {
    /// Handles changed transactions; `own_batch` is present if this session dealt them.
    pub(crate) fn apply_change(
        &mut self,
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
            let state = record.get_state(position);
            let state = state.explain_refusal(|| {
                self.calendar.check_admission(terms.kind, terms.settlement_date)
            });
            match state {
                PaymentState::Accepted { outcome: None, .. } => {
                    self.statistics.accepted_count += 1;
                    self.pipeline.remove_payment(id_tag);
                }
                PaymentState::Accepted { .. } => self.statistics.verdict_count += 1,
                PaymentState::WrittenOff { .. } | PaymentState::VerdictUnknown { .. } => {}
                PaymentState::Refused(reason) if !reason.is_transient() => {
                    self.statistics.refused_count += 1;
                    self.pipeline.remove_payment(id_tag);
                }
                PaymentState::Pending | PaymentState::Refused(_) => {
                    self.statistics.refused_count += 1;
                    if self.pipeline.retry_payment(id_tag) {
                        continue;
                    }
                }
            }
            self.updates.push((id_tag, state));
        }
    }
}

impl Gateway {
    /// Admits all of `payments` or none, and returns their states. A payment that is already known
    /// keeps its state, except that a refused one starts again. Any other is refused at once if its
    /// date does not admit it. Later states come from
    /// [`Self::poll_updates`].
    pub fn submit_payments(
        &mut self,
        now_ms: u64,
        payments: Vec<TaggedPayment>,
    ) -> Result<Result<Vec<PaymentState>, Rejection>, GatewayError> {
        let policy = match self.check_readiness(now_ms) {
            Ok(loaded) => loaded.compiled.policy(),
            Err(reason) => return Ok(Err(Rejection::NotReady(reason))),
        };
        let recovery = self.get_recovery();
        let mut states = Vec::with_capacity(payments.len());
        let mut new_contents = HashMap::with_capacity(payments.len());
        for (index, payment) in payments.iter().enumerate() {
            // A permanent refusal frees the payment id for other content.
            let known = self.find_attempt(payment)?.filter(|(_, state)| {
                state.get_refusal_reason().is_none_or(RefusalReason::is_transient)
            });
            let (kind, date) = (payment.payment.kind, payment.payment.settlement_date);
            let admission = self.payments.calendar.check_admission(kind, date).and_then(|()| {
                policy.check_eligibility(&payment.payment).or(Err(BarReason::MemberNotEligible))
            });
            let (content_tag, state) = match (known, admission) {
                (Some(known), _) if !known.1.is_transient_refusal() => known,
                (_, Err(reason)) => (payment.content_tag, PaymentState::Refused(reason.into())),
                (refused, Ok(())) => {
                    let content_tag = refused.map_or(payment.content_tag, |(known, _)| known);
                    (
                        *new_contents.entry(payment.id_tag).or_insert(content_tag),
                        PaymentState::Pending,
                    )
                }
            };
            if content_tag != payment.content_tag {
                return Ok(Err(Rejection::Conflict(index)));
            }
            if payment.payment.kind == TransactionKind::Payment
                && let Err(reason) = recovery.filter_state(state)
            {
                return Ok(Err(Rejection::NotReady(reason)));
            }
            if self.pending_count() + new_contents.len() > MAX_PENDING_COUNT {
                return Ok(Err(Rejection::Overloaded));
            }
            states.push(state);
        }
        for (payment, &state) in payments.into_iter().zip(&states) {
            if state == PaymentState::Pending && new_contents.remove(&payment.id_tag).is_some() {
                self.payments.pipeline.add_payment(now_ms, payment);
            } else if let PaymentState::Accepted { position, outcome: None, .. } = state
                && self.find_own_batch(position).is_none()
            {
                self.payments.watched.insert(position, payment.id_tag);
            }
        }
        let filter_state = |state| recovery.filter_state(state).unwrap_or(state);
        Ok(Ok(states.into_iter().map(filter_state).collect()))
    }

    /// Like [`Self::find_payment`], but an attempt with the content of `payment` has the content tag
    /// of `payment`, even if it was made under a former key.
    pub(crate) fn find_attempt(
        &self,
        payment: &TaggedPayment,
    ) -> Result<Option<(Tag, PaymentState)>, GatewayError> {
        Ok(self.find_payment(payment.id_tag)?.map(|(tag, state)| {
            let is_equal =
                tag == payment.content_tag || payment.find_content_key(&self.keys, tag).is_some();
            (if is_equal { payment.content_tag } else { tag }, state)
        }))
    }

    /// Returns the content tag and the state of the payment with `id_tag`. It may be served only
    /// if [`Self::get_recovery`] allows that.
    pub fn find_payment(&self, id_tag: Tag) -> Result<Option<(Tag, PaymentState)>, GatewayError> {
        if let Some(content_tag) = self.payments.pipeline.get_content_tag(id_tag) {
            return Ok(Some((content_tag, PaymentState::Pending)));
        }
        let Some(row) = self.index_writer.index().get_payment(id_tag)? else { return Ok(None) };
        let state = self.index_writer.get_state(row.position)?;
        Ok(Some((
            row.content_tag,
            state.explain_refusal(|| {
                self.payments
                    .calendar
                    .check_admission(TransactionKind::Payment, row.settlement_date)
            }),
        )))
    }
}
