//! Sends the scheduled payments and follows them to their verdicts.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use curlew_client::api::{Finality, PaymentState, PaymentUpdate, VerdictStreamQuery, Wait};
use curlew_client::{Client, ClientError};
use curlew_gateway::MAX_PENDING_COUNT;
use curlew_rules::{MemberId, PaymentRecord};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::checker::Checker;
use super::tally::{Observation, Tally};
use crate::Gateways;
use crate::schedule::Schedule;
use crate::workload::Workload;

const MAX_REQUEST_PAYMENT_COUNT: usize = 1024;

/// Twice what a gateway admits, so that overload reaches the gateway as requests that it rejects.
const MAX_MEMBER_PAYMENT_COUNT: usize = 2 * MAX_PENDING_COUNT;

/// Bounds the generated payments in memory; the backlog holds only their indices.
const MAX_TOTAL_PAYMENT_COUNT: usize = 400_000;

/// With this many requests in flight to one gateway, due payments join the next request.
const MAX_MEMBER_REQUEST_COUNT: usize = 512;

const RESUBMISSION_DELAY: Duration = Duration::from_millis(100);

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// One run, shared by its requests.
pub struct Driver {
    /// The clients of the sending members.
    pub gateways: Gateways,
    /// The payments.
    pub workload: Workload,
    /// Their scheduled times.
    pub schedule: Schedule,
    /// The number of payments to send.
    pub payment_count: u64,
    /// The longest wait in the backlog, and the longest wait for a verdict after that.
    pub timeout: Duration,
    /// The plaintext evaluation.
    pub checker: Checker,
    /// The only member whose verdicts are compared with the listing, if there is one.
    pub listed_member: Option<MemberId>,
    /// The fraction of the payments that are voided after their verdicts.
    pub void_fraction: f64,
    /// The origin of the schedule.
    pub start: Instant,
    /// The results so far.
    pub tally: Mutex<Tally>,
}

/// The unfinished payments of one member.
#[derive(Default)]
struct MemberQueue {
    /// The indices of the payments that are due and not sent.
    backlog: VecDeque<u64>,
    in_flight_payment_count: usize,
    in_flight_request_count: usize,
}

