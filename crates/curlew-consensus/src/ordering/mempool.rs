//! Entries that wait for a block. No I/O.
//!
//! The node to which an entry is submitted, its origin, keeps it until a block with the entry has
//! been executed, and forwards it to one leader after another. A leader keeps what it receives for
//! one view only, and takes entries from each origin in turn. An entry that its author has sent to
//! every node is not forwarded at first: the next leader should have it already.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_crypto::Digest;
use foldhash::{HashMap, HashSet};

use crate::block::hash_entry;
use crate::{EntrySource, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, SubmitError};

const LOCAL_LIMIT: Size = Size { byte_count: 64 << 20, entry_count: 16_384 };
/// The most waiting entries of one client.
const MAX_CLIENT_ENTRY_COUNT: usize = 1024;
/// A broadcast entry that this many blocks have left out is forwarded. Its author may have sent it only
/// to nodes that never lead.
const BROADCAST_BLOCK_COUNT: u8 = 8;
const BLOCK_LIMIT: Size = Size { byte_count: MAX_BLOCK_BYTES, entry_count: MAX_BLOCK_ENTRIES };
/// Long enough for a copy sent to a second node, and shorter than a sender's retransmission timeout.
const DEDUPLICATION_WINDOW: Duration = Duration::from_millis(200);
/// Bounds the record of proposed entries while execution lags.
const MAX_PROPOSED_VIEWS: u64 = 128;

#[derive(Clone, Debug)]
pub struct Entry {
    pub digest: Digest,
    pub bytes: Bytes,
}

impl Entry {
    pub fn new(bytes: Bytes) -> Self {
        Self { digest: hash_entry(&bytes), bytes }
    }
}

#[derive(Clone, Copy, Default)]
struct Size {
    byte_count: usize,
    entry_count: usize,
}

impl Size {
    /// Counts `entry` and returns true if the total stays within `limit`.
    fn try_add(&mut self, entry: &Entry, limit: Size) -> bool {
        let byte_count = self.byte_count + entry.bytes.len();
        let fits = byte_count <= limit.byte_count && self.entry_count < limit.entry_count;
        if fits {
            *self = Self { byte_count, entry_count: self.entry_count + 1 };
        }
        fits
    }
}

struct LocalEntry {
    entry: Entry,
    forwarded_view: u64,
    client: Option<u32>,
    /// The number of further blocks during which only this node proposes the entry.
    unforwarded_block_count: u8,
}

impl LocalEntry {
    fn is_forwarded(&self) -> bool {
        self.unforwarded_block_count == 0
    }
}

/// What one origin has forwarded for `view`.
#[derive(Default)]
struct Inbox {
    view: u64,
    entries: VecDeque<Entry>,
    size: Size,
}

#[derive(Default)]
pub struct Mempool {
    local: VecDeque<LocalEntry>,
    local_by_digest: HashMap<Digest, Bytes>,
    local_size: Size,
    client_sizes: HashMap<u32, Size>,
    /// The view that was last forwarded to, and how much it has been sent.
    forwarded: (u64, Size),
    /// How many bytes of this node's entries the latest proposal held.
    last_proposed_bytes: usize,
    inboxes: HashMap<usize, Inbox>,
    /// The entries of blocks that are not executed yet, with the block's view.
    proposed: HashMap<Digest, u64>,
    executed: HashMap<Digest, Instant>,
}

impl Mempool {
    /// Queues `entry`, which is this node's own unless it has a `source`.
    pub fn submit(
        &mut self,
        entry: Entry,
        source: Option<EntrySource>,
        now: Instant,
    ) -> Result<(), SubmitError> {
        let is_broadcast = source.is_some_and(|source| source.is_broadcast);
        if !is_broadcast && self.local_by_digest.contains_key(&entry.digest) {
            let copies = self.local.iter_mut().filter(|local| local.entry.digest == entry.digest);
            copies.for_each(|local| local.unforwarded_block_count = 0);
        }
        if entry.bytes.len() > MAX_ENTRY_BYTES {
            return Err(SubmitError::EntryTooLarge { byte_count: entry.bytes.len() });
        }
        if self.local_by_digest.contains_key(&entry.digest)
            || self.is_recently_executed(&entry, now)
        {
            return Ok(());
        }
        let mut local_size = self.local_size;
        let charge_client = |EntrySource { client, max_waiting_bytes, .. }| {
            let limit = Size { byte_count: max_waiting_bytes, entry_count: MAX_CLIENT_ENTRY_COUNT };
            self.client_sizes.entry(client).or_default().try_add(&entry, limit)
        };
        if !local_size.try_add(&entry, LOCAL_LIMIT) || !source.is_none_or(charge_client) {
            return Err(SubmitError::MempoolFull);
        }
        self.local_size = local_size;
        self.local_by_digest.insert(entry.digest, entry.bytes.clone());
        self.local.push_back(LocalEntry {
            entry,
            forwarded_view: 0,
            client: source.map(|source| source.client),
            unforwarded_block_count: if is_broadcast { BROADCAST_BLOCK_COUNT } else { 0 },
        });
        Ok(())
    }

