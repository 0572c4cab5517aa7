//! The re-audit verdicts that a gateway has for the receipts of advices.

use curlew_messages::NodeId;
use curlew_rules::MemberId;
use curlew_sim::{DiskState, Fault};

use super::*;

/// The simulator runs no background download.
#[test]
fn payment_after_the_imported_segment_waits_for_no_download_of_earlier_verdicts() {
    let config = Config { block_retention_ms: Some(8000), ..Config::new(1, 7) };
    let (simulation, member) = (&mut start_with_payments(config, 5), MemberId(1));
    let rule_version = get_latest_version(simulation, Rule::Sanctions);
    request_reaudit(simulation, rule_version, ALL_POSITIONS).unwrap();
    wait_until_finished(simulation);
    let status = simulation.get_status();
    assert!(run_until(simulation, TIMEOUT_MS, |it| it.get_floor().height > status.height));
    let get_first_position =
        |it: &Simulation| it.get_index(member).get_first_reaudit_position().unwrap();
    assert_eq!(get_first_position(simulation), 0);

    let crash = Fault::Crash(vec![NodeId::Gateway(member)], DiskState::Empty);
    let crash = simulation.begin_fault(crash);
    simulation.end_fault(crash);
    assert!(run_until(simulation, TIMEOUT_MS, |it| it.is_gateway_ready(member)));
    assert_eq!(get_first_position(simulation), status.positions.end);
}
