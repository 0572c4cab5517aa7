//! What each ledger node states about the releases in the network.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_messages::message::Message;
use curlew_messages::upgrade::VersionReport;
use curlew_messages::{FirmId, NodeId, codec};
use futures::future::join_all;

use crate::LedgerClient;

/// Each ledger node is asked once, and all at the same time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

impl LedgerClient {
    /// Returns the unverified report of each ledger node that replies. It needs no running ledger.
    pub async fn fetch_version_reports(&self) -> BTreeMap<FirmId, VersionReport> {
        let fetch = |(index, firm)| async move {
            let request = Message::GetVersions { request_id: self.allocate_request_id() };
            let nodes = [(index, NodeId::Ledger(firm))].into();
            let mut query = self.create_query(&[request], REPLY_TIMEOUT, nodes);
            match codec::decode(&query.receive_replies().await?.1[0]) {
                Ok(Message::Versions { report, .. }) => Some((firm, report)),
                _ => None,
            }
        };
        join_all(self.get_network().firms().enumerate().map(fetch))
            .await
            .into_iter()
            .flatten()
            .collect()
    }
}
