//! Campaigns finish while auditors are down or links between them are broken.

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::maintenance::reshare::{Purpose, ResharePost};
use curlew_messages::maintenance::{Departure, Motion, PostBody, RetirementWait, Setting};
use curlew_rules::MemberId;
use curlew_sim::{Config, Fault, Simulation};

use super::collusion::forge_shares;
use super::support::*;
use crate::support::{
    TIMEOUT_MS, break_links, crash_auditors, disable_relays, erase_disks, run_until,
    submit_refused_payments,
};

/// Returns 10 firms of 2 auditors. The first auditor in each of `stopped_count` firms has crashed.
fn start_with_stopped_auditors(stopped_count: u16) -> Network {
    let config = Config { auditor_counts: vec![2; 10], ..create_config(0) };
    let mut network = Network::from_config(config, 0);
    let stopped = Vec::from_iter((0..stopped_count).map(|firm| AuditorId(2 * firm)));
    crash_auditors(&mut network.simulation, &stopped);
    network.simulation.run_for(8000);
    network
}

#[test]
fn row_is_repaired_if_four_of_its_holders_reach_each_other() {
    let cases = [(&[[0, 1], [2, 3]][..], 1), (&[[0, 1]], 2), (&[[0, 1], [2, 3], [4, 5]], 0)];
    for (links, lost_count) in cases {
        let mut network = Network::start(0, 1);
        let holders = network.list_holders();
        let links = Vec::from_iter(links.iter().map(|link| link.map(|seat| holders[seat])));
        disable_relays(&mut network.simulation);
        break_links(&mut network.simulation, &links);
        erase_disks(&mut network.simulation, &holders[7 - lost_count..]);
        network.simulation.run_for(2000);
        network.refresh();
        assert!(network.list_commits().iter().all(|commit| commit.unverified.is_empty()));
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn member_and_one_liar_that_breaks_links_change_no_payment() {
    let mut network = Network::start(1, 1);
    let holders = network.list_holders();
    forge_shares(&network.simulation, 1, &holders[..1], holders[6], |row| &mut row.record);
    disable_relays(&mut network.simulation);
    break_links(&mut network.simulation, &[[holders[0], holders[4]], [holders[1], holders[4]]]);
    erase_disks(&mut network.simulation, &holders[5..]);
    network.simulation.run_for(90_000);
    assert!(network.list_commits().iter().any(|commit| !commit.failed_tags.is_empty()));
    network.assert_unchanged(5, &holders[..1]);
}

#[test]
fn leaver_retires_while_three_holders_of_its_row_are_down() {
    let mut network = Network::start(2, 1);
    let holders = network.list_holders();
    crash_auditors(&mut network.simulation, &holders[..3]);
    network.simulation.change_auditors(0, &holders[3..4], Departure::Drain);
    let is_retired = |it: &Simulation| !it.network().is_current(NodeId::Auditor(holders[3]));
    assert!(run_until(&mut network.simulation, 60_000, is_retired));
    assert!(network.list_commits().iter().all(|commit| commit.unverified.is_empty()));
    network.assert_unchanged(7, &[]);
}

#[test]
fn leaver_retires_while_many_firms_have_a_stopped_auditor() {
    // The last two leavers are among the stopped auditors.
    let cases = [(4, AuditorId(18)), (8, AuditorId(18)), (4, AuditorId(0)), (8, AuditorId(0))];
    for (stopped_count, leaver) in cases {
        let simulation = &mut start_with_stopped_auditors(stopped_count).simulation;
        for _ in 0..8 {
            simulation.submit_payments(MemberId(0), 2, 3);
            simulation.run_for(500);
        }
        simulation.change_auditors(0, &[leaver], Departure::Drain);
        // A stopped leaver cannot report, so only its drain ends.
        let is_drained = |it: &Simulation| match leaver.0 < 2 * stopped_count {
            true => it.get_status().leavers == [(leaver, RetirementWait::Report)],
            false => !it.network().is_current(NodeId::Auditor(leaver)),
        };
        assert!(run_until(simulation, 30_000, is_drained), "stopped_count is {stopped_count}");
        let rows = simulation.list_rows();
        assert_eq!(rows.values().flatten().filter(|(holder, _)| *holder != leaver).count(), 7 * 16);
    }
}

#[test]
fn unfinished_repairs_of_missing_seats_delay_no_later_one() {
    // The stopped auditors could hold a row that nobody claims, so no campaign finishes without a census.
    let simulation = &mut start_with_stopped_auditors(6).simulation;
    simulation.set_post_filter(|post| !matches!(post.body, PostBody::Census(_)));
    for auditor in [1, 3, 5, 7, 9, 11].map(AuditorId) {
        let pause = simulation.begin_fault(Fault::Pause(NodeId::Auditor(auditor)));
        simulation.submit_payments(MemberId(0), 8, 3);
        let is_complete = |it: &Simulation| it.list_rows().values().all(|rows| rows.len() == 7);
        assert!(run_until(simulation, TIMEOUT_MS, |it| !is_complete(it)));
        let crash = crash_auditors(simulation, &[auditor]);
        simulation.end_fault(pause);
        simulation.end_fault(crash);
        assert!(run_until(simulation, 10_000, is_complete), "{auditor:?} crashed");
        simulation.run_for(1000);
    }
    let campaigns = simulation.get_status().campaigns;
    assert_eq!(campaigns.iter().filter(|campaign| campaign.end_time_ms.is_none()).count(), 4);
}

#[test]
fn row_that_cannot_move_delays_no_scheduled_refresh() {
    let mut network = Network::start(3, 8);
    let stopped = &network.list_holders()[..4];
    crash_auditors(&mut network.simulation, stopped);
    let setting = Setting::RefreshInterval(Some(10_000));
    network.simulation.approve_motion(&Motion::ChangeSchedule(vec![setting]));
    network.simulation.run_for(15_000);
    let position = network.list_commits()[0].positions.iter().next().unwrap();
    for _ in 0..5 {
        let height = network.simulation.get_status().height;
        network.simulation.run_for(12_000);
        let rows = &network.simulation.list_rows()[&position];
        assert_eq!(rows.iter().filter(|(_, row)| row.info.generation > height).count(), 7);
    }
    let mut campaigns = network.simulation.get_status().campaigns;
    campaigns.retain(|it| it.purpose == Purpose::Refresh && it.end_time_ms.is_none());
    assert_eq!(campaigns.len(), 2);
}

#[test]
fn wait_for_a_fifth_holder_ends_although_short_jobs_alternate_with_idle_blocks() {
    let mut config = Config::new(0, 10);
    config.schedule.checkpoint_interval_ms = 2000;
    let simulation = &mut Network::from_config(config, 30).simulation;
    simulation.run_for(10_000);
    let stopped = [0, 1, 2].map(AuditorId);
    crash_auditors(simulation, &stopped);
    let setting = Setting::RefreshInterval(Some(10_000));
    simulation.approve_motion(&Motion::ChangeSchedule(vec![setting]));
    simulation.run_for(60_000);
    for (position, rows) in simulation.list_rows() {
        let holder_count = rows.iter().filter(|(holder, _)| !stopped.contains(holder)).count();
        assert_eq!(holder_count, 7, "position {position}");
    }
}

#[test]
fn refresh_finishes_while_five_firms_have_a_stopped_auditor_without_shares() {
    let mut network = start_with_stopped_auditors(5);
    network.simulation.submit_payments(MemberId(0), 4, 3);
    network.simulation.run_for(3000);
    network.start_refresh();
    let is_finished = network.wait_for_campaigns(60_000);
    assert_eq!(network.get_refresh().unwrap().moved_count, 4);
    assert!(is_finished, "the refresh is unfinished");
}

#[test]
fn repair_and_refresh_finish_despite_refused_positions_and_stopped_auditors() {
    for genesis_version in [GENESIS_VERSION, 2] {
        let config = Config { auditor_counts: vec![2; 12], genesis_version, ..create_config(0) };
        let mut network = Network::from_config(config, 1);
        submit_refused_payments(&mut network.simulation);
        if genesis_version == 2 {
            network.simulation.activate_latest_version();
        }
        network.simulation.run_for(3000);
        let rows = network.simulation.list_rows();
        let count_rows = |id: &AuditorId| rows.values().flatten().filter(|it| it.0 == *id).count();
        let firms = (0..5).map(|firm| [2 * firm, 2 * firm + 1].map(AuditorId));
        let stopped =
            Vec::from_iter(firms.filter_map(|ids| ids.into_iter().min_by_key(count_rows)));
        let lost = network.list_holders().into_iter().max().unwrap();
        crash_auditors(&mut network.simulation, &stopped);
        erase_disks(&mut network.simulation, &[lost]);
        network.simulation.run_for(2000);
        assert!(network.wait_for_campaigns(60_000), "genesis_version is {genesis_version}");
        assert!(!network.list_commits().is_empty());
        assert_eq!(network.refresh().moved_count, rows.len() as u64);
    }
}

#[test]
fn refresh_finishes_although_five_auditors_are_stopped_since_the_upgrade() {
    let config = Config { auditor_counts: vec![2; 12], genesis_version: 2, ..create_config(0) };
    let mut network = Network::from_config(config, 1);
    submit_refused_payments(&mut network.simulation);
    network.simulation.run_for(3000);
    let rows = network.simulation.list_rows();
    let count_rows = |id: &AuditorId| rows.values().flatten().filter(|it| it.0 == *id).count();
    let firms = (0..5).map(|firm| [2 * firm, 2 * firm + 1].map(AuditorId));
    let stopped = Vec::from_iter(firms.filter_map(|ids| ids.into_iter().min_by_key(count_rows)));
    crash_auditors(&mut network.simulation, &stopped);
    network.simulation.activate_latest_version();
    network.start_refresh();
    let is_finished = network.wait_for_campaigns(60_000);
    assert_eq!(network.get_refresh().unwrap().moved_count, rows.len() as u64);
    assert!(is_finished, "the refresh is unfinished");
}

#[test]
fn two_liars_hide_no_row_whose_other_holders_are_stopped() {
    for is_listed_in_census in [false, true] {
        let config = Config { auditor_counts: vec![2; 10], ..create_config(0) };
        let mut network = Network::from_config(config, 1);
        let holders = network.list_holders();
        let crash = crash_auditors(&mut network.simulation, &holders[..5]);
        network.simulation.set_post_filter(move |post| {
            match &mut post.body {
                _ if !holders[5..].contains(&post.auditor) => {}
                PostBody::Reshare(ResharePost::Claim(claim)) => *claim = Default::default(),
                PostBody::Census(held) if !is_listed_in_census => *held = Default::default(),
                _ => {}
            }
            true
        });
        network.start_refresh();
        assert!(!network.wait_for_campaigns(30_000));
        network.simulation.end_fault(crash);
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        assert_eq!(network.get_refresh().unwrap().moved_count, 1);
    }
}
