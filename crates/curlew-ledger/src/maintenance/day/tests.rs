use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::codec;
use curlew_messages::maintenance::checkpoint::{FinalCheck, FlowCount, Predecessor, StatementId};
use curlew_messages::maintenance::day::{DayEvent, Filing};
use curlew_rules::{Currency, MAX_MEMBER_COUNT, SizeClass, StatementPart};

use super::closings::{MAX_EARLIER_BALANCE_COUNT, get_earlier_balance_limit};
use super::phases::MAX_OWED_STATEMENT_COUNT;
use super::*;

const MEMBER_COUNT: usize = 40;
const MEMBER: MemberId = MemberId(3);
const PAYMENT: PublicTerms = PublicTerms {
    kind: TransactionKind::Payment,
    currency: Currency(*b"EUR"),
    settlement_date: SettlementDate(9),
    size_class: SizeClass::Two,
};
const STATEMENT: PublicTerms = PublicTerms {
    kind: TransactionKind::Statement { revision: 0, part: StatementPart::OpeningLow },
    ..PAYMENT
};
const FILING: Filing = Filing { first_position: 1, currencies: Vec::new() };

/// Orders one transaction of [`MEMBER`] at `position`.
fn find_bar_reason(days: &mut Days, position: u64, terms: PublicTerms) -> Option<BarReason> {
    days.admit_batch(MEMBER_COUNT, MEMBER, position, [terms].into_iter()).into_keys().next()
}

fn admit_statements(days: &mut Days) {
    days.calendar.apply_event(&DayEvent::TotalsFixed(PAYMENT.settlement_date, FILING));
}

/// Orders one transaction at `position`, and returns whether it is admitted.
fn order(days: &mut Days, member: MemberId, position: u64, terms: PublicTerms) -> bool {
    days.admit_batch(MEMBER_COUNT, member, position, [terms].into_iter()).is_empty()
}

/// Settles the transaction at `position`. The ranges of the checkpoints start at 1, 101 and so on.
fn settle(days: &mut Days, position: u64, outcome: Option<Outcome>) -> u64 {
    let mut verdicts = Outcomes::default();
    outcome.inspect(|&outcome| verdicts.insert(0, outcome));
    days.settle_batch(position, position / 100 * 100 + 1, &verdicts).len() as u64
}

fn create_terms(date: u16) -> PublicTerms {
    PublicTerms { settlement_date: SettlementDate(date), ..PAYMENT }
}

#[test]
fn member_has_a_bounded_number_of_groups() {
    let mut days = Days::default();
    for date in 0..MAX_GROUP_COUNT as u16 {
        assert!(order(&mut days, MEMBER, date.into(), create_terms(date)));
    }
    assert_eq!(find_bar_reason(&mut days, 5000, create_terms(5000)), Some(BarReason::GroupLimit));
    assert!(order(&mut days, MEMBER, 5001, create_terms(7)));
    assert!(order(&mut days, MemberId(4), 5002, create_terms(5000)));
    // A refused or ill-formed transaction leaves no group behind.
    assert_eq!(settle(&mut days, 0, None) + settle(&mut days, 1, Some(Outcome::IllFormed)), 0);
    assert_eq!(settle(&mut days, 2, Some(Outcome::PASS)), 1);
    let admissions =
        [5003, 5004, 5005].map(|at| order(&mut days, MEMBER, at.into(), create_terms(at)));
    assert_eq!(admissions, [true, true, false]);
}

#[test]
fn payments_are_barred_before_a_sum_of_limbs_can_wrap() {
    let mut days = Days::default();
    assert!(order(&mut days, MEMBER, 1, PAYMENT));
    let max_count = MAX_TOTAL_PAYMENT_COUNT / MEMBER_COUNT as u64;
    days.groups.get_mut(&Group::new(MEMBER, PAYMENT)).unwrap().payment_count = max_count;
    assert_eq!(find_bar_reason(&mut days, 2, PAYMENT), Some(BarReason::PaymentLimit));
    settle(&mut days, 2, None);
    settle(&mut days, 1, None);
    assert!(order(&mut days, MEMBER, 3, PAYMENT));
    admit_statements(&mut days);
    assert!(order(&mut days, MEMBER, 4, STATEMENT));
}

