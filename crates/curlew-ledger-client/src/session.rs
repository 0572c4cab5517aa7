//! A connection to the ledger for a process that is not a node, or not yet one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
use curlew_crypto::Keystore;
use curlew_follower::recency::{ReadBarrier, Recency};
use curlew_follower::{FIRST_HEIGHT, FollowedBlock, Follower, LoadedPolicy};
use curlew_indexer::index::BatchRecord;
use curlew_messages::block::{CertifiedBlock, CertifiedEvent, Header};
use curlew_messages::certificate::{ReauditCertificate, VoteRequest};
use curlew_messages::evidence::Evidence;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reaudit::Recorded;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::PublicTerms;
use curlew_transport::{Config, Endpoint, Event, Events};
use futures::future::{Either, select};
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{LedgerClient, NodeSelection, list_ledger_peers};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How long [`wait_for_response`] waits for any ledger node.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// Awaits a `request` to the ledger nodes, with a timeout.
pub async fn wait_for_response<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    let response = tokio::time::timeout(RESPONSE_TIMEOUT, request).await;
    response.ok().with_context(|| format!("no ledger node answered in {RESPONSE_TIMEOUT:?}"))
}

/// The client of a session, and what its replies are verified against.
pub struct QueryContext {
    /// The client.
    pub client: Arc<LedgerClient>,
    /// The network at the latest roster.
    pub network: Arc<Network>,
    /// The verified beacon key.
    pub beacon_key: BeaconKeyCertificate,
    /// The verifier of `beacon_key`.
    pub verifier: BeaconVerifier,
}

/// Follows the latest blocks, submits entries and asks ledger nodes. Its methods wait until a ledger
/// node answers, so callers set a timeout.
pub struct LedgerSession {
    follower: Follower,
    barrier: ReadBarrier,
    /// The query of `barrier` that a synchronization waits for.
    query_id: u64,
    start_time: Instant,
    outbox: Outbox,
    endpoint: Endpoint<NodeId>,
    events: Events<NodeId>,
    latest_block: Option<Arc<CertifiedBlock>>,
    client: Arc<LedgerClient>,
    /// Publishes the follower's roster to `client`.
    network_sender: watch::Sender<Arc<Network>>,
}

impl LedgerSession {
    /// Starts to dial the ledger nodes of `network` with the key of `keystore`.
    pub async fn connect(
        network: Arc<Network>,
        keystore: Arc<dyn Keystore>,
        instance: u8,
    ) -> anyhow::Result<Self> {
        let config = Config {
            keystore,
            instance,
            network_id: network.id(),
            listen_address: None,
            peers: list_ledger_peers(&network),
        };
        let (endpoint, events) = (Endpoint::start(config, &mut Registry::default()).await)
            .context("cannot start the transport")?;
        endpoint.deduplicate_requests(crate::get_reply_prefix);
        let (network_sender, networks) = watch::channel(network.clone());
        let client = Arc::new(LedgerClient::new(endpoint.clone(), networks, NodeSelection::Sticky));
        let mut follower = Follower::new(network, 0, FIRST_HEIGHT);
        follower.set_skip_limit(u64::MAX);
        let mut barrier = ReadBarrier::default();
        Ok(Self {
            follower,
            query_id: barrier.request_query(),
            barrier,
            start_time: Instant::now(),
            outbox: Outbox::default(),
            endpoint,
            events,
            latest_block: None,
            client,
            network_sender,
        })
    }

    /// The latest roster that the session knows.
    pub fn network(&self) -> &Arc<Network> {
        self.follower.network()
    }

    /// Follows the ledger until a quorum of its nodes confirms that the session has every block that was
    /// final at its start or at the last [`Self::discard_recency`]. Returns the session's height.
    pub async fn synchronize(&mut self) -> u64 {
        while !self.follower.is_at_latest_block() || !self.barrier.is_completed(self.query_id) {
            self.poll().await;
        }
        self.header().height
    }

    /// Like [`Self::synchronize`], but returns at most `timeout` after the session has a block. Without
    /// [`Self::check_recency`], the session then shows only what is final.
    pub async fn try_synchronize(&mut self, timeout: Duration) {
        while self.latest_block.is_none() {
            self.poll().await;
        }
        let _ = tokio::time::timeout(timeout, self.synchronize()).await;
    }

    /// Makes the next synchronization cover every block that is final now.
    pub fn discard_recency(&mut self) {
        self.query_id = self.barrier.request_query();
        self.advance_barrier();
    }

