//! Derives one ledger node's [findings](curlew_messages::liveness) from the auditors' heartbeats.
//!
//! It needs no timer. It finds nobody unhealthy unless other auditors send heartbeats, and those trigger
//! its checks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use curlew_crypto::{COMMITTEE_SIZE, Keystore};
use curlew_messages::Network;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::liveness::{
    Condition, Findings, get_heartbeat_interval_ms, get_heartbeat_timeout_ms,
};

use super::reporter::Reporter;
use crate::audience::Audience;

/// An auditor without progress for this long is down, and not just slow.
const SILENCE_MS: u64 = 3000;
/// The consecutive heartbeats that a firm must miss for its other auditors to count as unreachable.
const MIN_MISSED_HEARTBEAT_COUNT: usize = 3;
/// Divides the tolerance for those heartbeats, if the firm was sending entries until it fell silent.
const INTERRUPTION_DIVISOR: u64 = 5;
/// The least time between two checks of all auditors.
const CHECK_INTERVAL_MS: u64 = 20;
/// Bounds the recent blocks of a node that is catching up.
const MAX_BLOCK_COUNT: usize = 256;

/// What an auditor's heartbeats have shown.
#[derive(Clone, Copy)]
struct AuditorProgress {
    /// The latest heartbeat's time. Before the first, when the node learned of the auditor.
    heartbeat_ms: u64,
    /// The same for the heartbeats whose height was timely or had risen.
    progress_ms: u64,
    height: u64,
    /// When its latest entry arrived.
    entry_ms: Option<u64>,
    /// The condition at the latest heartbeat or disconnection. Before the first heartbeat,
    /// the recorded one applies.
    observed: Option<Option<Condition>>,
    /// Whether it has lagged ever since a long pause in its heartbeats.
    is_recovering: bool,
}

impl AuditorProgress {
    fn new(now_ms: u64) -> Self {
        Self {
            heartbeat_ms: now_ms,
            progress_ms: now_ms,
            height: 0,
            entry_ms: None,
            observed: None,
            is_recovering: false,
        }
    }

    fn is_silent(&self, now_ms: u64, timeout_ms: u64) -> bool {
        now_ms >= self.progress_ms + SILENCE_MS.max(timeout_ms)
    }

    fn get_condition(
        &self,
        now_ms: u64,
        timeout_ms: u64,
        recorded: Option<Condition>,
    ) -> Option<Condition> {
        let silent = self.is_silent(now_ms, timeout_ms).then_some(Condition::Silent);
        let overdue = (now_ms >= self.heartbeat_ms + timeout_ms).then_some(Condition::Unreachable);
        silent.max(overdue).max(self.observed.unwrap_or(recorded))
    }
}

pub(super) struct HeartbeatMonitor {
    reporter: Reporter<Findings>,
    /// By auditor.
    auditors: Vec<AuditorProgress>,
    /// The latest block that is older than the silence timeout.
    overdue_block: Option<Arc<Audience>>,
    /// The later blocks with the times of their certification, oldest first.
    recent_blocks: VecDeque<(u64, Arc<Audience>)>,
    check_due_ms: u64,
}

impl HeartbeatMonitor {
    pub(super) fn new(firm: FirmId, keystore: Arc<dyn Keystore>) -> Self {
        let (auditors, overdue_block, recent_blocks) = Default::default();
        let reporter = Reporter::new(firm, keystore, EntryBody::Liveness);
        Self { reporter, auditors, overdue_block, recent_blocks, check_due_ms: 0 }
    }

    pub(super) fn handle_block(&mut self, now_ms: u64, block: Arc<Audience>) {
        self.expire_blocks(now_ms);
        self.recent_blocks.truncate(MAX_BLOCK_COUNT - 1);
        self.recent_blocks.push_back((now_ms, block));
    }

    /// Handles a heartbeat of `auditor`, which has processed the block at `height`.
    pub(super) fn handle_heartbeat(&mut self, now_ms: u64, auditor: AuditorId, height: u64) {
        self.expire_blocks(now_ms);
        let due_height = self.overdue_block.as_ref().map_or(0, |it| it.get_latest_height(auditor));
        let progress = self.get_progress(now_ms, auditor);
        let was_absent = now_ms >= progress.heartbeat_ms + SILENCE_MS;
        progress.is_recovering = (progress.is_recovering || was_absent) && height < due_height;
        if height >= due_height.min(progress.height.saturating_add(1)) {
            progress.progress_ms = now_ms;
        }
        (progress.heartbeat_ms, progress.height) = (now_ms, height);
        progress.observed = Some((height < due_height).then_some(Condition::Lagging));
    }

    pub(super) fn handle_entry(&mut self, now_ms: u64, auditor: AuditorId) {
        self.get_progress(now_ms, auditor).entry_ms = Some(now_ms);
    }

    pub(super) fn handle_disconnection(&mut self, now_ms: u64, auditor: AuditorId) {
        if let Some(condition) = &mut self.get_progress(now_ms, auditor).observed {
            *condition = Some(Condition::Unreachable);
        }
    }

    /// Returns the condition of `auditor`, whether or not this node reports it.
    pub(super) fn get_condition(
        &self,
        now_ms: u64,
        network: &Network,
        auditor: AuditorId,
    ) -> Option<Condition> {
        let progress = self.auditors.get(usize::from(auditor.0)).copied();
        let timeout_ms = get_heartbeat_timeout_ms(network);
        progress.unwrap_or(AuditorProgress::new(0)).get_condition(now_ms, timeout_ms, None)
    }

