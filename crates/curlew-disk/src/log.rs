//! An append-only log of checksummed records in numbered segment files.
//!
//! Each process start opens a new segment, so a torn tail is never appended to or truncated, and a
//! location never refers to two different records. It removes the empty segments of earlier starts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::frame::{FRAME_HEADER_BYTES, encode_frame, read_frame};
use crate::{Disk, WritableFile, get_numbered_path, ignore_missing, list_numbered_files};

const SEGMENT_BYTES: u32 = 1 << 30;
/// What [`Log::pad_segment`] writes at a time.
const PADDING_BYTES: u64 = 128 << 10;
const PAGE_BYTES: usize = 4096;

/// Where a record starts. The default value precedes every record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    /// The number of the segment file.
    pub segment: u32,
    offset: u32,
}

impl Location {
    /// Encodes the location.
    pub fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.segment) << 32 | u64::from(self.offset)).to_le_bytes()
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        let value = u64::from_le_bytes(bytes);
        Self { segment: (value >> 32) as u32, offset: value as u32 }
    }
}

/// The length of each segment file, by its number.
pub struct Extent(BTreeMap<u64, u64>);

impl Extent {
    /// Whether the segment of `location` exists and extends beyond it.
    pub fn contains(&self, location: Location) -> bool {
        let length = self.0.get(&location.segment.into());
        length.is_some_and(|&length| u64::from(location.offset) < length)
    }
}

struct Writer {
    file: Arc<dyn WritableFile>,
    end: Location,
    /// Where the zeros after `end` end.
    padded_length: u64,
}

impl Writer {
    fn new(file: Arc<dyn WritableFile>, segment: u32) -> Self {
        Self { file, end: Location { segment, offset: 0 }, padded_length: 0 }
    }

    fn start_next_segment(&mut self, disk: &dyn Disk, directory: &Path) -> io::Result<()> {
        self.file.sync_data()?;
        *self = create_segment(disk, directory, self.end.segment + 1)?;
        Ok(())
    }
}

/// An append-only log. Any thread may append, sync and read.
pub struct Log {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    writer: Mutex<Writer>,
    /// Every record before this location is durable. The lock makes concurrent syncs share one.
    synced_end: Mutex<Location>,
}

