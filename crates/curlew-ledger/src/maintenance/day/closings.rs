//! The statements whose closing balances later opening balances are compared with.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::maintenance::checkpoint::{Predecessor, StatementId};
use curlew_messages::maintenance::day::{Group, PartPositions};
use curlew_rules::{Currency, MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

/// The most closing balances of one member besides the latest in each currency, which bounds a
/// checkpoint's plan. Each gap between its closed dates takes one for each of its currencies.
pub(super) const MAX_EARLIER_BALANCE_COUNT: usize = 512;

/// Like the limit on groups, that on earlier balances is lower in a large network.
pub(super) fn get_earlier_balance_limit(member_count: usize) -> usize {
    MAX_EARLIER_BALANCE_COUNT.min(super::get_group_limit(member_count))
}

/// The final verdicts of one account on one date.
#[derive(Serialize, Deserialize)]
struct Closing {
    /// The revision that counted and its parts, if there was a statement.
    revision: Option<(u16, PartPositions)>,
    /// The dates before this one have the closing as their predecessor; `None` for the latest.
    next_date: Option<SettlementDate>,
    /// Only the latest closing has one, and only without a `revision`.
    #[serde(with = "curlew_messages::codec::since_v5")]
    gap: Option<Gap>,
}

/// Consecutive dates of one account without a statement, and the statement before them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Gap {
    pub(super) statement: StatementId,
    parts: PartPositions,
    pub(super) first_date: SettlementDate,
}

#[derive(Serialize, Deserialize)]
struct History {
    /// The account's earliest date with final verdicts.
    first_date: SettlementDate,
    /// The latest closing, and the earlier ones that some date may still need.
    closings: BTreeMap<SettlementDate, Closing>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Closings(BTreeMap<(Currency, MemberId), History>);

impl History {
    /// Returns the latest date before `date` with final verdicts, if its closing is held.
    fn find_previous(&self, date: SettlementDate) -> Option<(SettlementDate, &Closing)> {
        let (&previous_date, closing) = self.closings.range(..date).next_back()?;
        closing.next_date.is_none_or(|next| date < next).then_some((previous_date, closing))
    }
}

impl Closings {
    /// Records that `group` has its final verdicts, with the `revision` that counted and its parts.
    /// No account has final verdicts between its date and `next_closed_date`. It ends the account's gap.
    pub(super) fn insert(
        &mut self,
        group: Group,
        revision: Option<(u16, PartPositions)>,
        next_closed_date: Option<SettlementDate>,
    ) {
        let Group { date, currency, member } = group;
        let empty = History { first_date: date, closings: BTreeMap::new() };
        let history = self.0.entry((currency, member)).or_insert(empty);
        let next_date = match history.find_previous(date) {
            Some((previous_date, &Closing { revision, next_date, .. })) => {
                let previous = Closing { revision, next_date: Some(date), gap: None };
                history.closings.insert(previous_date, previous);
                next_date
            }
            None if history.closings.is_empty() => None,
            None if date < history.first_date => Some(history.first_date),
            // The account's closings around `date` are gone.
            None => next_closed_date,
        };
        history.first_date = history.first_date.min(date);
        history.closings.insert(date, Closing { revision, next_date, gap: None });
    }

    /// Like [`Self::insert`] without a revision, but the account's last statement stays in the totals.
    pub(super) fn insert_missing(
        &mut self,
        group: Group,
        next_closed_date: Option<SettlementDate>,
    ) {
        let gap = self.find_latest(group).and_then(|(date, closing)| {
            let start_gap = |(revision, parts)| {
                let statement = StatementId { group: Group { date, ..group }, revision };
                Gap { statement, parts, first_date: group.date }
            };
            closing.revision.map(start_gap).or(closing.gap)
        });
        self.insert(group, None, next_closed_date);
        let history = self.0.get_mut(&(group.currency, group.member)).expect("it has the closing");
        history.closings.entry(group.date).and_modify(|closing| closing.gap = gap);
    }

    /// Returns the gap that directly precedes `group`.
    pub(super) fn find_gap(&self, group: Group) -> Option<Gap> {
        self.find_latest(group)?.1.gap
    }

