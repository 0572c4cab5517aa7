//! The intake log and its index of open items: everything on the commit path.
//!
//! Records take effect in the order of their segments' labels. A *round* seals the active segment
//! and plans the erasure of every earlier segment that holds a closed or replaced item. Erasure
//! goes in label order, so an item never outlives the record that supersedes it.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::address::{FileNumber, ItemAddress};
use crate::attachment::{Attachments, BatchReferences, Reference};
use crate::error::{Corruption, Result};
use crate::maintenance::{ActiveSegment, Maintainer, Outcome, Plan, Victim};
use crate::segment::Label;

/// Segments with fewer open bytes are merged once there are `MAX_SMALL_SEGMENTS` of them.
const SMALL_SEGMENT_BYTES: usize = 256 << 10;
const MAX_SMALL_SEGMENTS: usize = 4;

struct SegmentUsage {
    file_number: FileNumber,
    open_bytes: usize,
    /// The segment holds a record that is not an open item, or no record.
    needs_erasure: bool,
    /// The keys of all items in the segment, open or not.
    keys: Vec<u64>,
    /// Above the position of every attachment in the segment.
    attachment_end: u64,
}

pub(crate) struct Intake {
    active: ActiveSegment,
    /// The next active segment; `None` from a rotation until its round finishes.
    spare: Option<ActiveSegment>,
    /// The active and sealed segments that no running round erases.
    segments: BTreeMap<Label, SegmentUsage>,
    open_items: HashMap<u64, ItemAddress>,
    /// The keys that the next round, and the running one, make durable in the vault.
    unsynced_archive_keys: [HashSet<u64>; 2],
    /// The keys of the items in the segments that rounds erase, until [`Self::take_erased_keys`].
    erasing_keys: Vec<u64>,
    /// The scrub continues after this segment.
    scrubbed: Option<Label>,
}

impl Intake {
    pub(crate) fn new(active: ActiveSegment) -> Self {
        Self {
            segments: BTreeMap::from([(active.label, SegmentUsage::new(active.file_number))]),
            active,
            spare: None,
            open_items: HashMap::new(),
            erasing_keys: Vec::new(),
            scrubbed: None,
            unsynced_archive_keys: Default::default(),
        }
    }

    /// Adds an item that recovery found in a segment which the first round erases.
    pub(crate) fn restore_item(&mut self, key: u64, address: ItemAddress) {
        self.open_items.insert(key, address);
    }

    /// Puts an item without attachments.
    pub(crate) fn put(&mut self, key: u64, bytes: &[u8]) -> Result<()> {
        self.put_with_attachments(key, bytes, &Attachments::default()).map(drop)
    }

    /// Returns references that stay readable from the next commit until their positions are released.
    pub(crate) fn put_with_attachments(
        &mut self,
        key: u64,
        bytes: &[u8],
        Attachments { positions, ranges }: &Attachments,
    ) -> Result<BatchReferences> {
        let (location, addresses) = self.active.writer.append_item(key, bytes, ranges)?;
        self.close_item(key);
        self.insert_item(key, ItemAddress { segment: self.active.label, location });
        let usage = self.segments.get_mut(&self.active.label).expect("the segment is registered");
        usage.keys.push(key);
        usage.attachment_end =
            positions.iter().map(|at| at + 1).fold(usage.attachment_end, u64::max);
        let file_number = self.active.file_number;
        let references = addresses.into_iter().map(|address| Reference { file_number, address });
        Ok(positions.iter().copied().zip(references).collect())
    }

    pub(crate) fn commit(&mut self) -> Result<()> {
        self.active.writer.sync()
    }

    pub(crate) fn remove(&mut self, key: u64) -> Result<()> {
        // A tombstone would also cancel the open copy that backs unsynced rows.
        let is_archiving = self.unsynced_archive_keys.iter().any(|keys| keys.contains(&key));
        if self.close_item(key) && !is_archiving {
            self.active.writer.append_tombstone(key)?;
            self.mark_for_erasure(self.active.label);
        }
        Ok(())
    }

    pub(crate) fn archive(&mut self, key: u64) {
        self.close_item(key);
        self.unsynced_archive_keys[0].insert(key);
    }

    #[cfg(test)]
    pub(crate) fn count_open_items(&self) -> usize {
        self.open_items.len()
    }

    /// The bytes that were written since the last round.
    pub(crate) fn get_backlog_bytes(&self) -> usize {
        if self.active.writer.is_empty() { 0 } else { self.active.writer.get_length() }
    }

    /// Verifies the next sealed segment whose items are all open, since no round reads it. The next
    /// round erases a corrupt one, and reports its lost items.
    pub(crate) fn scrub_next_segment(&mut self, maintainer: &Maintainer) -> Result<()> {
        let mut sealed = self.segments.range(..self.active.label);
        let next =
            sealed.find(|&(&label, usage)| Some(label) > self.scrubbed && !usage.needs_erasure);
        self.scrubbed = next.map(|(&label, _)| label);
        let next = next.map(|(&label, usage)| Victim::new(label, usage.file_number, 0));
        for segment in self.assign_open_items(Vec::from_iter(next)) {
            if maintainer.has_corrupt_item(&segment)? {
                self.mark_for_erasure(segment.label);
            }
        }
        Ok(())
    }

