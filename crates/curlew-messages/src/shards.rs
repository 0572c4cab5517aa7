//! The gateway processes of one member, and the shards that divide its payment ids among them.
//!
//! Each process, or *replica*, has one session on the ledger, and each shard belongs to at most one
//! session. The ledger orders only records of the session's shards, so a payment id has one writer.
//! A session never gains a shard: a replica that needs one opens a new session. See
//! journal/gateway-replicas.md.

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr, Sub};

use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

pub use crate::ids::{MAX_REPLICA_COUNT, ReplicaId};
use crate::tag::Tag;

/// The number of shards of each member.
pub const SHARD_COUNT: u8 = 64;

/// Starts every nonce, which tells the sessions of this release from those of 0.1.0.
pub const NONCE_PREFIX: &[u8; 4] = b"log2";

/// Returns the nonce of a session under the key after `rotation_count` rotations, in one of
/// `replica_count` processes. It has the last 72 bits of `random`, and must differ only among the starts
/// of one member's processes.
pub fn create_session_nonce(
    rotation_count: u16,
    replica_count: usize,
    Tag(mut random): Tag,
) -> Tag {
    let header =
        [&NONCE_PREFIX[..], &rotation_count.to_be_bytes(), &[replica_count as u8]].concat();
    random[..header.len()].copy_from_slice(&header);
    Tag(random)
}

/// Returns the `rotation_count` and the `replica_count` of [`create_session_nonce`].
pub fn parse_session_nonce(nonce: Tag) -> (u16, usize) {
    match nonce.0.strip_prefix(NONCE_PREFIX) {
        Some(&[high, low, count, ..]) => (u16::from_be_bytes([high, low]), count.into()),
        _ => (0, 1),
    }
}

/// A class of one member's id tags. The index is below [`SHARD_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shard(u8);

impl Shard {
    /// The shard of every part of a statement. With several writers, one revision could get parts
    /// of different statements.
    pub const STATEMENTS: Self = Self(0);

    /// Returns the shard of the payment with `id_tag`.
    pub fn from_id_tag(id_tag: Tag) -> Self {
        Self(id_tag.0[15] % SHARD_COUNT)
    }

    /// Returns the shard of a transaction of `kind`.
    pub fn from_transaction(kind: curlew_rules::TransactionKind, id_tag: Tag) -> Self {
        match kind {
            curlew_rules::TransactionKind::Payment => Self::from_id_tag(id_tag),
            _ => Self::STATEMENTS,
        }
    }

    /// The index.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A set of shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSet(u64);

impl ShardSet {
    /// Every shard.
    pub const ALL: Self = Self(u64::MAX);

    /// Whether `shard` is in the set.
    pub fn contains(self, shard: Shard) -> bool {
        self.0 >> shard.0 & 1 == 1
    }

    /// Whether the set has no shard.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The number of shards.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The shards, in ascending order.
    pub fn iter(self) -> impl Iterator<Item = Shard> {
        (0..SHARD_COUNT).map(Shard).filter(move |&shard| self.contains(shard))
    }
}

impl FromIterator<Shard> for ShardSet {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> Self {
        Self(shards.into_iter().fold(0, |bits, shard| bits | 1 << shard.0))
    }
}

impl BitOr for ShardSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for ShardSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ShardSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

/// Opens a session that owns `shards`, and ends the earlier session of the same replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardClaim {
    /// The new session. Its number exceeds that of its replica's current session.
    pub opening: SessionOpening,
    /// Its shards, which the other sessions lose.
    pub shards: ShardSet,
    /// The claim fails if any other session owns one of `shards`. So of two concurrent claims only
    /// one succeeds, and a delayed one cannot undo a later takeover.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_REPLICA_COUNT, _, _>")]
    pub replaced_sessions: Vec<u64>,
    /// The replicas that the claimant has found failed. Their unclosed batches are *orphaned*: they
    /// expire early, so that the payments in them can be ordered again.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_REPLICA_COUNT, _, _>")]
    pub failed_replicas: Vec<ReplicaId>,
}

impl ShardClaim {
    /// The claimant.
    pub fn get_replica(&self) -> ReplicaId {
        ReplicaId::from_session(self.opening.session)
    }

    /// Whether the claim orphans the unclosed batches of the session with `number`.
    pub fn orphans_session(&self, number: u64) -> bool {
        self.failed_replicas.contains(&ReplicaId::from_session(number))
    }
}

/// Release 0.1.0 had one process for each member, so its opening takes every shard.
impl From<SessionOpening> for ShardClaim {
    fn from(opening: SessionOpening) -> Self {
        let (replaced_sessions, failed_replicas) = Default::default();
        Self { opening, shards: ShardSet::ALL, replaced_sessions, failed_replicas }
    }
}

/// The current session of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session<T> {
    /// The number of the opening.
    pub number: u64,
    /// The shards that the session still owns.
    pub shards: ShardSet,
    /// What the owner of the table keeps for the session.
    pub state: T,
}

/// The current sessions of one member. The ledger and the member's gateways derive the same table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTable<T>(BTreeMap<ReplicaId, Session<T>>);

impl<T> Default for SessionTable<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> SessionTable<T> {
    /// Returns the current session of `replica`.
    pub fn get_session(&self, replica: ReplicaId) -> Option<&Session<T>> {
        self.0.get(&replica)
    }

    /// Returns the session with `number`, if it is current.
    pub fn find_session_mut(&mut self, number: u64) -> Option<&mut Session<T>> {
        self.0.get_mut(&ReplicaId::from_session(number)).filter(|it| it.number == number)
    }

    /// The current sessions, by ascending replica.
    pub fn iter(&self) -> impl Iterator<Item = &Session<T>> {
        self.0.values()
    }

    /// Returns the replica whose session owns `shard`.
    pub fn find_owner(&self, shard: Shard) -> Option<ReplicaId> {
        self.0.iter().find(|(_, session)| session.shards.contains(shard)).map(|(&id, _)| id)
    }

    /// Returns the numbers of the sessions that own any of `shards`.
    pub fn list_owning_sessions(&self, shards: ShardSet) -> impl Iterator<Item = u64> {
        self.iter().filter(move |it| !(it.shards & shards).is_empty()).map(|it| it.number)
    }

    /// Whether the ledger grants `claim`.
    pub fn admits_claim(&self, claim: &ShardClaim) -> bool {
        let current_number = self.get_session(claim.get_replica()).map_or(0, |it| it.number);
        claim.opening.session > current_number
            && (self.list_owning_sessions(claim.shards))
                .all(|number| claim.replaced_sessions.contains(&number))
    }

    /// Opens the session with `number`, and moves `shards` to it.
    pub fn open_session(&mut self, number: u64, shards: ShardSet, state: T) {
        self.0.values_mut().for_each(|session| session.shards = session.shards - shards);
        self.0.insert(ReplicaId::from_session(number), Session { number, shards, state });
    }
}

/// Voids every unordered submission of its replica's earlier sessions. A gateway opens a session
/// whenever it starts, so that nothing it sent before a crash can be ordered afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionOpening {
    /// The gateway's member.
    pub member: MemberId,
    /// Greater than the number of the replica's current session.
    pub session: u64,
    /// A random value by which the gateway recognizes its own opening.
    pub nonce: Tag,
}
