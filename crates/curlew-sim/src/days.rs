//! The members' balance statements, the closing of dates, and the record of daily certificates.

use curlew_api::{DayStatus, StatementResult};
use curlew_gateway::{Rejection, Request, Response};
use curlew_history::Event as HistoryEvent;
use curlew_indexer::day_reports::read_exposure_page;
use curlew_messages::NodeId;
use curlew_messages::block::{CertifiedEvent, Event};
use curlew_messages::certificate::DailyCertificate;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::{ClockReading, Group, TimeAttestation, WallTime};
use curlew_rules::{BalanceStatement, DailyEvaluator, MemberId, SettlementDate, StatementRecord};
use rand::Rng;

use crate::{PlantedBug, Simulation, workload};

/// How long the end of a run waits for closing dates. Lying or lost auditors can block them forever.
const CLOSE_TIMEOUT_MS: u64 = 20_000;
/// How long a statement is sent to further replicas. One that was just replaced rejects it.
const RETRY_TIMEOUT_MS: u64 = 2000;

impl Simulation {
    /// Submits `statement` with a fresh `as_of`, and returns its revision and state, or `None` if its gateway does
    /// not admit it now. Submitting it again returns its later state.
    pub fn submit_statement(&mut self, statement: &BalanceStatement) -> Option<StatementResult> {
        let &BalanceStatement { member, currency, settlement_date, .. } = statement;
        let end_ms = self.now_ms() + RETRY_TIMEOUT_MS;
        let admitted = loop {
            let gateway = self.choose_replica(member)?;
            let as_of = self.get_replica(gateway).map_or(1, |it| it.next_position());
            match self.execute_statement(gateway, statement, as_of) {
                Ok(Response::Admitted(admitted)) => break admitted,
                _ if self.now_ms() >= end_ms => return None,
                // The gateway has the ledger assign a further position, which the next request uses.
                Err(Rejection::AmbiguousStatement(_)) => self.run_for(100),
                _ if self.is_replicated(gateway) => self.run_for(100),
                _ => return None,
            }
        };
        let result = StatementResult::new(
            currency,
            settlement_date,
            admitted.revisions[0],
            &admitted.states,
        );
        let name = self.network().get_name(NodeId::Gateway(member));
        let balances = [statement.opening_balance, statement.closing_balance];
        self.record_event(HistoryEvent::Statement {
            record: Box::new(StatementRecord::new(&name, currency, settlement_date, balances)),
            revision: result.revision,
            status: result.status,
        });
        Some(result)
    }

    /// Executes one request for `statement`, and waits for its position as a gateway process does.
    pub fn execute_statement(
        &mut self,
        gateway: NodeId,
        statement: &BalanceStatement,
        as_of: u64,
    ) -> Result<Response, Rejection> {
        let end_ms = self.now_ms() + RETRY_TIMEOUT_MS;
        loop {
            let request = Request::SubmitStatements(vec![*statement], as_of);
            match self.execute_request(gateway, request) {
                Err(Rejection::PositionPending) if self.now_ms() < end_ms => self.run_for(50),
                result => return result,
            }
        }
    }

    /// Returns the certificate of `group` at `checkpoint`, if the ledger has that verdict.
    pub fn create_daily_certificate(
        &self,
        checkpoint: u64,
        group: Group,
    ) -> Option<DailyCertificate> {
        let completion = self.prove_event(|event| {
            event.get_checkpoint_completion().is_some_and(|it| it.report.checkpoint == checkpoint)
        })?;
        let job = completion.event.get_checkpoint_completion()?.job;
        let selection = self
            .prove_event(|event| event.get_checkpoint_selection().is_some_and(|it| it.0 == job))?;
        let (network, beacon_key) =
            (self.consensus.replica.ledger.network(), self.fixture.beacon.certificate());
        DailyCertificate::assemble(network, &beacon_key, selection, completion, group).ok()
    }

    /// Has every ledger node attest `time`.
    pub fn attest_time(&mut self, time: WallTime) {
        for firm in Vec::from_iter(self.network().firms()) {
            self.add_entry(self.create_clock_reading(firm, time));
        }
    }

    /// Returns the entry by which the ledger node of `firm` attests `time` at the latest block.
    pub fn create_clock_reading(
        &self,
        firm: curlew_messages::FirmId,
        time: WallTime,
    ) -> bytes::Bytes {
        let reading = ClockReading {
            height: self.get_status().height,
            attestation: TimeAttestation { firm, time },
        };
        self.fixture.sign_entry(EntryBody::ClockReading(reading))
    }

    /// Cuts off `date`, and waits until every running gateway knows that its totals are fixed.
    pub fn fix_totals(&mut self, date: SettlementDate) {
        self.approve_motion(&Motion::CutOffDay(date));
        let is_fixed = self.run_until(CLOSE_TIMEOUT_MS, |it| it.has_fixed_totals(date));
        assert!(is_fixed, "the totals of {date} are not fixed after {CLOSE_TIMEOUT_MS} ms");
    }

    /// Whether every running gateway knows that the totals of `date` are fixed.
    pub fn has_fixed_totals(&self, date: SettlementDate) -> bool {
        let mut running = self.list_members().filter(|&member| self.get_gateway(member).is_some());
        running.all(|member| self.get_day_status(member, date) > DayStatus::CutOff)
    }

