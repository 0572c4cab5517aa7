//! The checks and the requests of a ledger node's server.

use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::substitution::SubstituteReport;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault};

use crate::support::*;

const LEDGER: NodeId = NodeId::Ledger(FirmId(0));

#[test]
fn entry_is_ordered_only_if_its_author_submits_it() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let report = SubstituteReport { auditor: AuditorId(1), attestations: Vec::new() };
    let entry = simulation.fixture().sign_entry(EntryBody::SubstituteReport(report));
    let [author, other] = [1, 2].map(|index| NodeId::Auditor(AuditorId(index)));
    for (sender, is_expected) in [(GATEWAY, false), (other, false), (author, true)] {
        simulation.send_frame(sender, LEDGER, Message::Entry(&entry).to_frame());
        simulation.run_for(2000);
        let is_ordered = simulation.blocks().iter().any(|block| block.entries.contains(&entry));
        assert_eq!(is_ordered, is_expected, "sent by {sender:?}");
    }
}

#[test]
fn reply_ends_at_the_first_block_that_the_node_lacks() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.run_for(3000);
    simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(200);
    let replies = capture_frames(&mut simulation, false, |it| matches!(it, Message::Blocks(_)));
    let height = simulation.blocks().len() as u64;
    for (first_height, expected_count) in [(height - 2, 3), (height + 1, 0), (u64::MAX, 0)] {
        let request = Message::GetBlocks { first_height, count: usize::MAX };
        simulation.send_frame(GATEWAY, LEDGER, request.to_frame());
        assert!(simulation.run_until(TIMEOUT_MS, |_| !replies.borrow().is_empty()));
        let frame = replies.take().remove(0).2;
        let Ok(Message::Blocks(results)) = codec::decode(&frame) else { unreachable!() };
        let expected = &simulation.blocks()[height as usize - expected_count..];
        assert!(results.iter().map(|it| it.signature).eq(expected.iter().map(|it| it.signature)));
    }
}
