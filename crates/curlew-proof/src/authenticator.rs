//! Authenticators that detect an additive change to a shared vector without opening their key.
//!
//! The tag is the algebraic manipulation detection code of Cramer, Dodis, Fehr, Padró and Wichs
//! (EUROCRYPT 2008). For a vector of d words, errors in the vector, the key and the tag that were
//! chosen without the key go undetected for at most d + 1 of the 2^61 - 1 keys.

pub(crate) mod rows;

use std::borrow::Cow;

use curlew_crypto::{Digest, Element, Extension, Secret};
use curlew_rules::TransactionKind;

/// A vector that has an authenticator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaggedVector {
    /// Amount, counterparty and screening keys.
    Record,
    /// The amount at the counterparty's index.
    Flow,
}

impl TaggedVector {
    /// Both vectors, in the order in which they are stored.
    pub const ALL: [Self; 2] = [Self::Record, Self::Flow];
}

/// Returns the words that the authenticator of `flow` covers, or their shares. For a part of a
/// statement that is the sum of the entries, because a checkpoint keeps nothing else.
pub fn get_tagged_flow(kind: TransactionKind, flow: &[Element]) -> Cow<'_, [Element]> {
    match kind {
        TransactionKind::Payment => flow.into(),
        TransactionKind::Statement { .. } => {
            let sum: Extension = Extension::from_words(flow).iter().copied().sum();
            vec![sum.real, sum.imaginary].into()
        }
    }
}

/// Returns the key of the authenticators of the flows of the group with `group_key`.
pub fn derive_flow_key(group_key: &Secret) -> Element {
    Extension::from_digest(&Digest(*group_key.expose())).real
}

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
