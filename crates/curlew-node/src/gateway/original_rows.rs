//! The encrypted rows of the advice log by which a return finds its original.
//!
//! A row's *alias* follows from the sender and the `payment_id`. A cheating sender can use one id twice, so the
//! keystream follows from a MAC of the plaintext, as in SIV (RFC 5297). The MAC also tells two ids with one alias apart.

use curlew_crypto::{Digest, Keystore};
use curlew_gateway::{FIRST_ALIAS, SealedTransaction};
use curlew_messages::codec;
use curlew_rules::{Currency, MAX_AMOUNT, MemberId, Outcome};

/// Identifies a payment that the member has received: its sender, and the hash of its `payment_id`.
#[derive(Clone, Copy)]
pub(super) struct OriginalId(pub(super) MemberId, pub(super) Digest);

/// A payment whose advice the member has verified.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Original {
    pub(super) position: u64,
    /// Its first verdict.
    pub(super) outcome: Outcome,
    /// A row from before member version 5 has none.
    pub(super) details: Option<OriginalDetails>,
}

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct OriginalDetails {
    pub(super) currency: Currency,
    /// See [`OriginalId::mask_amount`].
    pub(super) masked_amount: [u8; 8],
    /// See [`Self::derive_transaction_key`].
    pub(super) transaction_key: [u8; 8],
}

impl OriginalDetails {
    /// Returns the start of the `digest` of a `TxId`, or zeros without one.
    pub(super) fn derive_transaction_key(digest: Option<Digest>) -> [u8; 8] {
        digest.map_or([0; 8], truncate_digest)
    }
}

fn truncate_digest<const N: usize>(Digest(bytes): Digest) -> [u8; N] {
    *bytes.first_chunk().expect("N is at most 32")
}

fn apply_mask<const N: usize>(bytes: [u8; N], Digest(mask): Digest) -> [u8; N] {
    std::array::from_fn(|index| bytes[index] ^ mask[index])
}

/// Returns the encoding of `value`, followed by zeros.
fn encode_padded<const N: usize>(value: &impl serde::Serialize) -> [u8; N] {
    let (encoded, mut bytes) = (codec::encode(value), [0; N]);
    bytes[..encoded.len()].copy_from_slice(&encoded);
    bytes
}

impl OriginalId {
    fn derive_digest(self, key: &dyn Keystore, purpose: &'static str, input: &[u8]) -> Digest {
        Digest(*key.derive_secret(purpose, &codec::encode(&(self.0, self.1, input))).expose())
    }

    pub(super) fn derive_alias(self, key: &dyn Keystore) -> u64 {
        let digest = self.derive_digest(key, "gateway/original-alias", &[]);
        u64::from_le_bytes(truncate_digest(digest)) | FIRST_ALIAS
    }

    /// Hides `amount` from a holder of `key` who lacks the payment's id or parties, as a content tag does at the sender.
    pub(super) fn mask_amount(self, key: &dyn Keystore, parties: Digest, amount: u64) -> [u8; 8] {
        apply_mask(
            amount.to_le_bytes(),
            self.derive_digest(key, "gateway/original-amount", &parties.0),
        )
    }

    /// Inverts [`Self::mask_amount`]. Other `parties` give `None`, or with a probability of 2^-16 a uniform amount.
    pub(super) fn unmask_amount(
        self,
        key: &dyn Keystore,
        parties: Digest,
        masked: [u8; 8],
    ) -> Option<u64> {
        let amount = u64::from_le_bytes(self.mask_amount(key, parties, u64::from_le_bytes(masked)));
        (amount <= MAX_AMOUNT).then_some(amount)
    }

    /// Returns the alias and its row. Without details, the row's leaf is the MAC, as in release 0.4.0. With
    /// them, the leaf is the ciphertext and the metadata is the MAC.
    pub(super) fn seal_original(
        self,
        key: &dyn Keystore,
        original: Original,
    ) -> (u64, SealedTransaction) {
        let Original { position, outcome, details } = original;
        let derive_mac =
            |plaintext: &[u8]| self.derive_digest(key, "gateway/original-mac", plaintext);
        let row = match details {
            None => {
                let plaintext = encode_padded(&(position, outcome));
                let leaf = derive_mac(&plaintext);
                SealedTransaction { leaf, metadata: self.apply_keystream(key, &leaf.0, plaintext) }
            }
            Some(details) => {
                let plaintext = encode_padded(&(position, outcome, details));
                let metadata = truncate_digest(derive_mac(&plaintext));
                SealedTransaction {
                    leaf: Digest(self.apply_keystream(key, &metadata, plaintext)),
                    metadata,
                }
            }
        };
        (self.derive_alias(key), row)
    }

