//! What a ledger node sends about a new block to the followers that have no subscription here.

use curlew_messages::NodeId;
use curlew_messages::confirmation::{Confirmation, hash_block, is_confirmer};
use curlew_messages::message::{FeedItem, Message};

use super::{Host, Server};

/// One in this many ledger nodes sends a drawn auditor the whole block. Every receipt waits for the
/// slowest auditor of a lane, which must therefore not depend on its own two sources.
const PUSH_RATIO: u16 = 4;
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
            self.heartbeats.handle_block(now_ms, audience);
            self.report_liveness(now_ms);
        }
    }

    async fn confirm_block(&self, height: u64) {
        let Some(signed) = self.host.read_signed_result(height).await else { return };
        let (result, signature) = (&signed.result[..], signed.signature);
        let (digest, audience) =
            (hash_block(result, &signature), self.audiences.get_audience(height));
        for (&peer, _) in self.peers.iter().filter(|(_, state)| state.subscription.is_none()) {
            let (mut omitted_count, mut is_drawn, mut is_pushed) = (0, false, false);
            if let (NodeId::Auditor(auditor), Some(audience)) = (peer, &audience) {
                let Some(count) = audience.count_omitted_blocks(auditor) else { continue };
                (omitted_count, is_drawn) = (count, audience.is_drawn(auditor));
                is_pushed =
                    is_drawn && auditor.0 % PUSH_RATIO == u16::from(self.firm.0) % PUSH_RATIO;
            }
            // No signature can replace the confirmations of an omission, so every node sends one.
            let is_confirmed = is_drawn || omitted_count > 0 || is_confirmer(self.firm, peer);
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
