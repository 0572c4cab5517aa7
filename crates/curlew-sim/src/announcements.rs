//! The signature shares that ledger nodes send to gateways, honestly or not.

use curlew_beacon::{BeaconShare, SimulatedBeacon};
use curlew_messages::NodeId;
use curlew_messages::announcement::list_recipients;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::AnnouncementFrames;

use crate::scheduler::Input;
use crate::{FeedBehaviour, Simulation};

impl Simulation {
    /// Has the node of `firm` announce the latest block at `time_ms`.
    pub(crate) fn announce_latest_block(&mut self, firm: FirmId, time_ms: u64) {
        if let Some(frames) = self.encode_announcements(firm) {
            self.schedule_input(
                NodeId::Ledger(firm),
                time_ms,
                Input::BlockExecuted(Box::new(frames)),
            );
        }
    }

    fn encode_announcements(&self, firm: FirmId) -> Option<AnnouncementFrames> {
        let [.., previous, block] = &self.consensus.blocks[..] else { return None };
        let recipients = list_recipients(&block.certified.result);
        if recipients.is_empty() || !self.processes[&NodeId::Ledger(firm)].is_running() {
            return None;
        }
        let mut signer = self.network().find_share_signer(firm)?;
        let (mut height, mut signature) = (block.certified.result.header.height, block.signature);
        let behaviour = self.config.faulty_ledger_nodes.get(&firm);
        match behaviour {
            None => {}
            Some(FeedBehaviour::Silent) => return None,
            // The shares of all such nodes lie on one wrong polynomial.
            Some(FeedBehaviour::Forged | FeedBehaviour::Stale) => signature = previous.signature,
            Some(FeedBehaviour::Skipping) => {
                (signature, signer.index) = (previous.signature, signer.index + 1);
            }
            Some(FeedBehaviour::InflatedHeight) => height += 1,
        }
        let point = SimulatedBeacon::derive_share(&signature, signer);
        let share = BeaconShare { height, signer, point }.divide();
        match behaviour {
            Some(FeedBehaviour::Stale) => {
                AnnouncementFrames::encode(recipients, share, &previous.stored_result)
            }
            _ => self.consensus.replica.encode_announcements(share),
        }
    }
}
