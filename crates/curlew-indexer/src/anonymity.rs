//! The positions among which a gateway hides the one that its member asks about.
//!
//! A payment's sender is public, so another member that asks a ledger node about its position is its likely
//! receiver. The ranges and the sets here partition the positions: each of their members gives the same one.

use std::io;
use std::ops::Range;

use curlew_api::{ListingFilter, MAX_PAGE_LENGTH};
use curlew_rules::MemberId;

use curlew_messages::maintenance::reaudit::KeyEncodingStart;

use crate::index::{BatchRecord, Index};
use crate::listing::read_filtered_page;

/// The length of an anonymity range. The last one has up to twice as many positions.
pub const RANGE_LENGTH: u64 = 4096;
/// The least number of verdicts in an anonymity set, unless its range has fewer.
const SET_SIZE: usize = 256;

/// Returns the part of `0..total` that has `offset`. Each has `length`, and the last also the remainder.
fn select_part(offset: u64, length: u64, total: u64) -> Range<u64> {
    let start = (offset / length).min((total / length).saturating_sub(1)) * length;
    start..if total - start < 2 * length { total } else { start + length }
}

/// Returns the anonymity range of `position`, which is the unit of every read of the segments' tree.
pub fn get_anonymity_range(index: &Index, position: u64) -> io::Result<Range<u64>> {
    Ok(select_part(position, RANGE_LENGTH, index.get_cursor()?.next_position))
}

/// Returns the batches with any of `positions`.
pub fn list_batches(index: &Index, positions: Range<u64>) -> io::Result<Vec<BatchRecord>> {
    let is_later = |batch: &BatchRecord| batch.first_position >= positions.end;
    index.scan_batches(positions.start).take_while(|it| !it.as_ref().is_ok_and(is_later)).collect()
}

/// Returns the anonymity set of `position`, which is the unit of every request for signatures. `batches`
/// are those of its anonymity range. Ledger nodes know which requests are for the payments of `member`, the
/// requester, so a set has only such payments or only others.
///
/// A payment without a verdict has no signatures to request, so it hides nothing either. It still counts
/// for the ranks at which a set can end, so that its verdict does not shift the later sets.
pub fn select_anonymity_set(batches: &[BatchRecord], member: MemberId, position: u64) -> Vec<u64> {
    let is_own = batches.iter().any(|it| it.member == member && it.positions().contains(&position));
    let batches = batches.iter().filter(|batch| (batch.member == member) == is_own);
    let candidates = Vec::from_iter(batches.flat_map(|batch| {
        let may_be_accepted = |index| !batch.is_closed || batch.accepted.contains(index);
        let indices = (0..batch.size)
            .filter(move |&it| may_be_accepted(it) && !batch.statements.contains(it));
        indices
            .map(|index| (batch.first_position + index as u64, batch.verdicts.get(index).is_some()))
    }));
    let count_verdicts = |part: &[(u64, bool)]| part.iter().filter(|it| it.1).count();
    let (mut set, mut verdict_count, mut remaining_count) =
        (Vec::new(), 0, count_verdicts(&candidates));
    for chunk in candidates.chunks(SET_SIZE) {
        if verdict_count.min(remaining_count) >= SET_SIZE {
            if set.last() >= Some(&position) {
                break;
            }
            (set, verdict_count) = (Vec::new(), 0);
        }
        set.extend(chunk.iter().map(|it| it.0));
        verdict_count += count_verdicts(chunk);
        remaining_count -= count_verdicts(chunk);
    }
    set
}

/// Lists the anonymity range of `position` and the next one, among the positions that need segments.
/// A listing from `position` then finds the segments' blobs in the cache.
pub fn prefetch_listing(index: &Index, position: u64) -> io::Result<()> {
    // Only segments have the dates of the payments of release 0.1.0.
    let undated_end = index.get_date_range(None)?.map_or(0, |range| range.end);
    let remote_end = index.get_coverage()?.get_first_position().max(undated_end);
    if position >= remote_end {
        return Ok(());
    }
    let Range { start: mut next, end } = select_part(position, RANGE_LENGTH, remote_end);
    let end = remote_end.min(end + RANGE_LENGTH);
    while next.max(1) < end {
        let filter = ListingFilter { last_position: Some(end - 1), ..ListingFilter::default() };
        let page =
            read_filtered_page(index, KeyEncodingStart::default(), next, MAX_PAGE_LENGTH, filter)?;
        next = if page.next > next { page.next } else { end };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::select_part;

    #[test]
    fn every_offset_of_a_part_selects_that_part_and_no_part_is_short() {
        for total in 0..40 {
            for offset in 0..total {
                let part = select_part(offset, 8, total);
                assert!(
                    part.contains(&offset) && part.end - part.start >= total.min(8),
                    "{part:?}"
                );
                assert!(part.clone().all(|other| select_part(other, 8, total) == part));
            }
            assert_eq!(select_part(u64::MAX, 8, total).end, total);
        }
    }
}
