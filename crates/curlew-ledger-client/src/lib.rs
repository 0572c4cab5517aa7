//! The client of the ledger nodes' server, for gateways, operators and nodes
//! that wait for their admission.
//!
//! A [`LedgerClient`] sends requests over an endpoint whose events its owner reads. A
//! [`LedgerSession`] is such an owner for a process that has no other links.

mod advice_counters;
mod anonymity_set;
mod client;
mod long_replies;
mod node_reports;
mod queries;
mod segments;
mod session;
mod silent_auditors;
mod status;

use curlew_messages::genesis::FirmId;
use curlew_messages::{Network, NodeId};
pub use curlew_transport::ANY_INSTANCE;
use curlew_transport::{MAX_FRAME_BYTES, Peer};

pub use self::advice_counters::CounterGroup;
pub use self::anonymity_set::{PartRequest, SetFetcher};
pub use self::client::{LedgerClient, NodeSelection, Query};
pub use self::long_replies::get_reply_prefix;
pub use self::segments::{RemoteBlobs, verify_segment_proof};
pub use self::session::{LedgerSession, QueryContext, wait_for_response};

/// Returns the ledger node of `firm` as the peer of a process that dials it.
pub fn describe_ledger_peer(network: &Network, firm: FirmId) -> Option<Peer<NodeId>> {
    let id = NodeId::Ledger(firm);
    Some(Peer {
        id,
        instance: 0,
        name: network.get_name(id),
        public_key: network.get_serving_ledger_key(firm)?,
        dial_address: Some(network.get_firm_record(firm)?.ledger_address.clone()),
        max_frame_bytes: MAX_FRAME_BYTES,
        added_delay: std::time::Duration::ZERO,
        is_transient: false,
    })
}

/// Returns [`describe_ledger_peer`] of each ledger node.
pub fn list_ledger_peers(network: &Network) -> Vec<Peer<NodeId>> {
    network.firms().filter_map(|firm| describe_ledger_peer(network, firm)).collect()
}
