//! Auditors are replaced while payments flow.

use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::Departure;
use curlew_messages::maintenance::reshare::Purpose;
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, FeedBehaviour, Simulation};

use crate::support::{TIMEOUT_MS, crash_auditors, run_until, start_with_payments};

const LEAVER: AuditorId = AuditorId(0);
const JOINER: AuditorId = AuditorId(7);
const PAYMENT_COUNT: usize = 10;

/// Returns 7 firms of one auditor, so that `LEAVER` and then `JOINER` hold every transaction.
fn create_config(seed: u64) -> Config {
    Config { spare_auditor_firms: vec![FirmId(0)], ..Config::new(seed, 7) }
}

fn is_retired(simulation: &Simulation) -> bool {
    !simulation.network().is_current(NodeId::Auditor(LEAVER))
}

/// Checks that every accepted transaction reaches 7 current holders and has a certificate.
fn assert_restored(mut simulation: Simulation) {
    let list_positions = |simulation: &Simulation| -> Vec<u64> {
        let batches = simulation.batches().iter();
        let positions = batches.flat_map(|(&first, batch)| {
            batch.get_accepted().iter().map(move |index| first + index as u64)
        });
        positions.collect()
    };
    let is_restored = |simulation: &Simulation| {
        let rows = simulation.list_rows();
        let list_holders = |position| rows.get(&position).into_iter().flatten().map(|(id, _)| id.0);
        simulation.batches().values().all(|batch| batch.is_settled)
            && list_positions(simulation).into_iter().all(|it| list_holders(it).eq(1..=JOINER.0))
    };
    assert!(run_until(&mut simulation, TIMEOUT_MS, is_restored));
    simulation.run_for(2000);
    let positions = list_positions(&simulation);
    for &position in [positions.first(), positions.last()].into_iter().flatten() {
        assert!(simulation.request_certificate(MemberId(1), position).is_some());
    }
    assert_eq!(simulation.finish().violations, []);
}

#[test]
fn replacement_under_load_survives_ledger_nodes_that_forge_the_roster() {
    for seed in 0..3 {
        let mut config = create_config(seed);
        config.faulty_ledger_nodes = [1, 2].map(|id| (FirmId(id), FeedBehaviour::Forged)).into();
        let mut simulation = start_with_payments(config, PAYMENT_COUNT);
        simulation.change_auditors(1, &[LEAVER], Departure::Drain);
        while !is_retired(&simulation) {
            assert!(simulation.now_ms() < TIMEOUT_MS, "seed {seed}");
            simulation.submit_payments(MemberId(0), 1, 3);
            simulation.run_for(200);
        }
        assert_restored(simulation);
    }
}

#[test]
fn nodes_that_were_away_catch_up_with_the_roster() {
    let mut simulation = start_with_payments(create_config(0), PAYMENT_COUNT);
    let gateway = vec![NodeId::Gateway(MemberId(1))];
    simulation.begin_fault(Fault::Crash(gateway, DiskState::Empty));
    crash_auditors(&mut simulation, &[AuditorId(3)]);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    simulation.run_for(20_000);
    assert_eq!(simulation.network().roster_id().version, 2, "a drain needs 7 firms that report");
    simulation.end_all_faults();
    assert!(run_until(&mut simulation, TIMEOUT_MS, is_retired));
    simulation.submit_payments(MemberId(1), 1, 3);
    simulation.run_for(2000);
    assert_restored(simulation);
}

#[test]
fn lost_auditor_is_replaced_with_payments_in_flight() {
    let mut simulation = start_with_payments(create_config(0), PAYMENT_COUNT);
    simulation.submit_payments(MemberId(0), PAYMENT_COUNT, 3);
    simulation.run_for(80);
    simulation.change_auditors(1, &[LEAVER], Departure::Loss { is_forced: false });
    assert!(run_until(&mut simulation, TIMEOUT_MS, is_retired));
    assert_restored(simulation);
}

#[test]
fn leaver_is_not_retired_while_it_holds_a_stranded_transaction() {
    let mut simulation = start_with_payments(create_config(0), PAYMENT_COUNT);
    let victims = (1..=4).map(|index| NodeId::Auditor(AuditorId(index))).collect();
    let fault = simulation.begin_fault(Fault::Crash(victims, DiskState::Empty));
    simulation.end_fault(fault);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    simulation.run_for(30_000);
    let campaigns = simulation.get_status().campaigns;
    let drain = campaigns.iter().find(|campaign| matches!(campaign.purpose, Purpose::Drain(_)));
    assert_eq!(drain.unwrap().stranded_count, PAYMENT_COUNT as u64);
    assert!(!is_retired(&simulation));
}
