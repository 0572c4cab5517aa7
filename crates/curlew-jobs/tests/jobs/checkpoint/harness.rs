//! A simulation whose every daily verdict is compared with the plaintext evaluation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use curlew_api::{PaymentState, PaymentStatus};
use curlew_crypto::{Digest, Element, Extension};
use curlew_messages::Committee;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{
    CheckpointEvent, Completion, DailyReport, DailyRule, DailyVerdict, Selection,
};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{JobId, MaintenanceEvent, Motion};
use curlew_proof::authenticator::create_authenticator;
use curlew_rules::{
    BalanceStatement, Currency, DailyEvaluator, LimitRow, MAX_AMOUNT, MemberId, Outcome, Payment,
    PaymentRecord, Policy, SettlementDate, SizeClass, format_amount,
};
use curlew_sim::{Config, Simulation, reconstruct};

use crate::support::TIMEOUT_MS;

pub const EUR: Currency = Currency(*b"EUR");
pub const DATE: SettlementDate = SettlementDate(20_826);
pub const DAILY_LIMIT: u64 = 1_000_000;
/// The group of most tests' payments.
pub const GROUP: Group = Group { date: DATE, currency: EUR, member: MemberId(0) };

/// What the ledger has published about one attempt.
#[derive(Clone, Default)]
pub struct Attempt {
    /// The number of slots in the vector: the row count, the groups and the statements.
    pub slot_count: usize,
    pub flows: Range<u64>,
    pub draw: Option<(Selection, Committee)>,
    pub challenge_beacon: Option<Digest>,
    /// The rows of the new totals, if the attempt has succeeded.
    pub totals: Option<Range<u64>>,
}

impl Attempt {
    pub fn is_participant(&self, auditor: AuditorId) -> bool {
        self.draw.as_ref().is_some_and(|(selection, _)| selection.participants.contains(&auditor))
    }

    pub fn list_members(&self) -> Vec<AuditorId> {
        self.draw.iter().flat_map(|(_, committee)| committee.seats()).map(|seat| seat.1).collect()
    }
}

/// The attempts so far, which a message filter can read while the simulation runs.
pub type Attempts = Rc<RefCell<BTreeMap<JobId, Attempt>>>;

pub struct Harness {
    pub simulation: Simulation,
    pub attempts: Attempts,
    /// The reports that have been compared.
    pub reports: Vec<DailyReport>,
    /// The members whose verdicts may be unauthenticated, and are then not compared.
    pub unauthenticated_members: Vec<MemberId>,
    pub evaluator: DailyEvaluator,
    /// The submitted payments that no report covers yet.
    payments: Vec<usize>,
    /// Further plaintext payments that a position stands for.
    repetitions: BTreeMap<u64, Vec<Payment>>,
    /// The totals of all accepted payments, from which statements are derived.
    books: DailyEvaluator,
    submission_count: usize,
    observed_block_count: usize,
}

pub fn create_policy(member_count: usize, currencies: &[Currency], daily_limit: u64) -> Policy {
    let create_row = |&currency| LimitRow {
        member: None,
        counterparty: None,
        currency,
        // Payments that fail this limit still count toward the totals.
        transaction_limit: daily_limit / 4,
        daily_limit,
    };
    let rows: Vec<_> = currencies.iter().map(create_row).collect();
    Policy::new(member_count, rows, [], SizeClass::Two).unwrap()
}

/// Returns a network in which only a day close starts a checkpoint.
pub fn create_config(seed: u64, firm_count: usize) -> Config {
    let mut config = Config::new(seed, firm_count).with_short_day_windows();
    config.schedule.checkpoint_interval_ms = u64::MAX;
    config
}

impl Harness {
    /// Starts a network with [`DAILY_LIMIT`] in euros.
    pub fn start(config: Config) -> Self {
        let member_count = config.member_count;
        let mut harness = Self {
            simulation: Simulation::new(config),
            attempts: Attempts::default(),
            reports: Vec::new(),
            unauthenticated_members: Vec::new(),
            evaluator: DailyEvaluator::default(),
            payments: Vec::new(),
            repetitions: BTreeMap::new(),
            books: DailyEvaluator::default(),
            submission_count: 0,
            observed_block_count: 0,
        };
        harness.run_for(1000);
        harness.set_policy(create_policy(member_count, &[EUR], DAILY_LIMIT));
        harness
    }

