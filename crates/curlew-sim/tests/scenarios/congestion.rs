//! A gateway whose uplink has a limited bandwidth.

use curlew_api::Wait;
use curlew_gateway::Request;
use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::shards::ReplicaId;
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
    let config = Config { replica_count, ..Config::new(0, 10) };
    start_from_config(config, megabits_per_second, round_trip_ms)
}

/// Starts a network with 1,000 Mbit/s and a round trip of 100 ms, whose member version has no padding.
fn start_without_padding() -> Simulation {
    start_from_config(Config { genesis_version: 4, ..Config::new(0, 10) }, 1000.0, 100)
}

fn start_from_config(config: Config, megabits_per_second: f64, round_trip_ms: u64) -> Simulation {
    let link_conditions =
        LinkConditions { delay_ms: round_trip_ms / 2, ..LinkConditions::default() };
    let mut simulation =
        start_simulation(Config { link_conditions, max_link_delay_ms: 1, ..config });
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

/// Whether the HTTP server would answer a submission with 429.
fn is_rejecting(simulation: &Simulation) -> bool {
    let now_ms = simulation.get_local_time(GATEWAY);
    simulation.get_gateway(MEMBER).unwrap().get_excess_delay_ms(now_ms) > Some(0)
}

#[test]
fn three_times_the_capacity_keeps_the_goodput_and_bounds_the_latency() {
    const MEGABITS_PER_SECOND: f64 = 100.0;
    const STEP_MS: u64 = 20;
    /// Starts after the verdicts of the burst that the gateway admits at first.
    const MEASURED_MS: std::ops::Range<u64> = 7000..13_000;
    let mut simulation = start_with_uplink(MEGABITS_PER_SECOND, 30, 1);
    let payment_ms = get_sending_time_ms(&simulation, 1, MEGABITS_PER_SECOND);
    let request_length = (3.0 * STEP_MS as f64 / payment_ms).ceil() as usize;
    let (mut open_payments, mut latencies_ms, mut peak_count) = (Vec::new(), Vec::new(), 0);
    for time_ms in (0..MEASURED_MS.end).step_by(STEP_MS as usize) {
        let has_verdict = |(payment, _): &mut (usize, u64)| {
            simulation.get_state(*payment).is_some_and(|it| it.get_outcome().is_some())
        };
        let finished = Vec::from_iter(open_payments.extract_if(.., has_verdict));
        if MEASURED_MS.contains(&time_ms) {
            latencies_ms.extend(finished.iter().map(|(_, start_ms)| time_ms - start_ms));
            peak_count = peak_count.max(open_payments.len());
        }
        if !is_rejecting(&simulation) {
            let payments = simulation.submit_payments(MEMBER, request_length, 0);
            open_payments.extend(payments.into_iter().map(|payment| (payment, time_ms)));
        }
        simulation.run_for(STEP_MS);
    }
    latencies_ms.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|it| latencies_ms[latencies_ms.len() * it / 100]);
    let goodput = latencies_ms.len() as f64 * payment_ms / MEASURED_MS.count() as f64;
    let report = format!(
        "goodput {goodput:.3}, p50 {p50_ms} ms, p99 {p99_ms} ms, {peak_count} open payments of {payment_ms} ms"
    );
    println!("{report}");
    assert!(
        goodput >= 0.9 && p99_ms <= 1500 && peak_count as f64 * payment_ms <= 1500.0,
        "{report}"
    );
    wait_for_verdicts(&mut simulation, &Vec::from_iter(open_payments.iter().map(|it| it.0)));
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn file_uses_the_uplink_although_its_requests_are_rejected() {
    const REQUEST_LENGTH: usize = 250;
    let mut simulation = start_with_uplink(20.0, 30, 1);
    let (start_ms, mut payments, mut rejection_count) = (simulation.now_ms(), Vec::new(), 0);
    while payments.len() < 5 * REQUEST_LENGTH {
        let now_ms = simulation.get_local_time(GATEWAY);
        match simulation.get_gateway(MEMBER).unwrap().get_excess_delay_ms(now_ms) {
            // The longest delay that the client chooses.
            Some(excess_ms @ 1..) => {
                rejection_count += 1;
                simulation.run_for(excess_ms.clamp(40, 2000));
            }
            _ => {
                payments.extend(simulation.submit_payments(MEMBER, REQUEST_LENGTH, 0));
                simulation.run_for(700);
            }
        }
    }
    wait_for_verdicts(&mut simulation, &payments);
    let duration_ms = (simulation.now_ms() - start_ms) as f64;
    let utilization = get_sending_time_ms(&simulation, payments.len(), 20.0) / duration_ms;
    println!("utilization {utilization:.3}, {rejection_count} rejections");
    assert!(utilization >= 0.8 && rejection_count >= 3, "{utilization}, {rejection_count}");
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn overloaded_gateway_rejects_new_payments_and_answers_repetitions() {
    let mut simulation = start_with_uplink(20.0, 30, 1);
    let payments = simulation.submit_payments(MEMBER, 500, 0);
    assert!(simulation.run_until(2000, is_rejecting));
    let repetition = Request::SubmitPayments(vec![simulation.get_payment(payments[499]).clone()]);
    assert!(simulation.execute_request(GATEWAY, repetition).is_ok());
    let late = simulation.submit_payments(MEMBER, 1, 0);
    assert_eq!(simulation.get_state(late[0]), None);
    wait_for_verdicts(&mut simulation, &[payments, late].concat());
    assert_clean(simulation);
}

#[test]
fn replica_without_shards_rejects_requests_while_an_owner_is_overloaded() {
    let mut simulation = start_with_uplink(20.0, 30, 2);
    let owner = NodeId::Replica(MEMBER, ReplicaId(1));
    let auditors =
        Vec::from_iter(simulation.list_nodes().filter(|it| matches!(it, NodeId::Auditor(_))));
    auditors.into_iter().for_each(|auditor| simulation.notify_disconnection(GATEWAY, auditor));
    let owns_all = |it: &Simulation| it.get_replica(owner).unwrap().get_owned_shards().len() == 64;
    assert!(simulation.run_until(TIMEOUT_MS, owns_all));
    let payments = simulation.submit_payments(MEMBER, 500, 0);
    assert!(simulation.run_until(3000, is_rejecting));
    wait_for_verdicts(&mut simulation, &payments);
    assert!(!is_rejecting(&simulation));
}

#[test]
fn replica_keeps_its_shards_while_it_restores_the_connections_that_it_has_aborted() {
    let mut simulation = start_with_uplink(10.0, 30, 3);
    simulation.open_window(GATEWAY);
    let count_claims = |it: &Simulation| list_events(it).filter_map(|it| it.get_claim()).count();
    let (claim_count, payments) =
        (count_claims(&simulation), simulation.submit_payments(MEMBER, 900, 0));
    let has_refusal =
        |it: &Simulation| it.get_gateway(MEMBER).unwrap().statistics().refused_count > 0;
    assert!(simulation.run_until(TIMEOUT_MS, has_refusal));
    // The handshakes take 1 s.
    let auditors =
        Vec::from_iter(simulation.list_nodes().filter(|it| matches!(it, NodeId::Auditor(_))));
    auditors.into_iter().for_each(|auditor| simulation.notify_disconnection(GATEWAY, auditor));
    simulation.set_frame_filter(|sender, _, frame| {
        assert!(sender != GATEWAY || decode_entry(frame).is_none_or(|it| !it.is_submission()));
        true
    });
    simulation.run_for(1000);
    deliver_all_frames(&mut simulation);
    simulation.end_all_faults();
    wait_for_verdicts(&mut simulation, &payments);
    assert_eq!(count_claims(&simulation), claim_count);
    assert_clean(simulation);
}

#[test]
fn ledger_stall_causes_no_overload() {
    let mut simulation = start_with_uplink(20.0, 30, 1);
    simulation.begin_fault(Fault::LedgerStall);
    simulation.submit_payments(MEMBER, 500, 0);
    assert!(!simulation.run_until(10_000, is_rejecting));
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
fn uplink_that_slows_down_during_a_pause_refuses_no_payment() {
    let mut simulation = start_with_uplink(1000.0, 30, 1);
    let payments = simulation.submit_payments(MEMBER, 500, 0);
    wait_for_verdicts(&mut simulation, &payments);
    simulation.limit_uplink(GATEWAY, 20.0);
    simulation.run_for(60_000);
    let payments = simulation.submit_payments(MEMBER, 1000, 0);
    wait_for_verdicts(&mut simulation, &payments);
    assert!(count_refused_attempts(&simulation) > 0, "the window did not outlast the pause");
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
    let measure_burst = |configured_rate: Option<_>, idle_ms| {
        let mut simulation = start_without_padding();
        configured_rate.inspect(|&rate| simulation.set_uplink_rate(GATEWAY, rate));
        simulation.run_for(idle_ms);
        let payments = simulation.submit_payments(MEMBER, 500, 0);
        let duration_ms = wait_for_verdicts(&mut simulation, &payments);
        assert_eq!(count_refused_attempts(&simulation), 0);
        assert_clean(simulation);
        duration_ms
    };
    // The gain depends on the burst's phase within the idle ledger's block interval.
    let gains_ms = [20_000, 20_250, 20_500, 20_750].map(|idle_ms| {
        let [default_ms, configured_ms] = [None, Some(1000)].map(|it| measure_burst(it, idle_ms));
        // One round takes 10 one-way delays, the wait for a block and the sending.
        assert!(configured_ms <= 950.min(default_ms), "{configured_ms} ms, {default_ms} ms");
        default_ms - configured_ms
    });
    // A further ordering takes 5, during which the first batch is sent.
    assert!(gains_ms.iter().sum::<u64>() >= 200 * gains_ms.len() as u64, "{gains_ms:?}");
}

#[test]
fn each_burst_takes_one_round_whether_or_not_the_uplink_rate_is_configured() {
    for (configured_rate, idle_ms) in [(None, 20_000), (None, 20_500), (Some(1000), 20_250)] {
        let mut simulation = start_with_uplink(1000.0, 100, 1);
        configured_rate.inspect(|&rate| simulation.set_uplink_rate(GATEWAY, rate));
        for _ in 0..2 {
            simulation.run_for(idle_ms);
            let payments = simulation.submit_payments(MEMBER, 500, 0);
            let duration_ms = wait_for_verdicts(&mut simulation, &payments);
            assert!(duration_ms <= 950, "{duration_ms} ms");
        }
        assert_eq!(count_refused_attempts(&simulation), 0);
        assert_clean(simulation);
    }
}

#[test]
fn delay_outside_the_uplink_does_not_collapse_the_throughput() {
    let mut simulation = start_with_uplink(100.0, 30, 1);
    simulation.set_frame_delay(|_, _, frame| match decode_entry(frame) {
        Some(EntryBody::Report(_)) => 800,
        _ => 0,
    });
    let payments = simulation.submit_payments(MEMBER, 4000, 0);
    let duration_ms = wait_for_verdicts(&mut simulation, &payments);
    let utilization = get_sending_time_ms(&simulation, payments.len(), 100.0) / duration_ms as f64;
    // The first and the last round leave the link idle for a fifth of the time.
    assert!(utilization >= 0.6, "the shares used {utilization} of the uplink");
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn fast_uplink_orders_a_first_burst_before_slow_holders_acknowledge_any_of_it() {
    let mut simulation = start_with_uplink(1000.0, 30, 1);
    simulation.set_frame_delay(|_, _, frame| match decode_entry(frame) {
        Some(EntryBody::Report(_)) => 900,
        _ => 0,
    });
    let payments = simulation.submit_payments(MEMBER, 1000, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.batches().values().map(|it| it.batch.size()).sum::<usize>() == payments.len()
    }));
    assert_eq!(count_known_acceptances(&simulation, GATEWAY), 0);
    wait_for_verdicts(&mut simulation, &payments);
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn burst_after_a_pause_needs_no_new_measurement() {
    let mut simulation = start_without_padding();
    let durations_ms = [(); 2].map(|()| {
        simulation.run_for(20_000);
        let payments = simulation.submit_payments(MEMBER, 500, 0);
        wait_for_verdicts(&mut simulation, &payments)
    });
    assert!(durations_ms[1] + 150 <= durations_ms[0], "{durations_ms:?}");
    assert_eq!(count_refused_attempts(&simulation), 0);
    assert_clean(simulation);
}

#[test]
fn configured_uplink_rate_that_is_too_high_refuses_no_payment() {
    let mut simulation = start_with_uplink(10.0, 30, 1);
    simulation.set_uplink_rate(GATEWAY, 1000);
    let payments = simulation.submit_payments(MEMBER, 500, 0);
    wait_for_verdicts(&mut simulation, &payments);
    assert_clean(simulation);
}
