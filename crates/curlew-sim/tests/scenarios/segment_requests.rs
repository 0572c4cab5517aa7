//! Whose requests for segments are answered, and whose replies count.

use std::collections::BTreeSet;

use curlew_crypto::Digest;
use curlew_messages::entry::EntryBody;
use curlew_messages::message::Message;
use curlew_messages::segment::BlobId;
use curlew_messages::segment_requests::{SegmentReply, SegmentRequest};
use curlew_messages::{AuditorId, FirmId, NodeId, codec};
use curlew_segments::{MAX_BLOB_BYTES, decompress_blob};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::pruning::prune_blocks;
use crate::support::*;

fn start_with_segments() -> Simulation {
    start_simulation(Config { block_retention_ms: Some(2000), ..Config::new(0, 7) })
}

fn is_blob_reply(message: &Message<'_>) -> bool {
    matches!(message, Message::SegmentReply { reply: SegmentReply::Blobs(_), .. })
}

/// The chunk of one payment is short enough for a node of the tree.
#[test]
fn ledger_node_serves_the_tags_in_a_segment_only_to_their_member() {
    for payment_count in [1, 10] {
        let (mut simulation, firm) = (start_with_segments(), FirmId(0));
        let entries = capture_frames(&mut simulation, true, |it| matches!(it, Message::Entry(_)));
        simulation.submit_payments(MEMBER, payment_count, 0);
        simulation.run_for(5000);
        let id_tag = entries.take().iter().find_map(|(.., frame)| match decode_entry(frame)? {
            EntryBody::Submission(submission) => Some(submission.records[0].id_tag.0),
            _ => None,
        });
        let id_tag = id_tag.unwrap();
        let replies = capture_frames(&mut simulation, false, is_blob_reply);
        let segment_count = simulation.get_segment_files(firm).0.lock().len() as u64;
        for segment in 0..segment_count {
            for index in 0..30 {
                let id = BlobId { segment, index, digest: Digest([0; _]) };
                let request = SegmentRequest::Blobs(vec![id]);
                let frame = Message::SegmentRequest { request_id: 0, request }.to_frame();
                for peer in [GATEWAY, NodeId::Gateway(OTHER_MEMBER), NodeId::Auditor(AuditorId(0))]
                {
                    simulation.send_frame(peer, NodeId::Ledger(firm), frame.clone());
                }
            }
            simulation.run_for(200);
        }
        let readers = replies.take().into_iter().filter_map(|(_, recipient, frame)| {
            let Ok(Message::SegmentReply { reply: SegmentReply::Blobs(blobs), .. }) =
                codec::decode(&frame)
            else {
                return None;
            };
            let content = decompress_blob(blobs.first()?, MAX_BLOB_BYTES)?;
            content.windows(id_tag.len()).any(|bytes| bytes == id_tag).then_some(recipient)
        });
        assert_eq!(BTreeSet::from_iter(readers), [GATEWAY].into(), "{payment_count} payments");
    }
}

/// Such a node could precede each honest reply with one blob, and so invalidate that reply.
#[test]
fn import_ignores_blobs_from_a_ledger_node_that_it_has_not_asked() {
    let mut simulation = start_with_segments();
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    prune_blocks(&mut simulation);
    let replies = capture_frames(&mut simulation, false, is_blob_reply);
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |_| !replies.borrow().is_empty()));
    let (asked_node, _, reply) = replies.take().remove(0);
    let other_node = list_ledger_nodes(&simulation).into_iter().find(|&it| it != asked_node);
    let request_counts = [other_node.unwrap(), asked_node].map(|sender| {
        let requests = capture_frames(&mut simulation, false, |message| {
            matches!(message, Message::SegmentRequest { request: SegmentRequest::Blobs(_), .. })
        });
        simulation.send_frame(sender, GATEWAY, reply.clone());
        simulation.run_for(300);
        requests.take().len()
    });
    assert_eq!(request_counts, [0, 1]);
}
