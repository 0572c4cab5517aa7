//! Finds the payment that a return names, and decides whether it may be returned.
//!
//! Only the receiver of a payment would ask another node about it. So the verification of a payment's
//! advice leaves a row in the advice log, under an *alias* of the sender and the `payment_id`, and a return
//! reads only that row and the gateway's own index.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::{Finality, LatestReaudits, Verdict};
use curlew_http::{BackendError, GatewayBackend, NewPayment, ReturnFault};
use curlew_indexer::index::Index;
use curlew_rules::{
    Currency, MemberId, Outcome, Payment, Policy, UNKNOWN_NUMBER_SUFFIX, hash_payment_id,
    is_uetr_id,
};

use super::advices::read_reaudits;
use super::backend::{Backend, create_unavailable_error};
use super::backfill::read_finalities;
use super::original_rows::{Original, OriginalDetails, OriginalId};
use super::sealed_transactions::find_rows;

/// How many transactions of a message with one `EndToEndId` are searched first. Each further step takes as many again
/// as all before it, until one finds no row and each `TxId` has a match.
const FIRST_SEARCH_LENGTH: u32 = 8;
/// The most such transactions that are searched.
const MAX_SEARCH_LENGTH: u32 = 4096;
/// The most lookups in one step for all series that had no row in the previous step.
const MAX_GAP_LOOKUP_COUNT: u32 = 4 * MAX_SEARCH_LENGTH;

type FoundOriginal = Result<Option<(OriginalId, Original)>, BackendError>;

