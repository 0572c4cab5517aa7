//! Records that give a ledger position to an answer that has no transaction.
//!
//! A placeholder commits to nothing, and no share of it is dealt. The ledger bars it, for its date or
//! for its currency.

use std::fmt::Debug;

use curlew_api::{PaymentState, RefusalReason};
use curlew_crypto::Digest;
use curlew_messages::entry::TransactionRecord;
use curlew_messages::shards::Shard;
use curlew_rules::{
    Currency, Payment, PaymentKeys, PublicTerms, SettlementDate, SizeClass, TransactionKind,
};

use crate::payments::FOREIGN_SHARD_REASON;
use crate::{Gateway, MAX_PENDING_COUNT, Rejection, TaggedPayment};

/// The ISO 4217 code for "no currency". It has no minor units.
const CURRENCY: Currency = Currency(*b"XXX");
/// The settlement date of a placeholder that only takes a position.
pub(crate) const NO_PAYMENT_DATE: SettlementDate = SettlementDate(0);

/// Returns the placeholder of a payment that the policy does not permit.
pub(crate) fn create_placeholder(tagged: &TaggedPayment) -> TransactionRecord {
    let &TaggedPayment {
        id_tag, content_tag, payment: Payment { kind, settlement_date, .. }, ..
    } = tagged;
    let terms =
        PublicTerms { kind, currency: CURRENCY, settlement_date, size_class: SizeClass::Two };
    TransactionRecord { id_tag, content_tag, terms, commitment: Digest([0; _]) }
}

/// Returns the state of an own transaction that has `state` on the ledger. The API rejects a currency
/// without minor units, so only a placeholder is barred for one.
pub(crate) fn explain_placeholder(state: PaymentState) -> PaymentState {
    match state.get_refusal_reason() {
        Some(RefusalReason::UnknownCurrency) => PaymentState::Refused(RefusalReason::PolicyChanged),
        _ => state,
    }
}

impl Gateway {
    /// Has the ledger assign [`Self::next_position`], and returns the rejection of a request for statements
    /// that waits for that.
    pub(crate) fn request_position(&mut self, now_ms: u64) -> Rejection {
        let placeholder = (!self.payments.pipeline.has_unordered_payments())
            .then(|| self.tag_placeholder((self.nonce.0, self.next_position())));
        self.order_placeholders(now_ms, Vec::from_iter(placeholder))
    }

    /// Queues `placeholders`, and returns the rejection of a request for statements that waits for them.
    pub(crate) fn order_placeholders(
        &mut self,
        now_ms: u64,
        placeholders: Vec<TaggedPayment>,
    ) -> Rejection {
        if let Err(reason) = self.check_admission(now_ms) {
            return Rejection::NotReady(reason);
        } else if !self.get_writable_shards().contains(Shard::STATEMENTS) {
            return Rejection::NotReady(FOREIGN_SHARD_REASON);
        } else if self.pending_count() + placeholders.len() > MAX_PENDING_COUNT {
            return Rejection::Overloaded;
        }
        for placeholder in placeholders {
            if self.payments.pipeline.get_content_tag(placeholder.id_tag).is_none() {
                self.payments.pipeline.add_payment(now_ms, placeholder);
            }
        }
        Rejection::PositionPending
    }

    /// Returns a placeholder in the shard of the statements. Its tags are a PRF of `name`.
    pub(crate) fn tag_placeholder(&self, name: impl Debug) -> TaggedPayment {
        let payment = Payment {
            kind: TransactionKind::Payment,
            member: self.member,
            counterparty: self.member,
            amount: 0,
            currency: CURRENCY,
            settlement_date: NO_PAYMENT_DATE,
            screening_keys: PaymentKeys::default(),
            id_digest: None,
        };
        let tag_payment = |counter: u64| {
            // No valid payment id has a control character.
            let payment_id = format!("\0{name:?}\0{counter}");
            TaggedPayment::new(&self.network, &self.keys, &payment_id, payment.clone())
        };
        ((0..).map(tag_payment))
            .find(|it| it.get_shard() == Shard::STATEMENTS)
            .expect("the range is unbounded")
    }
}
