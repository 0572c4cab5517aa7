//! The result of executing a block: all that followers download, and what the beacon certifies.
//!
//! A result holds a bounded number of bytes for each batch that changed, whatever the number of
//! transactions, acknowledgements and votes behind the change.

mod annotation;
mod certified;
mod header;
mod records;
mod skippable;

use curlew_crypto::Digest;
use curlew_crypto::bounded::{deserialize_bounded, deserialize_nested};
use curlew_crypto::merkle::MerkleTree;
use curlew_derive::Tagged;
use curlew_rules::MemberId;
use serde::{Deserialize, Deserializer, Serialize};

pub use self::annotation::{Annotation, BatchTerms, PolicyAdoption};
pub use self::certified::{CertifiedBlock, CertifiedEvent, SignedResult, UncertifiedError};
pub use self::header::Header;
pub use self::records::{collect_records, extract_member_records, extract_records};
pub use self::skippable::{EncodedEvent, SkippableEvent};
use crate::codec::Stored;
use crate::entry::TransactionRecord;
pub use crate::ids::PolicyId;
use crate::ids::{MAX_AUDITOR_COUNT, ReplicaId};
use crate::maintenance::MaintenanceEvent;
use crate::maintenance::day::BarReason;
use crate::segment::SegmentEvent;
use crate::shards::{SessionOpening, ShardClaim};
use crate::void::VoidTerms;
use crate::{AuditorId, IndexSet, NodeId, Outcomes, codec};

/// The most events and missing holders in one result. A follower decodes a result before it can
/// check the signature, and either item takes 2 bytes to encode.
pub const MAX_RESULT_ITEM_COUNT: usize = 1 << 19;

/// Consecutive ledger positions of one member, made of its submissions in one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// The position of the first transaction, which also identifies the batch.
    pub first_position: u64,
    /// The submitting member.
    pub member: MemberId,
    /// The session of the submissions.
    pub session: u64,
    /// The submissions, in order.
    pub parts: Vec<BatchPart>,
    /// The transactions that are parts of balance statements. The others are payments.
    pub statements: IndexSet,
    /// The transactions that are never accepted. [`Event::Barred`] gives the reasons.
    pub barred: IndexSet,
    /// The root of [`TransactionRecord::build_tree`].
    pub commitment_root: Digest,
    /// [`TransactionRecord::hash_tags`].
    pub tags_digest: Digest,
}

/// One submission in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchPart {
    /// The submission's sequence number.
    pub sequence: u64,
    /// Its number of transactions.
    pub size: u16,
    /// Its index among the block's entries. The two highest bits hold the batch's [`VoidTerms`], so the event
    /// proves them, and a batch without any keeps the encoding of earlier releases.
    entry_index: u32,
}

impl BatchPart {
    const VOID_IF_FAILED_BIT: u32 = 1 << 31;
    const VOIDABLE_BIT: u32 = 1 << 30;

    /// Creates the part of the entry at `entry_index` of a block, without [`VoidTerms`].
    pub fn new(sequence: u64, size: u16, entry_index: u32) -> Self {
        assert!(entry_index < Self::VOIDABLE_BIT, "a block has fewer than 2^30 entries");
        Self { sequence, size, entry_index }
    }

    /// Its index among the block's entries.
    pub fn entry_index(&self) -> u32 {
        self.entry_index % Self::VOIDABLE_BIT
    }
}

impl Batch {
    /// Returns the batch with `terms`, which it did not have.
    pub fn with_void_terms(mut self, terms: VoidTerms) -> Self {
        self.parts[0].entry_index |= (BatchPart::VOID_IF_FAILED_BIT
            * u32::from(terms.void_if_failed))
            | (BatchPart::VOIDABLE_BIT * u32::from(terms.voidable));
        self
    }

    /// How its payments can be voided.
    pub fn void_terms(&self) -> VoidTerms {
        let bits = self.parts.first().map_or(0, |part| part.entry_index);
        VoidTerms {
            void_if_failed: bits & BatchPart::VOID_IF_FAILED_BIT != 0,
            voidable: bits & BatchPart::VOIDABLE_BIT != 0,
        }
    }

    /// The number of transactions.
    pub fn size(&self) -> usize {
        self.parts.iter().map(|part| usize::from(part.size)).sum()
    }

    /// Returns the sequence number of each transaction's submission.
    pub fn list_sequences(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().flat_map(|part| std::iter::repeat_n(part.sequence, part.size.into()))
    }

    /// Returns the index of `position` in the batch.
    pub fn find_index(&self, position: u64) -> Option<usize> {
        let index = usize::try_from(position.checked_sub(self.first_position)?).ok()?;
        (index < self.size()).then_some(index)
    }

