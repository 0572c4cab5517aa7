//! Keeps the id under which an earlier release accepted a payment, so that the payment is not
//! accepted a second time under the id that this release derives.

use std::collections::{HashMap, HashSet};

use curlew_client::api::{AdviceQuery, PaymentLookup, PaymentState, Problem, ProblemKind};
use curlew_client::{Client, ClientError};
use curlew_formats::LocatedPayment;
use curlew_rules::PaymentRecord;

use super::PaymentFile;
use crate::bulk::{AdviceResults, create_all_advices, send_by_member};
use crate::gateways::Gateways;

/// A member in lower case, and one of its payment ids.
type Key = (String, String);

/// The payments of a file that an earlier release has accepted in another form.
#[derive(Default)]
pub(super) struct FormerIds {
    /// By former id: the current id of the payment that keeps the former one, and
    /// the index of its former record.
    owners: HashMap<Key, (String, usize)>,
    /// The accepted ids that release 0.3.0 derived from the message of a transaction with a UETR.
    message_ids: HashSet<Key>,
    /// By the id of its UETR, the first of those transactions with its references.
    first_transactions: HashMap<Key, (String, String)>,
    /// The accepted ids that are repeated without some of the file's address lines.
    incomplete_ids: HashSet<Key>,
}

fn build_key(member: &str, payment_id: &str) -> Key {
    (member.to_ascii_lowercase(), payment_id.to_owned())
}

impl FormerIds {
    /// Returns `payment` in the form in which it was accepted.
    pub(super) fn restore_record(&self, payment: LocatedPayment) -> LocatedPayment {
        let ((line, mut record), mut origin) = payment;
        if self.owners.is_empty() && self.message_ids.is_empty() {
            return ((line, record), origin);
        }
        let get_key = |record: &PaymentRecord| build_key(&record.member, &record.payment_id);
        let owned_index = origin.former_records.iter().enumerate().position(|(index, former)| {
            let owner = self.owners.get(&get_key(former));
            owner.is_some_and(|it| (&it.0, it.1) == (&record.payment_id, index))
        });
        let has_message_id = (origin.get_message_record(&record))
            .is_some_and(|former| self.message_ids.contains(&get_key(former)));
        if let Some(index) = owned_index.or(has_message_id.then_some(0)) {
            record = origin.former_records.swap_remove(index);
        } else if let Some(first) = self.first_transactions.get(&get_key(&record)) {
            (record.payment_id, record.message_references) = first.clone();
        }
        ((line, record), origin)
    }
}

/// A payment whose id or fields have changed.
struct Candidate {
    current_id: String,
    /// The id that release 0.3.0 derived.
    message_id: String,
    /// Whether `former_record` is that of release 0.3.0, which has the id of its message.
    is_message_record: bool,
    /// Whether it is that of release 0.3.0 with the same id, which lacks some address lines.
    lacks_address_lines: bool,
    /// Whether the payment has an address line or word that `former_record` does not.
    has_further_line: bool,
    /// The index of `former_record` among those of the payment.
    index: usize,
    former_record: PaymentRecord,
    /// Whether `former_record` has the same member, and an id that differs only by escaped slashes.
    has_equivalent_id: bool,
}

/// How much of a former record was accepted under its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Agreement {
    /// No payment, or another one.
    None,
    /// Too little to confirm the record, and too much to accept it under another id.
    Partial,
    /// All that can be compared.
    Complete,
}

impl PaymentFile {
    /// Whether an earlier release accepted the payment without screening or storing one of its address lines.
    pub fn has_uncompared_line(&self, member: &str, payment_id: &str) -> bool {
        let ids = self.former_ids.get().map(|it| &it.incomplete_ids).filter(|it| !it.is_empty());
        ids.is_some_and(|it| it.contains(&build_key(member, payment_id)))
    }

