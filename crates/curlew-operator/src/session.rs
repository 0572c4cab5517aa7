//! The changes that firms approve with their operator keys.

mod approval;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_ledger::create_upload_entries;
use curlew_ledger_client::{ANY_INSTANCE, LedgerSession};
use curlew_messages::block::PolicyId;
use curlew_messages::genesis::FirmId;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId};
use curlew_node::config::OperatorConfig;
use curlew_node::membership::{load_network, store_ledger_nodes};

pub use self::approval::ApprovalRun;

/// How often approvals and uploads are repeated until the ledger has them.
pub(crate) const RESUBMISSION_INTERVAL_MS: u64 = 5000;

/// A session with the operator keys of one or more firms.
///
/// A change waits until a quorum of firms has approved the same one, here or elsewhere, so callers
/// set a timeout. The approvals stay on the ledger if the future is dropped.
pub struct Session {
    /// The connection, for queries.
    pub ledger: LedgerSession,
    approvers: Vec<(FirmId, Arc<dyn Keystore>)>,
}

impl Session {
    /// Loads the keys of `operators`, connects with the first of an active or else a leaving firm, and follows the ledger
    /// to its latest block. The keys are looked up in that block's roster, so they may have been rotated.
    pub async fn connect(operators: &[OperatorConfig]) -> anyhow::Result<Self> {
        Self::connect_with_timeout(operators, Duration::MAX).await
    }

    /// Like [`Self::connect`], with the `timeout` of [`LedgerSession::try_synchronize`].
    pub(crate) async fn connect_with_timeout(
        operators: &[OperatorConfig],
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let first = operators.first().context("no operator configuration was given")?;
        let mut network = Arc::new(load_network(&first.genesis_file)?);
        let open_keystore = |config: &OperatorConfig| {
            let keystore = SoftwareKeystore::open(&config.key_file)?;
            match network.find_node(keystore.public_key()) {
                None | Some(NodeId::Operator(_)) => Ok(Arc::new(keystore) as Arc<dyn Keystore>),
                Some(node) => bail!(
                    "key_file holds the key of {}, expected a firm's operator",
                    network.get_name(node)
                ),
            }
        };
        let keystores = operators.iter().map(open_keystore).collect::<Result<Vec<_>, _>>()?;
        let has_status = |network: &Network, keystore: &Arc<dyn Keystore>, expected| {
            network.firm_records().any(|(_, firm, status)| {
                status == expected && firm.operator_key == keystore.public_key()
            })
        };
        let select_key_index = |network: &Network| {
            (0..keystores.len())
                .filter(|&index| !has_status(network, &keystores[index], Status::Retired))
                .min_by_key(|&index| has_status(network, &keystores[index], Status::Leaving))
        };
        let ledger = loop {
            let index = select_key_index(&network).unwrap_or(0);
            let keystore = keystores[index].clone();
            let mut ledger =
                LedgerSession::connect(network.clone(), keystore, ANY_INSTANCE).await?;
            ledger.try_synchronize(timeout).await;
            store_ledger_nodes(ledger.network(), &network, &first.genesis_file);
            network = ledger.network().clone();
            // Ledger nodes close the connections of a retired firm.
            if select_key_index(&network).is_none_or(|it| it == index) {
                break ledger;
            }
        };
        let (mut approvers, key_index) = (Vec::new(), select_key_index(&network));
        for (index, (keystore, config)) in keystores.into_iter().zip(operators).enumerate() {
            let Some(NodeId::Operator(firm)) = network.find_node(keystore.public_key()) else {
                // The files of a local cluster can lag behind a firm's retirement.
                if key_index.is_some() && has_status(&network, &keystore, Status::Retired) {
                    continue;
                }
                bail!("the key in {} is no firm's operator key", config.key_file.display());
            };
            let approver_index = if key_index == Some(index) { 0 } else { approvers.len() };
            approvers.insert(approver_index, (firm, keystore));
        }
        Ok(Self { ledger, approvers })
    }

    /// Opens a further connection with the same key, and follows the ledger to its latest block.
    pub(crate) async fn open_connection(&self) -> anyhow::Result<LedgerSession> {
        let (network, keystore) = (self.ledger.network().clone(), self.approvers[0].1.clone());
        let mut ledger = LedgerSession::connect(network, keystore, ANY_INSTANCE).await?;
        ledger.synchronize().await;
        Ok(ledger)
    }

    /// The firm whose key the connection uses.
    pub fn firm(&self) -> FirmId {
        self.approvers[0].0
    }

    /// Queues the `content` of `policy` as the upload of the first firm.
    pub(crate) fn upload_policy(&mut self, policy: PolicyId, content: &[u8]) {
        let ((firm, keystore), height) = (&self.approvers[0], self.ledger.header().height);
        let network = self.ledger.network();
        for entry in create_upload_entries(network, *firm, &**keystore, policy, height, content) {
            self.ledger.submit_entry(&entry);
        }
    }
}
