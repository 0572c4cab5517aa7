//! What each ledger node observes of the other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_messages::diagnosis::Diagnosis;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use futures::future::join_all;

use crate::LedgerClient;

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

impl LedgerClient {
    /// Asks all ledger nodes at the same time, and returns the unverified replies.
    pub async fn fetch_diagnoses(&self) -> BTreeMap<FirmId, Diagnosis> {
        let fetch = |(index, firm)| async move {
            let request = Message::GetDiagnosis { request_id: self.allocate_request_id() };
            let nodes = [(index, NodeId::Ledger(firm))].into();
            let (_, frames) =
                self.create_query(&[request], REPLY_TIMEOUT, nodes).receive_replies().await?;
            match codec::decode(&frames[0]) {
                Ok(Message::Diagnosis { diagnosis, .. }) => Some((firm, diagnosis)),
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
