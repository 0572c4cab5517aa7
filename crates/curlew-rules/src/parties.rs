//! The screening keys of all parties of a payment.

use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;
use curlew_crypto::{Digest, Hasher};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::record::check_length;
use crate::{
    MAX_PARTY_LENGTH, MAX_SCREENING_KEY_COUNT, PartyKeys, PartyKind, PaymentError, PaymentFault,
    PaymentRecord, ScreeningKey, derive_party_keys, is_rounded_number,
};

/// A payment with this many identifiers and names of up to 2 keys each fits in the largest size class.
pub const GUARANTEED_PARTY_COUNT: usize = 24;

/// What programs and messages write for an absent value, without spaces and punctuation.
const PLACEHOLDERS: [&str; 11] = [
    "NA",
    "NAN",
    "NIL",
    "NONE",
    "NOTAVAILABLE",
    "NOTPROVIDED",
    "NULL",
    "OBJECTOBJECT",
    "TBD",
    "UNDEFINED",
    "UNKNOWN",
];

/// What spreadsheets write after `#` for a missing value. Their other errors end in `!` or `?`.
const MISSING_VALUE_ERRORS: [&str; 7] = ["N/A", "NA", "NV", "N/D", "N/B", "Н/Д", "GETTING_DATA"];

const LIST_FIELDS: [&str; 3] = ["other_identifiers", "other_names", "address_lines"];

type KeyArray = ArrayVec<ScreeningKey, MAX_SCREENING_KEY_COUNT>;

/// The distinct keys of a payment.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PaymentKeys {
    keys: KeyArray,
    /// Whether the payment has more keys than `keys` holds.
    has_overflow: bool,
    /// The keys that release 0.2.0 derived, if they differ: the exact keys, then the variant keys.
    former_keys: Option<Vec<ScreeningKey>>,
    /// The variant keys among those that release 0.2.0 derived.
    variant_count: usize,
    party_digest: Option<Digest>,
    reference_digest: Option<Digest>,
}

impl PaymentKeys {
    /// Encodes the keys for another process of the member's gateway. The type does not implement
    /// `Serialize`, so that it cannot reach a disk by accident.
    pub fn serialize_keys<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        let Self { keys, has_overflow, former_keys, variant_count, party_digest, reference_digest } =
            self;
        (&keys[..], has_overflow, former_keys, variant_count, party_digest, reference_digest)
            .serialize(sink)
    }

    /// Decodes the output of [`Self::serialize_keys`].
    pub fn deserialize_keys<'de, D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let (keys, has_overflow, former_keys, variant_count, party_digest, reference_digest): (
            Vec<_>,
            _,
            Option<Vec<_>>,
            _,
            _,
            _,
        ) = Deserialize::deserialize(source)?;
        let former_count = former_keys.as_ref().unwrap_or(&keys).len();
        let keys = (KeyArray::try_from(&keys[..]).ok())
            .filter(|_| (variant_count..=MAX_SCREENING_KEY_COUNT).contains(&former_count))
            .ok_or_else(|| serde::de::Error::custom("a count of screening keys is out of range"))?;
        Ok(Self { keys, has_overflow, former_keys, variant_count, party_digest, reference_digest })
    }

    /// Fails if the largest size class lacks room for a key. Release 0.2.0 dropped some keys instead, so
    /// such a payment may be known, and cannot be new.
    pub fn check_capacity(&self) -> Result<(), PaymentError> {
        match self.has_overflow {
            true => Err(PaymentError::new("other_names", PaymentFault::TooManyParties)),
            false => Ok(()),
        }
    }

    /// Returns the keys that release 0.2.0 derived, if they differ.
    pub(crate) fn to_former_keys(&self) -> Option<Self> {
        let keys = self.former_keys.as_ref()?.iter().copied().collect();
        Some(Self { keys, has_overflow: false, former_keys: None, ..*self })
    }

    /// Identifies the parties of the record that the keys were derived from, if there is one.
    pub fn party_digest(&self) -> Option<Digest> {
        self.party_digest
    }

    /// Identifies the `message_references` of that record, unless they are empty.
    pub fn reference_digest(&self) -> Option<Digest> {
        self.reference_digest
    }

    /// The keys that identified the content in earlier releases.
    pub fn exact_keys(&self) -> &[ScreeningKey] {
        let keys = self.former_keys.as_deref().unwrap_or(&self.keys);
        &keys[..keys.len().saturating_sub(self.variant_count)]
    }
}