    /// Forgets every view. The entries of blocks that the previous epoch left unexecuted wait again.
    pub fn enter_epoch(&mut self) {
        self.local.iter_mut().for_each(|local| local.forwarded_view = 0);
        self.forwarded = Default::default();
        self.inboxes.clear();
        self.proposed.clear();
    }

    pub fn count_local_entries(&self) -> usize {
        self.local.len()
    }

    pub fn find_local_entry(&self, digest: &Digest) -> Option<Bytes> {
        self.local_by_digest.get(digest).cloned()
    }

    pub fn list_broadcast_digests(&self) -> HashSet<Digest> {
        let broadcast = self.local.iter().filter(|local| !local.is_forwarded());
        broadcast.map(|local| local.entry.digest).collect()
    }

    /// Returns whether a submitted entry is in no block yet.
    pub fn has_waiting_entries(&self) -> bool {
        self.local.iter().rev().any(|local| !self.proposed.contains_key(&local.entry.digest))
    }

    /// Returns the oldest waiting entries that the leader of `view` has not been sent.
    pub fn poll_forward(&mut self, view: u64) -> Vec<Entry> {
        if self.forwarded.0 != view {
            self.forwarded = (view, Size::default());
        }
        // Under a backlog, a leader would otherwise receive a full block from every origin.
        let byte_count = (2 * self.last_proposed_bytes).clamp(MAX_ENTRY_BYTES, MAX_BLOCK_BYTES);
        let limit = Size { byte_count, ..BLOCK_LIMIT };
        let mut entries = Vec::new();
        for local in &mut self.local {
            if local.is_forwarded()
                && local.forwarded_view < view
                && !self.proposed.contains_key(&local.entry.digest)
            {
                if !self.forwarded.1.try_add(&local.entry, limit) {
                    break;
                }
                local.forwarded_view = view;
                entries.push(local.entry.clone());
            }
        }
        entries
    }

    /// Buffers entries from `origin` for this node's proposal in `view`.
    pub fn handle_forward(&mut self, origin: usize, view: u64, entries: Vec<Entry>) {
        let inbox = self.inboxes.entry(origin).or_default();
        if inbox.view != view {
            *inbox = Inbox { view, ..Inbox::default() };
        }
        for entry in entries {
            if entry.bytes.len() <= MAX_ENTRY_BYTES && inbox.size.try_add(&entry, BLOCK_LIMIT) {
                inbox.entries.push_back(entry);
            }
        }
    }

    /// Selects the entries of this node's proposal in `view`. The origin, or author of broadcast
    /// entries, that has contributed the smallest fraction of a block goes next. The selected broadcast
    /// entries keep their order of arrival, because one may rest on those of other authors.
    pub fn take_entries(&mut self, view: u64, now: Instant) -> Vec<Entry> {
        let mut inboxes: Vec<_> = self.inboxes.drain().filter(|(_, i)| i.view == view).collect();
        inboxes.sort_by_key(|(origin, _)| *origin);
        let forwarded = (inboxes.into_iter())
            .map(|(_, inbox)| inbox.entries.into_iter().map(|entry| (0, entry)).collect());
        let mut broadcast = BTreeMap::<_, VecDeque<_>>::new();
        for (rank, local) in (1..).zip(&self.local).filter(|(_, local)| !local.is_forwarded()) {
            broadcast.entry(local.client).or_default().push_back((rank, local.entry.clone()));
        }
        let mut queues: Vec<_> =
            forwarded.chain(broadcast.into_values()).map(|queue| (0, queue)).collect();
        let (mut entries, mut digests, mut size) =
            (Vec::new(), HashSet::default(), Size::default());
        while let Some((cost, queue)) =
            queues.iter_mut().filter(|(_, queue)| !queue.is_empty()).min_by_key(|(cost, _)| *cost)
        {
            let (rank, entry) = queue.pop_front().expect("the queue is not empty");
            if self.proposed.contains_key(&entry.digest)
                || self.is_recently_executed(&entry, now)
                || !digests.insert(entry.digest)
            {
                continue;
            }
            if size.try_add(&entry, BLOCK_LIMIT) {
                *cost += entry.bytes.len().max(MAX_BLOCK_BYTES / MAX_BLOCK_ENTRIES);
                entries.push((rank, entry));
            } else {
                queue.clear();
            }
        }
        entries.sort_by_key(|&(rank, _)| rank);
        entries.into_iter().map(|(_, entry)| entry).collect()
    }

