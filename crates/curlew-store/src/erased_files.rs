//! The intake files whose keys are destroyed. They keep their blocks, for recycling and for the
//! attachments that the vault refers to.

use crate::address::FileNumber;

/// The free files that are kept while no file is retained.
const MAX_FREE_FILES: usize = 3;
/// With this many retained files, new flows are copied into the vault. It bounds the time to open
/// the store, and the dead bytes around the attachments, if checkpoints are rare or stalled.
const MAX_RETAINED_FILES: usize = 256;

#[derive(Default)]
pub(crate) struct ErasedFiles {
    /// The files that the vault may refer to, each with the end of its attachments' positions.
    retained: Vec<(FileNumber, u64)>,
    /// The most recently freed last.
    free: Vec<FileNumber>,
    /// The vault durably has no flow below this position.
    flow_start: u64,
}

impl ErasedFiles {
    pub(crate) fn insert(&mut self, file_number: FileNumber, attachment_end: u64) {
        self.retained.push((file_number, attachment_end));
        self.release_positions(self.flow_start);
    }

    /// Frees the files whose attachments are all below `flow_start`.
    pub(crate) fn release_positions(&mut self, flow_start: u64) {
        self.flow_start = flow_start;
        let released = self.retained.extract_if(.., |&mut (_, end)| end <= flow_start);
        self.free.extend(released.map(|(file_number, _)| file_number));
    }

    pub(crate) fn can_retain_file(&self) -> bool {
        self.retained.len() < MAX_RETAINED_FILES
    }

    pub(crate) fn has_free_file(&self) -> bool {
        !self.free.is_empty()
    }

    pub(crate) fn take_free_file(&mut self) -> Option<FileNumber> {
        self.free.pop()
    }

    /// Returns the files to delete. A checkpoint frees as many as the rounds until the next one need,
    /// so those are kept.
    pub(crate) fn take_surplus(&mut self, release_space: bool) -> Vec<FileNumber> {
        let limit = match release_space {
            true => 0,
            false if self.retained.is_empty() => MAX_FREE_FILES,
            false => MAX_RETAINED_FILES.saturating_sub(self.retained.len()).max(MAX_FREE_FILES),
        };
        self.free.drain(..self.free.len().saturating_sub(limit)).collect()
    }
}
