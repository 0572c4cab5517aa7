//! What a ledger node serves to auditors and gateways, honestly or not.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_messages::block::{Event, SignedResult};
use curlew_messages::codec::Stored;
use curlew_messages::confirmation::{hash_block, is_confirmer};
use curlew_messages::evidence::extract_member_records;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{FeedItem, MAX_BLOCK_COUNT, Message, Subscription};
use curlew_messages::roster::RosterChange;
use curlew_messages::{NodeId, codec};
use rand::Rng;

use crate::scheduler::Input;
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
}

/// One node's subscriptions, each with the next height to send.
pub(crate) type Subscriptions = BTreeMap<NodeId, Subscription>;

impl Simulation {
    pub(crate) fn handle_ledger_input(&mut self, firm: FirmId, input: Input) {
        let behaviour = self.config.faulty_ledger_nodes.get(&firm).copied();
        if behaviour == Some(FeedBehaviour::Silent) {
            return;
        }
        self.handle_witness_input(firm, &input);
        match input {
            Input::DiskSynced => {}
            Input::Connection(peer, _) => {
                self.subscriptions[usize::from(firm.0)].remove(&peer);
            }
            Input::Frame(peer, frame) => self.handle_request(firm, behaviour, peer, &frame),
            _ => {
                self.stream_blocks(firm, behaviour);
                self.confirm_latest_block(firm);
            }
        }
    }

    fn confirm_latest_block(&mut self, firm: FirmId) {
        let Some(block) = self.consensus.blocks.last() else { return };
        let frame =
            Message::Confirmation(hash_block(&block.stored_result, &block.signature)).to_frame();
        let height = block.certified.result.header.height;
        for peer in self.network().nodes().filter(|&peer| is_confirmer(firm, peer)) {
            let is_announced = (self.consensus.announcements.get(&firm))
                .is_some_and(|frames| frames.replaces_confirmation(height, peer));
            if !self.subscriptions[usize::from(firm.0)].contains_key(&peer) && !is_announced {
                self.send_frame(NodeId::Ledger(firm), peer, frame.clone());
            }
        }
    }

    fn handle_request(
        &mut self,
        firm: FirmId,
        behaviour: Option<FeedBehaviour>,
        peer: NodeId,
        frame: &Bytes,
    ) {
        let subscriptions = &mut self.subscriptions[usize::from(firm.0)];
        let latest_height = self.consensus.blocks.len() as u64;
        match codec::decode(frame) {
            Ok(Message::Entry(entry)) if behaviour.is_none() => {
                self.submit_peer_entry(firm, frame.slice_ref(entry));
            }
            Ok(Message::Subscribe(None)) if behaviour != Some(FeedBehaviour::InflatedHeight) => {
                subscriptions.remove(&peer);
            }
            Ok(Message::Subscribe(Some(subscription))) => {
                let next_height = match behaviour {
                    Some(FeedBehaviour::Skipping) => latest_height.max(1),
                    _ => subscription.get_start_height(latest_height),
                };
                subscriptions.insert(peer, Subscription { next_height, ..subscription });
                let key = Message::BeaconKey(self.fixture.beacon.certificate());
                self.send_frame(NodeId::Ledger(firm), peer, key.to_frame());
                self.stream_blocks(firm, behaviour);
            }
            Ok(Message::GetMaintenanceBlocks { after_height }) => {
                let blocks = self.consensus.blocks.iter().skip(after_height as usize);
                let blocks = blocks.filter(|block| {
                    block.certified.result.list_maintenance_events().next().is_some()
                });
                // A Byzantine node leaves the first one out.
                let results =
                    blocks.skip(behaviour.is_some().into()).take(MAX_BLOCK_COUNT).map(|block| {
                        SignedResult {
                            result: block.stored_result.clone().into(),
                            signature: block.signature,
                        }
                    });
                self.send_frame(
                    NodeId::Ledger(firm),
                    peer,
                    Message::MaintenanceBlocks(results.collect()).to_frame(),
                );
            }
            Ok(Message::GetPolicy { version }) => {
                let is_forged = behaviour == Some(FeedBehaviour::Forged);
                let served_version = version.saturating_sub(is_forged.into());
                let content = self.consensus.policies.get(&served_version).cloned();
                let reply = Message::Policy { version, content: &content.unwrap_or_default() };
                self.send_frame(NodeId::Ledger(firm), peer, reply.to_frame());
            }
            Ok(Message::GetRoster { known_version, version }) => {
                let network = self.consensus.ledger.network();
                let mut reply = Message::create_roster_reply(network, known_version, version);
                if let Some(Message::Roster { changes, .. }) = &mut reply
                    && behaviour == Some(FeedBehaviour::Forged)
                {
                    changes.0.fill(RosterChange::DrainAuditor(AuditorId(0)));
                }
                if let Some(reply) = reply {
                    self.send_frame(NodeId::Ledger(firm), peer, reply.to_frame());
                }
            }
            _ => {}
        }
    }

    fn stream_blocks(&mut self, firm: FirmId, behaviour: Option<FeedBehaviour>) {
        let blocks = &self.consensus.blocks;
        let divisor = if behaviour == Some(FeedBehaviour::Stale) { 2 } else { 1 };
        let served_height = blocks.len() as u64 / divisor;
        let is_inflated = behaviour == Some(FeedBehaviour::InflatedHeight);
        let latest_height = if is_inflated { u64::MAX } else { served_height };
        let mut frames = Vec::new();
        for (&peer, subscription) in &mut self.subscriptions[usize::from(firm.0)] {
            for height in subscription.next_height..=served_height {
                let block = &blocks[height as usize - 1];
                let records = match peer {
                    NodeId::Gateway(member) if subscription.include_records => {
                        extract_member_records(member, &block.certified.result, &block.entries)
                    }
                    _ => Vec::new(),
                };
                let (result, signature) = (&block.stored_result[..], block.signature);
                let item = FeedItem { height, latest_height, result, signature, records };
                let frame = match behaviour {
                    Some(FeedBehaviour::Forged) => {
                        forge_item(item, block, &mut self.scheduler.random)
                    }
                    _ => Message::Block(item).to_frame(),
                };
                frames.push((peer, frame));
                subscription.next_height = height + 1;
            }
        }
        for (peer, frame) in frames {
            self.send_frame(NodeId::Ledger(firm), peer, frame);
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
