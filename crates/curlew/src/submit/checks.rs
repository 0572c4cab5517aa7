//! Checks a payments file against the network, before any of its rows is sent.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use curlew_client::ClientError;
use curlew_rules::{
    Currency, MemberId, PaymentError, PaymentFault, PaymentRecord, ValidatedFields,
};
use tokio::time::error::Elapsed;

use crate::gateways::Gateways;
use crate::payment_file::{FileSummary, MAX_ERROR_COUNT, PaymentFile};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats `request` for up to `timeout` while its gateway is down or starting.
pub async fn retry_request<T>(
    timeout: Duration,
    request: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_transient = |error: &anyhow::Error| {
        error.is::<Elapsed>() || error.downcast_ref().is_some_and(ClientError::is_transient)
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

/// Checks every row of `file` against the membership, the credentials and the policy in force,
/// for which it waits for up to `timeout`. A row whose id its gateway knows is no new payment, so only
/// the gateway's comparison with that payment decides on it.
pub async fn check_file(
    gateways: &Gateways,
    file: &PaymentFile,
    timeout: Duration,
) -> anyhow::Result<FileSummary> {
    let read_policy = async || Ok(gateways.select_reader().await?.get_policy_summary().await?);
    let policy = retry_request(timeout, read_policy).await?;
    let currencies = policy.currencies.iter().flat_map(|code| code.parse()).collect();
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
        let fields = record.validate()?;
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
                let results =
                    retry_request(timeout, async || Ok(client.get_payments(&ids).await?));
                for (&id, result) in ids.iter().zip(results.await?) {
                    unknown_count += usize::from(result.is_err());
                    self.known_ids.extend(result.ok().map(|_| self.hasher.hash_one((member, id))));
                }
            }
        }
        Ok(())
    }
}
