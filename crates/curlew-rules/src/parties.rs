//! The screening keys of all parties of a payment.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;
use curlew_crypto::Digest;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::normalization::NormalizedText;
use crate::record::{check_length, check_new_id};
use crate::variants::{
    Candidate, Rank, ValueKeys, derive_address_word_keys, derive_certain_identifier_keys,
    derive_party_keys, derive_stated_agent_keys, derive_stated_keys,
};
use crate::{
    KeyEncoding, MAX_PARTY_LENGTH, MAX_SCREENING_KEY_COUNT, PartyKeys, PartyKind, PaymentError,
    PaymentFault, PaymentRecord, Policy, SanctionsMatch, ScreeningKey, find_value_fault,
    is_placeholder,
};

/// A payment with this many identifiers and names of up to 2 keys each, candidates included, fits in the largest size class.
pub const GUARANTEED_PARTY_COUNT: usize = 24;

const LIST_FIELDS: [&str; 3] = ["other_identifiers", "other_names", "address_lines"];

pub(crate) type KeyArray = ArrayVec<ScreeningKey, MAX_SCREENING_KEY_COUNT>;

/// The field and the text of a value, and the keys that release 0.2.0 gave it.
type Value<'a> = (&'static str, &'a str, PartyKeys);

/// A payment with more candidates is refused. Ordinary ones have fewer than 100.
const MAX_CANDIDATE_COUNT: usize = 1024;

/// Bounds the work for the other address lines of one payment. It counts repetitions.
const MAX_DERIVED_CANDIDATE_COUNT: usize = 16 * MAX_CANDIDATE_COUNT;

/// Screened text of this length has far fewer than [`MAX_DERIVED_CANDIDATE_COUNT`] candidates.
const MAX_ORDINARY_TEXT_BYTES: usize = 1024;

/// The distinct keys of a payment. It dereferences to the *required* keys, which every transaction of
/// the payment carries.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PaymentKeys {
    /// Those that release 0.3.0 derived, then those of the identifiers within values. Inline, they would be three
    /// quarters of a payment, which a gateway's event loop moves several times.
    keys: Box<KeyArray>,
    /// The number of the latter.
    embedded_count: usize,
    /// The keys of the other possible readings of the values in [`KeyEncoding::V4`], the most likely first.
    candidates: Vec<ScreeningKey>,
    /// Whether the payment has more keys than `keys` and `candidates` hold.
    has_overflow: bool,
    /// Whether those that release 0.3.0 derived already overflow.
    has_base_overflow: bool,
    /// The keys that release 0.2.0 derived, if they differ: the exact keys, then the variant keys.
    former_keys: Option<Vec<ScreeningKey>>,
    /// The variant keys among those that release 0.2.0 derived.
    variant_count: usize,
    form: KeyForm,
    party_digest: Option<Digest>,
    reference_digest: Option<Digest>,
}

/// The [`KeyEncoding`] of [`PaymentKeys`]. Release 0.4.0 decodes the first two variants as a `bool`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum KeyForm {
    V4,
    /// [`KeyEncoding::V3`] or [`KeyEncoding::V2`].
    WithoutCandidates,
    /// With the hash of the identifiers whose keys lack their last 3 characters, and that of the
    /// `other_address_lines`, if there are any.
    V5(RankedCandidates, Option<Digest>, Option<Digest>),
}

