//! Committee members that lose their disks between their vote and the commit of the totals.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::checkpoint::CheckpointPost;
use curlew_messages::maintenance::{MaintenanceEvent, Motion, Post, PostBody, TOTALS_START};
use curlew_sim::{DiskState, Fault};

use super::harness::*;
use crate::support::TIMEOUT_MS;

#[test]
fn totals_are_stored_only_with_six_votes_of_intact_disks() {
    let mut harness = Harness::start(create_config(0, 7));
    harness.pay([(GROUP, 1, 5)]);
    let votes = Rc::new(RefCell::new(BTreeMap::new()));
    let withheld = votes.clone();
    harness.simulation.set_post_filter(move |post| {
        let is_vote = matches!(post.body, PostBody::Checkpoint(CheckpointPost::Vote { .. }));
        let is_withheld = is_vote && withheld.borrow().values().all(|it: &Post| it.job == post.job);
        withheld.borrow_mut().extend(is_withheld.then(|| (post.auditor, post.clone())));
        !is_withheld
    });
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|_| votes.borrow().len() == 7);

    let (votes, simulation) = (votes.borrow().clone(), &mut harness.simulation);
    let lost = Vec::from_iter(votes.keys().take(2).copied().map(NodeId::Auditor));
    for (index, vote) in votes.into_values().enumerate() {
        if index == lost.len() {
            simulation.run_for(200);
            let crash = simulation.begin_fault(Fault::Crash(lost.clone(), DiskState::Empty));
            simulation.end_fault(crash);
            simulation.run_for(1500);
            assert_eq!(
                simulation.list_maintenance_events().filter_map(|it| it.get_loss()).count(),
                2
            );
        }
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Post(vote)));
    }
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.list_maintenance_events().any(|it| matches!(it, MaintenanceEvent::Checkpointed(_)))
    }));
    simulation.set_post_filter(|_| false);
    simulation.run_for(500);
    let holder_count = simulation.list_rows()[&TOTALS_START].len();
    assert!(holder_count >= 6, "the totals have {holder_count} holders");
}
