//! Asks the ledger of an upgraded network to start the latest protocol version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::Handle;
use curlew_crypto::Keystore;
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::{FirmId, Network, ProtocolVersion, codec};
use tokio::sync::watch;
use tracing::debug;

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// Submits this node's attestation with the `collected` ones, until the latest version is in force.
pub(super) async fn request_activation(
    firm: FirmId,
    network: watch::Receiver<Arc<Network>>,
    keystore: Arc<dyn Keystore>,
    collected: watch::Receiver<BTreeMap<FirmId, ReleaseAttestation>>,
    consensus: Handle,
) {
    let version = ProtocolVersion::LATEST;
    loop {
        let network = network.borrow().clone();
        if network.protocol_version() == version {
            return;
        }
        let mut attestations = collected.borrow().clone();
        attestations.insert(firm, ReleaseAttestation::sign(&network, version, firm, &*keystore));
        attestations.retain(|_, attestation| attestation.is_valid(&network, version));
        let activation = Activation { firm, attestations: attestations.into_values().collect() };
        let entry = EntryBody::Activation(version, activation).sign(&network, &*keystore);
        if let Err(error) = consensus.submit(codec::encode(&entry).into()) {
            debug!(%error, %version, "cannot submit the activation of the protocol version");
        }
        tokio::time::sleep(SUBMISSION_INTERVAL).await;
    }
}
