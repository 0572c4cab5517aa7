//! Lets a request wait for the ledger to record what a sender's gateway has already reported.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Ends a timeout after its start or after the index's latest change, whichever is earlier. A
/// stalled ledger therefore delays only the requests in the first timeout of the stall.
pub(super) struct IndexWait {
    change_time: watch::Receiver<Instant>,
    start: Instant,
    timeout: Duration,
}

impl IndexWait {
    /// Call it before the first read of the index.
    pub(super) fn start(change_time: &watch::Receiver<Instant>, timeout: Duration) -> Self {
        let mut change_time = change_time.clone();
        change_time.mark_unchanged();
        Self { change_time, start: Instant::now(), timeout }
    }

    /// Returns true after a change of the index, or false if the wait has ended.
    pub(super) async fn wait_for_change(&mut self) -> bool {
        let deadline = self.start.min(*self.change_time.borrow()) + self.timeout;
        Instant::now() < deadline
            && matches!(timeout_at(deadline, self.change_time.changed()).await, Ok(Ok(())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    #[tokio::test(start_paused = true)]
    async fn consecutive_requests_share_one_timeout_while_the_index_is_unchanged() {
        let start = Instant::now();
        let (_sender, change_time) = watch::channel(start);
        for _ in 0..300 {
            assert!(!IndexWait::start(&change_time, TIMEOUT).wait_for_change().await);
        }
        assert_eq!(start.elapsed(), TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn changes_do_not_extend_a_request_beyond_its_timeout() {
        let (sender, change_time) = watch::channel(Instant::now());
        let mut wait = IndexWait::start(&change_time, TIMEOUT);
        for expected in [true, true, true, false] {
            tokio::time::advance(TIMEOUT / 4).await;
            sender.send_replace(Instant::now());
            assert_eq!(wait.wait_for_change().await, expected);
        }
    }
}