#[test]
fn plan_counts_only_the_well_formed_payments_below_its_end() {
    let mut days = Days::default();
    let outcomes = [Some(Outcome::PASS), Some(Outcome::IllFormed), None, Some(Outcome::PASS)];
    for (position, outcome) in [201, 1].into_iter().flat_map(|start| (start..).zip(outcomes)) {
        order(&mut days, MEMBER, position, PAYMENT);
        settle(&mut days, position, outcome);
    }
    let policy = PolicyId { version: 1, digest: Digest([0; 32]) };
    for (start, expected) in [(1, (2, 1)), (101, (2, 0)), (201, (4, 1)), (301, (4, 0))] {
        let plan = days.create_plan(MEMBER_COUNT, 1, start..start + 100, policy, false, false);
        assert_eq!(
            (plan.payment_counts[0][0].count, plan.intraday.len()),
            expected,
            "from {start}"
        );
        days.merge_counts(0..plan.positions.end);
    }
    assert_eq!(days.groups[&Group::new(MEMBER, PAYMENT)].settled_counts.len(), 1);
}

#[test]
fn unassigned_currency_is_barred() {
    let terms = PublicTerms { currency: Currency(*b"Z\xff9"), ..PAYMENT };
    assert_eq!(find_bar_reason(&mut Days::default(), 1, terms), Some(BarReason::UnknownCurrency));
}

#[test]
fn no_phase_admits_both_payments_and_statements() {
    use BarReason::{DateOutsideWindow, DayClosed, DayCutOff, TotalsNotFixed};
    let (mut days, date) = (Days::default(), PAYMENT.settlement_date);
    for (event, expected) in [
        (
            DayEvent::WindowMoved(SettlementDate(1)..=SettlementDate(8)),
            [Some(DateOutsideWindow); 2],
        ),
        (DayEvent::WindowMoved(SettlementDate(2)..=date), [None, Some(TotalsNotFixed)]),
        (DayEvent::PaymentsBarred(date), [Some(DayCutOff), Some(TotalsNotFixed)]),
        (DayEvent::TotalsFixed(date, FILING), [Some(DayCutOff), None]),
        (DayEvent::CutOff(date), [Some(DayCutOff), None]),
        (DayEvent::Closing(date), [Some(DayClosed); 2]),
    ] {
        days.calendar.apply_event(&event);
        let actual = [PAYMENT, STATEMENT].map(|terms| find_bar_reason(&mut days, 1, terms));
        assert_eq!(actual, expected, "after {event:?}");
    }
}

#[test]
fn version_1_state_keeps_its_statements_closed_dates_and_closing_balances() {
    let mut state = GroupState::default();
    state.statements.insert(0, [5, 6, 7, 8].map(Some));
    let group = Group::new(MEMBER, PAYMENT);
    let future_dates = [37_000, 37_001, 37_002, 37_003].map(SettlementDate);
    let revisions = BTreeMap::from(future_dates.map(|date| (date, Some((0u16, [Some(1u64); 4])))));
    let history = (revisions, Some(SettlementDate(3)));
    let empty: [u8; 0] = [];
    let bytes = codec::encode(&(
        (BTreeMap::from([(group, state)]), BTreeMap::from([(MEMBER, 1usize)]), &empty[..]),
        (&future_dates[..], &empty[..], &empty[..], None::<SettlementDate>),
        BTreeMap::from([((group.currency, MEMBER), history)]),
    ));
    let mut days = Days::from(codec::decode::<version_1::Days>(&bytes).unwrap());
    assert_eq!(days.groups[&group].get_complete_revision(), Some(0));
    assert!(!days.groups[&group].has_statement_from(9), "it ends no statement window");
    assert_eq!(find_bar_reason(&mut days, 9, create_terms(37_000)), Some(BarReason::DayClosed));
    assert_eq!(days.closings.list_statements().count(), 4);
    // Version 1 has dropped the balance of date 3, but the next one stays.
    assert_eq!(days.closings.get_predecessor(group), Predecessor::Forgotten);
    days.closings.insert(group, Some((0, [None; 4])), Some(future_dates[0]));
    days.closings.retain_needed(MEMBER_COUNT, |dates| !dates.is_empty());
    let expected = Predecessor::Statement(StatementId { group, revision: 0 });
    assert_eq!(days.closings.get_predecessor(Group::new(MEMBER, create_terms(12))), expected);
}

