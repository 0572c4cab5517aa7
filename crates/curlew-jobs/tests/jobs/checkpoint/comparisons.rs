//! The comparisons with the limits run beside the checks of the totals, and open no result before those pass.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_messages::genesis::AuditorId;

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
