//! Ends a committee's computation that one member delays, although no single round times out.
//!
//! Each message reports how long its sender waited for its last peer alone in the previous round. Either
//! side of a report can be the liar, so both are charged. See journal/slow-auditor.md.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::task::Poll;

use bytes::{Buf, Bytes};
use curlew_messages::genesis::AuditorId;
use curlew_mpc::Exchange;

use crate::exchange::{JobExchange, MIN_OUTLIER_DELAY_MS, Straggler};

/// A report follows the message: the straggler's id and its delay in ms, each a little-endian `u16`.
const REPORT_BYTES: usize = 4;
/// The weight of the delays that do not involve a member. With 1, rare outliers on honest links often
/// exceed the budget. A liar can add this many times the others' delays.
const CREDIT_FACTOR: i64 = 2;

struct Report {
    straggler: Straggler,
    /// The part of the delay that the straggler's own report does not explain.
    new_ms: u16,
}

/// The reports of one round, by reporter.
type Reports = BTreeMap<AuditorId, Report>;

/// The delay that one member may add to the computation of an attempt.
pub(super) struct DelayBudget {
    budget_ms: i64,
    /// By session and member, the delays that involve the member minus its credit for the others.
    /// Uniform latency causes no delay, and uniform jitter lowers this on average.
    excess_ms: RefCell<Vec<BTreeMap<AuditorId, i64>>>,
    has_outlier: Cell<bool>,
    /// Whether an outlier makes all further messages take a second path.
    may_duplicate: bool,
}

impl DelayBudget {
    /// Each of `session_count` sessions has its own excess, because one slow link delays all at the same time.
    pub(super) fn new(
        members: &[AuditorId],
        budget_ms: u64,
        session_count: usize,
        may_duplicate: bool,
    ) -> Self {
        let excess_ms = vec![members.iter().map(|&member| (member, 0)).collect(); session_count];
        let budget_ms = budget_ms.try_into().unwrap_or(i64::MAX);
        Self {
            budget_ms,
            excess_ms: excess_ms.into(),
            has_outlier: Cell::new(false),
            may_duplicate,
        }
    }

    /// Returns the output of `computation`, or cancels it once the budget is exceeded and returns the
    /// suspects in ascending order.
    pub(super) async fn run_computation<T>(
        &self,
        computation: impl Future<Output = T>,
    ) -> Result<T, Vec<AuditorId>> {
        let mut computation = pin!(computation);
        poll_fn(|context| match computation.as_mut().poll(context) {
            // Jitter decides whether a liar or its only victim exceeds the budget first.
            Poll::Pending if self.is_exceeded() => {
                Poll::Ready(Err(self.list_members_above(self.budget_ms / 2)))
            }
            poll => poll.map(Ok),
        })
        .await
    }

    /// Raises the excess of the session `waiting_index` to that of `awaited_index`, for which it has waited. A
    /// liar could otherwise use up the budget in one after the other.
    pub(super) fn inherit_excess(&self, waiting_index: usize, awaited_index: usize) {
        let sessions = &mut *self.excess_ms.borrow_mut();
        let [waiting, awaited] =
            sessions.get_disjoint_mut([waiting_index, awaited_index]).expect("two session indices");
        for (member, excess_ms) in waiting {
            *excess_ms = awaited[member].max(*excess_ms);
        }
    }

    fn is_exceeded(&self) -> bool {
        !self.list_members_above(self.budget_ms).is_empty()
    }

    fn list_members_above(&self, threshold_ms: i64) -> Vec<AuditorId> {
        let sessions = self.excess_ms.borrow();
        let above = sessions.iter().flatten().filter(|it| *it.1 > threshold_ms);
        Vec::from_iter(above.map(|(&member, _)| member).collect::<BTreeSet<_>>())
    }

    /// Charges the `stragglers` of one round, by reporter, and returns them as reports. Their delays
    /// overlap in time, so the longest ones count.
    ///
    /// The time that a straggler itself waited, by its entry in `previous_reports`, goes to the two
    /// sides of that entry, unless they have been charged for it. A liar is on one side either way.
    fn charge_round(
        &self,
        session_index: usize,
        stragglers: &BTreeMap<AuditorId, Straggler>,
        previous_reports: &Reports,
    ) -> Reports {
        let (mut reports, mut charges) = (Reports::new(), Vec::new());
        for (&reporter, &straggler) in stragglers {
            let Straggler { peer, delay_ms } = straggler;
            let (cause, inherited_ms, charged_ms) = match previous_reports.get(&peer) {
                Some(it) => (it.straggler.peer, it.straggler.delay_ms.min(delay_ms), it.new_ms),
                None => (peer, 0, 0),
            };
            let (new_ms, uncharged_ms) =
                (delay_ms - inherited_ms, inherited_ms.saturating_sub(charged_ms));
            reports.insert(reporter, Report { straggler, new_ms });
            charges.push((reporter, [([reporter, peer], new_ms), ([peer, cause], uncharged_ms)]));
        }
        for (member, excess_ms) in &mut self.excess_ms.borrow_mut()[session_index] {
            let (mut charge_ms, mut credit_ms) = (0, 0);
            for (reporter, parts) in &charges {
                let sum_parts = |is_involved| {
                    let parts = parts.iter().filter(|it| it.0.contains(member) == is_involved);
                    parts.map(|&(_, delay_ms)| i64::from(delay_ms)).sum::<i64>()
                };
                // A liar's own report must neither earn it credit nor overlap with another charge.
                if member == reporter {
                    *excess_ms += sum_parts(true);
                } else {
                    charge_ms = charge_ms.max(sum_parts(true));
                    credit_ms = credit_ms.max(sum_parts(false));
                }
            }
            *excess_ms += charge_ms - CREDIT_FACTOR * credit_ms;
        }
        reports
    }
}

