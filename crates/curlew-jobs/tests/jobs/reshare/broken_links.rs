//! Jobs finish through relays while links between auditors are broken.

use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{Departure, MaintenanceEvent};
use curlew_rules::MemberId;
use curlew_sim::{Config, Fault, Simulation};

use super::support::*;
use crate::support::{
    break_links, crash_auditors, disable_relays, erase_disks, run_until, start_with_payments,
    sweep_seeds,
};

fn is_checkpoint_current(simulation: &Simulation) -> bool {
    let status = simulation.get_status();
    status.checkpoints.end_position == status.positions.end
}

#[test]
fn row_is_repaired_although_no_four_of_its_holders_reach_each_other() {
    let mut network = Network::start(0, 1);
    let holders = network.list_holders();
    break_links(&mut network.simulation, &[0, 2, 4].map(|seat| [holders[seat], holders[seat + 1]]));
    erase_disks(&mut network.simulation, &holders[6..]);
    network.simulation.run_for(2000);
    let is_finished = network.wait_for_campaigns(120_000);
    network.assert_unchanged(6, &[]);
    assert!(is_finished, "the repair is unfinished");
}

#[test]
fn checkpoint_completes_with_one_broken_link_among_seven_firms() {
    let simulation = &mut start_with_payments(Config::new(0, 7), 8);
    assert!(run_until(simulation, 120_000, is_checkpoint_current), "the control has no checkpoint");
    break_links(simulation, &[[0, 1].map(AuditorId)]);
    simulation.submit_payments(MemberId(0), 8, 3);
    assert!(run_until(simulation, 10_000, |it| !is_checkpoint_current(it)));
    assert!(run_until(simulation, 120_000, is_checkpoint_current), "no checkpoint completes");
}

#[test]
fn checkpoint_covers_payments_within_sixty_seconds_despite_broken_links() {
    let links = [[0, 1], [2, 3], [4, 5], [6, 7], [8, 9]].map(|link| link.map(AuditorId));
    for link_count in 3..=links.len() {
        let simulation = &mut start_with_payments(Config::new(2, 12), 0);
        break_links(simulation, &links[..link_count]);
        for _ in 0..25 {
            simulation.submit_payments(MemberId(0), 20, 3);
            simulation.run_for(200);
        }
        let is_covered = run_until(simulation, 60_000, is_checkpoint_current);
        assert!(
            is_covered,
            "no checkpoint covers the payments within 60 s: link_count is {link_count}"
        );
    }
}

#[test]
fn refresh_leaves_seven_holders_with_one_broken_link_among_seven_firms() {
    let config = Config { auditor_counts: vec![1; 7], ..create_config(0) };
    let mut network = Network::from_config(config, 1);
    break_links(&mut network.simulation, &[[0, 1].map(AuditorId)]);
    network.simulation.run_for(2000);
    (0..4).for_each(|_| drop(network.refresh()));
    network.simulation.run_for(30_000);
    network.assert_unchanged(7, &[]);
    assert_eq!(network.list_commits().len(), 4);
}

#[test]
fn payments_get_verdicts_without_any_link_between_auditors() {
    let simulation = &mut start_with_payments(Config::new(0, 7), 0);
    let links = (0..7).flat_map(|last| (0..last).map(move |first| [first, last].map(AuditorId)));
    break_links(simulation, &Vec::from_iter(links));
    simulation.submit_payments(MemberId(0), 8, 3);
    assert!(run_until(simulation, 10_000, |it| it.list_rows().len() == 8));
}

