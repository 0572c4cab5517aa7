use super::*;

const PAYMENT_BYTES: usize = 32 << 10;

/// A controller with a clock.
struct Harness {
    controller: CongestionController,
    now: Now,
    /// The connected holders of each batch.
    holder_count: u16,
}

impl Harness {
    fn new(round_trip_ms: u64) -> Self {
        let mut controller = CongestionController::new(3000, 1);
        (0..12).for_each(|id| controller.handle_pong(round_trip_ms, AuditorId(id), 0));
        Self { controller, now: Now::default(), holder_count: 10 }
    }

    fn advance(&mut self, duration_ms: u64, block_count: u64) {
        self.now.time_ms += duration_ms;
        self.now.height += block_count;
    }

    /// Orders `byte_count` bytes as `batch_count` batches, and accepts them after `delay_ms` and `block_count` blocks.
    fn run_round(&mut self, byte_count: usize, batch_count: u64, delay_ms: u64, block_count: u64) {
        let batch_bytes = byte_count / batch_count as usize;
        for batch in 0..batch_count {
            self.controller.record_submission(self.now.time_ms, batch_bytes, 0);
            self.controller.record_ordering(self.now, batch, 100, batch_bytes, 0);
        }
        self.advance(delay_ms, block_count);
        for batch in 0..batch_count {
            self.controller.record_decisions(self.now, batch, 100, false);
        }
    }

    /// Orders a full window for the holders, of which `reply_count` answer the probe, and refuses it.
    fn refuse_window(&mut self, reply_count: u16) -> Option<UplinkTimeout> {
        let holder_count = self.holder_count;
        let list_holders = |_| Some((0..holder_count).map(AuditorId).collect());
        self.controller.record_ordering(self.now, 0, 100, self.get_window(), 0);
        for _ in 0..30 {
            self.advance(100, 1);
            let now_ms = self.now.time_ms;
            let (sent_ms, holders) = self.controller.handle_tick(now_ms, 0, list_holders);
            for holder in holders.into_iter().take(reply_count.into()) {
                self.controller.handle_pong(now_ms, holder, sent_ms);
            }
        }
        self.controller.record_decisions(self.now, 0, 0, true)
    }

    /// Orders a batch and deals it to 12 holders. Returns the time in the pings behind the deals.
    fn deal_batch(&mut self, byte_count: usize) -> Option<u64> {
        let batch = self.controller.flights.len() as u64;
        self.controller.record_ordering(self.now, batch, 128, byte_count, 0);
        // The last 4 deals are twice as long as the others.
        let deal_lengths =
            (0..12).map(|id| (AuditorId(id), byte_count / if id < 8 { 16 } else { 8 }));
        Some(self.controller.record_deals(self.now.time_ms, batch, 0, deal_lengths.collect())?.0)
    }

    fn reply_to_ping(&mut self, sent_ms: u64, delay_ms: u64, reply_count: u16) {
        for holder in (0..reply_count).map(AuditorId) {
            self.controller.handle_pong(sent_ms + delay_ms, holder, sent_ms);
        }
    }

    /// With a full window, sends the padding that is due over a link of `bytes_per_ms`. Returns its size.
    fn run_padding_round(&mut self, bytes_per_ms: usize) -> Option<usize> {
        let auditors = (0..12).map(AuditorId).collect();
        let (length, sent_ms) =
            self.controller.poll_padding(self.now.time_ms, self.get_window(), &auditors)?;
        let round_trip_ms = self.controller.round_trips.get_path_delay_ms() / 2;
        let delay_ms = round_trip_ms + (12 * length / bytes_per_ms) as u64;
        self.reply_to_ping(sent_ms, delay_ms, 12);
        self.advance(delay_ms + 1, 0);
        Some(12 * length)
    }

    fn run_padding(&mut self, bytes_per_ms: usize) {
        while self.run_padding_round(bytes_per_ms).is_some() {}
    }

