//! Sends requests and matches responses to them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use commonware_utils::sys_rng;
use curlew_timers::compute_backoff;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand_core::Rng as _;
use tokio::sync::oneshot;

use super::response_size::ResponseSize;
use super::{Node, PROBE_INTERVAL};
use crate::ConsensusError;
use crate::committee::ValidatorSet;
use crate::messages::{Envelope, Request, Response};
use crate::network::Receiver;
use crate::peer::PeerKey;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest wait for a response that may be arriving. A chunk of 1 MiB takes 9 s at 1 Mbit/s.
const LONG_RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer that stays connected without a frame for this long is sending a long one, since it answers every probe.
const MIN_LONG_FRAME_TIME: Duration = Duration::from_secs(1);
/// How long a request has before another one is sent as well.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// How long a peer stays preferred. A liar could otherwise keep a node behind by answering just before each hedge.
const PREFERENCE_DURATION: Duration = Duration::from_secs(2);
/// How often a request without any connected peer looks for one.
const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Client {
    next_id: AtomicU64,
    /// By peer and request id.
    pending: Mutex<HashMap<(PeerKey, u64), oneshot::Sender<Response>>>,
    /// The peer that last answered first, and when its preference ends.
    preferred_peer: Mutex<Option<(PeerKey, Instant)>>,
    response_size: Mutex<ResponseSize>,
}

impl Client {
    pub fn new() -> Self {
        Self {
            // A response to an earlier process of this node must not match a request.
            next_id: AtomicU64::new(sys_rng().next_u64()),
            pending: Mutex::default(),
            preferred_peer: Mutex::default(),
            response_size: Mutex::default(),
        }
    }
}

impl Node {
    /// Returns `None` if the peer does not answer in time.
    pub async fn send_request(&self, peer: PeerKey, body: Request) -> Option<Response> {
        let id = self.client.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        {
            let mut pending = self.client.pending.lock();
            pending.retain(|_, sender| !sender.is_closed());
            pending.insert((peer.clone(), id), sender);
        }
        let may_be_long = matches!(
            body,
            Request::Ancestors { .. }
                | Request::History { .. }
                | Request::SnapshotChunk { .. }
                | Request::Application(_)
        );
        self.senders.requests.send(&peer, &Envelope { id, body });
        if !may_be_long {
            return tokio::time::timeout(REQUEST_TIMEOUT, receiver).await.ok()?.ok();
        }
        wait_for_long_response(receiver, || self.is_sending_long_frame(&peer)).await
    }

    fn is_sending_long_frame(&self, peer: &PeerKey) -> bool {
        let frame_time = self.connections.activity.get_frame_time(peer);
        frame_time.is_some_and(|time| time.elapsed() >= MIN_LONG_FRAME_TIME)
    }

    /// Whether a single large block can take many seconds to reach this node.
    pub fn has_slow_link(&self) -> bool {
        self.client.response_size.lock().is_link_slow
    }

    /// Returns the most blocks to ask for in one request.
    pub fn get_block_request_limit(&self) -> u64 {
        self.client.response_size.lock().get_block_count()
    }

    /// Returns a number that grows while runs of blocks arrive from the peers.
    pub fn count_downloaded_runs(&self) -> u64 {
        self.client.response_size.lock().run_count
    }

    /// Sends a request whose response is not needed.
    pub fn send_notice(&self, peer: &PeerKey, body: Request) {
        let id = self.client.next_id.fetch_add(1, Ordering::Relaxed);
        self.senders.requests.send(peer, &Envelope { id, body });
    }

    /// Asks every other node of `committee` until it answers, and yields the answers.
    pub fn poll_peers(
        &self,
        committee: &ValidatorSet,
        request: Request,
    ) -> impl Stream<Item = (PeerKey, Response)> + Unpin {
        let poll_peer = |peer: PeerKey| {
            let request = request.clone();
            async move {
                // A request is dropped while the connection is down, so they overlap.
                let mut requests = FuturesUnordered::new();
                loop {
                    requests.push(self.send_request(peer.clone(), request.clone()));
                    tokio::select! {
                        Some(Some(response)) = requests.next() => return (peer, response),
                        () = tokio::time::sleep(HEDGE_DELAY) => {}
                    }
                }
            }
        };
        committee.iter_other_keys().cloned().map(poll_peer).collect::<FuturesUnordered<_>>()
    }

