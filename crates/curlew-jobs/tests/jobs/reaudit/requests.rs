//! Verdicts in an honest network, and the requests that the ledger refuses.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Recording;
use curlew_messages::maintenance::{Approval, ApprovalRequest, Intent, Proposal, Setting};
use curlew_rules::{BalanceStatement, MemberId};

use super::*;
use crate::support::assert_motion_changes_nothing;
use crate::support::crash_auditors;

/// Counts the fragments of all computations from now on.
fn count_fragments(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    simulation.set_fragment_filter(move |_, _, fragment| {
        counter.update(|count| count + usize::from(fragment.round < REPORT_ROUND));
        true
    });
    count
}

#[test]
fn verdicts_equal_the_plaintext_evaluation() {
    let mut simulation =
        start_with_new_policy(Config { auditor_counts: vec![2; 8], ..Config::new(1, 8) });
    for rule in Rule::ALL {
        let status = assert_reaudit_is_exact(&mut simulation, rule, PAYMENT_COUNT);
        assert!((1..PAYMENT_COUNT as u64).contains(&status.failure_count), "{rule:?}");
    }
    assert!(simulation.get_status().campaigns.is_empty());
}

#[test]
fn request_without_a_range_covers_only_the_window() {
    let mut simulation = start_with_payments(Config::new(3, 8), PAYMENT_COUNT);
    let setting = Setting::ReauditWindow(Some(20_000));
    decide_motion(&mut simulation, &Motion::ChangeSchedule(vec![setting])).unwrap();
    simulation.run_for(25_000);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let create_motion = |range| Motion::Reaudit(Request { rule_version, range });
    assert_motion_changes_nothing(&mut simulation, &create_motion(ALL_POSITIONS));
    simulation.submit_payments(MemberId(1), 5, 3);
    simulation.run_for(5000);
    let end = PAYMENT_COUNT as u64 + 6;
    for (range, expected) in [(ALL_POSITIONS, end - 5..end), (1..u64::MAX, 1..end)] {
        decide_motion(&mut simulation, &create_motion(range)).unwrap();
        assert_eq!(simulation.get_status().reaudits[0].requested, [expected]);
        assert_motion_changes_nothing(&mut simulation, &create_motion(ALL_POSITIONS));
    }
}

#[test]
fn request_without_a_range_covers_what_a_wider_window_adds() {
    let mut simulation = start_with_payments(Config::new(3, 8), 5);
    for _ in 0..2 {
        simulation.run_for(40_000);
        simulation.submit_payments(MemberId(1), 5, 3);
    }
    simulation.run_for(5000);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let motion = Motion::Reaudit(Request { rule_version, range: ALL_POSITIONS });
    // The command of a single firm supersedes no decision.
    let request_reaudit = |simulation: &mut Simulation| {
        let (network, height) = (simulation.network().clone(), simulation.get_status().height);
        for firm in network.firms().take(network.firm_quorum()) {
            let request = ApprovalRequest::new(firm, height, Proposal::Motion(motion.clone()));
            let intent = Intent::Approve { superseded_height: 0 };
            let body = EntryBody::ApprovalRequest(ApprovalRequest { intent, ..request });
            simulation.add_entry(simulation.fixture().sign_entry(body));
        }
        simulation.run_for(2000);
        simulation.get_status().reaudits[0].requested.clone()
    };
    for (window_ms, start) in [(Some(20_000), 11), (Some(70_000), 6), (None, 1)] {
        let setting = Setting::ReauditWindow(window_ms);
        decide_motion(&mut simulation, &Motion::ChangeSchedule(vec![setting])).unwrap();
        let actual = request_reaudit(&mut simulation);
        assert_eq!(actual, [Range { start, end: 16 }]);
    }
    // Later payments were audited under the same list, so the request is a repetition.
    simulation.submit_payments(MemberId(1), 5, 3);
    simulation.run_for(2000);
    assert_eq!(request_reaudit(&mut simulation), [Range { start: 1, end: 16 }]);
}

