//! A day of 12 mempools in virtual time, with one block a second.

use std::ops::Range;

use bytes::Bytes;

use super::*;
use crate::{Entry, EntrySource, MAX_ENTRY_BYTES, MAX_SENT_BYTES, Mempool, hash_entry};

const NODE_COUNT: usize = 12;
const DAY_SECONDS: u64 = 86_400;
/// The commitments and tags of a day at 20,000 payments a second, which take 110 GB.
const PEAK_DAY_BYTES: usize = 86_400 * 20_000 * 64;
/// A payment's part of a submission, rounded up.
const PAYMENT_BYTES: usize = 80;

struct Cluster {
    mempools: Vec<Mempool>,
    zeros: Bytes,
    now: Instant,
    view: u64,
    entry_count: u64,
    ordered_lengths: Vec<usize>,
}

impl Cluster {
    /// Calls `submit` before each of `view_count` blocks, and returns the lengths of the ordered entries.
    fn run_views(view_count: u64, mut submit: impl FnMut(&mut Self)) -> Vec<usize> {
        let mut mempools = Vec::from_iter((0..NODE_COUNT).map(|_| Mempool::default()));
        mempools.iter_mut().for_each(|mempool| mempool.quotas.enter_epoch(NODE_COUNT));
        let (zeros, now) = (vec![0; MAX_ENTRY_BYTES].into(), Instant::now());
        let mut cluster =
            Self { mempools, zeros, now, view: 1, entry_count: 0, ordered_lengths: Vec::new() };
        for _ in 0..view_count {
            submit(&mut cluster);
            cluster.order_block();
        }
        cluster.ordered_lengths
    }

    fn get_leader_index(&self) -> usize {
        self.view as usize % NODE_COUNT
    }

    /// Submits one new entry of `byte_count` bytes to each of `nodes`.
    fn submit_entry(
        &mut self,
        nodes: Range<usize>,
        source: Option<EntrySource>,
        byte_count: usize,
    ) {
        self.entry_count += 1;
        let digest = hash_entry(&self.entry_count.to_le_bytes());
        for mempool in &mut self.mempools[nodes] {
            let entry = Entry { digest, bytes: self.zeros.slice(..byte_count) };
            // A refused entry is missing from `ordered_lengths`.
            let _ = mempool.submit(entry, source, self.now);
        }
    }

    fn order_block(&mut self) {
        let (view, now, leader) = (self.view, self.now, self.get_leader_index());
        for origin in 0..NODE_COUNT {
            let entries = self.mempools[origin].poll_forward(view);
            self.mempools[leader].handle_forward(origin, view, entries);
        }
        let entries = self.mempools[leader].take_entries(view, now, |_| true);
        let lengths = entries.iter().map(|it| it.entry.bytes.len());
        let digests = Vec::from_iter(entries.iter().map(|it| it.entry.digest));
        for mempool in &mut self.mempools {
            assert!(mempool.quotas.admit_proposal(leader as u16, lengths.clone().sum(), now));
            mempool.handle_proposal(view, &digests);
            mempool.handle_execution(view, &digests, now);
        }
        self.ordered_lengths.extend(lengths);
        (self.view, self.now) = (view + 1, now + Duration::from_secs(1));
    }
}

fn create_source(client: u32, is_broadcast: bool) -> Option<EntrySource> {
    Some(EntrySource { client, max_waiting_bytes: 4 << 20, is_broadcast, expires_in_stall: false })
}

#[test]
fn client_cannot_fill_the_disks_by_sending_each_node_other_entries() {
    for is_broadcast in [false, true] {
        let lengths = Cluster::run_views(DAY_SECONDS, |cluster| {
            let (node, source) = (cluster.get_leader_index(), create_source(0, is_broadcast));
            (0..4).for_each(|_| cluster.submit_entry(node..node + 1, source, MAX_ENTRY_BYTES));
        });
        let byte_count: usize = lengths.iter().sum();
        assert!(byte_count < PEAK_DAY_BYTES, "one client has added {byte_count} bytes");
    }
}

