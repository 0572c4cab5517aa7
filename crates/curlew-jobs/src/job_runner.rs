//! The state machine that applies maintenance events and polls the tasks of the running jobs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Waker};

use curlew_auditor::{JobRunnerOutput, MaintenanceBlock, MaintenanceInput};
use curlew_beacon::BeaconVerifier;
use curlew_crypto::{Keystore, Secret};
use curlew_follower::WaitTimer;
use curlew_messages::block::{BlockResult, CertifiedBlock, SignedResult};
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::CheckpointEvent;
use curlew_messages::maintenance::day::DayEvent;
use curlew_messages::maintenance::reaudit::{JobOptions, ReauditEvent};
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PostBody};
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::{Network, NodeId};
use curlew_rules::Policy;

use crate::chain::Chain;
use crate::endorser::Endorser;
use crate::interruptions::{PING_ROUND, PONG_ROUND, create_empty_fragment};
use crate::job::{Job, JobEvent, Shared};
use crate::send_window::{SendWindows, create_acknowledgement};
use crate::vault::{Change, Vault};
use crate::{census, checkpoint, reaudit, reshare, vault_report};

/// How long a ledger node has to send a policy or skipped blocks before the next one is asked.
const REQUEST_TIMEOUT_MS: u64 = 1000;

/// A job's work. It fails only if the vault does.
type Task = Pin<Box<dyn Future<Output = io::Result<()>>>>;

type OutputSink = Box<dyn FnMut(Vec<JobRunnerOutput>)>;

/// The state machine. Its methods block on the vault and compute for long, so it needs its own thread.
pub struct JobRunner {
    auditor: AuditorId,
    network: Arc<Network>,
    keystore: Arc<dyn Keystore>,
    vault: Arc<dyn Vault>,
    chain: Chain,
    /// It is known from the first block on.
    verifier: Option<Box<BeaconVerifier>>,
    shared: Rc<RefCell<Shared>>,
    tasks: BTreeMap<JobId, Task>,
    /// The latest job whose start was seen.
    last_job: JobId,
    /// The other auditors that have a connection to this one.
    connected: BTreeSet<AuditorId>,
    tunnel_peers: BTreeSet<AuditorId>,
    /// Whether the latest report of missing connections had any.
    has_reported_peers: bool,
    has_new_input: bool,
    request_due_ms: u64,
    policy_wait_timer: WaitTimer,
    request_count: usize,
    output_sink: Option<OutputSink>,
    totals_server: checkpoint::TotalsServer,
    endorser: Endorser,
}

/// Returns the task that `event` starts, if it starts one.
fn create_task(job: Job, event: &MaintenanceEvent, open_positions: &[u64]) -> Option<Task> {
    match event {
        MaintenanceEvent::Reshare(_, ReshareEvent::Started(start)) => {
            Some(Box::pin(reshare::run_job(job, (**start).clone())))
        }
        MaintenanceEvent::Checkpoint(_, CheckpointEvent::Started(start)) => {
            Some(Box::pin(checkpoint::run_job(job, (**start).clone(), Vec::new(), None)))
        }
        MaintenanceEvent::Checkpoint(_, CheckpointEvent::StartedWithDisputes(start, disputed)) => {
            Some(Box::pin(checkpoint::run_job(
                job,
                (**start).clone(),
                disputed.iter().collect(),
                None,
            )))
        }
        MaintenanceEvent::Checkpoint(
            _,
            CheckpointEvent::StartedPartial(start, disputed, counts),
        ) => {
            let (disputed, row_counts) = (disputed.iter().collect(), Some(counts.clone()));
            Some(Box::pin(checkpoint::run_job(job, (**start).clone(), disputed, row_counts)))
        }
        MaintenanceEvent::Reaudit(_, ReauditEvent::Started(start)) => {
            Some(Box::pin(reaudit::run_job(job, (**start).clone(), JobOptions::default())))
        }
        MaintenanceEvent::Reaudit(_, ReauditEvent::StartedWith(start, options)) => {
            Some(Box::pin(reaudit::run_job(job, (**start).clone(), options.clone())))
        }
        MaintenanceEvent::Census(_, start) => {
            Some(Box::pin(census::run_job(job, (**start).clone(), open_positions.to_vec())))
        }
        MaintenanceEvent::VaultQueried(_, query) if query.leaver == job.auditor => {
            Some(Box::pin(vault_report::run_job(job, (**query).clone())))
        }
        _ => None,
    }
}

