//! Deals and batches that do not belong where they arrive.

use curlew_crypto::Digest;
use curlew_messages::block::Event;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{FeedItem, Message};
use curlew_messages::report::Vote;
use curlew_messages::{NodeId, Outcomes};
use curlew_sim::{Block, Config, Fault, Simulation};

use crate::support::*;

/// A liar's empty vote makes the ledger repeat the `Settled` event of batch 1.
fn repeat_settlement(simulation: &mut Simulation) {
    let (proof_root, outcomes) = (Digest([0; 32]), Outcomes::default());
    let vote = Vote { batch: 1, proof_root, policy_version: 1, outcomes };
    let (entry, _) = sign_vote(simulation, &simulation.fixture().network, AuditorId(0), vote);
    simulation.add_entry(entry);
    simulation.run_for(2000);
}

#[test]
fn holder_that_missed_the_closing_archives_nothing() {
    let (mut simulation, holder) = (start_simulation(Config::new(0, 7)), AuditorId(6));
    let node = NodeId::Auditor(holder);
    let others = (0..6).map(|id| NodeId::Auditor(AuditorId(id))).collect();
    simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], others));
    submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| !it.batches().is_empty()));
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.list_storing_auditors(1, 0) == [holder]));
    simulation.set_frame_filter(move |_, recipient, _| recipient != node);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&1].is_closed));
    repeat_settlement(&mut simulation);

    // More ledger nodes than may lie omit every block up to the repeated event.
    let is_settlement =
        |it: &&Block| it.certified.result.events.contains(&Event::Settled { batch: 1 });
    let block = simulation.blocks().iter().rfind(is_settlement).unwrap();
    let (height, result, signature) =
        (block.certified.result.header.height, &block.stored_result[..], block.signature);
    let (omitted_count, latest_height) = (height - 1, height);
    let item =
        FeedItem { height, omitted_count, latest_height, result, signature, records: vec![] };
    let frame = Message::Block(item).to_frame();
    deliver_all_frames(&mut simulation);
    for sender in list_ledger_nodes(&simulation) {
        simulation.send_frame(sender, node, frame.clone());
    }
    simulation.run_for(1000);
    assert!(simulation.get_auditor(holder).unwrap().height() >= height);
    assert_eq!(simulation.list_storing_auditors(1, 0), []);
    assert!(!simulation.list_rows().contains_key(&1));
}

#[test]
fn refused_transaction_dealt_during_a_gap_is_never_stored() {
    let (mut simulation, holder) = (start_simulation(Config::new(0, 7)), AuditorId(6));
    let deals = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
    submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |_| deals.borrow().len() == 7));
    simulation.run_for(200);
    let node = NodeId::Auditor(holder);
    let (.., deal) = deals.take().into_iter().find(|it| it.1 == node).unwrap();

    // The holder skips the refusal, and the block after the gap waits for a new policy.
    let isolation = simulation.begin_fault(Fault::Isolation(vec![node]));
    simulation.change_policy();
    let height = simulation.blocks().len();
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.blocks().len() > height + 120));
    let requests =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::GetPolicyDelta { .. }));
    simulation.end_fault(isolation);
    assert!(simulation.run_until(TIMEOUT_MS, |_| requests.borrow().iter().any(|it| it.0 == node)));
    simulation.send_frame(GATEWAY, node, deal);
    simulation.run_for(200);
    deliver_all_frames(&mut simulation);
    simulation.run_for(2000);
    assert_eq!(simulation.list_storing_auditors(1, 0), []);

    repeat_settlement(&mut simulation);
    assert!(simulation.batches()[&1].acceptance.is_none());
    assert_eq!(simulation.list_storing_auditors(1, 0), []);
    assert!(!simulation.list_rows().contains_key(&1));
}

#[test]
#[should_panic(expected = "the gateway stopped: Superseded")]
fn gateway_stops_at_a_batch_that_a_copy_of_its_process_submitted() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let entries = capture_frames(&mut simulation, false, |it| matches!(it, Message::Entry(_)));
    submit_payment(&mut simulation, MEMBER);
    simulation.run_for(200);
    let mut bodies = entries.take().into_iter().filter_map(|(.., frame)| decode_entry(&frame));
    let submission = bodies.find(|body| matches!(body, EntryBody::Submission(_)));
    let Some(EntryBody::Submission(mut copy)) = submission else { unreachable!() };
    // The same session and sequence number, for another payment id.
    copy.records[0].id_tag.0[0] ^= 1;
    simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Submission(copy)));
    simulation.run_for(1000);
}
