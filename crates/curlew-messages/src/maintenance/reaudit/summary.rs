//! The verdicts of a whole job as one summary that the auditors sign.
//!
//! A summary lists only exceptions, so a payment that passes takes no space in it. Its sender is on the
//! ledger already, and the summary has only digests of the senders.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, Digest, Signature, THRESHOLD};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use super::{RuleResult, RuleVersion, Verdict, Verdicts};
use crate::maintenance::{PositionSet, count_firms_by_position};
use crate::{AuditorId, Network, NodeId, codec};

/// The positions under one digest of senders. A certificate holds a byte for each.
const SENDER_CHUNK_LENGTH: u64 = 4096;

/// What one holder tells the talliers of a job.
#[derive(Serialize, Deserialize)]
pub struct HolderReport {
    verdicts: Verdicts,
    /// The holder's other payments in the job's range.
    undecided: PositionSet,
}

impl HolderReport {
    /// `verdicts` are of distinct positions in ascending order.
    pub fn new(verdicts: &[Verdict], undecided: PositionSet) -> Self {
        Self { verdicts: Verdicts::compress(verdicts), undecided }
    }
}

/// The verdicts of a range of positions. One that is in none of the sets passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    /// What was evaluated.
    pub rule_version: RuleVersion,
    /// The positions.
    pub range: Range<u64>,
    /// Those without a verdict: refused ones, parts of statements, and `undecided`.
    pub skipped: PositionSet,
    /// Those that some auditor holds and on which 7 firms did not agree.
    pub undecided: PositionSet,
    /// Those that fail.
    pub failed: PositionSet,
    /// Those with [`Verdict::is_unverified`].
    pub unverified: PositionSet,
    /// Those with [`Verdict::is_unauthenticated`].
    pub unauthenticated: PositionSet,
    /// For each chunk of `range`, the hash of the senders of its positions with verdicts.
    sender_digests: Vec<Digest>,
}

impl Summary {
    /// Summarizes the verdicts in `range` that the `reports` of 7 firms have, and none contradicts.
    pub fn tally_reports(
        network: &Network,
        rule_version: RuleVersion,
        range: Range<u64>,
        reports: &[(AuditorId, HolderReport)],
    ) -> Self {
        let sets = reports.iter().map(|(auditor, report)| (*auditor, &report.verdicts.positions));
        let firm_counts = count_firms_by_position(network, range.clone(), sets);
        let (mut first_verdicts, mut is_disputed) =
            (vec![None; firm_counts.len()], vec![false; firm_counts.len()]);
        let get_index = |position: u64| (position - range.start) as usize;
        for (_, report) in reports {
            for verdict in report.verdicts.iter().filter(|it| range.contains(&it.position)) {
                let index = get_index(verdict.position);
                is_disputed[index] |= *first_verdicts[index].get_or_insert(verdict) != verdict;
            }
            for position in report.undecided.iter_range(range.clone()) {
                is_disputed[get_index(position)] = true;
            }
        }
        let (mut verdicts, mut skipped, mut undecided) = (Vec::new(), Vec::new(), Vec::new());
        let mut senders =
            vec![Vec::new(); firm_counts.len().div_ceil(SENDER_CHUNK_LENGTH as usize)];
        for (index, position) in range.clone().enumerate() {
            let is_agreed =
                usize::from(firm_counts[index]) >= COMMITTEE_SIZE && !is_disputed[index];
            if let Some(verdict) = first_verdicts[index].filter(|_| is_agreed) {
                senders[index / SENDER_CHUNK_LENGTH as usize].push(verdict.member.0);
                verdicts.push(verdict);
            } else {
                skipped.push(position);
                undecided
                    .extend((firm_counts[index] > 0 || is_disputed[index]).then_some(position));
            }
        }
        let Verdicts { failed, unverified, unauthenticated, .. } = Verdicts::compress(&verdicts);
        let [skipped, undecided] = [skipped, undecided].map(|it| PositionSet::from_ascending(&it));
        let sender_digests = senders.iter().map(|chunk| hash_senders(chunk)).collect();
        Self {
            rule_version,
            range,
            skipped,
            undecided,
            failed,
            unverified,
            unauthenticated,
            sender_digests,
        }
    }