/// Returns the index and the error of each of `payments` that is a return, and must not be a new payment.
///
/// It waits for no proof of recency: a submission that follows the periodic query would show that it has a return.
pub(super) async fn check_returns(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<Vec<(usize, BackendError)>, BackendError> {
    let returns = Vec::from_iter(
        payments
            .iter()
            .enumerate()
            .filter_map(|(index, new)| Some((index, new, new.original_payment_id.as_deref()?))),
    );
    if returns.is_empty() {
        return Ok(Vec::new());
    }
    let originals = resolve_links(backend, &returns).await;
    let positions =
        BTreeSet::from_iter(originals.iter().flatten().flatten().map(|it| it.1.position));
    let positions = Vec::from_iter(positions);
    let (reaudits, finalities, currencies) = tokio::try_join!(
        read_reaudits(backend, positions.clone(), true),
        read_finalities(backend, positions.clone()),
        read_currencies(backend, positions),
    )?;
    let policy = backend.get_policy();
    let check = |new: &NewPayment, id: &str, original: FoundOriginal| {
        let NewPayment { payment, original_traits, .. } = new;
        let unknown = match id {
            _ if id.ends_with(UNKNOWN_NUMBER_SUFFIX) => ReturnFault::AmbiguousOriginal,
            _ if is_uetr_id(id) => ReturnFault::UnknownUetr,
            _ => ReturnFault::UnknownOriginal,
        };
        let (original_id, Original { position, outcome, details }) = original?.ok_or(unknown)?;
        let finality = finalities.get(&position).copied();
        if finality.is_some_and(|it| it != Finality::Final) {
            return Err(unknown.into());
        }
        let currency = details.map(|it| it.currency).or(currencies.get(&position).copied());
        let amount = original_traits.party_digests.iter().find_map(|&parties| {
            original_id.unmask_amount(&*backend.keys.first, parties, details?.masked_amount)
        });
        let mismatch = match currency.is_some_and(|it| it != payment.currency) {
            true => Some(ReturnFault::OtherCurrency),
            false => {
                amount.filter(|&it| it < payment.amount).and(Some(ReturnFault::AmountExceeded))
            }
        };
        check_original(outcome, finality.is_some(), reaudits[&position], mismatch)?;
        match would_fail_with_original(&policy.clone()?.1, payment) {
            true => Err(BackendError::from(ReturnFault::FailingReturn)),
            false => Ok(()),
        }
    };
    let results = returns.into_iter().zip(originals);
    Ok(results
        .filter_map(|((index, new, id), it)| Some((index, check(new, id, it).err()?)))
        .collect())
}

/// Fails unless an original with `outcome` may be returned, and has no `mismatch` with the return. Without `is_final`, its finality is unknown so far.
fn check_original(
    outcome: Outcome,
    is_final: bool,
    reaudits: LatestReaudits,
    mismatch: Option<ReturnFault>,
) -> Result<(), BackendError> {
    let latest = [reaudits.counterparty_limit, reaudits.sanctions];
    if outcome != Outcome::PASS || latest.iter().flatten().any(|it| it.verdict == Verdict::Fail) {
        Err(ReturnFault::FailedOriginal.into())
    } else if let Some(fault) = mismatch {
        Err(fault.into())
    } else if !is_final || reaudits.incomplete {
        Err(create_unavailable_error(
            "the gateway lacks the finality or the re-audits of the return's original so far",
        ))
    } else {
        Ok(())
    }
}

/// Whether `policy` fails the return `payment` for a cause that a re-audit would find in its original too. The
/// original has its parties, and at least its amount in the other direction.
fn would_fail_with_original(policy: &Policy, payment: &Payment) -> bool {
    let exceeds_limit = |sender, MemberId(receiver)| {
        let limits = policy.get_transaction_limits(sender, payment.currency);
        limits.and_then(|it| it.get(usize::from(receiver))).is_some_and(|&it| payment.amount > it)
    };
    policy.has_listed_party(payment)
        || exceeds_limit(payment.member, payment.counterparty)
            && exceeds_limit(payment.counterparty, payment.member)
}

/// Returns the currency of each of `positions` whose batch the index has with its terms.
async fn read_currencies(
    backend: &Backend,
    positions: Vec<u64>,
) -> Result<BTreeMap<u64, Currency>, BackendError> {
    let read = move |index: &Index| {
        let mut currencies = BTreeMap::new();
        for position in positions {
            let terms = index
                .get_batch(position)?
                .and_then(|it| it.terms.get((position - it.first_position) as usize));
            currencies.extend(terms.map(|(_, currency)| (position, currency)));
        }
        Ok(currencies)
    };
    backend.read_index(read).await
}

/// Returns the original of each of `returns`, which have their links.
async fn resolve_links(
    backend: &Backend,
    returns: &[(usize, &NewPayment, &str)],
) -> Vec<FoundOriginal> {
    let ids = returns
        .iter()
        .map(|&(_, new, link)| OriginalId(new.payment.counterparty, hash_payment_id(link)));
    let mut originals = find_originals(backend, ids.collect()).await;
    let searches = Vec::from_iter(returns.iter().map(|&(_, new, link)| {
        let series = (new.payment.counterparty, link.strip_suffix(UNKNOWN_NUMBER_SUFFIX)?);
        Some((series, new.original_traits.transaction_digest?))
    }));
    let mut digests_by_series = BTreeMap::<_, Vec<_>>::new();
    for &(series, digest) in searches.iter().flatten() {
        digests_by_series.entry(series).or_default().push(digest);
    }
    let has_all_matches = |series, rows: &[FoundOriginal]| {
        let details = Vec::from_iter(rows.iter().flatten().flatten().filter_map(|it| it.1.details));
        digests_by_series[&series].iter().all(|&digest| {
            let key = OriginalDetails::derive_transaction_key(Some(digest));
            details.iter().any(|it| it.transaction_key == key)
        })
    };
    let open_series = Vec::from_iter(digests_by_series.keys().copied());
    let all_series = search_series(backend, open_series, has_all_matches).await;
    for (original, search) in originals.iter_mut().zip(searches) {
        let Some((series, digest)) = search else { continue };
        let (rows, key) =
            (&all_series[&series], OriginalDetails::derive_transaction_key(Some(digest)));
        let has_key =
            |(_, it): &(_, Original)| it.details.is_some_and(|it| it.transaction_key == key);
        let mut matches = rows.iter().flatten().flatten().copied().filter(has_key);
        *original = match (matches.next(), matches.next()) {
            (Some(only), None) => Ok(Some(only)),
            (Some(_), Some(_)) => Ok(None),
            (None, _) => rows.iter().find(|it| it.is_err()).cloned().unwrap_or(Ok(None)),
        };
    }
    originals
}

/// Returns the rows of the transactions of each of `open_series`, which is a sender and the id of its first transaction.
///
/// Transactions to other members have no rows, so a gap ends a series only if it `has_all_matches`.
async fn search_series<'a>(
    backend: &Backend,
    mut open_series: Vec<(MemberId, &'a str)>,
    has_all_matches: impl Fn((MemberId, &'a str), &[FoundOriginal]) -> bool,
) -> BTreeMap<(MemberId, &'a str), Vec<FoundOriginal>> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    let mut numbers = 1..=FIRST_SEARCH_LENGTH;
    while !open_series.is_empty() && *numbers.end() <= MAX_SEARCH_LENGTH {
        let ids = open_series.iter().flat_map(|&(sender, first_id)| {
            numbers.clone().map(move |number| match number {
                1 => OriginalId(sender, hash_payment_id(first_id)),
                _ => OriginalId(sender, hash_payment_id(&format!("{first_id}//{number}"))),
            })
        });
        let mut results = find_originals(backend, ids.collect()).await.into_iter();
        let mut gap_permits = 0..MAX_GAP_LOOKUP_COUNT / numbers.end();
        open_series.retain(|&series| {
            let step = Vec::from_iter(results.by_ref().take(numbers.clone().count()));
            let has_row = step.iter().any(|it| matches!(it, Ok(Some(_))));
            let has_error = step.iter().any(Result::is_err);
            let rows = rows.entry(series).or_default();
            rows.extend(step);
            has_row || !has_error && !has_all_matches(series, rows) && gap_permits.next().is_some()
        });
        numbers = numbers.end() + 1..=2 * numbers.end();
    }
    rows
}

async fn find_originals(backend: &Backend, ids: Vec<OriginalId>) -> Vec<FoundOriginal> {
    let key = &*backend.keys.first;
    let aliases = Vec::from_iter(ids.iter().map(|it| it.derive_alias(key)));
    let rows = ids.into_iter().zip(find_rows(backend, aliases.into_iter()).await);
    rows.map(|(id, row)| Ok(row?.and_then(|it| Some((id, id.open_original(key, it)?))))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_waits_for_the_download_of_the_reaudits_and_the_voids() {
        let check = |is_final, incomplete| {
            let reaudits = LatestReaudits { incomplete, ..Default::default() };
            check_original(Outcome::PASS, is_final, reaudits, None)
        };
        assert!(check(true, false).is_ok());
        for result in [check(true, true), check(false, false)] {
            assert!(matches!(result, Err(BackendError::Unavailable(_))), "{result:?}");
        }
    }
}
