//! The gateway's read model: an index of the ledger's public results, and the queries on it.
//!
//! All of it follows from certified blocks. It holds no plaintext, seed or share.

pub mod activity;
pub mod day_reports;
mod days;
mod groups;
pub mod holder_reports;
pub mod holders;
pub mod index;
mod index_writer;
pub mod job_summaries;
pub mod listing;
pub mod memory_store;
mod reaudits;
pub mod replay;
mod session;
pub mod summary;
mod totals;

pub use self::days::IndexedVerdict;
pub use self::groups::GroupRow;
pub use self::index_writer::{Change, IndexWriter};
pub use self::session::SessionId;
pub use self::totals::{HELD_DATES_KEY, HeldDates};
