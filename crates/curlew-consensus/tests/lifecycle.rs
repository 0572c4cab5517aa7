//! The behavior of `run` within one process, on a ledger of one node.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use curlew_consensus::{
    Config, ConsensusError, Execution, MAX_RESULT_BYTES, OrderedBlock, Peer, RestoreError,
    StateMachine, derive_consensus_key, run,
};
use curlew_crypto::{Digest, Keystore, SoftwareKeystore};

/// The state whose result exceeds the limit.
const OVERSIZED_STATE: u8 = u8::MAX;

/// Its result is its one byte of state, which no block changes.
struct ConstantMachine(u8);

impl StateMachine for ConstantMachine {
    fn execute(&mut self, _: &OrderedBlock) -> Execution {
        let byte_count = if self.0 == OVERSIZED_STATE { MAX_RESULT_BYTES + 1 } else { 1 };
        let result = Bytes::from(vec![self.0; byte_count]);
        Execution { digest: Digest([self.0; 32]), result, next_peers: None }
    }

    fn apply_beacon(&mut self, _: Digest) {}

    fn has_pending_deadline(&self) -> bool {
        true
    }

    fn snapshot(&self) -> Vec<u8> {
        vec![self.0]
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), RestoreError> {
        [self.0] = snapshot.try_into()?;
        Ok(())
    }
}

fn create_config(data_directory: &Path) -> Config {
    let keystore = Arc::new(SoftwareKeystore::from_seed(&[1; 32].into()));
    let peer = Peer {
        id: 5,
        identity: keystore.public_key(),
        consensus_key: derive_consensus_key(&*keystore),
        address: "localhost:0".into(),
    };
    let listen_address = "127.0.0.1:0".parse().unwrap();
    Config::new(keystore, Digest([2; 32]), vec![peer], listen_address, data_directory.into())
}

/// Runs a node until it has certified height 2, and returns the result of height 1.
fn run_to_second_block(config: Config, state: u8) -> Result<Bytes, ConsensusError> {
    run(config, ConstantMachine(state), |handle| async move {
        handle.watch_height().wait_for(|&height| height >= 2).await.unwrap();
        assert_eq!(handle.get_result(0).await, None);
        assert_eq!(handle.get_block(u64::MAX).await, None);
        handle.get_result(1).await.unwrap().result
    })
}

#[test]
fn restart_replays_the_archive_and_stops_on_another_result() {
    let directory = tempfile::tempdir().unwrap();
    let run_node = |state| run_to_second_block(create_config(directory.path()), state);
    assert_eq!(run_node(7).unwrap(), [7][..]);
    assert_eq!(run_node(7).unwrap(), [7][..]);
    assert!(matches!(run_node(8), Err(ConsensusError::NondeterministicResult { height: 1 })));
}

#[test]
fn oversized_result_stops_the_node() {
    let directory = tempfile::tempdir().unwrap();
    let outcome = run_to_second_block(create_config(directory.path()), OVERSIZED_STATE);
    assert!(matches!(outcome, Err(ConsensusError::ResultTooLarge { height: 1, .. })));
}

#[test]
fn node_starts_with_any_host_name_that_the_roster_accepts() {
    let directory = tempfile::tempdir().unwrap();
    for address in ["localhost.:1", "ledger_1.localhost:1"] {
        let mut config = create_config(directory.path());
        config.bootstrap_peers = vec![Peer { address: address.into(), ..config.peers[0].clone() }];
        assert_eq!(run_to_second_block(config, 7).unwrap(), [7][..]);
    }
}

#[test]
fn failed_write_names_its_file() {
    let directory = tempfile::tempdir().unwrap();
    run_to_second_block(create_config(directory.path()), 7).unwrap();
    let path = directory.path().join("archive/index");
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    let error = run_to_second_block(create_config(directory.path()), 7).unwrap_err();
    let ConsensusError::Storage(cause) = error else { panic!("{error}") };
    assert!(cause.to_string().contains("archive/index: No space left"), "{cause}");
}

#[test]
fn invalid_configuration_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let get_message = |change: &dyn Fn(&mut Config)| {
        let mut config = create_config(directory.path());
        change(&mut config);
        run_to_second_block(config, 0).unwrap_err().to_string()
    };
    assert!(get_message(&|c| c.peers.clear()).contains("0 peers"));
    assert!(get_message(&|c| c.peers.push(c.peers[0].clone())).contains("peer 1 repeats a key"));
    assert!(get_message(&|c| c.peers[0].identity.0[0] ^= 1).contains("only one of"));
    assert!(
        get_message(&|c| c.peers[0].address = "host".into()).contains("`host` is not host:port")
    );
    assert!(get_message(&|c| c.min_block_interval *= 100).contains("min_block_interval"));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(
        get_message(&|c| c.listen_address = listener.local_addr().unwrap())
            .contains("cannot listen")
    );
}