#[test]
fn verdicts_are_exact_whichever_keys_were_added_and_removed() {
    let mut simulation = start_with_new_policy(Config::new(2, 8));
    // These payments are first audited under version 2.
    simulation.submit_payments(MemberId(1), PAYMENT_COUNT, 3);
    simulation.run_for(2000);
    let first_keys = simulation.policies()[0].sanctions_keys().to_vec();
    let payments = list_payments(&simulation, 2 * PAYMENT_COUNT);
    let new_keys =
        Vec::from_iter(payments.iter().step_by(19).map(|payment| payment.screening_keys[0]));
    let half = &first_keys[..first_keys.len() / 2];
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, 2 * PAYMENT_COUNT);
    for keys in [half.to_vec(), [half, &new_keys[..1]].concat(), new_keys, Vec::new()] {
        let limit_rows = simulation.policies()[0].limit_rows().to_vec();
        put_policy_in_force(&mut simulation, limit_rows, keys);
        assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, 2 * PAYMENT_COUNT);
    }
    assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, 2 * PAYMENT_COUNT);
}

#[test]
fn verdict_under_the_original_policy_is_restated_without_an_evaluation() {
    let mut simulation = start_with_payments(Config::new(3, 7), PAYMENT_COUNT);
    let fragment_count = count_fragments(&mut simulation);
    for rule in Rule::ALL {
        assert_reaudit_is_exact(&mut simulation, rule, PAYMENT_COUNT);
    }
    assert_eq!(fragment_count.get(), 0);
}

#[test]
fn ill_formed_records_fail_without_an_evaluation_and_statements_are_skipped() {
    let faulty_members = [(MemberId(0), MemberBehaviour::FalseOutcome)].into();
    let mut simulation = start_with_payments(Config { faulty_members, ..Config::new(4, 7) }, 5);
    let payment = simulation.get_payment(0).payment.clone();
    let (currency, settlement_date) = (payment.currency, curlew_rules::SettlementDate(1));
    let statement = BalanceStatement {
        member: MemberId(1),
        currency,
        settlement_date,
        opening_balance: 1,
        closing_balance: 2,
    };
    simulation.fix_totals(settlement_date);
    simulation.submit_statement(&statement).unwrap();
    simulation.run_for(2000);
    assert_eq!(simulation.list_rows().len(), 5 + 4);
    let limit_rows = create_limits(&simulation, |_| u64::MAX);
    put_policy_in_force(&mut simulation, limit_rows, vec![ScreeningKey::from_identifier("other")]);
    let fragment_count = count_fragments(&mut simulation);
    for rule in Rule::ALL {
        assert_eq!(assert_reaudit_is_exact(&mut simulation, rule, 5).failure_count, 5);
    }
    assert_eq!(fragment_count.get(), 0);
}

#[test]
fn decided_or_pending_positions_are_not_requested_again() {
    let mut simulation = start_with_new_policy(Config::new(5, 7));
    let rule_version = get_latest_version(&simulation, Rule::CounterpartyLimit);
    request_reaudit(&mut simulation, rule_version, 10..20).unwrap();
    let repetition = Motion::Reaudit(Request { rule_version, range: 12..20 });
    assert_motion_changes_nothing(&mut simulation, &repetition);
    assert!(
        simulation.list_reaudit_verdicts(rule_version).is_empty(),
        "the positions are still pending"
    );
    wait_until_finished(&mut simulation);
    assert_motion_changes_nothing(&mut simulation, &repetition);
    assert_eq!(simulation.list_reaudit_verdicts(rule_version).len(), 10);
    // An overlapping request evaluates only the other positions.
    assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, PAYMENT_COUNT);
}

#[test]
fn request_needs_the_policy_in_force_and_stored_positions() {
    let mut simulation = start_with_new_policy(Config::new(6, 7));
    let latest = get_latest_version(&simulation, Rule::Sanctions);
    let earlier = RuleVersion {
        policy: PolicyId { version: 1, digest: simulation.policies()[0].digest() },
        ..latest
    };
    assert_eq!(
        request_reaudit(&mut simulation, earlier, ALL_POSITIONS),
        Err("policy version 1 is not in force".into())
    );
    for range in [1000..2000, Range { start: 9, end: 3 }] {
        assert_motion_changes_nothing(
            &mut simulation,
            &Motion::Reaudit(Request { rule_version: latest, range }),
        );
    }
}

