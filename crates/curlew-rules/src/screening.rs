//! Screening keys: the hashed form in which parties are compared with a sanctions list.

use arrayvec::ArrayVec;
use curlew_crypto::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use crate::normalization::{NormalizedText, is_written_as_name};

/// Fingerprints are elements of the proof's field, so they are below its modulus.
const FINGERPRINT_MODULUS: u64 = (1 << 61) - 1;

/// The number of buckets that a sanctions list is divided into.
pub const BUCKET_COUNT: usize = 4096;

/// The most screening keys that one payment can carry.
pub const MAX_SCREENING_KEY_COUNT: usize = 48;

/// The rules by which a release derives the keys of a payment. Auditors store only the keys, so a
/// transaction keeps its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyEncoding {
    /// Release 0.2.0, and release 0.1.0, which had only its exact keys.
    V2,
    /// Release 0.3.0: the keys do not depend on the field.
    V3,
    /// Release 0.4.0: adds the identifiers and names within a value.
    V4,
    /// Release 0.5.0: adds each part and number of a value. The likely candidates count toward the size class.
    V5,
}

/// The hash of one normalized identifier or name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScreeningKey {
    /// Below [`BUCKET_COUNT`].
    pub bucket: u16,
    /// Below 2^61 - 1. No identifier or name hashes to 0.
    pub fingerprint: u64,
}

impl ScreeningKey {
    /// Fills the unused keys of a size class. No policy can list it.
    pub const PADDING: Self = Self { bucket: 0, fingerprint: 0 };

    /// Whether the key is in the range of the hash.
    pub(crate) fn is_valid(self) -> bool {
        usize::from(self.bucket) < BUCKET_COUNT
            && (1..FINGERPRINT_MODULUS).contains(&self.fingerprint)
    }

    /// Returns the key of an identifier: case, spaces and diacritics are ignored, and an
    /// 11-character BIC is cut to its first 8 characters.
    pub fn from_identifier(identifier: &str) -> Self {
        Self::from_normalized(NormalizedText::new(identifier).as_identifier())
    }

    /// Returns the key of a name: case, spaces, diacritics and punctuation are ignored. A name and
    /// an identifier that normalize to the same text have the same key.
    pub fn from_name(name: &str) -> Self {
        Self::from_normalized(NormalizedText::new(name).remove_punctuation().as_name())
    }

    /// Returns the exact keys under which `text`, found in a field for `kind`, is screened: its
    /// key as `kind`, and its key as the other kind if it may have been put in the wrong field.
    /// Text without a letter or digit has no keys.
    pub fn derive_all(text: &str, kind: PartyKind) -> ArrayVec<Self, 2> {
        let normalized = NormalizedText::new(text);
        let unpunctuated = normalized.remove_punctuation();
        let (identifier, name) = (normalized.as_identifier(), unpunctuated.as_name());
        let mut keys = ArrayVec::new();
        if name.is_empty() {
            return keys;
        }
        let is_bic_or_name = normalized.is_bic_or_name() && identifier != name;
        if is_bic_or_name && (kind == PartyKind::Name || is_written_as_name(text)) {
            return [Self::from_normalized(name), Self::for_any_branch(identifier)].into();
        }
        let (declared, other) = match kind {
            PartyKind::Identifier => (identifier, name),
            PartyKind::Name => (name, identifier),
        };
        keys.push(Self::from_normalized(declared));
        // A second key can raise the size class, so it is added only where the text is ambiguous.
        if other != declared
            && match kind {
                PartyKind::Identifier => normalized.resembles_name(),
                PartyKind::Name => normalized.has_digit(),
            }
        {
            keys.push(Self::from_normalized(other));
        }
        keys
    }

    /// Returns the exact keys of text that an official list declares to be a name. Unlike
    /// [`ScreeningKey::derive_all`], it never reads a name of 11 letters as a BIC.
    pub fn derive_for_listed_name(name: &str) -> ArrayVec<Self, 2> {
        let mut keys = Self::derive_all(name, PartyKind::Name);
        if NormalizedText::new(name).is_bic() {
            keys.truncate(1);
        }
        keys
    }

    /// Returns the exact keys of a listed identifier, or of a plain list's line, which may be a name.
    pub fn derive_for_listed_identifier(text: &str) -> ArrayVec<Self, 3> {
        let normalized = NormalizedText::new(text);
        if normalized.is_bic_or_name() && is_written_as_name(text) {
            return ArrayVec::from_iter([Self::from_name(text)]);
        }
        let mut keys = ArrayVec::from_iter(Self::derive_all(text, PartyKind::Identifier));
        let identifier = normalized.as_identifier();
        if normalized.is_bic() && identifier.iter().all(u8::is_ascii_alphabetic) {
            keys.push(Self::for_any_branch(identifier));
        }
        keys
    }

    /// Returns the key by which a name of 11 letters matches a listed BIC that it starts with. No
    /// listed name has a key in this domain, so "Ali Hasanova" does not match "Ali Hasan".
    pub(crate) fn for_any_branch(institution: &[u8]) -> Self {
        Self::from_digest(Digest::compute("curlew/screening-key/1/any-branch", institution))
    }

    /// Returns the key by which 8 letters within other text match a listed BIC. A list has it only for
    /// a BIC that is no name, so a listed `Sberbank` does not match `Sberbank Europe`.
    pub(crate) fn for_embedded_bic(institution: &[u8]) -> Self {
        Self::from_digest(Digest::compute("screening-key/embedded-bic", institution))
    }

    /// Returns the key by which a whole word within other text matches a listed word that may be a BIC or a
    /// name, and that starts with the same 8 letters.
    pub fn for_bic_word(institution: &[u8]) -> Self {
        Self::from_digest(Digest::compute("screening-key/bic-word", institution))
    }

    /// Returns the key by which the text before given names matches a listed party that is no person, so
    /// `Bosch, Juan` matches `Bosch GmbH` and not a person whose alias is `Bosch`.
    pub(crate) fn for_single_name(name: &[u8]) -> Self {
        Self::from_digest(Digest::compute("screening-key/single-name", name))
    }

    /// Returns the key of an organization's `name` without its legal forms, among those of `scope`.
    pub(crate) fn for_organization(scope: u8, name: &[u8]) -> Self {
        Self::from_digest(
            Hasher::new("screening-key/organization").chain([scope]).chain(name).finish(),
        )
    }

    /// Returns the key by which an IBAN matches the BIC of its bank.
    pub(crate) fn for_bank(bank_code: &[u8], country: &[u8]) -> Self {
        Self::from_digest(
            Hasher::new("screening-key/bank").chain(bank_code).chain(country).finish(),
        )
    }

    pub(crate) fn from_normalized(text: &[u8]) -> Self {
        Self::from_digest(Digest::compute("curlew/screening-key/1", text))
    }

    fn from_digest(Digest(hash): Digest) -> Self {
        let word = u64::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes"));
        Self {
            bucket: u16::from_le_bytes([hash[8], hash[9]]) % BUCKET_COUNT as u16,
            fingerprint: 1 + word % (FINGERPRINT_MODULUS - 1),
        }
    }
}

/// What a field of a payment or of a list entry declares its text to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartyKind {
    /// A BIC, LEI, IBAN, account number, registration number or similar.
    Identifier,
    /// The name of a person, organization or vessel.
    Name,
}
