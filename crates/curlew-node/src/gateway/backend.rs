//! The operations behind the gateway's HTTP API.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use curlew_api::{
    AdviceVerificationQuery, DayReport, DayStatus, ExposurePage, LatestReaudits, ListedTransaction,
    ListingFilter, Overview, PolicyVersion, ReauditCertificateQuery, ReauditPage, ReauditRule,
    ReauditSummary, RefusalReason, Revision, TimeRange, TransactionHolders,
};
use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
pub(super) use curlew_gateway::INCOMPLETE_INDEX_REASON;
use curlew_gateway::{GatewayError, MemberKeys, Request, Response, TaggedPayment, derive_id_tag};
use curlew_http::{
    AdviceProof, BackendError, GatewayBackend, ItemResults, NewPayment, Page, PaymentState,
    PresentedAdvice, RecencyQuery, Status, Submission, VerifiedAdvice,
};
use curlew_indexer::day_reports;
use curlew_indexer::holder_reports::get_holders;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_indexer::listing::{add_reaudits, read_filtered_page};
use curlew_indexer::policy_versions::list_policy_versions;
use curlew_indexer::skipped_log::Unresolved;
use curlew_indexer::subjects::Subject;
use curlew_ledger_client::LedgerClient;
use curlew_messages::certificate::{CertificateError, DailyCertificate};
use curlew_messages::entry::Tag;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_messages::shards::{Shard, ShardSet};
use curlew_messages::{Network, NodeId};
use curlew_rules::{
    Account, BalanceStatement, MemberId, MemberTotals, Policy, SentTotals, SettlementDate,
};
use tokio::sync::watch;

use super::compat::commitment_copy::CommitmentCopy;
use super::compat::former_payments;
use super::driver::{Driver, DriverHandle};
use super::holders::{count_holders, wait_until_closed};
use super::overview::OverviewCaches;
use super::policy_archive::PolicyArchive;
use super::{advices, certificates, reaudits};
use crate::process::Identity;

/// For this long after the start, a submission waits for readiness. A 503 would cost its client 1 to 2 s.
const STARTUP_WAIT: std::time::Duration = std::time::Duration::from_secs(3);

/// Searching the cached pages for this many payments takes less time than waking another thread twice.
const MAX_INLINE_PREFETCH_COUNT: usize = 64;

pub(super) const NO_LEDGER_REASON: &str = "no ledger node has been reached";

#[derive(Clone)]
pub(super) struct Backend {
    pub(super) identity: Identity,
    pub(super) member: MemberId,
    pub(super) keys: MemberKeys,
    pub(super) driver: DriverHandle,
    pub(super) index: Index,
    pub(super) ledger: Arc<LedgerClient>,
    pub(super) segments: Arc<super::history::Segments>,
    pub(super) overview_caches: OverviewCaches,
    pub(super) policies: Arc<PolicyArchive>,
    pub(super) commitments: Arc<CommitmentCopy>,
    pub(super) backfill: Arc<super::backfill::Backfill>,
    pub(super) lookups: Arc<super::skipped_log::Lookups>,
    pub(super) staleness: super::staleness::Staleness,
    pub(super) started_at: tokio::time::Instant,
}

pub(super) fn create_unavailable_error(reason: &str) -> BackendError {
    BackendError::Unavailable(reason.to_owned())
}

pub(super) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, BackendError> {
    // A call that is dropped while it waits here does no work.
    static THREADS: tokio::sync::Semaphore =
        tokio::sync::Semaphore::const_new(super::MAX_BLOCKING_THREAD_COUNT);
    let permit = THREADS.acquire().await;
    let run = move || {
        let _permit = permit;
        function()
    };
    tokio::task::spawn_blocking(run).await?.map_err(|error| {
        if curlew_lsm::is_corruption(&error) {
            return create_unavailable_error("the gateway has found a corrupt file and restarts");
        }
        if error.kind() == curlew_ledger_client::RemoteBlobs::UNAVAILABLE
            || Unresolved::find_subject(&error).is_some()
        {
            return BackendError::Unavailable(error.to_string());
        }
        BackendError::Internal(format!("cannot access the gateway's disk: {error}"))
    })
}

