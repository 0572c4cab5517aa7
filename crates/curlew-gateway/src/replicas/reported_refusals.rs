//! Tells whether a client may have seen the refusal that a queued attempt follows.
//!
//! Until the ledger orders that attempt, the next owner of its shard has only the refusal. A refusal that it
//! reports is final, so it may resume the attempt only before that, and only if no other owner came between.
//!
//! The same holds for an attempt that is refused after a handover. The former owner reports nothing then.
//!
//! So the next owner withholds an earlier one's refusals until the coordinators have had time to resume their payments.

use std::collections::BTreeMap;

use curlew_api::PaymentState;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{Shard, ShardSet};
use foldhash::HashSet;

use crate::ledger::LedgerView;

/// Beyond this many, the process forgets them and the sessions of their shards.
const MAX_TAG_COUNT: usize = 32_768;
/// How long after a takeover, and after the closing of its batches, a coordinator may take to resume a payment. One
/// that is silent for this long counts as failed.
const RESUMPTION_TIMEOUT_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct ReportedRefusals {
    /// By shard, the latest session of another process that has owned it.
    foreign_sessions: BTreeMap<Shard, u64>,
    /// By owned shard, the batches that were undecided when this process gained it.
    inherited_batches: BTreeMap<Shard, Vec<u64>>,
    /// The payments that this process has reported as refused since that session's claim.
    id_tags: HashSet<Tag>,
    /// The last time at which this process gained a shard, or had an inherited batch that was undecided.
    inheritance_ms: u64,
}

impl ReportedRefusals {
    /// Must follow every claim of the member.
    pub(super) fn update_sessions(&mut self, now_ms: u64, ledger: &LedgerView) {
        let sessions = ledger.index_writer.cursor.sessions.iter();
        for session in sessions.filter(|it| it.state != ledger.nonce) {
            self.foreign_sessions.extend(session.shards.iter().map(|it| (it, session.number)));
            self.id_tags.retain(|&id_tag| !session.shards.contains(Shard::from_id_tag(id_tag)));
        }
        let (shards, batches) =
            (ledger.get_owned_shards(), &ledger.index_writer.cursor.unclosed_batches);
        self.inherited_batches.retain(|&shard, _| shards.contains(shard));
        for shard in shards.iter() {
            self.inherited_batches.entry(shard).or_insert_with(|| {
                self.inheritance_ms = now_ms;
                batches.keys().copied().collect()
            });
        }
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

    /// Whether the batch at `first_position` was undecided when this process gained the shard of `id_tag`.
    pub(super) fn is_inherited(&self, id_tag: Tag, first_position: u64) -> bool {
        let batches = self.inherited_batches.get(&Shard::from_id_tag(id_tag));
        batches.is_some_and(|it| it.contains(&first_position))
    }

    /// Records that this process reports `state` for the payment with `id_tag`.
    pub(super) fn record_state(&mut self, id_tag: Tag, state: PaymentState) {
        if state.get_refusal_reason().is_none() {
            return;
        }
        if self.id_tags.len() == MAX_TAG_COUNT {
            let owned_shards = ShardSet::from_iter(self.id_tags.drain().map(Shard::from_id_tag));
            self.foreign_sessions.retain(|&shard, _| !owned_shards.contains(shard));
        }
        self.id_tags.insert(id_tag);
    }

    /// Whether a refusal of the payment with `id_tag` may have been reported since `session` admitted it.
    pub(super) fn may_be_reported(&self, id_tag: Tag, session: u64) -> bool {
        self.foreign_sessions.get(&Shard::from_id_tag(id_tag)) != Some(&session)
            || self.id_tags.contains(&id_tag)
    }
}
