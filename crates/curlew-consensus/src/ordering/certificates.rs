//! Sends Simplex's certificates only to the peers that may lack them.
//!
//! Simplex broadcasts each notarization and finalization, although every voter assembles both from the
//! votes. Here a certificate is held, and then sent to the peers whose votes do not show that they are past it.
//! See journal/ledger-cost.md. A peer that connects gets the certificates that lead to the current view at once.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Attributable;
use commonware_cryptography::certificate::Verifier as _;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _};
use commonware_runtime::IoBufs;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Activity;
use crate::committee::ValidatorSet;
use crate::messages::Certificate;
use crate::network::EpochSender;
use crate::node::Node;
use crate::peer::PeerKey;

/// How long a certificate is held, beyond a round trip. A peer syncs up to twice before it votes to finalize.
const HOLD_DURATION: Duration = Duration::from_millis(50);
/// Further certificates are sent at once.
const MAX_HELD_COUNT: usize = 16;

struct HeldCertificate {
    due_at: Instant,
    view: u64,
    /// `None` once a finalization of the view has been sent to every peer.
    encoding: Option<Bytes>,
}

/// The held certificates of one epoch, without I/O.
#[derive(Default)]
struct CertificateQueue {
    held: VecDeque<HeldCertificate>,
    /// The latest view of a held certificate, and whether that is a finalization.
    latest: (u64, bool),
    /// By node index, the latest view whose notarization the node's votes rest on.
    notarized_views: HashMap<usize, u64>,
}

impl CertificateQueue {
    fn record_notarized_view(&mut self, node_index: usize, view: u64) {
        let latest = self.notarized_views.entry(node_index).or_default();
        *latest = view.max(*latest);
    }

    /// Holds `certificate`, or returns false if it must be sent at once. That includes one that Simplex
    /// repeats because a view does not end.
    fn hold_certificate(&mut self, certificate: HeldCertificate, is_finalization: bool) -> bool {
        let (key, is_full) =
            ((certificate.view, is_finalization), self.held.len() == MAX_HELD_COUNT);
        match self.held.iter_mut().find(|held| held.view == certificate.view) {
            Some(held) if is_finalization => held.encoding = certificate.encoding,
            _ if key <= self.latest || is_full => return false,
            _ => self.held.push_back(certificate),
        }
        self.latest = self.latest.max(key);
        true
    }

    fn get_due_time(&self) -> Option<Instant> {
        Some(self.held.front()?.due_at)
    }

    /// Removes the certificates that are due at `now`, or all for `None`. Returns each with the indices of
    /// the nodes that do not need it.
    fn take_certificates(&mut self, now: Option<Instant>) -> Vec<(Bytes, Vec<usize>)> {
        let is_due = |held: &mut HeldCertificate| now.is_none_or(|now| held.due_at <= now);
        let due = std::iter::from_fn(|| self.held.pop_front_if(is_due));
        let add_current_nodes = |HeldCertificate { view, encoding, .. }| {
            let current = self.notarized_views.iter().filter(|(_, latest)| **latest >= view);
            Some((encoding?, current.map(|(&node_index, _)| node_index).collect()))
        };
        due.filter_map(add_current_nodes).collect()
    }
}

/// The latest finalization, and the latest certificates of the views after it.
struct RecentCertificates<C> {
    finalization: Option<(u64, C)>,
    /// By view, and whether the certificate is a nullification.
    later: BTreeMap<(u64, bool), C>,
}

impl<C> RecentCertificates<C> {
    fn get_finalized_view(&self) -> u64 {
        self.finalization.as_ref().map_or(0, |(view, _)| *view)
    }

    fn add_finalization(&mut self, view: u64, certificate: C) {
        if view > self.get_finalized_view() {
            self.finalization = Some((view, certificate));
            self.later.retain(|&(other_view, _), _| other_view > view);
        }
    }

    fn add_certificate(&mut self, view: u64, is_nullification: bool, certificate: C) {
        if view > self.get_finalized_view() {
            self.later.insert((view, is_nullification), certificate);
        }
        if self.later.len() > MAX_HELD_COUNT {
            self.later.pop_first();
        }
    }

