//! A process that is partitioned while another takes over its shards neither reports nor files old content.

use curlew_api::{Revision, Wait};
use curlew_gateway::TaggedPayment;
use curlew_messages::codec;
use curlew_messages::entry::Entry;
use curlew_messages::message::Message;
use curlew_messages::shards::Shard;

use super::*;
use crate::idempotency::drop_deals;
use crate::statements::create_statement;

fn read_next_position(simulation: &Simulation, replica: NodeId) -> u64 {
    simulation.get_replica(replica).unwrap().next_position()
}

/// Submits a statement at `replica` with a fresh `as_of`.
fn file_statement(
    simulation: &mut Simulation,
    replica: NodeId,
    closing_balance: i128,
) -> Result<Revision, Rejection> {
    let as_of = read_next_position(simulation, replica);
    match simulation.execute_statement(replica, &create_statement(closing_balance), as_of)? {
        Response::Admitted(admission) => Ok(admission.revisions[0]),
        other => panic!("{other:?}"),
    }
}

/// Has the closing balance 1 accepted as revision 0. Returns the owner of the statements and another process.
fn start_with_statement() -> (Simulation, [NodeId; 2]) {
    let (mut simulation, mut replicas) = (start_replicas(), REPLICAS);
    simulation.fix_totals(create_statement(1).settlement_date);
    replicas.sort_by_key(|&it| {
        !simulation.get_replica(it).unwrap().get_owned_shards().contains(Shard::STATEMENTS)
    });
    assert_eq!(file_statement(&mut simulation, replicas[0], 1), Ok(Revision::default()));
    simulation.run_for(2000);
    (simulation, [replicas[0], replicas[1]])
}

#[test]
fn returning_process_files_no_statement_that_a_repetition_has_replaced() {
    let (mut simulation, [owner, other]) = start_with_statement();
    crate::final_refusals::drop_submissions(&mut simulation);
    assert_eq!(file_statement(&mut simulation, owner, 2).unwrap().number, 1);
    simulation.begin_fault(Fault::Isolation(vec![owner]));
    deliver_all_frames(&mut simulation);
    simulation.run_for(4000);
    assert_eq!(file_statement(&mut simulation, other, 1), Ok(Revision::default()));
    simulation.end_all_faults();
    simulation.run_for(20_000);
    assert_eq!(count_accepted(&simulation), 4, "the replaced balances became a revision");
}

/// Isolates and pauses `owner` until the others have its shards, and returns the pause.
fn replace_owner(simulation: &mut Simulation, owner: NodeId) -> FaultId {
    simulation.begin_fault(Fault::Isolation(vec![owner]));
    let pause = simulation.begin_fault(Fault::Pause(owner));
    simulation.run_for(1500);
    pause
}

#[test]
fn former_owner_reports_no_replaced_revision_as_current() {
    let (mut simulation, [owner, other]) = start_with_statement();
    let pause = replace_owner(&mut simulation, owner);
    complete_payment(&mut simulation, OTHER_MEMBER);
    assert_eq!(file_statement(&mut simulation, other, 2).unwrap().number, 1);
    simulation.end_fault(pause);
    assert_ne!(file_statement(&mut simulation, owner, 1), Ok(Revision::default()));
}

#[test]
fn former_owner_reports_no_refusal_of_an_accepted_payment() {
    let (mut simulation, [other, owner, _]) = (start_replicas(), REPLICAS);
    let record = create_payment(&simulation, owner, "a");
    drop_deals(&mut simulation);
    let index = simulation.submit_record(record.clone());
    assert!(wait_for_state(&mut simulation, index, Wait::Accepted).is_transient_refusal());
    deliver_all_frames(&mut simulation);
    simulation.run_for(1000);
    let pause = replace_owner(&mut simulation, owner);
    let as_of = read_next_position(&simulation, other);
    let attempt = TaggedPayment { as_of, ..tag_payment(&simulation, &record) };
    simulation.execute_request(other, Request::SubmitPayments(vec![attempt])).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == 1));
    simulation.end_fault(pause);
    let result = submit_once(&mut simulation, owner, &[&record]);
    assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
}

/// The owner fails before the ledger has ordered the new attempt, so the next one has only the refusal.
#[test]
#[should_panic(expected = "the wait has ended early")]
fn known_issue_wait_for_a_resubmitted_payment_outlasts_a_takeover() {
    let mut simulation = start_replicas();
    let [owner, coordinator, _] = REPLICAS;
    let record = create_payment(&simulation, owner, "a");
    drop_deals(&mut simulation);
    submit_once(&mut simulation, coordinator, &[&record]).unwrap();
    simulation.run_for(12_000);
    capture_frames(&mut simulation, false, |message| match message {
        Message::Entry(entry) => {
            codec::decode::<Entry>(entry).is_ok_and(|entry| entry.body.is_submission())
        }
        _ => false,
    });
    let as_of = read_next_position(&simulation, coordinator);
    let attempt = TaggedPayment { as_of, ..tag_payment(&simulation, &record) };
    simulation.execute_request(coordinator, Request::SubmitPayments(vec![attempt])).unwrap();
    assert_eq!(simulation.count_interruptions(coordinator), 0);
    kill_replica(&mut simulation, owner);
    deliver_all_frames(&mut simulation);
    simulation.run_for(10_000);
    assert_eq!(simulation.count_interruptions(coordinator), 0, "the wait has ended early");
}