impl Default for KeyForm {
    fn default() -> Self {
        Self::V5(RankedCandidates::default(), None, None)
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RankedCandidates {
    /// The most likely first. There is one more than [`MAX_CANDIDATE_COUNT`] if the payment has too many.
    keys: Vec<ScreeningKey>,
    /// How many of them every transaction stores.
    likely_count: usize,
}

impl RankedCandidates {
    /// Gives each of `candidates` its best rank, and omits the `required_keys`.
    fn new(mut candidates: Vec<Candidate>, required_keys: &[ScreeningKey]) -> Self {
        candidates.sort_unstable_by_key(|&(rank, key)| (key, rank));
        candidates.dedup_by_key(|it| it.1);
        candidates.retain(|it| !required_keys.contains(&it.1));
        candidates.sort_by_key(|it| it.0);
        candidates.truncate(MAX_CANDIDATE_COUNT + 1);
        Self {
            likely_count: candidates.partition_point(|it| it.0.is_likely()),
            keys: candidates.into_iter().map(|it| it.1).collect(),
        }
    }
}

/// The encoding of [`PaymentKeys`] between the processes of a gateway.
#[derive(Serialize, Deserialize)]
#[serde(remote = "PaymentKeys")]
struct PaymentKeysLayout {
    #[serde(serialize_with = "serialize_key_array", deserialize_with = "deserialize_key_array")]
    keys: Box<KeyArray>,
    embedded_count: usize,
    candidates: Vec<ScreeningKey>,
    has_overflow: bool,
    has_base_overflow: bool,
    former_keys: Option<Vec<ScreeningKey>>,
    variant_count: usize,
    form: KeyForm,
    party_digest: Option<Digest>,
    reference_digest: Option<Digest>,
}

const COUNT_OUT_OF_RANGE: &str = "a count of screening keys is out of range";

fn serialize_key_array<S: Serializer>(keys: &KeyArray, sink: S) -> Result<S::Ok, S::Error> {
    keys[..].serialize(sink)
}

fn deserialize_key_array<'de, D: Deserializer<'de>>(source: D) -> Result<Box<KeyArray>, D::Error> {
    KeyArray::try_from(&Vec::deserialize(source)?[..])
        .map(Box::new)
        .map_err(|_| serde::de::Error::custom(COUNT_OUT_OF_RANGE))
}

impl PaymentKeys {
    /// Encodes the keys for another process of the member's gateway. The type does not implement
    /// `Serialize`, so that it cannot reach a disk by accident.
    pub fn serialize_keys<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        PaymentKeysLayout::serialize(self, sink)
    }

    /// Decodes the output of [`Self::serialize_keys`].
    pub fn deserialize_keys<'de, D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let keys = PaymentKeysLayout::deserialize(source)?;
        let former_count = keys.former_keys.as_ref().map_or(keys.len(), Vec::len);
        let is_valid = (keys.variant_count..=MAX_SCREENING_KEY_COUNT).contains(&former_count)
            && keys.embedded_count <= keys.len()
            && keys.candidates.len() <= MAX_CANDIDATE_COUNT
            && keys.candidates().len() <= MAX_CANDIDATE_COUNT + 1
            && keys.likely_candidates().len() <= keys.candidates().len();
        is_valid.then_some(keys).ok_or_else(|| serde::de::Error::custom(COUNT_OUT_OF_RANGE))
    }

    /// The keys of the readings that a value may have by chance, such as 8 letters of a name as a BIC,
    /// the most likely first. [`Policy::pad_screening_keys`](crate::Policy::pad_screening_keys) selects
    /// among them.
    pub fn candidates(&self) -> &[ScreeningKey] {
        match &self.form {
            KeyForm::V5(candidates, ..) => &candidates.keys,
            _ => &self.candidates,
        }
    }

    /// The first [`Self::candidates`], which every transaction of the payment carries.
    pub fn likely_candidates(&self) -> &[ScreeningKey] {
        match &self.form {
            KeyForm::V5(it, ..) => it.keys.get(..it.likely_count).unwrap_or(&it.keys),
            _ => &[],
        }
    }

    /// Returns how many keys a size class needs besides the required ones: the likely candidates, and one that
    /// is reserved for another candidate in case that is listed. It does not depend on the list.
    pub fn count_candidate_slots(&self) -> usize {
        match self.form {
            KeyForm::V5(..) => self.candidates().len().min(self.likely_candidates().len() + 1),
            _ => 0,
        }
    }

