//! Merges the daily verdicts of certificates, reports and pages by checkpoint.

use std::collections::BTreeMap;

use curlew_api::{DailyMark, DailyVerdicts, DayStatus, Verdict};
use curlew_messages::certificate::DailyCertificate;
use curlew_messages::maintenance::checkpoint::{DailyVerdict, RuleMarks};
use curlew_messages::maintenance::day::Group;
use curlew_rules::SettlementDate;

use crate::facts::Facts;
use crate::{Event, PROMISED_THRESHOLD, Promise, Report};

/// What the history shows of one checkpoint.
#[derive(Default)]
pub(crate) struct Checkpoint {
    pub last_position: u64,
    pub policy_version: u64,
    pub closed_date: Option<SettlementDate>,
    pub verdicts: BTreeMap<Group, DailyVerdict>,
    /// The groups with final verdicts in each record that claims to list all of them.
    pub final_lists: Vec<Vec<Group>>,
}

struct Merger<'a> {
    facts: &'a Facts<'a>,
    report: &'a mut Report,
    checkpoints: BTreeMap<u64, Checkpoint>,
}

/// Returns the checkpoints by number, and reports conflicts and invalid certificates.
pub(crate) fn merge_checkpoints(
    facts: &Facts<'_>,
    report: &mut Report,
) -> BTreeMap<u64, Checkpoint> {
    let mut merger = Merger { facts, report, checkpoints: BTreeMap::new() };
    for &(_, event) in &facts.maintenance_events {
        match event {
            Event::DailyCertificate(certificate) => merger.add_certificate(certificate),
            Event::DailyVerdicts { settlement_date, verdicts, .. } => {
                merger.add_rows(*settlement_date, verdicts);
            }
            Event::DayReport { report, .. } => {
                let groups = merger.add_rows(report.settlement_date, &report.verdicts);
                if let (DayStatus::Closed, Some(row)) = (report.status, report.verdicts.first()) {
                    merger.add_final_list(row.checkpoint, report.settlement_date, groups);
                }
            }
            _ => {}
        }
    }
    merger.checkpoints
}

impl Merger<'_> {
    fn add_certificate(&mut self, certificate: &DailyCertificate) {
        self.report.certificate_count += 1;
        let completion = certificate.proof.completion.event.get_checkpoint_completion();
        let reason = match (certificate.verify(self.facts.genesis), completion) {
            (Ok(claims), Some(completion)) if claims.signers.len() >= PROMISED_THRESHOLD => {
                let (number, daily_report) = (claims.checkpoint, &completion.report);
                for &verdict in &daily_report.verdicts {
                    // A report has this mark under every version, and a certificate only from member version 5 on.
                    let verdict = DailyVerdict { is_statement_missing: false, ..verdict };
                    self.add_verdict(number, claims.last_position, claims.policy_version, verdict);
                }
                if let Some(date) = daily_report.closed_date {
                    let groups = daily_report.verdicts.iter().map(|verdict| verdict.group);
                    self.add_final_list(
                        number,
                        date,
                        groups.filter(|it| it.date == date).collect(),
                    );
                }
                return;
            }
            (Ok(claims), _) => format!("it has {} signers", claims.signers.len()),
            (Err(error), _) => error.to_string(),
        };
        let description =
            format!("certificate of checkpoint {}: {reason}", certificate.claims.checkpoint);
        self.report.add_violation(Promise::ValidCertificates, description);
    }

    /// Returns the groups of the `rows`.
    fn add_rows(&mut self, date: SettlementDate, rows: &[DailyVerdicts]) -> Vec<Group> {
        let to_bit = |verdict| {
            (!matches!(verdict, Verdict::Pending | Verdict::Stale))
                .then_some(verdict == Verdict::Pass)
        };
        let mut groups = Vec::new();
        // A stale row has no verdict yet, or stands for the pass of its checkpoint.
        for row in
            rows.iter().filter(|row| (row.daily_exposure, row.checkpoint) != (Verdict::Stale, 0))
        {
            let exposure = match (row.daily_exposure, row.daily_conservation) {
                (Verdict::Stale, Verdict::Pending) => Some(true),
                (verdict, _) => to_bit(verdict),
            };
            let member = self.facts.members.get_id(&row.member);
            let Some((member, exposure)) = member.zip(exposure) else {
                let description = format!("{row:?} has an unknown member or no verdict");
                self.report.add_violation(Promise::CorrectDailyVerdicts, description);
                continue;
            };
            let group = Group { date, currency: row.currency, member };
            let conservation = to_bit(row.daily_conservation);
            let find_rules = |mark| {
                let conservation =
                    conservation.map(|_| row.daily_conservation_marks.contains(&mark));
                RuleMarks::new(row.daily_exposure_marks.contains(&mark), conservation)
            };
            let verdict = DailyVerdict {
                group,
                exposure,
                conservation,
                unverified: find_rules(DailyMark::Unverified),
                unauthenticated: find_rules(DailyMark::Unauthenticated),
                written_off: find_rules(DailyMark::WrittenOff),
                is_statement_missing: false,
            };
            if [row.unverified, row.unauthenticated]
                != [verdict.unverified, verdict.unauthenticated].map(RuleMarks::is_set)
            {
                let description = format!("the flags of {row:?} contradict its marks");
                self.report.add_violation(Promise::NoConflict, description);
            }
            self.add_verdict(row.checkpoint, row.last_position, row.policy_version, verdict);
            groups.push(group);
        }
        groups
    }

    fn add_verdict(
        &mut self,
        number: u64,
        last_position: u64,
        policy_version: u64,
        verdict: DailyVerdict,
    ) {
        let checkpoint = (self.checkpoints.entry(number)).or_insert_with(|| Checkpoint {
            last_position,
            policy_version,
            ..Default::default()
        });
        if verdict.conservation.is_some() {
            checkpoint.closed_date.get_or_insert(verdict.group.date);
        }
        let first = *checkpoint.verdicts.entry(verdict.group).or_insert(verdict);
        let known = (checkpoint.last_position, checkpoint.policy_version, first);
        let actual = (last_position, policy_version, verdict);
        if actual != known {
            let description = format!("checkpoint {number} has {known:?} and {actual:?}");
            self.report.add_violation(Promise::NoConflict, description);
        }
    }

    fn add_final_list(&mut self, number: u64, date: SettlementDate, groups: Vec<Group>) {
        if let Some(checkpoint) = self.checkpoints.get_mut(&number) {
            checkpoint.closed_date.get_or_insert(date);
            checkpoint.final_lists.push(groups);
        }
    }
}