/// Returns the greatest age of a payment without a checkpoint, while 5 of the 45 links between auditors are
/// broken and that set changes every `period_s`.
fn measure_checkpoint_delay_ms(seed: u64, period_s: usize) -> u64 {
    let simulation = &mut start_with_payments(Config::new(seed, 10), 0);
    let links = Vec::from_iter((0..10).flat_map(|last| (0..last).map(move |first| [first, last])));
    let (mut uncovered, mut max_delay_ms) = (Vec::new(), 0);
    for elapsed_s in 0..100 {
        let (set_index, age_s) = (elapsed_s / period_s, elapsed_s % period_s);
        if age_s == 0 {
            simulation.end_all_faults();
        }
        // A link loses frames for 1 s before its connection closes. The stride 17 is coprime to 45.
        for link in links.iter().cycle().step_by(17).skip(5 * set_index).take(5) {
            if age_s < 2 {
                let [sender, recipient] =
                    [age_s, 1 - age_s].map(|it| vec![NodeId::Auditor(AuditorId(link[it]))]);
                simulation.begin_fault(Fault::OneWayPartition(sender, recipient));
            }
        }
        simulation.submit_payments(MemberId(0), 3, 3);
        simulation.run_for(1000);
        let (status, now_ms) = (simulation.get_status(), simulation.now_ms());
        assert!(status.suspects.is_empty(), "{:?}", status.suspects);
        uncovered.retain(|&(end, _)| end > status.checkpoints.end_position);
        uncovered.push((status.positions.end, now_ms));
        max_delay_ms = max_delay_ms.max(now_ms - uncovered[0].1);
    }
    max_delay_ms
}

#[test]
fn checkpoint_covers_payments_within_sixty_seconds_while_broken_links_change() {
    sweep_seeds(&[0], |seed| {
        for period_s in [100, 2] {
            let delay_ms = measure_checkpoint_delay_ms(seed, period_s);
            assert!(delay_ms < 60_000, "no checkpoint within 60 s with period_s = {period_s}");
        }
    });
}

#[test]
fn link_that_is_still_being_dialed_after_a_restart_is_not_reported() {
    for seed in 0..4 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let simulation = &mut network.simulation;
        disable_relays(simulation);
        // The loss starts a job in the block that records the start.
        erase_disks(simulation, &holders[..2]);
        break_links(simulation, &[[holders[0], holders[1]], [holders[0], holders[2]]]);
        simulation.run_for(1400);
        simulation.end_all_faults();
        assert!(!run_until(simulation, 10_000, |it| !it.get_status().broken_links.is_empty()));
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn link_that_a_joiner_is_still_dialing_gets_no_holder_omitted() {
    let config = Config { spare_auditor_firms: vec![FirmId(0)], ..create_config(0) };
    let (mut network, joiner) = (Network::from_config(config, 20), AuditorId(12));
    let simulation = &mut network.simulation;
    disable_relays(simulation);
    break_links(simulation, &[[joiner, AuditorId(1)]]);
    simulation.change_auditors(1, &[AuditorId(0)], Departure::Drain);
    simulation.run_for(1400);
    simulation.end_all_faults();
    assert!(!run_until(simulation, 10_000, |it| !it.get_status().broken_links.is_empty()));
    assert!(!simulation.network().is_current(NodeId::Auditor(AuditorId(0))));
    let omits_holder = |event: &MaintenanceEvent| {
        matches!(event, MaintenanceEvent::Reshare(_, ReshareEvent::Planned(plan))
            if !plan.ambiguous.is_empty())
    };
    assert!(!simulation.list_maintenance_events().any(omits_holder));
}

#[test]
fn links_of_an_auditor_that_was_down_at_the_start_of_a_job_are_not_listed() {
    let mut network = Network::start(0, 1);
    let outage = crash_auditors(&mut network.simulation, &[AuditorId(0)]);
    network.refresh();
    network.simulation.end_fault(outage);
    network.simulation.run_for(5000);
    assert_eq!(network.simulation.get_status().broken_links, [[AuditorId(0); 2]; 0]);
}

#[test]
fn next_job_withdraws_the_report_of_a_repaired_link() {
    let (mut network, link) = (Network::start(0, 1), [0, 1].map(AuditorId));
    break_links(&mut network.simulation, &[link]);
    for expected in [&[link][..], &[]] {
        network.simulation.run_for(2000);
        network.refresh();
        assert_eq!(network.simulation.get_status().broken_links, expected);
        network.simulation.end_all_faults();
    }
}
