//! Keeps a request that the caller repeats to one peer after another from multiplying its long reply.
//!
//! While an asked peer sends a long message, repetitions are dropped. That peer may be slow, so one repetition
//! passes at growing intervals, as a probe. Of concurrent replies, the most advanced one continues, and any that
//! is much faster. A frame cannot be cancelled, so the others end with their connections.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::PeerId;

/// Returns the first bytes of the reply to `request`, at most 16, if that reply can be long and any peer's will do.
pub type ReplyClassifier = fn(request: &[u8]) -> Option<Vec<u8>>;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter message takes at most a quarter of a second at 1 Mbit/s.
const MIN_MESSAGE_BYTES: usize = 32 << 10;
/// A shorter remainder costs less than a new connection.
const MIN_ABORTED_BYTES: usize = 128 << 10;
/// After this long without progress, every repetition passes.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// It doubles with each probe that is aborted.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// How long concurrent replies are compared before one is aborted.
const COMPARISON_TIME: Duration = Duration::from_millis(300);
/// Connections that share a link differ in rate by less than this factor.
const MIN_SPEEDUP: usize = 3;
/// A request is forgotten after this long without a repetition or progress.
const EXPIRY_TIME: Duration = Duration::from_secs(10);

/// A message of at least [`MIN_MESSAGE_BYTES`], as far as it has arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LongMessage {
    head: [u8; 16],
    received_bytes: usize,
    length: usize,
}

impl LongMessage {
    pub(crate) fn new(received: &[u8], length: usize) -> Option<Self> {
        let head = *received.first_chunk().filter(|_| length >= MIN_MESSAGE_BYTES)?;
        Some(Self { head, received_bytes: received.len(), length })
    }

    fn is_worth_aborting(&self) -> bool {
        self.length - self.received_bytes >= MIN_ABORTED_BYTES
    }
}

struct Download<P> {
    request: Bytes,
    /// The peers that owe the reply.
    pending_peers: BTreeSet<P>,
    /// Each peer is probed once, so that a faulty one cannot keep displacing the others.
    asked_peers: BTreeSet<P>,
    progress_time: Option<Instant>,
    expiry_time: Instant,
    /// When a request last passed.
    request_time: Instant,
    probe_interval: Duration,
    /// The length of a reply that has arrived since then.
    completed_length: Option<usize>,
    /// Since when the present replies are concurrent, and the received bytes of each at that time.
    comparison: Option<(Instant, BTreeMap<P, usize>)>,
}

impl<P: PeerId> Download<P> {
    fn new(now: Instant, request: Bytes) -> Self {
        Self {
            request,
            pending_peers: BTreeSet::new(),
            asked_peers: BTreeSet::new(),
            progress_time: None,
            expiry_time: now + EXPIRY_TIME,
            request_time: now,
            probe_interval: FIRST_PROBE_INTERVAL,
            completed_length: None,
            comparison: None,
        }
    }

    fn is_progressing(&self, now: Instant) -> bool {
        self.progress_time.is_some_and(|time| now < time + STALL_TIMEOUT)
    }

    fn record_progress(&mut self, now: Instant) {
        (self.progress_time, self.expiry_time) = (Some(now), now + EXPIRY_TIME);
    }

    /// Returns the peers whose incomplete `replies` are not needed.
    fn select_redundant_peers(
        &mut self,
        now: Instant,
        replies: BTreeMap<P, LongMessage>,
    ) -> Vec<P> {
        let abortable = replies.iter().filter(|(_, reply)| reply.is_worth_aborting());
        if let Some(length) = self.completed_length {
            return abortable.filter(|(_, it)| it.length == length).map(|it| *it.0).collect();
        }
        self.comparison.take_if(|(_, initial_bytes)| !initial_bytes.keys().eq(replies.keys()));
        let (start_time, initial_bytes) = self.comparison.get_or_insert_with(|| {
            (now, replies.iter().map(|(&peer, it)| (peer, it.received_bytes)).collect())
        });
        let leader = replies.keys().max_by_key(|peer| replies[peer].received_bytes);
        let Some(leader) = leader.filter(|_| now >= *start_time + COMPARISON_TIME) else {
            return Vec::new();
        };
        let count_bytes = |peer| replies[peer].received_bytes.saturating_sub(initial_bytes[peer]);
        let is_redundant =
            |peer| peer != leader && count_bytes(peer) < MIN_SPEEDUP * count_bytes(leader);
        let peers =
            Vec::from_iter(abortable.map(|it| it.0).filter(|&it| is_redundant(it)).copied());
        self.probe_interval *= if peers.is_empty() { 1 } else { 2 };
        peers
    }
}

