//! A gateway with an empty or old disk admits payments before it has imported its log, and takes no earlier id for a new one.

use curlew_api::{Finality, PaymentState, RefusalReason, Wait};
use curlew_gateway::{Rejection, Response};
use curlew_indexer::skipped_log::Unresolved;
use curlew_messages::maintenance::VoidWindow;
use curlew_messages::message::Message;
use curlew_messages::void::VoidTerms;
use curlew_messages::{FirmId, NodeId};
use curlew_rules::PaymentRecord;
use curlew_sim::{Config, DiskState, Fault, FeedBehaviour, Simulation};

use crate::idempotency::{
    CONFLICT, admit_payment, create_record, drop_deals, erase_gateway, look_up_record, submit_once,
    tag_payment,
};
use crate::pruning::prune_blocks;
use crate::statements::{complete_statement, create_statement};
use crate::support::*;

const IMPORT_DELAY_MS: u64 = 10 * TIMEOUT_MS;

/// Two of the ledger nodes answer first, and deny every id.
fn create_config() -> Config {
    let faulty_ledger_nodes = [0, 1].map(|firm| (FirmId(firm), FeedBehaviour::Forged)).into();
    let block_retention_ms = Some(2000);
    Config { block_retention_ms, faulty_ledger_nodes, skips_logs: true, ..Config::new(0, 7) }
}

/// Returns payments in several chunks of the log, with their final states.
fn complete_records(simulation: &mut Simulation) -> Vec<(PaymentRecord, PaymentState)> {
    Vec::from_iter((0..8).map(|index| {
        let record = create_record(simulation, &format!("earlier-{index}"));
        let payment = simulation.submit_record(record.clone());
        simulation.run_for(600);
        (record, wait_for_state(simulation, payment, Wait::Verdict))
    }))
}

/// Empties the disk of the gateway, and holds the import of its log.
fn skip_log(simulation: &mut Simulation) {
    prune_blocks(simulation);
    simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
    erase_gateway(simulation);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.has_unimported_log(MEMBER)));
}

fn wait_until_ready(simulation: &mut Simulation) {
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
}

fn finish_import(simulation: &mut Simulation) {
    simulation.delay_log_import(MEMBER, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| !it.has_unimported_log(MEMBER)));
}

fn admit_record(
    simulation: &mut Simulation,
    record: &PaymentRecord,
) -> Result<PaymentState, Rejection> {
    admit_payment(simulation, tag_payment(simulation, record))
}

#[track_caller]
fn assert_known(simulation: &mut Simulation, payments: &[(PaymentRecord, PaymentState)]) {
    for (record, state) in payments {
        let changed = PaymentRecord { amount: "1.00".into(), ..record.clone() };
        assert_eq!(admit_record(simulation, &changed), Ok(CONFLICT));
        assert_eq!(admit_record(simulation, record), Ok(*state));
    }
}

#[test]
fn earlier_ids_are_known_before_during_and_after_the_import_despite_lying_ledger_nodes() {
    let mut simulation = start_simulation(create_config());
    let payments = complete_records(&mut simulation);
    skip_log(&mut simulation);
    wait_until_ready(&mut simulation);
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    assert_known(&mut simulation, &payments[6..]);
    for (index, disk_state) in
        [DiskState::Current, DiskState::Old, DiskState::Empty].into_iter().enumerate()
    {
        simulation.delay_log_import(MEMBER, 0);
        simulation.run_for(300);
        simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
        let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], disk_state));
        simulation.end_fault(crash);
        wait_until_ready(&mut simulation);
        assert!(simulation.has_unimported_log(MEMBER));
        assert_known(&mut simulation, &[&payments[index..=index], &payments[4 + index..]].concat());
    }
    finish_import(&mut simulation);
    assert_known(&mut simulation, &payments);
    assert_clean(simulation);
}

