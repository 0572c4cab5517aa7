//! The verdicts of re-audits from the gateway's index, and their certificates.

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

use super::backend::{Backend, create_unavailable_error};

pub(super) async fn list_reaudits(backend: &Backend) -> Result<Vec<ReauditSummary>, BackendError> {
    let statuses = backend.read_current(|index, _| index.list_reaudits()).await?;
    Ok(statuses.iter().map(summarize_reaudit).collect())
}

pub(super) async fn list_verdicts(
    backend: &Backend,
    rule: ReauditRule,
    policy_version: u64,
    member: Option<MemberId>,
    from: u64,
) -> Result<Option<ReauditPage>, BackendError> {
    let read = move |index: &Index, _: &_| {
        index.list_reaudit_verdicts(rule, policy_version, from, MAX_PAGE_LENGTH)
    };
    let Some((verdicts, next)) = backend.read_current(read).await? else { return Ok(None) };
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
    backend.driver.get_recovery().check_absence().map_err(create_unavailable_error)?;
    let find = move |index: &Index| index.find_reaudit_recording(rule, policy_version, position);
    let recording = match backend.read_history(move |index, _| find(index)).await? {
        None => backend.read_current(move |index, _| find(index)).await?,
        recording => recording,
    };
    let Some(recording) = recording else { return Ok(None) };
    let (network, beacon_key) = backend.get_beacon_key().await?;
    if let Some(Recording::Summarized(signed)) = Recording::from_event(&recording.event) {
        let chunk = signed.summary.get_sender_chunk(position);
        let senders =
            backend.read_history(move |index, _| index.list_senders(chunk.clone())).await?;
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