    /// Asks one peer after another, without end, until `validate` accepts a response.
    pub async fn fetch<T>(&self, request: Request, validate: impl Fn(Response) -> Option<T>) -> T {
        self.fetch_with_hedge_delay(request, HEDGE_DELAY, validate).await
    }

    /// Like [`Self::fetch`], and gives the first peer `hedge_delay` before it asks the next as well.
    /// The delay doubles with each unanswered request, since their responses share this node's link.
    pub async fn fetch_with_hedge_delay<T>(
        &self,
        request: Request,
        hedge_delay: Duration,
        validate: impl Fn(Response) -> Option<T>,
    ) -> T {
        let mut requests = FuturesUnordered::new();
        let (mut asked, mut is_first_pass) = (Vec::new(), true);
        let min_delay = self.client.response_size.lock().get_min_hedge_delay(Instant::now());
        let has_slow_link = self.has_slow_link();
        let min_delay = if has_slow_link { Some(REQUEST_TIMEOUT) } else { min_delay };
        let hedge_delay = hedge_delay.max(min_delay.unwrap_or_default()).min(REQUEST_TIMEOUT);
        loop {
            // The peers change with the epoch.
            let peers = self.connections.list_keys().into_iter().filter(|it| !asked.contains(it));
            let peers =
                peers.filter_map(|it| Some((self.connections.activity.get_frame_time(&it)?, it)));
            let preferred = self.client.preferred_peer.lock().clone();
            let Some(peer) = select_peer(peers, preferred, Instant::now(), sys_rng().next_u32())
            else {
                if asked.is_empty() {
                    tokio::time::sleep(CONNECTION_POLL_INTERVAL).await;
                }
                is_first_pass &= std::mem::take(&mut asked).is_empty();
                continue;
            };
            asked.push(peer.clone());
            let response = self.send_request(peer.clone(), request.clone());
            let (request_time, last_peer) = (Instant::now(), peer.clone());
            requests.push(async move { (peer, request_time, response.await) });
            let delay = compute_backoff(hedge_delay, REQUEST_TIMEOUT, requests.len() as u32 - 1);
            // A refusal leads straight to the next peer only in the first pass over them.
            let mut hedge = std::pin::pin!(tokio::time::sleep(delay));
            loop {
                tokio::select! {
                    Some((responder, request_time, response)) = requests.next() => {
                        let (now, record_bytes) = (Instant::now(), measure_records(&response));
                        if let Some(output) = response.and_then(&validate) {
                            let mut size = self.client.response_size.lock();
                            size.record_response(now, now - request_time, &record_bytes);
                            // The link is slow, or this peer is, and a longer hedge delay would hide that.
                            let is_fast = size.get_min_hedge_delay(now).is_none();
                            let mut preferred = self.client.preferred_peer.lock();
                            *preferred = is_fast.then(|| prefer_peer(preferred.take(), responder, request_time, now));
                            return output;
                        } else if is_first_pass {
                            break;
                        }
                    }
                    () = &mut hedge => {
                        // A second copy of a large block would only halve the rate of the first.
                        if !has_slow_link || requests.is_empty() || !self.is_sending_long_frame(&last_peer) {
                            break;
                        }
                        hedge.set(tokio::time::sleep(MIN_LONG_FRAME_TIME));
                    }
                }
            }
        }
    }
}

/// Returns the size of each block in `response`.
fn measure_records(response: &Option<Response>) -> Vec<usize> {
    match response {
        Some(Response::Records(records)) => {
            records.iter().map(|it| it.count_payload_bytes()).collect()
        }
        _ => Vec::new(),
    }
}

/// Waits for `receiver` until [`REQUEST_TIMEOUT`] after the peer last `is_sending_long_frame`.
async fn wait_for_long_response<T>(
    mut receiver: oneshot::Receiver<T>,
    is_sending_long_frame: impl Fn() -> bool,
) -> Option<T> {
    let start_time = tokio::time::Instant::now();
    let mut timeout = REQUEST_TIMEOUT;
    while start_time.elapsed() < timeout {
        if let Ok(result) = tokio::time::timeout(MIN_LONG_FRAME_TIME / 2, &mut receiver).await {
            return result.ok();
        } else if is_sending_long_frame() {
            timeout = (start_time.elapsed() + REQUEST_TIMEOUT).min(LONG_RESPONSE_TIMEOUT);
        }
    }
    None
}

