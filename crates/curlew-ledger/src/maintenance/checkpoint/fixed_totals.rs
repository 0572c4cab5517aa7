//! The dates whose member totals the auditors hold.

use curlew_messages::maintenance::checkpoint::{
    DailyReport, DailyVerdict, FixedTotals, Plan, Predecessor, Sender,
};
use curlew_messages::maintenance::day::Group;
use serde::{Deserialize, Serialize};

/// The most closed dates whose member vectors are held.
const MAX_CLOSED_DATE_COUNT: usize = 32;
/// The most entries of those dates, unless the latest alone has more. Every checkpoint copies them.
/// It is enough for 4 dates of 40 members that each pay in 7 currencies.
const MAX_CLOSED_ENTRY_COUNT: usize = 100_000;

/// The member vectors in the latest totals.
///
/// A date is fixed only when a second checkpoint has copied its vectors. Both bases then hold them, so
/// no loss of a committee, real or claimed, has them computed again with another result.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct HeldTotals {
    /// The vectors that the latest checkpoint has tagged. The fallback lacks them.
    tagged: Option<FixedTotals>,
    /// The fixed dates without final verdicts.
    open: Vec<FixedTotals>,
    /// The closed dates, the one that closed last first.
    closed: Vec<FixedTotals>,
}

impl HeldTotals {
    /// The dates whose vectors the members can fetch.
    pub(super) fn list_fixed(&self) -> Vec<FixedTotals> {
        [&self.open[..], &self.closed].concat()
    }

    /// Whether a date's vectors are tagged, and the next checkpoint must copy them.
    pub(super) fn has_tagged(&self) -> bool {
        self.tagged.is_some()
    }

    /// Has the vectors of a date that is not fixed yet computed again.
    pub(super) fn discard_tagged(&mut self) {
        self.tagged = None;
    }

    /// Sets the vectors that the next attempt at `plan` copies and tags. `first_position` is that of
    /// its first row.
    pub(super) fn prepare_attempt(
        &self,
        plan: &mut Plan,
        member_count: usize,
        first_position: u64,
        uses_fallback: bool,
    ) {
        (plan.copied_totals, plan.tagged_totals) = (self.list_fixed(), None);
        let Some(date) = plan.fixed_date else { return };
        if let Some(tagged) = self.tagged.as_ref().filter(|it| it.date == date && !uses_fallback) {
            return plan.copied_totals.push(tagged.clone());
        }
        let groups = plan.payments.iter().filter(|group| group.date == date);
        let senders = (groups.clone())
            .map(|group @ &Group { currency, member, .. }| Sender {
                currency,
                member,
                is_unauthenticated: false,
                is_written_off: plan.is_written_off(*group),
            })
            .collect();
        plan.tagged_totals = Some(FixedTotals { date, first_position, member_count, senders });
        // The committee checks the authenticator of every subject, and its verdict bears the mark.
        plan.intraday.extend(groups);
        plan.intraday.sort_unstable();
        plan.intraday.dedup();
    }

    /// Records that `plan` is stored with `report`, and returns whether [`Self::list_fixed`] has
    /// changed. It clears the `fixed_date` of a plan that has only tagged that date, and applies [`end_marked_gaps`].
    pub(super) fn finish_plan(&mut self, plan: &mut Plan, report: &DailyReport) -> bool {
        let previous = std::mem::replace(&mut self.tagged, plan.tagged_totals.clone());
        if let Some(tagged) = &mut self.tagged {
            let verdicts = report.verdicts.iter().filter(|it| it.group.date == tagged.date);
            for (sender, verdict) in tagged.senders.iter_mut().zip(verdicts) {
                sender.is_unauthenticated = verdict.unauthenticated.is_set();
            }
            plan.fixed_date = None;
        }
        self.open.extend(previous.filter(|_| plan.fixed_date.is_some()));
        let closed_index = self.open.iter().position(|it| Some(it.date) == plan.closed_date);
        if let Some(index) = closed_index {
            end_marked_gaps(plan, report);
            self.closed.insert(0, self.open.remove(index));
            self.closed.truncate(count_retained_dates(&self.closed));
        }
        plan.fixed_date.is_some() || closed_index.is_some()
    }
}

/// A member vector lacks the marks of its owner's payments, so it must not stand in for a missing statement
/// whose verdicts in `report` have one.
fn end_marked_gaps(plan: &mut Plan, report: &DailyReport) {
    let is_marked = |it: &&DailyVerdict| it.unverified.is_set() || it.unauthenticated.is_set();
    for verdict in report.verdicts.iter().filter(|it| it.is_statement_missing).filter(is_marked) {
        if let Ok(index) = plan.finals.binary_search_by_key(&verdict.group, |check| check.group) {
            plan.finals[index].predecessor = Predecessor::Forgotten;
        }
    }
}

/// Returns how many of the first `closed` dates stay held.
fn count_retained_dates(closed: &[FixedTotals]) -> usize {
    let mut entry_count = 0;
    let retained = closed.iter().take_while(|totals| {
        entry_count += totals.count_entries();
        entry_count <= MAX_CLOSED_ENTRY_COUNT
    });
    retained.count().clamp(1, MAX_CLOSED_DATE_COUNT)
}

#[cfg(test)]
mod tests {
    use curlew_rules::{Currency, MemberId, SettlementDate};

    use super::*;

    #[test]
    fn closed_dates_are_bounded_by_number_and_size_but_the_latest_stays() {
        let count_dates = |(member_count, sender_count)| {
            let sender = Sender {
                currency: Currency(*b"EUR"),
                member: MemberId(0),
                is_unauthenticated: false,
                is_written_off: false,
            };
            let (date, senders) = (SettlementDate(0), vec![sender; sender_count]);
            let totals = FixedTotals { date, first_position: 0, member_count, senders };
            count_retained_dates(&vec![totals; 50])
        };
        assert_eq!([(3, 3), (40, 280), (256, 1792)].map(count_dates), [32, 4, 1]);
    }
}
