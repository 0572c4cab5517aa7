//! The test backend's answers to the operations of the API.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_api::{
    DailyVerdicts, DayReport, DayStatus, ExposurePage, LatestReaudits, ListingFilter, Overview,
    PolicyVersion, ReauditCertificateQuery, ReauditPage, ReauditRule, ReauditSummary,
    ReauditVerdict, RefusalReason, TimeRange, TransactionHolders, Verdict,
};
use curlew_crypto::Hasher;
use curlew_http::{
    AdviceProof, BackendError, GatewayBackend, ItemResults, NewPayment, Page, PaymentState,
    PresentedAdvice, Status, Submission, VerifiedAdvice,
};
use curlew_rules::{
    Account, BalanceStatement, CounterpartyTotal, Currency, MemberId, MemberTotals, Outcome,
    Payment, Policy, SettlementDate,
};
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};

use super::{Entry, POLICY_VERSION, TestBackend, is_final};

fn compute_opening(position: u64, payment: &Payment) -> Vec<u8> {
    let hasher = Hasher::new("test opening").chain(position.to_le_bytes());
    hasher.chain(payment.amount.to_le_bytes()).finish().0.repeat(14)
}

impl GatewayBackend for TestBackend {
    fn get_policy(&self) -> Result<(u64, Arc<Policy>), BackendError> {
        match self.lock_state().outage {
            Some(reason) => Err(BackendError::Unavailable(reason.into())),
            None => Ok((POLICY_VERSION, self.policy.clone())),
        }
    }

    async fn wait_for_startup(&self) {
        let mut state = self.lock_state();
        if state.is_starting {
            state.outage = None;
        }
    }

    fn has_replicas(&self) -> bool {
        self.lock_state().has_replicas
    }

    async fn check_recency(&self, query: curlew_http::RecencyQuery) -> Result<(), BackendError> {
        let state = &mut *self.lock_state();
        state.recency_queries.push(query);
        for entry in
            state.entries.iter_mut().filter(|_| state.has_unapplied_void && !state.is_stale)
        {
            if let PaymentState::Accepted { finality, .. } = &mut entry.state {
                *finality = curlew_api::Finality::Voided;
            }
        }
        match state.is_stale {
            true => Err(BackendError::Unavailable("the gateway is cut off".into())),
            false => Ok(()),
        }
    }

    fn get_excess_delay(&self) -> Option<std::time::Duration> {
        self.lock_state().excess_delay
    }

    fn get_key_encoding(&self) -> curlew_rules::KeyEncoding {
        match self.lock_state().has_earlier_keys {
            true => curlew_rules::KeyEncoding::V4,
            false => curlew_rules::KeyEncoding::V5,
        }
    }

    fn get_genesis(&self) -> Value {
        json!({"network": "test"})
    }

    fn watch_changes(&self) -> watch::Receiver<u64> {
        self.changes.subscribe()
    }

    async fn check_references(
        &self,
        payments: &[NewPayment],
    ) -> Result<Vec<(usize, BackendError)>, BackendError> {
        self.lock_state().reference_check_count += 1;
        let returns = payments.iter().enumerate().filter(|it| it.1.original_payment_id.is_some());
        Ok(returns.map(|it| (it.0, curlew_http::ReturnFault::UnknownOriginal.into())).collect())
    }