/// Returns the preference after `responder` has answered a request from `request_time`. An answer does not extend
/// the `previous` one, under which it was asked.
fn prefer_peer(
    previous: Option<(PeerKey, Instant)>,
    responder: PeerKey,
    request_time: Instant,
    now: Instant,
) -> (PeerKey, Instant) {
    let previous =
        previous.filter(|(peer, end_time)| *peer == responder && request_time < *end_time);
    previous.unwrap_or((responder, now + PREFERENCE_DURATION))
}

/// Returns the `preferred` one of `peers` if it has answered the latest probe, and otherwise a `random` one that is
/// not among the third with the longest silence. Each of `peers` comes with the time of its last frame.
fn select_peer(
    peers: impl Iterator<Item = (Instant, PeerKey)>,
    preferred: Option<(PeerKey, Instant)>,
    now: Instant,
    random: u32,
) -> Option<PeerKey> {
    let mut peers = Vec::from_iter(peers);
    peers.sort_unstable_by_key(|(frame_time, _)| Reverse(*frame_time));
    let preferred = preferred.filter(|(_, end_time)| now < *end_time).map(|(peer, _)| peer);
    let preferred_index = peers.iter().position(|(frame_time, peer)| {
        preferred.as_ref() == Some(peer) && now < *frame_time + PROBE_INTERVAL + HEDGE_DELAY
    });
    let random_index = (random as usize).checked_rem(peers.len() - peers.len() / 3);
    Some(peers.swap_remove(preferred_index.or(random_index)?).1)
}

pub async fn receive_responses(
    node: Arc<Node>,
    mut receiver: Receiver<Envelope<Response>>,
) -> Result<(), ConsensusError> {
    loop {
        let (peer, Envelope { id, body }) = receiver.receive().await?;
        if let Some(sender) = node.client.pending.lock().remove(&(peer, id)) {
            // The requester may have timed out.
            let _ = sender.send(body);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::create_test_configs;
    use crate::peer::list_peer_keys;

    #[tokio::test(start_paused = true)]
    async fn response_that_is_arriving_has_a_longer_timeout() {
        for (delay_seconds, is_arriving, expected) in
            [(2, false, Some(())), (9, false, None), (9, true, Some(())), (31, true, None)]
        {
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(delay_seconds)).await;
                sender.send(())
            });
            assert_eq!(wait_for_long_response(receiver, || is_arriving).await, expected);
        }
    }

    #[test]
    fn silent_peer_is_asked_last_even_if_it_is_preferred() {
        let (keys, start) = (list_peer_keys(&create_test_configs(0..3)[0].peers), Instant::now());
        let get_time = |offset_ms| start + Duration::from_millis(offset_ms);
        for (preferred, random, expected) in [
            (None, 0, 1),
            (None, 1, 2),
            (None, 2, 1),
            (Some((0, 2000)), 0, 1),
            (Some((2, 2000)), 0, 2),
            (Some((2, 1000)), 0, 1),
        ] {
            let peers = [0, 990, 900].map(get_time).into_iter().zip(keys.clone());
            let preferred = preferred
                .map(|(index, end_ms): (usize, _)| (keys[index].clone(), get_time(end_ms)));
            let selected = select_peer(peers, preferred, get_time(1000), random);
            assert_eq!(selected, Some(keys[expected].clone()));
        }
    }

    #[test]
    fn peer_cannot_extend_its_preference_by_answering() {
        let (peer, start) =
            (list_peer_keys(&create_test_configs(0..1)[0].peers).remove(0), Instant::now());
        let get_time = |offset_ms| start + Duration::from_millis(offset_ms);
        let mut preferred = None;
        for (request_ms, expected_ms) in [(0, 2400), (400, 2400), (2300, 2400), (2700, 5100)] {
            let (request_time, now) = (get_time(request_ms), get_time(request_ms + 400));
            preferred = Some(prefer_peer(preferred, peer.clone(), request_time, now));
            assert_eq!(preferred, Some((peer.clone(), get_time(expected_ms))));
        }
    }
}
