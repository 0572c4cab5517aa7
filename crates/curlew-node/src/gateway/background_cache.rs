//! A value that is slow to compute. It is computed in the background, once at a time and only while
//! somebody asks for it, so no reader waits and the cost does not grow with the number of readers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The least time between the starts of two computations.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(900);

struct State<T> {
    is_computing: bool,
    /// The start of the last computation.
    last_start: Option<Instant>,
    /// The work of the last two results. Only the lesser counts, so that a single pause of the process or of
    /// a peer delays no refresh.
    work_durations: [Option<Duration>; 2],
    /// The last result, and the start of its computation.
    value: Option<(T, Instant)>,
}

#[derive(Clone)]
pub(super) struct BackgroundCache<T>(Arc<Mutex<State<T>>>);

impl<T> Default for BackgroundCache<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            is_computing: false,
            last_start: None,
            work_durations: [None; 2],
            value: None,
        })))
    }
}

impl<T: Clone + Send + 'static> BackgroundCache<T> {
    /// Returns the last value and its age in milliseconds.
    pub(super) fn get_value(&self) -> Option<(T, u64)> {
        let (value, started_at) = self.0.lock().value.clone()?;
        Some((value, started_at.elapsed().as_millis() as u64))
    }

    /// Starts `computation` if `interval_factor` times the recent work has passed since the last one's
    /// start. It returns the value and the duration of its work, without its waits. If it returns `None`,
    /// the old value stays.
    pub(super) fn refresh_if_due(
        &self,
        interval_factor: u32,
        computation: impl Future<Output = Option<(T, Duration)>> + Send + 'static,
    ) {
        let mut state = self.0.lock();
        let work_duration = state.work_durations.into_iter().flatten().min().unwrap_or_default();
        let is_due = state.last_start.is_none_or(|started_at| {
            started_at.elapsed() >= MIN_REFRESH_INTERVAL.max(work_duration * interval_factor)
        });
        if !is_due || std::mem::replace(&mut state.is_computing, true) {
            return;
        }
        let (shared_state, started_at) = (self.0.clone(), Instant::now());
        tokio::spawn(async move {
            let result = computation.await;
            let mut state = shared_state.lock();
            if let Some((value, work_duration)) = result {
                state.value = Some((value, started_at));
                state.work_durations = [state.work_durations[1], Some(work_duration)];
            }
            state.last_start = Some(started_at);
            state.is_computing = false;
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_computation_gets_a_bounded_share_of_the_time() {
        let (cache, start_count) = (BackgroundCache::default(), Arc::new(AtomicU64::new(0)));
        // Returns the value and the number of computations so far. The third computation fails.
        let poll_each_second = async |second_count, interval_factor| {
            for _ in 0..second_count {
                let start_count = start_count.clone();
                cache.refresh_if_due(interval_factor, async move {
                    let number = start_count.fetch_add(1, Ordering::Relaxed) + 1;
                    sleep(Duration::from_secs(5)).await;
                    (number != 3).then_some((number, Duration::from_secs(5)))
                });
                sleep(Duration::from_secs(1)).await;
            }
            (cache.get_value().map(|(value, _)| value), start_count.load(Ordering::Relaxed))
        };
        assert_eq!(poll_each_second(3, 50).await, (None, 1));
        assert_eq!(poll_each_second(200, 50).await, (Some(1), 1));
        assert_eq!(poll_each_second(60, 50).await, (Some(2), 2));
        assert_eq!(poll_each_second(20, 4).await, (Some(2), 3));
        assert_eq!(poll_each_second(20, 4).await, (Some(4), 4));
    }

    #[tokio::test(start_paused = true)]
    async fn neither_waits_nor_one_slow_computation_delay_a_refresh() {
        let cache = BackgroundCache::default();
        let computations = [(10_000, 1), (10_000, 1), (0, 10_000), (0, 1)];
        for (number, (wait_ms, work_ms)) in computations.into_iter().enumerate() {
            let duration = Duration::from_millis(wait_ms + work_ms);
            cache.refresh_if_due(50, async move {
                sleep(duration).await;
                Some((number, Duration::from_millis(work_ms)))
            });
            sleep(duration + MIN_REFRESH_INTERVAL).await;
            assert_eq!(cache.get_value().unwrap().0, number);
        }
    }
}
