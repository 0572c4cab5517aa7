//! The messages of other auditors, from their first fragment until a task takes them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Bytes, BytesMut};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::message::JobFragment;

/// The most bytes that all senders together can have waiting beyond what jobs reserve.
const TOTAL_BUDGET_BYTES: usize = 1 << 30;
const MIN_SENDER_BUDGET_BYTES: usize = 8 << 20;
/// What a message is charged beyond its length.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
struct Message {
    fragments: Vec<Bytes>,
    length: usize,
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    messages: BTreeMap<(JobId, u32, AuditorId), Message>,
    /// The complete messages that a task has taken, whose duplicates are dropped.
    taken: BTreeSet<(JobId, u32, AuditorId)>,
    charged_bytes: BTreeMap<AuditorId, usize>,
    /// What each running job adds to every sender's budget.
    reserved_bytes: BTreeMap<JobId, usize>,
}

impl Mailbox {
    /// Raises every sender's budget by `byte_count` until `job` is over.
    pub(crate) fn reserve_bytes(&mut self, job: JobId, byte_count: usize) {
        self.reserved_bytes.insert(job, byte_count);
    }

    /// Adds a fragment, and returns whether it completes a message. One that does not continue its
    /// message, or that exceeds the sender's budget, is dropped, and the message never completes.
    pub(crate) fn add_fragment(
        &mut self,
        auditor_count: usize,
        sender: AuditorId,
        fragment: JobFragment,
    ) -> bool {
        let JobFragment { job, round, offset, is_last, bytes } = fragment;
        let charged = self.charged_bytes.entry(sender).or_default();
        let cost = bytes.len() + MESSAGE_OVERHEAD_BYTES;
        let known = self.messages.get(&(job, round, sender));
        let budget = (TOTAL_BUDGET_BYTES / auditor_count).max(MIN_SENDER_BUDGET_BYTES)
            + self.reserved_bytes.values().sum::<usize>();
        if *charged + cost > budget
            || self.taken.contains(&(job, round, sender))
            || known.map_or(offset != 0, |message| {
                message.is_complete || message.length as u64 != offset
            })
        {
            return false;
        }
        *charged += cost;
        let message = self.messages.entry((job, round, sender)).or_default();
        (message.length, message.is_complete) = (message.length + bytes.len(), is_last);
        message.fragments.push(bytes);
        is_last
    }

    pub(crate) fn has_message(&self, job: JobId, round: u32, sender: AuditorId) -> bool {
        self.messages.get(&(job, round, sender)).is_some_and(|message| message.is_complete)
    }

    /// Removes a message, and returns it if it is complete.
    pub(crate) fn take_message(
        &mut self,
        job: JobId,
        round: u32,
        sender: AuditorId,
    ) -> Option<Bytes> {
        let Message { mut fragments, length, is_complete } =
            self.messages.remove(&(job, round, sender))?;
        *self.charged_bytes.entry(sender).or_default() -=
            length + fragments.len() * MESSAGE_OVERHEAD_BYTES;
        self.taken.extend(is_complete.then_some((job, round, sender)));
        if fragments.len() > 1 && is_complete {
            let mut joined = BytesMut::with_capacity(length);
            fragments.iter().for_each(|fragment| joined.extend_from_slice(fragment));
            return Some(joined.freeze());
        }
        fragments.pop().filter(|_| is_complete)
    }

    /// Drops the messages of the jobs for which `is_over` holds.
    pub(crate) fn remove_jobs(&mut self, is_over: impl Fn(JobId) -> bool) {
        self.reserved_bytes.retain(|&job, _| !is_over(job));
        let keys: Vec<_> = self.messages.keys().filter(|key| is_over(key.0)).copied().collect();
        for (job, round, sender) in keys {
            self.take_message(job, round, sender);
        }
        self.taken.retain(|key| !is_over(key.0));
    }
}
