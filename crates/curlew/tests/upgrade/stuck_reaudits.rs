//! A network whose re-audits lack a lost policy never becomes idle under release 0.1.0.

use serde_json::json;

use crate::fixture::extract_cluster_from;
use crate::harness::{select_columns, wait_until};

#[test]
fn reaudits_that_lack_a_lost_policy_finish_after_the_upgrade() {
    let (cluster, _) = extract_cluster_from("fixture/stuck-reaudits/clusters.tar.xz", "stuck");
    cluster.run_command("cluster up").expect_success();
    let reaudits = wait_until("no re-audit has pending positions", || {
        let status = cluster.run_command("status").expect_json();
        let reaudits = status["reaudits"].as_array()?.clone();
        reaudits.iter().all(|reaudit| reaudit["pending_count"] == 0).then_some(reaudits)
    });
    let payment_count = cluster.run_command("verdicts").expect_rows().len();
    let expected = [("sanctions", 2), ("sanctions", 3), ("counterparty_limit", 3)]
        .map(|(rule, version)| [json!(rule), json!(version), json!(payment_count)]);
    assert_eq!(select_columns(&reaudits, &["rule", "policy_version", "verdict_count"]), expected);
}
