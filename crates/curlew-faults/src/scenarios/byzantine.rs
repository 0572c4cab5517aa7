//! Scenarios in which nodes deviate from the protocol.

use anyhow::ensure;
use curlew_devnet::cluster::{Node, Role};
use curlew_operator::policy::PolicyUpdate;

use super::FAULT_DURATION;
use crate::testbed::{CHEATER_INDEX, Testbed, read_counter, wait_for_increase, wait_until};

pub const AUDITOR_BEHAVIOURS: [&str; 6] = [
    "wrong-votes",
    "equivocating-votes",
    "withheld-acknowledgements",
    "wrong-answers",
    "discarded-shares",
    "selective-silence",
];

/// The behaviours that get a member throttled come last, so that the others have the full load.
pub const MEMBER_BEHAVIOURS: [&str; 7] = [
    "withheld-shares",
    "old-policy",
    "false-outcome",
    "inconsistent-shares",
    "two-proof-roots",
    "abandoned-draws",
    "old-challenge",
];

pub const LEDGER_BEHAVIOURS: [&str; 5] =
    ["equivocate", "censor", "inflate-time", "withhold-shares", "corrupt-shares"];

/// What the liars do, and what the member does at the same time.
pub const COLLUSIONS: [(&str, &str); 3] = [
    ("equivocating-votes", "two-proof-roots"),
    ("wrong-votes", "false-outcome"),
    ("wrong-answers", "inconsistent-shares"),
];

/// The most liars on one committee that the network tolerates.
pub const LIAR_COUNT: usize = 3;

pub async fn run_liar(testbed: &mut Testbed, firm_index: usize, lie: &str) -> anyhow::Result<()> {
    const INVALID_ANSWERS: &str = "curlew_invalid_answers_total";
    let (liar, auditors) =
        (&testbed.list_auditors([firm_index])[..1], testbed.list_nodes(Role::Auditor));
    let invalid_count = read_counter(&auditors, INVALID_ANSWERS).await?;
    testbed.start_behaviour(liar, lie).await?;
    testbed.expect_service(FAULT_DURATION).await?;
    match lie {
        "wrong-answers" => wait_for_increase(&auditors, INVALID_ANSWERS, invalid_count).await?,
        // These leave no evidence.
        "discarded-shares" | "selective-silence" => {}
        _ => testbed.wait_for_suspension(&liar[0], true).await?,
    }
    testbed.stop_behaviour(liar).await
}

/// Every auditor of 3 firms lies, so that many committees have 3 liars.
pub async fn run_collusion(
    testbed: &mut Testbed,
    index: usize,
    lie: &str,
    cheat: &str,
) -> anyhow::Result<()> {
    let liars = testbed.list_auditors(index * LIAR_COUNT..(index + 1) * LIAR_COUNT);
    let cheater = &[get_cheater(testbed)];
    testbed.start_behaviour(cheater, cheat).await?;
    testbed.start_behaviour(&liars, lie).await?;
    observe_cheater(testbed, cheat).await?;
    testbed.stop_behaviour(&[&liars[..], cheater].concat()).await
}

pub async fn run_cheater(testbed: &mut Testbed, cheat: &str) -> anyhow::Result<()> {
    let cheater = &[get_cheater(testbed)];
    testbed.start_behaviour(cheater, cheat).await?;
    if cheat == "old-policy" {
        // The gateway keeps the policy of its first commitment from now on.
        testbed.expect_service(FAULT_DURATION).await?;
        testbed.lower_limits(PolicyUpdate::default()).await?;
    }
    observe_cheater(testbed, cheat).await?;
    if cheat == "withheld-shares" {
        let suspended = testbed.get_reader().get_status().await?.suspended_auditors;
        let target = &testbed.cluster.genesis().auditors[0].name;
        ensure!(!suspended.contains(target), "one member got {target} suspended");
    }
    // An honest process cannot deal what it committed under another policy.
    if cheat == "old-policy" {
        testbed.kill_nodes(cheater).await?;
    }
    testbed.stop_behaviour(cheater).await?;
    testbed.restart_nodes(cheater).await
}

pub async fn run_faulty_ledger(testbed: &mut Testbed, behaviour: &str) -> anyhow::Result<()> {
    let faulty = &testbed.list_nodes(Role::Ledger)[..testbed.fault_tolerance];
    testbed.start_behaviour(faulty, behaviour).await?;
    testbed.begin_phase("  restarted with it");
    testbed.expect_service(FAULT_DURATION).await?;
    testbed.begin_phase("  restarting without it");
    testbed.stop_behaviour(faulty).await
}

pub fn get_cheater(testbed: &Testbed) -> Node {
    testbed.list_nodes(Role::Gateway).swap_remove(CHEATER_INDEX)
}

/// Expects service for the honest members, and that the ledger decides transactions of the cheater.
pub async fn observe_cheater(testbed: &mut Testbed, cheat: &str) -> anyhow::Result<()> {
    let cheater = &[get_cheater(testbed)];
    let read_decisions = async || {
        let accepted_count = read_counter(cheater, "curlew_accepted_transactions_total").await?;
        anyhow::Ok((
            accepted_count,
            read_counter(cheater, "curlew_refused_transactions_total").await?,
        ))
    };
    let initial = read_decisions().await?;
    testbed.expect_service(FAULT_DURATION).await?;
    let (accepted_count, refused_count) = wait_until(async || {
        let current = read_decisions().await?;
        ensure!(current != initial, "the ledger decides no transaction of the cheater");
        Ok((current.0 - initial.0, current.1 - initial.1))
    })
    .await?;
    testbed.notes.push(format!(
        "{cheat}: {accepted_count} of the member's transactions accepted, {refused_count} refused"
    ));
    Ok(())
}

#[cfg(all(test, feature = "byzantine"))]
mod tests {
    use std::collections::BTreeSet;

    use curlew_messages::byzantine::Behaviour;

    use super::*;

    #[test]
    fn every_auditor_and_member_behaviour_has_a_scenario() {
        let actual = BTreeSet::from_iter(AUDITOR_BEHAVIOURS.into_iter().chain(MEMBER_BEHAVIOURS));
        assert_eq!(actual, Behaviour::ALL.map(|(name, _)| name).into());
    }
}
