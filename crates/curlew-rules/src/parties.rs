//! The screening keys of all parties of a payment.

use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;
use curlew_crypto::{Digest, Hasher};

use crate::record::check_length;
use crate::{
    MAX_PARTY_LENGTH, MAX_SCREENING_KEY_COUNT, PartyKeys, PartyKind, PaymentError, PaymentFault,
    PaymentRecord, ScreeningKey,
};

/// A payment with this many identifiers and names always fits in the largest size class.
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

type KeyArray = ArrayVec<ScreeningKey, MAX_SCREENING_KEY_COUNT>;

/// The distinct keys of a payment: the exact keys, followed by the variant keys.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PaymentKeys {
    keys: KeyArray,
    variant_count: usize,
    party_digest: Option<Digest>,
}

impl PaymentKeys {
    /// Returns `keys`, of which the first `exact_count` are exact, or `None` if either has too many.
    pub fn from_parts(
        keys: &[ScreeningKey],
        exact_count: usize,
        party_digest: Option<Digest>,
    ) -> Option<Self> {
        Some(Self {
            keys: keys.try_into().ok()?,
            variant_count: keys.len().checked_sub(exact_count)?,
            party_digest,
        })
    }

    /// Identifies the parties of the record that the keys were derived from, if there is one.
    pub fn party_digest(&self) -> Option<Digest> {
        self.party_digest
    }

    /// The keys of the normalized values, without those of address lines.
    pub fn exact_keys(&self) -> &[ScreeningKey] {
        &self.keys[..self.keys.len().saturating_sub(self.variant_count)]
    }
}

impl FromIterator<ScreeningKey> for PaymentKeys {
    fn from_iter<I: IntoIterator<Item = ScreeningKey>>(exact_keys: I) -> Self {
        Self { keys: exact_keys.into_iter().collect(), variant_count: 0, party_digest: None }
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
    /// If all keys do not fit, each value keeps its 2 most general ones.
    pub(crate) fn derive_screening_keys(&self) -> Result<PaymentKeys, PaymentError> {
        let keys = (self.collect_keys(usize::MAX))
            .or_else(|_| self.collect_keys(MAX_SCREENING_KEY_COUNT / GUARANTEED_PARTY_COUNT))?;
        Ok(PaymentKeys { party_digest: Some(self.hash_parties()), ..keys })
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

    /// Exact keys stay in field order, so that exchanging the debtor and creditor is other content.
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
            if !matches!(field, "other_identifiers" | "other_names" | "address_lines") {
                ordered_count = keys.len();
            }
        }
        keys[ordered_count..].sort_unstable();
        variant_keys.sort_unstable();
        keys.extend(variant_keys.iter().copied());
        match (has_debtor, has_creditor) {
            (false, _) => Err(PaymentError::new("debtor", PaymentFault::MissingParty)),
            (_, false) => Err(PaymentError::new("creditor", PaymentFault::MissingParty)),
            _ => Ok(PaymentKeys { keys, variant_count: variant_keys.len(), party_digest: None }),
        }
    }

    /// Refuses a new payment whose party is a spreadsheet's error or only a placeholder, which would
    /// pass unscreened. [`PaymentRecord::to_payment`] does not, so any accepted payment has an advice.
    pub fn check_placeholders(&self) -> Result<(), PaymentError> {
        if let Some((field, ..)) = self.iter_parties().find(|(.., text)| is_spreadsheet_error(text))
        {
            return Err(PaymentError::new(field, PaymentFault::SpreadsheetError));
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

fn is_spreadsheet_error(text: &str) -> bool {
    let Some(code) = text.trim().strip_prefix('#') else { return text.starts_with("Err:5") };
    (code.ends_with(['!', '?']) && !code.contains(' '))
        || MISSING_VALUE_ERRORS.iter().any(|error| error.eq_ignore_ascii_case(code))
}
