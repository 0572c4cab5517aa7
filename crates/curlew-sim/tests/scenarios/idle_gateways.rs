//! A gateway's tick slows down while the ledger orders nothing.

use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

/// Returns how many distinct timeouts the gateway of [`MEMBER`] sets within 2 s.
fn count_timeouts(simulation: &mut Simulation) -> usize {
    let read_timeout = |_| {
        simulation.run_for(10);
        simulation.get_gateway(MEMBER).unwrap().poll_timeout()
    };
    let mut timeouts_ms = Vec::from_iter((0..200).map(read_timeout));
    timeouts_ms.retain(|time_ms| time_ms % 100 == 0);
    timeouts_ms.dedup();
    timeouts_ms.len()
}

#[test]
fn tick_is_slow_only_from_30_seconds_after_any_members_last_payment() {
    let mut simulation = start_simulation(Config { member_count: 2, ..Config::new(0, 7) });
    for _ in 0..2 {
        simulation.run_for(20_000);
        assert!(count_timeouts(&mut simulation) >= 19);
        simulation.run_for(10_000);
        assert!(count_timeouts(&mut simulation) <= 6);
        complete_payment(&mut simulation, OTHER_MEMBER);
    }
    assert_clean(simulation);
}

#[test]
fn own_payment_restores_the_tick_before_the_ledger_orders_it() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.run_for(32_000);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    submit_payment(&mut simulation, MEMBER);
    assert!(count_timeouts(&mut simulation) >= 19);
    simulation.end_fault(stall);
    assert_clean(simulation);
}
