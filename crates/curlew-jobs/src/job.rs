//! What the task of a job can do.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use curlew_crypto::{Digest, Hasher, Keystore, Secret};
use curlew_messages::block::{CertifiedBlock, PolicyId};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Rule;
use curlew_messages::maintenance::{DiskCounter, JobId, MaintenanceEvent, Post, PostBody};
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::{Policy, SettlementDate};
use curlew_timers::Backoff;

use crate::JobRunnerOutput;
use crate::interruptions::Interruptions;
use crate::mailbox::Mailbox;
use crate::reaudit::Evaluator;
use crate::send_window::SendWindows;
use crate::vault::{Row, Vault};

/// A fragment delays the answers behind it on the same connection by at most its own length.
const MAX_FRAGMENT_BYTES: usize = 256 << 10;
/// The bounds of the delay before a post is repeated.
const MIN_REPOST_INTERVAL_MS: u64 = 2000;
const MAX_REPOST_INTERVAL_MS: u64 = 4000;

/// An event of a job with its block's height and beacon.
pub(crate) struct JobEvent {
    pub(crate) event: MaintenanceEvent,
    pub(crate) height: u64,
    pub(crate) beacon: Digest,
}

/// A signed post that is repeated until the job's next event.
pub(crate) struct PendingPost {
    pub(crate) entry: Bytes,
    pub(crate) due_ms: u64,
    pub(crate) backoff: Backoff<MIN_REPOST_INTERVAL_MS, MAX_REPOST_INTERVAL_MS>,
}

/// The state that the job runner shares with its tasks.
pub(crate) struct Shared {
    pub(crate) now_ms: u64,
    /// The earliest time at which a task needs to be polled again.
    pub(crate) wake_ms: u64,
    pub(crate) interruptions: Interruptions,
    /// The dates that began to wait for their totals or final verdicts since the start of the process.
    pub(crate) closing_dates: BTreeSet<SettlementDate>,
    pub(crate) mailbox: Mailbox,
    pub(crate) send_windows: SendWindows,
    pub(crate) events: BTreeMap<JobId, VecDeque<JobEvent>>,
    pub(crate) disk_counters: BTreeMap<JobId, DiskCounter>,
    pub(crate) posts: BTreeMap<JobId, PendingPost>,
    /// The policies that tasks use, by version; `None` until a ledger node has sent it.
    pub(crate) policies: BTreeMap<u64, (PolicyId, Option<Arc<Policy>>)>,
    /// The past blocks that tasks wait for, by height; `None` until a ledger node has sent one.
    pub(crate) past_blocks: BTreeMap<(u64, JobId), Option<Rc<CertifiedBlock>>>,
    /// The latest evaluator of each re-audited rule.
    pub(crate) evaluators: BTreeMap<Rule, Rc<Evaluator>>,
    pub(crate) outputs: Vec<JobRunnerOutput>,
    /// Drawn at the start of the process and replaced at each use.
    pub(crate) seed: Secret,
}

/// One auditor's handle on one job.
#[derive(Clone)]
pub(crate) struct Job {
    pub(crate) id: JobId,
    /// This auditor.
    pub(crate) auditor: AuditorId,
    /// The network at the start of the job.
    pub(crate) network: Arc<Network>,
    pub(crate) vault: Arc<dyn Vault>,
    pub(crate) keystore: Arc<dyn Keystore>,
    pub(crate) shared: Rc<RefCell<Shared>>,
}

impl Job {
    /// Returns a secret that no other call, job or process returns, and that no disk can restore.
    pub(crate) fn generate_secret(&self) -> Secret {
        let seed = &mut self.shared.borrow_mut().seed;
        let derive = |domain| Secret::from(Hasher::new(domain).chain(seed.expose()).finish().0);
        let (secret, next_seed) = (derive("custody/secret"), derive("custody/seed"));
        *seed = next_seed;
        secret
    }

    /// Sends the one message of `round` to `recipient`, which may be this auditor. It can be lost.
    pub(crate) fn send(&self, recipient: AuditorId, round: u32, message: Vec<u8>) {
        let (job, message) = (self.id, Bytes::from(message));
        if recipient == self.auditor {
            let fragment = JobFragment { job, round, offset: 0, is_last: true, bytes: message };
            self.shared.borrow_mut().mailbox.add_fragment(1, recipient, fragment);
            return;
        }
        self.split_message(round, message)
            .filter_map(|it| self.shared.borrow_mut().send_windows.admit_fragment(recipient, it))
            .for_each(|fragment| self.send_fragment(recipient, fragment));
    }

    /// Returns the fragments of `message`. An empty message has one.
    pub(crate) fn split_message(
        &self,
        round: u32,
        message: Bytes,
    ) -> impl Iterator<Item = JobFragment> {
        (0..message.len().max(1)).step_by(MAX_FRAGMENT_BYTES).map(move |start| {
            let end = message.len().min(start + MAX_FRAGMENT_BYTES);
            let (offset, is_last, bytes) =
                (start as u64, end == message.len(), message.slice(start..end));
            JobFragment { job: self.id, round, offset, is_last, bytes }
        })
    }

