//! Lookups, listings and certificates. During the load a failed read is expected and is skipped;
//! in the final pass it is a failure.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use curlew_client::api::{ProblemKind, VerdictPage, VerdictQuery, VerdictStreamQuery};
use curlew_client::{Client, ClientError};
use curlew_history::Event;
use curlew_messages::certificate::{Claims, TransactionCertificate};
use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Progress, Recorder, VERDICT_TIMEOUT, lock};

const LISTING_INTERVAL: Duration = Duration::from_millis(200);
const PAGE_LIMIT: usize = 10_000;
/// The limit of a page that is read again for its pending verdicts.
const REPEATED_PAGE_LIMIT: usize = 100;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The most payments that the final pass looks up, and submits again and gets certificates of.
const MAX_LOOKUP_COUNT: usize = 10_000;
const MAX_RESUBMISSION_COUNT: usize = 100;
const CONCURRENT_READ_COUNT: usize = 32;

const LOOKUP_ARRAY_LENGTH: usize = 1024;

impl Recorder {
    /// Returns the first, middle and last of the honest clients.
    pub(super) fn list_readers(&self) -> Vec<&Client> {
        let honest: Vec<_> = self.clients.iter().filter(|client| self.is_honest(client)).collect();
        let mut indices = vec![0, honest.len() / 2, honest.len() - 1];
        indices.dedup();
        indices.into_iter().map(|index| honest[index]).collect()
    }

    /// Reads each new page, and again the page at the lowest position that was pending.
    pub(super) async fn follow_listing(self: Arc<Self>, client: Client) {
        let (mut next, mut first_undecided) = (self.first_position, self.first_position);
        loop {
            sleep(LISTING_INTERVAL).await;
            if first_undecided < next
                && let Ok(page) =
                    self.read_page(&client, first_undecided, REPEATED_PAGE_LIMIT).await
            {
                first_undecided = find_first_undecided(&page);
            }
            if let Ok(page) = self.read_page(&client, next, PAGE_LIMIT).await {
                if first_undecided >= next {
                    first_undecided = find_first_undecided(&page);
                }
                next = page.next;
            }
        }
    }

    pub(super) async fn follow_stream(self: Arc<Self>, client: Client) {
        let gateway = client.get_member();
        let query = VerdictStreamQuery { from: self.first_position, member: None };
        let (mut batches, start_ms) = (client.stream_verdicts(query), self.now_ms());
        let mut cursor = self.first_position;
        while let Some(batch) = batches.next().await {
            let events = match batch {
                Ok(events) => events,
                Err(error) => return self.add_failure(format!("stream of {gateway}: {error}")),
            };
            let positions = cursor..events.last().map_or(cursor, |event| event.cursor);
            for transaction in events.into_iter().filter_map(|event| event.transaction) {
                // A pending line may have been written long before it arrives.
                let start_ms = if transaction.is_pending() { start_ms } else { self.now_ms() };
                self.add_record(
                    start_ms,
                    Event::Transaction { gateway: gateway.into(), transaction },
                );
            }
            if positions.end != cursor {
                cursor = positions.end;
                let event = Event::StreamProgress { gateway: gateway.into(), positions };
                self.add_record(self.now_ms(), event);
            }
        }
    }

    /// Looks up random payments, and gets their certificates from random gateways.
    pub(super) async fn sample_payments(self: Arc<Self>, seed: u64) {
        let (mut rng, mut reads) = (StdRng::seed_from_u64(seed), JoinSet::new());
        loop {
            sleep(SAMPLE_INTERVAL).await;
            // The fourth power favours recent payments, whose states still change.
            let payment_count = self.count_payments();
            let age = (payment_count as f64 * rng.random::<f64>().powi(4)) as usize;
            let Some(index) = payment_count.checked_sub(age + 1) else { continue };
            let (recorder, client_index) = (self.clone(), rng.random_range(..self.clients.len()));
            reads.spawn(async move {
                if let Ok(Some(position)) = recorder.look_up_payment(index).await {
                    let client = &recorder.clients[client_index];
                    drop(recorder.fetch_certificate(client, position).await);
                }
            });
            while reads.try_join_next().is_some() {}
        }
    }

    /// Records the certificate that `client` serves for `position`, and returns its claims. The
    /// history checker verifies it.
    pub async fn fetch_certificate(
        &self,
        client: &Client,
        position: u64,
    ) -> anyhow::Result<Claims> {
        let (start_ms, gateway) = (self.now_ms(), client.get_member().to_owned());
        let certificate: TransactionCertificate = (client.get_certificate(position).await)
            .with_context(|| format!("{gateway} serves no certificate for position {position}"))?;
        let claims = certificate.claims().clone();
        self.add_record(start_ms, Event::Certificate { gateway, position, certificate });
        Ok(claims)
    }

