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

use crate::NodeId;
use crate::block::{Batch, Event};
use crate::entry::{SessionOpening, Tag};

/// The number of shards of each member.
pub const SHARD_COUNT: u8 = 64;
/// The most gateway processes of one member.
pub const MAX_REPLICA_COUNT: usize = 16;
/// The bits of a session number above these are its replica, so a batch names the process that
/// deals it. The number stays below 2^53, which every JSON parser keeps exact.
const SESSION_COUNTER_BIT_COUNT: u32 = 40;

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

/// The index of a gateway process among those of its member.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReplicaId(pub u8);

impl ReplicaId {
    /// Returns the replicas of a member that runs `replica_count` processes.
    pub fn list(replica_count: usize) -> impl Iterator<Item = Self> + Clone {
        (0..replica_count as u8).map(Self)
    }

    /// Returns the replica of the session with `number`.
    pub fn from_session(number: u64) -> Self {
        Self((number >> SESSION_COUNTER_BIT_COUNT).min(MAX_REPLICA_COUNT as u64 - 1) as u8)
    }

    /// The number of the replica's first session.
    pub fn get_first_session(self) -> u64 {
        (u64::from(self.0) << SESSION_COUNTER_BIT_COUNT) + 1
    }

    /// Returns the name of the process: `m01`, `m01-g2`, `m01-g3` and so on.
    pub fn format_name(self, member_name: &str) -> String {
        match self.0 {
            0 => member_name.to_owned(),
            index => format!("{member_name}-g{}", u16::from(index) + 1),
        }
    }
}

impl NodeId {
    /// Returns the gateway process `replica` of `member`.
    pub fn from_replica(member: MemberId, replica: ReplicaId) -> Self {
        if replica.0 == 0 { Self::Gateway(member) } else { Self::Replica(member, replica) }
    }

    /// Returns the member and the replica of a gateway process.
    pub fn as_replica(self) -> Option<(MemberId, ReplicaId)> {
        match self {
            Self::Gateway(member) => Some((member, ReplicaId(0))),
            Self::Replica(member, replica) => Some((member, replica)),
            _ => None,
        }
    }

    /// Returns the roster's name for the key that the process holds.
    pub fn to_identity(self) -> Self {
        match self {
            Self::Replica(member, _) => Self::Gateway(member),
            Self::OperatorConnection(firm, _) => Self::Operator(firm),
            _ => self,
        }
    }
}

impl Batch {
    /// The process that submitted the batch.
    pub fn get_gateway(&self) -> NodeId {
        NodeId::from_replica(self.member, ReplicaId::from_session(self.session))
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
