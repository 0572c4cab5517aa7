//! Bloom filters with double hashing, which are probed in their stored form. About 0.3% of absent
//! keys pass.

const BITS_PER_KEY: usize = 12;
const PROBE_COUNT: u64 = 7;

pub(crate) fn hash_key(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

pub(crate) fn build_filter(key_hashes: &[u64]) -> Vec<u8> {
    let mut filter = vec![0; (key_hashes.len() * BITS_PER_KEY).div_ceil(8)];
    for &key_hash in key_hashes {
        list_probes(filter.len(), key_hash).for_each(|(index, mask)| filter[index] |= mask);
    }
    filter
}

pub(crate) fn may_contain(filter: &[u8], key_hash: u64) -> bool {
    list_probes(filter.len(), key_hash).all(|(index, mask)| filter[index] & mask != 0)
}

/// Returns the byte index and the bit mask of each probe.
fn list_probes(byte_count: usize, key_hash: u64) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBE_COUNT).map(move |probe| {
        let hash = key_hash.wrapping_add(probe.wrapping_mul(key_hash.rotate_left(32)));
        let bit = ((u128::from(hash) * 8 * byte_count as u128) >> 64) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}