    fn iter(&self) -> impl Iterator<Item = &C> {
        self.finalization.iter().map(|(_, certificate)| certificate).chain(self.later.values())
    }
}

struct Shared {
    node: Arc<Node>,
    committee: Arc<ValidatorSet>,
    sender: EpochSender,
    queue: Mutex<CertificateQueue>,
    insertions: Notify,
    recent: Mutex<RecentCertificates<Certificate>>,
}

/// Simplex's sender of certificates in one epoch.
#[derive(Clone)]
pub struct CertificateSender(Arc<Shared>);

impl CertificateSender {
    pub fn new(node: Arc<Node>, committee: Arc<ValidatorSet>, sender: EpochSender) -> Self {
        let (queue, insertions) = Default::default();
        let recent = Mutex::new(RecentCertificates { finalization: None, later: BTreeMap::new() });
        Self(Arc::new(Shared { node, committee, sender, queue, insertions, recent }))
    }

    /// Records a certificate, or the progress that a vote shows. A false vote only keeps certificates from its sender.
    pub fn handle_activity(&self, activity: &Activity) {
        let (recent, view) = (&self.0.recent, activity.view().get());
        let (signer, view) = match activity {
            Activity::Notarization(it) => {
                return recent.lock().add_certificate(
                    view,
                    false,
                    Certificate::Notarization(it.clone()),
                );
            }
            Activity::Nullification(it) => {
                return recent.lock().add_certificate(
                    view,
                    true,
                    Certificate::Nullification(it.clone()),
                );
            }
            Activity::Finalization(it) => {
                return recent.lock().add_finalization(view, Certificate::Finalization(it.clone()));
            }
            Activity::Notarize(vote) => (vote.signer(), vote.proposal.parent),
            Activity::Finalize(vote) => (vote.signer(), vote.view()),
            // The voter's timeout may be due to a held certificate.
            Activity::Nullify(_) => return self.release_certificates(None),
            _ => return,
        };
        if let Some(node_index) = self.0.committee.find_participant_index(signer.into()) {
            self.0.queue.lock().record_notarized_view(node_index, view.get());
        }
    }

    /// Sends the held certificates when they are due, without end.
    pub async fn send_due_certificates(&self) {
        let Shared { queue, insertions, .. } = &*self.0;
        loop {
            let Some(due_at) = queue.lock().get_due_time() else {
                insertions.notified().await;
                continue;
            };
            tokio::time::sleep_until(due_at.into()).await;
            self.release_certificates(Some(Instant::now()));
        }
    }

    /// Sends each peer that connects the recent certificates, without end. Simplex repeats one only after
    /// two timeouts, and the ledger may need that peer's vote.
    pub async fn update_new_peers(&self) {
        let mut connections = self.0.node.connections.activity.subscribe_to_connections();
        loop {
            let Ok(peer) = connections.recv().await else { continue };
            let encodings = Vec::from_iter(self.0.recent.lock().iter().map(Encode::encode));
            encodings.into_iter().for_each(|encoding| self.transmit(vec![peer.clone()], encoding));
        }
    }

    fn release_certificates(&self, now: Option<Instant>) {
        let Shared { node, committee, queue, .. } = &*self.0;
        let certificates = queue.lock().take_certificates(now);
        for (encoding, current) in certificates {
            let mut peers = node.connections.list_keys();
            peers.retain(|peer| current.iter().all(|&index| committee.keys[index] != *peer));
            self.transmit(peers, encoding);
        }
    }

