//! The task that owns the gateway's state machine. Other tasks reach it through [`DriverHandle`].

use std::pin::pin;
use std::sync::{Arc, LazyLock};

use curlew_gateway::{
    AdviceCommand, Gateway, GatewayError, IDLE_TICK_INTERVAL_MS, Job, JobOutput, ReadView,
};
use curlew_ledger_client::{LedgerClient, NodeSelection};
use curlew_messages::{Network, NodeId, codec};
use curlew_relay::Router;
use curlew_rules::Policy;
use curlew_transport::{Endpoint, Event, Events};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::recency::QUERY_INTERVAL_MS;
use super::requests::Clients;
use crate::behaviour::Hooks;
use crate::membership::RosterUpdater;
use crate::monitoring::{Monitor, NodeStatus, Sample};
use crate::process::Clock;

/// The most calls that wait for the driver; callers then wait too.
const CALL_QUEUE_CAPACITY: usize = 256;
/// The most transport events handled before the gateway sends what is due.
const MAX_EVENTS_PER_ROUND: usize = 64;
/// A job for at most this many payments takes about a millisecond and runs on the driver's task,
/// which saves two wake-ups.
const MAX_INLINE_PAYMENT_COUNT: usize = 32;
/// It exceeds the interval of counters on an idle ledger, so that their passive queries come first.
const IDLE_QUERY_INTERVAL_MS: u64 = IDLE_TICK_INTERVAL_MS + 100;
/// How often the state of departed clients is freed.
const CLEANUP_INTERVAL_MS: u64 = 1000;

/// The threads of jobs. No request can queue work ahead of a proof.
static PROOF_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(super::MAX_BLOCKING_THREAD_COUNT).thread_name("prover");
    builder.build().expect("a runtime without drivers needs no resource")
});

type Call = Box<dyn FnOnce(&mut Driver) -> Result<(), GatewayError> + Send>;

/// The version and content of the policy in force, or why the gateway admits no payment.
pub(super) type Readiness = Result<(u64, Arc<Policy>), &'static str>;

pub(super) struct Driver {
    pub(super) gateway: Gateway,
    pub(super) clock: Clock,
    pub(super) clients: Clients,
    pub(super) ledger: Arc<LedgerClient>,
    hooks: Hooks,
    pub(super) endpoint: Endpoint<NodeId>,
    router: Router,
    /// The links to the member's other gateway processes, if it has any.
    pub(super) replica_endpoint: Option<Endpoint<NodeId>>,
    /// Bounded by the requests in progress at the member's processes.
    advice_commands: mpsc::UnboundedSender<AdviceCommand>,
    /// Whether the advice log has recorded any loss that `restore-advices` must repair.
    pub(super) is_advice_log_verified: bool,
    /// When the read barrier gets a periodic query, unless a passive one starts first.
    query_due_ms: u64,
    roster: RosterUpdater,
    calls: mpsc::Receiver<Call>,
    readiness: watch::Sender<Readiness>,
    excess_delay_ms: watch::Sender<Option<u64>>,
    has_complete_index: watch::Sender<bool>,
    read_view: watch::Sender<ReadView>,
    changes: watch::Sender<u64>,
    change_time: watch::Sender<Instant>,
    jobs: JoinSet<JobOutput>,
}

#[derive(Clone)]
pub(super) struct DriverHandle {
    calls: mpsc::Sender<Call>,
    network: watch::Receiver<Arc<Network>>,
    pub(super) readiness: watch::Receiver<Readiness>,
    /// The result of [`Gateway::get_excess_delay_ms`].
    pub(super) excess_delay_ms: watch::Receiver<Option<u64>>,
    /// Turns true once, when the index has all that the ledger recorded before this process started.
    pub(super) has_complete_index: watch::Receiver<bool>,
    /// It notifies only of a new proof of recency, and that changes after the index, the roster and the readiness do.
    pub(super) read_view: watch::Receiver<ReadView>,
    /// Changes after the index does.
    pub(super) changes: watch::Receiver<u64>,
    /// When `changes` last changed.
    pub(super) change_time: watch::Receiver<Instant>,
}

impl DriverHandle {
    /// Returns the network at the latest roster that the gateway knows of.
    pub(super) fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    /// Returns the limits on an answer from a later read of the index.
    pub(super) fn get_read_view(&self) -> ReadView {
        *self.read_view.borrow()
    }

    /// Runs `function` on the driver's task. Returns `None` if the gateway is stopping.
    pub(super) async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> Result<T, GatewayError> + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let call =
            move |driver: &mut Driver| function(driver).map(|value| drop(sender.send(value)));
        self.send_call(Box::new(call)).await;
        receiver.await.ok()
    }

    /// Queues `call`, or drops it if the gateway is stopping.
    pub(super) async fn send_call(&self, call: Call) {
        let _ = self.calls.send(call).await;
    }
}

