//! The peers of a session, the lanes that they sit on, and one round of messages.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use curlew_crypto::{COMMITTEE_SIZE, Element, Seat, packing};

/// Private, authenticated links to the other parties.
pub trait Exchange {
    /// The identity of a party.
    type Peer: Copy + Ord;

    /// Sends the next round's `outgoing` messages and returns that round's messages from the
    /// `expected` peers. A peer whose message misses the round's deadline is left out.
    ///
    /// A party that waited for a deadline is late in the next round, so each round's deadline
    /// should be later than the previous one by more than a round takes.
    fn exchange(
        &mut self,
        outgoing: BTreeMap<Self::Peer, Vec<u8>>,
        expected: &BTreeSet<Self::Peer>,
    ) -> impl Future<Output = BTreeMap<Self::Peer, Bytes>>;
}

impl<E: Exchange> Exchange for &mut E {
    type Peer = E::Peer;

    fn exchange(
        &mut self,
        outgoing: BTreeMap<Self::Peer, Vec<u8>>,
        expected: &BTreeSet<Self::Peer>,
    ) -> impl Future<Output = BTreeMap<Self::Peer, Bytes>> {
        E::exchange(self, outgoing, expected)
    }
}

/// The first reason for which a lane has no result at this party. None of them proves who lied,
/// and a liar can make a lane abort at only some of its parties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    /// A peer's message was missing or malformed.
    #[error("a peer's message was missing or malformed")]
    SilentPeer,
    /// The shares of an opened value do not lie on one cubic.
    #[error("the shares of an opened value do not lie on one cubic")]
    InconsistentOpening,
    /// The seats received different values from one king.
    #[error("the seats received different values from one king")]
    InconsistentAnnouncement,
    /// A seat's part of a coin does not match its commitment.
    #[error("a seat's part of a coin does not match its commitment")]
    InvalidCoin,
    /// A product is wrong, or the shares of an input do not lie on one cubic.
    #[error("the multiplication check failed")]
    FailedCheck,
    /// A peer reported that it aborted the lane.
    #[error("seat {} aborted", u8::from(*.0))]
    PeerAborted(Seat),
    /// This party called [`Session::abort_lane`](crate::Session::abort_lane).
    #[error("this party aborted")]
    Requested,
}

/// A committee that the party cannot sit on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the committee of lane {lane} is not {COMMITTEE_SIZE} distinct peers including this party")]
pub struct CommitteeError {
    /// The index of the committee.
    pub lane: usize,
}

/// The routing and status of one lane.
#[derive(Clone, Copy)]
pub(crate) struct Lane {
    /// For each seat, an index into the mesh's peers.
    pub peer_indices: [usize; COMMITTEE_SIZE],
    pub own_seat_index: usize,
    pub abort: Option<Abort>,
}

impl Lane {
    pub fn record_abort(&mut self, reason: Abort) {
        self.abort.get_or_insert(reason);
    }
}

/// A vector of words for each peer, this party included.
pub(crate) type PeerWords = Vec<Vec<Element>>;

pub(crate) struct Mesh<E: Exchange> {
    exchange: E,
    own_peer: E::Peer,
    /// Ascending, and includes `own_peer`.
    peers: Vec<E::Peer>,
    /// The other peers whose messages have all been timely and well-formed.
    responsive_peers: BTreeSet<E::Peer>,
    /// The peers that failed in the first round in which any did.
    pub first_unresponsive_peers: Vec<E::Peer>,
    pub lanes: Vec<Lane>,
}

