//! Balance statements are accepted once, can be corrected, and stay out of the listings.

use serde_json::json;

use crate::harness::{TestCluster, select_columns};

#[test]
fn statement_is_idempotent_and_a_correction_is_the_next_revision() {
    let cluster = TestCluster::start(1);
    let submit_balance = |closing_balance: &str| {
        let row = format!("m01,EUR,2027-01-08,(5.00),{closing_balance}");
        cluster.write_balances("balances.csv", &[&*row, "m02,ISK,2027-01-08,0,1"]);
        let rows = cluster.run_command("statement submit balances.csv").expect_rows();
        let rows = select_columns(&rows, &["member", "status", "revision"]);
        assert_eq!(
            json!([rows[0][..2], rows[1]]),
            json!([["m01", "accepted"], ["m02", "accepted", 0]])
        );
        rows[0][2].clone()
    };
    assert_eq!(["1", "1.00", "2", "1"].map(submit_balance), [0, 0, 1, 2]);

    cluster.run_command("cluster stop m01").expect_success();
    let gateway = cluster.open_cluster().select_nodes(&["m01"]).unwrap().remove(0);
    std::fs::remove_dir_all(gateway.data_directory()).unwrap();
    cluster.run_command("cluster start m01").expect_success();
    assert_eq!(["1", "2"].map(submit_balance), [2, 3]);

    cluster.write_payments("payment.csv", &["a,m01,m02,D1,C1,5.00,EUR,2027-01-09"]);
    let position =
        cluster.run_command("submit payment.csv --wait").expect_rows()[0]["position"].clone();
    assert_eq!(select_columns(&cluster.wait_for_listing(1), &["position"]), [[position]]);
    cluster.run_command("certificate 0").expect_error(&["404"]);

    cluster.run_command("submit balances.csv").expect_error(&["curlew statement submit"]);
    cluster.write_balances("unknown.csv", &["m01,EUR,2027-01-09,0,0", "m09,EUR,2027-01-09,0,0"]);
    cluster
        .run_command("statement submit unknown.csv")
        .expect_error(&["unknown.csv: line 3: member"]);
}
