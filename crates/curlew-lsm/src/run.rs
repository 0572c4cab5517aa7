//! Verified reads of one immutable run.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_disk::{Disk, SystemDisk};
use tracing::warn;

use crate::Entry;
use crate::error::{Corruption, add_path};
use crate::filter::may_contain;
use crate::footer::{CORRUPT_EXTENSION, Footer};
use crate::pacer::Pacer;
use crate::page::{Page, Pointer, Subtree, hash_page};

/// Verified pages and filters, by digest.
pub(crate) type PageCache = quick_cache::sync::Cache<Digest, Bytes, PageWeighter>;

#[derive(Clone)]
pub(crate) struct PageWeighter;

impl quick_cache::Weighter<Digest, Bytes> for PageWeighter {
    fn weight(&self, _: &Digest, page: &Bytes) -> u64 {
        (size_of::<(Digest, Bytes)>() + page.len()) as u64
    }
}

pub(crate) struct Run {
    pub(crate) footer: Footer,
    /// One for each directory of the store.
    copies: Vec<(PathBuf, File)>,
}

impl Run {
    pub(crate) fn open(directories: &[PathBuf], footer: Footer) -> io::Result<Self> {
        let copies = directories.iter().map(|directory| {
            let path = directory.join(footer.get_file_name());
            let file =
                File::options().read(true).write(true).open(&path).map_err(add_path(&path))?;
            Ok((path, file))
        });
        Ok(Self { footer, copies: copies.collect::<io::Result<_>>()? })
    }

    /// Returns the length of the file up to the end of the root page.
    pub(crate) fn count_bytes(&self) -> u64 {
        self.footer.root.page.offset + self.footer.root.page.length as u64
    }

    /// Returns the value of `key`, from the pages and filters that `load_page` supplies.
    pub(crate) fn get_value<E>(
        &self,
        key: &[u8],
        key_hash: u64,
        load_page: impl Fn(Pointer) -> Result<Bytes, E>,
    ) -> Result<Option<Bytes>, E> {
        let mut subtree = self.footer.root;
        loop {
            if let Some(filter) = subtree.filter
                && !may_contain(&load_page(filter)?, key_hash)
            {
                return Ok(None);
            }
            let page = Page(load_page(subtree.page)?);
            let index = page.find_index(key);
            if index == page.len() {
                return Ok(None);
            } else if subtree.is_leaf {
                let is_present = page.get_key(index) == key;
                return Ok(is_present.then(|| Bytes::copy_from_slice(page.get_value(index))));
            }
            subtree = page.get_subtree(index);
        }
    }

    /// Reads every page and filter of every copy.
    pub(crate) fn verify_pages(&self, pacer: &mut Pacer<'_>) -> io::Result<()> {
        self.copies.iter().for_each(|(path, _)| SystemDisk.evict_cached_files(path));
        let mut subtrees = vec![self.footer.root];
        while let Some(subtree) = subtrees.pop() {
            pacer.record_progress(subtree.page.length, || Ok(()))?;
            subtree.filter.map(|filter| self.read_page(filter)).transpose()?;
            let page = Page(self.read_page(subtree.page)?);
            if !subtree.is_leaf {
                subtrees.extend((0..page.len()).rev().map(|index| page.get_subtree(index)));
            }
        }
        Ok(())
    }

    /// Deletes the files. Reads in progress continue on their descriptors.
    pub(crate) fn remove_files(&self) -> io::Result<()> {
        self.update_paths(|path| SystemDisk.remove_file(path))
    }

    fn update_paths(&self, update: impl Fn(&PathBuf) -> io::Result<()>) -> io::Result<()> {
        self.copies.iter().try_for_each(|(path, _)| match update(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(add_path(path)),
        })
    }

    pub(crate) fn load_page(
        &self,
        cache: Option<&PageCache>,
        pointer: Pointer,
    ) -> io::Result<Bytes> {
        let Some(cache) = cache else { return self.read_page(pointer) };
        match cache.get(&pointer.digest) {
            Some(page) => Ok(page),
            None => {
                self.read_page(pointer).inspect(|page| cache.insert(pointer.digest, page.clone()))
            }
        }
    }

    /// Verifies the page in every copy, and rewrites it where that fails. The run is corrupt only
    /// if every copy could be read and none has the digest.
    fn read_page(&self, Pointer { offset, length, digest }: Pointer) -> io::Result<Bytes> {
        let (mut verified, mut read_error, mut failed_copies) = (None, None, Vec::new());
        for (path, file) in &self.copies {
            let mut content = vec![0; length];
            match file.read_exact_at(&mut content, offset) {
                Ok(()) if hash_page(&content) == digest => {
                    verified = Some(content);
                    continue;
                }
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    read_error = Some(add_path(path)(error));
                }
                _ => {}
            }
            failed_copies.push((path, file));
        }
        let Some(content) = verified else {
            read_error.map_or(Ok(()), Err)?;
            self.update_paths(|path| {
                SystemDisk.rename_file(path, &path.with_extension(CORRUPT_EXTENSION))
            })?;
            return Err(Corruption { path: self.copies[0].0.clone(), offset }.into());
        };
        for (path, file) in failed_copies {
            match file.write_all_at(&content, offset) {
                Ok(()) => warn!(?path, offset, "repaired a page from another copy"),
                Err(error) => warn!(?path, offset, %error, "cannot repair a page"),
            }
        }
        Ok(content.into())
    }
}

/// The entries of a run from a key on, in ascending order. It ends after an error.
pub(crate) struct Cursor<'a> {
    run: Arc<Run>,
    cache: Option<&'a PageCache>,
    first_key: Bytes,
    /// The subtree to enter before the next entry of `path`.
    next_subtree: Option<Subtree>,
    /// From the root down: a page, whether it is a leaf, and the index of its next entry.
    path: Vec<(Page, bool, usize)>,
}

impl<'a> Cursor<'a> {
    pub(crate) fn new(run: Arc<Run>, cache: Option<&'a PageCache>, first_key: Bytes) -> Self {
        Self { next_subtree: Some(run.footer.root), run, cache, first_key, path: Vec::new() }
    }
}

impl Iterator for Cursor<'_> {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(subtree) = self.next_subtree.take() {
                let page = match self.run.load_page(self.cache, subtree.page) {
                    Ok(content) => Page(content),
                    Err(error) => {
                        self.path.clear();
                        return Some(Err(error));
                    }
                };
                let index = page.find_index(&self.first_key);
                self.path.push((page, subtree.is_leaf, index));
            }
            let (page, is_leaf, next_index) = self.path.last_mut()?;
            let index = std::mem::replace(next_index, *next_index + 1);
            if index == page.len() {
                self.path.pop();
            } else if *is_leaf {
                return Some(Ok(page.get_entry(index)));
            } else {
                self.next_subtree = Some(page.get_subtree(index));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::footer::Version;
    use crate::is_corruption;
    use crate::writer::write_run;

    #[test]
    fn read_error_is_no_corruption_and_keeps_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let start = Version { flush_count: 0, digest: Digest([0; 32]) };
        let entries = [("key", "value")].into_iter();
        let mut run = write_run(&[directory.path().into()], start, entries).unwrap();
        let path = run.copies[0].0.clone();
        // A read from a write-only descriptor fails with EBADF.
        run.copies[0].1 = File::options().write(true).open(&path).unwrap();
        let error = run.read_page(run.footer.root.page).unwrap_err();
        assert!(!is_corruption(&error) && path.exists(), "{error}");
    }
}
