//! Keeps a node whose disk may be old or empty from contradicting its earlier votes.
//!
//! A node cannot tell by itself that its disk is old, so every start asks the peers. To vote in view
//! `v`, the node must have seen a quorum's votes in `v - 1`. The views that enough peers report
//! therefore bound every view in which it has voted, and once that bound is finalized it may vote
//! whatever its disk holds. While the ledger needs its vote to get there, it relies on its journal,
//! unless a peer shows it a vote of its own that the journal lacks. Each epoch has its own guard.

use std::cmp::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::Verifier as _;
use commonware_p2p::Receiver;
use commonware_parallel::Sequential;
use commonware_utils::sys_rng;
use futures::StreamExt;

use super::vote_journal::VoteJournal;
use super::{Activity, progress};
use crate::ConsensusError;
use crate::chain::Tip;
use crate::committee::ValidatorSet;
use crate::messages::{Certificate, Request, Response, Vote};
use crate::node::Node;
use crate::peer::PeerKey;

/// How long a node whose journal is behind waits for a finalization before it relies on the journal.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while fewer peers than a quorum have answered, so that the ledger probably needs this node.
const MISSING_QUORUM_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The decision, without I/O.
struct Guard {
    quorum: usize,
    required_report_count: usize,
    /// In ascending order.
    reported_views: Vec<u64>,
    journal_view: u64,
    is_journal_stale: bool,
}

impl Guard {
    fn new(fault_tolerance: usize, quorum: usize, journal_view: u64) -> Self {
        Self {
            quorum,
            // 2f + 1 peers share an honest node with any quorum. No more than a quorum can be
            // required to be up; the 2f peers that this may leave suffice if this node is a fault.
            required_report_count: (2 * fault_tolerance + 1).min(quorum - 1),
            reported_views: Vec::new(),
            journal_view,
            is_journal_stale: false,
        }
    }

    fn handle_report(&mut self, view: u64) {
        self.reported_views.push(view);
        self.reported_views.sort_unstable();
    }

    /// Whether the ledger needs this node's vote, after `duration` without a finalization or a report short of a quorum.
    fn is_stalled(&self, duration: Duration) -> bool {
        let has_quorum = self.reported_views.len() >= self.quorum;
        duration >= if has_quorum { STALL_TIMEOUT } else { MISSING_QUORUM_TIMEOUT }
    }

    fn is_safe(&self, finalized_view: u64, is_stalled: bool) -> bool {
        // Any sufficient subset gives a bound, and the lowest reports leave out inflated ones.
        let Some(reports) = self.reported_views.get(..self.required_report_count) else {
            return false;
        };
        let is_past_every_vote = reports.last().is_some_and(|&view| finalized_view > view);
        let is_journal_current = self.journal_view >= finalized_view;
        is_past_every_vote || (!self.is_journal_stale && (is_journal_current || is_stalled))
    }
}

