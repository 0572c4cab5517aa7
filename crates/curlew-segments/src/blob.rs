//! The digest and the compression of blobs.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::segment::BlobId;
use zstd::bulk::{Compressor, Decompressor};

/// The largest blob. The largest policy fits into it, and it fits into a frame of the transport.
pub const MAX_BLOB_BYTES: usize = 24 << 20;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    // A new context executes `cpuid`, which traps in a virtual machine.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Supplies blobs from a disk or from ledger nodes.
pub trait BlobSource: Send + Sync {
    /// Returns the verified content of the first of `ids`, and of as many following ones as it has
    /// at hand.
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>>;
}

/// Returns the digest of a blob. It covers the uncompressed `content`, so it does not depend on the
/// version of the compressor.
pub fn hash_blob(content: &[u8]) -> Digest {
    Digest::compute("segment/blob", content)
}

/// Returns `content` as it is stored and sent.
pub fn compress_blob(content: &[u8]) -> Bytes {
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content));
    compressed.expect("compression in memory succeeds").into()
}

/// Returns `None` if `compressed` is malformed, or its content has more than `max_bytes`.
pub fn decompress_blob(compressed: &[u8], max_bytes: usize) -> Option<Bytes> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed).ok()??;
    let length = usize::try_from(length).ok().filter(|&length| length <= max_bytes)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, length)).ok().map(Bytes::from)
}

/// Returns the content of `compressed`, if it is the blob `id`.
pub fn verify_blob(id: &BlobId, compressed: &[u8]) -> Option<Bytes> {
    decompress_blob(compressed, MAX_BLOB_BYTES).filter(|content| hash_blob(content) == id.digest)
}

/// Returns the contents of the longest prefix of `compressed` that matches `ids`, unless it is empty.
pub fn verify_blobs(ids: &[BlobId], compressed: &[Bytes]) -> Option<Vec<Bytes>> {
    let contents = ids.iter().zip(compressed).map_while(|(id, blob)| verify_blob(id, blob));
    Some(Vec::from_iter(contents)).filter(|contents| !contents.is_empty())
}
