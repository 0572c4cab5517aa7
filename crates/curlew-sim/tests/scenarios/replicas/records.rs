//! The records that a process fetches for the batches of the member's other processes.

use curlew_messages::codec;
use curlew_messages::message::Message;

use super::*;
use crate::pruning::prune_blocks;

#[test]
fn process_that_awaits_pruned_records_starts_from_a_segment() {
    let config = Config { replica_count: 3, block_retention_ms: Some(2000), ..Config::new(0, 7) };
    let (mut simulation, late) = (start_replicas_with(config), REPLICAS[1]);
    simulation.set_frame_filter(move |_, recipient, frame| {
        recipient != late || !matches!(codec::decode(frame), Ok(Message::Entries { .. }))
    });
    let record = create_payment(&simulation, GATEWAY, "early");
    submit_once(&mut simulation, GATEWAY, &[&record]).unwrap();
    simulation.run_for(4000);
    // If the crash lost the block, its records would arrive with the catch-up.
    simulation.set_flush_stall(late, false);
    let crash = kill_replica(&mut simulation, late);
    simulation.end_fault(crash);
    simulation.run_for(1000);
    assert!(!simulation.is_replica_ready(late));

    prune_blocks(&mut simulation);
    deliver_all_frames(&mut simulation);
    assert!(simulation.run_until(10_000, |it| it.is_replica_ready(late)));
    assert_clean(simulation);
}
