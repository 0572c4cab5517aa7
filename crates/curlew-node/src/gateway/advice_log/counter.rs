//! The encryption of a session's write count: a random salt, a MAC of the salt and the count, and the
//! count under a mask that derives from the MAC. Two values reveal nothing about their counts.

use curlew_crypto::{Keystore, Secret};
use curlew_messages::advice_counter::SealedCounter;
use curlew_messages::codec;
use curlew_messages::entry::Tag;

fn compute_mac(key: &dyn Keystore, nonce: Tag, salt: Tag, count: u64) -> Tag {
    let input = codec::encode(&(nonce, salt, count));
    Tag::from_secret(&key.derive_secret("gateway/advice-counter-mac", &input))
}

fn derive_mask(key: &dyn Keystore, mac: Tag) -> u64 {
    let Tag(bytes) = Tag::from_secret(&key.derive_secret("gateway/advice-counter-mask", &mac.0));
    u128::from_le_bytes(bytes) as u64
}

/// Encrypts the `count` of the session with `nonce`.
pub(super) fn seal_count(key: &dyn Keystore, nonce: Tag, count: u64) -> SealedCounter {
    let salt = Tag::from_secret(&Secret::generate());
    let mac = compute_mac(key, nonce, salt, count);
    let bytes = [&salt.0[..], &mac.0, &(count ^ derive_mask(key, mac)).to_le_bytes()].concat();
    SealedCounter(bytes.try_into().expect("16 + 16 + 8 bytes"))
}

fn open_count(key: &dyn Keystore, nonce: Tag, SealedCounter(bytes): &SealedCounter) -> Option<u64> {
    let (&[salt, mac], masked) = bytes.as_chunks() else { return None };
    let count = u64::from_le_bytes(masked.try_into().ok()?) ^ derive_mask(key, Tag(mac));
    (compute_mac(key, nonce, Tag(salt), count) == Tag(mac)).then_some(count)
}

/// Returns the highest authentic count of the session with `nonce` among `counters`, or 0.
pub(super) fn find_max_count(key: &dyn Keystore, nonce: Tag, counters: &[SealedCounter]) -> u64 {
    counters.iter().filter_map(|counter| open_count(key, nonce, counter)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;

    use super::*;

    #[test]
    fn counter_differs_each_time_and_cannot_be_altered() {
        let (key, nonce) = (SoftwareKeystore::from_seed(&[1; 32].into()), Tag([2; _]));
        let [first, second] = [7, 7].map(|count| seal_count(&key, nonce, count));
        assert!(first.0.chunks(8).zip(second.0.chunks(8)).all(|(left, right)| left != right));
        assert_eq!([nonce, Tag([3; _])].map(|it| open_count(&key, it, &first)), [Some(7), None]);
        for offset in 0..first.0.len() {
            let mut altered = first;
            altered.0[offset] ^= 1;
            assert_eq!(open_count(&key, nonce, &altered), None, "offset {offset}");
        }
    }
}