    pub fn set_policy(&mut self, policy: Policy) {
        self.simulation.set_policy(policy);
        self.run_for(500);
    }

    /// Submits a payment of `group`, and returns its index.
    pub fn submit_payment(&mut self, group: Group, counterparty: u8, amount: u64) -> usize {
        let names = self.simulation.fixture().members.names();
        self.submission_count += 1;
        let record = PaymentRecord {
            payment_id: format!("daily-{}", self.submission_count),
            member: names[usize::from(group.member.0)].clone(),
            counterparty: names[usize::from(counterparty)].clone(),
            debtor: "DEBTOR".to_owned(),
            creditor: "CREDITOR".to_owned(),
            amount: format_amount(amount, group.currency),
            currency: group.currency.to_string(),
            settlement_date: group.date.to_string(),
            ..PaymentRecord::default()
        };
        let index = self.simulation.submit_record(record);
        self.payments.push(index);
        index
    }

    /// Submits `(group, counterparty, amount)` payments, and returns their positions once settled.
    pub fn pay(&mut self, payments: impl IntoIterator<Item = (Group, u8, u64)>) -> Vec<u64> {
        let submit =
            |(group, counterparty, amount)| self.submit_payment(group, counterparty, amount);
        let indices: Vec<_> = payments.into_iter().map(submit).collect();
        self.wait_for_settlement(&indices)
    }

    /// Pays `total` from [`GROUP`] to member 1, in 24 payments.
    pub fn pay_total(&mut self, total: u64) -> Vec<u64> {
        self.pay((0..24).map(|index| (GROUP, 1, (total + index) / 24)))
    }

    pub fn wait_for_settlement(&mut self, indices: &[usize]) -> Vec<u64> {
        self.wait_until(|harness| {
            indices.iter().all(|&index| harness.find_position(index).is_some())
                && harness.simulation.batches().values().all(|batch| batch.is_settled)
        });
        self.run_for(200);
        for &index in indices {
            self.books.add_transaction(&self.simulation.get_payment(index).payment);
        }
        indices.iter().map(|&index| self.find_position(index).unwrap()).collect()
    }

    pub fn count_members(&self) -> usize {
        self.simulation.fixture().members.names().len()
    }

    /// Returns the flow at `position`, with its trailer.
    pub fn reconstruct_flow(&self, position: u64) -> Vec<Extension> {
        let rows = &self.simulation.list_rows()[&position];
        let shares = rows
            .iter()
            .map(|(id, row)| (row.info.committee.find_seat(*id).unwrap(), &row.flow[..]));
        reconstruct(&Vec::from_iter(shares))
    }

    /// Makes the flow at `position` that of `count` more payments of the largest amount.
    pub fn inflate_flow(&mut self, position: u64, count: u64) {
        let index =
            *self.payments.iter().find(|&&it| self.find_position(it) == Some(position)).unwrap();
        let payment =
            Payment { amount: MAX_AMOUNT, ..self.simulation.get_payment(index).payment.clone() };
        let limb = Element::new(count * ((1 << 24) - 1));
        let (member_count, entry) = (self.count_members(), usize::from(payment.counterparty.0));
        let mut flow = self.reconstruct_flow(position);
        let old_authenticator = flow[member_count];
        flow[entry] += Extension::new(limb, limb);
        let words = Extension::as_words(&flow[..member_count]);
        let difference = create_authenticator(words, old_authenticator.real) - old_authenticator;
        for auditor in self.simulation.fixture().network.auditors() {
            self.simulation.get_vault(auditor).edit_row(position, |row| {
                row.flow[entry] += Extension::new(limb, limb);
                row.flow[member_count] += difference;
            });
        }
        (0..count).for_each(|_| self.books.add_transaction(&payment));
        self.repetitions.insert(position, vec![payment; count as usize]);
    }

    /// Returns the statement of `group` whose closing balance follows from `opening_balance`.
    pub fn create_statement(&self, group: Group, opening_balance: i128) -> BalanceStatement {
        let Group { date: settlement_date, currency, member } = group;
        let inflow = self.books.compute_net_inflow(settlement_date, (member, currency));
        let closing_balance = opening_balance + inflow;
        BalanceStatement { member, currency, settlement_date, opening_balance, closing_balance }
    }