/// Returns what `event` of `block` changes in the vault, whether or not this auditor takes part in its job.
fn get_changes(block: &CertifiedBlock, event: &MaintenanceEvent) -> Vec<Change> {
    match event {
        MaintenanceEvent::Reshare(job, event) => {
            reshare::get_changes(*job, event, block.result.list_maintenance_events())
        }
        MaintenanceEvent::Checkpointed(completion) => checkpoint::get_changes(completion),
        MaintenanceEvent::JobEnded(job) => vec![Change::Discard(*job)],
        MaintenanceEvent::Expired(position) => vec![Change::Erase(0..*position)],
        _ => Vec::new(),
    }
}

impl JobRunner {
    /// Creates the job runner of `auditor`. `seed` must be fresh for every start of the process.
    pub fn new(
        network: Arc<Network>,
        auditor: AuditorId,
        keystore: Arc<dyn Keystore>,
        vault: Arc<dyn Vault>,
        seed: Secret,
    ) -> Self {
        let (interruptions, mailbox, events, posts, policies, outputs) = Default::default();
        let shared = Shared {
            now_ms: 0,
            wake_ms: u64::MAX,
            interruptions,
            closing_dates: BTreeSet::new(),
            mailbox,
            send_windows: SendWindows::default(),
            events,
            disk_counters: BTreeMap::new(),
            posts,
            policies,
            past_blocks: BTreeMap::new(),
            evaluators: BTreeMap::new(),
            outputs,
            seed,
        };
        Self {
            chain: Chain::new(Some(vault.get_height()).filter(|&height| height > 0)),
            verifier: None,
            shared: Rc::new(RefCell::new(shared)),
            tasks: BTreeMap::new(),
            last_job: JobId(0),
            connected: BTreeSet::new(),
            tunnel_peers: BTreeSet::new(),
            has_reported_peers: false,
            has_new_input: false,
            request_due_ms: 0,
            policy_wait_timer: WaitTimer::default(),
            request_count: auditor.0.into(),
            output_sink: None,
            endorser: Endorser::default(),
            totals_server: checkpoint::TotalsServer::default(),
            auditor,
            network,
            keystore,
            vault,
        }
    }

    /// Passes the outputs to `sink` after each step of a task, so that the peers of one job do not
    /// wait for the computation of another. [`Self::poll_outputs`] returns the rest.
    pub fn set_output_sink(&mut self, sink: impl FnMut(Vec<JobRunnerOutput>) + 'static) {
        self.output_sink = Some(Box::new(sink));
    }

    /// The number of jobs that this auditor is working on.
    pub fn running_job_count(&self) -> usize {
        self.tasks.len()
    }

