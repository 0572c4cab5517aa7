//! The verdicts of re-audits from the gateway's index, and their certificates.

use std::io;

use curlew_api::{
    MAX_PAGE_LENGTH, ReauditCertificateQuery, ReauditPage, ReauditRule, ReauditSummary,
    ReauditVerdict,
};
use curlew_http::{BackendError, RecencyQuery};
use curlew_indexer::anonymity::{RANGE_LENGTH, get_anonymity_range, list_batches};
use curlew_indexer::index::Index;
use curlew_indexer::job_summaries::summarize_reaudit;
use curlew_ledger_client::PartRequest;
use curlew_messages::NodeId;
use curlew_messages::certificate::{ReauditCertificate, VoteRequest};
use curlew_messages::maintenance::reaudit::{KeyEncodingStart, Recorded, Recording, Verdict};
use curlew_messages::message::Message;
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
        prefetch_recordings(index, rule, policy_version, from)?;
        index.list_reaudit_verdicts(rule, policy_version, from, MAX_PAGE_LENGTH)
    };
    let ((verdicts, next), incomplete) =
        match backend.read_after_query(RecencyQuery::Immediate, read).await {
            Ok(None) => return Ok(None),
            Ok(Some(page)) => (page, false),
            // A recorded verdict is final, so only the end of the listing needs a recent block.
            Err(cause) => {
                let member_count = backend.driver.get_network().member_count();
                let page = backend.read_prefix(read).await?.flatten().filter(|(verdicts, _)| {
                    let last_member = verdicts.iter().map(|it| usize::from(it.member.0)).max();
                    last_member.is_some_and(|index| index < member_count)
                });
                (page.ok_or(cause)?, true)
            }
        };
    let network = backend.driver.get_network();
    let encoding_start = KeyEncodingStart::from_network(&network);
    let describe =
        |Verdict { position, member, passes, is_unverified, is_unauthenticated }| ReauditVerdict {
            position,
            member: network.get_name(NodeId::Gateway(member)),
            verdict: passes.into(),
            unverified: is_unverified,
            unauthenticated: is_unauthenticated,
            earlier_key_encoding: encoding_start.is_marked(rule, position),
            stored_keys_only: rule.covers_stored_keys_only(passes),
            sanctions_match: rule.select_match_mark(passes),
        };
    let selected =
        verdicts.into_iter().filter(|verdict| member.is_none_or(|id| id == verdict.member));
    Ok(Some(ReauditPage { verdicts: selected.map(describe).collect(), next, incomplete }))
}

/// A certificate is final and is verified, so only a failure depends on the index being complete.
pub(super) async fn get_certificate(
    backend: &Backend,
    query: ReauditCertificateQuery,
) -> Result<Option<serde_json::Value>, BackendError> {
    let completeness = backend.driver.get_read_view().check_absence();
    match assemble_certificate(backend, query).await {
        Ok(Some(certificate)) => Ok(Some(certificate)),
        result => completeness.map_err(create_unavailable_error).and(result),
    }
}

async fn assemble_certificate(
    backend: &Backend,
    ReauditCertificateQuery { rule, policy_version, position }: ReauditCertificateQuery,
) -> Result<Option<serde_json::Value>, BackendError> {
    let find = move |index: &Index| {
        prefetch_recordings(index, rule, policy_version, position)?;
        index.find_reaudit_recording(rule, policy_version, position)
    };
    let recording = match backend.read_history(move |index, _| find(index)).await? {
        None => backend.read_current(move |index, _| find(index)).await?,
        recording => recording,
    };
    let Some(recording) = recording else { return Ok(None) };
    let (network, beacon_key) = backend.get_beacon_key().await?;
    let is_own = backend.find_batch(position).await?.is_some_and(|it| it.member == backend.member);
    let requests = match is_own {
        true => Vec::new(),
        false => list_vote_requests(backend, rule, policy_version, position).await?,
    };
    if let Some(Recording::Summarized(signed)) = Recording::from_event(&recording.event) {
        // Otherwise only the few itemized verdicts of a set would cause requests.
        backend.segments.sets.fetch_parts(&requests, position, |_| Some(())).await;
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
    let certificate = if is_own {
        backend.ledger.fetch_reaudit_votes(&recording, position, assemble).await
    } else {
        let verify = |replies: Vec<Message<'_>>| {
            replies.into_iter().find_map(|reply| match reply {
                Message::ReauditVotes { votes, .. } => assemble(votes),
                _ => None,
            })
        };
        backend.segments.sets.fetch_parts(&requests, position, verify).await
    };
    let certificate = certificate
        .ok_or_else(|| create_unavailable_error("no ledger node supplied the signatures"))?;
    Ok(Some(serde_json::json!(certificate)))
}

/// Reads what the segments have of the re-audit in the anonymity range of `position`, so that a read of
/// `position` finds its blobs in the cache.
fn prefetch_recordings(
    index: &Index,
    rule: ReauditRule,
    policy_version: u64,
    position: u64,
) -> io::Result<()> {
    let range = get_anonymity_range(index, position)?;
    // The chunk of senders in a summary is not aligned.
    let senders = range.start.saturating_sub(RANGE_LENGTH)..range.end + RANGE_LENGTH;
    if senders.start.max(1) >= index.get_coverage()?.get_first_position() {
        return Ok(());
    }
    list_batches(index, senders)?;
    index.scan_all_recordings(rule, policy_version, range).try_for_each(|it| it.map(drop))
}

/// Returns the requests for the votes on the itemized verdicts in the anonymity set of `position`.
async fn list_vote_requests(
    backend: &Backend,
    rule: ReauditRule,
    policy_version: u64,
    position: u64,
) -> Result<Vec<PartRequest>, BackendError> {
    let (set, _) = backend.read_anonymity_set(position).await?;
    let range = set.first().zip(set.last()).map_or(0..0, |(&first, &last)| first..last + 1);
    let read = backend.read_history(move |index, _| {
        let mut requests = Vec::new();
        for recording in index.scan_all_recordings(rule, policy_version, range.clone()) {
            if let Some(recorded) = Recorded::from_event(&recording?.event) {
                let votes = set.iter().filter_map(|&it| VoteRequest::new(0, recorded, it));
                requests.extend(votes.map(PartRequest::ReauditVotes));
            }
        }
        Ok(requests)
    });
    read.await
}
