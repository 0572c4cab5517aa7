//! The votes that a witness keeps, and their encoding in its log.
//!
//! A report has a vote for each batch of its lane. The witness keeps it once, and derives a vote's Merkle
//! proof only when the vote is relayed or asked for.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use curlew_crypto::Signature;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::report::{Report, SignedVote, Vote};
use curlew_messages::verdict_votes::VerdictVotes;
use curlew_messages::{AuditorId, IndexSet, codec};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A report is kept whole if it has at most this many items for each counted vote. That bounds the padding
/// that a liar can add to the memory and the log.
const MAX_ITEMS_PER_VOTE: usize = 4;

/// A verified report.
pub(super) struct SignedReport {
    report: Report,
    signature: Signature,
    /// The encoding of its entry.
    bytes: Bytes,
    detached: OnceLock<Vec<SignedVote>>,
}

impl SignedReport {
    pub(super) fn new(report: Report, signature: Signature, bytes: Bytes) -> Self {
        Self { report, signature, bytes, detached: OnceLock::new() }
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        let Entry { body: EntryBody::Report(report), signature } = codec::decode(&bytes).ok()?
        else {
            return None;
        };
        Some(Self::new(report, signature, bytes))
    }

    pub(super) fn report(&self) -> &Report {
        &self.report
    }

    /// Returns the votes at `indices`, which are in the report.
    pub(super) fn into_votes(self, indices: &[usize]) -> Vec<StoredVote> {
        let item_count = self.report.votes.len() + self.report.acknowledgements.len();
        if item_count <= MAX_ITEMS_PER_VOTE * indices.len() {
            let report = Arc::new(self);
            return indices
                .iter()
                .map(|&index| StoredVote::Reported(report.clone(), index))
                .collect();
        }
        let detached = self.report.detach_votes_at(indices.iter().copied(), self.signature);
        detached.map(StoredVote::from).collect()
    }
}

/// One verified vote.
#[derive(Clone)]
pub(super) enum StoredVote {
    Detached(Arc<SignedVote>),
    /// With the vote's index in the report.
    Reported(Arc<SignedReport>, usize),
}

impl From<SignedVote> for StoredVote {
    fn from(signed: SignedVote) -> Self {
        Self::Detached(Arc::new(signed))
    }
}

/// Two signatures of one auditor on one vote are interchangeable.
impl PartialEq for StoredVote {
    fn eq(&self, other: &Self) -> bool {
        self.auditor() == other.auditor() && self.vote() == other.vote()
    }
}

impl StoredVote {
    pub(super) fn auditor(&self) -> AuditorId {
        match self {
            Self::Detached(signed) => signed.auditor,
            Self::Reported(signed, _) => signed.report.auditor,
        }
    }

    pub(super) fn vote(&self) -> &Vote {
        match self {
            Self::Detached(signed) => &signed.vote,
            Self::Reported(signed, index) => &signed.report.votes[*index],
        }
    }

    /// Returns the vote with what it needs to be verified alone.
    pub(super) fn detach_vote(&self) -> &SignedVote {
        match self {
            Self::Detached(signed) => signed,
            Self::Reported(signed, index) => {
                let detach = || signed.report.detach_votes(signed.signature).collect();
                &signed.detached.get_or_init(detach)[*index]
            }
        }
    }
}

/// The equivalent of [`VerdictVotes`].
#[derive(Clone, Default)]
pub(super) struct StoredVotes {
    pub(super) indices: IndexSet,
    pub(super) votes: Vec<StoredVote>,
}

impl From<VerdictVotes> for StoredVotes {
    fn from(VerdictVotes { indices, votes }: VerdictVotes) -> Self {
        Self { indices, votes: votes.into_iter().map(StoredVote::from).collect() }
    }
}

impl StoredVotes {
    pub(super) fn detach_votes(&self) -> VerdictVotes {
        let votes = self.votes.iter().map(|vote| vote.detach_vote().clone()).collect();
        VerdictVotes { indices: self.indices, votes }
    }
}

/// By batch.
#[derive(Default)]
pub(super) struct VoteTable(pub(super) BTreeMap<u64, StoredVotes>);

