//! The part of the gateway's index that holds the phases of dates and the daily verdicts.
//!
//! It also keeps the two certified events of every checkpoint, so a gateway serves daily
//! certificates without a ledger node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use curlew_api::DayStatus;
use curlew_messages::block::{CertifiedBlock, CertifiedEvent};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::{CheckpointEvent, DailyReport, DailyVerdict};
use curlew_messages::maintenance::day::{Calendar, Group};
use curlew_rules::{Account, SettlementDate};
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// The keys of [`Table::Days`].
enum Key {
    Calendar,
    /// By version of the policy, if it keeps the daily limits.
    KeptLimits(u64),
    /// The event that drew a checkpoint's committee, by height.
    Selection(u64),
    /// The event with a checkpoint's verdicts, by checkpoint.
    Completion(u64),
    Latest(SettlementDate),
    MissingStatements(SettlementDate),
    WithheldVerdicts(SettlementDate),
    WrittenOffRevision(Group),
    /// By date and checkpoint. It sorts last, so a scan meets no row of another type.
    Intraday(SettlementDate, u64),
}

impl Key {
    fn to_bytes(&self) -> Vec<u8> {
        let (prefix, date, number) = match *self {
            Self::Calendar => (0, 0, 0),
            Self::KeptLimits(version) => (0, 1, version),
            Self::Selection(height) => (1, 0, height),
            Self::Completion(checkpoint) => (2, 0, checkpoint),
            Self::Latest(date) => (3, date.0, 0),
            Self::MissingStatements(date) => (3, date.0, 1),
            Self::WithheldVerdicts(date) => (3, date.0, 2),
            Self::WrittenOffRevision(Group { date, currency, member }) => {
                let [first, second, third] = currency.0;
                (3, date.0, u64::from_be_bytes([1, 0, 0, 0, first, second, third, member.0]))
            }
            Self::Intraday(date, checkpoint) => (4, date.0, checkpoint),
        };
        [&[prefix][..], &date.to_be_bytes(), &number.to_be_bytes()].concat()
    }

    fn build_row<'a>(&self, value: &impl Stored<'a>) -> Row {
        (Table::Days, self.to_bytes(), value.to_stored())
    }
}

/// Whether `key` is that of a row of one checkpoint, which never changes.
pub(crate) fn is_checkpoint_key(key: &[u8]) -> bool {
    let keys = [Key::Selection(0), Key::Completion(0), Key::Intraday(SettlementDate(0), 0)];
    keys.iter().any(|other| other.to_bytes().first() == key.first())
}

/// A daily verdict with the checkpoint that gave it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IndexedVerdict {
    /// The subject and the verdicts.
    pub verdict: DailyVerdict,
    /// The checkpoint.
    pub checkpoint: u64,
    /// The last position that the checkpoint covers.
    pub last_position: u64,
    /// The source of the daily limits.
    pub policy_version: u64,
}

/// Verdicts of one date.
#[derive(Default, Serialize, Deserialize)]
struct VerdictSet {
    is_final: bool,
    verdicts: BTreeMap<Account, IndexedVerdict>,
}

impl Stored<'_> for VerdictSet {
    const FORMAT_VERSION: u8 = 1;
}

/// The accounts that had no complete statement when their date began to close.
#[derive(Default, Serialize, Deserialize)]
struct MissingStatements(BTreeSet<Account>);

impl Stored<'_> for MissingStatements {
    const FORMAT_VERSION: u8 = 2;
}

/// The highest revision of a statement with a written-off part.
#[derive(Serialize, Deserialize)]
struct WrittenOffRevision(u16);

impl Stored<'_> for WrittenOffRevision {
    const FORMAT_VERSION: u8 = 1;
}

/// The latest partial checkpoint that has withheld verdicts of a date, and their accounts.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithheldVerdicts {
    pub(crate) checkpoint: u64,
    pub(crate) accounts: Vec<Account>,
}

impl Stored<'_> for WithheldVerdicts {
    const FORMAT_VERSION: u8 = 1;
}

/// The first of the consecutive versions of the policy that have the same daily limits.
#[derive(Serialize, Deserialize)]
struct LimitsVersion(u64);

impl Stored<'_> for LimitsVersion {
    const FORMAT_VERSION: u8 = 1;
}

/// Returns the rows that `event`, at `event_index` of `block`, changes.
pub(crate) fn apply_event(
    index: &Index,
    calendar: &mut Calendar,
    block: &CertifiedBlock,
    event_index: usize,
    event: &MaintenanceEvent,
) -> io::Result<Vec<Row>> {
    Ok(match event {
        MaintenanceEvent::Day(event) => {
            calendar.apply_event(event);
            vec![Key::Calendar.build_row(calendar)]
        }
        MaintenanceEvent::Checkpoint(_, CheckpointEvent::Selected(_)) => {
            vec![
                Key::Selection(block.result.header.height)
                    .build_row(&block.prove_event(event_index)),
            ]
        }
        MaintenanceEvent::Checkpoint(_, event) => {
            let groups = event.list_missing_statements();
            let missing =
                MissingStatements(groups.iter().map(|it| (it.member, it.currency)).collect());
            Vec::from_iter(
                groups.first().map(|it| Key::MissingStatements(it.date).build_row(&missing)),
            )
        }
        MaintenanceEvent::Checkpointed(completion) => {
            let mut rows = build_verdict_rows(index, &completion.report)?;
            let key = Key::Completion(completion.report.checkpoint);
            rows.extend((!rows.is_empty()).then(|| key.build_row(&block.prove_event(event_index))));
            if let Some(date) = completion.report.closed_date {
                calendar.record_close(date);
                rows.push(Key::Calendar.build_row(calendar));
            }
            rows
        }
        MaintenanceEvent::StatementsWrittenOff(statements) => (statements.iter())
            .map(|it| Key::WrittenOffRevision(it.group).build_row(&WrittenOffRevision(it.revision)))
            .collect(),
        MaintenanceEvent::DailyLimitsKept(versions) => {
            vec![Key::KeptLimits(*versions.end()).build_row(&LimitsVersion(*versions.start()))]
        }
        &MaintenanceEvent::VerdictsWithheld(checkpoint, ref groups) => {
            let build_row = |groups: &[Group]| {
                let accounts = groups.iter().map(|it| (it.member, it.currency)).collect();
                Key::WithheldVerdicts(groups[0].date)
                    .build_row(&WithheldVerdicts { checkpoint, accounts })
            };
            groups.chunk_by(|left, right| left.date == right.date).map(build_row).collect()
        }
        _ => Vec::new(),
    })
}

