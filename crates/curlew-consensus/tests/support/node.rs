//! The node process: a state machine that hashes its whole input, and a command loop.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use curlew_beacon::{BeaconKeyCertificate, BeaconSignature};
use curlew_consensus::{
    Config, EntrySource, Execution, Handle, Misbehavior, OrderedBlock, Peer, RestoreError,
    SigningRule, StateMachine, derive_consensus_key,
};
use curlew_crypto::{Digest, Hasher, Keystore, SoftwareKeystore};
use serde::{Deserialize, Serialize};

pub const NETWORK_ID: Digest = Digest([42; 32]);
/// Follows the id in an entry whose remainder is a list of peers.
const PEERS_TAG: &[u8] = b"next_peers";
pub const SPECIFICATION_VARIABLE: &str = "CURLEW_TEST_LEDGER_NODE";

static UNBLOCKED: Once = Once::new();
static FLOOR_HEIGHT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Serialize, Deserialize)]
pub struct Specification {
    /// Selects the keys. It is also the node's id, unless `previous_index` is set.
    pub index: usize,
    /// The index of the node's keys before a rotation.
    pub previous_index: Option<usize>,
    /// How many of `peer_addresses` belong to nodes of the genesis.
    pub genesis_count: usize,
    pub bootstrap_peers: Vec<Peer>,
    pub peer_addresses: Vec<SocketAddr>,
    pub listen_address: SocketAddr,
    pub data_directory: PathBuf,
    pub added_delay: Duration,
    pub min_block_interval_ms: u64,
    pub snapshot_interval_blocks: u64,
    pub quota_burst_bytes: Option<u64>,
    pub has_pending_deadline: bool,
    /// Lower heights get other results, like blocks that an earlier release executed.
    pub first_replayable_height: u64,
    /// Whether every snapshot counts as one of an earlier release.
    pub has_earlier_rules: bool,
    /// Whether the node has [`SigningRule::AfterQuorum`].
    pub signs_after_quorum: bool,
    /// The height whose execution waits for [`Command::UnblockExecution`], or 0.
    pub blocked_height: u64,
    pub misbehavior: Option<Misbehavior>,
}

impl Specification {
    pub fn to_peer(&self) -> Peer {
        let id = self.previous_index.unwrap_or(self.index) as u16;
        let mut peer = Peer { id, ..create_peer((self.index, &self.listen_address)) };
        if usize::from(id) < self.genesis_count {
            peer.address.clear();
        }
        peer
    }
}

