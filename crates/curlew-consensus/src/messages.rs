//! What ledger nodes send each other.

use bytes::Bytes;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::sha256;
use curlew_beacon::{BeaconSignature, DividedShare};
use curlew_crypto::{Digest, Signature};
use serde::{Deserialize, Serialize};

use crate::MAX_BLOCK_ENTRIES;
use crate::block::{Block, HashedBlock};
use crate::codec::deserialize_bounded;
use crate::handover::Handover;
use crate::storage::{Record, SnapshotInfo};

pub const MAX_RESPONSE_ITEMS: usize = 128;

/// How much a node asks for in one request.
pub const TARGET_RESPONSE_BYTES: usize = 1 << 20;

/// History takes no further record at this size, so a range near the target is seldom cut short.
pub const FULL_RESPONSE_BYTES: usize = 3 * TARGET_RESPONSE_BYTES;

#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    pub id: u64,
    pub body: T,
}

/// Heights count key generation blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Status,
    /// The entries of a proposal that the sender lacks.
    Entries(EntrySelection),
    /// Reports that the sender's vote had to wait for those entries.
    RecordDelay(EntrySelection),
    /// A block and its ancestors down to `lowest_height`. Without `height`, only a recent block is
    /// found.
    Ancestors {
        digest: Digest,
        height: Option<u64>,
        lowest_height: u64,
    },
    /// Executed blocks with their commits, from `height` down to `lowest_height`.
    History {
        height: u64,
        lowest_height: u64,
    },
    /// The signatures of consecutive blocks from `height` up.
    Signatures {
        height: u64,
    },
    Snapshots,
    SnapshotChunk {
        height: u64,
        offset: u64,
    },
    /// The executed height, and the latest handover if its epoch is above `epoch`.
    Progress {
        epoch: u64,
    },
    /// For [`Config::serve_peer`](crate::Config::serve_peer).
    Application(Bytes),
}

/// A list can be shorter than requested, or empty.
#[derive(Serialize, Deserialize)]
pub enum Response {
    Status(PeerStatus),
    Entries(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")] Vec<Bytes>,
    ),
    Recorded,
    Records(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")] Vec<Record>,
    ),
    Signatures(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")]
        Vec<BeaconSignature>,
    ),
    Snapshots(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")]
        Vec<SnapshotInfo>,
    ),
    SnapshotChunk(Bytes),
    Progress {
        height: u64,
        handover: Option<Box<Handover>>,
    },
    Application(Bytes),
}

pub type Certificate = types::Certificate<Scheme, sha256::Digest>;

pub type Finalization = types::Finalization<Scheme, sha256::Digest>;

pub type Vote = types::Vote<Scheme, sha256::Digest>;

/// A node's answer to a peer that has started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub epoch: u64,
    /// The sender has voted in no later view of `epoch`, and in no later epoch.
    pub view: u64,
    /// The sender's latest finalization, as an encoded certificate.
    pub finalization: Option<Bytes>,
    /// The latest encoded vote that the sender has received from the requester.
    pub requester_vote: Option<Bytes>,
}

/// Some entries of a proposed block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntrySelection {
    pub digest: Digest,
    /// One bit for each entry.
    bitmap: Vec<u8>,
}

impl EntrySelection {
    pub fn new(digest: Digest, indices: impl IntoIterator<Item = usize>) -> Self {
        let mut bitmap = Vec::new();
        for index in indices {
            bitmap.resize(bitmap.len().max(index / 8 + 1), 0);
            bitmap[index / 8] |= 1 << (index % 8);
        }
        Self { digest, bitmap }
    }

    pub fn list_indices(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.bitmap.len()).filter(|index| self.bitmap[index / 8] >> (index % 8) & 1 == 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The referenced entries are empty.
    pub block: Block,
    /// The index and the digest of each referenced entry.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")]
    pub references: Vec<(usize, Digest)>,
}

impl From<Block> for Proposal {
    fn from(block: Block) -> Self {
        Self { block, references: Vec::new() }
    }
}

impl Proposal {
    /// Replaces the entries of `hashed` whose indices satisfy `is_referenced` with references.
    pub fn new(hashed: &HashedBlock, is_referenced: impl Fn(usize) -> bool) -> Self {
        let digests = hashed.entry_digests.iter().copied().enumerate();
        let references: Vec<_> = digests.filter(|&(index, _)| is_referenced(index)).collect();
        let mut block = hashed.block.clone();
        references.iter().for_each(|&(index, _)| block.entries[index] = Bytes::new());
        Self { block, references }
    }
}

/// What a share signs, in the order of signing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subject {
    /// The application height.
    pub height: u64,
    /// The handover that follows the block, rather than its result.
    pub is_handover: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SignatureShare {
    pub epoch: u64,
    pub subject: Subject,
    pub statement: Statement,
}

#[derive(Serialize, Deserialize)]
pub enum Statement {
    Share(DividedShare),
    /// What the sender would sign. It precedes the share under [`SigningRule::AfterQuorum`](crate::SigningRule::AfterQuorum).
    Announcement(Digest),
}

/// A receiver's statement that some dealers have sent it valid shares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Approval {
    pub receiver: usize,
    /// Bit `i` stands for the one dealing of dealer `i` in the chain.
    pub dealers: u32,
    pub signature: Signature,
}
