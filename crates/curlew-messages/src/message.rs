//! The messages between nodes. The transport authenticates the sender of each.

mod announcement_frames;
mod deal;
mod feed;

use bytes::Bytes;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::bounded::deserialize_bounded;
use curlew_derive::Tagged;
use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

pub use self::announcement_frames::AnnouncementFrames;
pub use self::deal::{Deal, DealtBundle};
pub use self::feed::{FeedItem, Subscription};
use crate::advice_counter::{
    CollectionRequest, CounterKey, CounterReceipts, CounterSwap, CounterWriteResults,
    CounterWrites, SealedCounter,
};
use crate::announcement::Announcement;
pub use crate::answer::Answer;
use crate::answer_key::{KeyDeposit, KeyShare};
use crate::block::{Acceptance, CertifiedEvent, SignedResult};
use crate::certificate::VoteRequest;
use crate::certificate::advice::BlockLeaves;
use crate::confirmation::Confirmation;
use crate::evidence::{BatchEvidence, Evidence};
use crate::ids::MAX_AUDITOR_COUNT;
use crate::maintenance::checkpoint::TotalsShare;
use crate::maintenance::reaudit::SignedVerdicts;
use crate::maintenance::{JobId, Status};
use crate::relay::Envelope;
use crate::report::SignedVote;
use crate::roster::RosterChanges;
use crate::segment::{Endorsement, EndorsementRequest};
use crate::segment_requests::{SegmentReply, SegmentRequest};
use crate::substitution::SeatMap;
use crate::upgrade::VersionReport;
use crate::verdict_votes::HeldBatch;
use crate::{AuditorId, IndexSet, Network, NodeId, codec};

