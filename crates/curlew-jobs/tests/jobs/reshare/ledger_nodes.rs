//! Byzantine ledger nodes must not make honest auditors miss a job.

use std::cell::RefCell;
use std::rc::Rc;

use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, Motion, Post, PostBody};
use curlew_sim::{Config, Fault, FeedBehaviour};

use super::support::{DEALING_ROUND, Network, create_config};

/// Returns a network in which 3 consecutive ledger nodes of 12 have `behaviour`, drop entries, and
/// claim 11 times the time that has passed.
fn start_network(behaviour: FeedBehaviour) -> Network {
    let faulty_ledger_nodes = (0..3).map(|index| (FirmId(index), behaviour)).collect();
    let config = Config { faulty_ledger_nodes, block_interval_ms: 25, ..create_config(1) };
    let mut network = Network::from_config(config, 20);
    // Repairs the seats that missed an acknowledgement.
    network.simulation.approve_motion(&Motion::Refresh);
    network.simulation.run_for(10_000);
    network
}

#[test]
fn every_auditor_takes_part_whatever_the_ledger_nodes_serve() {
    for behaviour in [FeedBehaviour::InflatedHeight, FeedBehaviour::Skipping] {
        let mut network = start_network(behaviour);
        for _ in 0..4 {
            let start_ms = network.simulation.now_ms();
            network.refresh();
            // The first repetition of a post would be later.
            assert!(network.simulation.now_ms() - start_ms < 2000, "{behaviour:?}");
        }
        assert_eq!(network.simulation.get_status().suspects, [], "{behaviour:?}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn fast_ledger_time_does_not_time_out_a_holder_that_waits_for_a_liar() {
    let mut network = start_network(FeedBehaviour::Silent);
    let (liar, victim) = (AuditorId(5), AuditorId(6));
    network.edit_messages(move |message| {
        (message.sender, message.recipient, message.round) != (liar, victim, DEALING_ROUND)
    });
    network.start_refresh();
    network.wait_for_event(|event| match event {
        ReshareEvent::Challenged { participants } => {
            assert!(participants.contains(&victim), "{participants:?}");
            true
        }
        _ => false,
    });
}

#[test]
fn uneven_blocks_and_false_claims_do_not_time_out_a_holder_that_waits_for_a_liar() {
    let mut network = start_network(FeedBehaviour::Silent);
    let (liar, victim) = (AuditorId(5), AuditorId(6));
    network.edit_messages(move |message| {
        (message.sender, message.recipient, message.round) != (liar, victim, DEALING_ROUND)
    });
    let event_count = network.simulation.list_maintenance_events().count();
    network.start_refresh();
    let simulation = &mut network.simulation;
    // One long honest block in each rotation confirms the false claims of all 3 Byzantine proposers.
    for _ in 0..20 {
        let end_height = (simulation.blocks().len() / 12 + 1) * 12 + 6;
        while simulation.blocks().len() < end_height {
            // A pending entry keeps the other blocks short.
            let post = Post {
                auditor: liar,
                job: JobId(simulation.now_ms()),
                body: PostBody::Reshare(ResharePost::Frozen),
            };
            simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Post(post)));
            simulation.run_for(5);
        }
        let stall = simulation.begin_fault(Fault::LedgerStall);
        simulation.run_for(275);
        simulation.end_fault(stall);
    }
    let participants =
        simulation.list_maintenance_events().skip(event_count).find_map(|event| match event {
            MaintenanceEvent::Reshare(_, ReshareEvent::Challenged { participants }) => {
                Some(participants)
            }
            _ => None,
        });
    assert!(participants.is_some_and(|ids| ids.contains(&victim)), "{participants:?}");
}

#[test]
fn round_outlasts_the_longest_receive_timeout_on_a_clock_that_is_a_third_slower() {
    let mut network = Network::start(2, 1);
    network.edit_messages(|_| false);
    network.start_refresh();
    network.wait_for_event(
        |event| matches!(event, ReshareEvent::Planned(plan) if plan.receive_timeout_ms == 16_000),
    );
    let [liar, victim, ..] = network.list_holders()[..] else { unreachable!() };
    network.edit_messages(move |message| {
        (message.sender, message.recipient, message.round) != (liar, victim, DEALING_ROUND)
    });
    // The victim's 16 s end after 21 s of the ledger's time, and its heartbeats are punctual.
    let posts = Rc::new(RefCell::new(Vec::new()));
    let withheld = posts.clone();
    network.simulation.set_post_filter(move |post| {
        withheld.borrow_mut().extend((post.auditor == victim).then(|| post.clone()));
        post.auditor != victim
    });
    network.simulation.run_for(21_000);
    let post = EntryBody::Post(posts.borrow()[0].clone());
    network.simulation.add_entry(network.simulation.fixture().sign_entry(post));
    network.simulation.run_for(500);
    let mut challenges =
        network.simulation.list_maintenance_events().filter_map(|event| match event {
            MaintenanceEvent::Reshare(_, ReshareEvent::Challenged { participants }) => {
                Some(participants)
            }
            _ => None,
        });
    assert!(challenges.next_back().unwrap().contains(&victim));
}
