//! The acceptance of an advice by a majority of the processes.

use curlew_gateway::AdviceMark;
use curlew_gateway::Presentation::{self, First, Repeated, Retried, Unknown};
use curlew_messages::entry::Tag;

use super::*;

fn get_presentation(result: Result<Response, Rejection>) -> Option<Presentation> {
    if let Ok(Response::Advice(presentation)) = result { Some(presentation) } else { None }
}

fn present_advice(
    simulation: &mut Simulation,
    gateway: NodeId,
    position: u64,
) -> Option<Presentation> {
    get_presentation(simulation.execute_request(
        gateway,
        Request::AcceptAdvice { position, key_tag: None, transaction: None },
    ))
}

#[test]
fn advice_is_accepted_once_whichever_process_is_cut_off() {
    let mut simulation = start_replicas();
    for (index, isolated) in REPLICAS.into_iter().enumerate() {
        let fault = simulation.begin_fault(Fault::Isolation(vec![isolated]));
        assert_eq!(present_advice(&mut simulation, isolated, 7), None);
        let actual = present_advice(&mut simulation, REPLICAS[(index + 1) % 3], 7);
        assert_eq!(actual, Some(if index == 0 { First } else { Repeated }));
        simulation.end_fault(fault);
        simulation.run_for(2000);
    }
}

/// An unconfirmed mark answers no retry after a restart, until a quorum has verified its log.
#[test]
fn marks_are_confirmed_before_the_receipt() {
    let mut simulation = start_replicas();
    for (position, gateway) in (1..).zip(REPLICAS) {
        assert_eq!(present_advice(&mut simulation, gateway, position), Some(First));
        let marks = REPLICAS.map(|it| simulation.get_advice_mark(it, position));
        assert!(marks.iter().all(|it| matches!(it, Some(AdviceMark::Confirmed(_)))), "{gateway:?}");
    }
}

#[test]
fn failure_during_the_confirmation_does_not_cost_the_receipt() {
    let mut simulation = start_replicas();
    let request = Request::AcceptAdvice { position: 7, key_tag: None, transaction: None };
    let handle = simulation.send_request(GATEWAY, request);
    let is_confirmed = |it: &Simulation| {
        REPLICAS
            .iter()
            .any(|&node| matches!(it.get_advice_mark(node, 7), Some(AdviceMark::Confirmed(_))))
    };
    assert!(simulation.run_until(1000, is_confirmed));
    REPLICAS[1..].iter().for_each(|&it| _ = kill_replica(&mut simulation, it));
    assert_eq!(get_presentation(simulation.wait_for_response(handle)), Some(First));
}

#[test]
fn exactly_one_of_concurrent_presentations_is_accepted() {
    let mut simulation = start_replicas();
    for position in 1..20 {
        let handles = REPLICAS.map(|it| {
            simulation.send_request(
                it,
                Request::AcceptAdvice { position, key_tag: None, transaction: None },
            )
        });
        let results = handles.map(|it| get_presentation(simulation.wait_for_response(it)).unwrap());
        assert_eq!(results.iter().filter(|&&it| it == First).count(), 1, "{results:?}");
    }
}

#[test]
fn presentation_without_a_majority_does_not_use_up_the_advice() {
    let mut simulation = start_replicas();
    let pauses = [1, 2].map(|index| simulation.begin_fault(Fault::Pause(REPLICAS[index])));
    assert_eq!(present_advice(&mut simulation, GATEWAY, 7), None);
    pauses.into_iter().for_each(|pause| simulation.end_fault(pause));
    simulation.run_for(2000);
    assert_eq!(present_advice(&mut simulation, GATEWAY, 7), Some(First));
}

#[test]
fn process_that_has_lost_its_log_does_not_count_toward_a_majority() {
    let mut simulation = start_replicas();
    for (position, expected) in [(1, First), (2, Unknown)] {
        let crash = Fault::Crash(vec![REPLICAS[position as usize]], DiskState::Empty);
        let crash = simulation.begin_fault(crash);
        simulation.end_fault(crash);
        wait_for_balance(&mut simulation, &REPLICAS);
        assert_eq!(present_advice(&mut simulation, GATEWAY, position), Some(expected));
    }
}

