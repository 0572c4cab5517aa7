//! The roster: the firms, auditors and members of the genesis, after a sequence of changes.
//!
//! The version is the number of changes, and the digest is a hash chain over them that starts at
//! the network identifier. Any version therefore contains all earlier ones. Identifiers are
//! append-only, and no name or key is used twice.

mod firms;
mod members;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{COMMITTEE_SIZE, Digest, PublicKey};
use curlew_rules::{MAX_MEMBER_COUNT, MemberDirectory, MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

use self::firms::Epoch;
pub use self::firms::LedgerNode;
pub use self::members::MemberRecord;
use crate::genesis::{Auditor, Firm, Genesis, Member};
use crate::ids::{MAX_AUDITOR_COUNT, MAX_FIRM_COUNT};
use crate::upgrade::{ProtocolChange, UpgradeError, Versions};
use crate::{AuditorId, FirmId, ProtocolVersion, codec};

/// The most changes that a roster can have.
pub const MAX_ROSTER_CHANGE_COUNT: usize = 1 << 16;
const MAX_NAME_LENGTH: usize = 64;
/// A domain name, a colon and a port.
const MAX_ADDRESS_LENGTH: usize = 253 + 1 + 5;

/// A version of the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterId {
    /// The number of changes since the genesis.
    pub version: u32,
    /// The hash chain over these changes.
    pub digest: Digest,
}

impl RosterId {
    /// Returns the identifier of the roster that `change` makes of this one.
    pub(crate) fn append_change(self, change: &RosterChange) -> Self {
        Self { version: self.version + 1, digest: codec::hash("roster", &(self, change)) }
    }
}

/// The status of an auditor, a firm or a member. It only advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// Takes part in draws, unless it is suspended. A member sends and receives payments.
    Active,
    /// Is left out of draws, and still serves and deals its shares. A member only files statements.
    Leaving,
    /// Is no longer a peer. Its key verifies old votes and has no other effect.
    Retired,
}

impl std::fmt::Display for Status {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Active => "active",
            Self::Leaving => "leaving",
            Self::Retired => "retired",
        })
    }
}

/// One step from a version of the roster to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum RosterChange {
    /// Admits an active auditor under the next identifier.
    AddAuditor(Auditor),
    /// Makes an active auditor a leaving one.
    DrainAuditor(AuditorId),
    /// Makes a leaving auditor a retired one.
    RetireAuditor(AuditorId),
    /// Changes an auditor's address. It then takes precedence over the one in the genesis.
    MoveAuditor {
        /// The auditor.
        auditor: AuditorId,
        /// The new `host:port`.
        address: String,
    },
    /// Replaces the identity key of a member's gateway.
    RotateGatewayKey {
        /// The member.
        member: MemberId,
        /// The new key.
        public_key: PublicKey,
    },
    /// Replaces the key with which a firm approves changes.
    RotateOperatorKey {
        /// The firm.
        firm: FirmId,
        /// The new key.
        public_key: PublicKey,
    },
    /// Admits an active firm without auditors. The identifier must be the next one.
    AddFirm(FirmId, Firm),
    /// Makes an active firm and its active auditors leaving ones.
    DrainFirm(FirmId),
    /// Changes a ledger node's addresses. They then take precedence over those in the genesis.
    MoveLedgerNode {
        /// The firm.
        firm: FirmId,
        /// The new [`Firm::ledger_address`].
        ledger_address: String,
        /// The new [`Firm::consensus_address`].
        consensus_address: String,
    },
    /// Replaces both keys of a ledger node.
    RotateLedgerKeys {
        /// The firm.
        firm: FirmId,
        /// The new [`Firm::ledger_key`].
        ledger_key: PublicKey,
        /// The new [`Firm::consensus_key`].
        consensus_key: PublicKey,
    },
    /// Records that the roster's ledger nodes have taken over in this epoch of consensus, and retires
    /// the leaving firms that are not among them. Only the ledger makes this change.
    StartEpoch(u64),
    /// Makes a network with a genesis of version 1 draw in lanes. Only the ledger makes this change.
    StartLanes,
    /// Admits an active member under the next identifier. Only the ledger makes this change.
    AddMember {
        /// The member.
        member: Member,
        /// The earliest settlement date of its payments.
        first_date: SettlementDate,
    },
    /// Makes an active or draining member a leaving one that is not eligible. Only the ledger makes this change.
    RemoveMember(MemberId),
    /// Makes a leaving member a retired one. Only the ledger makes this change.
    RetireMember(MemberId),
    /// Starts the rules of [`ProtocolVersion::V3`]. Only the ledger makes this change.
    StartRevisedRules {
        /// The first position that is ordered under them.
        first_position: u64,
    },
    /// Makes an active member a leaving one that [is draining](MemberRecord::is_draining). Only the ledger makes
    /// this change.
    DrainMember(MemberId),
    /// Starts a protocol version with the next block. Only the ledger makes this change.
    StartProtocolVersion {
        /// The version.
        #[serde(deserialize_with = "codec::since_v4::deserialize_variant")]
        version: u8,
        /// The first position that is ordered under it.
        first_position: u64,
    },
    /// Like [`Self::RemoveMember`], but the member still receives payments. Only the ledger makes this change.
    DismissMember {
        /// The member.
        member: MemberId,
        /// The latest settlement date of those payments.
        #[serde(deserialize_with = "codec::since_v4::deserialize_variant")]
        last_date: SettlementDate,
    },
    /// Advances a rolling upgrade. Only the ledger makes this change.
    ChangeProtocol {
        /// The step.
        #[serde(deserialize_with = "codec::since_v4::deserialize_variant")]
        change: ProtocolChange,
        /// The first position that is ordered after it.
        first_position: u64,
    },
}

