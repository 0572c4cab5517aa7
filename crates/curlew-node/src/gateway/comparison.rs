//! Compares payments with those that have their ids, and queues none.

use std::collections::BTreeSet;

use curlew_gateway::{ContentMatch, TaggedPayment};
use curlew_http::{BackendError, ItemResults, NewPayment};
use curlew_indexer::index::Index;

use super::advice_creation::explain_conflict;
use super::backend::Backend;
use super::compat::former_payments::find_address_conflicts;

/// See [`curlew_http::GatewayBackend::compare_payments`].
pub(super) async fn compare_payments(
    backend: &Backend,
    payments: Vec<NewPayment>,
) -> ItemResults<bool> {
    let (tagger, copies) = (backend.clone(), payments.clone());
    let tag_payment =
        move |new| TaggedPayment { is_repetition_only: true, ..tagger.tag_payment(new) };
    let tagged = curlew_http::RequestWork::default().map_items(copies, tag_payment).await?;
    backend.resolve_subjects(tagged.iter().map(TaggedPayment::get_subject)).await?;
    let id_tags = Vec::from_iter(tagged.iter().map(|it| it.id_tag));
    backend.read_index(move |index| index.prefetch_payments(&id_tags)).await?;
    let local_results: Vec<_> = backend
        .call_driver(|driver| {
            let compare = |it| Ok((driver.gateway.compare_content(&it)?, it));
            tagged.into_iter().map(compare).collect()
        })
        .await?;
    let undecided =
        Vec::from_iter(local_results.iter().filter(|it| it.0.is_none()).map(|it| it.1.clone()));
    let mut states = match undecided.is_empty() {
        true => Ok(Vec::new().into_iter()),
        false => backend.execute_payments(undecided).await.map(|it| it.states.into_iter()),
    };
    let conflicts = find_address_conflicts(backend, &payments).await?;
    // Only the row of another payment can show that its key is lost.
    let id_tags = Vec::from_iter(local_results.iter().map(|(local_match, tagged)| {
        (*local_match == Some(ContentMatch::Different)).then_some(tagged.id_tag)
    }));
    let read_rows = |index: &Index| {
        id_tags.into_iter().map(|tag| tag.map_or(Ok(None), |it| index.get_payment(it))).collect()
    };
    let rows: Vec<_> = backend.read_index(read_rows).await?;
    let results = local_results.into_iter().enumerate().map(|(index, (local_match, tagged))| {
        if let Some(row) = &rows[index] {
            return Err(explain_conflict(backend, &tagged, row));
        }
        let content_match = match local_match {
            Some(content_match) => content_match,
            None => ContentMatch::from_repetition(
                states.as_mut().map_err(|it| it.clone())?.next().expect("each payment has a state"),
            ),
        };
        if content_match == ContentMatch::Different || conflicts.contains(&index) {
            return Err(BackendError::Conflict);
        }
        Ok(content_match == ContentMatch::Equal)
    });
    Ok(results.collect())
}

/// See [`curlew_http::Submission::lost_key_indices`].
pub(super) async fn find_lost_keys(
    backend: &Backend,
    payments: &[TaggedPayment],
) -> Result<BTreeSet<usize>, BackendError> {
    if backend.keys.lost.is_empty() {
        return Ok(BTreeSet::new());
    }
    let id_tags = Vec::from_iter(payments.iter().map(|it| it.id_tag));
    let read_rows = |index: &Index| id_tags.into_iter().map(|it| index.get_payment(it)).collect();
    let rows: Vec<_> = backend.read_index(read_rows).await?;
    let has_lost_key = |&index: &usize| {
        let error =
            rows[index].as_ref().map(|row| explain_conflict(backend, &payments[index], row));
        matches!(error, Some(BackendError::LostKey))
    };
    Ok((0..payments.len()).filter(has_lost_key).collect())
}
