//! Exchanges signature shares for each executed block and recovers the ledger's signature.
//!
//! A node signs only after the block is final. The f + 1 shares of a signature include an honest
//! node's, so nobody knows a beacon while its block can still change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_beacon::{
    BeaconShare, BeaconSignature, BeaconVerifier, DividedShare, ShareCombiner, SharePoint,
    ShareSigner, compute_signed_message, get_fault_tolerance, interpolate_signature,
};
use curlew_crypto::Digest;
use futures::FutureExt;
use tokio::time::Instant;

use super::agreement::Announcements;
use super::membership::Membership;
use crate::handover::{EpochStart, HANDOVER_HEIGHT, Handover};
use crate::messages::{Request, Response, SignatureShare, Statement, Subject};
use crate::network::Receiver;
use crate::node::{BeaconSetup, Node};
use crate::peer::PeerKey;
use crate::{ConsensusError, Dispute, SigningRule};

/// Shares for heights further ahead are dropped.
const MAX_HEIGHTS_AHEAD: u64 = 64;
/// Without a signature after this long, the node repeats its share and asks peers.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a node with f + 1 shares waits for 2f + 1, which need no pairing.
const SHARE_WAIT: Duration = Duration::from_millis(3);
/// After so many consecutive waits have failed, the node waits only at one height in
/// [`UNAWAITED_HEIGHT_COUNT`].
const MAX_FAILED_WAIT_COUNT: u32 = 3;
const UNAWAITED_HEIGHT_COUNT: u64 = 16;

/// The signing of one epoch.
pub struct Certifier {
    node: Arc<Node>,
    pub setup: BeaconSetup,
    pub membership: Membership,
    /// The rule of the last executed block, and of the handover after it.
    pub signing_rule: SigningRule,
    verifier: BeaconVerifier,
    announcements: BTreeMap<Subject, Announcements>,
    /// Unverified shares by subject and sender. An invalid one leaves `None`, so that each sender
    /// causes at most one failed recovery for a subject.
    shares: BTreeMap<Subject, BTreeMap<usize, Option<DividedShare>>>,
    /// Senders whose latest checked share was invalid. Theirs are checked before they are used.
    suspects: BTreeSet<usize>,
    /// Unverified complete signatures from a peer that is ahead.
    fetched: BTreeMap<u64, BeaconSignature>,
    /// The first height at which this node waits for 2f + 1 shares again.
    awaited_height: u64,
    failed_wait_count: u32,
}

impl Certifier {
    pub fn new(node: Arc<Node>, setup: BeaconSetup, membership: Membership) -> Self {
        let verifier = BeaconVerifier::new(node.config.network_id, &setup.certificate.key)
            .expect("a key with an honest dealer is not the identity");
        let (announcements, shares, suspects, fetched) = Default::default();
        let signing_rule = SigningRule::Never;
        Self {
            node,
            setup,
            membership,
            signing_rule,
            verifier,
            announcements,
            shares,
            suspects,
            fetched,
            awaited_height: 0,
            failed_wait_count: 0,
        }
    }

