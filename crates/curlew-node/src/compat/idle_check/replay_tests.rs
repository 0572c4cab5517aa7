//! Executes the blocks of releases 0.2.0 and 0.3.0 again. No node runs.

use std::collections::BTreeMap;

use curlew_messages::ProtocolVersion;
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
    assert!(blocks.len() as u64 >= fixture.states.last().unwrap().height);
    for (block, outcome) in blocks.split_off(&(state.map_or(0, |it| it.height) + 1)).values() {
        let OrderedBlock { height, epoch, proposer, elapsed_ms, ref entries } = *block;
        ledger.enter_epoch(epoch);
        let result = ledger.execute(BlockInput { height, proposer, elapsed_ms, entries });
        assert_eq!(result, BlockResult::from_stored(&outcome.result).unwrap(), "block {height}");
        assert_eq!(result.to_stored(), outcome.result, "the encoding of block {height}");
        assert_eq!(result.compute_digest(), outcome.digest, "the digest of block {height}");
        ledger.take_epoch_request();
        ledger.apply_beacon(outcome.beacon);
        let has_height = |it: &&StoredState| it.height == height;
        if let Some(stored) = fixture.states.iter().find(has_height)
            && stored.snapshot[0] >= ProtocolVersion::V3.into()
        {
            assert!(ledger.to_snapshot() == stored.snapshot, "the snapshot of block {height}");
        }
    }
    ledger.to_snapshot()
}

#[track_caller]
fn assert_snapshots_lead_to(fixture: &Fixture, expected: &[u8]) {
    for state in &fixture.states {
        assert!(
            replay_blocks(fixture, Some(state)) == expected,
            "a field that the snapshot of block {} lacks has changed before its protocol version",
            state.height
        );
    }
}

#[test]
fn stored_blocks_replay_with_the_same_results_and_state_from_the_genesis_and_any_snapshot() {
    for directory in ["../0.2.0", "../0.3.0"] {
        for cluster in ["busy", "history"] {
            let fixture = Fixture::extract_from(directory, cluster);
            assert_snapshots_lead_to(&fixture, &replay_blocks(&fixture, None));
        }
    }
}

#[test]
fn upgrade_by_release_0_3_replays_with_the_same_results_and_state_from_any_snapshot() {
    for release in ["0.1.0", "0.2.0"] {
        let (cluster, genesis_directory) = (format!("upgraded-{release}"), format!("../{release}"));
        let fixture = Fixture::extract_with_genesis("../0.3.0", &cluster, &genesis_directory);
        let [first, .., last] = &fixture.states[..] else { panic!("{cluster} has one snapshot") };
        assert!(first.snapshot[0] < last.snapshot[0], "no snapshot precedes the upgrade");
        assert_eq!(fixture.network.protocol_version(), ProtocolVersion::V3);
        assert_snapshots_lead_to(&fixture, &replay_blocks(&fixture, Some(last)));
    }
}
