//! What a firm or a member publishes, and the genesis that the parts of all of them form.

use anyhow::{Context, ensure};
use curlew_crypto::PublicKey;
use curlew_messages::genesis::{
    Auditor, Firm, FirmId, GENESIS_VERSION, Genesis, Member, Parameters,
};
use serde::{Deserialize, Serialize};

/// The names, public keys and addresses of one party. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PublicPart {
    /// An audit firm.
    Firm {
        /// The firm and its ledger node.
        identity: Firm,
        /// Its auditors.
        auditors: Vec<PublicAuditor>,
    },
    /// A member of the trade network.
    Member(Member),
}

/// An [`Auditor`] whose firm has no index yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicAuditor {
    /// For example `f01-a1`.
    pub name: String,
    /// The node's identity.
    pub public_key: PublicKey,
    /// The `host:port` on which the node serves gateways and other auditors.
    pub address: String,
    /// The name of the firm whose `curlew init auditor` created it. The auditors in a firm's own part,
    /// and the files of earlier releases, have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub firm: Option<String>,
}

impl PublicAuditor {
    /// Returns the auditor as a node of `firm`.
    pub fn into_auditor(self, firm: FirmId) -> Auditor {
        let Self { name, public_key, address, .. } = self;
        Auditor { name, firm, public_key, address }
    }
}

impl PublicPart {
    /// The name of the firm or the member.
    pub fn get_name(&self) -> &str {
        match self {
            Self::Firm { identity, .. } => &identity.name,
            Self::Member(member) => &member.name,
        }
    }

    /// Fails unless `genesis` has exactly this part under its name, with no further auditor.
    pub fn ensure_listed(&self, genesis: &Genesis) -> anyhow::Result<()> {
        let name = self.get_name();
        let listed = split_genesis(genesis).find(|part| part.get_name() == name);
        let listed = listed.with_context(|| format!("the genesis does not list {name}"))?;
        ensure!(
            listed == *self,
            "the genesis lists other nodes, keys or addresses for {name} than it published"
        );
        Ok(())
    }
}

/// Returns the valid genesis that has the firms and members of `parts`, in their order.
pub fn assemble_genesis(parts: Vec<PublicPart>, parameters: Parameters) -> anyhow::Result<Genesis> {
    let (mut firms, mut all_auditors, mut members) = (Vec::new(), Vec::new(), Vec::new());
    for part in parts {
        match part {
            PublicPart::Firm { identity, auditors } => {
                let firm = FirmId(firms.len().try_into().context("there are too many firms")?);
                firms.push(identity);
                all_auditors.extend(auditors.into_iter().map(|auditor| auditor.into_auditor(firm)));
            }
            PublicPart::Member(member) => members.push(member),
        }
    }
    let genesis =
        Genesis { version: GENESIS_VERSION, firms, auditors: all_auditors, members, parameters };
    genesis.validate()?;
    Ok(genesis)
}

fn split_genesis(genesis: &Genesis) -> impl Iterator<Item = PublicPart> {
    let firms = genesis.firms.iter().enumerate().map(|(index, firm)| {
        let auditors = genesis.auditors.iter().filter(|node| usize::from(node.firm.0) == index);
        let auditors = auditors.cloned().map(|Auditor { name, public_key, address, .. }| {
            PublicAuditor { name, public_key, address, firm: None }
        });
        PublicPart::Firm { identity: firm.clone(), auditors: auditors.collect() }
    });
    firms.chain(genesis.members.iter().cloned().map(PublicPart::Member))
}