    /// Handles what the auditor passes on. A block must follow the rows that were settled before it.
    pub fn handle_input(&mut self, now_ms: u64, input: MaintenanceInput) -> io::Result<()> {
        self.shared.borrow_mut().now_ms = now_ms;
        match input {
            MaintenanceInput::Block(mut block) => {
                let replay_height = self.vault.take_replay_height().unwrap_or(u64::MAX);
                block.replay_height = block.replay_height.min(replay_height);
                self.chain.add_block(block);
            }
            MaintenanceInput::FetchedBlocks(results) => {
                self.chain.add_fetched(&results);
                self.add_past_blocks(&results);
            }
            MaintenanceInput::Policy { version, content } => self.add_policy(version, &content),
            MaintenanceInput::Unreachable(auditors) => {
                self.shared.borrow_mut().interruptions.unreachable = auditors
            }
            MaintenanceInput::Connected(auditor) => {
                self.connected.insert(auditor);
                return Ok(());
            }
            MaintenanceInput::TunnelPeers(auditors) => {
                self.tunnel_peers = auditors;
                return Ok(());
            }
            MaintenanceInput::Disconnected(auditor) => {
                self.connected.remove(&auditor);
                let jobs = self.tasks.keys().copied();
                self.shared.borrow_mut().interruptions.record_disconnection(
                    now_ms,
                    auditor,
                    jobs.clone(),
                );
                for job in jobs {
                    self.create_job(job)
                        .send_fragment(auditor, create_empty_fragment(job, PING_ROUND));
                }
            }
            MaintenanceInput::DiskCounter(job, counter) => {
                let counters = &mut self.shared.borrow_mut().disk_counters;
                counters.insert(job, counter);
                counters.retain(|job, _| self.tasks.contains_key(job));
            }
            MaintenanceInput::EndorsementRequest(firm, frame) => {
                let signer = (&*self.network, self.auditor, &*self.keystore);
                let reply = self.endorser.handle_request(now_ms, signer, firm, &frame);
                let output =
                    reply.map(|it| JobRunnerOutput::Frame(NodeId::Ledger(firm), it.to_frame()));
                self.shared.borrow_mut().outputs.extend(output);
                return Ok(());
            }
            MaintenanceInput::GroupTotalsRequest(gateway, rows) => {
                let reply =
                    self.totals_server.handle_group_request(now_ms, &*self.vault, gateway, rows)?;
                self.shared.borrow_mut().outputs.extend(reply);
                return Ok(());
            }
            MaintenanceInput::TotalsRequest(gateway) => {
                let reply = self.totals_server.handle_request(now_ms, &*self.vault, gateway)?;
                self.shared.borrow_mut().outputs.extend(reply);
                return Ok(());
            }
            MaintenanceInput::Fragment(sender, fragment) => {
                self.handle_fragment(sender, fragment);
                return Ok(());
            }
        }
        self.has_new_input = true;
        while let Some((block, followed)) = self.chain.poll_block() {
            self.request_due_ms = if followed.is_none() { 0 } else { self.request_due_ms };
            self.apply_block(&block, followed)?;
        }
        Ok(())
    }

