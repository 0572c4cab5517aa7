//! A network's genesis with every private key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::SimulatedBeacon;
use curlew_crypto::{Digest, Keystore, SoftwareKeystore};
use curlew_gateway::MemberKeys;
use curlew_ledger::create_upload_entries;
use curlew_messages::block::PolicyId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId, Genesis, Parameters};
use curlew_messages::maintenance::{ApprovalRequest, Proposal};
use curlew_messages::roster::RosterChange;
use curlew_messages::{Network, NodeId, codec, genesis};
use curlew_rules::{MemberDirectory, MemberId, Policy, SettlementDate};

use crate::Config;

/// The identities of a simulated network.
pub struct Fixture {
    /// The membership at the genesis.
    pub network: Arc<Network>,
    /// The same with every spare auditor and member added.
    pub extended_network: Network,
    /// The names of the members, spare ones included.
    pub members: MemberDirectory,
    /// The signer of blocks.
    pub beacon: SimulatedBeacon,
    keystores: BTreeMap<NodeId, Arc<dyn Keystore>>,
}

impl Fixture {
    /// Derives the keys of the network in `config` from its seed.
    pub fn new(config: &Config) -> Self {
        let create_keystore = |node: NodeId, purpose: &str| -> Arc<dyn Keystore> {
            let Digest(seed) = codec::hash("simulation/key", &(config.seed, node, purpose));
            Arc::new(SoftwareKeystore::from_seed(&seed.into()))
        };
        let mut keystores = BTreeMap::new();
        let mut add_identity =
            |node| keystores.entry(node).or_insert(create_keystore(node, "identity")).public_key();
        let (mut firms, mut auditors) = (Vec::new(), Vec::new());
        for (firm, &auditor_count) in (0..).map(FirmId).zip(&config.auditor_counts) {
            let name = format!("f{:02}", firm.0 + 1);
            for number in 1..=auditor_count {
                auditors.push(genesis::Auditor {
                    name: format!("{name}-a{number}"),
                    firm,
                    public_key: add_identity(NodeId::Auditor(AuditorId(auditors.len() as u16))),
                    address: String::new(),
                });
            }
            firms.push(genesis::Firm {
                name,
                operator_key: add_identity(NodeId::Operator(firm)),
                ledger_key: add_identity(NodeId::Ledger(firm)),
                consensus_key: create_keystore(NodeId::Ledger(firm), "consensus").public_key(),
                ledger_address: String::new(),
                consensus_address: String::new(),
            });
        }
        let mut members: Vec<_> = (0..(config.member_count + config.spare_member_count) as u8)
            .map(|index| genesis::Member {
                name: format!("m{:02}", index + 1),
                public_key: add_identity(NodeId::Gateway(MemberId(index))),
            })
            .collect();
        let spare_members = members.split_off(config.member_count).into_iter();
        let additions: Vec<_> =
            (auditors.len() as u16..)
                .zip(&config.spare_auditor_firms)
                .map(|(index, &firm)| {
                    RosterChange::AddAuditor(genesis::Auditor {
                        name: format!("f{:02}-s{index}", firm.0 + 1),
                        firm,
                        public_key: add_identity(NodeId::Auditor(AuditorId(index))),
                        address: "simulated:1".into(),
                    })
                })
                .chain(spare_members.map(|member| RosterChange::AddMember {
                    member,
                    first_date: SettlementDate(0),
                }))
                .collect();
        let Config { schedule, day_windows, .. } = *config;
        let mut parameters = Parameters { schedule, day_windows, ..Parameters::default() };
        parameters.void_window_ms = config.void_window;
        let retention_ms = &mut parameters.block_retention_ms.0;
        *retention_ms = config.block_retention_ms.or(*retention_ms);
        let version = config.genesis_version;
        let genesis = Genesis { version, firms, auditors, members, parameters };
        let network = Arc::new(Network::new(genesis).expect("config describes a valid network"));
        let attesters = network.firms().take(network.max_faulty_firm_count() + 1);
        let attesters: Vec<_> = attesters.map(|firm| &*keystores[&NodeId::Ledger(firm)]).collect();
        let beacon = SimulatedBeacon::new(config.seed, network.id(), &attesters);
        let extended_network = network.apply_changes(&additions).expect("the firms exist");
        Self {
            network,
            members: MemberDirectory::clone(extended_network.member_directory()),
            extended_network,
            beacon,
            keystores,
        }
    }

    /// Returns the keystore of `node`.
    pub fn get_keystore(&self, node: NodeId) -> Arc<dyn Keystore> {
        self.keystores[&node].clone()
    }

    /// Returns the keys of `member`'s gateway.
    pub fn get_member_keys(&self, member: MemberId) -> MemberKeys {
        MemberKeys::from_first_key(self.get_keystore(NodeId::Gateway(member)))
    }

    /// Signs `body` as its author, and encodes the entry.
    pub fn sign_entry(&self, body: EntryBody) -> Bytes {
        let keystore = self.get_keystore(body.author());
        codec::encode(&body.sign(&self.network, &*keystore)).into()
    }

    /// Returns the entries by which `firms` approve `proposal` after the block at `height`.
    pub fn approve_proposal(
        &self,
        firms: impl IntoIterator<Item = FirmId>,
        height: u64,
        proposal: &Proposal,
    ) -> Vec<Bytes> {
        let requests =
            firms.into_iter().map(|it| ApprovalRequest::new(it, height, proposal.clone()));
        requests.map(|request| self.sign_entry(EntryBody::ApprovalRequest(request))).collect()
    }

    /// Returns the entries by which `firm` uploads `policy` as `version` after the block at `height`.
    pub fn upload_policy(
        &self,
        firm: FirmId,
        version: u64,
        height: u64,
        policy: &Policy,
    ) -> Vec<Bytes> {
        let (id, content) = (PolicyId { version, digest: policy.digest() }, policy.encode());
        let keystore = &*self.keystores[&NodeId::Operator(firm)];
        let entries = create_upload_entries(&self.network, firm, keystore, id, height, &content);
        entries.into_iter().map(Bytes::from).collect()
    }

    /// Returns the entries by which `firms` approve all parts of `policy`, and the first uploads it.
    pub fn approve_policy(
        &self,
        firms: impl IntoIterator<Item = FirmId>,
        version: u64,
        height: u64,
        policy: &Policy,
    ) -> Vec<Bytes> {
        let firms = Vec::from_iter(firms);
        let upload = self.upload_policy(firms[0], version, height, policy);
        let proposal = Proposal::Policy(policy.compute_part_digests().into_iter().collect());
        [upload, self.approve_proposal(firms, height, &proposal)].concat()
    }
}
