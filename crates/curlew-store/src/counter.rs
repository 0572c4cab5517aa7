//! The store's [`DiskCounter`]. It is an item of the intake log, so the sync that commits new shares
//! also commits the count that covers them.

use curlew_messages::codec::Stored;
use curlew_messages::maintenance::DiskCounter;
use serde::{Deserialize, Serialize};

/// Above every ledger position.
pub(crate) const COUNTER_KEY: u64 = u64::MAX;

/// Set in the recorded height of a vault with a tally, which thus exceeds that of any vault without one.
pub(crate) const TALLY_HEIGHT_BIT: u64 = 1 << 63;

#[derive(Serialize, Deserialize)]
struct CounterItem {
    value: DiskCounter,
    /// A vault below this height is older than the intake log.
    vault_height: u64,
}

impl Stored<'_> for CounterItem {
    const FORMAT_VERSION: u8 = 1;
}

/// The state machine of a store's [`DiskCounter`].
pub struct Counter {
    value: DiskCounter,
    /// Whether the ledger has checked the value that the store was opened with.
    is_confirmed: bool,
    /// Whether an item was put since the counter advanced.
    has_uncounted_item: bool,
    /// The vault's number of staged jobs when the counter advanced.
    counted_stage_count: u64,
}

impl Counter {
    /// Continues from `item`. Without it, or with an older vault, the store counts as empty.
    pub fn recover(item: Option<&[u8]>, vault_height: u64) -> Self {
        let item = item.and_then(|bytes| CounterItem::from_stored(bytes).ok());
        let value = item.filter(|item| item.vault_height <= vault_height).map(|item| item.value);
        let value = value.unwrap_or_default();
        // The previous process may have stored shares while its counter was unconfirmed.
        Self { value, is_confirmed: false, has_uncounted_item: true, counted_stage_count: 0 }
    }

    /// The current value.
    pub fn value(&self) -> DiskCounter {
        self.value
    }

    /// Continues from the `value` that the ledger returned, and lets the counter advance.
    pub fn confirm(&mut self, value: DiskCounter) {
        (self.value, self.is_confirmed) = (value, true);
    }

    /// Records that an item was put.
    pub fn record_put(&mut self) {
        self.has_uncounted_item = true;
    }

    /// Whether the counter must advance, given the vault's number of staged jobs.
    pub fn is_due(&self, stage_count: u64) -> bool {
        self.is_confirmed && (self.has_uncounted_item || stage_count > self.counted_stage_count)
    }

    /// Counts what was put and staged, and returns the item to commit with it.
    pub fn advance(&mut self, stage_count: u64, vault_height: u64) -> Vec<u8> {
        self.value.count += 1;
        (self.has_uncounted_item, self.counted_stage_count) = (false, stage_count);
        self.encode_item(vault_height)
    }

    pub(crate) fn encode_item(&self, vault_height: u64) -> Vec<u8> {
        CounterItem { value: self.value, vault_height }.to_stored()
    }
}
