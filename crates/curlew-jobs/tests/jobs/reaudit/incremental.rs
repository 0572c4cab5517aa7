//! A re-audit evaluates only what has changed since each row's latest verdict.

use std::cell::RefCell;
use std::rc::Rc;

use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};

use super::*;
use crate::support::crash_auditors;

const ROUNDS_PER_CIRCUIT: u32 = 64;
/// The number of each sanctions circuit.
const SINCE_FIRST_VERDICT: u32 = 2;
const ALL_KEYS: u32 = 3;
const SINCE_PREVIOUS_REAUDIT: u32 = 4;

fn edit_list(simulation: &mut Simulation, edit_keys: impl FnOnce(&mut Vec<ScreeningKey>)) {
    let policy = simulation.policies().last().unwrap();
    let (limit_rows, mut keys) = (policy.limit_rows().to_vec(), policy.sanctions_keys().to_vec());
    edit_keys(&mut keys);
    put_policy_in_force(simulation, limit_rows, keys);
}

fn get_last_key(simulation: &Simulation, index: usize) -> ScreeningKey {
    *simulation.get_payment(index).payment.screening_keys.last().unwrap()
}

/// Adds a key of a payment that has passed so far.
fn add_matching_key(simulation: &mut Simulation) {
    let rule_version = get_latest_version(simulation, Rule::Sanctions);
    let verdicts = evaluate_plaintext(simulation, PAYMENT_COUNT, rule_version);
    let key = get_last_key(simulation, verdicts.iter().position(|it| it.passes).unwrap());
    edit_list(simulation, |keys| keys.push(key));
}

/// Re-audits all payments, and returns the number of failures and the bytes that each circuit sent.
fn measure_screening(simulation: &mut Simulation) -> (u64, Vec<(u32, usize)>) {
    let byte_counts = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded = byte_counts.clone();
    simulation.set_fragment_filter(move |_, _, fragment| {
        let circuit = fragment.round / ROUNDS_PER_CIRCUIT;
        if (SINCE_FIRST_VERDICT..=SINCE_PREVIOUS_REAUDIT).contains(&circuit) {
            *recorded.borrow_mut().entry(circuit).or_default() += fragment.bytes.len();
        }
        true
    });
    let status = assert_reaudit_is_exact(simulation, Rule::Sanctions, PAYMENT_COUNT);
    (status.failure_count, byte_counts.take().into_iter().collect())
}

#[test]
fn second_reaudit_screens_only_the_keys_added_since_the_first() {
    for is_itemized in [false, true] {
        let mut simulation = start_with_new_policy(Config::new(30, 9));
        simulation.set_post_filter(move |post| !is_itemized || remove_endorsement(post));
        let create_key = |number: u64| ScreeningKey { bucket: 7, fingerprint: 1000 + number };
        edit_list(&mut simulation, |keys| keys.extend((0..200).map(create_key)));
        let (first_failure_count, circuits) = measure_screening(&mut simulation);
        let [(SINCE_FIRST_VERDICT, first_byte_count)] = circuits[..] else {
            panic!("{circuits:?}")
        };

        add_matching_key(&mut simulation);
        let (failure_count, circuits) = measure_screening(&mut simulation);
        let [(SINCE_PREVIOUS_REAUDIT, byte_count)] = circuits[..] else { panic!("{circuits:?}") };
        assert!(failure_count > first_failure_count);
        assert!(2 * byte_count < first_byte_count, "{byte_count} of {first_byte_count} bytes");
    }
}

#[test]
fn failures_carry_forward_until_a_key_is_removed() {
    let mut simulation = start_with_new_policy(Config::new(31, 9));
    let (failure_count, _) = measure_screening(&mut simulation);
    let keys = simulation.policies().last().unwrap().sanctions_keys().to_vec();
    let limit_rows = create_limits(&simulation, |_| 1);
    put_policy_in_force(&mut simulation, limit_rows, keys);
    assert_eq!(measure_screening(&mut simulation), (failure_count, vec![]));

    let removed = get_last_key(&simulation, 0);
    edit_list(&mut simulation, |keys| keys.retain(|&key| key != removed));
    let (remaining_count, circuits) = measure_screening(&mut simulation);
    assert!(matches!(circuits[..], [(ALL_KEYS, _)]), "{circuits:?}");
    assert!(remaining_count < failure_count);
}

#[test]
fn each_row_starts_from_its_own_latest_verdict() {
    let mut simulation = start_with_new_policy(Config::new(32, 9));
    for range in [5..25, 15..35] {
        let rule_version = get_latest_version(&simulation, Rule::Sanctions);
        request_reaudit(&mut simulation, rule_version, range).unwrap();
        wait_until_finished(&mut simulation);
        add_matching_key(&mut simulation);
    }
    let (_, circuits) = measure_screening(&mut simulation);
    assert!(matches!(circuits[..], [(SINCE_FIRST_VERDICT, _), (SINCE_PREVIOUS_REAUDIT, _)]));
}

#[test]
fn rows_that_move_keep_their_latest_verdicts() {
    let mut simulation = start_with_new_policy(Config::new(33, 10));
    measure_screening(&mut simulation);
    for lost in [0, 5] {
        crash_auditors(&mut simulation, &[AuditorId(lost)]);
        add_matching_key(&mut simulation);
        let (_, circuits) = measure_screening(&mut simulation);
        assert!(matches!(circuits[..], [(SINCE_PREVIOUS_REAUDIT, _)]), "{circuits:?}");
    }
}

#[test]
fn reaudit_starts_from_the_first_verdicts_if_no_node_serves_the_previous_ones() {
    let mut simulation = start_with_new_policy(Config::new(34, 8));
    measure_screening(&mut simulation);
    add_matching_key(&mut simulation);
    simulation.set_frame_filter(|sender, _, frame| {
        let is_request = matches!(codec::decode(frame), Ok(Message::GetMaintenanceBlocks { .. }));
        !(matches!(sender, NodeId::Auditor(_)) && is_request)
    });
    let (_, circuits) = measure_screening(&mut simulation);
    assert!(matches!(circuits[..], [(SINCE_FIRST_VERDICT, _)]), "{circuits:?}");
}
