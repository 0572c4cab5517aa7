//! The validated membership of a network: its genesis and one version of its roster.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_beacon::{BeaconError, BeaconKeyCertificate, BeaconVerifier, ShareSigner};
use curlew_crypto::{Digest, PublicKey};
use curlew_rules::{Eligibility, KeyEncoding, MemberDirectory, MemberId};

use crate::genesis::{Auditor, Firm, Genesis, GenesisError};
use crate::protocol::{ProtocolConfig, ProtocolVersion};
use crate::roster::{
    LedgerNode, MemberRecord, Roster, RosterChange, RosterError, RosterId, Status,
};
use crate::upgrade::Versions;
use crate::{AuditorId, FirmId, NodeId};

/// A valid genesis with one version of the roster. It is immutable: a change gives a new value.
#[derive(Clone, Debug)]
pub struct Network {
    genesis: Arc<Genesis>,
    id: Digest,
    roster: Roster,
}

impl Network {
    /// Validates `genesis`, and returns the network at roster version 0.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let id = genesis.compute_network_id();
        Ok(Self { roster: Roster::new(&genesis, id), id, genesis: Arc::new(genesis) })
    }

    /// The genesis. Its firms, auditors and keys are those of roster version 0.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The identifier that every signature binds. No change of the roster affects it.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The roster's version and digest.
    pub fn roster_id(&self) -> RosterId {
        self.roster.id
    }

    /// The changes since the genesis. The one at index `n` leads from version `n` to `n + 1`.
    pub fn roster_changes(&self) -> &[RosterChange] {
        &self.roster.changes
    }

    /// Returns the network after `changes`, or why one of them is refused.
    pub fn apply_changes(&self, changes: &[RosterChange]) -> Result<Self, RosterError> {
        let mut next = self.clone();
        changes.iter().try_for_each(|change| next.roster.apply_change(change))?;
        Ok(next)
    }

    /// Returns the network after `changes` if they lead to the roster `expected`. The digest is
    /// compared first, so forged changes cost one hash each.
    pub fn verify_changes(&self, changes: &[RosterChange], expected: RosterId) -> Option<Self> {
        let actual = changes.iter().fold(self.roster.id, RosterId::append_change);
        (actual == expected).then(|| self.apply_changes(changes).ok())?
    }

    /// Returns the network at roster version 0.
    pub fn to_genesis_version(&self) -> Self {
        let (genesis, id) = (self.genesis.clone(), self.id);
        Self { roster: Roster::new(&genesis, id), genesis, id }
    }

    /// Returns the network at roster `version`, or `None` if that is later than this one. It repeats
    /// the changes, so callers keep the result.
    pub fn to_version(&self, version: u32) -> Option<Self> {
        self.to_genesis_version().apply_changes(self.roster.changes.get(..version as usize)?).ok()
    }

    /// The most ledger nodes that may be Byzantine.
    pub fn max_faulty_firm_count(&self) -> usize {
        curlew_beacon::get_fault_tolerance(list_current(&self.roster.firms).count())
    }

    /// The number of firms whose approval a change needs.
    pub fn firm_quorum(&self) -> usize {
        list_current(&self.roster.firms).count() - self.max_faulty_firm_count()
    }

    /// Every firm that is not retired.
    pub fn firms(&self) -> impl Iterator<Item = FirmId> + use<> {
        let firms = list_current(&self.roster.firms).map(|index| FirmId(index as u8));
        firms.collect::<Vec<_>>().into_iter()
    }

    /// Returns the ledger nodes that should run the ledger, by ascending firm.
    pub fn list_ledger_nodes(&self) -> Vec<LedgerNode> {
        self.roster.list_ledger_nodes()
    }

    /// The firms whose ledger nodes vote in [`Self::ledger_epoch`]. A joining firm is not among them yet.
    pub fn voting_firms(&self) -> impl ExactSizeIterator<Item = FirmId> {
        self.roster.epoch.nodes.iter().map(|node| node.firm)
    }

    /// The number of [`Self::voting_firms`] that finalize a block.
    pub fn voting_quorum(&self) -> usize {
        self.voting_firms().len() - curlew_beacon::get_fault_tolerance(self.voting_firms().len())
    }

    /// The epoch of consensus that last started.
    pub fn ledger_epoch(&self) -> u64 {
        self.roster.epoch.number
    }

    /// Whether the nodes of [`Self::list_ledger_nodes`] have yet to take over.
    pub fn is_epoch_pending(&self) -> bool {
        self.roster.epoch.nodes != self.list_ledger_nodes()
    }

    /// Returns the share of the ledger's key that the node of `firm` holds, or `None` while the
    /// ledger nodes are being changed.
    pub fn find_share_signer(&self, firm: FirmId) -> Option<ShareSigner> {
        let nodes = &self.roster.epoch.nodes;
        let index = nodes.iter().position(|node| node.firm == firm)?;
        let signer = ShareSigner { epoch: self.ledger_epoch(), node_count: nodes.len(), index };
        (!self.is_epoch_pending()).then_some(signer)
    }

    /// Whether new transactions are drawn in lanes. Those of release 0.1.0 were not.
    pub fn has_lanes(&self) -> bool {
        self.roster.has_lanes
    }

    /// The version under which the ledger executes the next block. The block whose header first names
    /// a roster with a later version was still executed under the previous one. A gateway that lags gets
    /// the latest version that it knows.
    pub fn protocol_version(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.roster.versions.protocol_version)
    }

    /// The version of all that a gateway reads or writes, whichever release its peer runs.
    pub fn member_version(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.roster.versions.member_version)
    }

    /// The versions in force, also those of later releases, and the upgrade in progress.
    pub fn versions(&self) -> Versions {
        self.roster.versions
    }

    /// The rules and replicated timeouts of [`Self::protocol_version`].
    pub fn protocol(&self) -> &'static ProtocolConfig {
        self.protocol_version().config()
    }

    /// Returns the first position that is ordered under `version` or a later one. It is 0 if the network
    /// was founded so, and `None` before the [activation](crate::activation).
    pub fn get_first_position(&self, version: ProtocolVersion) -> Option<u64> {
        self.roster.first_positions.range(version..).next().map(|(_, &position)| position)
    }

    /// Returns the version under which the transaction at `position` was ordered.
    pub fn get_version_at(&self, position: u64) -> ProtocolVersion {
        find_version(&self.roster.first_positions, position)
    }

    /// Returns the [`Self::member_version`] under which the transaction at `position` was ordered.
    pub fn get_member_version_at(&self, position: u64) -> ProtocolVersion {
        find_version(&self.roster.member_first_positions, position)
    }

    /// Returns the first position that is ordered under the member version `version` or a later one.
    pub fn get_first_member_position(&self, version: ProtocolVersion) -> Option<u64> {
        self.roster.member_first_positions.range(version..).next().map(|(_, &position)| position)
    }

    /// Returns the earliest key encoding that the transaction at `position` can have. A gateway of release
    /// 0.4.0 or earlier may have submitted it before that release's activation.
    pub fn get_key_encoding(&self, position: u64) -> KeyEncoding {
        self.get_member_version_at(position).config().key_encoding
    }

    /// The transactions before this position may be those of release 0.2.0 or earlier.
    pub fn first_revised_position(&self) -> Option<u64> {
        self.get_first_position(ProtocolVersion::V3)
    }

    /// Whether release 0.2.0 or earlier may have submitted the transaction at `position`.
    pub fn may_precede_upgrade(&self, position: u64) -> bool {
        self.first_revised_position().is_none_or(|first_position| position < first_position)
    }

    /// Returns the identity key of the ledger node of `firm` in the epoch that last started.
    pub(crate) fn get_running_ledger_key(&self, firm: FirmId) -> Option<PublicKey> {
        Some(self.roster.epoch.nodes.iter().find(|node| node.firm == firm)?.ledger_key)
    }

    /// Returns the identity key with which the ledger node of `firm` serves now: that of the epoch that
    /// last started, or the roster's if the firm is joining.
    pub fn get_serving_ledger_key(&self, firm: FirmId) -> Option<PublicKey> {
        self.get_running_ledger_key(firm).or_else(|| self.get_public_key(NodeId::Ledger(firm)))
    }

    /// Returns every identity key that the ledger node of `firm` has had, oldest first.
    pub fn list_ledger_keys(&self, firm: FirmId) -> Vec<PublicKey> {
        self.roster.list_ledger_keys(&self.genesis.firms, firm)
    }

    /// Every auditor that is not retired.
    pub fn auditors(&self) -> impl Iterator<Item = AuditorId> + use<> {
        let auditors = list_current(&self.roster.auditors).map(|index| AuditorId(index as u16));
        auditors.collect::<Vec<_>>().into_iter()
    }

    /// Every firm that there has been, by ascending identifier from 0.
    pub fn firm_records(&self) -> impl ExactSizeIterator<Item = (FirmId, &Firm, Status)> {
        let records = self.roster.firms.iter().enumerate();
        records.map(|(index, (firm, status))| (FirmId(index as u8), firm, *status))
    }

    /// Every auditor that there has been, by ascending identifier from 0.
    pub fn auditor_records(&self) -> impl ExactSizeIterator<Item = (AuditorId, &Auditor, Status)> {
        let records = self.roster.auditors.iter().enumerate();
        records.map(|(index, (auditor, status))| (AuditorId(index as u16), auditor, *status))
    }

    /// Every member that there has been, by ascending identifier from 0.
    pub fn member_records(&self) -> impl ExactSizeIterator<Item = (MemberId, &MemberRecord)> {
        self.roster.members.iter().enumerate().map(|(index, it)| (MemberId(index as u8), it))
    }

    /// The number of members that there have been, which is the number of entries in a new flow.
    pub fn member_count(&self) -> usize {
        self.roster.members.len()
    }

    /// The names of all members that there have been.
    pub fn member_directory(&self) -> &Arc<MemberDirectory> {
        &self.roster.member_directory
    }

    /// Returns the [`Policy::eligibilities`](curlew_rules::Policy::eligibilities) of this roster.
    pub fn list_eligibilities(&self) -> Vec<Eligibility> {
        self.roster.members.iter().map(MemberRecord::to_eligibility).collect()
    }

    /// Returns the name, keys and status of `member`, retired or not.
    pub fn get_member_record(&self, member: MemberId) -> Option<&MemberRecord> {
        self.roster.members.get(usize::from(member.0))
    }

    /// Every identity that is not retired.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let members = self.member_records().filter(|(_, record)| record.status != Status::Retired);
        let gateways = Vec::from_iter(members.map(|(member, _)| NodeId::Gateway(member)));
        (self.firms().flat_map(|firm| [NodeId::Ledger(firm), NodeId::Operator(firm)]))
            .chain(self.auditors().map(NodeId::Auditor))
            .chain(gateways)
    }

    /// Returns the current keys and addresses of `firm`, retired or not.
    pub fn get_firm_record(&self, firm: FirmId) -> Option<&Firm> {
        self.roster.firms.get(usize::from(firm.0)).map(|(firm, _)| firm)
    }

    /// Returns the name, key and current address of `auditor`, retired or not.
    pub fn get_auditor_record(&self, auditor: AuditorId) -> Option<&Auditor> {
        self.roster.auditors.get(usize::from(auditor.0)).map(|(auditor, _)| auditor)
    }

    /// Returns the firm of `auditor`, retired or not.
    pub fn get_firm(&self, auditor: AuditorId) -> Option<FirmId> {
        self.get_auditor_record(auditor).map(|auditor| auditor.firm)
    }

    /// Whether one firm or one member runs both `first` and `second`.
    pub fn is_same_party(&self, first: NodeId, second: NodeId) -> bool {
        let get_party = |node: NodeId| match node {
            NodeId::Ledger(firm) => Some(NodeId::Operator(firm)),
            NodeId::Auditor(auditor) => self.get_firm(auditor).map(NodeId::Operator),
            _ => Some(node.to_identity()),
        };
        get_party(first) == get_party(second)
    }

    /// Returns the status of `node`, or `None` if it was never admitted.
    pub fn get_status(&self, node: NodeId) -> Option<Status> {
        let Roster { firms, auditors, members, .. } = &self.roster;
        match node {
            NodeId::Ledger(firm) | NodeId::Operator(firm) | NodeId::OperatorConnection(firm, _) => {
                Some(firms.get(usize::from(firm.0))?.1)
            }
            NodeId::Auditor(auditor) => Some(auditors.get(usize::from(auditor.0))?.1),
            NodeId::Gateway(member) | NodeId::Replica(member, _) => {
                members.get(usize::from(member.0)).map(|it| it.status)
            }
        }
    }

    /// Whether `node` is admitted and not retired.
    pub fn is_current(&self, node: NodeId) -> bool {
        self.get_status(node).is_some_and(|status| status != Status::Retired)
    }

    /// Returns the identity key of `node`, retired or not, or `None` if it was never admitted.
    pub fn get_public_key(&self, node: NodeId) -> Option<PublicKey> {
        Some(match node {
            NodeId::Ledger(firm) => self.get_firm_record(firm)?.ledger_key,
            NodeId::Operator(firm) | NodeId::OperatorConnection(firm, _) => {
                self.get_firm_record(firm)?.operator_key
            }
            NodeId::Auditor(auditor) => self.get_auditor_record(auditor)?.public_key,
            NodeId::Gateway(member) | NodeId::Replica(member, _) => {
                self.roster.members.get(usize::from(member.0))?.public_key
            }
        })
    }

    /// Returns the node, not retired, whose identity key is `public_key`.
    pub fn find_node(&self, public_key: PublicKey) -> Option<NodeId> {
        self.nodes().find(|&node| self.get_public_key(node) == Some(public_key))
    }

    /// Returns the firm named `name`, retired or not.
    pub fn find_firm(&self, name: &str) -> Option<FirmId> {
        self.firm_records().find(|(_, firm, _)| firm.name == name).map(|(id, ..)| id)
    }

    /// Returns the auditor named `name`, retired or not.
    pub fn find_auditor(&self, name: &str) -> Option<AuditorId> {
        self.auditor_records().find(|(_, auditor, _)| auditor.name == name).map(|(id, ..)| id)
    }

    /// Returns the member named `name`, retired or not.
    pub fn find_member(&self, name: &str) -> Option<MemberId> {
        self.member_records().find(|(_, record)| record.name == name).map(|(id, _)| id)
    }

    /// Returns the name of `node`, or its identifier if this version of the roster lacks it.
    pub fn get_name(&self, node: NodeId) -> String {
        let get_firm_name = |firm| self.get_firm_record(firm).map(|firm| &firm.name);
        let name = match node {
            NodeId::Ledger(firm) => get_firm_name(firm).map(|name| format!("{name}-ledger")),
            NodeId::Operator(firm) | NodeId::OperatorConnection(firm, _) => {
                get_firm_name(firm).map(|name| format!("{name}-operator"))
            }
            NodeId::Auditor(auditor) => self.get_auditor_record(auditor).map(|it| it.name.clone()),
            NodeId::Gateway(member) => {
                self.roster.members.get(usize::from(member.0)).map(|it| it.name.clone())
            }
            NodeId::Replica(member, replica) => {
                self.get_member_record(member).map(|it| replica.format_name(&it.name))
            }
        };
        name.unwrap_or_else(|| format!("{node:?}"))
    }

    /// Checks that the ledger nodes of the genesis attest the beacon key in `certificate`.
    pub fn verify_beacon_key(
        &self,
        certificate: &BeaconKeyCertificate,
    ) -> Result<BeaconVerifier, BeaconError> {
        let ledger_keys: Vec<_> = self.genesis.firms.iter().map(|firm| firm.ledger_key).collect();
        certificate.verify(self.id, &ledger_keys)
    }
}

fn find_version(
    first_positions: &BTreeMap<ProtocolVersion, u64>,
    position: u64,
) -> ProtocolVersion {
    let started = first_positions.iter().rfind(|(_, first)| **first <= position);
    *started.expect("the genesis' version starts at position 0").0
}

/// Returns the indices of the `records` that are not retired.
fn list_current<T>(records: &[(T, Status)]) -> impl Iterator<Item = usize> {
    (0..records.len()).filter(|&index| records[index].1 != Status::Retired)
}
