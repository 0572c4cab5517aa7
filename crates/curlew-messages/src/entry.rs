//! The signed entries that the ledger orders.

use bytes::Bytes;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{
    CachedValidity, Digest, Hasher, InvalidSignature, Keystore, Signature, SignedDigest,
};
use curlew_derive::Tagged;
use curlew_rules::{MAX_POLICY_BYTES, MemberId, PublicTerms, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use crate::activation::Activation;
use crate::history_query::HistoryReport;
use crate::ids::PolicyId;
use crate::lateness::SlowNodes;
use crate::liveness::LivenessReport;
use crate::maintenance::day::{ClockReading, TimeAttestation};
use crate::maintenance::{Approval, ApprovalRequest, DiskReport, Post};
use crate::protocol::ProtocolVersion;
use crate::report::{Report, SignedVote};
use crate::segment::SegmentReport;
use crate::shards::{SessionOpening, ShardClaim};
use crate::substitution::SubstituteReport;
pub use crate::tag::Tag;
use crate::timers::ExpiredTimers;
use crate::void::{TOMBSTONE_TAG, VoidRequest, VoidTerms};
use crate::witness::{ReceiptReport, Seal};
use crate::{FirmId, IndexSet, Network, NodeId, codec};

/// The most transactions in one submission.
pub const MAX_SUBMISSION_SIZE: usize = 256;
/// The length of every chunk of a policy upload but the last.
pub const POLICY_CHUNK_BYTES: usize = 256 << 10;
/// The length of the largest encoded entry.
pub const MAX_ENTRY_BYTES: usize = POLICY_CHUNK_BYTES + 1024;

/// What the ledger holds of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionRecord {
    /// The tag of the payment id, from which a gateway rebuilds its idempotency index.
    pub id_tag: Tag,
    /// The tag of the payment id and content, which tells a repetition from a conflict.
    pub content_tag: Tag,
    /// The public part of the payment.
    pub terms: PublicTerms,
    /// The hash over the 7 share hashes.
    pub commitment: Digest,
}

impl TransactionRecord {
    /// Whether the record only ends the attempts of its id tag.
    pub fn is_tombstone(&self) -> bool {
        self.content_tag == TOMBSTONE_TAG
    }

    /// Builds the tree under a batch's commitment root.
    pub fn build_tree(records: &[Self]) -> MerkleTree {
        let leaves = records.iter().map(|record| hash_leaf(record.terms, record.commitment));
        MerkleTree::new(leaves.collect())
    }

    /// Returns the indices of the parts of balance statements among the `records` of a batch.
    pub fn find_statements(records: &[Self]) -> IndexSet {
        (0..records.len())
            .filter(|&index| records[index].terms.kind != TransactionKind::Payment)
            .collect()
    }

    /// Hashes the tags of a batch, which holders never need.
    pub fn hash_tags(records: &[Self]) -> Digest {
        let append_tags =
            |hasher: Hasher, record: &Self| hasher.chain(record.id_tag).chain(record.content_tag);
        records.iter().fold(Hasher::new("batch/tags"), append_tags).finish()
    }
}

/// Returns a transaction's leaf under its batch's commitment root.
pub fn hash_leaf(terms: PublicTerms, commitment: Digest) -> Digest {
    codec::hash("batch/leaf", &(terms, commitment))
}

/// Commitments that a gateway asks the ledger to order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The gateway's member.
    pub member: MemberId,
    /// The current session of one of the member's replicas.
    pub session: u64,
    /// Distinct for each submission of the session. The ledger orders each at most once.
    pub sequence: u64,
    /// The gateway will not send a lower sequence again, so the ledger can discard those.
    pub sequence_floor: u64,
    /// The policy that the transactions are encoded for; it must be in force when they are ordered.
    pub policy_version: u64,
    /// From 1 to [`MAX_SUBMISSION_SIZE`] transactions.
    pub records: Vec<TransactionRecord>,
}