impl FromIterator<ScreeningKey> for PaymentKeys {
    fn from_iter<I: IntoIterator<Item = ScreeningKey>>(exact_keys: I) -> Self {
        Self { keys: exact_keys.into_iter().collect(), ..Self::default() }
    }
}

impl Deref for PaymentKeys {
    type Target = KeyArray;

    fn deref(&self) -> &KeyArray {
        &self.keys
    }
}

impl DerefMut for PaymentKeys {
    fn deref_mut(&mut self) -> &mut KeyArray {
        &mut self.keys
    }
}

impl PaymentRecord {
    /// The order within a list does not change the result.
    pub(crate) fn derive_screening_keys(&self) -> Result<PaymentKeys, PaymentError> {
        // If all keys did not fit, release 0.2.0 kept the 2 most general ones of each value.
        let former = (self.collect_keys(usize::MAX))
            .or_else(|_| self.collect_keys(MAX_SCREENING_KEY_COUNT / GUARANTEED_PARTY_COUNT))?;
        let (mut keys, mut has_overflow, mut ordered_count) = (KeyArray::new(), false, 0);
        for (field, _, text) in self.iter_screened_values() {
            for key in derive_party_keys(text) {
                has_overflow |= !keys.contains(&key) && keys.try_push(key).is_err();
            }
            if !LIST_FIELDS.contains(&field) {
                ordered_count = keys.len();
            }
        }
        keys[ordered_count..].sort_unstable();
        Ok(PaymentKeys {
            former_keys: (has_overflow || former.keys != keys).then(|| former.keys.to_vec()),
            keys,
            has_overflow,
            variant_count: former.variant_count,
            party_digest: Some(self.hash_parties()),
            reference_digest: (!self.message_references.is_empty())
                .then(|| Digest::compute("payment/references", &self.message_references)),
        })
    }

    /// Returns [`Self::iter_parties`] and the address lines.
    fn iter_screened_values(&self) -> impl Iterator<Item = (&'static str, PartyKind, &str)> {
        let lines =
            self.address_lines.iter().map(|line| ("address_lines", PartyKind::Name, &**line));
        self.iter_parties().chain(lines)
    }

    /// Hashes the set of normalized values of each screened field; a placeholder is no value. Content
    /// tags on the ledger depend on the result, so it must be equal in all later releases.
    fn hash_parties(&self) -> Digest {
        let values = self.iter_screened_values().filter(|(.., text)| !is_placeholder(text));
        let mut keys = Vec::from_iter(values.flat_map(|(field, kind, text)| {
            ScreeningKey::derive_all(text, kind).into_iter().map(move |key| (field, key))
        }));
        keys.sort_unstable();
        keys.dedup();
        let mut hasher = Hasher::new("payment/parties");
        for (field, key) in keys {
            hasher.update([field.len() as u8]);
            hasher.update(field);
            hasher.update(key.bucket.to_le_bytes());
            hasher.update(key.fingerprint.to_le_bytes());
        }
        hasher.finish()
    }