    /// Whether `records` are the transactions of this batch.
    pub fn matches_records(&self, records: &[TransactionRecord]) -> bool {
        self.verify_records(records).is_some()
    }

    /// Returns the tree of the commitments if `records` are the transactions of this batch.
    pub fn verify_records(&self, records: &[TransactionRecord]) -> Option<MerkleTree> {
        let tree = TransactionRecord::build_tree(records);
        let has_tags = TransactionRecord::hash_tags(records) == self.tags_digest;
        (has_tags && tree.root() == self.commitment_root).then_some(tree)
    }
}

/// Transactions whose seats were verified under one proof root, at least 6 of them by their holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acceptance {
    /// The only proof root that counts for the batch.
    pub proof_root: Digest,
    /// Every transaction accepted so far.
    pub indices: IndexSet,
}

/// A change of the ledger's state. `batch` is always a batch's first position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Tagged)]
#[serde(remote = "Self", deny_unknown_fields, rename_all = "snake_case")]
pub enum Event {
    /// A member's session of release 0.1.0 began.
    #[tag(0)]
    SessionOpened(SessionOpening),
    /// Transactions were assigned their positions. This block's beacon draws their committees.
    #[tag(1)]
    Ordered(Batch),
    /// More transactions were accepted, and acknowledgements still count.
    #[tag(2)]
    Accepted {
        /// The batch.
        batch: u64,
        /// The accepted transactions.
        acceptance: Acceptance,
    },
    /// Acknowledgements no longer count. Every transaction outside `acceptance` is refused.
    #[tag(3)]
    Closed {
        /// The batch.
        batch: u64,
        /// The accepted transactions, if there are any.
        acceptance: Option<Acceptance>,
        /// The accepted transactions that have 6 holders, by the auditor that is missing.
        #[serde(deserialize_with = "deserialize_bounded::<MAX_AUDITOR_COUNT, _, _>")]
        missing: Vec<(AuditorId, IndexSet)>,
    },
    /// The block holds votes on transactions that had no verdict.
    #[tag(4)]
    Voted {
        /// The batch.
        batch: u64,
        /// The verdicts that these votes completed.
        verdicts: Box<Outcomes>,
    },
    /// The batch is closed and every accepted transaction has its verdict. The event is repeated
    /// when a later report mentions the batch.
    #[tag(5)]
    Settled {
        /// The batch.
        batch: u64,
    },
    /// A signed vote in this block or an earlier one contradicts a verdict.
    #[tag(6)]
    FalseVote {
        /// The batch.
        batch: u64,
        /// The signer.
        auditor: AuditorId,
    },
    /// Something happened to stored shares.
    #[serde(rename = "custody")]
    #[tag(7)]
    Maintenance(Box<MaintenanceEvent>),
    /// Why some transactions of the preceding [`Self::Ordered`] are never accepted.
    #[tag(8)]
    Barred {
        /// The batch.
        batch: u64,
        /// The reason.
        reason: BarReason,
        /// The transactions.
        indices: IndexSet,
    },
    /// The firms wrote off transactions of an unsettled batch. Those without a verdict never get one.
    #[tag(9)]
    WrittenOff {
        /// The batch.
        batch: u64,
        /// The transactions.
        indices: IndexSet,
    },
    /// The session of one of a member's gateway processes began.
    #[tag(10)]
    ShardsClaimed(Box<ShardClaim>),
    /// A segment has ended, or is certified.
    #[tag(11)]
    Segment(SegmentEvent),
    /// It precedes the first [`Self::Ordered`] of a block, except in the blocks of release 0.1.0.
    #[tag(12)]
    Annotated(Annotation),
    /// A policy version came into force. The blocks of release 0.1.0 lack this event.
    #[tag(13)]
    PolicyAdopted(Box<PolicyAdoption>),
    /// A [`SkippableEvent`], possibly of a later release.
    #[tag(14, V4)]
    Skippable(EncodedEvent),
    /// The member has voided further transactions of a voidable batch.
    #[tag(95, V4)]
    Voided {
        /// The batch.
        batch: u64,
        /// The transactions.
        indices: IndexSet,
    },
    /// The member can void no further transaction of a voidable batch.
    #[tag(96, V4)]
    VoidWindowEnded {
        /// The batch.
        batch: u64,
        /// All that it has voided.
        voided: IndexSet,
    },
}

impl Event {
    /// Returns the maintenance event, if this is one.
    pub fn as_maintenance(&self) -> Option<&MaintenanceEvent> {
        if let Self::Maintenance(event) = self { Some(event) } else { None }
    }