impl<E: Exchange> Mesh<E> {
    pub fn new(
        exchange: E,
        own_peer: E::Peer,
        committees: &[[E::Peer; COMMITTEE_SIZE]],
    ) -> Result<Self, CommitteeError> {
        let mut responsive_peers = BTreeSet::from([own_peer]);
        responsive_peers.extend(committees.as_flattened());
        let peers = Vec::from_iter(responsive_peers.iter().copied());
        responsive_peers.remove(&own_peer);
        let create_lane = |committee: &[E::Peer; COMMITTEE_SIZE]| {
            let own_seat_index = committee.iter().position(|&peer| peer == own_peer)?;
            let peer_indices = committee.map(|peer| peers.partition_point(|&other| other < peer));
            (1..COMMITTEE_SIZE)
                .all(|index| !peer_indices[..index].contains(&peer_indices[index]))
                .then_some(Lane { peer_indices, own_seat_index, abort: None })
        };
        let lanes = (committees.iter().enumerate())
            .map(|(lane, committee)| create_lane(committee).ok_or(CommitteeError { lane }))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            exchange,
            own_peer,
            peers,
            responsive_peers,
            first_unresponsive_peers: Vec::new(),
            lanes,
        })
    }

    /// Returns this mesh over `exchange`, with the aborts and the silent peers of the `others` too.
    pub fn join<Next: Exchange<Peer = E::Peer>>(
        mut self,
        others: impl Iterator<Item = Self>,
        exchange: Next,
    ) -> Mesh<Next> {
        for other in others {
            self.responsive_peers.retain(|peer| other.responsive_peers.contains(peer));
            for (lane, other) in self.lanes.iter_mut().zip(other.lanes) {
                lane.abort = lane.abort.or(other.abort);
            }
        }
        let Self { own_peer, peers, responsive_peers, first_unresponsive_peers, lanes, .. } = self;
        Mesh { exchange, own_peer, peers, responsive_peers, first_unresponsive_peers, lanes }
    }

    pub fn peer_count(&self) -> usize {
        self.peers.len()
    }

    pub fn get_silent_peers(&self) -> Vec<E::Peer> {
        let is_silent = |peer: &_| *peer != self.own_peer && !self.responsive_peers.contains(peer);
        self.peers.iter().copied().filter(is_silent).collect()
    }

    /// Runs one round, in which `incoming_counts[i]` words are expected from peer `i`. If they do
    /// not arrive, the peer's lanes abort and its words read as zeros in this and all later rounds.
    pub async fn exchange_words(
        &mut self,
        outgoing: PeerWords,
        incoming_counts: &[usize],
    ) -> PeerWords {
        let mut own_words = Vec::new();
        let mut messages = BTreeMap::new();
        for (&peer, words) in self.peers.iter().zip(outgoing) {
            if peer == self.own_peer {
                own_words = words;
                continue;
            }
            // A silent peer gets an empty message, so that it does not wait for a timeout.
            let message = messages.entry(peer).or_default();
            if self.responsive_peers.contains(&peer) {
                packing::pack(&words, message);
            }
        }
        let mut messages = self.exchange.exchange(messages, &self.responsive_peers).await;
        let mut incoming = Vec::with_capacity(self.peers.len());
        for (peer_index, (peer, &count)) in self.peers.iter().zip(incoming_counts).enumerate() {
            if *peer == self.own_peer {
                incoming.push(std::mem::take(&mut own_words));
                continue;
            }
            let mut words: Vec<Element> = bytemuck::zeroed_vec(count);
            if self.responsive_peers.contains(peer)
                && messages
                    .remove(peer)
                    .is_none_or(|bytes| packing::unpack(&bytes, &mut words).is_err())
            {
                words.fill(Element::ZERO);
                self.responsive_peers.remove(peer);
                (self.lanes.iter_mut().filter(|lane| lane.peer_indices.contains(&peer_index)))
                    .for_each(|lane| lane.record_abort(Abort::SilentPeer));
            }
            incoming.push(words);
        }
        if self.first_unresponsive_peers.is_empty() {
            self.first_unresponsive_peers = self.get_silent_peers();
        }
        incoming
    }

    /// [`Self::exchange_words`] for a mesh with one lane, with everything indexed by seat.
    pub async fn exchange_by_seat(
        &mut self,
        outgoing: [Vec<Element>; COMMITTEE_SIZE],
        incoming_counts: [usize; COMMITTEE_SIZE],
    ) -> [Vec<Element>; COMMITTEE_SIZE] {
        let peer_indices = self.lanes[0].peer_indices;
        let (mut words, mut counts) = (vec![Vec::new(); COMMITTEE_SIZE], [0; COMMITTEE_SIZE]);
        for ((peer, outgoing), count) in peer_indices.into_iter().zip(outgoing).zip(incoming_counts)
        {
            (words[peer], counts[peer]) = (outgoing, count);
        }
        let mut incoming = self.exchange_words(words, &counts).await;
        peer_indices.map(|peer| std::mem::take(&mut incoming[peer]))
    }
}

/// Splits the first `count` words off `words`.
#[inline]
pub(crate) fn take_words<'a>(words: &mut &'a [Element], count: usize) -> &'a [Element] {
    words.split_off(..count).expect("the lanes' word counts sum to the buffer's length")
}

/// Returns a read cursor for each peer's words.
pub(crate) fn create_cursors(words: &PeerWords) -> Vec<&[Element]> {
    words.iter().map(Vec::as_slice).collect()
}
