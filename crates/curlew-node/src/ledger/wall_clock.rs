//! Attests the time, since the ledger itself has no wall clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use curlew_consensus::Handle;
use curlew_crypto::Keystore;
use curlew_ledger::server::is_attestation_due;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use curlew_messages::{Network, codec};
use tokio::sync::watch;
use tracing::debug;

const ATTESTATION_INTERVAL: Duration = Duration::from_secs(2);

/// Submits this node's time while it is past a midnight or a scheduled cut-off that the attested
/// time is not.
pub(super) async fn attest_time(
    firm: FirmId,
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    status: watch::Receiver<Status>,
    consensus: Handle,
) {
    loop {
        let time = WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60);
        if is_attestation_due(&status.borrow(), time) {
            let entry = EntryBody::Time(TimeAttestation { firm, time }).sign(&network, &*keystore);
            if let Err(error) = consensus.submit(codec::encode(&entry).into()) {
                debug!(%error, "cannot submit the time attestation");
            }
        }
        tokio::time::sleep(ATTESTATION_INTERVAL).await;
    }
}