    /// Returns the proof that the last synchronization has completed.
    pub fn check_recency(&self) -> anyhow::Result<Recency> {
        self.barrier.recency().filter(|it| it.covers_query(self.query_id)).with_context(|| {
            let (height, network) = (self.get_height(), self.network());
            format!(
                "{} ledger nodes confirm that block {height} is the latest, expected {}: the ledger \
                 is stalled, or its other nodes are unreachable",
                self.barrier.count_confirmations(height, network),
                network.voting_quorum()
            )
        })
    }

    fn get_height(&self) -> u64 {
        self.latest_block.as_ref().map_or(0, |block| block.result.header.height)
    }

    fn advance_barrier(&mut self) {
        let (now_ms, height) = (self.now_ms(), self.get_height());
        self.barrier.advance(now_ms, height, &mut self.follower, &mut self.outbox);
    }

    /// The header of the latest block received.
    ///
    /// # Panics
    /// Before [`Self::synchronize`] has returned.
    pub fn header(&self) -> &Header {
        &self.latest_block.as_ref().expect("the session is synchronized").result.header
    }

    /// The verified beacon key.
    ///
    /// # Panics
    /// Before [`Self::synchronize`] has returned.
    pub fn beacon_key(&self) -> &BeaconKeyCertificate {
        self.follower.beacon_key().expect("the session is synchronized").0
    }

    /// The policy in force.
    pub fn policy(&self) -> Option<&LoadedPolicy> {
        self.follower.policy()
    }

    /// The monotonic time since the session started.
    pub fn now_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    /// Queues an encoded `entry` for one ledger node.
    pub fn submit_entry(&mut self, entry: &[u8]) {
        self.follower.submit_entry(self.now_ms(), entry, &mut self.outbox);
    }

    /// Queues an encoded `entry` for f + 1 ledger nodes.
    pub fn resubmit_entry(&mut self, entry: &[u8]) {
        self.follower.resubmit_entry(self.now_ms(), entry, &mut self.outbox);
    }

    /// Follows the ledger for about `duration`.
    pub async fn follow_ledger(&mut self, duration: Duration) {
        let end_ms = self.now_ms() + duration.as_millis() as u64;
        while self.now_ms() < end_ms {
            self.poll().await;
        }
    }

    /// Returns the status on which f + 1 ledger nodes agree. It covers every block that is final now.
    pub async fn get_status(&mut self) -> Status {
        self.discard_recency();
        let height = self.synchronize().await;
        *self
            .retry_query(|context| async move { context.client.fetch_status(height).await })
            .await
            .1
    }

    /// Returns the auditors that are suspended or [silent](LedgerClient::fetch_silent_auditors), in
    /// ascending order.
    pub async fn list_unavailable_auditors(&mut self) -> Vec<AuditorId> {
        let silent = self.run_query(|it| async move { it.client.fetch_silent_auditors().await });
        let mut auditors = silent.await.unwrap_or_default();
        auditors.extend(&self.header().suspended);
        auditors.into_iter().collect()
    }

