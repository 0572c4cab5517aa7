//! A payment as text, and its validation.

use std::fmt;

use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::amount::parse_payment_amount;
use crate::{
    AmountError, Currency, CurrencyError, DateError, GUARANTEED_PARTY_COUNT,
    MAX_SCREENING_KEY_COUNT, MemberDirectory, PartyKind, Payment, PaymentKeys, SettlementDate,
    SizeClass, TransactionKind, is_placeholder, is_spreadsheet_error,
};

/// The most characters in a `payment_id`.
pub const MAX_PAYMENT_ID_LENGTH: usize = 128;

/// The most characters in an identifier or name of a payment.
pub const MAX_PARTY_LENGTH: usize = 512;

/// The most values in the lists of a payment, and the most bytes in them. They bound the work for one payment.
const MAX_LIST_VALUE_COUNT: usize = 4096;
const MAX_LIST_BYTES: usize = 64 << 10;

/// A payment as a member writes it. Every party that it names is screened.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PaymentRecord {
    /// Case-sensitive text of up to 128 characters, unique for the sending member.
    pub payment_id: String,
    /// The name of the sending member.
    pub member: String,
    /// The name of the receiving member.
    pub counterparty: String,
    /// The debtor's LEI, BIC, IBAN or other identifier. May be empty if `debtor_name` is given.
    #[serde(default)]
    pub debtor: String,
    /// The creditor's identifier. May be empty if `creditor_name` is given.
    #[serde(default)]
    pub creditor: String,
    /// A positive decimal in major units, such as `1250.00`.
    pub amount: String,
    /// An ISO 4217 alphabetic code.
    pub currency: String,
    /// A date as `YYYY-MM-DD`.
    pub settlement_date: String,
    /// The debtor's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub debtor_name: Option<String>,
    /// The creditor's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creditor_name: Option<String>,
    /// The identifier of the debtor's bank.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub debtor_agent: Option<String>,
    /// The identifier of the creditor's bank.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creditor_agent: Option<String>,
    /// The identifiers of further parties, agents and accounts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_identifiers: Vec<String>,
    /// The names of further parties and agents.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_names: Vec<String>,
    /// Address lines that may hold a name. They are screened as names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub address_lines: Vec<String>,
    /// Words of other address lines. They are screened only for a BIC or another identifier, and do not
    /// count toward the size class.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub address_words: Vec<String>,
    /// Whole address lines that are no party's name, and contact details. They are screened like any value, and only their
    /// numbers count toward the size class. An advice needs them. Two payments with one `payment_id` conflict if both have
    /// such lines, and those differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_address_lines: Vec<String>,
    /// The references of the ISO 20022 transaction that the payment was read from. They are not
    /// screened. Two payments with one `payment_id` conflict if both have references, and those differ.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub message_references: String,
    /// How earlier releases read the payment's file, as `curlew validate` prints it. The gateway recognizes their
    /// payment by it. It is neither screened nor part of the content.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub former_fields: String,
    /// Makes the payment a return: the `payment_id` under which `counterparty` sent the payment that is
    /// returned. It is part of the content, and only the advice shows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_payment_id: Option<String>,
    /// Submits the payment even if its parties need a larger size class than its member's. Everyone then
    /// sees that class, which can reveal the receiver. The flag is no part of the content.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_larger_size_class: bool,
}

/// The fields of a valid [`PaymentRecord`] that need no [`MemberDirectory`].
#[derive(Clone, PartialEq, Eq)]
pub struct ValidatedFields {
    /// In minor units.
    pub amount: u64,
    /// The currency of `amount`.
    pub currency: Currency,
    /// The day on which the payment settles.
    pub settlement_date: SettlementDate,
    /// The distinct keys of the parties.
    pub screening_keys: PaymentKeys,
}

/// A payment is invalid. The message starts with the field and holds no amount, party or member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {fault}")]
pub struct PaymentError {
    field: &'static str,
    fault: PaymentFault,
}

