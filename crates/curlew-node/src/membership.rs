//! How a process follows the roster: it keeps the latest version on disk, updates its peers, and
//! waits for its admission if its key is new.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use curlew_crypto::Keystore;
use curlew_disk::{ignore_missing, write_durably};
use curlew_ledger_client::{LedgerSession, list_ledger_peers};
use curlew_messages::codec::Stored;
use curlew_messages::roster::{RosterChanges, RosterId};
use curlew_messages::{Network, NodeId};
use curlew_rules::MemberDirectory;
use curlew_transport::{Endpoint, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tracing::{info, warn};

use crate::config::load_genesis;
use crate::links::list_peers;
use crate::process::Identity;

const ROSTER_FILE_NAME: &str = "roster";
const GRACE_PERIOD: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct RosterFile {
    id: RosterId,
    changes: RosterChanges,
}

impl Stored<'_> for RosterFile {
    const FORMAT_VERSION: u8 = 1;
}

/// Returns `network` at the roster that is stored in `directory`. The file is a cache: if it is absent or
/// corrupt, the ledger supplies the changes again. Fails if the file cannot be read.
pub fn load_roster(network: &Network, directory: &Path) -> anyhow::Result<Network> {
    let (network, path) = (network.to_genesis_version(), directory.join(ROSTER_FILE_NAME));
    let content = ignore_missing(fs::read(&path))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let Some(content) = content else { return Ok(network) };
    let file = RosterFile::from_stored(&content).ok();
    Ok(file.and_then(|file| network.verify_changes(&file.changes.0, file.id)).unwrap_or_else(|| {
        warn!(path = %path.display(), "ignoring a roster that is corrupt or of another network");
        network
    }))
}

/// Returns the network of `genesis_file`, at the roster that is stored beside that file. A process
/// needs one when no ledger node has the key that the genesis lists.
pub fn load_network(genesis_file: &Path) -> anyhow::Result<Network> {
    let network = Network::new(load_genesis(genesis_file)?)?;
    load_roster(&network, get_directory(genesis_file))
}

/// Stores the roster for [`load_network`] if its ledger nodes differ from those in `stored`.
pub fn store_ledger_nodes(network: &Network, stored: &Network, genesis_file: &Path) {
    let describe_nodes = |network: &Network| {
        let peers =
            list_ledger_peers(network).into_iter().map(|it| (it.public_key, it.dial_address));
        (network.list_ledger_nodes(), Vec::from_iter(peers))
    };
    let store = || {
        let directory = get_directory(genesis_file);
        store_roster(network, directory)?;
        // Nodes that run as another user read both files.
        fs::set_permissions(directory.join(ROSTER_FILE_NAME), Permissions::from_mode(0o644))
    };
    if network.roster_id().version > stored.roster_id().version
        && describe_nodes(network) != describe_nodes(stored)
        && let Err(error) = store()
    {
        warn!(%error, "cannot store the roster beside the genesis");
    }
}