    pub(crate) fn is_earlier_encoding(&self) -> bool {
        self.form == KeyForm::WithoutCandidates
    }

    /// Whether a transaction with these keys can differ from each with those of [`KeyEncoding::V4`].
    pub(crate) fn differs_from_v4(&self) -> bool {
        self.has_cut_identifier() || self.candidates() != self.candidates
    }

    /// Fails if the largest size class lacks room for a key. Release 0.2.0 dropped some keys instead, so
    /// such a payment may be known, and cannot be new.
    pub fn check_capacity(&self) -> Result<(), PaymentError> {
        self.check_required_capacity()?;
        check_overflow(
            self.len() + self.count_candidate_slots() > MAX_SCREENING_KEY_COUNT
                || self.candidates().len() > MAX_CANDIDATE_COUNT,
        )
    }

    /// The part of [`Self::check_capacity`] that [`KeyEncoding::V4`] has too.
    pub(crate) fn check_required_capacity(&self) -> Result<(), PaymentError> {
        check_overflow(self.has_overflow)
    }

    /// The keys that release 0.3.0 derived.
    fn base_keys(&self) -> &[ScreeningKey] {
        &self.keys[..self.keys.len().saturating_sub(self.embedded_count)]
    }

    /// Returns the keys as the earlier `encoding` has them.
    pub fn to_earlier_encoding(&self, encoding: KeyEncoding) -> Self {
        if encoding >= KeyEncoding::V4 {
            let form =
                if self.is_earlier_encoding() { KeyForm::WithoutCandidates } else { KeyForm::V4 };
            let (keys, candidates) = (self.keys.clone(), self.candidates.clone());
            return Self { keys, candidates, former_keys: self.former_keys.clone(), form, ..*self };
        }
        let keys = match (encoding, &self.former_keys) {
            (KeyEncoding::V2, Some(former_keys)) => former_keys,
            _ => self.base_keys(),
        };
        Self {
            keys: Box::new(keys.iter().copied().collect()),
            embedded_count: 0,
            candidates: Vec::new(),
            has_overflow: encoding == KeyEncoding::V3 && self.has_base_overflow,
            former_keys: self.former_keys.clone(),
            form: KeyForm::WithoutCandidates,
            ..*self
        }
    }

    /// Identifies the parties of the record that the keys were derived from, if there is one.
    pub fn party_digest(&self) -> Option<Digest> {
        match (self.party_digest, &self.form) {
            (Some(parties), KeyForm::V5(_, Some(identifiers), _)) => {
                Some(Digest::compute("payment/whole-parties", [parties.0, identifiers.0].concat()))
            }
            (parties, _) => parties,
        }
    }

    /// Whether [`Self::party_digest`] differs from that of [`KeyEncoding::V4`].
    pub fn has_cut_identifier(&self) -> bool {
        matches!(self.form, KeyForm::V5(_, Some(_), _))
    }

    /// Makes [`Self::party_digest`], and so the content tag and the commitment, cover the link of a return.
    pub(crate) fn bind_original_id(&mut self, original_id: &str) {
        let bind = |Digest(parties)| [&parties, original_id.as_bytes()].concat();
        self.party_digest = self.party_digest.map(|it| Digest::compute("payment/return", bind(it)));
    }

    /// Identifies the `message_references` of that record, unless they are empty.
    pub fn reference_digest(&self) -> Option<Digest> {
        self.reference_digest
    }

    /// Identifies the `other_address_lines` of that record, unless they are empty or precede [`KeyEncoding::V5`].
    pub fn line_digest(&self) -> Option<Digest> {
        match self.form {
            KeyForm::V5(.., lines) => lines,
            _ => None,
        }
    }