    /// Makes later reads give the former id to each payment that was accepted under it, with the same
    /// content. Several payments may share that id and content; the first gets it.
    pub async fn resolve_former_ids(&self, gateways: &Gateways) -> anyhow::Result<()> {
        let status = gateways.select_reader().await?.get_status().await?;
        if status.member_version < Some(5) {
            self.omit_other_lines();
        }
        if status.first_uetr_position == Some(0) {
            return Ok(());
        }
        let has_older_payments = status.first_revised_position != Some(0);
        let (mut chunks, mut former_ids) = (self.read_chunks_with_origins()?, FormerIds::default());
        let mut partial_owners = HashMap::new();
        // The next read reports an error in the file.
        while let Some(Ok(payments)) = chunks.recv().await {
            let candidates = (payments.into_iter().flat_map(list_candidates))
                .filter(|it| it.is_message_record || it.lacks_address_lines || has_older_payments);
            let candidates = candidates.filter(|candidate| {
                let member = gateways.members().get_id(&candidate.former_record.member);
                member.is_some_and(|member| gateways.get_client(member).is_ok())
            });
            let results = send_by_member(
                gateways,
                candidates.collect(),
                |it| &it.former_record.member,
                check_candidates,
            );
            for (candidate, agreement) in results.await? {
                let Candidate { current_id, index, former_record: former, .. } = candidate;
                let key = build_key(&former.member, &former.payment_id);
                let agreement = agreement?;
                if candidate.has_further_line && agreement != Agreement::None {
                    former_ids.incomplete_ids.insert(key.clone());
                }
                let owners = match agreement {
                    Agreement::None => continue,
                    _ if candidate.is_message_record => {
                        former_ids.message_ids.insert(key);
                        (former_ids
                            .first_transactions
                            .entry(build_key(&former.member, &current_id)))
                        .or_insert((former.payment_id, former.message_references));
                        continue;
                    }
                    Agreement::Complete => &mut former_ids.owners,
                    // The gateway decides under the former id, so the payment is not accepted twice.
                    Agreement::Partial if candidate.message_id != former.payment_id => {
                        &mut partial_owners
                    }
                    Agreement::Partial => continue,
                };
                owners.entry(key).or_insert((current_id, index));
            }
        }
        for (key, owner) in partial_owners {
            former_ids.owners.entry(key).or_insert(owner);
        }
        let older_ids =
            former_ids.owners.keys().filter(|key| !former_ids.message_ids.contains(key));
        if let count @ 1.. = former_ids.message_ids.len() + older_ids.count() {
            print_notice!(
                "{}: payments that keep their id from before the upgrade: {count}",
                self.path.display()
            );
        }
        self.former_ids.get_or_init(|| former_ids.into());
        Ok(())
    }
}

fn list_candidates(((_, record), origin): LocatedPayment) -> impl Iterator<Item = Candidate> {
    let message_record = origin.get_message_record(&record);
    let has_message_record = message_record.is_some();
    let message_id = message_record.unwrap_or(&record).payment_id.clone();
    origin.former_records.into_iter().enumerate().map(move |(index, former_record)| Candidate {
        current_id: record.payment_id.clone(),
        message_id: message_id.clone(),
        is_message_record: has_message_record && index == 0,
        lacks_address_lines: former_record.payment_id == record.payment_id
            && !record.message_references.is_empty()
            && former_record.message_references == record.message_references,
        has_further_line: record.address_words != former_record.address_words
            || record.address_lines.iter().any(|it| !former_record.address_lines.contains(it)),
        index,
        has_equivalent_id: former_record.member == record.member
            && former_record.payment_id == message_id.replace("%2F", "/"),
        former_record,
    })
}

/// Returns whether each of `candidates` was accepted under its former id. It submits nothing.
async fn check_candidates(
    client: &Client,
    candidates: Vec<&Candidate>,
) -> Result<Vec<Result<Agreement, Problem>>, ClientError> {
    let former_ids = Vec::from_iter(candidates.iter().map(|it| &*it.former_record.payment_id));
    let current_ids = Vec::from_iter(candidates.iter().map(|it| &*it.current_id));
    // A payment that is accepted under the id of release 0.3.0 is none of an earlier release.
    let has_third_id =
        |it: &Candidate| ![&it.current_id, &it.former_record.payment_id].contains(&&it.message_id);
    let third_ids =
        Vec::from_iter(candidates.iter().filter(|it| has_third_id(it)).map(|it| &*it.message_id));
    let look_up_ids = async |ids: &[&str]| match ids.is_empty() {
        true => Ok(Vec::new()),
        false => client.get_payments(ids).await,
    };
    let (former_lookups, current_lookups, third_lookups) = tokio::try_join!(
        look_up_ids(&former_ids),
        look_up_ids(&current_ids),
        look_up_ids(&third_ids)
    )?;
    let mut third_lookups = third_lookups.into_iter();
    let status = client.get_status().await?;
    let is_later = |candidate: &Candidate, lookup: &Result<PaymentLookup, Problem>| {
        let position = lookup.as_ref().ok().and_then(|it| it.result.state.get_position());
        let first_position = match candidate.lacks_address_lines {
            true => status.first_uetr_position,
            false => status.first_revised_position,
        };
        position.zip(first_position).is_some_and(|(it, first)| it >= first)
    };
    // Other content under such an id from before the upgrade is a conflict, as it was then.
    let requires_former_id = Vec::from_iter(
        candidates
            .iter()
            .zip(&former_lookups)
            .map(|(it, former)| it.has_equivalent_id && !is_later(it, former)),
    );
    let lookups = former_lookups.into_iter().zip(current_lookups).zip(&candidates);
    let acceptances = lookups.map(|((former, current), candidate)| {
        let third = has_third_id(candidate).then(|| third_lookups.next()).flatten();
        // A resend that was accepted under the id of its UETR does not replace the original.
        if candidate.is_message_record && is_accepted(former.clone()).is_ok_and(|it| it) {
            return Ok(true);
        }
        // An acceptance under a later id needs no proof of an absence, which a ledger stall prevents.
        if (candidate.current_id != candidate.former_record.payment_id && is_accepted(current)?)
            || third.map_or(Ok(false), is_accepted)?
        {
            return Ok(false);
        }
        match candidate.is_message_record
            || candidate.message_id != candidate.former_record.payment_id
        {
            // The position does not matter: a member may run an earlier `submit` after the upgrade.
            true => is_accepted(former.and_then(require_decision)),
            // Under the same id, a later payment that lacks a field is a conflict.
            false => {
                let is_later = is_later(candidate, &former);
                Ok(is_accepted(former)? && !is_later)
            }
        }
    });
    let mut results =
        Vec::from_iter(acceptances.zip(&candidates).map(|(is_accepted, candidate)| {
            Ok(match is_accepted? {
                false => Agreement::None,
                // Other content is a conflict, as it was in release 0.3.0, so the gateway compares it.
                true if candidate.is_message_record => Agreement::Partial,
                true => Agreement::Complete,
            })
        }));
    let (records, known_results): (Vec<_>, Vec<_>) =
        (candidates.iter().map(|it| &it.former_record))
            .zip(results.iter_mut().zip(requires_former_id))
            .filter(|(_, (result, _))| matches!(result, Ok(Agreement::Complete)))
            .unzip();
    if !records.is_empty() {
        let query = AdviceQuery { compact: true };
        let comparisons =
            compare_contents(&records, async |it| client.create_advices(it, &query).await);
        for ((result, requires_former_id), comparison) in
            known_results.into_iter().zip(comparisons.await?)
        {
            *result = match comparison {
                Ok(Agreement::None) if requires_former_id => Ok(Agreement::Partial),
                comparison => comparison,
            };
        }
    }
    Ok(results)
}

