//! The proof of the authenticators' tags.

use curlew_crypto::{Element, Extension};
use curlew_rules::{BalanceStatement, MAX_MEMBER_COUNT, Outcome, StatementPart, TransactionKind};

use super::common::Network;
use super::forgery::decide_altered;
use crate::authenticator::rows::{ProofSize, RowVisitor, visit_rows};
use crate::circuit::{MAX_ROW_COUNT, get_rule_row_count};
use crate::hidden::write_authenticators;
use crate::layout::{Layout, split_limbs};

struct ViolationCounter<'a> {
    intermediates: std::slice::Iter<'a, Element>,
    row_count: usize,
    violation_count: usize,
}

impl RowVisitor for ViolationCounter<'_> {
    fn visit_word(&mut self, _: Element) -> Element {
        *self.intermediates.next().unwrap()
    }

    fn visit_row(&mut self, point: Element, factors: &[Element], products: &[Element]) {
        self.row_count += 1;
        self.violation_count +=
            factors.iter().zip(products).filter(|it| point * *it.0 != *it.1).count();
    }
}

#[test]
fn rows_hold_exactly_for_the_true_tags_at_every_flow_length_and_entry() {
    let statement = TransactionKind::Statement { revision: 0, part: StatementPart::OpeningLow };
    for member_count in 1..=MAX_MEMBER_COUNT {
        let layout = Layout::new(2, member_count, 0);
        let max_row_count = ProofSize::new(&layout.retained).row_count;
        let rule_row_count = get_rule_row_count(curlew_rules::MAX_SCREENING_KEY_COUNT);
        assert!(rule_row_count + max_row_count <= MAX_ROW_COUNT);
        let cases = (0..member_count).map(|entry| (TransactionKind::Payment, entry));
        for (kind, entry) in cases.chain([(statement, member_count / 2)]) {
            let mut words = vec![Element::ZERO; layout.word_count()];
            words[layout.retained.record.clone()].fill(Element::new(entry as u64));
            Extension::from_words_mut(&mut words[layout.retained.flow.clone()])[entry] =
                split_limbs(0x1234_5678_9abc);
            write_authenticators(
                &layout,
                kind,
                [1 << 50 | 3, 1 << 55 | 5].map(Element::new),
                &mut words,
            );
            for wrong_index in [None, Some(0), Some(1)] {
                let mut authenticators = layout.get_authenticators(&words).to_vec();
                wrong_index
                    .inspect(|&index: &usize| authenticators[index].imaginary += Element::ONE);
                let intermediates = words[layout.tag_intermediates.clone()].iter();
                let mut counter =
                    ViolationCounter { intermediates, row_count: 0, violation_count: 0 };
                visit_rows(&mut counter, &layout.retained, kind, &words, &authenticators);
                let expected = usize::from(wrong_index.is_some());
                assert_eq!(counter.violation_count, expected, "entry {entry} of {member_count}");
                assert!(counter.row_count <= max_row_count);
            }
        }
    }
}

#[test]
fn change_to_an_authenticator_or_an_intermediate_word_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = network.draw_payment(2);
    let layout = network
        .policy
        .get_layout(network.policy.policy().get_public_terms(&payment).unwrap().size_class)
        .clone();
    for index in layout.authenticators.start..layout.tag_intermediates.end {
        let outcome =
            decide_altered(&mut network, &payment, |_, words| words[index] += Element::ONE);
        assert_eq!(outcome, Outcome::IllFormed, "word {index}");
    }
}

#[test]
fn part_of_a_statement_is_well_formed_only_with_its_true_authenticators() {
    let mut network = Network::new(40, 100);
    let payment = network.draw_payment(2);
    let statement = BalanceStatement {
        member: payment.member,
        currency: payment.currency,
        settlement_date: payment.settlement_date,
        opening_balance: -5,
        closing_balance: 1 << 70,
    };
    for part in statement.to_transactions(0) {
        assert_eq!(decide_altered(&mut network, &part, |_, _| ()), Outcome::PASS);
        for index in 0..4 {
            let outcome = decide_altered(&mut network, &part, |layout, words| {
                words[layout.authenticators.start + index] += Element::ONE;
            });
            assert_eq!(outcome, Outcome::IllFormed, "word {index}");
        }
    }
}
