//! The members' systems: they submit payments, poll the gateways, and record the history.

use std::collections::BTreeMap;

use curlew_api::{PaymentState, VerdictPage, Wait};
use curlew_gateway::{Rejection, Request, RequestId, Response, TaggedPayment};
use curlew_history::{Event as HistoryEvent, Record};
use curlew_indexer::index::{KeyValueStore, Table};
use curlew_messages::NodeId;
use curlew_messages::certificate::Certificate;
use curlew_messages::entry::Tag;
use curlew_rules::{BalanceStatement, MemberId, Payment, PaymentRecord, SettlementDate};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::requests::{Purpose, RequestHandle};
use crate::scheduler::Event;
use crate::{PlantedBug, Simulation, workload};

const TICK_INTERVAL_MS: u64 = 200;

pub(crate) struct ClientPayment {
    pub record: PaymentRecord,
    pub tagged: TaggedPayment,
    /// The last state that the gateway reported.
    pub state: Option<PaymentState>,
    /// When the gateway first reported its verdict.
    pub verdict_ms: Option<u64>,
    /// Whether the client submits it at its next tick.
    pub is_due: bool,
    /// Its latest submission, and whether the gateway has admitted that.
    pub request: Option<RequestHandle>,
    pub is_admitted: bool,
    /// When each of its submissions started.
    pub submission_times_ms: Vec<u64>,
    /// How many more refusals the client answers by submitting the payment again.
    pub resubmission_count: usize,
    pub void: crate::voids::VoidProgress,
}

#[derive(Default)]
pub(crate) struct Client {
    pub payments: Vec<ClientPayment>,
    pub indices_by_tag: BTreeMap<Tag, usize>,
    /// The requests without a response.
    pub requests: BTreeMap<(NodeId, RequestId), (RequestHandle, Purpose)>,
    /// The responses that a test has yet to read.
    pub responses: BTreeMap<RequestHandle, Result<Response, Rejection>>,
    /// By process, how many waits for a payment it has ended early.
    pub interruption_counts: BTreeMap<NodeId, usize>,
    preferred_replica: Option<NodeId>,
    pub history: Vec<Record>,
    /// The statements of the dates that have ended.
    pub statements: Vec<BalanceStatement>,
    pub ended_date_count: u16,
    /// Set under load, where recording each listing would dominate the cost.
    pub skips_reads: bool,
}

impl Client {
    /// The settlement date of new random payments.
    pub fn get_date(&self) -> SettlementDate {
        SettlementDate(workload::FIRST_DATE.0 + self.ended_date_count)
    }

    /// Returns the payment with `id_tag` and its request, if the client awaits its states from `gateway`.
    pub fn find_stream(&self, gateway: NodeId, id_tag: Tag) -> Option<(usize, RequestHandle)> {
        let index = *self.indices_by_tag.get(&id_tag)?;
        let ClientPayment { request, is_admitted, .. } = self.payments[index];
        Some((index, request.filter(|handle| is_admitted && handle.gateway == gateway)?))
    }

    /// Submits the payments again whose responses ended with the process of `gateway`, and
    /// some that have their verdicts.
    pub fn handle_gateway_crash(&mut self, gateway: NodeId, random: &mut impl Rng) {
        let is_affected =
            |it: &&mut ClientPayment| it.request.is_some_and(|it| it.gateway == gateway);
        for payment in self.payments.iter_mut().filter(is_affected) {
            payment.is_due |= match payment.state {
                Some(state) if state.is_transient_refusal() => false,
                Some(PaymentState::Accepted { outcome: Some(_), .. }) => random.random_ratio(1, 3),
                _ => true,
            };
        }
    }
}

impl Simulation {
    /// Submits `payment_count` random payments of `member` once its gateway admits them, and returns
    /// their indices. A refused payment is submitted again up to `resubmission_count` times.
    pub fn submit_payments(
        &mut self,
        member: MemberId,
        payment_count: usize,
        resubmission_count: usize,
    ) -> Vec<usize> {
        let indices = self.add_random_payments(member, payment_count, resubmission_count);
        self.submit_due_payments(member, 0);
        indices
    }