impl Driver {
    /// Locks the results.
    pub fn lock_tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder of the lock panics")
    }

    /// Returns when every payment has its listed verdict or has timed out.
    pub async fn send_payments(self: Arc<Self>, progress: &ProgressBar) -> anyhow::Result<()> {
        let mut queues: HashMap<MemberId, MemberQueue> = HashMap::new();
        let mut requests = JoinSet::new();
        let (mut due_count, mut in_flight_count, mut finished_count) = (0, 0, 0);
        let mut next_expiry = EXPIRY_INTERVAL;
        let mut ticks = tokio::time::interval(self.schedule.get_tick_interval());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while finished_count < self.payment_count || self.lock_tally().is_awaiting_listing() {
            ticks.tick().await;
            let now = self.start.elapsed();
            while let Some(result) = requests.try_join_next() {
                let (member, payment_count): (MemberId, usize) = result??;
                let queue = queues.entry(member).or_default();
                queue.in_flight_payment_count -= payment_count;
                queue.in_flight_request_count -= 1;
                in_flight_count -= payment_count;
                finished_count += payment_count as u64;
            }
            while due_count < self.schedule.count_due_before(now).min(self.payment_count) {
                let member = self.workload.get_sender(due_count);
                queues.entry(member).or_default().backlog.push_back(due_count);
                due_count += 1;
            }
            for (&member, queue) in &mut queues {
                finished_count += self.expire_backlog(&mut queue.backlog, now);
                let gateway_count = self.gateways.get_client(member)?.count_gateways();
                while let Some(indices) = queue.take_request(in_flight_count, gateway_count) {
                    in_flight_count += indices.len();
                    requests.spawn(self.clone().run_request(member, indices));
                }
            }
            if now >= next_expiry {
                next_expiry = now + EXPIRY_INTERVAL;
                self.lock_tally().expire_observations(now, 2 * self.timeout);
            }
            progress.set_position(finished_count);
        }
        Ok(())
    }

    /// Records the verdict listing of `client` from position `from` until the future is dropped.
    pub async fn follow_listing(self: Arc<Self>, client: Client, from: u64) -> anyhow::Result<()> {
        let member =
            self.listed_member.map(|member| self.gateways.get_client(member)).transpose()?;
        let member = member.map(|client| client.get_member().to_owned());
        let mut batches = client.stream_verdicts(VerdictStreamQuery { from, member });
        while let Some(events) = batches.try_next().await.context("cannot follow the verdicts")? {
            let (time, mut tally) = (self.start.elapsed(), self.lock_tally());
            for transaction in events.into_iter().filter_map(|event| event.transaction) {
                if let Some(outcome) = transaction.verdicts.to_outcome() {
                    let policy_version = transaction.policy_version;
                    let listed = Observation { time, policy_version, outcome };
                    tally.record_listing(transaction.position, listed);
                }
            }
        }
        Ok(())
    }

    /// Drops the payments that have waited for the whole timeout, and returns their number.
    fn expire_backlog(&self, backlog: &mut VecDeque<u64>, now: Duration) -> u64 {
        let get_age = |index| now.saturating_sub(self.schedule.get_due_time(index));
        let mut expired_count = 0;
        while let Some(index) = backlog.pop_front_if(|index| get_age(*index) > self.timeout) {
            let mut tally = self.lock_tally();
            tally.counts.unsent += 1;
            tally.record_abandonment(get_age(index), false);
            expired_count += 1;
        }
        expired_count
    }

    /// Submits the payments at `indices`, and again those that are refused.
    async fn run_request(
        self: Arc<Self>,
        member: MemberId,
        mut indices: Vec<u64>,
    ) -> anyhow::Result<(MemberId, usize)> {
        let payment_count = indices.len();
        let client = self.gateways.get_client(member)?;
        let deadline = Instant::now() + self.timeout;
        self.lock_tally().counts.submitted += payment_count as u64;
        while !indices.is_empty() {
            let states = self.submit_once(client, &indices, deadline).await?;
            // A late resubmission would turn a refusal into a missing verdict.
            let can_resubmit = Instant::now() + self.timeout / 2 < deadline;
            indices = self.record_unfinished(&indices, &states, can_resubmit);
            if !indices.is_empty() {
                tokio::time::sleep(RESUBMISSION_DELAY).await;
            }
        }
        Ok((member, payment_count))
    }

    async fn submit_once(
        &self,
        client: &Client,
        indices: &[u64],
        deadline: Instant,
    ) -> anyhow::Result<Vec<PaymentState>> {
        let records: Arc<[PaymentRecord]> = indices
            .iter()
            .map(|&index| PaymentRecord {
                allow_larger_size_class: true,
                ..self.workload.generate_payment(index)
            })
            .collect();
        let mut states = vec![PaymentState::Pending; indices.len()];
        let timeout = deadline.saturating_duration_since(Instant::now());
        let mut batches = client.stream_submission(records.clone(), Wait::Verdict, timeout);
        loop {
            match batches.try_next().await {
                Ok(Some(updates)) => self.record_updates(indices, &mut states, updates),
                Ok(None) | Err(ClientError::Timeout { .. }) => break,
                Err(error) => {
                    return Err(error).context(format!("gateway {}", client.get_member()));
                }
            }
        }
        self.void_payments(client, indices, &records, &states).await?;
        // Checking comes last, so that a policy download delays no timestamp.
        let download = || async { client.get_policy().await.ok() };
        let result = self.checker.check_verdicts(download, &records, &states).await;
        let counts = &mut self.lock_tally().counts;
        counts.wrong_verdicts += result.wrong_count;
        counts.unchecked_verdicts += result.unchecked_count;
        Ok(states)
    }

    /// Voids [`Self::void_fraction`] of the payments that have verdicts, evenly spaced by index.
    async fn void_payments(
        &self,
        client: &Client,
        indices: &[u64],
        records: &[PaymentRecord],
        states: &[PaymentState],
    ) -> anyhow::Result<()> {
        let count_before = |index: u64| (index as f64 * self.void_fraction) as u64;
        let selected = (indices.iter().zip(records).zip(states)).filter(|&((&index, _), state)| {
            count_before(index + 1) > count_before(index) && state.get_outcome().is_some()
        });
        let ids = Vec::from_iter(selected.map(|((_, record), _)| record.payment_id.as_str()));
        if ids.is_empty() {
            return Ok(());
        }
        let start = Instant::now();
        let results = client.void_payments(&ids, self.timeout).await;
        let results = results.with_context(|| format!("cannot void at {}", client.get_member()))?;
        let mut tally = self.lock_tally();
        for result in results {
            tally.void_latencies.record(start.elapsed());
            match result?.finality {
                Finality::Voided => tally.counts.voided += 1,
                _ => tally.counts.late_voids += 1,
            }
        }
        Ok(())
    }

    fn record_updates(
        &self,
        indices: &[u64],
        states: &mut [PaymentState],
        updates: Vec<PaymentUpdate>,
    ) {
        let mut tally = self.lock_tally();
        let now = self.start.elapsed();
        let is_listed =
            self.listed_member.is_none_or(|it| it == self.workload.get_sender(indices[0]));
        for PaymentUpdate { index, state, .. } in updates {
            tally.counts.rejected += u64::from(state.is_rejection());
            let previous = std::mem::replace(&mut states[index], state);
            let PaymentState::Accepted { position, policy_version, outcome, .. } = state else {
                continue;
            };
            let time = self.schedule.get_due_time(indices[index]);
            if previous.get_position().is_none() {
                tally.record_acceptance(now.saturating_sub(time));
            }
            if let Some(outcome) = outcome {
                let submitted = Observation { time, policy_version, outcome };
                match is_listed {
                    true => tally.record_verdict(position, submitted, now),
                    false => tally.count_verdict(submitted, now),
                }
            }
        }
    }

    /// Counts the payments that ended without a verdict, and returns those to submit again.
    fn record_unfinished(
        &self,
        indices: &[u64],
        states: &[PaymentState],
        can_resubmit: bool,
    ) -> Vec<u64> {
        let mut refused_indices = Vec::new();
        for (&index, state) in indices.iter().zip(states) {
            if state.get_outcome().is_some() {
                continue;
            }
            let mut tally = self.lock_tally();
            match state {
                PaymentState::Refused(reason) if reason.is_transient() && can_resubmit => {
                    tally.counts.resubmissions += 1;
                    refused_indices.push(index);
                    continue;
                }
                PaymentState::Refused(_) => tally.counts.refused += 1,
                _ => tally.counts.missing_verdicts += 1,
            }
            let latency = self.start.elapsed().saturating_sub(self.schedule.get_due_time(index));
            tally.record_abandonment(latency, state.get_position().is_some());
        }
        refused_indices
    }
}

impl MemberQueue {
    /// Removes the payments of the next request from the backlog, if the bounds allow one.
    fn take_request(
        &mut self,
        total_in_flight_count: usize,
        gateway_count: usize,
    ) -> Option<Vec<u64>> {
        let payment_count = self.backlog.len().min(MAX_REQUEST_PAYMENT_COUNT);
        // A member with nothing in flight always sends, so that the busy ones cannot starve it.
        let has_capacity = self.in_flight_request_count == 0
            || (self.in_flight_request_count < gateway_count * MAX_MEMBER_REQUEST_COUNT
                && self.in_flight_payment_count + payment_count
                    <= gateway_count * MAX_MEMBER_PAYMENT_COUNT
                && total_in_flight_count + payment_count <= MAX_TOTAL_PAYMENT_COUNT);
        (payment_count > 0 && has_capacity).then(|| {
            self.in_flight_payment_count += payment_count;
            self.in_flight_request_count += 1;
            self.backlog.drain(..payment_count).collect()
        })
    }
}
