//! Authenticators that detect an additive change to a shared vector without opening their key.
//!
//! The tag is the algebraic manipulation detection code of Cramer, Dodis, Fehr, Padró and Wichs
//! (EUROCRYPT 2008). For a vector of d words, errors in the vector, the key and the tag that were
//! chosen without the key go undetected for at most d + 1 of the 2^61 - 1 keys.

use curlew_crypto::{Element, Extension};

/// Returns `key` as the real word and the tag of `words` as the imaginary word.
///
/// The tag is `key^(d + 2)` plus the sum of `words[j] * key^(j + 1)`. The sum of n authenticators
/// with one key therefore has n times the key, and the tag of the summed vectors with the leading
/// coefficient n.
pub fn create_authenticator(words: &[Element], key: Element) -> Extension {
    let tag = words.iter().rev().fold(key * key, |partial, &word| (partial + word) * key);
    Extension::new(key, tag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_has_a_leading_power_two_above_the_last_word() {
        let authenticator = create_authenticator(&[3, 4].map(Element::new), Element::new(10));
        assert_eq!(authenticator, Extension::new(Element::new(10), Element::new(10_430)));
    }
}
