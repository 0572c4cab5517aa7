//! An encoded policy, compressed against an earlier version. A node processes no block until it has the
//! block's policy, and a daily list changes few of its megabytes. See journal/policy-changes.md.
//!
//! A delta is one Zstandard frame (RFC 8878) whose prefix is the earlier encoding.

use std::io::{Read, Write};

use curlew_rules::MAX_POLICY_BYTES;
use zstd::stream::{Decoder, Encoder};

/// The window covers two of the largest policies.
const WINDOW_LOG: u32 = (2 * MAX_POLICY_BYTES).ilog2();

/// Returns the delta from `base` to `content`.
pub fn create_delta(base: &[u8], content: &[u8]) -> Vec<u8> {
    let compress = || {
        let mut encoder = Encoder::with_ref_prefix(Vec::new(), 1, base)?;
        encoder.window_log(WINDOW_LOG)?;
        encoder.long_distance_matching(true)?;
        encoder.set_pledged_src_size(Some(content.len() as u64))?;
        encoder.write_all(content)?;
        encoder.finish()
    };
    compress().expect("the parameters are valid, and the output is a vector")
}

/// Returns the unverified content, unless `delta` is malformed or gives more than [`MAX_POLICY_BYTES`].
pub fn apply_delta(base: &[u8], delta: &[u8]) -> Option<Vec<u8>> {
    let mut decoder = Decoder::with_ref_prefix(delta, base).ok()?.single_frame();
    decoder.window_log_max(WINDOW_LOG).ok()?;
    let mut content = Vec::with_capacity(base.len());
    decoder.take(MAX_POLICY_BYTES as u64 + 1).read_to_end(&mut content).ok()?;
    (content.len() <= MAX_POLICY_BYTES).then_some(content)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use curlew_rules::{Policy, ScreeningKey, SizeClass};

    use super::*;

    fn encode_policy(indices: Range<u32>) -> Vec<u8> {
        let keys = indices.map(|index| ScreeningKey::from_identifier(&format!("LISTED{index}")));
        Policy::new(2, [], keys, SizeClass::Two).unwrap().encode()
    }

    #[test]
    fn delta_grows_with_the_changed_keys_and_not_with_the_list() {
        let base = encode_policy(0..400_000);
        for (changed_count, max_length) in [(0, 1000), (100, 10_000), (1000, 80_000)] {
            let content = encode_policy(changed_count..400_000 + changed_count);
            let delta = create_delta(&base, &content);
            assert!(delta.len() <= max_length, "{} bytes for {changed_count}", delta.len());
            assert!(apply_delta(&base, &delta) == Some(content));
        }
    }

    #[test]
    fn delta_from_an_empty_base_applies_to_any_base() {
        let content = encode_policy(0..100);
        let delta = create_delta(&[], &content);
        assert_eq!(apply_delta(&encode_policy(50..150), &delta), Some(content));
    }

    #[test]
    fn truncated_and_oversized_deltas_are_rejected() {
        let base = encode_policy(0..100);
        let delta = create_delta(&base, &encode_policy(1..101));
        assert!((1..delta.len()).all(|length| apply_delta(&base, &delta[..length]).is_none()));
        let oversized = create_delta(&base, &vec![0; MAX_POLICY_BYTES + 1]);
        assert!(apply_delta(&base, &oversized).is_none());
    }
}