/// A block completes at most one checkpoint, so `index` has the verdicts of all earlier ones.
fn build_verdict_rows(index: &Index, report: &DailyReport) -> io::Result<Vec<Row>> {
    let &DailyReport { checkpoint, policy_version, closed_date, .. } = report;
    let last_position = report.positions.end.saturating_sub(1);
    let final_set = VerdictSet { is_final: true, verdicts: BTreeMap::new() };
    let mut sets = BTreeMap::from_iter(closed_date.map(|date| (date, final_set)));
    for &verdict in &report.verdicts {
        let (group, indexed) =
            (verdict.group, IndexedVerdict { verdict, checkpoint, last_position, policy_version });
        sets.entry(group.date)
            .or_default()
            .verdicts
            .insert((group.member, group.currency), indexed);
    }
    let mut rows = Vec::new();
    for (date, mut set) in sets {
        if !set.is_final {
            rows.push(Key::Intraday(date, checkpoint).build_row(&set));
            let mut latest =
                index.get_day_row::<VerdictSet>(Key::Latest(date))?.unwrap_or_default();
            latest.verdicts.extend(set.verdicts);
            set = latest;
        }
        rows.push(Key::Latest(date).build_row(&set));
    }
    Ok(rows)
}

impl Index {
    /// Returns the status of `date` and its latest verdicts, by member and currency.
    pub fn get_day(
        &self,
        date: SettlementDate,
    ) -> io::Result<(DayStatus, BTreeMap<Account, IndexedVerdict>)> {
        let calendar = self.get_calendar()?;
        let latest = self.get_day_row::<VerdictSet>(Key::Latest(date))?.unwrap_or_default();
        Ok((calendar.get_status(date), latest.verdicts))
    }

    /// Returns the intraday verdicts of `date` for each checkpoint that has any, from
    /// `first_checkpoint` on.
    pub fn scan_intraday_verdicts(
        &self,
        date: SettlementDate,
        first_checkpoint: u64,
    ) -> impl Iterator<Item = io::Result<Vec<IndexedVerdict>>> {
        let sets = self.scan_rows::<VerdictSet>(
            Table::Days,
            &Key::Intraday(date, first_checkpoint).to_bytes(),
        );
        let lists = sets.map(|set| Ok(Vec::from_iter(set?.verdicts.into_values())));
        lists.take_while(move |list: &io::Result<Vec<_>>| {
            list.iter().flatten().all(|indexed| indexed.verdict.group.date == date)
        })
    }

    /// Returns the events that drew the committee of `checkpoint` and that hold its verdicts.
    pub fn get_checkpoint_events(
        &self,
        checkpoint: u64,
    ) -> io::Result<Option<[CertifiedEvent; 2]>> {
        let completion = self.get_day_row::<CertifiedEvent>(Key::Completion(checkpoint))?;
        let Some((draw_height, completion)) = completion.and_then(|certified| {
            Some((certified.event.get_checkpoint_completion()?.draw_height, certified))
        }) else {
            return Ok(None);
        };
        Ok(self.get_day_row(Key::Selection(draw_height))?.map(|selection| [selection, completion]))
    }

    pub(crate) fn get_missing_statements(
        &self,
        date: SettlementDate,
    ) -> io::Result<BTreeSet<Account>> {
        Ok(self
            .get_day_row::<MissingStatements>(Key::MissingStatements(date))?
            .unwrap_or_default()
            .0)
    }

    /// Returns the highest revision of the statement of `group` that has a written-off part.
    pub fn get_written_off_revision(&self, group: Group) -> io::Result<Option<u16>> {
        let row = self.get_day_row(Key::WrittenOffRevision(group))?;
        Ok(row.map(|WrittenOffRevision(revision)| revision))
    }

    pub(crate) fn get_withheld_verdicts(
        &self,
        date: SettlementDate,
    ) -> io::Result<WithheldVerdicts> {
        Ok(self.get_day_row(Key::WithheldVerdicts(date))?.unwrap_or_default())
    }

    /// Returns the first of the consecutive versions of the policy that have the daily limits of `version`.
    pub(crate) fn get_limits_version(&self, version: u64) -> io::Result<u64> {
        Ok(self.get_day_row(Key::KeptLimits(version))?.map_or(version, |LimitsVersion(it)| it))
    }

    /// Returns the phases of all dates.
    pub fn get_calendar(&self) -> io::Result<Calendar> {
        Ok(self.get_day_row(Key::Calendar)?.unwrap_or_default())
    }

    fn get_day_row<T: for<'a> Stored<'a>>(&self, key: Key) -> io::Result<Option<T>> {
        self.get_row(Table::Days, &key.to_bytes())
    }
}
