//! Every refusal has a reason.

use crate::harness::{TestCluster, select_columns, wait_until};

#[test]
fn refusal_has_its_reason_in_json_in_a_table_and_on_stderr() {
    let cluster = TestCluster::start(1);
    cluster.generate_payments("p.csv", 1, "");
    cluster.run_command("cluster stop f01-a1 f02-a1").expect_success();
    // The three submissions share the payment's attempts.
    let submit = |format| cluster.run_command(&format!("submit p.csv --output {format}"));
    let [json, table, csv] = std::thread::scope(|scope| {
        let threads = ["json", "table", "csv"].map(|format| scope.spawn(move || submit(format)));
        threads.map(|thread| thread.join().unwrap())
    });
    let actual = select_columns(&json.expect_rows(), &["status", "reason"]);
    assert_eq!(actual, [["refused", "too_few_auditors"]]);
    assert!(table.expect_success().ends_with("too_few_auditors\n"));
    assert!(csv.stderr.contains("too few auditors were reached: 1"), "{csv:?}");
    assert!(csv.expect_success().ends_with(",refused,,,,,,\n"));

    cluster.run_command("cluster start f01-a1 f02-a1").expect_success();
    wait_until("a further run makes an attempt that is accepted", || {
        (submit("json").expect_rows()[0]["status"] == "accepted").then_some(())
    });
}
