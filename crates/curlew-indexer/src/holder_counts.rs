//! Certified holder counts, so that a query scans only what has changed since the latest segment.
//!
//! Segments keep a tally for each full range of positions, and their sum. A tally also counts each
//! auditor's payments. No payment has two holders in one firm, so that gives the exact counts after the
//! loss of any auditors of one firm. Only ranges with holders lost in several firms need a scan.
//!
//! One event can change every range, so a segment recounts a bounded number and lists the rest as stale.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use curlew_messages::codec::Stored;
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::{AuditorId, Network};
use curlew_segments::{History, Key, TreeWriter};
use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::holders::{HolderHistogram, HolderReader, LossRecord, MovedRanges, RANGE_LENGTH};
use crate::index::{Index, Table};

/// A recount takes about 26 ms, and blocks are at least 40 ms apart, so recounts take at most a third of a
/// thread. All ledger nodes must use the same value.
const BLOCKS_PER_RECOUNT: u64 = 2;

/// The value of [`Key::RangeHolders`].
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    payments: HolderHistogram,
    /// The payments of each live holder, by the holder and the height of its last loss before the count.
    by_holder: BTreeMap<(AuditorId, u64), HolderHistogram>,
}

impl Stored<'_> for Tally {
    const FORMAT_VERSION: u8 = 1;
}

/// The value of [`Key::TotalHolders`].
#[derive(Default, Serialize, Deserialize)]
struct TotalTally {
    /// The sum of the first `range_count` ranges.
    sum: Tally,
    range_count: u64,
    /// The first position that had not expired.
    retained_start: u64,
}

impl Stored<'_> for TotalTally {
    const FORMAT_VERSION: u8 = 1;
}

/// The value of [`Key::StaleHolders`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct StaleRanges {
    /// The ranges that have changed since their tally. The total still includes those tallies.
    indices: RangeSet<u64>,
    /// Where the next recount starts, so that repeated reports on the first ranges starve no later one.
    next_index: u64,
}

impl Stored<'_> for StaleRanges {
    const FORMAT_VERSION: u8 = 1;
}

impl StaleRanges {
    fn add_indices(&mut self, indices: Range<u64>) {
        if !indices.is_empty() {
            self.indices.insert(indices);
        }
    }

    /// Removes and returns the next `limit` indices, in ascending order.
    fn take_indices(&mut self, limit: usize) -> BTreeSet<u64> {
        let list_within = |bounds: Range<u64>| {
            let clamp = move |it: &Range<u64>| it.start.max(bounds.start)..it.end.min(bounds.end);
            self.indices.iter().flat_map(clamp)
        };
        let cyclic = list_within(self.next_index..u64::MAX).chain(list_within(0..self.next_index));
        let taken = cyclic.take(limit).collect_vec();
        taken.iter().for_each(|&index| self.indices.remove(index..index + 1));
        let last = taken.last().filter(|_| !self.indices.is_empty());
        self.next_index = last.map_or(0, |index| index + 1);
        BTreeSet::from_iter(taken)
    }
}

pub(crate) fn combine_histograms(
    target: &mut HolderHistogram,
    other: HolderHistogram,
    operation: fn(u64, u64) -> u64,
) {
    *target = std::array::from_fn(|index| operation(target[index], other[index]));
}

impl Tally {
    fn combine(&mut self, other: &Self, operation: fn(u64, u64) -> u64) {
        combine_histograms(&mut self.payments, other.payments, operation);
        for (&holder, &histogram) in &other.by_holder {
            combine_histograms(self.by_holder.entry(holder).or_default(), histogram, operation);
        }
        self.by_holder.retain(|_, histogram| *histogram != HolderHistogram::default());
    }

    /// Returns the counts after the losses since the tally, unless those are in several firms.
    fn apply_losses(&self, network: &Network, loss_heights: &[u64]) -> Option<HolderHistogram> {
        let lost = (self.by_holder.iter()).filter(|((auditor, height), _)| {
            loss_heights.get(usize::from(auditor.0)) > Some(height)
        });
        let mut payments = self.payments;
        lost.clone().map(|((auditor, _), _)| network.get_firm(*auditor)).all_equal().then(|| {
            for (holder_count, &count) in lost.flat_map(|(_, it)| it.iter().enumerate().skip(1)) {
                payments[holder_count] -= count;
                payments[holder_count - 1] += count;
            }
            payments
        })
    }
}

impl LossRecord {
    fn is_total(&self) -> bool {
        self.positions == (0..TOTALS_START)
    }
}

