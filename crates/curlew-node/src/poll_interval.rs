//! Lets one wake-up of a busy thread serve several messages.
//!
//! A message to a thread that waits in `epoll_wait` costs the sender an interrupt, and the receiver
//! a context switch and cold caches. A thread that sleeps on a timer is not woken by its sockets.
//! See journal/auditor-cost.md.
//!
//! tokio calls the park hook only when no task is runnable, and checks for work again after it. The
//! sleep therefore loses no wake-up, and delays a message or a timer by at most the interval.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Builder;

/// The least time between two wake-ups of a single-threaded runtime. It starts at zero.
#[derive(Clone)]
pub(crate) struct PollInterval(Arc<Mutex<State>>);

struct State {
    interval: Duration,
    woken_at: Instant,
}

impl PollInterval {
    /// Makes the runtime of `builder` sleep for the rest of the interval when it has no work.
    pub(crate) fn install(builder: &mut Builder) -> Self {
        let state = State { interval: Duration::ZERO, woken_at: Instant::now() };
        let poll_interval = Self(Arc::new(Mutex::new(state)));
        let [on_park, on_unpark] = [(); 2].map(|()| poll_interval.clone());
        builder.on_thread_park(move || std::thread::sleep(on_park.get_remaining_time()));
        builder.on_thread_unpark(move || on_unpark.0.lock().woken_at = Instant::now());
        poll_interval
    }

    pub(crate) fn set_interval(&self, interval: Duration) {
        self.0.lock().interval = interval;
    }

    fn get_remaining_time(&self) -> Duration {
        let state = self.0.lock();
        state.interval.saturating_sub(state.woken_at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wake_up_and_timer_during_the_sleep_are_not_lost() {
        let (mut builder, interval) = (Builder::new_current_thread(), Duration::from_millis(20));
        PollInterval::install(&mut builder).set_interval(interval);
        builder.enable_time().build().unwrap().block_on(async {
            let task = tokio::spawn(async move {
                tokio::task::spawn_blocking(move || std::thread::sleep(interval / 4))
                    .await
                    .unwrap();
                tokio::time::sleep(interval / 4).await;
            });
            assert!(tokio::time::timeout(Duration::from_mins(1), task).await.unwrap().is_ok());
        });
    }
}
