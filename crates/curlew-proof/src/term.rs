//! The terms of an affine function of the vector. The dealer evaluates them, and the weights of an answer are
//! their transpose.

use curlew_crypto::vector::{add_scaled, dot_words};
use curlew_crypto::{Element, Extension};

use crate::authenticator::rows::SparseSums;

/// The element i, which is the weight of the second word of an element.
pub(crate) const IMAGINARY_UNIT: Extension = Extension::new(Element::ZERO, Element::ONE);

/// One term. Each index is that of a word.
#[derive(Clone, Copy)]
pub(crate) enum Term<'a> {
    Plus(usize),
    Minus(usize),
    Constant(Extension),
    /// The element that starts at the index.
    Pair(usize),
    /// The words from the index on, with these weights.
    Weighted(usize, &'a [Extension]),
    /// Sums of words, with these weights.
    Sparse(&'a SparseSums, &'a [Extension]),
}

impl Term<'_> {
    #[inline(always)]
    pub fn evaluate_sum<const N: usize>(terms: [Self; N], words: &[Element]) -> Extension {
        let Some((first, others)) = terms.split_first() else { return Extension::ZERO };
        let mut sum = first.evaluate(words);
        for term in others {
            sum += term.evaluate(words);
        }
        sum
    }

    #[inline(always)]
    fn evaluate(self, words: &[Element]) -> Extension {
        match self {
            Self::Plus(index) => words[index].into(),
            Self::Minus(index) => (-words[index]).into(),
            Self::Constant(value) => value,
            Self::Pair(index) => Extension::new(words[index], words[index + 1]),
            Self::Weighted(start, weights) => dot_words(&words[start..][..weights.len()], weights),
            Self::Sparse(sums, weights) => {
                let mut value = Extension::ZERO;
                for (terms, &weight) in sums.iter().zip(weights) {
                    let add_term =
                        |sum, &(index, factor): &(usize, _)| words[index].multiply_add(factor, sum);
                    value += weight * terms.iter().fold(Element::ZERO, add_term);
                }
                value
            }
        }
    }
}

/// An affine function of the vector, with a weight for each word.
pub(crate) struct AffineFunction {
    pub weights: Vec<Extension>,
    pub constant: Extension,
}

impl AffineFunction {
    pub fn new(word_count: usize) -> Self {
        Self { weights: vec![Extension::ZERO; word_count], constant: Extension::ZERO }
    }

    /// Adds `scale` times `term`.
    #[inline(always)]
    pub fn add_term(&mut self, term: Term, scale: Extension) {
        let Self { weights, constant } = self;
        match term {
            Term::Plus(index) => weights[index] += scale,
            Term::Minus(index) => weights[index] = weights[index] - scale,
            Term::Constant(value) => *constant += scale * value,
            Term::Pair(index) => {
                weights[index] += scale;
                weights[index + 1] += multiply_by_unit(scale);
            }
            Term::Weighted(start, terms) => {
                add_scaled(&mut weights[start..][..terms.len()], terms, scale)
            }
            Term::Sparse(sums, sum_weights) => {
                for (terms, &sum_weight) in sums.iter().zip(sum_weights) {
                    let weight = scale * sum_weight;
                    for &(index, factor) in terms {
                        weights[index] +=
                            if factor == Element::ONE { weight } else { weight * factor };
                    }
                }
            }
        }
    }
}

#[inline(always)]
pub(crate) fn multiply_by_unit(value: Extension) -> Extension {
    Extension::new(-value.imaginary, value.real)
}

/// Returns the weights of the words of consecutive elements that have `element_weights`.
pub(crate) fn list_word_weights(
    element_weights: impl Iterator<Item = Extension>,
) -> Vec<Extension> {
    let pairs = element_weights.map(|weight| [weight, multiply_by_unit(weight)]);
    Vec::from_iter(pairs).into_flattened()
}
