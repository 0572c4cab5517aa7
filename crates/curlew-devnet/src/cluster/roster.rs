//! The nodes that a local cluster gains after its genesis.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use curlew_messages::Network;
use curlew_messages::genesis::{Auditor, FirmId};
use curlew_messages::maintenance::AuditorChange;
use curlew_messages::roster::{RosterChange, Status};
use curlew_node::config::AuditorConfig;
use curlew_node::membership::load_roster;
use curlew_operator::deployment::{Endpoint, provision_auditor};

use super::files::read_toml;
use super::{Layout, LocalCluster, POLL_INTERVAL, PortReservation, Role};

/// The longest wait for a ledger node to write a roster that is in force.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns `network` at the latest roster that one of the cluster's ledger nodes has stored.
pub(super) fn load_latest_roster(layout: &Layout, network: Network) -> Network {
    let ledgers = layout.list_nodes(&network).into_iter().filter(|node| node.role == Role::Ledger);
    // A node reports its own unreadable file when it starts.
    let stored = ledgers.filter_map(|node| load_roster(&network, &node.data_directory()).ok());
    let latest = stored.max_by_key(|stored| stored.roster_id().version);
    match latest.filter(|latest| latest.roster_id().version > network.roster_id().version) {
        // It may name further ledger nodes, which are ahead of those that left.
        Some(latest) => load_latest_roster(layout, latest),
        None => network,
    }
}

impl LocalCluster {
    /// Reads the roster again until it has reached `version`, as later commands then do.
    pub async fn wait_for_roster(&mut self, version: u32) -> anyhow::Result<()> {
        let deadline = Instant::now() + STORAGE_TIMEOUT;
        loop {
            self.network = load_latest_roster(&self.layout, self.network.clone());
            self.nodes = self.layout.list_nodes(&self.network);
            if self.network.roster_id().version >= version {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "no ledger node stored roster version {version}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Creates the files of one new auditor for each of `firms`, under the firm's next free names.
    /// The keys of an attempt that was not admitted are reused.
    pub fn provision_auditors(
        &self,
        firms: &[FirmId],
    ) -> anyhow::Result<(Vec<Auditor>, PortReservation)> {
        let plans = self.list_plans::<AuditorChange>()?;
        let reservation = PortReservation::allocate(2 * firms.len())?;
        let endpoints: Vec<_> =
            reservation.list_addresses().map(Endpoint::from_listen_address).collect();
        let mut auditors = Vec::<Auditor>::new();
        for (&firm, endpoints) in firms.iter().zip(endpoints.as_chunks().0) {
            let firm_name = &self.network.get_firm_record(firm).context("unknown firm")?.name;
            let is_free = |name: &String| {
                let planned = plans.iter().flat_map(|plan| &plan.joiners);
                self.network.find_auditor(name).is_none()
                    && planned.chain(&auditors).all(|auditor| auditor.name != *name)
            };
            let name = (1..).map(|number| format!("{firm_name}-a{number}")).find(is_free);
            let node = self.layout.describe_auditor(&name.expect("names are endless"), firm_name);
            auditors.push(provision_auditor(node, endpoints, &None)?.into_auditor(firm));
        }
        Ok((auditors, reservation))
    }

    /// Deletes the keys and configurations of those of `auditors` that the roster does not have.
    pub fn remove_refused_auditors(&self, auditors: &[Auditor]) -> std::io::Result<()> {
        let mut refused =
            auditors.iter().filter(|it| self.network.find_auditor(&it.name).is_none());
        refused.try_for_each(|it| std::fs::remove_dir_all(self.layout.node_directory(&it.name)))
    }

    /// Returns the changes that give each node the address in its configuration. The addresses
    /// that the roster has set do not follow the genesis when the cluster moves to other ports.
    pub(super) fn list_address_changes(&self) -> anyhow::Result<Vec<RosterChange>> {
        let mut changes = self.list_ledger_address_changes()?;
        for (auditor, record, status) in self.network.auditor_records() {
            let is_set_by_roster =
                self.genesis().auditors.get(usize::from(auditor.0)) != Some(record);
            if status != Status::Retired && is_set_by_roster {
                let config: AuditorConfig = read_toml(&self.get_node(&record.name)?.config_file())?;
                let address = config.listen_address.to_string();
                changes.extend(
                    (address != record.address)
                        .then_some(RosterChange::MoveAuditor { auditor, address }),
                );
            }
        }
        Ok(changes)
    }
}
