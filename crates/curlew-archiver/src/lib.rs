//! The part of a ledger node that builds, stores, repairs and serves segments.
//!
//! It runs apart from consensus and execution, which never wait for it. It reads no clock, and reaches
//! blocks and files only through [`BlockSource`] and [`SegmentFiles`].

mod accumulator;
mod archiver;
mod block_cache;
mod block_source;
mod builder;
mod consolidation;
mod file;
mod history_queries;
mod proofs;
mod settlement;
mod store;
mod subjects;
mod votes;

pub use self::archiver::Archiver;
pub use self::file::{MAX_FILE_BYTES, MemoryFiles, SegmentFiles};
pub use self::store::{Download, SegmentStore};
pub use self::subjects::SubjectIndex;
pub use crate::block_source::BlockSource;