/// The recent requests of an endpoint that can have long replies.
pub(crate) struct Downloads<P> {
    /// By the first bytes of the reply.
    by_prefix: HashMap<Vec<u8>, Download<P>>,
    /// The last input of [`Self::handle_progress`].
    incomplete_messages: BTreeMap<P, LongMessage>,
}

impl<P: PeerId> Downloads<P> {
    pub(crate) fn new() -> Self {
        Self { by_prefix: HashMap::new(), incomplete_messages: BTreeMap::new() }
    }

    pub(crate) fn contains_request(&self, prefix: &[u8]) -> bool {
        self.by_prefix.contains_key(prefix)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_prefix.is_empty()
    }

    /// Returns the peers that owe a reply.
    pub(crate) fn list_pending_peers(&self) -> BTreeSet<P> {
        self.by_prefix.values().flat_map(|it| &it.pending_peers).copied().collect()
    }

    /// Whether the reply that starts with `prefix` is arriving, or waits behind another long message.
    pub(crate) fn is_progressing(&self, now: Instant, prefix: &[u8]) -> bool {
        self.by_prefix.get(prefix).is_some_and(|it| it.is_progressing(now))
    }

    /// Returns whether to send `request`, whose reply starts with `prefix`, to `peer`.
    pub(crate) fn admit_request(
        &mut self,
        now: Instant,
        peer: P,
        request: &Bytes,
        prefix: Vec<u8>,
    ) -> bool {
        let create_download = || Download::new(now, request.clone());
        let download = self.by_prefix.entry(prefix).or_insert_with(create_download);
        if download.request != request {
            *download = create_download();
        }
        let is_probe = now >= download.request_time + download.probe_interval
            && download.completed_length.is_none()
            && !download.asked_peers.contains(&peer);
        if download.is_progressing(now) && !is_probe {
            return false;
        }
        download.pending_peers.insert(peer);
        download.asked_peers.insert(peer);
        (download.request_time, download.expiry_time) = (now, now + EXPIRY_TIME);
        download.completed_length = None;
        true
    }

    /// Handles the arrival of the last byte of `message`.
    pub(crate) fn handle_completion(&mut self, now: Instant, peer: P, message: LongMessage) {
        for length in 1..=message.head.len() {
            if let Some(download) = self.by_prefix.get_mut(&message.head[..length])
                && download.pending_peers.remove(&peer)
            {
                // The caller has yet to verify the reply.
                download.record_progress(now);
                download.completed_length = Some(message.length);
            }
        }
    }

