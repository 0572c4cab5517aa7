//! Compares a repetition with a payment of an earlier release, whose content tag covers no address line.

use curlew_http::{BackendError, GatewayBackend, NewPayment};
use curlew_indexer::index::Index;
use curlew_rules::{Outcome, derive_party_keys};

use super::advice_creation::create_advices;
use super::backend::{Backend, create_unavailable_error};

/// Fails with a conflict if one of `payments` would get the `pass` of a transaction that did not screen a
/// listed party in its address lines.
pub(super) async fn check_address_lines(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<(), BackendError> {
    let network = backend.driver.get_network();
    if !network.may_precede_upgrade(1) || payments.iter().all(|new| new.address_lines.is_empty()) {
        return Ok(());
    }
    let with_lines = payments.iter().enumerate().filter(|(_, new)| !new.address_lines.is_empty());
    let tagged =
        Vec::from_iter(with_lines.map(|(index, new)| (index, backend.tag_payment(new.clone()))));
    let find_versions = move |index: &Index| {
        let mut versions = Vec::new();
        for (request_index, payment) in tagged {
            if let Some(row) = index.get_payment(payment.id_tag)?
                && network.may_precede_upgrade(row.position)
                && row.content_tag != payment.content_tag
                && let Some(state) =
                    index.get_batch(row.position)?.map(|it| it.get_state(row.position))
                && matches!(
                    state.get_outcome(),
                    None | Some(Outcome::WellFormed { sanctions: true, .. })
                )
            {
                versions.extend(state.get_policy_version().map(|version| (request_index, version)));
            }
        }
        Ok(versions)
    };
    let mut versions = backend.read_index(find_versions).await?;
    // The cache holds two policies.
    versions.sort_by_key(|&(_, version)| version);
    for (index, version) in versions {
        let new = &payments[index];
        let original = backend.policies.load_policy(version).await?;
        let current =
            backend.get_policy().map_or_else(|_| original.policy().clone(), |(_, policy)| policy);
        let is_listed = |&key: &_| original.policy().is_listed(key) || current.is_listed(key);
        let keys = new.address_lines.iter().flat_map(|line| derive_party_keys(line));
        let exact_keys = new.payment.screening_keys.exact_keys();
        let listed = Vec::from_iter(keys.filter(is_listed).filter(|key| !exact_keys.contains(key)));
        // No transaction has the keys of address lines under a policy of release 0.1.0.
        let screened = original.policy().get_screening_keys(&new.payment);
        let is_repetition = listed.is_empty()
            || listed.iter().all(|key| screened.contains(key))
                && opens_commitment(backend, new).await?;
        if !is_repetition {
            return Err(BackendError::Conflict { index });
        }
    }
    Ok(())
}

/// Whether `payment` has the screening keys that its transaction committed to. It needs a ledger node.
async fn opens_commitment(backend: &Backend, payment: &NewPayment) -> Result<bool, BackendError> {
    match create_advices(backend, vec![payment.clone()], true).await?.remove(0) {
        // A payment that is written off has no `pass`.
        Ok(_) | Err(BackendError::WrittenOff) => Ok(true),
        Err(BackendError::Conflict { .. } | BackendError::Mismatch(_)) => Ok(false),
        Err(error @ (BackendError::Unavailable(_) | BackendError::Internal(_))) => Err(error),
        Err(_) => Err(create_unavailable_error(
            "a payment of an earlier release cannot be compared before its verdict is recorded",
        )),
    }
}