#[test]
fn incomplete_revisions_are_bounded_and_never_replace_a_complete_one() {
    let mut days = Days::default();
    admit_statements(&mut days);
    let complete = StatementPart::ALL.map(|part| (1, part));
    let repeated = [(1, StatementPart::ClosingLow), (0, StatementPart::OpeningLow)];
    let incomplete = (2..50).map(|revision| (revision, StatementPart::OpeningHigh));
    for (position, (revision, part)) in
        (1..).zip(complete.into_iter().chain(repeated).chain(incomplete))
    {
        let kind = TransactionKind::Statement { revision, part };
        order(&mut days, MEMBER, position, PublicTerms { kind, ..PAYMENT });
        settle(&mut days, position, Some(Outcome::PASS));
    }
    days.calendar.apply_event(&DayEvent::Closing(PAYMENT.settlement_date));
    days.progress.insert(PAYMENT.settlement_date, Progress::default());
    let policy = PolicyId { version: 1, digest: Digest([0; 32]) };
    let plan = days.create_plan(MEMBER_COUNT, 1, 1..100, policy, false, false);
    assert!(plan.statements.iter().map(|(id, _)| id.revision).eq([1, 47, 48, 49]));
    assert_eq!(plan.statements[0].1, [1, 2, 3, 4].map(Some));
    assert!(plan.finals.iter().map(|check| check.revision).eq([Some(1)]));
}

#[test]
fn closing_balance_that_is_no_longer_held_is_reported() {
    let mut closings = Closings::default();
    let get_group = |date| Group::new(MEMBER, create_terms(date));
    for date in [10, 20, 30, 40, 50] {
        closings.insert(get_group(date), (date != 40).then_some((0, [None; 4])), None);
    }
    closings.retain_needed(MEMBER_COUNT, |dates| dates.start > SettlementDate(20));
    let get_statement =
        |date| Predecessor::Statement(StatementId { group: get_group(date), revision: 0 });
    let expected = [
        Predecessor::None,
        Predecessor::Forgotten,
        get_statement(20),
        Predecessor::None,
        get_statement(50),
    ];
    assert_eq!([5, 15, 25, 45, 55].map(|date| closings.get_predecessor(get_group(date))), expected);
}

#[test]
fn only_a_members_own_statements_evict_its_earlier_closing_balances() {
    let mut closings = Closings::default();
    let get_group = |member, date| Group::new(MemberId(member), create_terms(date));
    let date_count = MAX_EARLIER_BALANCE_COUNT as u16 + 2;
    for date in (0..date_count).map(|index| 2 * index) {
        closings.insert(get_group(0, date), Some((0, [None; 4])), None);
        closings.insert(get_group(1, date), (date == 0).then_some((0, [None; 4])), None);
    }
    closings.retain_needed(MEMBER_COUNT, |_| true);
    let is_forgotten = |(member, date)| {
        closings.get_predecessor(get_group(member, date)) == Predecessor::Forgotten
    };
    assert_eq!([(0, 1), (0, 3), (1, 1)].map(is_forgotten), [true, false, false]);
}

#[test]
fn largest_plan_fits_in_a_block_result() {
    // More than ISO 4217 has, each with a latest closing balance for every member.
    const CURRENCY_COUNT: usize = 180;
    let group = Group::new(MemberId(u8::MAX), create_terms(u16::MAX));
    let statement = StatementId { group, revision: u16::MAX };
    let statement_bytes = codec::encode(&(statement, [Some(1u64 << 41); 4])).len();
    let predecessor = Predecessor::Statement(statement);
    let check_bytes = codec::encode(&FinalCheck {
        group,
        revision: Some(u16::MAX),
        predecessor,
        is_written_off: true,
    })
    .len();
    // A group has payments and their count, a write-off, an intraday verdict and 4 revisions.
    let count_bytes =
        codec::encode(&vec![FlowCount { width: MAX_MEMBER_COUNT, count: MAX_TOTAL_PAYMENT_COUNT }])
            .len();
    let group_bytes = 3 * codec::encode(&group).len() + count_bytes + 4 * statement_bytes;
    for member_count in 1..=MAX_MEMBER_COUNT {
        // A scheduled cut-off can add one date before those that the members already owe statements for.
        let exempt_count = MAX_OWED_STATEMENT_COUNT + CURRENCY_COUNT;
        let account_bytes = CURRENCY_COUNT * (statement_bytes + check_bytes)
            + (get_earlier_balance_limit(member_count) + exempt_count) * statement_bytes;
        let plan_bytes =
            member_count * (get_group_limit(member_count) * group_bytes + account_bytes);
        assert!(plan_bytes < 11 << 20, "{plan_bytes} bytes with {member_count} members");
    }
}