    /// Returns the batch and its accepted transactions, if the event states any.
    pub fn get_acceptance(&self) -> Option<(u64, Acceptance)> {
        match *self {
            Self::Accepted { batch, acceptance }
            | Self::Closed { batch, acceptance: Some(acceptance), .. } => Some((batch, acceptance)),
            _ => None,
        }
    }

    fn compute_leaf(&self) -> Digest {
        codec::hash("block/event", self)
    }
}

/// The output of the ledger's state machine for one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResult {
    /// The state at the block.
    pub header: Header,
    /// The changes, in order.
    #[serde(deserialize_with = "deserialize_events")]
    pub events: Vec<Event>,
}

fn deserialize_events<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<Event>, D::Error> {
    deserialize_nested(source, MAX_RESULT_ITEM_COUNT, |event| match event {
        Event::Closed { missing, .. } => missing.len(),
        Event::Annotated(it) => it.batches.iter().map(|terms| 1 + terms.values().len() / 16).sum(),
        _ => 0,
    })
}

impl Stored<'_> for BlockResult {
    const FORMAT_VERSION: u8 = 1;
}

impl BlockResult {
    /// Returns the digest that the beacon signature covers.
    pub fn compute_digest(&self) -> Digest {
        hash_result(&self.header, self.build_event_tree().root())
    }

    /// The latest block up to this one that has a maintenance event, or 0.
    pub fn get_maintenance_height(&self) -> u64 {
        let has_event = self.list_maintenance_events().next().is_some();
        if has_event { self.header.height } else { self.header.previous_maintenance_height }
    }

    /// The maintenance events, in order.
    pub fn list_maintenance_events(&self) -> impl Iterator<Item = &MaintenanceEvent> {
        self.events.iter().filter_map(Event::as_maintenance)
    }

    fn build_event_tree(&self) -> MerkleTree {
        MerkleTree::new(self.events.iter().map(Event::compute_leaf).collect())
    }
}

fn hash_result(header: &Header, event_root: Digest) -> Digest {
    codec::hash("block/result", &(header, event_root))
}

impl Batch {
    /// The process that submitted the batch.
    pub fn get_gateway(&self) -> NodeId {
        NodeId::from_replica(self.member, ReplicaId::from_session(self.session))
    }
}

impl Event {
    /// Returns the claim, if the event opens a session.
    pub fn get_claim(&self) -> Option<ShardClaim> {
        match self {
            &Self::SessionOpened(opening) => Some(opening.into()),
            Self::ShardsClaimed(claim) => Some((**claim).clone()),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_beacon::BeaconSignature;

    use super::*;
    use crate::message::FeedItem;
    use crate::roster::RosterId;

    fn is_decodable(events: Vec<Event>) -> bool {
        let roster = RosterId { version: 0, digest: Digest([0; 32]) };
        let header = Header {
            beacon_key_index: 0,
            height: 1,
            policy: None,
            roster,
            suspended: Vec::new(),
            previous_maintenance_height: 0,
            next_position: 1,
        };
        BlockResult::from_stored(&BlockResult { header, events }.to_stored()).is_ok()
    }

    fn create_closing(missing_count: usize) -> Event {
        let missing = vec![(AuditorId(0), IndexSet::default()); missing_count];
        Event::Closed { batch: 1, acceptance: None, missing }
    }

    #[test]
    fn events_and_missing_holders_are_bounded_together() {
        assert!(is_decodable(vec![create_closing(MAX_AUDITOR_COUNT)]));
        assert!(!is_decodable(vec![create_closing(MAX_AUDITOR_COUNT + 1)]));
        let mut events = vec![create_closing(1023); MAX_RESULT_ITEM_COUNT / 1024];
        assert!(is_decodable(events.clone()));
        events.push(Event::Settled { batch: 1 });
        assert!(!is_decodable(events));
    }

    #[test]
    fn record_lists_of_a_feed_item_are_bounded() {
        let signature = BeaconSignature([0; _]);
        for count in [MAX_RESULT_ITEM_COUNT, MAX_RESULT_ITEM_COUNT + 1] {
            let records = vec![Vec::new(); count];
            let item = FeedItem {
                height: 1,
                omitted_count: 0,
                latest_height: 1,
                result: &[],
                signature,
                records,
            };
            let is_decodable = codec::decode::<FeedItem>(&codec::encode(&item)).is_ok();
            assert_eq!(is_decodable, count == MAX_RESULT_ITEM_COUNT);
        }
    }
}
