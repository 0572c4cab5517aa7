//! Reads facts about settled positions from the ledger nodes' history.
//!
//! Execution cannot read the history, which a node may still be downloading. It lists queries instead, and
//! adopts the answer that more ledger nodes report than can lie.

use std::collections::BTreeMap;

use curlew_crypto::Digest;
use curlew_messages::history_query::{HistoryQuery, HistoryReport};
use curlew_messages::maintenance::PositionSet;
use curlew_messages::{FirmId, Network, codec};
use serde::{Deserialize, Serialize};

use crate::Ledger;

#[derive(Default, Serialize, Deserialize)]
struct OpenQuery {
    /// The digest of each firm's latest report.
    digests: BTreeMap<FirmId, Digest>,
    answer: Option<PositionSet>,
    /// Whether the current block has polled the query.
    #[serde(skip)]
    is_polled: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HistoryQueries(BTreeMap<HistoryQuery, OpenQuery>);

impl Ledger {
    /// Returns the queries that wait for the ledger nodes' reports.
    pub fn list_history_queries(&self) -> Vec<HistoryQuery> {
        self.state.maintenance.history_queries.0.keys().copied().collect()
    }
}

impl HistoryQueries {
    pub(crate) fn apply_report(&mut self, network: &Network, report: HistoryReport) {
        let Some(open) = self.0.get_mut(&report.query) else { return };
        let digest = codec::hash("history/answer", &report.positions);
        open.digests.insert(report.firm, digest);
        let agreeing = network.firms().filter(|firm| open.digests.get(firm) == Some(&digest));
        if agreeing.count() > network.max_faulty_firm_count() {
            open.answer = Some(report.positions);
        }
    }

    /// Returns the answer to `query`, if it has one. The query stays open while each block polls it.
    pub(super) fn poll_answer(&mut self, query: HistoryQuery) -> Option<PositionSet> {
        let open = self.0.entry(query).or_default();
        open.is_polled = open.answer.is_none();
        open.answer.clone()
    }

    /// Removes the queries that the current block has answered or has not polled.
    pub(super) fn finish_block(&mut self) {
        self.0.retain(|_, open| std::mem::take(&mut open.is_polled));
    }
}
