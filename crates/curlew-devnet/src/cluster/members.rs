//! The members that a local cluster gains after its genesis.

use curlew_node::config::GatewayConfig;
use curlew_operator::deployment::{Endpoint, MemberPlan, PublicPart, provision_member};

use super::files::update_toml;
use super::{LocalCluster, PortReservation, Topology};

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
        for (node, &[web, ..]) in self.layout.list_gateways(&plan.name).iter().zip(addresses) {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                config.web_listen_address = Some(web)
            })?;
        }
        Ok((part, reservation))
    }
}