    /// Handles the `messages` that are arriving, and returns the peers whose connections to abort.
    pub(crate) fn handle_progress(
        &mut self,
        now: Instant,
        messages: BTreeMap<P, LongMessage>,
    ) -> Vec<P> {
        let mut aborted_peers = Vec::new();
        for (prefix, download) in &mut self.by_prefix {
            let mut replies = messages.clone();
            replies.retain(|peer, _| download.pending_peers.contains(peer));
            if replies.iter().any(|(peer, it)| self.incomplete_messages.get(peer) != Some(it)) {
                download.record_progress(now);
            }
            replies.retain(|_, message| message.head.starts_with(prefix));
            for peer in download.select_redundant_peers(now, replies) {
                download.pending_peers.remove(&peer);
                aborted_peers.push(peer);
            }
        }
        self.by_prefix.retain(|_, download| now < download.expiry_time);
        self.incomplete_messages = messages;
        aborted_peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 8_000_000;
    const MEGABIT: usize = 125_000;

    /// Asks peer after peer every 400 ms until a reply is complete. Peer `n` starts to send after `latency_ms`, at up
    /// to `get_rate(n, sent_bytes)` bytes a second, over one link of `link_rate`. Returns the seconds and the copies.
    fn simulate_download(
        link_rate: usize,
        latency_ms: usize,
        get_rate: impl Fn(usize, usize) -> usize,
    ) -> (f64, f64) {
        let (start_time, request) = (Instant::now(), Bytes::from_static(b"request"));
        let (mut downloads, mut transfers) = (Downloads::new(), BTreeMap::new());
        let (mut total_bytes, mut end_ms) = (0, None);
        let describe =
            |received_bytes| LongMessage { head: [8; 16], received_bytes, length: LENGTH };
        for now_ms in (0..400_000).step_by(100) {
            let (now, peer) =
                (start_time + Duration::from_millis(now_ms as u64), now_ms / 400 % 10);
            if now_ms % 400 == 0
                && end_ms.is_none()
                && downloads.admit_request(now, peer, &request, vec![8])
            {
                transfers.entry(peer).or_insert((now_ms + latency_ms, 0));
            }
            let active = transfers.iter_mut().filter(|(_, (start_ms, _))| *start_ms <= now_ms);
            let mut active = Vec::from_iter(active.map(|(&peer, (_, bytes))| (peer, bytes)));
            active.sort_by_key(|(peer, bytes)| get_rate(*peer, **bytes));
            let (mut capacity, count) = (link_rate / 10, active.len());
            for (index, (peer, bytes)) in active.into_iter().enumerate() {
                let share = (capacity / (count - index)).min(get_rate(peer, *bytes) / 10);
                let share = share.min(LENGTH - *bytes);
                (*bytes, capacity, total_bytes) =
                    (*bytes + share, capacity - share, total_bytes + share);
            }
            for (peer, _) in transfers.extract_if(.., |_, it| it.1 == LENGTH) {
                downloads.handle_completion(now, peer, describe(LENGTH));
                end_ms.get_or_insert(now_ms);
            }
            let started = transfers.iter().filter(|(_, it)| it.1 > 0);
            let messages = started.map(|(&peer, it)| (peer, describe(it.1))).collect();
            for peer in downloads.handle_progress(now, messages) {
                transfers.remove(&peer);
            }
        }
        assert!(downloads.is_empty());
        (end_ms.expect("no reply is complete") as f64 / 1000.0, total_bytes as f64 / LENGTH as f64)
    }

    #[test]
    fn reply_crosses_a_slow_link_once() {
        for megabits in [1, 2, 5, 10, 20, 25, 30, 50, 1000] {
            for latency_ms in [0, 100, 300] {
                let (_, copies) =
                    simulate_download(megabits * MEGABIT, latency_ms, |_, _| usize::MAX);
                assert!(copies <= 1.2, "{copies} copies at {megabits} Mbit/s and {latency_ms} ms");
            }
        }
    }

    #[test]
    fn replies_that_start_late_are_reduced_to_one() {
        let (_, copies) = simulate_download(5 * MEGABIT, 2000, |_, _| usize::MAX);
        assert!(copies <= 1.2, "{copies} copies");
    }

    #[test]
    fn slow_or_stalling_peers_delay_a_download_by_seconds() {
        let faults: [fn(usize) -> usize; 4] =
            [|_| 0, |_| 1000, |_| MEGABIT, |bytes| (LENGTH - 200_000).saturating_sub(bytes)];
        for (index, get_faulty_rate) in faults.into_iter().enumerate() {
            let get_rate = |peer, bytes| if peer < 3 { get_faulty_rate(bytes) } else { usize::MAX };
            let (seconds, _) = simulate_download(100 * MEGABIT, 100, get_rate);
            assert!(seconds < 8.0, "{seconds} s with fault {index}");
        }
    }
}