#[test]
fn retry_succeeds_at_any_process_although_a_replay_has_marked_a_minority() {
    let mut simulation = start_replicas();
    let present_with_key = |simulation: &mut Simulation, index: usize, key| {
        let request =
            Request::AcceptAdvice { position: 7, key_tag: Some(Tag([key; _])), transaction: None };
        get_presentation(simulation.execute_request(REPLICAS[index], request))
    };
    for (isolated_index, gateway_index, key, expected) in [
        (2, 0, 1, Some(First)),
        (0, 2, 2, Some(Repeated)),
        // The replay's mark is revoked.
        (0, 2, 1, Some(Retried)),
        (0, 2, 2, Some(Repeated)),
    ] {
        let fault = simulation.begin_fault(Fault::Isolation(vec![REPLICAS[isolated_index]]));
        assert_eq!(present_with_key(&mut simulation, gateway_index, key), expected);
        simulation.end_fault(fault);
        simulation.run_for(2000);
    }
    for index in 0..REPLICAS.len() {
        let actual = [2, 1].map(|key| present_with_key(&mut simulation, index, key));
        assert_eq!(actual, [Some(Repeated), Some(Retried)]);
    }
}

#[test]
fn first_presentation_is_no_replay_after_a_connection_reset() {
    let mut simulation = start_replicas();
    // The second process marks the position, and its reply is lost with the connection.
    let fault = simulation.begin_fault(Fault::OneWayPartition(vec![REPLICAS[1]], vec![GATEWAY]));
    let request = Request::AcceptAdvice { position: 7, key_tag: None, transaction: None };
    let handle = simulation.send_request(GATEWAY, request);
    simulation.run_for(200);
    simulation.end_fault(fault);
    assert_eq!(get_presentation(simulation.wait_for_response(handle)), Some(First));
    for gateway in REPLICAS {
        assert_eq!(present_advice(&mut simulation, gateway, 7), Some(Repeated));
    }
}

#[test]
fn advice_is_not_accepted_again_while_processes_are_removed() {
    let config = Config { replica_count: 7, ..Config::new(0, 7) };
    let removed = config.list_replicas(MEMBER).split_off(REPLICAS.len());
    let mut simulation = start_replicas_with(config);
    let isolation = simulation.begin_fault(Fault::Isolation(REPLICAS.into()));
    assert_eq!(present_advice(&mut simulation, removed[0], 7), Some(First));
    simulation.end_fault(isolation);
    simulation.begin_fault(Fault::Crash(removed, DiskState::Current));
    simulation.reduce_replica_count(REPLICAS.len());
    // Only the first process restarts. Like a lost log, its log then covers no earlier position.
    let restart = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(restart);
    simulation.run_for(10_000);
    assert!(simulation.is_gateway_ready(MEMBER));
    for gateway in REPLICAS {
        assert_eq!(present_advice(&mut simulation, gateway, 7), None);
    }
}

#[test]
fn mark_of_a_crashed_request_changes_no_later_result() {
    let mut simulation = start_replicas();
    let create_request = |key| Request::AcceptAdvice {
        position: 7,
        key_tag: Some(Tag([key; _])),
        transaction: None,
    };
    // Only the coordinator marks the position.
    let isolation = simulation.begin_fault(Fault::Isolation(vec![GATEWAY]));
    simulation.send_request(GATEWAY, create_request(1));
    simulation.run_for(200);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    [isolation, crash].into_iter().for_each(|fault| simulation.end_fault(fault));
    simulation.run_for(5000);
    wait_for_balance(&mut simulation, &REPLICAS);
    let actual = [2, 2, 1]
        .map(|key| get_presentation(simulation.execute_request(GATEWAY, create_request(key))));
    assert_eq!(actual, [First, Retried, Repeated].map(Some));
}

#[test]
fn processes_that_were_paused_during_their_removal_grant_nothing() {
    let mut simulation = start_replicas();
    let pauses = [1, 2].map(|index| simulation.begin_fault(Fault::Pause(REPLICAS[index])));
    simulation.reduce_replica_count(1);
    let restart = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    simulation.end_fault(restart);
    simulation.run_for(5000);
    assert_eq!(present_advice(&mut simulation, GATEWAY, 7), Some(First));
    simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    pauses.into_iter().for_each(|pause| simulation.end_fault(pause));
    simulation.run_for(5000);
    assert_eq!(present_advice(&mut simulation, REPLICAS[1], 7), Some(Unknown));
}

fn present_with_key(
    simulation: &mut Simulation,
    gateway: NodeId,
    (position, key): (u64, u8),
) -> Option<Presentation> {
    let request =
        Request::AcceptAdvice { position, key_tag: Some(Tag([key; _])), transaction: None };
    get_presentation(simulation.execute_request(gateway, request))
}

