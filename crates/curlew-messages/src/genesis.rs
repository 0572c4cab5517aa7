//! The genesis file: the public keys and parameters that found a network.

use std::collections::HashSet;

use curlew_crypto::{COMMITTEE_SIZE, Digest, PublicKey};
use curlew_rules::{DirectoryError, MAX_MEMBER_COUNT, MemberDirectory};
use serde::{Deserialize, Serialize};

pub use crate::ids::{AuditorId, FirmId, MAX_AUDITOR_COUNT, MAX_FIRM_COUNT};
use crate::schedule::{BlockRetention, DayWindows, Schedule, Setting, VoidWindow};
use crate::{ProtocolVersion, codec};

/// The format version of a new genesis file. Version 1 lacks [`Parameters::day_windows`]. From 2 on, it
/// is the network's first [`ProtocolVersion`].
pub const GENESIS_VERSION: u32 = ProtocolVersion::LATEST as u32;

/// Everything that nodes and offline verifiers trust from the start. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// At most [`GENESIS_VERSION`].
    pub version: u32,
    /// The audit firms, each with one ledger node.
    pub firms: Vec<Firm>,
    /// The auditors of all firms.
    pub auditors: Vec<Auditor>,
    /// The members, each with one gateway.
    pub members: Vec<Member>,
    /// The ledger's timeouts.
    pub parameters: Parameters,
}

/// An audit firm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Firm {
    /// For example `f01`. Its ledger node is named `f01-ledger`.
    pub name: String,
    /// The key with which the firm approves policies.
    pub operator_key: PublicKey,
    /// The identity of the firm's ledger node.
    pub ledger_key: PublicKey,
    /// The key of the ledger node's consensus votes.
    pub consensus_key: PublicKey,
    /// The `host:port` on which the ledger node serves auditors, gateways and operators.
    pub ledger_address: String,
    /// The `host:port` on which the ledger node serves the other ledger nodes.
    pub consensus_address: String,
}

impl Firm {
    /// Returns the firm's keys, its name, and the names of its ledger node and operator.
    pub(crate) fn list_labels(&self) -> impl Iterator<Item = String> + use<> {
        let keys = [self.operator_key, self.ledger_key, self.consensus_key];
        let names = ["", "-ledger", "-operator"].map(|suffix| format!("{}{suffix}", self.name));
        keys.map(|key| key.to_string()).into_iter().chain(names)
    }
}

/// An auditor node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Auditor {
    /// For example `f01-a1`.
    pub name: String,
    /// The firm that runs the node.
    pub firm: FirmId,
    /// The node's identity.
    pub public_key: PublicKey,
    /// The `host:port` on which the node serves gateways and other auditors.
    pub address: String,
}

/// A member of the trade network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For example `m01`.
    pub name: String,
    /// The identity of the member's gateway.
    pub public_key: PublicKey,
}

/// Durations in ledger time, which advances with blocks and ignores wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The time after ordering within which a transaction needs its acknowledgements.
    pub acceptance_timeout_ms: u64,
    /// The time that an auditor may lag behind the others before it is left out of new draws.
    pub silence_timeout_ms: u64,
    /// The schedule until a motion replaces it.
    pub schedule: Schedule,
    /// The windows of days until a motion changes them. `None` means the defaults, and is left out
    /// of the encoding, so a version 1 genesis keeps its network id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_windows: Option<DayWindows>,
    /// The block retention until a motion changes it. The default is left out of the encoding too.
    #[serde(default, skip_serializing_if = "BlockRetention::is_default")]
    pub block_retention_ms: BlockRetention,
    /// The void window until a motion changes it, likewise.
    #[serde(default, skip_serializing_if = "VoidWindow::is_default")]
    pub void_window_ms: VoidWindow,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            acceptance_timeout_ms: 3000,
            silence_timeout_ms: 1000,
            schedule: Schedule::default(),
            day_windows: Some(DayWindows::default()),
            block_retention_ms: BlockRetention::default(),
            void_window_ms: VoidWindow::default(),
        }
    }
}