/// Consecutive changes, of a length that is bounded when they are decoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RosterChanges(
    #[serde(deserialize_with = "deserialize_bounded::<MAX_ROSTER_CHANGE_COUNT, _, _>")]
    pub  Vec<RosterChange>,
);

/// The reason that a [`RosterChange`] is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RosterError {
    /// The change names an auditor that was never admitted.
    #[error("the roster has no auditor with index {}", .0.0)]
    UnknownAuditor(AuditorId),
    /// The change names a firm that was never admitted.
    #[error("the roster has no firm with index {}", .0.0)]
    UnknownFirm(FirmId),
    /// The change names a member that was never admitted.
    #[error("the roster has no member with index {}", .0.0)]
    UnknownMember(MemberId),
    /// The change does not apply to an auditor, a firm or a member of this status.
    #[error("{name} is {actual}, expected {expected}")]
    UnexpectedStatus {
        /// The auditor, firm or member.
        name: String,
        /// Its status.
        actual: Status,
        /// The status that the change needs.
        expected: Status,
    },
    /// A name or key is in use, or has been.
    #[error("name or key {0} has been used before")]
    Duplicate(String),
    /// A name is unfit for logs and file names.
    #[error(
        "expected a name of up to {MAX_NAME_LENGTH} ASCII letters, digits, `-` and `_`, starting \
         with a letter or a digit"
    )]
    InvalidName,
    /// An address cannot be dialed.
    #[error("an address must be host:port, of at most {MAX_ADDRESS_LENGTH} ASCII characters")]
    InvalidAddress,
    /// No committee could be drawn afterwards.
    #[error("{0} firms would have an active auditor, expected at least {COMMITTEE_SIZE}")]
    TooFewFirms(usize),
    /// See [`check_removal`](crate::firm_counts::check_removal).
    #[error(
        "7 firms would have an active auditor, expected at least 8 in a network of 10 or more firms; \
         add an auditor to another firm first"
    )]
    NoSubstitute,
    /// Every auditor identifier is taken.
    #[error("the roster has reached its limit of {MAX_AUDITOR_COUNT} auditors, retired included")]
    TooManyAuditors,
    /// Consensus has no room for another ledger node.
    #[error("the roster has reached its limit of {MAX_FIRM_COUNT} firms, leaving included")]
    TooManyFirms,
    /// Another firm was admitted since the change was written, or every identifier is taken.
    #[error("the new firm has index {}, expected {expected}", .actual.0)]
    UnexpectedFirmId {
        /// The identifier in the change.
        actual: FirmId,
        /// The number of firms that there have been.
        expected: usize,
    },
    /// A key does not decode.
    #[error("{0} is not an Ed25519 public key")]
    InvalidKey(PublicKey),
    /// Ledger keys are rotated one firm at a time.
    #[error("the new ledger keys of {0} are not in force yet")]
    RotationPending(String),
    /// The roster takes no further change.
    #[error("the roster has reached its limit of {MAX_ROSTER_CHANGE_COUNT} changes")]
    TooManyChanges,
    /// Every member identifier is taken.
    #[error("the roster has reached its limit of {MAX_MEMBER_COUNT} members, removed included")]
    TooManyMembers,
    /// The change removes the last member.
    #[error("0 members would be active, expected at least 1")]
    NoActiveMember,
    /// See [`check_removal`](crate::firm_counts::check_removal).
    #[error(
        "{0} firms would remain, expected at least {MIN_DEPLOYMENT_FIRM_COUNT}, since with fewer any 3 of \
         them can forge blocks and certificates; add a firm first"
    )]
    TooFewLedgerFirms(usize),
    /// See [`check_unforced_loss`](crate::firm_counts::check_unforced_loss).
    #[error(
        "{0} firms would have an active auditor, expected at least {MIN_AUDITING_FIRM_COUNT}, since all \
         payments stop while fewer than {COMMITTEE_SIZE} firms verify them; replace the lost auditors in \
         the same command, or declare the loss with --force"
    )]
    TooFewSpareFirms(usize),
    /// A step of an upgrade is out of order.
    #[error(transparent)]
    Upgrade(#[from] UpgradeError),
}

