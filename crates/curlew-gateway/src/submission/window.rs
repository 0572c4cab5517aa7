//! How many payments a gateway has between commitment and decision.
//!
//! An ordered transaction that waits in a queue runs into the ledger's deadline, and its work is
//! lost. The window therefore follows the queueing delay of acceptance, and excess load waits
//! uncommitted.

use curlew_follower::pacing::Now;

/// The window shrinks when acceptance takes longer than both of these. Like the deadline, the
/// target stretches with slow blocks, which a smaller window would not speed up.
const TARGET_DELAY_MS: f64 = 700.0;
const TARGET_DELAY_BLOCKS: f64 = 4.0;
/// It also shrinks beyond this delay, since load can be what makes the blocks slow.
const MAX_DELAY_MS: f64 = 1500.0;
/// Bounds the error of a gateway that starts while the network is congested.
const MAX_PATH_DELAY_MS: u64 = 700;
const MIN_SIZE: f64 = 64.0;
const INITIAL_SIZE: f64 = 4096.0;
/// Bounds the memory for shares. A member that sends 25,000 payments a second needs this much when
/// acceptance takes 4 of the longest blocks.
const MAX_SIZE: f64 = 32_768.0;

pub(crate) struct Window {
    size: f64,
    /// The shortest delay so far, which is that of the path. TCP can need as long again to open its
    /// window for a burst or to repair a loss, so the targets apply to the excess over twice this.
    path_delay_ms: Option<u64>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: INITIAL_SIZE, path_delay_ms: None }
    }
}

impl Window {
    pub(crate) fn size(&self) -> usize {
        self.size as usize
    }

    /// Records that `accepted_count` of `in_flight_count` transactions, ordered at `ordered_at`,
    /// are accepted `now`. Over one window of acceptances, the size at most doubles or halves.
    pub(crate) fn record_delay(
        &mut self,
        accepted_count: usize,
        in_flight_count: usize,
        ordered_at: Now,
        now: Now,
    ) {
        if accepted_count == 0 {
            return;
        }
        let total_ms = now.time_ms - ordered_at.time_ms;
        let path_ms = self.path_delay_ms.unwrap_or(MAX_PATH_DELAY_MS).min(total_ms);
        self.path_delay_ms = Some(path_ms);
        let delay_ms = total_ms.saturating_sub(2 * path_ms) as f64;
        let relative_delay = (delay_ms / TARGET_DELAY_MS)
            .min((now.height - ordered_at.height) as f64 / TARGET_DELAY_BLOCKS)
            .max(delay_ms / MAX_DELAY_MS);
        let slack = (1.0 - relative_delay).max(-1.0);
        let change = if slack < 0.0 { slack / 2.0 } else { slack };
        let in_flight_count = in_flight_count as f64;
        // Only a window that is in use says anything about the network's capacity.
        let (size, limit) = match change < 0.0 {
            true => (self.size.min(in_flight_count), MAX_SIZE),
            false => {
                (self.size, self.size.max(INITIAL_SIZE).max(2.0 * in_flight_count).min(MAX_SIZE))
            }
        };
        self.size = (size + change * accepted_count as f64).clamp(MIN_SIZE, limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_now(time_ms: u64, height: u64) -> Now {
        Now { time_ms, height, block_time_ms: time_ms }
    }

    fn create_local_window() -> Window {
        Window { path_delay_ms: Some(0), ..Window::default() }
    }

    #[test]
    fn distance_does_not_shrink_the_window() {
        let mut window = Window::default();
        for _ in 0..6 {
            let size = window.size();
            window.record_delay(size, size, Now::default(), create_now(1000, 10));
        }
        assert_eq!(window.size(), MAX_SIZE as usize);
    }

    #[test]
    fn slow_blocks_do_not_shrink_the_window() {
        let mut window = create_local_window();
        window.record_delay(100, 100, Now::default(), create_now(1500, 3));
        assert_eq!(window.size(), 4096);
    }

    #[test]
    fn delay_near_the_deadline_shrinks_the_window_however_few_blocks_it_took() {
        let mut window = create_local_window();
        window.record_delay(4096, 4096, Now::default(), create_now(3000, 3));
        assert_eq!(window.size(), 2048);
    }

    #[test]
    fn window_converges_to_the_capacity_times_the_target_delay() {
        for capacity_per_ms in [1, 5, 15] {
            let mut window = create_local_window();
            for _ in 0..30 {
                let size = window.size();
                window.record_delay(
                    size,
                    size,
                    Now::default(),
                    create_now((size / capacity_per_ms) as u64, 20),
                );
            }
            assert!(window.size().abs_diff(700 * capacity_per_ms) <= 20, "{}", window.size());
        }
    }

    #[test]
    fn full_window_reaches_its_bound_within_a_few_round_trips() {
        let mut window = create_local_window();
        for _ in 0..6 {
            let size = window.size();
            window.record_delay(size, size, Now::default(), create_now(500, 2));
        }
        assert_eq!(window.size(), MAX_SIZE as usize);
    }

    #[test]
    fn unused_window_does_not_grow() {
        let mut window = create_local_window();
        (0..10_000).for_each(|_| window.record_delay(10, 20, Now::default(), create_now(100, 2)));
        assert_eq!(window.size(), 4096);
    }
}