/// One chunk of the next policy. Before protocol version 3 it was also the firm's approval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyProposal {
    /// The uploading firm.
    pub firm: FirmId,
    /// A recent block height. An upload does not replace the firm's upload of a higher revision.
    pub revision: u64,
    /// The proposed version and the digest of its content.
    pub policy: PolicyId,
    /// One firm's upload is enough for all approvals.
    pub chunk: Option<PolicyChunk>,
}

/// A part of an encoded policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyChunk {
    /// Below `chunk_count`.
    pub index: u16,
    /// The number of chunks in the upload.
    pub chunk_count: u16,
    /// At most [`POLICY_CHUNK_BYTES`].
    pub bytes: Bytes,
}

impl PolicyChunk {
    /// Whether `index`, `chunk_count` and the length of `bytes` are within their bounds.
    pub fn is_within_limits(&self) -> bool {
        self.index < self.chunk_count
            && usize::from(self.chunk_count) <= MAX_POLICY_BYTES.div_ceil(POLICY_CHUNK_BYTES)
            && self.bytes.len() <= POLICY_CHUNK_BYTES
    }
}

/// The content of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Tagged)]
#[serde(remote = "Self")]
pub enum EntryBody {
    /// From a gateway of release 0.1.0.
    #[tag(0)]
    SessionOpening(SessionOpening),
    /// From a gateway.
    #[tag(1)]
    Submission(Submission),
    /// From an auditor.
    #[tag(2)]
    Report(Report),
    /// From an operator.
    #[tag(3)]
    PolicyProposal(PolicyProposal),
    /// From an auditor.
    #[tag(4)]
    Post(Post),
    /// From an operator of release 0.2.0 or earlier.
    #[tag(5)]
    Approval(Approval),
    /// Version 1 attested the cut-off of a date with it. It has no effect.
    #[tag(6)]
    CutOffV1(FirmId, SettlementDate),
    /// From an auditor.
    #[tag(7)]
    DiskReport(DiskReport),
    /// From an auditor.
    #[tag(8)]
    SubstituteReport(SubstituteReport),
    /// From a ledger node of release 0.2.0.
    #[tag(9)]
    Time(TimeAttestation),
    /// From a ledger node.
    #[tag(10)]
    Seal(Seal),
    /// From a gateway.
    #[tag(11)]
    ShardClaim(ShardClaim),
    /// From a ledger node.
    #[tag(12)]
    SegmentReport(Box<SegmentReport>),
    /// From a ledger node.
    #[tag(13)]
    Liveness(LivenessReport),
    /// From a ledger node of release 0.3.0, for [`ProtocolVersion::V3`].
    #[tag(14)]
    ActivationV3(Activation),
    /// From a ledger node.
    #[tag(15)]
    ReceiptReport(ReceiptReport),
    /// One vote of an auditor's report, which a gateway or another holder submits.
    #[tag(16)]
    RelayedVote(Box<SignedVote>),
    /// From an operator.
    #[tag(17)]
    ApprovalRequest(ApprovalRequest),
    /// From a ledger node.
    #[tag(18)]
    ClockReading(ClockReading),
    /// From a ledger node.
    #[tag(19)]
    HistoryReport(HistoryReport),
    /// From a ledger node, with the version that it starts.
    #[tag(20)]
    Activation(u8, Activation),
    /// From a ledger node: seals its vote receipts.
    #[tag(21, V4)]
    VoteSeal(Seal),
    /// From a ledger node.
    #[tag(65, V4)]
    Lateness(LivenessReport<SlowNodes>),
    /// From a ledger node.
    #[tag(66, V5)]
    Timers(LivenessReport<ExpiredTimers>),
    /// From a gateway whose payments can be voided.
    #[tag(95, V4)]
    SubmissionWithTerms(Submission, VoidTerms),
    /// From a gateway.
    #[tag(96, V4)]
    Void(VoidRequest),
}

impl EntryBody {
    /// Returns the entry of `submission`, whose payments have `terms`.
    pub fn from_submission(submission: Submission, terms: VoidTerms) -> Self {
        match terms == VoidTerms::default() {
            true => Self::Submission(submission),
            false => Self::SubmissionWithTerms(submission, terms),
        }
    }