    fn apply_keystream<const N: usize>(
        self,
        key: &dyn Keystore,
        mac: &[u8],
        bytes: [u8; N],
    ) -> [u8; N] {
        apply_mask(bytes, self.derive_digest(key, "gateway/original-mask", mac))
    }

    pub(super) fn open_original(
        self,
        key: &dyn Keystore,
        row: SealedTransaction,
    ) -> Option<Original> {
        let long_plaintext = self.apply_keystream(key, &row.metadata, row.leaf.0);
        let detailed =
            codec::decode_prefix(&long_plaintext).map(|((position, outcome, details), _)| {
                Original { position, outcome, details: Some(details) }
            });
        let short_plaintext = self.apply_keystream(key, &row.leaf.0, row.metadata);
        let plain = codec::decode_prefix(&short_plaintext)
            .map(|((position, outcome), _)| Original { position, outcome, details: None });
        [detailed, plain].into_iter().flatten().find(|&it| self.seal_original(key, it).1 == row)
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;
    use curlew_rules::hash_payment_id;

    use super::*;

    fn create_id(member: u8, payment_id: &str) -> OriginalId {
        OriginalId(MemberId(member), hash_payment_id(payment_id))
    }

    #[test]
    fn row_opens_only_for_its_sender_and_id_and_shares_no_keystream() {
        let (key, id) = (SoftwareKeystore::from_seed(&[1; 32].into()), create_id(1, "a"));
        let details = OriginalDetails {
            currency: "EUR".parse().unwrap(),
            masked_amount: [255; 8],
            transaction_key: [255; 8],
        };
        for details in [None, Some(details)] {
            let original = Original { position: u64::MAX, outcome: Outcome::PASS, details };
            let (alias, row) = id.seal_original(&key, original);
            assert!(alias >= 1 << 63);
            assert_eq!(id.open_original(&key, row), Some(original));
            for other in [create_id(2, "a"), create_id(1, "b")] {
                assert_ne!(other.derive_alias(&key), alias);
                assert_eq!(other.open_original(&key, row), None);
            }
            let (_, other_row) =
                id.seal_original(&key, Original { position: u64::MAX - 1, ..original });
            assert_ne!(row.metadata[8..], other_row.metadata[8..]);
            assert_ne!(row.leaf.0[8..], other_row.leaf.0[8..]);
            let mut changed = row;
            changed.metadata[0] ^= 1;
            assert_eq!(id.open_original(&key, changed), None);
        }
    }

    #[test]
    fn row_without_details_has_the_plaintext_of_release_0_4() {
        let (key, id) = (SoftwareKeystore::from_seed(&[1; 32].into()), create_id(1, "a"));
        let original = Original { position: 300, outcome: Outcome::PASS, details: None };
        let mut expected = codec::encode(&(300_u64, Outcome::PASS));
        expected.resize(16, 0);
        let (_, row) = id.seal_original(&key, original);
        assert_eq!(id.apply_keystream(&key, &row.leaf.0, row.metadata)[..], expected);
        assert_eq!(row.leaf, id.derive_digest(&key, "gateway/original-mac", &expected));
    }

    #[test]
    fn amount_needs_the_id_and_the_parties() {
        let (key, id) = (SoftwareKeystore::from_seed(&[1; 32].into()), create_id(1, "a"));
        let (parties, other_parties) = (Digest([1; 32]), Digest([2; 32]));
        let masked = id.mask_amount(&key, parties, 900);
        assert_eq!(id.unmask_amount(&key, parties, masked), Some(900));
        assert_eq!(id.unmask_amount(&key, other_parties, masked), None);
        assert_eq!(create_id(1, "b").unmask_amount(&key, parties, masked), None);
    }
}
