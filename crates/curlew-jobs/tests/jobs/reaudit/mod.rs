//! Re-audits, compared with a plaintext evaluation of the policy.

mod authenticators;
mod certificates;
mod exclusions;
mod faults;
mod incremental;
mod outages;
mod pacing;
mod receipts;
mod requests;
mod scheduling;
mod stranded;
mod summaries;

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::reaudit::{
    ReauditPost, ReauditStatus, Request, Rule, RuleVersion, Verdict,
};
use curlew_messages::maintenance::{MaintenanceEvent, Motion, Post, PostBody};
use curlew_rules::{LimitRow, Outcome, Payment, Policy, ScreeningKey, SizeClass};
use curlew_sim::{Config, Simulation};

use crate::support::{TIMEOUT_MS, decide_motion, run_until, start_with_payments};

const PAYMENT_COUNT: usize = 40;
/// The round in which holders report to the talliers. All rounds of the computations precede it.
const REPORT_ROUND: u32 = 5 * 64;
const ALL_POSITIONS: Range<u64> = 0..u64::MAX;

/// Returns a simulation with settled payments and a second policy that changes their verdicts.
fn start_with_new_policy(config: Config) -> Simulation {
    change_policy(start_with_payments(config, PAYMENT_COUNT))
}

fn change_policy(mut simulation: Simulation) -> Simulation {
    let payments = list_payments(&simulation, PAYMENT_COUNT);
    let added_keys =
        payments.iter().step_by(3).map(|payment| *payment.screening_keys.last().unwrap());
    let keys =
        simulation.policies()[0].sanctions_keys().iter().copied().chain(added_keys).collect();
    let limit_rows = create_limits(&simulation, |counterparty| {
        payments.iter().find(|payment| payment.counterparty.0 == counterparty).unwrap().amount
            - u64::from(counterparty % 2)
    });
    put_policy_in_force(&mut simulation, limit_rows, keys);
    simulation
}

fn list_payments(simulation: &Simulation, count: usize) -> Vec<Payment> {
    (0..count).map(|index| simulation.get_payment(index).payment.clone()).collect()
}

fn create_limits(simulation: &Simulation, get_limit: impl Fn(u8) -> u64) -> Vec<LimitRow> {
    let rows = simulation.policies()[0].limit_rows().iter();
    rows.map(|&row| LimitRow { transaction_limit: get_limit(row.counterparty.unwrap().0), ..row })
        .collect()
}

fn put_policy_in_force(
    simulation: &mut Simulation,
    limit_rows: Vec<LimitRow>,
    keys: Vec<ScreeningKey>,
) {
    let member_count = simulation.policies()[0].member_count();
    simulation.set_policy(Policy::new(member_count, limit_rows, keys, SizeClass::Two).unwrap());
    let expected = Some(get_latest_version(simulation, Rule::Sanctions).policy);
    assert!(run_until(simulation, TIMEOUT_MS, |simulation| {
        simulation.blocks().last().unwrap().certified.result.header.policy == expected
    }));
}

fn get_latest_version(simulation: &Simulation, rule: Rule) -> RuleVersion {
    let policies = simulation.policies();
    let policy =
        PolicyId { version: policies.len() as u64, digest: policies.last().unwrap().digest() };
    RuleVersion { rule, policy }
}

/// Has a quorum approve the request, and returns the ledger's decision.
fn request_reaudit(
    simulation: &mut Simulation,
    rule_version: RuleVersion,
    range: Range<u64>,
) -> Result<(), String> {
    decide_motion(simulation, &Motion::Reaudit(Request { rule_version, range }))
}

/// In a post filter, it makes every summary fail, so that itemized jobs give the verdicts.
fn remove_endorsement(post: &mut Post) -> bool {
    if let PostBody::Reaudit(ReauditPost::Endorsement(endorsement)) = &mut post.body {
        *endorsement = None;
    }
    true
}

fn wait_until_finished(simulation: &mut Simulation) -> ReauditStatus {
    let is_finished = |simulation: &Simulation| {
        simulation.get_status().reaudits.iter().all(|status| status.pending.is_empty())
    };
    assert!(run_until(simulation, TIMEOUT_MS, is_finished), "{:?}", simulation.get_status());
    simulation.get_status().reaudits.pop().unwrap()
}

/// Evaluates the accepted ones among the first `payment_count` payments in plaintext.
fn evaluate_plaintext(
    simulation: &Simulation,
    payment_count: usize,
    RuleVersion { rule, policy }: RuleVersion,
) -> Vec<Verdict> {
    let policy = &simulation.policies()[policy.version as usize - 1];
    let payments = (0..payment_count).map(|index| simulation.get_payment(index));
    let payments: BTreeMap<_, _> =
        payments.map(|tagged| (tagged.id_tag, &tagged.payment)).collect();
    let mut verdicts = Vec::new();
    for (first_position, batch) in simulation.batches() {
        for (index, original) in batch.verdicts.iter() {
            let Some(payment) = payments.get(&batch.records[index].id_tag) else { continue };
            let outcome = if original == Outcome::IllFormed {
                original
            } else {
                policy.evaluate(payment).unwrap()
            };
            let [_, is_within_limit, is_unlisted] = outcome.to_bits();
            let passes = if rule == Rule::Sanctions { is_unlisted } else { is_within_limit };
            verdicts.push(Verdict {
                position: first_position + index as u64,
                member: payment.member,
                passes,
                is_unverified: false,
                is_unauthenticated: false,
            });
        }
    }
    verdicts
}

/// Re-audits everything under the latest policy, and compares it with the plaintext evaluation.
fn assert_reaudit_is_exact(
    simulation: &mut Simulation,
    rule: Rule,
    payment_count: usize,
) -> ReauditStatus {
    let rule_version = get_latest_version(simulation, rule);
    request_reaudit(simulation, rule_version, ALL_POSITIONS).unwrap();
    let status = wait_until_finished(simulation);
    let expected = evaluate_plaintext(simulation, payment_count, rule_version);
    assert_eq!(simulation.list_reaudit_verdicts(rule_version), expected, "{rule_version}");
    let failure_count = expected.iter().filter(|verdict| !verdict.passes).count();
    assert_eq!(
        (status.verdict_count, status.failure_count, status.retry_count, status.stranded_count),
        (payment_count as u64, failure_count as u64, 0, 0)
    );
    status
}