    pub(crate) fn add_random_payments(
        &mut self,
        member: MemberId,
        payment_count: usize,
        resubmission_count: usize,
    ) -> Vec<usize> {
        let indices = (self.client.payments.len()..).take(payment_count);
        for index in indices.clone() {
            let (members, random) = (&self.list_known_members(member), &mut self.scheduler.random);
            let record = workload::create_payment(
                members,
                member,
                format!("p{index}"),
                self.client.get_date(),
                random,
            );
            self.add_payment(record, resubmission_count);
        }
        indices.collect()
    }

    /// Submits `record` once its gateway admits it, and returns its index. After a refusal it is not
    /// submitted again.
    pub fn submit_record(&mut self, record: PaymentRecord) -> usize {
        let member = self.add_payment(record, 0);
        self.submit_due_payments(member, 0);
        self.client.payments.len() - 1
    }

    /// Submits the payment at `index` again, once its gateway admits it.
    pub fn resubmit_payment(&mut self, index: usize) {
        self.client.payments[index].is_due = true;
        self.submit_due_payments(self.get_payment(index).payment.member, 0);
    }

    /// Cancels the resubmission of the payment at `index` that a crash of its gateway may have caused.
    pub fn cancel_resubmission(&mut self, index: usize) {
        self.client.payments[index].is_due = false;
    }

    /// Returns the sender.
    fn add_payment(&mut self, record: PaymentRecord, resubmission_count: usize) -> MemberId {
        let payment = record.to_payment(&self.fixture.members).expect("the payment is valid");
        let member = payment.member;
        let payment = Payment { size_class: workload::get_size_class(member), ..payment };
        let keys = self.fixture.get_member_keys(member);
        let tagged = TaggedPayment::new(&self.fixture.network, &keys, &record.payment_id, payment);
        let (state, is_due) = (None, true);
        self.client.payments.push(ClientPayment {
            record,
            tagged,
            state,
            is_due,
            request: None,
            is_admitted: false,
            verdict_ms: None,
            submission_times_ms: Vec::new(),
            resubmission_count,
            void: Default::default(),
        });
        member
    }

    /// Returns the last state that the client received for the payment at `index`.
    pub fn get_state(&self, index: usize) -> Option<PaymentState> {
        self.client.payments[index].state
    }

    /// Returns the payment at `index` with its tags.
    pub fn get_payment(&self, index: usize) -> &TaggedPayment {
        &self.client.payments[index].tagged
    }

    /// Requests and records the listing of `gateway` from position `from`.
    pub fn request_listing(&mut self, gateway: MemberId, from: u64) -> Option<VerdictPage> {
        // A member's processes count as one gateway, as they do behind a load balancer.
        let replica = self.choose_replica(gateway)?;
        // An immediate answer has no time for the read barrier, so this models its result.
        let page = self.read_page(replica, from, self.has_every_block(replica))?;
        // Only a fault of the answering process excuses an empty page, so the history names that process.
        let source = if page.next == from { replica } else { NodeId::Gateway(gateway) };
        let gateway = self.network().get_name(source);
        self.record_event(HistoryEvent::Listing { gateway, from, page: page.clone() });
        Some(page)
    }

    /// Requests the whole listing from a replica of `gateway`, which answers after its read barrier.
    pub(crate) fn request_synchronized_listing(&mut self, gateway: MemberId) {
        if let Some(replica) = self.choose_replica(gateway) {
            self.start_request(replica, Request::Synchronize, Purpose::Listing);
        }
    }

    /// Requests and records the certificate of `position` from `gateway`.
    pub fn request_certificate(&mut self, gateway: MemberId, position: u64) -> Option<Certificate> {
        let replica = self.choose_replica(gateway)?;
        let assembled = self.assemble_certificate(replica, position)?;
        let gateway = self.network().get_name(NodeId::Gateway(gateway));
        let certificate = assembled.clone().into();
        self.record_event(HistoryEvent::Certificate { gateway, position, certificate });
        Some(assembled)
    }

    pub(crate) fn record_event(&mut self, event: HistoryEvent) {
        let now_ms = self.scheduler.now_ms;
        self.client.history.push(Record { start_ms: now_ms, end_ms: now_ms, event });
    }

    /// Looks up every payment of `member`.
    pub(crate) fn request_states(&mut self, member: MemberId) {
        for index in 0..self.client.payments.len() {
            if self.get_payment(index).payment.member == member {
                self.request_state(index);
            }
        }
    }

