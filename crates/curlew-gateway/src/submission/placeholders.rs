//! Records that give a ledger position to an answer that has no transaction.
//!
//! A placeholder commits to nothing, and no share of it is dealt. The ledger bars it, for its date or
//! for its currency.

use curlew_api::{PaymentState, RefusalReason};
use curlew_crypto::Digest;
use curlew_messages::entry::{Tag, TransactionRecord};
use curlew_messages::void::TOMBSTONE_TAG;
use curlew_rules::{
    Currency, MemberId, Payment, PaymentKeys, PublicTerms, SettlementDate, SizeClass,
    TransactionKind,
};

use crate::tags::TaggedPayment;

/// The ISO 4217 code for "no currency". It has no minor units.
pub(crate) const CURRENCY: Currency = Currency(*b"XXX");
/// The settlement date of a placeholder that only takes a position.
pub(crate) const NO_PAYMENT_DATE: SettlementDate = SettlementDate(0);

/// Returns the content of a placeholder that stands for no payment of `member`.
pub(crate) fn create_empty_payment(member: MemberId) -> Payment {
    Payment {
        kind: TransactionKind::Payment,
        member,
        counterparty: member,
        amount: 0,
        currency: CURRENCY,
        settlement_date: NO_PAYMENT_DATE,
        screening_keys: PaymentKeys::default(),
        id_digest: None,
        size_class: SizeClass::Two,
    }
}

/// Returns the payment whose placeholder ends the attempts of `id_tag`.
pub(crate) fn create_tombstone(member: MemberId, id_tag: Tag) -> TaggedPayment {
    TaggedPayment {
        id_tag,
        content_tag: TOMBSTONE_TAG,
        base_content_tag: TOMBSTONE_TAG,
        payment: create_empty_payment(member),
        as_of: 0,
        is_repetition_only: false,
    }
}

/// Returns the placeholder of a payment that the policy does not permit.
pub(crate) fn create_placeholder(tagged: &TaggedPayment) -> TransactionRecord {
    let &TaggedPayment {
        id_tag, content_tag, payment: Payment { kind, settlement_date, .. }, ..
    } = tagged;
    let terms =
        PublicTerms { kind, currency: CURRENCY, settlement_date, size_class: SizeClass::Two };
    TransactionRecord { id_tag, content_tag, terms, commitment: Digest([0; _]) }
}

/// Returns the state of an own transaction that has `content_tag`, and `state` on the ledger. The API rejects a currency
/// without minor units, so only a placeholder is barred for one.
pub(crate) fn explain_placeholder(content_tag: Tag, state: PaymentState) -> PaymentState {
    match state.get_refusal_reason() {
        Some(_) if content_tag == TOMBSTONE_TAG => PaymentState::Refused(RefusalReason::Voided),
        Some(RefusalReason::UnknownCurrency) => PaymentState::Refused(RefusalReason::PolicyChanged),
        _ => state,
    }
}
