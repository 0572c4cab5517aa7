//! The slow part of a round, which runs beside the commit path: syncing the vault, copying open
//! items forward, erasing segments and preparing the next active one.

use std::path::PathBuf;
use std::sync::Arc;

use crate::address::{FileNumber, ItemAddress};
use crate::directory::{Directory, INTAKE};
use crate::erased_files::ErasedFiles;
use crate::error::{Corruption, CorruptionKind, IoContext, Result};
use crate::segment::{Label, Location, SegmentReader, SegmentWriter, erase_segment};

/// Closing one copied item makes a later round copy the rest of its segment, so these are small.
const COPY_SEGMENT_BYTES: usize = 4 << 20;

type ItemRead = Result<Vec<u8>, Corruption>;

/// An intake segment with its writer. Active segments are labelled `(epoch, 0)`; copies are
/// labelled `(epoch, serial)` and so lie between two active segments.
pub(crate) struct ActiveSegment {
    pub(crate) label: Label,
    pub(crate) file_number: FileNumber,
    pub(crate) writer: SegmentWriter,
    /// The file may be larger than its records.
    pub(crate) is_recycled: bool,
}

/// A segment to erase.
pub(crate) struct Victim {
    pub(crate) label: Label,
    pub(crate) file_number: FileNumber,
    /// Above the position of every attachment in the file.
    pub(crate) attachment_end: u64,
    pub(crate) open_items: Vec<(Location, u64)>,
    /// A file without a readable header has no key to destroy, and may be a hard link that a power loss
    /// has left. It is deleted without a write.
    pub(crate) has_header: bool,
}

impl Victim {
    pub(crate) fn new(label: Label, file_number: FileNumber, attachment_end: u64) -> Self {
        Self { label, file_number, attachment_end, open_items: Vec::new(), has_header: true }
    }
}

#[derive(Default)]
pub(crate) struct Plan {
    /// The keys that were archived since the last round.
    pub(crate) archived_keys: Vec<u64>,
    /// The committed segment that this round rotated out.
    pub(crate) sealed: Option<SegmentWriter>,
    /// In label order.
    pub(crate) victims: Vec<Victim>,
    /// The active segment when the round began. Copies are ordered just before it, so that they
    /// supersede the victims and every later operation supersedes them.
    pub(crate) boundary: Label,
    pub(crate) needs_spare: bool,
    pub(crate) release_space: bool,
}

#[derive(Default)]
pub(crate) struct Outcome {
    pub(crate) spare: Option<ActiveSegment>,
    pub(crate) new_segments: Vec<(Label, FileNumber)>,
    /// Key, old address and new address, which is `None` for a corrupt item.
    pub(crate) moved_items: Vec<(u64, ItemAddress, Option<ItemAddress>)>,
    pub(crate) corruption: Vec<Corruption>,
}

pub(crate) struct Maintainer {
    directory: Arc<Directory>,
    pub(crate) erased_files: ErasedFiles,
    next_file_number: FileNumber,
    next_epoch: u64,
    next_copy_serial: u64,
}

impl Maintainer {
    /// `existing_segments` are all intake files.
    pub(crate) fn new(directory: Arc<Directory>, existing_segments: &[Victim]) -> Self {
        let get_max =
            |field: fn(&Victim) -> u64| existing_segments.iter().map(field).max().unwrap_or(0);
        Self {
            directory,
            erased_files: ErasedFiles::default(),
            next_file_number: get_max(|segment| segment.file_number) + 1,
            // One epoch is left for the first round's copies.
            next_epoch: get_max(|segment| segment.label.0) + 2,
            next_copy_serial: 1,
        }
    }