    /// Plans a round, or returns `None` if there is nothing to do. The previous round must have
    /// finished. With `release_space`, recycled files are replaced by empty ones.
    pub(crate) fn begin_round(&mut self, release_space: bool) -> Result<Option<Plan>> {
        // A replaced version may be erased only once its replacement is durable.
        self.commit()?;
        let boundary = self.active.label;
        let victims = self.take_victims();
        let spare = self.spare.take_if(|spare| {
            !self.active.writer.is_empty()
                || (release_space && (self.active.is_recycled || spare.is_recycled))
        });
        let sealed = spare.map(|spare| {
            if self.active.writer.is_empty() {
                self.mark_for_erasure(boundary);
            }
            self.segments.insert(spare.label, SegmentUsage::new(spare.file_number));
            std::mem::replace(&mut self.active, spare).writer
        });
        let archived_keys: Vec<_> = self.unsynced_archive_keys[0].iter().copied().collect();
        self.unsynced_archive_keys[1] = std::mem::take(&mut self.unsynced_archive_keys[0]);
        let has_work = sealed.is_some() || !victims.is_empty() || !archived_keys.is_empty();
        let needs_spare = sealed.is_some();
        Ok(has_work.then_some(Plan {
            archived_keys,
            sealed,
            victims,
            boundary,
            needs_spare,
            release_space,
        }))
    }

    /// Selects among the segments before the active one. That one waits for the next round, when
    /// most of its items will be closed and need no copy.
    fn take_victims(&mut self) -> Vec<Victim> {
        let candidates = ..self.active.label;
        let is_small = |usage: &SegmentUsage| usage.open_bytes < SMALL_SEGMENT_BYTES;
        let small_count = self
            .segments
            .range(candidates)
            .filter(|(_, usage)| !usage.needs_erasure && is_small(usage))
            .count();
        let victims = self.segments.extract_if(candidates, |_, usage| {
            usage.needs_erasure || (small_count >= MAX_SMALL_SEGMENTS && is_small(usage))
        });
        let victims = victims.map(|(label, usage)| {
            self.erasing_keys.extend(usage.keys);
            Victim::new(label, usage.file_number, usage.attachment_end)
        });
        let victims = victims.collect();
        self.assign_open_items(victims)
    }

    /// Lists the open items of each of `victims`, which are in label order.
    pub(crate) fn assign_open_items(&self, mut victims: Vec<Victim>) -> Vec<Victim> {
        for (&key, address) in &self.open_items {
            if let Ok(index) = victims.binary_search_by_key(&address.segment, |victim| victim.label)
            {
                victims[index].open_items.push((address.location, key));
            }
        }
        victims
    }

    /// Applies the outcome of a round, and returns the corruption that it met.
    pub(crate) fn finish_round(&mut self, outcome: Outcome) -> Vec<Corruption> {
        self.spare = self.spare.take().or(outcome.spare);
        self.unsynced_archive_keys[1].clear();
        for (label, file_number) in outcome.new_segments {
            self.segments.insert(label, SegmentUsage::new(file_number));
        }
        for (key, source, copy) in outcome.moved_items {
            if let Some(usage) = copy.and_then(|copy| self.segments.get_mut(&copy.segment)) {
                usage.keys.push(key);
            }
            let is_current = self.open_items.get(&key) == Some(&source);
            match (is_current, copy) {
                (true, Some(copy)) => self.insert_item(key, copy),
                (true, None) => drop(self.open_items.remove(&key)),
                // The item was closed or replaced during the round.
                (false, Some(copy)) => self.mark_for_erasure(copy.segment),
                (false, None) => {}
            }
        }
        outcome.corruption
    }

    /// Returns the keys of which the finished rounds erased the last copy. No round may be running.
    pub(crate) fn take_erased_keys(&mut self) -> Vec<u64> {
        let mut keys: HashSet<_> = self.erasing_keys.drain(..).collect();
        if !keys.is_empty() {
            self.segments
                .values()
                .flat_map(|usage| &usage.keys)
                .for_each(|key| _ = keys.remove(key));
        }
        keys.into_iter().collect()
    }

    fn insert_item(&mut self, key: u64, address: ItemAddress) {
        let usage = self.segments.get_mut(&address.segment).expect("the segment is registered");
        usage.open_bytes += address.location.length as usize;
        self.open_items.insert(key, address);
    }

    /// Returns whether the item was open.
    fn close_item(&mut self, key: u64) -> bool {
        let address = self.open_items.remove(&key);
        address.inspect(|address| self.mark_for_erasure(address.segment)).is_some()
    }

    fn mark_for_erasure(&mut self, label: Label) {
        // An absent segment is being erased by the running round.
        if let Some(usage) = self.segments.get_mut(&label) {
            usage.needs_erasure = true;
        }
    }
}

impl SegmentUsage {
    fn new(file_number: FileNumber) -> Self {
        Self {
            file_number,
            open_bytes: 0,
            needs_erasure: false,
            keys: Vec::new(),
            attachment_end: 0,
        }
    }
}