    /// Returns the silent auditors of `network`, however many they are. An auditor without a record has
    /// made no progress since the server's start, at time 0.
    pub(super) fn list_silent_auditors(&self, now_ms: u64, network: &Network) -> Vec<AuditorId> {
        let timeout_ms = get_heartbeat_timeout_ms(network);
        let is_silent = |auditor: &AuditorId| {
            let progress = self.auditors.get(usize::from(auditor.0));
            progress.unwrap_or(&AuditorProgress::new(0)).is_silent(now_ms, timeout_ms)
        };
        network.auditors().filter(is_silent).collect()
    }

    /// Returns a signed report if the findings differ from those that the ledger has or is about to have.
    pub(super) fn poll_report(&mut self, now_ms: u64) -> Option<Entry> {
        let latest =
            self.recent_blocks.back().map(|(_, block)| block).or(self.overdue_block.as_ref());
        let block = latest.filter(|_| now_ms >= self.check_due_ms)?.clone();
        self.check_due_ms = now_ms + CHECK_INTERVAL_MS;
        let (_, recorded) = block.observers.get_report(self.reporter.firm);
        let findings = self.collect_findings(now_ms, &block, recorded);
        self.reporter.poll_report(now_ms, &block, &block.observers, findings)
    }

    fn collect_findings(&mut self, now_ms: u64, block: &Audience, recorded: &Findings) -> Findings {
        let (network, mut conditions) = (&block.network, BTreeMap::new());
        let timeout_ms = get_heartbeat_timeout_ms(network);
        for auditor in network.auditors() {
            let progress = self.get_progress(now_ms, auditor);
            let condition =
                progress.get_condition(now_ms, timeout_ms, recorded.get_condition(auditor));
            conditions.extend(condition.map(|condition| (auditor, condition)));
        }
        for auditor in self.list_auditors_of_failed_firms(now_ms, network) {
            let condition = conditions.entry(auditor).or_insert(Condition::Unreachable);
            *condition = Condition::Unreachable.max(*condition);
        }
        // Unless most auditors are healthy, the fault is this node's or the network's. Silent ones
        // still leave the draw if the healthy ones can form a committee.
        // The backlog of an auditor that has returned is no sign of either.
        let is_suspect = |auditor: &&AuditorId| {
            let progress = &self.auditors[usize::from(auditor.0)];
            !progress.is_recovering || now_ms >= progress.heartbeat_ms + timeout_ms
        };
        if 2 * conditions.keys().filter(is_suspect).count() >= network.auditors().count() {
            let healthy = network.auditors().filter(|auditor| !conditions.contains_key(auditor));
            let firm_count = BTreeSet::from_iter(healthy.map(|id| network.get_firm(id))).len();
            conditions.retain(|&auditor, &mut condition| {
                recorded.get_condition(auditor).is_some()
                    || condition == Condition::Silent && firm_count >= COMMITTEE_SIZE
            });
        }
        Findings { auditor_count: network.auditor_records().len() as u16, conditions }
    }

    /// A firm has failed if no heartbeat of it has arrived since several were due. That shows sooner than
    /// each auditor's timeout, and two failed firms strand a third of the transactions that are drawn.
    fn list_auditors_of_failed_firms(&self, now_ms: u64, network: &Network) -> Vec<AuditorId> {
        let interval_ms = get_heartbeat_interval_ms(network);
        let tolerance_ms = network.genesis().parameters.silence_timeout_ms / 4;
        let mut firms = BTreeMap::<_, Vec<_>>::new();
        network.auditors().for_each(|id| firms.entry(network.get_firm(id)).or_default().push(id));
        let has_failed = |auditors: &Vec<AuditorId>| {
            let states = auditors.iter().map(|auditor| &self.auditors[usize::from(auditor.0)]);
            let times_ms =
                states.clone().filter(|it| it.observed.is_some()).map(|it| it.heartbeat_ms);
            let heartbeat_ms = times_ms.clone().max().unwrap_or(0);
            // A firm under load sends entries in every block, so its silence counts from the last of them.
            let entry_ms = states.filter_map(|it| it.entry_ms).max();
            let is_interrupted = entry_ms.is_some_and(|entry_ms| {
                heartbeat_ms < entry_ms + interval_ms
                    && now_ms >= entry_ms.max(heartbeat_ms) + tolerance_ms
            });
            let tolerance_ms =
                if is_interrupted { tolerance_ms / INTERRUPTION_DIVISOR } else { tolerance_ms };
            let missed_ms = heartbeat_ms..now_ms.saturating_sub(tolerance_ms);
            let missed = times_ms.filter(|time_ms| missed_ms.contains(&(time_ms + interval_ms)));
            missed.count() >= MIN_MISSED_HEARTBEAT_COUNT
        };
        firms.into_values().filter(has_failed).flatten().collect()
    }

    fn get_progress(&mut self, now_ms: u64, auditor: AuditorId) -> &mut AuditorProgress {
        let index = usize::from(auditor.0);
        self.auditors.resize(self.auditors.len().max(index + 1), AuditorProgress::new(now_ms));
        &mut self.auditors[index]
    }

    fn expire_blocks(&mut self, now_ms: u64) {
        let is_overdue = |(time_ms, block): &mut (u64, Arc<Audience>)| {
            now_ms > *time_ms + block.network.genesis().parameters.silence_timeout_ms
        };
        while let Some((_, block)) = self.recent_blocks.pop_front_if(is_overdue) {
            self.overdue_block = Some(block);
        }
    }
}
