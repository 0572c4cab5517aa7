//! Pages of accepted payments, read from the gateway's index.

use std::io;
use std::ops::{Range, RangeInclusive};

use curlew_api::{
    ListedTransaction, ListingFilter, MAX_PAGE_LENGTH, Page, PaymentState, Timestamp,
};
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_rules::{Currency, SettlementDate};
use curlew_segments::Commitments;

use crate::date_ranges::END_ALIGNMENT;
use crate::index::{BatchRecord, Index};

/// The most batches that one page scans, so that a long run of omitted ones bounds a request's work.
const MAX_PAGE_BATCH_COUNT: usize = 10_000;
/// The same for the chunks of commitments that it downloads.
const MAX_PAGE_CHUNK_COUNT: usize = 16;
/// Transactions that are at most this far apart share one scan of the re-audit verdicts.
const MAX_SCAN_GAP: u64 = 256;

/// Returns at most `limit` payments from position `from`, up to the first undecided position, in a
/// network that has had one key encoding.
pub fn read_page(index: &Index, from: u64, limit: usize) -> io::Result<Page> {
    read_filtered_page(index, KeyEncodingStart::default(), from, limit, ListingFilter::default())
}

/// Like [`read_page`], with only the payments that `filter` selects.
pub fn read_filtered_page(
    index: &Index,
    encoding_start: KeyEncodingStart,
    from: u64,
    limit: usize,
    filter: ListingFilter,
) -> io::Result<Page> {
    let statuses = index.list_reaudits()?;
    let failing = statuses.iter().filter(|status| filter.omits_passes && status.failure_count > 0);
    let flagged = merge_ranges(failing.flat_map(|status| status.requested.iter().cloned()));
    let candidate_limit = if flagged.is_some() { MAX_PAGE_LENGTH.max(limit) } else { limit };
    let positions = select_positions(index, from, filter)?;
    let mut page =
        read_candidates(index, positions, candidate_limit, filter, flagged.unwrap_or(0..0))?;
    index.add_latest_reaudits(&statuses, encoding_start, &mut page.transactions)?;
    page.transactions.retain(|listed| filter.matches(listed));
    page.next = page.transactions.get(limit).map_or(page.next, |omitted| omitted.position);
    page.transactions.truncate(limit);
    page.reaudit_verdict_count = statuses.iter().map(|status| status.verdict_count).sum();
    Ok(page)
}

/// Returns the accepted payments among `positions`, in their order. It downloads no date or currency.
pub fn read_transactions(
    index: &Index,
    encoding_start: KeyEncodingStart,
    positions: &[u64],
) -> io::Result<Vec<ListedTransaction>> {
    let (mut transactions, mut batch) = (Vec::new(), None::<BatchRecord>);
    for &position in positions {
        if batch.as_ref().is_none_or(|batch| !batch.positions().contains(&position)) {
            batch = index.get_batch(position)?;
        }
        transactions.extend(batch.as_ref().and_then(|batch| describe_payment(batch, position)));
    }
    add_reaudits(index, encoding_start, transactions)
}

/// Returns `transactions`, which may be far apart and in any order, with their re-audit verdicts.
pub fn add_reaudits(
    index: &Index,
    encoding_start: KeyEncodingStart,
    mut transactions: Vec<ListedTransaction>,
) -> io::Result<Vec<ListedTransaction>> {
    let statuses = index.list_reaudits()?;
    (transactions.chunk_by_mut(|left, right| {
        (left.position + 1..=left.position + MAX_SCAN_GAP).contains(&right.position)
    }))
    .try_for_each(|run| index.add_latest_reaudits(&statuses, encoding_start, run))?;
    Ok(transactions)
}

/// Returns the positions from the first to the last accepted payment of `dates`, if they have any.
pub fn find_payment_range(
    index: &Index,
    dates: RangeInclusive<SettlementDate>,
) -> io::Result<Option<Range<u64>>> {
    // The first payment of a date is usually at the start of its range, and the last one near the end.
    let ranges = index.list_date_ranges(*dates.start(), *dates.end())?;
    let Some(range) =
        merge_ranges(ranges.into_iter().map(|(_, range)| range).chain(index.get_date_range(None)?))
    else {
        return Ok(None);
    };
    let read_window = |start: u64| {
        let (mut next, end, mut found) = (start, start + END_ALIGNMENT, Vec::new());
        while next < end {
            let page =
                read_candidates(index, next..end, usize::MAX, ListingFilter::default(), 0..0)?;
            let selected = page
                .transactions
                .iter()
                .filter(|it| it.terms.is_none_or(|it| dates.contains(&it.0)));
            found.extend(selected.map(|listed| listed.position..listed.position + 1));
            // Later payments may be accepted before an undecided one.
            let is_end = page.next == next && index.get_batch(next.max(1))?.is_none();
            next = if is_end { end } else { page.next.max(next + 1) };
        }
        io::Result::Ok(merge_ranges(found.into_iter()))
    };
    let windows = (range.start / END_ALIGNMENT..range.end / END_ALIGNMENT)
        .filter_map(|window| read_window(window * END_ALIGNMENT).transpose());
    let Some(first) = windows.clone().next().transpose()? else { return Ok(None) };
    Ok(windows.clone().next_back().transpose()?.map(|last| first.start..last.end))
}

