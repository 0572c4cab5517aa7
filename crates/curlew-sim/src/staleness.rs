//! Checks that no day report shows a `pass` that leaves out an old payment.

use std::collections::BTreeMap;
use std::time::SystemTime;

use curlew_api::{DayReport, Verdict};
use curlew_history::VERDICT_TIMEOUT_MS;
use curlew_indexer::day_reports::read_report;
use curlew_indexer::{LedgerEnd, PaymentAges, PositionLog};
use curlew_messages::NodeId;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{MemberId, Outcome, SettlementDate, TransactionKind};

use crate::{Invariant, Simulation};

const CHECK_INTERVAL_MS: u64 = 5000;

#[derive(Default)]
pub(crate) struct Staleness {
    /// Of the running gateways.
    position_logs: BTreeMap<MemberId, PositionLog>,
    next_check_ms: u64,
}

impl Simulation {
    /// Returns the report of `date` from the gateway of `member`, as if it needed no proof of recency.
    pub fn read_day_report(&self, member: MemberId, date: SettlementDate) -> DayReport {
        // A simulated gateway has no wall clock.
        let ages =
            PaymentAges::from_wall_clock(SystemTime::UNIX_EPOCH, self.has_ledger_end(member));
        let log = self.monitor.staleness.position_logs.get(&member);
        let ages = log.map_or(ages, |log| log.refine_ages(self.now_ms(), ages));
        read_report(&self.get_index(member), self.network(), ages, date, None)
            .expect("the index is valid")
    }

    /// Describes a payment of over 60 s that the report of some gateway does not cover, although its group
    /// reads neither `stale` nor `fail`. A gateway that is behind the ledger may lack the group.
    pub fn find_hidden_payment(&self) -> Option<String> {
        let last_positions = self.list_old_payments();
        let is_serving = |&member: &MemberId| {
            !self.config.is_byzantine(NodeId::Gateway(member))
                && self.get_gateway(member).is_some_and(|it| it.has_complete_index())
        };
        self.list_members().filter(is_serving).find_map(|gateway| {
            let mut reports = BTreeMap::new();
            last_positions.iter().find_map(|(group, &position)| {
                let report = (reports.entry(group.date))
                    .or_insert_with(|| self.read_day_report(gateway, group.date));
                let name = self.network().get_name(NodeId::Gateway(group.member));
                let row = (report.verdicts.iter())
                    .find(|row| row.member == name && row.currency == group.currency);
                let is_hidden = row.map_or(self.has_ledger_end(gateway), |row| {
                    row.daily_exposure == Verdict::Pass && row.last_position < position
                });
                is_hidden.then(|| format!("{gateway:?} reports {row:?} for position {position}"))
            })
        })
    }

    /// Runs before the truth has the block that was just finalized.
    pub(crate) fn check_staleness(&mut self) {
        let now_ms = self.now_ms();
        for member in Vec::from_iter(self.list_members()) {
            let end = self.get_gateway(member).map(|it| LedgerEnd {
                next_position: it.next_position(),
                policy_version: it.get_loaded_policy().map_or(0, |policy| policy.id.version),
            });
            let (is_current, logs) =
                (self.has_ledger_end(member), &mut self.monitor.staleness.position_logs);
            match end {
                Some(it) => logs.entry(member).or_default().record_position(now_ms, it, is_current),
                None => drop(logs.remove(&member)),
            }
        }
        if now_ms >= self.monitor.staleness.next_check_ms {
            self.monitor.staleness.next_check_ms = now_ms + CHECK_INTERVAL_MS;
            if let Some(description) = self.find_hidden_payment() {
                self.report_violation(Invariant::CoveredOrStale, description);
            }
        }
    }

    fn has_ledger_end(&self, member: MemberId) -> bool {
        self.get_gateway(member)
            .is_some_and(|it| it.next_position() >= self.truth.get_next_position())
    }

    /// Returns each group's last accepted, well-formed payment that is not voided and was ordered over 60 s ago.
    fn list_old_payments(&self) -> BTreeMap<Group, u64> {
        let mut last_positions = BTreeMap::new();
        let batches = self.truth.batches.values();
        for truth in batches.take_while(|it| it.ordered_ms + VERDICT_TIMEOUT_MS < self.now_ms()) {
            for index in truth.get_accepted().iter() {
                let terms = truth.records[index].terms;
                if terms.kind == TransactionKind::Payment
                    && truth.verdicts.get(index) != Some(Outcome::IllFormed)
                    && !truth.voids.list_voided(&truth.verdicts).contains(index)
                {
                    let group = Group::new(truth.batch.member, terms);
                    last_positions.insert(group, truth.batch.first_position + index as u64);
                }
            }
        }
        last_positions
    }
}
