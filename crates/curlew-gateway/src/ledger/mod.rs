//! The ledger as this process knows it: the blocks that it follows, its index and its session.

pub(crate) mod catch_up;
pub(crate) mod sessions;

use std::sync::Arc;

use curlew_follower::{FIRST_HEIGHT, Follower};
use curlew_indexer::IndexWriter;
use curlew_indexer::activity::Activity;
use curlew_indexer::index::Index;
use curlew_messages::Network;
use curlew_messages::entry::Tag;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Calendar;
use curlew_messages::message::Outbox;
use curlew_rules::MemberId;

use self::sessions::{Ownership, Session};
use crate::error::GatewayError;

/// The state that every part of the gateway reads.
pub(crate) struct LedgerView {
    pub(crate) network: Arc<Network>,
    pub(crate) member: MemberId,
    /// Identifies this process in its sessions.
    pub(crate) nonce: Tag,
    pub(crate) session: Session,
    pub(crate) ownership: Ownership,
    pub(crate) follower: Follower,
    pub(crate) index_writer: IndexWriter,
    pub(crate) calendar: Calendar,
    pub(crate) activity: Activity,
    /// The auditors that are left out of new draws, in ascending order.
    pub(crate) suspended: Vec<AuditorId>,
}

impl LedgerView {
    /// `node_index` spreads the processes over the ledger nodes.
    pub(crate) fn open(
        network: Arc<Network>,
        member: MemberId,
        nonce: Tag,
        node_index: usize,
        index: Index,
        outbox: &mut Outbox,
    ) -> Result<Self, GatewayError> {
        let calendar = index.get_calendar()?;
        let index_writer = IndexWriter::open(index)?;
        // The block of the cursor is fetched again, to check the index against it.
        let next_height = index_writer.cursor.height.max(FIRST_HEIGHT);
        let mut follower = Follower::new(network.clone(), node_index, next_height);
        follower.set_records_member(Some(member), outbox);
        Ok(Self {
            network,
            member,
            nonce,
            session: Session::Opening,
            ownership: Ownership::default(),
            follower,
            index_writer,
            calendar,
            activity: Activity::default(),
            suspended: Vec::new(),
        })
    }
}
