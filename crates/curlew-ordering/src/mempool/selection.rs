//! Selects the entries of a proposal.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Instant;

use foldhash::HashSet;

use super::{Entry, Mempool, Size};
use crate::quotas::Account;
use crate::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_SENT_BYTES};

/// The most that an entry's index and digest add to a proposal.
const REFERENCE_BYTES: usize = 36;

/// An entry of a proposal.
pub struct SelectedEntry {
    /// The entry.
    pub entry: Entry,
    /// The client that broadcast the entry, if the proposal holds only its digest.
    pub referenced_client: Option<u32>,
    /// The order of arrival of a broadcast entry; otherwise 0.
    rank: usize,
    /// The index of the node that forwarded the entry.
    origin: Option<usize>,
}

impl SelectedEntry {
    /// Returns the bytes that the entry adds to the proposal as it is sent.
    pub fn count_sent_bytes(&self) -> usize {
        self.referenced_client.map_or(self.entry.bytes.len(), |_| REFERENCE_BYTES)
    }
}

impl Mempool {
    /// Selects the entries of this node's proposal in `view`. The origin, or author of broadcast
    /// entries, that has contributed the smallest fraction of a block goes next. The selected broadcast
    /// entries keep their order of arrival, because one may rest on those of other authors.
    pub(crate) fn take_entries(
        &mut self,
        view: u64,
        now: Instant,
        may_reference: impl Fn(u32) -> bool,
    ) -> Vec<SelectedEntry> {
        self.inboxes
            .retain(|&origin, _| self.quotas.get_remaining_bytes(Account::Origin(origin), now) > 0);
        let remaining_bytes = self.quotas.get_remaining_bytes(Account::OwnProposals, now);
        let limit = Size {
            byte_count: remaining_bytes.min(MAX_BLOCK_BYTES as u64) as usize,
            entry_count: MAX_BLOCK_ENTRIES,
        };
        let mut queues = self.take_queues(view, may_reference);
        let mut costs: BinaryHeap<_> = (0..queues.len()).map(|index| Reverse((0, index))).collect();
        let (mut entries, mut digests) = (Vec::new(), HashSet::default());
        let (mut size, mut sent_bytes) = (Size::default(), 0);
        while let Some(Reverse((mut cost, index))) = costs.pop() {
            let Some(selected) = queues[index].pop_front() else { continue };
            let entry = &selected.entry;
            if !self.proposed.contains_key(&entry.digest)
                && !self.is_recently_executed(entry, now)
                && digests.insert(entry.digest)
            {
                if sent_bytes + selected.count_sent_bytes() > MAX_SENT_BYTES
                    || !size.try_add(entry, limit)
                {
                    continue;
                }
                sent_bytes += selected.count_sent_bytes();
                cost += entry.bytes.len().max(MAX_SENT_BYTES / MAX_BLOCK_ENTRIES);
                entries.push(selected);
            }
            costs.push(Reverse((cost, index)));
        }
        entries.sort_by_key(|selected| selected.rank);
        for selected in &entries {
            match selected.origin {
                Some(origin) => self.quotas.charge_bytes(
                    Account::Origin(origin),
                    selected.entry.bytes.len(),
                    now,
                ),
                None => self.local[selected.rank - 1].is_chargeable = true,
            }
        }
        self.quotas.charge_bytes(Account::OwnProposals, size.byte_count, now);
        entries
    }

    /// Returns the entries that each origin has forwarded for `view`, and each client has broadcast.
    fn take_queues(
        &mut self,
        view: u64,
        may_reference: impl Fn(u32) -> bool,
    ) -> Vec<VecDeque<SelectedEntry>> {
        let inboxes: BTreeMap<_, _> = self.inboxes.drain().filter(|it| it.1.view == view).collect();
        let forwarded = inboxes.into_iter().map(|(origin, inbox)| {
            let origin = Some(origin);
            let select = |entry| SelectedEntry { entry, referenced_client: None, rank: 0, origin };
            inbox.entries.into_iter().map(select).collect()
        });
        let mut broadcast = BTreeMap::<_, VecDeque<_>>::new();
        for (rank, local) in (1..).zip(&self.local).filter(|(_, local)| !local.is_forwarded()) {
            let referenced_client = local.client.filter(|&client| may_reference(client));
            let selected =
                SelectedEntry { entry: local.entry.clone(), referenced_client, rank, origin: None };
            broadcast.entry(local.client).or_default().push_back(selected);
        }
        forwarded.chain(broadcast.into_values()).collect()
    }
}
