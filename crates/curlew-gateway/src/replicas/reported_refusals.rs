//! Tells whether a client may have seen the refusal that a queued attempt follows.
//!
//! Until the ledger orders that attempt, the next owner of its shard has only the refusal. A refusal that any owner
//! reports is final, so the payment continues only if none has:
//!
//! - The owner that admitted it has not, if the payment asks for a later attempt or the refused one is *retriable*.
//!   A process announces that as soon as the ledger has ordered an attempt that is not its last.
//! - An owner between has not, if its [`Tenure`] is *silent*. A process announces that when it loses a shard in which it
//!   has reported no refusal.
//! - No earlier owner has, if the attempt is *inherited*: it was undecided when this process gained the shard.
//!
//! The next owner withholds an earlier one's refusals until the coordinators have had time to resume their payments.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};

use curlew_api::PaymentState;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{Shard, ShardSet};
use foldhash::HashMap;

use crate::ledger::LedgerView;

/// Beyond this many, the process forgets them and the history of their shards.
const MAX_TAG_COUNT: usize = 32_768;
/// Beyond these counts it forgets the oldest, and then assumes that a refusal has been reported.
const MAX_TENURE_COUNT: usize = 16;
const MAX_SILENT_SESSION_COUNT: usize = 256;
const MAX_RETRIABLE_RANGE_COUNT: usize = 65_536;
/// How long after a takeover, and after the closing of its batches, a coordinator may take to resume a payment. One
/// that is silent for this long counts as failed.
const RESUMPTION_TIMEOUT_MS: u64 = 1000;

/// The uninterrupted ownership of a shard by the process with `nonce`.
struct Tenure {
    nonce: Tag,
    sessions: RangeInclusive<u64>,
}

#[derive(Default)]
pub(super) struct ReportedRefusals {
    /// By shard, its latest owners, oldest first.
    tenures: BTreeMap<Shard, VecDeque<Tenure>>,
    /// The last session of each silent tenure, with the shards for which that holds.
    silent_sessions: VecDeque<(u64, ShardSet)>,
    /// The owned shards in which this process has reported a refusal.
    reported_shards: ShardSet,
    /// The retriable attempts of all processes, as the end of each range by its start.
    retriable_positions: BTreeMap<u64, u64>,
    /// By owned shard, the batches that were undecided when this process gained it.
    inherited_batches: BTreeMap<Shard, Vec<u64>>,
    /// The payments that this process has reported as refused since it gained their shards.
    id_tags: HashMap<Tag, Shard>,
    /// The last time at which this process gained a shard, queued or deferred a resumed payment, or had an inherited batch that was undecided.
    inheritance_ms: u64,
}

impl ReportedRefusals {
    /// Must follow every claim of the member. Returns the shards of this process's silent tenures that the claim has ended.
    pub(super) fn update_sessions(&mut self, now_ms: u64, ledger: &LedgerView) -> ShardSet {
        for session in ledger.index_writer.cursor.sessions.iter() {
            for shard in session.shards.iter() {
                let tenures = self.tenures.entry(shard).or_default();
                let last = tenures.pop_back_if(|it| it.nonce == session.state);
                let first_session = last.map_or(session.number, |it| *it.sessions.start());
                let sessions = first_session..=session.number;
                tenures.push_back(Tenure { nonce: session.state, sessions });
                tenures.drain(..tenures.len().saturating_sub(MAX_TENURE_COUNT));
            }
        }
        let (shards, batches) =
            (ledger.get_owned_shards(), &ledger.index_writer.cursor.unclosed_batches);
        let lost_shards = ShardSet::from_iter(self.inherited_batches.keys().copied()) - shards;
        let silent_shards = lost_shards - self.reported_shards;
        self.reported_shards = self.reported_shards & shards;
        self.id_tags.retain(|_, &mut shard| shards.contains(shard));
        self.inherited_batches.retain(|&shard, _| shards.contains(shard));
        for shard in shards.iter() {
            self.inherited_batches.entry(shard).or_insert_with(|| {
                self.inheritance_ms = now_ms;
                batches.keys().copied().collect()
            });
        }
        silent_shards
    }

