//! Writes sorted entries as a run, from the leaves up and in bounded memory.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use curlew_disk::{Disk, SystemDisk, ignore_missing};

use crate::error::add_path;
use crate::filter::{build_filter, hash_key};
use crate::footer::{Footer, TEMPORARY_EXTENSION, Version};
use crate::page::{PageBuilder, Pointer, Subtree, hash_page};
use crate::run::Run;

/// A page is written once it has this length. A lookup of an absent key reads and hashes one filter
/// of each large run, and the interior length keeps that filter near 2 KiB.
const LEAF_BYTES: usize = 4096;
const INTERIOR_BYTES: usize = 2048;
/// The most unsynced bytes of a file. A larger burst stalls other commits on the same disk. A merge that
/// is ahead of its schedule also syncs before each pause.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// Durably writes the `entries` of a flush, which are sorted, distinct and at least one, to each directory.
pub(crate) fn write_run(
    directories: &[PathBuf],
    start: Version,
    entries: impl Iterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
) -> io::Result<Run> {
    let mut writer = RunWriter::create(directories, start)?;
    for (key, value) in entries {
        writer.add_entry(key.as_ref(), value.as_ref())?;
    }
    writer.finish_run(None)
}

/// A run that is being written to each directory.
pub(crate) struct RunWriter<'a> {
    directories: &'a [PathBuf],
    start: Version,
    tree: TreeWriter,
}

impl<'a> RunWriter<'a> {
    pub(crate) fn create(directories: &'a [PathBuf], start: Version) -> io::Result<Self> {
        let files = directories.iter().map(|directory| TemporaryFile::create(directory, start));
        let tree = TreeWriter { files: files.collect::<Result<_, _>>()?, ..Default::default() };
        Ok(Self { directories, start, tree })
    }

    /// Adds an entry whose key follows all earlier ones.
    pub(crate) fn add_entry(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.tree.key_hashes.push(hash_key(key));
        self.tree.append_entry(0, key, value)
    }

    /// Syncs the pages that are complete.
    pub(crate) fn sync_data(&mut self) -> io::Result<()> {
        self.tree.files.iter_mut().try_for_each(TemporaryFile::sync_data)
    }

    /// Makes the run durable; it must have an entry. A merge passes the `end` of its last input; a flush
    /// passes `None` and gets the successor of `start`.
    pub(crate) fn finish_run(self, end: Option<Version>) -> io::Result<Run> {
        let Self { directories, start, mut tree } = self;
        let root = tree.write_remaining_pages()?;
        let end = end.unwrap_or_else(|| start.derive_successor(&root));
        let footer = Footer { start, end, root };
        tree.write_bytes(&footer.to_bytes())?;
        tree.files.into_iter().try_for_each(|file| file.publish_run(&footer))?;
        Run::open(directories, footer)
    }
}

/// Durably copies the run with `footer` from `source_directory` to `directory`.
pub(crate) fn copy_run(
    source_directory: &Path,
    directory: &Path,
    footer: &Footer,
) -> io::Result<()> {
    let path = source_directory.join(footer.get_file_name());
    let mut source = File::open(&path).map_err(add_path(&path))?;
    let mut copy = TemporaryFile::create(directory, footer.start)?;
    io::copy(&mut source, &mut copy.file).map_err(add_path(&copy.path))?;
    copy.publish_run(footer)
}

/// A file gets the name of a run only once it is durable, so a crash leaves no invalid run.
struct TemporaryFile {
    path: PathBuf,
    file: BufWriter<File>,
}

impl TemporaryFile {
    /// The runs that are written concurrently differ in `start`.
    fn create(directory: &Path, start: Version) -> io::Result<Self> {
        let path = directory.join(format!("{}.{TEMPORARY_EXTENSION}", start.flush_count));
        // A name that a power loss restored can be a hard link to another file.
        ignore_missing(SystemDisk.remove_file(&path)).map_err(add_path(&path))?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file.map_err(add_path(&path))?);
        Ok(Self { path, file })
    }

    fn sync_data(&mut self) -> io::Result<()> {
        let result = self.file.flush().and_then(|()| self.file.get_ref().sync_data());
        result.map_err(add_path(&self.path))
    }

    fn publish_run(mut self, footer: &Footer) -> io::Result<()> {
        self.sync_data()?;
        SystemDisk
            .rename_file(&self.path, &self.path.with_file_name(footer.get_file_name()))
            .and_then(|()| File::open(self.path.with_file_name("."))?.sync_all())
            .map_err(add_path(&self.path))
    }
}

#[derive(Default)]
struct TreeWriter {
    files: Vec<TemporaryFile>,
    offset: u64,
    /// The unwritten page of each level, starting with the leaf.
    pages: Vec<PageBuilder>,
    /// The hashes of the keys under the unwritten pages of levels 0 and 1.
    key_hashes: Vec<u64>,
    last_written: Option<Subtree>,
}

impl TreeWriter {
    fn append_entry(&mut self, level: usize, key: &[u8], value: &[u8]) -> io::Result<()> {
        if level == self.pages.len() {
            self.pages.push(PageBuilder::default());
        }
        let page = &mut self.pages[level];
        page.append_entry(key, value);
        let is_full = match level {
            0 => page.count_bytes() >= LEAF_BYTES,
            _ => page.count_bytes() >= INTERIOR_BYTES && page.count_entries() > 1,
        };
        if is_full { self.write_page(level) } else { Ok(()) }
    }

    fn write_page(&mut self, level: usize) -> io::Result<()> {
        let page = std::mem::take(&mut self.pages[level]).into_page();
        let filter = (level == 1).then(|| build_filter(&std::mem::take(&mut self.key_hashes)));
        let filter = filter.map(|filter| self.write_bytes(&filter)).transpose()?;
        let subtree = Subtree { page: self.write_bytes(&page.0)?, is_leaf: level == 0, filter };
        self.last_written = Some(subtree);
        let value = postcard::to_stdvec(&subtree).expect("a subtree is encodable");
        self.append_entry(level + 1, page.get_key(page.len() - 1), &value)
    }

    /// Returns the root. A top page with a single subtree is left out.
    fn write_remaining_pages(&mut self) -> io::Result<Subtree> {
        for level in 0.. {
            match self.pages[level].count_entries() {
                0 => {}
                1 if level > 0 && level + 1 == self.pages.len() => break,
                _ => self.write_page(level)?,
            }
        }
        Ok(self.last_written.expect("a run has an entry"))
    }

    fn write_bytes(&mut self, content: &[u8]) -> io::Result<Pointer> {
        let offset = self.offset;
        self.offset += content.len() as u64;
        for copy in &mut self.files {
            copy.file.write_all(content).map_err(add_path(&copy.path))?;
            if offset / SYNC_INTERVAL_BYTES != self.offset / SYNC_INTERVAL_BYTES {
                copy.sync_data()?;
            }
        }
        Ok(Pointer { offset, length: content.len(), digest: hash_page(content) })
    }
}