#[test]
fn owed_statement_counts_toward_the_group_limit_only_with_its_correction() {
    let mut days = Days::default();
    let filing = Filing { currencies: vec![STATEMENT.currency], ..FILING };
    days.calendar.apply_event(&DayEvent::TotalsFixed(STATEMENT.settlement_date, filing));
    days.group_counts.insert(MEMBER, MAX_GROUP_COUNT);
    let kind = TransactionKind::Statement { revision: 1, part: StatementPart::OpeningLow };
    let correction = PublicTerms { kind, ..STATEMENT };
    assert!(order(&mut days, MEMBER, 1, STATEMENT));
    assert_eq!(find_bar_reason(&mut days, 2, correction), Some(BarReason::GroupLimit));
    settle(&mut days, 1, None);
    assert_eq!(days.group_counts.insert(MEMBER, 0), Some(MAX_GROUP_COUNT));
    for (position, terms) in (3..).zip([STATEMENT, correction, correction]) {
        assert!(order(&mut days, MEMBER, position, terms));
    }
    assert_eq!(days.group_counts[&MEMBER], 1);
    (3..6).for_each(|position| _ = settle(&mut days, position, None));
    assert_eq!(days.group_counts[&MEMBER], 0);
}

#[test]
fn sender_is_barred_before_its_first_date_and_after_its_removal() {
    let mut days = Days::default();
    let barred = Some(BarReason::MemberNotEligible);
    days.add_member(MEMBER, PAYMENT.settlement_date);
    assert_eq!(find_bar_reason(&mut days, 1, create_terms(8)), barred);
    assert_eq!(find_bar_reason(&mut days, 2, PAYMENT), None);
    days.remove_member(MEMBER);
    assert_eq!(find_bar_reason(&mut days, 3, PAYMENT), barred);
    admit_statements(&mut days);
    assert_eq!(find_bar_reason(&mut days, 4, STATEMENT), None);
    let settlement_date = SettlementDate(10);
    days.calendar.apply_event(&DayEvent::TotalsFixed(settlement_date, FILING));
    assert_eq!(find_bar_reason(&mut days, 5, PublicTerms { settlement_date, ..STATEMENT }), barred);
}

#[test]
fn joiner_starts_after_a_date_whose_sums_could_wrap_with_it() {
    let mut days = Days::default();
    order(&mut days, MEMBER, 1, PAYMENT);
    let select = |days: &Days| days.select_first_date(MEMBER_COUNT + 1, Some(SettlementDate(5))).0;
    assert_eq!(select(&days), 5);
    days.groups
        .values_mut()
        .for_each(|state| state.payment_count = get_payment_limit(MEMBER_COUNT));
    assert_eq!(select(&days), PAYMENT.settlement_date.0 + 1);
}

/// Release 0.1.0 closed a date with the checkpoint that folded its last payments, so the previous totals lack them.
#[test]
fn lost_payment_of_a_closed_date_is_written_off_and_marks_nothing() {
    let mut days = Days::default();
    let lost = curlew_messages::maintenance::LostTransaction {
        position: 1,
        member: MEMBER,
        terms: PAYMENT,
    };
    assert!(days.check_write_off(&lost, true).is_err());
    days.calendar.cut_off_date = Some(PAYMENT.settlement_date);
    assert!(days.check_write_off(&lost, false).is_err());
    assert_eq!(days.check_write_off(&lost, true), Ok(()));
    days.write_off(&lost);
    assert!(days.written_off.payments.is_empty());
}