    /// Whether the session has a connection to the ledger node `node`.
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.endpoint.is_connected(node)
    }

    /// Returns the next verified blocks with maintenance events after `after_height`, none left out. The
    /// result is empty only if no such block precedes the session's latest one.
    pub async fn get_maintenance_blocks(&mut self, after_height: u64) -> Vec<CertifiedBlock> {
        self.synchronize().await;
        self.get_known_maintenance_blocks(after_height).await
    }

    /// Like [`Self::get_maintenance_blocks`], without a proof that the session's latest block is recent.
    pub async fn get_known_maintenance_blocks(&mut self, after_height: u64) -> Vec<CertifiedBlock> {
        if self
            .latest_block
            .as_ref()
            .is_none_or(|it| it.result.get_maintenance_height() <= after_height)
        {
            return Vec::new();
        }
        self.retry_query(|context| async move {
            context.client.fetch_maintenance_blocks(&context.verifier, after_height).await
        })
        .await
    }

    /// Returns the verified terms of `position` in `batch`.
    pub async fn get_terms(&mut self, batch: &BatchRecord, position: u64) -> PublicTerms {
        let index = (position - batch.first_position) as usize;
        self.retry_query(|context| async move {
            let verify = |evidence: Evidence| {
                let inclusion = evidence.inclusion?;
                inclusion.verify(&context.network, &context.verifier, position).ok()?;
                Some(inclusion.terms)
            };
            context
                .client
                .fetch_evidence(batch.first_position, index, &batch.heights[..1], verify)
                .await
        })
        .await
    }

    /// Returns the verified certificate of `position`, if `recording` has its re-audit verdict.
    pub async fn get_reaudit_certificate(
        &mut self,
        recording: &CertifiedEvent,
        position: u64,
    ) -> Option<ReauditCertificate> {
        VoteRequest::new(0, Recorded::from_event(&recording.event)?, position)?;
        let certificate = self.retry_query(|context| async move {
            let assemble = |votes| {
                ReauditCertificate::assemble(
                    &context.network,
                    &context.beacon_key,
                    recording,
                    votes,
                    position,
                )
            };
            context.client.fetch_reaudit_votes(recording, position, assemble).await
        });
        Some(certificate.await)
    }

    /// Repeats `query` until it succeeds, and follows the ledger meanwhile.
    ///
    /// # Panics
    /// Before [`Self::synchronize`] has returned.
    pub async fn retry_query<T, F: Future<Output = Option<T>>>(
        &mut self,
        query: impl Fn(QueryContext) -> F,
    ) -> T {
        loop {
            if let Some(reply) = self.run_query(&query).await {
                return reply;
            }
            self.follow_ledger(TICK_INTERVAL).await;
        }
    }

    /// Awaits `query`, and follows the ledger and routes replies meanwhile.
    ///
    /// # Panics
    /// Before [`Self::synchronize`] has returned.
    pub async fn run_query<F: Future>(
        &mut self,
        query: impl FnOnce(QueryContext) -> F,
    ) -> F::Output {
        let (beacon_key, verifier) =
            self.follower.beacon_key().expect("the session is synchronized");
        let mut attempt = std::pin::pin!(query(QueryContext {
            client: self.client.clone(),
            network: self.network().clone(),
            beacon_key: beacon_key.clone(),
            verifier: verifier.clone(),
        }));
        loop {
            if let Some(output) = self.poll_until(attempt.as_mut()).await {
                return output;
            }
        }
    }

    /// The client, whose replies are routed only while the session is polled.
    pub fn client(&self) -> &Arc<LedgerClient> {
        &self.client
    }

    /// Sends the queued frames, and handles one event or tick.
    pub async fn poll(&mut self) {
        self.poll_until(std::future::pending::<()>()).await;
    }

    /// Like [`Self::poll`], and returns the output of `task` if that precedes the event.
    async fn poll_until<F: Future + Unpin>(&mut self, task: F) -> Option<F::Output> {
        for (recipient, frame) in self.outbox.take() {
            let sending = self.endpoint.send_with_backpressure(recipient, frame);
            let _ = tokio::time::timeout(10 * TICK_INTERVAL, sending).await;
        }
        let receipt = tokio::time::timeout(TICK_INTERVAL, self.events.recv());
        let event = match select(task, std::pin::pin!(receipt)).await {
            Either::Left((output, _)) => return Some(output),
            Either::Right((event, _)) => event.ok().flatten(),
        };
        let (now_ms, roster) = (self.now_ms(), self.network().roster_id());
        let Self { follower, barrier, outbox, client, .. } = self;
        match event {
            Some(Event::Connected(NodeId::Ledger(firm))) => {
                barrier.handle_connection(firm, outbox);
                follower.handle_connection(firm, true, outbox)
            }
            Some(Event::Disconnected(NodeId::Ledger(firm))) => {
                follower.handle_connection(firm, false, outbox)
            }
            Some(Event::Message(sender @ NodeId::Ledger(firm), frame)) => {
                if let Ok(message) = codec::decode(&frame) {
                    client.handle_message(sender, &message, &frame);
                    if let Message::Height { request_id, height } = message {
                        barrier.handle_reply(firm, request_id, height);
                    }
                    follower.handle_message(now_ms, firm, message, outbox);
                }
            }
            _ => {}
        }
        follower.handle_timeout(now_ms, outbox);
        let latest = std::iter::from_fn(|| follower.poll_block()).last();
        follower.set_skip_limit(u64::MAX);
        if let Some(FollowedBlock { block, .. }) = latest {
            self.latest_block = Some(block);
        }
        self.advance_barrier();
        if self.network().roster_id() != roster {
            let _ = self.endpoint.set_peers(list_ledger_peers(self.network()));
            self.network_sender.send_replace(self.network().clone());
        }
        None
    }
}
