//! Answers the ledger nodes' requests to endorse this auditor's votes.

use std::collections::{BTreeMap, VecDeque};

use curlew_crypto::{Digest, Keystore};
use curlew_messages::message::Message;
use curlew_messages::segment::Endorsement;
use curlew_messages::{AuditorId, FirmId, Network, codec};

/// A request delays its sender's next one by 1 ms for so many bytes, which is about 20 times as long as
/// its verification takes.
const REQUEST_BYTES_PER_MS: usize = 1000;
const MAX_CACHED_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Endorser {
    /// The latest replies, by the digest of the request. Honest ledger nodes send equal requests.
    replies: VecDeque<(Digest, u64, Endorsement)>,
    /// When each ledger node may next cause a verification.
    quota_ends_ms: BTreeMap<FirmId, u64>,
}

impl Endorser {
    /// Returns the reply to the encoded [`Message::GetEndorsement`] from the ledger node of `firm`.
    pub(crate) fn handle_request(
        &mut self,
        now_ms: u64,
        (network, auditor, keystore): (&Network, AuditorId, &dyn Keystore),
        firm: FirmId,
        frame: &[u8],
    ) -> Option<Message<'static>> {
        let digest = Digest::compute("endorsement/request", frame);
        if let Some(&(_, index, endorsement)) = self.replies.iter().find(|reply| reply.0 == digest)
        {
            return Some(Message::Endorsement(index, endorsement));
        }
        let quota_end_ms =
            Some(self.quota_ends_ms.entry(firm).or_default()).filter(|it| now_ms >= **it)?;
        *quota_end_ms = now_ms + (frame.len() / REQUEST_BYTES_PER_MS) as u64;
        let Ok(Message::GetEndorsement(index, request)) = codec::decode(frame) else { return None };
        let endorsement = request.sign(network, auditor, keystore)?;
        self.replies.truncate(MAX_CACHED_COUNT - 1);
        self.replies.push_front((digest, index, endorsement));
        Some(Message::Endorsement(index, endorsement))
    }
}
