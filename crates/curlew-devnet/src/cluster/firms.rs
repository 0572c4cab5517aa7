//! The firms that a local cluster gains after its genesis.

use anyhow::{Context, ensure};
use curlew_messages::roster::RosterChange;
use curlew_node::config::LedgerConfig;
use curlew_operator::deployment::{Endpoint, FirmPlan, PublicPart, provision_firm};

use super::files::read_toml;
use super::{LocalCluster, PortReservation};

impl LocalCluster {
    /// Creates the files of a firm under the next free name, with as many auditors as a firm of the
    /// genesis. The keys of an attempt that was not admitted are reused.
    pub fn provision_firm(&self) -> anyhow::Result<(PublicPart, PortReservation)> {
        let auditor_count = super::Topology::from(self).auditors_per_firm;
        let port_count = 3 + 2 * auditor_count;
        let reservation = PortReservation::allocate(port_count)?;
        let endpoints: Vec<_> = reservation
            .list_addresses()
            .take(port_count)
            .map(Endpoint::from_listen_address)
            .collect();
        let (ledger, auditors) = endpoints.split_first_chunk().expect("there are 3 endpoints");
        let plan = FirmPlan {
            name: format!("f{:02}", self.network.firm_records().len() + 1),
            ledger: ledger.clone(),
            auditors: auditors.as_chunks().0.to_vec(),
            data_root: None,
        };
        ensure!(self.network.find_firm(&plan.name).is_none(), "the name {} is taken", plan.name);
        Ok((provision_firm(&self.layout, &plan)?, reservation))
    }

    /// Returns the changes that give each ledger node whose addresses the roster has set those in its
    /// configuration.
    pub(super) fn list_ledger_address_changes(&self) -> anyhow::Result<Vec<RosterChange>> {
        let mut changes = Vec::new();
        for node in self.network.list_ledger_nodes() {
            let record = self.network.get_firm_record(node.firm).context("unknown firm")?;
            let config_file = self.layout.describe_ledger(&record.name).config_file();
            let config: LedgerConfig = read_toml(&config_file)?;
            let ledger_address = config.listen_address.to_string();
            let consensus_address = config.consensus_listen_address.to_string();
            if node.consensus_address.is_some_and(|address| address != consensus_address) {
                let firm = node.firm;
                changes.push(RosterChange::MoveLedgerNode {
                    firm,
                    ledger_address,
                    consensus_address,
                });
            }
        }
        Ok(changes)
    }
}