impl Backend {
    pub(super) async fn call_driver<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> Result<T, GatewayError> + Send + 'static,
    ) -> Result<T, BackendError> {
        let value = self.driver.call(function).await;
        value.ok_or_else(|| create_unavailable_error("the gateway is stopping"))
    }

    pub(super) async fn read_index<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Index) -> io::Result<T> + Send + 'static,
    ) -> Result<T, BackendError> {
        let index = self.index.clone();
        run_blocking(move || function(&index)).await
    }

    /// Calls `read`, which reads about `date`. Only a closed day needs no proof of recency.
    async fn read_day<T: Send + 'static>(
        &self,
        date: SettlementDate,
        read: impl Fn(&Index, &Network) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, BackendError> {
        let network = self.driver.get_network();
        let read_final = read.clone();
        let final_value = self.read_history(move |index, _| {
            // An import writes the calendar before the verdicts, and those before the roster.
            let was_importing = index.get_coverage()?.is_importing;
            let (status, verdicts) = index.get_day(date)?;
            let is_final = status == DayStatus::Closed
                && !(was_importing || index.get_coverage()?.is_importing)
                && verdicts
                    .keys()
                    .all(|(member, _)| usize::from(member.0) < network.member_count());
            is_final.then(|| read_final(index, &network)).transpose()
        });
        match final_value.await? {
            Some(value) => Ok(value),
            None => self.read_current(read).await,
        }
    }

    /// Returns the beacon key, and a roster that is at least that of any event read before.
    pub(super) async fn get_beacon_key(
        &self,
    ) -> Result<(Arc<Network>, BeaconKeyCertificate), BackendError> {
        let state = self.call_driver(|Driver { gateway, .. }| {
            Ok(gateway.beacon_key().map(|key| (gateway.network().clone(), key.clone())))
        });
        state.await?.ok_or_else(|| create_unavailable_error(NO_LEDGER_REASON))
    }

    pub(super) async fn get_beacon_verifier(&self) -> Result<BeaconVerifier, BackendError> {
        let (network, beacon_key) = self.get_beacon_key().await?;
        Ok(network.verify_beacon_key(&beacon_key).expect("the follower verified the beacon key"))
    }

    pub(super) fn tag_payment(
        &self,
        NewPayment { payment_id, payment, .. }: NewPayment,
    ) -> TaggedPayment {
        let (network, encoding) = (&self.identity.network, self.get_key_encoding());
        TaggedPayment::with_encoding(network, &self.keys, &payment_id, payment, encoding)
    }

    /// An item fails with `Unavailable` if its subject is unresolved.
    pub(super) async fn find_payments(&self, id_tags: Vec<Tag>) -> ItemResults<PaymentState> {
        let requests = id_tags.iter().copied().map(Request::FindPayment).collect();
        self.read_index(move |index| index.prefetch_payments(&id_tags)).await?;
        let convert =
            |_: &mut _, it| if let Response::Found(state) = it { Some(state) } else { None };
        let results = self.execute_requests(requests, convert).await.into_iter();
        let results = Vec::from_iter(results.map(|result| result?.ok_or(BackendError::NotFound)));
        // A client tries another gateway if this one can answer for no payment.
        match results.first() {
            Some(Err(error))
                if results.iter().all(|it| matches!(it, Err(BackendError::Unavailable(_)))) =>
            {
                Err(error.clone())
            }
            _ => Ok(results),
        }
    }

    /// Returns the batch of an accepted payment, which `read_batch` reads, and its index there.
    pub(super) async fn find_accepted(
        &self,
        position: u64,
        read_batch: impl Future<Output = Result<Option<BatchRecord>, BackendError>>,
    ) -> Result<Option<(BatchRecord, usize)>, BackendError> {
        let (view, readiness) = (self.driver.get_read_view(), self.get_policy());
        let batch = read_batch.await?;
        let located = batch.map(|batch| ((position - batch.first_position) as usize, batch));
        match located.filter(|(index, batch)| (batch.accepted - batch.statements).contains(*index))
        {
            Some((index, batch)) => {
                if !(batch.verdicts.indices() | batch.written_off).contains(index) {
                    view.check_pending_verdict(batch.member, position)
                        .map_err(create_unavailable_error)?;
                }
                Ok(Some((batch, index)))
            }
            // Only a gateway that has followed the ledger to its end can deny an acceptance.
            None => readiness.map(|_| None),
        }
    }
}