    async fn submit_payments(
        &self,
        payments: Vec<NewPayment>,
        _: Option<u64>,
    ) -> Result<Submission, BackendError> {
        let state = &mut *self.lock_state();
        for new in &payments {
            let entry = state.indices_by_id.get(&new.payment_id).map(|&it| &state.entries[it]);
            if let Some(reason) = state.outage
                && entry.is_none_or(|it| it.state.get_position().is_none())
            {
                return Err(BackendError::Unavailable(reason.into()));
            }
        }
        state.request_lengths.push(payments.len());
        if state.overload_count > 0 {
            state.overload_count -= 1;
            return Err(BackendError::Overloaded);
        }
        let (sender, updates) = mpsc::unbounded_channel();
        let sender = Arc::new(sender);
        let mut states = Vec::with_capacity(payments.len());
        for (row_index, NewPayment { payment_id, payment, error, .. }) in
            payments.into_iter().enumerate()
        {
            let rejection = match state.indices_by_id.get(&payment_id) {
                Some(&index) => (state.entries[index].payment != payment)
                    .then_some(RefusalReason::PaymentConflict),
                None => error.map(|_| RefusalReason::InvalidPayment),
            };
            if let Some(reason) = rejection {
                states.push(PaymentState::Refused(reason));
                continue;
            }
            let index = *state.indices_by_id.entry(payment_id).or_insert_with(|| {
                let subscribers = Vec::new();
                state.entries.push(Entry { payment, state: PaymentState::Pending, subscribers });
                state.entries.len() - 1
            });
            let entry = &mut state.entries[index];
            if !is_final(entry.state) {
                entry.subscribers.push((row_index, sender.clone()));
            }
            states.push(entry.state);
        }
        Ok(Submission::new(states, updates))
    }

    async fn submit_statements(
        &self,
        statements: Vec<BalanceStatement>,
        _: u64,
    ) -> Result<(Vec<curlew_api::Revision>, Submission), BackendError> {
        if let Some(is_ambiguous) = self.lock_state().outdated_statements.pop() {
            return Err(BackendError::OutdatedStatement { index: 0, is_ambiguous });
        }
        if self.lock_state().is_day_open {
            let refusal = PaymentState::Refused(RefusalReason::TotalsNotFixed);
            let submission = Submission::from_final_states(vec![refusal; 4 * statements.len()]);
            return Ok((vec![Default::default(); statements.len()], submission));
        }
        let parts = statements.iter().flat_map(|statement| statement.to_transactions(0));
        let payments = parts.map(|payment| {
            let payment_id =
                format!("{:?}", (payment.currency, payment.settlement_date, payment.kind));
            let (address_lines, original_payment_id, original_traits, error) = Default::default();
            NewPayment {
                payment_id,
                payment,
                address_lines,
                original_payment_id,
                original_traits,
                error,
            }
        });
        Ok((
            vec![Default::default(); statements.len()],
            self.submit_payments(payments.collect(), None).await?,
        ))
    }

    async fn compare_payments(&self, payments: Vec<NewPayment>) -> ItemResults<bool> {
        let state = self.lock_state();
        let compare = |new: &NewPayment| match state.indices_by_id.get(&new.payment_id) {
            Some(&it) if state.entries[it].payment != new.payment => Err(BackendError::Conflict),
            index => Ok(index.is_some()),
        };
        Ok(payments.iter().map(compare).collect())
    }

    /// A pending payment stays so until the test decides it.
    async fn void_payments(
        &self,
        payment_ids: &[String],
    ) -> Result<Vec<PaymentState>, BackendError> {
        let state = self.lock_state();
        let get_state = |id| match state.indices_by_id.get(id).map(|&it| state.entries[it].state) {
            None | Some(PaymentState::Refused(_)) => PaymentState::Refused(RefusalReason::Voided),
            Some(state) => state,
        };
        Ok(payment_ids.iter().map(get_state).collect())
    }

    async fn get_payments(
        &self,
        payment_ids: &[String],
    ) -> ItemResults<(PaymentState, LatestReaudits)> {
        let state = self.lock_state();
        let find_payment = |payment_id| {
            let index = state.indices_by_id.get(payment_id).ok_or(BackendError::NotFound)?;
            Ok((state.entries[*index].state, LatestReaudits::default()))
        };
        Ok(payment_ids.iter().map(find_payment).collect())
    }

    async fn list_policy_versions(&self) -> Result<Vec<PolicyVersion>, BackendError> {
        let (digest, approvers) = (self.policy.digest().to_string(), Some(vec!["f01".into()]));
        Ok(vec![PolicyVersion {
            version: POLICY_VERSION,
            digest,
            time: Some(Default::default()),
            approvers,
        }])
    }