impl Log {
    /// Opens the log and passes every intact record from `scan_start` on to `visit`.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: PathBuf,
        scan_start: Location,
        mut visit: impl FnMut(Location, &[u8]),
    ) -> io::Result<Self> {
        disk.create_directory(&directory)?;
        let last_segment = Self::scan(&*disk, &directory, scan_start, |location, payload| {
            visit(location, payload);
            io::Result::Ok(())
        })?;
        let writer = replace_empty_segments(&*disk, &directory, last_segment + 1)?;
        Ok(Self { disk, directory, synced_end: Mutex::new(writer.end), writer: Mutex::new(writer) })
    }

    /// Passes every intact record from `start` on to `visit`, and returns the last segment.
    pub fn scan<E: From<io::Error>>(
        disk: &dyn Disk,
        directory: &Path,
        start: Location,
        mut visit: impl FnMut(Location, &[u8]) -> Result<(), E>,
    ) -> Result<u32, E> {
        let mut last_segment = start.segment;
        for number in list_numbered_files(disk, directory)? {
            let Some(segment) = u32::try_from(number).ok().filter(|&s| s >= start.segment) else {
                continue;
            };
            last_segment = segment;
            let path = get_numbered_path(directory, number);
            // The previous process may have been killed before it synced these records.
            disk.sync_file(&path)?;
            let file = disk.open_for_reading(&path)?;
            let mut location = Location { segment, offset: 0 }.max(start);
            while let Some(payload) = read_frame(&*file, location.offset)? {
                visit(location, &payload)?;
                location.offset += FRAME_HEADER_BYTES + payload.len() as u32;
            }
        }
        Ok(last_segment)
    }

    /// Returns the end of the last record.
    pub fn get_end(&self) -> Location {
        self.writer.lock().end
    }

    /// Returns the current length of each segment.
    pub fn read_extent(&self) -> io::Result<Extent> {
        // Pruning may remove a file after it was listed.
        let read_length = |number| {
            let length = self.disk.get_file_length(&get_numbered_path(&self.directory, number));
            Ok((number, ignore_missing(length)?.unwrap_or(0)))
        };
        let lengths =
            list_numbered_files(&*self.disk, &self.directory)?.into_iter().map(read_length);
        lengths.collect::<io::Result<_>>().map(Extent)
    }

    /// Appends a record, which is durable after [`Self::sync_through`].
    pub fn append(&self, payload: &[u8]) -> io::Result<Location> {
        let frame = encode_frame(payload)?;
        let mut writer = self.writer.lock();
        if writer.end.offset >= SEGMENT_BYTES {
            writer.start_next_segment(&*self.disk, &self.directory)?;
        }
        let location = writer.end;
        writer.file.write_bytes(location.offset.into(), &frame)?;
        writer.end.offset += frame.len() as u32;
        Ok(location)
    }

    /// Extends the file with zeros once the records have overwritten the last ones. The sync of a record that
    /// overwrites them commits no metadata. [`Self::read_extent`] counts the zeros too.
    pub(crate) fn pad_segment(&self) -> io::Result<()> {
        let Writer { file, end, padded_length } = &mut *self.writer.lock();
        let start = u64::from(end.offset);
        if start < *padded_length {
            return Ok(());
        }
        *padded_length = start + PADDING_BYTES;
        // After one long write, the page cache would count each later record as that long.
        let mut offsets = (start..*padded_length).step_by(PAGE_BYTES);
        offsets.try_for_each(|offset| file.write_bytes(offset, &[0; PAGE_BYTES]))
    }

    /// Makes `payload` durable as the first record of a new segment, and deletes the earlier segments.
    pub fn replace_records(&self, payload: &[u8]) -> io::Result<()> {
        let segment = self.get_end().segment + 1;
        *self.writer.lock() = create_segment(&*self.disk, &self.directory, segment)?;
        self.sync_through(self.append(payload)?)?;
        let numbers = list_numbered_files(&*self.disk, &self.directory)?.into_iter();
        let mut earlier = numbers.filter(|&number| number < u64::from(segment));
        earlier.try_for_each(|number| {
            self.disk.remove_file(&get_numbered_path(&self.directory, number))
        })
    }

    /// Deletes the segments before that of `start` that are not `retained`, and starts a new segment
    /// so that a later call can delete the current one.
    pub fn remove_segments(&self, start: Location, retained: &BTreeSet<u32>) -> io::Result<()> {
        for number in list_numbered_files(&*self.disk, &self.directory)? {
            if u32::try_from(number).is_ok_and(|it| it < start.segment && !retained.contains(&it)) {
                self.disk.remove_file(&get_numbered_path(&self.directory, number))?;
            }
        }
        self.writer.lock().start_next_segment(&*self.disk, &self.directory)
    }

    /// Makes the record at `location` and every earlier one durable.
    pub fn sync_through(&self, location: Location) -> io::Result<()> {
        let mut synced_end = self.synced_end.lock();
        if location >= *synced_end {
            let (file, end) = {
                let writer = self.writer.lock();
                (writer.file.clone(), writer.end)
            };
            file.sync_data()?;
            *synced_end = end;
        }
        Ok(())
    }

    /// Returns `None` if the record is absent or fails its checksum.
    pub fn read(&self, location: Location) -> io::Result<Option<Vec<u8>>> {
        if location == Location::default() {
            return Ok(None);
        }
        let path = get_numbered_path(&self.directory, location.segment.into());
        match ignore_missing(self.disk.open_for_reading(&path))? {
            Some(file) => read_frame(&*file, location.offset),
            None => Ok(None),
        }
    }
}

fn create_segment(disk: &dyn Disk, directory: &Path, segment: u32) -> io::Result<Writer> {
    let path = get_numbered_path(directory, segment.into());
    let file = disk.create_file(&path)?.into();
    disk.sync_directory(directory)?;
    Ok(Writer::new(file, segment))
}

