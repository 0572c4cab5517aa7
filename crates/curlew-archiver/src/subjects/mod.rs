//! A ledger node's index of the members' logs, which tells a gateway the chunks that have a [`Subject`].
//!
//! It is local, and follows from the certified segments. A file of level 0 has the subjects of one *span* of
//! blocks. A file of level `l` has those of `8^l` spans, in `1 / 8^l` of the key space. All files are thus about
//! equally long, each is written once, and a lookup reads at most 7 on each level that is not being merged.
//! Each level numbers its files by spans and then by keys, so the whole state is one count for each level.

mod file;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::{Digest, Hasher};
use curlew_indexer::subjects::Subject;
use curlew_messages::codec;
use curlew_messages::entry::Tag;
use curlew_messages::segment_requests::{MAX_CHUNK_HEIGHT_COUNT, SubjectQuery};
use curlew_rules::MemberId;
use curlew_segments::{History, Key, MemberLog, parse_value};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tracing::warn;

use self::file::{Entry, KEY_BITS, SubjectFile};
use crate::SegmentFiles;

const FAN_OUT_BITS: u32 = 3;
const FAN_OUT: u64 = 1 << FAN_OUT_BITS;
/// With spans of 1,024 blocks, the last level starts after 50 years of 10 blocks a second.
const LEVEL_COUNT: usize = 9;
/// The id of a file is its level times this, plus its number.
const LEVEL_ID_STEP: u64 = 10_000_000_000;
const PROGRESS_ID: u64 = LEVEL_COUNT as u64 * LEVEL_ID_STEP;
/// A lookup reads the log itself for at most so many blocks after the indexed ones.
const MAX_UNINDEXED_BLOCK_COUNT: u64 = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    /// Keeps a member from choosing id tags with equal keys.
    salt: Digest,
    /// The number of files that each level has got.
    file_counts: [u64; LEVEL_COUNT],
}

impl Progress {
    fn compute_checksum(&self, span_length: u64) -> Digest {
        codec::hash("archiver/subject-progress", &(self, span_length))
    }

    /// Returns a universal hash function of the subjects of `member` (Dietzfelbinger et al. 1997).
    fn create_hasher(&self, member: MemberId) -> impl Fn(Tag) -> u64 + use<> {
        let digest =
            Hasher::new("archiver/subject-keys").chain(self.salt).chain([member.0]).finish();
        let [factor, offset] =
            [0, 1].map(|index| u128::from_le_bytes(digest.0.as_chunks().0[index]));
        move |tag| {
            let product = u128::from_le_bytes(tag.0).wrapping_mul(factor | 1).wrapping_add(offset);
            (product >> (u128::BITS - KEY_BITS)) as u64
        }
    }
}

/// The number of spans that a file of `level` covers, which is also the number of files that cover them.
fn count_spans(level: usize) -> u64 {
    FAN_OUT.pow(level as u32)
}

/// Returns the number of the file of `level` that has `key` in `span`.
fn get_file_number(level: usize, span: u64, key: u64) -> u64 {
    span - span % count_spans(level) + (key >> (KEY_BITS - FAN_OUT_BITS * level as u32))
}

/// Returns the first key of file `number` of `level`, and the numbers of the files of the level below that
/// have its entries.
fn list_inputs(level: usize, number: u64) -> (u64, impl Iterator<Item = u64>) {
    let partition = number % count_spans(level);
    let key = partition << (KEY_BITS - FAN_OUT_BITS * level as u32);
    let spans = (0..FAN_OUT).map(move |index| number - partition + index * count_spans(level - 1));
    (key, spans.map(move |span| get_file_number(level - 1, span, key)))
}

/// The index. All methods block, and only one thread may call [`Self::advance`].
pub struct SubjectIndex {
    files: Arc<dyn SegmentFiles>,
    span_length: u64,
    /// A lookup holds the lock, so that none of its files is removed.
    progress: RwLock<Progress>,
}

impl SubjectIndex {
    /// Opens the index in `files` with spans of `span_length` blocks. A new one takes the random `salt`.
    pub fn open(files: Arc<dyn SegmentFiles>, span_length: u64, salt: Digest) -> io::Result<Self> {
        let stored =
            codec::decode::<(Progress, Digest)>(&files.read_range(PROGRESS_ID, 0, 1 << 10)?);
        let valid =
            stored.ok().filter(|(it, checksum)| it.compute_checksum(span_length) == *checksum);
        let progress = valid.map_or(Progress { salt, file_counts: [0; _] }, |it| it.0);
        Ok(Self { files, span_length, progress: RwLock::new(progress) })
    }

    /// Writes the next file that `history` allows, and returns its length if there was one.
    pub fn advance(&self, history: &History) -> io::Result<Option<usize>> {
        let progress = *self.progress.read();
        let is_due = |&level: &usize| {
            let available_count = match level {
                0 => (history.header.last_height + 1) / self.span_length,
                _ => progress.file_counts[level - 1] / count_spans(level) * count_spans(level),
            };
            progress.file_counts[level] < available_count
        };
        let Some(level) = (0..LEVEL_COUNT).find(is_due) else { return Ok(None) };
        let number = progress.file_counts[level];
        let entries = match level {
            0 => self.read_span(&progress, history, number)?,
            _ => self
                .merge_files(&progress, level, number)
                .inspect_err(|it| self.handle_error(it))?,
        };
        let length = self.get_file(&progress, level, number).write_entries(&entries)?;
        let mut latest = *self.progress.read();
        // A lookup may have found corruption meanwhile.
        if latest.file_counts == progress.file_counts {
            latest.file_counts[level] += 1;
            let stored = codec::encode(&(latest, latest.compute_checksum(self.span_length)));
            self.files.write_file(PROGRESS_ID, stored.into())?;
            let mut shared = self.progress.write();
            if shared.file_counts == progress.file_counts {
                *shared = latest;
            }
        }
        Ok(Some(length))
    }