    fn send_certificate(&self, peers: Vec<PeerKey>, encoding: Bytes) {
        let Shared { node, committee, queue, insertions, .. } = &*self.0;
        let config = committee.scheme.certificate_codec_config();
        let (view, is_finalization) = match Certificate::decode_cfg(encoding.clone(), &config) {
            Ok(Certificate::Notarization(it)) => (it.view().get(), false),
            Ok(Certificate::Finalization(it)) => (it.view().get(), true),
            _ => return self.transmit(peers, encoding),
        };
        // No vote shows that a peer has the finalization, so the leader sends it to all.
        let is_broadcast =
            is_finalization && committee.own_index == Some(committee.get_leader_index(view));
        let due_at = Instant::now() + HOLD_DURATION + node.scheduler.lock().pacer.round_trip;
        let held =
            HeldCertificate { due_at, view, encoding: (!is_broadcast).then(|| encoding.clone()) };
        if !queue.lock().hold_certificate(held, is_finalization) || is_broadcast {
            self.transmit(peers, encoding);
        }
        insertions.notify_one();
    }

    fn transmit(&self, peers: Vec<PeerKey>, encoding: Bytes) {
        if !peers.is_empty() {
            self.0.node.metrics.sent_certificates.inc_by(peers.len() as u64);
            self.0.sender.clone().send(Recipients::Some(peers), encoding, true);
        }
    }
}

impl LimitedSender for CertificateSender {
    type PublicKey = PeerKey;
    type Checked<'a> = CertificateBroadcast<'a>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let peers = match recipients {
            Recipients::All => self.0.node.connections.list_keys(),
            Recipients::Some(peers) => peers,
            Recipients::One(peer) => vec![peer],
        };
        Ok(CertificateBroadcast { sender: self, peers })
    }
}

pub struct CertificateBroadcast<'a> {
    sender: &'a CertificateSender,
    peers: Vec<PeerKey>,
}

impl CheckedSender for CertificateBroadcast<'_> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.peers.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        self.sender.send_certificate(self.peers, message.into().coalesce().into());
        Unreliable::new(Feedback::Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold_certificate(queue: &mut CertificateQueue, view: u64, is_finalization: bool) -> bool {
        let encoding = Some(vec![view as u8, is_finalization.into()].into());
        let certificate =
            HeldCertificate { due_at: Instant::now() + HOLD_DURATION, view, encoding };
        queue.hold_certificate(certificate, is_finalization)
    }

    #[test]
    fn finalization_replaces_the_notarization_and_skips_the_nodes_that_are_past_it() {
        let (mut queue, start) = (CertificateQueue::default(), Instant::now());
        for (view, is_finalization) in [(5, false), (6, false), (5, true)] {
            assert!(hold_certificate(&mut queue, view, is_finalization));
        }
        for (node_index, view) in [(0, 4), (1, 5), (1, 3)] {
            queue.record_notarized_view(node_index, view);
        }
        assert_eq!(queue.take_certificates(Some(start)), []);
        let expected = [(vec![5, 1].into(), vec![1]), (vec![6, 0].into(), vec![])];
        assert_eq!(queue.take_certificates(Some(Instant::now() + HOLD_DURATION)), expected);
        assert_eq!(queue.get_due_time(), None);
    }

    #[test]
    fn new_peer_gets_the_latest_finalization_and_a_bounded_number_of_later_certificates() {
        let mut recent = RecentCertificates { finalization: None, later: BTreeMap::new() };
        [4, 5, 6].into_iter().for_each(|view| recent.add_certificate(view, false, view));
        [5, 3].into_iter().for_each(|view| recent.add_finalization(view, 100 + view));
        [5, 6, 7].into_iter().for_each(|view| recent.add_certificate(view, true, 200 + view));
        assert_eq!(Vec::from_iter(recent.iter().copied()), [105, 6, 206, 207]);
        (8..50).for_each(|view| recent.add_certificate(view, true, view));
        assert!(recent.iter().copied().eq([105].into_iter().chain(34..50)));
    }

    #[test]
    fn repeated_certificate_and_full_queue_send_at_once() {
        let mut queue = CertificateQueue::default();
        for is_finalization in [false, true] {
            assert!(hold_certificate(&mut queue, 1, is_finalization));
            assert_eq!(queue.take_certificates(None).len(), 1);
            assert!(!hold_certificate(&mut queue, 1, is_finalization));
        }
        let held_views = (2..100).filter(|&view| hold_certificate(&mut queue, view, false));
        assert_eq!(held_views.count(), MAX_HELD_COUNT);
    }
}
