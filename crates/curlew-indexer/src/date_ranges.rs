//! The range of positions that covers each settlement date, so that a query skips other dates.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;

use curlew_messages::block::{Batch, BatchTerms};
use curlew_messages::codec::Stored;
use curlew_rules::SettlementDate;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// A range ends at a multiple of this, so that few blocks change its row.
pub(crate) const END_ALIGNMENT: u64 = 4096;
const KEY_PREFIX: &[u8] = b"date-range";

#[derive(Serialize, Deserialize)]
struct DateRange(Range<u64>);

impl Stored<'_> for DateRange {
    const FORMAT_VERSION: u8 = 2;
}

/// `None` stands for the batches of release 0.1.0, whose blocks name no date.
fn build_key(date: Option<SettlementDate>) -> Vec<u8> {
    KEY_PREFIX.iter().copied().chain(date.into_iter().flat_map(|it| it.0.to_be_bytes())).collect()
}

/// The ranges that a writer has read or changed.
#[derive(Default)]
pub(crate) struct DateRanges(BTreeMap<Option<SettlementDate>, Range<u64>>);

impl DateRanges {
    /// Extends the ranges of the dates in `batch`, and appends the changed ones to `rows`.
    pub(crate) fn add_batch(
        &mut self,
        index: &Index,
        batch: &Batch,
        terms: &BatchTerms,
        rows: &mut Vec<Row>,
    ) -> io::Result<()> {
        let (start, size) = (batch.first_position, batch.size());
        let mut extend_range = |date| {
            let range = match self.0.entry(date) {
                Entry::Occupied(cached) => cached.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(index.get_date_range(date)?.unwrap_or(start..start))
                }
            };
            if range.end < start + size as u64 {
                range.end = (start + size as u64).next_multiple_of(END_ALIGNMENT);
                rows.push((Table::Progress, build_key(date), DateRange(range.clone()).to_stored()));
            }
            Ok(())
        };
        match terms.values() {
            [] => extend_range(None),
            values if batch.barred.is_empty() => {
                values.iter().try_for_each(|it| extend_range(Some(it.0)))
            }
            _ => ((0..size).filter(|&index| !batch.barred.contains(index)))
                .try_for_each(|index| extend_range(terms.get(index).map(|it| it.0))),
        }
    }
}

impl Index {
    /// Returns a range with every admitted transaction of `date`, or with every one of unknown date.
    pub(crate) fn get_date_range(
        &self,
        date: Option<SettlementDate>,
    ) -> io::Result<Option<Range<u64>>> {
        Ok(self.get_row(Table::Progress, &build_key(date))?.map(|DateRange(range)| range))
    }

    /// Returns the dates from `first` to `last` that have a range, with that range.
    pub(crate) fn list_date_ranges(
        &self,
        first: SettlementDate,
        last: SettlementDate,
    ) -> io::Result<Vec<(SettlementDate, Range<u64>)>> {
        let (rows, last_key) =
            (self.0.scan(Table::Progress, &build_key(Some(first))), build_key(Some(last)));
        (rows.take_while(|row| !row.as_ref().is_ok_and(|(key, _)| *key > last_key)))
            .map(|row| {
                let (key, value) = row?;
                let date = key.last_chunk().expect("the key is between two with a date");
                let DateRange(range) = curlew_segments::parse_value(&value)?;
                Ok((SettlementDate(u16::from_be_bytes(*date)), range))
            })
            .collect()
    }
}
