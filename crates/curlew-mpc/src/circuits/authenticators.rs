//! The creation and the check of authenticators, which show any additive change to a shared vector.
//!
//! The tag is the algebraic manipulation detection code of Cramer, Dodis, Fehr, Padró and Wichs
//! (EUROCRYPT 2008). The key is never opened, so a failed check can be repeated, and whoever changed
//! a vector knows the result in advance.

use bytemuck::Zeroable;
use curlew_crypto::{Element, Extension};

use crate::{Abort, Exchange, Lanes, Opened, Session, Share, ZeroTest};

/// One seat's shares of the sum of vectors that their dealer authenticated under one key.
#[derive(Clone, Copy)]
pub struct AuthenticatedSum<'a> {
    /// The sum of the vectors, each of d words.
    pub words: &'a [Element],
    /// The sum of the authenticators. Each has the key k as its real word, and `k^(d + 2)` plus the
    /// sum of `words[j] * k^(j + 1)` as its imaginary word.
    pub authenticator: Extension,
    /// The number of vectors, which is not zero. It must come from a source that liars cannot
    /// change, since another count scales the key.
    pub vector_count: u64,
}

impl AuthenticatedSum<'_> {
    /// Returns the share of a coefficient of the polynomial that has the key as a root.
    fn get_coefficient(&self, degree: usize) -> Element {
        match degree.checked_sub(1) {
            None => -self.authenticator.imaginary,
            Some(index) if index == self.words.len() + 1 => Element::new(self.vector_count),
            Some(index) => self.words.get(index).copied().unwrap_or_default(),
        }
    }

    fn compute_key(&self) -> Element {
        match self.vector_count {
            1 => self.authenticator.real,
            count => self.authenticator.real * Element::new(count).invert(),
        }
    }
}

/// Opens for each of `sums` whether its authenticator matches. A changed sum of d words matches with
/// a probability of at most (d + 1) / p.
///
/// Each sum takes about 2 * sqrt(`max_word_count`) multiplications. It takes 16 rounds for 26 words,
/// and 21 for 80.
///
/// # Panics
/// If a sum has more than `max_word_count` words.
pub async fn verify_authenticators<E: Exchange>(
    session: &mut Session<E>,
    sums: &Lanes<AuthenticatedSum<'_>>,
    max_word_count: usize,
) -> Opened<bool> {
    let tests = prepare_authenticator_tests(session, sums, max_word_count).await;
    session.open_zero_tests(&tests).await
}

/// All rounds of [`verify_authenticators`] but the last. They reveal nothing, whatever the `sums`.
pub async fn prepare_authenticator_tests<E: Exchange>(
    session: &mut Session<E>,
    sums: &Lanes<AuthenticatedSum<'_>>,
    max_word_count: usize,
) -> Lanes<ZeroTest> {
    let differences = compute_tag_differences(session, sums, max_word_count).await;
    session.prepare_zero_tests(&differences, &differences.map(|_| 1)).await
}

/// Returns the shares of an authenticator for each of `vectors`, under a fresh secret key, in a session
/// with one lane. The honest seats' shares of every word must lie on a cubic. Nothing is opened.
pub async fn create_authenticators<E: Exchange>(
    session: &mut Session<E>,
    vectors: &[&[Element]],
) -> Result<Vec<Extension>, Abort> {
    let keys = session.generate_random(|_| vectors.len()).await;
    let sums = vectors.iter().zip(keys.items()).map(|(&words, &key)| AuthenticatedSum {
        words,
        authenticator: Extension::new(key, Element::ZERO),
        vector_count: 1,
    });
    let max_word_count = vectors.iter().map(|words| words.len()).max().unwrap_or(0);
    let tags =
        compute_tag_differences(session, &Lanes::from_single(sums.collect()), max_word_count).await;
    // An unchecked error in a power of the key would be multiplied by a word, and the tag would then
    // match exactly if that word is zero.
    session.verify().await;
    let pairs = keys.items().iter().zip(tags.items());
    let authenticators = pairs.map(|(&key, tag)| Extension::new(key, tag.value())).collect();
    session.get_abort(0).map_or(Ok(authenticators), Err)
}

/// Returns for each of `sums` the right tag under its key minus the tag that it has.
async fn compute_tag_differences<E: Exchange>(
    session: &mut Session<E>,
    sums: &Lanes<AuthenticatedSum<'_>>,
    max_word_count: usize,
) -> Lanes<Share> {
    assert!(sums.items().iter().all(|sum| sum.words.len() <= max_word_count), "word count");
    let max_degree = max_word_count + 2;
    let block_length = max_degree.isqrt() + 1;
    let keys = session.authenticate(&sums.map(AuthenticatedSum::compute_key)).await;
    let powers = session.compute_powers(&keys, block_length).await;
    // Horner's rule, on blocks of coefficients. A sum joins at its leading block.
    let mut values = sums.map(|_| Share::zeroed());
    for start in (0..=max_degree / block_length).rev().map(|block| block * block_length) {
        let has_block = |sum: &AuthenticatedSum| start <= sum.words.len() + 2;
        let products = sums.map_lanes(|lane, sums, output| {
            let inputs = sums.iter().zip(powers[lane].chunks(block_length + 1)).zip(&values[lane]);
            for ((sum, powers), &value) in inputs.filter(|((sum, _), _)| has_block(sum)) {
                let terms = (powers[..block_length].iter().zip(start..)).map(|(power, degree)| {
                    power.multiply_unauthenticated(sum.get_coefficient(degree))
                });
                output.push(value * powers[block_length] + terms.sum());
            }
        });
        let results = session.multiply(products).await;
        values = sums.map_lanes(|lane, sums, output| {
            let mut results = results[lane].iter().copied();
            let get_value = |sum| has_block(sum).then(|| results.next()).flatten();
            output.extend(sums.iter().map(get_value).map(|value| value.unwrap_or(Share::zeroed())));
        });
    }
    values
}