/// Creates `segment` and removes the empty ones, so that repeated starts on a full disk add no file.
///
/// An empty segment may have lost records that an index still names, so its number must not be used again.
/// The rename ensures that: whichever step fails, the directory keeps its highest number.
fn replace_empty_segments(disk: &dyn Disk, directory: &Path, segment: u32) -> io::Result<Writer> {
    let mut empty_paths = Vec::new();
    for number in list_numbered_files(disk, directory)? {
        let path = get_numbered_path(directory, number);
        if disk.get_file_length(&path)? == 0 {
            empty_paths.push(path);
        }
    }
    let Some(last_path) = empty_paths.pop() else {
        return create_segment(disk, directory, segment);
    };
    let path = get_numbered_path(directory, segment.into());
    disk.rename_file(&last_path, &path)?;
    disk.sync_directory(directory)?;
    empty_paths.iter().try_for_each(|path| disk.remove_file(path))?;
    let file = disk.open_for_writing(&path)?.into();
    Ok(Writer::new(file, segment))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SimulatedDisk, SystemDisk};

    fn open_log(directory: &Path, scan_start: Location) -> (Log, Vec<Vec<u8>>) {
        let mut payloads = Vec::new();
        let log = Log::open(Arc::new(SystemDisk), directory.into(), scan_start, |_, p| {
            payloads.push(p.to_vec())
        });
        (log.unwrap(), payloads)
    }

    #[test]
    fn truncation_at_any_byte_keeps_the_intact_records_and_later_appends() {
        for length in 0..=22 {
            let directory = tempfile::tempdir().unwrap();
            let (log, _) = open_log(directory.path(), Location::default());
            let second_location = log.append(b"one").and_then(|_| log.append(b"two")).unwrap();
            let segment =
                std::fs::File::options().write(true).open(get_numbered_path(directory.path(), 1));
            segment.unwrap().set_len(length).unwrap();

            let (log, _) = open_log(directory.path(), Location::default());
            log.append(b"new").unwrap();
            assert_eq!(log.read(second_location).unwrap().is_some(), length == 22);
            let mut expected = [b"one", b"two"][..length as usize / 11].to_vec();
            expected.push(b"new");
            assert_eq!(open_log(directory.path(), Location::default()).1, expected);
        }
    }

    #[test]
    fn failed_starts_leave_one_empty_segment() {
        for operation_count in 0..10 {
            let (disk, directory) = (SimulatedDisk::default(), Path::new("/log"));
            let open = || {
                Log::open(Arc::new(disk.clone()), directory.into(), Location::default(), |_, _| {})
            };
            let location = open().unwrap().append(b"one").unwrap();
            for _ in 0..20 {
                disk.set_remaining_operations(Some(operation_count));
                drop(open());
                assert!(disk.list_paths().len() <= 2, "after {operation_count} operations");
            }
            disk.set_remaining_operations(None);
            assert_eq!(open().unwrap().read(location).unwrap().unwrap(), b"one");
        }
    }

    #[test]
    fn empty_segments_are_removed_and_their_numbers_are_not_used_again() {
        let directory = tempfile::tempdir().unwrap();
        let lost_location = open_log(directory.path(), Location::default()).0.append(b"lost");
        for number in 1..=5 {
            std::fs::write(get_numbered_path(directory.path(), number), []).unwrap();
        }
        let (log, _) = open_log(directory.path(), Location::default());
        log.append(b"new").unwrap();
        assert_eq!(list_numbered_files(&SystemDisk, directory.path()).unwrap(), [6]);
        assert_eq!(log.read(lost_location.unwrap()).unwrap(), None);
    }

    #[test]
    fn corrupt_record_is_not_returned() {
        let directory = tempfile::tempdir().unwrap();
        let (log, _) = open_log(directory.path(), Location::default());
        let (first, second) = (log.append(b"one").unwrap(), log.append(b"two").unwrap());
        log.writer.lock().file.write_bytes(9, b"x").unwrap();
        assert_eq!(log.read(first).unwrap(), None);
        assert_eq!(open_log(directory.path(), second).1, [b"two"]);
    }
}
