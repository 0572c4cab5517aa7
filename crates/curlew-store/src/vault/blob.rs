//! A partition's data files: append-only sequences of blobs, each encrypted under its own key.
//!
//! Only the manifest has the keys, so a blob is erased by writing a manifest that omits it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_disk::{BLOCK_BYTES, ReadableFile, WritableFile};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Layout;
use crate::directory::Directory;
use crate::error::{IoContext, ReadError, Result};
use crate::segment::{
    TAG_BYTES, create_cipher, create_constant_nonce, generate_random_bytes, open_bytes, seal_suffix,
};

/// Blobs are written and synced in pieces of this size. All auditors of a machine stage a job's rows
/// at once, and a commit of the intake log waits behind whatever they have queued at the disk.
const WRITE_BYTES: usize = 128 << 10;

/// The address and key of a blob.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Blob {
    pub(super) file_number: u64,
    offset: u64,
    /// Includes the tag.
    pub(super) length: u64,
    key: Zeroizing<[u8; 32]>,
}

/// How long a blob is expected to live. Mixing lifetimes in a file would force compactions.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lifetime {
    /// Flows, and chunks that await merging.
    Short,
    Long,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DataFile {
    pub(super) lifetime: Lifetime,
    /// The durable length, a multiple of the block size. A crash may have left more bytes.
    pub(super) length: u64,
}

/// The data files of a partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FileTable {
    pub(super) files: BTreeMap<u64, DataFile>,
    next_number: u64,
}

pub(super) fn get_data_path(partition_path: &Path, file_number: u64) -> PathBuf {
    partition_path.join(format!("data.{file_number}"))
}

pub(super) fn parse_data_file_name(name: &str) -> Option<u64> {
    name.strip_prefix("data.")?.parse().ok()
}

/// Open files, which stay readable if a later update deletes them.
pub(super) struct BlobReader {
    partition_path: PathBuf,
    files: BTreeMap<u64, Box<dyn ReadableFile>>,
    /// Has the intake files that flows refer to.
    pub(super) directory: Arc<Directory>,
}

impl BlobReader {
    pub(super) fn evict_cached_files(&self) {
        self.directory.disk.evict_cached_files(&self.partition_path);
    }

    pub(super) fn open(directory: &Arc<Directory>, path: &Path, table: &FileTable) -> Result<Self> {
        let mut files = BTreeMap::new();
        for &number in table.files.keys() {
            let path = get_data_path(path, number);
            match directory.disk.open_for_reading(&path) {
                Ok(file) => drop(files.insert(number, file)),
                Err(error) => ReadError::from_io(error, &path).ignore_corruption()?,
            }
        }
        Ok(Self { partition_path: path.into(), files, directory: directory.clone() })
    }

    pub(super) fn read_blob(&self, blob: &Blob) -> Result<Vec<u8>, ReadError> {
        let file = self.files.get(&blob.file_number).ok_or(ReadError::Corrupt)?;
        let bytes = file.read_range(blob.offset, blob.length as usize).map_err(|error| {
            ReadError::from_io(error, &get_data_path(&self.partition_path, blob.file_number))
        })?;
        open_bytes(&create_cipher(&blob.key), create_constant_nonce(), bytes)
            .ok_or(ReadError::Corrupt)
    }
}

struct Output {
    file_number: u64,
    path: PathBuf,
    file: Box<dyn WritableFile>,
    /// The ciphertext that belongs at `written_offset`.
    buffer: Vec<u8>,
    written_offset: u64,
}

impl Output {
    fn get_length(&self) -> u64 {
        self.written_offset + self.buffer.len() as u64
    }

    /// Makes the first `length` bytes of the buffer durable.
    fn sync_prefix(&mut self, length: usize) -> Result<()> {
        for piece in self.buffer[..length].chunks(WRITE_BYTES) {
            self.file.write_blocks(self.written_offset, piece).context("write", &self.path)?;
            self.file.sync_data().context("sync", &self.path)?;
            self.written_offset += piece.len() as u64;
        }
        self.buffer.drain(..length);
        Ok(())
    }
}

