//! The groups with an overdue payment or policy that no `daily_exposure` verdict covers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use curlew_api::{DayStatus, PaymentState, StaleDay};
use curlew_messages::maintenance::day::{Calendar, Phase};
use curlew_rules::{Account, Finality, Outcome, SettlementDate};

use crate::backlog::Backlog;
use crate::days::WithheldVerdicts;
use crate::index::{BatchRecord, Index};
use crate::listing::{ArchivedTerms, merge_ranges};
use crate::policy_versions::find_adoption;
use crate::{IndexedVerdict, PaymentAges};

/// The most overdue batches of one date that every check reads. With more, all its passes are stale.
const MAX_SCANNED_BATCH_COUNT: usize = 20_000;

/// Where a scan of overdue batches ended.
struct ScanEnd {
    next_position: u64,
    is_at_limit: bool,
    /// Whether the date and currency of some payment were not available.
    lacks_terms: bool,
}

type Verdicts = BTreeMap<Account, IndexedVerdict>;

/// The status of a date, its latest verdicts, and the accounts whose `daily_exposure` reads `stale`.
pub(crate) struct CheckedDay {
    pub(crate) status: DayStatus,
    pub(crate) verdicts: Verdicts,
    /// None has a `fail`, and some can lack a verdict.
    pub(crate) stale_accounts: BTreeSet<Account>,
}

/// Returns the dates with a group that reads `stale`, in ascending order.
pub fn list_stale_days(index: &Index, ages: PaymentAges) -> io::Result<Vec<StaleDay>> {
    let (checker, mut days) = (Checker::new(index, ages)?, Vec::new());
    for &settlement_date in &checker.dates {
        let group_count = checker.check_day(settlement_date)?.stale_accounts.len() as u64;
        days.extend((group_count > 0).then_some(StaleDay { settlement_date, group_count }));
    }
    Ok(days)
}

/// Returns the verdicts of `date` as they read at `ages`.
pub(crate) fn check_day(
    index: &Index,
    ages: PaymentAges,
    date: SettlementDate,
) -> io::Result<CheckedDay> {
    match index.get_day(date)? {
        (status, verdicts) if has_fixed_totals(status) => {
            Ok(CheckedDay { status, verdicts, stale_accounts: BTreeSet::new() })
        }
        _ => Checker::new(index, ages)?.check_day(date),
    }
}

/// The checkpoint that fixes a date's totals gives all its payments their verdicts.
fn has_fixed_totals(status: DayStatus) -> bool {
    matches!(status, DayStatus::TotalsFixed | DayStatus::Closing | DayStatus::Closed)
}

/// It is read before the verdicts of a date, so those are at least as recent while the index changes.
struct Checker<'a> {
    index: &'a Index,
    ages: PaymentAges,
    /// The dates that have transactions and lack fixed totals.
    dates: Vec<SettlementDate>,
    /// The policy in force.
    policy_version: u64,
    /// The first of the latest versions that have its daily limits.
    limits_version: u64,
    /// The end of a checkpoint under those limits. It has judged every date that has the policy in force.
    checkpoint_end: u64,
}

impl<'a> Checker<'a> {
    fn new(index: &'a Index, ages: PaymentAges) -> io::Result<Self> {
        let (calendar, policy_version) =
            (index.get_calendar()?, index.get_cursor()?.policy_version);
        let limits_version = index.get_limits_version(policy_version)?;
        let mut dates = Vec::new();
        let mut checkpoint_end = 0;
        for (date, _) in
            index.list_date_ranges(find_first_date(&calendar), SettlementDate(u16::MAX))?
        {
            if !has_fixed_totals(calendar.get_status(date)) {
                let (status, verdicts) = index.get_day(date)?;
                // The checkpoint of a date that keeps an earlier policy skips the open dates.
                let min_version =
                    if status == DayStatus::CutOff { policy_version } else { limits_version };
                let current = verdicts.into_values().filter(|it| it.policy_version >= min_version);
                checkpoint_end =
                    current.map(|it| it.last_position + 1).fold(checkpoint_end, u64::max);
                dates.push(date);
            }
        }
        Ok(Self { index, ages, dates, policy_version, limits_version, checkpoint_end })
    }

    fn check_day(&self, date: SettlementDate) -> io::Result<CheckedDay> {
        let (status, verdicts) = self.index.get_day(date)?;
        let mut stale_accounts = BTreeSet::new();
        if !has_fixed_totals(status) {
            let positions = self.find_uncovered_positions(date, status, &verdicts)?;
            if !(self.add_overdue_accounts(date, positions, &mut stale_accounts)?
                && self.ages.is_complete)
            {
                stale_accounts.extend(verdicts.keys());
            }
            let WithheldVerdicts { checkpoint, accounts } =
                self.index.get_withheld_verdicts(date)?;
            stale_accounts.extend(accounts.into_iter().filter(|account| {
                verdicts.get(account).is_none_or(|verdict| verdict.checkpoint < checkpoint)
            }));
            for (&account, verdict) in &verdicts {
                if self.has_overdue_successor(verdict.policy_version)? {
                    stale_accounts.insert(account);
                }
            }
            stale_accounts
                .retain(|account| verdicts.get(account).is_none_or(|it| it.verdict.exposure));
        }
        Ok(CheckedDay { status, verdicts, stale_accounts })
    }

