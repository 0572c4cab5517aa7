//! Attests the time, since the ledger itself has no wall clock.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use curlew_consensus::Handle;
use curlew_crypto::Keystore;
use curlew_ledger::server::is_attestation_due;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::day::{ClockReading, TimeAttestation, WallTime};
use curlew_messages::{Network, codec};
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::debug;

use super::time_gate::TimeGate;

const ATTESTATION_INTERVAL: Duration = Duration::from_secs(2);

/// Submits this node's time after a block if [`is_attestation_due`]. It reads the clock only while the
/// ledger runs, so the errors of several nodes do not accumulate during a stall.
pub(super) async fn attest_time(
    firm: FirmId,
    network: watch::Receiver<Arc<Network>>,
    keystore: Arc<dyn Keystore>,
    mut status: watch::Receiver<Status>,
    consensus: Handle,
    time_gate: Arc<Mutex<TimeGate>>,
) {
    let mut next_attestation_at = Instant::now();
    while status.changed().await.is_ok() {
        let time = WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        time_gate.lock().record_block(Instant::now(), status.borrow().days.estimated_time, time);
        let (height, network) = (status.borrow().height, network.borrow().clone());
        let is_due = Instant::now() >= next_attestation_at
            && is_attestation_due(&status.borrow(), firm, time);
        // An earlier version would cut off dates for a wrong clock at the upgrade.
        if !is_due || !network.protocol().confirms_clock_steps || consensus.get_status().is_behind {
            continue;
        }
        let reading = ClockReading { height, attestation: TimeAttestation { firm, time } };
        let entry = EntryBody::ClockReading(reading).sign(&network, &*keystore);
        if let Err(error) = consensus.submit(codec::encode(&entry).into()) {
            debug!(%error, "cannot submit the time attestation");
        }
        // A sleep would keep `time_gate` closed meanwhile.
        next_attestation_at = Instant::now() + ATTESTATION_INTERVAL;
    }
}