    /// Returns the keys as release 0.2.0 derived them. Exact keys stay in field order, so that exchanging
    /// the debtor and creditor is other content.
    fn collect_keys(&self, max_keys_per_value: usize) -> Result<PaymentKeys, PaymentError> {
        let (mut keys, mut variant_keys) = (KeyArray::new(), KeyArray::new());
        let (mut has_debtor, mut has_creditor, mut ordered_count) = (false, false, 0);
        for (field, kind, text) in self.iter_screened_values() {
            check_length(field, text, MAX_PARTY_LENGTH)?;
            let party = PartyKeys::derive(text, kind);
            let skipped_count = party.keys.len().saturating_sub(max_keys_per_value);
            for (index, &key) in party.keys.iter().enumerate().skip(skipped_count) {
                has_debtor |= matches!(field, "debtor" | "debtor_name");
                has_creditor |= matches!(field, "creditor" | "creditor_name");
                if keys.contains(&key) {
                    continue;
                }
                variant_keys.retain(|other| *other != key);
                if keys.len() + variant_keys.len() == MAX_SCREENING_KEY_COUNT {
                    return Err(PaymentError::new(field, PaymentFault::TooManyParties));
                }
                let is_exact = index < party.exact_count && field != "address_lines";
                if is_exact || skipped_count > 0 { keys.push(key) } else { variant_keys.push(key) }
            }
            if !LIST_FIELDS.contains(&field) {
                ordered_count = keys.len();
            }
        }
        keys[ordered_count..].sort_unstable();
        variant_keys.sort_unstable();
        keys.extend(variant_keys.iter().copied());
        match (has_debtor, has_creditor) {
            (false, _) => Err(PaymentError::new("debtor", PaymentFault::MissingParty)),
            (_, false) => Err(PaymentError::new("creditor", PaymentFault::MissingParty)),
            _ => Ok(PaymentKeys {
                keys,
                variant_count: variant_keys.len(),
                ..PaymentKeys::default()
            }),
        }
    }

    /// Refuses a new payment whose party is a spreadsheet's error, a rounded number or only a
    /// placeholder, which would pass unscreened. [`PaymentRecord::to_payment`] does not, so any accepted
    /// payment has an advice.
    ///
    /// It also refuses a `payment_id` that would be another id in a file, and so a second payment.
    pub fn check_placeholders(&self) -> Result<(), PaymentError> {
        let id = &self.payment_id;
        let is_escaped =
            id.starts_with('\'') && id.trim_start_matches('\'').starts_with(['=', '+', '-', '@']);
        if id.trim() != id || is_escaped {
            return Err(PaymentError::new("payment_id", PaymentFault::PaddedId));
        }
        if let Some((field, ..)) = self.iter_parties().find(|(.., text)| is_spreadsheet_error(text))
        {
            return Err(PaymentError::new(field, PaymentFault::SpreadsheetError));
        }
        if let Some((field, ..)) = self.iter_parties().find(|(.., text)| is_rounded_number(text)) {
            return Err(PaymentError::new(field, PaymentFault::RoundedNumber));
        }
        for (field, identifier, name) in [
            ("debtor", &self.debtor, &self.debtor_name),
            ("creditor", &self.creditor, &self.creditor_name),
        ] {
            if is_placeholder(identifier) && name.as_deref().is_none_or(is_placeholder) {
                return Err(PaymentError::new(field, PaymentFault::Placeholder));
            }
        }
        Ok(())
    }
}

/// Whether `text` is empty or stands for an absent value, as `N/A` and `NOTPROVIDED` do.
pub fn is_placeholder(text: &str) -> bool {
    let letters = text.chars().filter(|character| character.is_alphanumeric());
    let letters = letters.map(|letter| letter.to_ascii_uppercase());
    // Without their punctuation, these may be names.
    matches!(text.trim(), r"\N" | "(blank)")
        || PLACEHOLDERS
            .iter()
            .chain(&[""])
            .any(|placeholder| letters.clone().eq(placeholder.chars()))
}

/// Whether `text` is compared with the lists. A placeholder is not, but `Nil` and `Nan` are also names.
/// An official list has `Nan`, so the `nan` and `NaN` that programs write are not compared.
pub fn is_screened(text: &str) -> bool {
    if !is_placeholder(text) {
        return true;
    }
    let letters = String::from_iter(text.chars().filter(|character| character.is_alphanumeric()));
    matches!(&*letters, "NAN" | "Nan") || (letters.eq_ignore_ascii_case("nil") && text != "<nil>")
}

fn is_spreadsheet_error(text: &str) -> bool {
    let Some(code) = text.trim().strip_prefix('#') else { return text.starts_with("Err:5") };
    (code.ends_with(['!', '?']) && !code.contains(' '))
        || MISSING_VALUE_ERRORS.iter().any(|error| error.eq_ignore_ascii_case(code))
}