#[test]
fn origin_cannot_fill_the_disks_through_honest_leaders() {
    let lengths = Cluster::run_views(DAY_SECONDS, |cluster| {
        (0..4).for_each(|_| cluster.submit_entry(0..1, None, MAX_ENTRY_BYTES));
    });
    let byte_count: usize = lengths.iter().sum();
    assert!(byte_count < 2 * PEAK_DAY_BYTES, "one origin has added {byte_count} bytes");
}

#[test]
fn proposer_cannot_fill_the_disks() {
    let (mut quotas, start) = (StorageQuotas::default(), Instant::now());
    let times = (0..DAY_SECONDS).map(|second| start + Duration::from_secs(second));
    let block_count = times.filter(|&now| quotas.admit_proposal(0, MAX_SENT_BYTES, now)).count();
    assert!(block_count * MAX_SENT_BYTES < PEAK_DAY_BYTES);
    let counts = [1, 2].map(|day| start + Duration::from_secs(day * DAY_SECONDS));
    assert_eq!(counts.map(|now| quotas.count_depleted_accounts(now)), [1, 0]);
}

#[test]
fn week_of_flooding_adds_at_most_the_documented_bytes() {
    let count_bytes = |account| {
        let (mut quotas, start) = (StorageQuotas::default(), Instant::now());
        quotas.enter_epoch(NODE_COUNT);
        let deplete_bucket = |minute: u64| {
            let now = start + Duration::from_secs(60 * minute);
            let byte_count = quotas.get_remaining_bytes(account, now);
            quotas.charge_bytes(account, byte_count as usize, now);
            byte_count
        };
        (0..=7 * 24 * 60).map(deplete_bucket).sum::<u64>()
    };
    let client_bytes = NODE_COUNT as u64 * count_bytes(Account::Client(0));
    assert!(client_bytes < 652_000_000_000, "a client has added {client_bytes} bytes");
    let forwarded_bytes = (NODE_COUNT as u64 - 1) * count_bytes(Account::Origin(0));
    // With 2 accomplices, each block needs the votes of only 6 of the 9 honest nodes.
    let node_bytes = count_bytes(Account::Proposer(0)) * 9 / 6 + forwarded_bytes;
    assert!(node_bytes < 2_400_000_000_000, "a ledger node has added {node_bytes} bytes");
}

#[test]
fn member_sends_half_of_the_peak_for_a_day_or_all_of_it_for_eight_hours() {
    for (payment_rate, view_count) in [(10_000, DAY_SECONDS), (20_000, DAY_SECONDS / 3)] {
        let lengths = Cluster::run_views(view_count, |cluster| {
            let (source, byte_count) = (create_source(0, true), payment_rate * PAYMENT_BYTES / 2);
            (0..2).for_each(|_| cluster.submit_entry(0..NODE_COUNT, source, byte_count));
        });
        assert_eq!(lengths.len() as u64, 2 * view_count);
    }
}

#[test]
fn flooding_clients_exhaust_no_quota_of_an_honest_client_or_origin() {
    const HONEST_ENTRY_BYTES: usize = 40_000;
    let lengths = Cluster::run_views(DAY_SECONDS, |cluster| {
        for client in 2..20 {
            cluster.submit_entry(0..1, create_source(client, false), MAX_ENTRY_BYTES / 4);
        }
        cluster.submit_entry(0..NODE_COUNT, create_source(0, true), HONEST_ENTRY_BYTES);
        cluster.submit_entry(0..1, create_source(1, false), HONEST_ENTRY_BYTES);
        assert!(
            cluster.mempools[1].quotas.get_remaining_bytes(Account::Origin(0), cluster.now) > 0
        );
    });
    let honest_count = lengths.iter().filter(|&&length| length == HONEST_ENTRY_BYTES).count();
    assert!(
        honest_count as u64 >= 2 * DAY_SECONDS - 4,
        "{honest_count} honest entries are ordered"
    );
}
