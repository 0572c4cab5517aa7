//! A whole network on one machine, a generator of payments, and the load generator.

#![warn(clippy::print_stderr, clippy::print_stdout)]

#[macro_use]
extern crate curlew_operator;

pub mod bench;
pub mod cluster;
pub mod schedule;
pub mod workload;

use curlew_node::config::OperatorConfig;

use self::cluster::LocalCluster;

/// The operators of a deployment or of a local cluster.
pub type Operators = curlew_operator::operators::Operators<LocalCluster>;
/// The gateways of a deployment or of a local cluster.
pub type Gateways = curlew_operator::gateways::Gateways<LocalCluster>;

impl curlew_operator::Cluster for LocalCluster {
    fn load_operators(&self) -> anyhow::Result<Vec<OperatorConfig>> {
        self.load_operators()
    }

    fn open_gateways(&self) -> anyhow::Result<Gateways> {
        let get_config_file = |name: &str| self.layout().client_config_file(name);
        Gateways::from_members(self.clone(), self.network(), get_config_file)
    }

    fn has_ledger_quorum(&self) -> anyhow::Result<bool> {
        self.has_ledger_quorum()
    }

    fn has_operation(&self, command: &str) -> anyhow::Result<bool> {
        self.has_operation(command)
    }

    async fn wait_for_roster(&mut self, version: u32) -> anyhow::Result<()> {
        self.wait_for_roster(version).await
    }
}