    /// Records that the tenures of `shards` that have ended with `session` were silent.
    pub(super) fn add_silent_session(&mut self, session: u64, shards: ShardSet) {
        self.silent_sessions.truncate(MAX_SILENT_SESSION_COUNT - 1);
        self.silent_sessions.push_front((session, shards));
    }

    pub(super) fn add_retriable_positions(&mut self, ranges: Vec<Range<u64>>) {
        for Range { start, end } in ranges {
            if !(self.is_retriable(start) && self.is_retriable(end.saturating_sub(1))) {
                self.retriable_positions.insert(start, end);
            }
            if self.retriable_positions.len() > MAX_RETRIABLE_RANGE_COUNT {
                self.retriable_positions.pop_first();
            }
        }
    }

    pub(super) fn list_retriable_positions(&self) -> Vec<Range<u64>> {
        self.retriable_positions.iter().map(|(&start, &end)| start..end).collect()
    }

    /// Whether the process that made the attempt at `position` reports no transient refusal of it.
    pub(super) fn is_retriable(&self, position: u64) -> bool {
        self.retriable_positions.range(..=position).next_back().is_some_and(|it| position < *it.1)
    }

    /// Records that a coordinator has resumed a payment and may have more, or must resume it again.
    pub(super) fn record_resumption(&mut self, now_ms: u64) {
        self.inheritance_ms = now_ms;
    }

    /// Must be called at each tick.
    pub(super) fn handle_tick(&mut self, now_ms: u64, ledger: &LedgerView) {
        let oldest = ledger.index_writer.cursor.unclosed_batches.keys().next();
        // A batch that precedes an inherited one and is still undecided is inherited too.
        if self
            .inherited_batches
            .values()
            .any(|it| oldest.is_some_and(|oldest| it.last() >= Some(oldest)))
        {
            self.inheritance_ms = now_ms;
        }
    }

    /// Whether a coordinator may be about to resume a payment that an earlier owner has left refused.
    pub(super) fn awaits_resumptions(&self, now_ms: u64) -> bool {
        now_ms < self.inheritance_ms + RESUMPTION_TIMEOUT_MS
    }

    /// Whether the batch at `first_position` was undecided when this process gained `shard`.
    pub(super) fn is_inherited(&self, shard: Shard, first_position: u64) -> bool {
        let batches = self.inherited_batches.get(&shard);
        batches.is_some_and(|it| it.contains(&first_position))
    }

    /// Records that this process reports `state` for the transaction with `id_tag` in `shard`.
    pub(super) fn record_state(&mut self, id_tag: Tag, shard: Shard, state: PaymentState) {
        if state.get_refusal_reason().is_none() {
            return;
        }
        if self.id_tags.len() == MAX_TAG_COUNT {
            self.id_tags.clear();
            for shard in self.reported_shards.iter() {
                self.tenures.remove(&shard);
                self.inherited_batches.entry(shard).and_modify(Vec::clear);
            }
        }
        self.reported_shards = self.reported_shards | ShardSet::from_iter([shard]);
        self.id_tags.insert(id_tag, shard);
    }

    /// Whether this process has reported a refusal of the payment with `id_tag` since it gained the shard.
    pub(super) fn has_reported(&self, id_tag: Tag) -> bool {
        self.id_tags.contains_key(&id_tag)
    }

    /// Whether `session` is of an earlier tenure of `shard`, and all tenures between were silent.
    pub(super) fn has_silent_successors(&self, shard: Shard, session: u64) -> bool {
        let is_silent = |tenure: &Tenure| {
            let mut sessions = self.silent_sessions.iter();
            sessions.any(|(last, shards)| last == tenure.sessions.end() && shards.contains(shard))
        };
        let mut earlier = self.tenures.get(&shard).into_iter().flatten().rev().skip(1);
        earlier
            .find(|it| it.sessions.contains(&session) || !is_silent(it))
            .is_some_and(|it| it.sessions.contains(&session))
    }
}