    fn get_window(&self) -> usize {
        self.controller.window_bytes()
    }
}

#[test]
fn distance_does_not_shrink_the_window() {
    let mut harness = Harness::new(500);
    (0..10).for_each(|_| harness.run_round(harness.get_window(), 1, 1000, 10));
    assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
}

#[test]
fn batch_that_is_refused_at_its_ordering_does_not_hide_the_distance() {
    let mut harness = Harness::new(500);
    harness.controller.record_ordering(harness.now, 0, 1, PAYMENT_BYTES, 0);
    harness.controller.record_decisions(harness.now, 0, 0, true);
    (0..10).for_each(|_| harness.run_round(harness.get_window(), 1, 1000, 10));
    assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
}

#[test]
fn slow_blocks_do_not_shrink_the_window() {
    let mut harness = Harness::new(0);
    harness.run_round(100 * PAYMENT_BYTES, 1, 1500, 3);
    assert_eq!(harness.get_window(), 4 << 20);
}

#[test]
fn delay_near_the_deadline_halves_the_window_once_however_few_blocks_it_took() {
    let mut harness = Harness::new(0);
    harness.controller.window_bytes = (128 << 20) as f64;
    harness.run_round(128 << 20, 16, 3000, 3);
    assert_eq!(harness.get_window(), 64 << 20);
}

#[test]
fn window_converges_to_the_capacity_times_the_target_delay() {
    for bytes_per_ms in [1, 5, 15].map(|count| count * PAYMENT_BYTES) {
        let mut harness = Harness::new(0);
        for _ in 0..30 {
            let window = harness.get_window();
            harness.run_round(window, 8, (window / bytes_per_ms) as u64, 20);
        }
        let window = harness.get_window();
        assert!(window.abs_diff(700 * bytes_per_ms) <= 20 * PAYMENT_BYTES, "{window}");
    }
}

#[test]
fn fast_link_opens_the_window_in_two_rounds_at_any_distance() {
    for round_trip_ms in [0, 30, 100] {
        let mut harness = Harness::new(round_trip_ms);
        (0..2).for_each(|_| harness.run_round(harness.get_window(), 1, 2 * round_trip_ms + 50, 2));
        assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
    }
}

#[test]
fn full_window_reaches_its_bound_within_a_few_slow_blocks() {
    let mut harness = Harness::new(0);
    harness.controller.window_bytes = MAX_WINDOW_BYTES / 8.0;
    (0..6).for_each(|_| harness.run_round(harness.get_window(), 1, 500, 2));
    assert_eq!(harness.get_window(), MAX_WINDOW_BYTES as usize);
}

#[test]
fn unused_window_does_not_grow() {
    let mut harness = Harness::new(0);
    (0..10_000).for_each(|_| harness.run_round(20 * PAYMENT_BYTES, 2, 100, 2));
    assert_eq!(harness.get_window(), 4 << 20);
}

#[test]
fn idle_window_outlasts_a_pause_and_returns_to_its_initial_size() {
    let mut harness = Harness::new(0);
    harness.run_round(4 << 20, 1, 50, 1);
    assert_eq!(harness.get_window(), 80 << 20);
    for (now_ms, expected_mib) in [(60_000, 42), (1_800_000, 4)] {
        harness.controller.handle_tick(now_ms, 0, |_| None);
        assert_eq!(harness.get_window(), expected_mib << 20);
    }
}

#[test]
fn delivery_to_three_quarters_of_the_holders_opens_the_window_before_the_decision() {
    for (reply_count, expected_mib) in [(8, 4), (9, 50), (12, 50)] {
        let mut harness = Harness::new(30);
        let sent_ms = harness.deal_batch(4 << 20).unwrap();
        harness.reply_to_ping(sent_ms, 80, reply_count);
        assert_eq!(harness.get_window(), expected_mib << 20, "{reply_count} replies");
    }
}

