//! A gateway's deals to the auditors that it has no connection to.

use curlew_api::Wait;
use curlew_messages::message::Message;
use curlew_messages::relay::{Envelope, Packet};
use curlew_messages::shards::ReplicaId;
use curlew_messages::{AuditorId, FirmId, NodeId};
use curlew_relay::forward_frame;
use curlew_sim::{Config, Fault};

use crate::support::*;

#[test]
fn deals_that_a_partition_has_lost_take_a_tunnel_once_their_connections_close() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let auditors = Vec::from_iter((0..3).map(AuditorId).map(NodeId::Auditor));
    simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], auditors.clone()));
    let payment = submit_payment(&mut simulation, MEMBER);
    simulation.run_for(1000);
    assert_eq!(count_accepted(&simulation), 0);
    simulation.begin_fault(Fault::OneWayPartition(auditors, vec![GATEWAY]));
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    // The vote receipts can precede the block that records the acceptance.
    assert!(simulation.run_until(200, |it| count_accepted(it) == 1));
    assert_eq!(simulation.batches().len(), 1);
    assert_clean(simulation);
}

#[test]
fn relay_connects_a_gateway_only_to_auditors() {
    let auditor = NodeId::Auditor(AuditorId(0));
    for (sender, peer, expected) in [
        (GATEWAY, auditor, true),
        (auditor, NodeId::Replica(MEMBER, ReplicaId(15)), true),
        (auditor, NodeId::Replica(MEMBER, ReplicaId(16)), false),
        (GATEWAY, NodeId::Gateway(OTHER_MEMBER), false),
        (GATEWAY, NodeId::Ledger(FirmId(0)), false),
    ] {
        let envelope = Envelope { is_forwarded: false, peer, packet: Packet::Probe };
        let actual = forward_frame(sender, &Message::Relay(envelope).to_frame()).is_some();
        assert_eq!(actual, expected, "from {sender:?} to {peer:?}");
    }
}