#[test]
fn id_without_enough_equal_replies_is_neither_new_nor_unknown() {
    let mut simulation = start_simulation(create_config());
    complete_records(&mut simulation);
    skip_log(&mut simulation);
    wait_until_ready(&mut simulation);
    let honest_nodes = Vec::from_iter((2..7).map(|firm| NodeId::Ledger(FirmId(firm))));
    let crash = simulation.begin_fault(Fault::Crash(honest_nodes, DiskState::Current));
    let record = &create_record(&simulation, "new");
    assert_eq!(admit_record(&mut simulation, record), Err(Rejection::NotReady(Unresolved::REASON)));
    let response = look_up_record(&mut simulation, GATEWAY, record);
    assert_eq!(response.err(), Some(Rejection::NotReady(Unresolved::REASON)));
    simulation.end_fault(crash);
    simulation.run_for(10_000);
    let response = look_up_record(&mut simulation, GATEWAY, record);
    assert!(matches!(response, Ok(Response::Found(None))));
    finish_import(&mut simulation);
    assert_clean(simulation);
}

#[test]
fn import_does_not_replace_the_acceptance_of_an_id_that_it_has_as_refused() {
    let mut simulation = start_simulation(create_config());
    let record = create_record(&simulation, "refused");
    drop_deals(&mut simulation);
    let payment = simulation.submit_record(record.clone());
    let refusal = wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert_eq!(refusal, PaymentState::Refused(RefusalReason::TooFewAuditors));
    deliver_all_frames(&mut simulation);
    skip_log(&mut simulation);
    wait_until_ready(&mut simulation);
    assert_eq!(admit_record(&mut simulation, &record), Ok(refusal));
    simulation.resubmit_payment(payment);
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.get_state(payment).and_then(PaymentState::get_outcome).is_some()
    }));
    let payments = [(record, simulation.get_state(payment).unwrap())];
    finish_import(&mut simulation);
    assert_known(&mut simulation, &payments);
    assert_clean(simulation);
}

#[test]
fn payment_that_is_unsettled_at_the_skipped_segment_gets_its_verdict_and_its_void() {
    let void_terms = [(MEMBER, VoidTerms { void_if_failed: false, voidable: true })].into();
    let void_window = VoidWindow(30_000);
    let mut simulation = start_simulation(Config { void_terms, void_window, ..create_config() });
    let unsent = simulation.void_before_submission(MEMBER).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.get_void_result(unsent).is_some()));
    prune_blocks(&mut simulation);
    let (payment, position) = accept_without_verdict(&mut simulation);
    simulation.run_for(8000);
    simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
    erase_gateway(&mut simulation);
    wait_until_ready(&mut simulation);
    let imported = simulation.get_index(MEMBER).get_coverage().unwrap().imported.unwrap();
    assert!(imported.next_position > position && simulation.has_unimported_log(MEMBER));
    deliver_all_frames(&mut simulation);
    let state = wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert_eq!(state.get_position(), Some(position));
    simulation.void_payment(payment);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.get_void_result(payment).is_some()));
    let voided = simulation.get_void_result(payment).unwrap();
    assert_eq!(voided.get_finality(), Some(Finality::Voided));
    let expected = [(unsent, PaymentState::Refused(RefusalReason::Voided)), (payment, voided)];
    for _ in 0..2 {
        for (index, state) in expected {
            let tagged = simulation.get_payment(index).clone();
            assert_eq!(admit_payment(&mut simulation, tagged), Ok(state));
        }
        finish_import(&mut simulation);
    }
    assert_clean(simulation);
}

#[test]
fn correction_of_a_skipped_statement_is_its_next_revision() {
    let mut simulation = start_simulation(create_config());
    simulation.fix_totals(create_statement(0).settlement_date);
    assert_eq!([1, 2].map(|balance| complete_statement(&mut simulation, balance)), [0, 1]);
    skip_log(&mut simulation);
    assert_eq!([2, 1].map(|balance| complete_statement(&mut simulation, balance)), [1, 2]);
    assert!(simulation.has_unimported_log(MEMBER));
    finish_import(&mut simulation);
    assert_eq!([1, 2].map(|balance| complete_statement(&mut simulation, balance)), [2, 3]);
    assert_clean(simulation);
}

