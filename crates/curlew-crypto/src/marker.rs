//! One-line files that name the owner and format of a directory. The checksum distinguishes a
//! corrupt marker, which its node writes again, from the intact marker of another node or release.

use crate::Digest;

/// Returns the content of a marker that states `text`.
pub fn encode_marker(text: &str) -> String {
    format!("{text} {}\n", Digest::compute("marker", text))
}

/// Returns the text of a marker, or `None` if `content` is torn or corrupt.
pub fn decode_marker(content: &[u8]) -> Option<&str> {
    let (text, _) = str::from_utf8(content).ok()?.rsplit_once(' ')?;
    (encode_marker(text).as_bytes() == content).then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_truncation_and_bit_flip_is_detected() {
        let content = encode_marker("curlew-data-1 f01-a1").into_bytes();
        assert_eq!(decode_marker(&content), Some("curlew-data-1 f01-a1"));
        for index in 0..content.len() {
            assert_eq!(decode_marker(&content[..index]), None, "length {index}");
            for bit in 0..8 {
                let mut corrupt = content.clone();
                corrupt[index] ^= 1 << bit;
                assert_eq!(decode_marker(&corrupt), None, "byte {index}, bit {bit}");
            }
        }
    }
}