/// Every firm, auditor and member there has been, indexed by identifier.
#[derive(Clone, Debug)]
pub(crate) struct Roster {
    pub(crate) id: RosterId,
    pub(crate) changes: Vec<RosterChange>,
    pub(crate) firms: Vec<(Firm, Status)>,
    pub(crate) auditors: Vec<(Auditor, Status)>,
    pub(crate) members: Vec<MemberRecord>,
    pub(crate) member_directory: Arc<MemberDirectory>,
    pub(crate) epoch: Epoch,
    pub(crate) has_lanes: bool,
    pub(crate) versions: Versions,
    /// The first position of each version that has been in force.
    pub(crate) first_positions: BTreeMap<ProtocolVersion, u64>,
    /// The same for the versions of the gateways.
    pub(crate) member_first_positions: BTreeMap<ProtocolVersion, u64>,
    /// The firms whose addresses a change has set.
    addressed_firms: BTreeSet<FirmId>,
    /// Every name and key there has been.
    labels: BTreeSet<String>,
}

impl Roster {
    pub(crate) fn new(genesis: &Genesis, network_id: Digest) -> Self {
        let protocol_version = (ProtocolVersion::ALL.into_iter())
            .find(|&version| version as u32 >= genesis.version)
            .expect("the genesis is valid");
        let mut roster = Self {
            id: RosterId { version: 0, digest: network_id },
            changes: Vec::new(),
            firms: genesis.firms.iter().map(|firm| (firm.clone(), Status::Active)).collect(),
            auditors: genesis.auditors.iter().map(|it| (it.clone(), Status::Active)).collect(),
            members: genesis.members.iter().map(|it| MemberRecord::new(it, None)).collect(),
            member_directory: genesis
                .create_member_directory()
                .expect("the genesis is valid")
                .into(),
            epoch: Epoch::default(),
            has_lanes: genesis.version > 1,
            versions: Versions::new(protocol_version.into()),
            first_positions: BTreeMap::from([(protocol_version, 0)]),
            member_first_positions: BTreeMap::from([(protocol_version, 0)]),
            addressed_firms: BTreeSet::new(),
            labels: genesis.list_labels().collect(),
        };
        roster.start_epoch(0);
        roster
    }

    /// After an error the roster is in an unspecified state, so callers change a copy.
    pub(crate) fn apply_change(&mut self, change: &RosterChange) -> Result<(), RosterError> {
        if self.changes.len() >= MAX_ROSTER_CHANGE_COUNT {
            return Err(RosterError::TooManyChanges);
        }
        match change {
            RosterChange::AddAuditor(auditor) => self.add_auditor(auditor)?,
            RosterChange::DrainAuditor(auditor) => {
                self.get_auditor(*auditor, &[Status::Active])?.1 = Status::Leaving;
                self.check_active_firm_count()?;
            }
            RosterChange::RetireAuditor(auditor) => {
                self.get_auditor(*auditor, &[Status::Leaving])?.1 = Status::Retired;
            }
            RosterChange::MoveAuditor { auditor, address } => {
                check_address(address)?;
                let (auditor, _) =
                    self.get_auditor(*auditor, &[Status::Active, Status::Leaving])?;
                auditor.address.clone_from(address);
            }
            RosterChange::RotateGatewayKey { member, public_key } => {
                self.claim_label(public_key.to_string())?;
                self.get_member(*member, &[Status::Active, Status::Leaving])?.public_key =
                    *public_key;
            }
            RosterChange::RotateOperatorKey { firm, public_key } => {
                self.claim_label(public_key.to_string())?;
                self.get_firm(*firm, &[Status::Active, Status::Leaving])?.0.operator_key =
                    *public_key;
            }
            RosterChange::AddFirm(id, firm) => self.add_firm(*id, firm)?,
            RosterChange::DrainFirm(firm) => self.drain_firm(*firm)?,
            RosterChange::MoveLedgerNode { firm, ledger_address, consensus_address } => {
                self.move_ledger_node(*firm, ledger_address, consensus_address)?;
            }
            RosterChange::RotateLedgerKeys { firm, ledger_key, consensus_key } => {
                self.rotate_ledger_keys(*firm, [*ledger_key, *consensus_key])?;
            }
            RosterChange::StartEpoch(number) => self.start_epoch(*number),
            RosterChange::StartLanes => self.has_lanes = true,
            RosterChange::StartRevisedRules { first_position } => {
                self.start_version(ProtocolVersion::V3.into(), *first_position)
            }
            RosterChange::StartProtocolVersion { version, first_position } => {
                self.start_version(*version, *first_position)
            }
            RosterChange::ChangeProtocol { change, first_position } => {
                self.set_versions(self.versions.apply_change(*change)?, *first_position)
            }
            RosterChange::AddMember { member, first_date } => {
                self.add_member(member, *first_date)?
            }
            RosterChange::DrainMember(member) => self.drain_member(*member)?,
            RosterChange::RemoveMember(member) => self.remove_member(*member, None)?,
            RosterChange::DismissMember { member, last_date } => {
                self.remove_member(*member, Some(*last_date))?
            }
            RosterChange::RetireMember(member) => {
                self.get_member(*member, &[Status::Leaving])?.status = Status::Retired;
            }
        }
        self.id = self.id.append_change(change);
        self.changes.push(change.clone());
        Ok(())
    }