/// What is wrong with a field of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentFault {
    /// A required field is empty.
    #[error("is empty")]
    Empty,
    /// The field exceeds its maximum length.
    #[error("is longer than {0} characters")]
    TooLong(usize),
    /// The payment id could not be printed on one line.
    #[error("contains a control character")]
    ControlCharacter,
    /// The reader of a payments file would remove characters of the payment id.
    #[error("starts or ends with whitespace, or starts with the apostrophe that escapes a formula")]
    PaddedId,
    /// The reader of a payments file would remove the first character of the payment id.
    #[error("starts with a byte order mark (U+FEFF), expected the id without it")]
    MarkedId,
    /// An export has written the payment id for an absent value, so it may stand for several payments.
    #[error("is a spreadsheet's error value or a placeholder, expected an id that is unique")]
    PlaceholderId,
    /// The member is not in the directory or policy.
    #[error("is not a member of the network")]
    UnknownMember,
    /// The member is outside its [`Eligibility`](crate::Eligibility).
    #[error("has been removed from the network, or the settlement date is outside its membership")]
    IneligibleMember,
    /// The debtor or creditor is not named.
    #[error("has no letter or digit, and the party has no name either")]
    MissingParty,
    /// The debtor or creditor has only text such as `N/A`.
    #[error("is empty or a placeholder for an absent value, and the party has no name either")]
    Placeholder,
    /// A formula failed to produce the party.
    #[error("is a spreadsheet's error value, expected an identifier or a name")]
    SpreadsheetError,
    /// A number lost digits, so it cannot match a listed one.
    #[error("is in scientific notation, which drops digits, expected the whole identifier")]
    RoundedNumber,
    /// A file was saved in a code page that lacks the party's letters.
    #[error(
        "has `??`, as if its file was saved without its letters, expected the party; save the file as UTF-8"
    )]
    LostCharacters,
    /// The parties do not fit in the largest size class.
    #[error(
        "the payment's parties need more than {MAX_SCREENING_KEY_COUNT} screening keys, expected at most {GUARANTEED_PARTY_COUNT} identifiers and names, or fewer if they have both digits and punctuation"
    )]
    TooManyParties,
    /// The lists of the payment are too long to screen.
    #[error(
        "the payment's lists of parties and addresses have over {MAX_LIST_VALUE_COUNT} values or {MAX_LIST_BYTES} bytes"
    )]
    ListsTooLong,
    /// The parties do not fit in the size class of the member's payments.
    #[error(
        "the payment's parties need size class {required}, expected at most the member's {actual}; set size_class = {required} in the gateway's configuration, which pads all of the member's payments, or set allow_larger_size_class on this payment (curlew submit --allow-larger-size-class), which shows everyone its class and can reveal its receiver",
        required = .required_class.key_count(),
        actual = .size_class.key_count()
    )]
    SizeClassExceeded {
        /// The class of the member's payments.
        size_class: SizeClass,
        /// The smallest class that holds the payment's keys.
        required_class: SizeClass,
    },
    /// Two different screening keys have one fingerprint, which the proof cannot represent.
    #[error("two of the payment's parties have screening keys with the same 61-bit fingerprint")]
    FingerprintCollision,
    /// The policy has no limit row in the currency.
    #[error("the policy has no limits for {0}")]
    CurrencyWithoutLimits(Currency),
    /// The amount is invalid.
    #[error(transparent)]
    Amount(#[from] AmountError),
    /// The currency is invalid.
    #[error(transparent)]
    Currency(#[from] CurrencyError),
    /// The date is invalid.
    #[error(transparent)]
    Date(#[from] DateError),
}

impl PaymentError {
    /// Attributes `fault` to `field`.
    pub fn new(field: &'static str, fault: impl Into<PaymentFault>) -> Self {
        Self { field, fault: fault.into() }
    }

    /// The name of the invalid field of [`PaymentRecord`].
    pub fn field(&self) -> &'static str {
        self.field
    }

    /// What is wrong with the field.
    pub fn fault(&self) -> PaymentFault {
        self.fault
    }
}

impl PaymentRecord {
    /// Validates the record and resolves its members in `directory`.
    pub fn to_payment(&self, directory: &MemberDirectory) -> Result<Payment, PaymentError> {
        let ValidatedFields { amount, currency, settlement_date, screening_keys } =
            self.parse_fields()?;
        let get_member = |field, name| {
            directory.get_id(name).ok_or(PaymentError::new(field, PaymentFault::UnknownMember))
        };
        let member = get_member("member", &self.member)?;
        let counterparty = get_member("counterparty", &self.counterparty)?;
        let kind = TransactionKind::Payment;
        Ok(Payment {
            kind,
            member,
            counterparty,
            amount,
            currency,
            settlement_date,
            screening_keys,
            id_digest: Some(hash_payment_id(&self.payment_id)),
            size_class: SizeClass::Two,
        })
    }

    /// Checks everything that a new payment must satisfy, except that the members exist.
    pub fn validate(&self) -> Result<ValidatedFields, PaymentError> {
        let fields = self.parse_fields()?;
        self.check_placeholders()?;
        // Only the gateway knows whether the likely candidates count yet.
        fields.screening_keys.check_required_capacity()?;
        Ok(fields)
    }

    /// Checks what every accepted payment satisfies, except that the members exist.
    pub fn parse_fields(&self) -> Result<ValidatedFields, PaymentError> {
        let (amount, currency, settlement_date) = self.parse_terms()?;
        let mut screening_keys = self.derive_screening_keys()?;
        if let Some(original_id) = self.parse_original_id()? {
            screening_keys.bind_original_id(original_id);
        }
        Ok(ValidatedFields { amount, currency, settlement_date, screening_keys })
    }

    /// Returns the error of [`Self::parse_fields`]. It derives no screening key for an ordinary payment.
    pub fn check_fields(&self) -> Result<(), PaymentError> {
        self.parse_terms()?;
        if !self.has_ordinary_parties() {
            self.derive_screening_keys()?;
        }
        self.parse_original_id().map(drop)
    }

    fn parse_original_id(&self) -> Result<Option<&str>, PaymentError> {
        let id = self.original_payment_id.as_deref();
        let result = id.map_or(Ok(()), check_payment_id);
        result.map(|()| id).map_err(|error| PaymentError::new("original_payment_id", error.fault))
    }

    /// Checks the fields other than the parties and `original_payment_id`, and returns the amount in minor units.
    fn parse_terms(&self) -> Result<(u64, Currency, SettlementDate), PaymentError> {
        for (field, text) in [
            ("payment_id", &self.payment_id),
            ("member", &self.member),
            ("counterparty", &self.counterparty),
            ("amount", &self.amount),
            ("currency", &self.currency),
            ("settlement_date", &self.settlement_date),
        ] {
            if text.trim_start().is_empty() {
                return Err(PaymentError::new(field, PaymentFault::Empty));
            }
        }
        check_id_syntax(&self.payment_id)?;
        check_length("message_references", &self.message_references, MAX_PARTY_LENGTH)?;
        let currency = (self.currency.parse::<Currency>())
            .map_err(|error| PaymentError::new("currency", error))?;
        let amount = parse_payment_amount(&self.amount, currency)
            .map_err(|error| PaymentError::new("amount", error))?;
        let settlement_date = (self.settlement_date.parse::<SettlementDate>())
            .map_err(|error| PaymentError::new("settlement_date", error))?;
        self.check_list_sizes()?;
        Ok((amount, currency, settlement_date))
    }

    fn check_list_sizes(&self) -> Result<(), PaymentError> {
        let (mut value_count, mut byte_count) = (0, 0);
        for (field, values) in [
            ("other_identifiers", &self.other_identifiers),
            ("other_names", &self.other_names),
            ("address_lines", &self.address_lines),
            ("address_words", &self.address_words),
            ("other_address_lines", &self.other_address_lines),
        ] {
            value_count += values.len();
            // A longer value has an error of its own.
            byte_count += values.iter().map(|it| it.len().min(4 * MAX_PARTY_LENGTH)).sum::<usize>();
            if value_count > MAX_LIST_VALUE_COUNT || byte_count > MAX_LIST_BYTES {
                return Err(PaymentError::new(field, PaymentFault::ListsTooLong));
            }
        }
        Ok(())
    }

    /// Returns the field, kind and text of every party field that is present, in key order.
    pub fn iter_parties(&self) -> impl Iterator<Item = (&'static str, PartyKind, &str)> {
        use PartyKind::{Identifier, Name};
        let single_fields = [
            ("debtor", Identifier, Some(&self.debtor)),
            ("debtor_name", Name, self.debtor_name.as_ref()),
            ("debtor_agent", Identifier, self.debtor_agent.as_ref()),
            ("creditor", Identifier, Some(&self.creditor)),
            ("creditor_name", Name, self.creditor_name.as_ref()),
            ("creditor_agent", Identifier, self.creditor_agent.as_ref()),
        ];
        (single_fields.into_iter())
            .filter_map(|(field, kind, text)| Some((field, kind, text?.as_str())))
            .chain(self.other_identifiers.iter().map(|id| ("other_identifiers", Identifier, &**id)))
            .chain(self.other_names.iter().map(|name| ("other_names", Name, &**name)))
    }
}

/// Returns the [`Payment::id_digest`] of `payment_id`.
pub fn hash_payment_id(payment_id: &str) -> Digest {
    Digest::compute("payment/id", payment_id)
}

/// Checks that a new payment can have `payment_id`.
pub fn check_payment_id(payment_id: &str) -> Result<(), PaymentError> {
    if payment_id.trim_start().is_empty() {
        return Err(PaymentError::new("payment_id", PaymentFault::Empty));
    }
    check_id_syntax(payment_id).and(check_id_padding(payment_id))
}

fn check_id_syntax(payment_id: &str) -> Result<(), PaymentError> {
    check_length("payment_id", payment_id, MAX_PAYMENT_ID_LENGTH)?;
    match payment_id.contains(char::is_control) {
        true => Err(PaymentError::new("payment_id", PaymentFault::ControlCharacter)),
        false => Ok(()),
    }
}

/// Refuses an `id` that an earlier payment may have, and no new one may.
pub(crate) fn check_new_id(id: &str) -> Result<(), PaymentError> {
    check_id_padding(id)?;
    let fault = if id.starts_with('\u{feff}') {
        PaymentFault::MarkedId
    } else if is_spreadsheet_error(id) || (is_placeholder(id) && id.contains(char::is_alphabetic)) {
        PaymentFault::PlaceholderId
    } else {
        return Ok(());
    };
    Err(PaymentError::new("payment_id", fault))
}

/// Refuses an `id` that would be another id in a file.
fn check_id_padding(id: &str) -> Result<(), PaymentError> {
    let is_escaped =
        id.starts_with('\'') && id.trim_start_matches('\'').starts_with(['=', '+', '-', '@']);
    match id.trim() != id || is_escaped {
        true => Err(PaymentError::new("payment_id", PaymentFault::PaddedId)),
        false => Ok(()),
    }
}

pub(crate) fn check_length(
    field: &'static str,
    text: &str,
    max_length: usize,
) -> Result<(), PaymentError> {
    if text.len() > max_length && text.chars().count() > max_length {
        return Err(PaymentError::new(field, PaymentFault::TooLong(max_length)));
    }
    Ok(())
}

impl fmt::Debug for PaymentRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PaymentRecord").finish_non_exhaustive()
    }
}
