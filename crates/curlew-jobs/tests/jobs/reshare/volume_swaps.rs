//! Auditors that alternate between two volumes. With [`swap_volumes`], their machines do not notice that.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Motion;
use curlew_rules::MemberId;
use curlew_sim::{Config, Fault, Simulation};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::disks::add_payments;
use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors, run_until};

const PAYMENT_COUNT: usize = 20;
const PAUSES_MS: [u64; 4] = [0, 300, 1000, 20_000];

type Mount = fn(&mut Simulation, AuditorId);

fn restart_unaccepted(simulation: &mut Simulation, auditors: &[AuditorId], mount: Mount) {
    let crash = crash_auditors(simulation, auditors);
    for &auditor in auditors {
        mount(simulation, auditor);
        simulation.withdraw_disk_acceptance(auditor);
    }
    simulation.end_fault(crash);
}

fn swap_volumes(simulation: &mut Simulation, auditors: &[AuditorId]) {
    restart_unaccepted(simulation, auditors, Simulation::swap_disks);
}

/// Restarts the refused auditors like a supervisor, for longer than any timeout of a repair.
#[track_caller]
fn assert_two_stay_refused(simulation: &mut Simulation, auditors: &[AuditorId]) {
    for _ in 0..30 {
        simulation.run_for(10_000);
        let outages =
            Vec::from_iter(auditors.iter().filter_map(|&it| simulation.take_disk_refusal(it)));
        assert_eq!(outages.len(), 2);
        outages.into_iter().for_each(|outage| simulation.end_fault(outage));
    }
    simulation.run_for(10_000);
}

/// Mounts the other volume of each auditor that has exited, as its error says. Returns their number.
fn remount_refused_auditors(simulation: &mut Simulation, auditors: &[AuditorId]) -> usize {
    let mut refused_count = 0;
    for &auditor in auditors {
        if let Some(outage) = simulation.take_disk_refusal(auditor) {
            swap_volumes(simulation, &[auditor]);
            simulation.end_fault(outage);
            refused_count += 1;
        }
    }
    refused_count
}

/// Returns the accepted positions that have fewer than 7 shares on the mounted volumes.
fn list_incomplete_positions(simulation: &Simulation) -> Vec<u64> {
    let rows = simulation.list_rows();
    let positions = simulation.batches().iter().flat_map(|(&first, batch)| {
        Vec::from_iter(batch.get_accepted().iter().map(|index| first + index as u64))
    });
    positions.filter(|position| rows.get(position).is_none_or(|rows| rows.len() < 7)).collect()
}

#[track_caller]
fn assert_complete_repair(network: &mut Network, label: &str) {
    let is_repaired = |it: &Simulation| list_incomplete_positions(it).is_empty();
    run_until(&mut network.simulation, 4 * TIMEOUT_MS, is_repaired);
    assert_eq!(list_incomplete_positions(&network.simulation), [0; 0], "{label}");
    assert!(network.wait_for_campaigns(TIMEOUT_MS), "{label}");
    network.assert_unchanged(7, &[]);
}

/// Returns 4 holders of the first payment. Their other volumes are copies from before a refresh.
fn start_with_earlier_copies() -> (Network, Vec<AuditorId>) {
    let schedule = create_config(1).schedule;
    let mut network = Network::from_config(Config { schedule, ..Config::new(1, 7) }, PAYMENT_COUNT);
    let auditors = network.list_holders()[..4].to_vec();
    auditors.iter().for_each(|&auditor| network.simulation.back_up_disk(auditor));
    network.refresh();
    (network, auditors)
}

#[test]
fn only_two_firms_run_on_earlier_copies_at_a_time() {
    let (mut network, auditors) = start_with_earlier_copies();
    let simulation = &mut network.simulation;
    swap_volumes(simulation, &auditors);
    assert_two_stay_refused(simulation, &auditors);
    assert_eq!(remount_refused_auditors(simulation, &auditors), 2);
    assert_complete_repair(&mut network, "the latest volumes have returned");
}

#[test]
fn earlier_vault_stays_refused_although_its_intake_log_is_current() {
    let (mut network, auditors) = start_with_earlier_copies();
    // The counter records the vault's height when it advances.
    add_payments(&mut network.simulation);
    network.simulation.run_for(5000);
    restart_unaccepted(&mut network.simulation, &auditors, Simulation::restore_vault);
    assert_two_stay_refused(&mut network.simulation, &auditors);
}

#[test]
fn refused_start_on_an_earlier_vault_leaves_the_open_batches() {
    let (mut network, auditors) = start_with_earlier_copies();
    let simulation = &mut network.simulation;
    let batch_count = simulation.batches().len();
    simulation.submit_payments(MemberId(0), 5, 40);
    // The auditors stop before they see the block that settles the batch.
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.batches().values().skip(batch_count).any(|it| it.is_settled)
    }));
    restart_unaccepted(simulation, &auditors, Simulation::swap_vaults);
    simulation.run_for(10_000);
    let mut refused_count = 0;
    for auditor in auditors {
        if let Some(outage) = simulation.take_disk_refusal(auditor) {
            restart_unaccepted(simulation, &[auditor], Simulation::swap_vaults);
            simulation.end_fault(outage);
            refused_count += 1;
        }
    }
    assert_eq!(refused_count, 2);
    assert_complete_repair(&mut network, "the latest vaults have returned");
}

