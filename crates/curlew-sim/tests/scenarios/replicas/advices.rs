//! The acceptance of an advice by a majority of the processes.

use curlew_gateway::Presentation::{self, First, Repeated, Unknown};

use super::*;

fn get_presentation(result: Result<Response, Rejection>) -> Option<Presentation> {
    if let Ok(Response::Advice(presentation)) = result { Some(presentation) } else { None }
}

fn present_advice(
    simulation: &mut Simulation,
    gateway: NodeId,
    position: u64,
) -> Option<Presentation> {
    get_presentation(simulation.execute_request(gateway, Request::AcceptAdvice { position }))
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

#[test]
fn exactly_one_of_concurrent_presentations_is_accepted() {
    let mut simulation = start_replicas();
    for position in 1..20 {
        let handles =
            REPLICAS.map(|it| simulation.send_request(it, Request::AcceptAdvice { position }));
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
