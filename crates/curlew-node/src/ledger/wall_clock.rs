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
/// While the ledger makes no block, attestations accumulate in the mempool.
const STALLED_INTERVAL_SECONDS: u64 = 10;

/// Submits this node's time whenever [`is_attestation_due`].
pub(super) async fn attest_time(
    firm: FirmId,
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    status: watch::Receiver<Status>,
    consensus: Handle,
) {
    // The height and the time of the last submission.
    let mut last = None::<(u64, WallTime)>;
    loop {
        let time = WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        let height = status.borrow().height;
        let is_queued = last
            .is_some_and(|it| it.0 == height && it.1.0.abs_diff(time.0) < STALLED_INTERVAL_SECONDS);
        if !is_queued && is_attestation_due(&status.borrow(), time) {
            let entry = EntryBody::Time(TimeAttestation { firm, time }).sign(&network, &*keystore);
            match consensus.submit(codec::encode(&entry).into()) {
                Ok(_) => last = Some((height, time)),
                Err(error) => debug!(%error, "cannot submit the time attestation"),
            }
        }
        tokio::time::sleep(ATTESTATION_INTERVAL).await;
    }
}
