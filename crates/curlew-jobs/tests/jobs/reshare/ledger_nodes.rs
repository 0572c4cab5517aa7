//! Byzantine ledger nodes must not make honest auditors miss a job.

use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_sim::{Config, FeedBehaviour};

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
