//! What `curlew diagnose`, `curlew holders` and `/ready` say of a cluster with paused and stopped parties.

use curlew::cluster::Role;
use curlew::cluster::monitoring::{fetch_metrics, sum_metric};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::disks::list_nodes;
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

#[test]
fn diagnose_names_a_throttled_firm_stopped_parties_and_a_stall() {
    let cluster = TestCluster::start(1);
    let mut command = cluster.build_cluster_command("cluster pause f02 --throttle --duration 3600");
    let mut pauses = BackgroundProcess::spawn(&mut command, &cluster.get_path("pause.out"));
    wait_for_findings(&cluster, &[json!(["f02", "f02-a1", "audit_delivery", "slow"])]);
    wait_for_findings(&cluster, &[json!(["f02", "f02-ledger", "ordering", "slow"])]);
    assert_eq!(pauses.stop_process(Signal::TERM), Some(1));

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

#[test]
fn holders_omits_a_stopped_auditor_and_no_ledger_node_is_ready_without_a_quorum() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    let wait_for_holders = |expected_count| {
        for config in ["clients/m01", "operators/f01"] {
            wait_until(&format!("{config} lists {expected_count} live holders"), || {
                let command =
                    format!("holders --position 1 --config cluster/{config}.toml --output json");
                let holders = cluster.run_offline(&command).expect_json();
                (holders["live_holders"].as_array().unwrap().len() == expected_count).then_some(())
            });
        }
    };
    wait_for_holders(7);
    cluster.run_command("cluster stop f03-a1").expect_success();
    wait_for_holders(6);

    cluster.run_command("cluster stop f03-ledger f04-ledger f05-ledger").expect_success();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let address = list_nodes(&cluster, Role::Ledger)[0].read_monitoring_address().unwrap();
    wait_until("f01-ledger is not ready", || {
        let metrics = runtime.block_on(fetch_metrics(address)).ok()?;
        (sum_metric(&metrics, "curlew_ready") == Some(0.0)).then_some(())
    });
}
