//! Events that a follower of an earlier release skips.

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_derive::Tagged;
use serde::{Deserialize, Serialize};

use super::Event;
use crate::{AuditorId, codec};

/// An event that a gateway need not know. A later release may add variants while members lag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Tagged)]
#[serde(remote = "Self")]
pub enum SkippableEvent {
    /// The hash of the ledger's state. Only the results of ledger nodes with equal states agree on it.
    #[tag(0)]
    StateDigest(Digest),
    /// The auditors of the header's `suspended` that run and have no penalty, but are slow.
    #[tag(65, V5)]
    SlowAuditors(Vec<AuditorId>),
    /// The batches that the ledger has ordered since the version started.
    #[cfg(feature = "next-protocol")]
    #[tag(127, V6)]
    BatchCount(u64),
}

/// The encoding of a [`SkippableEvent`]. The result's digest covers these bytes, so a follower verifies
/// a block without decoding them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncodedEvent(#[serde(with = "codec::hex_bytes")] Bytes);

impl From<SkippableEvent> for Event {
    fn from(event: SkippableEvent) -> Self {
        Self::Skippable(EncodedEvent(codec::encode(&event).into()))
    }
}

impl Event {
    /// Returns the skippable event, if this is one that this release knows.
    pub fn decode_skippable(&self) -> Option<SkippableEvent> {
        let Self::Skippable(EncodedEvent(bytes)) = self else { return None };
        codec::decode(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_of_a_later_release_keeps_its_bytes() {
        let bytes = [14, 3, 99, 1, 2];
        let event: Event = codec::decode(&bytes).unwrap();
        assert_eq!((event.decode_skippable(), codec::encode(&event)), (None, bytes.into()));
        let known = SkippableEvent::StateDigest(Digest([1; 32]));
        assert_eq!(Event::from(known.clone()).decode_skippable(), Some(known));
    }
}
