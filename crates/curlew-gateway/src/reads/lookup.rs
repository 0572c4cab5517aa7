//! The lookup of a payment's latest attempt.

use std::io;

use curlew_api::PaymentState;
use curlew_indexer::index::BatchRecord;
use curlew_indexer::subjects::Subject;
use curlew_messages::entry::Tag;
use curlew_messages::shards::Shard;
use curlew_rules::TransactionKind;

use super::Reader;
use crate::error::GatewayError;
use crate::submission::placeholders::explain_placeholder;
use crate::tags::TaggedPayment;

pub(crate) const FOREIGN_SHARD_REASON: &str = "another gateway process owns the payment's shard";

/// The latest attempt of a payment.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub(crate) content_tag: Tag,
    /// The state by this process's index.
    pub state: PaymentState,
    /// Its position and policy version, unless this process still pursues the payment.
    pub(crate) ordering: Option<(u64, u64)>,
    /// Whether this process made it.
    pub(crate) is_own: bool,
    /// Whether it was refused because its process had failed. Its coordinator may still resume it.
    pub(crate) is_interrupted: bool,
}

impl Attempt {
    /// Whether it was refused, and a client may have been told so.
    pub(crate) fn is_refused(&self) -> bool {
        self.state.get_refusal_reason().is_some() && !self.is_interrupted
    }

    pub(crate) fn is_ordered_before(&self, position: u64) -> bool {
        self.ordering.is_some_and(|(own_position, _)| own_position < position)
    }

    /// Whether this process made it, and no other process can have served a later state.
    pub(crate) fn is_exclusive(&self, reader: &Reader<'_>) -> bool {
        self.is_own && !reader.durability.is_unverified(self.content_tag)
    }

    /// Returns the state to serve. Another process may have served a later one.
    pub(crate) fn filter_state(&self, reader: &Reader<'_>) -> Result<PaymentState, &'static str> {
        match self.state {
            state if self.is_exclusive(reader) => Ok(state),
            PaymentState::Pending => Err("the ledger has yet to decide an earlier attempt"),
            state => (reader.get_read_view().filter_state(state))
                .or_else(|reason| reader.durability.get_queried_state(state).ok_or(reason)),
        }
    }
}

impl Reader<'_> {
    /// Returns this process's answer to a lookup, or the reason why it has none.
    pub(crate) fn look_up_payment(
        &self,
        id_tag: Tag,
    ) -> Result<Result<Option<PaymentState>, &'static str>, GatewayError> {
        let (view, attempt) = (self.get_read_view(), self.find_payment(id_tag)?);
        let is_owned = self.ledger.get_writable_shards().contains(Shard::from_id_tag(id_tag));
        Ok(match attempt.filter(|attempt| !attempt.is_interrupted) {
            Some(attempt) if attempt.state.get_outcome().is_some() => Ok(Some(attempt.state)),
            _ if self.ledger.is_replicated() && !is_owned => Err(FOREIGN_SHARD_REASON),
            Some(attempt) => attempt.filter_state(self).map(Some),
            None => view.check_absence().map(|()| None),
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
        Ok(self.find_transaction(payment.get_subject(), payment.id_tag, payment.payment.kind)?.map(
            |attempt @ Attempt { content_tag: tag, .. }| {
                let is_equal = tag == payment.content_tag
                    || payment.find_content_key(self.keys, tag).is_some();
                Attempt { content_tag: if is_equal { payment.content_tag } else { tag }, ..attempt }
            },
        ))
    }

    pub(crate) fn find_payment(&self, id_tag: Tag) -> Result<Option<Attempt>, GatewayError> {
        self.find_transaction(Subject(id_tag), id_tag, TransactionKind::Payment)
    }

    pub(crate) fn find_transaction(
        &self,
        subject: Subject,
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
        if let Some(content_tag) = self.submissions.payments.pipeline.get_content_tag(id_tag) {
            return Ok(Some(create_pending(content_tag)));
        }
        let index = self.ledger.index_writer.index();
        let Some(row) = index.get_attempt(subject, id_tag)? else {
            return Ok(None);
        };
        if self.submissions.payments.unreported_acceptances.contains_key(&row.position) {
            return Ok(Some(create_pending(row.content_tag)));
        }
        let read_state = |batch: &BatchRecord| {
            let state = explain_placeholder(row.content_tag, batch.get_state(row.position))
                .explain_refusal(|| {
                    self.ledger.calendar.check_admission(kind, row.settlement_date)
                });
            let is_interrupted = state.is_transient_refusal() && index.is_orphaned(batch)?;
            io::Result::Ok((state, is_interrupted, batch.policy_version))
        };
        let (state, is_interrupted, policy_version) =
            self.ledger.index_writer.read_batch(row.position, read_state)??;
        Ok(Some(Attempt {
            content_tag: row.content_tag,
            state,
            ordering: Some((row.position, policy_version)),
            is_own: row.session.nonce == self.ledger.nonce,
            is_interrupted,
        }))
    }
}