    /// Sends `fragment` to `recipient`, which is another auditor.
    pub(crate) fn send_fragment(&self, recipient: AuditorId, fragment: JobFragment) {
        let frame = Message::JobFragment(fragment).to_frame();
        let output = JobRunnerOutput::Frame(NodeId::Auditor(recipient), frame);
        self.shared.borrow_mut().outputs.push(output);
    }

    /// Returns the messages of `round` from `senders`, once each has arrived or timed out. A
    /// reachable sender has `timeout_ms`.
    pub(crate) async fn receive_messages(
        &self,
        round: u32,
        senders: impl IntoIterator<Item = AuditorId>,
        timeout_ms: u64,
    ) -> BTreeMap<AuditorId, Bytes> {
        let senders: Vec<_> = senders.into_iter().collect();
        self.wait_for_messages(round, senders.clone(), timeout_ms).await;
        self.take_messages(round, senders)
    }

    /// Removes the messages of `round` from `senders`, and returns the complete ones.
    pub(crate) fn take_messages(
        &self,
        round: u32,
        senders: impl IntoIterator<Item = AuditorId>,
    ) -> BTreeMap<AuditorId, Bytes> {
        let mailbox = &mut self.shared.borrow_mut().mailbox;
        let take = |sender| Some((sender, mailbox.take_message(self.id, round, sender)?));
        senders.into_iter().filter_map(take).collect()
    }

    /// Waits like [`Self::receive_messages`], and returns the `awaited` senders that have timed out.
    pub(crate) async fn wait_for_messages(
        &self,
        round: u32,
        mut awaited: Vec<AuditorId>,
        timeout_ms: u64,
    ) -> Vec<AuditorId> {
        let (mut start_ms, mut is_first_poll) = (None, true);
        poll_fn(|_| {
            let shared = &mut *self.shared.borrow_mut();
            awaited.retain(|&sender| !shared.mailbox.has_message(self.id, round, sender));
            // The task's computation has made the time stale, so the timeout starts at the next poll.
            if std::mem::take(&mut is_first_poll) && !awaited.is_empty() {
                shared.wake_ms = shared.now_ms;
                return Poll::Pending;
            }
            let start_ms = *start_ms.get_or_insert(shared.now_ms);
            let get_deadline =
                |&sender| shared.interruptions.get_deadline(self.id, sender, start_ms, timeout_ms);
            let deadline_ms = awaited.iter().map(get_deadline).max().unwrap_or(0);
            if shared.now_ms < deadline_ms {
                shared.wake_ms = shared.wake_ms.min(deadline_ms);
                return Poll::Pending;
            }
            Poll::Ready(std::mem::take(&mut awaited))
        })
        .await
    }

    /// Stages `rows`, and returns the store's durable counter that covers them. The post that
    /// acknowledges them must carry it, so that the ledger recognizes any copy of the disk without
    /// them.
    pub(crate) async fn stage_rows(&self, rows: Vec<Row>) -> io::Result<DiskCounter> {
        self.vault.stage(self.id, rows)?;
        self.shared.borrow_mut().outputs.push(JobRunnerOutput::CounterRequest(self.id));
        poll_fn(|_| {
            let counter = self.shared.borrow_mut().disk_counters.remove(&self.id);
            counter.map(Ok).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Submits `body` to the ledger once, and returns the signed entry.
    pub(crate) fn submit_post(&self, body: PostBody) -> Bytes {
        let post = EntryBody::Post(Post { auditor: self.auditor, job: self.id, body });
        let entry = Bytes::from(codec::encode(&post.sign(&self.network, &*self.keystore)));
        self.shared.borrow_mut().outputs.push(JobRunnerOutput::Entry(entry.clone()));
        entry
    }

    /// Submits `body` to the ledger, and repeats it until the job's next event.
    pub(crate) fn post(&self, body: PostBody) {
        let entry = self.submit_post(body);
        let shared = &mut *self.shared.borrow_mut();
        let mut backoff = Backoff::default();
        let due_ms = shared.now_ms + backoff.next_delay_ms();
        shared.posts.insert(self.id, PendingPost { entry, due_ms, backoff });
    }

    /// Returns the job's next event. Its durable changes are already applied.
    pub(crate) async fn next_event(&self) -> JobEvent {
        poll_fn(|_| {
            let event =
                self.shared.borrow_mut().events.get_mut(&self.id).and_then(VecDeque::pop_front);
            event.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Returns the blocks at `heights`, which have maintenance events, from the ledger nodes.
    pub(crate) async fn get_blocks(&self, heights: &[u64]) -> Vec<Rc<CertifiedBlock>> {
        poll_fn(|_| {
            let blocks = &mut self.shared.borrow_mut().past_blocks;
            let get_block = |&height: &u64| blocks.entry((height, self.id)).or_default().clone();
            let received = Vec::from_iter(heights.iter().filter_map(get_block));
            if received.len() < heights.len() {
                return Poll::Pending;
            }
            blocks.retain(|&(_, job), _| job != self.id);
            Poll::Ready(received)
        })
        .await
    }

    /// Returns the policy `id`, which is fetched from the ledger nodes unless it is in force.
    pub(crate) async fn get_policy(&self, id: PolicyId) -> Arc<Policy> {
        poll_fn(|_| {
            let mut shared = self.shared.borrow_mut();
            let (_, policy) = shared.policies.entry(id.version).or_insert((id, None));
            policy.clone().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}
