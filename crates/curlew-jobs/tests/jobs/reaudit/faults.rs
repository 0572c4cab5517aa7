//! Re-audits with lost, silent and lying auditors.

use std::collections::BTreeSet;

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{Claim, ReauditPost, Vote};
use curlew_messages::maintenance::reshare::{Purpose, ReshareEvent, ResharePost};
use curlew_messages::maintenance::{PostBody, TOTALS_START};
use curlew_messages::message::JobFragment;
use curlew_rules::MemberId;
use curlew_sim::{DiskState, Fault};

use super::*;
use crate::support::{crash_auditors, sweep_seeds};

const LIAR: AuditorId = AuditorId(2);

/// The sixth rounds of the limit circuit and of the circuit for added keys. No resharing has them.
const ATTACKED_ROUNDS: [u32; 2] = [64 + 5, 128 + 5];

fn count_moved(simulation: &Simulation) -> u64 {
    simulation.get_status().campaigns.iter().map(|campaign| campaign.moved_count).sum()
}

fn count_held(simulation: &Simulation, auditor: AuditorId) -> u64 {
    let rows = simulation.list_rows().into_values().flatten();
    rows.filter(|(holder, row)| *holder == auditor && row.info.position < TOTALS_START).count()
        as u64
}

#[test]
fn reaudit_needs_no_gateway_and_survives_two_lost_holders() {
    let mut simulation = start_with_new_policy(Config::new(10, 10));
    let gateways = (0..3).map(|member| NodeId::Gateway(MemberId(member))).collect();
    simulation.begin_fault(Fault::Isolation(gateways));
    crash_auditors(&mut simulation, &[AuditorId(0), AuditorId(5)]);
    for rule in Rule::ALL {
        assert_reaudit_is_exact(&mut simulation, rule, PAYMENT_COUNT);
    }
}

#[test]
fn liar_that_aborts_every_evaluation_loses_its_seats() {
    // Each run is checked. Whether the liar is the only suspect depends on the committees.
    assert!((11..20).any(|seed| check_moves_of_aborted_rows(seed, PAYMENT_COUNT)));
    sweep_seeds(&[9, 10], |seed| _ = check_moves_of_aborted_rows(seed, PAYMENT_COUNT));
    sweep_seeds(&[11], |seed| assert!(check_moves_of_aborted_rows(seed, 4 * PAYMENT_COUNT)));
}

/// Returns whether the liar alone held all aborted rows. Nothing tells it from another such holder.
fn check_moves_of_aborted_rows(seed: u64, payment_count: usize) -> bool {
    let mut is_liar_identifiable = true;
    let attacks: [fn(&mut JobFragment) -> bool; 2] = [
        |_| false,
        |fragment| {
            fragment.bytes = vec![0; fragment.bytes.len()].into();
            true
        },
    ];
    for (attack, rule) in attacks.into_iter().zip(Rule::ALL) {
        let mut simulation =
            change_policy(start_with_payments(Config::new(seed, 8), payment_count));
        let (held_count, first_rows) = (count_held(&simulation, LIAR), simulation.list_rows());
        simulation.set_fragment_filter(move |sender, _, fragment| {
            sender != LIAR || !ATTACKED_ROUNDS.contains(&fragment.round) || attack(fragment)
        });
        assert_reaudit_is_exact(&mut simulation, rule, payment_count);
        let mut moved_rows = simulation.list_rows();
        moved_rows.retain(|_, holders| holders[0].1.info.is_reshared());
        let holds_all = |auditor: &AuditorId| {
            moved_rows.keys().all(|position| first_rows[position].iter().any(|it| it.0 == *auditor))
        };
        let candidates = Vec::from_iter(simulation.network().auditors().filter(holds_all));
        // Each aborted row leaves the liar within one move for each candidate, and no other row moves.
        assert!(candidates.contains(&LIAR) && !moved_rows.is_empty());
        assert_eq!(count_held(&simulation, LIAR) + moved_rows.len() as u64, held_count);
        assert!(count_moved(&simulation) <= (candidates.len() * moved_rows.len()) as u64);
        is_liar_identifiable &= candidates == [LIAR];
    }
    is_liar_identifiable
}

#[test]
fn liar_that_is_silent_to_one_peer_spoils_no_lane_without_it() {
    assert_only_rows_of_the_liar_move(12, Some((LIAR, AuditorId(9))));
    sweep_seeds(&[4, 5, 12], |seed| assert_only_rows_of_the_liar_move(seed, None));
}