    /// Returns the heights of the chunks of `member` that `query` selects, unless the node cannot tell. With a
    /// probability of 2^-55 for each subject and indexed transaction, it adds another height.
    pub fn find_chunks(
        &self,
        history: &History,
        member: MemberId,
        query: &SubjectQuery,
    ) -> Option<Vec<u64>> {
        let progress = self.progress.read();
        let unindexed = progress.file_counts[0] * self.span_length..query.height.checked_add(1)?;
        if query.height > history.header.last_height
            || unindexed.end > unindexed.start + MAX_UNINDEXED_BLOCK_COUNT
        {
            return None;
        }
        let keys = query.subjects.iter().copied().map(progress.create_hasher(member));
        let found = self.find_heights(&progress, &keys.collect());
        drop(progress);
        let mut heights = found.inspect_err(|error| self.handle_error(error)).ok()?;
        heights.retain(|&height| height <= query.height);
        if !unindexed.is_empty() {
            let log =
                history.get_value::<MemberLog>(Key::MemberLog(member)).ok()?.unwrap_or_default();
            let subjects = BTreeSet::from_iter(&query.subjects);
            visit_subjects(&log, history, unindexed, |subject, height| {
                heights.extend(subjects.contains(&subject).then_some(height))
            })
            .ok()?;
        }
        (heights.len() <= MAX_CHUNK_HEIGHT_COUNT).then(|| heights.into_iter().collect())
    }

    fn find_heights(&self, progress: &Progress, keys: &BTreeSet<u64>) -> io::Result<BTreeSet<u64>> {
        let (mut heights, mut entries) = (BTreeSet::new(), Vec::new());
        for &key in keys {
            let mut span = 0;
            while let Some(level) = (0..LEVEL_COUNT)
                .rfind(|&level| get_file_number(level, span, key) < progress.file_counts[level])
            {
                let file = self.get_file(progress, level, get_file_number(level, span, key));
                file.read_entries(key, KEY_BITS, &mut entries)?;
                heights.extend(entries.drain(..).filter(|it| it.key() == key).map(Entry::height));
                span += count_spans(level);
            }
            if heights.len() > MAX_CHUNK_HEIGHT_COUNT {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
        }
        Ok(heights)
    }

    fn read_span(
        &self,
        progress: &Progress,
        history: &History,
        span: u64,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, start) = (Vec::new(), span * self.span_length);
        for value in history.scan_range(Key::MemberLog(MemberId(0)).to_open_range()) {
            let (key, log) = value?;
            let hash = progress
                .create_hasher(MemberId(*key.last().expect("the key ends with the member")));
            visit_subjects(
                &parse_value(&log)?,
                history,
                start..start + self.span_length,
                |subject, height| entries.push(Entry::new(hash(subject), height)),
            )?;
        }
        entries.sort_unstable();
        entries.dedup();
        Ok(entries)
    }

    /// Returns the entries of file `number` of `level`. It first removes the inputs of the previous 8 files, which
    /// a crash therefore never leaves behind.
    fn merge_files(
        &self,
        progress: &Progress,
        level: usize,
        number: u64,
    ) -> io::Result<Vec<Entry>> {
        if number > 0 && number.is_multiple_of(FAN_OUT) {
            for input in list_inputs(level, number - 1).1 {
                self.files.remove_file(self.get_file(progress, level - 1, input).id)?;
            }
        }
        let (mut entries, (key, inputs)) = (Vec::new(), list_inputs(level, number));
        for input in inputs {
            self.get_file(progress, level - 1, input).read_entries(
                key,
                FAN_OUT_BITS,
                &mut entries,
            )?;
        }
        // The stable sort merges the ascending runs.
        entries.sort();
        Ok(entries)
    }

    fn get_file(&self, progress: &Progress, level: usize, number: u64) -> SubjectFile<'_> {
        let (id, prefix_bit_count) =
            (level as u64 * LEVEL_ID_STEP + number, FAN_OUT_BITS * level as u32);
        SubjectFile { files: &*self.files, salt: progress.salt, id, prefix_bit_count }
    }

    /// A file of a high level depends on most of the history, so any corruption restarts the whole index.
    fn handle_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            warn!(%error, "rebuilding the subject index from the segments");
            self.progress.write().file_counts = [0; _];
        }
    }
}

/// Calls `visit` with the subject of each transaction in the chunks of `log` at `heights`, and its chunk's height.
fn visit_subjects(
    log: &MemberLog,
    history: &History,
    heights: Range<u64>,
    mut visit: impl FnMut(Tag, u64),
) -> io::Result<()> {
    for chunk in log.scan_chunks(history, heights) {
        let (height, chunk) = chunk?;
        chunk.into_transactions().for_each(|it| visit(Subject::from_transaction(&it).0, height));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
