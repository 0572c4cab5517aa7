//! Finds the records of a batch in the entries of its block.

use bytes::Bytes;
use curlew_rules::MemberId;

use super::{Batch, BlockResult, Event};
use crate::codec;
use crate::entry::{Entry, EntryBody, TransactionRecord};

/// Returns the records of each batch of `member` in `result`, from the block's `entries`.
pub fn extract_member_records(
    member: MemberId,
    result: &BlockResult,
    entries: &[Bytes],
) -> Vec<Vec<TransactionRecord>> {
    let extract = |event: &Event| match event {
        Event::Ordered(batch) if batch.member == member => extract_records(batch, entries),
        _ => None,
    };
    result.events.iter().filter_map(extract).collect()
}

/// Returns the records of `batch` from the `entries` of the block that ordered it.
pub fn extract_records(batch: &Batch, entries: &[Bytes]) -> Option<Vec<TransactionRecord>> {
    collect_records(batch, |index| entries.get(index as usize))
}

/// Returns the unverified records of `batch`. `get_entry` takes an index in the ordering block.
pub fn collect_records<'a>(
    batch: &Batch,
    get_entry: impl Fn(u32) -> Option<&'a Bytes>,
) -> Option<Vec<TransactionRecord>> {
    let mut records = Vec::with_capacity(batch.size());
    for part in &batch.parts {
        let entry: Entry = codec::decode(get_entry(part.entry_index())?).ok()?;
        let (EntryBody::Submission(submission) | EntryBody::SubmissionWithTerms(submission, _)) =
            entry.body
        else {
            return None;
        };
        records.extend(submission.records);
    }
    (records.len() == batch.size()).then_some(records)
}
