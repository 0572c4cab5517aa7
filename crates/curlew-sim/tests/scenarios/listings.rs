//! Only an undecided position holds a listing back, and only while the ledger lacks a quorum.

use curlew_api::{VerdictPage, Wait};
use curlew_history::{Event, Fault as HistoryFault, Promise, Record, check_history};
use curlew_messages::NodeId;
use curlew_sim::{Config, DiskState, Fault, Invariant, Simulation};

use crate::idempotency::drop_deals;
use crate::support::*;

// The first payment has 3 refused attempts.
const REFUSED_POSITION: u64 = 1;
const UNDECIDED_POSITION: u64 = 4;
const ACCEPTED_POSITION: u64 = 5;

/// Has one payment refused, and the next one ordered. The gateway of both then fails.
fn abandon_payments(simulation: &mut Simulation) {
    drop_deals(simulation);
    assert!(complete_payment(simulation, OTHER_MEMBER).is_transient_refusal());
    submit_payment(simulation, OTHER_MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().contains_key(&UNDECIDED_POSITION)));
    simulation.begin_fault(Fault::Crash(vec![NodeId::Gateway(OTHER_MEMBER)], DiskState::Current));
    deliver_all_frames(simulation);
}

/// Returns the listed positions and the end of the page from position `from`.
fn list_positions(simulation: &mut Simulation, from: u64) -> (Vec<u64>, u64) {
    let VerdictPage { transactions, next } = simulation.request_listing(MEMBER, from).unwrap();
    assert!(transactions.iter().all(|it| it.verdicts.to_outcome().is_some()));
    (transactions.iter().map(|it| it.position).collect(), next)
}

/// Keeps the fault of `create_fault` for longer than the promised time to a verdict, and returns the history.
fn run_without_quorum(create_fault: fn(&Simulation) -> Fault) -> Vec<Record> {
    let mut simulation = start_simulation(Config::new(0, 7));
    abandon_payments(&mut simulation);
    let index = submit_payment(&mut simulation, MEMBER);
    let state = wait_for_state(&mut simulation, index, Wait::Verdict);
    assert_eq!(state.get_position(), Some(ACCEPTED_POSITION));
    simulation.run_for(200);
    let fault = simulation.begin_fault(create_fault(&simulation));
    simulation.run_for(TIMEOUT_MS + 1000);
    let complete = (vec![ACCEPTED_POSITION], ACCEPTED_POSITION + 1);
    assert_eq!(list_positions(&mut simulation, REFUSED_POSITION), (vec![], UNDECIDED_POSITION));
    assert_eq!(list_positions(&mut simulation, UNDECIDED_POSITION), (vec![], UNDECIDED_POSITION));
    assert_eq!(list_positions(&mut simulation, ACCEPTED_POSITION), complete);
    simulation.end_fault(fault);
    simulation.run_for(10_000);
    assert_eq!(list_positions(&mut simulation, REFUSED_POSITION), complete);
    let result = simulation.finish();
    // The undecided position also holds back checkpoints, and their check has no case for missing seals.
    let exposure = Invariant::History(Promise::TimelyExposure);
    assert!(result.violations.iter().all(|it| it.invariant == exposure), "{:?}", result.violations);
    result.history
}

/// Whether the checker finds a late verdict once `edit` has changed every record of `history`.
fn has_late_verdict(history: &[Record], edit: impl FnMut(&mut Record)) -> bool {
    let mut records = history.to_vec();
    records.iter_mut().for_each(edit);
    let violations = check_history(&records).unwrap().violations;
    violations.iter().any(|it| it.promise == Promise::TimelyVerdicts)
}

#[test]
fn ledger_stall_holds_a_listing_back_only_at_an_undecided_position() {
    let history = run_without_quorum(|_| Fault::LedgerStall);
    assert!(has_late_verdict(&history, |record| {
        if let Event::Fault(HistoryFault::LedgerStall) = record.event {
            (record.start_ms, record.end_ms) = (0, 0);
        }
    }));
    // The stall excuses no empty page at the accepted position itself.
    assert!(has_late_verdict(&history, |record| {
        if let Event::Listing { from: ACCEPTED_POSITION, page, .. } = &mut record.event {
            *page = VerdictPage { transactions: Vec::new(), next: ACCEPTED_POSITION };
        }
    }));
}

/// The simulated consensus goes on with 4 of 7 nodes, but a refusal needs 5 seals.
#[test]
fn missing_seals_hold_a_listing_back_only_at_an_undecided_position() {
    let history = run_without_quorum(|simulation| {
        Fault::Crash(list_ledger_nodes(simulation)[..3].into(), DiskState::Current)
    });
    // Any 2 nodes are no excuse, even if a third has failed before them.
    assert!(has_late_verdict(&history, |record| match &record.event {
        Event::Fault(HistoryFault::Crash(node)) if node == "f01-ledger" => {
            record.end_ms = record.start_ms + 5000;
        }
        Event::Fault(HistoryFault::Crash(node)) if node.ends_with("-ledger") => {
            record.start_ms += 5001;
        }
        _ => {}
    }));
}