#[test]
fn batches_that_were_sent_together_prove_the_sum_of_their_rates() {
    let mut harness = Harness::new(30);
    let sent_times_ms = [(); 2].map(|()| harness.deal_batch(2 << 20).unwrap());
    harness.reply_to_ping(sent_times_ms[1], 80 + sent_times_ms[0] - sent_times_ms[1], 9);
    assert_eq!(harness.get_window(), 50 << 20);
}

#[test]
fn reply_to_a_ping_before_the_deals_shows_no_delivery() {
    let mut harness = Harness::new(30);
    let sent_ms = harness.controller.poll_round_trip_ping(0, 4 << 20).unwrap();
    harness.deal_batch(4 << 20).unwrap();
    harness.reply_to_ping(sent_ms, 30, 12);
    assert_eq!(harness.get_window(), 4 << 20);
}

#[test]
fn disconnections_show_no_delivery() {
    let mut harness = Harness::new(30);
    let sent_ms = harness.deal_batch(4 << 20).unwrap();
    (1..12).for_each(|id| harness.controller.handle_disconnection(AuditorId(id)));
    harness.reply_to_ping(sent_ms, 30, 1);
    assert_eq!(harness.get_window(), 4 << 20);
}

#[test]
fn delivery_is_not_measured_for_an_unused_window() {
    assert_eq!(Harness::new(30).deal_batch(1 << 20), None);
}

#[test]
fn delivery_after_a_late_decision_opens_the_window_only_to_its_floor() {
    let mut harness = Harness::new(30);
    harness.run_round(4 << 20, 1, 1000, 20);
    let sent_ms = harness.deal_batch(4 << 20).unwrap();
    harness.reply_to_ping(sent_ms, 80, 9);
    // 2.5 MiB in 50 ms, for 750 ms.
    assert_eq!(harness.get_window(), 75 << 19);
}

#[test]
fn delay_that_does_not_depend_on_the_load_leaves_the_window_that_the_link_needs() {
    for round_trip_ms in [30, 100] {
        let mut harness = Harness::new(round_trip_ms);
        for _ in 0..50 {
            // The link sends 100 MB/s, and each decision takes over 1.2 s.
            harness.run_padding(100_000);
            harness.run_round(harness.get_window(), 8, 1200 + 2 * round_trip_ms, 20);
            harness.controller.handle_tick(harness.now.time_ms, 0, |_| None);
        }
        let window = harness.get_window();
        assert!((30_000_000..=110_000_000).contains(&window), "{window}");
    }
}

#[test]
fn delay_near_the_deadline_shrinks_the_window_below_its_floor() {
    let mut harness = Harness::new(30);
    harness.run_padding(100_000);
    let window = harness.get_window();
    harness.run_round(window, 8, 2000, 20);
    assert!(harness.get_window() <= window / 2);
    // The holders may be slower than the link, whose rate therefore does not reopen the window.
    let sent_ms = harness.deal_batch(window).unwrap();
    harness.reply_to_ping(sent_ms, 130, 9);
    harness.advance(5000, 0);
    harness.run_padding(100_000);
    assert!(harness.get_window() <= window / 2);
}

#[test]
fn padding_opens_the_window_to_the_rate_of_a_fast_link_in_two_rounds() {
    let mut harness = Harness::new(30);
    let mut round_sizes = Vec::new();
    while harness.get_window() == 4 << 20 {
        round_sizes.push(harness.run_padding_round(400_000).unwrap());
    }
    assert_eq!((round_sizes.len(), harness.get_window() >> 20), (2, 75));
}

#[test]
fn padding_of_a_slow_link_ends_after_one_round_and_proves_nothing() {
    let mut harness = Harness::new(30);
    assert!(harness.run_padding_round(2500).is_some_and(|it| it <= 256 << 10));
    assert_eq!((harness.run_padding_round(2500), harness.get_window()), (None, 4 << 20));
}

