//! A runtime context with a monotonic clock, for Simplex and for the network.
//!
//! The runtime's own clock is the wall clock. If that is set back, the network's rate limiters pass
//! no message until it has reached its earlier time again.
//!
//! Simplex has one fixed leader timeout. With real time it would have to exceed the idle heartbeat,
//! and a dead leader would then stall a busy ledger for that long. The pacer therefore pauses
//! its clock while no block is due, and slows it down when honest leaders time out.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::tokio::Context;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
};
use rand_core::{TryCryptoRng, TryRng};
use tokio::sync::watch;

#[derive(Clone, Copy)]
struct Rate {
    /// The clock read `base_time` at `base_instant`.
    base_time: SystemTime,
    base_instant: Instant,
    /// `None` while paused.
    slowdown: Option<u32>,
}

impl Rate {
    fn get_time(&self, now: Instant) -> SystemTime {
        let elapsed = self.slowdown.map(|slowdown| (now - self.base_instant) / slowdown);
        self.base_time + elapsed.unwrap_or_default()
    }
}

#[derive(Clone)]
pub struct PacedClock(watch::Sender<Rate>);

impl PacedClock {
    pub fn new() -> Self {
        let (base_time, base_instant) = (SystemTime::now(), Instant::now());
        Self(watch::Sender::new(Rate { base_time, base_instant, slowdown: Some(1) }))
    }

    /// Moves the clock forward by `duration` at once.
    pub fn skip_time(&self, duration: Duration) {
        self.0.send_modify(|rate| rate.base_time += duration);
    }

    /// Runs the clock `slowdown` times slower than real time, or pauses it.
    pub fn set_slowdown(&self, slowdown: Option<u32>) {
        self.0.send_if_modified(|rate| {
            let (now, is_modified) = (Instant::now(), rate.slowdown != slowdown);
            *rate = Rate { base_time: rate.get_time(now), base_instant: now, slowdown };
            is_modified
        });
    }
}

/// Delegates everything but time and storage to the runtime's context.
pub struct MonotonicContext<S> {
    pub inner: Context,
    pub clock: PacedClock,
    /// The storage of Simplex, or the delay of the network.
    pub extension: S,
}

/// The bounds that the runtime's traits put on [`MonotonicContext::extension`].
pub trait Shared: Clone + Send + Sync + 'static {}

impl<S: Clone + Send + Sync + 'static> Shared for S {}

impl<S: Shared> Clock for MonotonicContext<S> {
    fn current(&self) -> SystemTime {
        self.clock.0.borrow().get_time(Instant::now())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<S> {
        self.sleep_until(self.current() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<S> {
        let clock = self.clock.clone();
        async move {
            let mut changes = clock.0.subscribe();
            loop {
                let rate = *changes.borrow_and_update();
                let remaining = deadline.duration_since(rate.get_time(Instant::now()));
                let Some(remaining) = remaining.ok().filter(|r| !r.is_zero()) else { return };
                let timeout = rate.slowdown.map_or(Duration::MAX, |s| remaining.saturating_mul(s));
                // A new rate and an expired timeout both lead to a new reading.
                let _ = tokio::time::timeout(timeout, changes.changed()).await;
            }
        }
    }
}

impl<S: Shared> governor::clock::Clock for MonotonicContext<S> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<S: Shared> governor::clock::ReasonablyRealtime for MonotonicContext<S> {}

impl<S: Shared> Supervisor for MonotonicContext<S> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            clock: self.clock.clone(),
            extension: self.extension.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<S: Shared> Spawner for MonotonicContext<S> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, clock, extension } = self;
        inner.spawn(move |inner| task(Self { inner, clock, extension }))
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<S: Shared> Metrics for MonotonicContext<S> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<S: Shared + Storage> Storage for MonotonicContext<S> {
    type Blob = S::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.extension.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.extension.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.extension.scan(partition).await
    }
}

impl<S: Shared> TryRng for MonotonicContext<S> {
    type Error = std::convert::Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Self::Error> {
        self.inner.try_fill_bytes(destination)
    }
}

impl<S: Shared> TryCryptoRng for MonotonicContext<S> {}