    /// Advances the tasks. Call it after each round of input, and at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) -> io::Result<()> {
        let is_due = now_ms >= self.shared.borrow().wake_ms;
        self.shared.borrow_mut().now_ms = now_ms;
        if std::mem::take(&mut self.has_new_input) || is_due {
            self.poll_tasks()?;
        }
        self.send_requests(now_ms);
        let Shared { posts, outputs, .. } = &mut *self.shared.borrow_mut();
        for post in posts.values_mut().filter(|post| now_ms >= post.due_ms) {
            outputs.push(JobRunnerOutput::Entry(post.entry.clone()));
            post.due_ms = now_ms + post.backoff.next_delay_ms();
        }
        Ok(())
    }

    /// Returns when to call [`Self::handle_timeout`] if no input arrives.
    pub fn poll_timeout(&self) -> u64 {
        let request_due_ms = (!self.list_requests().is_empty()).then_some(self.request_due_ms);
        let shared = self.shared.borrow();
        let post_times_ms = shared.posts.values().map(|post| post.due_ms);
        post_times_ms.chain(request_due_ms).fold(shared.wake_ms, u64::min)
    }

    /// Removes and returns what is to be sent.
    pub fn poll_outputs(&mut self) -> Vec<JobRunnerOutput> {
        std::mem::take(&mut self.shared.borrow_mut().outputs)
    }

    fn handle_fragment(&mut self, sender: AuditorId, fragment: JobFragment) {
        let Shared { interruptions, mailbox, send_windows, outputs, .. } =
            &mut *self.shared.borrow_mut();
        let replies = send_windows.handle_acknowledgement(sender, &fragment).unwrap_or_else(|| {
            if fragment.job <= self.last_job && !self.tasks.contains_key(&fragment.job) {
                return Vec::new();
            }
            interruptions.record_fragment(fragment.job, sender);
            match fragment.round {
                PING_ROUND if self.tasks.contains_key(&fragment.job) => {
                    return vec![create_empty_fragment(fragment.job, PONG_ROUND)];
                }
                PING_ROUND | PONG_ROUND => return Vec::new(),
                _ => {}
            }
            let acknowledgement = create_acknowledgement(&fragment);
            self.has_new_input |=
                mailbox.add_fragment(self.network.auditors().count(), sender, fragment);
            Vec::from_iter(acknowledgement)
        });
        outputs.extend(replies.into_iter().map(|reply| {
            JobRunnerOutput::Frame(NodeId::Auditor(sender), Message::JobFragment(reply).to_frame())
        }));
    }

    fn apply_block(
        &mut self,
        block: &CertifiedBlock,
        followed: Option<MaintenanceBlock>,
    ) -> io::Result<()> {
        let (height, stored_height) = (block.result.header.height, self.vault.get_height());
        let check = followed.as_ref().and_then(|block| block.holdings_check.clone());
        let changes =
            block.result.list_maintenance_events().flat_map(|event| get_changes(block, event));
        let changes: Vec<_> = changes.chain(check.map(Change::CheckHoldings)).collect();
        let may_start =
            followed.as_ref().is_some_and(|block| block.may_start_jobs) && height > stored_height;
        let open_positions = followed.as_ref().map_or(Vec::new(), |it| it.open_positions.clone());
        let (mut has_new_task, mut added_censuses) = (false, Vec::new());
        if let Some(MaintenanceBlock { network, policy, verifier, .. }) = followed {
            self.verifier = Some(verifier);
            self.network = network;
            let policies = &mut self.shared.borrow_mut().policies;
            policies.retain(|_, _| !self.tasks.is_empty());
            policies.extend(policy.map(|(id, policy)| (id.version, (id, Some(policy)))));
        }
        for event in block.result.list_maintenance_events() {
            if let Some(job) = event.get_job().filter(|&job| job > self.last_job) {
                self.last_job = job;
                let task = create_task(self.create_job(job), event, &open_positions);
                if let Some(task) = task.filter(|_| may_start) {
                    self.report_unreachable_peers(job);
                    self.tasks.insert(job, task);
                    has_new_task = true;
                }
            } else if let MaintenanceEvent::Census(job, start) = event {
                added_censuses.extend(may_start.then_some((*job, start)));
            } else if let Some(job) = event.get_job() {
                let shared = &mut *self.shared.borrow_mut();
                shared.posts.remove(&job);
                if self.tasks.contains_key(&job) {
                    let event = JobEvent { event: event.clone(), height, beacon: block.beacon() };
                    shared.events.entry(job).or_default().push_back(event);
                }
            } else if let MaintenanceEvent::JobEnded(job) = event {
                self.tasks.remove(job);
                let shared = &mut *self.shared.borrow_mut();
                shared.posts.remove(job);
                shared.events.remove(job);
                shared.send_windows.remove_job(*job);
                shared.interruptions.remove_job(*job);
                shared.past_blocks.retain(|(_, owner), _| owner != job);
            } else if let MaintenanceEvent::Day(
                DayEvent::PaymentsBarred(date) | DayEvent::Closing(date),
            ) = event
            {
                self.shared.borrow_mut().closing_dates.insert(*date);
            } else if let MaintenanceEvent::Day(DayEvent::TotalsFixed(date, _)) = event {
                self.shared.borrow_mut().closing_dates.remove(date);
            } else if let MaintenanceEvent::Checkpointed(completion) = event
                && let Some(date) = completion.report.closed_date
            {
                self.shared.borrow_mut().closing_dates.remove(&date);
            }
        }
        let is_over = |job| job <= self.last_job && !self.tasks.contains_key(&job);
        self.shared.borrow_mut().mailbox.remove_jobs(is_over);
        // The height is durable before a new task is first polled, so a restarted auditor never
        // takes part in a job a second time.
        if has_new_task || !changes.is_empty() || stored_height == 0 {
            self.vault.apply(height, &changes)?;
        }
        for (job, start) in added_censuses {
            let job = self.create_job(job);
            job.submit_post(census::create_post(&job, start, Vec::new())?);
        }
        // A task reads the vault as it is at this block, as it does on every other auditor.
        self.poll_tasks()
    }

    /// Submits the missing connections ahead of the first post of `job`, whose plan then avoids those
    /// without a tunnel. An empty report withdraws the previous one.
    fn report_unreachable_peers(&mut self, job: JobId) {
        let is_unreachable = |id: &AuditorId| *id != self.auditor && !self.connected.contains(id);
        let peers = Vec::from_iter(self.network.auditors().filter(is_unreachable));
        if std::mem::replace(&mut self.has_reported_peers, !peers.is_empty()) || !peers.is_empty() {
            let (relayed, unreachable) =
                peers.iter().partition(|id| self.tunnel_peers.contains(id));
            self.create_job(job).submit_post(PostBody::UnreachablePeers { unreachable, relayed });
        }
    }

    fn poll_tasks(&mut self) -> io::Result<()> {
        self.shared.borrow_mut().wake_ms = u64::MAX;
        let mut finished = Vec::new();
        for (&job, task) in &mut self.tasks {
            if task.as_mut().poll(&mut Context::from_waker(Waker::noop()))?.is_ready() {
                finished.push(job);
            }
            if let Some(sink) = &mut self.output_sink {
                sink(std::mem::take(&mut self.shared.borrow_mut().outputs));
            }
        }
        finished.iter().for_each(|job| drop(self.tasks.remove(job)));
        Ok(())
    }

    fn create_job(&self, id: JobId) -> Job {
        let (network, vault, keystore) =
            (self.network.clone(), self.vault.clone(), self.keystore.clone());
        Job { id, auditor: self.auditor, network, vault, keystore, shared: self.shared.clone() }
    }

    fn add_policy(&mut self, version: u64, content: &[u8]) {
        if let Some((id, policy @ None)) = self.shared.borrow_mut().policies.get_mut(&version)
            && Policy::compute_digest(content) == id.digest
        {
            *policy = Policy::decode(content).ok().map(Arc::new);
            self.request_due_ms = 0;
        }
    }

    fn add_past_blocks(&mut self, results: &[SignedResult]) {
        let blocks = &mut self.shared.borrow_mut().past_blocks;
        let Some(verifier) = self.verifier.as_ref().filter(|_| !blocks.is_empty()) else { return };
        for signed in results {
            let Ok(BlockResult { header, .. }) = BlockResult::from_stored(&signed.result) else {
                return;
            };
            let slots =
                blocks.range_mut((header.height, JobId(0))..=(header.height, JobId(u64::MAX)));
            let slots = Vec::from_iter(slots.map(|(_, slot)| slot).filter(|slot| slot.is_none()));
            if !slots.is_empty() {
                let Some(block) = signed.verify(verifier).map(Rc::new) else { return };
                slots.into_iter().for_each(|slot| *slot = Some(block.clone()));
                self.request_due_ms = 0;
            }
        }
    }

    fn list_requests(&self) -> Vec<Message<'static>> {
        let shared = self.shared.borrow();
        let missing = shared.policies.iter().filter(|(_, (_, policy))| policy.is_none());
        let past_block = shared.past_blocks.iter().find(|(_, block)| block.is_none());
        let gap = (self.chain.find_gap().or(past_block.map(|(&(height, _), _)| height - 1)))
            .map(|after_height| Message::GetMaintenanceBlocks { after_height });
        missing.map(|(&version, _)| Message::GetPolicy { version }).chain(gap).collect()
    }

    fn send_requests(&mut self, now_ms: u64) {
        let requests = self.list_requests();
        let policy_version = requests.iter().find_map(|request| match request {
            Message::GetPolicy { version } => Some(*version),
            _ => None,
        });
        if self.policy_wait_timer.poll_warning(now_ms, policy_version.is_some()) {
            tracing::warn!(policy_version, "no ledger node has sent the policy that a job needs");
        }
        if now_ms >= self.request_due_ms && !requests.is_empty() {
            // A node that has just answered is asked again.
            self.request_count += usize::from(self.request_due_ms > 0);
            self.request_due_ms = now_ms + REQUEST_TIMEOUT_MS;
            let firms: Vec<_> = self.network.firms().collect();
            let ledger = NodeId::Ledger(firms[self.request_count % firms.len()]);
            let frames =
                requests.iter().map(|request| JobRunnerOutput::Frame(ledger, request.to_frame()));
            self.shared.borrow_mut().outputs.extend(frames);
        }
    }
}