/// A message, borrowing its bulk data from the frame that it was decoded from.
#[derive(Serialize, Deserialize, Tagged)]
#[serde(remote = "Self")]
pub enum Message<'a> {
    /// To a ledger node: replaces the sender's subscription, or ends it.
    #[tag(0)]
    Subscribe(Option<Subscription>),
    /// To a ledger node: an encoded [`Entry`](crate::entry::Entry) to order.
    #[tag(1)]
    Entry(#[serde(with = "serde_bytes")] &'a [u8]),
    /// To a ledger node: asks for the content of a policy version.
    #[tag(2)]
    GetPolicy {
        /// The version.
        version: u64,
    },
    /// To a ledger node: asks for a policy version as a [delta](crate::policy_delta).
    #[tag(100, V5)]
    GetPolicyDelta {
        /// The version.
        version: u64,
        /// A version that the sender has.
        base_version: u64,
    },
    /// From a ledger node: the reply to [`Self::GetPolicyDelta`], if the node has `version`.
    #[tag(101, V5)]
    PolicyDelta {
        /// The version.
        version: u64,
        /// That of the request. A node that lacks it uses an empty base.
        base_version: u64,
        /// The delta.
        #[serde(with = "serde_bytes")]
        delta: &'a [u8],
    },
    /// From a gateway to a ledger node: asks for the parts of a certificate.
    #[tag(3)]
    GetEvidence(EvidenceRequest),
    /// From a ledger node: the first message of each subscription. From a gateway: precedes
    /// [`Self::Acceptance`].
    #[tag(4)]
    BeaconKey(BeaconKeyCertificate),
    /// From a ledger node: the next block of a subscription.
    #[tag(5)]
    Block(FeedItem<'a>),
    /// From a ledger node without a subscription: its latest block.
    #[tag(6)]
    Confirmation(Confirmation),
    /// From an auditor to every ledger node: shows that it [is running](crate::liveness).
    #[tag(7)]
    Heartbeat {
        /// The last block that the auditor has processed.
        height: u64,
        /// How slow its host is.
        delays: crate::lateness::HostDelays,
    },
    /// From a ledger node: the reply to [`Self::GetPolicy`].
    #[tag(8)]
    Policy {
        /// The version.
        version: u64,
        /// The encoded policy; empty if the node lacks it.
        #[serde(with = "serde_bytes")]
        content: &'a [u8],
    },
    /// From a ledger node: the reply to [`Self::GetEvidence`].
    #[tag(9)]
    Evidence {
        /// The request.
        request_id: u64,
        /// What the blocks hold about the transaction.
        evidence: Box<Evidence>,
    },
    /// From a gateway to an auditor: its shares of one batch.
    #[tag(10)]
    Deal(#[serde(borrow)] Deal<'a>),
    /// From a gateway to a substitute: the shares of one batch for the named seats.
    #[tag(11)]
    SubstituteDeal(SeatMap, #[serde(borrow)] Deal<'a>),
    /// From a [witness](crate::witness) to the holders: by batch, the transactions whose
    /// evidence it has stored.
    #[tag(12)]
    Receipts(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
        Vec<(u64, Acceptance)>,
    ),
    /// From a witness to a gateway: the seats of a batch that are late after 6 acknowledgements.
    #[tag(13)]
    LateSeats(u64, SeatMap),
    /// From a gateway to an auditor that may be cut off from the ledger: an acceptance.
    #[tag(14)]
    Acceptance(Box<CertifiedEvent>),
    /// Between auditors: the sender's answers for accepted transactions of the recipient.
    #[tag(15)]
    Answers(#[serde(with = "crate::answer")] Vec<Answer>),
    /// Between auditors: answers for acknowledged transactions, under the sender's
    /// [keys](crate::answer_key).
    #[tag(16)]
    EncryptedAnswers(#[serde(with = "crate::answer")] Vec<Answer>),
    /// From a gateway to a witness, before a submission: a share of the key from which those keys are derived.
    #[tag(17)]
    KeyDeposit(KeyDeposit),
    /// From a witness to the holders, before its receipts: its share for each wholly receipted batch.
    #[tag(18)]
    KeyReleases(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
        Vec<(u64, KeyShare)>,
    ),
    /// From a holder that lacks answers to another holder: asks for its answers, by batch.
    #[tag(19)]
    GetAnswers(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
        Vec<(u64, IndexSet)>,
    ),
    /// From an auditor to a gateway: its votes on that member's transactions.
    #[tag(20)]
    Votes(Vec<SignedVote>),
    /// From a gateway to a holder or a witness: the [votes to store](crate::verdict_votes) with the batch
    /// at this position.
    #[tag(21)]
    StoreVotes(u64, Vec<SignedVote>),
    /// From a holder or, as a *vote receipt*, from a witness: the transactions of a batch for which 4
    /// matching votes are durable.
    #[tag(22)]
    VotesStored(u64, IndexSet),
    /// From a gateway to an auditor: asks for its unsettled batches of that member.
    #[tag(23)]
    GetHeldBatches {
        /// The sender's local time, repeated in the reply.
        request_ms: u64,
    },
    /// From an auditor: the reply to [`Self::GetHeldBatches`], unverified.
    #[tag(24)]
    HeldBatches {
        /// The time of the request.
        request_ms: u64,
        /// The last block that the auditor has processed.
        height: u64,
        /// The batches.
        batches: Vec<HeldBatch>,
    },
    /// To a ledger node: asks for the changes that lead from one roster version to a later one.
    #[tag(25)]
    GetRoster {
        /// The version that the sender has.
        known_version: u32,
        /// The version that it needs.
        version: u32,
    },
    /// From a ledger node: the reply to [`Self::GetRoster`].
    #[tag(26)]
    Roster {
        /// The version before the first change.
        known_version: u32,
        /// The changes.
        changes: RosterChanges,
    },
    /// To a ledger node: asks for the next blocks that have maintenance events.
    #[tag(27)]
    GetMaintenanceBlocks {
        /// The last block that the sender has.
        after_height: u64,
    },
    /// From a ledger node: the reply to [`Self::GetMaintenanceBlocks`], by ascending height.
    #[tag(28)]
    MaintenanceBlocks(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_COUNT, _, _>")]
        Vec<SignedResult>,
    ),
    /// To a ledger node: asks for the height of the last block that it has stored, final or not.
    #[tag(29)]
    GetHeight {
        /// Repeated in the reply.
        request_id: u64,
    },
    /// Replaces [`Self::GetHeight`]. The reply has at least `known_height`.
    #[cfg(feature = "next-protocol")]
    #[tag(127, V6)]
    GetLaterHeight {
        /// Repeated in the reply.
        request_id: u64,
        /// The sender's last block.
        known_height: u64,
    },
    /// From a ledger node: the reply to [`Self::GetHeight`].
    #[tag(30)]
    Height {
        /// The request.
        request_id: u64,
        /// The height.
        height: u64,
    },
    /// From a gateway to a ledger node: asks for the submissions of its member's other replicas.
    #[tag(31)]
    GetEntries {
        /// The block.
        height: u64,
        /// The indices of the entries in it.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_ENTRY_COUNT, _, _>")]
        indices: Vec<u32>,
    },
    /// From a ledger node: the reply to [`Self::GetEntries`], unverified.
    #[tag(32)]
    Entries {
        /// The block.
        height: u64,
        /// The entries with their indices; none if the node lacks the block.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_ENTRY_COUNT, _, _>")]
        entries: Vec<(u32, Bytes)>,
    },
    /// To a ledger node: asks for its status.
    #[tag(33)]
    GetStatus,
    /// From a ledger node: the reply to [`Self::GetStatus`].
    #[tag(34)]
    Status(Box<Status>),
    /// Between auditors: a part of a job's message.
    #[tag(35)]
    JobFragment(JobFragment),
    /// From a gateway to an auditor: asks for its shares of all that member's vectors of totals.
    #[tag(36)]
    GetTotals,
    /// From an auditor: the reply to [`Self::GetTotals`] for one date, unverified.
    #[tag(37)]
    Totals(
        SettlementDate,
        #[serde(deserialize_with = "deserialize_bounded::<{ TotalsShare::MAX_COPY_COUNT }, _, _>")]
        Vec<TotalsShare>,
    ),
    /// To a ledger node: asks for the votes on a re-audit verdict.
    #[tag(38)]
    GetReauditVotes(VoteRequest),
    /// From a ledger node: the reply to [`Self::GetReauditVotes`], unverified.
    #[tag(39)]
    ReauditVotes {
        /// The request.
        request_id: u64,
        /// The votes.
        #[serde(deserialize_with = "deserialize_bounded::<{ VoteRequest::MAX_VOTE_COUNT }, _, _>")]
        votes: Vec<SignedVerdicts>,
    },
    /// To a ledger node: asks for consecutive blocks.
    #[tag(40)]
    GetBlocks {
        /// The first block.
        first_height: u64,
        /// The most blocks to send.
        count: usize,
    },
    /// From a ledger node: the reply to [`Self::GetBlocks`].
    #[tag(41)]
    Blocks(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_COUNT, _, _>")]
        Vec<SignedResult>,
    ),
    /// From a gateway to a ledger node: asks for the leaves of all that some blocks ordered.
    #[tag(42)]
    GetLeaves {
        /// Repeated in the reply.
        request_id: u64,
        /// The blocks, in ascending order.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_COUNT, _, _>")]
        heights: Vec<u64>,
    },
    /// From a ledger node: the reply to [`Self::GetLeaves`].
    #[tag(43)]
    Leaves {
        /// The request.
        request_id: u64,
        /// A prefix of the requested blocks.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_COUNT, _, _>")]
        blocks: Vec<BlockLeaves>,
    },
    /// From a ledger node to a gateway: its signature share for a block that orders that member's batch.
    #[tag(44)]
    Announcement(#[serde(borrow)] Announcement<'a>),
    /// To a ledger node: a request about segments.
    #[tag(45)]
    SegmentRequest {
        /// Repeated in the reply.
        request_id: u64,
        /// The request.
        request: SegmentRequest,
    },
    /// From a ledger node: the reply to [`Self::SegmentRequest`].
    #[tag(46)]
    SegmentReply {
        /// The request.
        request_id: u64,
        /// The reply.
        reply: SegmentReply,
    },
    /// From a ledger node: a requested block, such as the next of a subscription, is below the floor of this unverified
    /// event, which certified the latest segment.
    #[tag(47)]
    Pruned(Box<CertifiedEvent>),
    /// From a ledger node to an auditor: asks it to endorse its votes in the segment with this index.
    #[tag(48)]
    GetEndorsement(u64, EndorsementRequest),
    /// From an auditor: the reply to [`Self::GetEndorsement`].
    #[tag(49)]
    Endorsement(u64, Endorsement),
    /// From a gateway to a ledger node or auditor: asks for the sender's stored counter, and replaces it.
    #[tag(50)]
    SwapAdviceCounter(CounterSwap),
    /// The reply to [`Self::SwapAdviceCounter`].
    #[tag(51)]
    AdviceCounter {
        /// The request.
        request_id: u64,
        /// The value before the request; all zeros if there was none.
        previous: SealedCounter,
        /// From a ledger node, the key for counters that take a collector.
        key: Option<CounterKey>,
    },
    /// From a gateway to a [collector](crate::advice_counter): its next counter.
    #[tag(70)]
    CollectCounter(CollectionRequest),
    /// From a collector to a ledger node: the counters of one round.
    #[tag(71)]
    CounterWrites(CounterWrites),
    /// From a ledger node: the reply to [`Self::CounterWrites`].
    #[tag(72)]
    CounterWriteResults(CounterWriteResults),
    /// From a collector: the reply to [`Self::CollectCounter`].
    #[tag(73)]
    CounterReceipts(CounterReceipts),
    /// From a gateway to a ledger node: like [`Self::GetEvidence`], for several transactions of a batch.
    #[tag(52)]
    GetBatchEvidence {
        /// Repeated in the reply.
        request_id: u64,
        /// The first position of the batch.
        batch: u64,
        /// The transactions.
        indices: IndexSet,
        /// The blocks to search, in ascending order.
        #[serde(
            deserialize_with = "deserialize_bounded::<{ EvidenceRequest::MAX_HEIGHT_COUNT }, _, _>"
        )]
        heights: Vec<u64>,
    },
    /// From a ledger node: the reply to [`Self::GetBatchEvidence`].
    #[tag(53)]
    BatchEvidence {
        /// The request.
        request_id: u64,
        /// `None` if the node lacks one of the blocks.
        evidence: Option<BatchEvidence>,
    },
    /// From an auditor to a relay, or from that to another auditor: a packet of a tunnel.
    #[tag(54)]
    Relay(#[serde(borrow)] Envelope<'a>),
    /// To a ledger node: asks which auditors it finds [silent](crate::liveness::Condition::Silent),
    /// including those that its liveness report omits.
    #[tag(55)]
    GetSilentAuditors {
        /// Repeated in the reply.
        request_id: u64,
    },
    /// From a ledger node: the reply to [`Self::GetSilentAuditors`], unverified.
    #[tag(56)]
    SilentAuditors {
        /// The request.
        request_id: u64,
        /// The auditors.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_AUDITOR_COUNT, _, _>")]
        auditors: Vec<AuditorId>,
    },
    /// From a gateway to an auditor: asks for its shares of the totals of that member's groups in these rows.
    #[tag(95, V4)]
    GetGroupTotals(std::ops::Range<u64>),
    /// From an auditor: the reply to [`Self::GetGroupTotals`] for one row, unverified.
    #[tag(96, V4)]
    GroupTotals(Box<TotalsShare>),
    /// From an operator to a ledger node: asks which releases it and its peers run.
    #[tag(90)]
    GetVersions {
        /// Repeated in the reply.
        request_id: u64,
    },
    /// From a ledger node: the reply to [`Self::GetVersions`], unverified.
    #[tag(91)]
    Versions {
        /// The request.
        request_id: u64,
        /// The report.
        report: VersionReport,
    },
    /// From an operator to a ledger node: asks what it observes of the other nodes.
    #[tag(65)]
    GetDiagnosis {
        /// Repeated in the reply.
        request_id: u64,
    },
    /// From a ledger node: the reply to [`Self::GetDiagnosis`], unverified.
    #[tag(66)]
    Diagnosis {
        /// The request.
        request_id: u64,
        /// The observations.
        diagnosis: crate::diagnosis::Diagnosis,
    },
    /// From a gateway to an auditor: the sender's local time. The reply shows that every earlier frame of the
    /// connection has arrived.
    #[tag(57)]
    Ping(u64),
    /// From an auditor: the reply to [`Self::Ping`], with the same value.
    #[tag(58)]
    Pong(u64),
    /// From a gateway to an auditor, which ignores it: bytes that measure the link before a [`Self::Ping`].
    #[tag(110, V5)]
    Padding(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From a gateway to a witness: asks for the votes that it stores with the batches at these positions.
    #[tag(60)]
    GetStoredVotes(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
        Vec<u64>,
    ),
    /// From a witness: the reply to [`Self::GetStoredVotes`] for the unsettled batches, unverified.
    #[tag(61)]
    StoredVotes(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
        Vec<(u64, Vec<SignedVote>)>,
    ),
}

/// The limit on frames other than deals and those from ledger nodes.
pub const MAX_CONTROL_FRAME_BYTES: usize = 4 << 20;
/// The most entries in one message, which covers the submissions of any batch.
pub const MAX_REQUESTED_ENTRY_COUNT: usize = crate::MAX_BATCH_SIZE;
/// The most blocks in one message.
pub const MAX_BLOCK_COUNT: usize = 64;
/// The most batches in [`Message::Receipts`], and in [`Message::GetAnswers`], whose reply then has at
/// most 3 MiB.
pub const MAX_REQUESTED_BATCH_COUNT: usize = 128;

/// A part of the one message that an auditor sends another in one round of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobFragment {
    /// The job.
    pub job: JobId,
    /// The round.
    pub round: u32,
    /// The number of bytes in the earlier fragments.
    pub offset: u64,
    /// Whether the fragment ends the message.
    pub is_last: bool,
    /// The content.
    pub bytes: Bytes,
}

/// A request for what some blocks hold about one transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvidenceRequest {
    /// Repeated in the reply.
    pub request_id: u64,
    /// The first position of the transaction's batch.
    pub batch: u64,
    /// The transaction's index in the batch.
    pub index: usize,
    /// The blocks to search, in ascending order.
    pub heights: Vec<u64>,
}

impl EvidenceRequest {
    /// The most blocks that a ledger node searches for one request.
    pub const MAX_HEIGHT_COUNT: usize = 16;

    /// Returns the requests that together search `heights`, each with the `request_id` 0.
    pub fn split(batch: u64, index: usize, heights: &[u64]) -> impl Iterator<Item = Self> {
        let parts = heights.chunks(Self::MAX_HEIGHT_COUNT);
        parts.map(move |part| Self { request_id: 0, batch, index, heights: part.to_vec() })
    }
}

/// Encoded messages that wait to be sent. Any may be lost; the protocol retransmits.
#[derive(Default)]
pub struct Outbox(Vec<(NodeId, Bytes)>);

impl Outbox {
    /// Queues `message` for `recipient`.
    pub fn send(&mut self, recipient: NodeId, message: &Message<'_>) {
        self.send_frame(recipient, message.to_frame());
    }

    /// Queues an encoded message for `recipient`.
    pub fn send_frame(&mut self, recipient: NodeId, frame: Bytes) {
        self.0.push((recipient, frame));
    }

    /// Removes and returns the queued messages.
    pub fn take(&mut self) -> Vec<(NodeId, Bytes)> {
        std::mem::take(&mut self.0)
    }
}

impl Message<'_> {
    /// Returns the reply to [`Self::GetRoster`], or `None` if `network` lacks the changes.
    pub fn create_roster_reply(
        network: &Network,
        known_version: u32,
        version: u32,
    ) -> Option<Self> {
        let changes = network.roster_changes().get(known_version as usize..version as usize)?;
        Some(Self::Roster { known_version, changes: RosterChanges(changes.to_vec()) })
    }

    /// Whether `frame` has the tag of a message about advice counters. It is cheaper than decoding.
    pub fn is_counter_frame(frame: &[u8]) -> bool {
        matches!(frame.first(), Some(50 | 51 | 70..=73))
    }

    /// Encodes the message into a buffer of exactly its length.
    pub fn to_frame(&self) -> Bytes {
        let length = codec::compute_length(self);
        codec::append(self, Vec::with_capacity(length)).into()
    }
}
