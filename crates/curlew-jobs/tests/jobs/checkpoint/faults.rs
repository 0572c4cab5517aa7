//! Auditors that are down or lost.

use curlew_crypto::Extension;
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointEvent, DailyVerdict};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{MaintenanceEvent, Motion, TOTALS_START};
use curlew_rules::{BalanceStatement, SettlementDate};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use super::harness::*;
use super::moved_inputs::has_checked_tags_of_totals;
use crate::support::{crash_auditors, run_until};

const NEXT_GROUP: Group = Group { date: SettlementDate(DATE.0 + 1), ..GROUP };

#[test]
fn auditors_crashing_at_each_step_cost_only_time() {
    for step_count in 1..=4 {
        let mut harness = Harness::start(create_config(step_count as u64, 9));
        harness.pay_total(DAILY_LIMIT + 1);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        harness.wait_until(|harness| {
            let events = harness.simulation.list_maintenance_events();
            events.filter(|event| matches!(event, MaintenanceEvent::Checkpoint(..))).count()
                == step_count
        });
        let member = harness.list_attempts()[0].list_members().pop();
        crash_auditors(&mut harness.simulation, &[member.unwrap_or(AuditorId(3))]);
        assert!(!harness.wait_for_close(DATE)[&GROUP].exposure);
    }
}

#[test]
fn rows_with_5_participating_holders_are_repaired_before_they_are_folded() {
    let mut harness = Harness::start(create_config(1, 9));
    let positions = harness.pay_total(DAILY_LIMIT + 1);
    let absent = [AuditorId(2), AuditorId(5)];
    let count_short_rows = |harness: &Harness| {
        let rows = harness.simulation.list_rows();
        let is_short = |position: &&u64| {
            let holders = rows[position].iter().filter(|(auditor, _)| !absent.contains(auditor));
            holders.count() < 6
        };
        positions.iter().filter(is_short).count()
    };
    assert!(count_short_rows(&harness) > 0);
    crash_auditors(&mut harness.simulation, &absent);
    assert!(!harness.evaluate_exposure());
    assert_eq!(count_short_rows(&harness), 0);
    let challenges = harness.simulation.list_maintenance_events().filter(|event| {
        matches!(event, MaintenanceEvent::Checkpoint(_, CheckpointEvent::Challenged))
    });
    assert_eq!(challenges.count(), 1, "the attempt with short rows ends before its runs");
}

#[test]
fn row_whose_holders_are_all_away_delays_the_verdict_instead_of_changing_it() {
    let mut harness = Harness::start(Config { auditor_counts: vec![2; 7], ..create_config(2, 7) });
    let positions = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    let holders: Vec<_> =
        harness.simulation.list_rows()[&positions[0]].iter().map(|it| it.0).collect();
    let outage = crash_auditors(&mut harness.simulation, &holders);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|harness| {
        let mut ended = harness.list_attempts().into_iter().rev().skip(1);
        ended.any(|attempt| attempt.challenge_beacon.is_some()) || !harness.reports.is_empty()
    });
    assert!(harness.reports.is_empty());
    harness.simulation.end_fault(outage);
    assert!(!harness.wait_for_close(DATE)[&GROUP].exposure);
}

/// Runs two checkpoints and returns the second committee, unless one of its inputs has fewer than 4
/// holders outside it.
fn prepare_committee_loss(seed: u64) -> Option<(Harness, Vec<AuditorId>)> {
    let config = Config { auditor_counts: vec![4; 8], ..create_config(seed, 8) };
    let mut harness = Harness::start(config);
    harness.pay([(GROUP, 1, DAILY_LIMIT + 1), (NEXT_GROUP, 1, DAILY_LIMIT - 9)]);
    let statement = harness.create_statement(GROUP, 0);
    harness.state_balances(&[BalanceStatement { opening_balance: 1, ..statement }]);
    harness.run_checkpoint();
    harness.pay([(NEXT_GROUP, 1, 10), (NEXT_GROUP, 2, 3)]);
    harness.state_balances(&[statement]);
    harness.run_checkpoint();
    let attempt = harness.list_attempts().pop().unwrap();
    let (lost, lost_totals) = (attempt.list_members(), attempt.totals.unwrap());
    let is_recoverable = harness.simulation.list_rows().into_iter().all(|(position, holders)| {
        let survivor_count = holders.iter().filter(|(auditor, _)| !lost.contains(auditor)).count();
        let is_needed = position < lost_totals.start && !holders[0].1.flow.is_empty();
        !is_needed || survivor_count >= 4
    });
    is_recoverable.then_some((harness, lost))
}