    /// Cuts off `date` unless that has been done, and waits until its totals are fixed.
    pub fn fix_totals(&mut self, date: SettlementDate) {
        if !self.simulation.has_fixed_totals(date) {
            self.simulation.approve_motion(&Motion::CutOffDay(date));
            self.wait_until(|harness| harness.simulation.has_fixed_totals(date));
        }
    }

    /// Fixes the totals of the dates of `statements`, submits them, and waits until they are accepted.
    pub fn state_balances(&mut self, statements: &[BalanceStatement]) {
        statements.iter().for_each(|statement| self.fix_totals(statement.settlement_date));
        statements.iter().for_each(|statement| self.evaluator.add_statement(statement));
        let mut pending = statements.to_vec();
        for _ in 0..TIMEOUT_MS / 500 {
            pending.retain(|statement| {
                let result = self.simulation.submit_statement(statement);
                result.is_none_or(|result| result.status != PaymentStatus::Accepted)
            });
            if pending.is_empty() {
                return;
            }
            self.run_for(500);
        }
        panic!("{} statements are not accepted", pending.len());
    }

    /// Closes `date`, and returns its final verdicts.
    pub fn close_day(&mut self, date: SettlementDate) -> BTreeMap<Group, DailyVerdict> {
        self.simulation.approve_motion(&Motion::CloseDay(date));
        self.wait_for_close(date)
    }

    pub fn wait_for_close(&mut self, date: SettlementDate) -> BTreeMap<Group, DailyVerdict> {
        let is_final = |report: &&DailyReport| report.closed_date == Some(date);
        self.wait_until(|harness| harness.reports.iter().any(|report| is_final(&report)));
        let verdicts = self.reports.iter().find(is_final).unwrap().verdicts.iter();
        let verdicts = verdicts.filter(|verdict| verdict.group.date == date);
        verdicts.map(|verdict| (verdict.group, *verdict)).collect()
    }

    /// Forces a checkpoint by closing the next date, which must be unused, and returns its report.
    pub fn run_checkpoint(&mut self) -> DailyReport {
        let next_dates = self.reports.iter().filter_map(|report| Some(report.closed_date?.0 + 1));
        self.close_day(SettlementDate(next_dates.fold(self.reports.len() as u16, u16::max)));
        self.run_for(200);
        self.reports.last().unwrap().clone()
    }

    /// Returns the `daily_exposure` verdict of [`GROUP`] from a single checkpoint; a day close takes
    /// several.
    pub fn evaluate_exposure(&mut self) -> bool {
        self.run_checkpoint().verdicts.iter().find(|it| it.group == GROUP).unwrap().exposure
    }

    /// Closes [`DATE`], on which [`GROUP`] exceeds its limit, and returns the virtual time that all
    /// steps of the close took.
    pub fn close_with_breach(&mut self) -> u64 {
        let start_ms = self.simulation.now_ms();
        assert!(!self.close_day(DATE)[&GROUP].exposure);
        self.simulation.now_ms() - start_ms
    }

    /// The attempts that have failed or are running.
    pub fn list_failed_attempts(&self) -> Vec<Attempt> {
        self.list_attempts().into_iter().filter(|attempt| attempt.totals.is_none()).collect()
    }

    pub fn list_attempts(&self) -> Vec<Attempt> {
        self.attempts.borrow().values().cloned().collect()
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(duration_ms, |_| false);
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let holds = self.run_until(TIMEOUT_MS, condition);
        assert!(holds, "timeout at {:#?}", self.simulation.get_status());
    }

    /// Runs block by block until `condition` holds, and returns whether it does in time.
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> bool {
        let end_ms = self.simulation.now_ms() + timeout_ms;
        while !condition(self) && self.simulation.now_ms() < end_ms {
            let (count, remaining_ms) =
                (self.observed_block_count, end_ms - self.simulation.now_ms());
            self.simulation.run_until(remaining_ms, |simulation| simulation.blocks().len() > count);
            while self.observed_block_count < self.simulation.blocks().len() {
                self.observe_block(self.observed_block_count);
                self.observed_block_count += 1;
            }
        }
        condition(self)
    }

    pub fn find_position(&self, index: usize) -> Option<u64> {
        match self.simulation.get_state(index)? {
            PaymentState::Accepted { position, .. } => Some(position),
            _ => None,
        }
    }