fn get_directory(file: &Path) -> &Path {
    file.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

/// Stores the roster of `network` in `directory`, for [`load_roster`].
pub(crate) fn store_roster(network: &Network, directory: &Path) -> io::Result<()> {
    let changes = RosterChanges(network.roster_changes().to_vec());
    let file = RosterFile { id: network.roster_id(), changes };
    write_durably(&directory.join(ROSTER_FILE_NAME), &file.to_stored())
}

/// Applies each later version of the roster to a process's transport and data directory.
pub(crate) struct RosterUpdater {
    identity: Identity,
    directory: PathBuf,
    endpoint: Endpoint<NodeId>,
    network: watch::Sender<Arc<Network>>,
    members: watch::Sender<Arc<MemberDirectory>>,
}

impl RosterUpdater {
    /// `endpoint` has the peers of the roster in `identity`.
    pub(crate) fn start(identity: &Identity, endpoint: Endpoint<NodeId>, directory: &Path) -> Self {
        let (network, receiver) = watch::channel(identity.network.clone());
        tokio::spawn(store_rosters(receiver, directory.to_owned()));
        let members = watch::Sender::new(identity.network.member_directory().clone());
        Self { identity: identity.clone(), directory: directory.into(), endpoint, network, members }
    }

    /// Returns a receiver of the latest version.
    pub(crate) fn subscribe(&self) -> watch::Receiver<Arc<Network>> {
        self.network.subscribe()
    }

    /// Returns a receiver of the latest version's members.
    pub(crate) fn subscribe_members(&self) -> watch::Receiver<Arc<MemberDirectory>> {
        self.members.subscribe()
    }

    /// Applies `network` if it is a later version. It must precede every output of the node under that
    /// roster, and fails if the node needs a later release.
    pub(crate) fn update_roster(&self, network: &Arc<Network>) -> anyhow::Result<()> {
        if self.is_later(network) {
            self.raise_data_version(network)?;
            self.set_peers(network, &[]);
            self.publish_network(network.clone());
        }
        Ok(())
    }

    /// It blocks, once for each upgrade, so that no file of the new version precedes the mark.
    fn raise_data_version(&self, network: &Network) -> anyhow::Result<()> {
        let version = self.identity.get_data_version(network)?;
        if version > self.identity.get_data_version(&self.network.borrow())? {
            info!(version, "the node can no longer be rolled back");
            self.identity
                .write_owner(&self.directory, version)
                .context("cannot mark data_directory")?;
        }
        Ok(())
    }

    /// Applies the versions that a ledger node executes. A retired node and an operator's replaced
    /// key stay peers for [`GRACE_PERIOD`], so that they receive the block with the change. Their
    /// entries have no effect.
    pub(crate) async fn follow_ledger(
        self,
        mut executed: watch::Receiver<Arc<Network>>,
    ) -> anyhow::Result<()> {
        let mut former_peers = Vec::new();
        loop {
            tokio::select! {
                Ok(()) = executed.changed() => {
                    let network = executed.borrow_and_update().clone();
                    if self.is_later(&network) {
                        self.raise_data_version(&network)?;
                        former_peers.extend(self.list_former_peers(&network));
                        self.set_peers(&network, &former_peers);
                        self.publish_network(network);
                    }
                }
                () = tokio::time::sleep(GRACE_PERIOD), if !former_peers.is_empty() => {
                    former_peers.clear();
                    self.set_peers(&self.network.borrow(), &[]);
                }
                else => return Ok(()),
            }
        }
    }

    fn is_later(&self, network: &Network) -> bool {
        network.roster_id().version > self.network.borrow().roster_id().version
    }

    fn list_former_peers(&self, next: &Network) -> Vec<Peer<NodeId>> {
        let mut peers = list_peers(&self.network.borrow(), self.identity.node);
        peers.retain(|peer| {
            let is_rotated = next.get_public_key(peer.id) != Some(peer.public_key);
            !next.is_current(peer.id)
                || is_rotated && matches!(peer.id.to_identity(), NodeId::Operator(_))
        });
        peers
    }

    fn publish_network(&self, network: Arc<Network>) {
        let status = network.get_status(self.identity.node).map(tracing::field::display);
        info!(version = network.roster_id().version, status, "the roster changed");
        self.members.send_replace(network.member_directory().clone());
        self.network.send_replace(network);
    }

    fn set_peers(&self, network: &Network, overrides: &[Peer<NodeId>]) {
        let peers =
            list_peers(network, self.identity.node).into_iter().chain(overrides.iter().cloned());
        let peers: BTreeMap<_, _> = peers.map(|peer| (peer.id, peer)).collect();
        if let Err(error) = self.endpoint.set_peers(peers.into_values().collect()) {
            warn!(%error, "cannot update the peers");
        }
    }
}

async fn store_rosters(mut networks: watch::Receiver<Arc<Network>>, directory: PathBuf) {
    while networks.changed().await.is_ok() {
        let (network, directory) = (networks.borrow_and_update().clone(), directory.clone());
        let result = tokio::task::spawn_blocking(move || store_roster(&network, &directory)).await;
        if let Err(error) = result.map_err(io::Error::from).flatten() {
            warn!(%error, "cannot store the roster");
        }
    }
}

/// Follows the ledger until the roster has the key of `keystore`. Ledger nodes refuse its
/// connections until then.
pub(crate) async fn wait_for_admission(
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    instance: u8,
) -> anyhow::Result<Identity> {
    let public_key = keystore.public_key();
    info!(%public_key, "the key is not in the roster; waiting until a quorum of firms admits it");
    let mut session = LedgerSession::connect(network, keystore.clone(), instance).await?;
    loop {
        session.poll().await;
        let network = session.network().clone();
        if let Some(node) = network.find_node(public_key) {
            info!(name = network.get_name(node), "admitted");
            return Ok(Identity { network, node, keystore });
        }
    }
}

#[cfg(test)]
mod tests;
