//! Which requests to ledger nodes can have long replies.

use curlew_messages::codec;
use curlew_messages::message::{EvidenceRequest, Message};
use curlew_messages::segment_requests::{SegmentReply, SegmentRequest};

/// The [`ReplyClassifier`](curlew_transport::ReplyClassifier) of a client of the ledger nodes.
pub fn get_reply_prefix(request: &[u8]) -> Option<Vec<u8>> {
    // Other frames are not worth decoding.
    if !matches!(request.first()?, 2 | 3 | 27 | 31 | 40 | 42 | 45 | 52 | 100) {
        return None;
    }
    let (empty_reply, key) = match codec::decode(request).ok()? {
        Message::GetPolicy { version } => {
            (Message::Policy { version, content: &[] }, Some(version))
        }
        Message::GetPolicyDelta { version, base_version } => {
            (Message::PolicyDelta { version, base_version, delta: &[] }, Some(version))
        }
        Message::GetEvidence(EvidenceRequest { request_id, .. }) => {
            (Message::Evidence { request_id, evidence: Box::default() }, Some(request_id))
        }
        Message::GetMaintenanceBlocks { .. } => (Message::MaintenanceBlocks(Vec::new()), None),
        Message::GetEntries { height, .. } => {
            (Message::Entries { height, entries: Vec::new() }, Some(height))
        }
        Message::GetBlocks { .. } => (Message::Blocks(Vec::new()), None),
        Message::GetLeaves { request_id, .. } => {
            (Message::Leaves { request_id, blocks: Vec::new() }, Some(request_id))
        }
        // These need the replies of several nodes.
        Message::SegmentRequest {
            request: SegmentRequest::Latest | SegmentRequest::Subjects(_),
            ..
        } => return None,
        Message::SegmentRequest { request_id, .. } => {
            (Message::SegmentReply { request_id, reply: SegmentReply::Unindexed }, Some(request_id))
        }
        Message::GetBatchEvidence { request_id, .. } => {
            (Message::BatchEvidence { request_id, evidence: None }, Some(request_id))
        }
        _ => return None,
    };
    // The tag has one byte, and the key is the first field.
    let length = 1 + key.as_ref().map_or(0, codec::compute_length);
    Some(empty_reply.to_frame()[..length].to_vec())
}

#[cfg(test)]
mod tests {
    use curlew_messages::IndexSet;

    use super::*;

    fn list_requests(key: u64) -> [Message<'static>; 9] {
        let (request_id, indices) = (key, IndexSet::default());
        [
            Message::GetPolicy { version: key },
            Message::GetEvidence(EvidenceRequest {
                request_id,
                batch: 1,
                index: 0,
                heights: vec![1],
            }),
            Message::GetEntries { height: key, indices: vec![1] },
            Message::GetLeaves { request_id, heights: vec![1] },
            Message::SegmentRequest { request_id, request: SegmentRequest::Blobs(Vec::new()) },
            Message::GetBatchEvidence { request_id, batch: 1, indices, heights: vec![1] },
            Message::GetMaintenanceBlocks { after_height: key },
            Message::GetBlocks { first_height: key, count: 1 },
            Message::GetPolicyDelta { version: key, base_version: 1 },
        ]
    }

    #[test]
    fn prefix_selects_only_the_reply_to_its_request() {
        for key in [0, 300, 1 << 63] {
            let list_prefixes =
                |key| list_requests(key).map(|it| get_reply_prefix(&it.to_frame()).unwrap());
            let prefixes = [list_prefixes(key), list_prefixes(key + 1)].concat();
            let blobs = SegmentReply::Blobs(vec![vec![7; 100].into()]);
            for (reply, expected_index) in [
                (Message::Policy { version: key, content: &[7; 100] }, 0),
                (Message::SegmentReply { request_id: key, reply: blobs }, 4),
                (Message::PolicyDelta { version: key, base_version: 1, delta: &[7; 100] }, 8),
            ] {
                let actual =
                    (0..prefixes.len()).filter(|&it| reply.to_frame().starts_with(&prefixes[it]));
                assert_eq!(Vec::from_iter(actual), [expected_index]);
            }
        }
    }
}
