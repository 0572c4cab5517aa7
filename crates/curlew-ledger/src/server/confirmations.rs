//! What a ledger node sends about a new block to the followers that have no subscription here.

use curlew_messages::NodeId;
use curlew_messages::confirmation::{Confirmation, hash_block, is_confirmer};
use curlew_messages::message::{FeedItem, Message};

use super::{Host, Server};

/// One in this many ledger nodes sends a drawn auditor the whole block. Every receipt waits for the
/// slowest auditor of a lane, which must therefore not depend on its own two sources.
const PUSH_RATIO: usize = 4;
/// A larger block has so many lanes that those copies would delay it.
const MAX_PUSHED_RESULT_BYTES: usize = 32 << 10;
/// A node that is catching up confirms only this many of its latest blocks.
const MAX_CONFIRMED_BLOCK_COUNT: u64 = 8;

impl<H: Host> Server<H> {
    /// Confirms the blocks up to `height`. Call it whenever [`Archive::get_height`](super::Archive) rises.
    pub async fn handle_height(&mut self, now_ms: u64, height: u64) {
        let confirmed_height = std::mem::replace(&mut self.confirmed_height, height);
        for height in
            confirmed_height.max(height.saturating_sub(MAX_CONFIRMED_BLOCK_COUNT)) + 1..=height
        {
            self.confirm_block(height).await;
        }
        if let Some(audience) = self.audiences.get_audience(height) {
            self.report_lateness(now_ms, &audience);
            self.timers.handle_block(now_ms, audience.clone());
            self.heartbeats.handle_block(now_ms, audience);
            self.report_liveness(now_ms);
        }
    }

    async fn confirm_block(&self, height: u64) {
        let Some(signed) = self.host.read_signed_result(height).await else { return };
        let (result, signature) = (&signed.result[..], signed.signature);
        let (digest, audience) =
            (hash_block(result, &signature), self.audiences.get_audience(height));
        let network = self.host.get_network();
        let (firms, faulty_count) =
            (Vec::from_iter(network.firms()), network.max_faulty_firm_count());
        let own_index = firms.iter().position(|&firm| firm == self.firm).unwrap_or(0);
        for (&peer, _) in self.peers.iter().filter(|(_, state)| state.subscription.is_none()) {
            let (mut omitted_count, mut is_pushed) = (0, false);
            let mut is_confirmed = is_confirmer(self.firm, peer);
            if let (NodeId::Auditor(auditor), Some(audience)) = (peer, &audience) {
                let Some(count) = audience.count_omitted_blocks(auditor) else { continue };
                let rank = (own_index + usize::from(auditor.0)) % firms.len();
                omitted_count = count;
                if audience.is_drawn(auditor) {
                    (is_confirmed, is_pushed) = (true, rank.is_multiple_of(PUSH_RATIO));
                } else if omitted_count > 0 {
                    // No signature can replace these confirmations, so f + 1 senders must be honest.
                    is_confirmed = rank <= 2 * faulty_count;
                }
            }
            let message = if is_pushed && result.len() <= MAX_PUSHED_RESULT_BYTES {
                let (latest_height, records) = (height, Vec::new());
                Message::Block(FeedItem {
                    height,
                    omitted_count,
                    latest_height,
                    result,
                    signature,
                    records,
                })
            } else if is_confirmed && !self.announcements.replaces_confirmation(height, peer) {
                Message::Confirmation(Confirmation { height, omitted_count, digest })
            } else {
                continue;
            };
            self.host.send_frame(peer, message.to_frame());
        }
    }
}
