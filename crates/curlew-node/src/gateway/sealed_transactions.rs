//! The transactions that the advice log keeps, so that the retry of an expired compact advice verifies.
//!
//! A leaf would identify its position, so each is encrypted with a keystream of the member's first key and
//! the position. A position has one transaction and one verdict, so no keystream covers two plaintexts.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{Digest, Keystore};
use curlew_gateway::{Request, Response, SealedTransaction};
use curlew_http::BackendError;
use curlew_messages::certificate::advice::AdvisedTransaction;
use curlew_messages::codec;
use curlew_rules::Outcome;

use super::backend::Backend;

/// By position, the transaction and the verdict of an accepted advice.
pub(super) type LoggedTransactions = BTreeMap<u64, (AdvisedTransaction, Outcome)>;

fn apply_keystream(
    key: &dyn Keystore,
    position: u64,
    input: SealedTransaction,
) -> SealedTransaction {
    let SealedTransaction { leaf: Digest(mut leaf), mut metadata } = input;
    for (index, part) in [&mut leaf[..], &mut metadata].into_iter().enumerate() {
        let mask =
            key.derive_secret("gateway/advice-transaction", &codec::encode(&(position, index)));
        part.iter_mut().zip(mask.expose()).for_each(|(byte, mask)| *byte ^= mask);
    }
    SealedTransaction { leaf: Digest(leaf), metadata }
}

pub(super) fn seal_transaction(
    key: &dyn Keystore,
    (transaction, outcome): (AdvisedTransaction, Outcome),
) -> SealedTransaction {
    let AdvisedTransaction { position, member, policy_version, leaf } = transaction;
    let (encoded, mut metadata) = (codec::encode(&(member, policy_version, outcome)), [0; 16]);
    metadata[..encoded.len()].copy_from_slice(&encoded);
    apply_keystream(key, position, SealedTransaction { leaf, metadata })
}

fn open_transaction(
    key: &dyn Keystore,
    position: u64,
    sealed: SealedTransaction,
) -> Option<(AdvisedTransaction, Outcome)> {
    let SealedTransaction { leaf, metadata } = apply_keystream(key, position, sealed);
    let ((member, policy_version, outcome), _) = codec::decode_prefix(&metadata).ok()?;
    Some((AdvisedTransaction { position, member, policy_version, leaf }, outcome))
}

/// Returns the row that the advice logs of the member's processes have for each position or alias.
pub(super) async fn find_rows(
    backend: &Backend,
    positions: impl Iterator<Item = u64>,
) -> Vec<Result<Option<SealedTransaction>, BackendError>> {
    let convert = |_: &mut _, it| if let Response::FoundAdvice(it) = it { Some(it) } else { None };
    backend.execute_requests(positions.map(Request::FindAdvice).collect(), convert).await
}

/// Returns the transactions that those logs have of `positions`.
pub(super) async fn find_transactions(
    backend: &Backend,
    positions: BTreeSet<u64>,
) -> Result<LoggedTransactions, BackendError> {
    let results = find_rows(backend, positions.iter().copied()).await;
    let mut transactions = LoggedTransactions::new();
    for (position, result) in positions.into_iter().zip(results) {
        let opened = result?.and_then(|it| open_transaction(&*backend.keys.first, position, it));
        transactions.extend(opened.map(|it| (position, it)));
    }
    Ok(transactions)
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;
    use curlew_rules::MemberId;

    use super::*;

    #[test]
    fn sealed_transaction_hides_its_leaf_and_opens_with_the_largest_fields() {
        let (key, leaf) = (SoftwareKeystore::from_seed(&[1; 32].into()), Digest([5; 32]));
        let (member, policy_version) = (MemberId(u8::MAX), u64::MAX);
        let transaction = AdvisedTransaction { position: 7, member, policy_version, leaf };
        let sealed = seal_transaction(&key, (transaction, Outcome::PASS));
        assert_ne!(sealed.leaf, leaf);
        let (actual, outcome) = open_transaction(&key, 7, sealed).unwrap();
        assert_eq!(
            (actual.leaf, actual.member, actual.policy_version, outcome),
            (leaf, member, policy_version, Outcome::PASS)
        );
    }
}
