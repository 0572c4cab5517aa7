//! Runs the computation of requests on blocking threads, in slices, by a multilevel feedback queue.
//!
//! A request competes only with those that have used a similar time, so long ones delay no short one. Within a
//! level requests run in order of arrival, so that some finish under overload. The work of a dropped future ends
//! with its slice.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::BackendError;

/// The time that a request has used when it leaves each level but the last.
const LEVEL_ENDS: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_secs(1)];
/// From this level on, a request waits at most [`QUEUE_TIMEOUT`] for a thread, and keeps it between its calls.
/// Otherwise an overload would refuse every request halfway.
const FIRST_LATE_LEVEL: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that has used this much time fails.
const MAX_USED_TIME: Duration = Duration::from_secs(20);
const SLICE_TIME: Duration = Duration::from_millis(10);
/// Parsing cannot be sliced, so a body counts with this estimate in advance.
const NANOSECONDS_PER_BODY_BYTE: u64 = 20;
const MAX_LEVEL_THREAD_COUNT: usize = 4;

/// The most blocking threads that all [`RequestWork`] of a process occupies.
pub const MAX_REQUEST_THREAD_COUNT: usize = (LEVEL_ENDS.len() + 1) * MAX_LEVEL_THREAD_COUNT;

type Levels = [Arc<Semaphore>; LEVEL_ENDS.len() + 1];

static LEVELS: LazyLock<Levels> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    create_levels((core_count / 2).clamp(1, MAX_LEVEL_THREAD_COUNT))
});

fn create_levels(thread_count: usize) -> Levels {
    std::array::from_fn(|_| Arc::new(Semaphore::new(thread_count)))
}

/// The computation of one request. Its methods fail with [`BackendError::Overloaded`] after a long wait for a thread.
pub struct RequestWork {
    levels: Levels,
    used_time: Duration,
    /// The thread of a late level, from the previous call.
    permit: Option<OwnedSemaphorePermit>,
}

impl Default for RequestWork {
    fn default() -> Self {
        Self::for_body(0)
    }
}

impl RequestWork {
    /// For a request that starts by parsing `byte_count` bytes.
    pub(crate) fn for_body(byte_count: usize) -> Self {
        let used_time = Duration::from_nanos(byte_count as u64 * NANOSECONDS_PER_BODY_BYTE);
        Self { levels: LEVELS.clone(), used_time, permit: None }
    }

    /// Runs `function` as one slice.
    pub(crate) async fn run_step<T: Send + 'static>(
        &mut self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, BackendError> {
        let permit = self.acquire_thread().await?;
        let (output, permit) = self.run_slice(permit, function).await?;
        self.retain_thread(permit);
        Ok(output)
    }

    /// Returns the result of `function` for each of `items`.
    pub async fn map_items<Item: Send + 'static, T: Send + 'static>(
        &mut self,
        items: Vec<Item>,
        function: impl FnMut(Item) -> T + Send + 'static,
    ) -> Result<Vec<T>, BackendError> {
        let mut state = (Vec::with_capacity(items.len()), items.into_iter().map(function));
        while state.1.len() > 0 {
            let (level, mut permit) = (self.get_level(), self.acquire_thread().await?);
            while state.1.len() > 0 && self.get_level() == level {
                let map_slice = move || {
                    let (end_time, (mut outputs, mut remainder)) =
                        (Instant::now() + SLICE_TIME, state);
                    for output in &mut remainder {
                        outputs.push(output);
                        if Instant::now() >= end_time {
                            break;
                        }
                    }
                    (outputs, remainder)
                };
                (state, permit) = self.run_slice(permit, map_slice).await?;
            }
            self.retain_thread(permit);
        }
        Ok(state.0)
    }

    fn get_level(&self) -> usize {
        LEVEL_ENDS.partition_point(|&end| end <= self.used_time)
    }

    fn retain_thread(&mut self, permit: OwnedSemaphorePermit) {
        let level = self.get_level();
        let is_current = Arc::ptr_eq(permit.semaphore(), &self.levels[level]);
        self.permit = (is_current && level >= FIRST_LATE_LEVEL).then_some(permit);
    }

    async fn acquire_thread(&mut self) -> Result<OwnedSemaphorePermit, BackendError> {
        if let Some(permit) = self.permit.take() {
            return Ok(permit);
        }
        let level = self.get_level();
        let timeout = if level >= FIRST_LATE_LEVEL { QUEUE_TIMEOUT } else { Duration::MAX };
        let permit = tokio::time::timeout(timeout, self.levels[level].clone().acquire_owned());
        Ok(permit.await.map_err(|_| BackendError::Overloaded)?.expect("no semaphore is closed"))
    }

    /// The thread keeps `permit` if the future is dropped.
    async fn run_slice<T: Send + 'static>(
        &mut self,
        permit: OwnedSemaphorePermit,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Result<(T, OwnedSemaphorePermit), BackendError> {
        if self.used_time >= MAX_USED_TIME {
            return Err(BackendError::Unavailable(format!(
                "the request needs over {MAX_USED_TIME:?} of computation; send fewer items in each"
            )));
        }
        let run = move || {
            let start_time = Instant::now();
            (function(), start_time.elapsed(), permit)
        };
        let (output, time, permit) = tokio::task::spawn_blocking(run).await?;
        self.used_time += time;
        Ok((output, permit))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn long_request_delays_no_short_one_and_ends_when_it_is_dropped() {
        let levels = create_levels(1);
        let create_work =
            |used_time| RequestWork { levels: levels.clone(), used_time, permit: None };
        let ((release, releases), (start, mut starts)) =
            (mpsc::channel::<()>(), unbounded_channel());
        let process_item = move |item| {
            start.send(item).unwrap();
            let _ = releases.recv();
            std::thread::sleep(SLICE_TIME);
        };
        let mut work = create_work(LEVEL_ENDS[2]);
        let long = tokio::spawn(async move { work.map_items(vec![1, 2, 3], process_item).await });
        assert_eq!(starts.recv().await, Some(1));

        let doubled = create_work(Duration::ZERO).map_items(vec![1, 2], |it| 2 * it).await;
        assert_eq!(doubled.unwrap(), [2, 4]);
        let queued = create_work(LEVEL_ENDS[2]).run_step(|| ()).await;
        assert!(matches!(queued, Err(BackendError::Overloaded)));

        long.abort();
        assert!(long.await.unwrap_err().is_cancelled());
        drop(release);
        assert_eq!(starts.recv().await, None);
    }

    #[tokio::test]
    async fn long_request_keeps_its_thread_between_calls() {
        let levels = create_levels(1);
        let mut work =
            RequestWork { levels: levels.clone(), used_time: LEVEL_ENDS[2], permit: None };
        for _ in 0..2 {
            work.map_items(vec![()], drop).await.unwrap();
            assert_eq!(levels[3].available_permits(), 0);
        }
        drop(work);
        assert_eq!(levels[3].available_permits(), 1);
    }

    #[tokio::test]
    async fn request_descends_through_the_levels_and_fails_after_its_time() {
        let mut work =
            RequestWork { levels: create_levels(1), used_time: Duration::ZERO, permit: None };
        let process_item = |item| {
            std::thread::sleep(SLICE_TIME);
            item
        };
        let items = Vec::from_iter(0..12);
        assert_eq!(work.map_items(items.clone(), process_item).await.unwrap(), items);
        assert!(work.get_level() >= 2);
        work.used_time = MAX_USED_TIME - SLICE_TIME;
        let result = work.map_items(items, process_item).await;
        assert!(matches!(result, Err(BackendError::Unavailable(_))));
    }
}
