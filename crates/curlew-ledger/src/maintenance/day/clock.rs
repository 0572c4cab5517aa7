//! The wall-clock time that a quorum of ledger nodes attests, since the ledger has no clock.
//!
//! A stop of several days and clocks that are as far ahead look alike. Both change the *offset* between the
//! clocks and ledger time. A change of over a day is a [`Step`], and the confirmed time waits for its end.
//! Smaller forward changes add up, and their sum falls by a second in each second.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{ClockReading, TimeAttestation, WallTime};
use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// A reading is void after this many blocks, so no proposer can collect the wrong times of several nodes.
const MAX_READING_AGE_BLOCKS: u64 = 64;

/// A greater change of the offset is a step.
const MAX_OFFSET_CHANGE_SECONDS: u64 = WallTime::SECONDS_PER_DAY;
/// The longest that a step waits for the firms. No date closes by itself meanwhile, so open groups accumulate.
const MAX_STEP_WAIT_SECONDS: u64 = 7 * WallTime::SECONDS_PER_DAY;

/// Wall-clock seconds minus the seconds of ledger time.
type Offset = i128;

/// An unconfirmed change of the offset.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Step {
    /// The time that a quorum of clocks shows now.
    time: WallTime,
    offset: Offset,
    /// The [`Instant::confirmed_ms`] at which it has lasted as long as it exceeds a day, or the longest wait.
    end_ms: u64,
}

fn compute_offset(time: WallTime, now: Instant) -> Offset {
    Offset::from(time.0) - Offset::from(now.time_ms / 1000)
}

/// Returns the seconds by which the change from `previous` to `offset` exceeds a day.
fn compute_excess_seconds(previous: Offset, offset: Offset) -> u64 {
    let change = u64::try_from(offset.abs_diff(previous)).unwrap_or(u64::MAX);
    change.saturating_sub(MAX_OFFSET_CHANGE_SECONDS)
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct WallClock {
    /// Each firm's latest time, with the ledger time of its attestation.
    attestations: BTreeMap<FirmId, (WallTime, u64)>,
    /// The confirmed time: the latest that the clocks of a quorum of firms have reached, outside a step.
    pub(super) time: Option<WallTime>,
    /// The [`ClockReading::height`] of each of `attestations`, unless it is 0.
    #[serde(with = "curlew_messages::codec::since_v3")]
    heights: BTreeMap<FirmId, u64>,
    /// The offset of `time`, if there is one.
    #[serde(with = "curlew_messages::codec::since_v4")]
    offset: Offset,
    #[serde(with = "curlew_messages::codec::since_v4")]
    step: Option<Step>,
    /// The confirmed ledger time at which the sum of the recent forward changes of `offset` has fallen to 0.
    #[serde(with = "curlew_messages::codec::since_v5")]
    recovery_ms: u64,
    /// Of `step`, unless it has started before protocol version 5.
    #[serde(with = "curlew_messages::codec::since_v5")]
    step_start: Option<StepStart>,
}

/// The first block of a [`Step`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct StepStart {
    offset: Offset,
    confirmed_ms: u64,
    /// The sum of the forward changes before the step.
    recent_seconds: u64,
}

impl WallClock {
    pub(super) fn apply_attestation(
        &mut self,
        network: &Network,
        ClockReading { height, attestation: TimeAttestation { firm, time } }: ClockReading,
        now: Instant,
    ) {
        let recent_heights = now.height.saturating_sub(MAX_READING_AGE_BLOCKS)..now.height;
        let known_height = self.heights.get(&firm).copied().unwrap_or(0);
        if (height == 0 || recent_heights.contains(&height))
            && self
                .attestations
                .get(&firm)
                .is_none_or(|&(known, _)| (known_height, known) < (height, time))
        {
            self.attestations.insert(firm, (time, now.time_ms));
            self.heights.extend((height > 0).then_some((firm, height)));
        }
        if !network.protocol().confirms_clock_steps {
            self.time = self.time.max(self.find_bounds(network, 0).map(|[earliest, _]| earliest));
        }
    }

    /// Takes the offset from the readings of a protocol version that has kept none.
    pub(super) fn start_offset(&mut self, network: &Network, now: Instant) {
        let earliest = self.find_bounds(network, now.time_ms).map(|[earliest, _]| earliest);
        self.offset = self.time.max(earliest).map_or(0, |time| compute_offset(time, now));
    }

