//! Asks the ledger of an upgraded network to start the revised rules.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::Handle;
use curlew_crypto::Keystore;
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::{FirmId, Network, codec};
use tokio::sync::watch;
use tracing::debug;

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// Submits this node's attestation with the `collected` ones, until the revised rules are in force.
pub(super) async fn request_activation(
    firm: FirmId,
    network: watch::Receiver<Arc<Network>>,
    keystore: Arc<dyn Keystore>,
    collected: watch::Receiver<BTreeMap<FirmId, ReleaseAttestation>>,
    consensus: Handle,
) {
    loop {
        let network = network.borrow().clone();
        if network.has_revised_rules() {
            return;
        }
        let mut attestations = collected.borrow().clone();
        attestations.insert(firm, ReleaseAttestation::sign(&network, firm, &*keystore));
        attestations.retain(|_, attestation| attestation.is_valid(&network));
        let activation = Activation { firm, attestations: attestations.into_values().collect() };
        let entry = EntryBody::Activation(activation).sign(&network, &*keystore);
        if let Err(error) = consensus.submit(codec::encode(&entry).into()) {
            debug!(%error, "cannot submit the activation of the revised rules");
        }
        tokio::time::sleep(SUBMISSION_INTERVAL).await;
    }
}
