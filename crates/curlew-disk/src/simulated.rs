//! A disk in memory that fails on demand and loses unsynced sectors and directory changes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;
use rand::rngs::StdRng;

use crate::{Disk, ReadableFile, WritableFile};

const SECTOR_BYTES: usize = 512;

/// A [`Disk`] in memory. Its clones share the same files.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    inodes: Vec<Inode>,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    unsynced_name_changes: Vec<NameChange>,
    /// The number of changes that still succeed; `None` for all.
    remaining_operations: Option<u32>,
    tears_failed_sync: bool,
}

#[derive(Clone, Default)]
struct Inode {
    content: Vec<u8>,
    durable_content: Vec<u8>,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
    /// The device has only zeros, which the page cache hides.
    is_zeroed_under_cache: bool,
}

/// A creation, removal or rename, which a power loss keeps or drops as a whole.
#[derive(Clone)]
struct NameChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, usize)>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<PathBuf, usize>) {
        names.retain(|path, _| Some(path) != self.removed.as_ref());
        names.extend(self.added.clone());
    }

    fn affects_directory(&self, directory: &Path) -> bool {
        let mut paths = self.removed.iter().chain(self.added.iter().map(|(path, _)| path));
        paths.any(|path| path.parent() == Some(directory))
    }
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operations {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn change_names(&mut self, change: NameChange) -> io::Result<()> {
        self.count_operation()?;
        change.apply(&mut self.names);
        self.unsynced_name_changes.push(change);
        Ok(())
    }

    fn find_inode(&self, path: &Path) -> io::Result<usize> {
        Ok(*self.names.get(path).ok_or(io::ErrorKind::NotFound)?)
    }
}

fn write_range(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl SimulatedDisk {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Returns an independent disk with the same durable and unsynced state.
    pub fn copy_disk(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_state().clone())))
    }

    /// Lets `count` further changes succeed and fails the later ones; `None` lets all succeed.
    pub fn set_remaining_operations(&self, count: Option<u32>) {
        self.lock_state().remaining_operations = count;
    }

    /// Keeps a random subset of the unsynced sectors and directory changes.
    pub fn lose_power(&self, rng: &mut StdRng) {
        let state = &mut *self.lock_state();
        let probability = [0.0, 0.5, 0.98, 1.0][rng.random_range(0..4)];
        for change in state.unsynced_name_changes.drain(..) {
            if rng.random_bool(probability) {
                change.apply(&mut state.durable_names);
            }
        }
        state.names = state.durable_names.clone();
        let linked: BTreeSet<_> = state.names.values().copied().collect();
        for (number, inode) in state.inodes.iter_mut().enumerate() {
            if !linked.contains(&number) {
                *inode = Inode::default();
            }
            for (offset, bytes) in inode.unsynced_writes.drain(..) {
                for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                    if rng.random_bool(probability) {
                        let offset = offset + index * SECTOR_BYTES;
                        write_range(&mut inode.durable_content, offset, sector);
                    }
                }
            }
            inode.content.clone_from(&inode.durable_content);
        }
    }

    /// Returns the path of every file.
    pub fn list_paths(&self) -> Vec<PathBuf> {
        self.lock_state().names.keys().cloned().collect()
    }

    /// Zeroes a file on the device. Reads show that only after [`Disk::evict_cached_files`].
    pub fn zero_under_cache(&self, path: &Path) {
        let mut state = self.lock_state();
        let inode = state.find_inode(path).unwrap();
        state.inodes[inode].is_zeroed_under_cache = true;
    }

    /// Changes what reads of a file return.
    pub fn edit_file<T>(&self, path: &Path, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut state = self.lock_state();
        let inode = state.find_inode(path).unwrap();
        edit(&mut state.inodes[inode].content)
    }
}

impl Disk for SimulatedDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let exists = self.lock_state().names.contains_key(path);
        if exists { Err(io::ErrorKind::AlreadyExists.into()) } else { self.open_for_writing(path) }
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let mut state = self.lock_state();
        if !state.names.contains_key(path) {
            let added = Some((path.into(), state.inodes.len()));
            state.change_names(NameChange { removed: None, added })?;
            state.inodes.push(Inode::default());
        }
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode: state.find_inode(path)? }))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>> {
        let inode = self.lock_state().find_inode(path)?;
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode }))
    }

    fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        let state = self.lock_state();
        Ok(state.inodes[state.find_inode(path)?].content.len() as u64)
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        let inode = self.lock_state().find_inode(path)?;
        SimulatedFile { disk: self.clone(), inode }.sync_data()
    }

    fn list_file_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let get_name = |path: &PathBuf| {
            Some(path.strip_prefix(directory).ok()?.iter().next()?.to_str()?.into())
        };
        let mut names: Vec<String> = self.list_paths().iter().filter_map(get_name).collect();
        names.dedup();
        Ok(names)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        let added = Some((to.into(), state.find_inode(from)?));
        state.change_names(NameChange { removed: Some(from.into()), added })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.lock_state().change_names(NameChange { removed: Some(path.into()), added: None })
    }

    fn remove_directory(&self, _directory: &Path) -> io::Result<()> {
        self.lock_state().count_operation()
    }

    fn create_directory(&self, _directory: &Path) -> io::Result<()> {
        self.lock_state().count_operation()
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let state = &mut *self.lock_state();
        state.count_operation()?;
        let changes = &mut state.unsynced_name_changes;
        for change in changes.extract_if(.., |change| change.affects_directory(directory)) {
            change.apply(&mut state.durable_names);
        }
        Ok(())
    }

    fn evict_cached_files(&self, path: &Path) {
        let State { names, inodes, .. } = &mut *self.lock_state();
        for (_, &number) in names.iter().filter(|(name, _)| name.starts_with(path)) {
            let inode = &mut inodes[number];
            if std::mem::take(&mut inode.is_zeroed_under_cache) {
                inode.content.fill(0);
                inode.durable_content.fill(0);
            }
        }
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
}

impl WritableFile for SimulatedFile {
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let offset = offset as usize;
        let mut state = self.disk.lock_state();
        state.count_operation()?;
        let inode = &mut state.inodes[self.inode];
        write_range(&mut inode.content, offset, bytes);
        inode.unsynced_writes.push((offset, bytes.to_vec()));
        Ok(())
    }

    /// As on Linux, the writes of a failed sync stay readable, and no later sync stores them.
    /// Every other failure stores their first sectors.
    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.disk.lock_state();
        let writes = std::mem::take(&mut state.inodes[self.inode].unsynced_writes);
        let result = state.count_operation();
        state.tears_failed_sync ^= result.is_err();
        for (offset, bytes) in writes {
            let length = match result {
                Ok(()) => bytes.len(),
                Err(_) if state.tears_failed_sync => bytes.len().min(SECTOR_BYTES),
                Err(_) => continue,
            };
            write_range(&mut state.inodes[self.inode].durable_content, offset, &bytes[..length]);
        }
        result
    }
}

impl ReadableFile for SimulatedFile {
    fn read_range(&self, offset: u64, max_length: usize) -> io::Result<Vec<u8>> {
        let state = self.disk.lock_state();
        let rest = state.inodes[self.inode].content.get(offset as usize..).unwrap_or_default();
        Ok(rest[..max_length.min(rest.len())].to_vec())
    }
}
