//! Pauses the processes of whole parties, as hosts do that withhold CPU time.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_timers::PausePattern;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::time::{Instant, sleep_until};

use super::{Node, PidFile};

/// The processes of one party. Dropping the value resumes them.
struct Party(Vec<PidFile>);

impl Party {
    fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        self.0.iter().try_for_each(|pid_file| pid_file.send_signal(signal))
    }

    async fn run_pauses(self, pattern: PausePattern, mut random: StdRng) -> anyhow::Result<()> {
        let mut time = Instant::now();
        loop {
            let (run_ms, pause_ms) = pattern.draw_run_and_pause_ms(random.random());
            for (duration_ms, signal) in [(run_ms, Signal::STOP), (pause_ms, Signal::CONT)] {
                time += Duration::from_millis(duration_ms);
                sleep_until(time).await;
                self.send_signal(signal)?;
            }
        }
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        // One unreadable pid file must not leave the other processes paused.
        self.0.iter().for_each(|pid_file| drop(pid_file.send_signal(Signal::CONT)));
    }
}

/// Pauses `nodes` by `pattern` until the future is dropped. The nodes of one firm or member pause
/// together, and `seed` fixes each party's pauses.
pub async fn run_pauses(nodes: &[Node], pattern: PausePattern, seed: u64) -> anyhow::Result<()> {
    let mut parties = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        // The names of a party's nodes start with the party's.
        parties.entry(node.name.split('-').next()).or_default().push(node.pid_file());
    }
    let mut seeds = StdRng::seed_from_u64(seed);
    let run = |pid_files| Party(pid_files).run_pauses(pattern, StdRng::from_rng(&mut seeds));
    try_join_all(parties.into_values().map(run)).await.map(drop)
}
