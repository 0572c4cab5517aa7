//! An ordered key-value store that authenticates every read, absences included.
//!
//! It is a log-structured merge tree of immutable sorted *runs*. A run is a Merkle
//! B+ tree: a pointer to a page or a Bloom filter holds its SHA-256 digest, and the footer holds
//! the pointer to the root. The footers form a hash chain that starts at a digest of the caller's
//! choice. There is no manifest. An optional [log](Store::open_write_log) has the writes since the last flush.
//!
//! Whatever happens to the files, a read therefore either fails or returns what it would have
//! returned after some prefix of the writes, and that prefix is fixed when the store opens.
//! Opening reads only the footers, and no byte is parsed before it is verified.
//!
//! With several directories, each holds a copy of every run, and one copy repairs another.

mod appender;
mod error;
mod filter;
mod footer;
mod maintenance;
mod merge;
mod pacer;
mod page;
mod recovery;
mod run;
mod store;
mod write_log;
mod writer;

pub use self::appender::WriteCallback;
pub use self::error::is_corruption;
pub use self::store::{MergeFilter, RowPredicate, Store};

/// A key, which starts with its table, and a value.
type Entry = (bytes::Bytes, bytes::Bytes);
