//! Gives a payment the form in which an earlier release accepted it, so that every route names the same payment.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_api::{PaymentRecord, Problem, ProblemKind};
use curlew_formats::{FORMER_FIELDS_COLUMN, PaymentOrigin, parse_former_fields};
use curlew_rules::SettlementDate;

use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::routes::selectors::compare_records;
use crate::{BackendError, GatewayBackend, KnownAttempt, RequestWork};

/// What a request must report about its items, by their indices.
#[derive(Default)]
pub(crate) struct Resolution {
    /// The items that are invalid, or that may be an earlier payment which the gateway cannot confirm.
    pub errors: BTreeMap<usize, ApiError>,
    /// The restored items with an address line that the earlier release neither screened nor stored.
    pub marked_indices: Vec<usize>,
}

/// An item that earlier releases read differently.
struct Candidate {
    /// The record without its `former_fields`.
    current: PaymentRecord,
    /// Its form in release 0.3.0. The forms of earlier releases can be those of several transactions.
    former: Option<PaymentRecord>,
    /// Its other ids in all earlier releases.
    former_ids: Vec<String>,
}

impl Candidate {
    fn parse(current: PaymentRecord, former_fields: &str) -> Result<Self, ApiError> {
        let former_records = parse_former_fields(former_fields, &current).map_err(|error| {
            Problem::new(ProblemKind::InvalidPayment, error.to_string())
                .with_field(FORMER_FIELDS_COLUMN)
        })?;
        let origin = PaymentOrigin { former_records, number_offset: None, is_numbered: false };
        let former = origin.get_release_0_3_record().cloned();
        let mut former_ids =
            Vec::from_iter(origin.former_records.into_iter().map(|it| it.payment_id));
        former_ids.retain(|id| *id != current.payment_id);
        former_ids.dedup();
        Ok(Self { current, former, former_ids })
    }

    fn iter_ids(&self) -> impl Iterator<Item = &str> {
        [&self.current.payment_id].into_iter().chain(&self.former_ids).map(String::as_str)
    }

    /// Returns `former` if one of `attempts`, which are those of [`Self::iter_ids`], may be its own.
    fn select_former(&self, attempts: &[Option<KnownAttempt>]) -> Option<&PaymentRecord> {
        let former = self.former.as_ref()?;
        let attempt = attempts[self.iter_ids().position(|id| id == former.payment_id)?]?;
        // Under another id the position does not matter: a member may run an earlier `submit` after the upgrade.
        let is_earlier =
            attempt.lacks_address_words || former.payment_id != self.current.payment_id;
        (is_earlier && !attempt.lacks_references).then_some(former)
    }

    /// Returns a former id that has an attempt of the payment's date, unless its current id has one.
    fn find_conflict(&self, attempts: &[Option<KnownAttempt>]) -> Option<BackendError> {
        let date = self.current.settlement_date.parse::<SettlementDate>().ok()?;
        let (None, former_attempts) = attempts.split_first()? else { return None };
        let has_date = |it: &Option<KnownAttempt>| it.is_some_and(|it| it.settlement_date == date);
        let index = former_attempts.iter().position(has_date)?;
        Some(BackendError::FormerId(self.former_ids[index].clone()))
    }
}

