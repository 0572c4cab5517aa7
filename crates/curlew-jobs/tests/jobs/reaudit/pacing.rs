//! While payments arrive, a re-audit runs small jobs at the schedule's move rate.

use curlew_messages::maintenance::Setting;
use curlew_messages::maintenance::reaudit::ReauditEvent;
use curlew_rules::MemberId;

use super::*;

const ROW_COUNT: usize = 1500;
/// The smallest budget, which is the multiplications of 2 s at a move rate of 200 and 20 payments a second.
const PACED_BUDGET: u64 = 20_480;

fn list_budgets(simulation: &Simulation) -> Vec<u64> {
    let get_budget = |event: &MaintenanceEvent| match event {
        MaintenanceEvent::Reaudit(_, ReauditEvent::StartedWith(start, _)) => {
            Some(start.multiplication_budget)
        }
        _ => None,
    };
    simulation.list_maintenance_events().filter_map(get_budget).collect()
}

/// Submits 20 payments a second.
fn submit_payments(simulation: &mut Simulation, second_count: usize) {
    for _ in 0..20 * second_count {
        simulation.submit_payments(MemberId(0), 1, 0);
        simulation.run_for(50);
    }
}

#[test]
fn reaudit_has_small_jobs_at_the_move_rate_until_the_payments_stop() {
    let mut simulation = start_with_payments(Config::new(0, 7), ROW_COUNT);
    let limit_rows = simulation.policies()[0].limit_rows().to_vec();
    let keys = (0..10_000).map(|index| ScreeningKey::from_identifier(&format!("ADDED{index}")));
    put_policy_in_force(&mut simulation, limit_rows, keys.collect());
    let motion = Motion::ChangeSchedule(vec![Setting::MoveRate(Some(200))]);
    decide_motion(&mut simulation, &motion).unwrap();
    // The measured load takes this long to forget the first payments.
    submit_payments(&mut simulation, 8);

    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, 0..ROW_COUNT as u64 + 1).unwrap();
    submit_payments(&mut simulation, 7);
    // The first job starts before the ledger knows that it is full, and the others are 2 s apart.
    assert_eq!(list_budgets(&simulation), [PACED_BUDGET; 5]);

    wait_until_finished(&mut simulation);
    assert!(list_budgets(&simulation).last() >= Some(&(4 * PACED_BUDGET)));
    let expected = evaluate_plaintext(&simulation, ROW_COUNT, rule_version);
    assert_eq!(simulation.list_reaudit_verdicts(rule_version), expected);
}
