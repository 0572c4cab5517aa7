//! `curlew diagnose` on a cluster with paused and stopped parties.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, TestCluster, select_columns, wait_until};

/// Whether one run of the command prints all `expected` parties, nodes, stages and problems.
fn has_findings(cluster: &TestCluster, expected: &[Value]) -> bool {
    let rows = cluster.run_command("diagnose --duration 2").expect_rows();
    let findings = select_columns(&rows, &["party", "node", "stage", "problem"]);
    expected.iter().all(|row| findings.iter().any(|it| json!(it) == *row))
}

fn wait_for_findings(cluster: &TestCluster, expected: &[Value]) {
    let condition = format!("diagnose prints {}", json!(expected));
    wait_until(&condition, || has_findings(cluster, expected).then_some(()));
}

/// Throttles f02 anew for each run of the command. An idle auditor times only its heartbeats, whose phase in the
/// throttle's period of 100 ms is constant. At about half of the phases they are never late by the margin.
fn wait_for_finding_under_throttle(cluster: &TestCluster, expected: Value) {
    wait_until(&format!("diagnose prints {expected}"), || {
        let mut command =
            cluster.build_cluster_command("cluster pause f02 --throttle --duration 3600");
        let mut pauses = BackgroundProcess::spawn(&mut command, &cluster.get_path("pause.out"));
        let is_found = has_findings(cluster, std::slice::from_ref(&expected));
        assert_eq!(pauses.stop_process(Signal::TERM), Some(1));
        is_found.then_some(())
    });
}

#[test]
fn diagnose_names_a_throttled_firm_stopped_parties_and_a_stall() {
    let cluster = TestCluster::start(1);
    wait_for_finding_under_throttle(&cluster, json!(["f02", "f02-a1", "audit_delivery", "slow"]));
    wait_for_finding_under_throttle(&cluster, json!(["f02", "f02-ledger", "ordering", "slow"]));

    cluster.run_command("cluster stop f03 m02").expect_success();
    let stopped = [
        json!(["f03", "f03-ledger", "ordering", "unreachable"]),
        json!(["f03", "f03-a1", "audit_acceptance", "unreachable"]),
        json!(["m02", "m02", "queue", "unreachable"]),
    ];
    wait_for_findings(&cluster, &stopped);
    cluster.run_command("cluster stop f04-ledger f05-ledger").expect_success();
    wait_for_findings(&cluster, &[json!([null, null, "ordering", "stalled"]), stopped[0].clone()]);
}