impl curlew_api::ResponseBarrier for Backend {
    async fn wait_for_write_log(&self) {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        if let Some(timeout) = self.index.request_log_write(Box::new(move || _ = sender.send(()))) {
            _ = tokio::time::timeout(timeout, receiver).await;
        }
    }
}

impl GatewayBackend for Backend {
    fn get_policy(&self) -> Result<(u64, Arc<Policy>), BackendError> {
        self.driver.readiness.borrow().clone().map_err(create_unavailable_error)
    }

    fn get_key_encoding(&self) -> curlew_rules::KeyEncoding {
        self.driver.get_network().member_version().config().key_encoding
    }

    fn get_genesis(&self) -> serde_json::Value {
        serde_json::json!(self.identity.network.genesis())
    }

    fn watch_changes(&self) -> watch::Receiver<u64> {
        self.driver.changes.clone()
    }

    fn has_earlier_payments(&self) -> bool {
        self.driver.get_network().get_first_position(curlew_messages::ProtocolVersion::V4)
            != Some(0)
    }

    async fn find_attempts(
        &self,
        payment_ids: &[&str],
    ) -> Result<Vec<Option<curlew_http::KnownAttempt>>, BackendError> {
        former_payments::find_attempts(self, payment_ids).await
    }

    async fn check_references(
        &self,
        payments: &[NewPayment],
    ) -> Result<Vec<(usize, BackendError)>, BackendError> {
        super::returns::check_returns(self, payments).await
    }

    async fn submit_payments(
        &self,
        payments: Vec<NewPayment>,
        as_of: Option<u64>,
    ) -> Result<Submission, BackendError> {
        let derive_subject = |new: &NewPayment| {
            Subject(derive_id_tag(&self.identity.network, &self.keys, &new.payment_id))
        };
        self.resolve_subjects(payments.iter().map(derive_subject)).await?;
        let conflicts = former_payments::find_address_conflicts(self, &payments).await?;
        let possible_resends = former_payments::find_possible_resends(self, &payments).await?;
        let tag_payment = |new: NewPayment| TaggedPayment {
            as_of: as_of.unwrap_or(0),
            is_repetition_only: new.error.is_some(),
            ..self.tag_payment(new)
        };
        let payments = payments.into_iter().enumerate().filter(|it| !conflicts.contains(&it.0));
        let payments = Vec::from_iter(payments.map(|(_, new)| tag_payment(new)));
        // The owners of the other shards prefetch for themselves, but this process may answer a repetition.
        let shards = match self.has_replicas() {
            true => self.call_driver(|it| Ok(it.gateway.get_owned_shards())).await?,
            false => ShardSet::ALL,
        };
        let mut id_tags = Vec::from_iter(payments.iter().map(|payment| payment.id_tag));
        if id_tags.len() <= MAX_INLINE_PREFETCH_COUNT {
            id_tags.retain(|&id_tag| !self.index.prefetch_new_payment(id_tag));
        }
        let needs_disk = !id_tags.is_empty();
        let prefetch = self.read_index(move |index| {
            if let Some(&first_tag) = id_tags.first()
                && shards != ShardSet::ALL
                && index.get_payment(first_tag)?.is_none()
            {
                id_tags.retain(|&id_tag| shards.contains(Shard::from_id_tag(id_tag)));
            }
            index.prefetch_payments(&id_tags)
        });
        if needs_disk {
            prefetch.await?;
        }
        let lost_key_indices = super::comparison::find_lost_keys(self, &payments).await?;
        let mut submission = self.execute_payments(payments).await?;
        submission.lost_key_indices = lost_key_indices;
        submission
            .insert_refusals(conflicts.into_iter().map(|it| (it, RefusalReason::PaymentConflict)));
        Ok(former_payments::mark_results(self, submission, possible_resends))
    }