    /// Reads the whole listing from each reader, looks payments up, submits some again, and gets
    /// certificates from the sender and from a reader. With `only_client_index`, that client is the
    /// only reader and sender.
    pub async fn read_back(self: &Arc<Self>, only_client_index: Option<usize>) {
        let readers =
            only_client_index.map_or(self.list_readers(), |index| vec![&self.clients[index]]);
        // The load may continue, and a reader owes a certificate only for a verdict that it has
        // listed. One snapshot therefore decides what is listed and what is sampled.
        let mut payments: Vec<_> = lock(&self.payments).iter().copied().enumerate().collect();
        payments.retain(|(_, payment)| self.is_honest(&self.clients[payment.client_index]));
        let last_position = payments.iter().filter_map(|(_, p)| p.state.get_position()).max();
        payments.retain(|(_, p)| only_client_index.is_none_or(|index| p.client_index == index));
        let listings = JoinSet::from_iter(readers.iter().map(|&client| {
            let (recorder, client) = (self.clone(), client.clone());
            async move { recorder.read_whole_listing(&client, last_position).await }
        }));
        let mut results = listings.join_all().await;
        let sample_payments = |max_count: usize| {
            stream::iter(
                payments.iter().copied().step_by(payments.len().div_ceil(max_count).max(1)),
            )
        };
        let lookups = sample_payments(MAX_LOOKUP_COUNT).map(async |(index, _)| {
            self.look_up_payment(index).await.map(drop).context(format!("lookup {index}"))
        });
        results.extend(lookups.buffer_unordered(CONCURRENT_READ_COUNT).collect::<Vec<_>>().await);
        // A gateway that fails these reads would make each resubmission wait for its timeout.
        if results.iter().all(Result::is_ok) {
            let repetitions = sample_payments(MAX_RESUBMISSION_COUNT).map(|(index, payment)| {
                self.repeat_payment(index, payment, readers[index % readers.len()])
            });
            results = repetitions.buffer_unordered(CONCURRENT_READ_COUNT).collect().await;
        }
        for error in results.into_iter().filter_map(Result::err) {
            self.add_failure(format!("{error:#}"));
        }
    }

    /// Records the state of every payment. The senders answer concurrently.
    pub async fn look_up_all_payments(self: &Arc<Self>) -> anyhow::Result<()> {
        let mut indices_by_client = vec![Vec::new(); self.clients.len()];
        for (index, payment) in lock(&self.payments).iter().enumerate() {
            indices_by_client[payment.client_index].push(index);
        }
        let mut lookups = JoinSet::new();
        for (client, indices) in self.clients.iter().cloned().zip(indices_by_client) {
            let recorder = self.clone();
            lookups.spawn(async move {
                for indices in indices.chunks(LOOKUP_ARRAY_LENGTH) {
                    (recorder.look_up_array(&client, indices).await)
                        .with_context(|| format!("lookups at {}", client.get_member()))?;
                }
                Ok(())
            });
        }
        lookups.join_all().await.into_iter().collect()
    }

    async fn look_up_array(&self, client: &Client, indices: &[usize]) -> anyhow::Result<()> {
        let payments = Vec::from_iter(indices.iter().map(|&index| self.generate_payment(index)));
        let payment_ids = Vec::from_iter(payments.iter().map(|it| it.payment_id.as_str()));
        let start_ms = self.now_ms();
        for (payment, result) in payments.iter().zip(client.get_payments(&payment_ids).await?) {
            let state = match result {
                Ok(lookup) => Some(lookup.result.state),
                Err(problem) if problem.kind == ProblemKind::NotFound => None,
                Err(problem) => bail!("{}: {problem:?}", payment.payment_id),
            };
            self.record_state(start_ms, payment, state);
        }
        Ok(())
    }

    async fn repeat_payment(
        &self,
        index: usize,
        payment: Progress,
        reader: &Client,
    ) -> anyhow::Result<()> {
        let Some(position) = payment.state.get_outcome().and(payment.state.get_position()) else {
            return Ok(());
        };
        (self.submit_payments(&[index], VERDICT_TIMEOUT, |_, _| {}).await)
            .with_context(|| format!("second submission of payment {index}"))?;
        self.fetch_certificate(&self.clients[payment.client_index], position).await?;
        self.fetch_certificate(reader, position).await.map(drop)
    }

    /// Reads the listing until it has a verdict for every position up to `last_position`.
    async fn read_whole_listing(
        &self,
        client: &Client,
        last_position: Option<u64>,
    ) -> anyhow::Result<()> {
        let (deadline, mut from) = (Instant::now() + VERDICT_TIMEOUT, self.first_position);
        while last_position.is_some_and(|position| from <= position) {
            let page = self.read_page(client, from, PAGE_LIMIT).await;
            match page.as_ref().map(find_first_undecided) {
                Ok(position) if position > from => from = position,
                result => {
                    ensure!(
                        Instant::now() < deadline,
                        "{} lists no verdict from position {from} after {VERDICT_TIMEOUT:?}: \
                         {result:?}",
                        client.get_member()
                    );
                    sleep(LISTING_INTERVAL).await;
                }
            }
        }
        Ok(())
    }

    /// Records the state of the payment at `index`, and returns its position if it has a verdict.
    async fn look_up_payment(&self, index: usize) -> Result<Option<u64>, ClientError> {
        let (payment, start_ms) = (self.generate_payment(index), self.now_ms());
        let client = &self.clients[self.select_sender(index)];
        let state = client.get_payment(&payment.payment_id).await?;
        self.record_state(start_ms, &payment, state);
        Ok(state.and_then(|state| state.get_outcome().and(state.get_position())))
    }

    /// Records and returns up to `limit` transactions of the listing at `client`.
    pub async fn read_page(
        &self,
        client: &Client,
        from: u64,
        limit: usize,
    ) -> Result<VerdictPage, ClientError> {
        let (start_ms, gateway) = (self.now_ms(), client.get_member().to_owned());
        let query = VerdictQuery { from, limit: Some(limit), ..VerdictQuery::default() };
        let page = client.list_verdicts(&query).await?;
        self.add_record(start_ms, Event::Listing { gateway, from, page: page.clone() });
        Ok(page)
    }
}

fn find_first_undecided(page: &VerdictPage) -> u64 {
    let pending = page.transactions.iter().find(|transaction| transaction.is_pending());
    pending.map_or(page.next, |transaction| transaction.position)
}