/// `pair` is the liar and its peer. The default is two holders of a row that is evaluated.
fn assert_only_rows_of_the_liar_move(seed: u64, pair: Option<(AuditorId, AuditorId)>) {
    let mut simulation =
        start_with_new_policy(Config { auditor_counts: vec![2; 8], ..Config::new(seed, 8) });
    let mut rows = simulation.list_rows().into_values().flatten();
    let (liar, row) = rows.find(|(_, row)| row.info.outcome.to_bits()[2]).unwrap();
    let peer = row.info.committee.auditors().into_iter().find(|&id| id != liar).unwrap();
    let (liar, peer) = pair.unwrap_or((liar, peer));
    let shared_rows = simulation.list_rows().into_values().flatten().filter(|(holder, row)| {
        *holder == liar
            && row.info.committee.find_seat(peer).is_some()
            && row.info.outcome.to_bits()[2]
    });
    let (held_count, min_count) =
        (count_held(&simulation, liar), shared_rows.count().min(1) as u64);
    simulation.set_fragment_filter(move |sender, recipient, fragment| {
        (sender, recipient, fragment.round) != (liar, peer, ATTACKED_ROUNDS[1])
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    let moved_count = count_moved(&simulation);
    assert!(
        (min_count..=held_count).contains(&moved_count),
        "{moved_count} moves of {held_count} rows"
    );
}

#[test]
fn three_firms_cannot_record_or_invent_a_verdict() {
    sweep_seeds(&[2, 13], assert_reaudit_is_exact_despite_false_votes);
}

fn assert_reaudit_is_exact_despite_false_votes(seed: u64) {
    let mut simulation = start_with_new_policy(Config {
        auditor_counts: vec![3, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1],
        ..Config::new(seed, 11)
    });
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let network = simulation.fixture().network.clone();
    let keystores = Vec::from_iter(
        (0..7).map(|index| simulation.fixture().get_keystore(NodeId::Auditor(AuditorId(index)))),
    );
    let mut lies = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
    lies.push(Verdict { position: 1000, ..lies[0] });
    lies.iter_mut().for_each(|verdict| verdict.passes ^= true);
    simulation.set_post_filter(move |post| {
        match (keystores.get(usize::from(post.auditor.0)), &mut post.body) {
            (Some(keystore), PostBody::Reaudit(ReauditPost::Vote { vote, unresponsive })) => {
                *vote = Vote::sign(&network, &**keystore, rule_version, &lies);
                *unresponsive = Vec::from_iter((7..20).map(AuditorId));
            }
            (Some(_), PostBody::Reaudit(ReauditPost::Claim(Claim { budget_end, .. }))) => {
                *budget_end = 0
            }
            _ => {}
        }
        remove_endorsement(post)
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
}

#[test]
fn vote_with_an_invalid_signature_does_not_count() {
    let mut simulation = start_with_new_policy(Config::new(14, 8));
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let verdicts = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
    let other_keystore = simulation.fixture().get_keystore(NodeId::Auditor(AuditorId(0)));
    let forged =
        Vote::sign(&simulation.fixture().network, &*other_keystore, rule_version, &verdicts);
    simulation.set_post_filter(move |post| {
        if let (LIAR, PostBody::Reaudit(ReauditPost::Vote { vote, .. })) =
            (post.auditor, &mut post.body)
        {
            *vote = forged.clone();
        }
        remove_endorsement(post)
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    for position in [1, PAYMENT_COUNT as u64] {
        assert!(simulation.create_reaudit_certificate(position).is_some());
    }
}

#[test]
fn reaudit_resumes_after_all_auditors_crash_at_any_step() {
    for delay_ms in [0, 60, 120, 180, 240] {
        let mut simulation = start_with_new_policy(Config::new(15, 7));
        let rule_version = get_latest_version(&simulation, Rule::Sanctions);
        request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
        simulation.run_for(delay_ms);
        let fault = crash_auditors(&mut simulation, &Vec::from_iter((0..7).map(AuditorId)));
        simulation.run_for(2000);
        simulation.end_fault(fault);
        wait_until_finished(&mut simulation);
        let expected = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
        assert_eq!(
            simulation.list_reaudit_verdicts(rule_version),
            expected,
            "crash after {delay_ms} ms"
        );
    }
}

#[test]
fn reaudit_waits_while_only_six_firms_run() {
    let mut simulation = start_with_new_policy(Config::new(16, 7));
    let fault = crash_auditors(&mut simulation, &[LIAR]);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    simulation.run_for(10_000);
    assert_eq!(simulation.get_status().reaudits[0].retry_count, PAYMENT_COUNT as u64);
    simulation.end_fault(fault);
    wait_until_finished(&mut simulation);
    assert_eq!(
        simulation.list_reaudit_verdicts(rule_version),
        evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version)
    );
}

#[test]
fn job_in_which_everyone_is_late_is_repeated_without_a_resharing() {
    let mut simulation = start_with_new_policy(Config::new(17, 8));
    // The first job is summarized, and the second itemized.
    let mut jobs = BTreeSet::new();
    simulation.set_fragment_filter(move |_, _, fragment| {
        jobs.insert(fragment.job);
        jobs.range(..fragment.job).count() >= 2
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    assert_eq!(simulation.get_status().campaigns, []);
}

#[test]
fn false_claims_cannot_reopen_a_decided_position() {
    let mut simulation = start_with_new_policy(Config::new(19, 11));
    crash_auditors(&mut simulation, &[AuditorId(10)]);
    // With the absent firm, 3 claims could be those of a transaction with 4 holders.
    simulation.set_post_filter(|post| {
        if let (AuditorId(0..3), PostBody::Reaudit(ReauditPost::Claim(claim))) =
            (post.auditor, &mut post.body)
        {
            claim.positions = (1..=PAYMENT_COUNT as u64).collect();
        }
        remove_endorsement(post)
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
}

#[test]
fn reaudits_and_checkpoints_that_never_end_starve_no_refresh() {
    let mut simulation = start_with_new_policy(Config::new(0, 7));
    // With 7 firms the liar is on every committee. Resharing has only 4 rounds.
    simulation.set_fragment_filter(|sender, _, it| sender != AuditorId(0) || it.round < 4);
    for limit in [1, 2] {
        let (limit_rows, payments) =
            (create_limits(&simulation, |_| limit), list_payments(&simulation, 2));
        put_policy_in_force(
            &mut simulation,
            limit_rows,
            vec![payments[limit as usize - 1].screening_keys[0]],
        );
        for rule in Rule::ALL {
            let rule_version = get_latest_version(&simulation, rule);
            request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
        }
    }
    simulation.approve_motion(&Motion::Refresh);
    let is_refreshed = |simulation: &Simulation| {
        let mut campaigns = simulation.get_status().campaigns.into_iter();
        campaigns.any(|it| it.purpose == Purpose::Refresh && it.end_time_ms.is_some())
    };
    assert!(run_until(&mut simulation, 90_000, is_refreshed));
    assert!(simulation.get_status().reaudits.iter().any(|status| !status.pending.is_empty()));
}

#[test]
fn row_that_a_liar_denies_after_losses_is_reported_as_stranded() {
    let mut simulation = start_with_payments(Config::new(1, 12), 1);
    let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|row| row.0));
    let nodes = holders[..3].iter().copied().map(NodeId::Auditor).collect();
    // Two holders claim nothing, so the row stays with 2 claims and 3 recorded losses.
    simulation.set_post_filter(move |post| {
        match &mut post.body {
            _ if !holders[3..5].contains(&post.auditor) => {}
            PostBody::Reaudit(ReauditPost::Claim(claim)) => claim.positions = Default::default(),
            PostBody::Reshare(ResharePost::Claim(claim)) => *claim = Default::default(),
            _ => {}
        }
        remove_endorsement(post)
    });
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(5000);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    let status = wait_until_finished(&mut simulation);
    assert_eq!((status.verdict_count, status.stranded_count), (0, 1));
}

#[test]
fn payment_without_any_holder_is_counted_as_stranded() {
    let mut simulation = start_with_payments(Config::new(1, 12), 1);
    let holders = simulation.list_rows()[&1].iter().map(|row| NodeId::Auditor(row.0)).collect();
    let crash = simulation.begin_fault(Fault::Crash(holders, DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(5000);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    let status = wait_until_finished(&mut simulation);
    assert_eq!(status.stranded_count, 1, "stranded_count omits the payment");
}

#[test]
fn liar_loses_its_seat_although_only_one_firm_can_be_spared() {
    for seed in 0..3 {
        let mut simulation = start_with_payments(Config::new(seed, 8), 1);
        let (holders, payment) = (&simulation.list_rows()[&1], list_payments(&simulation, 1));
        let (liar, keys) = (holders[3].0, vec![payment[0].screening_keys[0]]);
        let limit_rows = create_limits(&simulation, |_| payment[0].amount);
        put_policy_in_force(&mut simulation, limit_rows, keys);
        // It follows the resharing, whose rounds end before this one, so it is never a suspect.
        simulation.set_fragment_filter(move |sender, _, fragment| {
            if sender == liar && fragment.round == ATTACKED_ROUNDS[0] {
                fragment.bytes = fragment.bytes.iter().map(|byte| byte ^ 1).collect();
            }
            true
        });
        assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, 1);
        assert!((1..=8).contains(&count_moved(&simulation)), "seed {seed}");
    }
}

#[test]
fn rows_that_a_reaudit_finds_incomplete_after_a_report_are_not_drawn_again() {
    let mut simulation = start_with_new_policy(Config::new(0, 12));
    let crash = simulation.begin_fault(Fault::Crash(vec![NodeId::Auditor(LIAR)], DiskState::Empty));
    simulation.end_fault(crash);
    // No row moves until the re-audit has requested it.
    simulation.set_fragment_filter(|_, _, fragment| fragment.round != 1);
    simulation.run_for(2000);
    let rule_version = get_latest_version(&simulation, Rule::CounterpartyLimit);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    let list_requests = |simulation: &Simulation| {
        simulation.get_status().campaigns.into_iter().filter(|it| it.purpose == Purpose::Request)
    };
    assert!(run_until(&mut simulation, TIMEOUT_MS, |it| list_requests(it).count() > 0));
    simulation.set_fragment_filter(|_, _, _| true);
    wait_until_finished(&mut simulation);
    assert!(list_requests(&simulation).any(|request| request.moved_count > 0));
    for event in simulation.list_maintenance_events() {
        if let MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) = event {
            assert_eq!(commit.seed, simulation.network().id());
        }
    }
}
