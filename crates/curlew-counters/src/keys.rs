//! The keys and MACs between a ledger node and a gateway process.
//!
//! A MAC is the truncated hash of the key and an input of fixed length, so it cannot be extended.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use curlew_crypto::{Digest, Hasher, Keystore, PublicKey, Secret};
use curlew_messages::advice_counter::{CounterKey, CounterMac, SealedCounter};
use curlew_messages::{FirmId, NodeId, codec};

/// Derives a ledger node's key for each gateway process, so that the node stores none.
pub struct KeyIssuer(Secret);

impl KeyIssuer {
    /// Creates the issuer of the ledger node of `firm`.
    pub fn new(keystore: &dyn Keystore, network_id: Digest, firm: FirmId) -> Self {
        Self(
            keystore
                .derive_secret("ledger/advice-counter-keys", &codec::encode(&(network_id, firm))),
        )
    }

    /// Returns the key of `process`. It changes with `member_key`, whose former holder loses access.
    pub fn derive_key(&self, process: NodeId, member_key: PublicKey) -> CounterKey {
        let hasher = Hasher::new("advice-counter/key").chain(self.0.expose()).chain(member_key);
        CounterKey(hasher.chain(codec::encode(&process)).finish().0)
    }
}

/// Authorizes the replacement of `previous` by `counter`.
pub(crate) fn compute_write_mac(
    key: &CounterKey,
    previous: &SealedCounter,
    counter: &SealedCounter,
) -> CounterMac {
    finish_mac(Hasher::new("advice-counter/write").chain(key.0).chain(previous.0).chain(counter.0))
}

/// States that `counter` is durable, and that the node had `height` after the counter was sealed.
pub(crate) fn compute_receipt_mac(
    key: &CounterKey,
    counter: &SealedCounter,
    height: Option<u64>,
) -> CounterMac {
    let hasher = Hasher::new("advice-counter/receipt").chain(key.0).chain(counter.0);
    finish_mac(hasher.chain([height.is_some().into()]).chain(height.unwrap_or(0).to_le_bytes()))
}

fn finish_mac(hasher: Hasher) -> CounterMac {
    CounterMac(*hasher.finish().0.first_chunk().expect("a digest is longer than a MAC"))
}

/// Compares in constant time.
pub(crate) fn is_same_mac(expected: CounterMac, actual: CounterMac) -> bool {
    verify_slices_are_equal(&expected.0, &actual.0).is_ok()
}
