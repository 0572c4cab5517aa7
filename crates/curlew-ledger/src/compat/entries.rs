//! The entries that only the programs of earlier releases sent.

use curlew_messages::ProtocolVersion;
use curlew_messages::block::Event;
use curlew_messages::entry::EntryBody;

use crate::Ledger;
use crate::dispatch::DispatchedEntries;

impl Ledger {
    pub(crate) fn dispatch_superseded_entry(
        &mut self,
        body: EntryBody,
        output: &mut DispatchedEntries,
    ) {
        let protocol = self.network.protocol();
        match body {
            _ if !protocol.applies_superseded_entries => {}
            EntryBody::SessionOpening(opening) => {
                let member = &mut self.state.members[usize::from(opening.member.0)];
                let is_opened = member.open_session(opening.session);
                output.events.extend(is_opened.then_some(Event::SessionOpened(opening)));
            }
            EntryBody::Approval(approval) if protocol.has_approval_requests => {
                output.maintenance.requests.push(approval.into());
            }
            EntryBody::Approval(approval) => output.maintenance.approvals.push(approval),
            EntryBody::Time(attestation) => output.maintenance.times.push(attestation.into()),
            EntryBody::ActivationV3(it) => {
                output.activations.push((ProtocolVersion::V3.into(), it))
            }
            _ => {}
        }
    }
}