#[test]
fn losing_a_whole_committee_strands_nothing() {
    let losses = (3..20).filter_map(prepare_committee_loss);
    let loss_count = losses.map(|(harness, lost)| assert_closes_without(harness, &lost)).count();
    assert!(loss_count > 0, "no seed leaves each input 4 holders");
}

fn assert_closes_without(mut harness: Harness, lost: &[AuditorId]) {
    let nodes = lost.iter().copied().map(NodeId::Auditor).collect();
    harness.simulation.begin_fault(Fault::Crash(nodes, DiskState::Empty));
    let verdict = harness.close_day(DATE)[&GROUP];
    assert_eq!((verdict.exposure, verdict.conservation), (false, Some(true)));
    assert!(!verdict.unverified.is_set());
    assert!(!harness.close_day(NEXT_GROUP.date)[&NEXT_GROUP].exposure);
}

/// Allows for the 10 minutes after which a row with a wrong tag moves from 4 running holders.
fn close_day_after_repairs(harness: &mut Harness) -> DailyVerdict {
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_until(600_000, |it| it.reports.iter().any(|it| it.closed_date == Some(DATE)));
    harness.wait_for_close(DATE)[&GROUP]
}

#[test]
fn totals_with_four_running_holders_move_with_a_check_of_their_tags() {
    let mut harness = Harness::start(create_config(8, 10));
    harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    let [first, second] = [0, 1].map(|index| harness.list_attempts()[index].list_members());
    let common = Vec::from_iter(first.into_iter().filter(|id| second.contains(id)));
    crash_auditors(&mut harness.simulation, &common[..3]);
    let start_ms = harness.simulation.now_ms();
    let verdict = close_day_after_repairs(&mut harness);
    assert_eq!((verdict.exposure, verdict.unverified.is_set()), (false, false));
    assert!((30_000..600_000).contains(&(harness.simulation.now_ms() - start_ms)));
    assert!(has_checked_tags_of_totals(&harness));
}

#[test]
fn liar_among_four_running_holders_holds_up_no_day_for_good() {
    let mut harness = Harness::start(create_config(9, 10));
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let holders = Vec::from_iter(harness.simulation.list_rows()[&position].iter().map(|it| it.0));
    harness
        .simulation
        .get_vault(holders[6])
        .edit_row(position, |row| row.flow[1] += Extension::ONE);
    harness.unauthenticated_members = vec![GROUP.member];
    crash_auditors(&mut harness.simulation, &holders[..3]);
    let verdict = close_day_after_repairs(&mut harness);
    assert_eq!((verdict.exposure, verdict.unverified.is_set()), (false, true));
}

#[test]
fn day_closes_with_four_running_holders_and_no_declared_loss() {
    let mut harness = Harness::start(create_config(7, 10));
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let holders = Vec::from_iter(harness.simulation.list_rows()[&position].iter().map(|it| it.0));
    crash_auditors(&mut harness.simulation, &holders[..3]);
    let verdict = harness.close_day(DATE)[&GROUP];
    assert_eq!((verdict.exposure, verdict.unverified.is_set()), (false, false));
}