fn restart_processes(simulation: &mut Simulation, replicas: &[NodeId], disk_state: DiskState) {
    let crash = simulation.begin_fault(Fault::Crash(replicas.into(), disk_state));
    simulation.end_fault(crash);
    simulation.run_for(4000);
}

/// Returns 3 processes, of which the first has accepted position 7 with key 1 before the others were added.
fn add_processes_after_acceptance() -> Simulation {
    let mut simulation = Simulation::new(Config { replica_count: 3, ..Config::new(0, 7) });
    let absence = simulation.begin_fault(Fault::Crash(REPLICAS[1..].into(), DiskState::Empty));
    simulation.reduce_replica_count(1);
    restart_processes(&mut simulation, &[GATEWAY], DiskState::Current);
    assert_eq!(present_with_key(&mut simulation, GATEWAY, (7, 1)), Some(First));
    simulation.run_for(500);
    simulation.raise_replica_count(3);
    restart_processes(&mut simulation, &[GATEWAY], DiskState::Current);
    simulation.end_fault(absence);
    wait_for_balance(&mut simulation, &REPLICAS);
    simulation
}

#[test]
fn retry_gets_its_receipt_before_the_logs_of_new_processes_are_restored() {
    let mut simulation = add_processes_after_acceptance();
    for gateway in REPLICAS {
        let actual =
            [(7, 1), (7, 2), (8, 2)].map(|it| present_with_key(&mut simulation, gateway, it));
        assert_eq!(actual, [Retried, Repeated, Unknown].map(Some));
    }
    // After an earlier start, an empty log may have lost marks.
    restart_processes(&mut simulation, &REPLICAS[1..], DiskState::Empty);
    assert_eq!(present_with_key(&mut simulation, GATEWAY, (7, 1)), Some(Unknown));
}

#[test]
fn retry_gets_its_receipt_after_new_processes_restart_without_a_restore() {
    let mut simulation = add_processes_after_acceptance();
    restart_processes(&mut simulation, &REPLICAS[1..], DiskState::Current);
    let actual = present_with_key(&mut simulation, GATEWAY, (7, 1));
    assert_eq!(actual, Some(Retried), "the retry has no receipt");
}

/// Position 7 was accepted with key 1. No key gets a receipt until the logs of `replicas` are restored, and
/// then only that one.
#[track_caller]
fn assert_unknown_until_restoration(mut simulation: Simulation, replicas: &[NodeId]) {
    assert_eq!(present_with_key(&mut simulation, GATEWAY, (7, 1)), Some(Unknown));
    let replay = present_with_key(&mut simulation, GATEWAY, (7, 2));
    assert!(matches!(replay, Some(Unknown | Repeated)), "{replay:?}");
    replicas.iter().for_each(|&it| simulation.restore_advices(it, &[(7, Tag([1; _]))]));
    let actual = [(7, 1), (7, 2), (8, 2)].map(|it| present_with_key(&mut simulation, GATEWAY, it));
    assert_eq!(actual, [Retried, Repeated, First].map(Some));
}

#[test]
fn retry_waits_for_a_restoration_after_most_logs_are_lost() {
    let mut simulation = add_processes_after_acceptance();
    restart_processes(&mut simulation, &REPLICAS[1..], DiskState::Empty);
    assert_unknown_until_restoration(simulation, &REPLICAS[1..]);
}

#[test]
fn retry_waits_for_a_restoration_after_the_processes_with_its_marks_are_removed() {
    let mut simulation = start_replicas();
    // The simulated log does not compare process counts. After a removal the real one acts like a lost log.
    let absence = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.run_for(2000);
    assert_eq!(present_with_key(&mut simulation, REPLICAS[1], (7, 1)), Some(First));
    simulation.begin_fault(Fault::Crash(REPLICAS[1..].into(), DiskState::Current));
    simulation.reduce_replica_count(1);
    simulation.end_fault(absence);
    simulation.run_for(5000);
    assert_unknown_until_restoration(simulation, &[GATEWAY]);
}

#[test]
fn majority_that_reaches_no_ledger_node_decides_advices() {
    let mut simulation = start_replicas();
    let nodes = [&REPLICAS[2..], &list_ledger_nodes(&simulation)].concat();
    simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
    simulation.run_for(5000);
    let actual = [1, 1, 2].map(|key| present_with_key(&mut simulation, GATEWAY, (7, key)));
    assert_eq!(actual, [First, Retried, Repeated].map(Some));
}