impl HolderReader<'_> {
    /// Returns, for each auditor, the height of its last loss of all shares, or 0.
    fn list_loss_heights(&self) -> Vec<u64> {
        let total_losses = self.losses.iter().filter(|loss| loss.is_total());
        let heights =
            total_losses.map(|loss| (loss.auditor, loss.height)).into_grouping_map().max();
        let auditors = self.network.auditor_records();
        auditors.map(|(auditor, ..)| heights.get(&auditor).copied().unwrap_or(0)).collect()
    }

    fn tally_range(&mut self, range_index: u64) -> io::Result<Tally> {
        let (loss_heights, mut payments) = (self.list_loss_heights(), HolderHistogram::default());
        let mut histograms = vec![HolderHistogram::default(); loss_heights.len()];
        self.visit_holders(range_index, |live| {
            payments[live.len()] += 1;
            live.iter().for_each(|auditor| histograms[usize::from(auditor.0)][live.len()] += 1);
        })?;
        let by_holder = (0..).map(AuditorId).zip(loss_heights).zip(histograms);
        let by_holder = by_holder.filter(|(_, it)| *it != HolderHistogram::default()).collect();
        Ok(Tally { payments, by_holder })
    }

    /// Adds to `stale` the ranges of `total` that the blocks after `history` have changed.
    fn add_changed_ranges(
        &self,
        history: &History,
        total: &TotalTally,
        stale: &mut StaleRanges,
    ) -> io::Result<()> {
        let later_heights = history.header.last_height + 1..u64::MAX;
        let corrupt = (self.losses.iter())
            .filter(|loss| !loss.is_total() && later_heights.contains(&loss.height))
            .map(|loss| loss.positions.clone());
        let expired = total.retained_start..self.retained_start;
        for positions in corrupt.chain([expired]).filter(|it| !it.is_empty()) {
            let end = positions.end.div_ceil(RANGE_LENGTH).min(total.range_count);
            stale.add_indices(positions.start / RANGE_LENGTH..end);
        }
        let first_key = later_heights.start.to_be_bytes();
        let written_off = (self.index.scan_rows(Table::WrittenOffRanges, &first_key))
            .filter(|_| self.network.protocol().has_extended_write_offs);
        for moved in self.index.scan_rows(Table::MovedRanges, &first_key).chain(written_off) {
            let MovedRanges(moved) = moved?;
            for index in moved.into_iter().filter(|&index| index < total.range_count) {
                stale.add_indices(index..index + 1);
            }
        }
        Ok(())
    }
}

impl TotalTally {
    fn subtract_ranges(&mut self, history: &History, indices: &BTreeSet<u64>) -> io::Result<()> {
        for &index in indices {
            self.sum.combine(&history.require_value(Key::RangeHolders(index))?, u64::strict_sub);
        }
        Ok(())
    }
}

fn read_certified_total(history: &History) -> io::Result<(TotalTally, StaleRanges)> {
    let total = history.get_value(Key::TotalHolders)?.unwrap_or_default();
    Ok((total, history.get_value(Key::StaleHolders)?.unwrap_or_default()))
}

/// Updates the tallies of `base` to the state of `index`, which has `block_count` further blocks and whose
/// batches below `closed_end` are closed.
pub(crate) fn write_holder_counts(
    index: &Index,
    base: Option<&History>,
    network: &Network,
    block_count: u64,
    closed_end: u64,
    writer: &mut TreeWriter,
) -> io::Result<()> {
    let mut reader = HolderReader::new(index, network, &BTreeSet::new())?;
    let (mut total, mut stale) = base.map(read_certified_total).transpose()?.unwrap_or_default();
    let mut changed = BTreeSet::new();
    if let Some(history) = base {
        let (certified_stale, protocol) = (stale.clone(), network.protocol());
        reader.add_changed_ranges(history, &total, &mut stale)?;
        let limit = protocol.min_recounted_range_count.max(block_count / BLOCKS_PER_RECOUNT);
        changed = stale.take_indices(limit as usize);
        total.subtract_ranges(history, &changed)?;
        if stale != certified_stale {
            writer.insert(Key::StaleHolders, stale.to_stored());
        }
    }
    changed.extend(total.range_count..closed_end / RANGE_LENGTH);
    for &range_index in &changed {
        let tally = reader.tally_range(range_index)?;
        total.sum.combine(&tally, u64::strict_add);
        writer.insert(Key::RangeHolders(range_index), tally.to_stored());
    }
    if !changed.is_empty() {
        (total.range_count, total.retained_start) =
            (closed_end / RANGE_LENGTH, reader.retained_start);
        writer.insert(Key::TotalHolders, total.to_stored());
    }
    Ok(())
}

/// Returns the counts that follow from the tallies of `history`, and the positions that they leave out.
/// The reader's index has every block after `history`.
pub(crate) fn read_holder_counts(
    reader: &HolderReader<'_>,
    history: &History,
) -> io::Result<(HolderHistogram, Vec<Range<u64>>)> {
    let (mut total, mut stale) = read_certified_total(history)?;
    reader.add_changed_ranges(history, &total, &mut stale)?;
    let mut uncounted = BTreeSet::from_iter(stale.indices.into_iter().flatten());
    total.subtract_ranges(history, &uncounted)?;
    let loss_heights = reader.list_loss_heights();
    let mut counts = HolderHistogram::default();
    if let Some(payments) = total.sum.apply_losses(reader.network, &loss_heights) {
        counts = payments;
    } else {
        for (index, tally) in (0..).zip(history.scan_values::<Tally>(Key::RangeHolders(0))) {
            match tally?.apply_losses(reader.network, &loss_heights) {
                Some(payments) if !uncounted.contains(&index) => {
                    combine_histograms(&mut counts, payments, u64::strict_add);
                }
                _ => drop(uncounted.insert(index)),
            }
        }
    }
    let ranges =
        uncounted.into_iter().map(|index| index * RANGE_LENGTH..(index + 1) * RANGE_LENGTH);
    let tail = total.range_count * RANGE_LENGTH..u64::MAX;
    Ok((counts, ranges.chain([tail]).collect()))
}

#[cfg(test)]
mod tests;
