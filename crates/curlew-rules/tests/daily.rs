//! The encoding of statements and the plaintext evaluation of the daily rules.

mod common;

use common::{EUR, build_config, build_record, convert_record};
use curlew_rules::{
    BALANCE_DIGIT_OFFSETS, BALANCE_DIGIT_WEIGHTS, BalanceStatement, Currency, DailyEvaluator,
    LimitRow, MAX_AMOUNT, MAX_BALANCE, MemberId, Outcome, Payment, Policy, SettlementDate,
    SizeClass, combine_balance,
};
use proptest::prelude::*;

const CHF: Currency = Currency(*b"CHF");

fn build_policy(daily_limit: u64) -> Policy {
    let row = LimitRow {
        member: None,
        counterparty: None,
        currency: EUR,
        transaction_limit: 0,
        daily_limit,
    };
    Policy::new(3, [row], [], SizeClass::Two).unwrap()
}

/// Builds a payment from member 0 to member 1.
fn build_payment(day: u16, amount: u64) -> Payment {
    Payment { amount, settlement_date: SettlementDate(day), ..convert_record(&build_record()) }
}

fn build_statement(
    member: u8,
    day: u16,
    [opening_balance, closing_balance]: [i128; 2],
) -> BalanceStatement {
    let (member, settlement_date) = (MemberId(member), SettlementDate(day));
    BalanceStatement { member, currency: EUR, settlement_date, opening_balance, closing_balance }
}

fn close_conservation(evaluator: &mut DailyEvaluator, day: u16) -> Vec<bool> {
    let outcomes = evaluator.close_day(&build_policy(0), SettlementDate(day));
    outcomes.values().map(|outcome| outcome.conservation).collect()
}

fn generate_balance() -> impl Strategy<Value = i128> {
    let radix = i128::from(MAX_AMOUNT);
    prop_oneof![
        -MAX_BALANCE..=MAX_BALANCE,
        prop::sample::select(vec![-MAX_BALANCE, -1, 0, 1, MAX_BALANCE]),
        // The low part wraps here.
        (1i128 << 47..3 << 46, -1i128..=1)
            .prop_map(move |(high, low)| (high * radix + low - (1 << 95)).min(MAX_BALANCE)),
    ]
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn statement_parts_pass_every_rule_and_encode_the_balances(
        opening in generate_balance(),
        closing in generate_balance(),
    ) {
        let statement = BalanceStatement { currency: CHF, ..build_statement(2, 1, [opening, closing]) };
        let parts = statement.to_transactions(7);
        for part in &parts {
            prop_assert_eq!(build_policy(0).evaluate(part), Ok(Outcome::PASS));
        }
        for (pair, expected) in parts.chunks(2).zip([opening, closing]) {
            let (low, high) = (pair[0].amount, pair[1].amount);
            prop_assert_eq!(combine_balance(low, high), expected);
            let limbs = [low % (1 << 24), low >> 24, high % (1 << 24), high >> 24].map(u64::cast_signed);
            let digits = BALANCE_DIGIT_WEIGHTS.iter().zip(BALANCE_DIGIT_OFFSETS).map(|(weights, offset)| {
                weights.iter().zip(limbs).map(|(weight, limb)| weight * limb).sum::<i64>() + offset
            });
            prop_assert_eq!(digits.rev().fold(0, |sum, digit| (sum << 24) + i128::from(digit)), expected);
        }
    }
}

#[test]
fn exposure_passes_at_the_limit_and_does_not_wrap() {
    let (mut evaluator, policy) = (DailyEvaluator::default(), build_policy(u64::MAX));
    let is_within_limit = |evaluator: &DailyEvaluator, member| {
        evaluator.evaluate_exposure(&policy, SettlementDate(1), (MemberId(member), EUR))
    };
    (0..1 << 16).for_each(|_| evaluator.add_transaction(&build_payment(1, MAX_AMOUNT)));
    evaluator.add_transaction(&build_payment(1, (1 << 16) - 1));
    assert!(is_within_limit(&evaluator, 0));
    evaluator.add_transaction(&build_payment(1, 1));
    assert!(!is_within_limit(&evaluator, 0));
    assert!(is_within_limit(&evaluator, 1));
}

#[test]
fn conservation_needs_an_exact_statement_from_every_member() {
    let mut evaluator = DailyEvaluator::default();
    evaluator.add_transaction(&build_payment(1, 100));
    evaluator.add_statement(&build_statement(0, 1, [30, -70]));
    evaluator.add_statement(&build_statement(1, 1, [0, 101]));
    assert_eq!(close_conservation(&mut evaluator, 1), [true, false, false]);
}

#[test]
fn highest_complete_revision_counts() {
    let mut evaluator = DailyEvaluator::default();
    evaluator.add_statement(&build_statement(0, 1, [5, 6]));
    evaluator.add_statement(&build_statement(0, 1, [5, 5]));
    let incomplete = build_statement(0, 1, [5, 7]).to_transactions(2);
    incomplete[1..].iter().for_each(|part| evaluator.add_transaction(part));
    assert_eq!(close_conservation(&mut evaluator, 1), [true]);
}

#[test]
fn opening_balance_must_equal_the_previous_closing_balance() {
    let mut evaluator = DailyEvaluator::default();
    (0..3).for_each(|member| evaluator.add_statement(&build_statement(member, 1, [9, 9])));
    assert_eq!(close_conservation(&mut evaluator, 1), [true; 3]);
    assert!(close_conservation(&mut evaluator, 2).is_empty());
    evaluator.add_transaction(&build_payment(3, 1));
    evaluator.add_statement(&build_statement(0, 3, [9, 8]));
    evaluator.add_statement(&build_statement(1, 3, [8, 9]));
    assert_eq!(close_conservation(&mut evaluator, 3), [true, false, false]);
    evaluator.add_statement(&build_statement(2, 4, [1, 1]));
    assert_eq!(close_conservation(&mut evaluator, 4), [false]);
}

#[test]
fn opening_balance_after_missing_statements_includes_their_flows() {
    let mut evaluator = DailyEvaluator::default();
    (0..3).for_each(|member| evaluator.add_statement(&build_statement(member, 1, [9, 9])));
    close_conservation(&mut evaluator, 1);
    for day in [2, 3] {
        evaluator.add_transaction(&build_payment(day, 1));
        assert_eq!(close_conservation(&mut evaluator, day), [false; 3]);
    }
    for (member, balance) in [(0, 7), (1, 9), (2, 9)] {
        evaluator.add_statement(&build_statement(member, 4, [balance; 2]));
    }
    assert_eq!(close_conservation(&mut evaluator, 4), [true, false, true]);
}
