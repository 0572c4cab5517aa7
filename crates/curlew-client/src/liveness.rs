//! Tells a gateway process that is paused or unreachable from one that is busy or behind a slow link.
//!
//! A proxy answers HTTP/2 pings itself, and a ping waits behind the uploads of its connection. So a probe is a
//! request on another connection. A slow link delays the probes of all processes, so only their difference counts.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, select_all};
use tokio::time::{Instant, sleep, sleep_until};

use crate::transport::Transport;

/// With several processes, a paused one is left after three of these: before its probe, before the probes of the
/// others, and after their first answer. A payment then has time for a second attempt within 3 s.
const FAILOVER_STEP: Duration = Duration::from_millis(500);
/// The silence before a probe if there is no other process.
const SOLE_PROBE_DELAY: Duration = Duration::from_secs(5);
/// How many times slower than another process one may answer.
const LATENCY_FACTOR: u32 = 3;
/// The longest wait for a probe while no other process answers either.
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

/// The signs of life of one process.
#[derive(Default)]
pub(crate) struct Liveness(Mutex<State>);

#[derive(Default)]
struct State {
    answer_time: Option<Instant>,
    /// The check that the waiting requests share.
    check: Option<WeakShared<BoxFuture<'static, bool>>>,
}

impl Liveness {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Records that bytes of a response of the process have arrived.
    pub fn record_answer(&self) {
        self.lock_state().answer_time = Some(Instant::now());
    }

    fn get_answer_after(&self, time: Instant) -> Option<Instant> {
        self.lock_state().answer_time.filter(|&answer_time| answer_time > time)
    }
}

impl Transport {
    /// Completes when the process at `index` has failed `check_count` checks in a row.
    pub async fn wait_until_unresponsive(self: &Arc<Self>, index: usize, check_count: u32) {
        let liveness = &self.endpoints[index].liveness;
        let probe_delay = if self.endpoints.len() > 1 { FAILOVER_STEP } else { SOLE_PROBE_DELAY };
        let (mut silence_start, mut failure_count) = (Instant::now(), 0);
        while failure_count < check_count {
            sleep_until(silence_start + probe_delay).await;
            match liveness.get_answer_after(silence_start) {
                Some(answer_time) => (silence_start, failure_count) = (answer_time, 0),
                None => failure_count += u32::from(!self.join_check(index).await),
            }
        }
    }

    fn join_check(self: &Arc<Self>, index: usize) -> impl Future<Output = bool> + use<> {
        let mut state = self.endpoints[index].liveness.lock_state();
        let running = state.check.as_ref().and_then(WeakShared::upgrade);
        running.filter(|check| check.peek().is_none()).unwrap_or_else(|| {
            let check = self.clone().check_endpoint(index).boxed().shared();
            state.check = check.downgrade();
            check
        })
    }

    /// Returns whether the process at `index` answers about as fast as the others.
    async fn check_endpoint(self: Arc<Self>, index: usize) -> bool {
        let start = Instant::now();
        let wait_for_others = async {
            sleep(FAILOVER_STEP).await;
            let others = (0..self.endpoints.len()).filter(|&other| other != index);
            let probe_start = Instant::now();
            select_all(others.map(|other| Box::pin(self.wait_for_probe(other)))).await;
            sleep(FAILOVER_STEP + LATENCY_FACTOR * probe_start.elapsed()).await;
        };
        tokio::select! {
            biased;
            () = self.wait_for_probe(index) => {}
            () = wait_for_others, if self.endpoints.len() > 1 => {}
            () = sleep(PROBE_TIMEOUT) => {}
        }
        self.endpoints[index].liveness.get_answer_after(start).is_some()
    }

    /// Probes the process at `index` until it has answered any request.
    async fn wait_for_probe(&self, index: usize) {
        let (endpoint, start) = (&self.endpoints[index], Instant::now());
        loop {
            let _ =
                self.send_to(&endpoint.get_pools().probes, endpoint, "/health", "*/*", None).await;
            if endpoint.liveness.get_answer_after(start).is_some() {
                return;
            }
            sleep(FAILOVER_STEP / 4).await;
        }
    }
}