#[test]
fn padding_needs_a_window_in_use_and_an_idle_link() {
    let (mut harness, auditors) = (Harness::new(30), (0..12).map(AuditorId).collect());
    assert_eq!(harness.controller.poll_padding(0, 1 << 20, &auditors), None);
    let sent_ms = harness.deal_batch(4 << 20).unwrap();
    assert_eq!(harness.controller.poll_padding(0, 0, &auditors), None);
    harness.reply_to_ping(sent_ms, 1000, 9);
    assert!(harness.controller.poll_padding(1000, 0, &auditors).is_some());
}

#[test]
fn substitute_waits_as_long_as_the_deals_of_its_batch_did() {
    for (delay_ms, expected_ms) in [(30, 31), (330, 631), (1000, 750)] {
        let mut harness = Harness::new(30);
        let sent_ms = harness.deal_batch(4 << 20).unwrap();
        assert_eq!(harness.controller.get_substitution_time(0), 750);
        harness.reply_to_ping(sent_ms, delay_ms, 9);
        assert_eq!(harness.controller.get_substitution_time(0), expected_ms);
    }
    let mut harness = Harness::new(30);
    harness.deal_batch(1 << 20);
    assert_eq!(harness.controller.get_substitution_time(0), 0);
}

#[test]
fn faulty_third_of_the_holders_cannot_keep_a_delivery_incomplete() {
    for (holder_count, reply_count) in [(7, 5), (10, 7), (11, 8), (12, 9)] {
        let mut delivery = Delivery::new((0..holder_count).map(|id| (AuditorId(id), 1)).collect());
        let last_id = (0..holder_count).find(|&id| delivery.add_reply(0, AuditorId(id)));
        assert_eq!(last_id, Some(reply_count - 1));
    }
}

#[test]
fn small_batch_opens_the_window_only_by_its_own_size() {
    for is_large_batch_ordered in [false, true] {
        let mut harness = Harness::new(100);
        let unordered_bytes = if is_large_batch_ordered { 0 } else { 4 << 20 };
        if is_large_batch_ordered {
            harness.controller.record_ordering(harness.now, 0, 128, 4 << 20, 0);
        }
        harness.controller.record_ordering(harness.now, 128, 1, PAYMENT_BYTES, unordered_bytes);
        harness.advance(250, 2);
        harness.controller.record_decisions(harness.now, 128, 1, false);
        assert!(harness.get_window() <= (4 << 20) + 2 * PAYMENT_BYTES);
    }
}

#[test]
fn late_ping_of_a_stalled_gateway_gets_its_whole_timeout() {
    let (mut harness, list_holders) = (Harness::new(0), |_| Some([AuditorId(0)].into()));
    harness.controller.record_ordering(harness.now, 0, 100, 4 << 20, 0);
    assert_eq!(harness.controller.handle_tick(2500, 0, list_holders).1.len(), 1);
    for (now_ms, expected_bytes) in [(3400, 4 << 20), (3500, 2 << 20)] {
        harness.controller.handle_tick(now_ms, 0, list_holders);
        assert_eq!(harness.get_window(), expected_bytes);
    }
}

#[test]
fn outage_of_the_auditors_opens_the_window_unless_the_uplink_times_out() {
    let mut harness = Harness { holder_count: 5, ..Harness::new(0) };
    for expected_mib in [8, 16, 32] {
        assert!(harness.refuse_window(5).is_none());
        assert_eq!(harness.get_window(), expected_mib << 20);
    }
    assert!(harness.refuse_window(2).is_some());
    assert_eq!(harness.get_window(), 2 << 20);
}

#[test]
fn only_a_timeout_of_the_uplink_shrinks_the_window_below_half_of_its_initial_size() {
    let mut harness = Harness::new(0);
    for _ in 0..3 {
        assert!(harness.refuse_window(5).is_none());
        assert_eq!(harness.get_window(), 2 << 20);
    }
    let timeout = harness.refuse_window(4).unwrap();
    assert_eq!(timeout.queued_holders, (4..10).map(AuditorId).collect());
    assert_eq!(harness.get_window(), 1 << 20);
}
