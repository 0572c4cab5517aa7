//! Sends consecutive rows of a file, as requests to each sending member's gateway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use curlew_client::api::{PaymentState, PaymentUpdate, Wait};
use curlew_client::{Client, ClientError};
use curlew_rules::{MemberId, PaymentRecord, SanctionsMatch};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::sync::{Semaphore, watch};

use crate::bulk::RequestSplitter;
use crate::gateways::Gateways;
use crate::payment_file::Row;

/// Below the number of unfinished payments at which a gateway responds with 429 even in a burst.
const MAX_MEMBER_PAYMENT_COUNT: usize = 45_056;
const MAX_REQUEST_PAYMENT_COUNT: usize = 1024;

/// What is known about one submitted payment.
#[derive(Clone, Debug)]
pub struct PaymentReport {
    /// The line on which the payment starts.
    pub line: u64,
    /// The sender.
    pub member: MemberId,
    /// The id that the sender gave it.
    pub payment_id: String,
    /// Its progress.
    pub state: PaymentState,
    /// Whether a failure of `sanctions` rests on a guess.
    pub sanctions_match: Option<SanctionsMatch>,
    /// Whether the payments of an earlier release allow no full comparison with this one.
    pub earlier_release: bool,
    /// The time from sending to acceptance.
    pub accept_latency: Option<Duration>,
    /// The time from sending to the verdicts.
    pub verdict_latency: Option<Duration>,
    /// The gateway's reason, if it rejected this payment as invalid or as a conflict.
    pub rejection: Option<String>,
}

/// The result of one chunk.
pub struct ChunkResult {
    /// One report for each row, in file order.
    pub reports: Vec<PaymentReport>,
    /// The time that the slowest request took.
    pub latency: Duration,
    /// The failure of a request, which leaves its unfinished payments pending.
    pub error: Option<anyhow::Error>,
}

/// Sends chunks, with a bound on the payments in flight to each gateway.
pub struct ChunkSender {
    gateways: Arc<Gateways>,
    /// Indexed by member.
    permits: Vec<Semaphore>,
    /// By member, when its gateway last reported an accepted payment. A payment that waits behind others is not late.
    progress_times: Vec<watch::Sender<Instant>>,
    wait: Wait,
    timeout: Duration,
}

/// Payments of one member in one chunk.
#[derive(Default)]
struct Request {
    /// For each record, its index in the chunk.
    indices: Vec<usize>,
    records: Vec<PaymentRecord>,
    reports: Vec<PaymentReport>,
}

impl ChunkSender {
    /// Creates a sender whose requests wait for `wait`, until a member's payments make no progress for `timeout`.
    pub fn new(gateways: Arc<Gateways>, wait: Wait, timeout: Duration) -> Self {
        let members = gateways.members().names().iter();
        let progress_times = members.clone().map(|_| watch::Sender::new(Instant::now())).collect();
        let permits = members.map(|_| Semaphore::new(MAX_MEMBER_PAYMENT_COUNT)).collect();
        Self { gateways, permits, progress_times, wait, timeout }
    }

    /// Submits `rows` and returns when all of their requests have ended.
    pub async fn send_chunk(self: Arc<Self>, rows: Vec<Row>) -> anyhow::Result<ChunkResult> {
        let start = Instant::now();
        let mut requests: BTreeMap<(MemberId, usize), Request> = BTreeMap::new();
        let mut splitters = vec![RequestSplitter::default(); self.permits.len()];
        for (index, (line, record)) in rows.into_iter().enumerate() {
            let member = self.gateways.find_member(&record.member)?;
            let request_index =
                splitters[usize::from(member.0)].assign_request(&record, MAX_REQUEST_PAYMENT_COUNT);
            let request = requests.entry((member, request_index)).or_default();
            request.reports.push(PaymentReport {
                line,
                member,
                payment_id: record.payment_id.clone(),
                state: PaymentState::Pending,
                sanctions_match: None,
                earlier_release: false,
                accept_latency: None,
                verdict_latency: None,
                rejection: None,
            });
            request.indices.push(index);
            request.records.push(record);
        }
        let sends = requests
            .iter_mut()
            .map(|(&(member, _), request)| self.send_request(member, request, start));
        let error = join_all(sends).await.into_iter().find_map(Result::err);
        let mut reports: Vec<_> = (requests.into_values())
            .flat_map(|request| request.indices.into_iter().zip(request.reports))
            .collect();
        reports.sort_unstable_by_key(|(index, _)| *index);
        let reports = reports.into_iter().map(|(_, report)| report).collect();
        Ok(ChunkResult { reports, latency: start.elapsed(), error })
    }

    async fn send_request(
        &self,
        member: MemberId,
        request: &mut Request,
        start: Instant,
    ) -> anyhow::Result<()> {
        let client = self.gateways.get_client(member)?;
        let permits = &self.permits[usize::from(member.0)];
        let _permit = permits.acquire_many(request.records.len() as u32).await?;
        let records = std::mem::take(&mut request.records).into();
        let result = self.follow_states(client, member, records, &mut request.reports, start).await;
        result.with_context(|| format!("gateway {}", client.get_member()))
    }

    async fn follow_states(
        &self,
        client: &Client,
        member: MemberId,
        records: Arc<[PaymentRecord]>,
        reports: &mut [PaymentReport],
        start: Instant,
    ) -> Result<(), ClientError> {
        let progress_time = &self.progress_times[usize::from(member.0)];
        let latest_time = progress_time.subscribe();
        let get_start = move || start.max(*latest_time.borrow());
        let mut batches =
            client.stream_submission_since(records, self.wait, self.timeout, get_start);
        while let Some(updates) = batches.try_next().await? {
            if updates.iter().any(|update| update.state.get_position().is_some()) {
                progress_time.send_replace(Instant::now());
            }
            let latency = start.elapsed();
            for PaymentUpdate { index, state, sanctions_match, problem, earlier_release } in updates
            {
                let report = &mut reports[index];
                (report.state, report.rejection) = (state, problem.map(|it| it.detail));
                report.sanctions_match = sanctions_match;
                report.earlier_release |= earlier_release;
                report.accept_latency =
                    report.accept_latency.or(state.get_position().and(Some(latency)));
                report.verdict_latency = state.get_outcome().and(Some(latency));
            }
        }
        Ok(())
    }
}