    async fn check_recency(&self, query: RecencyQuery) -> Result<(), BackendError> {
        self.prove_recency(query).await.map(drop)
    }

    fn has_replicas(&self) -> bool {
        self.driver.get_read_view().is_replicated()
    }

    fn is_sole_process(&self) -> bool {
        let view = self.driver.get_read_view();
        view.has_complete_index() && !view.is_replicated()
    }

    fn get_excess_delay(&self) -> Option<std::time::Duration> {
        self.driver.excess_delay_ms.borrow().map(std::time::Duration::from_millis)
    }

    async fn wait_for_startup(&self) {
        if self.driver.readiness.borrow().is_err() {
            let mut readiness = self.driver.readiness.clone();
            let deadline = self.started_at + STARTUP_WAIT;
            _ = tokio::time::timeout_at(deadline, readiness.wait_for(Result::is_ok)).await;
        }
    }

    async fn synchronize_states(&self) -> Result<(), BackendError> {
        self.execute_request(Request::Synchronize, |_, _| Some(())).await
    }

    async fn submit_statements(
        &self,
        statements: Vec<BalanceStatement>,
        as_of: u64,
    ) -> Result<(Vec<Revision>, Submission), BackendError> {
        let get_subject =
            |it: &BalanceStatement| Subject::from_statement(it.settlement_date, it.currency);
        self.resolve_subjects(statements.iter().map(get_subject)).await?;
        self.execute_statements(statements, as_of).await
    }

    async fn get_payments(
        &self,
        payment_ids: &[String],
    ) -> ItemResults<(PaymentState, LatestReaudits)> {
        let derive_tag = |id: &String| derive_id_tag(&self.identity.network, &self.keys, id);
        let id_tags = Vec::from_iter(payment_ids.iter().map(derive_tag));
        self.resolve_subjects(id_tags.iter().copied().map(Subject)).await?;
        let states = self.find_payments(id_tags).await?;
        let get_audited_position =
            |state: &PaymentState| state.get_outcome().and(state.get_position());
        // Only the positions select re-audit verdicts.
        let audited = Vec::from_iter(
            (states.iter().flatten().filter_map(get_audited_position))
                .map(|position| ListedTransaction::new(position, MemberId(0), 0, None)),
        );
        let encoding_start = KeyEncodingStart::from_network(&self.driver.get_network());
        let listed = self
            .read_history(move |index, _| add_reaudits(index, encoding_start, audited.clone()))
            .await?;
        let mut reaudits = listed.into_iter().map(|it| it.reaudits);
        let mut join_reaudits = |state| {
            (state, get_audited_position(&state).and_then(|_| reaudits.next()).unwrap_or_default())
        };
        Ok(states.into_iter().map(|state| state.map(&mut join_reaudits)).collect())
    }

    async fn compare_payments(&self, payments: Vec<NewPayment>) -> ItemResults<bool> {
        super::comparison::compare_payments(self, payments).await
    }

    async fn void_payments(
        &self,
        payment_ids: &[String],
    ) -> Result<Vec<PaymentState>, BackendError> {
        let derive_tag = |id: &String| derive_id_tag(&self.identity.network, &self.keys, id);
        let id_tags = Vec::from_iter(payment_ids.iter().map(derive_tag));
        let request = Request::VoidPayments(id_tags.clone());
        self.resolve_subjects(id_tags.iter().copied().map(Subject)).await?;
        self.read_index(move |index| index.prefetch_payments(&id_tags)).await?;
        let convert = |_: &mut _, it| if let Response::Voided(it) = it { Some(it) } else { None };
        self.execute_request(request, convert).await
    }

