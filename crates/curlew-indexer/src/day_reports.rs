//! The daily verdicts and the events of their certificates, read from the gateway's index.

use std::io;

use curlew_api::{DailyMark, DailyVerdicts, DayReport, ExposurePage, MAX_PAGE_LENGTH, Verdict};
use curlew_messages::block::CertifiedEvent;
use curlew_messages::maintenance::checkpoint::{DailyRule, DailyVerdict};
use curlew_messages::maintenance::day::Group;
use curlew_messages::{Network, NodeId};
use curlew_rules::{MemberId, SettlementDate};

use crate::IndexedVerdict;
use crate::index::Index;

/// Returns the latest verdicts of `date`, of all members or of `member`.
pub fn read_report(
    index: &Index,
    network: &Network,
    date: SettlementDate,
    member: Option<MemberId>,
) -> io::Result<DayReport> {
    let (status, verdicts) = index.get_day(date)?;
    let missing = index.get_missing_statements(date)?;
    let describe_account = |(account, indexed)| {
        let mut row = describe_verdicts(network, member, [indexed]).next()?;
        let is_missing = row.daily_conservation == Verdict::Fail && missing.contains(&account);
        row.daily_conservation_marks.extend(is_missing.then_some(DailyMark::MissingStatement));
        Some(row)
    };
    let verdicts = verdicts.into_iter().filter_map(describe_account).collect();
    let filing = index.get_calendar()?.get_filing(date).cloned();
    let statement_currencies = filing.map(|filing| filing.currencies);
    Ok(DayReport { settlement_date: date, status, statement_currencies, verdicts })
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
        page.verdicts.extend(describe_verdicts(network, member, verdicts));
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

fn describe_verdicts(
    network: &Network,
    member: Option<MemberId>,
    verdicts: impl IntoIterator<Item = IndexedVerdict>,
) -> impl Iterator<Item = DailyVerdicts> {
    let is_selected =
        move |indexed: &IndexedVerdict| member.is_none_or(|id| id == indexed.verdict.group.member);
    verdicts.into_iter().filter(is_selected).map(|indexed| {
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
    })
}
