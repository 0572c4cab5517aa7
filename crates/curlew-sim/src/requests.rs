//! The clients' requests in progress. A sole gateway answers each at once, and a replica later.

use curlew_api::{PaymentState, RefusalReason};
use curlew_gateway::{ClientOutput, Rejection, Request, RequestId, Response};
use curlew_history::{Event as HistoryEvent, Record};
use curlew_messages::NodeId;
use curlew_messages::entry::Tag;
use curlew_rules::{MemberId, PaymentRecord};

use crate::scheduler::Input;
use crate::{PlantedBug, Simulation};

/// Exceeds the time after which a gateway gives a request up.
const RESPONSE_TIMEOUT_MS: u64 = 15_000;

/// A request to one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestHandle {
    pub(crate) gateway: NodeId,
    id: RequestId,
    start_ms: u64,
}

/// What the client does with a response.
pub(crate) enum Purpose {
    /// With the indices of the payments.
    Submission(Vec<usize>),
    /// With the index of the payment.
    Lookup(usize),
    /// With the index of the payment.
    Void(usize),
    /// Reads the listing if the read barrier has completed.
    Listing,
    /// Keeps it for [`Simulation::wait_for_response`].
    Script,
}

impl Simulation {
    /// Sends `request` to the running `gateway`. The history does not record it.
    pub fn send_request(&mut self, gateway: NodeId, request: Request) -> RequestHandle {
        self.start_request(gateway, request, Purpose::Script)
    }

    /// Runs until the request of [`Self::send_request`] has its response.
    pub fn wait_for_response(&mut self, handle: RequestHandle) -> Result<Response, Rejection> {
        self.run_until(RESPONSE_TIMEOUT_MS, |it| it.client.responses.contains_key(&handle));
        self.client.responses.remove(&handle).expect("the gateway gave no response")
    }

    /// Sends `request` to the running `gateway`, and runs until it has its response.
    pub fn execute_request(
        &mut self,
        gateway: NodeId,
        request: Request,
    ) -> Result<Response, Rejection> {
        let handle = self.send_request(gateway, request);
        self.wait_for_response(handle)
    }

    /// Looks a payment up at the first gateway of `member`. The outer `None` means that it cannot answer.
    pub fn look_up_payment(
        &mut self,
        member: MemberId,
        id_tag: Tag,
    ) -> Option<Option<PaymentState>> {
        self.get_gateway(member)?;
        match self.execute_request(NodeId::Gateway(member), Request::FindPayment(id_tag)) {
            Ok(Response::Found(state)) => Some(state),
            _ => None,
        }
    }

    /// Returns how many waits for a payment the process `gateway` has ended before their result.
    pub fn count_interruptions(&self, gateway: NodeId) -> usize {
        self.client.interruption_counts.get(&gateway).copied().unwrap_or_default()
    }

    pub(crate) fn start_request(
        &mut self,
        gateway: NodeId,
        request: Request,
        purpose: Purpose,
    ) -> RequestHandle {
        self.resolve_subjects(gateway, &request);
        let now_ms = self.get_local_time(gateway);
        let machine =
            self.get_gateway_node(gateway).machine.as_mut().expect("the gateway is running");
        let id = machine.start_request(now_ms, request).expect("the gateway stopped");
        let handle = RequestHandle { gateway, id, start_ms: self.now_ms() };
        if let Purpose::Submission(indices) = &purpose {
            for &index in indices {
                let payment = &mut self.client.payments[index];
                payment.submission_times_ms.push(handle.start_ms);
                (payment.is_due, payment.request, payment.is_admitted) =
                    (false, Some(handle), false);
            }
        }
        self.client.requests.insert((gateway, id), (handle, purpose));
        self.handle_gateway_input(gateway, Input::Timer);
        handle
    }

    pub(crate) fn wait_for_responses(&mut self) {
        self.run_until(RESPONSE_TIMEOUT_MS, |it| it.client.requests.is_empty());
    }

    /// Ends the requests to `gateway`, whose process has ended.
    pub(crate) fn fail_requests(&mut self, gateway: NodeId) {
        let requests = self.client.requests.keys().filter(|(node, _)| *node == gateway);
        for id in Vec::from_iter(requests.map(|&(_, id)| id)) {
            let result = Err(Rejection::NotReady("the connection closed"));
            self.handle_client_output(gateway, ClientOutput::Response(id, result));
        }
    }