    /// The keys that identified the content in earlier releases.
    pub fn exact_keys(&self) -> &[ScreeningKey] {
        let keys = self.former_keys.as_deref().unwrap_or(self.base_keys());
        &keys[..keys.len().saturating_sub(self.variant_count)]
    }
}

impl FromIterator<ScreeningKey> for PaymentKeys {
    fn from_iter<I: IntoIterator<Item = ScreeningKey>>(exact_keys: I) -> Self {
        Self { keys: Box::new(exact_keys.into_iter().collect()), ..Self::default() }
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
    /// Whether the record is so far from every limit of [`Self::derive_screening_keys`] that this succeeds.
    pub(crate) fn has_ordinary_parties(&self) -> bool {
        let is_named = |identifier: &str, name: Option<&str>| {
            identifier
                .bytes()
                .chain(name.unwrap_or_default().bytes())
                .any(|it| it.is_ascii_alphanumeric())
        };
        let other_texts = self.address_words.iter().chain(&self.other_address_lines);
        let mut lengths = (self.iter_screened_values().map(|(.., text)| text.len()))
            .chain(other_texts.map(String::len));
        let byte_count =
            lengths.try_fold(0, |sum, length| (length <= MAX_PARTY_LENGTH).then_some(sum + length));
        byte_count.is_some_and(|count| count <= MAX_ORDINARY_TEXT_BYTES)
            && self.iter_screened_values().count() <= GUARANTEED_PARTY_COUNT
            && is_named(&self.debtor, self.debtor_name.as_deref())
            && is_named(&self.creditor, self.creditor_name.as_deref())
    }

    /// The order within a list does not change the result.
    pub(crate) fn derive_screening_keys(&self) -> Result<PaymentKeys, PaymentError> {
        let mut values = Vec::with_capacity(self.iter_screened_values().count());
        for (field, kind, text) in self.iter_screened_values() {
            check_length(field, text, MAX_PARTY_LENGTH)?;
            values.push((field, text, PartyKeys::derive(text, kind)));
        }
        // If all keys did not fit, release 0.2.0 kept the 2 most general ones of each value.
        let (former_keys, variant_count) =
            collect_former_keys(&values, usize::MAX).or_else(|_| {
                collect_former_keys(&values, MAX_SCREENING_KEY_COUNT / GUARANTEED_PARTY_COUNT)
            })?;
        let (mut keys, mut has_base_overflow, mut ordered_count) =
            (Box::new(KeyArray::new()), false, 0);
        let (mut embedded_keys, mut candidates) = (BTreeSet::new(), Vec::new());
        let mut part_candidates = Vec::new();
        for (field, text, former_keys) in &values {
            let value_keys = ValueKeys::derive(text, former_keys);
            has_base_overflow |= !add_distinct_keys(&mut keys, value_keys.base_keys);
            embedded_keys.extend(value_keys.embedded_keys);
            candidates.extend(value_keys.candidates);
            part_candidates.extend(value_keys.part_candidates);
            if !LIST_FIELDS.contains(field) {
                ordered_count = keys.len();
            }
        }
        let mut word_keys = Vec::new();
        for word in &self.address_words {
            check_length("address_words", word, MAX_PARTY_LENGTH)?;
            word_keys.extend(derive_address_word_keys(word));
        }
        candidates.extend(word_keys.iter().map(|&key| (Rank::Remote, key)));
        for line in &self.other_address_lines {
            check_length("other_address_lines", line, MAX_PARTY_LENGTH)?;
            if part_candidates.len() > MAX_DERIVED_CANDIDATE_COUNT {
                return Err(PaymentError::new("other_address_lines", PaymentFault::TooManyParties));
            }
            let line_keys = ValueKeys::derive(line, &PartyKeys::derive_exact(line));
            part_candidates.extend(line_keys.into_address_candidates());
        }
        keys[ordered_count..].sort_unstable();
        let base_count = keys.len();
        let former_keys = (former_keys != *keys).then(|| former_keys.to_vec());
        let has_room = add_distinct_keys(&mut keys, embedded_keys);
        part_candidates.extend_from_slice(&candidates);
        let latest_candidates = RankedCandidates::new(part_candidates, &keys);
        for (rank, _) in candidates.iter_mut().filter(|it| it.0 == Rank::Street) {
            *rank = Rank::Probable;
        }
        let mut candidates = RankedCandidates::new(candidates, &keys).keys;
        let has_overflow = has_base_overflow || !has_room || candidates.len() > MAX_CANDIDATE_COUNT;
        candidates.truncate(MAX_CANDIDATE_COUNT);
        Ok(PaymentKeys {
            former_keys,
            embedded_count: keys.len() - base_count,
            keys,
            candidates,
            has_overflow,
            has_base_overflow,
            variant_count,
            form: KeyForm::V5(
                latest_candidates,
                hash_cut_identifiers(&values),
                hash_lines(&self.other_address_lines),
            ),
            party_digest: Some(hash_parties(&values, word_keys)),
            reference_digest: (!self.message_references.is_empty())
                .then(|| Digest::compute("payment/references", &self.message_references)),
        })
    }

    /// Returns the fields that make `sanctions` fail under `policy`, each with the class of its match. An element
    /// of a list has its index, as in `other_names[1]`.
    pub fn list_matches(&self, policy: &Policy) -> Vec<(String, SanctionsMatch)> {
        let get_basis = |key| policy.get_basis(key);
        let other_lines = self
            .other_address_lines
            .iter()
            .map(|it| ("other_address_lines", PartyKind::Name, &**it));
        let values = self.iter_screened_values().chain(other_lines).map(|(field, _, text)| {
            let list_stated_keys = || match field {
                "debtor_agent" | "creditor_agent" => derive_stated_agent_keys(text),
                // An address is no party, and the value may be only one word of its line.
                "address_lines" | "other_address_lines" => derive_certain_identifier_keys(text),
                _ => derive_stated_keys(text),
            };
            (
                field,
                SanctionsMatch::classify_keys(derive_party_keys(text), list_stated_keys, get_basis),
            )
        });
        let words = self.address_words.iter().map(|word| {
            let list_stated_keys = || derive_certain_identifier_keys(word);
            let keys = derive_address_word_keys(word);
            ("address_words", SanctionsMatch::classify_keys(keys, list_stated_keys, get_basis))
        });
        let (mut matches, mut value_counts) = (Vec::new(), BTreeMap::<_, usize>::new());
        for (field, class) in values.chain(words) {
            let index = value_counts.entry(field).or_default();
            if let Some(class) = class {
                let is_list = LIST_FIELDS.contains(&field)
                    || ["address_words", "other_address_lines"].contains(&field);
                let name = if is_list { format!("{field}[{index}]") } else { field.to_owned() };
                matches.push((name, class));
            }
            *index += 1;
        }
        matches
    }

    /// Returns the most certain class among [`Self::list_matches`].
    pub fn classify_match(&self, policy: &Policy) -> Option<SanctionsMatch> {
        self.list_matches(policy).into_iter().map(|(_, class)| class).min()
    }

    /// Returns [`Self::iter_parties`] and the address lines.
    fn iter_screened_values(&self) -> impl Iterator<Item = (&'static str, PartyKind, &str)> {
        let lines =
            self.address_lines.iter().map(|line| ("address_lines", PartyKind::Name, &**line));
        self.iter_parties().chain(lines)
    }

    /// Refuses a new payment whose party or address line has a [fault](find_value_fault), or is only a
    /// placeholder, which would pass unscreened. [`PaymentRecord::to_payment`] does not, so any accepted
    /// payment has an advice.
    ///
    /// It also refuses a `payment_id` that would be another id in a file, or that stands for an absent one.
    pub fn check_placeholders(&self) -> Result<(), PaymentError> {
        check_new_id(&self.payment_id)?;
        for (field, _, text) in self.iter_screened_values() {
            find_value_fault(text).map_or(Ok(()), |fault| Err(PaymentError::new(field, fault)))?;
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

/// Hashes the set of normalized values of each screened field; a placeholder is no value. Content
/// tags on the ledger depend on the result, so it must be equal in all later releases.
fn hash_parties(values: &[Value], address_word_keys: Vec<ScreeningKey>) -> Digest {
    let values = values.iter().filter(|(_, text, _)| !is_placeholder(text));
    let mut keys = Vec::from_iter(values.flat_map(|(field, _, party)| {
        party.keys[..party.exact_count].iter().map(|&key| (*field, key))
    }));
    keys.extend(address_word_keys.into_iter().map(|key| ("address_words", key)));
    keys.sort_unstable();
    keys.dedup();
    let mut bytes = Vec::with_capacity(32 * keys.len());
    for (field, key) in keys {
        bytes.push(field.len() as u8);
        bytes.extend_from_slice(field.as_bytes());
        bytes.extend_from_slice(&key.bucket.to_le_bytes());
        bytes.extend_from_slice(&key.fingerprint.to_le_bytes());
    }
    Digest::compute("payment/parties", bytes)
}

/// Hashes the set of normalized `lines`; a placeholder is no line.
fn hash_lines(lines: &[String]) -> Option<Digest> {
    let lines = lines.iter().filter(|line| !is_placeholder(line));
    let digests = BTreeSet::from_iter(lines.map(|line| {
        Digest::compute("payment/line", NormalizedText::new(line).remove_punctuation().as_bytes()).0
    }));
    (!digests.is_empty())
        .then(|| Digest::compute("payment/lines", Vec::from_iter(digests).concat()))
}

/// Hashes each account such as `WALLET00742`, whose key has only 8 characters since it has the syntax of a BIC. The
/// field of an agent declares a BIC, and a branch code of letters shows one.
fn hash_cut_identifiers(values: &[Value]) -> Option<Digest> {
    let is_account = |field| ["debtor", "creditor", "other_identifiers"].contains(&field);
    let accounts = values.iter().filter(|&&(field, text, _)| {
        is_account(field) && text.trim_end().ends_with(|it: char| it.is_ascii_digit())
    });
    let mut codes = Vec::from_iter(accounts.filter_map(|&(field, text, _)| {
        let code = NormalizedText::new(text);
        (code.as_identifier() != code.as_bytes())
            .then(|| [field.as_bytes(), b":", code.as_bytes()].concat())
    }));
    codes.sort_unstable();
    codes.dedup();
    (!codes.is_empty()).then(|| Digest::compute("payment/cut-identifiers", codes.concat()))
}

/// Returns the keys as release 0.2.0 derived them, and the number of variant keys. Exact keys stay in field order, so that exchanging
/// the debtor and creditor is other content.
fn collect_former_keys(
    values: &[Value],
    max_keys_per_value: usize,
) -> Result<(KeyArray, usize), PaymentError> {
    let (mut keys, mut variant_keys) = (KeyArray::new(), KeyArray::new());
    let (mut has_debtor, mut has_creditor, mut ordered_count) = (false, false, 0);
    for &(field, _, ref party) in values {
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
        _ => Ok((keys, variant_keys.len())),
    }
}

fn check_overflow(has_overflow: bool) -> Result<(), PaymentError> {
    match has_overflow {
        true => Err(PaymentError::new("other_names", PaymentFault::TooManyParties)),
        false => Ok(()),
    }
}

/// Appends those of `new_keys` that `keys` lacks, and returns whether all of them fit.
fn add_distinct_keys(
    keys: &mut KeyArray,
    new_keys: impl IntoIterator<Item = ScreeningKey>,
) -> bool {
    new_keys.into_iter().all(|key| keys.contains(&key) || keys.try_push(key).is_ok())
}
