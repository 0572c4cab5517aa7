//! The members that a local cluster gains after its genesis.

use curlew_node::config::GatewayConfig;
use curlew_operator::deployment::{Endpoint, MemberPlan, PublicPart, provision_member};

use super::files::update_toml;
use super::{LocalCluster, PortReservation};

impl LocalCluster {
    /// Creates the files of a member with one gateway process, under the next free name. The key of an
    /// attempt that was not admitted is reused.
    pub fn provision_member(&self) -> anyhow::Result<(PublicPart, PortReservation)> {
        let mut names = (self.network.member_count() + 1..).map(|number| format!("m{number:02}"));
        let name =
            names.find(|name| self.members().get_id(name).is_none()).expect("names are endless");
        let reservation = PortReservation::allocate(3)?;
        let addresses = Vec::from_iter(reservation.list_addresses());
        let &[monitoring, web, api] = addresses.first_chunk().expect("there are 3 addresses");
        let config_file = self.layout.describe_gateway(&name).config_file();
        // A sole gateway process does not use its replica endpoint.
        let gateways = vec![[api, monitoring, web].map(Endpoint::from_listen_address)];
        let plan = MemberPlan { name, gateways, tls_names: Vec::new(), data_root: None };
        let part = provision_member(&self.layout, &plan)?;
        update_toml(&config_file, |config: &mut GatewayConfig| {
            config.web_listen_address = Some(web)
        })?;
        Ok((part, reservation))
    }
}
