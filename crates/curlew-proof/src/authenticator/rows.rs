//! The rows that prove the tags of both authenticators.
//!
//! One row checks all steps of Horner's rule for one polynomial, because they have the point as a
//! common factor. Each step takes one hidden word. The same code counts those words, computes them
//! and reads them, so the dealer and the holders cannot differ on their order.

use arrayvec::ArrayVec;
use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_MEMBER_COUNT, MAX_SCREENING_KEY_COUNT, TransactionKind};

use crate::layout::{Layout, RetainedLayout};

/// Bounds the coefficients of a record's polynomial, and the blocks of a flow.
pub(crate) const MAX_COEFFICIENT_COUNT: usize =
    4 + 2 * MAX_SCREENING_KEY_COUNT + MAX_MEMBER_COUNT.isqrt();

pub(crate) type Coefficients = ArrayVec<Element, MAX_COEFFICIENT_COUNT>;

/// What a pass over the rows does with their words.
pub(crate) trait RowVisitor {
    /// Returns the next intermediate word. In the plaintext vector it must be `value`.
    fn visit_word(&mut self, value: Element) -> Element;

    /// Requires `point * factors[j] == products[j]` for every j.
    fn visit_row(&mut self, _point: Element, _factors: &[Element], _products: &[Element]) {}
}

/// Visits the rows for the `authenticators` of the record and of the flow in `words`.
#[inline(always)]
pub(crate) fn visit_rows(
    visitor: &mut impl RowVisitor,
    layout: &RetainedLayout,
    kind: TransactionKind,
    words: &[Element],
    authenticators: &[Extension],
) {
    visit_dense_tag(visitor, &words[layout.record.clone()], authenticators[0]);
    let flow = &words[layout.flow.clone()];
    match kind {
        TransactionKind::Payment => visit_flow_tag(visitor, flow, authenticators[1]),
        TransactionKind::Statement { .. } => {
            visit_dense_tag(visitor, &super::get_tagged_flow(kind, flow), authenticators[1]);
        }
    }
}

#[inline(always)]
fn visit_dense_tag(visitor: &mut impl RowVisitor, words: &[Element], authenticator: Extension) {
    let Extension { real: key, imaginary: tag } = authenticator;
    let mut coefficients = Coefficients::from_iter([Element::ZERO]);
    coefficients.extend(words.iter().copied().chain([key]));
    evaluate_polynomial(visitor, key, &coefficients, Some(tag));
}

/// Other rows show that only one entry of `flow` is not zero. Cut into blocks of B words, the flow is
/// then the sum of its blocks, shifted to that entry's block p. Its polynomial is therefore that of
/// the sum times k^(B * p), and the blocks' own sums give that power times the sum of all words.
/// This takes about 2 * sqrt(d) steps for d words.
#[inline(always)]
fn visit_flow_tag(visitor: &mut impl RowVisitor, flow: &[Element], authenticator: Extension) {
    let Extension { real: key, imaginary: tag } = authenticator;
    let degree = flow.len() + 2;
    let mut squares = Coefficients::from_iter([key]);
    for index in 0..degree.ilog2() as usize {
        squares.push(multiply_words(visitor, squares[index], squares[index]));
    }
    let leading_power = (squares.iter().enumerate())
        .filter_map(|(bit, &square)| (degree >> bit & 1 == 1).then_some(square))
        .reduce(|product, square| multiply_words(visitor, product, square))
        .expect("the degree is not zero");

    // The block length is even, so no entry spans two blocks.
    let block_bits = flow.len().ilog2().div_ceil(2) as usize;
    let mut column_sums: Coefficients =
        std::iter::repeat_n(Element::ZERO, 1 + (1 << block_bits)).collect();
    let mut block_sums = Coefficients::new();
    for block in flow.chunks(1 << block_bits) {
        column_sums[1..].iter_mut().zip(block).for_each(|(sum, &word)| *sum += word);
        block_sums.push(add_words(block));
    }
    let unshifted = evaluate_polynomial(visitor, key, &column_sums, None);
    let scaled_shift = evaluate_polynomial(visitor, squares[block_bits], &block_sums, None);
    let product = multiply_words(visitor, unshifted, scaled_shift);
    // The sum of the amount's limbs is in 1..2^25, so the row determines the tag.
    visitor.visit_row(add_words(&block_sums), &[tag - leading_power], &[product]);
}

