//! Times the acknowledgements of each batch against each other. That shows the slow auditors, and how long a
//! late seat is worth waiting for. See journal/slow-firms.md.

use curlew_crypto::THRESHOLD;
use curlew_messages::genesis::AuditorId;
use curlew_messages::lateness::get_margin_ms;
use curlew_rules::MemberId;

use super::{LedgerView, Witness, WitnessedBatch};

/// The bounds of the wait for a seventh seat, and its value at the start.
const MIN_SEAT_WAIT_MS: f64 = 10.0;
const MAX_SEAT_WAIT_MS: f64 = 150.0;
const INITIAL_SEAT_WAIT_MS: f64 = 25.0;
/// A substitute is useful if it precedes the holder by this much.
const MIN_GAIN_MS: u64 = 10;
/// The factors of that wait after a block whose substitutes were useless or useful, and after one without.
/// It is steady if a third of the substitutes are useful, or if 1 block in 13 has useless ones.
const USELESS_FACTOR: f64 = 1.2;
const USEFUL_FACTOR: f64 = 1.0 / (USELESS_FACTOR * USELESS_FACTOR);
const TIMELY_FACTOR: f64 = 0.985;

/// How the holders of one decided batch compare.
#[derive(Clone, Debug)]
pub struct BatchTiming {
    /// The batch's member.
    pub member: MemberId,
    /// The time from the batch's block until all but `f` holders, and at least 4, had acknowledged it.
    pub reference_ms: u64,
    /// Each holder with whether it was later than that by more than the margin. One that still had time is left out.
    pub holders: Vec<(AuditorId, bool)>,
}

/// When the reports on one batch arrived.
#[derive(Default)]
pub(super) struct ReportTimes {
    /// The holders that have acknowledged all their seats, in order.
    acknowledgements: Vec<(AuditorId, u64)>,
    /// Whether the gateway has been told of a late seat.
    pub(super) has_notice: bool,
    /// When the first attestation after that arrived. An earlier one is of an early substitute.
    attestation_ms: Option<u64>,
}

impl WitnessedBatch {
    /// Records the time of a report of `auditor` that has been counted.
    pub(super) fn record_report_time(&mut self, now_ms: u64, auditor: AuditorId, is_holder: bool) {
        let ReportTimes { acknowledgements, attestation_ms, has_notice } = &mut self.times;
        let counted = &self.verifications;
        if !is_holder {
            if *has_notice && counted.assignment.lane_auditors.contains(&auditor) {
                attestation_ms.get_or_insert(now_ms);
            }
        } else if counted.assignment.find_holder(auditor).is_some_and(|(_, held)| {
            ((held & counted.admitted) - counted.get_acknowledged(auditor)).is_empty()
        }) && acknowledgements.iter().all(|&(other, _)| other != auditor)
        {
            acknowledgements.push((auditor, now_ms));
        }
    }

    /// Returns each holder of an unbarred transaction with the time of its acknowledgement.
    fn list_holder_times(&self) -> impl Iterator<Item = (AuditorId, Option<u64>)> {
        let holders = self.verifications.assignment.holders.iter();
        holders.filter(|(_, held)| !(*held & self.verifications.admitted).is_empty()).map(
            |&(holder, _)| {
                (
                    holder,
                    self.times.acknowledgements.iter().find(|it| it.0 == holder).map(|it| it.1),
                )
            },
        )
    }

    fn create_timing(
        &self,
        now_ms: u64,
        member: MemberId,
        faulty_count: usize,
    ) -> Option<BatchTiming> {
        let rank = self.list_holder_times().count().saturating_sub(faulty_count).max(THRESHOLD);
        let reference_ms =
            self.times.acknowledgements.get(rank - 1)?.1.saturating_sub(self.start_ms);
        let due_ms = self.start_ms + reference_ms + get_margin_ms(reference_ms);
        let holders = self.list_holder_times().filter_map(|(holder, time_ms)| {
            Some((holder, time_ms.or((now_ms > due_ms).then_some(now_ms))? > due_ms))
        });
        Some(BatchTiming { member, reference_ms, holders: holders.collect() })
    }

    fn has_useful_substitute(&self) -> bool {
        self.times.attestation_ms.is_some_and(|attestation_ms| {
            let mut times_ms = self.list_holder_times().map(|(_, time_ms)| time_ms);
            times_ms.any(|time_ms| time_ms.is_none_or(|it| it >= attestation_ms + MIN_GAIN_MS))
        })
    }
}

/// How long a witness waits for a seventh seat. A substitute costs a share's bytes and verification, and helps
/// only if the holder takes longer than the substitute's three hops, so the wait follows how often it did.
pub(super) struct SeatWait(f64);

impl Default for SeatWait {
    fn default() -> Self {
        Self(INITIAL_SEAT_WAIT_MS)
    }
}

impl SeatWait {
    /// Returns the wait in a batch whose other seats took `elapsed_ms`.
    pub(super) fn get_duration_ms(&self, elapsed_ms: u64) -> u64 {
        (self.0 as u64).max(elapsed_ms / 2)
    }
}

impl Witness {
    /// Removes and times the batches that are decided in `view`.
    pub(super) fn remove_decided_batches(&mut self, now_ms: u64, view: &LedgerView) {
        let (mut factor, faulty_count) = (None, view.network.max_faulty_firm_count());
        for (batch, witnessed) in
            self.batches.extract_if(.., |it, _| !view.batches.contains_key(it))
        {
            let gateway = self.view.batches[&batch].gateway.as_replica();
            self.timings.extend(
                gateway
                    .and_then(|(member, _)| witnessed.create_timing(now_ms, member, faulty_count)),
            );
            factor = Some(match factor.unwrap_or(TIMELY_FACTOR) {
                factor if !witnessed.times.has_notice || factor == USEFUL_FACTOR => factor,
                _ if witnessed.has_useful_substitute() => USEFUL_FACTOR,
                _ => USELESS_FACTOR,
            });
        }
        let wait_ms = self.seat_wait.0 * factor.unwrap_or(1.0);
        self.seat_wait.0 = wait_ms.clamp(MIN_SEAT_WAIT_MS, MAX_SEAT_WAIT_MS);
    }

    /// Removes and returns the input of [`Server::handle_timings`](crate::server::Server::handle_timings).
    pub fn poll_timings(&mut self) -> Vec<BatchTiming> {
        std::mem::take(&mut self.timings)
    }
}
