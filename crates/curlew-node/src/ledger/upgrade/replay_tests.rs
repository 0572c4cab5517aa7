//! Executes the blocks of release 0.2.0 again. No node runs.

use std::collections::BTreeMap;

use curlew_messages::block::BlockResult;
use curlew_messages::codec::Stored;

use super::tests::Fixture;
use super::*;

/// Executes the blocks after `state`, or all of them, and returns the last state.
fn replay_blocks(fixture: &Fixture, state: Option<&StoredState>) -> Vec<u8> {
    let mut ledger = Ledger::new(fixture.network.clone());
    state.inspect(|state| ledger.restore_snapshot(&state.snapshot).unwrap());
    let mut blocks = BTreeMap::new();
    let collect_block = |StoredBlock { block, outcome }| {
        blocks.extend(outcome.map(|outcome| (block.height, (block, outcome))));
        anyhow::Ok(())
    };
    fixture.states[0].visit_blocks(&fixture.consensus_directory, 1, collect_block).unwrap();
    assert!(blocks.len() as u64 > fixture.states.last().unwrap().height);
    for (block, outcome) in blocks.split_off(&(state.map_or(0, |it| it.height) + 1)).values() {
        let OrderedBlock { height, epoch, proposer, elapsed_ms, ref entries } = *block;
        ledger.enter_epoch(epoch);
        let result = ledger.execute(BlockInput { height, proposer, elapsed_ms, entries });
        assert_eq!(result, BlockResult::from_stored(&outcome.result).unwrap(), "block {height}");
        assert_eq!(result.to_stored(), outcome.result, "the encoding of block {height}");
        assert_eq!(result.compute_digest(), outcome.digest, "the digest of block {height}");
        ledger.take_epoch_request();
        ledger.apply_beacon(outcome.beacon);
    }
    ledger.to_snapshot()
}

#[test]
fn stored_blocks_replay_with_the_same_results_and_state_from_the_genesis_and_any_snapshot() {
    for cluster in ["busy", "history"] {
        let fixture = Fixture::extract_from("../0.2.0", cluster);
        let expected = replay_blocks(&fixture, None);
        for state in &fixture.states {
            assert!(
                replay_blocks(&fixture, Some(state)) == expected,
                "a field that the snapshot of block {} lacks has changed before the revised rules",
                state.height
            );
        }
    }
}
