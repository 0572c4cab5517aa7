//! `stranded_count` is the number of requested payments that get no verdict.

use curlew_messages::FirmId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::history_query::{HistoryQuery, HistoryReport, PositionFilter};
use curlew_messages::maintenance::{PositionSet, Schedule};
use curlew_rules::MemberId;
use curlew_sim::DiskState;
use curlew_store::vault::{Change, Vault};

use super::*;
use crate::reshare::disks::restart_auditors;
use crate::support::submit_refused_payments;

/// With those that `submit_refused_payments` submits until they are accepted.
const TOTAL_PAYMENT_COUNT: usize = PAYMENT_COUNT + 4;

fn erase_shares(simulation: &Simulation, position: u64, share_count: usize) {
    for &(holder, _) in &simulation.list_rows()[&position][..share_count] {
        let vault = simulation.get_vault(holder);
        vault.apply(vault.get_height(), &[Change::Erase(position..position + 1)]).unwrap();
    }
}

/// Re-audits all positions, and returns `verdict_count` and `stranded_count`.
fn run_reaudit(simulation: &mut Simulation) -> (u64, u64) {
    let rule_version = get_latest_version(simulation, Rule::Sanctions);
    request_reaudit(simulation, rule_version, ALL_POSITIONS).unwrap();
    let status = wait_until_finished(simulation);
    (status.verdict_count, status.stranded_count)
}

#[test]
fn lost_payments_count_and_refused_positions_do_not_on_either_side_of_the_upgrade() {
    for genesis_version in [GENESIS_VERSION, 2] {
        let simulation =
            &mut start_with_payments(Config { genesis_version, ..Config::new(1, 8) }, 5);
        submit_refused_payments(simulation);
        if genesis_version == 2 {
            simulation.activate_latest_version();
        }
        (1..=4).for_each(|position| erase_shares(simulation, position, 3 + position as usize));
        assert_eq!(run_reaudit(simulation), (5, 4), "genesis_version is {genesis_version}");
    }
}

#[test]
fn payments_that_expired_before_the_request_count_although_their_blocks_are_pruned() {
    let mut config = Config { block_retention_ms: Some(8000), ..Config::new(1, 7) };
    let schedule = Schedule { checkpoint_interval_ms: 2000, ..config.schedule };
    config.schedule = Schedule { retention_ms: Some(2000), ..schedule };
    let simulation = &mut start_with_payments(config, 3);
    submit_refused_payments(simulation);
    assert!(run_until(simulation, TIMEOUT_MS, |it| {
        it.get_status().positions.is_empty() && it.get_floor().position > 1
    }));
    decide_motion(simulation, &Motion::SetSchedule(schedule)).unwrap();
    simulation.submit_payments(MemberId(0), 2, 3);
    simulation.run_for(3000);
    assert_eq!(run_reaudit(simulation), (2, 7));
}

#[test]
fn lying_ledger_nodes_hide_no_stranded_payment() {
    let simulation = &mut start_with_payments(Config::new(1, 7), 1);
    erase_shares(simulation, 1, 7);
    let rule_version = get_latest_version(simulation, Rule::Sanctions);
    request_reaudit(simulation, rule_version, ALL_POSITIONS).unwrap();
    let query = HistoryQuery::new(PositionFilter::WithoutPayment, 1..2);
    for _ in 0..300 {
        for firm in [0, 1].map(FirmId) {
            let report = HistoryReport { firm, query, positions: PositionSet::from_iter([1]) };
            simulation.add_entry(simulation.fixture().sign_entry(EntryBody::HistoryReport(report)));
        }
        simulation.run_for(10);
    }
    assert_eq!(wait_until_finished(simulation).stranded_count, 1);
}

