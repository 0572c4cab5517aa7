//! The work that an archiver does for each block.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use curlew_api::Wait;
use curlew_archiver::{Archiver, BlockSource, MemoryFiles, SegmentStore};
use curlew_messages::block::SignedResult;
use curlew_messages::segment::CertifiedSegment;
use curlew_messages::{FirmId, Network};
use curlew_sim::{Config, Simulation};

use crate::support::*;

/// The blocks of `simulation` up to `height`.
struct RecordingSource<'a> {
    simulation: &'a Simulation,
    height: Cell<u64>,
    /// The argument of each call of [`BlockSource::read_entries`].
    read_heights: RefCell<Vec<u64>>,
}

impl BlockSource for RecordingSource<'_> {
    fn get_height(&self) -> u64 {
        self.height.get()
    }

    fn get_network(&self) -> Arc<Network> {
        Arc::new(Network::clone(self.simulation.network()))
    }

    fn read_signed_result(&self, height: u64) -> Option<SignedResult> {
        let block = &self.simulation.blocks()[height as usize - 1];
        Some(SignedResult {
            result: block.stored_result.clone().into(),
            signature: block.signature,
        })
    }

    fn read_entries(&self, height: u64) -> Option<Vec<Bytes>> {
        self.read_heights.borrow_mut().push(height);
        Some(self.simulation.blocks()[height as usize - 1].entries.clone())
    }

    fn read_policy(&self, version: u64) -> Option<Bytes> {
        self.simulation.get_segment_store(FirmId(0)).read_policy(version)
    }
}

#[test]
fn archiver_reads_a_block_once_when_its_batch_settles_in_a_later_segment() {
    let config = Config { block_retention_ms: Some(2000), ..Config::new(0, 7) };
    let mut simulation = start_simulation(config);
    let (payment, position) = accept_without_verdict(&mut simulation);
    simulation.run_for(5000);
    deliver_all_frames(&mut simulation);
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    simulation.run_for(10_000);

    let (height, read_heights) = Default::default();
    let source = RecordingSource { simulation: &simulation, height, read_heights };
    let store = SegmentStore::new(Arc::<MemoryFiles>::default());
    let mut archiver = Archiver::new(FirmId(0), store.clone());
    for (height, block) in (1..).zip(simulation.blocks()) {
        source.height.set(height);
        for segment in block.certified.result.events.iter().filter_map(CertifiedSegment::from_event)
        {
            store.set_latest_segment(Some((height, *segment)));
        }
        while archiver.advance(0, &source) {}
        if height == simulation.batches()[&position].height {
            assert!(source.read_heights.borrow().contains(&height), "it is read on arrival");
        }
    }
    let (_, served) = store.get_served_segment().unwrap();
    assert!(served.header.max_floor.position > position);
    assert_eq!(store.count_missing_segments(), 0, "each built header is the certified one");
    let mut read_heights = source.read_heights.take();
    read_heights.sort_unstable();
    assert!(read_heights.contains(&simulation.batches()[&position].height));
    assert!(read_heights.is_sorted_by(|left, right| left < right), "read {read_heights:?}");
}