impl Driver {
    pub(super) fn new(
        hooks: Hooks,
        gateway: Gateway,
        endpoint: Endpoint<NodeId>,
        router: Router,
        replica_endpoint: Option<Endpoint<NodeId>>,
        advice_commands: mpsc::UnboundedSender<AdviceCommand>,
        roster: RosterUpdater,
    ) -> (Self, DriverHandle) {
        let (call_sender, calls) = mpsc::channel(CALL_QUEUE_CAPACITY);
        let ledger =
            LedgerClient::new(endpoint.clone(), roster.subscribe(), NodeSelection::RoundRobin);
        let driver = Self {
            roster,
            gateway,
            clock: Clock::start_aligned(IDLE_TICK_INTERVAL_MS),
            clients: Clients::default(),
            ledger: Arc::new(ledger),
            hooks,
            endpoint,
            router,
            replica_endpoint,
            advice_commands,
            is_advice_log_verified: false,
            query_due_ms: 0,
            calls,
            readiness: watch::Sender::new(Err("the gateway is starting")),
            excess_delay_ms: watch::Sender::default(),
            has_complete_index: watch::Sender::new(false),
            read_view: watch::Sender::default(),
            changes: watch::Sender::new(0),
            change_time: watch::Sender::new(Instant::now()),
            jobs: JoinSet::new(),
        };
        let handle = DriverHandle {
            calls: call_sender,
            network: driver.roster.subscribe(),
            readiness: driver.readiness.subscribe(),
            excess_delay_ms: driver.excess_delay_ms.subscribe(),
            has_complete_index: driver.has_complete_index.subscribe(),
            read_view: driver.read_view.subscribe(),
            changes: driver.changes.subscribe(),
            change_time: driver.change_time.subscribe(),
        };
        (driver, handle)
    }

    pub(super) async fn run(
        mut self,
        mut events: Events<NodeId>,
        mut monitor: Monitor,
    ) -> anyhow::Result<()> {
        let mut cleanup_due_ms = 0;
        // Registering a timer wakes the thread that polls the sockets, so one that is due earlier
        // than necessary is kept.
        let (mut timer, mut timer_due_ms) = (pin!(self.clock.sleep_until(0)), 0);
        loop {
            let due_ms =
                self.gateway.poll_timeout().min(self.router.poll_timeout()).min(self.query_due_ms);
            if due_ms < timer_due_ms {
                timer.set(self.clock.sleep_until(due_ms));
                timer_due_ms = due_ms;
            }
            tokio::select! {
                Some(first) = events.recv() => {
                    let waiting = std::iter::from_fn(|| events.try_recv()).take(MAX_EVENTS_PER_ROUND);
                    [first].into_iter().chain(waiting).try_for_each(|event| self.handle_event(event))?;
                }
                Some(call) = self.calls.recv() => call(&mut self)?,
                Some(output) = self.jobs.join_next() => {
                    let output = output.expect("a job neither panics nor is cancelled");
                    self.gateway.handle_job_output(self.clock.now_ms(), output);
                }
                () = &mut timer => timer_due_ms = u64::MAX,
            }
            let now_ms = self.clock.now_ms();
            if now_ms >= self.query_due_ms {
                self.schedule_query(now_ms);
                self.gateway.read_barrier_mut().request_periodic_query();
            }
            self.gateway.handle_timeout(now_ms)?;
            self.roster.update_roster(self.gateway.network())?;
            self.publish_output(now_ms);
            monitor.refresh(now_ms, || describe_status(&self, now_ms));
            if now_ms >= cleanup_due_ms {
                cleanup_due_ms = now_ms + CLEANUP_INTERVAL_MS;
                self.clients.waiters.remove_abandoned();
            }
        }
    }

    /// Starts a periodic query whose replies come with those to an advice counter, unless one is running.
    pub(super) fn start_passive_query(&mut self) -> Option<u64> {
        let query_id = self.gateway.read_barrier_mut().start_passive_query()?;
        self.schedule_query(self.clock.now_ms());
        Some(query_id)
    }

    fn schedule_query(&mut self, now_ms: u64) {
        let is_idle = self.gateway.is_ledger_idle(now_ms);
        self.query_due_ms =
            now_ms + if is_idle { IDLE_QUERY_INTERVAL_MS } else { QUERY_INTERVAL_MS };
    }

    fn handle_event(&mut self, event: Event<NodeId>) -> Result<(), GatewayError> {
        let now_ms = self.clock.now_ms();
        match event {
            Event::Connected(peer) | Event::Disconnected(peer) => {
                let is_connected = matches!(event, Event::Connected(_));
                self.router.handle_connection(now_ms, peer, is_connected);
                self.gateway.handle_connection(peer, is_connected);
            }
            Event::Message(peer, frame) if self.router.handle_frame(now_ms, peer, &frame) => {}
            Event::Message(peer, frame) => {
                let Some(message) = codec::decode_frame(&frame) else { return Ok(()) };
                self.ledger.handle_message(peer, &message, &frame);
                self.gateway.handle_message(now_ms, peer, message)?;
            }
        }
        Ok(())
    }