#[test]
fn skipped_payments_get_their_verdicts_after_their_holders_volumes_return() {
    let simulation = &mut start_with_payments(Config::new(1, 7), 5);
    let holders = Vec::from_iter(simulation.network().auditors().take(4));
    holders.iter().for_each(|&holder| simulation.back_up_disk(holder));
    restart_auditors(simulation, &holders, DiskState::Empty, 10_000);
    assert_eq!(run_reaudit(simulation), (0, 5));
    restart_auditors(simulation, &holders, DiskState::Old, 60_000);
    let status = wait_until_finished(simulation);
    assert_eq!((status.verdict_count, status.stranded_count), (5, 0), "the payments stay skipped");
}

/// Returns a network whose re-audit has skipped the payments of the returned auditors, which run without their
/// volumes, and has evaluated those of the others.
fn start_with_skipped_payments(config: Config) -> (Simulation, Vec<AuditorId>, RuleVersion) {
    let mut simulation = start_with_new_policy(config);
    submit_refused_payments(&mut simulation);
    let holders = Vec::from_iter(simulation.network().auditors().take(4));
    holders.iter().for_each(|&holder| simulation.back_up_disk(holder));
    restart_auditors(&mut simulation, &holders, DiskState::Empty, 10_000);
    let (verdict_count, stranded_count) = run_reaudit(&mut simulation);
    assert!(verdict_count > 4 && stranded_count > 0, "{verdict_count}, {stranded_count}");
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    (simulation, holders, rule_version)
}

/// Checks that each accepted payment has exactly one verdict, and that it is the right one.
fn assert_reaudit_is_complete(simulation: &mut Simulation, rule_version: RuleVersion) {
    let status = wait_until_finished(simulation);
    let expected = evaluate_plaintext(simulation, TOTAL_PAYMENT_COUNT, rule_version);
    let list_results = |verdicts: &[Verdict]| {
        Vec::from_iter(verdicts.iter().map(|verdict| (verdict.position, verdict.passes)))
    };
    let actual = simulation.list_reaudit_verdicts(rule_version);
    assert_eq!(list_results(&actual), list_results(&expected));
    let failure_count = expected.iter().filter(|verdict| !verdict.passes).count();
    assert_eq!(
        (status.verdict_count, status.failure_count, status.stranded_count),
        (expected.len() as u64, failure_count as u64, 0)
    );
}

#[test]
fn skipped_payments_are_retried_unless_the_parts_of_their_rule_have_changed() {
    for changes_list in [false, true] {
        let (mut simulation, holders, rule_version) =
            start_with_skipped_payments(Config::new(1, 8));
        let simulation = &mut simulation;
        let status = wait_until_finished(simulation);
        let mut keys = simulation.policies()[1].sanctions_keys().to_vec();
        keys.truncate(keys.len() - usize::from(changes_list));
        let limit_rows = create_limits(simulation, |_| 1);
        put_policy_in_force(simulation, limit_rows, keys);
        restart_auditors(simulation, &holders, DiskState::Old, 60_000);
        match changes_list {
            true => assert_eq!(wait_until_finished(simulation), status),
            false => assert_reaudit_is_complete(simulation, rule_version),
        }
    }
}

#[test]
fn payments_that_were_skipped_before_the_upgrade_are_retried_although_their_blocks_are_pruned() {
    for block_retention_ms in [None, Some(8000)] {
        let config = Config { genesis_version: 2, block_retention_ms, ..Config::new(1, 8) };
        let (mut simulation, holders, rule_version) = start_with_skipped_payments(config);
        let simulation = &mut simulation;
        let height = simulation.get_status().height;
        let is_pruned = |it: &Simulation| it.get_floor().height > height;
        assert!(block_retention_ms.is_none() || run_until(simulation, TIMEOUT_MS, is_pruned));
        simulation.activate_latest_version();
        simulation.run_for(20_000);
        let status = wait_until_finished(simulation);
        assert_eq!(status.verdict_count + status.stranded_count, TOTAL_PAYMENT_COUNT as u64);
        restart_auditors(simulation, &holders, DiskState::Old, 60_000);
        assert_reaudit_is_complete(simulation, rule_version);
    }
}
