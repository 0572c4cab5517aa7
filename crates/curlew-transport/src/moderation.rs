//! Lets one wake-up of a thread serve a burst of messages, like a network card's interrupt moderation.
//!
//! A message to a thread that waits in `epoll_wait` costs the sender an interrupt, and the receiver
//! a context switch and cold caches. A thread that sleeps on a timer is not woken by its sockets. The
//! sleep is a wake-up too, so it pays only while messages are dense. See journal/link-cost.md.
//!
//! On a machine without an idle processor, each wake-up also waits for one. The interval then grows with that
//! wait, which the thread sees as the lateness of its sleeps. See journal/shared-costs.md.
//!
//! tokio calls the park hook only when no task is runnable, and checks for work again after it. The
//! sleep therefore loses no wake-up, and delays a message or a timer by at most [`MAX_POLL_INTERVAL`].

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The time between two polls during a burst, while sleeps end on time.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(500);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The interval as a multiple of the mean lateness. An idle machine's lateness is about 0.1 ms.
const LATENESS_FACTOR: u32 = 3;
/// The number of sleeps that the mean lateness covers.
const SAMPLE_COUNT: u32 = 16;

thread_local! {
    /// The socket reads since the thread last had no work.
    static READ_COUNT: Cell<u32> = const { Cell::new(0) };
    static MODERATOR: RefCell<Moderator> = RefCell::default();
}

pub(crate) fn record_read() {
    READ_COUNT.set(READ_COUNT.get().saturating_add(1));
}

/// Makes the threads of `builder` poll their sockets at most every 0.5 to 2 ms while messages arrive faster than that.
pub fn moderate_wake_ups(builder: &mut Builder) -> &mut Builder {
    builder.on_thread_park(|| {
        let read_count @ 1.. = READ_COUNT.take() else { return };
        MODERATOR.with_borrow_mut(|moderator| {
            let now = Instant::now();
            if let Some(pause) = moderator.compute_pause(now, read_count) {
                std::thread::sleep(pause);
                moderator.record_lateness(now.elapsed().saturating_sub(pause));
            }
        });
    })
}

#[derive(Default)]
struct Moderator {
    /// When the thread last finished work that included a read.
    last_read_end: Option<Instant>,
    mean_lateness: Duration,
}

impl Moderator {
    /// Returns how long to sleep after handling `read_count` reads, if they were dense.
    fn compute_pause(&mut self, now: Instant, read_count: u32) -> Option<Duration> {
        let interval =
            (self.mean_lateness * LATENESS_FACTOR).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let elapsed = now - self.last_read_end.replace(now)?;
        (elapsed < interval * read_count).then_some(interval)
    }

    /// One long `lateness`, as after a pause of the process, counts as [`MAX_POLL_INTERVAL`].
    fn record_lateness(&mut self, lateness: Duration) {
        let sum = self.mean_lateness * (SAMPLE_COUNT - 1) + lateness.min(MAX_POLL_INTERVAL);
        self.mean_lateness = sum / SAMPLE_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_pause(
        moderator: &mut Moderator,
        read_count: u32,
        elapsed_us: u64,
    ) -> Option<Duration> {
        let start = Instant::now();
        moderator.last_read_end = Some(start);
        moderator.compute_pause(start + Duration::from_micros(elapsed_us), read_count)
    }

    #[test]
    fn only_dense_reads_cause_a_pause() {
        for (read_count, elapsed_us, is_expected) in
            [(1, 100, true), (1, 600, false), (2, 600, true), (3, 40_000, false)]
        {
            let pause = compute_pause(&mut Moderator::default(), read_count, elapsed_us);
            let expected = is_expected.then_some(MIN_POLL_INTERVAL);
            assert_eq!(pause, expected, "{read_count} in {elapsed_us} µs");
        }
    }

    #[test]
    fn pause_grows_only_while_sleeps_end_late() {
        let mut moderator = Moderator::default();
        for (sleep_count, lateness_us, expected) in [
            (1, 5_000_000, MIN_POLL_INTERVAL),
            (20, 1000, MAX_POLL_INTERVAL),
            (50, 100, MIN_POLL_INTERVAL),
        ] {
            for _ in 0..sleep_count {
                moderator.record_lateness(Duration::from_micros(lateness_us));
            }
            let pause = compute_pause(&mut moderator, 1, 100);
            assert_eq!(pause, Some(expected), "{sleep_count} sleeps, {lateness_us} µs late");
        }
    }

    #[test]
    fn wake_up_and_timer_during_the_sleep_are_not_lost() {
        let runtime = moderate_wake_ups(&mut Builder::new_current_thread()).enable_time().build();
        runtime.unwrap().block_on(async {
            let task = tokio::spawn(async move {
                for _ in 0..20 {
                    READ_COUNT.set(u32::MAX);
                    let sleep = || std::thread::sleep(MIN_POLL_INTERVAL / 4);
                    tokio::task::spawn_blocking(sleep).await.unwrap();
                    READ_COUNT.set(u32::MAX);
                    tokio::time::sleep(MIN_POLL_INTERVAL / 4).await;
                }
            });
            assert!(tokio::time::timeout(Duration::from_mins(1), task).await.unwrap().is_ok());
        });
    }
}