    /// Whether the entry is a submission, with or without terms.
    pub fn is_submission(&self) -> bool {
        matches!(self, Self::Submission(_) | Self::SubmissionWithTerms(..))
    }

    /// The node whose signature the entry needs.
    pub fn author(&self) -> NodeId {
        match self {
            Self::SessionOpening(opening) => NodeId::Gateway(opening.member),
            Self::ShardClaim(claim) => NodeId::Gateway(claim.opening.member),
            Self::Submission(submission) | Self::SubmissionWithTerms(submission, _) => {
                NodeId::Gateway(submission.member)
            }
            Self::Void(request) => NodeId::Gateway(request.member),
            Self::Report(report) => NodeId::Auditor(report.auditor),
            Self::PolicyProposal(proposal) => NodeId::Operator(proposal.firm),
            Self::DiskReport(report) => NodeId::Auditor(report.auditor),
            Self::SubstituteReport(report) => NodeId::Auditor(report.auditor),
            Self::Seal(seal) | Self::VoteSeal(seal) => NodeId::Ledger(seal.firm),
            Self::ReceiptReport(report) => NodeId::Ledger(report.firm),
            Self::SegmentReport(report) => NodeId::Ledger(report.firm),
            Self::HistoryReport(report) => NodeId::Ledger(report.firm),
            Self::Liveness(report) => NodeId::Ledger(report.firm),
            Self::Timers(report) => NodeId::Ledger(report.firm),
            Self::Lateness(report) => NodeId::Ledger(report.firm),
            Self::ActivationV3(activation) | Self::Activation(_, activation) => {
                NodeId::Ledger(activation.firm)
            }
            Self::RelayedVote(signed) => NodeId::Auditor(signed.auditor),
            Self::ClockReading(reading) => NodeId::Ledger(reading.attestation.firm),
            Self::Post(post) => NodeId::Auditor(post.auditor),
            Self::ApprovalRequest(request) => NodeId::Operator(request.firm),
            Self::Approval(approval) => NodeId::Operator(approval.firm),
            &Self::CutOffV1(firm, _) | &Self::Time(TimeAttestation { firm, .. }) => {
                NodeId::Ledger(firm)
            }
        }
    }

    /// Whether the entry is on the path of a payment. Its author sends it to every ledger node, so it
    /// reaches the next leader, and each witness, in one hop.
    pub fn is_broadcast(&self) -> bool {
        self.is_submission()
            || matches!(self, Self::ShardClaim(_) | Self::Void(_))
            || self.is_witnessed()
    }

    /// Whether witnesses count the entry: it is evidence, or a report with votes.
    pub fn is_witnessed(&self) -> bool {
        matches!(self, Self::Report(report) if !report.votes.is_empty()) || self.is_evidence()
    }

    /// Whether the entry acknowledges or attests a share.
    pub fn is_evidence(&self) -> bool {
        self.list_verified_batches().next().is_some()
    }

    /// The batches that the entry acknowledges or attests.
    pub fn list_verified_batches(&self) -> impl Iterator<Item = u64> {
        let (acknowledgements, attestations): (&[_], &[_]) = match self {
            Self::Report(report) => (&report.acknowledgements, &[]),
            Self::SubstituteReport(report) => (&[], &report.attestations),
            _ => (&[], &[]),
        };
        acknowledgements.iter().map(|it| it.batch).chain(attestations.iter().map(|it| it.batch))
    }

    /// Signs the entry as its author.
    pub fn sign(self, network: &Network, keystore: &dyn Keystore) -> Entry {
        Entry { signature: keystore.sign(self.compute_digest(network).as_ref()), body: self }
    }

    fn compute_digest(&self, network: &Network) -> Digest {
        match self {
            Self::Report(report) => report.compute_digest(network),
            Self::SubstituteReport(report) => report.compute_digest(network),
            _ => codec::hash("entry", &(network.id(), self)),
        }
    }
}

/// An entry with its author's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The content.
    pub body: EntryBody,
    /// The author's signature.
    pub signature: Signature,
}

impl From<SignedVote> for Entry {
    fn from(signed: SignedVote) -> Self {
        Self { signature: signed.signature, body: EntryBody::RelayedVote(signed.into()) }
    }
}

