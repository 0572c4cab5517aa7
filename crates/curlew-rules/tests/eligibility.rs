//! Policies after members have joined and left.

mod common;

use common::{EUR, build_record, convert_record};
use curlew_rules::{
    DailyEvaluator, Eligibility, LimitRow, MemberId, Outcome, Payment, Policy, PolicyDifference,
    ScreeningKey, SettlementDate, SizeClass,
};

const LEAVER: MemberId = MemberId(2);
const JOINER: MemberId = MemberId(3);
const FIRST_DATE: SettlementDate = SettlementDate(20_000);

/// Returns a policy of 3 members, and the one after [`LEAVER`] has left and [`JOINER`] has joined.
fn create_policies() -> [Policy; 2] {
    let rows = [(None, 500_000), (Some(LEAVER), 7)].map(|(member, limit)| LimitRow {
        member,
        counterparty: None,
        currency: EUR,
        transaction_limit: limit,
        daily_limit: limit,
    });
    let keys = ["A1", "B2"].map(ScreeningKey::from_identifier);
    let before = Policy::new(3, rows, keys, SizeClass::Two).unwrap();
    let before = before.replace_exemptions([keys[0]]).unwrap();
    let mut eligibilities = [Eligibility::UNRESTRICTED; 4];
    eligibilities[usize::from(LEAVER.0)].is_removed = true;
    eligibilities[usize::from(JOINER.0)].first_date = FIRST_DATE;
    [before.clone(), before.replace_members(&eligibilities).unwrap()]
}

fn create_payment(member: MemberId, counterparty: MemberId, date: u16) -> Payment {
    let settlement_date = SettlementDate(date);
    Payment { member, counterparty, settlement_date, ..convert_record(&build_record()) }
}

#[test]
fn change_of_members_keeps_every_part_and_applies_defaults_to_the_joiner() {
    let [before, after] = create_policies();
    assert!(PolicyDifference::compute(Some(&before), &after).is_empty());
    assert_eq!(after.get_transaction_limits(LEAVER, EUR), Some(&[7; 4][..]));
    assert_eq!(after.get_daily_limits(JOINER, EUR), [500_000; 4]);
    let cleared = before.replace_exemptions([]).unwrap();
    let merged =
        PolicyDifference::compute(Some(&before), &cleared).merge_policies(&cleared, &after);
    assert_eq!(merged, after.replace_exemptions([]));
    assert_eq!(merged.unwrap().eligibilities(), after.eligibilities());
}

#[test]
fn both_members_of_a_payment_must_be_eligible_on_its_date() {
    let ([_, policy], other) = (create_policies(), MemberId(0));
    for (member, date, is_eligible) in
        [(LEAVER, 1, false), (JOINER, FIRST_DATE.0 - 1, false), (JOINER, FIRST_DATE.0, true)]
    {
        let payments = [create_payment(member, other, date), create_payment(other, member, date)];
        for (payment, field) in payments.iter().zip(["member", "counterparty"]) {
            let error = policy.check_eligibility(payment).err();
            assert_eq!(error.map(|error| error.field()), (!is_eligible).then_some(field));
            assert_eq!(policy.evaluate(payment) == Ok(Outcome::IllFormed), !is_eligible);
        }
    }
}

#[test]
fn leaver_sends_nothing_and_receives_and_has_verdicts_up_to_its_last_date() {
    let ([_, policy], other) = (create_policies(), MemberId(0));
    let mut eligibilities = policy.eligibilities().to_vec();
    eligibilities[usize::from(LEAVER.0)].last_date = Some(SettlementDate(300));
    let policy = policy.replace_members(&eligibilities).unwrap();
    assert_eq!(Policy::decode(&policy.encode()).unwrap().eligibilities(), eligibilities);
    for (date, is_receiver) in [(300, true), (301, false)] {
        assert_eq!(policy.evaluate(&create_payment(LEAVER, other, date)), Ok(Outcome::IllFormed));
        let outcome = policy.evaluate(&create_payment(other, LEAVER, date)).unwrap();
        assert_eq!(outcome != Outcome::IllFormed, is_receiver);
        let mut evaluator = DailyEvaluator::default();
        evaluator.add_transaction(&create_payment(other, MemberId(1), date));
        let verdicts = evaluator.close_day(&policy, SettlementDate(date));
        assert_eq!(verdicts.contains_key(&(LEAVER, EUR)), is_receiver);
    }
}

#[test]
fn restricted_members_have_one_encoding() {
    let [before, after] = create_policies();
    assert_eq!(Policy::decode(&after.encode()), Ok(after));
    let suffixes: [&[u8]; 6] = [
        &[0, 0, 0, 0],
        &[0, 0, 0, 2],
        &[0, 0, 0, 3],
        &[3, 0, 0, 1],
        &[1, 0, 0, 1, 1, 0, 0, 1],
        &[1, 0, 0],
    ];
    for suffix in suffixes {
        assert!(Policy::decode(&[&before.encode(), suffix].concat()).is_err(), "{suffix:?}");
    }
}

#[test]
fn member_has_daily_verdicts_exactly_on_the_dates_on_which_it_could_receive() {
    let ([_, policy], mut evaluator) = (create_policies(), DailyEvaluator::default());
    evaluator.add_transaction(&create_payment(MemberId(0), MemberId(1), FIRST_DATE.0 - 1));
    evaluator.add_leaver(SettlementDate(FIRST_DATE.0 - 1), LEAVER);
    evaluator.add_transaction(&create_payment(MemberId(0), MemberId(1), FIRST_DATE.0));
    for (date, expected) in [(FIRST_DATE.0 - 1, [0, 1, LEAVER.0]), (FIRST_DATE.0, [0, 1, JOINER.0])]
    {
        let accounts = evaluator.close_day(&policy, SettlementDate(date)).into_keys();
        assert_eq!(Vec::from_iter(accounts.map(|(member, _)| member.0)), expected);
    }
}

#[test]
fn row_for_a_leaver_and_any_member_replaces_its_kept_rows_in_that_direction() {
    let (leaver, other) = (Some(LEAVER), Some(MemberId(0)));
    let create_row = |(member, counterparty)| LimitRow {
        member,
        counterparty,
        currency: EUR,
        transaction_limit: 5,
        daily_limit: 5,
    };
    let [default, incoming, outgoing] =
        [(None, None), (other, leaver), (leaver, other)].map(create_row);
    let policy = Policy::new(4, [default, incoming, outgoing], [], SizeClass::Two).unwrap();
    let policy = policy.replace_members(create_policies()[1].eligibilities()).unwrap();
    for (scope, expected) in [
        ((None, leaver), &[outgoing][..]),
        ((leaver, None), &[incoming]),
        ((other, None), &[incoming, outgoing]),
        ((None, other), &[incoming, outgoing]),
    ] {
        assert_eq!(policy.list_leavers_rows(&[default, create_row(scope)]), expected, "{scope:?}");
    }
}
