//! A member's removal shows ledger nodes the counterparty of no payment that is in flight.

use std::collections::BTreeSet;

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::Motion;
use curlew_sim::{Config, Simulation};

use crate::final_refusals::drop_submissions;
use crate::idempotency::{admit_payment, create_record, drop_deals, erase_gateway, tag_payment};
use crate::support::*;

const INELIGIBLE: PaymentState = PaymentState::Refused(RefusalReason::MemberNotEligible);

/// Removes [`OTHER_MEMBER`], and returns during its drain.
pub fn begin_removal(simulation: &mut Simulation) {
    simulation.approve_motion(&Motion::RemoveMember(OTHER_MEMBER));
    simulation.run_for(2000);
}

/// Removes [`OTHER_MEMBER`], and runs until the gateways have the policy in which it is not eligible.
pub fn complete_removal(simulation: &mut Simulation) {
    begin_removal(simulation);
    assert!(simulation.wait_for_member_drains());
    simulation.run_for(2000);
}

/// Returns the number of payments that ledger nodes have seen in `frames`.
fn count_submitted(frames: &Frames) -> usize {
    let frames = frames.borrow();
    let records = frames.iter().flat_map(|frame| match decode_entry(&frame.2) {
        Some(EntryBody::Submission(submission)) => submission.records,
        _ => Vec::new(),
    });
    BTreeSet::from_iter(records.map(|record| record.id_tag.0)).len()
}

#[test]
fn every_submitted_payment_is_accepted_after_a_removal() {
    for has_policy_change in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let frames = drop_submissions(&mut simulation);
        simulation.submit_payments(MEMBER, 19, 0);
        simulation.submit_record(create_record(&simulation, "to-leaver"));
        begin_removal(&mut simulation);
        if has_policy_change {
            simulation.change_policy();
            simulation.run_for(2000);
        }
        deliver_all_frames(&mut simulation);
        simulation.run_for(3000);
        assert_eq!((count_submitted(&frames), count_accepted(&simulation)), (20, 20));
        assert_clean(simulation);
    }
}

#[test]
fn attempt_that_is_refused_after_the_removal_of_its_counterparty_is_retried() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_deals(&mut simulation);
    let payment = simulation.submit_record(create_record(&simulation, "a"));
    simulation.run_for(2000);
    begin_removal(&mut simulation);
    deliver_all_frames(&mut simulation);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    assert!(simulation.batches().len() > 1);
    assert_clean(simulation);
}

/// A backlog can outlast the drain, so its payments to the leaver must not reach the ledger nodes.
#[test]
fn removal_refuses_exactly_the_backlog_that_was_never_submitted() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let frames = drop_submissions(&mut simulation);
    let mut payment_count = 0;
    while count_submitted(&frames) == payment_count {
        for _ in 0..256 {
            let record = create_record(&simulation, &payment_count.to_string());
            let payment = tag_payment(&simulation, &record);
            assert_eq!(admit_payment(&mut simulation, payment), Ok(PaymentState::Pending));
            payment_count += 1;
        }
        simulation.run_for(600);
    }
    begin_removal(&mut simulation);
    deliver_all_frames(&mut simulation);
    simulation.run_for(5000);
    assert_eq!(count_accepted(&simulation), count_submitted(&frames));
    assert!(count_submitted(&frames) < payment_count);
}

#[test]
fn draining_member_gets_no_new_payment_and_completes_none_of_its_own() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_submissions(&mut simulation);
    let own_payment = submit_payment(&mut simulation, OTHER_MEMBER);
    begin_removal(&mut simulation);
    deliver_all_frames(&mut simulation);
    let payment = tag_payment(&simulation, &create_record(&simulation, "a"));
    for _ in 0..2 {
        assert_eq!(admit_payment(&mut simulation, payment.clone()), Ok(INELIGIBLE));
        erase_gateway(&mut simulation);
    }
    assert_eq!(wait_for_state(&mut simulation, own_payment, Wait::Accepted), INELIGIBLE);
    assert!(simulation.network().get_member_record(OTHER_MEMBER).unwrap().is_draining);
    assert_eq!(count_accepted(&simulation), 0);
    assert_clean(simulation);
}