    /// Holds back the entries of the block of `view`, in place of any other block of that view.
    pub fn handle_proposal(&mut self, view: u64, entry_digests: &[Digest]) {
        self.proposed.retain(|_, other| *other != view && *other + MAX_PROPOSED_VIEWS > view);
        for digest in entry_digests {
            self.proposed.entry(*digest).or_insert(view);
        }
        let is_included = |entry: &&Entry| self.proposed.get(&entry.digest) == Some(&view);
        let forwarded = self.local.iter().filter(|local| local.is_forwarded());
        let included = forwarded.map(|local| &local.entry).filter(is_included);
        self.last_proposed_bytes = included.map(|entry| entry.bytes.len()).sum();
    }

    /// Releases the entries of a block that will probably not be finalized.
    pub fn handle_nullification(&mut self, view: u64) {
        self.proposed.retain(|_, other| *other != view);
    }

    /// Removes the entries of the finalized block of `view`, and releases those of earlier views.
    pub fn handle_execution(&mut self, view: u64, entry_digests: &[Digest], now: Instant) {
        self.proposed.retain(|_, other| *other > view);
        self.executed.retain(|_, executed_at| now < *executed_at + DEDUPLICATION_WINDOW);
        for digest in entry_digests {
            self.executed.insert(*digest, now);
            self.local_by_digest.remove(digest);
        }
        self.local.retain(|local| self.local_by_digest.contains_key(&local.entry.digest));
        self.local_size = Size::default();
        self.client_sizes.clear();
        for local in &mut self.local {
            local.unforwarded_block_count = local.unforwarded_block_count.saturating_sub(1);
            let client_size = local.client.map(|id| self.client_sizes.entry(id).or_default());
            for size in client_size.into_iter().chain([&mut self.local_size]) {
                size.try_add(&local.entry, LOCAL_LIMIT);
            }
        }
    }

