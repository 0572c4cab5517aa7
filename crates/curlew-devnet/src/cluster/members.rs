//! The members of a local cluster: those that it gains after its genesis, and their gateways' settings.

use std::path::PathBuf;

use curlew_node::config::{ConfigFile, GatewayConfig};
use curlew_operator::deployment::{Endpoint, MemberPlan, PublicPart, provision_member};
use curlew_rules::SizeClass;

use super::files::update_toml;
use super::{LocalCluster, PortReservation, Role, Topology, lock_cluster, stop_nodes};

/// Values of [`GatewayConfig`] that all gateways of a local cluster get. `None` keeps a value.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct GatewaySettings {
    /// [`GatewayConfig::size_class`].
    pub size_class: Option<SizeClass>,
    /// [`GatewayConfig::void_if_failed`].
    pub void_if_failed: Option<bool>,
    /// [`GatewayConfig::voidable`].
    pub voidable: Option<bool>,
    /// [`GatewayConfig::member_codes_file`], as an absolute path.
    pub member_codes_file: Option<PathBuf>,
}

impl GatewaySettings {
    fn from_config(config: &GatewayConfig) -> Self {
        Self {
            size_class: Some(config.size_class),
            void_if_failed: Some(config.void_if_failed),
            voidable: Some(config.voidable),
            member_codes_file: config.member_codes_file.clone(),
        }
    }

    fn apply_to(&self, config: &mut GatewayConfig) {
        config.size_class = self.size_class.unwrap_or(config.size_class);
        config.void_if_failed = self.void_if_failed.unwrap_or(config.void_if_failed);
        config.voidable = self.voidable.unwrap_or(config.voidable);
        config.member_codes_file =
            self.member_codes_file.clone().or(config.member_codes_file.take());
    }
}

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
        let settings =
            GatewaySettings::from_config(&GatewayConfig::load(&first_gateway.config_file())?);
        for (node, &[web, ..]) in self.layout.list_gateways(&plan.name).iter().zip(addresses) {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                config.web_listen_address = Some(web);
                settings.apply_to(config);
            })?;
        }
        Ok((part, reservation))
    }

    /// Gives every gateway `settings`, and stops those that run with others.
    pub async fn set_gateway_settings(&self, settings: GatewaySettings) -> anyhow::Result<()> {
        let _lock = lock_cluster(&self.layout).await?;
        let mut gateways = Vec::new();
        for node in self.nodes.iter().filter(|node| node.role == Role::Gateway) {
            let mut config = GatewayConfig::load(&node.config_file())?;
            let previous = GatewaySettings::from_config(&config);
            settings.apply_to(&mut config);
            if GatewaySettings::from_config(&config) != previous {
                gateways.push(node.clone());
            }
        }
        stop_nodes(&gateways)?;
        gateways.iter().try_for_each(|node| {
            update_toml(&node.config_file(), |config: &mut GatewayConfig| settings.apply_to(config))
        })
    }
}
