//! The content of the ledger's segments: immutable blobs under one copy-on-write Merkle B-tree.
//!
//! Each segment adds its values and the tree nodes above them, and every pointer has the digest of
//! its target. A certified header therefore authenticates each value of all history, and each
//! absence, whichever node supplies the blobs.

mod blob;
mod chunk;
mod cursor;
mod history;
mod key;
mod member_log;
#[cfg(test)]
mod tests;
mod tree;
mod value;

pub use self::blob::{
    BlobSource, MAX_BLOB_BYTES, compress_blob, decompress_blob, hash_blob, verify_blob,
    verify_blobs,
};
pub use self::chunk::{BatchChunk, Commitments};
pub use self::cursor::TreeCursor;
pub use self::history::History;
pub use self::key::Key;
pub use self::member_log::{MemberBatch, MemberChunk, MemberLog, TaggedTransaction, may_read_blob};
pub use self::tree::{SegmentContent, TreeWriter};
pub use crate::value::{create_data_error, parse_value};
