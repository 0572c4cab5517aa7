//! A ledger node's part in an upgrade: when it signs, and its requests to start the latest version.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::SigningRule;
use curlew_crypto::Keystore;
use curlew_messages::activation::{Activation, ActivationThresholds, ReleaseAttestation};
use curlew_messages::entry::EntryBody;
use curlew_messages::upgrade::Versions;
use curlew_messages::{FirmId, Network, ProtocolVersion, codec};
use futures::{Stream, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::host::ProcessHost;

/// How long a node waits for the attestations of its peers.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two rounds of requests.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// The request for a peer's attestation. No request for a segment is empty, and release 0.4.0 answers with no bytes.
pub(super) const ATTESTATION_REQUEST: &[u8] = b"";

/// The warning of a node whose release is later than the version in force, without a preparation.
pub(super) const UNPREPARED_RELEASE: &str = "the firms have not prepared the protocol version of \
    this release, so blocks are slower and the node writes no snapshot; have them approve \
    `curlew protocol prepare`, or start the previous release";

/// Returns when a node whose release has `latest_version` signs the block after a roster with `versions`.
pub(super) fn get_signing_rule(versions: Versions, latest_version: u8) -> SigningRule {
    let Versions { protocol_version, upgrade, .. } = versions;
    if protocol_version == latest_version && upgrade.is_none()
        // Earlier releases connect to no later one.
        || protocol_version < ProtocolVersion::FIRST_ROLLING.into()
    {
        SigningRule::AtOnce
    } else if protocol_version <= latest_version {
        SigningRule::AfterQuorum
    } else {
        SigningRule::Never
    }
}

/// Answers [`ATTESTATION_REQUEST`] with the node's `attestation`, or with no bytes.
pub(super) fn serve_attestation(attestation: Option<ReleaseAttestation>) -> Bytes {
    attestation.map(|it| codec::encode(&it).into()).unwrap_or_default()
}

/// Keeps this node's attestation current for its peers, and submits the activation of the latest version
/// whenever enough of them attest it.
pub(super) async fn request_activation(
    firm: FirmId,
    keystore: Arc<dyn Keystore>,
    own_attestation: watch::Sender<Option<ReleaseAttestation>>,
    host: Arc<ProcessHost>,
) {
    let (version, mut networks) = (ProtocolVersion::LATEST.into(), host.network.clone());
    while let Ok(network) =
        (networks.wait_for(|it| ActivationThresholds::find(it, version).is_some()).await)
            .map(|it| it.clone())
    {
        let peer_versions = host.endpoint.list_peer_versions().into_iter().collect();
        let signer = (firm, &*keystore);
        let own = ReleaseAttestation::sign_if_ready(&network, version, signer, &peer_versions);
        own_attestation.send_replace(own);
        if let Some(own) = own
            && let replies = host.consensus.request_all_peers(ATTESTATION_REQUEST.into())
            && let collection = collect_attestations(&network, version, own, replies)
            && let Ok(Some(activation)) = timeout(REPLY_TIMEOUT, collection).await
            && let entry = EntryBody::Activation(version, activation).sign(&network, &*keystore)
            && let Err(error) = host.consensus.submit(codec::encode(&entry).into())
        {
            debug!(%error, version, "cannot submit the activation of the protocol version");
        }
        sleep(ROUND_INTERVAL).await;
    }
}

/// Returns the activation as soon as `own` and the peers' `replies` suffice. No attestation outlasts its round,
/// so a node that has stopped or was rolled back does not count.
async fn collect_attestations(
    network: &Network,
    version: u8,
    own: ReleaseAttestation,
    replies: impl Stream<Item = Bytes>,
) -> Option<Activation> {
    let (mut attestations, mut replies) = (vec![own], std::pin::pin!(replies));
    loop {
        if let Some(activation) = Activation::create(network, version, own.firm, &attestations) {
            return Some(activation);
        }
        attestations.extend(codec::decode::<ReleaseAttestation>(&replies.next().await?).ok());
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
            (4, None, 5, SigningRule::AfterQuorum),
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
