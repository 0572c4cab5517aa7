//! Checks the order and completeness of listings and streams.

use std::collections::HashMap;
use std::ops::Range;

use crate::facts::{Facts, Listing};
use crate::{Promise, Report};

pub(crate) fn check_listings(facts: &Facts<'_>, report: &mut Report) {
    report.listing_count = facts.listings.len();
    for &Listing { time, gateway, from, page } in &facts.listings {
        let listed = page.transactions.iter().map(|transaction| transaction.position);
        // Every listed position is also an observation, so equality implies order and range.
        let covered = facts.observations.range(from..page.next.max(from));
        let expected = covered.map(|(&position, _)| position);
        if page.next < from || !listed.clone().eq(expected.clone()) {
            let equal_count =
                listed.clone().zip(expected.clone()).take_while(|(a, b)| a == b).count();
            let description = format!(
                "page {from}..{} from {gateway} at {} ms has position {:?} at index {equal_count}, \
                 expected {:?}",
                page.next,
                time.end_ms,
                listed.clone().nth(equal_count),
                expected.clone().nth(equal_count),
            );
            report.add_violation(Promise::CompleteListings, description);
        }
    }
}

pub(crate) fn check_streams(facts: &Facts<'_>, report: &mut Report) {
    for &(time, gateway, Range { start, end }) in &facts.stream_ranges {
        let is_missing = |&position: &u64| {
            facts.delivery_times_ms.get(&(gateway, position)).is_none_or(|&it| it > time.end_ms)
        };
        let mut passed = facts.observations.range(start..end.max(start)).map(|(&it, _)| it);
        let conflict = match passed.find(is_missing) {
            Some(position) => format!("before the verdict of position {position}"),
            None if end < start => "backwards".into(),
            None => continue,
        };
        let description = format!(
            "the cursor of a stream from {gateway} moves from {start} to {end} at {} ms, {conflict}",
            time.end_ms
        );
        report.add_violation(Promise::CompleteListings, description);
    }
}

/// Checks that all pages state the same time for a position.
pub(crate) fn check_times(facts: &Facts<'_>, report: &mut Report) {
    let mut times = HashMap::new();
    for transaction in facts.listings.iter().flat_map(|listing| &listing.page.transactions) {
        let (position, Some(time)) = (transaction.position, transaction.time) else { continue };
        if let Some(other) = times.insert(position, time).filter(|&other| other != time) {
            let description = format!("position {position} has the times {other:?} and {time:?}");
            report.add_violation(Promise::CorrectTerms, description);
        }
    }
}