    /// Looks up the payment at `index`, and records the answer.
    pub fn request_state(&mut self, index: usize) {
        let &TaggedPayment { id_tag, ref payment, .. } = self.get_payment(index);
        if let Some(gateway) = self.choose_replica(payment.member) {
            self.start_request(gateway, Request::FindPayment(id_tag), Purpose::Lookup(index));
        }
    }

    pub(crate) fn handle_client_tick(&mut self) {
        for index in 0..self.client.payments.len() {
            let ClientPayment { state, request, .. } = self.client.payments[index];
            let has_failed = |it| self.is_replicated(it) && self.get_replica(it).is_none();
            self.client.payments[index].is_due |= request.is_some_and(|it| has_failed(it.gateway))
                && !state.is_some_and(|state| state.satisfies(Wait::Verdict));
        }
        for member in self.list_members() {
            self.submit_due_payments(member, 0);
        }
        self.send_due_voids();
        if !self.client.skips_reads {
            self.request_random_reads();
        }
        self.scheduler.schedule_event(self.scheduler.now_ms + TICK_INTERVAL_MS, Event::ClientTick);
    }

    fn request_random_reads(&mut self) {
        let (member_count, random) = (self.network().member_count(), &mut self.scheduler.random);
        let gateway = MemberId(random.random_range(0..member_count as u8));
        let position = random.random_range(0..=self.truth.get_next_position());
        let needs_certificate = random.random_ratio(1, 25);
        if !self.client.payments.is_empty() {
            let index = random.random_range(0..self.client.payments.len());
            self.request_state(index);
        }
        self.request_listing(gateway, position);
        if needs_certificate {
            self.request_certificate(gateway, position);
        }
        if self.scheduler.random.random_ratio(1, 5) {
            self.request_day_report(gateway);
        }
    }

    /// Submits the due payments of `member` from `first_index` on.
    pub(crate) fn submit_due_payments(&mut self, member: MemberId, first_index: usize) {
        let node = NodeId::Gateway(member);
        let due = self.client.payments.iter_mut().enumerate().skip(first_index);
        let due =
            due.filter(|(_, payment)| payment.is_due && payment.tagged.payment.member == member);
        let (indices, mut payments): (Vec<_>, Vec<_>) = due
            .map(|(index, payment)| {
                if self.config.has_bug(PlantedBug::ForgottenPayments) {
                    payment.tagged.id_tag.0[0] = self.processes[&node].incarnation as u8;
                }
                (index, payment.tagged.clone())
            })
            .unzip();
        let Some(gateway) = indices.first().and_then(|_| self.choose_replica(member)) else {
            return;
        };
        // The client has reported no refusal of a due payment, so each resubmission is deliberate.
        let next_position = self.get_replica(gateway).map_or(0, |it| it.next_position());
        for (&index, payment) in indices.iter().zip(&mut payments) {
            if !self.client.payments[index].submission_times_ms.is_empty() {
                payment.as_of = next_position;
            }
        }
        if self.config.has_bug(PlantedBug::PlaintextInIndex) {
            let content = payments[0].payment.to_canonical_bytes().to_vec();
            let rows = vec![(Table::Progress, b"payment".to_vec(), content)];
            self.gateways[&gateway].store.write(rows).expect("the store is in memory");
        }
        self.start_request(
            gateway,
            Request::SubmitPayments(payments),
            Purpose::Submission(indices),
        );
    }

    /// Sends the later requests of the first member to `gateway` while it runs, or else to a random one of
    /// its processes.
    pub fn prefer_replica(&mut self, gateway: Option<NodeId>) {
        self.client.preferred_replica = gateway;
    }

    /// Returns a running gateway process of `member`.
    pub(crate) fn choose_replica(&mut self, member: MemberId) -> Option<NodeId> {
        let mut replicas = self.config.list_replicas(member);
        replicas.retain(|&replica| self.get_replica(replica).is_some());
        match self.client.preferred_replica.filter(|it| replicas.contains(it)) {
            None if replicas.len() > 1 => replicas.choose(&mut self.scheduler.random).copied(),
            preferred => preferred.or(replicas.pop()),
        }
    }
}