/// Appends blobs after the durable ends of the files.
pub(super) struct BlobWriter<'a> {
    directory: &'a Directory,
    layout: &'a Layout,
    partition_path: PathBuf,
    table: FileTable,
    /// Files from this number on were created by this writer.
    first_new_number: u64,
    /// Files below this number are not appended to.
    first_open_number: u64,
    /// By [`Lifetime`].
    outputs: [Option<Output>; 2],
}

impl<'a> BlobWriter<'a> {
    pub(super) fn new(
        directory: &'a Directory,
        layout: &'a Layout,
        partition_path: PathBuf,
        table: FileTable,
    ) -> Self {
        let (first_new_number, outputs) = (table.next_number, [None, None]);
        Self {
            directory,
            layout,
            partition_path,
            table,
            first_new_number,
            first_open_number: 0,
            outputs,
        }
    }

    /// Directs the blobs to new files, so that the existing ones can be deleted without them.
    pub(super) fn close_existing_files(&mut self) {
        self.first_open_number = self.first_new_number;
    }

    pub(super) fn append_blob(&mut self, lifetime: Lifetime, plaintext: &[u8]) -> Result<Blob> {
        let mut output = match self.outputs[lifetime as usize].take() {
            Some(output) => output,
            None => self.open_output(lifetime)?,
        };
        let (offset, start) = (output.get_length(), output.buffer.len());
        let key = Zeroizing::new(generate_random_bytes());
        // A buffer that grew for the tag or the padding would be copied.
        output.buffer.reserve(plaintext.len() + TAG_BYTES + BLOCK_BYTES);
        output.buffer.extend_from_slice(plaintext);
        seal_suffix(&create_cipher(&key), create_constant_nonce(), &mut output.buffer, start);
        let (file_number, length) = (output.file_number, output.get_length() - offset);
        if output.get_length() >= self.layout.file_bytes[lifetime as usize] {
            self.sync_output(output)?;
        } else {
            output.sync_prefix(output.buffer.len() / WRITE_BYTES * WRITE_BYTES)?;
            self.outputs[lifetime as usize] = Some(output);
        }
        Ok(Blob { file_number, offset, length, key })
    }

    /// Makes the blobs durable, and returns the table that includes them.
    pub(super) fn finish(mut self) -> Result<FileTable> {
        for output in std::mem::take(&mut self.outputs).into_iter().flatten() {
            self.sync_output(output)?;
        }
        if self.table.next_number > self.first_new_number {
            self.directory.sync_directory(&self.partition_path)?;
        }
        Ok(self.table)
    }

    fn open_output(&mut self, lifetime: Lifetime) -> Result<Output> {
        let FileTable { files, next_number } = &mut self.table;
        let file_number = (files.range(self.first_open_number..))
            .rfind(|(_, file)| file.lifetime == lifetime)
            .filter(|(_, file)| file.length < self.layout.file_bytes[lifetime as usize])
            .map_or(*next_number, |(&number, _)| number);
        *next_number = (file_number + 1).max(*next_number);
        let written_offset =
            files.entry(file_number).or_insert(DataFile { lifetime, length: 0 }).length;
        let path = get_data_path(&self.partition_path, file_number);
        let file = self.directory.disk.open_for_writing(&path).context("open", &path)?;
        Ok(Output { file_number, path, file, buffer: Vec::new(), written_offset })
    }

    fn sync_output(&mut self, mut output: Output) -> Result<()> {
        output.buffer.resize(output.buffer.len().next_multiple_of(BLOCK_BYTES), 0);
        output.sync_prefix(output.buffer.len())?;
        let file = self.table.files.get_mut(&output.file_number).expect("the file is registered");
        file.length = output.written_offset;
        Ok(())
    }
}
