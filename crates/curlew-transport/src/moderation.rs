//! Lets one wake-up of a thread serve a burst of messages, like a network card's interrupt moderation.
//!
//! A message to a thread that waits in `epoll_wait` costs the sender an interrupt, and the receiver
//! a context switch and cold caches. A thread that sleeps on a timer is not woken by its sockets. The
//! sleep is a wake-up too, so it pays only while messages are dense. See journal/link-cost.md.
//!
//! tokio calls the park hook only when no task is runnable, and checks for work again after it. The
//! sleep therefore loses no wake-up, and delays a message or a timer by at most [`POLL_INTERVAL`].

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The time between two polls during a burst.
const POLL_INTERVAL: Duration = Duration::from_micros(500);

thread_local! {
    /// The socket reads since the thread last had no work.
    static READ_COUNT: Cell<u32> = const { Cell::new(0) };
    /// When the thread last finished work that included a read.
    static LAST_READ_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) fn record_read() {
    READ_COUNT.set(READ_COUNT.get().saturating_add(1));
}

/// Makes the threads of `builder` poll their sockets at most every 0.5 ms while messages arrive faster than that.
pub fn moderate_wake_ups(builder: &mut Builder) -> &mut Builder {
    builder.on_thread_park(|| {
        let read_count @ 1.. = READ_COUNT.take() else { return };
        let now = Instant::now();
        let pause = compute_pause(read_count, LAST_READ_END.get().map(|end| now - end));
        LAST_READ_END.set(Some(now));
        std::thread::sleep(pause);
    })
}

/// Returns how long to sleep after `read_count` reads, `elapsed` after the previous reads were handled.
fn compute_pause(read_count: u32, elapsed: Option<Duration>) -> Duration {
    let is_dense = elapsed.is_some_and(|it| it < POLL_INTERVAL * read_count);
    if is_dense { POLL_INTERVAL } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_dense_reads_cause_a_pause() {
        for (read_count, elapsed_us, is_expected) in
            [(1, 100, true), (1, 600, false), (2, 600, true), (3, 40_000, false)]
        {
            let pause = compute_pause(read_count, Some(Duration::from_micros(elapsed_us)));
            assert_eq!(pause == POLL_INTERVAL, is_expected, "{read_count} in {elapsed_us} µs");
        }
    }

    #[test]
    fn wake_up_and_timer_during_the_sleep_are_not_lost() {
        let runtime = moderate_wake_ups(&mut Builder::new_current_thread()).enable_time().build();
        runtime.unwrap().block_on(async {
            let task = tokio::spawn(async move {
                for _ in 0..20 {
                    READ_COUNT.set(u32::MAX);
                    let sleep = || std::thread::sleep(POLL_INTERVAL / 4);
                    tokio::task::spawn_blocking(sleep).await.unwrap();
                    READ_COUNT.set(u32::MAX);
                    tokio::time::sleep(POLL_INTERVAL / 4).await;
                }
            });
            assert!(tokio::time::timeout(Duration::from_mins(1), task).await.unwrap().is_ok());
        });
    }
}
