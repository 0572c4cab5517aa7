//! A member files the balances of a written-off statement again.

use curlew_api::PaymentStatus;
use curlew_gateway::{Rejection, Response};
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::RuleMarks;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{Blockage, Motion};
use curlew_rules::{BalanceStatement, Currency, SettlementDate};
use curlew_sim::{Config, DiskState, Fault};

use super::harness::*;
use super::write_offs::{erase_shares, write_off};
use crate::support::{decide_motion, erase_disks};

const GATEWAY: NodeId = NodeId::Gateway(GROUP.member);
/// It has no payments, so a write-off of the totals does not mark a new revision.
const STATED_GROUP: Group = Group { currency: Currency(*b"USD"), ..GROUP };
/// Its close starts a checkpoint while [`DATE`] admits statements.
const EARLIER_DATE: SettlementDate = SettlementDate(DATE.0 - 1);

fn get_next_position(harness: &Harness) -> u64 {
    harness.simulation.get_replica(GATEWAY).unwrap().next_position()
}

/// Returns the revision of `statement`, and the one that has replaced it.
fn admit_statement(
    harness: &mut Harness,
    statement: &BalanceStatement,
    as_of: u64,
) -> Result<(u16, Option<u16>), Rejection> {
    match harness.simulation.execute_statement(GATEWAY, statement, as_of)? {
        Response::Admitted(it) => Ok((it.revisions[0].number, it.revisions[0].replaced_by)),
        other => panic!("{other:?}"),
    }
}

/// Returns the revision of `statement` once it is accepted.
fn complete_statement(harness: &mut Harness, statement: &BalanceStatement) -> u16 {
    harness.state_balances(&[*statement]);
    harness.run_for(1000);
    let result = harness.simulation.submit_statement(statement).unwrap();
    assert_eq!(result.status, PaymentStatus::Accepted);
    result.revision
}

/// Files a statement and writes off its last part. Returns it with the `as_of` of its original request.
fn write_off_statement(harness: &mut Harness) -> (BalanceStatement, u64) {
    harness.fix_totals(DATE);
    let statement = harness.create_statement(STATED_GROUP, 5);
    let as_of = get_next_position(harness);
    assert_eq!(complete_statement(harness, &statement), 0);
    let position = harness.simulation.get_status().positions.end - 1;
    erase_shares(harness, position, 4);
    harness.simulation.approve_motion(&Motion::CloseDay(EARLIER_DATE));
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.contains(&position));
    write_off(harness, &[position]).unwrap();
    harness.run_for(1000);
    (statement, as_of)
}

#[track_caller]
fn assert_next_revision_counts(harness: &mut Harness, statement: &BalanceStatement) {
    assert_eq!(complete_statement(harness, statement), 1);
    let verdict = harness.close_day(DATE)[&STATED_GROUP];
    assert_eq!((verdict.conservation, verdict.written_off), (Some(true), RuleMarks::None));
}

#[test]
fn written_off_balances_get_a_new_revision_from_any_replica() {
    for replica_count in [1, 3] {
        let mut harness = Harness::start(Config { replica_count, ..create_config(0, 8) });
        let (statement, _) = write_off_statement(&mut harness);
        assert_next_revision_counts(&mut harness, &statement);
    }
}

#[test]
fn balances_that_were_written_off_before_the_upgrade_get_a_new_revision() {
    let mut harness = Harness::start(Config { genesis_version: 2, ..create_config(0, 8) });
    let (statement, _) = write_off_statement(&mut harness);
    harness.simulation.activate_latest_version();
    harness.run_for(2000);
    assert_next_revision_counts(&mut harness, &statement);
}

#[test]
fn written_off_balances_get_a_new_revision_from_a_gateway_that_starts_from_a_segment() {
    let mut harness =
        Harness::start(Config { block_retention_ms: Some(8000), ..create_config(0, 8) });
    let (statement, _) = write_off_statement(&mut harness);
    let height = harness.simulation.get_status().height;
    for _ in 0..500 {
        if harness.simulation.get_floor().height <= height {
            harness.pay([(Group { date: SettlementDate(DATE.0 + 1), ..GROUP }, 1, 1)]);
        }
    }
    let crash = harness.simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    harness.simulation.end_fault(crash);
    harness.run_for(5000);
    let coverage = harness.simulation.get_index(GROUP.member).get_coverage().unwrap();
    assert!(coverage.imported.unwrap().last_height >= height);
    assert_next_revision_counts(&mut harness, &statement);
}

#[test]
fn balances_in_written_off_totals_get_a_new_revision() {
    let mut harness = Harness::start(create_config(0, 7));
    let statement = harness.create_statement(STATED_GROUP, 5);
    assert_eq!(complete_statement(&mut harness, &statement), 0);
    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    erase_disks(&mut harness.simulation, &[0, 1, 2, 3].map(AuditorId));
    harness.simulation.approve_motion(&Motion::CloseDay(EARLIER_DATE));
    let position = Blockage::TOTALS_POSITION;
    harness.wait_until(|it| it.simulation.get_status().blockage.lost.contains(&position));
    decide_motion(&mut harness.simulation, &Motion::WriteOffTotals(1, Vec::new())).unwrap();
    harness.run_for(1000);
    assert_next_revision_counts(&mut harness, &statement);
}

#[test]
fn delayed_copy_of_a_written_off_statement_files_nothing() {
    let mut harness = Harness::start(create_config(0, 8));
    let (statement, as_of) = write_off_statement(&mut harness);
    assert_eq!(admit_statement(&mut harness, &statement, as_of), Ok((0, None)));
    let outdated = Err(Rejection::OutdatedStatement(0));
    let repetition = get_next_position(&harness);

    let correction = harness.create_statement(STATED_GROUP, 6);
    assert_eq!(complete_statement(&mut harness, &correction), 1);
    assert_eq!(admit_statement(&mut harness, &statement, as_of), Ok((0, Some(1))));
    assert_eq!(admit_statement(&mut harness, &statement, repetition), outdated);
    assert_next_revision_counts(&mut harness, &correction);
}

#[test]
fn written_off_balances_with_a_fresh_as_of_get_one_new_revision() {
    let mut harness = Harness::start(create_config(0, 8));
    let (statement, _) = write_off_statement(&mut harness);
    harness.pay([(Group { date: SettlementDate(DATE.0 + 1), ..GROUP }, 1, 1)]);
    let as_of = get_next_position(&harness);
    for _ in 0..2 {
        assert_eq!(admit_statement(&mut harness, &statement, as_of), Ok((1, None)));
        harness.run_for(1000);
    }
    assert_next_revision_counts(&mut harness, &statement);
}

#[test]
fn written_off_statement_keeps_its_result_after_the_close() {
    let mut harness = Harness::start(create_config(0, 8));
    let (statement, _) = write_off_statement(&mut harness);
    assert!(harness.close_day(DATE)[&STATED_GROUP].written_off.is_set());
    assert_eq!(complete_statement(&mut harness, &statement), 0);
}