    async fn list_transactions(
        &self,
        from: u64,
        limit: usize,
        filter: ListingFilter,
    ) -> Result<Page, BackendError> {
        self.get_policy()?;
        let state = self.lock_state();
        let start = state.transactions.partition_point(|entry| entry.position < from);
        let mut remaining =
            state.transactions[start..].iter().filter(|entry| filter.matches(entry));
        let transactions = remaining.by_ref().take(limit).copied().collect();
        let next = remaining.next().map_or(state.get_end_position(), |entry| entry.position);
        Ok(Page { transactions, next: next.max(from), reaudit_verdict_count: 0 })
    }

    async fn get_certificate(&self, position: u64) -> Result<(Value, bool), BackendError> {
        let entry = *self.lock_state().get_transaction(position).ok_or(BackendError::NotFound)?;
        let outcome = entry.outcome.ok_or(BackendError::VerdictPending)?;
        Ok((json!({"position": position, "outcome": outcome.to_bits()}), false))
    }

    async fn get_day_report(
        &self,
        date: SettlementDate,
        member: Option<MemberId>,
    ) -> Result<DayReport, BackendError> {
        let verdicts = self.list_exposure_verdicts(date, member, 0).await?.verdicts;
        Ok(DayReport {
            settlement_date: date,
            status: DayStatus::Open,
            statement_currencies: None,
            verdicts,
        })
    }

    async fn get_daily_policy(
        &self,
        _: SettlementDate,
    ) -> Result<(u64, Arc<Policy>), BackendError> {
        self.get_policy()
    }

    async fn get_sent_totals(
        &self,
        date: SettlementDate,
    ) -> Result<curlew_rules::SentTotals, BackendError> {
        if date < "2027-01-08".parse().unwrap() {
            return Err(BackendError::SentTotalsNotHeld(date));
        }
        let currencies =
            [(Currency(*b"EUR"), Some(vec![0, 100])), (Currency(*b"JPY"), None)].into();
        Ok(curlew_rules::SentTotals { end_position: 8, currencies })
    }

    /// On 2027-01-08, m01 has sent 1.00 EUR to m02 and received 90.01. Its yen have a mark.
    async fn get_totals(&self, date: SettlementDate) -> Result<MemberTotals, BackendError> {
        match date.cmp(&"2027-01-08".parse().unwrap()) {
            std::cmp::Ordering::Less => Err(BackendError::TotalsNotHeld(date)),
            std::cmp::Ordering::Greater => Err(BackendError::TotalsNotFixed(date)),
            std::cmp::Ordering::Equal => {
                let totals = [(0, 0), (100, 9001)]
                    .map(|(sent, received)| CounterpartyTotal { sent, received });
                let currencies = [(Currency(*b"EUR"), totals.into())].into();
                Ok(MemberTotals {
                    currencies,
                    unauthenticated: vec![(MemberId(1), Currency(*b"JPY"))],
                    written_off: Vec::new(),
                })
            }
        }
    }

    async fn list_exposure_verdicts(
        &self,
        _: SettlementDate,
        member: Option<MemberId>,
        from: u64,
    ) -> Result<ExposurePage, BackendError> {
        let verdicts = DailyVerdicts {
            member: format!("m0{}", member.map_or(0, |id| id.0) + 1),
            currency: Currency(*b"EUR"),
            daily_exposure: Verdict::Fail,
            daily_conservation: Verdict::Pending,
            daily_exposure_marks: Vec::new(),
            daily_conservation_marks: Vec::new(),
            unverified: false,
            unauthenticated: false,
            checkpoint: from + 1,
            last_position: 9,
            policy_version: POLICY_VERSION,
        };
        Ok(ExposurePage { verdicts: vec![verdicts], next: from + 2, incomplete: false })
    }

    async fn get_daily_certificate(
        &self,
        _: SettlementDate,
        _: Account,
        checkpoint: Option<u64>,
    ) -> Result<Option<Value>, BackendError> {
        Ok(checkpoint.map(|checkpoint| json!({"checkpoint": checkpoint})))
    }