    async fn list_policy_versions(&self) -> Result<Vec<PolicyVersion>, BackendError> {
        self.prove_recency(RecencyQuery::Immediate).await?;
        let network = self.driver.get_network();
        self.read_index(move |index| list_policy_versions(index, &network)).await
    }

    async fn list_transactions(
        &self,
        from: u64,
        limit: usize,
        filter: ListingFilter,
    ) -> Result<Page, BackendError> {
        let view = self.driver.get_read_view();
        let encoding_start = KeyEncodingStart::from_network(&self.driver.get_network());
        let page = self
            .read_payments(from, move |index| {
                read_filtered_page(index, encoding_start, from, limit, filter)
            })
            .await?;
        // While the gateway catches up, its index can be ahead of the roster that it has published.
        let member_count = self.driver.get_network().member_count();
        if page.transactions.iter().any(|it| usize::from(it.member.0) >= member_count) {
            return Err(create_unavailable_error(INCOMPLETE_INDEX_REASON));
        }
        view.truncate_page(page, from).map_err(create_unavailable_error)
    }

    async fn get_certificate(
        &self,
        position: u64,
    ) -> Result<(serde_json::Value, bool), BackendError> {
        let (certificate, is_incomplete) =
            certificates::get_current_certificate(self, position).await?;
        Ok((serde_json::json!(certificate), is_incomplete))
    }

    async fn get_day_report(
        &self,
        date: SettlementDate,
        member: Option<MemberId>,
    ) -> Result<DayReport, BackendError> {
        let staleness = self.staleness.clone();
        self.read_day(date, move |index, network| {
            day_reports::read_report(index, network, staleness.get_ages(true), date, member)
        })
        .await
    }

    async fn get_daily_policy(
        &self,
        date: SettlementDate,
    ) -> Result<(u64, Arc<Policy>), BackendError> {
        super::totals::get_daily_policy(self, date).await
    }

    async fn get_sent_totals(&self, date: SettlementDate) -> Result<SentTotals, BackendError> {
        super::totals::get_sent_totals(self, date).await
    }

    async fn get_totals(&self, date: SettlementDate) -> Result<MemberTotals, BackendError> {
        super::totals::get_totals(self, date).await
    }

    async fn compare_opening_balances(
        &self,
        statements: Vec<BalanceStatement>,
    ) -> Result<Vec<curlew_rules::FiledComparison>, BackendError> {
        super::totals::compare_opening_balances(self, statements).await
    }

    async fn list_exposure_verdicts(
        &self,
        date: SettlementDate,
        member: Option<MemberId>,
        from: u64,
    ) -> Result<ExposurePage, BackendError> {
        let read = move |index: &_, network: &_| {
            day_reports::read_exposure_page(index, network, date, member, from)
        };
        let cause = match self.read_day(date, read).await {
            Err(cause @ BackendError::Unavailable(_)) => cause,
            result => return result,
        };
        // An intraday verdict is final, so only the end of the listing needs a recent block.
        let network = self.driver.get_network();
        let page = self.read_prefix(read).await?.filter(|page| {
            page.next > from
                && page.verdicts.iter().all(|it| network.find_member(&it.member).is_some())
        });
        page.map(|page| ExposurePage { incomplete: true, ..page }).ok_or(cause)
    }

