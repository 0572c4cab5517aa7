//! Finds the ids of the transactions of a file that has only a part of their message.
//!
//! The transactions of a message with one `EndToEndId` and no UETR are numbered in their order, so a part
//! of that message gives them the ids of other transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_client::api::{PaymentLookup, PaymentSelector, Problem, ProblemKind, RefusalReason};
use curlew_client::{Client, ClientError};
use curlew_formats::IdSeries;
use curlew_rules::{MemberId, PaymentRecord};

use crate::bulk::send_by_member;
use crate::gateways::Gateways;
use crate::payment_file::PaymentFile;
use crate::selection::{ItemResults, SelectedRow, send_selectors};

const REQUEST_ITEM_COUNT: usize = 1024;
/// The series of a file share this many lookups of unused numbers in each round.
const PROBE_COUNT: usize = 4096;
/// The fewest consecutive unused numbers that end a series.
const MIN_GAP_LENGTH: usize = 8;
/// The most series that get [`PROBE_COUNT`] lookups of their own.
const MAX_ANCHOR_COUNT: usize = 16;
/// The most comparisons of a row with the payment of another number. Beyond it, every row keeps its id.
const MAX_COMPARISON_COUNT: usize = 1 << 20;

/// The rows of one member and series.
struct Series {
    member: String,
    ids: IdSeries,
    /// The number of the first row in the file.
    first_number: u32,
    /// The numbers whose payments have the content of a row.
    matched_numbers: BTreeSet<u32>,
    /// The other rows, with their indices in the file.
    unmatched_rows: Vec<(usize, PaymentRecord)>,
    /// The numbers that have a payment.
    used_numbers: Vec<u32>,
}

/// Whether `result` is that of a payment. An id that was voided without one equals any content.
fn has_payment(result: &Result<PaymentLookup, Problem>) -> bool {
    result.as_ref().map_or_else(Problem::is_verdict_unavailable, |lookup| {
        lookup.result.state.get_refusal_reason() != Some(RefusalReason::Voided)
    })
}

/// Makes later reads of `file` give each transaction of `member`, or of all members, the number whose payment has
/// its content, unless its own has. Returns the indices of the numbered rows for which it found no payment.
pub async fn resolve_numbers(
    file: &PaymentFile,
    gateways: &Gateways,
    member: Option<MemberId>,
) -> anyhow::Result<BTreeSet<usize>> {
    let (mut all_series, mut unmatched_indices) =
        list_unmatched_rows(file, gateways, member).await?;
    find_used_numbers(gateways, &mut all_series).await?;
    find_shifted_numbers(gateways, &mut all_series).await?;
    let count_comparisons = |it: &Series| it.unmatched_rows.len() * it.used_numbers.len();
    if all_series.iter().map(count_comparisons).sum::<usize>() > MAX_COMPARISON_COUNT {
        return Ok(unmatched_indices);
    }
    let mut candidates = all_series.iter().enumerate().flat_map(|(series_index, series)| {
        series.unmatched_rows.iter().flat_map(move |(row_index, record)| {
            series.used_numbers.iter().map(move |&number| {
                let record =
                    PaymentRecord { payment_id: series.ids.format_id(number), ..record.clone() };
                ((*row_index, (series_index, number)), SelectedRow::from_payment((0, record)))
            })
        })
    });
    let (mut payment_ids, mut assigned_numbers) = (BTreeMap::new(), BTreeSet::new());
    while let chunk = Vec::from_iter(candidates.by_ref().take(REQUEST_ITEM_COUNT))
        && !chunk.is_empty()
    {
        for (((row_index, number), row), result) in look_up_rows(gateways, chunk).await? {
            // Equal rows take the equal payments in their order.
            if has_payment(&result)
                && !payment_ids.contains_key(&row_index)
                && assigned_numbers.insert(number)
            {
                payment_ids.insert(row_index, row.selector.get_payment_id().to_owned());
            }
        }
    }
    unmatched_indices.retain(|it| !payment_ids.contains_key(it));
    file.replace_ids(payment_ids);
    Ok(unmatched_indices)
}

/// Returns the series of the numbered rows whose ids have no payment with their content, in file order, and the
/// indices of those rows. A row whose id ends with a hash has no series.
async fn list_unmatched_rows(
    file: &PaymentFile,
    gateways: &Gateways,
    member: Option<MemberId>,
) -> anyhow::Result<(Vec<Series>, BTreeSet<usize>)> {
    let (mut chunks, mut row_indices) = (file.read_chunks_with_origins()?, 0..);
    let (mut all_series, mut unmatched_indices) = (BTreeMap::new(), BTreeSet::new());
    // The next read reports an error in the file, and a row of another member.
    while let Some(Ok(payments)) = chunks.recv().await {
        let rows =
            payments.into_iter().zip(&mut row_indices).filter_map(|((row, origin), index)| {
                let parsed_id =
                    origin.number_offset.and_then(|it| IdSeries::parse_id(&row.1.payment_id, it));
                let sender = gateways.members().get_id(&row.1.member)?;
                (origin.is_numbered
                    && member.is_none_or(|it| it == sender)
                    && gateways.get_client(sender).is_ok())
                .then(|| ((index, sender, parsed_id), SelectedRow::from_payment(row)))
            });
        for (((index, sender, parsed_id), row), result) in
            look_up_rows(gateways, rows.collect()).await?
        {
            unmatched_indices.extend((!has_payment(&result)).then_some(index));
            let Some((ids, number)) = parsed_id else { continue };
            let series = all_series.entry((sender, ids.clone())).or_insert_with(|| Series {
                member: row.member,
                ids,
                first_number: number,
                matched_numbers: BTreeSet::new(),
                unmatched_rows: Vec::new(),
                used_numbers: Vec::new(),
            });
            match row.selector {
                PaymentSelector::Content(record) if !has_payment(&result) => {
                    series.unmatched_rows.push((index, *record));
                }
                _ => drop(series.matched_numbers.insert(number)),
            }
        }
    }
    let mut all_series =
        Vec::from_iter(all_series.into_values().filter(|it| !it.unmatched_rows.is_empty()));
    all_series.sort_by_key(|it| it.unmatched_rows[0].0);
    Ok((all_series, unmatched_indices))
}

