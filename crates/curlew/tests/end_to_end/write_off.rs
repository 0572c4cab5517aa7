//! The firms write off a payment that has lost its holders.

use serde_json::json;

use crate::harness::{Execution, TestCluster, select_columns, wait_until};

#[test]
fn day_closes_after_the_write_off_that_the_status_names() {
    let cluster = TestCluster::start(1);
    cluster.run_command("schedule set --checkpoint-interval 1h").expect_success();
    cluster.write_payments("p.csv", &["p1,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.run_command("write-off 1").expect_error(&["position 1 is not lost"]);

    let names = ["f01-a1", "f02-a1", "f03-a1", "f04-a1"];
    cluster.run_command(&format!("cluster stop {}", names.join(" "))).expect_success();
    for node in cluster.open_cluster().nodes().iter().filter(|it| names.contains(&&*it.name)) {
        std::fs::remove_dir_all(node.data_directory()).unwrap();
    }
    cluster.run_command(&format!("cluster start {} --disk-lost", names.join(" "))).expect_success();
    let mut close_command = cluster.build_cluster_command("day close 2027-01-08");
    let close = std::thread::spawn(move || Execution::from_command(&mut close_command));
    let remedy = wait_until("the status names a write-off", || {
        let status = cluster.run_command("status").expect_json();
        Some(
            status["checkpoints"]["blocked_by"]["remedy"]
                .as_str()?
                .strip_prefix("curlew ")?
                .to_owned(),
        )
    });
    let rows = cluster.run_command(&remedy).expect_rows();
    assert_eq!(select_columns(&rows, &["position", "member"]), [[json!(1), json!("m01")]]);
    close.join().unwrap().expect_success();
    let report = cluster.run_command("day report 2027-01-08").expect_rows();
    assert_eq!(select_columns(&report, &["daily_conservation_marks"]), [["written_off"]; 3]);
    assert_eq!(select_columns(&report, &["daily_exposure"]), [["fail"], ["pass"], ["pass"]]);

    let export = cluster.run_command("day certificate 2027-01-08 --member m02 --currency EUR");
    cluster.write_file("certificates.json", format!("[{}]", export.expect_success()));
    let rows = cluster
        .run_offline("verify certificates.json --genesis cluster/genesis.json --output json");
    assert_eq!(
        select_columns(&rows.expect_rows(), &["settlement_date", "currency", "written_off"]),
        [["2027-01-08", "EUR", "daily_conservation"]]
    );
}
