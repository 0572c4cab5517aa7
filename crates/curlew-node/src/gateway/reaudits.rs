//! The verdicts of re-audits from the gateway's index, and their certificates.

use std::io;

use curlew_api::{
    MAX_PAGE_LENGTH, ReauditCertificateQuery, ReauditPage, ReauditRule, ReauditSummary,
    ReauditVerdict,
};
use curlew_http::BackendError;
use curlew_indexer::index::Index;
use curlew_indexer::job_summaries::summarize_reaudit;
use curlew_messages::NodeId;
use curlew_messages::maintenance::reaudit::{ReauditCertificate, Recording, Verdict};
use curlew_rules::MemberId;

use super::backend::{Backend, INCOMPLETE_INDEX_REASON, create_unavailable_error};

/// An incomplete index may lack verdicts that the gateway has served before.
async fn read_complete_index<T: Send + 'static>(
    backend: &Backend,
    function: impl Fn(&Index) -> io::Result<T> + Send + 'static,
) -> Result<T, BackendError> {
    if !*backend.driver.has_complete_index.borrow() {
        return Err(create_unavailable_error(INCOMPLETE_INDEX_REASON));
    }
    backend.read_history(move |index, _| function(index)).await
}

pub(super) async fn list_reaudits(backend: &Backend) -> Result<Vec<ReauditSummary>, BackendError> {
    let statuses = read_complete_index(backend, Index::list_reaudits).await?;
    Ok(statuses.iter().map(summarize_reaudit).collect())
}

pub(super) async fn list_verdicts(
    backend: &Backend,
    rule: ReauditRule,
    policy_version: u64,
    member: Option<MemberId>,
    from: u64,
) -> Result<Option<ReauditPage>, BackendError> {
    let read = move |index: &Index| {
        index.list_reaudit_verdicts(rule, policy_version, from, MAX_PAGE_LENGTH)
    };
    let Some((verdicts, next)) = read_complete_index(backend, read).await? else { return Ok(None) };
    let network = backend.driver.get_network();
    let describe =
        |Verdict { position, member, passes, is_unverified, is_unauthenticated }| ReauditVerdict {
            position,
            member: network.get_name(NodeId::Gateway(member)),
            verdict: passes.into(),
            unverified: is_unverified,
            unauthenticated: is_unauthenticated,
        };
    let selected =
        verdicts.into_iter().filter(|verdict| member.is_none_or(|id| id == verdict.member));
    Ok(Some(ReauditPage { verdicts: selected.map(describe).collect(), next }))
}

pub(super) async fn get_certificate(
    backend: &Backend,
    ReauditCertificateQuery { rule, policy_version, position }: ReauditCertificateQuery,
) -> Result<Option<serde_json::Value>, BackendError> {
    let find = move |index: &Index| index.find_reaudit_recording(rule, policy_version, position);
    let Some(recording) = read_complete_index(backend, find).await? else { return Ok(None) };
    let (network, beacon_key) = backend.get_beacon_key().await?;
    if let Some(Recording::Summarized(signed)) = Recording::from_event(&recording.event) {
        let chunk = signed.summary.get_sender_chunk(position);
        let senders =
            read_complete_index(backend, move |index| index.list_senders(chunk.clone())).await?;
        let certificate =
            ReauditCertificate::from_summary(&network, &beacon_key, &recording, &senders, position);
        let describe =
            || format!("the index contradicts the re-audit summary of position {position}");
        return Ok(Some(serde_json::json!(
            certificate.ok_or_else(|| BackendError::Internal(describe()))?
        )));
    }
    let assemble =
        |votes| ReauditCertificate::assemble(&network, &beacon_key, &recording, votes, position);
    let certificate = backend.ledger.fetch_reaudit_votes(&recording, position, assemble).await;
    let certificate = certificate
        .ok_or_else(|| create_unavailable_error("no ledger node supplied the signatures"))?;
    Ok(Some(serde_json::json!(certificate)))
}
