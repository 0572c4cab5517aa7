//! The gateway's read model: an index of the ledger's public results, and the queries on it.
//!
//! All of it but [`StoredVotes`] follows from certified blocks. It holds no plaintext, seed or share.

pub mod activity;
pub mod anonymity;
pub mod backfill;
mod backlog;
mod batch;
mod coverage;
mod date_ranges;
pub mod day_reports;
mod days;
mod groups;
mod holder_counts;
pub mod holder_reports;
pub mod holders;
mod import;
pub mod index;
mod index_writer;
pub mod job_summaries;
mod layered_store;
pub mod listing;
mod log_rows;
pub mod memory_store;
mod open_totals;
pub mod overview;
mod payment_ages;
pub mod policy_versions;
mod reaudits;
pub mod replay;
mod session;
mod settled;
pub mod skipped_log;
pub mod staleness;
mod stored_acceptances;
mod stored_votes;
pub mod subjects;
pub mod summary;
mod totals;
mod unsettled_batches;
mod void_events;
mod voided_positions;

pub use self::batch::Change;
pub use self::coverage::Coverage;
pub use self::days::IndexedVerdict;
pub use self::groups::GroupRow;
pub use self::import::Import;
pub use self::index_writer::IndexWriter;
pub use self::open_totals::{OpenCheckpoint, OpenGroup, OpenTotals};
pub use self::payment_ages::{LedgerEnd, PaymentAges, PositionLog};
pub use self::session::SessionId;
pub use self::stored_acceptances::StoredAcceptances;
pub use self::stored_votes::StoredVotes;
pub use self::totals::{HELD_DATES_KEY, HeldDates};
pub use self::void_events::VoidEvents;
