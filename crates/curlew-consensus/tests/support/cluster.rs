//! Starts, stops and queries the node processes of one ledger.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use curlew_crypto::Keystore;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::disk::LoopDisk;
use super::node::{
    BlockSummary, Command, NETWORK_ID, NodeStatus, SPECIFICATION_VARIABLE, Specification,
    create_keystore,
};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test observes that something does not happen; longer than the guard's stall timeout.
pub const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// Returns an address that no other cluster uses: the IP address encodes the process id, and the
/// port is below the ephemeral range.
pub fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(12_000);
    let ip = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    (ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Pause,
    Kill,
    DiskLoss,
}

impl Fault {
    pub fn from_random(random: usize) -> Self {
        [Self::Pause, Self::Kill, Self::DiskLoss][random % 3]
    }
}

pub struct Cluster {
    pub specifications: Vec<Specification>,
    processes: Vec<Option<(Child, BufReader<ChildStdout>)>>,
    directory: TempDir,
    /// The longest history that any node has shown.
    pub history: Vec<BlockSummary>,
    pub entry_bytes: usize,
    last_entry_id: u64,
}

impl Cluster {
    /// Creates the specifications of `node_count` nodes, without starting them.
    pub fn new(node_count: usize) -> Self {
        Self::from_directory(node_count, tempfile::tempdir().unwrap())
    }

    /// Like [`Self::new`], with the data in memory, so that other load on the disk cannot delay a sync.
    pub fn with_memory_disks(node_count: usize) -> Self {
        Self::from_directory(node_count, tempfile::tempdir_in("/dev/shm").unwrap())
    }

    fn from_directory(node_count: usize, directory: TempDir) -> Self {
        let addresses: Vec<_> = (0..node_count).map(|_| allocate_address()).collect();
        let create_specification = |index| Specification {
            index,
            previous_index: None,
            genesis_count: node_count,
            bootstrap_peers: Vec::new(),
            peer_addresses: addresses.clone(),
            listen_address: addresses[index],
            data_directory: directory.path().join(format!("node-{index}")),
            added_delay: Duration::ZERO,
            min_block_interval_ms: 20,
            snapshot_interval_blocks: 1024,
            has_pending_deadline: false,
            first_replayable_height: 0,
            has_earlier_rules: false,
            signs_after_quorum: false,
            blocked_height: 0,
            misbehavior: None,
            quota_burst_bytes: None,
        };
        Self {
            specifications: (0..node_count).map(create_specification).collect(),
            processes: (0..node_count).map(|_| None).collect(),
            directory,
            history: Vec::new(),
            entry_bytes: 200,
            last_entry_id: 0,
        }
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.specifications[index].data_directory.clone()
    }

    /// Removes the data directory of a node that is not running.
    pub fn wipe_disk(&self, index: usize) {
        std::fs::remove_dir_all(self.get_data_directory(index)).unwrap();
    }