    fn observe_block(&mut self, index: usize) {
        let block = &self.simulation.blocks()[index].certified;
        let mut completion = None;
        for event in block.result.list_maintenance_events() {
            let attempts = &mut *self.attempts.borrow_mut();
            match event {
                MaintenanceEvent::Checkpoint(
                    job,
                    CheckpointEvent::Started(start)
                    | CheckpointEvent::StartedWithDisputes(start, _)
                    | CheckpointEvent::StartedPartial(start, ..),
                ) => {
                    let slot_count = 1
                        + start.plan.payments.len()
                        + start.plan.statements.len()
                        + start.plan.copied_totals.len() * self.count_members();
                    let flows = start.inputs.flows.clone();
                    attempts.insert(*job, Attempt { slot_count, flows, ..Attempt::default() });
                }
                MaintenanceEvent::Checkpoint(job, CheckpointEvent::Selected(selection)) => {
                    let network = &self.simulation.fixture().network;
                    let committee = selection.draw_committee(network, block.beacon());
                    attempts.get_mut(job).unwrap().draw = Some((selection.clone(), committee));
                }
                MaintenanceEvent::Checkpoint(job, CheckpointEvent::Challenged) => {
                    attempts.get_mut(job).unwrap().challenge_beacon = Some(block.beacon());
                }
                MaintenanceEvent::Checkpointed(stored) => {
                    attempts.get_mut(&stored.job).unwrap().totals = Some(stored.totals.clone());
                    completion = Some((**stored).clone());
                }
                _ => {}
            }
        }
        if let Some(completion) = completion {
            // The gateways do not have this checkpoint yet, so their reports are at their oldest.
            assert_eq!(self.simulation.find_hidden_payment(), None);
            self.check_report(&completion);
        }
    }

    fn check_report(&mut self, Completion { report, .. }: &Completion) {
        for index in std::mem::take(&mut self.payments) {
            match self.find_position(index).filter(|position| report.positions.contains(position)) {
                Some(_)
                    if self.simulation.get_state(index).and_then(|it| it.get_outcome())
                        == Some(Outcome::IllFormed) => {}
                Some(position) => {
                    let repetitions = self.repetitions.remove(&position).unwrap_or_default();
                    let payment = &self.simulation.get_payment(index).payment;
                    repetitions
                        .iter()
                        .chain([payment])
                        .for_each(|it| self.evaluator.add_transaction(it));
                }
                None => self.payments.push(index),
            }
        }
        let policy = &self.simulation.policies()[report.policy_version as usize - 1];
        let mut expected = (report.closed_date.map(|date| self.evaluator.close_day(policy, date)))
            .unwrap_or_default();
        for verdict in &report.verdicts {
            let Group { date, currency, member } = verdict.group;
            let outcome = if Some(date) == report.closed_date {
                let outcome = expected.remove(&(member, currency)).expect("an extra final verdict");
                // Before version 4, a skipped comparison has no mark.
                let version = self.simulation.network().get_version_at(report.positions.end - 1);
                let is_unverified =
                    verdict.unverified.is_set() || !version.config().marks_uncompared_openings;
                // Without `bridges_missing_statements`, only the uncompared result is valid after a gap.
                let config = self.simulation.network().member_version().config();
                let conservation =
                    verdict.conservation.map(|it| it || !config.bridges_missing_statements);
                (outcome.exposure, Some(outcome.select_conservation(conservation, is_unverified)))
            } else {
                (self.evaluator.evaluate_exposure(policy, date, (member, currency)), None)
            };
            if verdict.written_off.is_set() {
                let mut events = self.simulation.list_maintenance_events();
                assert!(
                    events.any(|event| matches!(event, MaintenanceEvent::WrittenOff(_)))
                        || self.simulation.get_status().checkpoints.totals_write_off_count > 0
                );
                let exposure = outcome.0 && !verdict.written_off.covers(DailyRule::Exposure);
                assert_eq!(
                    (verdict.exposure, verdict.conservation),
                    (exposure, outcome.1.map(|_| false))
                );
            } else if verdict.unauthenticated.is_set() {
                assert!(self.unauthenticated_members.contains(&member), "{verdict:?}");
            } else {
                assert_eq!((verdict.exposure, verdict.conservation), outcome, "{verdict:?}");
            }
        }
        assert!(expected.is_empty(), "no final verdicts for {expected:?}");
        self.reports.push(report.clone());
    }
}
