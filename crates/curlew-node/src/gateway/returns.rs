//! Finds the payment that a return names, and decides whether it may be returned.
//!
//! Only the receiver of a payment would ask another node about it. So the verification of a final payment's
//! advice leaves a row in the advice log, under an *alias* of the sender and the `payment_id`, and a return
//! reads only that row and the gateway's own index.

use std::collections::BTreeSet;

use curlew_api::Verdict;
use curlew_crypto::{Digest, Keystore};
use curlew_gateway::SealedTransaction;
use curlew_http::{BackendError, NewPayment, ReturnFault};
use curlew_messages::codec;
use curlew_rules::{MemberId, Outcome, UNKNOWN_NUMBER_SUFFIX, hash_payment_id, is_uetr_id};

use super::advices::read_reaudits;
use super::backend::Backend;
use super::sealed_transactions::find_rows;

/// Identifies a payment that the member has received: its sender, and the hash of its `payment_id`.
#[derive(Clone, Copy)]
pub(super) struct OriginalId(pub(super) MemberId, pub(super) Digest);

/// The position and the first verdict of a final payment.
type Original = (u64, Outcome);

impl OriginalId {
    fn derive_digest(self, key: &dyn Keystore, purpose: &'static str, input: &[u8]) -> Digest {
        Digest(*key.derive_secret(purpose, &codec::encode(&(self.0, self.1, input))).expose())
    }

    fn derive_alias(self, key: &dyn Keystore) -> u64 {
        let Digest(bytes) = self.derive_digest(key, "gateway/original-alias", &[]);
        u64::from_le_bytes(*bytes.first_chunk().expect("a digest has 32 bytes")) | 1 << 63
    }

    fn apply_keystream(self, key: &dyn Keystore, tag: Digest, bytes: [u8; 16]) -> [u8; 16] {
        let Digest(mask) = self.derive_digest(key, "gateway/original-mask", &tag.0);
        std::array::from_fn(|index| bytes[index] ^ mask[index])
    }

    /// Returns the alias and its row. A cheating sender can use one id twice, so the keystream follows from a
    /// MAC of the plaintext, as in SIV (RFC 5297). The MAC also tells two ids with one alias apart.
    pub(super) fn seal_original(
        self,
        key: &dyn Keystore,
        original: Original,
    ) -> (u64, SealedTransaction) {
        let (encoded, mut plaintext) = (codec::encode(&original), [0; 16]);
        plaintext[..encoded.len()].copy_from_slice(&encoded);
        let tag = self.derive_digest(key, "gateway/original-mac", &plaintext);
        let metadata = self.apply_keystream(key, tag, plaintext);
        (self.derive_alias(key), SealedTransaction { leaf: tag, metadata })
    }

    fn open_original(self, key: &dyn Keystore, row: SealedTransaction) -> Option<Original> {
        let plaintext = self.apply_keystream(key, row.leaf, row.metadata);
        let (original, _) = codec::decode_prefix(&plaintext).ok()?;
        (self.seal_original(key, original).1 == row).then_some(original)
    }
}

/// Returns the index and the error of each of `payments` that is a return, and must not be a new payment.
///
/// It waits for no proof of recency: a submission that follows the periodic query would show that it has a return.
pub(super) async fn check_returns(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<Vec<(usize, BackendError)>, BackendError> {
    let returns = Vec::from_iter(payments.iter().enumerate().filter_map(|(index, new)| {
        Some((index, new.payment.counterparty, new.original_payment_id.as_deref()?))
    }));
    if returns.is_empty() {
        return Ok(Vec::new());
    }
    let ids = returns.iter().map(|&(_, sender, id)| OriginalId(sender, hash_payment_id(id)));
    let originals = find_originals(backend, ids.collect()).await;
    let positions = BTreeSet::from_iter(originals.iter().flatten().flatten().map(|it| it.0));
    let reaudits = read_reaudits(backend, positions.into_iter().collect(), false).await?;
    let check = |id: &str, original: Result<Option<Original>, BackendError>| {
        let (position, outcome) = original?.ok_or(match id {
            _ if id.ends_with(UNKNOWN_NUMBER_SUFFIX) => ReturnFault::AmbiguousOriginal,
            _ if is_uetr_id(id) => ReturnFault::UnknownUetr,
            _ => ReturnFault::UnknownOriginal,
        })?;
        let latest = [reaudits[&position].counterparty_limit, reaudits[&position].sanctions];
        let has_passed = outcome == Outcome::PASS
            && latest.iter().flatten().all(|it| it.verdict != Verdict::Fail);
        Ok::<_, BackendError>(has_passed.then_some(()).ok_or(ReturnFault::FailedOriginal)?)
    };
    let results = returns.into_iter().zip(originals);
    Ok(results.filter_map(|((index, _, id), it)| Some((index, check(id, it).err()?))).collect())
}

async fn find_originals(
    backend: &Backend,
    ids: Vec<OriginalId>,
) -> Vec<Result<Option<Original>, BackendError>> {
    let key = &*backend.keys.first;
    let aliases = Vec::from_iter(ids.iter().map(|it| it.derive_alias(key)));
    let rows = ids.into_iter().zip(find_rows(backend, aliases.into_iter()).await);
    rows.map(|(id, row)| Ok(row?.and_then(|it| id.open_original(key, it)))).collect()
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;

    use super::*;

    #[test]
    fn row_opens_only_for_its_sender_and_id_and_shares_no_keystream() {
        let key = SoftwareKeystore::from_seed(&[1; 32].into());
        let [id, other_sender, other_id] = [(1, "a"), (2, "a"), (1, "b")]
            .map(|(member, id)| OriginalId(MemberId(member), hash_payment_id(id)));
        let original = (u64::MAX, Outcome::PASS);
        let (alias, row) = id.seal_original(&key, original);
        assert!(alias >= 1 << 63);
        assert_eq!(id.open_original(&key, row), Some(original));
        for other in [other_sender, other_id] {
            assert_ne!(other.derive_alias(&key), alias);
            assert_eq!(other.open_original(&key, row), None);
        }
        let (_, other_row) = id.seal_original(&key, (u64::MAX - 1, Outcome::PASS));
        assert_ne!(row.metadata[8..], other_row.metadata[8..]);
        let mut changed = row;
        changed.metadata[0] ^= 1;
        assert_eq!(id.open_original(&key, changed), None);
    }
}