/// Follows the certificates that peers broadcast until this node can vote, which a node outside
/// `committee` never can.
pub async fn wait_until_safe(
    node: &Node,
    committee: &ValidatorSet,
    journal: &VoteJournal,
    certificates: &mut impl Receiver<PublicKey = PeerKey>,
) -> Result<(), ConsensusError> {
    let mut guard =
        Guard::new(committee.fault_tolerance(), committee.quorum(), journal.highest_view);
    let mut statuses = node.poll_peers(committee, Request::Status);
    let mut progress_at = (0, Instant::now());
    loop {
        let Tip { epoch, view: finalized_view, .. } = *node.chain.tip.borrow();
        if finalized_view != progress_at.0 {
            progress_at = (finalized_view, Instant::now());
        }
        if committee.own_index.is_some()
            && epoch == committee.epoch
            && !node.lacks_history()
            && guard.is_safe(finalized_view, guard.is_stalled(progress_at.1.elapsed()))
        {
            return Ok(());
        }
        tokio::select! {
            Some((_, response)) = statuses.next() => {
                let Response::Status(status) = response else { continue };
                match status.epoch.cmp(&committee.epoch) {
                    Ordering::Less => guard.handle_report(0),
                    Ordering::Equal => guard.handle_report(status.view),
                    // The peer no longer knows its views in this epoch. Its handover ends the wait.
                    Ordering::Greater => continue,
                }
                if guard.reported_views.len() < guard.quorum {
                    progress_at.1 = Instant::now();
                }
                status.finalization.into_iter().for_each(|encoding| apply_certificate(node, committee, encoding));
                if !guard.is_journal_stale
                    && let Some(view) = status.requester_vote.and_then(|v| find_lost_vote(committee, journal, v))
                {
                    tracing::warn!(view, "the disk lacks a vote of this node; waiting for later views");
                    guard.is_journal_stale = true;
                }
            }
            message = certificates.recv() => {
                let (_, encoding) = message.map_err(|_| ConsensusError::TaskStopped("network"))?;
                apply_certificate(node, committee, encoding.into());
            }
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
    }
}

fn apply_certificate(node: &Node, committee: &ValidatorSet, encoding: Bytes) {
    let scheme = &committee.scheme;
    let Ok(certificate) = Certificate::decode_cfg(encoding, &scheme.certificate_codec_config())
    else {
        return;
    };
    let (view, next_view) = (certificate.view().get(), node.scheduler.lock().pacer.get_next_view());
    let is_new = match certificate {
        Certificate::Notarization(_) => view >= next_view,
        Certificate::Nullification(_) => view >= node.scheduler.lock().pacer.get_view(),
        Certificate::Finalization(_) => view > node.chain.tip.borrow().view,
    };
    if is_new
        && certificate.epoch().get() == committee.epoch
        && certificate.verify(&mut sys_rng(), scheme, &Sequential)
    {
        let activity = match certificate {
            Certificate::Notarization(notarization) => Activity::Notarization(notarization),
            Certificate::Nullification(nullification) => Activity::Nullification(nullification),
            Certificate::Finalization(finalization) => Activity::Finalization(finalization),
        };
        progress::handle_activity(node, committee, activity);
    }
}

/// Returns the view of `encoding` if it is a vote of this node that `journal` should hold but lacks.
fn find_lost_vote(committee: &ValidatorSet, journal: &VoteJournal, encoding: Bytes) -> Option<u64> {
    let (vote, scheme) = (Vote::decode(encoding).ok()?, &committee.scheme);
    let (signer, is_valid) = match &vote {
        Vote::Notarize(vote) => (vote.signer(), vote.verify(&mut sys_rng(), scheme, &Sequential)),
        Vote::Finalize(vote) => (vote.signer(), vote.verify(&mut sys_rng(), scheme, &Sequential)),
        Vote::Nullify(vote) => (
            vote.signer(),
            vote.verify::<_, commonware_cryptography::sha256::Digest>(
                &mut sys_rng(),
                scheme,
                &Sequential,
            ),
        ),
    };
    let is_own = vote.epoch().get() == committee.epoch
        && committee.find_participant_index(signer.into()) == committee.own_index;
    let view = vote.view().get();
    // Recovery replaces a vote to notarize that had no sync with one to nullify.
    let is_recorded = journal.votes.iter().any(|own| match (own, &vote) {
        (Vote::Nullify(own), Vote::Notarize(vote)) => own.round() == vote.round(),
        _ => own.encode() == vote.encode(),
    });
    (is_valid && is_own && view > journal.finalized_view && !is_recorded).then_some(view)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the guard of one of 12 nodes.
    fn create_guard(journal_view: u64, reported_views: &[u64]) -> Guard {
        let mut guard = Guard::new(3, 9, journal_view);
        reported_views.iter().for_each(|&view| guard.handle_report(view));
        guard
    }

    #[test]
    fn too_few_reports_never_permit_a_vote() {
        assert!(!create_guard(100, &[100; 6]).is_safe(200, true));
        assert!(create_guard(100, &[100; 7]).is_safe(200, false));
    }

    #[test]
    fn stale_journal_waits_for_a_finalization_beyond_the_reports() {
        let mut guard = create_guard(100, &[0, 0, 0, 90, 90, 90, 100]);
        guard.is_journal_stale = true;
        assert!(!guard.is_safe(100, true));
        assert!(guard.is_safe(101, false));
    }

    #[test]
    fn inflated_reports_do_not_keep_a_node_out() {
        let mut reported_views = vec![u64::MAX; 3];
        reported_views.extend([100; 7]);
        assert!(create_guard(0, &reported_views).is_safe(101, false));
    }

    #[test]
    fn stall_shows_sooner_if_the_peers_that_answer_are_no_quorum() {
        for (report_count, duration_ms, expected) in
            [(8, 499, false), (8, 500, true), (9, 2999, false), (9, 3000, true)]
        {
            let guard = create_guard(50, &vec![100; report_count]);
            assert_eq!(guard.is_stalled(Duration::from_millis(duration_ms)), expected);
        }
    }

    #[test]
    fn journal_is_relied_on_at_the_tip_or_when_the_ledger_stalls() {
        assert!(create_guard(99, &[100; 7]).is_safe(99, false));
        assert!(!create_guard(50, &[100; 7]).is_safe(99, false));
        assert!(create_guard(50, &[100; 7]).is_safe(99, true));
    }
}