#[inline(always)]
fn add_words(words: &[Element]) -> Element {
    Element::from_wide(words.iter().map(|word| u128::from(word.value())).sum())
}

#[inline(always)]
fn multiply_words(visitor: &mut impl RowVisitor, left: Element, right: Element) -> Element {
    let product = visitor.visit_word(left * right);
    visitor.visit_row(left, &[right], &[product]);
    product
}

/// Returns the value at `point` of the polynomial with `coefficients`, lowest degree first. If
/// `expected` is given, it replaces the word of the last step.
#[inline(always)]
fn evaluate_polynomial(
    visitor: &mut impl RowVisitor,
    point: Element,
    coefficients: &[Element],
    expected: Option<Element>,
) -> Element {
    let (mut factors, mut products) = (Coefficients::new(), Coefficients::new());
    let mut partial = *coefficients.last().expect("a polynomial has a coefficient");
    for (degree, &coefficient) in coefficients.iter().enumerate().rev().skip(1) {
        factors.push(partial);
        partial = (expected.filter(|_| degree == 0))
            .unwrap_or_else(|| visitor.visit_word(partial * point + coefficient));
        products.push(partial - coefficient);
    }
    visitor.visit_row(point, &factors, &products);
    partial
}

/// The size of the proof for a payment. That for a part of a statement is smaller, and is padded.
#[derive(Default)]
pub(crate) struct ProofSize {
    pub word_count: usize,
    pub row_count: usize,
}

impl ProofSize {
    pub fn new(layout: &RetainedLayout) -> Self {
        let (mut size, words) = (Self::default(), vec![Element::ZERO; layout.flow.end]);
        visit_rows(&mut size, layout, TransactionKind::Payment, &words, &[Extension::ZERO; 2]);
        size
    }
}

impl RowVisitor for ProofSize {
    fn visit_word(&mut self, value: Element) -> Element {
        self.word_count += 1;
        value
    }

    fn visit_row(&mut self, _: Element, _: &[Element], _: &[Element]) {
        self.row_count += 1;
    }
}

/// For each equation of a row, the indices and coefficients of the words that it adds up.
pub(crate) type SparseSums = Vec<Vec<(usize, Element)>>;

/// The factors, the point and the products of one row.
pub(crate) type TagRow = [SparseSums; 3];

/// Returns the rows of [`visit_rows`] as sums of words. They are linear, so the vector in which one word is 1
/// gives that word's coefficients.
pub(crate) fn list_tag_rows(layout: &Layout, kind: TransactionKind) -> Vec<TagRow> {
    let (mut rows, mut words) = (Vec::new(), vec![Element::ZERO; layout.word_count()]);
    for word_index in
        (0..layout.retained.flow.end).chain(layout.hidden.start..layout.tag_intermediates.end)
    {
        words[word_index] = Element::ONE;
        let intermediates = words[layout.tag_intermediates.clone()].iter();
        let recorder =
            &mut RowRecorder { rows: &mut rows, row_count: 0, word_index, intermediates };
        visit_rows(recorder, &layout.retained, kind, &words, layout.get_authenticators(&words));
        words[word_index] = Element::ZERO;
    }
    rows
}

struct RowRecorder<'a> {
    rows: &'a mut Vec<TagRow>,
    row_count: usize,
    word_index: usize,
    intermediates: std::slice::Iter<'a, Element>,
}

impl RowVisitor for RowRecorder<'_> {
    fn visit_word(&mut self, _: Element) -> Element {
        *self.intermediates.next().expect("the layout has counted the words")
    }

    fn visit_row(&mut self, point: Element, factors: &[Element], products: &[Element]) {
        if self.row_count == self.rows.len() {
            self.rows.push(TagRow::default());
        }
        for (sums, values) in
            self.rows[self.row_count].iter_mut().zip([factors, &[point], products])
        {
            sums.resize(values.len(), Vec::new());
            for (sum, &value) in sums.iter_mut().zip(values) {
                sum.extend((value != Element::ZERO).then_some((self.word_index, value)));
            }
        }
        self.row_count += 1;
    }
}

/// Writes the intermediate words of a plaintext vector.
impl RowVisitor for std::slice::IterMut<'_, Element> {
    fn visit_word(&mut self, value: Element) -> Element {
        *self.next().expect("the layout has counted the words") = value;
        value
    }
}
