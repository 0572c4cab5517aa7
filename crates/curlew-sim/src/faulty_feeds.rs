//! A Byzantine ledger node runs the real server, and alters what that server receives and sends.

use bytes::Bytes;
use curlew_messages::block::Event;
use curlew_messages::codec::{self, Stored};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{FeedItem, Message, Subscription};
use curlew_messages::roster::RosterChange;
use curlew_messages::segment_requests::SegmentReply;
use rand::Rng;

use crate::{Block, Simulation};

/// What a Byzantine ledger node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedBehaviour {
    /// Nothing.
    Silent,
    /// Only the older half of the chain, as if it were all.
    Stale,
    /// Altered records and policies, and some altered blocks.
    Forged,
    /// Valid blocks from the latest on, whatever the subscriber lacks.
    Skipping,
    /// Valid blocks that claim an endless backlog, even after the subscription ends.
    InflatedHeight,
}

impl FeedBehaviour {
    /// Every behaviour.
    pub const ALL: [Self; 5] =
        [Self::Silent, Self::Stale, Self::Forged, Self::Skipping, Self::InflatedHeight];

    /// Returns what the server receives instead of `frame`, when the ledger is at `latest_height`.
    pub(crate) fn filter_request(self, frame: Bytes, latest_height: u64) -> Option<Bytes> {
        match (self, codec::decode(&frame).ok()?) {
            (_, Message::Entry(_)) | (Self::InflatedHeight, Message::Subscribe(None)) => None,
            (Self::Skipping, Message::Subscribe(Some(subscription))) => {
                let subscription =
                    Subscription { next_height: latest_height.max(1), ..subscription };
                Some(Message::Subscribe(Some(subscription)).to_frame())
            }
            _ => Some(frame.clone()),
        }
    }
}

impl Simulation {
    /// Returns what a node with `behaviour` sends instead of its server's `frame`.
    pub(crate) fn falsify_reply(&mut self, behaviour: FeedBehaviour, frame: &Bytes) -> Bytes {
        match (behaviour, codec::decode(frame).expect("the server encoded the frame")) {
            (_, Message::MaintenanceBlocks(results)) => {
                Message::MaintenanceBlocks(results.into_iter().skip(1).collect()).to_frame()
            }
            (FeedBehaviour::InflatedHeight, Message::Block(item)) => {
                Message::Block(FeedItem { latest_height: u64::MAX, ..item }).to_frame()
            }
            (FeedBehaviour::Forged, Message::Block(item)) => {
                let block = &self.consensus.blocks[item.height as usize - 1];
                forge_item(item, block, &mut self.scheduler.random)
            }
            (FeedBehaviour::Forged, Message::Policy { version, .. }) => {
                let policies = &self.consensus.chain.read().policies;
                let content = policies.get(&version.saturating_sub(1)).cloned();
                Message::Policy { version, content: &content.unwrap_or_default() }.to_frame()
            }
            (FeedBehaviour::Forged, Message::PolicyDelta { version, base_version, .. }) => {
                let policies = &self.consensus.chain.read().policies;
                let base = policies.get(&base_version).cloned().unwrap_or_default();
                let delta = &curlew_messages::policy_delta::create_delta(&base, &base);
                Message::PolicyDelta { version, base_version, delta }.to_frame()
            }
            (FeedBehaviour::Forged, Message::Roster { known_version, mut changes }) => {
                changes.0.fill(RosterChange::DrainAuditor(AuditorId(0)));
                Message::Roster { known_version, changes }.to_frame()
            }
            (FeedBehaviour::Forged, Message::SegmentReply { request_id, mut reply }) => {
                match &mut reply {
                    SegmentReply::Blobs(blobs) => {
                        blobs.fill(curlew_segments::compress_blob(&[1, 0]))
                    }
                    SegmentReply::Batches(proofs) => {
                        proofs.iter_mut().for_each(|proof| proof.batch.result = Default::default());
                    }
                    _ => {}
                }
                Message::SegmentReply { request_id, reply }.to_frame()
            }
            _ => frame.clone(),
        }
    }
}

/// Alters the part of `item` whose change would do the most harm if a follower believed it.
fn forge_item(mut item: FeedItem<'_>, block: &Block, random: &mut impl Rng) -> Bytes {
    let mut result = block.certified.result.clone();
    if let Some(record) = item.records.iter_mut().flatten().next() {
        record.id_tag.0[0] ^= 1;
    } else if !random.random_ratio(1, 16) {
        // Followers ignore a node after one forgery, so most blocks are left valid.
    } else if result.events.is_empty() {
        result.events.push(Event::Settled { batch: 1 });
    } else {
        let index = random.random_range(0..result.events.len());
        match &mut result.events[index] {
            Event::Closed { acceptance, .. } => *acceptance = None,
            _ => drop(result.events.remove(index)),
        }
    }
    Message::Block(FeedItem { result: &result.to_stored(), ..item }).to_frame()
}
