//! The comparisons with the limits run beside the checks of the totals, and open no result before those pass.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{MemberId, SettlementDate};
use curlew_sim::Config;

use super::dealings::FIRST_AUTHENTICATOR_ROUND;
use super::harness::*;

const LIAR: AuditorId = AuditorId(4);
const OPENING_ROUND_COUNT: u32 = 1;

#[test]
fn comparisons_stop_before_their_opening_while_a_liar_stalls_a_check() {
    // These rounds are in the checks of the degrees, the runs and the authenticators.
    for withheld_round in [6, 12, FIRST_AUTHENTICATOR_ROUND + 9] {
        let mut harness = Harness::start(create_config(0, 7));
        harness.pay_total(DAILY_LIMIT + 1);
        let last_rounds = Rc::new(RefCell::new(BTreeMap::new()));
        let recorded_rounds = last_rounds.clone();
        harness.simulation.set_fragment_filter(move |sender, _, fragment| {
            let mut rounds_by_job = recorded_rounds.borrow_mut();
            let last_round = rounds_by_job.entry(fragment.job).or_default();
            *last_round = fragment.round.max(*last_round);
            rounds_by_job.len() > 1 || (sender, fragment.round) != (LIAR, withheld_round)
        });
        assert!(!harness.evaluate_exposure());
        let last_rounds = Vec::from_iter(last_rounds.take().into_values());
        assert_eq!(last_rounds.len(), 2, "withheld_round {withheld_round}");
        assert_eq!(
            last_rounds[0] + OPENING_ROUND_COUNT,
            last_rounds[1],
            "withheld_round {withheld_round}"
        );
    }
}

#[test]
fn passes_share_their_rounds_and_an_error_in_the_last_partition_opens_nothing() {
    const MEMBER_COUNT: u8 = 64;
    const FIRST_ROUND: u32 = 1 << 31;
    let config = Config { member_count: MEMBER_COUNT.into(), ..create_config(0, 7) };
    let mut harness = Harness::start(config);
    // 512 groups of 65 comparisons are 3 passes in one partition, and 2 in each of two.
    let groups = (0..8 * u16::from(MEMBER_COUNT)).map(|index| Group {
        date: SettlementDate(DATE.0 + index / u16::from(MEMBER_COUNT)),
        member: MemberId(index as u8 % MEMBER_COUNT),
        ..GROUP
    });
    harness.pay(groups.zip(0..).map(|(group, index)| {
        (group, (group.member.0 + 1) % MEMBER_COUNT, DAILY_LIMIT + u64::from(index % 7 == 0))
    }));
    let last_rounds = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded_rounds = last_rounds.clone();
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        let mut rounds_by_job = recorded_rounds.borrow_mut();
        let last_round = rounds_by_job.entry(fragment.job).or_default();
        // An empty fragment is an acknowledgement or a notice.
        if !fragment.bytes.is_empty() {
            *last_round = fragment.round.max(*last_round);
        }
        // The end of this message is a term of the last partition for a king.
        let is_changed = (sender, fragment.round) == (LIAR, FIRST_ROUND + 2) && fragment.is_last;
        if rounds_by_job.len() == 1 && is_changed {
            let mut bytes = fragment.bytes.to_vec();
            bytes[fragment.bytes.len() - 100] ^= 1;
            fragment.bytes = bytes.into();
        }
        true
    });
    let report = harness.run_checkpoint();
    assert_eq!(report.verdicts.iter().filter(|it| !it.exposure).count(), 74);
    assert_eq!(harness.list_failed_attempts().len(), 1);
    let round_count = last_rounds.take().pop_last().unwrap().1 - FIRST_ROUND;
    // A pass takes at least 20 rounds.
    assert!(round_count < 60, "round_count is {round_count}");
}