    /// Follows the readings, and starts, ends or confirms a step.
    pub(super) fn advance(&mut self, network: &Network, now: Instant) {
        let Some([earliest, latest]) = self.find_bounds(network, 0) else { return };
        let Some(bounds) = self.find_bounds(network, now.time_ms) else { return };
        let [min_offset, max_offset] = bounds.map(|time| compute_offset(time, now));
        let Some(time) = self.time else {
            (self.time, self.offset) = (Some(earliest), min_offset);
            return;
        };
        // It takes a quorum to move the offset in either direction.
        let offset = self.offset.max(min_offset).min(max_offset);
        let sums_steps = network.protocol().sums_clock_steps;
        let recent_seconds = match self.step_start {
            Some(start) => start.recent_seconds,
            None => self.recovery_ms.saturating_sub(now.confirmed_ms) / 1000,
        };
        let base = self.offset - if offset > self.offset { recent_seconds.into() } else { 0 };
        let excess_seconds = compute_excess_seconds(base, offset);
        if excess_seconds == 0 {
            (self.step, self.step_start) = (None, None);
            if sums_steps && offset > self.offset {
                let change_ms = 1000 * (offset - self.offset) as u64;
                self.recovery_ms = self.recovery_ms.max(now.confirmed_ms) + change_ms;
            }
            self.time = Some(time.max(earliest));
            // Neither goes back with the clocks, so their return is no step.
            self.offset = offset.max(compute_offset(time, now).min(self.offset));
            return;
        }
        let ongoing = self.step.filter(|step| compute_excess_seconds(step.offset, offset) == 0);
        let wait_ms = 1000 * excess_seconds.min(MAX_STEP_WAIT_SECONDS);
        let mut end_ms = ongoing.map_or(now.confirmed_ms + wait_ms, |step| step.end_ms);
        if sums_steps {
            // Further changes lengthen the wait, and start it again once they exceed a day.
            let start = self.step_start.filter(|it| compute_excess_seconds(it.offset, offset) == 0);
            let start = start.unwrap_or(StepStart {
                offset,
                confirmed_ms: now.confirmed_ms,
                recent_seconds,
            });
            (self.step_start, end_ms) = (Some(start), start.confirmed_ms + wait_ms);
        }
        let time = if offset > self.offset { earliest } else { latest };
        self.step = Some(Step { time, offset, end_ms });
        if now.confirmed_ms >= end_ms {
            let is_forward = offset > self.offset;
            self.confirm_step();
            if sums_steps && is_forward {
                // The wait has covered only the excess.
                self.recovery_ms = now.confirmed_ms + 1000 * MAX_OFFSET_CHANGE_SECONDS;
            }
        }
    }

    /// Makes the time of the step, if there is one, the confirmed time.
    pub(super) fn confirm_step(&mut self) {
        if let Some(step) = self.step.take() {
            (self.time, self.offset) = (Some(step.time), step.offset);
            (self.step_start, self.recovery_ms) = (None, 0);
        }
    }

    /// Returns the time after an unconfirmed step.
    pub(super) fn get_step_time(&self) -> Option<WallTime> {
        self.step.map(|step| step.time)
    }

    /// Returns the ledger time until an unconfirmed step confirms itself.
    pub(super) fn get_step_remaining_ms(&self, now: Instant) -> Option<u64> {
        self.step.map(|step| step.end_ms.saturating_sub(now.confirmed_ms))
    }

    /// Returns the time of a quorum's clocks, confirmed or not.
    pub(super) fn get_attested_time(&self) -> Option<WallTime> {
        self.get_step_time().or(self.time)
    }

    pub(super) fn is_confirmed_date(&self, date: SettlementDate) -> bool {
        self.step.is_none() && self.time.is_some_and(|time| time.to_date() == date)
    }

    /// Returns the latest time that a quorum of clocks has reached at `now_ms`, and the earliest that a
    /// quorum has not passed.
    fn find_bounds(&self, network: &Network, now_ms: u64) -> Option<[WallTime; 2]> {
        let (times, quorum) = (self.list_times(network, now_ms), network.firm_quorum());
        Some([times[times.len().checked_sub(quorum)?], times[quorum - 1]])
    }

    pub(super) fn has_attestations(&self) -> bool {
        !self.attestations.is_empty()
    }

    /// Returns the median of the firms' clocks at the ledger time `now_ms`. That of a quorum lies
    /// between two honest clocks. Ledger time can drift, so no rule depends on it.
    pub(super) fn estimate_time(&self, network: &Network, now_ms: u64) -> Option<WallTime> {
        let times = self.list_times(network, now_ms);
        (times.len() >= network.firm_quorum()).then(|| times[times.len() / 2])
    }

    /// Returns the current firms' times in ascending order, each advanced up to `now_ms`.
    fn list_times(&self, network: &Network, now_ms: u64) -> Vec<WallTime> {
        let mut times =
            Vec::from_iter(self.list_clock_times(network, now_ms).map(|(_, time)| time));
        times.sort_unstable();
        times
    }

    /// Returns each current firm's time, advanced up to `now_ms`.
    pub(super) fn list_clock_times(
        &self,
        network: &Network,
        now_ms: u64,
    ) -> impl Iterator<Item = (FirmId, WallTime)> {
        network.firms().filter_map(move |firm| {
            let &(time, attested_ms) = self.attestations.get(&firm)?;
            let elapsed_seconds = now_ms.saturating_sub(attested_ms).div_ceil(1000);
            Some((firm, WallTime(time.0.saturating_add(elapsed_seconds))))
        })
    }
}
