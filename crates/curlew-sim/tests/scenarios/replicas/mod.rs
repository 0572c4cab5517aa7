//! A member with several gateway processes.

mod advices;
mod failover;
mod frame_sizes;
mod handovers;
mod partial_failures;
mod records;
mod requests;
mod stale_owners;

use curlew_gateway::{Rejection, Request, Response};
use curlew_messages::NodeId;
use curlew_messages::shards::ReplicaId;
use curlew_rules::PaymentRecord;
use curlew_sim::{Config, DiskState, Fault, FaultId, Simulation};

use crate::idempotency::{
    create_record, create_submission, list_conflicts, look_up_record, submit_once, tag_payment,
};
use crate::support::*;

const REPLICAS: [NodeId; 3] =
    [GATEWAY, NodeId::Replica(MEMBER, ReplicaId(1)), NodeId::Replica(MEMBER, ReplicaId(2))];

/// Returns a simulation in which each of the 3 processes owns its shards.
fn start_replicas() -> Simulation {
    start_replicas_with(Config { replica_count: 3, ..Config::new(0, 7) })
}

fn start_replicas_with(config: Config) -> Simulation {
    let replicas = config.list_replicas(MEMBER);
    let mut simulation = Simulation::new(config);
    wait_for_balance(&mut simulation, &replicas);
    simulation
}

#[track_caller]
fn wait_for_balance(simulation: &mut Simulation, replicas: &[NodeId]) {
    let is_balanced = |it: &Simulation| {
        replicas.iter().all(|&replica| count_shards(it, replica) >= 64 / replicas.len())
    };
    assert!(simulation.run_until(TIMEOUT_MS, is_balanced));
    simulation.run_for(300);
}

fn count_shards(simulation: &Simulation, replica: NodeId) -> usize {
    simulation.get_replica(replica).map_or(0, |gateway| gateway.get_owned_shards().len())
}

/// Returns a payment whose id starts with `prefix`, in a shard of `owner`.
fn create_payment(simulation: &Simulation, owner: NodeId, prefix: &str) -> PaymentRecord {
    let shards = simulation.get_replica(owner).unwrap().get_owned_shards();
    let is_owned = |record: &_| shards.contains(tag_payment(simulation, record).get_shard());
    (0..1000).map(|it| create_record(simulation, &format!("{prefix}{it}"))).find(is_owned).unwrap()
}

fn kill_replica(simulation: &mut Simulation, replica: NodeId) -> FaultId {
    simulation.begin_fault(Fault::Crash(vec![replica], DiskState::Current))
}
