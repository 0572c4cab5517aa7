//! Records that give a ledger position to an answer that has no transaction.
//!
//! A placeholder commits to nothing, and no share of it is dealt. The ledger bars it, for its date or
//! for its currency.

use curlew_api::{PaymentState, RefusalReason};
use curlew_crypto::Digest;
use curlew_messages::entry::TransactionRecord;
use curlew_rules::{Currency, Payment, PublicTerms, SettlementDate, SizeClass};

use crate::tags::TaggedPayment;

/// The ISO 4217 code for "no currency". It has no minor units.
pub(crate) const CURRENCY: Currency = Currency(*b"XXX");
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
