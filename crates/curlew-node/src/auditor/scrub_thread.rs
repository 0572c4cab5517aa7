//! The thread that reads the whole vault, slowly and repeatedly, to find corruption early.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use curlew_store::{DiskVault, StoreError};

/// A month of an auditor's rows takes 2 hours.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The pause after a pass is this many times its duration, within the two limits. Repeating a short
/// pass at once would only read the page cache again.
const PAUSE_FACTOR: u32 = 9;
const MIN_PAUSE: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// Starts the thread. It ends only with a failure, which goes to `handle_failure`.
pub(super) fn spawn_scrub_thread(
    vault: Arc<DiskVault>,
    handle_failure: impl FnOnce(StoreError) + Send + 'static,
) -> io::Result<()> {
    let limit_rate =
        |byte_count| thread::sleep(Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND));
    let scrub = move || {
        let mut pass_start = Instant::now();
        loop {
            match vault.scrub_next_partition(limit_rate) {
                Ok(true) => {}
                Ok(false) => {
                    thread::sleep(
                        (PAUSE_FACTOR * pass_start.elapsed()).clamp(MIN_PAUSE, MAX_PAUSE),
                    );
                    pass_start = Instant::now();
                }
                Err(error) => return handle_failure(error),
            }
        }
    };
    thread::Builder::new().name("scrub".into()).spawn(scrub).map(drop)
}
