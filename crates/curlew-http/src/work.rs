//! Runs the computation of requests on blocking threads, in slices, by a multilevel feedback queue.
//!
//! A request competes only with those that have used a similar time, so long ones delay no short one. Within a
//! level requests run in order of arrival, so that some finish under overload. The work of a dropped future ends
//! with its slice. One item cannot be sliced, so a request first moves to the level that the item's estimate reaches.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::BackendError;

/// The time that a request has used when it leaves each level but the last.
const LEVEL_ENDS: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_secs(1)];
/// From this level on, a request waits at most [`QUEUE_TIMEOUT`] in all for threads, and keeps one between its calls.
/// Otherwise an overload would refuse every request halfway.
const FIRST_LATE_LEVEL: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// A request fails as soon as it is certain to need this much time.
const MAX_USED_TIME: Duration = Duration::from_secs(20);
/// A call projects its total time once it has run for this long, and for at least two slices.
const MIN_PROJECTION_TIME: Duration = Duration::from_millis(200);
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
    /// How long the request has waited for threads of late levels.
    queue_time: Duration,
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
        Self::new(LEVELS.clone(), used_time)
    }

    fn new(levels: Levels, used_time: Duration) -> Self {
        Self { levels, used_time, queue_time: Duration::ZERO, permit: None }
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
        let estimates = vec![Duration::ZERO; items.len()];
        self.map_estimated_items(items, estimates, MAX_USED_TIME, function).await
    }

    /// Like [`Self::map_items`], given the longest time of each item. It fails if all need more than `max_time`.
    pub(crate) async fn map_estimated_items<Item: Send + 'static, T: Send + 'static>(
        &mut self,
        items: Vec<Item>,
        estimates: Vec<Duration>,
        max_time: Duration,
        function: impl FnMut(Item) -> T + Send + 'static,
    ) -> Result<Vec<T>, BackendError> {
        let mut projection = Projection::new(&estimates);
        let (mut outputs, estimates) = (Vec::with_capacity(items.len()), Arc::new(estimates));
        let mut remainder = items.into_iter().map(function);
        let mut held_permit = None;
        while let Some(&estimate) = estimates.get(outputs.len()) {
            let reached_end = LEVEL_ENDS.into_iter().rfind(|&end| end <= self.used_time + estimate);
            self.used_time = self.used_time.max(reached_end.unwrap_or_default());
            let permit = match held_permit.take().filter(|it| self.is_of_current_level(it)) {
                Some(permit) => permit,
                None => self.acquire_thread().await?,
            };
            let (first_index, previous_time) = (outputs.len(), self.used_time);
            let slice_estimates = estimates.clone();
            let map_slice = move || {
                let end_time = Instant::now() + SLICE_TIME;
                for output in &mut remainder {
                    outputs.push(output);
                    let is_long = slice_estimates.get(outputs.len()) >= Some(&SLICE_TIME);
                    if is_long || Instant::now() >= end_time {
                        break;
                    }
                }
                (outputs, remainder)
            };
            let (state, permit) = self.run_slice(permit, map_slice).await?;
            ((outputs, remainder), held_permit) = (state, Some(permit));
            let slice = &estimates[first_index..outputs.len()];
            let remaining_time = projection.add_slice(slice, self.used_time - previous_time);
            if outputs.len() < estimates.len() {
                check_time(projection.used_time + remaining_time, max_time)?;
                check_time(self.used_time + remaining_time, MAX_USED_TIME)?;
            }
        }
        if let Some(permit) = held_permit {
            self.retain_thread(permit);
        }
        Ok(outputs)
    }

    fn get_level(&self) -> usize {
        LEVEL_ENDS.partition_point(|&end| end <= self.used_time)
    }

    fn is_of_current_level(&self, permit: &OwnedSemaphorePermit) -> bool {
        Arc::ptr_eq(permit.semaphore(), &self.levels[self.get_level()])
    }

    fn retain_thread(&mut self, permit: OwnedSemaphorePermit) {
        let is_late = self.get_level() >= FIRST_LATE_LEVEL;
        self.permit = (is_late && self.is_of_current_level(&permit)).then_some(permit);
    }

    async fn acquire_thread(&mut self) -> Result<OwnedSemaphorePermit, BackendError> {
        if let Some(permit) = self.permit.take().filter(|it| self.is_of_current_level(it)) {
            return Ok(permit);
        }
        let (level, start_time) = (self.get_level(), Instant::now());
        let is_late = level >= FIRST_LATE_LEVEL;
        let timeout =
            if is_late { QUEUE_TIMEOUT.saturating_sub(self.queue_time) } else { Duration::MAX };
        let permit = tokio::time::timeout(timeout, self.levels[level].clone().acquire_owned());
        let permit = permit.await.map_err(|_| BackendError::Overloaded)?;
        if is_late {
            self.queue_time += start_time.elapsed();
        }
        Ok(permit.expect("no semaphore is closed"))
    }

    /// The thread keeps `permit` if the future is dropped.
    async fn run_slice<T: Send + 'static>(
        &mut self,
        permit: OwnedSemaphorePermit,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Result<(T, OwnedSemaphorePermit), BackendError> {
        check_time(self.used_time, MAX_USED_TIME)?;
        let run = move || {
            let start_time = Instant::now();
            (function(), start_time.elapsed(), permit)
        };
        let (output, time, permit) = tokio::task::spawn_blocking(run).await?;
        self.used_time += time;
        Ok((output, permit))
    }
}

