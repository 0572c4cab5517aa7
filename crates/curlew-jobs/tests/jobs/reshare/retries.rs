//! Repairs of many losses finish although some of their jobs fail repeatedly.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Commit, ResharePost};
use curlew_messages::maintenance::{JobId, PostBody};
use curlew_messages::message::Message;
use curlew_rules::MemberId;
use curlew_sim::{Config, JobBehaviour, JobLiar, Simulation};

use super::support::*;
use crate::support::{erase_disks, sweep_seeds};

/// Settles `payment_count` payments in separate blocks, so that their committees are independent.
fn submit_separately(simulation: &mut Simulation, payment_count: usize) {
    for _ in 0..payment_count {
        simulation.submit_payments(MemberId(0), 1, 3);
        simulation.run_for(300);
    }
    simulation.run_for(5000);
}

/// Asserts that no row after the first has 4 to 6 holders after at most `timeout_s`.
#[track_caller]
fn assert_rows_are_repaired(simulation: &mut Simulation, timeout_s: u64) {
    let is_repaired = |_: &u64| {
        simulation.run_for(1000);
        !simulation.list_rows().values().skip(1).any(|holders| (4..7).contains(&holders.len()))
    };
    let duration_s = (1..600).find(is_repaired);
    assert!(duration_s.is_some_and(|it| it <= timeout_s), "duration_s is {duration_s:?}");
}

#[test]
fn tag_checks_exclude_an_auditor_whose_withheld_messages_delay_honest_ones() {
    sweep_seeds(&[0], |seed| {
        let liar = JobLiar { behaviour: JobBehaviour::WithheldFragments, probability: 0.05 };
        let config = Config {
            auditor_counts: [vec![1; 10], vec![2; 2]].concat(),
            job_liars: [(AuditorId(11), liar)].into(),
            max_link_delay_ms: 60,
            ..create_config(seed)
        };
        let simulation = &mut Network::from_config(config, 0).simulation;
        submit_separately(simulation, 40);
        erase_disks(simulation, &[1, 3, 4, 10, 11, 12].map(AuditorId));
        assert_rows_are_repaired(simulation, 120);
    });
}

#[test]
fn retries_of_one_row_by_many_campaigns_starve_no_later_pass() {
    sweep_seeds(&[0], |seed| {
        let config =
            Config { auditor_counts: vec![2; 10], block_interval_ms: 25, ..create_config(seed) };
        let mut network = Network::from_config(config, 1);
        let holders = network.list_holders();
        // Every pass of every campaign checks the tags of this row, which takes about 7 s and fails.
        network.corrupt_shares(holders[6], 0);
        let simulation = &mut network.simulation;
        simulation.set_frame_delay(|_, _, frame| {
            250 * u64::from(matches!(codec::decode(frame), Ok(Message::JobFragment(_))))
        });
        erase_disks(simulation, &holders[..3]);
        simulation.run_for(2000);
        submit_separately(simulation, 20);
        erase_disks(simulation, &Vec::from_iter(holders[2..].iter().map(|id| AuditorId(id.0 ^ 1))));
        assert_rows_are_repaired(simulation, 200);
    });
}

#[test]
fn campaigns_that_time_out_on_one_row_delay_no_later_repair() {
    sweep_seeds(&[0], |seed| {
        let config = Config { auditor_counts: vec![2; 10], ..create_config(seed) };
        let mut network = Network::from_config(config, 1);
        let holders = network.list_holders();
        // Every pass of every campaign waits for this holder, which is one of 4.
        let liar = holders[6];
        network.edit_messages(move |message| message.sender != liar);
        let simulation = &mut network.simulation;
        let others = Vec::from_iter((0..20).map(AuditorId).filter(|id| !holders.contains(id)));
        erase_disks(simulation, &[&holders[..3], &others[..9]].concat());
        simulation.run_for(300_000);
        submit_separately(simulation, 10);
        erase_disks(simulation, &others[12..]);
        assert_rows_are_repaired(simulation, 40);
    });
}

#[test]
fn retries_exclude_two_liars_that_make_their_victims_suspects() {
    // The liars withhold at random, and in some runs no row needs a retry. This counts the runs that
    // have retries, all of which exclude both liars.
    static RETRIED_RUN_COUNT: AtomicUsize = AtomicUsize::new(0);
    sweep_seeds(&Vec::from_iter(0..=11), |seed| {
        let liar = JobLiar { behaviour: JobBehaviour::WithheldFragments, probability: 0.3 };
        let liars = [AuditorId(8), AuditorId(10)];
        let config = Config {
            auditor_counts: [vec![2; 3], vec![1; 9]].concat(),
            job_liars: liars.map(|id| (id, liar)).into(),
            ..create_config(seed)
        };
        let mut network = Network::from_config(config, 0);
        submit_separately(&mut network.simulation, 8);
        let (sender, receiver) = std::sync::mpsc::channel();
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) = &post.body
            {
                stored
                    .blame
                    .accused
                    .iter()
                    .for_each(|&id| _ = sender.send((post.auditor, id, post.job)));
            }
            true
        });
        network.refresh();
        let commits = network.list_commits();
        let excludes_both = |commit: &Commit| liars.iter().all(|it| commit.excluded.contains(it));
        let is_counted = commits.len() > 1 && commits[1..].iter().all(excludes_both);
        RETRIED_RUN_COUNT.fetch_add(is_counted.into(), Ordering::Relaxed);
        let accusations = BTreeSet::from_iter(receiver.try_iter());
        for (index, commit) in commits[1..].iter().enumerate() {
            for liar in liars.iter().filter(|liar| !commit.excluded.contains(liar)) {
                // Two accusers can be the liars themselves, so the first retry may exclude them instead.
                // Later ones may do so only if no honest auditor has a reason to accuse that liar.
                let own = accusations.iter().filter(|it| it.1 == *liar);
                let has_honest_accuser = own.clone().any(|it| !liars.contains(&it.0));
                assert!(index == 0 || !has_honest_accuser, "{commit:?}");
                let accusers = own.filter(|it| it.2 == JobId(1)).map(|it| it.0);
                let has_withheld = network.simulation.has_withheld_fragment(*liar, JobId(1));
                let expected_counts = if has_withheld { 1..=2 } else { 0..=0 };
                assert!(expected_counts.contains(&accusers.clone().count()), "{commit:?}");
                assert!(accusers.clone().all(|id| commit.excluded.contains(&id)), "{commit:?}");
            }
        }
    });
    assert!(RETRIED_RUN_COUNT.load(Ordering::Relaxed) >= 3);
}
