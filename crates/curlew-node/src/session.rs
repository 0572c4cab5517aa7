//! A connection to the ledger for a process that is not a node, or not yet one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::Keystore;
use curlew_follower::{FIRST_HEIGHT, FollowedBlock, Follower, LoadedPolicy};
use curlew_indexer::index::BatchRecord;
use curlew_messages::block::{CertifiedBlock, CertifiedEvent, Header, SignedResult};
use curlew_messages::certificate::Certificate;
use curlew_messages::evidence::Evidence;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reaudit::{
    ReauditCertificate, Recorded, SignedVerdicts, VoteRequest,
};
use curlew_messages::message::{EvidenceRequest, Message, Outbox};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::PublicTerms;
use curlew_transport::{Config, Endpoint, Event, Events};
use prometheus_client::registry::Registry;

use crate::links::list_ledger_peers;
use crate::process::Clock;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a ledger node has to reply before the next one is asked.
const REQUEST_TIMEOUT_MS: u64 = 1000;
/// How long all ledger nodes together have.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// Awaits a `request` to the ledger nodes, with a timeout.
pub async fn wait_for_response<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    let response = tokio::time::timeout(RESPONSE_TIMEOUT, request).await;
    response.ok().with_context(|| format!("no ledger node answered in {RESPONSE_TIMEOUT:?}"))
}

/// What [`LedgerSession::poll`] received.
pub(crate) enum Received {
    Nothing,
    Status(Box<Status>),
    Blocks(Vec<SignedResult>),
    MaintenanceBlocks(Vec<SignedResult>),
    Evidence(Box<Evidence>),
    ReauditVotes(Vec<SignedVerdicts>),
}

/// Follows the latest blocks, submits entries and asks ledger nodes. Its methods wait until a ledger
/// node answers, so callers set a timeout.
pub struct LedgerSession {
    pub(crate) follower: Follower,
    pub(crate) clock: Clock,
    pub(crate) outbox: Outbox,
    endpoint: Endpoint<NodeId>,
    events: Events<NodeId>,
    latest_block: Option<Arc<CertifiedBlock>>,
    /// Selects the ledger node that is asked.
    request_index: usize,
}

impl LedgerSession {
    pub(crate) async fn connect(
        network: Arc<Network>,
        keystore: Arc<dyn Keystore>,
    ) -> anyhow::Result<Self> {
        let config = Config {
            keystore,
            instance: 0,
            network_id: network.id(),
            listen_address: None,
            peers: list_ledger_peers(&network),
        };
        let (endpoint, events) = (Endpoint::start(config, &mut Registry::default()).await)
            .context("cannot start the transport")?;
        let mut follower = Follower::new(network, 0, FIRST_HEIGHT);
        follower.set_skip_limit(u64::MAX);
        Ok(Self {
            follower,
            clock: Clock::start(),
            outbox: Outbox::default(),
            endpoint,
            events,
            latest_block: None,
            request_index: 0,
        })
    }

    /// The latest roster that the session knows.
    pub fn network(&self) -> &Arc<Network> {
        self.follower.network()
    }