    /// Puts the data directories of the first `node_count` nodes on disks that can lose power.
    pub fn attach_loop_disks(&mut self, node_count: usize) -> Vec<LoopDisk> {
        let attach_disk = |node: &mut Specification| {
            let disk = LoopDisk::create();
            node.data_directory = disk.get_mount_point().join("ledger");
            disk
        };
        self.specifications[..node_count].iter_mut().map(attach_disk).collect()
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("node-{index}.log"))
    }

    pub fn read_log(&self, index: usize) -> String {
        std::fs::read_to_string(self.get_log_path(index)).unwrap_or_default()
    }

    pub fn start(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let specification = serde_json::to_string(&self.specifications[index]).unwrap();
            let log = File::options().create(true).append(true).open(self.get_log_path(index));
            let mut child = std::process::Command::new(std::env::current_exe().unwrap())
                .env(SPECIFICATION_VARIABLE, specification)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(log.unwrap())
                .spawn()
                .unwrap();
            let output = BufReader::new(child.stdout.take().unwrap());
            assert!(self.processes[index].replace((child, output)).is_none());
        }
    }

    /// Starts the nodes of the genesis and certifies a first entry.
    pub fn start_genesis_nodes(&mut self) {
        let indexes = 0..self.specifications[0].genesis_count;
        self.start(indexes.clone());
        self.wait_until_ready(indexes);
        self.commit_entries(0, 1);
    }

    /// Sends SIGKILL to all of `indexes` before it waits for any.
    pub fn kill(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let mut processes: Vec<_> =
            indexes.into_iter().filter_map(|i| self.processes[i].take()).collect();
        processes.iter_mut().for_each(|(child, _)| child.kill().unwrap());
        processes.iter_mut().for_each(|(child, _)| drop(child.wait()));
    }

    pub fn begin_fault(&mut self, index: usize, fault: Fault) {
        match fault {
            Fault::Pause => self.send_signal(index, Signal::STOP),
            Fault::Kill | Fault::DiskLoss => self.kill([index]),
        }
        if fault == Fault::DiskLoss {
            self.wipe_disk(index);
        }
    }

    pub fn end_fault(&mut self, index: usize, fault: Fault) {
        match fault {
            Fault::Pause => self.send_signal(index, Signal::CONT),
            Fault::Kill | Fault::DiskLoss => self.start([index]),
        }
    }

    pub fn get_process_id(&self, index: usize) -> Pid {
        Pid::from_child(&self.processes[index].as_ref().expect("the node is running").0)
    }

    pub fn send_signal(&self, index: usize, signal: Signal) {
        kill_process(self.get_process_id(index), signal).unwrap();
    }

    pub fn send_command(&mut self, index: usize, command: &Command) {
        let (child, _) = self.processes[index].as_mut().expect("the node is running");
        writeln!(child.stdin.as_mut().unwrap(), "{}", serde_json::to_string(command).unwrap())
            .unwrap();
    }

    pub fn receive_reply<T: DeserializeOwned>(&mut self, index: usize) -> T {
        let mut line = String::new();
        self.processes[index].as_mut().unwrap().1.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap_or_else(|_| panic!("node {index} replied `{line}`"))
    }

    pub fn call<T: DeserializeOwned>(&mut self, index: usize, command: Command) -> T {
        self.send_command(index, &command);
        self.receive_reply(index)
    }

    pub fn get_status(&mut self, index: usize) -> NodeStatus {
        self.call(index, Command::GetStatus)
    }

    pub fn get_metric(&mut self, index: usize, name: &str) -> u64 {
        let text: String = self.call(index, Command::GetMetrics);
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no metric {name}")).parse().unwrap()
    }

    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Waits until each node votes and has executed the known history.
    pub fn wait_until_ready(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.wait_until(&format!("node {index} is ready"), |cluster| {
                let status = cluster.get_status(index);
                status.is_voting
                    && !status.is_behind
                    && status.beacon_key.is_some()
                    && status.height >= cluster.history.len() as u64
            });
        }
    }

    /// Submits a new entry once, and returns its id.
    pub fn submit_entry(&mut self, index: usize) -> u64 {
        let id = self.allocate_entry_id();
        assert!(self.call::<bool>(index, Command::Submit { id, byte_count: self.entry_bytes }));
        id
    }

    /// Submits a request for the nodes `indexes` to node `origin`, and returns the entry's id.
    pub fn request_nodes(&mut self, origin: usize, indexes: &[usize]) -> u64 {
        let peers = indexes.iter().map(|&index| self.specifications[index].to_peer()).collect();
        let id = self.allocate_entry_id();
        assert!(self.call::<bool>(origin, Command::RequestPeers { id, peers }));
        id
    }

    pub fn allocate_entry_id(&mut self) -> u64 {
        self.last_entry_id += 1;
        self.last_entry_id
    }

    /// Submits `count` entries to one node, each after the previous one is certified there.
    pub fn commit_entries(&mut self, index: usize, count: usize) {
        for _ in 0..count {
            let id = self.submit_entry(index);
            self.wait_for_entry(index, id);
        }
    }

    pub fn wait_for_entry(&mut self, index: usize, id: u64) {
        self.wait_until(&format!("node {index} has certified entry {id}"), |cluster| {
            cluster.read_history(index, cluster.history.len().max(1) as u64);
            cluster.history.iter().any(|block| block.entry_ids.contains(&id))
        });
    }

    /// Reads a node's blocks from `height` on, checks them against the known history, and extends it
    /// with those whose signature verifies. Returns how many blocks the node has served.
    pub fn read_history(&mut self, index: usize, height: u64) -> usize {
        let blocks: Vec<BlockSummary> = self.call(index, Command::GetBlocks { height });
        let identities: Vec<_> = (0..self.specifications[0].genesis_count)
            .map(|i| create_keystore(i).public_key())
            .collect();
        let mut verifier = None;
        for (block, expected_height) in blocks.iter().zip(height..) {
            assert_eq!(block.height, expected_height);
            if let Some(known) = self.history.get(block.height as usize - 1) {
                assert_eq!(block, known, "node {index} has another history");
                continue;
            }
            let verifier = verifier.get_or_insert_with(|| {
                self.get_status(index).beacon_key.unwrap().verify(NETWORK_ID, &identities).unwrap()
            });
            verifier.verify(block.height, &block.result_digest, &block.signature).unwrap();
            self.history.push(block.clone());
        }
        blocks.len()
    }

    /// Waits until each node serves the whole known history, unchanged.
    pub fn assert_complete_history(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let block_count = self.history.len();
        assert!(block_count > 0);
        for index in indexes {
            self.wait_until(&format!("node {index} serves {block_count} blocks"), |cluster| {
                cluster.read_history(index, 1) >= block_count
                    && cluster.get_status(index).is_archive_complete
            });
        }
    }

    /// Destroys the disk of node 3 while node 2 is down, and checks that node 3 then abstains.
    pub fn assert_wiped_node_abstains(&mut self) {
        self.kill([2]);
        self.commit_entries(0, 3);
        self.begin_fault(3, Fault::DiskLoss);
        self.start([3]);
        self.assert_node_abstains_until_quorum_returns();
    }

    /// Checks that node 3 abstains although nodes 0 and 1 need it, and votes once node 2 is back.
    pub fn assert_node_abstains_until_quorum_returns(&mut self) {
        self.wait_until("the loss is detected", |c| {
            c.read_log(3).contains("the disk lacks a vote")
        });
        std::thread::sleep(OBSERVATION_TIME);
        assert!(!self.get_status(3).is_voting);
        self.start([2]);
        self.wait_until_ready([3]);
        self.kill([0]);
        self.commit_entries(3, 3);
        self.assert_complete_history(1..4);
        self.assert_no_equivocation();
    }

    pub fn assert_no_equivocation(&self) {
        for index in 0..self.processes.len() {
            assert!(
                !self.read_log(index).contains("conflicting"),
                "node {index} saw conflicting votes"
            );
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(0..self.processes.len());
        if std::thread::panicking() {
            for index in 0..self.processes.len() {
                let log = self.read_log(index);
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "--- node {index}\n{}",
                    lines[lines.len().saturating_sub(20)..].join("\n")
                );
            }
        }
    }
}
