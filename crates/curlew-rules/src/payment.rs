//! A payment in the numeric form that the rules are evaluated on.

use std::borrow::Cow;

use arrayvec::ArrayVec;
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    Currency, KeyEncoding, MAX_SCREENING_KEY_COUNT, MemberId, PaymentKeys, SettlementDate,
    SizeClass, StatementPart,
};

/// The bytes of the fixed fields and of a full set of keys in [`Payment::to_canonical_bytes`].
const MAX_CANONICAL_BYTES: usize = 19 + 10 * MAX_SCREENING_KEY_COUNT;

/// What the amount of a transaction stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum TransactionKind {
    /// A transfer to the counterparty.
    Payment,
    /// A quarter of a [`BalanceStatement`](crate::BalanceStatement). No limit applies to it.
    Statement {
        /// Counts from 0 for each member, currency and date.
        revision: u16,
        /// The half of the balance that the amount is.
        part: StatementPart,
    },
}

impl TransactionKind {
    /// Returns bytes that differ for any two kinds.
    pub fn to_bytes(self) -> [u8; 4] {
        match self {
            Self::Payment => [0; 4],
            Self::Statement { revision, part } => {
                let [low, high] = revision.to_le_bytes();
                [1, low, high, part as u8]
            }
        }
    }
}

/// The part of a payment that the ledger and the auditors see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicTerms {
    /// A payment, or a part of a statement.
    pub kind: TransactionKind,
    /// The currency of the amount.
    pub currency: Currency,
    /// The day on which the payment settles.
    pub settlement_date: SettlementDate,
    /// The number of screening keys.
    pub size_class: SizeClass,
}

/// A validated payment. It is neither printable nor serializable, so that it cannot reach a log or
/// a disk by accident.
#[derive(Clone, PartialEq, Eq)]
pub struct Payment {
    /// A payment, or a part of a statement.
    pub kind: TransactionKind,
    /// The sending member.
    pub member: MemberId,
    /// The receiving member.
    pub counterparty: MemberId,
    /// In minor units, within `1..=MAX_AMOUNT`.
    pub amount: u64,
    /// The currency of `amount`.
    pub currency: Currency,
    /// The day on which the payment settles.
    pub settlement_date: SettlementDate,
    /// The keys of every party that the payment names, without padding.
    pub screening_keys: PaymentKeys,
    /// The hash of the `payment_id`. A part of a statement has none.
    pub id_digest: Option<Digest>,
    /// The smallest class of its transaction; see [`Policy::select_size_class`](crate::Policy::select_size_class).
    /// It is no part of the content.
    pub size_class: SizeClass,
}

impl Payment {
    /// Returns bytes that are equal for two payments exactly when each of their fields has the same
    /// normalized value. The bytes are as secret as the payment.
    pub fn to_identity_bytes(&self) -> ArrayVec<u8, MAX_CANONICAL_BYTES> {
        let Some(digest) = self.screening_keys.party_digest() else {
            return self.to_canonical_bytes();
        };
        // A key has 10 bytes and the digest 32, so no canonical bytes have this length.
        let mut bytes = self.encode_fixed_fields();
        bytes.extend(digest.0);
        bytes
    }

    /// Returns the bytes that identified a payment in releases 0.1.0 and 0.2.0: its fixed fields and
    /// exact keys. They are as secret as the payment.
    pub fn to_canonical_bytes(&self) -> ArrayVec<u8, MAX_CANONICAL_BYTES> {
        let mut bytes = self.encode_fixed_fields();
        for key in self.screening_keys.exact_keys() {
            bytes.extend(key.bucket.to_le_bytes());
            bytes.extend(key.fingerprint.to_le_bytes());
        }
        bytes
    }

    /// Returns the payment with the keys that a gateway derives while `encoding` is in force. Those of
    /// [`KeyEncoding::V4`] serve all earlier member versions.
    pub fn to_encoding(&self, encoding: KeyEncoding) -> Cow<'_, Self> {
        match encoding {
            KeyEncoding::V5 => Cow::Borrowed(self),
            _ => Cow::Owned(self.replace_encoding(KeyEncoding::V4)),
        }
    }

    /// Returns each form that a transaction of this payment can have if its position has `encoding`: with
    /// the keys of [`Self::to_encoding`], with those of each earlier release down to that encoding, and with its own.
    pub fn iter_derivations(&self, encoding: KeyEncoding) -> impl Iterator<Item = Cow<'_, Self>> {
        let encodings =
            [KeyEncoding::V3, KeyEncoding::V2].into_iter().filter(move |&it| it >= encoding);
        let earlier_forms = encodings.map(|encoding| Cow::Owned(self.replace_encoding(encoding)));
        // A gateway may verify an advice before it has learned of member version 5.
        let has_later_form = encoding == KeyEncoding::V4 && self.screening_keys.differs_from_v4();
        let later_form = has_later_form.then_some(Cow::Borrowed(self));
        std::iter::once(self.to_encoding(encoding)).chain(earlier_forms).chain(later_form)
    }

    fn replace_encoding(&self, encoding: KeyEncoding) -> Self {
        Self { screening_keys: self.screening_keys.to_earlier_encoding(encoding), ..*self }
    }

    fn encode_fixed_fields(&self) -> ArrayVec<u8, MAX_CANONICAL_BYTES> {
        let mut bytes = ArrayVec::new();
        bytes.extend(self.kind.to_bytes());
        bytes.extend([self.member.0, self.counterparty.0]);
        bytes.extend(self.amount.to_le_bytes());
        bytes.extend(self.currency.0);
        bytes.extend(self.settlement_date.0.to_le_bytes());
        bytes
    }
}