impl Entry {
    /// Checks that the author is or was in the network and signed the body.
    pub fn verify(&self, network: &Network) -> Result<(), InvalidSignature> {
        self.to_claim(network).ok_or(InvalidSignature)?.verify()
    }

    /// Decodes and verifies the entries of a block together. An invalid one gives `None`, and so
    /// does one by a retired author, unless it may be the evidence of a receipt, or a vote of a
    /// verdict that a gateway has served. A variant of a later protocol version is invalid.
    pub fn authenticate_all(network: &Network, entries: &[Bytes]) -> Vec<Option<EntryBody>> {
        // Release 0.3.0 decoded its own variants under version 2 as well.
        let version = network.protocol_version().max(ProtocolVersion::V3);
        let decode = |bytes: &Bytes| {
            let entry = codec::with_fields_of(version, || codec::decode::<Self>(bytes)).ok()?;
            let is_current = network.is_current(entry.body.author())
                || entry.body.is_evidence()
                || matches!(entry.body, EntryBody::RelayedVote(_));
            is_current.then_some(entry)
        };
        let decoded: Vec<_> = entries.iter().map(decode).collect();
        let pairs =
            decoded.iter().zip(entries).filter_map(|(it, bytes)| Some((it.as_ref()?, bytes)));
        let mut validities = Self::verify_all(network, pairs).into_iter();
        let mut keep_valid = |entry: Self| validities.next()?.then_some(entry.body);
        decoded.into_iter().map(|entry| entry.and_then(&mut keep_valid)).collect()
    }

    /// Returns whether each of `entries`, which come with their encodings, passes [`Self::verify`]. A report's
    /// digest needs a Merkle tree, so one that the process has recently verified is recognized by its encoding.
    pub fn verify_all<'a>(
        network: &Network,
        entries: impl Iterator<Item = (&'a Self, &'a Bytes)>,
    ) -> Vec<bool> {
        let (mut validities, mut misses, mut claims) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (entry, bytes)) in entries.enumerate() {
            let is_report = matches!(entry.body, EntryBody::Report(_));
            let public_key =
                is_report.then(|| network.get_public_key(entry.body.author())).flatten();
            let cached =
                public_key.map(|it| CachedValidity::from_encoding(&it, &network.id(), bytes));
            validities.push(cached.as_ref().is_some_and(CachedValidity::is_valid));
            if !validities[index]
                && let Some(claim) = entry.to_claim(network)
            {
                misses.push((index, cached));
                claims.push(claim);
            }
        }
        let results = misses.into_iter().zip(SignedDigest::verify_all_cached(&claims));
        for ((index, cached), _) in results.filter(|&(_, is_valid)| is_valid) {
            validities[index] = true;
            cached.inspect(CachedValidity::mark_valid);
        }
        validities
    }

    /// Returns what the signature must cover, or `None` if the author is unknown.
    pub fn to_claim(&self, network: &Network) -> Option<SignedDigest> {
        let public_key = match &self.body {
            EntryBody::RelayedVote(signed) => {
                return signed.to_claim(network).filter(|claim| claim.signature == self.signature);
            }
            // A node keeps its previous key until the next epoch, and that epoch waits for seals.
            EntryBody::Seal(seal) | EntryBody::VoteSeal(seal) => {
                network.get_running_ledger_key(seal.firm)
            }
            EntryBody::ReceiptReport(report) => network.get_running_ledger_key(report.firm),
            EntryBody::Liveness(report) => network.get_running_ledger_key(report.firm),
            EntryBody::Timers(report) => network.get_running_ledger_key(report.firm),
            EntryBody::Lateness(report) => network.get_running_ledger_key(report.firm),
            body => match body.author() {
                NodeId::Ledger(firm) if network.protocol().keeps_ledger_key_until_epoch => {
                    network.get_serving_ledger_key(firm)
                }
                author => network.get_public_key(author),
            },
        }?;
        let digest = self.body.compute_digest(network);
        Some(SignedDigest { public_key, digest, signature: self.signature })
    }
}