    pub(crate) fn handle_client_output(&mut self, gateway: NodeId, output: ClientOutput) {
        match output {
            ClientOutput::Response(id, result) => {
                match self
                    .client
                    .requests
                    .remove(&(gateway, id))
                    .expect("a request has one response")
                {
                    (handle, Purpose::Submission(indices)) => {
                        self.handle_admission(handle, indices, result)
                    }
                    (handle, Purpose::Lookup(index)) => self.handle_lookup(handle, index, result),
                    (handle, Purpose::Void(index)) => {
                        self.handle_void_result(handle, index, result)
                    }
                    (handle, Purpose::Listing) => self.handle_listing(handle, result),
                    (handle, Purpose::Script) => drop(self.client.responses.insert(handle, result)),
                }
            }
            ClientOutput::Updates(updates) => {
                for (id_tag, state) in updates {
                    let get_outcome = |index| self.get_state(index)?.get_outcome();
                    // As in the API, no pending state follows the verdict in one response.
                    if let Some((index, handle)) = self.client.find_stream(gateway, id_tag)
                        && (state.get_outcome().is_some() || get_outcome(index).is_none())
                    {
                        self.handle_state(handle, index, state);
                    }
                }
            }
            ClientOutput::Interrupted(id_tags) => {
                *self.client.interruption_counts.entry(gateway).or_default() += id_tags.len();
                for id_tag in id_tags {
                    if let Some((index, _)) = self.client.find_stream(gateway, id_tag) {
                        self.client.payments[index].is_due = true;
                    }
                }
            }
        }
    }

    fn handle_admission(
        &mut self,
        handle: RequestHandle,
        indices: Vec<usize>,
        result: Result<Response, Rejection>,
    ) {
        let states = match result {
            Ok(Response::Admitted(it)) if !it.states.iter().any(|it| it.is_rejection()) => {
                it.states
            }
            Err(Rejection::NotReady(_) | Rejection::Overloaded) => Vec::new(),
            other => panic!("the submission of payments {indices:?} has the result {other:?}"),
        };
        for (offset, index) in indices.into_iter().enumerate() {
            // A replica may have queued a payment before its request failed.
            if !states.is_empty() || self.is_replicated(handle.gateway) {
                let record = Box::new(self.client.payments[index].record.clone());
                self.record_response(handle, HistoryEvent::Submission(record));
            }
            let payment = &mut self.client.payments[index];
            if payment.request == Some(handle) {
                (payment.is_admitted, payment.is_due) = (!states.is_empty(), states.is_empty());
                self.client.indices_by_tag.insert(payment.tagged.id_tag, index);
                states.get(offset).inspect(|&&state| self.handle_state(handle, index, state));
            }
        }
    }

    fn handle_state(&mut self, handle: RequestHandle, index: usize, state: PaymentState) {
        // The API shows a replica's first state only after a `Request::Synchronize`.
        if state != PaymentState::Pending || !self.is_replicated(handle.gateway) {
            self.record_state(handle, index, Some(state));
        }
        let payment = &mut self.client.payments[index];
        payment.state = Some(state);
        payment.verdict_ms =
            payment.verdict_ms.or(state.get_outcome().map(|_| self.scheduler.now_ms));
        if state.is_transient_refusal() && payment.resubmission_count > 0 {
            payment.resubmission_count -= 1;
            payment.is_due = true;
        }
    }

    fn handle_lookup(
        &mut self,
        handle: RequestHandle,
        index: usize,
        result: Result<Response, Rejection>,
    ) {
        let state = match (result, self.get_replica(handle.gateway)) {
            (Ok(Response::Found(Some(PaymentState::Pending))), _)
                if self.config.has_bug(PlantedBug::EarlyRefusal) =>
            {
                Some(PaymentState::Refused(RefusalReason::TooFewAuditors))
            }
            (Ok(Response::Found(state)), _) => state,
            (_, Some(gateway)) if self.config.has_bug(PlantedBug::EarlyLookup) => {
                let attempt = gateway.find_payment(self.get_payment(index).id_tag);
                attempt.expect("the index is valid").map(|attempt| attempt.state)
            }
            _ => return,
        };
        // The checker takes a state with the start time of a submission for that submission's response.
        let times_ms = &self.client.payments[index].submission_times_ms;
        let start_ms = (0..=handle.start_ms).rfind(|it| !times_ms.contains(it)).unwrap_or(0);
        self.record_state(RequestHandle { start_ms, ..handle }, index, state);
    }

    fn handle_listing(&mut self, handle: RequestHandle, result: Result<Response, Rejection>) {
        if result.is_ok()
            && let Some(page) = self.read_page(handle.gateway, 0, true)
        {
            let gateway = self.network().get_name(handle.gateway.to_identity());
            self.record_response(handle, HistoryEvent::Listing { gateway, from: 0, page });
        }
    }

    fn record_state(&mut self, handle: RequestHandle, index: usize, state: Option<PaymentState>) {
        if let Some(PaymentState::Accepted { position, outcome: Some(_), .. }) = state {
            self.check_served_verdict(position);
        }
        let PaymentRecord { member, payment_id, .. } = &self.client.payments[index].record;
        let (member, payment_id) = (member.clone(), payment_id.clone());
        self.record_response(handle, HistoryEvent::State { member, payment_id, state });
    }

    /// What a sole gateway says holds at this instant, which is the stricter check.
    pub(crate) fn record_response(&mut self, handle: RequestHandle, event: HistoryEvent) {
        let end_ms = self.now_ms();
        let start_ms = if self.is_replicated(handle.gateway) { handle.start_ms } else { end_ms };
        self.client.history.push(Record { start_ms, end_ms, event });
    }
}
