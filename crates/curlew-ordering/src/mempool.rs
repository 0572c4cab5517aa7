//! Entries that wait for a block.
//!
//! The node to which an entry is submitted, its origin, keeps it until a block with the entry has
//! been executed, and forwards it to one leader after another. A leader keeps what it receives for
//! one view only, and takes entries from each origin in turn. An entry that its author has sent to
//! every node is not forwarded at first: the next leader should have it already.

mod selection;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_crypto::Digest;
use foldhash::HashMap;

pub use self::selection::SelectedEntry;
use crate::quotas::{Account, StorageQuotas};
use crate::{
    EntrySource, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, MAX_SENT_BYTES, SubmitError, hash_entry,
};

const LOCAL_LIMIT: Size = Size { byte_count: 64 << 20, entry_count: 16_384 };
/// The most waiting entries of one client.
const MAX_CLIENT_ENTRY_COUNT: usize = 1024;
/// A broadcast entry that this many blocks have left out is forwarded. Its author may have sent it only
/// to nodes that never lead.
const BROADCAST_BLOCK_COUNT: u8 = 8;
/// What one origin forwards for one view.
const FORWARD_LIMIT: Size = Size { byte_count: MAX_SENT_BYTES, entry_count: MAX_BLOCK_ENTRIES };
/// Long enough for a copy sent to a second node, and shorter than a sender's retransmission timeout.
const DEDUPLICATION_WINDOW: Duration = Duration::from_millis(200);
/// Bounds the record of proposed entries while execution lags.
const MAX_PROPOSED_VIEWS: u64 = 128;
/// The time without an executed block after which [`EntrySource::expires_in_stall`] applies.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// An encoded entry with its digest.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The result of [`hash_entry`].
    pub digest: Digest,
    /// The entry.
    pub bytes: Bytes,
}

