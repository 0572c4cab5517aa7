//! The dates whose member totals the auditors hold.

use curlew_messages::codec::Stored;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::FixedTotals;
use serde::{Deserialize, Serialize};

use crate::index::{Row, Table};

/// The key of [`HeldDates`] in [`Table::Days`]. It is shorter than every other, and sorts first.
pub const HELD_DATES_KEY: &[u8] = &[0];

/// The latest [`MaintenanceEvent::TotalsHeld`]. It is public.
#[derive(Default, Serialize, Deserialize)]
pub struct HeldDates(pub Vec<FixedTotals>);

impl Stored<'_> for HeldDates {
    const FORMAT_VERSION: u8 = 2;
}

/// Returns the row of the index that `event` changes, if it changes one.
pub(crate) fn build_row(event: &MaintenanceEvent) -> Option<Row> {
    let MaintenanceEvent::TotalsHeld(dates) = event else { return None };
    Some((Table::Days, HELD_DATES_KEY.to_vec(), HeldDates(dates.clone()).to_stored()))
}
