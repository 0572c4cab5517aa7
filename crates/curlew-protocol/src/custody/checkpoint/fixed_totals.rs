//! The dates whose totals the auditors hold for the members, which `docs/totals.md` specifies.
//!
//! For each such date, every member has a *member vector*: what it sent and received, followed by an
//! authenticator that a committee computed. Later checkpoints copy the vectors like any other total.

use bytes::Bytes;
use curlew_rules::{Currency, MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

use super::{DailyReport, Plan};
use crate::Committee;
use crate::custody::day::Group;

/// The currency in the terms of a member vector's row. It is ISO 4217's code for no currency, which
/// the ledger admits in no transaction.
pub const MEMBER_VECTOR_CURRENCY: Currency = Currency(*b"XXX");

/// The most closed dates whose member vectors are held.
const MAX_CLOSED_DATE_COUNT: usize = 32;
/// The most entries of those dates, unless the latest alone has more. Every checkpoint copies them.
/// It is enough for 4 dates of 40 members that each pay in 7 currencies.
const MAX_CLOSED_ENTRY_COUNT: usize = 100_000;

/// A member that has sent payments in a currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sender {
    /// The currency.
    pub currency: Currency,
    /// The member.
    pub member: MemberId,
    /// Whether its totals did not match their authenticator. They count for its receivers all the same.
    pub is_unauthenticated: bool,
    /// Whether one of its payments is written off. Its entries are then zero for every receiver.
    pub is_written_off: bool,
}

/// The public description of the member vectors of one date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixedTotals {
    /// The settlement date.
    pub date: SettlementDate,
    /// The first row of the checkpoint that tagged the vectors. Rows of the date below it are from an
    /// abandoned attempt to fix it.
    pub first_position: u64,
    /// The number of member vectors.
    pub member_count: usize,
    /// By currency, then member.
    pub senders: Vec<Sender>,
}

impl FixedTotals {
    /// The owners of the vectors, in ascending order.
    pub fn list_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..=u8::MAX).map(MemberId).take(self.member_count)
    }

    /// Returns the sender and the receiver of each entry of the vector of `member`.
    pub fn list_entries(&self, member: MemberId) -> impl Iterator<Item = (Sender, MemberId)> {
        let last_index = (self.member_count - 1) as u8;
        self.senders.iter().flat_map(move |&sender| {
            let indices =
                if sender.member == member { 0..=last_index } else { member.0..=member.0 };
            indices.map(move |index| (sender, MemberId(index)))
        })
    }

    /// Returns the number of elements in the vector of `member`, with its authenticator.
    pub fn count_elements(&self, member: MemberId) -> usize {
        self.list_entries(member).count() + 1
    }

    /// Returns the group of the payments of `sender`.
    pub fn get_group(&self, sender: Sender) -> Group {
        Group { date: self.date, currency: sender.currency, member: sender.member }
    }

    /// Whether the totals of `group` did not match their authenticator at the cut-off.
    pub fn is_unauthenticated(&self, group: Group) -> bool {
        self.senders
            .iter()
            .any(|&sender| sender.is_unauthenticated && self.get_group(sender) == group)
    }

    fn count_entries(&self) -> usize {
        self.senders.len() * (2 * self.member_count - 1)
    }
}

/// One holder's share of a member vector.
#[derive(Clone, Serialize, Deserialize)]
pub struct TotalsShare {
    /// The position of the row.
    pub position: u64,
    /// The generation of the row.
    pub generation: u64,
    /// The holders of that generation.
    pub committee: Committee,
    /// The packed shares of the entries and of the authenticator.
    pub words: Bytes,
}

impl TotalsShare {
    /// An auditor can hold a vector in the latest totals and in those that they were computed from.
    pub const MAX_COPY_COUNT: usize = 2;
    /// An auditor ignores a member's request for this long after its previous one.
    pub const MIN_REPLY_INTERVAL_MS: u64 = 200;
}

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
    /// changed. It clears the `fixed_date` of a plan that has only tagged that date.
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
            self.closed.insert(0, self.open.remove(index));
            self.closed.truncate(count_retained_dates(&self.closed));
        }
        plan.fixed_date.is_some() || closed_index.is_some()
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
