//! Checks a payments file against the network, before any of its rows is sent.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use curlew_client::api::{PaymentLookup, Problem, ProblemKind};
use curlew_client::{Client, ClientError};
use curlew_formats::validate_new_row;
use curlew_rules::{
    Currency, MemberId, PaymentError, PaymentFault, PaymentRecord, ValidatedFields,
};
use tokio::time::error::Elapsed;

use crate::bulk::send_by_member;
use crate::gateways::Gateways;
use crate::payment_file::{FileSummary, MAX_ERROR_COUNT, PaymentFile, Row};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats `request` for up to `timeout` while its gateway is down or starting.
pub async fn retry_request<T>(
    timeout: Duration,
    request: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_transient = |error: &anyhow::Error| {
        error.is::<Elapsed>()
            || error.downcast_ref().is_some_and(is_unanswered)
            || error.downcast_ref().is_some_and(ClientError::is_transient)
    };
    let (deadline, mut has_notified) = (Instant::now() + timeout, false);
    loop {
        match request().await {
            Err(error) if is_transient(&error) && (!has_notified || Instant::now() < deadline) => {
                if !std::mem::replace(&mut has_notified, true) {
                    print_notice!("waiting for up to {timeout:?}: {error:#}");
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Whether the `problem` of a lookup leaves it open that the gateway knows the payment.
fn is_unanswered(problem: &Problem) -> bool {
    problem.kind == ProblemKind::Unavailable && !problem.is_verdict_unavailable()
}

/// Whether the gateways show that every payment of `file` is accepted. Submitting it again then needs
/// neither the present members nor the policy, which are unavailable in a ledger stall.
pub async fn is_repetition(gateways: &Gateways, file: &PaymentFile) -> bool {
    let look_up_rows = async |client: &Client, rows: Vec<&Row>| {
        client.get_payments(&Vec::from_iter(rows.iter().map(|row| &*row.1.payment_id))).await
    };
    let is_accepted = |(_, result): &(Row, Result<PaymentLookup, Problem>)| match result {
        Ok(lookup) => lookup.result.state.get_position().is_some(),
        Err(problem) => problem.is_verdict_unavailable(),
    };
    let check_rows = async {
        file.resolve_former_ids(gateways).await?;
        let mut chunks = file.read_chunks()?;
        while let Some(rows) = chunks.recv().await.transpose()? {
            let results = send_by_member(gateways, rows, |row| &row.1.member, look_up_rows).await?;
            if !results.iter().all(is_accepted) {
                return Ok(false);
            }
        }
        anyhow::Ok(true)
    };
    // The checks of a new file report any error.
    check_rows.await.unwrap_or(false)
}

/// Checks every row of `file` against the membership, the credentials and the policy in force,
/// for which it waits for up to `timeout`. A row whose id its gateway knows is no new payment, so only
/// the gateway's comparison with that payment decides on it.
pub async fn check_file(
    gateways: &Gateways,
    file: &PaymentFile,
    timeout: Duration,
) -> anyhow::Result<FileSummary> {
    let read_currencies = async || match gateways.select_reader().await?.get_policy_summary().await
    {
        Err(error) if error.is_transient() && is_repetition(gateways, file).await => Ok(Vec::new()),
        policy => Ok(policy?.currencies),
    };
    let codes = retry_request(timeout, read_currencies).await?;
    let currencies = codes.iter().flat_map(|code| code.parse()).collect();
    let (hasher, known_ids, needs_lookup) = Default::default();
    let mut checker = RowChecker { gateways, currencies, hasher, known_ids, needs_lookup };
    let result = file.parse_rows(|record| checker.parse_record(record)).await;
    if *checker.needs_lookup.get_mut() {
        checker.look_up_invalid_rows(file, timeout).await?;
    }
    match checker.known_ids.is_empty() {
        true => result,
        false => file.parse_rows(|record| checker.parse_record(record)).await,
    }
}

struct RowChecker<'a> {
    gateways: &'a Gateways,
    /// Those with a limit in the policy in force.
    currencies: Vec<Currency>,
    hasher: RandomState,
    /// The hashes of the members and ids that the gateways know, among those of the invalid rows.
    known_ids: HashSet<u64>,
    /// Whether a row is invalid only as a new payment.
    needs_lookup: AtomicBool,
}

impl RowChecker<'_> {
    fn find_member(&self, field: &'static str, name: &str) -> Result<MemberId, PaymentError> {
        let member = self.gateways.members().get_id(name);
        member.ok_or(PaymentError::new(field, PaymentFault::UnknownMember))
    }

    fn parse_new_payment(&self, record: &PaymentRecord) -> Result<ValidatedFields, PaymentError> {
        let fields = validate_new_row(record)?;
        let fault = PaymentFault::CurrencyWithoutLimits(fields.currency);
        let has_limit = self.currencies.contains(&fields.currency);
        has_limit.then_some(fields).ok_or(PaymentError::new("currency", fault))
    }

    fn parse_record(&self, record: &PaymentRecord) -> anyhow::Result<ValidatedFields> {
        let (fields, error) = match self.parse_new_payment(record) {
            Ok(fields) => (fields, None),
            Err(error) => (record.parse_fields()?, Some(error)),
        };
        let member = self.find_member("member", &record.member)?;
        self.gateways.get_client(member).context("member")?;
        self.find_member("counterparty", &record.counterparty)?;
        if let Some(error) = error
            && !self.known_ids.contains(&self.hasher.hash_one((member, &*record.payment_id)))
        {
            self.needs_lookup.store(true, Ordering::Relaxed);
            return Err(error.into());
        }
        Ok(fields)
    }

    /// Fills `known_ids`, up to the row after which no further error would be reported.
    async fn look_up_invalid_rows(
        &mut self,
        file: &PaymentFile,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let (mut chunks, mut unknown_count) = (file.read_chunks()?, 0);
        while unknown_count <= MAX_ERROR_COUNT
            && let Some(Ok(rows)) = chunks.recv().await
        {
            let mut ids_by_member = BTreeMap::<_, Vec<&str>>::new();
            for (_, record) in rows.iter().filter(|(_, it)| self.parse_new_payment(it).is_err()) {
                if let Ok(member) = self.find_member("member", &record.member) {
                    ids_by_member.entry(member).or_default().push(&record.payment_id);
                }
            }
            for (member, ids) in ids_by_member {
                let Ok(client) = self.gateways.get_client(member) else { continue };
                let look_up_ids = async || {
                    let results = client.get_payments(&ids).await?.into_iter();
                    anyhow::Result::<Vec<_>>::from_iter(results.map(|result| match result {
                        Ok(_) => Ok(true),
                        Err(problem) if is_unanswered(&problem) => Err(problem.into()),
                        Err(problem) => Ok(problem.is_verdict_unavailable()),
                    }))
                };
                for (&id, is_known) in ids.iter().zip(retry_request(timeout, look_up_ids).await?) {
                    unknown_count += usize::from(!is_known);
                    self.known_ids.extend(is_known.then(|| self.hasher.hash_one((member, id))));
                }
            }
        }
        Ok(())
    }
}