fn create_peer((index, address): (usize, &SocketAddr)) -> Peer {
    Peer {
        id: index as u16,
        identity: create_keystore(index).public_key(),
        consensus_key: derive_consensus_key(&create_keystore(index)),
        address: address.to_string(),
    }
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    GetStatus,
    GetMetrics,
    Submit {
        id: u64,
        byte_count: usize,
    },
    /// Submits an entry of client 0, which claims to send it to every node.
    SubmitAsBroadcast {
        id: u64,
    },
    /// Submits an entry that makes the state machine request `peers`.
    RequestPeers {
        id: u64,
        peers: Vec<Peer>,
    },
    /// Returns the blocks from `height` on, up to the first that is missing.
    GetBlocks {
        height: u64,
    },
    /// Returns the latencies, in microseconds, of the entries of the first stream.
    GenerateLoad(Load),
    UnblockExecution,
    /// Deletes all archive files that the snapshots permit.
    Prune,
    /// Returns the shifted wall clock's time.
    SetWallClockOffset {
        seconds: i64,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Load {
    /// Nodes that share a stream submit the same entries at the same times.
    pub streams: Vec<u64>,
    pub start_time: SystemTime,
    pub entry_interval: Duration,
    pub entry_count: u32,
    pub entry_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub is_voting: bool,
    pub is_behind: bool,
    pub epoch: u64,
    pub height: u64,
    pub stored_height: Option<u64>,
    pub is_archive_complete: bool,
    pub beacon_key: Option<BeaconKeyCertificate>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockSummary {
    pub height: u64,
    pub epoch: u64,
    pub proposer: u16,
    pub elapsed_ms: u32,
    pub entry_ids: Vec<u64>,
    pub result_digest: Digest,
    pub signature: BeaconSignature,
}

/// Its result is a hash of every block and beacon so far, followed by the block's entry ids.
struct HashMachine {
    state: Digest,
    height: u64,
    has_pending_deadline: bool,
    first_replayable_height: u64,
    has_earlier_rules: bool,
    signs_after_quorum: bool,
    blocked_height: u64,
}

impl StateMachine for HashMachine {
    fn execute(&mut self, block: &OrderedBlock) -> Execution {
        if block.height == self.blocked_height {
            eprintln!("execution is blocked");
            UNBLOCKED.wait();
        }
        if block.height < self.first_replayable_height {
            self.state.0[0] ^= 1;
        }
        self.height += 1;
        assert_eq!(block.height, self.height);
        let ids: Vec<u8> = block.entries.iter().flat_map(|entry| &entry[..8]).copied().collect();
        self.state = Hasher::new("test/block")
            .chain(self.state)
            .chain(block.epoch.to_le_bytes())
            .chain(block.proposer.to_le_bytes())
            .chain(block.elapsed_ms.to_le_bytes())
            .chain(&ids)
            .finish();
        let result = [&self.state.0[..], &ids].concat();
        let request =
            block.entries.iter().rev().find_map(|entry| entry[8..].strip_prefix(PEERS_TAG));
        Execution {
            digest: Digest::compute("test/result", &result),
            result: result.into(),
            next_peers: request.map(|json| serde_json::from_slice(json).unwrap()),
        }
    }

    /// Only finalized blocks are executed, so no share precedes finality.
    fn publish_share(&mut self, share: curlew_beacon::BeaconShare<curlew_beacon::DividedShare>) {
        assert_eq!(share.height, self.height);
    }

    fn apply_beacon(&mut self, beacon: Digest) {
        self.state = Hasher::new("test/beacon").chain(self.state).chain(beacon).finish();
    }

    fn has_pending_deadline(&self) -> bool {
        self.has_pending_deadline
    }

    fn get_floor_height(&self) -> u64 {
        FLOOR_HEIGHT.load(Ordering::Relaxed)
    }

    /// The padding makes a download span several chunks.
    fn snapshot(&self) -> Vec<u8> {
        [&self.state.0[..], &self.height.to_le_bytes(), &vec![7; 1_200_000]].concat()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), RestoreError> {
        self.state = Digest(snapshot[..32].try_into()?);
        self.height = u64::from_le_bytes(snapshot[32..40].try_into()?);
        Ok(())
    }

    fn get_signing_rule(&self) -> SigningRule {
        if self.signs_after_quorum { SigningRule::AfterQuorum } else { SigningRule::AtOnce }
    }

    fn is_state_digest_due(&self) -> bool {
        self.height.is_multiple_of(5)
    }

    fn has_earlier_rules(&self, _: &[u8]) -> bool {
        self.has_earlier_rules
    }
}

pub fn create_keystore(index: usize) -> SoftwareKeystore {
    SoftwareKeystore::from_seed(&[index as u8; 32].into())
}

/// Runs a node and exits, if this process was started as one.
pub fn run_if_node_process() {
    let Ok(specification) = std::env::var(SPECIFICATION_VARIABLE) else { return };
    let specification: Specification = serde_json::from_str(&specification).unwrap();
    let filter = std::env::var("RUST_LOG").unwrap_or("warn,curlew_consensus=info".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let addresses = &specification.peer_addresses[..specification.genesis_count];
    let mut config = Config::new(
        Arc::new(create_keystore(specification.index)),
        NETWORK_ID,
        addresses.iter().enumerate().map(create_peer).collect(),
        specification.listen_address,
        specification.data_directory,
    );
    config.min_block_interval = Duration::from_millis(specification.min_block_interval_ms);
    config.snapshot_interval_blocks = specification.snapshot_interval_blocks;
    config.quota_burst_bytes = specification.quota_burst_bytes.unwrap_or(config.quota_burst_bytes);
    config.bootstrap_peers = specification.bootstrap_peers;
    config
        .previous_identities
        .extend(specification.previous_index.map(|index| create_keystore(index).public_key()));
    config.added_delay = specification.added_delay;
    config.misbehavior = specification.misbehavior;
    let machine = HashMachine {
        state: NETWORK_ID,
        height: 0,
        has_pending_deadline: specification.has_pending_deadline,
        first_replayable_height: specification.first_replayable_height,
        has_earlier_rules: specification.has_earlier_rules,
        signs_after_quorum: specification.signs_after_quorum,
        blocked_height: specification.blocked_height,
    };
    if let Err(error) = curlew_consensus::run(config, machine, serve_commands) {
        eprintln!("{error}: {error:?}");
        std::process::exit(1);
    }
    std::process::exit(0);
}

/// Returns when standard input closes.
async fn serve_commands(handle: Handle) {
    let (sender, mut lines) = tokio::sync::mpsc::channel(1);
    std::thread::spawn(move || {
        std::io::stdin().lines().try_for_each(|line| sender.blocking_send(line))
    });
    while let Some(Ok(line)) = lines.recv().await {
        let reply = match serde_json::from_str(&line).unwrap() {
            Command::GetStatus => {
                let status = handle.get_status();
                serde_json::to_string(&NodeStatus {
                    is_voting: status.is_voting,
                    is_behind: status.is_behind,
                    epoch: status.epoch,
                    height: status.height,
                    stored_height: handle.get_stored_height(),
                    is_archive_complete: status.is_archive_complete,
                    beacon_key: handle.get_beacon_key(),
                })
            }
            Command::GetMetrics => serde_json::to_string(&handle.encode_metrics()),
            Command::Submit { id, byte_count } => {
                serde_json::to_string(&handle.submit(create_entry(id, byte_count)).is_ok())
            }
            Command::SubmitAsBroadcast { id } => {
                let source = EntrySource {
                    client: 0,
                    max_waiting_bytes: 1 << 20,
                    is_broadcast: true,
                    expires_in_stall: false,
                };
                serde_json::to_string(&handle.submit_from(create_entry(id, 8), source).is_ok())
            }
            Command::RequestPeers { id, peers } => {
                let entry = [&id.to_le_bytes(), PEERS_TAG, &serde_json::to_vec(&peers).unwrap()];
                serde_json::to_string(&handle.submit(entry.concat().into()).is_ok())
            }
            Command::GetBlocks { height } => {
                serde_json::to_string(&summarize_blocks(&handle, height).await)
            }
            Command::UnblockExecution => {
                UNBLOCKED.call_once(|| ());
                serde_json::to_string(&())
            }
            Command::Prune => {
                let height = handle.get_status().height;
                FLOOR_HEIGHT.store(height, Ordering::Relaxed);
                serde_json::to_string(&handle.prune(height).await)
            }
            Command::SetWallClockOffset { seconds } => {
                super::wall_clock::OFFSET_SECONDS.store(seconds, Ordering::Relaxed);
                serde_json::to_string(&SystemTime::now())
            }
            Command::GenerateLoad(load) => {
                serde_json::to_string(&generate_load(&handle, load).await)
            }
        };
        println!("{}", reply.unwrap());
    }
}

fn create_entry(id: u64, byte_count: usize) -> Bytes {
    id.to_le_bytes().repeat(byte_count.div_ceil(8)).into()
}

fn parse_ids(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes)
}

async fn summarize_blocks(handle: &Handle, mut height: u64) -> Vec<BlockSummary> {
    let mut summaries = Vec::new();
    while let Some((block, certified)) =
        handle.get_block(height).await.zip(handle.get_result(height).await)
    {
        let entry_ids: Vec<_> = parse_ids(&certified.result[32..]).collect();
        assert!(
            block.entries.iter().flat_map(|entry| parse_ids(&entry[..8])).eq(entry_ids.clone())
        );
        summaries.push(BlockSummary {
            height: block.height,
            epoch: block.epoch,
            proposer: block.proposer,
            elapsed_ms: block.elapsed_ms,
            entry_ids,
            result_digest: Digest::compute("test/result", &certified.result),
            signature: certified.signature,
        });
        height += 1;
    }
    summaries
}

/// Submits on a fixed schedule, and measures from the scheduled time.
async fn generate_load(handle: &Handle, load: Load) -> Vec<u64> {
    let start =
        Instant::now() + load.start_time.duration_since(SystemTime::now()).unwrap_or_default();
    let mut heights = handle.watch_height();
    let mut height = *heights.borrow();
    let (mut pending, mut latencies, mut sequence) = (HashMap::new(), Vec::new(), 0);
    while sequence < load.entry_count || !pending.is_empty() {
        let scheduled_at = start + load.entry_interval * sequence;
        tokio::select! {
            biased;
            () = tokio::time::sleep_until(scheduled_at.into()), if sequence < load.entry_count => {
                pending.insert(load.streams[0] << 32 | u64::from(sequence), scheduled_at);
                for stream in &load.streams {
                    let entry = create_entry(stream << 32 | u64::from(sequence), load.entry_bytes);
                    handle.submit(entry).expect("the load exceeds the ledger's capacity");
                }
                sequence += 1;
            }
            _ = heights.changed() => {
                while let Some(certified) = handle.get_result(height + 1).await {
                    let times = parse_ids(&certified.result[32..]).filter_map(|id| pending.remove(&id));
                    latencies.extend(times.map(|time| time.elapsed().as_micros() as u64));
                    height += 1;
                }
            }
        }
    }
    latencies
}
