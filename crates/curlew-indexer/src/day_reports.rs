//! The daily verdicts and the events of their certificates, read from the gateway's index.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use curlew_api::{DailyMark, DailyVerdicts, DayReport, ExposurePage, MAX_PAGE_LENGTH, Verdict};
use curlew_messages::block::CertifiedEvent;
use curlew_messages::maintenance::checkpoint::{DailyRule, DailyVerdict};
use curlew_messages::maintenance::day::Group;
use curlew_messages::{Network, NodeId};
use curlew_rules::{Account, MemberId, SettlementDate};

use crate::index::Index;
use crate::staleness::{CheckedDay, check_day};
use crate::{IndexedVerdict, PaymentAges};

/// Returns the latest verdicts of `date` as they read at `ages`, of all members or of `member`.
pub fn read_report(
    index: &Index,
    network: &Network,
    ages: PaymentAges,
    date: SettlementDate,
    member: Option<MemberId>,
) -> io::Result<DayReport> {
    let CheckedDay { status, verdicts, stale_accounts } = check_day(index, ages, date)?;
    let missing = index.get_missing_statements(date)?;
    let uncompared = find_unmarked_openings(index, network, date, &verdicts)?;
    let describe_account = |account: &Account| {
        let Some(&indexed) = verdicts.get(account) else {
            return describe_unjudged_account(network, *account);
        };
        let mut row = describe_verdict(network, indexed);
        if stale_accounts.contains(account) {
            row.daily_exposure = Verdict::Stale;
        }
        let is_missing = row.daily_conservation == Verdict::Fail && missing.contains(account);
        row.daily_conservation_marks.extend(is_missing.then_some(DailyMark::MissingStatement));
        let is_uncompared = uncompared.contains(account);
        row.daily_conservation_marks.extend(is_uncompared.then_some(DailyMark::OpeningNotCompared));
        row
    };
    let accounts = BTreeSet::from_iter(verdicts.keys().chain(&stale_accounts));
    let selected = accounts.into_iter().filter(|account| member.is_none_or(|id| id == account.0));
    let verdicts = selected.map(describe_account).collect();
    let filing = index.get_calendar()?.get_filing(date).cloned();
    let statement_currencies = filing.map(|filing| filing.currencies);
    Ok(DayReport { settlement_date: date, status, statement_currencies, verdicts })
}

/// Returns the accounts whose `verdicts` of `date` pass `daily_conservation` without a mark, although their
/// previous statement was missing. Only an earlier protocol version gives such a pass.
fn find_unmarked_openings(
    index: &Index,
    network: &Network,
    date: SettlementDate,
    verdicts: &BTreeMap<Account, IndexedVerdict>,
) -> io::Result<BTreeSet<Account>> {
    let mut passes = verdicts.clone();
    passes.retain(|_, it| {
        it.verdict.conservation == Some(true)
            && !it.verdict.unverified.covers(DailyRule::Conservation)
            && !network.get_version_at(it.last_position).config().marks_uncompared_openings
    });
    let mut accounts = BTreeSet::new();
    for &earlier_date in index.get_calendar()?.phases.range(..date).rev().map(|(date, _)| date) {
        if passes.is_empty() {
            break;
        }
        let missing = index.get_missing_statements(earlier_date)?;
        for (account, earlier) in index.get_day(earlier_date)?.1 {
            if earlier.verdict.conservation.is_some()
                && passes.get(&account).is_some_and(|it| earlier.checkpoint < it.checkpoint)
            {
                passes.remove(&account);
                accounts.extend(missing.get(&account));
            }
        }
    }
    Ok(accounts)
}

/// A page ends with the checkpoint at which it has read [`MAX_PAGE_LENGTH`] verdicts.
pub fn read_exposure_page(
    index: &Index,
    network: &Network,
    date: SettlementDate,
    member: Option<MemberId>,
    from: u64,
) -> io::Result<ExposurePage> {
    let (mut page, mut read_count) =
        (ExposurePage { verdicts: Vec::new(), next: from, incomplete: false }, 0);
    for verdicts in index.scan_intraday_verdicts(date, from) {
        let verdicts = verdicts?;
        read_count += verdicts.len();
        page.next = verdicts.first().map_or(page.next, |indexed| indexed.checkpoint + 1);
        let selected =
            verdicts.into_iter().filter(|it| member.is_none_or(|id| id == it.verdict.group.member));
        page.verdicts.extend(selected.map(|indexed| describe_verdict(network, indexed)));
        if read_count >= MAX_PAGE_LENGTH {
            break;
        }
    }
    Ok(page)
}

/// Returns the events of `checkpoint`, or else of the latest checkpoint that judged `group`.
pub fn read_events(
    index: &Index,
    group: Group,
    checkpoint: Option<u64>,
) -> io::Result<Option<[CertifiedEvent; 2]>> {
    let (_, verdicts) = index.get_day(group.date)?;
    let latest = verdicts.get(&(group.member, group.currency)).map(|indexed| indexed.checkpoint);
    checkpoint.or(latest).map_or(Ok(None), |checkpoint| index.get_checkpoint_events(checkpoint))
}

fn list_marks(verdict: &DailyVerdict, rule: DailyRule) -> Vec<DailyMark> {
    let marks = [
        (DailyMark::Unverified, verdict.unverified),
        (DailyMark::Unauthenticated, verdict.unauthenticated),
        (DailyMark::WrittenOff, verdict.written_off),
    ];
    marks.into_iter().filter(|(_, rules)| rules.covers(rule)).map(|(mark, _)| mark).collect()
}

/// Returns the row of an account with an overdue payment and without a verdict.
fn describe_unjudged_account(network: &Network, (member, currency): Account) -> DailyVerdicts {
    DailyVerdicts {
        member: network.get_name(NodeId::Gateway(member)),
        currency,
        daily_exposure: Verdict::Stale,
        daily_conservation: Verdict::Pending,
        daily_exposure_marks: Vec::new(),
        daily_conservation_marks: Vec::new(),
        unverified: false,
        unauthenticated: false,
        checkpoint: 0,
        last_position: 0,
        policy_version: 0,
    }
}

fn describe_verdict(network: &Network, indexed: IndexedVerdict) -> DailyVerdicts {
    let IndexedVerdict { verdict, checkpoint, last_position, policy_version } = indexed;
    DailyVerdicts {
        member: network.get_name(NodeId::Gateway(verdict.group.member)),
        currency: verdict.group.currency,
        daily_exposure: verdict.exposure.into(),
        daily_conservation: verdict.conservation.map_or(Verdict::Pending, Verdict::from),
        daily_exposure_marks: list_marks(&verdict, DailyRule::Exposure),
        daily_conservation_marks: (verdict.conservation)
            .map_or(Vec::new(), |_| list_marks(&verdict, DailyRule::Conservation)),
        unverified: verdict.unverified.is_set(),
        unauthenticated: verdict.unauthenticated.is_set(),
        checkpoint,
        last_position,
        policy_version,
    }
}
