//! Attests the time, since the ledger itself has no wall clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use curlew_consensus::Handle;
use curlew_crypto::Keystore;
use curlew_ledger::server::is_attestation_due;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::day::{ClockReading, TimeAttestation, WallTime};
use curlew_messages::{Network, codec};
use tokio::sync::watch;
use tracing::debug;

const ATTESTATION_INTERVAL: Duration = Duration::from_secs(2);

/// Submits this node's time after a block if [`is_attestation_due`]. It reads the clock only while the
/// ledger runs, so the errors of several nodes do not accumulate during a stall.
pub(super) async fn attest_time(
    firm: FirmId,
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    mut status: watch::Receiver<Status>,
    consensus: Handle,
) {
    while status.changed().await.is_ok() {
        let time = WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        let height = status.borrow().height;
        let is_due = is_attestation_due(&status.borrow(), firm, time);
        if !is_due || consensus.get_status().is_behind {
            continue;
        }
        let reading = ClockReading { height, attestation: TimeAttestation { firm, time } };
        let entry = EntryBody::ClockReading(reading).sign(&network, &*keystore);
        if let Err(error) = consensus.submit(codec::encode(&entry).into()) {
            debug!(%error, "cannot submit the time attestation");
        }
        tokio::time::sleep(ATTESTATION_INTERVAL).await;
        status.mark_unchanged();
    }
}