    /// Follows the ledger to its latest block, and returns that height.
    pub async fn synchronize(&mut self) -> u64 {
        while !self.follower.is_at_latest_block() {
            self.poll().await;
        }
        self.header().height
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
    pub(crate) fn beacon_key(&self) -> &BeaconKeyCertificate {
        self.follower.beacon_key().expect("the session is synchronized").0
    }

    /// The policy in force.
    pub fn policy(&self) -> Option<&LoadedPolicy> {
        self.follower.policy()
    }

    /// Follows the ledger for about `duration`.
    pub async fn follow_ledger(&mut self, duration: Duration) {
        let end_ms = self.clock.now_ms() + duration.as_millis() as u64;
        while self.clock.now_ms() < end_ms {
            self.poll().await;
        }
    }

    /// Returns a ledger node's status, which is at least as recent as the session's latest block.
    pub async fn get_status(&mut self) -> Status {
        let height = self.synchronize().await;
        self.request(&Message::GetStatus, |_, reply| match reply {
            Received::Status(status) if status.height >= height => Some(*status),
            _ => None,
        })
        .await
    }

    /// Returns the next verified blocks with maintenance events after `after_height`, none left out. The
    /// result is empty only if no such block precedes the session's latest one.
    pub async fn get_maintenance_blocks(&mut self, after_height: u64) -> Vec<CertifiedBlock> {
        self.synchronize().await;
        if self
            .latest_block
            .as_ref()
            .is_none_or(|it| it.result.get_maintenance_height() <= after_height)
        {
            return Vec::new();
        }
        self.request(&Message::GetMaintenanceBlocks { after_height }, |follower, reply| {
            let Received::MaintenanceBlocks(results) = reply else { return None };
            let blocks =
                SignedResult::verify_chain(&results, follower.beacon_key()?.1, after_height);
            (!blocks.is_empty()).then_some(blocks)
        })
        .await
    }

    /// Calls `visit` with each block with maintenance events after `after_height`, up to the latest.
    pub(crate) async fn visit_maintenance_blocks(
        &mut self,
        mut after_height: u64,
        mut visit: impl FnMut(CertifiedBlock) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let end_height = self.header().height;
        while after_height < end_height {
            let blocks = wait_for_response(self.get_maintenance_blocks(after_height)).await?;
            after_height = blocks.last().map_or(end_height, |block| block.result.header.height);
            blocks.into_iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Returns 1 to `count` consecutive verified blocks, starting at `first_height`.
    pub(crate) async fn get_blocks(
        &mut self,
        first_height: u64,
        count: usize,
    ) -> Vec<CertifiedBlock> {
        self.request(&Message::GetBlocks { first_height, count }, |follower, reply| {
            let Received::Blocks(results) = reply else { return None };
            let (_, verifier) = follower.beacon_key()?;
            let verify = |(signed, height): (&SignedResult, u64)| {
                signed.verify(verifier).filter(|block| block.result.header.height == height)
            };
            let blocks: Vec<_> = results.iter().zip(first_height..).map_while(verify).collect();
            (!blocks.is_empty()).then_some(blocks)
        })
        .await
    }

    /// Returns the final certificate of `position` in `batch`, whose verdict is on the ledger.
    pub(crate) async fn get_certificate(
        &mut self,
        batch: &BatchRecord,
        position: u64,
    ) -> Certificate {
        let index = (position - batch.first_position) as usize;
        loop {
            let mut evidence = Evidence::default();
            for request in EvidenceRequest::split(batch.first_position, index, &batch.heights) {
                let accept = |_: &Follower, reply| match reply {
                    Received::Evidence(evidence) => Some(*evidence),
                    _ => None,
                };
                evidence.merge(self.request(&Message::GetEvidence(request), accept).await);
            }
            match evidence.assemble(self.network(), self.beacon_key(), position) {
                Some(certificate) if !certificate.claims.provisional => return certificate,
                _ => self.request_index += 1,
            }
        }
    }

    /// Returns the verified terms of `position` in `batch`.
    pub(crate) async fn get_terms(&mut self, batch: &BatchRecord, position: u64) -> PublicTerms {
        let index = (position - batch.first_position) as usize;
        let request =
            EvidenceRequest::split(batch.first_position, index, &batch.heights[..1]).next();
        let message = Message::GetEvidence(request.expect("a block has ordered the batch"));
        self.request(&message, |follower, reply| {
            let Received::Evidence(evidence) = reply else { return None };
            let inclusion = evidence.inclusion?;
            inclusion.verify(follower.network(), follower.beacon_key()?.1, position).ok()?;
            Some(inclusion.terms)
        })
        .await
    }

    /// Returns the verified certificate of `position`, if `recording` has its re-audit verdict.
    pub async fn get_reaudit_certificate(
        &mut self,
        recording: &CertifiedEvent,
        position: u64,
    ) -> Option<ReauditCertificate> {
        let request = VoteRequest::new(0, Recorded::from_event(&recording.event)?, position)?;
        let assemble = |follower: &Follower, reply| {
            let Received::ReauditVotes(votes) = reply else { return None };
            ReauditCertificate::assemble(
                follower.network(),
                follower.beacon_key()?.0,
                recording,
                votes,
                position,
            )
        };
        Some(self.request(&Message::GetReauditVotes(request), assemble).await)
    }

    async fn request<T>(
        &mut self,
        message: &Message<'_>,
        accept: impl Fn(&Follower, Received) -> Option<T>,
    ) -> T {
        loop {
            let ledgers = self.network().firms().map(NodeId::Ledger);
            let connected: Vec<_> =
                ledgers.filter(|&node| self.endpoint.is_connected(node)).collect();
            if let Some(&node) = connected.get(self.request_index % connected.len().max(1)) {
                self.outbox.send(node, message);
            }
            let deadline_ms = self.clock.now_ms() + REQUEST_TIMEOUT_MS;
            while self.clock.now_ms() < deadline_ms {
                let received = self.poll().await;
                if let Some(reply) = accept(&self.follower, received) {
                    return reply;
                }
            }
            self.request_index += 1;
        }
    }

    /// Sends the outbox, and handles one event or tick.
    pub(crate) async fn poll(&mut self) -> Received {
        for (recipient, frame) in self.outbox.take() {
            let sending = self.endpoint.send_with_backpressure(recipient, frame);
            let _ = tokio::time::timeout(10 * TICK_INTERVAL, sending).await;
        }
        let event = tokio::time::timeout(TICK_INTERVAL, self.events.recv()).await.ok().flatten();
        let (now_ms, roster) = (self.clock.now_ms(), self.network().roster_id());
        let Self { follower, outbox, .. } = self;
        match event {
            Some(Event::Connected(NodeId::Ledger(firm))) => {
                follower.handle_connection(firm, true, outbox)
            }
            Some(Event::Disconnected(NodeId::Ledger(firm))) => {
                follower.handle_connection(firm, false, outbox)
            }
            Some(Event::Message(NodeId::Ledger(firm), frame)) => match codec::decode(&frame) {
                Ok(Message::Status(status)) => return Received::Status(status),
                Ok(Message::Blocks(results)) => return Received::Blocks(results),
                Ok(Message::Evidence { evidence, .. }) => return Received::Evidence(evidence),
                Ok(Message::MaintenanceBlocks(results)) => {
                    return Received::MaintenanceBlocks(results);
                }
                Ok(Message::ReauditVotes { votes, .. }) => return Received::ReauditVotes(votes),
                Ok(message) => follower.handle_message(now_ms, firm, message, outbox),
                Err(_) => {}
            },
            _ => {}
        }
        follower.handle_timeout(now_ms, outbox);
        let latest = std::iter::from_fn(|| follower.poll_block()).last();
        follower.set_skip_limit(u64::MAX);
        if let Some(FollowedBlock { block, .. }) = latest {
            self.latest_block = Some(block);
        }
        if self.network().roster_id() != roster {
            let _ = self.endpoint.set_peers(list_ledger_peers(self.network()));
        }
        Received::Nothing
    }
}