#[test]
fn repair_does_not_wait_for_auditors_that_are_down_in_four_firms() {
    let mut harness = Harness::start(Config { auditor_counts: vec![2; 8], ..create_config(6, 8) });
    let positions = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    let holders =
        Vec::from_iter(harness.simulation.list_rows()[&positions[0]].iter().map(|it| it.0));
    // Two holders, and the other auditors of two further holders' firms.
    let absent = [holders[0], holders[1], AuditorId(holders[2].0 ^ 1), AuditorId(holders[3].0 ^ 1)];
    crash_auditors(&mut harness.simulation, &absent);
    let start_ms = harness.simulation.now_ms();
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    let duration_ms = harness.simulation.now_ms() - start_ms;
    assert!(duration_ms < 30_000, "{duration_ms} ms of virtual time");
}

#[test]
fn closing_balance_is_recomputed_when_the_totals_of_its_close_are_lost() {
    let mut harness = Harness::start(create_config(5, 7));
    harness.state_balances(&[harness.create_statement(GROUP, 77)]);
    harness.close_day(DATE);
    harness.run_for(200);
    for auditor in harness.simulation.fixture().network.auditors() {
        harness.simulation.get_vault(auditor).edit_row(TOTALS_START, |row| row.flow.clear());
    }
    let next = Group { date: SettlementDate(DATE.0 + 1), ..GROUP };
    harness.state_balances(&[harness.create_statement(next, 77)]);
    assert_eq!(harness.close_day(next.date)[&next].conservation, Some(true));
    assert!(harness.list_attempts().len() > 2);
}

#[test]
fn totals_survive_a_refresh() {
    let mut harness = Harness::start(create_config(4, 8));
    harness.pay_total(DAILY_LIMIT);
    harness.state_balances(&[harness.create_statement(GROUP, -3)]);
    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    let get_generation = |harness: &Harness| {
        harness.simulation.list_rows().last_key_value().unwrap().1[0].1.info.generation
    };
    let generation = get_generation(&harness);
    harness.simulation.approve_motion(&Motion::Refresh);
    harness.wait_until(|harness| get_generation(harness) > generation);
    let verdict = harness.close_day(DATE)[&GROUP];
    assert_eq!(
        (verdict.exposure, verdict.conservation, verdict.unverified.is_set()),
        (true, Some(true), false)
    );
}

#[test]
fn repair_for_a_checkpoint_that_lacks_a_suspect_omits_no_other_auditor_of_its_firm() {
    let mut harness = Harness::start(Config { auditor_counts: vec![2; 7], ..create_config(0, 7) });
    harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    let simulation = &mut harness.simulation;
    let network = simulation.network().clone();
    let list_holders = |it: &Simulation| Vec::from_iter(it.list_rows()[&1].iter().map(|row| row.0));
    // The refresh makes this holder a suspect, and gives its firm's seat to the other auditor.
    let suspect = list_holders(simulation)[0];
    simulation.set_fragment_filter(move |sender, _, _| sender != suspect);
    // The first refresh can draw it again, because it is no suspect yet.
    assert!((0..2).any(|_| {
        simulation.approve_motion(&Motion::Refresh);
        run_until(simulation, 60_000, |it| !list_holders(it).contains(&suspect))
    }));
    // Until the other former holders have erased their shares, the list can have a whole firm.
    assert!(run_until(simulation, 60_000, |it| list_holders(it).len() == 7));
    simulation.set_fragment_filter(|_, _, _| true);
    simulation.set_post_filter(move |post| post.auditor != suspect);
    let mut others = list_holders(simulation);
    others.retain(|&id| network.get_firm(id) != network.get_firm(suspect));
    crash_auditors(simulation, &others[..2]);
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    // Without the other auditor, the row has 4 holders and needs a second attempt.
    let repairs = harness.simulation.list_maintenance_events().filter(|event| {
        matches!(event, MaintenanceEvent::Reshare(_, ReshareEvent::Started(start))
            if start.selector.avoided.contains(&suspect))
    });
    assert_eq!(repairs.count(), 1);
}
