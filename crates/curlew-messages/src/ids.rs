//! The identifiers of firms, nodes and policies. Every other module may import them.

use curlew_crypto::Digest;
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

use crate::codec::Stored;

/// The most audit firms that a network can have.
pub const MAX_FIRM_COUNT: usize = 32;

/// The most auditors that a network can have, retired ones included.
pub const MAX_AUDITOR_COUNT: usize = 4096;

/// The index of a firm, and of its ledger node, in the roster, which starts as [`Genesis::firms`](crate::Genesis::firms).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FirmId(pub u8);

/// The index of an auditor in the roster, which starts as [`Genesis::auditors`](crate::Genesis::auditors).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AuditorId(pub u16);

/// The most gateway processes of one member.
pub const MAX_REPLICA_COUNT: usize = 16;

/// The bits of a session number above these are its replica, so a batch names the process that
/// deals it. The number stays below 2^53, which every JSON parser keeps exact.
const SESSION_COUNTER_BIT_COUNT: u32 = 40;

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

/// Any process with an identity key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// The ledger node of a firm.
    Ledger(FirmId),
    /// An auditor.
    Auditor(AuditorId),
    /// The gateway of a member, or the first of its processes.
    Gateway(MemberId),
    /// The operator of a firm.
    Operator(FirmId),
    /// A further gateway process of a member, with the same key. [`Self::from_replica`] creates it.
    Replica(MemberId, ReplicaId),
    /// A further connection with the key of a firm's operator, numbered from 1 by a ledger node.
    OperatorConnection(FirmId, u8),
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

/// A version of the policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyId {
    /// Counts from 1.
    pub version: u64,
    /// The digest of the encoded policy.
    pub digest: Digest,
}

impl Stored<'_> for PolicyId {
    const FORMAT_VERSION: u8 = 1;
}
