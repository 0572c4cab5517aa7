//! The signatures of 4 holders on each verdict of a segment.
//!
//! They are no part of what the ledger certifies, because each ledger node replaces an auditor's votes
//! when it gets that auditor's endorsement. A node that downloads them checks every one.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Signature, THRESHOLD};
use curlew_messages::certificate::HolderSignature;
use curlew_messages::codec::Stored;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::report::{Report, RowVerdict, SeatSet, SignedVote, SignedVotes, Vote};
use curlew_messages::segment::{Endorsement, EndorsementRequest, SettledBatch};
use curlew_messages::{AuditorId, Committee, IndexSet, Network};
use curlew_segments::{compress_blob, create_data_error, decompress_blob};
use serde::{Deserialize, Serialize};

/// The most bytes of one segment's signatures before compression.
const MAX_ENCODED_BYTES: usize = 128 << 20;
/// The most reports and votes of one segment.
const MAX_VOTE_COUNT: usize = 1 << 21;

/// By signer, the Merkle tree of its endorsed verdicts, once a certificate has needed it.
pub(crate) type EndorsementTrees = BTreeMap<AuditorId, Option<MerkleTree>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentVotes {
    /// The seats that sign each verdict, by ascending position.
    signers: Vec<SeatSet>,
    /// The votes of the signers that have no endorsement.
    #[serde(deserialize_with = "SignedVotes::deserialize_list::<MAX_VOTE_COUNT, _>")]
    reports: Vec<SignedVotes>,
    endorsements: BTreeMap<AuditorId, Endorsement>,
}

impl Stored<'_> for SegmentVotes {
    const FORMAT_VERSION: u8 = 1;
}

/// Returns the committee of each transaction of each of `batches`, whose positions ascend.
fn draw_committees(batches: &[SettledBatch], network: &Network) -> io::Result<Vec<Vec<Committee>>> {
    let mut committees = Vec::with_capacity(batches.len());
    for batches in
        batches.chunk_by(|left, right| left.block.roster_version == right.block.roster_version)
    {
        let version = batches[0].block.roster_version;
        let network = (network.to_version(version))
            .ok_or_else(|| create_data_error(format!("roster version {version} is unknown")))?;
        let get_lane = |batch: &SettledBatch| (batch.block.height, batch.lane);
        for lane in batches.chunk_by(|left, right| get_lane(left) == get_lane(right)) {
            let draw = lane[0].create_draw(&network);
            committees.extend(
                lane.iter().map(|it| it.positions().map(|at| draw.get_committee(at)).collect()),
            );
        }
    }
    Ok(committees)
}

impl SegmentVotes {
    pub(crate) fn compress(&self) -> io::Result<Bytes> {
        let encoded = self.to_stored();
        let vote_count: usize = self.reports.iter().map(|it| 1 + it.votes().count()).sum();
        (encoded.len() <= MAX_ENCODED_BYTES && vote_count <= MAX_VOTE_COUNT)
            .then(|| compress_blob(&encoded))
            .ok_or_else(|| {
                create_data_error(format!("{vote_count} votes exceed a segment's limit"))
            })
    }

    pub(crate) fn decompress(compressed: &[u8]) -> io::Result<Self> {
        let encoded = decompress_blob(compressed, MAX_ENCODED_BYTES).unwrap_or_default();
        curlew_segments::parse_value(&encoded)
    }

    /// Returns the verdicts of `batches` that each auditor signs, with its original votes, if any.
    pub(crate) fn group_by_signer(
        &self,
        batches: &[SettledBatch],
        network: &Network,
    ) -> io::Result<BTreeMap<AuditorId, EndorsementRequest>> {
        let mut requests = vec![EndorsementRequest::default(); network.auditor_records().len()];
        let mut signers = self.signers.iter();
        for (batch, committees) in batches.iter().zip(draw_committees(batches, network)?) {
            for (position, committee) in batch.positions().zip(committees) {
                let Some(verdict) = batch.get_verdict(position) else { continue };
                let seats = signers.next().filter(|seats| seats.len() == THRESHOLD);
                let seats = seats.copied().unwrap_or_default();
                let mut signer_count = 0;
                for (_, auditor) in committee.seats().filter(|&(seat, _)| seats.contains(seat)) {
                    requests[usize::from(auditor.0)].verdicts.push(verdict);
                    signer_count += 1;
                }
                check_signer_count(position, signer_count)?;
            }
        }
        for report in &self.reports {
            let request = requests.get_mut(usize::from(report.auditor.0));
            request.into_iter().for_each(|request| request.reports.push(report.clone()));
        }
        Ok((0..).map(AuditorId).zip(requests).filter(|(_, it)| !it.verdicts.is_empty()).collect())
    }

    /// Whether 4 holders have validly signed each verdict of `batches`.
    pub(crate) fn is_valid(&self, batches: &[SettledBatch], network: &Network) -> bool {
        self.group_by_signer(batches, network).is_ok_and(|requests| {
            requests.iter().all(|(&auditor, request)| match self.endorsements.get(&auditor) {
                Some(it) => it.auditor == auditor && it.verify(network, &request.verdicts).is_ok(),
                None => request.is_valid(network, auditor),
            })
        })
    }