    async fn get_daily_certificate(
        &self,
        date: SettlementDate,
        (member, currency): Account,
        checkpoint: Option<u64>,
    ) -> Result<Option<serde_json::Value>, BackendError> {
        let group = Group { date, currency, member };
        let read = move |index: &_| day_reports::read_events(index, group, checkpoint);
        let events = match self.read_history(move |index, _| read(index)).await? {
            Some(events) if checkpoint.is_some() => Some(events),
            _ => self.read_day(date, move |index, _| read(index)).await?,
        };
        let Some([selection, completion]) = events else { return Ok(None) };
        let (network, beacon_key) = self.get_beacon_key().await?;
        match DailyCertificate::assemble(&network, &beacon_key, selection, completion, group) {
            Ok(certificate) => Ok(Some(serde_json::json!(certificate))),
            Err(CertificateError::NoDailyVerdict) => Ok(None),
            Err(error) => {
                Err(BackendError::Unavailable(format!("cannot assemble the certificate: {error}")))
            }
        }
    }

    async fn list_reaudits(&self) -> Result<Vec<ReauditSummary>, BackendError> {
        reaudits::list_reaudits(self).await
    }

    async fn list_reaudit_verdicts(
        &self,
        rule: ReauditRule,
        policy_version: u64,
        member: Option<MemberId>,
        from: u64,
    ) -> Result<Option<ReauditPage>, BackendError> {
        reaudits::list_verdicts(self, rule, policy_version, member, from).await
    }

    async fn get_reaudit_certificate(
        &self,
        query: ReauditCertificateQuery,
    ) -> Result<Option<serde_json::Value>, BackendError> {
        reaudits::get_certificate(self, query).await
    }

    async fn create_advices(
        &self,
        payments: Vec<NewPayment>,
        is_compact: bool,
    ) -> ItemResults<AdviceProof> {
        super::advice_creation::create_advices(self, payments, is_compact).await
    }

    async fn verify_advices(
        &self,
        advices: Vec<PresentedAdvice>,
        query: AdviceVerificationQuery,
    ) -> ItemResults<VerifiedAdvice> {
        advices::verify_advices(self, advices, query).await
    }

    async fn get_status(&self) -> Result<Status, BackendError> {
        let network = self.driver.get_network();
        let member = network.get_name(self.identity.node.to_identity());
        let status = self.call_driver(move |Driver { gateway, .. }| {
            let suspended = gateway.suspended_auditors().iter();
            Ok(Status {
                member,
                ledger_height: gateway.height(),
                next_position: gateway.next_position(),
                last_undecided_position: gateway.get_last_undecided_position(),
                policy_version: gateway.get_loaded_policy().map_or(0, |it| it.id.version),
                suspended_auditors: suspended
                    .map(|&id| network.get_name(NodeId::Auditor(id)))
                    .collect(),
                pending_payment_count: gateway.pending_count() as u64,
                member_version: Some(gateway.network().member_version().into()),
                first_revised_position: gateway.network().first_revised_position(),
                first_uetr_position: gateway
                    .network()
                    .get_first_position(curlew_messages::ProtocolVersion::V4),
                incomplete: false,
            })
        });
        status.await
    }

    async fn get_overview(&self, range: TimeRange) -> Result<Overview, BackendError> {
        super::overview::get_overview(self, range).await
    }

    async fn count_holders(
        &self,
        unavailable_auditors: Vec<String>,
    ) -> Result<BTreeMap<u8, u64>, BackendError> {
        self.prove_recency(RecencyQuery::Immediate).await?;
        Ok(count_holders(self, &unavailable_auditors).await?.0)
    }

    async fn get_holders(&self, position: u64) -> Result<TransactionHolders, BackendError> {
        self.prove_recency(RecencyQuery::Immediate).await?;
        if !wait_until_closed(self, position..position.saturating_add(1)).await? {
            return Err(create_unavailable_error("the ledger has not recorded the holders yet"));
        }
        let network = self.driver.get_network();
        let holders =
            self.read_payments(position, move |index| get_holders(index, &network, position));
        holders.await?.ok_or(BackendError::NotFound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_that_a_shutdown_cancels_is_unavailable() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let handle = runtime.handle().clone();
        drop(runtime);
        let result = handle.block_on(run_blocking(|| Ok(())));
        assert!(matches!(result, Err(BackendError::Unavailable(_))), "{result:?}");
    }
}
