//! Faults that leave a process running: a lag behind the ledger, a broken link, or a recent fencing.

use curlew_api::Wait;
use curlew_gateway::Presentation;

use super::*;

/// Raises the delay of the ledger nodes' frames to the third process to `lag_ms`, too slowly for a stall.
fn start_with_lag(lag_ms: u64) -> Simulation {
    let mut simulation = start_replicas();
    for delay_ms in (0..=lag_ms).step_by(50) {
        simulation.set_frame_delay(move |sender, recipient, _| {
            delay_ms * u64::from(matches!(sender, NodeId::Ledger(_)) && recipient == REPLICAS[2])
        });
        apply_background_load(&mut simulation, 100);
    }
    simulation
}

/// Keeps the ledger making blocks, and the first process proving its recency.
fn apply_background_load(simulation: &mut Simulation, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        submit_payment(simulation, OTHER_MEMBER);
        simulation.send_request(GATEWAY, Request::Synchronize);
        simulation.run_for(50);
    }
}

/// Returns a request that has payments in nearly all shards.
fn create_array(simulation: &Simulation, prefix: &str) -> Request {
    let records = (0..100).map(|it| create_record(simulation, &format!("{prefix}{it}")));
    Request::SubmitPayments(records.map(|it| tag_payment(simulation, &it)).collect())
}

/// Sends `request` to the first process under load, and returns its response if that takes at most 3 s.
#[track_caller]
fn execute_under_load(simulation: &mut Simulation, request: Request) -> Response {
    let handle = simulation.send_request(GATEWAY, request);
    apply_background_load(simulation, 3000);
    let start_ms = simulation.now_ms();
    let result = simulation.wait_for_response(handle);
    assert_eq!(simulation.now_ms(), start_ms, "{result:?} took more than 3 s");
    result.unwrap()
}

#[test]
fn lagging_process_delays_no_request_at_another_by_3_seconds() {
    for lag_ms in [800, 5000] {
        let mut simulation = start_with_lag(lag_ms);
        let array = create_array(&simulation, "a");
        let Response::Admitted(admission) = execute_under_load(&mut simulation, array) else {
            panic!("a submission has an admission");
        };
        execute_under_load(&mut simulation, Request::VoidPayments(admission.id_tags));
        let advice = Request::AcceptAdvice { position: 1, key_tag: None, transaction: None };
        let response = execute_under_load(&mut simulation, advice);
        assert_eq!(response, Response::Advice(Presentation::First));
    }
}

#[test]
fn process_is_replaced_and_not_ready_while_it_lags_by_seconds() {
    let mut simulation = start_with_lag(2500);
    assert_eq!(count_shards(&simulation, REPLICAS[0]) + count_shards(&simulation, REPLICAS[1]), 64);
    assert!(!simulation.is_replica_ready(REPLICAS[2]));
    simulation.set_frame_delay(|_, _, _| 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
    wait_for_balance(&mut simulation, &REPLICAS);
    assert_clean(simulation);
}

fn break_link(simulation: &mut Simulation, first: NodeId, second: NodeId) {
    simulation.begin_fault(Fault::OneWayPartition(vec![first], vec![second]));
    simulation.begin_fault(Fault::OneWayPartition(vec![second], vec![first]));
}

/// Asserts that `replica` admits an array within 3 s, or else is not ready by then.
#[track_caller]
fn assert_timely_response(simulation: &mut Simulation, replica: NodeId, prefix: &str) -> bool {
    let start_ms = simulation.now_ms();
    let result = simulation.execute_request(replica, create_array(simulation, prefix));
    assert!(simulation.now_ms() - start_ms <= 3000, "{result:?} took more than 3 s");
    assert!(result.is_ok() || !simulation.is_replica_ready(replica), "{result:?}");
    result.is_ok()
}

#[test]
fn broken_link_between_processes_that_are_no_standby_of_each_other_causes_a_takeover() {
    let config = Config { replica_count: 16, ..Config::new(0, 7) };
    let replicas = config.list_replicas(MEMBER);
    let mut simulation = start_replicas_with(config);
    break_link(&mut simulation, replicas[0], replicas[8]);
    let results = [0, 8].map(|it| assert_timely_response(&mut simulation, replicas[it], "a"));
    assert!(results.contains(&true));
}

#[test]
fn degraded_process_that_cannot_reach_an_owner_is_not_ready() {
    let mut simulation = start_replicas();
    let auditors = simulation.list_nodes().filter(|it| matches!(it, NodeId::Auditor(_)));
    auditors.for_each(|auditor| break_link(&mut simulation, REPLICAS[1], auditor));
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, REPLICAS[1]) == 0));
    break_link(&mut simulation, REPLICAS[0], REPLICAS[1]);
    assert!(!assert_timely_response(&mut simulation, REPLICAS[1], "a"));
}

#[track_caller]
fn assert_takeover_within_3_seconds(simulation: &mut Simulation, replica: NodeId) {
    let has_taken_over =
        |it: &Simulation| count_shards(it, replica) == 64 && it.is_replica_ready(replica);
    assert!(simulation.run_until(3000, has_taken_over));
    let payment = submit_payment(simulation, MEMBER);
    assert!(wait_for_state(simulation, payment, Wait::Verdict).get_outcome().is_some());
}

#[test]
fn fenced_process_replaces_an_owner_that_was_killed_during_its_absence() {
    for fault in [Fault::Pause(REPLICAS[1]), Fault::Isolation(vec![REPLICAS[1]])] {
        let mut simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
        for is_last in [false, false, true] {
            wait_for_balance(&mut simulation, &REPLICAS[..2]);
            let fault = simulation.begin_fault(fault.clone());
            simulation.run_for(2000);
            is_last.then(|| kill_replica(&mut simulation, REPLICAS[0]));
            simulation.end_fault(fault);
            simulation.run_for(500 * u64::from(!is_last));
        }
        assert_takeover_within_3_seconds(&mut simulation, REPLICAS[1]);
        assert_clean(simulation);
    }
}

#[test]
fn fenced_process_replaces_an_owner_that_is_killed_during_a_partition() {
    let mut simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
    break_link(&mut simulation, REPLICAS[0], REPLICAS[1]);
    simulation.run_for(30_000);
    let mut replicas = [REPLICAS[0], REPLICAS[1]];
    replicas.sort_by_key(|&it| count_shards(&simulation, it));
    kill_replica(&mut simulation, replicas[1]);
    assert_takeover_within_3_seconds(&mut simulation, replicas[0]);
    assert_clean(simulation);
}