    fn start_version(&mut self, version: u8, first_position: u64) {
        if version > self.versions.protocol_version {
            self.set_versions(self.versions.start_version(version), first_position);
        }
    }

    fn set_versions(&mut self, versions: Versions, first_position: u64) {
        self.versions = versions;
        for (positions, number) in [
            (&mut self.first_positions, versions.protocol_version),
            (&mut self.member_first_positions, versions.member_version),
        ] {
            positions.entry(ProtocolVersion::from_number(number)).or_insert(first_position);
        }
    }

    fn add_auditor(&mut self, auditor: &Auditor) -> Result<(), RosterError> {
        if self.auditors.len() >= MAX_AUDITOR_COUNT {
            return Err(RosterError::TooManyAuditors);
        }
        check_name(&auditor.name)?;
        check_address(&auditor.address)?;
        self.get_firm(auditor.firm, &[Status::Active])?;
        self.claim_label(auditor.name.clone())?;
        self.claim_label(auditor.public_key.to_string())?;
        self.auditors.push((auditor.clone(), Status::Active));
        Ok(())
    }

    fn get_auditor(
        &mut self,
        auditor: AuditorId,
        expected: &[Status],
    ) -> Result<&mut (Auditor, Status), RosterError> {
        let record = self.auditors.get_mut(usize::from(auditor.0));
        let record = record.ok_or(RosterError::UnknownAuditor(auditor))?;
        check_status(&record.0.name, record.1, expected)?;
        Ok(record)
    }

    fn get_firm(
        &mut self,
        firm: FirmId,
        expected: &[Status],
    ) -> Result<&mut (Firm, Status), RosterError> {
        let record = self.firms.get_mut(usize::from(firm.0));
        let record = record.ok_or(RosterError::UnknownFirm(firm))?;
        check_status(&record.0.name, record.1, expected)?;
        Ok(record)
    }

    fn claim_label(&mut self, label: String) -> Result<(), RosterError> {
        self.labels.replace(label).map_or(Ok(()), |label| Err(RosterError::Duplicate(label)))
    }

    fn check_active_firm_count(&self) -> Result<(), RosterError> {
        let active = self.auditors.iter().filter(|(_, status)| *status == Status::Active);
        match active.map(|(auditor, _)| auditor.firm).collect::<BTreeSet<_>>().len() {
            firm_count @ ..COMMITTEE_SIZE => Err(RosterError::TooFewFirms(firm_count)),
            _ => Ok(()),
        }
    }
}

fn check_status(name: &str, actual: Status, expected: &[Status]) -> Result<(), RosterError> {
    if expected.contains(&actual) {
        return Ok(());
    }
    Err(RosterError::UnexpectedStatus { name: name.to_owned(), actual, expected: expected[0] })
}

/// Checks that `name` is fit for a file name and a systemd instance name.
pub fn check_name(name: &str) -> Result<(), RosterError> {
    let is_valid = (1..=MAX_NAME_LENGTH).contains(&name.len())
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    is_valid.then_some(()).ok_or(RosterError::InvalidName)
}

fn check_address(address: &str) -> Result<(), RosterError> {
    let is_valid = address.len() <= MAX_ADDRESS_LENGTH
        && address.bytes().all(|byte| byte.is_ascii_graphic())
        && (address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    is_valid.then_some(()).ok_or(RosterError::InvalidAddress)
}

/// The fewest firms whose ledger tolerates 3 Byzantine ones. With fewer, 3 keystores give the beacon key.
pub const MIN_DEPLOYMENT_FIRM_COUNT: usize = 10;

/// With active auditors in this many firms, payments continue while 2 of them are down or withhold.
pub const MIN_AUDITING_FIRM_COUNT: usize = COMMITTEE_SIZE + 2;
