//! The certified events of the voids in open windows, with which a certificate states `voided` before its window ends.
//!
//! They are kept only in memory. Without its event, the certificate of a voided payment waits for the end of the window.

use std::collections::BTreeMap;

use curlew_messages::block::{CertifiedBlock, CertifiedEvent, Event};
use curlew_messages::{MAX_BATCH_SIZE, Network, ProtocolVersion};

/// An event has about 600 bytes.
const MAX_EVENT_COUNT: usize = 1 << 15;

/// By the first position of the batch, and then by the first index in the event.
#[derive(Default)]
pub struct VoidEvents(BTreeMap<(u64, usize), CertifiedEvent>);

impl VoidEvents {
    /// Applies the next `block`.
    pub(crate) fn apply_block(&mut self, block: &CertifiedBlock) {
        for (event_index, event) in block.result.events.iter().enumerate() {
            match *event {
                Event::Voided { batch, indices } if self.0.len() < MAX_EVENT_COUNT => {
                    let first_index = indices.iter().next();
                    self.0.extend(
                        first_index.map(|it| ((batch, it), block.prove_event(event_index))),
                    );
                }
                Event::VoidWindowEnded { batch, .. } => {
                    self.0.extract_if((batch, 0)..(batch + 1, 0), |_, _| true).for_each(drop)
                }
                _ => {}
            }
        }
    }

    /// Returns the event that has voided the payment at `position`. Before member version 5 of `network` it returns
    /// none, because release 0.4.0 rejects a certificate with it.
    pub fn find_event(&self, network: &Network, position: u64) -> Option<CertifiedEvent> {
        let first_batch = position.saturating_sub(MAX_BATCH_SIZE as u64 - 1);
        let mut events = self.0.range((first_batch, 0)..(position.saturating_add(1), 0));
        let (_, certified) = events.rfind(|(_, certified)| {
            matches!(certified.event, Event::Voided { batch, indices } if indices.contains((position - batch) as usize))
        })?;
        (network.member_version() >= ProtocolVersion::V5).then(|| certified.clone())
    }
}