/// Like [`restore_items`], for the `records` that have `former_fields`, by the indices of their items.
async fn restore_records<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    mut records: BTreeMap<usize, &mut PaymentRecord>,
) -> Result<Resolution, ApiError> {
    let (mut resolution, mut inputs) = (Resolution::default(), Vec::new());
    let has_earlier_payments = gateway.backend.has_earlier_payments();
    for (&index, record) in &mut records {
        let former_fields = std::mem::take(&mut record.former_fields);
        inputs.extend(has_earlier_payments.then(|| (index, record.clone(), former_fields)));
    }
    let parse = |(index, record, cell): (_, _, String)| (index, Candidate::parse(record, &cell));
    let mut candidates = Vec::new();
    for (index, result) in RequestWork::default().map_items(inputs, parse).await? {
        match result {
            Ok(candidate) => candidates.push((index, candidate)),
            Err(error) => drop(resolution.errors.insert(index, error)),
        }
    }
    if candidates.is_empty() {
        return Ok(resolution);
    }
    let ids = Vec::from_iter(candidates.iter().flat_map(|it| it.1.iter_ids()));
    let attempts = gateway.await_backend(gateway.backend.find_attempts(&ids)).await?;
    let (mut attempts, mut matches) = (&attempts[..], Vec::new());
    for (index, candidate) in &candidates {
        let own_attempts;
        (own_attempts, attempts) = attempts.split_at(1 + candidate.former_ids.len());
        resolution
            .errors
            .extend(candidate.find_conflict(own_attempts).map(|it| (*index, it.into())));
        matches.extend(candidate.select_former(own_attempts).map(|it| (*index, it.clone())));
    }
    let former_records = matches.iter().map(|it| it.1.clone()).collect();
    let comparisons = compare_records(gateway, former_records).await?;
    let mut extended_pairs = Vec::new();
    for ((index, former), comparison) in matches.into_iter().zip(comparisons) {
        match comparison {
            Ok(true) => {}
            Err(error) if error.is_overload() || error.get_kind() == ProblemKind::Unavailable => {
                return Err(error);
            }
            _ => continue,
        }
        let record = records.get_mut(&index).expect("each candidate has a record");
        let current = std::mem::replace(*record, former);
        resolution.errors.remove(&index);
        if (&current.address_lines, &current.address_words)
            != (&record.address_lines, &record.address_words)
        {
            extended_pairs.push((index, current, record.clone()));
        }
    }
    if !extended_pairs.is_empty() {
        check_further_lines(gateway, extended_pairs, &mut resolution).await?;
    }
    Ok(resolution)
}

/// Marks each item whose current record has an address line that its former one lacks. If only the current one is
/// listed, the earlier `pass` does not cover it, and the item gets an error.
async fn check_further_lines<B: GatewayBackend>(
    gateway: &Gateway<B>,
    pairs: Vec<(usize, PaymentRecord, PaymentRecord)>,
    resolution: &mut Resolution,
) -> Result<(), BackendError> {
    let (_, policy) = gateway.backend.get_policy()?;
    let check_pair = move |(index, current, former): (usize, PaymentRecord, PaymentRecord)| {
        let has_further_match =
            current.classify_match(&policy).is_some() && former.classify_match(&policy).is_none();
        (index, has_further_match.then_some(BackendError::FormerId(former.payment_id)))
    };
    for (index, error) in RequestWork::default().map_items(pairs, check_pair).await? {
        match error {
            Some(error) => drop(resolution.errors.insert(index, error.into())),
            None => resolution.marked_indices.push(index),
        }
    }
    Ok(())
}

/// Gives each of `items` that release 0.3.0 accepted its form of that release, and removes all `former_fields`.
/// `get_record` returns the payment of an item.
pub(crate) async fn restore_items<B: GatewayBackend, Item>(
    gateway: &Arc<Gateway<B>>,
    items: &mut [Item],
    get_record: fn(&mut Item) -> Option<&mut PaymentRecord>,
) -> Result<Resolution, ApiError> {
    let mut records = BTreeMap::new();
    for (index, item) in items.iter_mut().enumerate() {
        records.extend(
            get_record(item).filter(|it| !it.former_fields.is_empty()).map(|it| (index, it)),
        );
    }
    match records.is_empty() {
        true => Ok(Resolution::default()),
        false => restore_records(gateway, records).await,
    }
}

impl Resolution {
    /// Replaces each of `items` that has one of the `errors` by it.
    pub(crate) fn apply_errors<T>(self, items: &mut [Result<T, ApiError>]) {
        for (index, error) in self.errors {
            items[index] = Err(error);
        }
    }
}
