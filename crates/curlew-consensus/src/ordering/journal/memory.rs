//! Blobs in memory, from which the journal's image is made.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use parking_lot::Mutex;

use crate::codec;

/// A partition and a blob name.
pub type BlobKey = (String, Vec<u8>);

#[derive(Clone, Default)]
pub struct MemoryBlob(Arc<Mutex<Vec<u8>>>);

#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<BTreeMap<BlobKey, MemoryBlob>>>);

impl MemoryBlob {
    pub fn to_vec(&self) -> Vec<u8> {
        self.0.lock().clone()
    }
}

impl MemoryStorage {
    pub fn from_contents(contents: Vec<(BlobKey, Vec<u8>)>) -> Self {
        let blobs =
            contents.into_iter().map(|(key, bytes)| (key, MemoryBlob(Arc::new(bytes.into()))));
        Self(Arc::new(Mutex::new(blobs.collect())))
    }

    /// Returns the encoded argument of [`Self::from_contents`].
    pub fn to_image(&self) -> Vec<u8> {
        let blobs = self.0.lock();
        codec::encode(&Vec::from_iter(
            blobs.iter().map(|(key, blob)| (key, Bytes::from(blob.to_vec()))),
        ))
    }

    /// Removes every partition whose name sorts before `partition`.
    pub fn remove_partitions_before(&self, partition: &str) {
        self.0.lock().retain(|key, _| key.0.as_str() >= partition);
    }
}

impl Storage for MemoryStorage {
    type Blob = MemoryBlob;

    /// The data directory's format version covers the blobs, so they have none of their own.
    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(MemoryBlob, u64, BlobVersion), Error> {
        let blob = self.0.lock().entry((partition.into(), name.into())).or_default().clone();
        let length = blob.0.lock().len() as u64;
        Ok((blob, length, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.lock().retain(|key, _| key.0 != partition || name.is_some_and(|n| n != key.1));
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let blobs = self.0.lock();
        Ok(blobs.keys().filter(|key| key.0 == partition).map(|key| key.1.clone()).collect())
    }
}

impl Blob for MemoryBlob {
    /// Fails for several buffers, whose lengths only the runtime can set. The journal passes one.
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut buffer = buffers.into().try_into_single().map_err(|_| Error::ReadFailed)?;
        buffer.clear();
        buffer.put(self.read_at(offset, length, options).await?);
        Ok(buffer.into())
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let content = self.0.lock();
        let bytes = content.get(offset as usize..).and_then(|rest| rest.get(..length));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        _: WriteOptions,
    ) -> Result<(), Error> {
        let (bytes, mut content) = (buffers.into().coalesce(), self.0.lock());
        let range = offset as usize..offset as usize + bytes.len();
        if content.len() < range.end {
            content.resize(range.end, 0);
        }
        content[range].copy_from_slice(bytes.as_ref());
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.0.lock().resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
