//! A gateway whose uplink has a limited bandwidth.

use curlew_api::Wait;
use curlew_rules::{Policy, SizeClass};
use curlew_sim::{Config, Fault, LinkConditions, Simulation};

use crate::support::*;

const FILE_TIMEOUT_MS: u64 = 300_000;

/// Starts 10 firms whose payments have size class 12.
fn start_with_uplink(
    megabits_per_second: f64,
    round_trip_ms: u64,
    replica_count: usize,
) -> Simulation {
    let link_conditions =
        LinkConditions { delay_ms: round_trip_ms / 2, ..LinkConditions::default() };
    let config =
        Config { link_conditions, replica_count, max_link_delay_ms: 1, ..Config::new(0, 10) };
    let mut simulation = start_simulation(config);
    let policy = &simulation.policies()[0];
    let policy =
        Policy::new(policy.member_count(), policy.limit_rows().to_vec(), [], SizeClass::Twelve);
    simulation.set_policy(policy.unwrap());
    simulation.run_for(5000);
    simulation.limit_uplink(GATEWAY, megabits_per_second);
    simulation
}

/// Waits until each of `payments` has its verdict, and returns how long that took.
#[track_caller]
fn wait_for_verdicts(simulation: &mut Simulation, payments: &[usize]) -> u64 {
    let start_ms = simulation.now_ms();
    for &payment in payments {
        let get_state =
            |it: &Simulation| it.get_state(payment).filter(|it| it.satisfies(Wait::Verdict));
        simulation.run_until(FILE_TIMEOUT_MS, |it| get_state(it).is_some());
        let state = get_state(simulation);
        assert!(state.is_some_and(|it| it.get_outcome().is_some()), "payment {payment}: {state:?}");
    }
    simulation.now_ms() - start_ms
}

fn count_refused_attempts(simulation: &Simulation) -> u64 {
    let gateways = simulation.list_nodes().filter(|node| node.to_identity() == GATEWAY);
    gateways.map(|it| simulation.get_replica(it).unwrap().statistics().refused_count).sum()
}

/// Returns the time in which the uplink sends the shares of `payment_count` payments.
fn get_sending_time_ms(
    simulation: &Simulation,
    payment_count: usize,
    megabits_per_second: f64,
) -> f64 {
    let policy = &simulation.get_gateway(MEMBER).unwrap().get_loaded_policy().unwrap().compiled;
    (payment_count * policy.get_dealt_length(SizeClass::Twelve)) as f64
        / (125.0 * megabits_per_second)
}

/// Submits a file of `payment_count` payments, and checks that their shares take most of the uplink.
fn assert_file_uses_uplink(
    megabits_per_second: f64,
    round_trip_ms: u64,
    replica_count: usize,
    payment_count: usize,
) {
    let mut simulation = start_with_uplink(megabits_per_second, round_trip_ms, replica_count);
    let payments = simulation.submit_payments(MEMBER, payment_count, 0);
    let duration_ms = wait_for_verdicts(&mut simulation, &payments);
    assert_eq!(count_refused_attempts(&simulation), 0);
    let utilization =
        get_sending_time_ms(&simulation, payment_count, megabits_per_second) / duration_ms as f64;
    assert!(utilization >= 0.8, "the shares used {utilization} of the uplink");
    assert_clean(simulation);
}

#[test]
fn file_uses_a_slow_uplink_without_a_refusal() {
    assert_file_uses_uplink(20.0, 0, 1, 800);
}

#[test]
fn file_uses_a_distant_uplink_without_a_refusal() {
    assert_file_uses_uplink(20.0, 100, 1, 1000);
}

#[test]
fn replicas_share_an_uplink_without_a_refusal() {
    assert_file_uses_uplink(20.0, 30, 3, 800);
}

#[test]
fn file_uses_a_faster_uplink_without_a_refusal() {
    assert_file_uses_uplink(100.0, 30, 1, 2000);
}

#[test]
fn backlog_of_a_ledger_stall_causes_no_refusal() {
    let (mut simulation, mut payments) = (start_with_uplink(20.0, 30, 1), Vec::new());
    let mut apply_load = |simulation: &mut Simulation, duration_ms| {
        for _ in 0..duration_ms / 100 {
            payments.extend(simulation.submit_payments(MEMBER, 5, 0));
            simulation.run_for(100);
        }
    };
    apply_load(&mut simulation, 2000);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    apply_load(&mut simulation, 10_000);
    simulation.end_fault(stall);
    apply_load(&mut simulation, 5000);
    wait_for_verdicts(&mut simulation, &payments);
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn uplink_that_slows_down_refuses_no_payment_and_sends_no_refused_deals() {
    let mut simulation = start_with_uplink(1000.0, 0, 1);
    let payments = simulation.submit_payments(MEMBER, 1000, 0);
    // As after the burst of a token bucket, the first batch has shown a fast link.
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_known_acceptances(it, GATEWAY) > 0));
    simulation.limit_uplink(GATEWAY, 10.0);
    let duration_ms = wait_for_verdicts(&mut simulation, &payments);
    assert!(count_refused_attempts(&simulation) >= 500);
    let sending_ms = get_sending_time_ms(&simulation, payments.len(), 10.0);
    assert!(
        (duration_ms as f64) < 1.3 * sending_ms,
        "{duration_ms} ms for {sending_ms} ms of shares"
    );
    assert_clean(simulation);
}

#[test]
fn uplink_below_the_initial_window_refuses_no_payment() {
    let mut simulation = start_with_uplink(0.5, 30, 1);
    let payments = simulation.submit_payments(MEMBER, 100, 0);
    wait_for_verdicts(&mut simulation, &payments);
    assert_clean(simulation);
}

#[test]
fn payments_are_refused_if_the_uplink_cannot_send_one_in_time() {
    let mut simulation = start_with_uplink(0.05, 0, 1);
    let payments = simulation.submit_payments(MEMBER, 10, 0);
    simulation
        .run_until(FILE_TIMEOUT_MS, |it| it.get_gateway(MEMBER).unwrap().pending_count() == 0);
    for payment in payments {
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).is_transient_refusal());
    }
}

#[test]
fn configured_uplink_rate_orders_a_burst_after_an_idle_period_in_one_round() {
    let durations_ms = [None, Some(1000)].map(|configured_rate| {
        let mut simulation = start_with_uplink(1000.0, 100, 1);
        configured_rate.inspect(|&rate| simulation.set_uplink_rate(GATEWAY, rate));
        simulation.run_for(20_000);
        let payments = simulation.submit_payments(MEMBER, 500, 0);
        let duration_ms = wait_for_verdicts(&mut simulation, &payments);
        assert_eq!(count_refused_attempts(&simulation), 0);
        assert_clean(simulation);
        duration_ms
    });
    // A further ordering takes 5 one-way delays.
    assert!(durations_ms[1] + 250 <= durations_ms[0], "{durations_ms:?}");
}

#[test]
fn configured_uplink_rate_that_is_too_high_refuses_no_payment() {
    let mut simulation = start_with_uplink(10.0, 30, 1);
    simulation.set_uplink_rate(GATEWAY, 1000);
    let payments = simulation.submit_payments(MEMBER, 500, 0);
    wait_for_verdicts(&mut simulation, &payments);
    assert_clean(simulation);
}