    /// Executes `plan`. `sync_vault` makes the rows of its archived keys durable.
    pub(crate) fn run_round(
        &mut self,
        mut plan: Plan,
        sync_vault: impl FnOnce() -> Result<()>,
    ) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        if let Some(mut sealed) = plan.sealed {
            sealed.sync_and_confirm()?;
        }
        // Whatever must survive the victims is durable before the first key is destroyed.
        if !plan.archived_keys.is_empty() {
            sync_vault()?;
        }
        self.copy_open_items(&mut plan.victims, plan.boundary, &mut outcome)?;
        for victim in plan.victims {
            let Victim { file_number, attachment_end, has_header, .. } = victim;
            if has_header {
                erase_segment(&self.directory, &self.get_path(file_number), attachment_end)?;
                self.erased_files.insert(file_number, attachment_end);
            } else {
                self.remove_file(file_number)?;
            }
        }
        for file_number in self.erased_files.take_surplus(plan.release_space) {
            self.remove_file(file_number)?;
        }
        outcome.spare = plan.needs_spare.then(|| self.create_active_segment()).transpose()?;
        Ok(outcome)
    }

    fn remove_file(&self, file_number: FileNumber) -> Result<()> {
        let path = self.get_path(file_number);
        match self.directory.disk.remove_file(&path).context("remove", &path) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    pub(crate) fn create_active_segment(&mut self) -> Result<ActiveSegment> {
        self.next_epoch += 1;
        self.create_segment(Label(self.next_epoch - 1, 0))
    }

    /// Whether an open item of `segment` no longer reads back.
    pub(crate) fn has_corrupt_item(&self, segment: &Victim) -> Result<bool> {
        self.directory.disk.evict_cached_files(&self.get_path(segment.file_number));
        let read_item = self.open_items(segment.file_number)?;
        (segment.open_items.iter()).try_fold(false, |found, &(location, key)| {
            Ok(found || read_item(key, location)?.is_err())
        })
    }

    /// Returns [`SegmentReader::read_item`] for a file. If the file is missing, every item is corrupt.
    fn open_items(
        &self,
        file_number: FileNumber,
    ) -> Result<impl Fn(u64, Location) -> Result<ItemRead> + use<>> {
        let path = self.get_path(file_number);
        let reader = match SegmentReader::open(&self.directory, path.clone()) {
            Err(error) if error.is_not_found() => None,
            result => Some(result?),
        };
        Ok(move |key, location| match &reader {
            Some(reader) => reader.read_item(key, location),
            None => Ok(Err(Corruption { path: path.clone(), kind: CorruptionKind::Item { key } })),
        })
    }

    fn copy_open_items(
        &mut self,
        victims: &mut [Victim],
        boundary: Label,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let mut target: Option<ActiveSegment> = None;
        for victim in victims.iter_mut().filter(|victim| !victim.open_items.is_empty()) {
            let read_item = self.open_items(victim.file_number)?;
            victim.open_items.sort_unstable();
            for &(location, key) in &victim.open_items {
                let source = ItemAddress { segment: victim.label, location };
                let bytes = match read_item(key, location)? {
                    Ok(bytes) => bytes,
                    Err(corruption) => {
                        outcome.corruption.push(corruption);
                        outcome.moved_items.push((key, source, None));
                        continue;
                    }
                };
                let mut segment = match target.take() {
                    Some(segment) => segment,
                    None => self.create_copy_segment(boundary, outcome)?,
                };
                let (location, _) = segment.writer.append_item(key, &bytes, &[])?;
                let copy = ItemAddress { segment: segment.label, location };
                outcome.moved_items.push((key, source, Some(copy)));
                if segment.writer.get_length() < COPY_SEGMENT_BYTES {
                    target = Some(segment);
                } else {
                    segment.writer.sync_and_confirm()?;
                }
            }
        }
        target.map_or(Ok(()), |mut segment| segment.writer.sync_and_confirm())
    }

    fn create_copy_segment(
        &mut self,
        boundary: Label,
        outcome: &mut Outcome,
    ) -> Result<ActiveSegment> {
        let segment = self.create_segment(Label(boundary.0 - 1, self.next_copy_serial))?;
        self.next_copy_serial += 1;
        outcome.new_segments.push((segment.label, segment.file_number));
        Ok(segment)
    }

    fn create_segment(&mut self, label: Label) -> Result<ActiveSegment> {
        let free_file = self.erased_files.take_free_file();
        let file_number = free_file.unwrap_or(self.next_file_number);
        let path = self.get_path(file_number);
        let writer = if free_file.is_some() {
            let mut writer = SegmentWriter::recycle(&self.directory, path, label)?;
            writer.evict_cached_pages();
            writer
        } else {
            self.next_file_number += 1;
            SegmentWriter::create(&self.directory, path, label)?
        };
        Ok(ActiveSegment { label, file_number, writer, is_recycled: free_file.is_some() })
    }

    fn get_path(&self, file_number: FileNumber) -> PathBuf {
        self.directory.get_numbered_path(INTAKE, file_number)
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;
    use curlew_disk::SystemDisk;

    use super::*;

    #[test]
    fn round_continues_if_a_file_that_it_deletes_is_already_missing() {
        let root = tempfile::tempdir().unwrap();
        let keystore = SoftwareKeystore::from_seed(&[1; 32].into());
        let directory = Directory::new(Arc::new(SystemDisk), root.path(), &keystore);
        let mut maintainer = Maintainer::new(directory, &[]);
        maintainer.erased_files.insert(1, 0);
        let plan = Plan { release_space: true, ..Plan::default() };
        assert!(maintainer.run_round(plan, || Ok(())).is_ok());
    }
}
