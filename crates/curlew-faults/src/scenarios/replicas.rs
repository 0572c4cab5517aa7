//! One of the busiest member's gateway processes fails, and the others take over its shards.

use std::slice;

use anyhow::ensure;
use curlew_devnet::cluster::{Node, stop_nodes};
use curlew_history::Fault;
use curlew_messages::shards::SHARD_COUNT;
use curlew_node::config::GatewayConfig;
use curlew_operator::deployment::files::{read_toml, write_json, write_toml};

use super::{BASELINE_DURATION, FAULT_DURATION};
use crate::proxy::ProxyGroup;
use crate::testbed::{Testbed, read_counter, wait_until};

/// The fewest gateway processes of each member in these scenarios.
pub const MIN_REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub enum ReplicaFault {
    Kill,
    EmptyDisk,
    Pause,
    /// The process still reaches its clients.
    Partition {
        cuts_network: bool,
        cuts_replicas: bool,
    },
    RollingRestart,
}

impl ReplicaFault {
    pub const ALL: [(&str, Self); 7] = [
        ("kill", Self::Kill),
        ("empty-disk", Self::EmptyDisk),
        ("pause", Self::Pause),
        ("cut-off", Self::Partition { cuts_network: true, cuts_replicas: true }),
        ("cut-from-network", Self::Partition { cuts_network: true, cuts_replicas: false }),
        ("cut-from-replicas", Self::Partition { cuts_network: false, cuts_replicas: true }),
        ("rolling-restart", Self::RollingRestart),
    ];
}

pub async fn run_failover(
    testbed: &mut Testbed,
    name: &str,
    fault: ReplicaFault,
) -> anyhow::Result<()> {
    let gateways = testbed.cluster.layout().list_gateways(&testbed.cluster.members().names()[0]);
    // Clients read from the first process until it fails.
    let first = &gateways[..1];
    wait_for_balance(&gateways).await?;
    match fault {
        ReplicaFault::Kill | ReplicaFault::EmptyDisk => {
            match fault {
                ReplicaFault::Kill => testbed.kill_nodes(first).await?,
                _ => testbed.destroy_nodes(first).await?,
            }
            expect_takeover(testbed, &gateways[1..]).await?;
            testbed.restart_nodes(first).await?;
        }
        ReplicaFault::Pause => {
            testbed.pause_nodes(first)?;
            expect_takeover(testbed, &gateways[1..]).await?;
            testbed.resume_nodes(first)?;
        }
        ReplicaFault::RollingRestart => {
            for gateway in &gateways {
                restart_gracefully(testbed, gateway).await?;
            }
        }
        ReplicaFault::Partition { cuts_network, cuts_replicas } => {
            // The last process dials all of its links.
            let victim = gateways.last().expect("a member has a gateway");
            let original: GatewayConfig = read_toml(&victim.config_file())?;
            let proxies = redirect_links(testbed, victim, cuts_network, cuts_replicas).await?;
            testbed.phases.last_mut().expect("a phase has begun").name += ": setup";
            restart_gracefully(testbed, victim).await?;
            wait_for_balance(&gateways).await?;
            testbed.begin_phase(name);
            testbed.open_outages(slice::from_ref(victim), Fault::Unreachable);
            proxies.set_cut(true);
            let survivor_count = gateways.len() - usize::from(cuts_network);
            expect_takeover(testbed, &gateways[..survivor_count]).await?;
            proxies.set_cut(false);
            wait_for_balance(&gateways).await?;
            write_toml(&victim.config_file(), &original)?;
            restart_gracefully(testbed, victim).await?;
        }
    }
    wait_for_balance(&gateways).await?;
    testbed.expect_service(BASELINE_DURATION).await
}

/// Waits until the load has been served without the failed process, and `survivors` own every shard.
async fn expect_takeover(testbed: &mut Testbed, survivors: &[Node]) -> anyhow::Result<()> {
    testbed.expect_service(2 * FAULT_DURATION).await?;
    wait_until(async || {
        let actual = read_counter(survivors, "curlew_owned_shards").await?;
        ensure!(
            actual == u64::from(SHARD_COUNT),
            "{actual} shards have an owner, expected {SHARD_COUNT}"
        );
        Ok(())
    })
    .await?;
    testbed.begin_phase("  the process returns");
    Ok(())
}

/// Waits until each of `gateways` owns its part of the shards.
async fn wait_for_balance(gateways: &[Node]) -> anyhow::Result<()> {
    wait_until(async || {
        for (index, gateway) in gateways.iter().enumerate() {
            let expected = (usize::from(SHARD_COUNT) - index).div_ceil(gateways.len()) as u64;
            let actual = read_counter(slice::from_ref(gateway), "curlew_owned_shards").await?;
            ensure!(
                actual == expected,
                "{} owns {actual} shards, expected {expected}",
                gateway.name
            );
        }
        Ok(())
    })
    .await
}

async fn restart_gracefully(testbed: &mut Testbed, gateway: &Node) -> anyhow::Result<()> {
    let nodes = [gateway.clone()];
    testbed.open_outages(&nodes, Fault::Crash);
    tokio::task::spawn_blocking(move || stop_nodes(&nodes)).await??;
    testbed.restart_nodes(slice::from_ref(gateway)).await
}

/// Configures `gateway` to dial the ledger nodes and auditors, or the other replicas, through proxies.
async fn redirect_links(
    testbed: &Testbed,
    gateway: &Node,
    includes_network: bool,
    includes_replicas: bool,
) -> anyhow::Result<ProxyGroup> {
    let mut config: GatewayConfig = read_toml(&gateway.config_file())?;
    let (mut genesis, mut proxies) = (testbed.cluster.genesis().clone(), ProxyGroup::default());
    let network_addresses = (genesis.firms.iter_mut().map(|firm| &mut firm.ledger_address))
        .chain(genesis.auditors.iter_mut().map(|auditor| &mut auditor.address));
    let replica_addresses = config.replicas.iter_mut().flat_map(|it| &mut it.addresses);
    let addresses = (network_addresses.filter(|_| includes_network))
        .chain(replica_addresses.filter(|_| includes_replicas));
    for address in addresses {
        proxies.redirect_address(address).await?;
    }
    config.node.genesis_file = gateway.directory.join("genesis.json");
    write_json(&config.node.genesis_file, &genesis)?;
    write_toml(&gateway.config_file(), &config).map(|()| proxies)
}
