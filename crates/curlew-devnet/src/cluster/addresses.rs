//! The listen addresses of a local cluster, as its configuration files and genesis state them.

use std::net::SocketAddr;

use curlew_client::ClientConfig;
use curlew_messages::Network;
use curlew_messages::roster::Status;
use curlew_node::config::{AuditorConfig, GatewayConfig, LedgerConfig};

use super::files::{read_toml, update_toml, write_json};
use super::ports::PortReservation;
use super::{Layout, LocalCluster, Node, Role};

impl LocalCluster {
    /// Moves a stopped cluster to other free ports, such as a copy that must not reach its original.
    pub fn move_to_free_ports(self) -> anyhow::Result<PortReservation> {
        assign_addresses(&self.layout, &self.network)
    }
}

/// Moves every node to free ports, and writes the genesis with the new addresses. The network id
/// does not depend on addresses, so the nodes' data stays valid.
pub fn assign_addresses(layout: &Layout, network: &Network) -> anyhow::Result<PortReservation> {
    let mut genesis = network.genesis().clone();
    // The web page has a port too.
    let count_ports = |node: Node| match node.role {
        Role::Ledger => 3,
        Role::Auditor => 2,
        Role::Gateway => 4,
    };
    let port_count = layout.list_nodes(network).into_iter().map(count_ports).sum();
    let reservation = PortReservation::allocate(port_count)?;
    let mut addresses = reservation.list_addresses().collect::<Vec<_>>().into_iter();
    let mut take_address = |field: &mut SocketAddr| {
        *field = addresses.next().expect("`port_count` covers every address");
        field.to_string()
    };
    for node in layout.list_nodes(network).iter().filter(|node| node.role == Role::Ledger) {
        update_toml(&node.config_file(), |config: &mut LedgerConfig| {
            take_address(&mut config.node.monitoring_address);
            let addresses = [&mut config.listen_address, &mut config.consensus_listen_address]
                .map(&mut take_address);
            if let Some(firm) =
                genesis.firms.iter_mut().find(|it| node.firm.as_ref() == Some(&it.name))
            {
                [firm.ledger_address, firm.consensus_address] = addresses;
            }
        })?;
    }
    for node in layout.list_nodes(network).iter().filter(|node| node.role == Role::Auditor) {
        update_toml(&node.config_file(), |config: &mut AuditorConfig| {
            take_address(&mut config.node.monitoring_address);
            let address = take_address(&mut config.listen_address);
            if let Some(auditor) = genesis.auditors.iter_mut().find(|it| it.name == node.name) {
                auditor.address = address;
            }
        })?;
    }
    for (_, member) in network.member_records().filter(|(_, it)| it.status != Status::Retired) {
        let nodes = layout.list_gateways(&member.name);
        let mut link_addresses = vec![SocketAddr::from(([0; 4], 0)); nodes.len()];
        let links: Vec<_> = link_addresses.iter_mut().map(&mut take_address).collect();
        let mut urls = Vec::new();
        for (node, link_address) in nodes.iter().zip(link_addresses) {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                take_address(&mut config.node.monitoring_address);
                take_address(config.web_listen_address.insert(config.api_listen_address));
                urls.push(format!("https://{}", take_address(&mut config.api_listen_address)));
                if let Some(replicas) = &mut config.replicas {
                    (replicas.listen_address, replicas.addresses) = (link_address, links.clone());
                }
            })?;
        }
        update_toml(&layout.client_config_file(&member.name), |config: &mut ClientConfig| {
            (config.url, config.replica_urls) = (urls.remove(0), urls);
        })?;
    }
    write_json(&layout.genesis_file(), &genesis)?;
    Ok(reservation)
}

/// Reserves the ports of a cluster in which no node runs, or new ones if any of them is taken.
pub fn reserve_addresses(layout: &Layout, network: &Network) -> anyhow::Result<PortReservation> {
    let nodes = layout.list_nodes(network);
    // Consecutive ports share a block, so these addresses cover every block of the cluster.
    let mut addresses: Vec<SocketAddr> =
        nodes.iter().map(|node| node.read_monitoring_address()).collect::<Result<_, _>>()?;
    let last_gateway = nodes.last().expect("a genesis has a member");
    let config: GatewayConfig = read_toml(&last_gateway.config_file())?;
    addresses.push(config.api_listen_address);
    // After an interrupted assignment, the first ledger node has moved and the genesis has not.
    let config: LedgerConfig = read_toml(&nodes[0].config_file())?;
    let address = config.listen_address.to_string();
    let is_consistent = network.firm_records().any(|(_, firm, _)| firm.ledger_address == address);
    match is_consistent.then(|| PortReservation::reacquire(&addresses)).flatten() {
        Some(reservation) => Ok(reservation),
        None => assign_addresses(layout, network),
    }
}
