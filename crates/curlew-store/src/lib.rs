//! The auditor's durable, encrypted store of shares.
//!
//! An item is a `u64` key with opaque bytes. It is *open* from [`ShareStore::put`] until it is
//! removed or archived. Open items live in the intake log, whose segments are erased within
//! seconds. The rows that outlive a verdict live in the [`DiskVault`]. `docs/internals/storage.md` describes
//! the formats and guarantees.

mod address;
mod attachment;
mod counter;
mod directory;
mod erased_files;
mod error;
mod intake;
mod interface;
mod maintenance;
mod recovery;
mod secret_bytes;
mod segment;
mod shares;
mod store;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
pub mod vault;

pub use counter::Counter;
pub use error::{Corruption, CorruptionKind, StoreError};
pub use interface::Store;
pub use recovery::{Recovery, inspect_intake};
pub use shares::{ShareSetHeader, StoredShares};
pub use store::ShareStore;
pub use vault::{DiskVault, RowStatus, inspect_vault, list_vault_ranges};

/// The longest item that can be put.
pub const MAX_ITEM_BYTES: usize = 8 << 20;