/// A genesis that cannot found a network.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// The file is of another release.
    #[error("genesis version is {0}, expected 1 to {GENESIS_VERSION}")]
    Version(u32),
    /// A list is too short or too long.
    #[error("genesis has {actual} {list}, expected {minimum} to {maximum}")]
    Count {
        /// The list's name.
        list: &'static str,
        /// Its length.
        actual: usize,
        /// The least length allowed.
        minimum: usize,
        /// The greatest length allowed.
        maximum: usize,
    },
    /// An auditor's firm index is out of range.
    #[error("auditor {0} names a firm that the genesis does not list")]
    UnknownFirm(String),
    /// A firm could not take a committee seat.
    #[error("firm {0} has no auditor")]
    FirmWithoutAuditor(String),
    /// The schedule is invalid.
    #[error("{0}")]
    Schedule(String),
    /// Two nodes share a name or a key.
    #[error("name or key {0} appears twice in the genesis")]
    Duplicate(String),
    /// A file could not name some member.
    #[error(transparent)]
    MemberName(#[from] DirectoryError),
}

impl Genesis {
    /// Returns the members by name.
    pub fn create_member_directory(&self) -> Result<MemberDirectory, DirectoryError> {
        MemberDirectory::new(self.members.iter().map(|member| &member.name))
    }

    /// Checks the version, the list lengths and that names and keys are distinct.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if !(1..=GENESIS_VERSION).contains(&self.version) {
            return Err(GenesisError::Version(self.version));
        }
        let Parameters { schedule, day_windows, block_retention_ms, void_window_ms, .. } =
            self.parameters;
        Setting::apply_all(
            &[],
            (
                schedule,
                day_windows,
                block_retention_ms,
                Default::default(),
                void_window_ms,
                Default::default(),
            ),
        )
        .map_err(GenesisError::Schedule)?;
        for (list, actual, minimum, maximum) in [
            ("firms", self.firms.len(), COMMITTEE_SIZE, MAX_FIRM_COUNT),
            ("auditors", self.auditors.len(), COMMITTEE_SIZE, MAX_AUDITOR_COUNT),
            ("members", self.members.len(), 1, MAX_MEMBER_COUNT),
        ] {
            if !(minimum..=maximum).contains(&actual) {
                return Err(GenesisError::Count { list, actual, minimum, maximum });
            }
        }
        let mut has_auditor = vec![false; self.firms.len()];
        for auditor in &self.auditors {
            *has_auditor
                .get_mut(usize::from(auditor.firm.0))
                .ok_or_else(|| GenesisError::UnknownFirm(auditor.name.clone()))? = true;
        }
        if let Some(index) = has_auditor.iter().position(|present| !present) {
            return Err(GenesisError::FirmWithoutAuditor(self.firms[index].name.clone()));
        }
        let mut seen = HashSet::new();
        match self.list_labels().find(|label| !seen.insert(label.clone())) {
            Some(label) => Err(GenesisError::Duplicate(label)),
            None => Ok(self.create_member_directory().map(drop)?),
        }
    }

    /// Returns every name and key.
    pub(crate) fn list_labels(&self) -> impl Iterator<Item = String> {
        let auditors = self.auditors.iter().map(|auditor| (&auditor.name, auditor.public_key));
        let members = self.members.iter().map(|member| (&member.name, member.public_key));
        let node_labels =
            auditors.chain(members).flat_map(|(name, key)| [name.clone(), key.to_string()]);
        self.firms.iter().flat_map(Firm::list_labels).chain(node_labels)
    }

    /// Returns the identifier that every signature of the network binds. Addresses are left out,
    /// so a node can move without founding a new network.
    pub fn compute_network_id(&self) -> Digest {
        let mut identities = self.clone();
        for firm in &mut identities.firms {
            firm.ledger_address.clear();
            firm.consensus_address.clear();
        }
        for auditor in &mut identities.auditors {
            auditor.address.clear();
        }
        codec::hash("genesis", &identities)
    }
}