#[test]
fn copies_run_unattended_between_repairs_and_then_displace_their_volumes() {
    let (mut network, auditors) = start_with_earlier_copies();
    for pair in auditors.chunks(2) {
        swap_volumes(&mut network.simulation, pair);
        network.simulation.run_for(5000);
        assert_eq!(remount_refused_auditors(&mut network.simulation, pair), 0);
        assert_complete_repair(&mut network, "two copies run");
    }
    swap_volumes(&mut network.simulation, &auditors);
    assert_two_stay_refused(&mut network.simulation, &auditors);
    assert_eq!(remount_refused_auditors(&mut network.simulation, &auditors), 2);
    assert_complete_repair(&mut network, "two copies have returned");
}

#[test]
fn no_sequence_of_volume_swaps_loses_a_payment() {
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (schedule, firm_count) = (create_config(seed).schedule, [7, 10][seed as usize % 2]);
        let config = Config { schedule, ..Config::new(seed, firm_count) };
        let mut network = Network::from_config(config, PAYMENT_COUNT);
        let simulation = &mut network.simulation;
        let auditor_count = random.random_range(4..=7);
        let auditors = simulation.network().auditors().choose_multiple(random, auditor_count);
        auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
        for _ in 0..4 {
            simulation.submit_payments(MemberId(0), 5, 40);
            if random.random() {
                simulation.approve_motion(&Motion::Refresh);
            }
            simulation.run_for(*PAUSES_MS.choose(random).unwrap());
            let swap_count = random.random_range(1..=2 * auditor_count).min(auditor_count);
            swap_volumes(simulation, &auditors.iter().copied().choose_multiple(random, swap_count));
            simulation.run_for(*PAUSES_MS.choose(random).unwrap());
            remount_refused_auditors(simulation, &auditors);
        }
        for _ in 0..2 {
            simulation.run_for(10_000);
            remount_refused_auditors(simulation, &auditors);
        }
        assert_complete_repair(&mut network, &format!("seed {seed}"));
    }
}

fn mount_separate_volume(simulation: &mut Simulation, auditor: AuditorId) {
    simulation.swap_disks(auditor);
    simulation.reveal_disk_swap(auditor);
}

fn mount_machine_snapshot(simulation: &mut Simulation, auditor: AuditorId) {
    simulation.swap_disks(auditor);
    simulation.revert_disk_record(auditor);
}

fn mount_volume_without_record(simulation: &mut Simulation, auditor: AuditorId) {
    mount_machine_snapshot(simulation, auditor);
    simulation.reveal_disk_swap(auditor);
}

#[track_caller]
fn assert_refusals_and_no_loss(simulation: &mut Simulation, auditors: &[AuditorId], label: &str) {
    simulation.run_for(10_000);
    assert_eq!(remount_refused_auditors(simulation, auditors), auditors.len(), "{label}");
    let is_ready = |it: &Simulation| auditors.iter().all(|&id| it.is_auditor_ready(id));
    assert!(simulation.run_until(TIMEOUT_MS, is_ready), "{label}");
    let mut events = simulation.list_maintenance_events();
    assert!(events.all(|it| it.get_loss().is_none()), "{label}");
}

#[test]
fn no_start_on_a_copy_gives_up_the_shares_of_its_volume() {
    let mounts: [Mount; _] =
        [mount_separate_volume, mount_machine_snapshot, mount_volume_without_record];
    for (index, mount) in mounts.into_iter().enumerate() {
        for auditor_count in [1, 2, 4] {
            let (mut network, auditors) = start_with_earlier_copies();
            let (auditors, label) = (&auditors[..auditor_count], format!("mount {index}"));
            restart_unaccepted(&mut network.simulation, auditors, mount);
            assert_refusals_and_no_loss(&mut network.simulation, auditors, &label);
            assert_complete_repair(&mut network, &label);
        }
    }
}

fn refuse_copy_before_later_acknowledgements(mount: Mount, label: &str) {
    let mut network = Network::from_config(Config::new(1, 7), PAYMENT_COUNT);
    let (simulation, auditors) = (&mut network.simulation, [AuditorId(0)]);
    simulation.back_up_disk(auditors[0]);
    let fault = simulation.begin_fault(Fault::EvidenceLoss(simulation.network().firms().collect()));
    simulation.submit_payments(MemberId(0), 5, 0);
    simulation.run_for(1000);
    restart_unaccepted(simulation, &auditors, mount);
    simulation.run_for(1500);
    simulation.end_fault(fault);
    assert_refusals_and_no_loss(simulation, &auditors, label);
}

#[test]
fn copy_is_refused_although_the_ledger_lacks_the_later_acknowledgements() {
    refuse_copy_before_later_acknowledgements(mount_separate_volume, "separate volume");
}

#[test]
#[should_panic(expected = "machine snapshot")]
fn known_issue_machine_snapshot_is_refused_although_the_ledger_lacks_the_later_acknowledgements() {
    refuse_copy_before_later_acknowledgements(mount_machine_snapshot, "machine snapshot");
}

#[test]
fn copies_wait_for_a_protocol_version_that_can_refuse_them() {
    let config = Config { genesis_version: 3, ..Config::new(1, 7) };
    let mut network = Network::from_config(config, PAYMENT_COUNT);
    let (simulation, auditors) = (&mut network.simulation, [0, 1, 2, 3].map(AuditorId));
    auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
    add_payments(simulation);
    restart_unaccepted(simulation, &auditors, mount_volume_without_record);
    simulation.run_for(10_000);
    simulation.activate_latest_version();
    assert_refusals_and_no_loss(simulation, &auditors, "upgrade");
}
