//! The part of a ledger node that consensus drives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_beacon::{BeaconShare, DividedShare};
use curlew_crypto::Digest;
use curlew_messages::announcement::list_recipients;
use curlew_messages::block::BlockResult;
use curlew_messages::codec::Stored;
use curlew_messages::message::AnnouncementFrames;
use curlew_messages::roster::LedgerNode;
use curlew_messages::{Network, NodeId};

use crate::audience::{AudienceBuilder, Audiences};
use crate::load::LoadEstimate;
use crate::{BlockInput, Ledger};

/// The outcome of one block.
#[derive(PartialEq)]
pub struct Execution {
    /// The result.
    pub result: BlockResult,
    /// The result as ledger nodes store and send it.
    pub stored_result: Bytes,
    /// The ledger nodes of the next epoch, if the block requests one.
    pub next_nodes: Option<Vec<LedgerNode>>,
}

/// The replicated [`Ledger`], and the state that one node derives from it.
pub struct Replica {
    /// The replicated state. Execute blocks with [`Self::execute_block`].
    pub ledger: Ledger,
    load: LoadEstimate,
    audience: AudienceBuilder,
    /// The gateways that have a batch in the last executed block.
    recipients: BTreeSet<NodeId>,
    last_stored_result: Bytes,
}

impl Replica {
    /// Creates the state before the first block. `interval_growth_ms` is the block interval for each
    /// 1,000 transactions per second.
    pub fn new(network: Arc<Network>, interval_growth_ms: u32) -> Self {
        Self {
            ledger: Ledger::new(network),
            load: LoadEstimate::new(interval_growth_ms),
            audience: AudienceBuilder::default(),
            recipients: BTreeSet::new(),
            last_stored_result: Bytes::new(),
        }
    }

    /// Applies a finalized `block` of `epoch`. [`Self::publish_audience`] and
    /// [`Ledger::apply_beacon`] must follow.
    pub fn execute_block(&mut self, epoch: u64, block: BlockInput<'_>) -> Execution {
        self.audience.start_block(&self.ledger);
        self.ledger.enter_epoch(epoch);
        let result = self.ledger.execute(block);
        self.audience.add_result(&self.ledger, &result);
        self.load.record_block(block.elapsed_ms, &result.events);
        self.recipients = list_recipients(&result);
        self.last_stored_result = result.to_stored().into();
        let stored_result = self.last_stored_result.clone();
        Execution { result, stored_result, next_nodes: self.ledger.take_epoch_request() }
    }

    /// Determines the auditors that the last executed block concerns. Call it before the server sees
    /// the block's height.
    pub fn publish_audience(&mut self, beacon: Digest) {
        self.audience.finish_block(&self.ledger, beacon);
    }

    /// The audiences that [`Self::publish_audience`] adds to.
    pub fn audiences(&self) -> &Audiences {
        &self.audience.audiences
    }

    /// Encodes this node's signature `share` of the last executed block, unless no gateway needs it.
    pub fn encode_announcements(
        &self,
        share: BeaconShare<DividedShare>,
    ) -> Option<AnnouncementFrames> {
        AnnouncementFrames::encode(self.recipients.clone(), share, &self.last_stored_result)
    }

    /// Returns the lower bound that the load puts on the time between blocks.
    pub fn get_block_interval(&self) -> Duration {
        self.load.get_block_interval()
    }
}
