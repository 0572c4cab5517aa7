//! Finds the payment that a return names, and decides whether it may be returned.
//!
//! Only the receiver of a payment would ask another node about it. So the verification of a payment's
//! advice leaves a row in the advice log, under an *alias* of the sender and the `payment_id`, and a return
//! reads only that row and the gateway's own index.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::{Finality, LatestReaudits, Verdict};
use curlew_crypto::{Digest, Keystore};
use curlew_gateway::{FIRST_ALIAS, SealedTransaction};
use curlew_http::{BackendError, GatewayBackend, NewPayment, ReturnFault};
use curlew_indexer::index::Index;
use curlew_messages::codec;
use curlew_rules::{
    Currency, MemberId, Outcome, Payment, Policy, UNKNOWN_NUMBER_SUFFIX, hash_payment_id,
    is_uetr_id,
};

use super::advices::read_reaudits;
use super::backend::{Backend, create_unavailable_error};
use super::backfill::read_finalities;
use super::sealed_transactions::find_rows;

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
    pub(super) currency: Option<Currency>,
}

impl Original {
    /// The position and the outcome take at most 13 bytes. The last 3 are the currency, or zeros.
    fn to_bytes(self) -> [u8; 16] {
        let (encoded, mut bytes) = (codec::encode(&(self.position, self.outcome)), [0; 16]);
        let (prefix, currency) = bytes.split_last_chunk_mut().expect("16 bytes include 3");
        prefix[..encoded.len()].copy_from_slice(&encoded);
        *currency = self.currency.map_or([0; 3], |it| it.0);
        bytes
    }

    fn from_bytes(bytes: [u8; 16]) -> Option<Self> {
        let (prefix, &currency) = bytes.split_last_chunk()?;
        let ((position, outcome), _) = codec::decode_prefix(prefix).ok()?;
        Some(Self {
            position,
            outcome,
            currency: (currency != [0; 3]).then_some(Currency(currency)),
        })
    }
}

impl OriginalId {
    fn derive_digest(self, key: &dyn Keystore, purpose: &'static str, input: &[u8]) -> Digest {
        Digest(*key.derive_secret(purpose, &codec::encode(&(self.0, self.1, input))).expose())
    }

    fn derive_alias(self, key: &dyn Keystore) -> u64 {
        let Digest(bytes) = self.derive_digest(key, "gateway/original-alias", &[]);
        u64::from_le_bytes(*bytes.first_chunk().expect("a digest has 32 bytes")) | FIRST_ALIAS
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
        let plaintext = original.to_bytes();
        let tag = self.derive_digest(key, "gateway/original-mac", &plaintext);
        let metadata = self.apply_keystream(key, tag, plaintext);
        (self.derive_alias(key), SealedTransaction { leaf: tag, metadata })
    }

    fn open_original(self, key: &dyn Keystore, row: SealedTransaction) -> Option<Original> {
        let plaintext = self.apply_keystream(key, row.leaf, row.metadata);
        let original = Original::from_bytes(plaintext)?;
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
        Some((index, &new.payment, new.original_payment_id.as_deref()?))
    }));
    if returns.is_empty() {
        return Ok(Vec::new());
    }
    let ids = returns.iter().map(|&(_, it, id)| OriginalId(it.counterparty, hash_payment_id(id)));
    let originals = find_originals(backend, ids.collect()).await;
    let positions = BTreeSet::from_iter(originals.iter().flatten().flatten().map(|it| it.position));
    let positions = Vec::from_iter(positions);
    let (reaudits, finalities, currencies) = tokio::try_join!(
        read_reaudits(backend, positions.clone(), true),
        read_finalities(backend, positions.clone()),
        read_currencies(backend, positions),
    )?;
    let policy = backend.get_policy();
    let check = |payment: &Payment, id: &str, original: Result<Option<Original>, BackendError>| {
        let unknown = match id {
            _ if id.ends_with(UNKNOWN_NUMBER_SUFFIX) => ReturnFault::AmbiguousOriginal,
            _ if is_uetr_id(id) => ReturnFault::UnknownUetr,
            _ => ReturnFault::UnknownOriginal,
        };
        let original = original?.ok_or(unknown)?;
        let position = original.position;
        let finality = finalities.get(&position).copied();
        if finality.is_some_and(|it| it != Finality::Final) {
            return Err(unknown.into());
        }
        let currency = original.currency.or(currencies.get(&position).copied());
        check_original(
            Original { currency, ..original },
            finality.is_some(),
            reaudits[&position],
            payment.currency,
        )?;
        match would_fail_with_original(&policy.clone()?.1, payment) {
            true => Err(BackendError::from(ReturnFault::FailingReturn)),
            false => Ok(()),
        }
    };
    let results = returns.into_iter().zip(originals);
    Ok(results
        .filter_map(|((index, payment, id), it)| Some((index, check(payment, id, it).err()?)))
        .collect())
}