fn check_time(time: Duration, max_time: Duration) -> Result<(), BackendError> {
    match time < max_time {
        true => Ok(()),
        false => Err(BackendError::Unavailable(format!(
            "the request needs over {max_time:?} of computation; send fewer items in each"
        ))),
    }
}

/// A lower bound on the time that the remaining items of a call need. It takes the pace of the fastest slice, so a
/// pause of the host refuses no request.
struct Projection {
    remaining_weight: f64,
    min_seconds_per_weight: f64,
    slice_count: usize,
    used_time: Duration,
}

impl Projection {
    fn new(estimates: &[Duration]) -> Self {
        Self {
            remaining_weight: Self::compute_weight(estimates),
            min_seconds_per_weight: f64::INFINITY,
            slice_count: 0,
            used_time: Duration::ZERO,
        }
    }

    fn compute_weight(estimates: &[Duration]) -> f64 {
        estimates.iter().map(|it| it.as_micros().max(1) as f64).sum()
    }

    /// Records that the items with `estimates` took `time`, and returns the bound.
    fn add_slice(&mut self, estimates: &[Duration], time: Duration) -> Duration {
        let weight = Self::compute_weight(estimates);
        self.remaining_weight -= weight;
        self.min_seconds_per_weight = self.min_seconds_per_weight.min(time.as_secs_f64() / weight);
        (self.slice_count, self.used_time) = (self.slice_count + 1, self.used_time + time);
        match self.slice_count > 1 && self.used_time >= MIN_PROJECTION_TIME {
            true => Duration::from_secs_f64(self.remaining_weight * self.min_seconds_per_weight),
            false => Duration::ZERO,
        }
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
        let create_work = |used_time| RequestWork::new(levels.clone(), used_time);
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
    async fn long_item_occupies_no_thread_of_an_early_level() {
        let levels = create_levels(1);
        let mut work = RequestWork::new(levels.clone(), Duration::ZERO);
        let find_level = move |()| levels.iter().position(|it| it.available_permits() == 0);
        let estimates = vec![Duration::ZERO, 2 * LEVEL_ENDS[2]];
        let actual = work.map_estimated_items(vec![(); 2], estimates, MAX_USED_TIME, find_level);
        assert_eq!(actual.await.unwrap(), [Some(0), Some(3)]);
    }

    #[tokio::test]
    async fn request_that_would_exceed_its_time_fails_after_its_first_items() {
        let (start, starts) = mpsc::channel();
        let process_item = move |()| {
            start.send(()).unwrap();
            std::thread::sleep(SLICE_TIME);
        };
        let mut work = RequestWork::new(create_levels(1), Duration::ZERO);
        let result = work.map_items(vec![(); 4096], process_item).await;
        assert!(matches!(result, Err(BackendError::Unavailable(_))));
        assert!(starts.try_iter().count() <= 20);
    }

    #[test]
    fn pause_in_one_slice_does_not_raise_the_projection() {
        let estimates = [Duration::ZERO; 4000];
        let mut projection = Projection::new(&estimates);
        assert_eq!(projection.add_slice(&estimates[..1], Duration::from_secs(1)), Duration::ZERO);
        assert!(projection.add_slice(&estimates[..100], SLICE_TIME) < 40 * SLICE_TIME);
    }

    #[tokio::test]
    async fn long_request_keeps_its_thread_between_calls() {
        let levels = create_levels(1);
        let mut work = RequestWork::new(levels.clone(), LEVEL_ENDS[2]);
        for _ in 0..2 {
            work.map_items(vec![()], drop).await.unwrap();
            assert_eq!(levels[3].available_permits(), 0);
        }
        drop(work);
        assert_eq!(levels[3].available_permits(), 1);
    }

    #[tokio::test]
    async fn request_descends_through_the_levels_and_fails_after_its_time() {
        let mut work = RequestWork::new(create_levels(1), Duration::ZERO);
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
