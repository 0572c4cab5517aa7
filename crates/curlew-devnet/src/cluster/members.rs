//! The members of a local cluster: those that it gains after its genesis, and their size class.

use curlew_node::config::{ConfigFile, GatewayConfig};
use curlew_operator::deployment::{Endpoint, MemberPlan, PublicPart, provision_member};
use curlew_rules::SizeClass;

use super::files::update_toml;
use super::{LocalCluster, PortReservation, Role, Topology, lock_cluster, stop_nodes};

impl LocalCluster {
    /// Creates the files of a member with [`Topology::gateways_per_member`] gateway processes, under the
    /// next free name. The key of an attempt that was not admitted is reused.
    pub fn provision_member(&self) -> anyhow::Result<(PublicPart, PortReservation)> {
        let mut names = (self.network.member_count() + 1..).map(|number| format!("m{number:02}"));
        let name =
            names.find(|name| self.members().get_id(name).is_none()).expect("names are endless");
        let port_count = 4 * Topology::from(self).gateways_per_member;
        let reservation = PortReservation::allocate(port_count)?;
        let addresses = Vec::from_iter(reservation.list_addresses().take(port_count));
        let (addresses, _) = addresses.as_chunks();
        let gateways = Vec::from_iter(addresses.iter().map(|&[_, link, api, monitoring]| {
            [api, monitoring, link].map(Endpoint::from_listen_address)
        }));
        let plan = MemberPlan { name, gateways, tls_names: Vec::new(), data_root: None };
        let part = provision_member(&self.layout, &plan)?;
        let first_gateway = self.layout.describe_gateway(&self.genesis().members[0].name);
        let size_class = GatewayConfig::load(&first_gateway.config_file())?.size_class;
        for (node, &[web, ..]) in self.layout.list_gateways(&plan.name).iter().zip(addresses) {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                (config.web_listen_address, config.size_class) = (Some(web), size_class)
            })?;
        }
        Ok((part, reservation))
    }

    /// Gives every gateway `size_class`, and stops those that run with another.
    pub async fn set_size_class(&self, size_class: SizeClass) -> anyhow::Result<()> {
        let _lock = lock_cluster(&self.layout).await?;
        let mut gateways = Vec::new();
        for node in self.nodes.iter().filter(|node| node.role == Role::Gateway) {
            if GatewayConfig::load(&node.config_file())?.size_class != size_class {
                gateways.push(node.clone());
            }
        }
        stop_nodes(&gateways)?;
        gateways.iter().try_for_each(|node| {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                config.size_class = size_class
            })
        })
    }
}
