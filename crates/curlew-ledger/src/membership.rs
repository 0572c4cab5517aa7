//! Changes of the roster.

use std::sync::Arc;

use curlew_messages::block::Event;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::roster::{LedgerNode, RosterChange, RosterError};
use curlew_messages::upgrade::ProtocolChange;
use curlew_messages::{Network, codec};

use crate::batch::OpenBatch;
use crate::maintenance::MaintenanceEntries;
use crate::{Ledger, State};

impl Ledger {
    /// The network at the roster in force.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Announces the consensus epoch of the block that is executed next. A later epoch means that the
    /// nodes of [`Network::list_ledger_nodes`] have taken over.
    pub fn enter_epoch(&mut self, epoch: u64) {
        if self.state.is_epoch_request_due {
            self.state.outdated_epoch = epoch;
        } else if epoch > self.network.ledger_epoch().max(self.state.outdated_epoch) {
            // Only a roster at its limit of changes refuses. A leaving firm then stays leaving.
            let _ = self.apply_roster_changes(&[RosterChange::StartEpoch(epoch)]);
        }
    }

    /// Returns the ledger nodes for which to ask consensus for an epoch. Call it after each block. The
    /// request waits until no batch needs the seals of the present nodes, unless it is for those nodes:
    /// new batches then have witnesses, and the wait might never end.
    pub fn take_epoch_request(&mut self) -> Option<Vec<LedgerNode>> {
        let State { batches, is_epoch_request_due, .. } = &mut self.state;
        let needs_seals = |batch: &OpenBatch| {
            !batch.witnesses.is_empty() && batch.has_undecided_transaction()
                || batch.needs_vote_seals()
        };
        let must_wait = || self.network.is_epoch_pending() && batches.values().any(needs_seals);
        (*is_epoch_request_due && !must_wait()).then(|| {
            *is_epoch_request_due = false;
            self.network.list_ledger_nodes()
        })
    }

    /// Applies all of `changes`, or none. They hold for the draws of the block in execution, and
    /// for the authentication of entries from the next block on.
    pub fn apply_roster_changes(&mut self, changes: &[RosterChange]) -> Result<(), RosterError> {
        let network = self.network.apply_changes(changes)?;
        self.state.is_epoch_request_due |=
            network.list_ledger_nodes() != self.network.list_ledger_nodes();
        // A new policy version voids the submissions that gateways have encoded under the previous member version.
        let requires_version = |it: &RosterChange| {
            matches!(it, RosterChange::ChangeProtocol { change: ProtocolChange::Require(_), .. })
        };
        self.state.governance.has_outdated_members |= changes.iter().any(requires_version)
            || network.list_eligibilities() != self.network.list_eligibilities();
        self.state.members.resize_with(network.member_count(), Default::default);
        self.set_network(network);
        self.state.roster_changes.0.extend_from_slice(changes);
        self.state.suspensions.apply_roster(&self.network);
        Ok(())
    }

    /// Applies the maintenance entries of a block, then the changes of the roster that they cause, and
    /// then advances the jobs.
    pub(crate) fn execute_maintenance(
        &mut self,
        entries: MaintenanceEntries,
        earlier_events: &[Event],
    ) -> Vec<MaintenanceEvent> {
        let mut main_path = self.state.describe_main_path(&self.network);
        let (mut events, changes) = self.state.maintenance.apply_entries(&main_path, entries);
        if !changes.is_empty() {
            self.apply_roster_changes(&changes).expect("the motions validated the changes");
            main_path = self.state.describe_main_path(&self.network);
        }
        main_path.result_bytes = codec::compute_length(&(earlier_events, &events));
        events.extend(self.state.maintenance.advance(&main_path));
        events
    }

    pub(crate) fn set_network(&mut self, network: Network) {
        self.network = Arc::new(network);
        // They were authenticated under the previous roster.
        self.prepared.clear();
    }
}