    /// Returns the status of `date` in the index of `member`'s gateway.
    pub fn get_day_status(&self, member: MemberId, date: SettlementDate) -> DayStatus {
        self.get_index(member).get_day(date).expect("the index is valid").0
    }

    /// Cuts off the current date, so that later payments are for the next one. Returns the date that
    /// has ended, and adds the groups of most honest members to `unfiled_groups`.
    pub(crate) fn end_date(&mut self, unfiled_groups: &mut Vec<Group>) -> SettlementDate {
        let (date, currency) = (self.client.get_date(), workload::CURRENCY);
        self.client.ended_date_count += 1;
        self.attest_time(WallTime::from_date(self.client.get_date(), 0));
        self.approve_motion(&Motion::CutOffDay(date));
        for member in self.list_honest_senders() {
            let files_statement = self.scheduler.random.random_ratio(5, 6);
            unfiled_groups.extend(files_statement.then_some(Group { date, currency, member }));
        }
        date
    }

    /// Has the member of `group` state its balances, as far as it knows its payments. Returns `false`
    /// if its gateway takes no statement yet.
    pub(crate) fn file_statement(&mut self, group: Group) -> bool {
        let Group { date: settlement_date, currency, member } = group;
        if self.get_gateway(member).is_none()
            || self.get_day_status(member, settlement_date) <= DayStatus::CutOff
        {
            return false;
        }
        let mut books = DailyEvaluator::default();
        let accepted = self.client.payments.iter().filter(|it| {
            it.state.is_some_and(|it| it.get_position().is_some_and(|it| !self.truth.is_voided(it)))
        });
        accepted.for_each(|payment| books.add_transaction(&payment.tagged.payment));
        let previous = self.client.statements.iter().rfind(|it| it.member == member);
        let is_wrong = self.scheduler.random.random_ratio(1, 5);
        let opening_balance = previous.map_or(-7, |it| it.closing_balance) + i128::from(is_wrong);
        let closing_balance =
            opening_balance + books.compute_net_inflow(settlement_date, (member, currency));
        let statement = BalanceStatement {
            member,
            currency,
            settlement_date,
            opening_balance,
            closing_balance,
        };
        let is_admitted = self.submit_statement(&statement).is_some();
        self.client.statements.extend(is_admitted.then_some(statement));
        is_admitted
    }

    /// Submits a payment of `member` for the date that has ended last.
    pub(crate) fn submit_late_payment(&mut self, member: MemberId) {
        let payment_id = format!("p{}", self.client.payments.len());
        let date = SettlementDate(self.client.get_date().0 - 1);
        let (members, random) = (&self.list_known_members(member), &mut self.scheduler.random);
        let record = workload::create_payment(members, member, payment_id, date, random);
        self.submit_record(record);
    }

    /// Requests and records the report and the intraday verdicts of a random date from `member`'s
    /// gateway.
    pub(crate) fn request_day_report(&mut self, member: MemberId) {
        let dates = workload::FIRST_DATE.0..=self.client.get_date().0;
        let settlement_date = SettlementDate(self.scheduler.random.random_range(dates));
        if !self.get_gateway(member).is_some_and(|gateway| gateway.has_complete_index()) {
            return;
        }
        let (index, network) = (self.get_index(member), self.network());
        let report = self.read_day_report(member, settlement_date);
        let page = read_exposure_page(&index, network, settlement_date, None, 0);
        let verdicts = page.expect("the index is valid").verdicts;
        let gateway = network.get_name(NodeId::Gateway(member));
        self.record_event(HistoryEvent::DayReport { gateway: gateway.clone(), report });
        self.record_event(HistoryEvent::DailyVerdicts { gateway, settlement_date, verdicts });
    }

    /// Lets closing dates finish, and records a certificate of each checkpoint that has verdicts.
    pub(crate) fn record_daily_certificates(&mut self) {
        let end_ms = self.now_ms() + CLOSE_TIMEOUT_MS;
        while !self.get_status().checkpoints.closing_dates.is_empty() && self.now_ms() < end_ms {
            self.run_for(250);
        }
        self.wait_for_quiescence();
        let events = self.blocks().iter().flat_map(|block| &block.certified.result.events);
        let reports = events.filter_map(Event::get_checkpoint_completion).map(|it| &it.report);
        let subjects: Vec<_> =
            reports.filter_map(|it| Some((it.checkpoint, it.verdicts.first()?.group))).collect();
        for (checkpoint, group) in subjects {
            let certificate = self
                .create_daily_certificate(checkpoint, group)
                .expect("the ledger has this verdict");
            self.record_event(HistoryEvent::DailyCertificate(Box::new(certificate)));
        }
    }

    /// Records the last state of each statement of [`Self::end_date`]. No time may pass afterwards,
    /// since this submits a refused one again.
    pub(crate) fn request_statement_states(&mut self) {
        if self.config.has_bug(PlantedBug::UnreportedStatements) {
            return;
        }
        for statement in std::mem::take(&mut self.client.statements) {
            self.submit_statement(&statement);
        }
    }

    fn prove_event(&self, matches: impl Fn(&Event) -> bool) -> Option<CertifiedEvent> {
        let mut blocks = self.blocks().iter().map(|block| &block.certified);
        blocks.find_map(|it| Some(it.prove_event(it.result.events.iter().position(&matches)?)))
    }
}