#[test]
fn gateway_waits_for_its_log_until_ledger_nodes_must_answer_lookups() {
    let mut simulation = start_simulation(Config { genesis_version: 3, ..create_config() });
    let payments = complete_records(&mut simulation);
    skip_log(&mut simulation);
    assert!(!simulation.run_until(5000, |it| it.is_gateway_ready(MEMBER)));
    simulation.activate_latest_version();
    wait_until_ready(&mut simulation);
    skip_log(&mut simulation);
    wait_until_ready(&mut simulation);
    assert!(simulation.has_unimported_log(MEMBER));
    assert_known(&mut simulation, &payments);
    finish_import(&mut simulation);
    assert_clean(simulation);
}

#[test]
fn import_starts_with_the_newest_payments_and_keeps_the_latest_attempt_of_each() {
    let mut simulation = start_simulation(create_config());
    let record = create_record(&simulation, "retried");
    drop_deals(&mut simulation);
    let payment = simulation.submit_record(record.clone());
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).is_transient_refusal());
    deliver_all_frames(&mut simulation);
    let mut payments = complete_records(&mut simulation);
    // No client repeats these two after the crash, which would look them up.
    let [oldest, newest] = ["oldest", "newest"].map(|it| create_record(&simulation, it));
    submit_once(&mut simulation, GATEWAY, &[&oldest]).unwrap();
    // The retry is then in a later window of the import than the other attempts.
    let height = simulation.blocks().len();
    prune_blocks(&mut simulation);
    let end_height = height + 4 * (simulation.blocks().len() - height).max(100);
    while simulation.blocks().len() < end_height {
        prune_blocks(&mut simulation);
    }
    simulation.resubmit_payment(payment);
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.get_state(payment).and_then(PaymentState::get_outcome).is_some()
    }));
    payments.push((record, simulation.get_state(payment).unwrap()));
    submit_once(&mut simulation, GATEWAY, &[&newest]).unwrap();
    simulation.run_for(1000);
    skip_log(&mut simulation);
    wait_until_ready(&mut simulation);
    let [oldest, newest] = [oldest, newest].map(|it| tag_payment(&simulation, &it).id_tag);
    let is_resolved = |it: &Simulation, id_tag| it.get_index(MEMBER).get_payment(id_tag).is_ok();
    assert!(!is_resolved(&simulation, newest));
    simulation.delay_log_import(MEMBER, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| is_resolved(it, newest)));
    assert!(!is_resolved(&simulation, oldest));
    finish_import(&mut simulation);
    assert!(simulation.get_index(MEMBER).get_payment(oldest).unwrap().is_some());
    assert_known(&mut simulation, &payments);
}

/// Restarts the gateway with the index that it had after `write_count` writes, once the later blocks are pruned.
fn restore_backup(simulation: &mut Simulation, write_count: usize) {
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    simulation.restore_index(GATEWAY, write_count);
    prune_blocks(simulation);
    simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
    simulation.end_fault(crash);
    wait_until_ready(simulation);
}

fn count_unimported_blocks(simulation: &Simulation) -> u64 {
    let index = simulation.get_index(MEMBER);
    index.get_unimported_log().unwrap().map_or(0, |it| it.count_unimported_blocks(&index).unwrap())
}

#[test]
fn gateway_with_an_old_disk_admits_payments_before_it_imports_only_the_later_blocks() {
    for genesis_version in [4, 5] {
        let mut simulation = start_simulation(Config { genesis_version, ..create_config() });
        let mut payments = complete_records(&mut simulation);
        let height = simulation.get_gateway(MEMBER).unwrap().height();
        let backup = simulation.count_index_writes(GATEWAY);
        let record = create_record(&simulation, "later");
        let payment = simulation.submit_record(record.clone());
        payments.push((record, wait_for_state(&mut simulation, payment, Wait::Verdict)));
        restore_backup(&mut simulation, backup);
        let imported = simulation.get_index(MEMBER).get_coverage().unwrap().imported.unwrap();
        // Release 0.4.0 must still be able to read the index before version 5.
        let expected = if genesis_version == 5 { imported.last_height - height } else { 0 };
        assert_eq!(count_unimported_blocks(&simulation), expected);
        assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
        assert_known(&mut simulation, &payments);
        finish_import(&mut simulation);
        assert_known(&mut simulation, &payments);
        assert_clean(simulation);
    }
}

