//! Re-audits finish while auditors are down or links between them are broken.

use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::PostBody;
use curlew_messages::maintenance::reaudit::ReauditPost;
use curlew_rules::MemberId;

use super::*;
use crate::support::{
    break_links, crash_auditors, disable_relays, erase_disks, submit_refused_payments, sweep_seeds,
};

#[test]
fn reaudit_finishes_while_three_of_twelve_firms_are_down() {
    let mut simulation = start_with_new_policy(Config::new(0, 12));
    // After two checkpoints, no further one needs the payments.
    simulation.run_for(50_000);
    let stopped = Vec::from_iter(simulation.list_rows()[&1][..3].iter().map(|row| row.0));
    crash_auditors(&mut simulation, &stopped);
    let start_ms = simulation.now_ms();
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    let duration_ms = simulation.now_ms() - start_ms;
    assert!(duration_ms < 60_000, "{duration_ms} ms of virtual time");
}

#[test]
fn reaudit_finishes_while_many_firms_have_a_stopped_auditor() {
    for stopped_count in [4, 7] {
        let config = Config { auditor_counts: vec![2; 10], ..Config::new(1, 10) };
        let mut simulation = start_with_payments(config, 0);
        let stopped = Vec::from_iter((0..stopped_count).map(|firm| AuditorId(2 * firm)));
        crash_auditors(&mut simulation, &stopped);
        simulation.run_for(8000);
        simulation.submit_payments(MemberId(0), PAYMENT_COUNT, 3);
        simulation.run_for(3000);
        assert_reaudit_is_exact(&mut change_policy(simulation), Rule::Sanctions, PAYMENT_COUNT);
    }
}

#[test]
fn reaudit_finishes_despite_refused_positions_and_stopped_auditors() {
    let config = Config { auditor_counts: vec![2; 10], ..Config::new(1, 10) };
    let mut simulation = start_with_payments(config, 0);
    crash_auditors(&mut simulation, &[0, 2, 4, 6, 8].map(AuditorId));
    simulation.run_for(8000);
    simulation.submit_payments(MemberId(0), PAYMENT_COUNT, 3);
    simulation.run_for(3000);
    submit_refused_payments(&mut simulation);
    assert_reaudit_is_exact(&mut change_policy(simulation), Rule::Sanctions, PAYMENT_COUNT + 4);
}

#[test]
fn payment_whose_holders_are_all_down_stays_pending() {
    let config = Config { auditor_counts: vec![2; 10], ..Config::new(2, 10) };
    let mut simulation = start_with_new_policy(config);
    let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|row| row.0));
    let crash = crash_auditors(&mut simulation, &holders);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    simulation.run_for(30_000);
    assert_eq!(simulation.get_status().reaudits[0].pending[0].start, 1);
    simulation.end_fault(crash);
    wait_until_finished(&mut simulation);
    let expected = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
    assert_eq!(simulation.list_reaudit_verdicts(rule_version), expected);
}

#[test]
fn payment_that_three_liars_deny_while_its_other_holders_are_down_is_counted_as_stranded() {
    let config = Config { auditor_counts: vec![2; 10], ..Config::new(2, 10) };
    let mut simulation = start_with_new_policy(config);
    simulation.run_for(50_000);
    let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|row| row.0));
    crash_auditors(&mut simulation, &holders[..4]);
    simulation.set_post_filter(move |post| {
        match &mut post.body {
            _ if !holders[4..].contains(&post.auditor) => {}
            PostBody::Reaudit(ReauditPost::Claim(claim)) => claim.positions = Default::default(),
            PostBody::Census(held) => *held = Default::default(),
            _ => {}
        }
        true
    });
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, 1..2).unwrap();
    wait_until_finished(&mut simulation);
    assert_eq!(simulation.get_status().reaudits[0].stranded_count, 1);
}

/// Asserts that repairs, a checkpoint and a re-audit finish with the broken `links` and `lost` disks,
/// with relays and without.
fn assert_jobs_finish(seed: u64, firm_count: usize, links: &[[u16; 2]], lost: &[u16]) {
    let start_simulation = || start_with_new_policy(Config::new(seed, firm_count));
    assert_simulated_jobs_finish(start_simulation(), links, lost);
    let mut simulation = start_simulation();
    disable_relays(&mut simulation);
    assert_simulated_jobs_finish(simulation, links, lost);
}

fn assert_simulated_jobs_finish(mut simulation: Simulation, links: &[[u16; 2]], lost: &[u16]) {
    let links = Vec::from_iter(links.iter().map(|link| link.map(AuditorId)));
    break_links(&mut simulation, &links);
    // Neither end of this link has seen its connection end.
    let crash = crash_auditors(&mut simulation, &links[0]);
    simulation.end_fault(crash);
    erase_disks(&mut simulation, &Vec::from_iter(lost.iter().copied().map(AuditorId)));
    simulation.run_for(2000);
    let is_finished = |it: &Simulation| {
        let status = it.get_status();
        status.campaigns.iter().all(|campaign| campaign.end_time_ms.is_some())
            && status.checkpoints.end_position == status.positions.end
    };
    assert!(run_until(&mut simulation, 120_000, is_finished), "{:?}", simulation.get_status());
    assert_eq!(simulation.get_status().broken_links, links);
    assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, PAYMENT_COUNT);
    assert!(simulation.list_rows().values().all(|rows| rows.len() == 7));
}

#[test]
fn jobs_finish_with_broken_links_and_lost_disks() {
    sweep_seeds(&[0], |seed| {
        assert_jobs_finish(seed, 12, &[[0, 1], [2, 3]], &[5]);
        assert_jobs_finish(seed, 9, &[[0, 1], [2, 3]], &[5]);
        assert_jobs_finish(seed, 8, &[[0, 1]], &[5, 6]);
    });
}

#[test]
fn jobs_finish_while_three_of_ten_firms_reach_only_the_ledger() {
    sweep_seeds(&[0], |seed| {
        let links = (0..3).flat_map(|first| (3..10).map(move |second| [first, second]));
        assert_jobs_finish(seed, 10, &Vec::from_iter(links), &[2]);
    });
}

#[test]
fn jobs_finish_without_any_link_between_auditors() {
    sweep_seeds(&[0], |seed| {
        let links = (0..7).flat_map(|first| (first + 1..7).map(move |second| [first, second]));
        let simulation = start_with_new_policy(Config::new(seed, 7));
        assert_simulated_jobs_finish(simulation, &Vec::from_iter(links), &[2]);
    });
}

#[test]
fn jobs_finish_with_five_random_broken_links_among_twelve_firms() {
    sweep_seeds(&[0], |seed| {
        let mut links =
            Vec::from_iter((0..12).flat_map(|last| (0..last).map(move |it| [it, last])));
        links.sort_by_key(|link| codec::hash("test/links", &(seed, link)).0);
        links.truncate(5);
        links.sort_unstable();
        assert_jobs_finish(seed, 12, &links, &[]);
    });
}