    fn start_jobs(&mut self) {
        let jobs = self.gateway.poll_jobs();
        let is_inline =
            jobs.iter().map(Job::count_payments).sum::<usize>() <= MAX_INLINE_PAYMENT_COUNT;
        for job in jobs {
            if is_inline {
                let output = self.hooks.run_job(job);
                self.gateway.handle_job_output(self.clock.now_ms(), output);
            } else {
                let hooks = self.hooks.clone();
                self.jobs.spawn_blocking_on(move || hooks.run_job(job), PROOF_POOL.handle());
            }
        }
    }

    /// Blocks until the index's writes survive a kill, within the log's wait budget.
    fn wait_for_write_log(&self) {
        let (sender, receiver) = std::sync::mpsc::channel();
        let timeout = self.gateway.index().request_log_write(Box::new(move || _ = sender.send(())));
        timeout.map(|timeout| receiver.recv_timeout(timeout));
    }

    fn publish_output(&mut self, now_ms: u64) {
        self.start_jobs();
        self.router.update_roster(now_ms, self.gateway.network());
        self.router.poll_events().into_iter().for_each(|it| self.gateway.handle_tunnel_event(it));
        let mut frames = self.gateway.poll_frames();
        for (peer, frame) in &frames {
            tracing::trace!(target: "gateway_frames", ?peer, tag = frame[0], length = frame.len());
        }
        if let Some(endpoint) = &self.replica_endpoint {
            // The other process may serve the states in a frame.
            if frames.iter().any(|(peer, _)| peer.as_replica().is_some()) {
                self.wait_for_write_log();
            }
            let to_replicas = frames.extract_if(.., |(peer, _)| peer.as_replica().is_some());
            super::replica_links::send_frames(endpoint, to_replicas);
        }
        frames.into_iter().for_each(|(peer, frame)| self.router.send_frame(now_ms, peer, frame));
        self.endpoint.send_all(self.router.poll_frames(now_ms));
        for peer in self.gateway.poll_aborted_connections() {
            self.endpoint.abort_connection(peer);
        }
        for command in self.gateway.poll_advice_commands() {
            let _ = self.advice_commands.send(command);
        }
        let view = self.gateway.get_read_view();
        self.read_view.send_if_modified(|published| {
            let recency = std::mem::replace(published, view).recency;
            published.recency = recency;
            false
        });
        if !*self.has_complete_index.borrow() && self.gateway.has_complete_index() {
            self.has_complete_index.send_replace(true);
        }
        let excess_delay_ms = self.gateway.get_excess_delay_ms(now_ms);
        if *self.excess_delay_ms.borrow() != excess_delay_ms {
            self.excess_delay_ms.send_replace(excess_delay_ms);
        }
        let change_count = self.gateway.height() + self.gateway.statistics().publication_count;
        if *self.changes.borrow() != change_count {
            self.changes.send_replace(change_count);
            self.change_time.send_replace(Instant::now());
        }
        self.gateway
            .poll_client_outputs()
            .into_iter()
            .for_each(|it| self.clients.handle_output(it));
        let policy = self.gateway.check_readiness(now_ms);
        let published =
            self.readiness.borrow().as_ref().map(|(version, _)| *version).map_err(|reason| *reason);
        if policy.map(|policy| policy.id.version) != published {
            let readiness =
                policy.map(|policy| (policy.id.version, policy.compiled.policy().clone()));
            drop(self.readiness.send_replace(readiness));
        }
        self.read_view.send_if_modified(|it| std::mem::replace(it, view).recency != view.recency);
    }
}

fn describe_status(driver @ Driver { gateway, .. }: &Driver, now_ms: u64) -> NodeStatus {
    let statistics = gateway.statistics();
    let mut samples = vec![
        Sample::from_height(gateway.height()),
        Sample::gauge(
            "pending_payments",
            "Payments neither accepted nor refused",
            gateway.pending_count() as u64,
        ),
        Sample::gauge(
            "congestion_window_bytes",
            "The most bytes of shares that may be committed and undecided",
            gateway.get_window_bytes() as u64,
        ),
        Sample::gauge(
            "owned_shards",
            "Shards of the member's 64 that this process owns",
            gateway.get_owned_shards().len() as u64,
        ),
        Sample::gauge(
            "suspended_auditors",
            "Auditors left out of new draws",
            gateway.suspended_auditors().len() as u64,
        ),
        Sample::counter(
            "accepted_transactions",
            "Transactions accepted",
            statistics.accepted_count,
        ),
        Sample::counter(
            "refused_transactions",
            "Transactions refused, retried ones included",
            statistics.refused_count,
        ),
        Sample::counter(
            "verdicts",
            "Transactions that got their verdicts",
            statistics.verdict_count,
        ),
        Sample::histogram(
            "verdict_latency_seconds",
            "Time from the admission of a payment until its verdict",
            gateway.stage_times().verdict_latencies,
        ),
    ];
    samples.extend(Sample::from_stage_times(gateway.stage_times()));
    let readiness = match gateway.is_draining() {
        true => Err("the gateway is stopping"),
        false => gateway.check_readiness(now_ms).map(drop),
    };
    let readiness = readiness.and(match driver.is_advice_log_verified {
        true => Ok(()),
        false => Err("the gateway has yet to compare its advice log with a quorum of ledger nodes"),
    });
    NodeStatus { readiness, samples }
}
