//! Many advices at once, with and without certificates, and retries of their verification.

use serde_json::{Value, json};

use crate::advice::get_complete_receipts;
use crate::harness::{TestCluster, select_columns};

#[test]
fn each_advice_of_an_array_is_accepted_once_and_a_retry_gets_the_same_receipts() {
    let cluster = TestCluster::create();
    let up_arguments = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up_arguments} --gateways-per-member 3")).expect_success();
    // More than one request holds.
    let rows = Vec::from_iter((0..1100).map(|id| {
        let amount = if id % 10 == 0 { "9000000.00" } else { "5.00" };
        format!("{id},m0{},m03,D1,C1,{amount},EUR,2025-01-08", 1 + id % 2)
    }));
    cluster.write_payments("p.csv", &rows);
    let submitted = cluster.run_command("submit p.csv --wait").expect_rows();
    let mut advices = cluster.run_command("advice create p.csv --all --compact").expect_rows();
    assert!(advices.iter().all(|advice| advice["version"] == 3 && advice["certificate"].is_null()));
    cluster.write_payments(
        "few.csv",
        &[&rows[0], &format!("unknown{}", rows[1]), &rows[1], &rows[2].replace("5.00", "6.00")],
    );
    let output = cluster.run_command("advice create few.csv --all").expect_error(&[
        "unknown1",
        "other content",
        "2 payments",
    ]);
    let certified: Vec<Value> = serde_json::from_str(&output).unwrap();
    assert_eq!(
        select_columns(&certified, &["position", "opening"]),
        select_columns(&advices[..2], &["position", "opening"])
    );
    advices.splice(..2, certified);

    let verify = |advices: &[Value], options: &str| {
        cluster.write_file("advices.json", json!(advices).to_string());
        cluster.run_command(&format!("advice verify advices.json {options}"))
    };
    let inclusion = advices[2]["inclusion"].as_str().unwrap();
    let altered = [
        ("/payment/amount", json!("5.01")),
        ("/payment/member", json!("m02")),
        ("/position", advices[4]["position"].clone()),
        ("/opening", advices[4]["opening"].clone()),
        ("/inclusion", advices[4]["inclusion"].clone()),
        ("/inclusion", json!(format!("{inclusion}00"))),
        ("/inclusion", json!(format!("{inclusion}{}", "00".repeat(32)))),
        ("/version", json!(2)),
    ]
    .map(|(pointer, value)| {
        let mut advice = advices[2].clone();
        *advice.pointer_mut(pointer).unwrap() = value;
        advice
    });
    // The altered copies do not use up the advice, and the exact one in the same request is a replay.
    let delivery = [&altered[..], &advices, &advices[1099..]].concat();
    let deliver_advices = || {
        let execution = verify(&delivery, "--idempotency-key first");
        serde_json::from_str(&execution.expect_error(&["9 of 1109 advices"])).unwrap()
    };
    let receipts = get_complete_receipts(deliver_advices);
    let keys = ["position", "member", "well_formed", "counterparty_limit", "sanctions"];
    assert_eq!(select_columns(&receipts[8..1108], &keys), select_columns(&submitted, &keys));
    assert!(receipts[1108]["error"].as_str().unwrap().contains("presented before"));

    cluster.run_command("cluster stop m03").expect_success();
    for options in ["", "--idempotency-key second"] {
        verify(&advices, options).expect_error(&["1100 of 1100 advices"]);
    }
    assert_eq!(get_complete_receipts(deliver_advices), receipts);
}