    fn is_recently_executed(&self, entry: &Entry, now: Instant) -> bool {
        self.executed.get(&entry.digest).is_some_and(|&time| now < time + DEDUPLICATION_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entry(id: u32, byte_count: usize) -> Entry {
        let mut bytes = id.to_le_bytes().to_vec();
        bytes.resize(byte_count, 0);
        Entry::new(bytes.into())
    }

    #[test]
    fn entry_is_forwarded_to_each_leader_until_a_block_holds_it() {
        let (mut mempool, entry, now) = (Mempool::default(), create_entry(1, 10), Instant::now());
        mempool.submit(entry.clone(), None, now).unwrap();
        assert_eq!(mempool.poll_forward(1).len(), 1);
        assert!(mempool.poll_forward(1).is_empty());
        mempool.handle_proposal(1, &[]);
        assert_eq!(mempool.poll_forward(2).len(), 1, "the first leader censored it");
        mempool.handle_proposal(2, &[entry.digest]);
        assert!(mempool.poll_forward(3).is_empty());
        mempool.handle_nullification(2);
        assert_eq!(mempool.poll_forward(3).len(), 1, "its block was abandoned");
        mempool.handle_proposal(3, &[entry.digest]);
        mempool.handle_execution(3, &[], now);
        assert_eq!(mempool.poll_forward(4).len(), 1, "another block of that view was finalized");
        mempool.handle_execution(4, &[entry.digest], now);
        assert_eq!(mempool.count_local_entries(), 0);
    }

    #[test]
    fn backlog_is_forwarded_at_twice_the_rate_that_blocks_take_it() {
        let mut mempool = Mempool::default();
        for id in 0..200 {
            mempool.submit(create_entry(id, MAX_BLOCK_BYTES / 16), None, Instant::now()).unwrap();
        }
        for (view, (expected_count, included_count)) in
            (1..).zip([(4, 4), (8, 8), (16, 16), (16, 3), (6, 0), (4, 0)])
        {
            let digests: Vec<_> =
                mempool.poll_forward(view).iter().map(|entry| entry.digest).collect();
            assert_eq!(digests.len(), expected_count, "view {view}");
            mempool.handle_proposal(view, &digests[..included_count]);
        }
    }

    #[test]
    fn duplicate_is_dropped_only_within_the_window() {
        let (mut mempool, entry, now) = (Mempool::default(), create_entry(1, 10), Instant::now());
        mempool.handle_execution(1, &[entry.digest], now);
        mempool.submit(entry.clone(), None, now).unwrap();
        assert!(!mempool.has_waiting_entries());
        mempool.submit(entry, None, now + DEDUPLICATION_WINDOW).unwrap();
        assert!(mempool.has_waiting_entries());
    }

    #[test]
    fn flooding_origins_do_not_displace_another_origin() {
        for flood_entry_bytes in [4, MAX_ENTRY_BYTES] {
            let mut mempool = Mempool::default();
            for origin in 0..3 {
                let count = (MAX_BLOCK_BYTES / flood_entry_bytes).min(MAX_BLOCK_ENTRIES) as u32;
                let flood = (0..count).map(|id| create_entry(origin << 16 | id, flood_entry_bytes));
                mempool.handle_forward(origin as usize, 5, flood.collect());
            }
            let expected: Vec<_> = (0..100).map(|id| create_entry(9 << 16 | id, 1000)).collect();
            mempool.handle_forward(9, 5, expected.clone());
            mempool.handle_forward(10, 5, expected.clone());
            let entries = mempool.take_entries(5, Instant::now());
            for entry in &expected {
                assert_eq!(entries.iter().filter(|other| other.digest == entry.digest).count(), 1);
            }
            assert!(entries.len() <= MAX_BLOCK_ENTRIES);
            assert!(
                entries.iter().map(|entry| entry.bytes.len()).sum::<usize>() <= MAX_BLOCK_BYTES
            );
        }
    }

    fn create_source(client: u32) -> Option<EntrySource> {
        Some(EntrySource { client, max_waiting_bytes: 2 * MAX_BLOCK_BYTES, is_broadcast: true })
    }

    #[test]
    fn broadcast_entry_is_forwarded_once_several_blocks_have_left_it_out() {
        let (mut mempool, now) = (Mempool::default(), Instant::now());
        mempool.submit(create_entry(1, 10), create_source(0), now).unwrap();
        for view in 1..=BROADCAST_BLOCK_COUNT.into() {
            assert!(mempool.poll_forward(view).is_empty());
            mempool.handle_execution(view, &[], now);
        }
        assert_eq!(mempool.poll_forward(100).len(), 1);
    }

    #[test]
    fn broadcast_entry_is_forwarded_at_once_if_this_node_submits_it_too() {
        let (mut mempool, now) = (Mempool::default(), Instant::now());
        for source in [create_source(0), None] {
            mempool.submit(create_entry(1, 10), source, now).unwrap();
        }
        assert_eq!(mempool.poll_forward(1).len(), 1);
    }

    #[test]
    fn flooding_client_neither_fills_the_mempool_nor_delays_or_reorders_the_others() {
        for flood_entry_bytes in [4, MAX_ENTRY_BYTES] {
            let (mut mempool, now) = (Mempool::default(), Instant::now());
            let flood = (100..).map(|id| create_entry(id, flood_entry_bytes));
            let is_queued =
                |entry: &Entry| mempool.submit(entry.clone(), create_source(0), now).is_ok();
            let flood: Vec<_> = flood.take_while(is_queued).collect();
            let expected = [3, 2, 1].map(|client| {
                let entry = create_entry(client, 1000);
                mempool.submit(entry.clone(), create_source(client), now).unwrap();
                entry.digest
            });
            let proposed = mempool.take_entries(1, now).into_iter().map(|entry| entry.digest);
            assert!(proposed.filter(|digest| expected.contains(digest)).eq(expected));

            mempool.handle_execution(1, &[flood[0].digest], now);
            for (id, expected) in [(10, Ok(())), (11, Err(SubmitError::MempoolFull))] {
                let entry = create_entry(id, flood_entry_bytes);
                assert_eq!(mempool.submit(entry, create_source(0), now), expected);
            }
        }
    }

    #[test]
    fn full_mempool_refuses_entries_until_some_are_executed() {
        let (mut mempool, now) = (Mempool::default(), Instant::now());
        let create = |id| create_entry(id, MAX_ENTRY_BYTES);
        (0..64).for_each(|id| mempool.submit(create(id), None, now).unwrap());
        assert_eq!(mempool.submit(create(64), None, now), Err(SubmitError::MempoolFull));
        mempool.handle_execution(1, &[create(0).digest], now);
        assert_eq!(mempool.submit(create(64), None, now), Ok(()));
        assert_eq!(
            mempool.submit(create_entry(65, MAX_ENTRY_BYTES + 1), None, now),
            Err(SubmitError::EntryTooLarge { byte_count: MAX_ENTRY_BYTES + 1 })
        );
    }
}