    async fn list_reaudits(&self) -> Result<Vec<ReauditSummary>, BackendError> {
        Ok(vec![ReauditSummary {
            rule: ReauditRule::Sanctions,
            policy_version: POLICY_VERSION,
            requested: vec![[1, 9]],
            pending: vec![[5, 9]],
            position_count: 9,
            pending_count: 5,
            verdict_count: 4,
            failure_count: 1,
            retry_count: 0,
            cancelled_count: 0,
            stranded_count: 0,
        }])
    }

    async fn list_reaudit_verdicts(
        &self,
        rule: ReauditRule,
        _: u64,
        _: Option<MemberId>,
        from: u64,
    ) -> Result<Option<ReauditPage>, BackendError> {
        let verdict = ReauditVerdict {
            position: from,
            member: "m01".into(),
            verdict: Verdict::Fail,
            unverified: false,
            unauthenticated: false,
            earlier_key_encoding: false,
            stored_keys_only: false,
            sanctions_match: None,
        };
        Ok((rule == ReauditRule::Sanctions).then_some(ReauditPage {
            verdicts: vec![verdict],
            next: from + 1,
            incomplete: false,
        }))
    }

    async fn get_reaudit_certificate(
        &self,
        query: ReauditCertificateQuery,
    ) -> Result<Option<Value>, BackendError> {
        Ok((query.rule == ReauditRule::Sanctions).then(|| json!({"position": query.position})))
    }

    async fn create_advices(
        &self,
        payments: Vec<NewPayment>,
        is_compact: bool,
    ) -> ItemResults<AdviceProof> {
        let state = self.lock_state();
        let create_advice = |new: NewPayment| {
            let index = state.indices_by_id.get(&new.payment_id).ok_or(BackendError::NotFound)?;
            let entry = &state.entries[*index];
            if entry.payment.to_identity_bytes() != new.payment.to_identity_bytes() {
                return Err(BackendError::Conflict);
            }
            let position = entry.state.get_position().ok_or(BackendError::NotAccepted)?;
            Ok(AdviceProof {
                position,
                opening: compute_opening(position, &new.payment),
                certificate: (!is_compact).then(|| json!({"position": position})),
                inclusion: vec![1; 32 * usize::from(is_compact)],
                reference_signature: None,
            })
        };
        Ok(payments.into_iter().map(create_advice).collect())
    }

    async fn verify_advices(
        &self,
        advices: Vec<PresentedAdvice>,
        _: curlew_api::AdviceVerificationQuery,
    ) -> ItemResults<VerifiedAdvice> {
        let mut state = self.lock_state();
        let verify_advice = |PresentedAdvice { payment, proof, .. }| {
            let AdviceProof { position, opening, .. } = proof;
            state.get_transaction(position).ok_or(BackendError::NotAccepted)?;
            if opening != compute_opening(position, &payment) {
                return Err(BackendError::Mismatch("the commitment differs".into()));
            }
            let is_new = state.presented_positions.insert(position);
            Ok(VerifiedAdvice {
                finality: Default::default(),
                is_new,
                policy_version: POLICY_VERSION,
                outcome: Outcome::PASS,
                reaudits: Default::default(),
                binds_id: true,
                sanctions_match: None,
            })
        };
        Ok(advices.into_iter().map(verify_advice).collect())
    }

    async fn get_status(&self) -> Result<Status, BackendError> {
        if self.lock_state().is_stalled {
            std::future::pending::<()>().await;
        }
        let ledger_height = self.lock_state().get_end_position();
        Ok(Status { ledger_height, policy_version: POLICY_VERSION, ..Status::default() })
    }

    async fn get_overview(&self, _: TimeRange) -> Result<Overview, BackendError> {
        Ok(Overview { status: self.get_status().await?, ..Overview::default() })
    }

    async fn count_holders(&self, names: Vec<String>) -> Result<BTreeMap<u8, u64>, BackendError> {
        Ok([(7 - names.len() as u8, self.lock_state().transactions.len() as u64)].into())
    }

    async fn get_holders(&self, position: u64) -> Result<TransactionHolders, BackendError> {
        let live_holders = vec!["f01-a1".into()];
        let holders =
            TransactionHolders { position, generation: 2, live_holders, unverified: true };
        (position == 0).then_some(holders).ok_or(BackendError::NotFound)
    }
}
