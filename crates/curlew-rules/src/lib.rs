//! Payments, policies and the plaintext evaluation of the audit rules.
//!
//! A member writes a [`PaymentRecord`]. [`PaymentRecord::to_payment`] validates it and hashes its
//! parties into [`ScreeningKey`]s, and [`Policy::evaluate`] gives the resulting [`Payment`] the
//! [`Outcome`] that a committee must reach on shares. A [`BalanceStatement`] travels as four such
//! transactions, and [`DailyEvaluator`] gives the verdicts of the daily rules.

mod amount;
mod currency;
mod daily;
mod date;
mod day_status;
mod exemption_list;
mod finality;
mod member;
mod member_totals;
mod normalization;
mod objects_only;
mod outcome;
mod parties;
mod payment;
mod placeholders;
mod policy;
mod reaudit;
mod record;
mod returns;
mod sanctions_match;
mod screening;
mod size_class;
mod statement;
mod statement_record;
mod text_serde;
mod uetr;
mod variants;

pub use amount::{AmountError, MAX_AMOUNT, format_amount, parse_amount, parse_balance};
pub use currency::{Currency, CurrencyError};
pub use daily::{Account, DailyEvaluator, DailyOutcome};
pub use date::{DateError, SettlementDate};
pub use day_status::{BarReason, DayStatus};
pub use exemption_list::ExemptionList;
pub use finality::Finality;
pub use member::{DirectoryError, MAX_MEMBER_COUNT, MemberDirectory, MemberId};
pub use member_totals::{CounterpartyTotal, MemberTotals, SentTotals};
pub use normalization::is_bic;
pub use objects_only::ObjectsOnly;
pub use outcome::Outcome;
pub use parties::{GUARANTEED_PARTY_COUNT, PaymentKeys};
pub use payment::{Payment, PublicTerms, TransactionKind};
pub use placeholders::{find_value_fault, is_placeholder, is_screened, is_spreadsheet_error};
pub use policy::{
    Eligibility, Exemption, LimitRow, MAX_BUCKET_SIZE, MAX_EXEMPT_KEY_COUNT, MAX_LIMIT_ROW_COUNT,
    MAX_POLICY_BYTES, MAX_SANCTIONS_KEY_COUNT, PartDifference, Policy, PolicyDifference,
    PolicyError, PolicyPart,
};
pub use reaudit::ReauditRule;
pub use record::{
    MAX_PARTY_LENGTH, MAX_PAYMENT_ID_LENGTH, PaymentError, PaymentFault, PaymentRecord,
    ValidatedFields, check_payment_id, hash_payment_id,
};
pub use returns::OriginalTraits;
pub use sanctions_match::{KeyBasis, ListedKey, SanctionsMatch};
pub use screening::{BUCKET_COUNT, KeyEncoding, MAX_SCREENING_KEY_COUNT, PartyKind, ScreeningKey};
pub use size_class::{SizeClass, UnknownSizeClass};
pub use statement::{
    BALANCE_DIGIT_OFFSETS, BALANCE_DIGIT_WEIGHTS, BalanceStatement, FiledComparison, MAX_BALANCE,
    StatementPart, combine_balance,
};
pub use statement_record::StatementRecord;
pub use uetr::{UNKNOWN_NUMBER_SUFFIX, format_uetr_id, is_uetr_id};
pub use variants::{
    EntryKind, MAX_IBAN_WORD_COUNT, NameAmbiguity, PartyKeys, contains_iban,
    derive_embedded_bic_key, derive_misread_bank_keys, derive_party_keys, derive_whole_keys,
    expand_exemption, expand_listed_identifier, expand_listed_name, find_name_ambiguity,
    find_shortened_business_name, format_person_name, has_business_term, has_valid_check_digits,
    is_common_word, is_distinctive_name, is_identifier_label, is_incomplete_name, is_initial,
    is_institution, is_patronymic, is_rounded_number, list_address_identifiers, list_address_words,
    list_declared_bics, list_embedded_identifiers, list_leading_names, may_be_person,
    parse_given_names,
};
