//! The number and the size of the jobs that a campaign runs concurrently.

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::Network;
use serde::{Deserialize, Serialize};

use super::BASE_JOB_COUNT;
use crate::maintenance::driver::{Pace, SizeController};

/// The number of records that one auditor receives in a job of the full size. It bounds the job's
/// memory and amortizes its messages, of which every pair of auditors exchanges two.
const FULL_JOB_ROW_COUNT: u64 = 10_240;
/// The most rows of a job for each auditor of the smallest firm, which can have a seat for all of them. With half
/// as many again, the three sets in such an auditor's post still fit in an entry.
const MAX_RECEIVED_ROW_COUNT: u64 = 60_000;
/// The window is counted in these fractions of such a job.
const UNITS_PER_JOB: u64 = 4;
/// While one job waits for the ledger, the other computes. Below this, jobs get smaller, not fewer.
const MIN_JOB_COUNT: u64 = 2;
/// A job that is faster than this widens the window.
const FAST_JOB_MS: u64 = 2000;
/// One that is slower than this reduces the number of jobs; twice as slow, their size too.
const SLOW_JOB_MS: u64 = 3500;
const UNIT_COUNT: SizeController = SizeController {
    min_size: MIN_JOB_COUNT,
    initial_size: MIN_JOB_COUNT * UNITS_PER_JOB,
    max_size: BASE_JOB_COUNT as u64 * UNITS_PER_JOB,
    fast_percent: 150,
    slow_percent: 75,
    overloaded_percent: 50,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Window {
    unit_count: u64,
    /// The jobs beyond [`BASE_JOB_COUNT`], which cover the time that jobs wait for distant nodes.
    #[serde(with = "curlew_messages::codec::since_v4")]
    extra_job_count: u64,
    /// The least `majority_ms` of a job of about the full size.
    #[serde(with = "curlew_messages::codec::since_v4")]
    min_majority_ms: Option<u64>,
}

impl Default for Window {
    fn default() -> Self {
        Self { unit_count: UNIT_COUNT.initial_size, extra_job_count: 0, min_majority_ms: None }
    }
}

impl Window {
    pub(super) fn get_job_count(&self) -> usize {
        ((self.unit_count / UNITS_PER_JOB).max(MIN_JOB_COUNT) + self.extra_job_count) as usize
    }

    /// Returns the number of rows that one job should move.
    pub(super) fn get_row_count(&self, network: &Network, has_flows: bool) -> u64 {
        count_rows(network, self.get_share_count(), has_flows)
    }

    /// Returns the number of records that one auditor should receive in a job.
    pub(super) fn get_share_count(&self) -> u64 {
        FULL_JOB_ROW_COUNT * self.get_job_unit_count() / UNITS_PER_JOB
    }

    /// Records a job whose rounds took two thirds of the auditors `majority_ms` in all. Unlike the
    /// job's duration, that does not include the delay of a few liars or their victims.
    pub(super) fn record_job(&mut self, majority_ms: u64) {
        let pace = match majority_ms {
            ..FAST_JOB_MS => Pace::Fast,
            FAST_JOB_MS..=SLOW_JOB_MS => Pace::Normal,
            _ if majority_ms <= 2 * SLOW_JOB_MS => Pace::Slow,
            _ => Pace::Overloaded,
        };
        self.unit_count = UNIT_COUNT.adapt_size(self.unit_count, pace);
        if self.unit_count < UNIT_COUNT.max_size {
            self.extra_job_count = 0;
        }
    }

    /// Also records a job of about the full size. Further jobs raise the throughput only until they queue
    /// for a resource, which shows as a delay beyond that of the fastest job.
    pub(super) fn record_full_job(&mut self, majority_ms: u64, max_job_count: u64) {
        let min_ms = self.min_majority_ms.map_or(majority_ms, |known| known.min(majority_ms));
        self.min_majority_ms = Some(min_ms);
        if majority_ms > 2 * min_ms || majority_ms >= FAST_JOB_MS {
            self.extra_job_count = self.extra_job_count.saturating_sub(1);
        } else if 2 * majority_ms <= 3 * min_ms && self.unit_count == UNIT_COUNT.max_size {
            self.extra_job_count += u64::from((self.get_job_count() as u64) < max_job_count);
        }
    }

    fn get_job_unit_count(&self) -> u64 {
        (self.unit_count / MIN_JOB_COUNT).min(UNITS_PER_JOB)
    }
}

/// Returns the number of rows that give each auditor the bytes of `share_count` records.
pub(super) fn count_rows(network: &Network, share_count: u64, has_flows: bool) -> u64 {
    // A flow has one element for each member, and the smallest record has 5 elements.
    let member_count = network.member_count() as u64;
    let size_factor = if has_flows { 1 + member_count.div_ceil(5) } else { 1 };
    let count_auditors =
        |firm| network.auditors().filter(|&id| network.get_firm(id) == Some(firm)).count() as u64;
    let firm_sizes = network.firms().map(count_auditors).filter(|&count| count > 0);
    let max_row_count = match firm_sizes.min() {
        Some(auditor_count) if network.protocol().schedules_campaigns_fairly => {
            auditor_count * MAX_RECEIVED_ROW_COUNT
        }
        _ => u64::MAX,
    };
    (share_count * network.auditors().count() as u64 / COMMITTEE_SIZE as u64 / size_factor)
        .min(max_row_count)
}

#[cfg(test)]
mod tests {
    use curlew_messages::codec;
    use curlew_messages::entry::MAX_ENTRY_BYTES;
    use curlew_messages::maintenance::PositionSet;

    use super::super::campaign::MAX_PIECE_LENGTH;
    use super::*;

    #[test]
    fn three_sets_of_all_received_rows_leave_space_in_an_entry() {
        let row_count = MAX_RECEIVED_ROW_COUNT * 3 / 2;
        let positions =
            PositionSet::from_iter((0..row_count).map(|it| it * MAX_PIECE_LENGTH / row_count));
        assert!(3 * codec::compute_length(&positions) + (40 << 10) < MAX_ENTRY_BYTES);
    }

    #[test]
    fn slow_jobs_become_fewer_before_they_become_smaller() {
        let mut window = Window::default();
        let mut settle = |majority_ms| {
            (0..10).for_each(|_| window.record_job(majority_ms));
            (window.get_job_count(), window.get_job_unit_count())
        };
        assert_eq!([3000, 1000, 3000].map(&mut settle), [(2, 4), (4, 4), (4, 4)]);
        assert_eq!([5000, 8000, 5000, 1000].map(&mut settle), [(2, 4), (2, 1), (2, 1), (4, 4)]);
    }

    #[test]
    fn job_count_follows_the_product_of_delay_and_throughput() {
        // A job takes `wait_ms` unless the jobs queue for a resource that each needs for `work_ms`.
        let settle = |window: &mut Window, wait_ms: u64, work_ms: u64, max_job_count| {
            for _ in 0..40 {
                let majority_ms = wait_ms.max(window.get_job_count() as u64 * work_ms);
                window.record_job(majority_ms);
                window.record_full_job(majority_ms, max_job_count);
            }
            window.get_job_count()
        };
        let window = &mut Window::default();
        assert_eq!(settle(window, 600, 100, 16), 10);
        assert_eq!(settle(window, 600, 20, 16), 16);
        assert_eq!(settle(window, 600, 200, 16), 6);
        assert_eq!(settle(window, 600, 2000, 16), 2);
        assert_eq!(settle(&mut Window::default(), 600, 20, 4), 4);
    }

    #[test]
    fn smallest_firm_bounds_a_job_from_version_3_on() {
        let text = include_str!("../../../../../fixtures/0.3.0/genesis.json");
        let mut genesis: curlew_messages::Genesis = serde_json::from_str(text).unwrap();
        for index in 0..1000 {
            let mut auditor = genesis.auditors[0].clone();
            auditor.name = format!("auditor-{index}");
            auditor.public_key = serde_json::from_str(&format!("\"{index:064x}\"")).unwrap();
            genesis.auditors.push(auditor);
        }
        for (version, expected) in [(2, false), (3, true)] {
            genesis.version = version;
            let row_count =
                Window::default().get_row_count(&Network::new(genesis.clone()).unwrap(), false);
            assert_eq!(row_count <= MAX_RECEIVED_ROW_COUNT, expected, "{row_count} rows");
        }
    }
}
