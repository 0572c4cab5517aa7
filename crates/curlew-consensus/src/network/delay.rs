//! Holds received frames back, so that one machine can simulate distance.

use std::time::Duration;

use commonware_runtime::IoBufs;
use commonware_stream::Receiver;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// The most frames in transit on one connection.
const MAX_TRANSIT_COUNT: usize = 1024;

/// Yields each frame of a connection, and then its failure, a fixed time after their arrival.
pub enum DelayedReceiver<R: Receiver> {
    Direct(R),
    Delayed(mpsc::Receiver<(Instant, Result<IoBufs, R::Error>)>),
}

impl<R: Receiver> DelayedReceiver<R> {
    pub fn new(mut inner: R, delay: Duration) -> Self {
        if delay.is_zero() {
            return Self::Direct(inner);
        }
        let (sender, frames) = mpsc::channel(MAX_TRANSIT_COUNT);
        tokio::spawn(async move {
            loop {
                let result = tokio::select! {
                    result = inner.recv() => result,
                    () = sender.closed() => return,
                };
                let is_failure = result.is_err();
                if sender.send((Instant::now() + delay, result)).await.is_err() || is_failure {
                    return;
                }
            }
        });
        Self::Delayed(frames)
    }
}

impl<R: Receiver> Receiver for DelayedReceiver<R> {
    type Error = R::Error;

    async fn recv(&mut self) -> Result<IoBufs, R::Error> {
        let frames = match self {
            Self::Direct(inner) => return inner.recv().await,
            Self::Delayed(frames) => frames,
        };
        // The task ends without an error only when the runtime stops.
        let Some((due_time, result)) = frames.recv().await else {
            return std::future::pending().await;
        };
        tokio::time::sleep_until(due_time).await;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Yields this many frames at once, and then fails.
    struct Burst(u8);

    impl Receiver for Burst {
        type Error = std::fmt::Error;

        async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
            self.0 = self.0.checked_sub(1).ok_or(std::fmt::Error)?;
            Ok(vec![self.0].into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_and_its_end_take_one_delay_of_virtual_time() {
        let (start, delay) = (Instant::now(), Duration::from_millis(100));
        let mut receiver = DelayedReceiver::new(Burst(200), delay);
        for expected in (0..200).rev().map(Ok).chain([Err(std::fmt::Error)]) {
            assert_eq!(receiver.recv().await.map(|it| it.coalesce().as_ref()[0]), expected);
            assert_eq!(start.elapsed(), delay);
        }
    }
}