    /// Returns the latest closing of the account of `group`, if that precedes its date.
    fn find_latest(&self, group: Group) -> Option<(SettlementDate, &Closing)> {
        let previous = self.0.get(&(group.currency, group.member))?.find_previous(group.date);
        previous.filter(|(_, closing)| closing.next_date.is_none())
    }

    /// Records that `group`, whose account has later closings, had final verdicts.
    pub(super) fn insert_forgotten(&mut self, group: Group) {
        let history = self.0.entry((group.currency, group.member));
        history.and_modify(|history| history.first_date = history.first_date.min(group.date));
    }

    /// Forgets the closing of `group` if a part of its statement is at `position`.
    pub(super) fn remove_part(&mut self, group: Group, position: u64) {
        if let Some(history) = self.0.get_mut(&(group.currency, group.member)) {
            history.closings.retain(|_, closing| {
                closing.gap.take_if(|gap| gap.parts.contains(&Some(position)));
                closing.revision.is_none_or(|(_, parts)| !parts.contains(&Some(position)))
            });
        }
    }

    /// Forgets the closing of `group`, so that the next opening balance is marked as not compared.
    pub(super) fn remove_closing(&mut self, Group { date, currency, member }: Group) {
        self.0.entry((currency, member)).and_modify(|history| _ = history.closings.remove(&date));
    }

    /// Forgets every closing that has a statement, and every gap.
    pub(super) fn remove_balances(&mut self) {
        for history in self.0.values_mut() {
            history.closings.retain(|_, closing| closing.revision.is_none());
            history.closings.values_mut().for_each(|closing| closing.gap = None);
        }
    }

    /// Keeps the latest closing of each account, and each one for which `can_close` holds with the
    /// dates that have it as their predecessor.
    pub(super) fn retain_needed(
        &mut self,
        member_count: usize,
        can_close: impl Fn(Range<SettlementDate>) -> bool,
    ) {
        let mut earlier_balances = BTreeMap::<_, Vec<_>>::new();
        for (&(currency, member), history) in &mut self.0 {
            history.closings.retain(|&date, closing| {
                let Some(next_date) = closing.next_date else { return true };
                let is_needed = can_close(SettlementDate(date.0 + 1)..next_date);
                if is_needed && closing.revision.is_some() {
                    earlier_balances.entry(member).or_default().push(Reverse((date, currency)));
                }
                is_needed
            });
        }
        for (member, mut balances) in earlier_balances {
            balances.sort_unstable();
            for Reverse((date, currency)) in
                balances.into_iter().skip(get_earlier_balance_limit(member_count))
            {
                let history = self.0.get_mut(&(currency, member)).expect("it has the balance");
                history.closings.remove(&date);
            }
        }
    }

    /// Returns the account's statement on the latest earlier date that has final verdicts for it.
    pub(super) fn get_predecessor(&self, group: Group) -> Predecessor {
        let Some(history) = self.0.get(&(group.currency, group.member)) else {
            return Predecessor::None;
        };
        match history.find_previous(group.date) {
            Some((date, &Closing { revision: Some((revision, _)), .. })) => {
                Predecessor::Statement(StatementId { group: Group { date, ..group }, revision })
            }
            None if history.first_date < group.date => Predecessor::Forgotten,
            _ => Predecessor::None,
        }
    }

    /// Whether the account of `group` has final verdicts on an earlier date.
    pub(super) fn has_earlier_date(&self, group: Group) -> bool {
        self.0.get(&(group.currency, group.member)).is_some_and(|it| it.first_date < group.date)
    }

    /// The statements whose balances stay in the totals. A checkpoint that starts from older totals
    /// reads their parts from the flows again. That of a gap can occur twice.
    pub(super) fn list_statements(&self) -> impl Iterator<Item = (StatementId, PartPositions)> {
        self.0.iter().flat_map(|(&(currency, member), history)| {
            history.closings.iter().filter_map(move |(&date, closing)| {
                let Some((revision, parts)) = closing.revision else {
                    return closing.gap.map(|gap| (gap.statement, gap.parts));
                };
                Some((StatementId { group: Group { date, currency, member }, revision }, parts))
            })
        })
    }
}