    /// Replaces an auditor's votes with its verified `endorsement`.
    pub(crate) fn insert_endorsement(&mut self, endorsement: Endorsement) {
        self.reports.retain(|report| report.auditor != endorsement.auditor);
        self.endorsements.insert(endorsement.auditor, endorsement);
    }

    /// Returns the signatures on `verdict`, given the result of [`Self::group_by_signer`].
    pub(crate) fn list_signatures(
        &self,
        requests: &BTreeMap<AuditorId, EndorsementRequest>,
        trees: &mut EndorsementTrees,
        verdict: RowVerdict,
    ) -> Vec<HolderSignature> {
        let detach = |(auditor, EndorsementRequest { verdicts, reports }): (&AuditorId, &_)| {
            let index = verdicts.binary_search_by_key(&verdict.position, |it| it.position).ok()?;
            Some(match self.endorsements.get(auditor) {
                Some(it) => {
                    let tree = trees.entry(*auditor).or_default();
                    HolderSignature::Endorsement(it.detach_verdict(verdicts, index, tree))
                }
                None => HolderSignature::Vote(
                    reports.iter().find_map(|it| it.detach_vote(verdict))?.into(),
                ),
            })
        };
        requests.iter().filter_map(detach).collect()
    }
}

fn check_signer_count(position: u64, count: usize) -> io::Result<()> {
    (count == THRESHOLD).then_some(()).ok_or_else(|| {
        create_data_error(format!("position {position} has {count} signers, expected {THRESHOLD}"))
    })
}

/// The votes of one ledger entry.
pub(crate) enum EntryVotes {
    Report(Report, Signature),
    Relayed(Box<SignedVote>),
}

impl EntryVotes {
    pub(crate) fn from_entry(Entry { body, signature }: Entry) -> Option<Self> {
        match body {
            EntryBody::Report(report) => Some(Self::Report(report, signature)),
            EntryBody::RelayedVote(signed) => Some(Self::Relayed(signed)),
            _ => None,
        }
    }

    pub(crate) fn votes(&self) -> &[Vote] {
        match self {
            Self::Report(report, _) => &report.votes,
            Self::Relayed(signed) => std::slice::from_ref(&signed.vote),
        }
    }
}

/// Selects the first 4 valid votes for each verdict of some batches from the reports of blocks.
pub(crate) struct VoteCollector<'a> {
    batches: &'a [SettledBatch],
    committees: Vec<Vec<Committee>>,
    /// By batch and by index in it.
    signers: Vec<Vec<SeatSet>>,
    /// The verdicts that have 4 signers, by batch.
    complete: Vec<IndexSet>,
    reports: Vec<SignedVotes>,
}

impl<'a> VoteCollector<'a> {
    pub(crate) fn new(batches: &'a [SettledBatch], network: &Network) -> io::Result<Self> {
        let signers = batches.iter().map(|it| vec![SeatSet::default(); it.size.into()]).collect();
        let committees = draw_committees(batches, network)?;
        let complete = vec![IndexSet::default(); batches.len()];
        Ok(Self { batches, committees, signers, complete, reports: Vec::new() })
    }

    /// Adds `votes`, whose signature is valid.
    pub(crate) fn add_votes(&mut self, votes: &EntryVotes) {
        match votes {
            EntryVotes::Report(report, signature) => self.add_report(report, *signature),
            EntryVotes::Relayed(signed) => {
                if self.count_vote(signed.auditor, &signed.vote) {
                    self.reports.push(SignedVote::clone(signed).into());
                }
            }
        }
    }

    fn add_report(&mut self, report: &Report, signature: Signature) {
        let is_counted = |&index: &usize| self.count_vote(report.auditor, &report.votes[index]);
        let indices = Vec::from_iter((0..report.votes.len()).filter(is_counted));
        if !indices.is_empty() {
            self.reports.push(report.select_votes(&indices, signature));
        }
    }

    /// Fails unless every verdict has 4 votes.
    pub(crate) fn finish(self) -> io::Result<SegmentVotes> {
        let mut signers = Vec::new();
        for (batch, seats) in self.batches.iter().zip(self.signers) {
            for index in batch.result.verdicts.indices().iter() {
                check_signer_count(batch.first_position + index as u64, seats[index].len())?;
                signers.push(seats[index]);
            }
        }
        Ok(SegmentVotes { signers, reports: self.reports, endorsements: BTreeMap::new() })
    }

    fn find_batch(&self, vote: &Vote) -> Option<usize> {
        let index = self.batches.binary_search_by_key(&vote.batch, |batch| batch.first_position);
        index.ok().filter(|&index| self.batches[index].block.policy_version == vote.policy_version)
    }

    /// Returns whether `vote` adds a signer to a verdict that lacks one.
    fn count_vote(&mut self, auditor: AuditorId, vote: &Vote) -> bool {
        let Some(batch) = self.find_batch(vote) else { return false };
        let different = vote.outcomes.exclude_matches(&self.batches[batch].result.verdicts);
        let mut is_counted = false;
        for index in (vote.outcomes.indices() - different.indices() - self.complete[batch]).iter() {
            let seats = &mut self.signers[batch][index];
            if let Some(seat) = self.committees[batch][index].find_seat(auditor) {
                is_counted |= seats.insert(seat);
                if seats.len() == THRESHOLD {
                    self.complete[batch].insert(index);
                }
            }
        }
        is_counted
    }
}
