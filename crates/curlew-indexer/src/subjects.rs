//! What a gateway looks up in its member's log through the ledger nodes' indexes.
//!
//! It cannot verify that a list of chunks is complete, so it takes only one that `f + 1` nodes have sent.

use std::collections::BTreeMap;

use curlew_messages::entry::Tag;
use curlew_messages::{FirmId, Network, codec};
use curlew_rules::{Currency, SettlementDate, TransactionKind};
use curlew_segments::TaggedTransaction;

/// What all attempts that a lookup depends on have in common: the id tag of a payment, or the date and the
/// currency of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject(pub Tag);

impl Subject {
    /// Returns the subject of a transaction.
    pub fn new(
        id_tag: Tag,
        kind: TransactionKind,
        date: SettlementDate,
        currency: Currency,
    ) -> Self {
        match kind {
            TransactionKind::Payment => Self(id_tag),
            _ => Self::from_statement(date, currency),
        }
    }

    /// Returns the subject of all parts and revisions of a statement.
    pub fn from_statement(date: SettlementDate, currency: Currency) -> Self {
        let digest = codec::hash("indexer/statement-subject", &(date, currency));
        Self(Tag(*digest.0.first_chunk().expect("a digest is longer than a tag")))
    }

    /// Returns the subject of a transaction in a member's log.
    pub fn from_transaction(&TaggedTransaction { id_tag, terms, .. }: &TaggedTransaction) -> Self {
        Self::new(id_tag, terms.kind, terms.settlement_date, terms.currency)
    }
}

/// The replies of ledger nodes to one [`SubjectQuery`](curlew_messages::segment_requests::SubjectQuery).
#[derive(Default)]
pub struct ChunkReplies(BTreeMap<FirmId, Vec<u64>>);

impl ChunkReplies {
    /// Adds the `heights` that `firm` has sent, and returns them if an honest node is among their senders.
    pub fn add_reply(
        &mut self,
        network: &Network,
        firm: FirmId,
        heights: Vec<u64>,
    ) -> Option<Vec<u64>> {
        self.0.insert(firm, heights.clone());
        let equal_count = self.0.values().filter(|other| **other == heights).count();
        (equal_count > network.max_faulty_firm_count()).then_some(heights)
    }
}
