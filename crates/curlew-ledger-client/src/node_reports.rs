//! What each ledger node states by itself: its observations of the other nodes, and their releases.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_messages::diagnosis::Diagnosis;
use curlew_messages::message::Message;
use curlew_messages::upgrade::VersionReport;
use curlew_messages::{FirmId, NodeId, codec};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};

use crate::LedgerClient;

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

impl LedgerClient {
    /// Returns the unverified diagnosis of each ledger node that replies.
    pub async fn fetch_diagnoses(&self) -> BTreeMap<FirmId, Diagnosis> {
        let create_request = |request_id| Message::GetDiagnosis { request_id };
        let replies = self.query_all_nodes(create_request, |reply| match reply {
            Message::Diagnosis { diagnosis, .. } => Some(diagnosis),
            _ => None,
        });
        replies.collect().await
    }

    /// Returns the unverified report of each ledger node that replies. It needs no running ledger.
    pub async fn fetch_version_reports(&self) -> BTreeMap<FirmId, VersionReport> {
        let create_request = |request_id| Message::GetVersions { request_id };
        let replies = self.query_all_nodes(create_request, |reply| match reply {
            Message::Versions { report, .. } => Some(report),
            _ => None,
        });
        replies.collect().await
    }

    /// Asks each ledger node once, and all at the same time. Yields the replies that `convert_reply` accepts,
    /// as they arrive.
    pub(crate) fn query_all_nodes<T>(
        &self,
        create_request: fn(u64) -> Message<'static>,
        convert_reply: fn(Message<'_>) -> Option<T>,
    ) -> impl Stream<Item = (FirmId, T)> {
        let fetch = move |(index, firm)| async move {
            let request = create_request(self.allocate_request_id());
            let nodes = [(index, NodeId::Ledger(firm))].into();
            let mut query = self.create_query(&[request], REPLY_TIMEOUT, nodes);
            let (_, frames) = query.receive_replies().await?;
            Some((firm, convert_reply(codec::decode(&frames[0]).ok()?)?))
        };
        let queries = self.get_network().firms().enumerate().map(fetch);
        FuturesUnordered::from_iter(queries).filter_map(std::future::ready)
    }
}