/// Fails unless `original` may be returned in `currency`. Without `is_final`, its finality is unknown so far.
fn check_original(
    original: Original,
    is_final: bool,
    reaudits: LatestReaudits,
    currency: Currency,
) -> Result<(), BackendError> {
    let latest = [reaudits.counterparty_limit, reaudits.sanctions];
    if original.outcome != Outcome::PASS
        || latest.iter().flatten().any(|it| it.verdict == Verdict::Fail)
    {
        Err(ReturnFault::FailedOriginal.into())
    } else if original.currency.is_some_and(|it| it != currency) {
        Err(ReturnFault::OtherCurrency.into())
    } else if !is_final || reaudits.incomplete {
        Err(create_unavailable_error(
            "the gateway lacks the finality or the re-audits of the return's original so far",
        ))
    } else {
        Ok(())
    }
}

/// Whether `policy` fails the return `payment` for a cause that a re-audit would find in its original too. The
/// original has its parties, and at least its amount in the other direction.
fn would_fail_with_original(policy: &Policy, payment: &Payment) -> bool {
    let exceeds_limit = |sender, MemberId(receiver)| {
        let limits = policy.get_transaction_limits(sender, payment.currency);
        limits.and_then(|it| it.get(usize::from(receiver))).is_some_and(|&it| payment.amount > it)
    };
    policy.has_listed_party(payment)
        || exceeds_limit(payment.member, payment.counterparty)
            && exceeds_limit(payment.counterparty, payment.member)
}

/// Returns the currency of each of `positions` whose batch the index has with its terms.
async fn read_currencies(
    backend: &Backend,
    positions: Vec<u64>,
) -> Result<BTreeMap<u64, Currency>, BackendError> {
    let read = move |index: &Index| {
        let mut currencies = BTreeMap::new();
        for position in positions {
            let terms = index
                .get_batch(position)?
                .and_then(|it| it.terms.get((position - it.first_position) as usize));
            currencies.extend(terms.map(|(_, currency)| (position, currency)));
        }
        Ok(currencies)
    };
    backend.read_index(read).await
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
        let original =
            Original { position: u64::MAX, outcome: Outcome::PASS, currency: "EUR".parse().ok() };
        let (alias, row) = id.seal_original(&key, original);
        assert!(alias >= 1 << 63);
        assert_eq!(id.open_original(&key, row), Some(original));
        for other in [other_sender, other_id] {
            assert_ne!(other.derive_alias(&key), alias);
            assert_eq!(other.open_original(&key, row), None);
        }
        let (_, other_row) =
            id.seal_original(&key, Original { position: u64::MAX - 1, ..original });
        assert_ne!(row.metadata[8..], other_row.metadata[8..]);
        let mut changed = row;
        changed.metadata[0] ^= 1;
        assert_eq!(id.open_original(&key, changed), None);
    }

    #[test]
    fn return_waits_for_the_download_of_the_reaudits_and_the_voids() {
        let original = Original { position: 1, outcome: Outcome::PASS, currency: None };
        let check = |is_final, incomplete| {
            let reaudits = LatestReaudits { incomplete, ..Default::default() };
            check_original(original, is_final, reaudits, "EUR".parse().unwrap())
        };
        assert!(check(true, false).is_ok());
        for result in [check(true, true), check(false, false)] {
            assert!(matches!(result, Err(BackendError::Unavailable(_))), "{result:?}");
        }
    }

    #[test]
    fn row_without_a_currency_has_the_plaintext_of_release_0_4() {
        let original = Original { position: 300, outcome: Outcome::PASS, currency: None };
        let mut expected = codec::encode(&(300_u64, Outcome::PASS));
        expected.resize(16, 0);
        assert_eq!(original.to_bytes()[..], expected);
        assert_eq!(Original::from_bytes(original.to_bytes()), Some(original));
    }
}
