//! A member that pays in many currencies, each of which makes every member owe a statement.

use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::Group;
use curlew_rules::Currency;
use curlew_sim::Config;

use super::days::{find_refusal, get_date, get_group};
use super::harness::*;
use crate::support::decide_motion;

/// Starts a network whose policy has `currency_count` currencies besides the euro.
fn start_with_currencies(member_count: usize, currency_count: usize) -> (Harness, Vec<Currency>) {
    let codes =
        (0..26 * 26 * 26).map(|index| [676, 26, 1].map(|it| b'A' + (index / it % 26) as u8));
    let known = codes.map(Currency).filter(|&it| it != EUR && it.get_decimal_count().is_some());
    let currencies = Vec::from_iter(known.take(currency_count));
    let mut harness = Harness::start(Config { member_count, ..create_config(1, 7) });
    harness.set_policy(create_policy(
        member_count,
        &[&currencies[..], &[EUR]].concat(),
        DAILY_LIMIT,
    ));
    (harness, currencies)
}

#[test]
fn currencies_of_one_member_bar_no_statement_or_payment_of_another() {
    // With this many members, each has 111 groups.
    let (mut harness, currencies) = start_with_currencies(121, 37);
    let list_groups = |member| {
        let groups = (0..3).map(move |offset| get_group(member, offset));
        groups.flat_map(|group| currencies.iter().map(move |&currency| Group { currency, ..group }))
    };
    harness.pay(list_groups(0).map(|group| (group, 2, 1)));
    harness.pay([(get_group(1, 4), 2, 1)]);
    let statements = Vec::from_iter(list_groups(1).map(|group| harness.create_statement(group, 0)));
    harness.state_balances(&statements);
    assert_eq!(find_refusal(&mut harness, get_group(1, 3)), None);
    (0..2).for_each(|offset| drop(harness.close_day(get_date(offset))));
    let verdicts = harness.close_day(get_date(2));
    let mut groups = list_groups(1).filter(|group| group.date == get_date(2));
    assert!(groups.all(|group| verdicts[&group].conservation == Some(true)));
}

#[test]
fn totals_wait_for_an_earlier_close_while_members_owe_too_many_statements() {
    let (mut harness, currencies) = start_with_currencies(3, 120);
    for group in [0, 1, 2].map(|offset| get_group(0, offset)) {
        harness.pay(currencies.iter().map(|&currency| (Group { currency, ..group }, 1, 1)));
    }
    harness.fix_totals(get_date(1));
    let refusal = decide_motion(&mut harness.simulation, &Motion::CutOffDay(DATE)).unwrap_err();
    assert!(refusal.starts_with("each member would owe 240 statements"), "{refusal}");
    let attempt_count = harness.list_attempts().len();
    decide_motion(&mut harness.simulation, &Motion::CutOffDay(get_date(2))).unwrap();
    harness.run_for(20_000);
    assert_eq!(harness.list_attempts().len(), attempt_count);
    harness.close_day(DATE);
    assert!(!harness.simulation.has_fixed_totals(get_date(2)));
    harness.close_day(get_date(1));
    harness.wait_until(|harness| harness.simulation.has_fixed_totals(get_date(2)));
}