#[test]
fn request_needs_a_quorum_of_firms() {
    let mut simulation = start_with_new_policy(Config::new(7, 7));
    let request = Request {
        rule_version: get_latest_version(&simulation, Rule::Sanctions),
        range: ALL_POSITIONS,
    };
    let (network, height) = (simulation.fixture().network.clone(), simulation.get_status().height);
    for (approval_count, firm) in (1..=network.firm_quorum()).zip(network.firms()) {
        let approval = Approval { firm, height, motion: Motion::Reaudit(request.clone()) };
        simulation.add_entry(
            simulation.fixture().sign_entry(EntryBody::ApprovalRequest(approval.into())),
        );
        simulation.run_for(200);
        assert_eq!(
            simulation.get_status().reaudits.is_empty(),
            approval_count < network.firm_quorum()
        );
    }
}

#[test]
fn rate_limit_stops_a_binary_search_of_an_amount() {
    let mut simulation = start_with_payments(Config::new(8, 7), 1);
    let results = Vec::from_iter((1..=9).map(|exponent| {
        let limit_rows = create_limits(&simulation, |_| 1 << (48 - exponent));
        put_policy_in_force(&mut simulation, limit_rows, Vec::new());
        let rule_version = get_latest_version(&simulation, Rule::CounterpartyLimit);
        request_reaudit(&mut simulation, rule_version, ALL_POSITIONS)
    }));
    assert!(results[..8].iter().all(Result::is_ok));
    assert_eq!(results[8], Err("counterparty_limit was re-audited under 8 policy versions within 720 hours, which is the limit".into()));
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, 1);
}

#[test]
fn long_list_splits_the_range_into_jobs_within_the_budget() {
    const LARGE_PAYMENT_COUNT: usize = 150;
    let mut simulation = start_with_payments(Config::new(9, 7), LARGE_PAYMENT_COUNT);
    let listed = simulation.get_payment(LARGE_PAYMENT_COUNT - 1).payment.screening_keys[0];
    let keys = (0..42_000).map(|index| ScreeningKey::from_identifier(&format!("key{index}")));
    let limit_rows = simulation.policies()[0].limit_rows().to_vec();
    put_policy_in_force(&mut simulation, limit_rows, keys.chain([listed]).collect());
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, LARGE_PAYMENT_COUNT);
    let events = simulation.list_maintenance_events();
    assert!(events.filter_map(Recording::from_maintenance_event).count() > 1);
}

#[test]
fn gateway_pages_verdicts_in_ledger_order_up_to_the_first_pending_position() {
    const LARGE_PAYMENT_COUNT: usize = 1100;
    let mut simulation = start_with_payments(Config::new(18, 7), LARGE_PAYMENT_COUNT);
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    let expected = evaluate_plaintext(&simulation, LARGE_PAYMENT_COUNT, rule_version);
    let read_page = |simulation: &Simulation, from, min_count| {
        let index = simulation.get_index(MemberId(1));
        index.list_reaudit_verdicts(Rule::Sanctions, 1, from, min_count).unwrap()
    };
    assert_eq!(read_page(&simulation, 0, 1), None);
    request_reaudit(&mut simulation, rule_version, 500..1050).unwrap();
    wait_until_finished(&mut simulation);
    let fault = crash_auditors(&mut simulation, &[AuditorId(0)]);
    request_reaudit(&mut simulation, rule_version, 400..1060).unwrap();
    simulation.run_for(1000);
    assert_eq!(read_page(&simulation, 0, 1), Some((Vec::new(), 400)));
    assert_eq!(read_page(&simulation, 450, 1), Some((Vec::new(), 450)));
    assert_eq!(read_page(&simulation, 600, 10_000), Some((expected[599..1049].to_vec(), 1050)));

    simulation.end_fault(fault);
    wait_until_finished(&mut simulation);
    simulation.run_for(1000);
    assert_eq!(read_page(&simulation, 0, 1), Some((expected[399..1023].to_vec(), 1024)));
    assert_eq!(read_page(&simulation, 1024, 1), Some((expected[1023..1059].to_vec(), 1060)));
    assert_eq!(read_page(&simulation, 1060, 1), Some((Vec::new(), 1060)));
}
