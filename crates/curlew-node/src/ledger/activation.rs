//! A ledger node's part in an upgrade: when it signs, and its requests to start the latest version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::SigningRule;
use curlew_crypto::Keystore;
use curlew_messages::activation::{Activation, ActivationThresholds, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::upgrade::Versions;
use curlew_messages::{FirmId, ProtocolVersion, codec};
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::debug;

use super::host::ProcessHost;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// An approved activation can wait for days, in which the attestations do not change.
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(2);

/// The readiness of a node whose release is later than the version in force, without a preparation.
pub(super) const UNPREPARED_RELEASE: &str = "the node signs no block, because the firms have not \
    prepared the protocol version of its release; start the previous release, or have them approve \
    `curlew protocol prepare`";

/// Returns when a node whose release has `latest_version` signs the block after a roster with `versions`.
pub(super) fn get_signing_rule(versions: Versions, latest_version: u8) -> SigningRule {
    let Versions { protocol_version, upgrade, .. } = versions;
    if protocol_version == latest_version && upgrade.is_none()
        // Earlier releases connect to no later one.
        || protocol_version < ProtocolVersion::FIRST_ROLLING.into()
    {
        SigningRule::AtOnce
    } else if protocol_version <= latest_version && upgrade.is_some() {
        SigningRule::AfterQuorum
    } else {
        SigningRule::Never
    }
}

/// Submits this node's attestation with the `collected` ones whenever the latest version may start, until
/// that is in force.
pub(super) async fn request_activation(
    firm: FirmId,
    keystore: Arc<dyn Keystore>,
    collected: watch::Receiver<BTreeMap<FirmId, ReleaseAttestation>>,
    host: Arc<ProcessHost>,
) {
    let (version, mut networks) = (ProtocolVersion::LATEST.into(), host.network.clone());
    let (mut submitted, mut resubmission_time) = (None, Instant::now());
    while let Ok(network) =
        (networks.wait_for(|it| ActivationThresholds::find(it, version).is_some()).await)
            .map(|it| it.clone())
    {
        let (signer, attestations) = ((firm, &*keystore), collected.borrow().clone());
        let peer_versions = host.endpoint.list_peer_versions().into_iter().collect();
        let activation =
            Activation::create(&network, version, signer, attestations, &peer_versions);
        if activation != submitted || Instant::now() >= resubmission_time {
            (submitted, resubmission_time) = (activation, Instant::now() + RESUBMISSION_INTERVAL);
            if let Some(activation) = submitted.clone()
                && let entry = EntryBody::Activation(version, activation).sign(&network, &*keystore)
                && let Err(error) = host.consensus.submit(codec::encode(&entry).into())
            {
                debug!(%error, version, "cannot submit the activation of the protocol version");
            }
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::upgrade::UpgradeStage;

    use super::*;

    #[test]
    fn only_the_release_of_the_version_in_force_signs_without_a_quorum() {
        let prepared = Some(UpgradeStage::Prepared);
        for (protocol_version, upgrade, latest_version, expected) in [
            (3, None, 4, SigningRule::AtOnce),
            (4, None, 4, SigningRule::AtOnce),
            (4, None, 5, SigningRule::Never),
            (4, prepared, 4, SigningRule::AfterQuorum),
            (4, prepared, 5, SigningRule::AfterQuorum),
            (5, None, 4, SigningRule::Never),
            (5, prepared, 4, SigningRule::Never),
            (5, None, 5, SigningRule::AtOnce),
        ] {
            let versions = Versions { protocol_version, member_version: 4, upgrade };
            assert_eq!(get_signing_rule(versions, latest_version), expected, "{versions:?}");
        }
    }
}
