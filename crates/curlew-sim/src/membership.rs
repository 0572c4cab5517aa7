//! Auditors that join and leave during a simulation.
//!
//! The spare auditors of [`Config`](crate::Config) have processes and links from the start. Such a
//! process is down until the ledger admits it, and any auditor's is down once it is retired.

use std::sync::Arc;

use curlew_history::{Event as HistoryEvent, Fault as HistoryFault};
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{AuditorChange, Departure, MaintenanceEvent, Motion};
use curlew_messages::roster::Status;
use curlew_messages::upgrade::{ProtocolChange, UpgradeStage};
use curlew_messages::{Network, NodeId, ProtocolVersion};

use crate::{DiskState, Simulation};

impl Simulation {
    /// The network at the roster of the latest block.
    pub fn network(&self) -> &Arc<Network> {
        self.consensus.replica.ledger.network()
    }

    /// The state after the latest block.
    pub fn ledger(&self) -> &curlew_ledger::Ledger {
        &self.consensus.replica.ledger
    }

    /// Starts the latest protocol version as upgraded ledger nodes do, and waits until it is in force.
    pub fn activate_latest_version(&mut self) {
        let version = ProtocolVersion::LATEST;
        self.submit_attestations(version.into());
        let is_active = self.run_until(10_000, |it| it.network().protocol_version() == version);
        assert!(is_active, "protocol version {version} is not in force after 10,000 ms");
    }

    /// Submits the attestations of `version` by all ledger nodes.
    fn submit_attestations(&mut self, version: u8) {
        let attestations = Vec::from_iter(self.network().firms().map(|firm| {
            let keystore = self.fixture.get_keystore(NodeId::Ledger(firm));
            ReleaseAttestation::sign(self.network(), version, firm, &*keystore)
        }));
        let activation = Activation { firm: attestations[0].firm, attestations };
        self.add_entry(self.fixture.sign_entry(EntryBody::Activation(version, activation)));
    }

    /// Starts the step of the first rolling upgrade that the latest block allows, if one is left.
    pub fn advance_upgrade(&mut self) {
        let network = self.network().clone();
        let version = network.genesis().version as u8 + 1;
        let versions = network.versions();
        let change = match versions.upgrade {
            None if versions.member_version == version => return,
            None if versions.protocol_version == version => ProtocolChange::Require(version),
            None => ProtocolChange::Prepare(version),
            Some(UpgradeStage::Prepared) => ProtocolChange::Activate { version, is_forced: false },
            Some(UpgradeStage::Approved { .. }) => {
                self.submit_attestations(version);
                return;
            }
        };
        self.approve_motion(&Motion::ChangeProtocol(change));
    }

    /// Has a quorum of firms approve that the next `joiner_count` spare auditors join and that
    /// `leavers` leave. Of two pending motions with the same spare auditor, the ledger refuses one.
    pub fn change_auditors(
        &mut self,
        joiner_count: usize,
        leavers: &[AuditorId],
        departure: Departure,
    ) {
        let records = self.fixture.extended_network.auditor_records();
        let spares = records.skip(self.network().auditor_records().len());
        let joiners = spares.take(joiner_count).map(|(_, auditor, _)| auditor.clone()).collect();
        let change = AuditorChange { joiners, leavers: leavers.to_vec(), departure };
        self.approve_motion(&Motion::ChangeAuditors(change));
    }

    /// Returns the roster that the process of `node` starts with: the genesis, or for a node
    /// that joined later, the latest one.
    pub(crate) fn get_initial_network(&self, node: NodeId) -> Arc<Network> {
        let is_founder = self.fixture.network.is_current(node);
        if is_founder { &self.fixture.network } else { self.network() }.clone()
    }

    /// Starts the nodes that the last block admitted, and stops those that it retired.
    pub(crate) fn apply_roster(&mut self, previous: &Network) {
        self.record_derived_policy();
        let network = self.network().clone();
        if network.roster_id() == previous.roster_id() {
            return;
        }
        for (id, auditor, status) in network.auditor_records() {
            let node = NodeId::Auditor(id);
            if previous.get_status(node).is_none() {
                self.record_event(HistoryEvent::Admission(Box::new(auditor.clone())));
                self.start_admitted_node(node);
            }
            if status == Status::Retired && previous.get_status(node) != Some(Status::Retired) {
                self.stop_retired_auditor(id);
            }
        }
        self.update_gateways(previous, &network);
        self.repeat_first_policy();
        self.update_connections();
    }

    pub(crate) fn start_admitted_node(&mut self, node: NodeId) {
        self.get_process(node).crash_count -= 1;
        if self.get_process(node).crash_count == 0 {
            self.start_node(node);
        }
    }

    /// Records each declared loss as a fault that lasts until now.
    pub(crate) fn record_declared_losses(&mut self) {
        for (auditor, time_ms) in std::mem::take(&mut self.declared_losses) {
            let name = self.network().get_name(NodeId::Auditor(auditor));
            self.record_fault(time_ms, HistoryFault::DiskLoss(name));
        }
    }

    fn stop_retired_auditor(&mut self, auditor: AuditorId) {
        let result = &self.blocks().last().expect("a block retired it").certified.result;
        let loss = MaintenanceEvent::Lost(auditor, u64::MAX);
        let is_lost = result.list_maintenance_events().any(|event| *event == loss);
        self.declared_losses.extend(is_lost.then_some((auditor, self.scheduler.now_ms)));
        let node = NodeId::Auditor(auditor);
        self.get_process(node).crash_count += 1;
        self.crash_node(node, if is_lost { DiskState::Empty } else { DiskState::Current });
        // It never runs again, so a later rollback must not restore shares that the checks would count.
        self.back_up_disk(auditor);
    }
}
