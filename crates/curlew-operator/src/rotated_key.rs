//! The connection of a late or repeated command that replaces its own operator key.
//!
//! No node accepts the replaced key, and a stored roster may be outdated. Only a connection with the new key
//! can show the owner that the rotation is in force.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use curlew_crypto::{Keystore, PublicKey, SoftwareKeystore};
use curlew_messages::roster::RosterChange;
use curlew_messages::{FirmId, Network};
use curlew_node::config::OperatorConfig;
use futures::future::{Either, select};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Cluster;
use crate::operators::Operators;
use crate::session::Session;

/// The delay of the connection with the new key, which ledger nodes refuse before the rotation.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// The longest time for which that connection defers an error of the configured keys.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

impl<C: Cluster> Operators<C> {
    /// Like [`Self::connect`], for a command that gives the operator of `firm_name` the key `public_key`. If
    /// that has replaced a key of `configs`, it is used instead, provided that its `*.key` file is beside
    /// one of theirs or in the working directory.
    pub async fn connect_for_rotation(
        configs: &[OperatorConfig],
        timeout: Duration,
        firm_name: &str,
        public_key: PublicKey,
    ) -> anyhow::Result<Self> {
        let probe_deadline = Instant::now() + PROBE_TIMEOUT.min(timeout);
        let connection = Box::pin(Self::connect(configs, timeout));
        let probe = pin!(replace_former_key(configs, firm_name, public_key));
        let updated_configs = match select(connection, probe).await {
            Either::Left((Ok(operators), _)) => return Ok(operators),
            Either::Left((Err(error), probe)) => {
                timeout_at(probe_deadline, probe).await.ok().flatten().ok_or(error)?
            }
            Either::Right((Some(updated_configs), _)) => updated_configs,
            Either::Right((None, connection)) => return connection.await,
        };
        Self::connect(&updated_configs, timeout).await
    }
}

/// If `public_key` is the operator key of `firm_name` and `configs` have a former one, returns them with the
/// file of `public_key` in its stead. It does not return while the roster lacks `public_key`.
async fn replace_former_key(
    configs: &[OperatorConfig],
    firm_name: &str,
    public_key: PublicKey,
) -> Option<Vec<OperatorConfig>> {
    let keys: Vec<_> =
        configs.iter().map(|config| read_public_key(&config.key_file)).collect::<Option<_>>()?;
    let key_file = find_key_file(configs, public_key)?;
    let new_config = OperatorConfig { key_file, ..configs.first()?.clone() };
    sleep(PROBE_DELAY).await;
    let session = Session::connect(std::slice::from_ref(&new_config)).await.ok()?;
    let network = session.ledger.network();
    let firm = network.find_firm(firm_name).filter(|&firm| firm == session.firm())?;
    let index = keys.iter().position(|&key| was_operator_key(network, firm, key))?;
    let mut configs = configs.to_vec();
    configs[index].key_file = new_config.key_file;
    Some(configs)
}

/// Returns the `*.key` file of `public_key` in the working directory or beside a key file of `configs`.
fn find_key_file(configs: &[OperatorConfig], public_key: PublicKey) -> Option<PathBuf> {
    let directories = configs.iter().filter_map(|config| config.key_file.parent());
    (directories.chain([Path::new(".")]))
        .flat_map(|directory| directory.read_dir().into_iter().flatten().flatten())
        .map(|entry| entry.path())
        .filter(|path| path.extension().is_some_and(|it| it == "key") && path.is_file())
        .find(|path| read_public_key(path) == Some(public_key))
}

fn read_public_key(key_file: &Path) -> Option<PublicKey> {
    Some(SoftwareKeystore::open(key_file).ok()?.public_key())
}

/// Whether any version of the roster of `network` has `key` as the operator key of `firm`.
fn was_operator_key(network: &Network, firm: FirmId, key: PublicKey) -> bool {
    let founder = network.genesis().firms.get(usize::from(firm.0));
    founder.is_some_and(|record| record.operator_key == key)
        || network.roster_changes().iter().any(|change| match *change {
            RosterChange::AddFirm(id, ref record) => (id, record.operator_key) == (firm, key),
            RosterChange::RotateOperatorKey { firm: id, public_key } => {
                (id, public_key) == (firm, key)
            }
            _ => false,
        })
}
