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
    /// By offset, the fragments that have overtaken an earlier one, and whether each is the last.
    early: BTreeMap<u64, (Bytes, bool)>,
    charged_bytes: usize,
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
        *self.reserved_bytes.entry(job).or_default() += byte_count;
    }

    /// Adds a fragment, and returns whether it completes a message. Duplicates are dropped. So is one that
    /// exceeds the sender's budget, and its message then never completes.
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
            || known.is_some_and(|message| {
                message.is_complete
                    || offset < message.length as u64
                    || message.early.contains_key(&offset)
            })
        {
            return false;
        }
        *charged += cost;
        let message = self.messages.entry((job, round, sender)).or_default();
        message.charged_bytes += cost;
        message.early.insert(offset, (bytes, is_last));
        while !message.is_complete
            && let Some((bytes, is_last)) = message.early.remove(&(message.length as u64))
        {
            (message.length, message.is_complete) = (message.length + bytes.len(), is_last);
            message.fragments.push(bytes);
        }
        if message.early.is_empty() {
            // An emptied map keeps a node, which exceeds `MESSAGE_OVERHEAD_BYTES`.
            message.early = BTreeMap::new();
        }
        message.is_complete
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
        let Message { mut fragments, length, is_complete, charged_bytes, .. } =
            self.messages.remove(&(job, round, sender))?;
        *self.charged_bytes.entry(sender).or_default() -= charged_bytes;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reordered_and_repeated_fragments_give_one_message() {
        let (mut mailbox, job, sender) = (Mailbox::default(), JobId(1), AuditorId(0));
        let completions = [2, 0, 2, 0, 1, 1].map(|index: u8| {
            let (offset, is_last, bytes) = (index.into(), index == 2, vec![index].into());
            mailbox.add_fragment(7, sender, JobFragment { job, round: 0, offset, is_last, bytes })
        });
        assert_eq!(completions, [false, false, false, false, true, false]);
        assert_eq!(mailbox.take_message(job, 0, sender).unwrap()[..], [0, 1, 2]);
        assert_eq!(mailbox.charged_bytes[&sender], 0);
    }
}
