//! Open-loop submission of payments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use curlew_client::ClientError;
use curlew_client::api::{PaymentRecord, PaymentState, PaymentStatus, PaymentUpdate, Wait};
use curlew_devnet::schedule::Schedule;
use curlew_history::Event;
use curlew_rules::StatementRecord;
use futures::TryStreamExt;

use super::{Progress, Recorder, VERDICT_TIMEOUT, is_finished, lock};

/// Longer than any fault, so that the client library resubmits until the gateway answers.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(3600);

/// How often the payments that are due are sent.
const TICK_INTERVAL: Duration = Duration::from_millis(4);

const MAX_REQUEST_PAYMENT_COUNT: usize = 1000;

impl Recorder {
    pub(super) async fn apply_load(self: Arc<Self>, rate: f64) {
        let schedule = Schedule::at_constant_rate(rate);
        let (start, start_ms) = (Instant::now(), self.now_ms());
        let mut released_count = 0;
        loop {
            tokio::time::sleep(TICK_INTERVAL).await;
            let due_count = schedule.count_due_before(start.elapsed());
            let get_due_ms = |index| start_ms + schedule.get_due_time(index).as_millis() as u64;
            if !self.is_paused.load(Ordering::Relaxed) {
                self.release_payments((released_count..due_count).map(get_due_ms));
            }
            released_count = due_count;
        }
    }

    /// Skips the payments that become due from now on, and waits for the outstanding ones.
    pub async fn pause_load(&self) -> anyhow::Result<()> {
        self.is_paused.store(true, Ordering::Relaxed);
        // A tick may be releasing payments.
        tokio::time::sleep(10 * TICK_INTERVAL).await;
        let count = self.wait_for_payments(0..self.count_payments(), is_finished).await;
        ensure!(count == 0, "{count} payments wait for {VERDICT_TIMEOUT:?}");
        Ok(())
    }

    /// Ends [`Self::pause_load`].
    pub fn resume_load(&self) {
        self.is_paused.store(false, Ordering::Relaxed);
    }

    /// Submits `payments` through the client at `client_index`, in addition to the load. Returns
    /// their last position once all have verdicts.
    pub async fn submit_records(
        &self,
        client_index: usize,
        payments: Vec<PaymentRecord>,
    ) -> anyhow::Result<u64> {
        let states = std::sync::Mutex::new(vec![PaymentState::Pending; payments.len()]);
        let handle_state = |index: usize, state| lock(&states)[index] = state;
        self.record_submission(client_index, payments.into(), VERDICT_TIMEOUT, handle_state)
            .await?;
        let positions: Option<Vec<_>> = lock(&states).iter().map(|it| it.get_position()).collect();
        positions.and_then(|all| all.into_iter().max()).context("a payment is refused")
    }

    /// Submits `statements` through the client at `client_index`, and expects their acceptance.
    pub async fn submit_statements(
        &self,
        client_index: usize,
        statements: Vec<StatementRecord>,
    ) -> anyhow::Result<()> {
        let (client, start_ms) = (&self.clients[client_index], self.now_ms());
        let results = client.submit_statements(&statements, VERDICT_TIMEOUT).await?;
        for (record, result) in statements.into_iter().map(Box::new).zip(results) {
            let (revision, status) = (result.revision, result.status);
            self.add_record(start_ms, Event::Statement { record, revision, status });
            ensure!(status == PaymentStatus::Accepted, "a statement is {status:?}");
        }
        Ok(())
    }

    /// Submits `count` payments now, in addition to the load, and returns their indices.
    pub fn submit_burst(self: &Arc<Self>, count: usize) -> Range<usize> {
        self.release_payments(std::iter::repeat_n(self.now_ms(), count))
    }

    fn release_payments(self: &Arc<Self>, due_times_ms: impl Iterator<Item = u64>) -> Range<usize> {
        let mut payments = lock(&self.payments);
        let first_index = payments.len();
        let mut indices_by_client = BTreeMap::<usize, Vec<usize>>::new();
        for (index, due_ms) in (first_index..).zip(due_times_ms) {
            let (client_index, state) = (self.select_sender(index), PaymentState::Pending);
            payments.push(Progress { client_index, due_ms, state, finished_ms: None });
            indices_by_client.entry(client_index).or_default().push(index);
        }
        for indices in indices_by_client.values() {
            for indices in indices.chunks(MAX_REQUEST_PAYMENT_COUNT) {
                tokio::spawn(self.clone().track_submission(indices.to_vec()));
            }
        }
        first_index..payments.len()
    }

    async fn track_submission(self: Arc<Self>, indices: Vec<usize>) {
        let update_progress = |index: usize, state: PaymentState| {
            let payment = &mut lock(&self.payments)[index];
            payment.state = state;
            payment.finished_ms = state.satisfies(Wait::Verdict).then(|| self.now_ms());
        };
        let result = self.submit_payments(&indices, SUBMISSION_TIMEOUT, update_progress).await;
        if let Err(error) = result {
            self.add_failure(format!("submission of payment {}: {error}", indices[0]));
        }
    }

    /// Submits the payments at `indices`, which have one sender, until each has its verdict or is
    /// refused. Passes each new state to `handle_state` with the payment's index.
    pub(super) async fn submit_payments(
        &self,
        indices: &[usize],
        timeout: Duration,
        handle_state: impl Fn(usize, PaymentState),
    ) -> Result<(), ClientError> {
        let payments = indices.iter().map(|&index| self.generate_payment(index)).collect();
        let handle_state = |offset: usize, state| handle_state(indices[offset], state);
        self.record_submission(self.select_sender(indices[0]), payments, timeout, handle_state)
            .await
    }

    async fn record_submission(
        &self,
        client_index: usize,
        payments: Arc<[PaymentRecord]>,
        timeout: Duration,
        handle_state: impl Fn(usize, PaymentState),
    ) -> Result<(), ClientError> {
        let (client, start_ms) = (&self.clients[client_index], self.now_ms());
        let record_indices: Vec<_> = (payments.iter())
            .map(|payment| self.open_record(start_ms, Event::Submission(Box::new(payment.clone()))))
            .collect();
        let mut updates = client.stream_submission(payments.clone(), Wait::Verdict, timeout);
        while let Some(batch) = updates.try_next().await? {
            for PaymentUpdate { index, state, problem, .. } in batch {
                if let Some(problem) = problem {
                    return Err(ClientError::Rejected { problem, retry_after: None });
                }
                self.record_state(start_ms, &payments[index], Some(state));
                if state.satisfies(Wait::Verdict) {
                    self.close_record(record_indices[index]);
                }
                handle_state(index, state);
            }
        }
        Ok(())
    }

    pub(super) fn record_state(
        &self,
        start_ms: u64,
        payment: &PaymentRecord,
        state: Option<PaymentState>,
    ) {
        let (member, payment_id) = (payment.member.clone(), payment.payment_id.clone());
        self.add_record(start_ms, Event::State { member, payment_id, state });
    }
}