fn compute_gap_length(series_count: usize) -> u32 {
    (PROBE_COUNT / series_count.max(1)).max(MIN_GAP_LENGTH) as u32
}

/// Searches each series from its first number up to a gap.
async fn find_used_numbers(gateways: &Gateways, all_series: &mut [Series]) -> anyhow::Result<()> {
    let gap_length = compute_gap_length(all_series.len());
    let (mut open_indices, mut first_number) = (BTreeSet::from_iter(0..all_series.len()), 1);
    while !open_indices.is_empty() {
        let numbers = first_number..first_number + gap_length;
        first_number = numbers.end;
        let ranges = open_indices.into_iter().map(|index| (index, numbers.clone()));
        open_indices = probe_numbers(gateways, all_series, ranges.collect()).await?;
    }
    Ok(())
}

/// Searches the series that have no payment so far. An id with a `TxId` is a series of its own, whose only used
/// number is that of its transaction in the whole message. So the first such series, the anchor, gets a long search,
/// and the others are probed from the same offset on.
async fn find_shifted_numbers(
    gateways: &Gateways,
    all_series: &mut [Series],
) -> anyhow::Result<()> {
    let anchor_numbers = compute_gap_length(all_series.len()) + 1..PROBE_COUNT as u32 + 1;
    for _ in 0..MAX_ANCHOR_COUNT {
        let has_no_payment =
            |it: &Series| it.used_numbers.is_empty() && it.matched_numbers.is_empty();
        let indices =
            Vec::from_iter((0..all_series.len()).filter(|&it| has_no_payment(&all_series[it])));
        let Some((&anchor_index, other_indices)) = indices.split_first() else { break };
        probe_numbers(gateways, all_series, vec![(anchor_index, anchor_numbers.clone())]).await?;
        let anchor = &all_series[anchor_index];
        let Some(used_number) = anchor.used_numbers.first() else { break };
        let offset = used_number.saturating_sub(anchor.first_number);
        let ranges = other_indices.iter().map(|&index| {
            let start = all_series[index].first_number + offset;
            (index, start..start + compute_gap_length(other_indices.len()))
        });
        let ranges = ranges.collect();
        probe_numbers(gateways, all_series, ranges).await?;
    }
    Ok(())
}

/// Adds the numbers of `ranges` that have a payment to the `used_numbers` of the series with each index, without its
/// `matched_numbers`. Returns the indices of the series with a known id in their range.
async fn probe_numbers(
    gateways: &Gateways,
    all_series: &mut [Series],
    ranges: Vec<(usize, Range<u32>)>,
) -> anyhow::Result<BTreeSet<usize>> {
    let mut probes =
        ranges.into_iter().flat_map(|(index, numbers)| numbers.map(move |number| (index, number)));
    let create_row = |series: &Series, number| SelectedRow {
        line: 0,
        member: series.member.clone(),
        selector: PaymentSelector::Id(series.ids.format_id(number)),
    };
    let mut known_indices = BTreeSet::new();
    while let chunk = Vec::from_iter(probes.by_ref().take(REQUEST_ITEM_COUNT))
        && !chunk.is_empty()
    {
        let rows = chunk
            .into_iter()
            .map(|it @ (index, number)| (it, create_row(&all_series[index], number)));
        for (((index, number), _), result) in look_up_rows(gateways, rows.collect()).await? {
            let series = &mut all_series[index];
            known_indices.extend((result.is_ok() || has_payment(&result)).then_some(index));
            if has_payment(&result) && !series.matched_numbers.contains(&number) {
                series.used_numbers.push(number);
            }
        }
    }
    Ok(known_indices)
}

/// Returns the lookup of each of `rows`. It fails if the gateway cannot tell whether an id has a payment.
async fn look_up_rows<T>(
    gateways: &Gateways,
    rows: Vec<(T, SelectedRow)>,
) -> anyhow::Result<Vec<((T, SelectedRow), Result<PaymentLookup, Problem>)>> {
    let send_rows = async |client: &Client, rows: Vec<&(T, SelectedRow)>| -> ItemResults<_> {
        let rows = Vec::from_iter(rows.iter().map(|(_, row)| row));
        let results =
            send_selectors(client, &rows, async |it| client.get_selected_payments(it).await)
                .await?;
        let is_undecided =
            |it: &&Problem| it.kind == ProblemKind::Unavailable && !it.is_verdict_unavailable();
        match results.iter().filter_map(|it| it.as_ref().err()).find(is_undecided) {
            Some(problem) => {
                Err(ClientError::Rejected { problem: problem.clone().into(), retry_after: None })
            }
            None => Ok(results),
        }
    };
    send_by_member(gateways, rows, |(_, row)| &row.member, send_rows).await
}