#[derive(Default, Serialize, Deserialize)]
struct EncodedTable {
    detached: BTreeMap<u64, VerdictVotes>,
    /// Each entry of a report, with the indices of its votes that belong to `detached` too.
    #[serde(with = "codec::since_v4")]
    reports: Vec<(Bytes, Vec<usize>)>,
}

impl Serialize for VoteTable {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        let (mut table, mut report_indices) = (EncodedTable::default(), BTreeMap::new());
        for (&batch, stored) in &self.0 {
            let detached = table.detached.entry(batch).or_default();
            detached.indices = stored.indices;
            for vote in &stored.votes {
                match vote {
                    StoredVote::Detached(signed) => detached.votes.push(SignedVote::clone(signed)),
                    StoredVote::Reported(signed, vote_index) => {
                        let index =
                            *report_indices.entry(Arc::as_ptr(signed)).or_insert_with(|| {
                                table.reports.push((signed.bytes.clone(), Vec::new()));
                                table.reports.len() - 1
                            });
                        table.reports[index].1.push(*vote_index);
                    }
                }
            }
        }
        table.serialize(sink)
    }
}

impl<'de> Deserialize<'de> for VoteTable {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        let EncodedTable { detached, reports } = EncodedTable::deserialize(source)?;
        let mut table = BTreeMap::from_iter(
            detached.into_iter().map(|(batch, it)| (batch, StoredVotes::from(it))),
        );
        let create_error = || D::Error::custom("a stored report lacks one of its listed votes");
        for (bytes, indices) in reports {
            let signed = Arc::new(SignedReport::decode(bytes).ok_or_else(create_error)?);
            for index in indices {
                let stored = signed.report.votes.get(index).and_then(|it| table.get_mut(&it.batch));
                stored
                    .ok_or_else(create_error)?
                    .votes
                    .push(StoredVote::Reported(signed.clone(), index));
            }
        }
        Ok(Self(table))
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;
    use curlew_messages::Outcomes;

    use super::*;

    const VOTE_COUNT: usize = 40;

    /// Stores the first `stored_count` votes of a report, checks what a restart finds, and returns the
    /// lengths of the table and of the report.
    fn store_votes(stored_count: usize) -> [usize; 2] {
        let create_vote = |batch| Vote {
            batch,
            proof_root: Digest([1; 32]),
            policy_version: 1,
            outcomes: Outcomes::default(),
        };
        let (disk_counter, acknowledgements) = Default::default();
        let votes = (0..VOTE_COUNT as u64).map(create_vote).collect();
        let report =
            Report { auditor: AuditorId(3), height: 1, disk_counter, acknowledgements, votes };
        let signature = Signature([2; 64]);
        let expected = Vec::from_iter(report.detach_votes(signature).take(stored_count));
        let bytes = codec::encode(&Entry { body: EntryBody::Report(report), signature });
        let signed = SignedReport::decode(bytes.clone().into()).unwrap();
        let votes = signed.into_votes(&Vec::from_iter(0..stored_count)).into_iter();
        let indices = IndexSet::from_size(1);
        let rows = votes.map(|it| (it.vote().batch, StoredVotes { indices, votes: vec![it] }));
        let encoding = codec::encode(&VoteTable(rows.collect()));
        let VoteTable(table) = codec::decode(&encoding).unwrap();
        assert!(table.values().all(|stored| stored.indices == indices));
        assert_eq!(Vec::from_iter(table.values().flat_map(|it| it.detach_votes().votes)), expected);
        [encoding.len(), bytes.len()]
    }

    #[test]
    fn report_is_stored_once_for_all_its_votes() {
        let [table_bytes, report_bytes] = store_votes(VOTE_COUNT);
        assert!(table_bytes < report_bytes + 8 * VOTE_COUNT, "{table_bytes} bytes");
    }

    #[test]
    fn uncounted_votes_of_a_padded_report_are_not_stored() {
        let [table_bytes, report_bytes] = store_votes(1);
        assert!(table_bytes < report_bytes / 4, "{table_bytes} bytes");
    }
}
