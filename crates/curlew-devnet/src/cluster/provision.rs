//! Creates the keys, credentials and configuration files of a new local cluster.

use std::array;
use std::net::Ipv4Addr;

use curlew_messages::Network;
use curlew_messages::genesis::Parameters;
use curlew_messages::maintenance::DayWindows;
use curlew_operator::deployment::{
    Endpoint, FirmPlan, MemberPlan, assemble_genesis, provision_firm, provision_member,
};
use curlew_operator::policy::synthetic::generate_member_names;

use super::addresses::assign_addresses;
use super::{Layout, LocalCluster};

/// The size of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The audit firms, each with one ledger node.
    pub firm_count: usize,
    /// The auditors of each firm.
    pub auditors_per_firm: usize,
    /// The members.
    pub member_count: usize,
    /// The gateway processes of each member.
    pub gateways_per_member: usize,
}

impl Default for Topology {
    fn default() -> Self {
        Self { firm_count: 12, auditors_per_firm: 5, member_count: 40, gateways_per_member: 1 }
    }
}

impl From<&LocalCluster> for Topology {
    fn from(cluster: &LocalCluster) -> Self {
        let genesis = cluster.genesis();
        Self {
            firm_count: genesis.firms.len(),
            auditors_per_firm: genesis.auditors.len() / genesis.firms.len(),
            member_count: genesis.members.len(),
            gateways_per_member: cluster.layout.list_gateways(&genesis.members[0].name).len(),
        }
    }
}

impl std::fmt::Display for Topology {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { firm_count, auditors_per_firm, member_count, gateways_per_member } = self;
        let auditor_count = firm_count * auditors_per_firm;
        write!(
            formatter,
            "{firm_count} firms, {auditor_count} auditors and {member_count} members"
        )?;
        match gateways_per_member {
            1 => Ok(()),
            count => write!(formatter, " with {count} gateways each"),
        }
    }
}

/// Writes every file of a cluster of `topology`. Keys of an interrupted attempt are reused.
pub fn provision_cluster(layout: &Layout, topology: Topology) -> anyhow::Result<()> {
    let firms = (1..=topology.firm_count).map(|number| {
        let auditors = vec![create_unassigned_endpoints(); topology.auditors_per_firm];
        let name = format!("f{number:02}");
        let ledger = create_unassigned_endpoints();
        provision_firm(layout, &FirmPlan { name, ledger, auditors, data_root: None })
    });
    let members = generate_member_names(topology.member_count).into_iter().map(|name| {
        let gateways = vec![create_unassigned_endpoints(); topology.gateways_per_member];
        provision_member(
            layout,
            &MemberPlan { name, gateways, tls_names: Vec::new(), data_root: None },
        )
    });
    let parts = firms.chain(members).collect::<anyhow::Result<_>>()?;
    let day_windows = Some(DayWindows::for_local_cluster());
    let parameters = Parameters { day_windows, ..Parameters::default() };
    let network = Network::new(assemble_genesis(parts, parameters)?)?;
    assign_addresses(layout, &network).map(drop)
}

/// Returns loopback endpoints whose ports [`assign_addresses`] replaces.
fn create_unassigned_endpoints<const COUNT: usize>() -> [Endpoint; COUNT] {
    array::from_fn(|_| Endpoint::from_listen_address((Ipv4Addr::LOCALHOST, 0).into()))
}
