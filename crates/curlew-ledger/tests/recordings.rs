//! Executes the blocks of simulations that releases 0.3.0 and 0.4.0 recorded. A failure means that a rule, a
//! timeout or a state field has changed for a released protocol version.

use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::codec::{self, Stored};
use curlew_messages::{Network, ProtocolVersion};
use serde::Deserialize;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

#[derive(Deserialize)]
struct Recording {
    genesis_json: String,
    blocks: Vec<Block>,
}

#[derive(Deserialize)]
struct Block {
    epoch: u64,
    proposer: u16,
    elapsed_ms: u32,
    entries: Vec<Bytes>,
    beacon: [u8; 32],
    result_checksum: [u8; 4],
    state_checksum: [u8; 4],
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    *Digest::compute("recording", bytes).0.first_chunk().unwrap()
}

/// Returns the first difference from `recording`, whose release has `latest_version`.
fn replay_recording(recording: &Recording, latest_version: ProtocolVersion) -> Result<(), String> {
    let network = Network::new(serde_json::from_str(&recording.genesis_json).unwrap()).unwrap();
    let mut ledger = Ledger::new(Arc::new(network));
    for (height, block) in (1..).zip(&recording.blocks) {
        let &Block { epoch, proposer, elapsed_ms, ref entries, .. } = block;
        ledger.enter_epoch(epoch);
        let result = ledger.execute(BlockInput { height, proposer, elapsed_ms, entries });
        if compute_checksum(&result.to_stored()) != block.result_checksum {
            return Err(format!("block {height} has another result: {:?}", result.events));
        }
        ledger.take_epoch_request();
        ledger.apply_beacon(Digest(block.beacon));
        if compute_checksum(&ledger.to_snapshot()) != block.state_checksum {
            return Err(format!("block {height} leaves another snapshot"));
        }
    }
    assert!(ledger.network().protocol_version() <= latest_version);
    Ok(())
}

fn check_recordings(release: &str, latest_version: ProtocolVersion) {
    let archive = format!("{FIXTURE_DIRECTORY}/{release}/recordings/recordings.tar.xz");
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new("tar").args(["-xf", &archive]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    let files = Vec::from_iter(std::fs::read_dir(&directory).unwrap().map(Result::unwrap));
    assert!(!files.is_empty());
    let differences = Vec::from_iter(files.iter().filter_map(|file| {
        let recording = codec::decode(&std::fs::read(file.path()).unwrap()).unwrap();
        replay_recording(&recording, latest_version)
            .err()
            .map(|error| format!("{:?}: {error}", file.file_name()))
    }));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn recorded_blocks_have_the_results_and_snapshots_of_release_0_3() {
    check_recordings("0.3.0", ProtocolVersion::V3);
}

#[test]
fn recorded_blocks_have_the_results_and_snapshots_of_release_0_4() {
    check_recordings("0.4.0", ProtocolVersion::V4);
}