    /// Whether each payment of `report` is either undecided here, or has the reported result.
    pub fn agrees_with(&self, report: &HolderReport) -> bool {
        let mut is_undecided = self.undecided.to_cursor();
        let mut results = self.iter_results(self.range.clone());
        let mut decided = report.verdicts.iter().filter(|it| !is_undecided(it.position));
        report.undecided.subtract(&self.undecided).is_empty()
            && decided.all(|own| results.find(|it| it.position >= own.position) == Some(own.into()))
    }

    /// Returns the results at `positions`, in ascending order.
    pub fn iter_results(&self, positions: Range<u64>) -> impl Iterator<Item = RuleResult> {
        let [mut is_skipped, mut has_failed, mut is_unverified, mut is_unauthenticated] =
            [&self.skipped, &self.failed, &self.unverified, &self.unauthenticated]
                .map(PositionSet::to_cursor);
        let positions = positions.start.max(self.range.start)..positions.end.min(self.range.end);
        positions.filter(move |&position| !is_skipped(position)).map(move |position| RuleResult {
            position,
            passes: !has_failed(position),
            is_unverified: is_unverified(position),
            is_unauthenticated: is_unauthenticated(position),
        })
    }

    /// Returns what an auditor signs.
    pub fn compute_digest(&self, network: &Network) -> Digest {
        codec::hash("reaudit/summary", &(network.id(), self))
    }

    /// Returns the positions whose senders have one digest with that of `position`, which is in the range.
    pub fn get_sender_chunk(&self, position: u64) -> Range<u64> {
        let start = position - (position - self.range.start) % SENDER_CHUNK_LENGTH;
        start..self.range.end.min(start.saturating_add(SENDER_CHUNK_LENGTH))
    }

    /// Returns the verdict of `position`, if it has one and `senders` are those of the positions with
    /// verdicts in its chunk.
    pub(crate) fn find_verdict(&self, position: u64, senders: &[u8]) -> Option<Verdict> {
        let chunk_index = position.checked_sub(self.range.start)? / SENDER_CHUNK_LENGTH;
        self.sender_digests.get(chunk_index as usize).filter(|&&it| it == hash_senders(senders))?;
        let mut results = self.iter_results(self.get_sender_chunk(position)).zip(senders);
        let (result, &sender) = results.find(|(result, _)| result.position == position)?;
        Some(result.to_verdict(MemberId(sender)))
    }
}

/// A summary that the auditors signed. Its verdicts are final.
///
/// A signer has received the summary from talliers of 4 firms, so from an honest one, and has compared
/// it with its own verdicts. The auditors without a signature are in at most 3 firms, so the signers
/// include at least 4 of the 7 holders of every payment with a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedSummary {
    /// The summary.
    pub summary: Summary,
    /// By ascending auditor.
    pub signatures: Vec<(AuditorId, Signature)>,
}

impl SignedSummary {
    /// Keeps the valid ones among `signatures`, which ascend by auditor. Returns `None` if auditors of 4
    /// firms lack one, counting the auditors of `network` and the job's `participants`.
    pub fn verify_signatures(
        network: &Network,
        summary: Summary,
        mut signatures: Vec<(AuditorId, Signature)>,
        participants: &[AuditorId],
    ) -> Option<Self> {
        let digest = summary.compute_digest(network);
        signatures.retain(|(auditor, signature)| {
            let public_key = network.get_public_key(NodeId::Auditor(*auditor));
            public_key.is_some_and(|key| key.verify(digest.as_ref(), signature).is_ok())
        });
        let absent = (network.auditors().chain(participants.iter().copied()))
            .filter(|auditor| signatures.binary_search_by_key(auditor, |it| it.0).is_err());
        let absent_firms: BTreeSet<_> = absent.map(|auditor| network.get_firm(auditor)).collect();
        (absent_firms.len() <= COMMITTEE_SIZE - THRESHOLD).then_some(Self { summary, signatures })
    }
}

fn hash_senders(senders: &[u8]) -> Digest {
    Digest::compute("reaudit/senders", senders)
}