/// Returns whether each of `records` has the content that was accepted under its id. Creating an advice
/// is the only read that compares it.
async fn compare_contents(
    records: &[&PaymentRecord],
    create_advices: impl AsyncFn(&[&PaymentRecord]) -> AdviceResults,
) -> Result<Vec<Result<Agreement, Problem>>, ClientError> {
    let advices = create_all_advices(records, create_advices).await?;
    Ok(Vec::from_iter(advices.into_iter().zip(records).map(|(advice, record)| {
        advice.map(|_| Agreement::Complete).or_else(|problem| match problem.kind {
            // Only distinct ISO 20022 payments can have one former id.
            ProblemKind::PaymentConflict
                if record.message_references.is_empty()
                    || problem.field.as_deref() == Some(Problem::LOST_KEYS_FIELD) =>
            {
                Ok(Agreement::Partial)
            }
            ProblemKind::PaymentConflict | ProblemKind::InvalidPayment => Ok(Agreement::None),
            ProblemKind::AdviceMismatch => Ok(Agreement::Partial),
            ProblemKind::VerdictPending | ProblemKind::WrittenOff => Ok(Agreement::Complete),
            _ if problem.is_verdict_unavailable() => Ok(Agreement::Complete),
            _ => Err(problem),
        })
    })))
}

/// Fails with a transient problem if the payment of `lookup` may yet be accepted.
fn require_decision(lookup: PaymentLookup) -> Result<PaymentLookup, Problem> {
    match lookup.result.state {
        PaymentState::Pending => Err(Problem::new(
            ProblemKind::Unavailable,
            "a payment is pending under its id from before the upgrade",
        )),
        _ => Ok(lookup),
    }
}

fn is_accepted(lookup: Result<PaymentLookup, Problem>) -> Result<bool, Problem> {
    match lookup {
        Ok(lookup) => Ok(lookup.result.state.get_position().is_some()),
        Err(problem) if problem.is_verdict_unavailable() => Ok(true),
        Err(problem) if problem.kind == ProblemKind::NotFound => Ok(false),
        Err(problem) => Err(problem),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn comparison_repeats_the_payments_that_a_request_had_no_time_for() {
        let records = ["equal", "other", "equal"].map(|id| PaymentRecord {
            payment_id: id.into(),
            message_references: "M-1".into(),
            ..PaymentRecord::default()
        });
        let create_first_advice = async |records: &[&PaymentRecord]| {
            let kinds =
                records.iter().enumerate().map(|(index, it)| match (index, &*it.payment_id) {
                    (0, "equal") => ProblemKind::VerdictPending,
                    (0, _) => ProblemKind::PaymentConflict,
                    _ => ProblemKind::Unavailable,
                });
            Ok(kinds.map(|kind| Err(Problem::new(kind, ""))).collect())
        };
        let results = compare_contents(&records.each_ref(), create_first_advice).await.unwrap();
        assert_eq!(
            Vec::from_iter(results.into_iter().map(Result::ok)),
            [Agreement::Complete, Agreement::None, Agreement::Complete].map(Some)
        );
    }
}
