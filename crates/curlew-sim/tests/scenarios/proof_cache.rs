//! The work of a ledger node on certificates from segments.

use curlew_api::Wait;
use curlew_sim::Config;

use crate::pruning::prune_blocks;
use crate::support::*;

#[test]
fn alternating_proofs_from_two_segments_load_each_segment_once() {
    let config = Config { block_retention_ms: Some(2000), ..Config::new(0, 7) };
    let mut simulation = start_simulation(config);
    let positions = [(); 2].map(|()| {
        let payment = submit_payment(&mut simulation, MEMBER);
        let state = wait_for_state(&mut simulation, payment, Wait::Verdict);
        prune_blocks(&mut simulation);
        state.get_position().unwrap()
    });
    assert!(positions.iter().all(|&it| simulation.create_segment_certificate(it).is_some()));
    // Only the load of a whole segment reads the prefix of its file.
    for firm in Vec::from_iter(simulation.network().firms()) {
        for file in simulation.get_segment_files(firm).0.lock().values_mut() {
            *file = [&[0], &file[1..]].concat().into();
        }
    }
    for position in positions {
        let certificate = simulation.create_segment_certificate(position);
        assert!(certificate.is_some(), "the segment of position {position} was loaded again");
    }
}