/// An exchange that sends reports, and charges those of all members to a [`DelayBudget`].
pub(super) struct BudgetedExchange<'a> {
    exchange: JobExchange<'a>,
    budget: &'a DelayBudget,
    session_index: usize,
    /// This member.
    auditor: AuditorId,
    previous_reports: Reports,
}

impl<'a> BudgetedExchange<'a> {
    /// The result must be used inside [`DelayBudget::run_computation`] of `budget`.
    pub(super) fn new(
        exchange: JobExchange<'a>,
        budget: &'a DelayBudget,
        session_index: usize,
        auditor: AuditorId,
    ) -> Self {
        Self { exchange, budget, session_index, auditor, previous_reports: Reports::new() }
    }
}

impl Exchange for BudgetedExchange<'_> {
    type Peer = AuditorId;

    async fn exchange(
        &mut self,
        mut outgoing: BTreeMap<AuditorId, Vec<u8>>,
        expected: &BTreeSet<AuditorId>,
    ) -> BTreeMap<AuditorId, Bytes> {
        let own_report =
            self.exchange.straggler().unwrap_or(Straggler { peer: self.auditor, delay_ms: 0 });
        let trailer = [own_report.peer.0, own_report.delay_ms].map(u16::to_le_bytes);
        for message in outgoing.values_mut() {
            message.reserve_exact(REPORT_BYTES);
            message.extend_from_slice(trailer.as_flattened());
        }
        if self.budget.may_duplicate && self.budget.has_outlier.get() {
            self.exchange.start_duplication();
        }
        let mut messages = self.exchange.exchange(outgoing, expected).await;
        messages.retain(|_, message| message.len() >= REPORT_BYTES);
        let mut reports = BTreeMap::from([(self.auditor, own_report)]);
        for (&sender, message) in &mut messages {
            let mut trailer = message.split_off(message.len() - REPORT_BYTES);
            let peer = AuditorId(trailer.get_u16_le());
            reports.insert(sender, Straggler { peer, delay_ms: trailer.get_u16_le() });
        }
        if reports.values().any(|report| report.delay_ms >= MIN_OUTLIER_DELAY_MS) {
            self.budget.has_outlier.set(true);
        }
        self.previous_reports =
            self.budget.charge_round(self.session_index, &reports, &self.previous_reports);
        if self.budget.is_exceeded() {
            return pending().await;
        }
        messages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Member 0 lies. For `round_count` rounds it repeats the two `choices`, each of which selects its
    /// victims and its report. Returns its excess and the time that the slowest honest member has lost.
    fn simulate_liar(choices: [(u16, Straggler); 2], round_count: usize) -> (i64, i64) {
        let budget = DelayBudget::new(&Vec::from_iter((0..7).map(AuditorId)), u64::MAX, 1, true);
        let session_index = 0;
        let (mut send_times_ms, mut previous_reports) = ([0u16; 7], Reports::new());
        for (victim_mask, report) in choices.into_iter().cycle().take(round_count) {
            let mut reports = BTreeMap::from([(AuditorId(0), report)]);
            let (sent_ms, late_ms) = (send_times_ms, send_times_ms.iter().max().unwrap() + 100);
            for member in 1..7 {
                let mut arrivals = Vec::from_iter(sent_ms.into_iter().zip((0..).map(AuditorId)));
                arrivals[0].0 = late_ms * (victim_mask >> (member - 1) & 1);
                arrivals.remove(member);
                arrivals.sort_unstable();
                let [second_ms, last_ms] = [4, 5].map(|it| arrivals[it].0.max(sent_ms[member]));
                let straggler = Straggler { peer: arrivals[5].1, delay_ms: last_ms - second_ms };
                reports.insert(AuditorId(member as u16), straggler);
                send_times_ms[member] = last_ms;
            }
            previous_reports = budget.charge_round(session_index, &reports, &previous_reports);
        }
        let excess_ms = budget.excess_ms.borrow()[session_index][&AuditorId(0)];
        (excess_ms, i64::from(*send_times_ms.iter().max().unwrap()))
    }

    #[test]
    fn liar_is_charged_its_whole_delay_whatever_its_victims_and_reports() {
        let reports = (0..7)
            .map(AuditorId)
            .flat_map(|peer| [0, 100].map(|delay_ms| Straggler { peer, delay_ms }));
        let choices: Vec<_> = reports
            .flat_map(|report| [0, 1, 2, 3, 7, 56, 62, 63].map(|mask| (mask, report)))
            .collect();
        for &first in &choices {
            for &second in &choices {
                let (excess_ms, lost_ms) = simulate_liar([first, second], 8);
                assert!(excess_ms >= lost_ms, "{first:?}, {second:?}: {excess_ms} < {lost_ms} ms");
            }
        }
    }
}