    /// Whether the first policy with other daily limits after `policy_version` is overdue. The index lacks
    /// the policy that a date keeps from its cut-off on, so any later one counts until its totals are fixed.
    fn has_overdue_successor(&self, policy_version: u64) -> io::Result<bool> {
        if policy_version >= self.limits_version {
            return Ok(false);
        }
        let mut successor = policy_version + 1;
        while self.index.get_limits_version(successor)? < successor {
            successor += 1;
        }
        let time = find_adoption(self.index, successor)?.and_then(|it| it.time);
        Ok(self.ages.is_policy_overdue(successor, time))
    }

    /// A checkpoint that judges a date judges or withholds each of its groups that has changed. It skips the dates
    /// that have another policy, which a date keeps from its cut-off on.
    fn find_uncovered_positions(
        &self,
        date: SettlementDate,
        status: DayStatus,
        verdicts: &Verdicts,
    ) -> io::Result<Range<u64>> {
        let latest = verdicts.values().max_by_key(|it| it.checkpoint);
        let has_current_policy = status != DayStatus::CutOff
            || latest.is_some_and(|it| it.policy_version == self.policy_version);
        let covered_end = (latest.map_or(0, |it| it.last_position + 1))
            .max(if has_current_policy { self.checkpoint_end } else { 0 });
        let ranges = [self.index.get_date_range(Some(date))?, self.index.get_date_range(None)?];
        let range = merge_ranges(ranges.into_iter().flatten()).unwrap_or_default();
        Ok(range.start.max(covered_end)..range.end)
    }

    /// Adds the senders of the overdue payments of `date` among `positions`, and returns whether
    /// the result is exact. Beyond the limits of one scan, it can include senders whose payments were
    /// refused, voided or covered after they were read.
    fn add_overdue_accounts(
        &self,
        date: SettlementDate,
        positions: Range<u64>,
        accounts: &mut BTreeSet<Account>,
    ) -> io::Result<bool> {
        let mut end = self.scan_overdue_batches(date, positions.clone(), accounts)?;
        let mut backlogs = self.index.1.0.lock();
        backlogs.retain(|other, _| self.dates.contains(other));
        if !end.is_at_limit {
            backlogs.remove(&date);
            return Ok(!end.lacks_terms);
        }
        let backlog = backlogs.entry(date).or_default();
        if !backlog.positions.contains(&end.next_position) {
            let positions = end.next_position..end.next_position;
            *backlog = Backlog { positions, accounts: BTreeSet::new() };
        }
        while end.is_at_limit {
            let unread = backlog.positions.end..positions.end;
            end = self.scan_overdue_batches(date, unread, &mut backlog.accounts)?;
            backlog.positions.end = end.next_position;
        }
        accounts.extend(&backlog.accounts);
        Ok(false)
    }

    /// Like [`Self::add_overdue_accounts`], but stops at the limits of batches and archived chunks.
    fn scan_overdue_batches(
        &self,
        date: SettlementDate,
        positions: Range<u64>,
        accounts: &mut BTreeSet<Account>,
    ) -> io::Result<ScanEnd> {
        let mut end =
            ScanEnd { next_position: positions.start, is_at_limit: false, lacks_terms: false };
        if positions.is_empty() {
            return Ok(end);
        }
        let mut archived = ArchivedTerms::default();
        for (batch_count, batch) in self.index.scan_batches(positions.start).enumerate() {
            let batch = batch?;
            if batch.first_position >= positions.end || !self.ages.is_overdue(&batch) {
                break;
            }
            if batch_count == MAX_SCANNED_BATCH_COUNT || archived.is_exhausted() {
                return Ok(ScanEnd { is_at_limit: true, ..end });
            }
            let values = batch.terms.values();
            let is_new = |&(other, currency): &_| {
                other == date && !accounts.contains(&(batch.member, currency))
            };
            if values.is_empty() || values.iter().any(is_new) {
                for position in batch.positions().filter(|&it| may_count(&batch, it)) {
                    let terms = match batch.terms.get((position - batch.first_position) as usize) {
                        None => archived.read_terms(self.index, position)?,
                        terms => terms,
                    };
                    let Some((other, currency)) = terms else {
                        return Ok(ScanEnd { lacks_terms: true, ..end });
                    };
                    accounts.extend((other == date).then_some((batch.member, currency)));
                }
            }
            end.next_position = batch.positions().end;
        }
        Ok(end)
    }
}

/// Returns a date before which all totals are fixed.
fn find_first_date(calendar: &Calendar) -> SettlementDate {
    let first_open = calendar.cut_off_date.unwrap_or(SettlementDate(0));
    let first_cut_off = calendar.phases.iter().find(|(_, phase)| **phase == Phase::CutOff);
    first_cut_off.map_or(first_open, |(&date, _)| date.min(first_open))
}

/// Whether `position` may count toward a total. Its holders can know an acceptance before the reader does.
fn may_count(batch: &BatchRecord, position: u64) -> bool {
    let index = (position - batch.first_position) as usize;
    let state = batch.get_state(position);
    !batch.is_statement(position)
        && !batch.exclusions.barred.iter().any(|(_, indices)| indices.contains(index))
        && !matches!(state, PaymentState::Refused(_))
        && state.get_outcome() != Some(Outcome::IllFormed)
        && state.get_finality() != Some(Finality::Voided)
}