    /// Returns the verified signature over `result_digest` at the application height `height`.
    pub async fn certify(
        &mut self,
        receiver: &mut Receiver<SignatureShare>,
        height: u64,
        result_digest: Digest,
        is_catching_up: bool,
        publish_share: impl FnOnce(BeaconShare<DividedShare>),
    ) -> Result<BeaconSignature, ConsensusError> {
        let (node, verifier) = (self.node.clone(), self.verifier.clone());
        let is_valid = |signature: &BeaconSignature| {
            verifier.verify(height, &result_digest, signature).is_ok()
        };
        if let Some(signature) = self.fetched.remove(&height).filter(is_valid) {
            return Ok(signature);
        }
        let request = Request::Signatures { height: self.setup.height_offset + height };
        let fetch = async {
            if !is_catching_up {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            let validate = |response| match response {
                Response::Signatures(list) if list.first().is_some_and(is_valid) => Some(list),
                _ => None,
            };
            node.fetch(request, validate).await
        };
        let subject = Subject { height, is_handover: false };
        tokio::select! {
            biased;
            signature = self.exchange_shares(receiver, subject, result_digest, publish_share) => signature,
            signatures = fetch => {
                self.fetched = (height..).zip(signatures).collect();
                Ok(self.fetched.remove(&height).expect("the first signature is valid"))
            }
        }
    }

    /// Ends this epoch. Returns once this node holds the handover to `start` or a later one.
    pub async fn hand_over(
        &mut self,
        receiver: &mut Receiver<SignatureShare>,
        start: EpochStart,
    ) -> Result<(), ConsensusError> {
        let node = self.node.clone();
        // Nobody may be left to certify this epoch's blocks again after a power loss.
        node.archive.sync_all()?;
        let height = start.parent_height - self.setup.height_offset;
        let subject = Subject { height, is_handover: true };
        let signature = tokio::select! {
            biased;
            () = node.wait_for_epoch(start.epoch) => return Ok(()),
            signature = self.exchange_shares(receiver, subject, start.compute_digest(), drop) => signature?,
        };
        let key_certificate = self.setup.certificate.clone();
        Ok(node.adopt_handover(Handover { start, signature, key_certificate })?)
    }

    /// Repeats this node's share until the received ones give the signature. Cancel safe.
    async fn exchange_shares(
        &mut self,
        receiver: &mut Receiver<SignatureShare>,
        subject: Subject,
        digest: Digest,
        publish_share: impl FnOnce(BeaconShare<DividedShare>),
    ) -> Result<BeaconSignature, ConsensusError> {
        self.shares = self.shares.split_off(&subject);
        self.announcements = self.announcements.split_off(&subject);
        let (node, verifier, epoch) =
            (self.node.clone(), self.verifier.clone(), self.membership.epoch);
        let height = if subject.is_handover { HANDOVER_HEIGHT } else { subject.height };
        let is_valid =
            |signature: &BeaconSignature| verifier.verify(height, &digest, signature).is_ok();
        let message = compute_signed_message(&node.config.network_id, height, &digest);
        if self.signing_rule != SigningRule::AtOnce
            && let Some(signature) =
                self.wait_for_agreement(receiver, subject, digest, &message, is_valid).await?
        {
            return Ok(signature);
        }
        let (own_index, own_share) = self.membership.key.sign_divided(&message).unzip();
        self.shares.entry(subject).or_default().extend(own_index.map(|index| (index, own_share)));
        #[cfg(feature = "byzantine")]
        let own_share = crate::byzantine::alter_share(&node, own_share);
        let broadcast_share = || {
            if let Some(share) = own_share {
                let statement = Statement::Share(share);
                node.senders.shares.broadcast(&SignatureShare { epoch, subject, statement });
            }
        };
        broadcast_share();
        if let Some((index, point)) = own_index.zip(own_share) {
            let signer = ShareSigner { epoch, node_count: self.membership.peer_keys.len(), index };
            publish_share(BeaconShare { height, signer, point });
        }

        let mut retry = std::pin::pin!(tokio::time::sleep(RETRY_INTERVAL));
        let mut wait_deadline = None;
        loop {
            let queued = std::iter::from_fn(|| receiver.receive().now_or_never());
            for received in queued.take(self.membership.peer_keys.len()) {
                self.add_share(subject, received?);
            }
            let signature =
                own_index.and_then(|index| self.combine_without_pairing(subject, index));
            if signature.is_some() {
                (self.awaited_height, self.failed_wait_count) = (0, 0);
            }
            let is_waiting = own_index.is_some() && self.is_share_wait_useful(subject);
            if is_waiting {
                wait_deadline.get_or_insert_with(|| Instant::now() + SHARE_WAIT);
            }
            let recover =
                || (!is_waiting).then(|| self.recover_signature(subject, &message, is_valid))?;
            if let Some(signature) = signature.or_else(recover) {
                return Ok(signature);
            }
            let wait = async { tokio::time::sleep_until(wait_deadline?).map(Some).await };
            tokio::select! {
                biased;
                () = &mut retry => {
                    self.announce_digest(subject, digest);
                    self.report_dispute(subject, digest, own_share.is_some());
                    broadcast_share();
                    retry.set(tokio::time::sleep(RETRY_INTERVAL));
                }
                received = receiver.receive() => self.add_share(subject, received?),
                Some(()) = wait, if is_waiting => {
                    self.failed_wait_count = MAX_FAILED_WAIT_COUNT.min(self.failed_wait_count + 1);
                    let is_futile = self.failed_wait_count == MAX_FAILED_WAIT_COUNT;
                    self.awaited_height = subject.height + if is_futile { UNAWAITED_HEIGHT_COUNT } else { 1 };
                }
            }
        }
    }

    /// Whether the shares of `subject` suffice for a pairing, and further ones are likely to save it.
    fn is_share_wait_useful(&self, subject: Subject) -> bool {
        let senders = self.shares.get(&subject).into_iter().flat_map(BTreeMap::keys);
        let share_count = senders.filter(|index| !self.suspects.contains(index)).count();
        let fault_tolerance = get_fault_tolerance(self.membership.peer_keys.len());
        subject.height >= self.awaited_height
            && (fault_tolerance + 1..=2 * fault_tolerance).contains(&share_count)
    }

    /// Returns `None` once this node may sign `digest`, or the signature if the others complete it first.
    async fn wait_for_agreement(
        &mut self,
        receiver: &mut Receiver<SignatureShare>,
        subject: Subject,
        digest: Digest,
        message: &Digest,
        is_valid: impl Fn(&BeaconSignature) -> bool,
    ) -> Result<Option<BeaconSignature>, ConsensusError> {
        let node_count = self.membership.peer_keys.len();
        let mut retry = std::pin::pin!(tokio::time::sleep(RETRY_INTERVAL));
        self.announce_digest(subject, digest);
        loop {
            let queued = std::iter::from_fn(|| receiver.receive().now_or_never());
            for received in queued.take(2 * node_count) {
                self.add_share(subject, received?);
            }
            let announcements = self.announcements.entry(subject).or_default();
            if announcements.allows_signing(self.signing_rule, node_count, digest) {
                return Ok(None);
            }
            if let Some(signature) = self.recover_signature(subject, message, &is_valid) {
                return Ok(Some(signature));
            }
            tokio::select! {
                biased;
                () = &mut retry => {
                    self.announce_digest(subject, digest);
                    self.record_shares_as_announcements(subject, digest, message);
                    self.report_dispute(subject, digest, false);
                    retry.set(tokio::time::sleep(RETRY_INTERVAL));
                }
                received = receiver.receive() => self.add_share(subject, received?),
            }
        }
    }

    /// A node that signs at once announces nothing, but a valid share shows that it has `digest`.
    fn record_shares_as_announcements(
        &mut self,
        subject: Subject,
        digest: Digest,
        message: &Digest,
    ) {
        let (announcements, key) =
            (self.announcements.entry(subject).or_default(), &self.membership.key);
        for (&index, share) in self.shares.get(&subject).into_iter().flatten() {
            if share
                .is_some_and(|it| key.verify_share(index, message, &it.undivide(key.node_count)))
            {
                announcements.record(index, digest);
            }
        }
    }

    fn announce_digest(&mut self, subject: Subject, digest: Digest) {
        let own_identity = self.node.config.keystore.public_key();
        if self.signing_rule == SigningRule::AfterQuorum
            && let Some(own_index) =
                self.membership.get_peers().iter().position(|peer| peer.identity == own_identity)
        {
            self.announcements.entry(subject).or_default().record(own_index, digest);
            let (epoch, statement) = (self.membership.epoch, Statement::Announcement(digest));
            self.node.senders.shares.broadcast(&SignatureShare { epoch, subject, statement });
        }
    }

    /// Publishes and logs which peers announce another result than `digest`.
    fn report_dispute(&self, subject: Subject, digest: Digest, is_signed: bool) {
        let is_relevant = self.signing_rule == SigningRule::AfterQuorum;
        let Some(announcements) = self.announcements.get(&subject).filter(|_| is_relevant) else {
            return;
        };
        let (peers, height) = (self.membership.get_peers(), subject.height);
        let dissenter_ids = announcements.list_dissenters(digest).map(|index| peers[index].id);
        let dispute = Dispute {
            height: height + u64::from(subject.is_handover),
            digest,
            is_signed,
            is_outvoted: announcements.is_outvoted(peers.len(), digest),
            dissenter_ids: dissenter_ids.collect(),
        };
        let dispute = Some(dispute).filter(|it| !it.dissenter_ids.is_empty());
        let previous = std::mem::replace(&mut *self.node.dispute.lock(), dispute.clone());
        if let Some(dispute) = dispute.filter(|it| Some(it) != previous.as_ref()) {
            tracing::warn!(
                height,
                peer_ids = ?dispute.dissenter_ids,
                is_signed,
                "peers announce another result than this node's"
            );
        }
    }

    fn add_share(&mut self, current: Subject, (peer, received): (PeerKey, SignatureShare)) {
        let SignatureShare { epoch, subject, statement } = received;
        if epoch == self.membership.epoch
            && (current.height..current.height + MAX_HEIGHTS_AHEAD).contains(&subject.height)
            && let Some(sender) = self.membership.peer_keys.iter().position(|key| *key == peer)
        {
            match statement {
                Statement::Share(share) => {
                    self.shares.entry(subject).or_default().entry(sender).or_insert(Some(share));
                }
                Statement::Announcement(digest) => {
                    self.announcements.entry(subject).or_default().record(sender, digest);
                }
            }
        }
    }

    /// Succeeds if this node's share and 2f others lie on one polynomial. Its own share shows that the
    /// others signed this node's result. A node that is later than most has them all at once.
    fn combine_without_pairing(
        &self,
        subject: Subject,
        own_index: usize,
    ) -> Option<BeaconSignature> {
        let (shares, node_count) = (self.shares.get(&subject)?, self.membership.peer_keys.len());
        let others =
            shares.keys().filter(|&index| *index != own_index && !self.suspects.contains(index));
        let indices = Vec::from_iter([&own_index].into_iter().chain(others));
        let selected = indices.get(..=2 * get_fault_tolerance(node_count))?.iter();
        let points =
            selected.map(|&&index| Some((index, SharePoint::from_divided(&shares[&index]?)?)));
        ShareCombiner::default().combine_divided_shares(node_count, &points.collect::<Option<_>>()?)
    }

    /// Interpolates first and verifies once. Shares are verified singly only after a failure.
    fn recover_signature(
        &mut self,
        subject: Subject,
        message: &Digest,
        is_valid: impl Fn(&BeaconSignature) -> bool,
    ) -> Option<BeaconSignature> {
        let (shares, key) = (self.shares.get_mut(&subject)?, &self.membership.key);
        loop {
            let mut selected: Vec<_> = shares.iter().filter_map(|(&i, &s)| Some((i, s?))).collect();
            selected.sort_by_key(|(index, _)| self.suspects.contains(index));
            let selected = selected.get(..key.get_threshold())?.iter();
            let selected = &Vec::from_iter(selected.map(|(i, s)| (*i, s.undivide(key.node_count))));
            let is_bad = |&&(index, share): &&(usize, BeaconSignature)| {
                !key.verify_share(index, message, &share)
            };
            let mut bad_share =
                selected.iter().filter(|(i, _)| self.suspects.contains(i)).find(is_bad);
            if bad_share.is_none() {
                if let Some(signature) = interpolate_signature(selected).filter(&is_valid) {
                    self.suspects.retain(|suspect| selected.iter().all(|(i, _)| i != suspect));
                    return Some(signature);
                }
                bad_share = selected.iter().find(is_bad);
            }
            let &(peer_index, _) = bad_share.expect("valid shares give a valid signature");
            shares.insert(peer_index, None);
            self.node.metrics.invalid_shares.inc();
            if self.suspects.insert(peer_index) {
                tracing::warn!(
                    peer_id = self.membership.get_peers()[peer_index].id,
                    height = subject.height,
                    "a signature share does not match this node's result"
                );
            }
        }
    }
}