pub(crate) fn convert_time(time: WallTime) -> Option<Timestamp> {
    Timestamp::from_second(time.0.try_into().ok()?).ok()
}

/// Returns the smallest range that covers `ranges`.
pub(crate) fn merge_ranges(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
}

/// Returns the next positions that `filter` can select. It selects none between `from` and them.
fn select_positions(index: &Index, from: u64, filter: ListingFilter) -> io::Result<Range<u64>> {
    let mut positions = from..u64::MAX;
    if filter.date.is_some() {
        // The cursor is read first, so the ranges account for every position below it.
        let next_position = index.get_cursor()?.next_position;
        let [dated, undated] = [index.get_date_range(filter.date)?, index.get_date_range(None)?];
        let range = undated.into_iter().chain(dated).find(|range| from < range.end);
        positions = range.unwrap_or(next_position..next_position);
    }
    let end = filter.last_position.map_or(u64::MAX, |last| last.saturating_add(1));
    Ok(positions.start.min(end).max(from)..positions.end.min(end))
}

/// Returns the payment at `position` of `batch`, if it is accepted.
pub(crate) fn describe_payment(batch: &BatchRecord, position: u64) -> Option<ListedTransaction> {
    let state = batch.get_state(position);
    state.get_position().filter(|_| !batch.is_statement(position))?;
    Some(ListedTransaction {
        is_written_off: matches!(state, PaymentState::WrittenOff { .. }),
        finality: state.get_finality()?,
        terms: batch.terms.get((position - batch.first_position) as usize),
        time: batch.time.and_then(convert_time),
        ..ListedTransaction::new(position, batch.member, batch.policy_version, state.get_outcome())
    })
}

/// Returns the payments that `filter` selects, without re-audit verdicts. Among the `flagged` positions,
/// which a re-audit may have failed, it keeps the passes too.
fn read_candidates(
    index: &Index,
    Range { start, end }: Range<u64>,
    limit: usize,
    filter: ListingFilter,
    flagged: Range<u64>,
) -> io::Result<Page> {
    let mut page = Page { transactions: Vec::new(), next: start, reaudit_verdict_count: 0 };
    let mut archived = ArchivedTerms::default();
    for batch in index.scan_batches(start).take(MAX_PAGE_BATCH_COUNT) {
        let batch = batch?;
        // An import writes the unsettled batches last.
        if page.next >= end || batch.first_position > page.next.max(1) || archived.is_exhausted() {
            break;
        }
        let positions = page.next.max(batch.first_position)..end.min(batch.positions().end);
        let is_flagged = positions.start < flagged.end && flagged.start < positions.end;
        let filter = ListingFilter { omits_passes: filter.omits_passes && !is_flagged, ..filter };
        let passes = batch.verdicts.indices() - batch.verdicts.get_violations();
        let is_selected_member = filter.member.is_none_or(|member| member == batch.member);
        for position in positions.clone().take_while(|_| is_selected_member || !batch.is_closed) {
            // No transaction has position 0, so a page from 0 that stops at 1 has covered nothing.
            page.next = if position > 1 { position } else { page.next };
            if filter.omits_passes && passes.contains((position - batch.first_position) as usize) {
                continue;
            }
            let Some(mut listed) = describe_payment(&batch, position) else {
                if batch.get_state(position) == PaymentState::Pending
                    && !batch.is_statement(position)
                {
                    return Ok(page);
                }
                continue;
            };
            if is_selected_member && listed.terms.is_none() {
                listed.terms = archived.read_terms(index, position)?;
            }
            if filter.matches(&listed) {
                if page.transactions.len() == limit {
                    return Ok(page);
                }
                page.transactions.push(listed);
            }
        }
        page.next = positions.end;
    }
    Ok(page)
}

/// Reads dates and currencies from the segments' commitments, for ascending positions.
#[derive(Default)]
pub(crate) struct ArchivedTerms {
    /// The last chunk, and the end of its positions.
    chunk: Option<(Commitments, u64)>,
    chunk_count: usize,
}

impl ArchivedTerms {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.chunk_count >= MAX_PAGE_CHUNK_COUNT
    }

    pub(crate) fn read_terms(
        &mut self,
        index: &Index,
        position: u64,
    ) -> io::Result<Option<(SettlementDate, Currency)>> {
        if self.chunk.as_ref().is_none_or(|&(_, end)| position >= end) {
            let history = index.0.get_history()?.filter(|it| position < it.header.next_position);
            let chunk = history.map_or(Ok(None), |history| history.read_commitments(position))?;
            self.chunk =
                chunk.and_then(|(batches, it)| Some((it, batches.last()?.positions().end)));
            self.chunk_count += usize::from(self.chunk.is_some());
        }
        let terms = self.chunk.as_ref().map(|(commitments, _)| commitments.get_row(position).0);
        Ok(terms.map(|terms| (terms.settlement_date, terms.currency)))
    }
}
