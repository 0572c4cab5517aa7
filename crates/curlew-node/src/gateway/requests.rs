//! Passes requests to the state machine, and its outputs to the tasks that wait for them.

use std::time::Duration;

use curlew_api::Revision;
use curlew_gateway::UNRECORDED_VERDICT_REASON;
use curlew_gateway::{
    Admission, ClientOutput, Rejection, Request, RequestId, Response, TaggedPayment,
};
use curlew_http::{BackendError, Submission};
use curlew_rules::BalanceStatement;
use foldhash::HashMap;
use tokio::sync::oneshot;

use super::backend::{Backend, create_unavailable_error};
use super::driver::Driver;
use super::waiters::Waiters;

const POSITION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs on the driver's task, so that it precedes the updates that follow the response.
type ResponseHandler = Box<dyn FnOnce(&mut Waiters, Result<Response, Rejection>) + Send>;

#[derive(Default)]
pub(super) struct Clients {
    handlers: HashMap<RequestId, ResponseHandler>,
    pub(super) waiters: Waiters,
}

impl Clients {
    pub(super) fn handle_output(&mut self, output: ClientOutput) {
        match output {
            ClientOutput::Response(id, result) => {
                let handler = self.handlers.remove(&id).expect("a request has one response");
                handler(&mut self.waiters, result);
            }
            ClientOutput::Updates(updates) => self.waiters.publish_updates(updates),
            ClientOutput::Interrupted(id_tags) => self.waiters.end_requests(&id_tags),
        }
    }
}

fn convert_rejection(rejection: Rejection) -> BackendError {
    match rejection {
        Rejection::NotReady(reason) => create_unavailable_error(reason),
        Rejection::PositionPending => create_unavailable_error("the request has no position yet"),
        Rejection::OutdatedStatement(index) => {
            BackendError::OutdatedStatement { index, is_ambiguous: false }
        }
        Rejection::AmbiguousStatement(index) => {
            BackendError::OutdatedStatement { index, is_ambiguous: true }
        }
        Rejection::RevisionLimit(index) => BackendError::RevisionLimit { index },
        Rejection::Overloaded => BackendError::Overloaded,
    }
}

impl Backend {
    /// Executes `request`, and returns what `convert` makes of its kind of response.
    pub(super) async fn execute_request<T: Send + 'static>(
        &self,
        request: Request,
        convert: fn(&mut Waiters, Response) -> Option<T>,
    ) -> Result<T, BackendError> {
        self.execute_requests(vec![request], convert).await.remove(0)
    }

    /// Starts all `requests` in one call of the driver, and returns their results in order.
    pub(super) async fn execute_requests<T: Send + 'static>(
        &self,
        requests: Vec<Request>,
        convert: fn(&mut Waiters, Response) -> Option<T>,
    ) -> Vec<Result<T, BackendError>> {
        let results = self.await_responses(requests, convert).await.into_iter();
        let convert_error = |rejection| match rejection {
            Rejection::NotReady(UNRECORDED_VERDICT_REASON) => BackendError::VerdictUnavailable,
            rejection => convert_rejection(rejection),
        };
        results.map(|result| result.map_err(convert_error)).collect()
    }

    async fn await_responses<T: Send + 'static>(
        &self,
        requests: Vec<Request>,
        convert: fn(&mut Waiters, Response) -> Option<T>,
    ) -> Vec<Result<T, Rejection>> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            requests.iter().map(|_| oneshot::channel()).unzip();
        let start = move |Driver { gateway, clock, clients, .. }: &mut Driver| {
            for (request, sender) in requests.into_iter().zip(senders) {
                let handler = move |waiters: &mut Waiters, result: Result<_, _>| {
                    let convert =
                        |response| convert(waiters, response).expect("it matches the request");
                    let _ = sender.send(result.map(convert));
                };
                let id = gateway.start_request(clock.now_ms(), request)?;
                clients.handlers.insert(id, Box::new(handler));
            }
            Ok(())
        };
        self.driver.send_call(Box::new(start)).await;
        let mut results = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            results.push(
                receiver.await.unwrap_or(Err(Rejection::NotReady("the gateway is stopping"))),
            );
        }
        results
    }

    /// Executes the submission of `payments`, and returns its progress.
    pub(super) async fn execute_payments(
        &self,
        payments: Vec<TaggedPayment>,
    ) -> Result<Submission, BackendError> {
        let result = self.await_admission(Request::SubmitPayments(payments)).await;
        Ok(result.map_err(convert_rejection)?.1)
    }

    /// Returns the revisions and the progress of `statements`, whose result can need a further block.
    pub(super) async fn execute_statements(
        &self,
        statements: Vec<BalanceStatement>,
        as_of: u64,
    ) -> Result<(Vec<Revision>, Submission), BackendError> {
        loop {
            let request = Request::SubmitStatements(statements.clone(), as_of);
            match self.await_admission(request).await {
                Err(Rejection::PositionPending) => tokio::time::sleep(POSITION_POLL_INTERVAL).await,
                result => return result.map_err(convert_rejection),
            }
        }
    }

    async fn await_admission(
        &self,
        request: Request,
    ) -> Result<(Vec<Revision>, Submission), Rejection> {
        let convert = |waiters: &mut Waiters, response| {
            let Response::Admitted(Admission { revisions, id_tags, states }) = response else {
                return None;
            };
            let updates = waiters.add_request(&id_tags, &states);
            Some((revisions, Submission::new(states, updates)))
        };
        self.await_responses(vec![request], convert).await.remove(0)
    }
}