#[test]
fn second_skip_trusts_no_lookup_of_the_first_and_keeps_its_unimported_part() {
    for is_first_log_imported in [false, true] {
        let mut simulation = start_simulation(create_config());
        let records = ["first", "second"].map(|it| create_record(&simulation, it));
        submit_once(&mut simulation, GATEWAY, &[&records[0]]).unwrap();
        simulation.run_for(2000);
        let first_state = admit_record(&mut simulation, &records[0]).unwrap();
        skip_log(&mut simulation);
        wait_until_ready(&mut simulation);
        let response = look_up_record(&mut simulation, GATEWAY, &records[1]);
        assert!(matches!(response, Ok(Response::Found(None))));
        if is_first_log_imported {
            finish_import(&mut simulation);
        }
        let backup = simulation.count_index_writes(GATEWAY);
        submit_once(&mut simulation, GATEWAY, &[&records[1]]).unwrap();
        simulation.run_for(2000);
        let states = [first_state, admit_record(&mut simulation, &records[1]).unwrap()];
        assert!(states.iter().all(|state| state.get_outcome().is_some()));
        restore_backup(&mut simulation, backup);
        assert!(simulation.has_unimported_log(MEMBER));
        let payments = Vec::from_iter(records.into_iter().zip(states));
        assert_known(&mut simulation, &payments[1..]);
        finish_import(&mut simulation);
        assert_known(&mut simulation, &payments);
        assert_clean(simulation);
    }
}

#[test]
fn empty_gateway_skips_its_log_on_a_ledger_that_has_pruned_nothing() {
    for genesis_version in [4, 5] {
        let config =
            Config { genesis_version, block_retention_ms: Some(3_600_000), ..create_config() };
        let mut simulation = start_simulation(config);
        let payments = complete_records(&mut simulation);
        while simulation.blocks().len() < 300 {
            submit_payment(&mut simulation, OTHER_MEMBER);
            simulation.run_for(100);
        }
        // It ends a segment.
        simulation.change_policy();
        simulation.run_for(10_000);
        simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
        erase_gateway(&mut simulation);
        wait_until_ready(&mut simulation);
        assert!(simulation.has_unimported_log(MEMBER));
        assert_known(&mut simulation, &payments);
        finish_import(&mut simulation);
        assert_known(&mut simulation, &payments);
    }
}

#[test]
fn empty_gateway_starts_although_no_ledger_node_names_a_segment() {
    let mut simulation = start_simulation(Config::new(0, 7));
    while simulation.blocks().len() < 300 {
        simulation.run_for(10_000);
    }
    capture_frames(&mut simulation, false, |it| matches!(it, Message::SegmentRequest { .. }));
    erase_gateway(&mut simulation);
    wait_until_ready(&mut simulation);
}

#[test]
#[should_panic(expected = "the replicas have imported their whole log before they admit payments")]
fn known_issue_replicas_that_are_all_empty_admit_payments_before_their_imports() {
    let config = Config { replica_count: 2, ..create_config() };
    let replicas = config.list_replicas(MEMBER);
    let mut simulation = start_simulation(config);
    complete_records(&mut simulation);
    let crash = simulation.begin_fault(Fault::Crash(replicas, DiskState::Empty));
    prune_blocks(&mut simulation);
    simulation.delay_log_import(MEMBER, IMPORT_DELAY_MS);
    simulation.end_fault(crash);
    wait_until_ready(&mut simulation);
    assert!(
        simulation.has_unimported_log(MEMBER),
        "the replicas have imported their whole log before they admit payments"
    );
}