impl Entry {
    /// Hashes `bytes`.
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
    /// Whether this node has forwarded or proposed the entry, and so charges `client` for it.
    is_chargeable: bool,
    /// The number of further blocks during which only this node proposes the entry.
    unforwarded_block_count: u8,
    /// Each executed block postpones it.
    expires_at: Option<Instant>,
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

/// The entries that were submitted or forwarded to one node.
#[derive(Default)]
pub struct Mempool {
    /// What each party may still add to the blocks.
    pub quotas: StorageQuotas,
    local: VecDeque<LocalEntry>,
    /// Each entry of `local`, with whether it has only been submitted as a broadcast.
    local_by_digest: HashMap<Digest, (Bytes, bool)>,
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
    pub(crate) fn submit(
        &mut self,
        entry: Entry,
        source: Option<EntrySource>,
        now: Instant,
    ) -> Result<(), SubmitError> {
        let is_broadcast = source.is_some_and(|source| source.is_broadcast);
        if let Some((_, was_broadcast @ true)) = self.local_by_digest.get_mut(&entry.digest)
            && !is_broadcast
        {
            *was_broadcast = false;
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
        if source
            .is_some_and(|it| self.quotas.get_remaining_bytes(Account::Client(it.client), now) == 0)
        {
            return Err(SubmitError::QuotaExhausted);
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
        self.local_by_digest.insert(entry.digest, (entry.bytes.clone(), is_broadcast));
        self.local.push_back(LocalEntry {
            entry,
            forwarded_view: 0,
            is_chargeable: false,
            client: source.map(|source| source.client),
            unforwarded_block_count: if is_broadcast { BROADCAST_BLOCK_COUNT } else { 0 },
            expires_at: source.filter(|it| it.expires_in_stall).map(|_| now + STALL_TIMEOUT),
        });
        Ok(())
    }

    /// Discards the entries that a stall has outdated. The next execution frees their quota.
    pub(crate) fn remove_expired_entries(&mut self, now: Instant) {
        self.local.retain(|local| {
            let is_expired = local.expires_at.is_some_and(|time| time < now);
            if is_expired {
                self.local_by_digest.remove(&local.entry.digest);
            }
            !is_expired
        });
    }

    /// Forgets every view. The entries of blocks that the previous epoch left unexecuted wait again.
    pub(crate) fn enter_epoch(&mut self) {
        self.local.iter_mut().for_each(|local| local.forwarded_view = 0);
        self.forwarded = Default::default();
        self.inboxes.clear();
        self.proposed.clear();
    }

    /// Returns the number of submitted entries that are not executed.
    pub fn count_local_entries(&self) -> usize {
        self.local.len()
    }

    /// Returns the submitted entry with `digest`.
    pub fn find_local_entry(&self, digest: &Digest) -> Option<Bytes> {
        self.local_by_digest.get(digest).map(|(bytes, _)| bytes.clone())
    }

    /// Returns the submitted entries that are in no block yet, newest first.
    pub fn list_waiting_entries(&self) -> impl Iterator<Item = &Entry> {
        let entries = self.local.iter().rev().map(|local| &local.entry);
        entries.filter(|entry| !self.proposed.contains_key(&entry.digest))
    }

    /// Returns whether a submitted entry is in no block yet.
    pub(crate) fn has_waiting_entries(&self) -> bool {
        self.list_waiting_entries().next().is_some()
    }

    /// Returns the oldest waiting entries that the leader of `view` has not been sent.
    pub(crate) fn poll_forward(&mut self, view: u64) -> Vec<Entry> {
        if self.forwarded.0 != view {
            self.forwarded = (view, Size::default());
        }
        // Under a backlog, a leader would otherwise receive a full block from every origin.
        let byte_count = (2 * self.last_proposed_bytes).clamp(MAX_ENTRY_BYTES, MAX_SENT_BYTES);
        let limit = Size { byte_count, ..FORWARD_LIMIT };
        let mut entries = Vec::new();
        for local in &mut self.local {
            if local.is_forwarded()
                && local.forwarded_view < view
                && !self.proposed.contains_key(&local.entry.digest)
            {
                if !self.forwarded.1.try_add(&local.entry, limit) {
                    break;
                }
                (local.forwarded_view, local.is_chargeable) = (view, true);
                entries.push(local.entry.clone());
            }
        }
        entries
    }

    /// Buffers entries from `origin` for this node's proposal in `view`.
    pub(crate) fn handle_forward(&mut self, origin: usize, view: u64, entries: Vec<Entry>) {
        let inbox = self.inboxes.entry(origin).or_default();
        if inbox.view != view {
            *inbox = Inbox { view, ..Inbox::default() };
        }
        for entry in entries {
            if entry.bytes.len() <= MAX_ENTRY_BYTES && inbox.size.try_add(&entry, FORWARD_LIMIT) {
                inbox.entries.push_back(entry);
            }
        }
    }

    /// Holds back the entries of the block of `view`, in place of any other block of that view.
    pub(crate) fn handle_proposal(&mut self, view: u64, entry_digests: &[Digest]) {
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
    pub(crate) fn handle_nullification(&mut self, view: u64) {
        self.proposed.retain(|_, other| *other != view);
    }

    /// Removes the entries of the finalized block of `view`, and releases those of earlier views.
    pub(crate) fn handle_execution(&mut self, view: u64, entry_digests: &[Digest], now: Instant) {
        self.remove_expired_entries(now);
        self.proposed.retain(|_, other| *other > view);
        self.executed.retain(|_, executed_at| now < *executed_at + DEDUPLICATION_WINDOW);
        for digest in entry_digests {
            self.executed.insert(*digest, now);
            self.local_by_digest.remove(digest);
        }
        self.local.retain(|local| {
            let is_waiting = self.local_by_digest.contains_key(&local.entry.digest);
            if let Some(client) = local.client.filter(|_| local.is_chargeable && !is_waiting) {
                self.quotas.charge_bytes(Account::Client(client), local.entry.bytes.len(), now);
            }
            is_waiting
        });
        self.local_size = Size::default();
        self.client_sizes.clear();
        for local in &mut self.local {
            local.unforwarded_block_count = local.unforwarded_block_count.saturating_sub(1);
            local.expires_at = local.expires_at.map(|_| now + STALL_TIMEOUT);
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
