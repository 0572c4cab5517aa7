//! Requests the policy and the roster that the next block names, and reports a long wait for them.

use curlew_messages::block::PolicyId;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::{NodeId, ProtocolVersion};
use tracing::warn;

use crate::{Follower, LoadedPolicy, STALL_TIMEOUT_MS, Timer};

/// Long enough to ask each of 12 ledger nodes once.
const WAIT_TIMEOUT_MS: u64 = 5000;
const WARNING_INTERVAL_MS: u64 = 30_000;

/// Keeps a follower's policies across restarts.
pub trait PolicyStore: Send + Sync {
    /// Returns the unverified content of policy `version`, if the store has it.
    fn read_policy(&self, version: u64) -> Option<Vec<u8>>;

    /// Starts to store the verified `content` of the policy `id`, without blocking.
    fn write_policy(&self, id: PolicyId, content: &[u8]);
}

/// Times a wait for a reply that any ledger node should have.
#[derive(Default)]
pub struct WaitTimer {
    start_ms: Option<u64>,
    warning_due_ms: u64,
}

impl WaitTimer {
    /// Starts or stops the timer, and returns whether a warning is due.
    pub fn poll_warning(&mut self, now_ms: u64, is_waiting: bool) -> bool {
        self.start_ms = is_waiting.then(|| self.start_ms.unwrap_or(now_ms));
        let is_due = self.has_timed_out(now_ms) && now_ms >= self.warning_due_ms;
        if is_due {
            self.warning_due_ms = now_ms + WARNING_INTERVAL_MS;
        }
        is_due
    }

    fn has_timed_out(&self, now_ms: u64) -> bool {
        self.start_ms.is_some_and(|start_ms| now_ms >= start_ms + WAIT_TIMEOUT_MS)
    }
}

impl Follower {
    /// Makes the follower download only the policies that `store` lacks, and add them to it.
    pub fn set_policy_store(&mut self, store: Box<dyn PolicyStore>) {
        self.policy_store = Some(store);
    }

    pub(crate) fn load_stored_policy(&mut self) {
        if let Some(id) = self.find_missing_policy()
            && self.looked_up_policy.replace(id) != Some(id)
            && let Some(content) =
                self.policy_store.as_ref().and_then(|it| it.read_policy(id.version))
            && let Some(policy) = LoadedPolicy::load(id, &content)
        {
            self.policy = Some(policy);
        }
    }

    /// Returns whether `content` is that of the policy `id`.
    pub(crate) fn load_downloaded_policy(&mut self, id: PolicyId, content: &[u8]) -> bool {
        let Some(policy) = LoadedPolicy::load(id, content) else { return false };
        self.policy = Some(policy);
        self.policy_store.iter().for_each(|store| store.write_policy(id, content));
        self.timers.stop(Timer::PolicyRequest);
        true
    }

    fn create_policy_request(&self, version: u64) -> Message<'static> {
        match &self.policy {
            Some(base) if self.network().member_version() >= ProtocolVersion::V5 => {
                Message::GetPolicyDelta { version, base_version: base.id.version }
            }
            _ => Message::GetPolicy { version },
        }
    }

    /// Returns what the next block has long been waiting for, if anything.
    pub fn check_progress(&self, now_ms: u64) -> Result<(), &'static str> {
        match self.wait_timer.has_timed_out(now_ms) {
            false => Ok(()),
            true if self.find_missing_policy().is_some() => {
                Err("no ledger node has sent the policy that the next block needs")
            }
            true => Err("no ledger node has sent the roster that the next block needs"),
        }
    }

    pub(crate) fn find_missing_policy(&self) -> Option<PolicyId> {
        let needed = self.queue.front()?.block.result.header.policy?;
        self.policy.as_ref().is_none_or(|loaded| loaded.id != needed).then_some(needed)
    }

    pub(crate) fn request_policy(&mut self, now_ms: u64, outbox: &mut Outbox) {
        self.load_stored_policy();
        let roster = self.queue.front().map(|next| next.block.result.header.roster);
        let roster_request = roster.and_then(|needed| self.rosters.create_request(needed));
        let policy_version = self.find_missing_policy().map(|id| id.version);
        let policy_request = policy_version.map(|version| self.create_policy_request(version));
        let is_waiting = roster_request.is_some() || policy_request.is_some();
        if self.wait_timer.poll_warning(now_ms, is_waiting) {
            let roster_version = roster.filter(|_| roster_request.is_some()).map(|id| id.version);
            warn!(
                policy_version,
                roster_version, "no ledger node has sent what the next block needs"
            );
        }
        if is_waiting
            && !self.timers.is_running(Timer::PolicyRequest, now_ms)
            && let Some(firm) = self.sources.choose_other_firm().or(self.sources.iter().next())
        {
            for request in roster_request.into_iter().chain(policy_request) {
                outbox.send(NodeId::Ledger(firm), &request);
            }
            self.timers.set(Timer::PolicyRequest, now_ms + STALL_TIMEOUT_MS);
        }
    }
}
